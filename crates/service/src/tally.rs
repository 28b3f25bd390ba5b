//! Counts each release's players, their waits and the studio's bytes, in sums that servers can add up.

use std::collections::{BTreeMap, HashMap};

use patchswarm_monitor::{Bill, Outcome, Waits};
use patchswarm_runtime::service::Wait;
use patchswarm_trust::{PatchId, PeerId};
use serde::{Deserialize, Serialize};

/// Each class of waits is this many times as long as the last, so a percentile is off by 1% at most.
const CLASS_RATIO: f64 = 1.02;

/// The releases whose figures are kept: those that have had a player or sent a byte last.
const RELEASES_MAX: usize = 16;

/// The players that one server remembers for a release, at about 32 bytes each. Further ones may be counted twice.
const PLAYERS_MAX: usize = 2_000_000;

/// The releases whose players it remembers.
const REMEMBERED_MAX: usize = 4;

/// A player whose update began this much later than its first has been started again.
const RESTART_MIN_MS: u64 = 5000;

/// The region of a player that has found no listed seeder.
pub(crate) const NO_REGION: &str = "unknown";

/// What one server has counted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally(BTreeMap<PatchId, Release>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Release {
    changed_ms: u64,
    regions: BTreeMap<String, Players>,
    bill: Bill,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Players {
    /// It is negative if players whose start another region has counted have moved.
    started: i64,
    /// How many have finished in each class of waits.
    finished: BTreeMap<u16, u64>,
}

/// Whom this server has counted since its start, by the first bytes of their keys.
#[derive(Default)]
pub(crate) struct Roll {
    releases: Vec<(PatchId, HashMap<u64, Known>)>,
    regions: Vec<String>,
}

#[derive(Clone, Copy)]
struct Known {
    began_ms: u64,
    /// Its place in [`Roll::regions`].
    region: u32,
    has_finished: bool,
}

impl Tally {
    /// Counts a player once for each release. The wait of one that was stopped counts from its first start.
    pub(crate) fn count(
        &mut self,
        roll: &mut Roll,
        (peer, patch): (PeerId, PatchId),
        wait: &Wait,
        now_ms: u64,
    ) {
        let name = wait.region.as_deref().unwrap_or(NO_REGION);
        let (began_ms, region) = (now_ms.saturating_sub(wait.waited_ms), roll.place_of(name));
        let key = u64::from_le_bytes(*peer.0.first_chunk().expect("a key has 32 bytes"));
        let known = roll.players_of(patch).get(&key).copied();
        if known.is_some_and(|it| it.has_finished) {
            return;
        }
        let release = self.release(patch, now_ms);
        let mut count =
            |name: &str, more| release.regions.entry(name.into()).or_default().started += more;
        known.inspect(|it| count(&roll.regions[it.region as usize], -1));
        count(name, (known.is_some() || !wait.is_counted).into());
        let first_ms = known.map(|it| it.began_ms).filter(|&it| it + RESTART_MIN_MS < began_ms);
        if wait.finished {
            let waited_ms = first_ms.map_or(wait.waited_ms, |it| now_ms - it);
            let class = (waited_ms.max(1) as f64).log(CLASS_RATIO).round() as u16;
            *release.regions.entry(name.into()).or_default().finished.entry(class).or_default() +=
                1;
            release.bill.add(Bill { mirror_bytes: wait.mirror_bytes, ..Bill::default() });
        }
        let players = roll.players_of(patch);
        if players.len() < PLAYERS_MAX || known.is_some() {
            players.insert(
                key,
                Known {
                    began_ms: first_ms.unwrap_or(began_ms),
                    region,
                    has_finished: wait.finished,
                },
            );
        }
    }

    pub(crate) fn charge(&mut self, patch: PatchId, bill: Bill, now_ms: u64) {
        if bill != Bill::default() {
            self.release(patch, now_ms).bill.add(bill);
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (patch, theirs) in &other.0 {
            let ours = self.0.entry(*patch).or_default();
            ours.changed_ms = ours.changed_ms.max(theirs.changed_ms);
            ours.bill.add(theirs.bill);
            for (name, players) in &theirs.regions {
                ours.regions.entry(name.clone()).or_default().add(players);
            }
        }
    }

    pub(crate) fn outcomes(&self) -> BTreeMap<PatchId, Outcome> {
        let outcome = |release: &Release| {
            let mut all = Players::default();
            release.regions.values().for_each(|it| all.add(it));
            let regions = release.regions.iter().map(|(name, it)| (name.clone(), it.waits()));
            Outcome {
                all: all.waits(),
                regions: regions.filter(|it| it.1.started > 0).collect(),
                bill: release.bill,
            }
        };
        self.0.iter().map(|(&patch, it)| (patch, outcome(it))).collect()
    }

    fn release(&mut self, patch: PatchId, now_ms: u64) -> &mut Release {
        while self.0.len() >= RELEASES_MAX
            && !self.0.contains_key(&patch)
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, it)| it.changed_ms)
        {
            self.0.remove(&oldest);
        }
        let release = self.0.entry(patch).or_default();
        release.changed_ms = now_ms;
        release
    }
}

