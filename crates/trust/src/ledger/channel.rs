//! One channel's entry in a ledger: which release it gives to whom.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::error::{LISTED_MAX, LedgerError, check_count};
use super::past::{Exit, Past};
use super::releases::WayBack;
use crate::PatchId;
use crate::domain::Derive;

/// Which releases one channel names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelState {
    /// What players are to have. `None` once two branches have each changed the channel, until the
    /// next promotion.
    pub live: Option<PatchId>,
    /// What a rollout gives to `percent` of the players instead.
    pub next: Option<PatchId>,
    /// From 0 to 100.
    pub percent: u8,
    /// The id by which a rollout's lots are drawn, if `next` has been signed again since the rollout began.
    pub drawn_by: Option<PatchId>,
    /// What an install may take in place of the live release, if it is coming back from a later one.
    pub ways_back: Vec<WayBack>,
    /// The earlier releases that servers go on serving, the latest first.
    pub earlier: Vec<PatchId>,
    /// The releases that the channel has left, whether served or not.
    pub past: Past,
    /// Set from a rollback until the channel is given another release.
    pub last_rollback: Option<LastRollback>,
    /// The highest rank of any release that has been live. It shows that a step back from that
    /// release is meant, even to an install that has never seen this channel.
    pub highest_rank: u64,
    /// The Unix time of the last promotion, in milliseconds.
    pub promoted_ms: u64,
    /// The [turn](crate::Draft::turn) of the command that chose the channel's release. An earlier one yields to it.
    pub turn: u64,
    /// Whether the studio has ended the channel. It then serves nothing, until the next promotion.
    pub has_ended: bool,
    /// For how long the channel holds after the ledger was signed or renewed. `None` is for ever.
    pub valid_ms: Option<u64>,
    /// A hash of the host and the folder from which the channel was last promoted.
    pub site: Option<[u8; 8]>,
    /// Set until the first promotion after an import.
    pub imported: Option<Imported>,
}

/// The release that a second run of `rollback` means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRollback {
    /// The withdrawn release that the channel has left.
    pub patch: PatchId,
    /// Whether the live release has been promoted again since. The next `rollback` may then mean either.
    pub is_in_doubt: bool,
}

/// What decides which of a channel's releases one install takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cohort {
    /// Its lot in every rollout. With none, it is in no rollout.
    pub seed: Option<[u8; 16]>,
    /// The release that it has now.
    pub holds: Option<PatchId>,
}

impl Cohort {
    /// The seed of all the installs of one account.
    pub fn seed_of(account: &str) -> [u8; 16] {
        *Derive::Cohort.hash(&[account.as_bytes()]).first_chunk().expect("a hash has 32 bytes")
    }
}

/// The channel's file, in a format from before ledgers, from which a [`ChannelState`] was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imported {
    /// Tells that channel from others of its name.
    pub id: [u8; 24],
    /// Higher in each later state of that channel.
    pub serial: u64,
}

impl ChannelState {
    /// The releases that players may install: the live one, that of a rollout, and the ways back.
    pub fn named(&self) -> impl Iterator<Item = PatchId> {
        // One manifest may be the way back from several ids of a build.
        let manifests = || self.ways_back.iter().map(|it| it.manifest);
        let is_first =
            move |(place, it): &(usize, PatchId)| manifests().take(*place).all(|was| was != *it);
        self.live
            .into_iter()
            .chain(self.next)
            .chain(manifests().enumerate().filter(is_first).map(|it| it.1))
    }

    /// Whether this is one of the [`named`](Self::named) releases.
    pub fn names(&self, patch: PatchId) -> bool {
        self.named().any(|named| named == patch)
    }

    /// The releases that servers carry: the named ones, and then the earlier ones.
    pub fn served(&self) -> impl Iterator<Item = PatchId> {
        self.named().chain(self.earlier.iter().copied())
    }

