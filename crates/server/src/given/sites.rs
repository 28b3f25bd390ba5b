//! The sites in the note of the studio's folder, as one further source of an origin that runs there.
//!
//! A command that was given only a site, and a key from elsewhere, does not find that folder.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Error, SourceRead};
use patchswarm_store::Noted;
use patchswarm_trust::{Ledger, PatchId};

pub(super) struct Sites {
    pub(super) note: PathBuf,
    patch: PatchId,
    channels: Vec<String>,
}

impl Sites {
    /// `None` unless a site has withdrawn the release, or may have. Sites are otherwise no sources, since one may
    /// rightly be behind. Nor can any have a release that the ledger `beside_key` does not list.
    pub(super) fn that_may_stop(out: &Path, beside_key: &Path, patch: PatchId) -> Option<Self> {
        let known = Ledger::from_copy(&std::fs::read(beside_key).ok()?).ok()?;
        known.release(patch).filter(|_| known.keys().store.is_none())?;
        let channels = known.channels().map(|(name, _)| name.into()).collect();
        let sites = Self { note: out.join(Noted::FILE), patch, channels };
        (sites.read() != SourceRead::Absent).then_some(sites)
    }

    /// Gives a ledger only if it has withdrawn the release. The note is read each time, so deleting a site's line
    /// ends the wait for it.
    pub(super) fn read(&self) -> SourceRead {
        let (out, note) = (self.note.with_file_name("."), read_if_present(&self.note));
        let noted = match note {
            Ok(note) => Noted::parse(&out, &note),
            Err(error) => return SourceRead::Failed(error.to_string()),
        };
        let mut read = SourceRead::Absent;
        for site in noted.iter().filter(|it| it.is_site) {
            match self.withdrawing_ledger(&site.folder) {
                Ok(Some(ledger)) => return SourceRead::Fresh(ledger),
                Ok(None) if !site.is_a_missing_site() => {}
                _ => {
                    read = SourceRead::Failed(format!(
                        "{} is out of reach, and may hold a withdrawal; mount it or, if that site is gone, \
                         delete its line",
                        site.folder.display()
                    ));
                }
            }
        }
        read
    }

    fn withdrawing_ledger(&self, site: &Path) -> Result<Option<Ledger>, Error> {
        for name in &self.channels {
            let ledger = Ledger::from_copy(&read_if_present(&site.join(name))?).ok();
            if let Some(ledger) = ledger.filter(|it| it.withdrawal(self.patch).is_some()) {
                return Ok(Some(ledger));
            }
        }
        Ok(None)
    }
}

fn read_if_present(path: &Path) -> Result<Vec<u8>, Error> {
    Ok(files::if_present(std::fs::read(path)).to("read", path)?.unwrap_or_default())
}
