//! Asking the origins what they hold, before a statement that builds on it.

use std::thread::sleep;
use std::time::{Duration, Instant};

use patchswarm_runtime::{Exchange, ask_the_origins};
use patchswarm_trust::{Manifest, Origin};

use super::earlier::Earlier;
use super::subject::Subject;
use crate::failure::Failure;
use crate::statement_files::ensure_stands;

/// An origin that has just started takes about 9 s to catch up, if a mirror is down.
const CATCH_UP_MAX: Duration = Duration::from_secs(12);
const ASK_EVERY: Duration = Duration::from_millis(500);

pub(super) struct Answers {
    /// Its manifest is not withdrawn.
    pub(super) exchange: Exchange,
    pub(super) asked: Vec<Origin>,
    /// Those who answered only at an address from which they have been moved.
    pub(super) unmoved: Vec<Origin>,
}

impl Answers {
    /// Fails if anyone knows of a withdrawal.
    pub(super) fn gather(subject: &Subject) -> Result<Self, Failure> {
        let earlier = Earlier::read(&subject.key_file, &subject.manifest);
        let mut manifest = subject.manifest.clone();
        ensure_stands(&manifest)?;
        loop {
            let asked = subject.peers(&manifest.terms().origins);
            let (exchange, unmoved) = earlier.exchange(&manifest, &asked)?;
            manifest = exchange.manifest.clone();
            ensure_stands(&manifest)?;
            // Their list may name origins that ours did not, and one of those may hold a later one still.
            let is_done = |it: &Origin| exchange.answered.contains(&it.key) || asked.contains(it);
            if manifest.terms().origins.iter().all(is_done) {
                return Ok(Self { exchange, asked, unmoved });
            }
        }
    }

    /// Fails unless an origin says yes, as it would to a player. One on a new disk answers too, but knows
    /// nothing. One yes is enough, since a withdrawal succeeds only once every origin has it.
    pub(super) fn ensure_one_can_tell(&self) -> Result<(), Failure> {
        // Without its channel, on which it need not be live.
        let known = &self.exchange.manifest;
        let bare = Manifest::from_bytes(&known.to_bytes()).expect("it has been read before");
        let (manifest, began) = (bare.amended_by_any(known.statements()), Instant::now());
        loop {
            let (heard, is_confirmed) = ask_the_origins(&manifest)?;
            ensure_stands(&heard)?;
            if is_confirmed {
                return Ok(());
            } else if began.elapsed() > CATCH_UP_MAX {
                return Err(Failure::NoOriginCanTell);
            }
            sleep(ASK_EVERY);
        }
    }

    /// Fails unless every origin has answered. `failure` is given the address of one that has not.
    pub(super) fn ensure_from_all(&self, failure: fn(String) -> Failure) -> Result<(), Failure> {
        let origins = &self.exchange.manifest.terms().origins;
        match origins.iter().find(|it| !self.exchange.answered.contains(&it.key)) {
            None => Ok(()),
            Some(silent) => Err(other_version(&self.exchange, origins)
                .unwrap_or_else(|| failure(silent.address.clone()))),
        }
    }
}

/// Names those of these `peers` that could not be told for that reason, if there are any.
pub(super) fn other_version(exchange: &Exchange, peers: &[Origin]) -> Option<Failure> {
    let others = peers.iter().filter(|it| exchange.other_version.contains(&it.key));
    let addresses = Vec::from_iter(others.map(|it| it.address.as_str()));
    (!addresses.is_empty()).then(|| Failure::OtherVersion(addresses.join(", ")))
}
