//! The channels that an install has followed, so that it accepts no older one, and no key that has
//! been handed over.
//!
//! Two copies are of one channel if they have one id, or have lain in one place: a studio may begin a channel
//! anew there. Like the pin, this is kept twice and apart from the record.

use std::path::Path;

use patchswarm_runtime::{self as runtime, Controls, file_name_of, is_url};
use patchswarm_trust::{Channel, ChannelError, Digest, Handover, PatchId, PeerId, Via};
use serde::{Deserialize, Serialize};

use super::Wishes;
use super::disk::Disk;
use super::record::Record;
use super::state::{State, Version};
use super::web_place::lasting_hash;
use crate::latest::Latest;
use crate::{Error, Release};

const COPIES: [&str; 2] = ["channels", "channels.copy"];
/// A launcher may give another URL at each start.
const NAMESAKES_MAX: usize = 16;
const FORMAT: u8 = 2;
/// It has no places.
const FIRST_FORMAT: u8 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The latest file of each, and after it the last in which the installed release was live. Each has the
    /// hash of its path or URL, if that is known.
    channels: Vec<(Vec<u8>, Option<Digest>)>,
    /// Each key that has handed over, and the one to which.
    handovers: Vec<(PeerId, PeerId)>,
}

/// One of those files.
pub(super) struct Kept {
    pub(super) channel: Channel,
    place: Option<Digest>,
}

impl Kept {
    fn of(Via { channel, location, .. }: &Via) -> Self {
        Self { channel: channel.clone(), place: Some(place_of(location)) }
    }

    /// Whether it is a copy of that channel.
    pub(super) fn is_of(&self, via: &Via) -> bool {
        self.is_same_as(&Self::of(via))
    }

    fn is_same_as(&self, other: &Self) -> bool {
        self.channel.is_same_as(&other.channel)
            || self.lay_at(&other.channel.grant().name, other.place)
    }

    /// The first format kept only a channel's latest copy, so a download of the next release took the place
    /// of the copy by which this version came.
    fn stands_for_a_home_of(&self, version: &Version) -> bool {
        let grant = self.channel.grant();
        self.place.is_none()
            && grant.highest_number > version.number
            && grant.releases.iter().any(|it| it.patch == version.release)
    }

    fn lay_at(&self, name: &str, place: Option<Digest>) -> bool {
        self.channel.grant().name == name
            && self.place.zip(place).is_none_or(|(ours, it)| ours == it)
    }
}

fn place_of(location: &Path) -> Digest {
    let whole = std::path::absolute(location).ok().filter(|_| !is_url(location));
    lasting_hash(&whole.as_deref().unwrap_or(location).to_string_lossy())
}

impl Seen {
    pub(crate) fn read(disk: &Disk) -> Result<Self, Error> {
        if disk.recall(COPIES[0])?.map_or_else(|| disk.recall(COPIES[1]), |it| Ok(Some(it)))?
            != Some(FIRST_FORMAT)
        {
            return disk.recall_either(COPIES, FORMAT);
        }
        let (files, handovers): (Vec<_>, _) = disk.recall_either(COPIES, FIRST_FORMAT)?;
        Ok(Self { channels: files.into_iter().map(|it| (it, None)).collect(), handovers })
    }

    /// Refuses what rests on a key that has been handed over. `named` is a key of the caller's own, against
    /// which it has checked the signer.
    pub(super) fn check_keys(&self, release: &Release, named: Option<PeerId>) -> Result<(), Error> {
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
        let undone = self.handovers.iter().find(is_undone);
        undone.map_or(Ok(()), |&(old, new)| Err(Error::RetiredKey { old, new }))
    }

    /// Refuses that, and what is older than what has been seen.
    pub(crate) fn check(
        &self,
        release: &Release,
        peer: &runtime::Options,
        wishes: &Wishes,
    ) -> Result<(), Error> {
        self.check_keys(release, peer.publisher)?;
        let named = |name: &str| self.copies().find(|it| it.channel.grant().name == name);
        let Some(via @ Via { channel, .. }) = release.manifest().via() else {
            let name = peer.location.as_deref().map(file_name_of).filter(|it| named(it).is_some());
            let reason = ChannelError::NotAChannel;
            return name.map_or(Ok(()), |it| {
                Err(runtime::Error::Channel { path: it.into(), reason }.into())
            });
        };
        let follows = |seen: Option<Kept>| {
            seen.map_or(Ok(()), |it| ensure_follows(channel, &it.channel, peer.publisher.is_some()))
        };
        follows(self.latest_of(via))?;
        match follows(named(&channel.grant().name)) {
            // It is another channel than the later one in that other place, or else a stale copy of it.
            Err(Error::OlderChannel { .. })
                if wishes.allow_older && channel.grant().id.is_some()
                    || wishes.latest.is_confirmed()? =>
            {
                Ok(())
            }
            followed => followed,
        }
    }

    /// For a channel that has passed that check.
    pub(crate) fn note(disk: &Disk, via: &Via) -> Result<(), Error> {
        let state = match Record::read(disk)? {
            Some(record) => record.state,
            None => State::Unrecorded(super::Profile::read(disk)?.last),
        };
        Self::note_beside(disk, Some(via), &state)
    }

