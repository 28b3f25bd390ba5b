//! The UDP sockets. Each is owned by the task that reads it, and closes when that ends.

#[cfg(target_os = "linux")]
mod dated;
mod watched;

use std::{
    io::{self, ErrorKind, IoSliceMut},
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex, OnceLock, RwLock, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use noq_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta, Transmit, UdpSocketState};
use rand::seq::IteratorRandom;
use socket2::{Domain, Protocol, Type};
use tokio::{
    sync::Notify,
    task::{JoinSet, yield_now},
    time::sleep,
};

use self::watched::Watched;
use crate::{
    descriptors,
    inlet::{Inlet, Run},
    locks::lock,
    path::Path,
};

/// What a socket asks of the system, each way. It may be granted less.
pub(crate) const BUFFER_WANTED: usize = 7 << 20;
/// The extra sockets of a peer behind a symmetric NAT. Such a NAT gives a socket one outside port for
/// each destination, and one probe in 336 finds one of this many, among the 64,512 that it chooses from.
pub(crate) const PORTS: usize = 192;
/// The system may join one sender's datagrams, up to this length.
const READ_MAX: usize = 1 << 16;
/// After so many reads of a datagram or a joined run, other tasks get their turn. With far fewer, a peer that is
/// short of processor time never empties its socket, and acknowledgements and keys wait there for seconds.
const READS_PER_TURN: usize = 1024;
/// A socket whose reads have failed so often in a row is broken.
const ERRORS_MAX: usize = 100;
/// How Windows tells a reader that an earlier datagram has reached its hop limit.
const WSAENETRESET: i32 = 10_052;
/// The pause before each try at binding a socket again.
const REBIND_PAUSE: Duration = Duration::from_millis(250);

/// How datagrams that lie end to end are to be sent.
#[derive(Clone, Copy)]
pub(crate) struct Form {
    /// The length of each, but for the last.
    pub(crate) each_len: usize,
    /// Whether routers may mark them with ECN, in place of dropping them.
    pub(crate) allows_marks: bool,
}

impl Form {
    pub(crate) fn of(datagram: &[u8]) -> Self {
        Self { each_len: datagram.len(), allows_marks: false }
    }
}

pub(crate) struct Sockets {
    /// The one that was asked for, and perhaps one for IPv6 beside it.
    listening: Vec<Arc<Slot>>,
    /// Opened when a meeting first needs them. A link stays on the socket that was found.
    scanning: OnceLock<Vec<Arc<Slot>>>,
    readers: Mutex<JoinSet<()>>,
    reading: Arc<Reading>,
}

/// The system would not send a datagram of this length.
pub(crate) struct TooLarge(pub(crate) usize);

/// One of the extra sockets.
#[derive(Clone, Copy)]
pub(crate) struct Spare {
    pub(crate) socket: u16,
    pub(crate) port: u16,
}

/// An address that we hold, whichever socket is bound to it.
struct Slot {
    bound: SocketAddr,
    socket: Mutex<Weak<Socket>>,
    is_broken: Notify,
}

struct Socket {
    bound: SocketAddr,
    udp: Watched,
    state: UdpSocketState,
    /// The datagrams that one call may send. The library's own count falls to one for good after
    /// any `EINVAL`, which a stranger's choice of address can cause.
    batch_max: AtomicUsize,
    /// Written while the socket's hop limit is lowered. Not every system takes one with a datagram.
    hop_limit: RwLock<()>,
    /// When a read last left nothing behind.
    emptied_at: Mutex<Instant>,
}

/// What all readers share. The buffer is never held across an `await`.
struct Reading {
    buffer: Mutex<Vec<u8>>,
    inlet: Inlet,
}

impl Sockets {
    /// The socket `beside` the first is bound only if it can be.
    pub(crate) fn bind(
        address: SocketAddr,
        beside: Option<SocketAddr>,
        inlet: Inlet,
    ) -> io::Result<Self> {
        let reading =
            Arc::new(Reading { buffer: Mutex::new(vec![0; BATCH_SIZE * READ_MAX]), inlet });
        let (listening, scanning, readers) = Default::default();
        let mut sockets = Self { listening, scanning, readers, reading };
        let first = sockets.open(address, None)?;
        let beside = beside.and_then(|address| sockets.open(address, None).ok());
        sockets.listening = [first].into_iter().chain(beside).collect();
        Ok(sockets)
    }

    /// The addresses that we listen on, with the ports that were chosen.
    pub(crate) fn bound(&self) -> Vec<SocketAddr> {
        self.listening.iter().map(|slot| slot.bound).collect()
    }

