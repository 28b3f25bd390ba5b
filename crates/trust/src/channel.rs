//! A channel: the publisher's word on which release is live, which holds until it expires.
//!
//! The publisher signs the [`ChannelGrant`], and a lesser key signs its expiry. So the key that signs builds
//! can stay offline, and a thief of the other can name no build.

mod handover;
mod id;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::handover::Handover;
use crate::domain::{ChannelPart, Message};
use crate::{Digest, Identity, PatchId, PeerId, Signature};

/// The first bytes of a channel's file, and those that every version of it will have.
const FILE_LABEL: &[u8] = b"patchswarm channel 2\n";
const ANY_VERSION: &[u8] = b"patchswarm channel ";
/// Those of a file whose grant has no id.
const FIRST_LABEL: &[u8] = b"patchswarm channel 1\n";

/// Each costs a reader a signature's check.
const HANDOVERS_MAX: usize = 64;
const RELEASES_MAX: usize = 256;
const NAME_LEN_MAX: usize = 100;
const PLACE_LEN_MAX: usize = 2000;

/// A channel whose signatures have been checked. Cheap to clone.
///
/// Like a manifest, it carries its own keys, so ask whether it [has](Self::has_key) the pinned one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Channel(Arc<Wire>);

/// What the publisher says in a [`Channel`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelGrant {
    /// See [`Channel::next_id`]. Version 1 has none, so it is written and signed apart from the other fields.
    #[serde(skip)]
    pub id: Option<[u8; 32]>,
    /// The game, as its releases name it.
    pub product: String,
    /// The name of the channel's file, so that no channel can be served in another's place.
    pub name: String,
    /// Higher in each new grant.
    pub serial: u64,
    /// The highest number of any release that has been live. It shows that a step back from that
    /// release is meant, even to an install that remembers no serial.
    pub highest_number: u64,
    /// The live release, and then earlier ones, the latest first.
    pub releases: Vec<Listed>,
    /// The key that may sign a new expiry.
    pub renewer: PeerId,
    /// For how long each renewal is to hold.
    pub valid_ms: u64,
}

/// A release in a [`ChannelGrant`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its manifest's id.
    pub patch: PatchId,
    /// Its manifest's URL, or its path from the channel's folder with `/` between the names.
    pub place: String,
    /// Whether servers serve it. Otherwise it is listed only because later releases use its files.
    pub is_served: bool,
}

/// The channel by which a manifest was found. A peer keeps reading it, and says and takes no yes
/// once it has expired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Via {
    /// The latest that has been seen.
    pub channel: Channel,
    /// Its path or URL.
    pub location: PathBuf,
    /// The manifest's path or URL, and then any to which that led. Statements lie beside these.
    pub manifest_at: Vec<PathBuf>,
}

/// The publisher's keys, from the first to the present one. Each has named the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    first: PeerId,
    handovers: Vec<(PeerId, Signature)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Wire {
    lineage: Lineage,
    grant: ChannelGrant,
    granted: Signature,
    expires_ms: u64,
    renewed: Signature,
}

/// Why a channel cannot be made or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum ChannelError {
    #[error("this is not a whole patchswarm channel; copy it again from the publisher")]
    Malformed,
    #[error("a newer patchswarm has written this channel; use that one")]
    Newer,
    #[error("a signature in this channel does not hold; copy it again from the publisher")]
    Signature,
    #[error(
        "a channel's file must be named with at most {NAME_LEN_MAX} ASCII letters, digits, dots, \
         dashes and underscores, as live.channel is"
    )]
    Name,
    #[error("a release's path or URL must be one line of at most {PLACE_LEN_MAX} bytes")]
    Place,
    #[error(
        "a channel holds at most {RELEASES_MAX} releases and {HANDOVERS_MAX} changes of key; \
         promote with --copy, which needs no bases listed, or begin a new channel"
    )]
    TooLong,
    #[error("a key that has been handed over cannot sign the channel again; use the latest key")]
    RetiredKey,
    #[error("this key cannot renew the channel; use the renewal.key that `promote` wrote")]
    NotTheRenewer,
    #[error(
        "this is the channel {0:?}, in the place of another; keep the name that `promote` gave it"
    )]
    Misplaced(String),
    #[error("this is a manifest, in the place of a channel; tell the publisher")]
    NotAChannel,
    #[error(
        "this is not the release that the channel names; the publisher must keep each release in \
         a folder of its own, and upload it before the channel"
    )]
    OtherRelease,
    #[error("this channel is of one game, but names a release of another; tell the publisher")]
    OtherProduct,
    #[error("this channel names a release that none of its keys has signed; tell the publisher")]
    OtherPublisher,
    #[error(
        "this channel's serial cannot rise, which `promote` never causes; take the publisher's key \
         for stolen, and hand over to a new one with --previous-key"
    )]
    SerialsUsedUp,
}

