//! The pacers, and the way from a socket to them.
//!
//! Each line has one, and each further [shard](crate::shards) another for the internet's. Any thread can give any
//! pacer a packet, so a link works wherever the system deals its packets. But it is then handed to the
//! shard that reads them, so that shards seldom take each other's locks.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::{Duration, Instant},
};

use patchswarm_pacing::Rhythm;
use tokio::sync::Notify;

use crate::{
    allowance::Allowance,
    bell::Bell,
    config::Config,
    event::Reporter,
    inlet::Run,
    locks::lock,
    meter::Meter,
    pacer::{Intake, Pacer, Shared, Timing, Totals},
    path::Path,
    periods::Periods,
    sleeper::Sleeper,
    throttle::Throttle,
    wire,
};

/// More than the one thread of a server's node can keep busy.
pub(crate) const SHARDS_MAX: usize = 16;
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
    /// The first shard's, by their lines.
    first: [Arc<Place>; 2],
    /// Those of the other shards that have started.
    further: Box<[OnceLock<Arc<Place>>]>,
    meters: [Arc<Meter>; 2],
    totals: [Arc<Totals>; 2],
    throttle: Arc<Mutex<Throttle>>,
    /// By shard.
    periods: Box<[Mutex<Periods>]>,
    /// Its lock is taken last. It changes only under the locks of both pacers.
    handed_over: Mutex<HandedOver>,
    /// Told by a loop that could use [another](crate::shards).
    pub(crate) is_busy: Notify,
}

/// A pacer, and what wakes its loop.
pub(crate) struct Place {
    pacer: Mutex<Pacer>,
    bell: Arc<Bell>,
}

/// The links that have left the first shard.
#[derive(Default)]
struct HandedOver {
    /// Each one's shard, and the id in its packets.
    links: HashMap<u64, (usize, u32)>,
    ids: HashMap<u32, u64>,
}

impl Place {
    pub(crate) fn pacer(&self) -> MutexGuard<'_, Pacer> {
        lock(&self.pacer)
    }

    pub(crate) fn bell(&self) -> &Bell {
        &self.bell
    }
}

impl Lines {
    pub(crate) fn new(reporter: &Reporter, config: &Config) -> Self {
        let (throttle, meters): (Arc<Mutex<Throttle>>, [Arc<Meter>; 2]) = Default::default();
        let (sleeper, now) = (Arc::<Sleeper>::default(), Instant::now());
        let unacknowledged_max = UNACKNOWLEDGED_MAX[usize::from(config.fills_wide_links)];
        let first = meters.clone().map(|meter| {
            let (bell, throttle) = (Arc::new(Bell::of(sleeper.clone())), throttle.clone());
            let shared = Shared { meter, bell: bell.clone(), throttle, reporter: reporter.clone() };
            let pacer = Pacer::new(shared, config.links_max, unacknowledged_max, now);
            Arc::new(Place { pacer: Mutex::new(pacer), bell })
        });
        for (place, allowance) in first.iter().zip(Allowance::pair(now)) {
            place.pacer().share_limit(allowance);
        }
        let shards_max = if config.fills_wide_links { SHARDS_MAX } else { 1 };
        let periods = |shard| {
            let mut periods = Periods::new(now);
            periods.rhythm.set_wide_uplink(config.fills_wide_links);
            // All stamps, proofs and calls pass an origin. Further shards must ask the budget for no overtime.
            if config.is_origin() || shard > 0 {
                periods.rhythm.hurry_for_good();
            }
            Mutex::new(periods)
        };
        Self {
            totals: first.each_ref().map(|it| it.pacer().totals()),
            first,
            further: (1..shards_max).map(|_| OnceLock::new()).collect(),
            meters,
            throttle,
            periods: (0..shards_max).map(periods).collect(),
            handed_over: Mutex::default(),
            is_busy: Notify::new(),
        }
    }

    pub(crate) fn shards_max(&self) -> usize {
        1 + self.further.len()
    }

    /// What a shard's loop sends from. They have one sleeper.
    pub(crate) fn places_for(&self, shard: usize) -> Vec<Arc<Place>> {
        let Some(index) = shard.checked_sub(1) else { return self.first.to_vec() };
        let make = || {
            let bell = Arc::<Bell>::default();
            let pacer = self.pacer(Line::Internet).for_shard(shard, bell.clone());
            Arc::new(Place { pacer: Mutex::new(pacer), bell })
        };
        vec![self.further[index].get_or_init(make).clone()]
    }

    pub(crate) fn places(&self) -> impl Iterator<Item = &Arc<Place>> {
        self.first.iter().chain(self.further.iter().map_while(OnceLock::get))
    }

