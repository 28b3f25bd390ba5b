//! The two pacers, and the way from the socket to them.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Instant,
};

use iroh::endpoint::transports::FourTuple;

use crate::{
    bell::Bell,
    config::Config,
    event::Reporter,
    meter::Meter,
    nap,
    pacer::{Pacer, Shared},
    throttle::Throttle,
    wire,
};

/// Unacknowledged bytes on all of a player's links, and of a server's.
const UNACKNOWLEDGED_MAX: [usize; 2] = [16 << 20, 192 << 20];
/// Packets of unknown channels that a player keeps, and a server. One that is dropped comes again.
const EARLY_MAX: [usize; 2] = [64, 1024];

/// The first that a link's packets cross. Each has a pacer of its own, since a housemate's link
/// fills no queue of the internet line's, and must not be held to its speed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Line {
    Internet,
    /// The home's own network.
    Local,
}

impl Line {
    pub(crate) const ALL: [Self; 2] = [Self::Internet, Self::Local];

    /// Links are numbered so that the last bit says this.
    pub(crate) fn of(link: u64) -> Self {
        Self::ALL[link as usize % 2]
    }
}

/// The endpoint holds this, so this must hold nothing of the endpoint's.
pub(crate) struct Lines {
    pacers: [(Mutex<Pacer>, Shared); 2],
    /// A caller's first packets come with the end of its handshake, before we have its keys.
    early: Mutex<VecDeque<(u32, FourTuple, Vec<u8>)>>,
    early_max: usize,
}

impl Lines {
    pub(crate) fn new(reporter: &Reporter, config: &Config) -> Self {
        let is_server = config.fills_wide_links;
        let throttle = Arc::<Mutex<Throttle>>::default();
        let pacers = Line::ALL.map(|_| {
            let (meter, bell) = Default::default();
            let shared =
                Shared { meter, bell, throttle: throttle.clone(), reporter: reporter.clone() };
            let unacknowledged_max = UNACKNOWLEDGED_MAX[usize::from(is_server)];
            (
                Mutex::new(Pacer::new(
                    shared.clone(),
                    config.links_max,
                    unacknowledged_max,
                    Instant::now(),
                )),
                shared,
            )
        });
        Self { pacers, early: Mutex::default(), early_max: EARLY_MAX[usize::from(is_server)] }
    }

    pub(crate) fn pacer(&self, line: Line) -> MutexGuard<'_, Pacer> {
        lock(&self.pacers[line as usize].0)
    }

    pub(crate) fn meter(&self, line: Line) -> &Arc<Meter> {
        &self.pacers[line as usize].1.meter
    }

    pub(crate) fn bell(&self, line: Line) -> &Bell {
        &self.pacers[line as usize].1.bell
    }

    pub(crate) fn set_down_limit(&self, limit: Option<u64>) {
        lock(&self.pacers[0].1.throttle).set_limit(limit, Instant::now());
    }

    /// Takes datagrams that came together, and gives `other` those that are no channel's packets.
    pub(crate) fn receive<'a>(
        &self,
        from: &FourTuple,
        datagrams: impl Iterator<Item = &'a mut [u8]>,
        mut other: impl FnMut(&[u8]),
    ) {
        let id_of = |packet: &[u8]| wire::header(packet).map(|(id, _)| id);
        let mut datagrams = datagrams.inspect(|it| nap::on_read(it.len())).peekable();
        while let Some(first) = datagrams.next() {
            let Some(id) = id_of(first) else {
                other(first);
                continue;
            };
            let rest = std::iter::from_fn(|| datagrams.next_if(|it| id_of(it) == Some(id)));
            let packets = [first].into_iter().chain(rest);
            // Held meanwhile, so that a link that is being added finds what we leave here.
            let mut early = lock(&self.early);
            let known = Line::ALL.into_iter().find_map(|line| {
                let pacer = self.pacer(line);
                Some((pacer.link_of(id)?, pacer))
            });
            if let Some((link, mut pacer)) = known {
                drop(early);
                pacer.receive(link, from, packets, Instant::now());
                continue;
            }
            for packet in packets {
                if early.len() == self.early_max {
                    early.pop_front();
                }
                early.push_back((id, from.clone(), packet.to_vec()));
            }
        }
    }

    /// Reads what came for a link before it was added.
    pub(crate) fn catch_up(&self, link: u64, id: u32) {
        lock(&self.early).retain_mut(|(its_id, from, packet)| {
            if *its_id == id {
                let packets = [&mut packet[..]].into_iter();
                self.pacer(Line::of(link)).receive(link, from, packets, Instant::now());
            }
            *its_id != id
        });
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