    /// The smaller of the two that the system has granted.
    pub(crate) fn buffer_size(&self) -> Option<usize> {
        let socket = lock(&self.listening[0].socket).upgrade()?;
        let options = socket.udp.options();
        Some(options.recv_buffer_size().ok()?.min(options.send_buffer_size().ok()?))
    }

    /// A path to `remote` from each of the extra sockets.
    pub(crate) fn scanning_paths(&self, remote: SocketAddr) -> Vec<Path> {
        let count = self.extra().len() as u16;
        (0..count).map(|socket| Path::Scanned { socket, remote }).collect()
    }

    /// One of the extra sockets, at random.
    pub(crate) fn spare(&self) -> Option<Spare> {
        let (socket, slot) = (0..).zip(self.extra()).choose(&mut rand::rng())?;
        Some(Spare { socket, port: slot.bound.port() })
    }

    fn extra(&self) -> &[Arc<Slot>] {
        let any_port = SocketAddr::new(self.listening[0].bound.ip(), 0);
        let open = |number| self.open(any_port, Some(number as u16)).ok();
        let open_all = || (0..PORTS.min(descriptors::spare() / 2)).map_while(open).collect();
        self.scanning.get_or_init(open_all)
    }

    /// Sends datagrams that lie end to end. It never waits, since one full
    /// path must not hold up the others. What cannot be sent is lost.
    pub(crate) fn send(&self, path: &Path, datagrams: &[u8], form: Form) -> Option<TooLarge> {
        let each_len = form.each_len;
        let (slot, remote, local) = self.ends_of(path)?;
        let socket = lock(&slot.socket).upgrade()?;
        let _usual = socket.hop_limit.read();
        for batch in datagrams.chunks(socket.batch_max.load(Relaxed).saturating_mul(each_len)) {
            let Err(error) = socket.send(remote, local, batch, form) else { continue };
            // Apple's systems say so of a socket that they took away during a suspend.
            if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::NotConnected) {
                slot.is_broken.notify_one();
            } else if noq_udp::is_msg_size_err(&error) {
                return Some(TooLarge(each_len.min(batch.len())));
            }
        }
        None
    }

    /// Sends one datagram that no more than `hops` routers will see.
    pub(crate) fn send_within(&self, path: &Path, datagram: &[u8], hops: u8) -> Option<()> {
        let (slot, remote, local) = self.ends_of(path)?;
        let socket = lock(&slot.socket).upgrade()?;
        let (_alone, options) = (socket.hop_limit.write(), socket.udp.options());
        let (usual, set): (_, fn(&socket2::Socket, u32) -> _) = match remote {
            SocketAddr::V4(_) => (options.ttl_v4().ok()?, socket2::Socket::set_ttl_v4),
            _ => (options.unicast_hops_v6().ok()?, socket2::Socket::set_unicast_hops_v6),
        };
        set(&options, hops.into()).ok()?;
        socket.send(remote, local, datagram, Form::of(datagram)).ok();
        set(&options, usual).ok()
    }

    fn ends_of(&self, path: &Path) -> Option<(&Slot, SocketAddr, Option<IpAddr>)> {
        let (slot, remote, local) = match *path {
            Path::Udp { remote, local } => {
                let is_alike =
                    |it: &&Arc<Slot>| it.bound.is_ipv4() == remote.ip().to_canonical().is_ipv4();
                (self.listening.iter().find(is_alike)?, remote, local)
            }
            Path::Scanned { socket, remote } => {
                (self.scanning.get()?.get(usize::from(socket))?, remote, None)
            }
            _ => return None,
        };
        let remote = if slot.bound.is_ipv4() { path.udp_address()? } else { remote };
        Some((slot, remote, local))
    }

    /// Not every system revives a socket when its address comes back. So a socket whose address this
    /// machine has lost is closed, and bound again as soon as it can be.
    pub(crate) fn check_addresses(&self) {
        let ip = self.listening[0].bound.ip();
        let is_lost = |error: io::Error| error.kind() == ErrorKind::AddrNotAvailable;
        if !ip.is_unspecified() && std::net::UdpSocket::bind((ip, 0)).is_err_and(is_lost) {
            let slots = self.listening.iter().chain(self.scanning.get().into_iter().flatten());
            slots.for_each(|slot| slot.is_broken.notify_waiters());
        }
    }

    /// The ports are free once the tasks that this returns have been shut down or dropped.
    pub(crate) fn close(&self) -> JoinSet<()> {
        self.scanning.get_or_init(Vec::new);
        std::mem::take(&mut lock(&self.readers))
    }

    fn open(&self, address: SocketAddr, scanning: Option<u16>) -> io::Result<Arc<Slot>> {
        let socket = Socket::bind(address)?;
        let (bound, is_broken) = (socket.bound, Notify::new());
        let slot = Arc::new(Slot { bound, socket: Mutex::new(Arc::downgrade(&socket)), is_broken });
        lock(&self.readers).spawn(slot.clone().keep(socket, scanning, self.reading.clone()));
        Ok(slot)
    }
}

