//! The UDP sockets. Any thread sends through them, and the packet loop reads them. Each is kept by a
//! task that binds it again if it breaks, and closes when that ends.

#[cfg(target_os = "linux")]
mod dated;
mod reader;

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex, OnceLock, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token};
use noq_udp::{EcnCodepoint, Transmit, UdpSocketState};
use rand::seq::IteratorRandom;
use socket2::{Domain, Protocol, SockRef, Type};
use tokio::{sync::Notify, task::JoinSet, time::sleep};

pub(crate) use self::reader::Reader;
use crate::{descriptors, locks::lock, path::Path};

/// What a socket asks of the system, each way. It may be granted less.
const BUFFER_WANTED: usize = 7 << 20;
/// The extra sockets of a peer behind a symmetric NAT. Such a NAT gives a socket one outside port for
/// each destination, and one probe in 336 finds one of this many, among the 64,512 that it chooses from.
pub(crate) const PORTS: usize = 192;
/// The listening sockets are numbered first, and the extra ones from here.
const FIRST_EXTRA: usize = 2;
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
    /// Other shards' sockets on the same addresses. `None` once we have closed.
    twins: Mutex<Option<Vec<Arc<Slot>>>>,
    /// The twins' too.
    keepers: Arc<Mutex<JoinSet<()>>>,
    registry: Arc<Registry>,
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
    token: Token,
    /// Also written while the socket's hop limit is lowered. Not every system takes one with a datagram.
    socket: RwLock<Option<Socket>>,
    is_broken: Notify,
    /// Whether other sockets of ours have the same address.
    is_shared: AtomicBool,
}

/// Closes the slot's socket when dropped.
struct Keeper(Arc<Slot>);

struct Socket {
    udp: mio::net::UdpSocket,
    state: UdpSocketState,
    /// The datagrams that one call may send. The library's own count falls to one for good after
    /// any `EINVAL`, which a stranger's choice of address can cause.
    batch_max: AtomicUsize,
    /// When a read last left nothing behind.
    emptied_at: Mutex<Instant>,
}

impl Sockets {
    /// The socket `beside` the first is bound only if it can be.
    pub(crate) fn bind(
        address: SocketAddr,
        beside: Option<SocketAddr>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let (listening, scanning, keepers) = Default::default();
        let registry = Arc::new(registry.try_clone()?);
        let twins = Mutex::new(Some(Vec::new()));
        let mut sockets = Self { listening, scanning, twins, keepers, registry };
        let first = sockets.open(address, Token(0))?;
        let beside = beside.and_then(|address| sockets.open(address, Token(1)).ok());
        sockets.listening = [first].into_iter().chain(beside).collect();
        Ok(sockets)
    }

    /// Sockets on the same addresses for another shard, which has no extra ones.
    ///
    /// Ours were bound without leave to share, so they have failed if another program had the port. And such a
    /// program, if it is one of ours, still fails in the same way.
    pub(crate) fn share(&self, registry: &Registry) -> io::Result<Arc<Self>> {
        let mut twins = lock(&self.twins);
        let twins = twins.as_mut().ok_or(ErrorKind::NotConnected)?;
        let (listening, scanning, keepers) = (Vec::new(), Vec::new().into(), self.keepers.clone());
        let registry = Arc::new(registry.try_clone()?);
        let mut other = Self { listening, scanning, twins: Mutex::default(), keepers, registry };
        let bind = |slot: &Arc<Slot>| {
            slot.is_shared.store(true, Relaxed);
            slot.socket().iter().try_for_each(|it| allow_sharing(&SockRef::from(&it.udp)))?;
            Socket::bind(slot.bound, true)
        };
        // All or none, since the system deals senders to a socket whether or not it is read.
        let sockets = self.listening.iter().map(bind).collect::<io::Result<Vec<_>>>()?;
        for (socket, slot) in sockets.into_iter().zip(&self.listening) {
            other.listening.push(other.keep(socket, slot.token, true)?);
        }
        twins.extend(other.listening.iter().cloned());
        Ok(Arc::new(other))
    }

    /// The addresses that we listen on, with the ports that were chosen.
    pub(crate) fn bound(&self) -> Vec<SocketAddr> {
        self.listening.iter().map(|slot| slot.bound).collect()
    }

