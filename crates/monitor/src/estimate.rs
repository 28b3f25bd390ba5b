//! From a survey's answers to figures for the whole swarm.

use patchswarm_protocol::Census;
use patchswarm_trust::Standing;
use serde::Serialize;

/// Every count is of peers that are online, and rests on what they say of themselves.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Estimate {
    /// Names the survey, which is the same for all the releases of one swarm.
    #[serde(skip)]
    pub(crate) at_ms: u64,
    pub(crate) answers: usize,
    /// If 1, everyone was asked, and the counts have no sampling error.
    pub(crate) one_in: u32,
    /// The counts are too low, since some answers found no room.
    pub(crate) overflowed: bool,
    pub(crate) players: Count,
    pub(crate) finished: Count,
    pub(crate) seeders: Count,
    pub(crate) refused: Count,
    pub(crate) keyless: Count,
    pub(crate) stalled: Count,
    /// The players that are unfinished.
    #[serde(skip)]
    pub(crate) downloading: u64,
    /// The rates of the sampled players that would take more, the slowest first.
    #[serde(skip)]
    pub(crate) short_rates: Vec<u64>,
    /// `None` if no player is unfinished.
    pub(crate) time_left: Option<TimeLeft>,
    pub(crate) sources: Sources,
    /// Unfinished players, by the tenths of the patch that they hold.
    pub(crate) tenths: [u64; 10],
    pub(crate) bytes_per_s: u64,
    /// The players of each of a release's payloads, in the index's order.
    pub(crate) payloads: Vec<Audience>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Audience {
    players: Count,
    finished: Count,
    bytes_per_s: u64,
}

/// Until half of the unfinished players are done at their present rates, and nine in ten. `None` if
/// that includes one who stands still.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct TimeLeft {
    pub(crate) median_s: Option<u64>,
    nine_in_ten_s: Option<u64>,
}

/// The bytes a second that players receive from each kind of source. Relays count as servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Sources {
    pub(crate) players: u64,
    pub(crate) servers: u64,
    pub(crate) mirrors: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Count {
    pub(crate) value: u64,
    /// The truth is within this much of the value, about 19 times in 20.
    pub(crate) margin: u64,
}

impl Estimate {
    pub(crate) fn of(census: &Census, payloads: usize) -> Self {
        let Census { at_ms, one_in, overflowed, ref answers } = *census;
        let count = |wanted: &dyn Fn(&Standing) -> bool| {
            Count::of(answers.iter().filter(|answer| wanted(answer)).count() as u64, one_in.into())
        };
        let in_tenth = |tenth| {
            count(&|it| !it.seeder && !it.finished && usize::from(it.percent / 10).min(9) == tenth)
        };
        let audience = |payload: usize| {
            let is_its = |it: &Standing| !it.seeder && usize::from(it.payload) == payload;
            let its: Vec<Standing> = answers.iter().copied().filter(is_its).collect();
            Audience {
                players: count(&is_its),
                finished: count(&|it| is_its(it) && it.finished),
                bytes_per_s: sum_of_rates(&its).saturating_mul(one_in.into()),
            }
        };
        let players = Vec::from_iter(answers.iter().copied().filter(|it| !it.seeder));
        let short = players.iter().filter(|it| it.is_short && !it.finished);
        let mut short_rates = Vec::from_iter(short.map(|it| u64::from(it.bytes_per_s)));
        short_rates.sort_unstable();
        Self {
            downloading: count(&|it| !it.seeder && !it.finished).value,
            short_rates,
            at_ms,
            stalled: count(&|it| !it.seeder && it.stalled),
            time_left: TimeLeft::of(&players),
            sources: Sources::of(&players, one_in.into()),
            payloads: (1..=payloads).map(audience).collect(),
            answers: answers.len(),
            one_in,
            overflowed,
            players: count(&|it| !it.seeder),
            finished: count(&|it| !it.seeder && it.finished),
            seeders: count(&|it| it.seeder),
            refused: count(&|it| it.refused),
            keyless: count(&|it| !it.keyed),
            tenths: std::array::from_fn(|tenth| in_tenth(tenth).value),
            bytes_per_s: sum_of_rates(answers).saturating_mul(one_in.into()),
        }
    }

    /// How many players would take more, and get less than this rate.
    pub(crate) fn short_below(&self, rate: u64) -> u64 {
        self.short_rates.partition_point(|&it| it < rate) as u64 * u64::from(self.one_in)
    }

    /// The bytes a second that they lack of it.
    pub(crate) fn lack_below(&self, rate: u64) -> f64 {
        let lacks = self.short_rates.iter().map(|&it| rate.saturating_sub(it) as f64);
        lacks.sum::<f64>() * f64::from(self.one_in)
    }
}

