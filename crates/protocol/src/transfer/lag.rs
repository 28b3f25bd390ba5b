//! How far behind a player is, and what share of an uplink that earns it.
//!
//! Everyone should wait equally long, except those whose own downlinks make them wait longer. Each
//! player forecasts its wait, and senders give more to those who are furthest past a fair one.
//! `journal/fair-waits.md`, `journal/long-waits-on-uneven-lines.md` and
//! `journal/a-forecast-that-counts-on-the-sources.md` have the measurements behind the figures.

/// The rest of a download is expected to come this much faster than its start, while nothing is here.
const SPEED_UP_FIRST: f64 = 1.6;

/// The same when nearly all is here. Those who finish first leave their part of the supply to the
/// rest, unless they were that supply and take it with them. So the figure is the first of these if
/// blocks come from players that leave, and the second if they come from sources.
const SPEED_UP_LAST: (f64, f64) = (1.0, 20.0);

/// Sources count in full if they send this part of the blocks, and otherwise by a power of their part.
const SOURCES_IN_FULL: f64 = 0.7;
const SOURCES_POWER: i32 = 4;

/// The second figure also holds for a player that will stay, as others then do. A stay counts in full if it is this part of the wait. A shorter one counts by a power of its
/// length, since a few seconds keep no uplink for the rest.
const STAY_IN_FULL: f64 = 0.36;
const STAY_POWER: i32 = 3;

/// A player that has fewer neighbours than this needs a larger share of each one's uplink, and from the
/// start. One that has more needs less.
const LINKS_USUAL: f64 = 22.0;

/// So many of those are usually origins and seeders.
const SOURCES_USUAL: f64 = 5.0;

/// An uplink idles unless its owner has blocks that others lack. So a player goes first until it has
/// this part of the patch: with the slowest uplink, and with one that carries most of a copy in the
/// usual wait.
const STOCK_FIRST: (f64, f64) = (0.027, 0.09);

/// It needs this much more for each copy that its uplink could have carried so far, up to the second.
const STOCK_LATER: (f64, f64) = (0.06, 0.75);

/// Stated waits grow as a launch goes on, by about this much of the time that passes. Unless an old
/// one is aged likewise, whoever spoke last seems furthest behind.
pub(super) const DRIFT: f64 = 0.7;

/// A player is limited by its downlink if it expects less than this many times its solo wait.
pub(super) const LIMITED_BELOW: f64 = 1.4;

/// The fair wait for such a player, over its solo wait: if there are no others like it, and if all are.
/// A few of them go first, since they can never make up for lost time. A majority that went first
/// would leave the fast players nothing.
const SLACK: (f64, f64) = (0.95, 1.33);

/// A short download spends much of that slack on its start. A long one gets at most this many times its solo
/// wait, and so many seconds.
const SLACK_WHEN_LONG: (f64, f64) = (1.19, 5.0);

/// Between those it follows this power of their part of the takers, so that half of them still lose nothing.
const SLACK_POWER: i32 = 3;

/// Uplinks count as short once fewer than this part of the takers are within their slack. Fast players
/// are then held back to a common wait, which costs them far more than a little slack costs the slow.
const CONTENT_MIN: f64 = 0.3;

/// One whose solo wait is this many times the usual wait never gives way. It would free little, and
/// it is the last of its launch to finish.
const SLOWEST_FROM: f64 = 2.0;

/// A share grows with this power of the lag, so that one 1.4% behind gets twice as much. The lag is
/// the neighbour's own word, so the share is bounded.
const POWER: i32 = 50;
pub(super) const SHARES: (f64, f64) = (1.0 / 8.0, 4.0);

/// An honest player states no greater lag than this, which already earns the largest share.
const LAG_MAX: f64 = 2.0;

/// Where a download stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The part of the patch that is here.
    pub done: f64,
    /// The part of that which came from origins and seeders.
    pub from_sources: f64,
    /// The seconds that the rest would take with a full downlink.
    pub rest_at_best: f64,
}

impl Progress {
    /// The whole wait to expect, having `waited` so many seconds, if the player will then `linger`.
    pub fn expected_wait(self, waited: f64, linger: f64) -> f64 {
        let sources = (self.from_sources / SOURCES_IN_FULL).min(1.0);
        let leaving = between(SPEED_UP_LAST.0, SPEED_UP_LAST.1, sources.powi(SOURCES_POWER));
        let stay = (linger * self.done / waited / STAY_IN_FULL).min(1.0);
        let last = between(leaving, SPEED_UP_LAST.1, stay.powi(STAY_POWER));
        let speed_up = between(SPEED_UP_FIRST, last, self.done.sqrt());
        waited + (waited * (1.0 - self.done) / self.done / speed_up).max(self.rest_at_best)
    }
}

