//! A network with helpers for waiting on its events.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    sync::{Once, RwLock},
    time::Duration,
};

use bytes::Bytes;
use patchswarm_net::{Address, Config, Event, Events, Lane, Network};

/// Far longer than anything should take: only a hang reaches it.
pub(crate) const PATIENCE: Duration = Duration::from_secs(40);

pub(crate) const FRAME_MAX: [usize; 3] = [4 << 10, 300 << 10, 300 << 10];

/// Read-locked while a test runs another program. A new child briefly holds a copy of every
/// test's sockets, so closing one frees its port at once only under the write lock.
pub(crate) static CHILDREN: RwLock<()> = RwLock::new(());

pub(crate) fn config(key: u8) -> Config {
    Config {
        secret: [key; 32],
        alpn: b"test".to_vec(),
        listen: ([127, 0, 0, 1], 0).into(),
        up_limit: None,
        down_limit: None,
        frame_max: FRAME_MAX,
        links_max: 16,
        fills_wide_links: false,
        relays: Vec::new(),
        serve_relay: None,
        public_address: None,
        seeders: Default::default(),
    }
}

pub(crate) fn pattern(len: usize) -> Bytes {
    (0..len).map(|index| (index % 251 + len) as u8).collect()
}

thread_local!(static PANICS: RefCell<Arc<AtomicU32>> = RefCell::default());

/// Panics since the first call, on this thread and in its peers' packet loops. tokio swallows one in a task,
/// so a test would not otherwise notice it.
pub(crate) fn panics() -> u32 {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow(|it| it.fetch_add(1, Relaxed));
            usual(panic);
        }));
    });
    PANICS.with_borrow(|it| it.load(Relaxed))
}

pub(crate) struct Peer {
    pub(crate) network: Network,
    pub(crate) events: Events,
}

impl Peer {
    pub(crate) async fn start(config: Config) -> Self {
        let (network, events) = Network::bind(config).await.unwrap();
        let (count_its_memory, panics) =
            (crate::heap::invitation(), PANICS.with_borrow(Arc::clone));
        let join_this_thread = async |_| {
            count_its_memory();
            PANICS.set(panics);
        };
        network.run_in_loop(join_this_thread).await;
        Self { network, events }
    }

    pub(crate) fn dial(&self, other: &Self) {
        let address = Address { direct: Some(other.network.local_addr()), home: None };
        self.network.dial(other.network.id(), address);
    }

    /// Links two peers, and returns each one's name for the link.
    pub(crate) async fn link(&mut self, other: &mut Self) -> (u64, u64) {
        self.dial(other);
        (self.linked().await, other.linked().await)
    }

    /// Skips events until `pick` takes one.
    pub(crate) async fn wait<T>(&mut self, pick: impl Fn(Event) -> Option<T>) -> T {
        let picked = async {
            loop {
                if let Some(picked) = pick(self.events.recv().await.unwrap()) {
                    return picked;
                }
            }
        };
        tokio::time::timeout(PATIENCE, picked).await.expect("the event never came")
    }

    pub(crate) async fn expect(&mut self, expected: Event) {
        self.wait(|event| (event == expected).then_some(())).await;
    }

    pub(crate) async fn linked(&mut self) -> u64 {
        self.wait(|event| match event {
            Event::Linked { link, .. } => Some(link),
            Event::DialFailed { .. } => panic!("the dial failed"),
            _ => None,
        })
        .await
    }

    pub(crate) async fn frame(&mut self) -> (Lane, Bytes) {
        self.wait(|event| match event {
            Event::Frame { lane, bytes, .. } => Some((lane, bytes)),
            _ => None,
        })
        .await
    }
}
