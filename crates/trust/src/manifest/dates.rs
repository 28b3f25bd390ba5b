//! How a game's ledger lets expulsions lapse, and voids them, by the dates of their blocks.

use super::Manifest;
use crate::{Date, Ledger};

const DAY_MS: u64 = 24 * 3_600_000;

/// Days by which the date of a block may be behind the ledger's.
const BEHIND_DAYS: u64 = 30;

/// A date does not say when a block was sent, since a ledger can stand for years. But none was taken after a ledger had
/// left its date behind. Its proof lapses so many days after that, which is over seven times a usual ticket's life.
const LAPSE_DAYS: u64 = 60;

/// Days by which the date of a proof, and of a block, may be ahead of both the ledger and the clock. A proof from the far future would never lapse.
const AHEAD_DAYS: (u64, u64) = (30, 1);

impl Manifest {
    /// The date to sign. Only a [game's swarm](Self::has_game_swarm) has dates.
    pub fn date(&self) -> Option<Date> {
        self.has_game_swarm().then(|| Date(self.ledger_ms()))
    }

    /// Whether a proof with this date has lapsed, or falls under an amnesty. One from before any ledger never lapses.
    pub fn voids_proof(&self, date: Option<Date>) -> bool {
        date.is_some_and(|Date(ms)| ms > 0 && self.has_lapsed(ms))
            || self.ledger().is_some_and(|it| it.pardons(date))
    }

    /// The same for a log that was begun at this date. Its entries have no dates, so any later amnesty voids them all.
    pub fn voids_log(&self, begun: Option<Date>) -> bool {
        let is_pardoned =
            |Date(ms)| self.ledger().into_iter().flat_map(Ledger::amnesties).any(|it| ms < it.end);
        begun.is_some_and(is_pardoned) || self.voids_proof(begun)
    }

    /// Whether an origin may add to that log. The entry then lasts nearly as long as its proof.
    pub fn may_extend_log(&self, begun: Option<Date>) -> bool {
        !self.voids_log(begun) && !begun.is_some_and(|it| is_behind(it.0, self.ledger_ms()))
    }

    /// Whether to take a proof with this date at this Unix time.
    pub fn takes_proof(&self, date: Option<Date>, now_ms: u64) -> bool {
        !self.voids_proof(date) && !date.is_some_and(|it| self.is_ahead(it.0, now_ms, AHEAD_DAYS.0))
    }

    /// The same for a block. Everyone takes a proof against such a block.
    pub fn takes_block(&self, date: Option<Date>, now_ms: u64) -> bool {
        let is_far =
            |Date(ms)| is_behind(ms, self.ledger_ms()) || self.is_ahead(ms, now_ms, AHEAD_DAYS.1);
        !self.voids_proof(date) && !date.is_some_and(is_far)
    }

    fn has_lapsed(&self, ms: u64) -> bool {
        let then = self.ledger_ms().saturating_sub(LAPSE_DAYS * DAY_MS);
        self.ledger().is_some_and(|it| is_behind(ms, it.date_at(then)))
    }

    fn is_ahead(&self, ms: u64, now_ms: u64, days: u64) -> bool {
        ms.saturating_sub(self.ledger_ms().max(now_ms)) > days * DAY_MS
    }

    fn ledger_ms(&self) -> u64 {
        self.ledger().map_or(0, Ledger::signed_ms)
    }
}

fn is_behind(ms: u64, ledger_ms: u64) -> bool {
    ledger_ms.saturating_sub(ms) > BEHIND_DAYS * DAY_MS
}

impl Ledger {
    /// Whether a proof with this date falls under an amnesty.
    pub fn pardons(&self, date: Option<Date>) -> bool {
        date.is_some_and(|Date(ms)| self.amnesties().any(|span| span.contains(&ms)))
    }

    /// None reaches the ledger's own date, which all who hold that ledger sign.
    fn amnesties(&self) -> impl Iterator<Item = std::ops::Range<u64>> {
        self.keys().amnesties.iter().map(|it| it.from_ms..it.until_ms.min(self.signed_ms()))
    }
}
