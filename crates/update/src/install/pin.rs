//! The publisher to whom an install is pinned, and which releases may replace what it holds.
//!
//! The pin is kept from the start of the first pinned run, apart from the record, and twice. So
//! neither a failed or refused run nor a rotten note lets another signer in.

use patchswarm_trust::PeerId;
use serde::{Deserialize, Serialize};

use super::Job;
use super::disk::Disk;
use super::reading::is_present;
use super::record::{Installed, Record};
use crate::Error;

const COPIES: [&str; 2] = ["pin", "pin.copy"];

/// A note that is there until a release has been admitted under the first pin.
const UNTRIED: &str = "pin.untried";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Pin {
    pub(super) publisher: PeerId,
    /// What the record last said, so that losing it lets no older release in either.
    installed: Option<Installed>,
}

impl Pin {
    /// Fails if there was a pin and all of it is damaged.
    pub(super) fn read(disk: &Disk, record: Option<&Record>) -> Result<Option<Self>, Error> {
        let mut is_lost = false;
        for name in COPIES {
            if let Some(pin) = disk.recall(name)? {
                return Ok(Some(pin));
            }
            is_lost |= is_present(&disk.own(name))?;
        }
        match record.map(|record| &record.installed).filter(|installed| installed.pinned) {
            Some(it) => Ok(Some(Self { publisher: it.publisher, installed: Some(it.clone()) })),
            None if is_lost => Err(Error::PinDamaged(disk.root().into())),
            None => Ok(None),
        }
    }

    /// Also mends a copy that is damaged.
    fn keep(&self, disk: &Disk) -> Result<(), Error> {
        for name in COPIES {
            match disk.recall::<Self>(name)? {
                // Whoever wrote it may have died before it reached the disk.
                Some(kept) if kept == *self => disk.sync(&disk.own(name))?,
                _ => disk.keep(name, self)?,
            }
        }
        disk.sync_way_to(&disk.own(""))
    }
}

/// Pins an install that has no pin. Only a release that is admitted replaces one, so that a mistyped
/// key or the wrong folder cannot. The caller holds the install's lock.
pub(crate) fn pin_first(disk: &Disk, publisher: PeerId) -> Result<(), Error> {
    let record = Record::read(disk)?;
    if !matches!(Pin::read(disk, record.as_ref()), Ok(None)) {
        return Ok(());
    }
    let installed = record.map(|record| Installed { ready: false, ..record.installed });
    disk.keep(UNTRIED, &())?;
    Pin { publisher, installed }.keep(disk)
}

impl Job<'_> {
    /// Refuses a release that may not take the installed one's place, or else keeps the pin.
    /// Without a pin anyone can sign anything, so only mistakes are caught.
    pub(super) fn admit(&mut self) -> Result<(), Error> {
        self.pin = match Pin::read(self.disk, self.record.as_ref()) {
            Err(Error::PinDamaged(_)) if self.wishes.is_pinned => None,
            pin => pin?,
        };
        let offered = self.installed(false);
        // A new pin replaces the old: that is how a publisher changes its key.
        if let Some(pin) = self.pin.as_ref().filter(|_| !self.wishes.is_pinned)
            && pin.publisher != offered.publisher
        {
            return Err(Error::OtherPublisher { signer: offered.publisher, pinned: pin.publisher });
        }
        if let Some(installed) = self.last_installed() {
            if offered.product != installed.product {
                self.correct_stray_pin(&offered)?;
                let (installed, offered) = (installed.product, offered.product);
                return Err(Error::OtherProduct { installed, offered });
            }
            if self.is_older(&installed) {
                return Err(Error::Older {
                    installed: installed.version,
                    offered: offered.version,
                });
            }
        }
        self.keep_pin()
    }

    /// Whether this release is refused as older than that one.
    pub(super) fn is_older(&self, installed: &Installed) -> bool {
        let offered = self.installed(false);
        offered.pinned
            && offered.publisher == installed.publisher
            && offered.number < installed.number
            && !self.wishes.allow_older
    }

    /// The pinned key has turned out to be another game's, so the pin seems meant for another folder.
    /// It would keep this game's own releases out. But whoever serves the manifest can bring that
    /// about, so the pin passes to this game's signer, and is never dropped.
    fn correct_stray_pin(&self, offered: &Installed) -> Result<(), Error> {
        let Some((pin, record)) = self.pin.as_ref().zip(self.record.as_ref()) else {
            return Ok(());
        };
        let publisher = record.installed.publisher;
        let is_stray = self.wishes.is_pinned
            && pin.publisher == offered.publisher
            && pin.publisher != publisher;
        if is_stray && is_present(&self.disk.own(UNTRIED))? {
            Pin { publisher, ..pin.clone() }.keep(self.disk)?;
            self.disk.forget(UNTRIED)?;
        }
        Ok(())
    }

    pub(super) fn keep_pin(&mut self) -> Result<(), Error> {
        let Installed { pinned: true, publisher, .. } = self.installed(false) else {
            return Ok(());
        };
        let installed = self.last_installed().map(|it| Installed { ready: false, ..it });
        let pin = Pin { publisher, installed };
        self.disk.remove(&self.disk.own(UNTRIED))?;
        pin.keep(self.disk)?;
        self.pin = Some(pin);
        Ok(())
    }

    /// To be called before the record is taken back. If there was none, the pin's word would stand for it.
    pub(super) fn take_back_pin(&mut self, installed: Option<Installed>) -> Result<(), Error> {
        let Some(pin) = &mut self.pin else { return Ok(()) };
        pin.installed = installed.map(|it| Installed { ready: false, ..it });
        pin.keep(self.disk)
    }

    pub(super) fn last_installed(&self) -> Option<Installed> {
        let recorded = self.record.as_ref().map(|record| &record.installed);
        recorded.or(self.pin.as_ref().and_then(|pin| pin.installed.as_ref())).cloned()
    }
}
