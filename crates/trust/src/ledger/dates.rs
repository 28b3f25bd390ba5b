//! When a game's earlier ledgers were signed.
//!
//! A block has the date of its signer's ledger, and may have been signed at any time until the next ledger came. So
//! only these dates tell how much time has really passed since an offence.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::error::{LedgerError, check_count};

const DAY_MS: u64 = 24 * 3_600_000;

/// [`EarlierDates::at`] is exact to a day for this long before a ledger's signature, which covers a proof's life.
const KEPT_DAYS: u64 = 100;

/// One for each of those days and for the day of the signature, and the last one before them.
const COUNT_MAX: usize = KEPT_DAYS as usize + 2;

/// Unix times in milliseconds. Leaving one out only makes [`Self::at`] earlier, which keeps proofs longer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EarlierDates(BTreeSet<u64>);

impl EarlierDates {
    /// The latest date that is no later than this time, or 0.
    pub(super) fn at(&self, unix_ms: u64) -> u64 {
        self.0.range(..=unix_ms).next_back().copied().unwrap_or(0)
    }

    /// Adds a ledger's own `date`, and its `earlier` ones.
    pub(super) fn add(&mut self, earlier: &Self, date: u64) {
        self.0.extend(earlier.0.iter().chain([&date]));
    }

    /// What a ledger with this date keeps: the last date of each day.
    pub(super) fn kept_at(&self, signed_ms: u64) -> Self {
        let first_day = (signed_ms / DAY_MS).saturating_sub(KEPT_DAYS + 1);
        let mut latest_first = Vec::from_iter(self.0.range(..signed_ms).rev().copied());
        latest_first.dedup_by_key(|date| (*date / DAY_MS).max(first_day));
        Self(latest_first.into_iter().collect())
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        check_count(self.0.len(), COUNT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use crate::{ChangeId, Draft, Game, Identity, Ledger};

    use super::*;

    fn signed_at(dates: impl IntoIterator<Item = u64>) -> Ledger {
        let (owner, mut last) = (Identity::from_bytes(&[1; 32]), None);
        for (change, date) in (1u128..).zip(dates) {
            let change = ChangeId(change.to_le_bytes());
            let first = || Draft::new(Game::new(owner.id(), "g"), change);
            let draft = last.as_ref().map_or_else(first, |it| Draft::after(it, change));
            last = Some(draft.sign(&owner, date).unwrap());
        }
        Ledger::from_bytes(&last.unwrap().to_bytes()).unwrap()
    }

    #[test]
    fn a_ledger_that_stood_for_a_year_was_in_force_until_the_next() {
        let ledger = signed_at([5 * DAY_MS, 10 * DAY_MS, 400 * DAY_MS]);
        assert_eq!(ledger.date_at(399 * DAY_MS), 10 * DAY_MS);
        assert_eq!(ledger.date_at(400 * DAY_MS), 400 * DAY_MS);
        assert_eq!(signed_at([400 * DAY_MS]).date_at(399 * DAY_MS), 0);
    }

    #[test]
    fn frequent_changes_keep_the_list_short_and_right_to_a_day() {
        let step = DAY_MS / 3;
        let ledger = signed_at((1..=450).map(|it| it * step));
        for at in (ledger.signed_ms() - KEPT_DAYS * DAY_MS..ledger.signed_ms()).step_by(7_000_000) {
            let in_force = at / step * step;
            assert!((in_force - DAY_MS..=in_force).contains(&ledger.date_at(at)), "at {at}");
        }
    }
}
