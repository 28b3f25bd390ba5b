//! One channel's entry in a ledger: which release it gives to whom.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::error::{LISTED_MAX, LedgerError, check_count};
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
    /// What an install may take in place of the live release, if it is coming back from a later one.
    pub ways_back: Vec<WayBack>,
    /// The earlier releases that servers go on serving, the latest first.
    pub earlier: Vec<PatchId>,
    /// The releases that were live before, the latest first, whether served or not.
    pub former: Vec<PatchId>,
    /// The highest rank of any release that has been live. It shows that a step back from that
    /// release is meant, even to an install that has never seen this channel.
    pub highest_rank: u64,
    /// The Unix time of the last promotion, in milliseconds.
    pub promoted_ms: u64,
    /// How often `promote` has changed the live release in a store. A push yields if that rises while it runs.
    pub promotions: u64,
    /// For how long the channel holds after the ledger was signed or renewed. `None` is for ever.
    pub valid_ms: Option<u64>,
    /// A hash of the host and the folder from which the channel was last promoted.
    pub site: Option<[u8; 8]>,
    /// Set until the first promotion after an import.
    pub imported: Option<Imported>,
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
        self.live.into_iter().chain(self.next).chain(self.ways_back.iter().map(|it| it.manifest))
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
        let hash = Derive::Cohort.hash(&[&self.next?.0, &seed?]);
        let draw = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        self.next.filter(|_| draw % 100 < self.percent.into())
    }

    /// The state after two branches have each changed the channel. No clock chooses between releases.
    pub(super) fn reconciled(&self, other: &Self) -> Self {
        let later = if other.promoted_ms > self.promoted_ms { other } else { self };
        let choice = |it: &Self| (it.live, it.next, it.percent);
        let winner = match (self.imported, other.imported) {
            (Some(ours), Some(theirs)) if ours.id == theirs.id && ours.serial != theirs.serial => {
                Some(if theirs.serial > ours.serial { other } else { self })
            }
            (Some(_), None) => Some(other),
            (None, Some(_)) => Some(self),
            _ => (choice(self) == choice(other)).then_some(later),
        };
        let highest_rank = self.highest_rank.max(other.highest_rank);
        let promotions = self.promotions.max(other.promotions);
        let Some(winner) = winner else {
            let both = |list: fn(&Self) -> &[PatchId]| {
                let named = self.named().chain(other.named());
                distinct(named.chain([list(self), list(other)].concat()))
            };
            let (earlier, former) = (both(|it| &it.earlier), both(|it| &it.former));
            return Self { earlier, former, highest_rank, promotions, ..later.disputed() };
        };
        Self { highest_rank, promotions, ..winner.clone() }
    }

    /// The channel, naming nothing. Servers go on carrying what it named.
    pub(super) fn disputed(&self) -> Self {
        let earlier = distinct(self.served());
        let former = distinct(self.named().chain(self.former.iter().copied()));
        let (live, next, percent, ways_back, imported) = Default::default();
        Self { live, next, percent, ways_back, earlier, former, imported, ..*self }
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        check_count(
            self.earlier.len().max(self.former.len()).max(self.ways_back.len()),
            LISTED_MAX,
        )?;
        let is_rollout_valid = self.percent <= 100 && (self.next.is_some() || self.percent == 0);
        is_rollout_valid.then_some(()).ok_or(LedgerError::Rollout)
    }
}

fn distinct(patches: impl Iterator<Item = PatchId>) -> Vec<PatchId> {
    let mut seen = BTreeSet::new();
    patches.filter(|patch| seen.insert(*patch)).take(LISTED_MAX).collect()
}