    /// The smaller of the two that the system has granted.
    pub(crate) fn buffer_size(&self) -> Option<usize> {
        let socket = self.listening[0].socket();
        let options = SockRef::from(&socket.as_ref()?.udp);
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
        let open = |number| self.open(any_port, Token(FIRST_EXTRA + number)).ok();
        let open_all = || (0..PORTS.min(descriptors::spare() / 2)).map_while(open).collect();
        self.scanning.get_or_init(open_all)
    }

    /// Sends datagrams that lie end to end. It never waits, since one full
    /// path must not hold up the others. What cannot be sent is lost.
    pub(crate) fn send(&self, path: &Path, datagrams: &[u8], form: Form) -> Option<TooLarge> {
        let each_len = form.each_len;
        let (slot, remote, local) = self.ends_of(path)?;
        let socket = slot.socket();
        let socket = socket.as_ref()?;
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
        let alone = slot.socket_alone();
        let socket = alone.as_ref()?;
        let options = SockRef::from(&socket.udp);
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
            let twins = lock(&self.twins);
            slots.chain(twins.iter().flatten()).for_each(|slot| slot.is_broken.notify_waiters());
        }
    }

    /// The ports are free once the tasks that this returns have been shut down or dropped.
    pub(crate) fn close(&self) -> JoinSet<()> {
        self.scanning.get_or_init(Vec::new);
        lock(&self.twins).take();
        std::mem::take(&mut lock(&self.keepers))
    }

    fn open(&self, address: SocketAddr, token: Token) -> io::Result<Arc<Slot>> {
        self.keep(Socket::bind(address, false)?, token, false)
    }

    fn keep(&self, socket: Socket, token: Token, is_shared: bool) -> io::Result<Arc<Slot>> {
        let (bound, is_broken, is_shared) =
            (socket.udp.local_addr()?, Notify::new(), is_shared.into());
        let slot = Arc::new(Slot { bound, token, socket: RwLock::default(), is_broken, is_shared });
        slot.fill(socket, &self.registry)?;
        lock(&self.keepers).spawn(Keeper(slot.clone()).keep(self.registry.clone()));
        Ok(slot)
    }

    fn slot(&self, Token(number): Token) -> Option<&Slot> {
        let slot = match number.checked_sub(FIRST_EXTRA) {
            // One may be ready while the rest are still being opened.
            Some(extra) => self.scanning.wait().get(extra),
            None => self.listening.get(number),
        };
        slot.map(Arc::as_ref)
    }
}

impl Slot {
    fn socket(&self) -> RwLockReadGuard<'_, Option<Socket>> {
        self.socket.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn socket_alone(&self) -> RwLockWriteGuard<'_, Option<Socket>> {
        self.socket.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Under the lock, so that the loop finds the socket that it is told of.
    fn fill(&self, mut socket: Socket, registry: &Registry) -> io::Result<()> {
        let mut place = self.socket_alone();
        registry.register(&mut socket.udp, self.token, Interest::READABLE)?;
        *place = Some(socket);
        Ok(())
    }

    fn path_from(&self, remote: SocketAddr, local: Option<IpAddr>) -> Path {
        match self.token.0.checked_sub(FIRST_EXTRA) {
            Some(extra) => Path::Scanned { socket: extra as u16, remote },
            None => Path::Udp { remote, local },
        }
    }
}

impl Keeper {
    async fn keep(self, registry: Arc<Registry>) {
        let Self(slot) = &self;
        loop {
            slot.is_broken.notified().await;
            *slot.socket_alone() = None;
            sleep(REBIND_PAUSE).await;
            let bind = || Socket::bind(slot.bound, slot.is_shared.load(Relaxed));
            while bind().and_then(|it| slot.fill(it, &registry)).is_err() {
                sleep(REBIND_PAUSE).await;
            }
        }
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        *self.0.socket_alone() = None;
    }
}

impl Socket {
    fn bind(address: SocketAddr, is_shared: bool) -> io::Result<Self> {
        let socket =
            socket2::Socket::new(Domain::for_address(address), Type::DGRAM, Some(Protocol::UDP))?;
        socket.set_recv_buffer_size(BUFFER_WANTED).ok();
        socket.set_send_buffer_size(BUFFER_WANTED).ok();
        if address.is_ipv6() {
            // Systems differ in their defaults.
            socket.set_only_v6(true)?;
        }
        if is_shared {
            allow_sharing(&socket)?;
        }
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        #[cfg(target_os = "linux")]
        dated::ask_for_times(&(&socket).into());
        let emptied_at = Mutex::new(Instant::now());
        let batch_max = AtomicUsize::new(state.max_gso_segments().get());
        Ok(Self { udp: mio::net::UdpSocket::from_std(socket.into()), state, batch_max, emptied_at })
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
            self.state.try_send((&self.udp).into(), &transmit)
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
}

#[cfg(target_os = "linux")]
fn allow_sharing(socket: &socket2::Socket) -> io::Result<()> {
    socket.set_reuse_port(true)
}

/// Other systems give all of a port's datagrams to one socket.
#[cfg(not(target_os = "linux"))]
fn allow_sharing(_: &socket2::Socket) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::IoSliceMut;