    /// Whether this is one of the [`served`](Self::served) releases.
    pub fn serves(&self, patch: PatchId) -> bool {
        self.served().any(|served| served == patch)
    }

    /// The releases that the channel has left, the latest first.
    pub fn former(&self) -> impl Iterator<Item = PatchId> {
        self.past.iter().map(|it| it.0)
    }

    /// Whether this is one of the [`former`](Self::former) releases.
    pub fn has_left(&self, patch: PatchId) -> bool {
        self.past.exit_of(patch).is_some()
    }

    /// Whether the channel has gone on from this release, so that promoting it is a step back.
    pub fn may_return_to(&self, patch: PatchId) -> bool {
        self.past.exit_of(patch) == Some(Exit::Replaced)
    }

    /// Whether two branches have each changed the channel, so that it names nothing.
    pub fn is_disputed(&self) -> bool {
        self.live.is_none() && !self.has_ended && self.former().next().is_some()
    }

    /// The percentage for which this release was promoted, if it is the live one or that of the rollout.
    pub fn share_of(&self, patch: PatchId) -> Option<u8> {
        let rolled_out = (self.next == Some(patch)).then_some(self.percent);
        (self.live == Some(patch)).then_some(100).or(rolled_out)
    }

    /// Promotes a release for everyone. Any rollout ends.
    pub fn give_to_all(&mut self, patch: PatchId) {
        match (self.live, self.next, &mut self.last_rollback) {
            (Some(live), None, Some(last)) if live == patch => last.is_in_doubt = true,
            (.., last) => *last = None,
        }
        self.replace_live(patch);
        self.end_rollout();
    }

    /// Promotes a release for `percent` of the players, in place of any other rollout's.
    pub fn give_to_some(&mut self, patch: PatchId, percent: u8) {
        if self.next != Some(patch) {
            self.end_rollout();
        }
        (self.next, self.percent, self.last_rollback) = (Some(patch), percent, None);
    }

    /// Gives everyone who is in no rollout this release. Another release's rollout goes on.
    pub fn replace_live(&mut self, patch: PatchId) {
        let exit = if self.may_return_to(patch) { Exit::Abandoned } else { Exit::Replaced };
        self.past.take(patch);
        if let Some(old) = self.live.replace(patch).filter(|it| *it != patch) {
            self.past.add(old, exit);
            self.ways_back.clear();
        }
        if self.next == Some(patch) {
            self.end_rollout();
        }
        self.has_ended = false;
    }

    /// Gives the rollout's players the live release.
    pub fn end_rollout(&mut self) {
        if let Some(next) = self.next.take().filter(|it| self.live != Some(*it)) {
            self.past.add(next, Exit::RolledOut);
        }
        (self.percent, self.drawn_by) = (0, None);
    }

    /// Notes that the channel has left this release because it is withdrawn.
    pub fn note_rollback(&mut self, patch: PatchId) {
        self.last_rollback = Some(LastRollback { patch, is_in_doubt: false });
    }

    /// Gives `new`, which has the build of `old` signed again, its place in the history and in a rollout. The same
    /// players stay in that.
    pub fn note_successor(&mut self, old: PatchId, new: PatchId) {
        if !self.names(new) {
            self.past.add_successor(old, new);
        }
        if self.next == Some(old) && self.live != Some(new) {
            self.past.add(old, Exit::RolledOut);
            (self.next, self.drawn_by) = (Some(new), self.drawn_by.or(Some(old)));
        }
    }

    /// The channel once the studio has ended it in this turn. Only its history stays.
    pub fn ended(&self, turn: u64) -> Self {
        Self { earlier: Vec::new(), valid_ms: None, turn, has_ended: true, ..self.disputed() }
    }