impl Slot {
    async fn keep(
        self: Arc<Self>,
        mut socket: Arc<Socket>,
        scanning: Option<u16>,
        reading: Arc<Reading>,
    ) {
        loop {
            tokio::select! {
                () = socket.read_until_broken(scanning, &reading) => {}
                () = self.is_broken.notified() => {}
            }
            drop(socket);
            socket = loop {
                sleep(REBIND_PAUSE).await;
                if let Ok(socket) = Socket::bind(self.bound) {
                    break socket;
                }
            };
            *lock(&self.socket) = Arc::downgrade(&socket);
        }
    }
}

impl Socket {
    fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        let socket =
            socket2::Socket::new(Domain::for_address(address), Type::DGRAM, Some(Protocol::UDP))?;
        socket.set_recv_buffer_size(BUFFER_WANTED).ok();
        socket.set_send_buffer_size(BUFFER_WANTED).ok();
        if address.is_ipv6() {
            // Systems differ in their defaults.
            socket.set_only_v6(true)?;
        }
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        #[cfg(target_os = "linux")]
        dated::ask_for_times(&(&socket).into());
        let batch_max = AtomicUsize::new(state.max_gso_segments().get());
        let socket = std::net::UdpSocket::from(socket);
        Ok(Arc::new(Self {
            bound: socket.local_addr()?,
            udp: Watched::new(socket)?,
            state,
            batch_max,
            hop_limit: RwLock::default(),
            emptied_at: Mutex::new(Instant::now()),
        }))
    }

    fn send(
        &self,
        remote: SocketAddr,
        local: Option<IpAddr>,
        batch: &[u8],
        form: Form,
    ) -> io::Result<()> {
        let (each_len, ecn) = (form.each_len, form.allows_marks.then_some(EcnCodepoint::Ect0));
        let send = |src_ip, contents: &[u8]| {
            let segment_size = (contents.len() > each_len).then_some(each_len);
            let transmit = Transmit { destination: remote, ecn, contents, segment_size, src_ip };
            self.state.try_send(self.udp.as_socket(), &transmit)
        };
        match send(local, batch) {
            Err(error)
                if error.kind() == ErrorKind::WouldBlock || noq_udp::is_msg_size_err(&error) =>
            {
                Err(error)
            }
            // Some drivers take no batches, and nothing says so beforehand.
            Err(_) if batch.len() > each_len && send(local, &batch[..each_len]).is_ok() => {
                // Unless the error has passed meanwhile.
                send(local, &batch[each_len..]).or_else(|_| {
                    self.batch_max.store(1, Relaxed);
                    batch[each_len..].chunks(each_len).try_for_each(|it| send(local, it))
                })
            }
            // We may have lost that address. The other end follows us to the new one.
            Err(_) if local.is_some() => self.send(remote, None, batch, form),
            // Older kernels say only of a lone datagram that it is too large.
            Err(_) if batch.len() > each_len => send(None, &batch[..each_len]),
            outcome => outcome,
        }
    }

    async fn read_until_broken(&self, scanning: Option<u16>, reading: &Reading) {
        let (mut errors, mut reads) = (0, 0);
        while errors < ERRORS_MAX {
            match self.udp.read_with(|| self.read(scanning, reading)).await {
                Ok(count) => (errors, reads) = (0, reads + count),
                // Windows reports here that an earlier datagram found no listener.
                Err(error) if error.kind() == ErrorKind::ConnectionReset => {}
                Err(error) if cfg!(windows) && error.raw_os_error() == Some(WSAENETRESET) => {}
                Err(_) => errors += 1,
            }
            if reads >= READS_PER_TURN {
                reads = 0;
                yield_now().await;
            }
        }
    }

    fn read(&self, scanning: Option<u16>, reading: &Reading) -> io::Result<usize> {
        let (mut buffer, mut metas) = (lock(&reading.buffer), [RecvMeta::default(); BATCH_SIZE]);
        let mut parts = buffer.chunks_mut(READ_MAX).map(IoSliceMut::new);
        let mut parts: [_; BATCH_SIZE] =
            std::array::from_fn(|_| parts.next().expect("it is that long"));
        let began = Instant::now();
        #[cfg(target_os = "linux")]
        let count = dated::recv(&self.udp.options(), &mut parts, &mut metas)?;
        #[cfg(not(target_os = "linux"))]
        let count = self.state.recv(self.udp.as_socket(), &mut parts, &mut metas)?;
        let earliest = *lock(&self.emptied_at);
        if count < BATCH_SIZE {
            *lock(&self.emptied_at) = began;
        }
        // The kernel's times are on the wall clock, which may be set at any moment, so only their ages count.
        // In this order, a pause between the two readings makes no packet seem early.
        let (wall, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        let arrived = |stamp| now - wall.saturating_sub(stamp).min(now - earliest);
        reading.inlet.take_all(metas.iter().zip(&mut parts).take(count).map(|(meta, part)| {
            let from = match scanning {
                Some(socket) => Path::Scanned { socket, remote: meta.addr },
                None => Path::Udp { remote: meta.addr, local: meta.dst_ip },
            };
            let is_marked = meta.ecn == Some(EcnCodepoint::Ce);
            let (datagrams, arrived) = (&mut part[..meta.len], meta.timestamp.map(arrived));
            Run { from, datagrams, each_len: meta.stride, is_marked, arrived }
        }));
        Ok(count)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn marks_are_allowed_and_read() {
        let (any, inlet) = (SocketAddr::from(([127, 0, 0, 1], 0)), Inlet::default());
        let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
        inlet.lead_to(move |runs| runs.for_each(|run| _ = tell.send(run.is_marked)));
        let (ours, router) = (Sockets::bind(any, None, inlet).unwrap(), Socket::bind(any).unwrap());
        for (allows_marks, mark) in [(true, Some(EcnCodepoint::Ce)), (false, None)] {
            ours.send(&Path::udp(router.bound), b"x", Form { each_len: 1, allows_marks });
            let read = || {
                let (mut bytes, mut meta) = ([0; 8], [RecvMeta::default()]);
                let parts = &mut [IoSliceMut::new(&mut bytes)];
                router.state.recv(router.udp.as_socket(), parts, &mut meta).map(|_| meta[0].ecn)
            };
            let ecn = router.udp.read_with(read).await.unwrap();
            assert_eq!(ecn, allows_marks.then_some(EcnCodepoint::Ect0));
            let (destination, contents, segment_size) = (ours.bound()[0], b"y", None);
            let back = Transmit { destination, ecn: mark, contents, segment_size, src_ip: None };
            router.state.try_send(router.udp.as_socket(), &back).unwrap();
            assert_eq!(told.recv().await, Some(allows_marks));
        }
    }

    #[tokio::test]
    async fn a_joined_run_keeps_its_mark_and_is_dated_by_its_arrival() {
        for ip in ["127.0.0.1", "::1"] {
            let (any, inlet) = (SocketAddr::new(ip.parse().unwrap(), 0), Inlet::default());
            let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
            inlet.lead_to(move |runs| {
                runs.for_each(|it| _ = tell.send((it.from, it.each_len, it.is_marked, it.arrived)));
            });
            let (ours, router) =
                (Sockets::bind(any, None, inlet).unwrap(), Socket::bind(any).unwrap());
            // The first socket on a machine to ask for times gets them only after a moment.
            std::thread::sleep(Duration::from_millis(100));
            let (destination, ecn, before) =
                (ours.bound()[0], Some(EcnCodepoint::Ce), Instant::now());
            let run = Transmit {
                destination,
                ecn,
                contents: &[0; 300],
                segment_size: Some(100),
                src_ip: None,
            };
            router.state.try_send(router.udp.as_socket(), &run).unwrap();
            let (sent, nap) = (Instant::now(), Duration::from_millis(200));
            std::thread::sleep(nap);
            let (from, each_len, is_marked, arrived) = told.recv().await.unwrap();
            assert!(from == Path::Udp { remote: router.bound, local: Some(any.ip()) });
            assert_eq!((each_len, is_marked), (100, true));
            assert!((before..sent + nap).contains(&arrived.unwrap()));
        }
    }

    #[tokio::test]
    async fn what_has_gathered_is_all_read_before_other_tasks_have_a_turn() {
        let (inlet, read) = (Inlet::default(), Arc::new(AtomicUsize::new(0)));
        let counter = read.clone();
        inlet.lead_to(move |runs| _ = counter.fetch_add(runs.count(), Relaxed));
        let sockets = Sockets::bind(([127, 0, 0, 1], 0).into(), None, inlet).unwrap();
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        for _ in 0..100 {
            sender.send_to(&[0], sockets.bound()[0]).unwrap();
        }
        while read.load(Relaxed) == 0 {
            yield_now().await;
        }
        assert_eq!(read.load(Relaxed), 100);
    }
}
