//! Counts each release's players, their waits and the studio's bytes, in sums that servers can add up.

use std::collections::BTreeMap;

use patchswarm_monitor::{Bill, Outcome, Waits};
use patchswarm_runtime::service::Wait;
use patchswarm_trust::{PatchId, PeerId, SeederList};
use serde::{Deserialize, Serialize};

use crate::roll::{Counted, Known, Lately, Roll};

/// Each class of waits is this many times as long as the last, so a percentile is off by 1% at most.
const CLASS_RATIO: f64 = 1.02;

/// The releases whose figures are kept: those that have had a player or sent a byte last.
const RELEASES_MAX: usize = 16;

/// The runs of seeders that one release's bill has room for: the largest fleet, restarted once.
const RUNS_MAX: usize = 2 * SeederList::SEEDERS_MAX;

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
    /// What each run of a seeder has sent in all, besides the bill's. Several servers may have heard one.
    #[serde(default)]
    seeders: BTreeMap<u64, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Players {
    /// It is negative if players whose start another region has counted have moved.
    started: i64,
    /// How many have finished in each class of waits.
    finished: BTreeMap<u16, u64>,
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
        let (name, key) = (wait.region.as_deref().unwrap_or(NO_REGION), Roll::key_of(&peer));
        let (began_ms, known) = (now_ms.saturating_sub(wait.waited_ms), roll.get(patch, key));
        if known.is_some_and(|it| it.has_finished) {
            return;
        }
        let (release, mut ours) =
            (self.release(patch, now_ms), known.map(|it| it.ours).unwrap_or_default());
        known.inspect(|it| release.players(roll.region_of(it)).started -= 1);
        ours.start |= known.is_none() && !wait.is_counted;
        release.players(name).started += i64::from(known.is_some() || !wait.is_counted);
        let first_ms =
            known.map(|it| it.began_ms).filter(|&it| it.saturating_add(RESTART_MIN_MS) < began_ms);
        if wait.finished {
            let waited_ms = first_ms.map_or(wait.waited_ms, |it| now_ms.saturating_sub(it));
            let class = (waited_ms.max(1) as f64).log(CLASS_RATIO).round() as u16;
            *release.players(name).finished.entry(class).or_default() += 1;
            ours.finish = Some((class, wait.mirror_bytes));
        }
        // A pre-load tells of its bytes long before the install finishes.
        let has_fetched = known.is_some_and(|it| it.has_fetched);
        if wait.finished || !has_fetched {
            release.bill.add(Bill { mirror_bytes: wait.mirror_bytes, ..Bill::default() });
        }
        let player = Known {
            began_ms: first_ms.unwrap_or(began_ms),
            region: roll.place_of(name),
            has_fetched: has_fetched || wait.mirror_bytes > 0,
            has_finished: wait.finished,
            ours,
        };
        roll.enter(patch, key, player, Some(now_ms));
    }

    /// Takes in whom another server has lately counted. A player whose reply was lost has told both, and is left to
    /// the one that `comes_first`.
    pub(crate) fn compare(&mut self, roll: &mut Roll, theirs: &Lately, comes_first: bool) {
        for (patch, key, other, region) in theirs.players() {
            let Some(mut known) = roll.get(patch, key) else {
                let player =
                    Known { region: roll.place_of(region), ours: Counted::default(), ..other };
                roll.enter(patch, key, player, None);
                continue;
            };
            if comes_first && let Some(release) = self.0.get_mut(&patch) {
                let players = release.players(roll.region_of(&known));
                players.started -=
                    i64::from(other.ours.start && std::mem::take(&mut known.ours.start));
                if let Some((class, bytes)) =
                    known.ours.finish.take_if(|_| other.ours.finish.is_some())
                {
                    players.finished.entry(class).and_modify(|it| *it = it.saturating_sub(1));
                    release.bill.mirror_bytes = release.bill.mirror_bytes.saturating_sub(bytes);
                }
            }
            known.has_fetched |= other.has_fetched;
            known.has_finished |= other.has_finished;
            roll.enter(patch, key, known, None);
        }
    }

    pub(crate) fn charge(&mut self, patch: PatchId, bill: Bill, now_ms: u64) {
        if bill != Bill::default() {
            self.release(patch, now_ms).bill.add(bill);
        }
    }

    /// Takes a seeder's word of all that one `run` of it has sent. Hearing that twice changes nothing.
    ///
    /// A seeder tells of every release of its run again and again, so its word pushes no other release out.
    pub(crate) fn note_total(&mut self, patch: PatchId, run: u64, bytes: u64, now_ms: u64) {
        let known = self.0.get(&patch).and_then(|it| it.seeders.get(&run));
        let has_room = self.0.len() < RELEASES_MAX || self.0.contains_key(&patch);
        if has_room && bytes > known.copied().unwrap_or(0) {
            self.release(patch, now_ms).note_total(run, bytes);
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (patch, theirs) in &other.0 {
            let ours = self.0.entry(*patch).or_default();
            ours.changed_ms = ours.changed_ms.max(theirs.changed_ms);
            ours.bill.add(theirs.bill);
            theirs.seeders.iter().for_each(|(&run, &bytes)| ours.note_total(run, bytes));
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
            let mut bill = release.bill;
            release
                .seeders
                .values()
                .for_each(|&seeder_bytes| bill.add(Bill { seeder_bytes, ..Bill::default() }));
            Outcome {
                all: all.waits(),
                regions: regions.filter(|it| it.1.started > 0).collect(),
                bill,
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

impl Release {
    fn players(&mut self, region: &str) -> &mut Players {
        self.regions.entry(region.into()).or_default()
    }

    fn note_total(&mut self, run: u64, bytes: u64) {
        if self.seeders.len() < RUNS_MAX || self.seeders.contains_key(&run) {
            let total = self.seeders.entry(run).or_default();
            *total = bytes.max(*total);
        }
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
            mirror_bytes: u64::from(finished) * 7,
        }
    }

    #[test]
    fn a_seeders_old_totals_do_not_push_the_live_release_out() {
        let (mut tally, mut roll) = (Tally::default(), Roll::default());
        tally.count(&mut roll, player(1), &wait(None, 5, true), 1);
        for (old, now_ms) in (2..40).zip(2..) {
            tally.note_total(PatchId([old; 32]), 1, 100, now_ms);
        }
        tally.note_total(PATCH, 1, 100, 50);
        let outcome = &tally.outcomes()[&PATCH];
        assert_eq!((outcome.all.finished, outcome.bill.seeder_bytes), (1, 100));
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
    fn a_player_whose_replies_are_lost_counts_once_whether_or_not_the_servers_have_compared_meanwhile()
     {
        let (mut tallies, mut rolls) = <([Tally; 2], [Roll; 2])>::default();
        let words =
            [false, true].map(|finished| Wait { is_counted: false, ..wait(None, 9, finished) });
        // Each bit says whether they compare before one of the four words, and the fifth who hears first.
        for history in 0..32 {
            for step in 0..6 {
                if step >= 4 || history >> step & 1 == 1 {
                    let lately = rolls.each_mut().map(|it| it.lately(10));
                    [0, 1].iter().for_each(|&at| {
                        tallies[at].compare(&mut rolls[at], &lately[1 - at], at == 1)
                    });
                }
                let at = (step + (history >> 4) as usize) % 2;
                words
                    .get(step / 2)
                    .inspect(|it| tallies[at].count(&mut rolls[at], player(history), it, 10));
            }
        }
        let [mut all, other] = tallies;
        all.add(&other);
        let Outcome { all, bill, .. } = &all.outcomes()[&PATCH];
        assert_eq!((all.started, all.finished, bill.mirror_bytes), (32, 32, 32 * 7));
    }

    #[test]
    fn a_seeders_bytes_are_billed_once_whoever_hears_of_them_and_again_after_its_restart() {
        let [mut all, mut other] = <[Tally; 2]>::default();
        [(1, 40), (1, 40), (1, 10)]
            .iter()
            .for_each(|&(run, bytes)| all.note_total(PATCH, run, bytes, 0));
        [(1, 60), (2, 5)].iter().for_each(|&(run, bytes)| other.note_total(PATCH, run, bytes, 0));
        all.add(&other);
        assert_eq!(all.outcomes()[&PATCH].bill.seeder_bytes, 65);
    }

    #[test]
    fn a_player_counts_once_from_its_first_start_and_in_its_last_region() {
        let (mut tally, mut roll) = <(Tally, Roll)>::default();
        tally.count(&mut roll, player(1), &wait(None, 3000, false), 3000);
        roll = Roll::from_bytes(&roll.if_changed().unwrap().to_bytes());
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