    use noq_udp::RecvMeta;

    use super::*;
    use crate::inlet::Inlet;

    const ANY: ([u8; 4], u16) = ([127, 0, 0, 1], 0);
    const LONG: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn marks_are_allowed_and_read() {
        let (inlet, (tell, told)) = (Inlet::default(), std::sync::mpsc::channel());
        inlet.lead_to(move |runs| runs.for_each(|run| _ = tell.send(run.is_marked)));
        let mut reader = Reader::new(inlet).unwrap();
        let ours = Sockets::bind(ANY.into(), None, reader.registry()).unwrap();
        let Socket { udp: router, state, .. } = Socket::bind(ANY.into(), false).unwrap();
        SockRef::from(&router).set_nonblocking(false).unwrap();
        for (allows_marks, mark) in [(true, Some(EcnCodepoint::Ce)), (false, None)] {
            let path = Path::udp(router.local_addr().unwrap());
            ours.send(&path, b"x", Form { each_len: 1, allows_marks });
            let (mut bytes, mut meta) = ([0; 8], [RecvMeta::default()]);
            state.recv((&router).into(), &mut [IoSliceMut::new(&mut bytes)], &mut meta).unwrap();
            assert_eq!(meta[0].ecn, allows_marks.then_some(EcnCodepoint::Ect0));
            let (destination, contents, segment_size) = (ours.bound()[0], b"y", None);
            let back = Transmit { destination, ecn: mark, contents, segment_size, src_ip: None };
            state.try_send((&router).into(), &back).unwrap();
            reader.wait(LONG);
            reader.read_all(&ours);
            assert_eq!(told.try_recv(), Ok(allows_marks));
        }
    }

    #[tokio::test]
    async fn a_joined_run_keeps_its_mark_and_is_dated_by_its_arrival() {
        for ip in ["127.0.0.1", "::1"] {
            let (any, inlet) = (SocketAddr::new(ip.parse().unwrap(), 0), Inlet::default());
            let (tell, told) = std::sync::mpsc::channel();
            inlet.lead_to(move |runs| {
                runs.for_each(|it| _ = tell.send((it.from, it.each_len, it.is_marked, it.arrived)));
            });
            let mut reader = Reader::new(inlet).unwrap();
            let ours = Sockets::bind(any, None, reader.registry()).unwrap();
            let Socket { udp: router, state, .. } = Socket::bind(any, false).unwrap();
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
            state.try_send((&router).into(), &run).unwrap();
            let (sent, nap) = (Instant::now(), Duration::from_millis(200));
            std::thread::sleep(nap);
            reader.wait(LONG);
            reader.read_all(&ours);
            let (from, each_len, is_marked, arrived) = told.try_recv().unwrap();
            assert!(
                from == Path::Udp { remote: router.local_addr().unwrap(), local: Some(any.ip()) }
            );
            assert_eq!((each_len, is_marked), (100, true));
            assert!((before..sent + nap).contains(&arrived.unwrap()));
        }
    }

    #[tokio::test]
    async fn what_has_gathered_is_all_read_before_the_rest_of_the_loop_has_a_turn() {
        let (inlet, read) = (Inlet::default(), Arc::new(AtomicUsize::new(0)));
        let counter = read.clone();
        inlet.lead_to(move |runs| _ = counter.fetch_add(runs.count(), Relaxed));
        let mut reader = Reader::new(inlet).unwrap();
        let sockets = Sockets::bind(ANY.into(), None, reader.registry()).unwrap();
        let sender = std::net::UdpSocket::bind(SocketAddr::from(ANY)).unwrap();
        for _ in 0..100 {
            sender.send_to(&[0], sockets.bound()[0]).unwrap();
        }
        reader.wait(LONG);
        reader.read_all(&sockets);
        assert_eq!(read.load(Relaxed), 100);
    }
}