    /// The first shard's, which opens all links, and answers for the line's budget.
    pub(crate) fn pacer(&self, line: Line) -> MutexGuard<'_, Pacer> {
        self.first[line as usize].pacer()
    }

    /// The one that has the link, unless that has closed.
    pub(crate) fn pacer_of(&self, link: u64) -> MutexGuard<'_, Pacer> {
        loop {
            let shard = self.shard_of(link);
            let pacer = self.place(shard, Line::of(link)).pacer();
            if pacer.has(link) || self.shard_of(link) == shard {
                return pacer;
            }
        }
    }

    pub(crate) fn shard_of(&self, link: u64) -> usize {
        lock(&self.handed_over).links.get(&link).map_or(0, |it| it.0)
    }

    pub(crate) fn on_closed(&self, link: u64) {
        let HandedOver { links, ids } = &mut *lock(&self.handed_over);
        links.remove(&link).map(|(_, id)| ids.remove(&id));
    }

    pub(crate) fn meter(&self, line: Line) -> &Meter {
        &self.meters[line as usize]
    }

    pub(crate) fn totals(&self, line: Line) -> &Totals {
        &self.totals[line as usize]
    }

    pub(crate) fn set_down_limit(&self, limit: Option<u64>) {
        lock(&self.throttle).set_limit(limit, Instant::now());
    }

    pub(crate) fn change_rhythm(&self, change: impl Fn(&mut Rhythm)) {
        self.periods.iter().for_each(|it| change(&mut lock(it).rhythm));
    }

    pub(crate) fn hurry(&self, now: Instant) {
        lock(&self.periods[0]).hurry(now);
    }

    /// A shard's loop calls this as it wakes. Returns how long until it should wake again,
    /// at the least. The pacers save up for that long.
    pub(crate) fn next_period(&self, shard: usize, now: Instant) -> Duration {
        if shard > 0 {
            let (received, sent) = self.place(shard, Line::Internet).pacer().take_moved();
            return lock(&self.periods[shard]).next(now, received, sent);
        }
        let [internet, local] = Line::ALL.map(|line| self.pacer(line).take_moved());
        let mut periods = lock(&self.periods[0]);
        let period = periods.next(now, internet.0 + local.0, internet.1 + local.1);
        let away = period + Duration::from_secs_f64(periods.rhythm.overrun());
        drop(periods);
        Line::ALL.into_iter().for_each(|line| self.pacer(line).set_period(away));
        period
    }

    /// A shard's loop has napped to the end of its period, and runs again so `late`.
    pub(crate) fn on_nap(&self, shard: usize, late: Duration) {
        lock(&self.periods[shard]).rhythm.on_nap(late.as_secs_f64());
    }

    /// Takes datagrams that a shard has read together, and gives `other` those that are no channel's packets.
    pub(crate) fn receive<'a>(
        &self,
        shard: usize,
        runs: impl Iterator<Item = Run<'a>>,
        other: impl Fn(&Path, &[u8]),
    ) {
        let id_of = |packet: &[u8]| wire::header(packet).map(|(id, _)| id);
        // Nearly all packets are for the shard's own pacer. It is let go before any other is taken.
        let (now, mut own) = (Instant::now(), None);
        for Run { from, datagrams: bytes, each_len, is_marked, arrived } in runs {
            let timing = match arrived {
                Some(arrived) => Timing { arrived, ..Timing::at(now) },
                None => Timing {
                    excused: lock(&self.periods[shard]).on_undated(now),
                    ..Timing::at(now)
                },
            };
            let mut datagrams = bytes.chunks_mut(each_len).peekable();
            while let Some(first) = datagrams.next() {
                let Some(id) = id_of(first) else {
                    own = None;
                    other(&from, first);
                    continue;
                };
                let rest = std::iter::from_fn(|| datagrams.next_if(|it| id_of(it) == Some(id)));
                let (way, packets) = ((&from, is_marked), [first].into_iter().chain(rest));
                let intake =
                    own.get_or_insert_with(|| Intake(self.place(shard, Line::Internet).pacer()));
                if let Some(link) = intake.0.link_of(id) {
                    intake.receive(link, way, packets, timing);
                    continue;
                }
                own = None;
                let Some((pacer, link)) = self.find(id) else {
                    self.on_stray(shard, id);
                    continue;
                };
                let may_follow = pacer.can_hand_over(link, &from);
                Intake(pacer).receive(link, way, packets, timing);
                if may_follow && Line::of(link) == Line::Internet {
                    self.hand_over((link, id), &from, shard);
                }
            }
        }
    }

    fn place(&self, shard: usize, line: Line) -> &Place {
        let further = shard.checked_sub(1).and_then(|it| self.further[it].get());
        further.unwrap_or(&self.first[line as usize])
    }

    /// The link whose packets have this id, and its pacer.
    fn find(&self, id: u32) -> Option<(MutexGuard<'_, Pacer>, u64)> {
        fn among(pacer: MutexGuard<'_, Pacer>, id: u32) -> Option<(MutexGuard<'_, Pacer>, u64)> {
            pacer.link_of(id).map(|link| (pacer, link))
        }
        // A link that is handed over meanwhile has left the first shard before it is looked for among the others.
        Line::ALL.into_iter().find_map(|line| among(self.pacer(line), id)).or_else(|| {
            let link = *lock(&self.handed_over).ids.get(&id)?;
            among(self.pacer_of(link), id)
        })
    }

    /// Whoever closed the link was reading its packets, or had never handed it over.
    fn on_stray(&self, shard: usize, id: u32) {
        let own = (shard > 0).then(|| self.place(shard, Line::Internet));
        for place in self.first.iter().map(Arc::as_ref).chain(own) {
            place.pacer().on_stray(id, Instant::now());
        }
    }

    fn hand_over(&self, (link, id): (u64, u32), from: &Path, to: usize) {
        let at = self.shard_of(link);
        if at == to {
            return;
        }
        // The only place where two pacers' locks are held, so this is their order.
        let [mut low, mut high] =
            [at.min(to), at.max(to)].map(|it| self.place(it, Line::Internet).pacer());
        let (old, new) = if at < to { (&mut low, &mut high) } else { (&mut high, &mut low) };
        if !old.can_hand_over(link, from) || new.link_of(id).is_some() {
            return;
        }
        let mut handed_over = lock(&self.handed_over);
        if *handed_over.ids.entry(id).or_insert(link) == link {
            handed_over.links.insert(link, (to, id));
            drop(handed_over);
            old.hand_over(link, new);
        }
    }
}