/// The factor by which a player lengthens its forecast, if it has direct links to so many `players`.
pub(super) fn allowance_for_links(players: usize) -> f64 {
    (LINKS_USUAL / (players as f64 + SOURCES_USUAL)).powf(1.0 / f64::from(POWER))
}

/// The part of the patch that keeps an uplink full, if it carries so many `copies` in the usual wait,
/// and could have carried `copies_so_far`.
pub(super) fn stock_wanted(copies: f64, copies_so_far: f64) -> f64 {
    let first = (STOCK_FIRST.0 + STOCK_FIRST.1 * copies).min(STOCK_FIRST.1);
    (first + STOCK_LATER.0 * copies_so_far).min(STOCK_LATER.1)
}

/// What a player says of itself, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    /// See [`Progress::expected_wait`].
    pub wait: f64,
    /// How long the whole patch takes on its full downlink, or zero if it does not know.
    pub solo: f64,
}

/// What is usual among one sender's takers. A few liars cannot set any of it.
#[derive(Clone, Copy, Debug)]
pub struct Usual {
    pub(super) wait: f64,
    /// How far those whom their downlinks limit give way, from 0 to 1. See [`SLACK`].
    yielding: f64,
    /// The wait that the shortage of uplinks sets. It is zero while they are not short.
    common: f64,
    /// A wait over the fair one.
    stretch: f64,
}

impl Usual {
    /// `None` if there are no takers.
    pub fn among(takers: &[Forecast]) -> Option<Self> {
        let quantile = |part: f64, value: &dyn Fn(Forecast) -> f64| {
            let mut values = Vec::from_iter(takers.iter().copied().map(value));
            let at = (values.len() as f64 * part) as usize;
            (!values.is_empty()).then(|| *values.select_nth_unstable_by(at, f64::total_cmp).1)
        };
        let limited = takers.iter().filter(|it| it.wait < it.solo * LIMITED_BELOW).count();
        let yielding = (limited as f64 / takers.len() as f64).powi(SLACK_POWER);
        let mut usual =
            Self { wait: quantile(0.5, &|it| it.wait)?, yielding, common: 0.0, stretch: 1.0 };
        let is_content = |it: Forecast| it.wait < with_slack(it.solo, yielding);
        usual.common = quantile(CONTENT_MIN, &|it| if is_content(it) { 0.0 } else { it.wait })?;
        usual.stretch = quantile(0.5, &|it| it.wait / usual.fair_wait(it))?;
        Some(usual)
    }

    fn fair_wait(&self, taker: Forecast) -> f64 {
        let yielding = if taker.solo > self.wait * SLOWEST_FROM { 0.0 } else { self.yielding };
        with_slack(taker.solo, yielding).max(self.common)
    }

    /// How far a taker is behind, where 1 is the usual.
    pub(super) fn lag(&self, taker: Forecast) -> f64 {
        taker.wait / self.fair_wait(taker) / self.stretch
    }

    /// The longest wait that an honest player states, if it has this `solo` wait.
    pub fn wait_max(&self, solo: f64) -> f64 {
        self.wait.max(solo) * LAG_MAX
    }

    /// A taker's share of the uplink, where 1 is the usual. Past [`Self::wait_max`] it falls again:
    /// one who really takes that long needs little at a time. But it falls no lower than the least,
    /// since liars who are the majority decide what is usual.
    pub fn share_for(&self, taker: Forecast) -> f64 {
        let lag = self.lag(taker);
        let share = lag.powi(POWER).min(SHARES.1 * self.wait_max(taker.solo) / taker.wait);
        share.clamp(SHARES.0, SHARES.1)
    }
}

/// The fair wait of one that its downlink limits, if such players give way so far.
fn with_slack(solo: f64, yielding: f64) -> f64 {
    let most = (solo * SLACK.1).min(solo * SLACK_WHEN_LONG.0 + SLACK_WHEN_LONG.1);
    between(solo * SLACK.0, most, yielding)
}

fn between(low: f64, high: f64, part: f64) -> f64 {
    low + (high - low) * part
}

#[cfg(test)]
mod tests;
