//! The channels that an install has followed, so that it accepts no older one, and no key that has
//! been handed over.
//!
//! Like the pin, this is kept twice and apart from the record.

use std::path::Path;

use patchswarm_runtime::{self as runtime, file_name_of};
use patchswarm_trust::{Channel, ChannelError, Handover, Manifest, PatchId, PeerId};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::pin::Pin;
use super::record::Record;
use super::state::State;
use crate::{Error, Release};

const COPIES: [&str; 2] = ["channels", "channels.copy"];
const FORMAT: u8 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The latest file of each, and after it the last in which the installed release was live.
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
        release: &Release,
        location: Option<&Path>,
        named: Option<PeerId>,
    ) -> Result<(), Error> {
        let (manifest, product) = (release.manifest(), &release.index().product);
        // A launcher goes on naming the first key, so naming one does not bring it back. But a thief may
        // have handed a key over too, and a launcher that names a later one says which handover is true.
        let unretired = named.filter(|key| self.handovers.iter().all(|(old, _)| old != key));
        let leads_to_named = |old: PeerId| {
            let keys = manifest.channel().into_iter().flat_map(|it| it.lineage().keys());
            keys.skip_while(|&key| key != old).any(|key| Some(key) == unretired)
        };
        let is_undone = |&&(old, new): &&(PeerId, PeerId)| {
            // An install holds one product.
            let handover = Handover { product: product.clone(), old, new };
            handover.ends(product, &manifest.lineage()) && !leads_to_named(old)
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

    /// For a channel that has passed that check.
    pub(crate) fn note(disk: &Disk, channel: &Channel) -> Result<(), Error> {
        let state = match Record::read(disk)? {
            Some(record) => record.state,
            None => State::Unrecorded(Pin::last_version(disk)?),
        };
        Self::note_beside(disk, Some(channel), &state)
    }

    /// The same, for an install in this state. It forgets by which channels other releases came, and mends a
    /// copy that is damaged.
    pub(super) fn note_beside(
        disk: &Disk,
        channel: Option<&Channel>,
        state: &State,
    ) -> Result<(), Error> {
        let mut seen = Self::read(disk)?;
        let before = Vec::from_iter(seen.copies());
        // Each stage of an update comes with the copy by which the update began.
        let is_news = |new: &&Channel| {
            seen.named(&new.grant().name).is_none_or(|it| it != **new && !it.outranks(new))
        };
        let channel = channel.filter(is_news);
        let held = [state.version(), state.reached()].map(|it| it.map(|it| it.release));
        let mut kept = Vec::<&Channel>::new();
        for copy in channel.into_iter().chain(&before) {
            let live = copy.live().patch;
            let mut later = kept.iter().filter(|it| it.grant().name == copy.grant().name);
            if later.all(|it| it.live().patch != live && held.contains(&Some(live))) {
                kept.push(copy);
            }
        }
        if kept.is_empty() {
            return Ok(());
        }
        seen.channels = kept.iter().map(|it| it.to_bytes()).collect();
        if let Some(channel) = channel {
            seen.handovers.retain(|&(old, new)| !channel.has_key(old) || channel.has_key(new));
            seen.handovers.extend(channel.handovers().map(|it| (it.old, it.new)));
            seen.handovers.sort();
            seen.handovers.dedup();
        }
        let is_granted_anew = channel.is_some_and(|new| {
            before.iter().all(|it| (it.grant(), it.lineage()) != (new.grant(), new.lineage()))
        });
        match disk.keep_twice(COPIES, &(FORMAT, seen)) {
            // A renewal must not fail a game that is up to date, or half updated.
            Err(error) if error.is_disk_full() && !is_granted_anew => Ok(()),
            written => written,
        }
    }

    /// The latest copy of that channel.
    pub(super) fn named(&self, name: &str) -> Option<Channel> {
        self.copies().find(|it| it.grant().name == name)
    }

    /// The copies in which an installed release was live.
    pub(super) fn homes_of(&self, release: PatchId) -> Vec<Channel> {
        self.copies().filter(|it| it.live().patch == release).collect()
    }

    fn copies(&self) -> impl Iterator<Item = Channel> {
        self.channels.iter().flat_map(|it| Channel::from_bytes(it))
    }
}

/// By this computer's clock. The question before a commit goes by the origins' too.
pub(crate) fn ensure_unexpired(manifest: &Manifest) -> Result<(), Error> {
    match manifest.channel().filter(|it| it.has_expired(runtime::unix_ms())) {
        Some(_) => Err(Error::ChannelExpired),
        None => Ok(()),
    }
}
