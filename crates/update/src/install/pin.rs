//! The game or the publisher to which an install is pinned.
//!
//! The pin is kept from the start of the first pinned run, in the profile, and the record says whether there is one. So
//! neither a failed or refused run nor a damaged file lets another signer in.

use std::path::Path;

use patchswarm_trust::{Manifest, PeerId};

use super::disk::Disk;
use super::profile::{Pin, Profile};
use super::record::Record;
use super::state::Version;
use crate::Error;

impl Profile {
    /// Fails if there was a pin, and nothing tells what it was. `recorded` is the record's version.
    pub(super) fn pinned(
        &self,
        disk: &Disk,
        recorded: Option<&Version>,
    ) -> Result<Option<PeerId>, Error> {
        match (self.pin, recorded.filter(|version| version.pinned)) {
            (Pin::Untried(pin) | Pin::Held(pin), _) => Ok(Some(pin)),
            (_, Some(version)) => Ok(Some(version.publisher)),
            (Pin::Lost, None) => Err(Error::PinDamaged(disk.root().into())),
            (Pin::None, None) => Ok(None),
        }
    }

    /// One key may sign several games, so a key alone does not say which of them a new folder is to get.
    pub(super) fn check_first_pin(
        &self,
        disk: Option<&Disk>,
        manifest: &Manifest,
        named: Option<PeerId>,
    ) -> Result<(), Error> {
        let recorded = disk.map(Record::read_version).transpose()?.flatten();
        let is_first = self.last.is_none() && recorded.is_none();
        let pin = match self.pin {
            Pin::Untried(pin) | Pin::Held(pin) => named.or(Some(pin)),
            Pin::None | Pin::Lost => named,
        };
        match manifest.game().zip(pin) {
            Some((game, pin)) if is_first && pin != game.pin() => {
                Err(Error::ProductNeeded(game.product().into()))
            }
            _ => Ok(()),
        }
    }
}

/// Pins an install that has no pin. Only a release that is admitted replaces one, so that a mistyped
/// key or the wrong folder cannot. The caller holds the install's lock.
pub(crate) fn pin_first(disk: &Disk, publisher: PeerId) -> Result<(), Error> {
    let recorded = Record::read_version(disk)?;
    Profile::change(disk, |profile| {
        if matches!(profile.pinned(disk, recorded.as_ref()), Ok(None)) {
            (profile.pin, profile.last) = (Pin::Untried(publisher), recorded);
        }
    })
}

/// The game or the publisher to which this folder is pinned.
pub(crate) fn pinned_publisher(install: &Path) -> Result<Option<PeerId>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let recorded = Record::read_version(&disk)?;
    Profile::read(&disk)?.pinned(&disk, recorded.as_ref())
}
