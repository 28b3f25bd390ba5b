//! The publisher to whom an install is pinned.
//!
//! The pin is kept from the start of the first pinned run, apart from the record, and twice. So
//! neither a failed or refused run nor a rotten record lets another signer in.

use std::path::Path;

use patchswarm_trust::PeerId;
use serde::{Deserialize, Serialize};

use super::Job;
use super::disk::Disk;
use super::reading::is_present;
use super::record::Record;
use super::state::{State, Version};
use crate::Error;

const COPIES: [&str; 2] = ["pin", "pin.copy"];

/// A note that is there until a release has been admitted under the first pin.
const UNTRIED: &str = "pin.untried";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Pin {
    publisher: PeerId,
    /// What the record last said, so that losing it lets no older release in either. The byte
    /// after it is 0.
    last: Option<(Version, u8)>,
}

impl Pin {
    fn new(publisher: PeerId, last: Option<&Version>) -> Self {
        Self { publisher, last: last.map(|version| (version.clone(), 0)) }
    }

    /// Fails if there was a pin and all of it is damaged. `recorded` is the record's version.
    fn read(disk: &Disk, recorded: Option<&Version>) -> Result<Option<Self>, Error> {
        let mut is_lost = false;
        for name in COPIES {
            if let Some(pin) = disk.recall(name)? {
                return Ok(Some(pin));
            }
            is_lost |= is_present(&disk.own(name))?;
        }
        match recorded.filter(|version| version.pinned) {
            Some(version) => Ok(Some(Self::new(version.publisher, recorded))),
            None if is_lost => Err(Error::PinDamaged(disk.root().into())),
            None => Ok(None),
        }
    }

    /// What stands in for a record that is lost.
    pub(super) fn last_version(disk: &Disk) -> Result<Option<Version>, Error> {
        match Self::read(disk, None) {
            Err(Error::PinDamaged(_)) => Ok(None),
            pin => Ok(pin?.and_then(|pin| pin.last).map(|(version, _)| version)),
        }
    }

    /// Also mends a copy that is damaged.
    fn keep(&self, disk: &Disk) -> Result<(), Error> {
        disk.keep_twice(COPIES, self)
    }
}

/// Pins an install that has no pin. Only a release that is admitted replaces one, so that a mistyped
/// key or the wrong folder cannot. The caller holds the install's lock.
pub(crate) fn pin_first(disk: &Disk, publisher: PeerId) -> Result<(), Error> {
    let record = Record::read(disk)?;
    let recorded = record.as_ref().and_then(|record| record.state.version());
    if !matches!(Pin::read(disk, recorded), Ok(None)) {
        return Ok(());
    }
    disk.keep(UNTRIED, &())?;
    Pin::new(publisher, recorded).keep(disk)
}

/// The publisher to whom this folder is pinned.
pub(crate) fn pinned_publisher(install: &Path) -> Result<Option<PeerId>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let record = Record::read(&disk)?;
    let pin = Pin::read(&disk, record.as_ref().and_then(|record| record.state.version()))?;
    Ok(pin.map(|pin| pin.publisher))
}

impl Job<'_> {
    /// Refuses another signer, unless the caller has named it, or the pinned key has handed over to it.
    pub(super) fn read_pin(&mut self, is_named: bool) -> Result<(), Error> {
        self.pin = match Pin::read(self.disk, self.record.state.version()) {
            Err(Error::PinDamaged(_)) if is_named => None,
            pin => pin?.map(|pin| pin.publisher),
        };
        let manifest = self.release.manifest();
        match self.pin.filter(|&pinned| !is_named && !manifest.is_from(pinned)) {
            Some(pinned) => Err(Error::OtherPublisher { signer: manifest.signer(), pinned }),
            None => Ok(()),
        }
    }

    /// The named key has turned out to be another game's, so the pin seems meant for another folder.
    /// It would keep this game's own releases out. But whoever serves the manifest can bring that
    /// about, so the pin passes to this game's signer, and is never dropped.
    pub(super) fn correct_stray_pin(&self) -> Result<(), Error> {
        let (state, manifest) = (&self.record.state, self.release.manifest());
        if let Some(version) = state.version().filter(|_| !matches!(state, State::Unrecorded(_)))
            && self.pin.is_some_and(|pinned| manifest.is_from(pinned))
            && !manifest.is_from(version.publisher)
            && is_present(&self.disk.own(UNTRIED))?
        {
            Pin::new(version.publisher, Some(version)).keep(self.disk)?;
            self.disk.forget(UNTRIED)?;
        }
        Ok(())
    }

    /// For a release that has been admitted.
    pub(super) fn keep_pin(&mut self, is_named: bool) -> Result<(), Error> {
        if is_named || self.pin.is_some() {
            self.pin = Some(self.release.manifest().signer());
            self.disk.remove(&self.disk.own(UNTRIED))?;
        }
        self.copy_version_to_pin()
    }

    pub(super) fn copy_version_to_pin(&self) -> Result<(), Error> {
        let pin = self.pin.map(|publisher| Pin::new(publisher, self.record.state.version()));
        pin.map_or(Ok(()), |pin| pin.keep(self.disk))
    }
}