impl Lineage {
    /// For a publisher that has had one key.
    pub fn new(first: PeerId) -> Self {
        Self { first, handovers: Vec::new() }
    }

    /// The `present` key gives this product to the `next`.
    pub fn hand_over(&mut self, product: &str, present: &Identity, next: PeerId) {
        self.handovers.push((next, present.sign(&handover(product, next))));
    }

    /// Oldest first.
    pub fn keys(&self) -> impl Iterator<Item = PeerId> {
        std::iter::once(self.first).chain(self.handovers.iter().map(|(next, _)| *next))
    }

    /// Whether this is one of them.
    pub fn has(&self, key: PeerId) -> bool {
        self.keys().any(|it| it == key)
    }

    /// The one that signs now.
    pub fn present(&self) -> PeerId {
        self.handovers.last().map_or(self.first, |(next, _)| *next)
    }
}

impl Channel {
    /// The most bytes that a valid channel's file can have.
    pub const LEN_MAX: usize = 1 << 20;

    /// A file whose name ends so is never taken for a manifest.
    pub const SUFFIX: &str = ".channel";

    /// Signs a grant that holds from this Unix time, with the last key of the `lineage`.
    pub fn sign(
        lineage: Lineage,
        grant: ChannelGrant,
        publisher: &Identity,
        now_ms: u64,
    ) -> Result<Self, ChannelError> {
        let granted = publisher.sign(&granted(&lineage, &grant));
        Wire { lineage, grant, granted, expires_ms: 0, renewed: granted }.renewed(publisher, now_ms)
    }

    /// The same grant, holding from this Unix time. The key is the renewer's or the publisher's.
    pub fn renewed(&self, key: &Identity, now_ms: u64) -> Result<Self, ChannelError> {
        if !self.0.renewers().contains(&key.id()) {
            return Err(ChannelError::NotTheRenewer);
        }
        Wire::clone(&self.0).renewed(key, now_ms)
    }

    /// Whether these bytes begin as a channel's file does.
    pub fn looks_like_file(bytes: &[u8]) -> bool {
        bytes.starts_with(ANY_VERSION)
    }

    /// Reads and checks a channel's file. It may have expired.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ChannelError> {
        let (id, body) = if let Some(rest) = bytes.strip_prefix(FILE_LABEL) {
            let (id, body) = rest.split_first_chunk().ok_or(ChannelError::Malformed)?;
            (Some(*id), body)
        } else if let Some(body) = bytes.strip_prefix(FIRST_LABEL) {
            (None, body)
        } else {
            let is_newer = Self::looks_like_file(bytes) && bytes.len() > FILE_LABEL.len();
            return Err(if is_newer { ChannelError::Newer } else { ChannelError::Malformed });
        };
        if bytes.len() > Self::LEN_MAX {
            return Err(ChannelError::TooLong);
        }
        match postcard::take_from_bytes::<Wire>(body) {
            Ok((wire, [])) => Wire { grant: ChannelGrant { id, ..wire.grant }, ..wire }.check(),
            _ => Err(ChannelError::Malformed),
        }
    }

    /// The channel as a file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let head = self.grant().id.map_or(FIRST_LABEL.to_vec(), |id| [FILE_LABEL, &id].concat());
        postcard::to_extend(&*self.0, head).expect("a channel is plain data")
    }

    /// What the publisher has signed.
    pub fn grant(&self) -> &ChannelGrant {
        &self.0.grant
    }

    /// The release that players are to have.
    pub fn live(&self) -> &Listed {
        &self.0.grant.releases[0]
    }

    /// Whether servers are to serve this release.
    pub fn serves(&self, patch: PatchId) -> bool {
        self.0.grant.releases.iter().any(|it| it.patch == patch && it.is_served)
    }

    /// The publisher's keys.
    pub fn lineage(&self) -> &Lineage {
        &self.0.lineage
    }

    /// The key that has signed the grant.
    pub fn publisher(&self) -> PeerId {
        self.0.lineage.present()
    }

    /// Whether this key has signed it, or has handed over to the one that has.
    pub fn has_key(&self, pinned: PeerId) -> bool {
        self.0.lineage.has(pinned)
    }

    /// The Unix time, in milliseconds, from which it says nothing.
    pub fn expires_ms(&self) -> u64 {
        self.0.expires_ms
    }

    /// Whether that has come by this Unix time.
    pub fn has_expired(&self, now_ms: u64) -> bool {
        now_ms >= self.0.expires_ms
    }

    /// Whether this may lie where that one was `seen`: it has its name, and the same grant or a later one.
    /// A new key may count afresh, so that a thief of the old one cannot use up the serials.
    /// One that comes from elsewhere must also [be the same](Self::is_same_as) channel.
    pub fn follows(&self, seen: &Self) -> bool {
        // Should the publisher use a serial twice, everyone still settles on the same grant.
        let rank = |it: &Self| (it.0.grant.serial, it.0.granted.0);
        let (ours, theirs) = (self.grant(), seen.grant());
        (&ours.product, &ours.name) == (&theirs.product, &theirs.name)
            && self.has_key(seen.publisher())
            && (self.publisher() != seen.publisher() || rank(self) >= rank(seen))
    }

    /// Whether it follows, and brings a later grant or a later expiry.
    pub fn outranks(&self, seen: &Self) -> bool {
        self.follows(seen)
            && (self.0.granted != seen.0.granted || self.0.expires_ms > seen.0.expires_ms)
    }
}