impl TimeLeft {
    fn of(players: &[Standing]) -> Option<Self> {
        let left = |it: &Standing| match it.kib_left {
            0 => Some(0),
            kib => (u64::from(kib) << 10).checked_div(it.bytes_per_s.into()),
        };
        let mut times = Vec::from_iter(players.iter().filter(|it| !it.finished).map(left));
        times.sort_by_key(|it| it.unwrap_or(u64::MAX));
        let at = |tenths: usize| Some(times[(times.len() * tenths).div_ceil(10).checked_sub(1)?]);
        Some(Self { median_s: at(5)?, nine_in_ten_s: at(9)? })
    }
}

impl Sources {
    fn of(players: &[Standing], one_in: u64) -> Self {
        let mut sums = [0; 3];
        for (player, rate) in players.iter().zip(capped_rates(players)) {
            let mirrors = u64::from(player.from_mirrors).min(100);
            let servers = u64::from(player.from_servers).min(100 - mirrors);
            let percents = [100 - servers - mirrors, servers, mirrors];
            sums.iter_mut().zip(percents).for_each(|(sum, percent)| *sum += rate * percent / 100);
        }
        let [players, servers, mirrors] = sums.map(|sum: u64| sum.saturating_mul(one_in));
        Self { players, servers, mirrors }
    }
}

impl Count {
    fn of(answers: u64, one_in: u64) -> Self {
        // Two standard deviations of a binomial draw. That none was drawn leaves room for three.
        let variance = answers as f64 * one_in as f64 * (one_in as f64 - 1.0);
        let margin = ((2.0 * variance.sqrt()) as u64).max(3 * one_in.saturating_sub(1));
        Self { value: answers * one_in, margin }
    }
}

fn sum_of_rates(answers: &[Standing]) -> u64 {
    capped_rates(answers).sum()
}

/// A liar can add only one to a count, but any amount to a sum. So no rate counts for more than
/// four times the ninth decile of those who download.
fn capped_rates(answers: &[Standing]) -> impl Iterator<Item = u64> {
    let all = answers.iter().map(|answer| u64::from(answer.bytes_per_s));
    let mut rates: Vec<u64> = all.clone().filter(|&rate| rate > 0).collect();
    rates.sort_unstable();
    let cap = rates.get(rates.len() * 9 / 10).map_or(0, |decile| 4 * decile);
    all.map(move |rate| rate.min(cap))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate(one_in: u32, groups: &[(usize, Standing)]) -> Estimate {
        let answers = groups.iter().flat_map(|&(count, standing)| vec![standing; count]).collect();
        Estimate::of(&Census { at_ms: 0, one_in, overflowed: false, answers }, 2)
    }

    #[test]
    fn only_a_sample_has_a_margin() {
        let groups = [(400, Standing::default())];
        assert_eq!(estimate(1, &groups).players, Count { value: 400, margin: 0 });
        let sampled = estimate(625, &groups);
        assert_eq!(sampled.players, Count { value: 250_000, margin: 24_979 });
        assert_eq!(sampled.refused, Count { value: 0, margin: 1872 });
    }

    #[test]
    fn each_payload_has_its_own_players() {
        let of = |payload, finished| Standing { payload, finished, ..Standing::default() };
        let found = estimate(
            1,
            &[(3, of(1, false)), (4, of(2, true)), (5, of(2, false)), (6, of(9, true))],
        );
        let counts = found.payloads.iter().map(|it| (it.players.value, it.finished.value));
        assert!(counts.eq([(3, 0), (9, 4)]));
    }

    #[test]
    fn the_time_left_and_the_sources_are_the_players_and_withstand_a_liar() {
        let half = Standing { bytes_per_s: 1000, from_servers: 50, ..Standing::default() };
        let slow = Standing { kib_left: 1000, from_mirrors: 10, ..half };
        let liar = Standing { kib_left: u32::MAX, from_servers: 255, from_mirrors: 255, ..half };
        let seeder = Standing { seeder: true, ..liar };
        let found = estimate(1, &[(10, half), (9, slow), (1, liar), (30, seeder)]);
        assert_eq!(found.sources, Sources { players: 8600, servers: 9500, mirrors: 1900 });
        let expected = TimeLeft { median_s: Some(0), nine_in_ten_s: Some(1024) };
        assert_eq!(found.time_left, Some(expected));
        assert_eq!(estimate(1, &[(1, seeder)]).time_left, None);
    }

    #[test]
    fn one_liar_in_twenty_cannot_run_away_with_the_traffic() {
        let honest = Standing { bytes_per_s: 1000, ..Standing::default() };
        let liar = Standing { bytes_per_s: u32::MAX, percent: u8::MAX, ..honest };
        let found = estimate(1, &[(380, honest), (20, liar)]);
        assert_eq!((found.bytes_per_s, found.tenths[9]), (460_000, 20));
    }
}
