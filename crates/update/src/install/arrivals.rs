//! By which channel the installed release came, and when.
//!
//! Serials order the copies of one channel only. Without this, a stale copy of `live.channel` could undo
//! what `next.channel` has installed.

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Channel, PatchId};
use serde::{Deserialize, Serialize};

use super::channels::Seen;
use super::{Job, Wishes};
use crate::Error;

const COPIES: [&str; 2] = ["arrivals", "arrivals.copy"];
const FORMAT: u8 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Arrival {
    release: PatchId,
    /// The channel's name and serial, unless the release came by its manifest.
    by: Option<(String, u64)>,
    unix_ms: u64,
    /// A pre-load is made before the old game's last hotfixes, so a higher number may be an older game.
    was_sealed: bool,
}

impl Arrival {
    fn name(&self) -> Option<&String> {
        self.by.as_ref().map(|(name, _)| name)
    }

    /// Whether this copy of a channel shows that it is not from before the arrival.
    fn is_known_to(&self, channel: &Channel) -> bool {
        let grant = channel.grant();
        let has_gone_on = grant.releases.iter().any(|it| it.patch == self.release)
            && self.by.as_ref().is_none_or(|&(_, serial)| serial < grant.serial);
        let renewed_ms = channel.expires_ms().saturating_sub(grant.valid_ms);
        self.name() == Some(&grant.name) || has_gone_on || renewed_ms > self.unix_ms
    }
}

impl Job<'_> {
    /// Refuses a step back by another channel, if its copy may be older than the installed game.
    pub(super) fn check_arrival(&self, wishes: &Wishes) -> Result<(), Error> {
        let (manifest, offered) = (self.release.manifest(), self.release.index());
        let (Some(channel), Some(installed)) = (manifest.channel(), self.record.state.reached())
        else {
            return Ok(());
        };
        if !self.applies || wishes.allow_older || installed.release == manifest.id() {
            return Ok(());
        }
        let is_undone = |it: &Arrival| {
            it.release == installed.release
                && (it.was_sealed || offered.number < installed.number)
                && !it.is_known_to(channel)
        };
        match self.arrivals()?.iter().any(is_undone) {
            true => Err(Error::OtherChannel {
                installed: installed.name.clone(),
                offered: offered.version.clone(),
            }),
            false => Ok(()),
        }
    }

    /// Notes this release's arrival, beside that of the release that it is to replace.
    pub(super) fn keep_arrival(&self) -> Result<(), Error> {
        if !self.applies || Seen::read(self.disk)?.is_empty() {
            return Ok(());
        }
        let manifest = self.release.manifest();
        let new = Arrival {
            release: manifest.id(),
            by: manifest.channel().map(|it| (it.grant().name.clone(), it.grant().serial)),
            unix_ms: unix_ms(),
            was_sealed: self.release.key().is_some(),
        };
        let installed = self.record.state.reached().map(|it| it.release);
        let mut arrivals = self.arrivals()?;
        // A game that is up to date, or half updated, must need no write, which a full disk would refuse.
        let is_noted = (installed == Some(new.release) || self.is_committing())
            && arrivals.iter().any(|it| it.release == new.release && it.name() == new.name());
        if !is_noted {
            arrivals.retain(|it| Some(it.release) == installed && it.release != new.release);
            arrivals.push(new);
        }
        self.disk.keep_twice(COPIES, &(FORMAT, arrivals))
    }

    fn arrivals(&self) -> Result<Vec<Arrival>, Error> {
        self.disk.recall_either(COPIES, FORMAT)
    }
}