impl Wire {
    fn renewed(mut self, key: &Identity, now_ms: u64) -> Result<Channel, ChannelError> {
        self.expires_ms = now_ms.saturating_add(self.grant.valid_ms);
        self.renewed = key.sign(&self.renewal());
        self.check()
    }

    fn check(self) -> Result<Channel, ChannelError> {
        let Self { lineage, grant, .. } = &self;
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"._-".contains(&it);
        let is_line =
            |it: &str| (1..=PLACE_LEN_MAX).contains(&it.len()) && !it.contains(char::is_control);
        if grant.releases.len() > RELEASES_MAX || lineage.handovers.len() > HANDOVERS_MAX {
            return Err(ChannelError::TooLong);
        } else if grant.releases.first().is_none_or(|live| !live.is_served) {
            return Err(ChannelError::Malformed);
        } else if !(1..=NAME_LEN_MAX).contains(&grant.name.len())
            || !grant.name.bytes().all(is_plain)
        {
            return Err(ChannelError::Name);
        } else if !grant.releases.iter().all(|it| is_line(&it.place)) {
            return Err(ChannelError::Place);
        } else if BTreeSet::from_iter(lineage.keys()).len() <= lineage.handovers.len() {
            return Err(ChannelError::RetiredKey);
        }
        let mut handovers = lineage.keys().zip(&lineage.handovers);
        let is_signed = handovers
            .all(|(key, (next, by))| key.verify(&handover(&grant.product, *next), by).is_ok())
            && lineage.present().verify(&granted(lineage, grant), &self.granted).is_ok()
            && self.renewers().iter().any(|key| key.verify(&self.renewal(), &self.renewed).is_ok());
        drop(handovers);
        is_signed.then(|| Channel(Arc::new(self))).ok_or(ChannelError::Signature)
    }

    fn renewers(&self) -> [PeerId; 2] {
        [self.grant.renewer, self.lineage.present()]
    }

    fn renewal(&self) -> Message {
        let grant = Digest::of(granted(&self.lineage, &self.grant).as_bytes());
        Message::channel(ChannelPart::Renewal, &(grant, self.expires_ms))
    }
}

fn handover(product: &str, next: PeerId) -> Message {
    Message::channel(ChannelPart::Handover, &(product, next))
}

/// It covers the keys too, so that nobody can strip a handover off.
fn granted(lineage: &Lineage, grant: &ChannelGrant) -> Message {
    match grant.id {
        Some(id) => Message::channel(ChannelPart::Grant, &(lineage, grant, id)),
        None => Message::channel(ChannelPart::Grant, &(lineage, grant)),
    }
}

#[cfg(test)]
mod tests;
