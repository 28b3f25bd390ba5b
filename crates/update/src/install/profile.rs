//! All that an install remembers besides its files: whose game it is, and what the player has chosen.
//!
//! The profile is replaced whole, and kept in two copies. It lies apart from the [record](super::record) of the
//! files, which can take tens of megabytes, so that losing either one lets no other publisher and no older release in.
//! Caches, whose loss costs only time, have files of their own.

use bytes::Bytes;
use patchswarm_trust::{PatchId, PeerId};
use serde::{Deserialize, Serialize};

use super::choice::Choice;
use super::disk::Disk;
use super::migrate;
use super::notes::{Note, note_len};
use super::obstacles::check_readable;
use super::reserved::Reserved;
use super::state::Version;
use crate::Error;

pub(super) const COPIES: [&str; 2] = ["profile", "profile.copy"];
const FORMAT: u8 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub(super) pin: Pin,
    /// What the record of a pinned install last said. It stands in if the record is lost.
    pub(super) last: Option<Version>,
    /// The game's latest ledger and every stop, as `Memory::to_bytes` gives them.
    pub(super) memory: Option<Bytes>,
    /// Each key that has handed the game over, and the key to which.
    pub(super) handovers: Vec<(PeerId, PeerId)>,
    /// For the releases that the record names, and the last one to be admitted.
    pub(super) arrivals: Vec<Arrival>,
    /// The channels that the install followed before games had ledgers.
    pub(super) serials: Vec<SeenSerial>,
    /// Will decide the install's place in a rollout. It is drawn when the profile is first written.
    pub(super) cohort_seed: Option<[u8; 16]>,
    pub(super) choice: Choice,
    pub(super) fetched: Reserved,
}

/// The game's id, or a key of its owner.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Pin {
    #[default]
    None,
    /// No release has been admitted under this pin yet, so it may be meant for another folder.
    Untried(PeerId),
    Held(PeerId),
    /// There was a pin in an earlier format, and both copies of it were damaged.
    Lost,
}

/// How a release came to the install.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub(super) release: PatchId,
    /// The last channel that named it. `None` if only its manifest was ever given.
    pub(super) channel: Option<String>,
    /// The Unix time, in milliseconds, by which it was out: that of its first admission here.
    pub(super) out_by_ms: Option<u64>,
    /// The Unix time at which it was unlocked, if it was sealed.
    pub(super) unlocked_ms: Option<u64>,
}

/// The latest state that was seen of a channel in an earlier format.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SeenSerial {
    pub(super) channel: String,
    /// Tells it from other channels of its name.
    pub(super) id: [u8; 24],
    pub(super) owner: PeerId,
    pub(super) serial: u64,
}

impl Profile {
    /// Fails if both copies are damaged. They may have held anything, so no default may stand in.
    pub(crate) fn read(disk: &Disk) -> Result<Self, Error> {
        let read = || disk.read_twice(COPIES, FORMAT);
        match read()? {
            Note::Present(profile) => Ok(profile),
            Note::Unknown => Err(Error::NoteDamaged(disk.own(COPIES[0]))),
            Note::Absent => match (migrate::profile(disk), read()?) {
                // A reader has no lock, so an update may have deleted the earlier notes under it.
                (_, Note::Present(profile)) => Ok(profile),
                (migrated, _) => migrated,
            },
        }
    }

    /// `None` if both copies are damaged. A half updated game is finished all the same.
    pub(super) fn read_if_sound(disk: &Disk) -> Result<Option<Self>, Error> {
        match Self::read(disk) {
            Err(Error::NoteDamaged(_)) => Ok(None),
            read => read.map(Some),
        }
    }

    /// Writes the profile only if `change` changes it. The caller holds the install's lock.
    pub(super) fn change(disk: &Disk, change: impl FnOnce(&mut Self)) -> Result<(), Error> {
        let before = Self::read(disk)?;
        let mut after = before.clone();
        change(&mut after);
        if after == before { Ok(()) } else { after.replace(&before, disk) }
    }

    /// Once this returns, both copies are sound and synced, and no note of an earlier format is left.
    pub(super) fn replace(mut self, before: &Self, disk: &Disk) -> Result<(), Error> {
        check_readable(disk.root())?;
        self.cohort_seed.get_or_insert_with(rand::random);
        let has_shrunk = note_len(&self) < note_len(before);
        let note = (FORMAT, self);
        match disk.keep_twice(COPIES, &note) {
            // Forgetting a download is how room is made, so the copy lends its own until the next write.
            Err(error)
                if error.is_disk_full()
                    && has_shrunk
                    && disk.recall::<(u8, Self)>(COPIES[0])?.is_some() =>
            {
                disk.remove(&disk.own(&format!("{}.new", COPIES[1])))?;
                disk.forget(COPIES[1])?;
                disk.keep(COPIES[0], &note)?;
            }
            written => written?,
        }
        migrate::clear_away_profile(disk)
    }

    pub(super) fn arrival_of(&self, release: PatchId) -> Option<&Arrival> {
        self.arrivals.iter().find(|it| it.release == release)
    }
}
