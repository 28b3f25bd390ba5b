//! The packet loop's side of the sockets: it learns which are ready, and reads those.

use std::{
    io::{self, ErrorKind, IoSliceMut},
    time::{Duration, Instant, UNIX_EPOCH},
};

use mio::{Events, Poll, Registry, Token, Waker};
use noq_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta};

use super::{PORTS, Slot, Socket, Sockets};
use crate::{
    inlet::{Inlet, Run},
    locks::lock,
};

/// The system may join one sender's datagrams, up to this length.
const READ_MAX: usize = 1 << 16;
/// After so many reads of a datagram or a joined run, the rest of the loop gets its turn. With far fewer, a peer that is
/// short of processor time never empties its socket, and acknowledgements and keys wait there for seconds.
const READS_PER_TURN: usize = 1024;
/// A socket whose reads have failed so often in a row is broken.
const ERRORS_MAX: usize = 100;
/// How Windows tells a reader that an earlier datagram has reached its hop limit.
const WSAENETRESET: i32 = 10_052;
const WAKER: Token = Token(usize::MAX);

pub(crate) struct Reader {
    poll: Poll,
    events: Events,
    /// Sockets that may hold datagrams. The system names each only once until it has been emptied.
    ready: Vec<Token>,
    buffer: Vec<u8>,
    inlet: Inlet,
    looked_at: Instant,
}

impl Reader {
    pub(crate) fn new(inlet: Inlet) -> io::Result<Self> {
        let (events, buffer) = (Events::with_capacity(PORTS), vec![0; BATCH_SIZE * READ_MAX]);
        let (ready, looked_at) = (Vec::new(), Instant::now());
        Ok(Self { poll: Poll::new()?, events, ready, buffer, inlet, looked_at })
    }

    pub(crate) fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// It ends a [`wait`](Self::wait). There may be only one.
    pub(crate) fn waker(&self) -> io::Result<Waker> {
        Waker::new(self.registry(), WAKER)
    }

    /// Notes which sockets are ready, and waits so long for one if none is.
    pub(crate) fn wait(&mut self, time: Duration) {
        let began = Instant::now();
        // It fails only if a signal interrupts it.
        if self.poll.poll(&mut self.events, Some(time)).is_ok() {
            let has_waited = self.events.is_empty() && !time.is_zero();
            self.looked_at = if has_waited { Instant::now().min(began + time) } else { began };
        }
        for token in self.events.iter().map(|it| it.token()) {
            if token != WAKER && !self.ready.contains(&token) {
                self.ready.push(token);
            }
        }
    }

    /// The last [`wait`](Self::wait) has noted all that had come by then.
    pub(crate) fn looked_at(&self) -> Instant {
        self.looked_at
    }

    /// Hands what has gathered to the inlet, and returns whether there was any.
    pub(crate) fn read_all(&mut self, sockets: &Sockets) -> bool {
        let mut ready = std::mem::take(&mut self.ready);
        let has_any = !ready.is_empty();
        ready.retain(|&it| sockets.slot(it).is_some_and(|slot| self.empty(slot)));
        self.ready = ready;
        has_any
    }

    /// Whether the last reading has left some.
    pub(crate) fn has_more(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Returns whether any may be left.
    fn empty(&mut self, slot: &Slot) -> bool {
        let (mut errors, mut reads) = (0, 0);
        while reads < READS_PER_TURN {
            match self.read(slot) {
                // Only Linux reads several at once, and it names the socket again for each later one.
                Ok(count) if count < BATCH_SIZE => return false,
                Ok(count) => (errors, reads) = (0, reads + count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                // Windows reports here that an earlier datagram found no listener.
                Err(error) if error.kind() == ErrorKind::ConnectionReset => reads += 1,
                Err(error) if cfg!(windows) && error.raw_os_error() == Some(WSAENETRESET) => {
                    reads += 1;
                }
                Err(_) if errors < ERRORS_MAX => errors += 1,
                Err(_) => {
                    slot.is_broken.notify_one();
                    return false;
                }
            }
        }
        true
    }

    fn read(&mut self, slot: &Slot) -> io::Result<usize> {
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let mut parts = self.buffer.chunks_mut(READ_MAX).map(IoSliceMut::new);
        let mut parts: [_; BATCH_SIZE] =
            std::array::from_fn(|_| parts.next().expect("it is that long"));
        // The socket is let go before the inlet, which may send.
        let (count, earliest) = match &*slot.socket() {
            Some(socket) => socket.read(&mut parts, &mut metas)?,
            None => return Ok(0),
        };
        // The kernel's times are on the wall clock, which may be set at any moment, so only their ages count.
        // In this order, a pause between the two readings makes no packet seem early.
        let (wall, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        let arrived = |stamp| now - wall.saturating_sub(stamp).min(now - earliest);
        self.inlet.take_all(metas.iter().zip(&mut parts).take(count).map(|(meta, part)| {
            let from = slot.path_from(meta.addr, meta.dst_ip);
            let is_marked = meta.ecn == Some(EcnCodepoint::Ce);
            let (datagrams, arrived) = (&mut part[..meta.len], meta.timestamp.map(arrived));
            Run { from, datagrams, each_len: meta.stride, is_marked, arrived }
        }));
        Ok(count)
    }
}

impl Socket {
    /// Returns how many runs it has read, and a time before which none of them can have come.
    fn read(
        &self,
        parts: &mut [IoSliceMut; BATCH_SIZE],
        metas: &mut [RecvMeta; BATCH_SIZE],
    ) -> io::Result<(usize, Instant)> {
        let (began, mut emptied_at) = (Instant::now(), lock(&self.emptied_at));
        #[cfg(target_os = "linux")]
        let read = || super::dated::recv(&(&self.udp).into(), parts, metas);
        #[cfg(not(target_os = "linux"))]
        let read = || self.state.recv((&self.udp).into(), parts, metas);
        let (count, earliest) = (self.udp.try_io(read)?, *emptied_at);
        if count < BATCH_SIZE {
            *emptied_at = began;
        }
        Ok((count, earliest))
    }
}
