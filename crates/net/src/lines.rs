//! The two pacers, and the way from the socket to them.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use crate::{
    bell::Bell,
    config::Config,
    event::Reporter,
    locks::lock,
    meter::Meter,
    nap,
    pacer::{Pacer, Shared},
    path::Path,
    throttle::Throttle,
    wire,
};

/// Unacknowledged bytes on all of a player's links, and of a server's.
const UNACKNOWLEDGED_MAX: [usize; 2] = [16 << 20, 192 << 20];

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

pub(crate) struct Lines {
    pacers: [(Mutex<Pacer>, Shared); 2],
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
        Self { pacers }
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
        from: &Path,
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
            let known = Line::ALL.into_iter().find_map(|line| {
                let pacer = self.pacer(line);
                Some((pacer.link_of(id)?, pacer))
            });
            match known {
                Some((link, mut pacer)) => pacer.receive(link, from, packets, Instant::now()),
                None => Line::ALL
                    .into_iter()
                    .for_each(|line| self.pacer(line).on_stray(id, Instant::now())),
            }
        }
    }
}
