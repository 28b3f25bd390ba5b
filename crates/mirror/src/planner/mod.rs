//! Which generation to fetch from which mirror. It owns no socket and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_protocol::{Node, Supply, Time};
use patchswarm_trust::{Layout, Manifest};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Reason;
use crate::need::{Need, Needs};
use crate::retry::Backoff;

/// The blocks in a generation.
const FULL: u8 = 32;

/// Generations are held in memory until they are checked and written. This many bytes fill a
/// gigabit link with a round trip of 100 ms.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW: (usize, usize) = (3, 8);

/// A fetch that takes longer goes on, but the swarm or another mirror may overtake it.
const PATIENCE: Duration = Duration::from_secs(5);

/// Slow fetches get more company while each takes at most this many times as long as a lone one.
/// Then the limit is on each connection. If it were on the link, two would take twice as long.
const SLOWDOWN_MAX: f64 = 1.5;

/// A mirror rests for up to this long after a failure, and then ever longer. It is never given up,
/// since it may be the player's only source.
const FIRST_REST: Duration = Duration::from_millis(250);

/// One generation from one mirror.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fetch {
    /// The generation.
    pub generation: u32,
    /// The mirror.
    pub url: String,
}

/// What the planner's owner must do.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Begin, and tell [`Planner::finished`] how it ended.
    Start(Fetch),
    /// Call it off, without an answer.
    Abort(Fetch),
    /// Tell the node whether the swarm should leave this generation alone.
    Reserve(u32, bool),
}

/// What the planner needs to know of a peer.
#[derive(Clone, Debug)]
pub struct View {
    supply: Supply,
    refused: bool,
    /// Each generation that may be imported, and how many of its blocks are here.
    lacking: BTreeMap<u32, u8>,
    imports: usize,
}

/// Plans one peer's use of its mirrors.
pub struct Planner {
    layout: Layout,
    needs: Needs,
    mirrors: BTreeMap<String, Mirror>,
    fetches: BTreeMap<Fetch, Flight>,
    window_max: usize,
    reason: Option<Reason>,
    rng: ChaCha8Rng,
    actions: Vec<Action>,
}

struct Mirror {
    /// How many fetches it may have. It earns more by finishing them in good time.
    window: usize,
    /// How long the last fetch took that had it to itself.
    lone_time: Duration,
    rest: Backoff,
    rests_until: Time,
    /// It sends whole files, so it gets one generation at a time, in order.
    ignores_ranges: bool,
}

/// A fetch that is under way.
#[derive(Clone, Copy)]
struct Flight {
    began: Time,
    is_alone: bool,
    is_overdue: bool,
}

impl View {
    /// `turned_away` is whether an origin refuses us.
    pub fn of(node: &Node, turned_away: bool) -> Self {
        Self {
            supply: node.supply(),
            refused: node.progress().refused || turned_away,
            lacking: node.importable().collect(),
            imports: node.imports(),
        }
    }

    /// Links by TCP do not count as direct. They reach only origins and seeders, whose uplinks
    /// the rest of the swarm needs more.
    pub fn with_udp(mut self, works: bool) -> Self {
        self.supply.has_direct_link &= works;
        self
    }
}

impl Planner {
    /// The seed makes peers take different generations, which they can then give each other.
    pub fn new(manifest: &Manifest, now: Time, seed: u64) -> Self {
        let layout = manifest.layout();
        let generation_len = layout.block_len() * usize::from(FULL);
        let mut needs = Needs::new(now, manifest.terms().key_interval);
        needs.expects_links = !manifest.terms().origins.is_empty();
        Self {
            layout: layout.clone(),
            needs,
            mirrors: BTreeMap::new(),
            fetches: BTreeMap::new(),
            window_max: (WINDOW_BYTES / generation_len).clamp(WINDOW.0, WINDOW.1),
            reason: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
            actions: Vec::new(),
        }
    }

