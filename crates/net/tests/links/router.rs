//! Joins hosts as a bridge would, but delays every packet and writes it down.

use std::{
    collections::BTreeMap,
    fs::File,
    net::Ipv4Addr,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use nix::sched::{CloneFlags, setns};
use tun_rs::{DeviceBuilder, SyncDevice};

const ETHERNET_HEADER: usize = 14;
const UDP: u8 = 17;

/// An IPv4 packet, as it left a host or its home router.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Packet {
    pub(crate) sent: Instant,
    /// The sender's number.
    pub(crate) from: u8,
    pub(crate) to: Ipv4Addr,
    /// If not, it is a relay's TCP.
    pub(crate) is_udp: bool,
    /// As a shaped link counts it, with an Ethernet header.
    pub(crate) len: usize,
}

#[derive(Clone)]
pub(crate) struct Router {
    ports: Arc<Mutex<BTreeMap<Ipv4Addr, Arc<SyncDevice>>>>,
    log: Arc<Mutex<Vec<Packet>>>,
    line: mpsc::Sender<(Packet, Vec<u8>)>,
}

impl Router {
    pub(crate) fn new(round_trip: Duration) -> Self {
        Self::slow(round_trip, u64::MAX)
    }

    /// All packets also queue for one line of so many bits a second.
    pub(crate) fn slow(round_trip: Duration, speed: u64) -> Self {
        let (line, in_flight) = mpsc::channel();
        let router = Self { ports: Arc::default(), log: Arc::default(), line };
        let ports = router.ports.clone();
        thread::spawn(move || {
            let mut free_at = Instant::now();
            for (packet, bytes) in in_flight {
                let time = Duration::from_nanos(packet.len as u64 * 8_000_000_000 / speed);
                free_at = free_at.max(packet.sent) + time;
                let due = free_at + round_trip / 2;
                thread::sleep(due.saturating_duration_since(Instant::now()));
                if let Some(port) = ports.lock().unwrap().get(&packet.to) {
                    port.send(&bytes).ok();
                }
            }
        });
        router
    }

    /// Gives host `number`'s namespace a device named `wan`.
    pub(crate) fn plug_in(&self, namespace: File, number: u8, address: Ipv4Addr) {
        let port = thread::spawn(move || {
            setns(namespace, CloneFlags::CLONE_NEWNET).unwrap();
            DeviceBuilder::new().name("wan").mtu(1500).build_sync().unwrap()
        });
        let (port, router) = (Arc::new(port.join().unwrap()), self.clone());
        self.ports.lock().unwrap().insert(address, port.clone());
        thread::spawn(move || {
            let mut buffer = [0; 1500];
            while let Ok(len) = port.recv(&mut buffer) {
                router.forward(number, &buffer[..len]);
            }
        });
    }

    fn forward(&self, from: u8, bytes: &[u8]) {
        if bytes[0] >> 4 != 4 {
            return;
        }
        let packet = Packet {
            sent: Instant::now(),
            from,
            to: Ipv4Addr::new(bytes[16], bytes[17], bytes[18], bytes[19]),
            is_udp: bytes[9] == UDP,
            len: ETHERNET_HEADER + bytes.len(),
        };
        self.log.lock().unwrap().push(packet);
        self.line.send((packet, bytes.to_vec())).ok();
    }

    /// What was sent since the last call, whether or not it led anywhere.
    pub(crate) fn take_log(&self) -> Vec<Packet> {
        std::mem::take(&mut self.log.lock().unwrap())
    }
}