    /// The same, for an install in this state. It forgets by which channels other releases came, and mends a
    /// copy that is damaged.
    pub(super) fn note_beside(disk: &Disk, via: Option<&Via>, state: &State) -> Result<(), Error> {
        let mut seen = Self::read(disk)?;
        let before = Vec::from_iter(seen.copies());
        // Each stage of an update comes with the copy by which the update began.
        let news = via.map(|via| {
            let later =
                seen.latest_of(via).map(|it| it.channel).filter(|it| it.outranks(&via.channel));
            Kept { channel: later.unwrap_or_else(|| via.channel.clone()), ..Kept::of(via) }
        });
        let channel = news.as_ref().map(|it| &it.channel);
        let channel = channel.filter(|new| before.iter().all(|it| it.channel != **new));
        let versions = [state.version(), state.reached()];
        let held = versions.map(|it| it.map(|it| it.release));
        let mut kept = Vec::<&Kept>::new();
        for copy in news.iter().chain(&before) {
            let (live, name) = (copy.channel.live().patch, &copy.channel.grant().name);
            let mut later = kept.iter().filter(|it| it.is_same_as(copy));
            let is_kept = match held.contains(&Some(live)) {
                true => later.all(|it| it.channel.live().patch != live),
                false if versions.iter().flatten().any(|it| copy.stands_for_a_home_of(it)) => true,
                false => {
                    later.next().is_none()
                        && kept.iter().filter(|it| it.lay_at(name, None)).count() < NAMESAKES_MAX
                }
            };
            kept.extend(is_kept.then_some(copy));
        }
        if kept.is_empty() {
            return Ok(());
        }
        seen.channels = kept.iter().map(|it| (it.channel.to_bytes(), it.place)).collect();
        if let Some(channel) = channel {
            seen.handovers.retain(|&(old, new)| !channel.has_key(old) || channel.has_key(new));
            seen.handovers.extend(channel.handovers().map(|it| (it.old, it.new)));
            seen.handovers.sort();
            seen.handovers.dedup();
        }
        let is_granted_anew = channel.is_some_and(|new| {
            before
                .iter()
                .map(|it| &it.channel)
                .all(|it| (it.grant(), it.lineage()) != (new.grant(), new.lineage()))
        });
        match disk.keep_twice(COPIES, &(FORMAT, seen)) {
            // A renewal must not fail a game that is up to date, or half updated.
            Err(error) if error.is_disk_full() && !is_granted_anew => Ok(()),
            written => written,
        }
    }

    /// Whether this channel has a handover of which the install has yet to take note.
    pub(crate) fn lacks_a_handover_of(&self, channel: &Channel) -> bool {
        channel.handovers().next().is_some()
            && !self.copies().any(|it| it.channel.has_key(channel.publisher()))
    }

    /// The latest copy of that channel.
    pub(super) fn latest_of(&self, via: &Via) -> Option<Kept> {
        self.copies().find(|it| it.is_of(via))
    }

    /// The latest that lay there, or else of that name.
    pub(super) fn at(&self, location: &Path) -> Option<Channel> {
        let find = |place| self.copies().find(|it| it.lay_at(&file_name_of(location), place));
        find(Some(place_of(location))).or_else(|| find(None)).map(|it| it.channel)
    }

    /// The copies in which an installed release was live.
    pub(super) fn homes_of(&self, release: PatchId) -> impl Iterator<Item = Kept> {
        self.copies().filter(move |it| it.channel.live().patch == release)
    }

    /// Whether that channel may have brought a version for which the first format has kept no home.
    pub(super) fn may_have_brought(&self, via: &Via, version: &Version) -> bool {
        self.copies().any(|it| it.is_of(via) && it.stands_for_a_home_of(version))
    }

    fn copies(&self) -> impl Iterator<Item = Kept> {
        let read = |(file, place): &(Vec<u8>, _)| {
            Channel::from_bytes(file).map(|channel| Kept { channel, place: *place })
        };
        self.channels.iter().flat_map(read)
    }
}

fn ensure_follows(channel: &Channel, seen: &Channel, is_pinned: bool) -> Result<(), Error> {
    let (offered, held) = (channel.grant(), seen.grant());
    match channel.has_key(seen.publisher()) {
        true if channel.follows(seen) => Ok(()),
        true if offered.product != held.product => Err(Error::OtherProduct {
            installed: held.product.clone(),
            offered: offered.product.clone(),
        }),
        true => Err(Error::OlderChannel { seen: held.serial, offered: offered.serial }),
        false if is_pinned => Ok(()),
        false => {
            Err(Error::OtherPublisher { signer: channel.publisher(), pinned: seen.publisher() })
        }
    }
}

/// By this computer's clock, unless that is to be corrected and an origin knows better. The question before a
/// commit goes by the origins' too.
pub(crate) fn ensure_unexpired(peer: &runtime::Options, controls: &Controls) -> Result<(), Error> {
    let has_expired = peer.manifest.channel().is_some_and(|it| it.has_expired(runtime::unix_ms()));
    let trusts_origins = peer.clock_policy() == runtime::ClockPolicy::TrustOrigins;
    match has_expired && !(trusts_origins && Latest::of(peer, controls).holds()?) {
        true => Err(Error::ChannelExpired),
        false => Ok(()),
    }
}
