//! Asking the origins what they hold, before a statement that builds on it.

use std::thread::sleep;
use std::time::{Duration, Instant};

use patchswarm_runtime::Exchange;
use patchswarm_trust::Origin;

use super::earlier::Earlier;
use super::subject::Subject;
use crate::failure::Failure;
use crate::standing::is_confirmed_by_an_origin;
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
        let (manifest, began) = (&self.exchange.manifest, Instant::now());
        while !is_confirmed_by_an_origin(manifest)? {
            if began.elapsed() > CATCH_UP_MAX {
                return Err(Failure::NoOriginCanTell);
            }
            sleep(ASK_EVERY);
        }
        Ok(())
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
