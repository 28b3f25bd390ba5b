//! The channels that an install has followed, so that it accepts no older one, and no key that has
//! been handed over.
//!
//! Like the pin, this is kept twice and apart from the record.

use std::path::Path;

use patchswarm_runtime::{self as runtime, file_name_of};
use patchswarm_trust::{Channel, ChannelError, Manifest, PeerId};
use serde::{Deserialize, Serialize};

use super::Job;
use super::disk::Disk;
use crate::Error;

const COPIES: [&str; 2] = ["channels", "channels.copy"];
const FORMAT: u8 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The file of each, with its latest grant.
    channels: Vec<Vec<u8>>,
    /// Each key that has handed over, and the one to which.
    handovers: Vec<(PeerId, PeerId)>,
}

impl Seen {
    pub(crate) fn read(disk: &Disk) -> Result<Self, Error> {
        disk.recall_either(COPIES, FORMAT)
    }

    /// Refuses what is older than what has been seen. `named` is a key of the caller's own, against
    /// which it has checked the signer.
    pub(crate) fn check(
        &self,
        manifest: &Manifest,
        location: Option<&Path>,
        named: Option<PeerId>,
    ) -> Result<(), Error> {
        // A launcher goes on naming the first key, so naming one does not bring it back. But a thief may
        // have handed a key over too, and a launcher that names a later one says which handover is true.
        let unretired = named.filter(|key| self.handovers.iter().all(|(old, _)| old != key));
        let leads_to_named = |old: PeerId| {
            let keys = manifest.channel().into_iter().flat_map(|it| it.lineage().keys());
            keys.skip_while(|&key| key != old).any(|key| Some(key) == unretired)
        };
        let is_undone = |&&(old, new): &&(PeerId, PeerId)| {
            manifest.is_from(old) && !manifest.is_from(new) && !leads_to_named(old)
        };
        if let Some(&(old, new)) = self.handovers.iter().find(is_undone) {
            return Err(Error::RetiredKey { old, new });
        }
        let Some(channel) = manifest.channel() else {
            return match location.and_then(|it| self.named(&file_name_of(it))) {
                Some(seen) => {
                    let path = seen.grant().name.clone().into();
                    Err(runtime::Error::Channel { path, reason: ChannelError::NotAChannel }.into())
                }
                None => Ok(()),
            };
        };
        let Some(seen) = self.named(&channel.grant().name) else { return Ok(()) };
        let (offered, held) = (channel.grant(), seen.grant());
        match channel.has_key(seen.publisher()) {
            true if channel.follows(&seen) => Ok(()),
            true if offered.product != held.product => Err(Error::OtherProduct {
                installed: held.product.clone(),
                offered: offered.product.clone(),
            }),
            true => Err(Error::OlderChannel { seen: held.serial, offered: offered.serial }),
            false if named.is_some() => Ok(()),
            false => {
                Err(Error::OtherPublisher { signer: channel.publisher(), pinned: seen.publisher() })
            }
        }
    }

    /// For a channel that has passed that check. Also mends a copy that is damaged.
    pub(crate) fn note(disk: &Disk, channel: &Channel) -> Result<(), Error> {
        let mut seen = Self::read(disk)?;
        let earlier = seen.named(&channel.grant().name);
        // A renewal alone is not worth a write, which a full disk would refuse.
        let differs =
            |it: &Channel| (it.grant(), it.lineage()) != (channel.grant(), channel.lineage());
        if earlier.as_ref().is_none_or(differs) {
            let earlier = earlier.map(|it| it.to_bytes());
            seen.channels.retain(|it| Some(it) != earlier.as_ref());
            seen.channels.push(channel.to_bytes());
        }
        seen.handovers.retain(|&(old, new)| !channel.has_key(old) || channel.has_key(new));
        seen.handovers.extend(channel.lineage().keys().zip(channel.lineage().keys().skip(1)));
        seen.handovers.sort();
        seen.handovers.dedup();
        disk.keep_twice(COPIES, &(FORMAT, seen))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub(super) fn named(&self, name: &str) -> Option<Channel> {
        self.channels
            .iter()
            .flat_map(|it| Channel::from_bytes(it))
            .find(|it| it.grant().name == name)
    }
}

impl Job<'_> {
    /// Whether a channel may take the game to a release with a lower number: a rollback, or the way back
    /// from a beta. With no serial on record, only one that has had the installed release may.
    pub(super) fn channel_may_go_back(&self) -> Result<bool, Error> {
        let Some(channel) = self.release.manifest().channel() else { return Ok(false) };
        let installed = self.record.state.version().map_or(0, |it| it.number);
        Ok(installed <= channel.grant().highest_number || !Seen::read(self.disk)?.is_empty())
    }
}

/// By this computer's clock. The question before a commit goes by the origins' too.
pub(crate) fn ensure_unexpired(manifest: &Manifest) -> Result<(), Error> {
    match manifest.channel().filter(|it| it.has_expired(runtime::unix_ms())) {
        Some(_) => Err(Error::ChannelExpired),
        None => Ok(()),
    }
}
