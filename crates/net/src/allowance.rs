//! The configured limit on what is sent, as the two [lines](crate::lines::Line) share it.
//!
//! Each line's budget keeps to the whole limit. This holds back their Bulk while both are in use.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use patchswarm_pacing::Bucket;

use crate::locks::lock;

/// The most unused time that is saved up under a limit, where no link's buffer works on through a late wake-up.
pub(crate) const LIMIT_DEPTH: Duration = Duration::from_millis(30);
/// The line that has had less may go this much sooner, or the one whose timer rings first would have it all.
const HEAD_START: Duration = Duration::from_millis(30);
/// Neither a debt, nor one line's lead, nor its last use counts for longer.
const MEMORY: Duration = Duration::from_secs(1);

/// One line's view.
pub(crate) struct Allowance {
    line: usize,
    account: Arc<Mutex<Account>>,
}

struct Account {
    bucket: Bucket<Instant>,
    used_at: [Option<Instant>; 2],
    /// How much more of the limit each has had than the other. One of them is zero.
    leads: [Duration; 2],
}

impl Allowance {
    pub(crate) fn pair(now: Instant) -> [Self; 2] {
        let (used_at, leads) = Default::default();
        let account = Arc::new(Mutex::new(Account { bucket: Bucket::new(now), used_at, leads }));
        [0, 1].map(|line| Self { line, account: account.clone() })
    }

    /// Takes bytes that last so long at the limit. Up to `depth` of unused time is saved up.
    pub(crate) fn charge(&self, cost: Duration, depth: Duration, now: Instant) {
        let Account { bucket, used_at, leads } = &mut *lock(&self.account);
        bucket.charge(now - depth, cost);
        bucket.forgive_beyond(now, MEMORY);
        used_at[self.line] = Some(now);
        let caught_up = cost.min(leads[1 - self.line]);
        leads[1 - self.line] -= caught_up;
        leads[self.line] = MEMORY.min(leads[self.line] + cost - caught_up);
    }

    /// How long this line's Bulk must wait for the other line's sake.
    pub(crate) fn wait(&self, now: Instant) -> Duration {
        let Account { bucket, used_at, leads } = *lock(&self.account);
        match used_at[1 - self.line].filter(|&at| now - at < MEMORY) {
            None => Duration::ZERO,
            Some(_) if leads[self.line].is_zero() => bucket.debt(now).saturating_sub(HEAD_START),
            Some(_) => bucket.debt(now),
        }
    }
}
