//! The game or the publisher to which an install is pinned.
//!
//! The pin is kept from the start of the first pinned run, in the profile, and the record says whether there is one. So
//! neither a failed or refused run nor a damaged file lets another signer in.

use std::path::Path;

use patchswarm_runtime::{Error::WrongPublisher, check_pin};
use patchswarm_trust::{Game, Manifest, PeerId};

use super::Job;
use super::disk::Disk;
use super::profile::{Pin, Profile};
use super::record::Record;
use super::state::{State, Version};
use crate::Error;

impl Profile {
    /// Fails if there was a pin, and nothing tells what it was. `recorded` is the record's version.
    fn pinned(&self, disk: &Disk, recorded: Option<&Version>) -> Result<Option<PeerId>, Error> {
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
        let record = disk.map(Record::read).transpose()?.flatten();
        let is_first = self.last.is_none() && record.is_none_or(|it| it.state.version().is_none());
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
    let record = Record::read(disk)?;
    let recorded = record.as_ref().and_then(|record| record.state.version());
    Profile::change(disk, |profile| {
        if matches!(profile.pinned(disk, recorded), Ok(None)) {
            (profile.pin, profile.last) = (Pin::Untried(publisher), recorded.cloned());
        }
    })
}

/// The game or the publisher to which this folder is pinned.
pub(crate) fn pinned_publisher(install: &Path) -> Result<Option<PeerId>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let record = Record::read(&disk)?;
    Profile::read(&disk)?.pinned(&disk, record.as_ref().and_then(|record| record.state.version()))
}

impl Job<'_> {
    /// Refuses another signer, unless the caller has named it, or the pinned key has handed over to it.
    pub(super) fn read_pin(&mut self, is_named: bool) -> Result<(), Error> {
        let profile = Profile::read_if_sound(self.disk)?.unwrap_or_default();
        self.pin = match profile.pinned(self.disk, self.record.state.version()) {
            Err(Error::PinDamaged(_)) if is_named => None,
            pin => pin?,
        };
        match check_pin(self.release.manifest(), self.pin.filter(|_| !is_named)) {
            Err(WrongPublisher { signer, pinned }) => Err(Error::OtherPublisher { signer, pinned }),
            checked => Ok(checked?),
        }
    }

    /// The named key has turned out to be another game's, so the pin seems meant for another folder.
    /// It would keep this game's own releases out. But whoever serves the manifest can bring that
    /// about, so the pin passes to this game's signer, and is never dropped.
    pub(super) fn correct_stray_pin(&self) -> Result<(), Error> {
        let (state, manifest) = (&self.record.state, self.release.manifest());
        Profile::change(self.disk, |profile| {
            if let Some(version) =
                state.version().filter(|_| !matches!(state, State::Unrecorded(_)))
                && matches!(profile.pin, Pin::Untried(pin) if manifest.matches_pin(pin))
                && !manifest.matches_pin(version.publisher)
            {
                (profile.pin, profile.last) = (Pin::Held(version.publisher), Some(version.clone()));
            }
        })
    }

    /// For a release that has been admitted.
    pub(super) fn keep_pin(&mut self, is_named: bool, profile: &mut Profile) {
        if is_named || self.pin.is_some() {
            let manifest = self.release.manifest();
            // A key outlasts an id that was worked out from an old manifest, whose signer may not be the first.
            let pin = manifest.game().map_or(manifest.publisher(), Game::owner);
            (self.pin, profile.pin) = (Some(pin), Pin::Held(pin));
            profile.last = self.record.state.version().cloned();
        }
    }

    pub(super) fn copy_version_to_profile(&self) -> Result<(), Error> {
        let last = self.record.state.version().cloned();
        match self.pin.map(|_| Profile::change(self.disk, |profile| profile.last = last)) {
            // A half updated game must not stay so for want of a spare copy.
            Some(Err(error))
                if !error.is_disk_full() && !matches!(error, Error::NoteDamaged(_)) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }
}
