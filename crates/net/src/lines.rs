//! The two pacers, and the way from the socket to them.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use patchswarm_pacing::Rhythm;

use crate::{
    allowance::Allowance,
    bell::Bell,
    config::Config,
    event::Reporter,
    inlet::Run,
    locks::lock,
    meter::Meter,
    pacer::{Pacer, Shared, Timing},
    path::Path,
    periods::Periods,
    sleeper::Sleeper,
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
    periods: Mutex<Periods>,
    sleeper: Arc<Sleeper>,
}

impl Lines {
    pub(crate) fn new(reporter: &Reporter, config: &Config) -> Self {
        let is_server = config.fills_wide_links;
        let throttle = Arc::<Mutex<Throttle>>::default();
        let sleeper = Arc::<Sleeper>::default();
        let pacers = Line::ALL.map(|_| {
            let (meter, bell) = (Arc::default(), Arc::new(Bell::of(sleeper.clone())));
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
        for ((pacer, _), allowance) in pacers.iter().zip(Allowance::pair(Instant::now())) {
            lock(pacer).share_limit(allowance);
        }
        Self { pacers, periods: Mutex::new(Periods::new(Instant::now())), sleeper }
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

    pub(crate) fn sleeper(&self) -> &Arc<Sleeper> {
        &self.sleeper
    }

    pub(crate) fn set_down_limit(&self, limit: Option<u64>) {
        lock(&self.pacers[0].1.throttle).set_limit(limit, Instant::now());
    }

    pub(crate) fn change_rhythm(&self, change: impl FnOnce(&mut Rhythm)) {
        change(&mut lock(&self.periods).rhythm);
    }

    /// A loop that lets packets gather calls this as it wakes. Returns how long until it should wake again,
    /// at the least. The pacers save up for that long.
    pub(crate) fn next_period(&self, now: Instant) -> Duration {
        let [internet, local] = Line::ALL.map(|line| self.pacer(line).take_moved());
        let period = lock(&self.periods).next(now, internet.0 + local.0, internet.1 + local.1);
        Line::ALL.into_iter().for_each(|line| self.pacer(line).set_period(period));
        period
    }

    pub(crate) fn locked(&self) -> Locked<'_> {
        Locked { lines: self, held: None }
    }

    /// Takes datagrams that came together, and gives `other` those that are no channel's packets.
    pub(crate) fn receive<'a>(
        &self,
        runs: impl Iterator<Item = Run<'a>>,
        mut other: impl FnMut(&Path, &[u8]),
    ) {
        let id_of = |packet: &[u8]| wire::header(packet).map(|(id, _)| id);
        let mut locked = self.locked();
        for Run { from, datagrams: bytes, each_len, is_marked, arrived } in runs {
            let now = Instant::now();
            let timing = match arrived {
                Some(arrived) => Timing { arrived, ..Timing::at(now) },
                None => Timing { excused: lock(&self.periods).on_undated(now), ..Timing::at(now) },
            };
            let mut datagrams = bytes.chunks_mut(each_len).peekable();
            while let Some(first) = datagrams.next() {
                let Some(id) = id_of(first) else {
                    locked.held = None;
                    other(&from, first);
                    continue;
                };
                let rest = std::iter::from_fn(|| datagrams.next_if(|it| id_of(it) == Some(id)));
                locked.receive(id, (&from, is_marked), [first].into_iter().chain(rest), timing);
            }
        }
    }
}

/// Keeps a pacer's lock from one call to the next. A busy server's senders hold it most of the time, so
/// whoever took it anew for each acknowledgement or message would sleep for each.
pub(crate) struct Locked<'a> {
    lines: &'a Lines,
    held: Option<(Line, MutexGuard<'a, Pacer>)>,
}

impl Locked<'_> {
    pub(crate) fn pacer(&mut self, line: Line) -> &mut Pacer {
        self.held.take_if(|(held, _)| *held != line);
        &mut self.held.get_or_insert_with(|| (line, self.lines.pacer(line))).1
    }

    fn receive<'a>(
        &mut self,
        id: u32,
        from: (&Path, bool),
        packets: impl Iterator<Item = &'a mut [u8]>,
        timing: Timing,
    ) {
        match Line::ALL.into_iter().find_map(|line| self.pacer(line).link_of(id)) {
            Some(link) => self.pacer(Line::of(link)).receive(link, from, packets, timing),
            None => Line::ALL.into_iter().for_each(|it| self.pacer(it).on_stray(id, timing.read)),
        }
    }
}