    /// The release that an install is to take. Whoever is no install takes the live one.
    pub fn release_for(&self, cohort: Option<Cohort>) -> Option<PatchId> {
        let Cohort { seed, holds } = cohort.unwrap_or_default();
        let way =
            self.ways_back.iter().find(|it| [Some(it.from), Some(it.manifest)].contains(&holds));
        self.drawn(seed).or(way.map(|it| it.manifest)).or(self.live)
    }

    /// Whether an install may go on with this release. The live one and its way back are the same build.
    /// Whoever is no install may go on with any that is named.
    pub fn gives(&self, patch: PatchId, cohort: Option<Cohort>) -> bool {
        match cohort.map(|it| self.drawn(it.seed)) {
            None => self.names(patch),
            Some(Some(next)) => patch == next,
            Some(None) => self.names(patch) && self.next != Some(patch),
        }
    }

    /// The rollout's release, if this seed is in it. A higher percentage only adds seeds.
    fn drawn(&self, seed: Option<[u8; 16]>) -> Option<PatchId> {
        let hash = Derive::Cohort.hash(&[&self.drawn_by.or(self.next)?.0, &seed?]);
        let draw = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        self.next.filter(|_| draw % 100 < self.percent.into())
    }

    /// The state after two branches have each changed the channel. No clock chooses between releases.
    pub(super) fn reconciled(&self, other: &Self) -> Self {
        let (later, sooner) =
            if other.promoted_ms > self.promoted_ms { (other, self) } else { (self, other) };
        let choice = |it: &Self| (it.live, it.next, it.percent, it.has_ended);
        let state = match (self.imported, other.imported) {
            (Some(ours), Some(theirs)) if ours.id == theirs.id && ours.serial != theirs.serial => {
                if theirs.serial > ours.serial { other } else { self }.clone()
            }
            (Some(_), None) => other.clone(),
            (None, Some(_)) => self.clone(),
            _ if choice(self) == choice(other) => Self {
                past: later.past.merged(&sooner.past),
                last_rollback: later.last_rollback.or(sooner.last_rollback),
                ..later.clone()
            },
            _ => {
                let (later, sooner) = (later.disputed(), sooner.disputed());
                let earlier = distinct(self.named().chain(other.served()).chain(self.served()));
                Self { earlier, past: later.past.merged(&sooner.past), ..later }
            }
        };
        let (highest_rank, turn) =
            (self.highest_rank.max(other.highest_rank), self.turn.max(other.turn));
        Self { highest_rank, turn, ..state }
    }

    /// The channel, naming nothing. Servers go on carrying what it named.
    pub(super) fn disputed(&self) -> Self {
        let mut past = self.past.clone();
        self.live.into_iter().for_each(|it| past.add(it, Exit::Replaced));
        self.next.into_iter().for_each(|it| past.add(it, Exit::RolledOut));
        let Self { highest_rank, promoted_ms, turn, valid_ms, site, .. } = *self;
        let earlier = distinct(self.served());
        Self { earlier, past, highest_rank, promoted_ms, turn, valid_ms, site, ..Self::default() }
    }

    /// Completes a history that was [only ids](Past::of_ids). The channel may have stepped back from a release with a
    /// higher number than the live one, or gone on from it to a beta that was made earlier.
    pub(super) fn doubt_the_newer(&mut self, number_of: impl Fn(PatchId) -> Option<u64>) {
        if let Some(live) = self.live.and_then(&number_of) {
            self.past.doubt(|it| number_of(it).is_some_and(|it| it > live));
        }
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        check_count(self.earlier.len().max(self.past.len()).max(self.ways_back.len()), LISTED_MAX)?;
        let is_rollout_valid = self.percent <= 100 && (self.next.is_some() || self.percent == 0);
        is_rollout_valid.then_some(()).ok_or(LedgerError::Rollout)
    }
}

fn distinct(patches: impl Iterator<Item = PatchId>) -> Vec<PatchId> {
    let mut seen = BTreeSet::new();
    patches.filter(|patch| seen.insert(*patch)).take(LISTED_MAX).collect()
}