    /// For a node whose catalogue has grown.
    pub fn set_layout(&mut self, layout: &Layout) {
        self.layout = layout.clone();
    }

    /// Replaces the list of mirrors. What is known of those that stay is kept.
    pub fn set_mirrors(&mut self, urls: &[String]) {
        self.mirrors.retain(|url, _| urls.contains(url));
        for url in urls {
            let new = Mirror {
                window: 1,
                lone_time: Duration::ZERO,
                rest: Backoff(FIRST_REST),
                ignores_ranges: false,
                rests_until: Time::ZERO,
            };
            self.mirrors.entry(url.clone()).or_insert(new);
        }
    }

    /// Whether there is nothing to plan for.
    pub fn is_unused(&self) -> bool {
        self.mirrors.is_empty() && self.fetches.is_empty()
    }

    /// Why a mirror was needed at the last plan, if it was.
    pub fn reason(&self) -> Option<Reason> {
        self.reason
    }

    /// To be called several times a second, and whenever a fetch or an import has ended.
    pub fn plan(&mut self, now: Time, view: &View) -> Vec<Action> {
        self.review(now, view);
        let need = match view.lacking.is_empty() && view.imports == 0 {
            true => {
                self.needs.idle(now);
                None
            }
            false => self.needs.assess(now, view.supply, view.refused),
        };
        self.reason = need.map(|need| need.reason);
        while let Some(fetch) = need.and_then(|need| self.next_fetch(now, need, view)) {
            let is_alone = self.mirrors[&fetch.url].window == 1;
            self.fetches.insert(fetch.clone(), Flight { began: now, is_alone, is_overdue: false });
            self.actions.extend([Action::Reserve(fetch.generation, true), Action::Start(fetch)]);
        }
        std::mem::take(&mut self.actions)
    }

    /// A fetch has brought the true generation, or has failed.
    pub fn finished(&mut self, now: Time, fetch: &Fetch, succeeded: bool) {
        let Some(flight) = self.end(fetch) else { return };
        let Some(mirror) = self.mirrors.get_mut(&fetch.url) else { return };
        if succeeded {
            mirror.rest = Backoff(FIRST_REST);
            let took = now - flight.began;
            if flight.is_alone {
                mirror.lone_time = took;
            }
            mirror.window = match took <= PATIENCE.max(mirror.lone_time.mul_f64(SLOWDOWN_MAX)) {
                true => self.window_max.min(mirror.window + 1),
                false => mirror.window.div_ceil(2),
            };
        } else if mirror.rests_until <= now {
            // One outage fails every fetch at once, and counts once.
            (mirror.window, mirror.rests_until) = (1, now + mirror.rest.next(&mut self.rng));
        }
    }

    /// A mirror has asked to be left alone until then.
    pub fn let_rest(&mut self, url: &str, until: Time) {
        if let Some(mirror) = self.mirrors.get_mut(url) {
            mirror.rests_until = mirror.rests_until.max(until);
        }
    }

    /// See [`Mirror::ignores_ranges`](crate::Mirror::ignores_ranges).
    pub fn set_ignores_ranges(&mut self, url: &str, ignores_ranges: bool) {
        if let Some(mirror) = self.mirrors.get_mut(url) {
            mirror.ignores_ranges = ignores_ranges;
        }
    }

    fn end(&mut self, fetch: &Fetch) -> Option<Flight> {
        let flight = self.fetches.remove(fetch)?;
        if !flight.is_overdue {
            self.actions.push(Action::Reserve(fetch.generation, false));
        }
        Some(flight)
    }