impl Players {
    fn add(&mut self, other: &Self) {
        self.started += other.started;
        other
            .finished
            .iter()
            .for_each(|(&class, count)| *self.finished.entry(class).or_default() += count);
    }

    fn waits(&self) -> Waits {
        let finished: u64 = self.finished.values().sum();
        let at = |percent: u64| {
            let (rank, mut passed) = ((finished * percent).div_ceil(100), 0);
            let (&class, _) = self.finished.iter().find(|(_, count)| {
                passed += **count;
                passed >= rank
            })?;
            Some(CLASS_RATIO.powi(class.into()).round() / 1000.0)
        };
        let started = finished.max(self.started.try_into().unwrap_or(0));
        Waits {
            started,
            finished,
            wait_p50_s: at(50),
            wait_p90_s: at(90),
            wait_p99_s: at(99),
            wait_max_s: at(100),
        }
    }
}

impl Roll {
    fn players_of(&mut self, patch: PatchId) -> &mut HashMap<u64, Known> {
        let held =
            self.releases.iter().position(|it| it.0 == patch).map(|at| self.releases.remove(at));
        self.releases.truncate(REMEMBERED_MAX - 1);
        self.releases.insert(0, held.unwrap_or((patch, HashMap::new())));
        &mut self.releases[0].1
    }

    /// The names are those of enrolled seeders, so there are few.
    fn place_of(&mut self, region: &str) -> u32 {
        let place = self.regions.iter().position(|it| it == region).unwrap_or(self.regions.len());
        self.regions.extend((place == self.regions.len()).then(|| region.into()));
        place as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATCH: PatchId = PatchId([1; 32]);

    fn player(number: u64) -> (PeerId, PatchId) {
        (PeerId(*blake3::hash(&number.to_le_bytes()).as_bytes()), PATCH)
    }

    fn wait(region: Option<&str>, waited_ms: u64, finished: bool) -> Wait {
        Wait {
            region: region.map(Into::into),
            waited_ms,
            finished,
            is_counted: finished,
            mirror_bytes: 7,
        }
    }

    #[test]
    fn two_servers_together_give_the_percentiles_within_one_per_cent() {
        let (mut tallies, mut rolls) = <([Tally; 2], [Roll; 2])>::default();
        for number in 1..=1000 {
            // Every tenth finishes at the other server.
            let (first, waited_ms) = (number as usize % 2, number * number * 7);
            let last = (first + usize::from(number % 10 == 0)) % 2;
            tallies[first].count(&mut rolls[first], player(number), &wait(Some("eu"), 1, false), 1);
            tallies[last].count(
                &mut rolls[last],
                player(number),
                &wait(Some("eu"), waited_ms, true),
                waited_ms,
            );
        }
        let [mut all, other] = tallies;
        all.add(&other);
        let Outcome { all, regions, bill } = &all.outcomes()[&PATCH];
        assert_eq!(
            (all.started, all.finished, bill.mirror_bytes, &regions["eu"]),
            (1000, 1000, 7000, all)
        );
        for (found, rank) in
            [(all.wait_p50_s, 500.0), (all.wait_p99_s, 990.0), (all.wait_max_s, 1000.0)]
        {
            assert!((found.unwrap() / (rank * rank * 0.007) - 1.0).abs() <= 0.01, "{found:?}");
        }
    }

    #[test]
    fn a_player_counts_once_from_its_first_start_and_in_its_last_region() {
        let (mut tally, mut roll) = <(Tally, Roll)>::default();
        tally.count(&mut roll, player(1), &wait(None, 3000, false), 3000);
        tally.count(&mut roll, player(1), &wait(Some("us"), 1000, false), 61_000);
        for now_ms in [100_000, 200_000] {
            tally.count(&mut roll, player(1), &wait(Some("us"), 40_000, true), now_ms);
        }
        let Outcome { all, regions, .. } = &tally.outcomes()[&PATCH];
        assert_eq!(
            (all.started, all.finished, Vec::from_iter(regions.keys())),
            (1, 1, vec![&"us".to_owned()])
        );
        assert!((all.wait_p50_s.unwrap() - 100.0).abs() <= 1.0);
    }
}
