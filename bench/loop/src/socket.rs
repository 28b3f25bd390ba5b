//! One UDP socket, whose datagrams carry the time at which the kernel had them.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::socket::{setsockopt, sockopt};
use noq_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};

/// As the product asks for.
const BUFFER: usize = 7 << 20;
/// The system may join one sender's datagrams, up to this length.
const READ_MAX: usize = 1 << 16;

pub(crate) struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
}

/// Room for one call's datagrams.
pub(crate) struct Inbox(Vec<u8>);

impl Default for Inbox {
    fn default() -> Self {
        Self(vec![0; BATCH_SIZE * READ_MAX])
    }
}

impl Socket {
    /// Shards bind one address, and the kernel deals out their callers.
    pub(crate) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_recv_buffer_size(BUFFER)?;
        socket.set_send_buffer_size(BUFFER)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        Ok(Self { state: UdpSocketState::new((&socket).into())?, udp: socket.into() })
    }

    /// Gives `take` each sender's run of datagrams, the length of each, and when they arrived.
    pub(crate) fn read_all(
        &self,
        inbox: &mut Inbox,
        mut take: impl FnMut(SocketAddr, &mut [u8], usize, Instant),
    ) {
        loop {
            let mut parts = inbox.0.chunks_mut(READ_MAX).map(IoSliceMut::new);
            let mut parts: [_; BATCH_SIZE] = std::array::from_fn(|_| parts.next().unwrap());
            let mut metas = [RecvMeta::default(); BATCH_SIZE];
            let count = self.state.recv((&self.udp).into(), &mut parts, &mut metas).unwrap_or(0);
            if count == 0 {
                return;
            }
            // The kernel's times are on the wall clock.
            let (now, wall) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
            for (meta, part) in metas.iter().zip(&mut parts).take(count) {
                let age = wall.saturating_sub(meta.timestamp.expect("the socket asks for it"));
                take(meta.addr, &mut part[..meta.len], meta.stride.max(1), now - age);
            }
            if count < BATCH_SIZE {
                return;
            }
        }
    }

    /// What cannot be sent is lost.
    pub(crate) fn send(&self, destination: SocketAddr, contents: &[u8], each_len: usize) {
        let segment_size = (contents.len() > each_len).then_some(each_len);
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        self.state.try_send((&self.udp).into(), &transmit).ok();
    }

    /// Until a datagram comes, or for so long.
    pub(crate) fn wait(&self, most: Duration) {
        ppoll(&mut [PollFd::new(self.udp.as_fd(), PollFlags::POLLIN)], Some(most.into()), None)
            .ok();
    }
}