    /// Ends the fetches that are no longer wanted, and stops counting on the slow ones.
    fn review(&mut self, now: Time, view: &View) {
        for (fetch, flight) in self.fetches.clone() {
            let is_wanted = view.lacking.contains_key(&fetch.generation);
            let mirror = self.mirrors.get_mut(&fetch.url);
            if !is_wanted || mirror.is_none() {
                // One that is always overtaken would otherwise keep the window that it once earned.
                if let Some(mirror) = mirror.filter(|_| flight.is_overdue) {
                    mirror.window = mirror.window.div_ceil(2);
                }
                self.end(&fetch);
                self.actions.push(Action::Abort(fetch));
            } else if !flight.is_overdue && now - flight.began > PATIENCE {
                self.end(&fetch);
                self.fetches.insert(fetch, Flight { is_overdue: true, ..flight });
            }
        }
    }

    fn next_fetch(&mut self, now: Time, need: Need, view: &View) -> Option<Fetch> {
        let gain = |generation: u32| {
            let absent = FULL - view.lacking.get(&generation).unwrap_or(&FULL);
            f64::from(absent) * self.layout.block_len_of(generation) as f64
        };
        let expected = self.fetches.iter().filter(|(_, flight)| !flight.is_overdue);
        let coming = expected.clone().map(|(fetch, _)| gain(fetch.generation)).sum::<f64>()
            + (view.imports * self.layout.padded_len_max()) as f64;
        if coming >= need.bytes || expected.count() + view.imports >= self.window_max {
            return None;
        }
        let url = self.best_mirror(now)?;
        let generation = self.best_generation(&url, need.reason, view)?;
        Some(Fetch { generation, url })
    }

    /// The one with the most room, so that a quick mirror gets the most work.
    fn best_mirror(&mut self, now: Time) -> Option<String> {
        let may_read_through = self.may_read_through();
        let rested = self.mirrors.iter().filter(|(_, mirror)| mirror.rests_until <= now);
        let rooms = rested.map(|(url, mirror)| {
            let busy = self.fetches.keys().filter(|fetch| fetch.url == *url).count();
            match mirror.ignores_ranges {
                // Always the same one, since each would have to read past what the other gave.
                true => (usize::from(may_read_through), 0, url),
                false => (mirror.window.saturating_sub(busy), self.rng.random::<u32>(), url),
            }
        });
        rooms.filter(|&(room, ..)| room > 0).max().map(|(.., url)| url.clone())
    }

    /// A mirror that ignores ranges also sends the bytes that we have. So only one is used at a time,
    /// and only while every other mirror fails or is slow.
    fn may_read_through(&self) -> bool {
        self.mirrors.iter().all(|(url, mirror)| {
            let mut flights = self.fetches.iter().filter(|(fetch, _)| fetch.url == *url);
            match mirror.ignores_ranges {
                true => flights.next().is_none(),
                false => mirror.rest.0 > FIRST_REST || flights.any(|(_, it)| it.is_overdue),
            }
        })
    }

    /// One that nobody is fetching if there is one, and then the one that wastes the fewest blocks.
    fn best_generation(&mut self, url: &str, reason: Reason, view: &View) -> Option<u32> {
        // From a random place onwards, so that the first that will do is a fair choice.
        let is_in_order = self.mirrors[url].ignores_ranges;
        let start =
            if is_in_order { 0 } else { self.rng.random_range(0..self.layout.generations()) };
        let all = view.lacking.range(start..).chain(view.lacking.range(..start));
        // A full set only waits for its key, unless the swarm has failed us.
        let useful = all.filter(|&(_, &blocks)| blocks < FULL || reason != Reason::Behind);
        let costs = useful.filter_map(|(&generation, &blocks)| {
            let mut rivals = self.fetches.iter().filter(|(it, _)| it.generation == generation);
            let is_overdue = rivals.clone().next().is_some();
            let is_free = rivals.all(|(fetch, flight)| flight.is_overdue && fetch.url != url);
            is_free.then_some(((!is_in_order).then_some((is_overdue, blocks)), generation))
        });
        costs.min_by_key(|&(cost, _)| cost).map(|(_, generation)| generation)
    }
}

#[cfg(test)]
mod tests;
