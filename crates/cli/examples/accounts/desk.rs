//! The rule: one key to an account, on disk before its ticket leaves.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::{Digest, Identity, Manifest, PeerId, Ticket};

pub(crate) struct Desk {
    manifest: Manifest,
    admission: Identity,
    /// By the hash of the token, so that the time a lookup takes tells nothing about a token.
    accounts: BTreeMap<Digest, String>,
    /// This patch's folder, with a file for each account that holds its key.
    ledger: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("no account has this token; sign in again")]
    Unknown,
    #[error("this account has had its ticket, for another key; use that state folder")]
    Spent,
    #[error(transparent)]
    Ledger(#[from] Error),
}

impl Desk {
    pub(crate) fn open(
        manifest: &Path,
        key: &Path,
        accounts: &Path,
        ledger: &Path,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let (manifest, admission) = (files::read_manifest(manifest)?, files::read_key(key)?);
        if manifest.terms().admission != admission.id() || manifest.terms().open {
            return Err("give a patch published without --open, and its own admission.key".into());
        }
        let ledger = ledger.join(manifest.id().to_string());
        files::create_folder(&ledger)?;
        let lines = files::text(&fs::read(accounts).to("read", accounts)?);
        let accounts = lines.lines().filter(|line| !line.trim().is_empty()).map(account);
        Ok(Self { manifest, admission, accounts: accounts.collect::<Result<_, _>>()?, ledger })
    }

    /// Asking again for the same key gives the same ticket, so a lost reply costs nothing.
    pub(crate) fn ticket(&self, token: &str, peer: PeerId) -> Result<Ticket, Refusal> {
        let account = self.accounts.get(&Digest::of(token.as_bytes())).ok_or(Refusal::Unknown)?;
        let (entry, key) = (self.ledger.join(format!("{account}.peer")), format!("{peer}\n"));

        // Or two requests at once, even to two copies of this service, could each be the first.
        let lock = self.ledger.join("lock");
        let _held =
            File::create(&lock).and_then(|file| file.lock().map(|()| file)).to("lock", &lock)?;
        if entry.try_exists().to("read", &entry)? && files::read_small(&entry)? != key.as_bytes() {
            return Err(Refusal::Spent);
        }
        // Even if it is there: the run that wrote it may have died before it was synced.
        files::write_durably(&entry, key.as_bytes(), Readers::OwnerOnly)?;
        Ok(Ticket::issue(&self.manifest, &peer, &self.admission))
    }
}

/// Names become file names, so they are kept plain.
fn account(line: &str) -> Result<(Digest, String), &'static str> {
    let is_plain = |name: &str| name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '-'));
    match line.split_whitespace().collect::<Vec<_>>()[..] {
        [name, token] if is_plain(name) => Ok((Digest::of(token.as_bytes()), name.into())),
        _ => Err("give each account as `NAME TOKEN`, with only a-z, 0-9 and - in its name"),
    }
}
