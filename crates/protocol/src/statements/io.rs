//! What the machine and its driver say to each other, besides links and messages.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use patchswarm_trust::{Change, Channel, Manifest, Origin, PeerId, Statement};
use serde::{Deserialize, Serialize};

use super::{Answer, Cleared, Place};

/// What a player is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// Save a download, or overwrite an output. It needs no yes, since a path to honest peers must be
    /// enough to finish. But whoever can be reached is heard out.
    Save,
    /// Make the first change to a game. Only a yes allows that.
    Commit,
    /// Call a game up to date. It needs no yes, since a game must start with no network. But an origin
    /// that answers at once may know better.
    Keep,
}

/// From the driver.
#[derive(Debug)]
pub enum Heard {
    /// Is answered by [`Order::Cleared`], unless the patch is withdrawn. It replaces any open question.
    Question(Act),
    /// From now on a commit needs no more than a save does.
    GoOnUnconfirmed,
    /// For each [`Order::Fetch`], within a bounded time.
    Answer(Place, Answer),
    /// For an origin: the newest that its server has of each channel that it follows.
    Channels(Vec<Channel>),
    /// For an origin: its server has been given a later release of the same game too.
    Replaced,
    /// For an origin, before any link: its disk is new to the patch. It says no yes until [`Order::Vouched`].
    AwaitsVouch,
    /// The mirror with this URL has supplied part of the patch.
    Used(String),
    /// For each [`Order::LookUp`], within a bounded time. There may be none.
    Addresses(Origin, Vec<SocketAddr>),
    /// No power cut takes the statements of this [`Order::Keep`].
    Kept(Manifest),
    /// The disk has failed one. The driver keeps trying.
    NotKept,
}

/// For the driver.
#[derive(Debug)]
pub enum Order {
    /// Read the statement's file that belongs to this place, past any cache.
    Fetch(Place),
    /// Find every address of this name.
    LookUp(Origin),
    /// Keep these statements across restarts, for [`Settings::manifest`](crate::Settings::manifest).
    Keep(Manifest),
    /// Somebody has vouched for the patch. Note that with the [`Order::Keep`] that follows.
    Vouched,
    /// A better statement has come, or a later state of the channel.
    Changed(Manifest),
    /// Tell the user. The withdrawal is kept by now, unless the disk has failed. It ends a caller's question.
    Withdrawn,
    /// The channel now names another release. Tell the user.
    Superseded(Channel),
    /// A player has passed the withdrawal on, and ends.
    Leave,
    /// The act may be done now.
    Cleared(Cleared),
    /// Tell the user why there is no yes. The question stays open.
    Unconfirmed(Why),
    /// End with an error: the file here is damaged, may be a withdrawal, and nobody can say more.
    Halt(Place),
    /// The end of [`Statements::teller`](super::Statements::teller).
    Exchanged(Exchange),
}

/// Why there is no yes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// No origin answers, and no web server does that may say yes.
    NoAnswer,
    /// No origin answers, and what the web servers send is no current statement.
    NotCurrent,
    /// No origin answers, and the only yes from the web is a cache's old copy.
    Cached,
    /// No origin answers, and a statement's file is damaged.
    Damaged,
    /// An origin answers, but is still catching up, waits for a vouch, or cannot read its own statement.
    OriginUnsure,
    /// An origin answers that it does not serve the release, or not yet.
    NotServed,
    /// The channel may have gone on: an origin has an unknown grant of it, or none follows it and it
    /// cannot be read.
    StaleChannel,
    /// The channel has expired, so nobody's yes counts.
    Expired,
    /// The channel names another release.
    Superseded,
}

/// What came of telling some peers.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// With the best statement that anyone held, and the newest state of its channel that an origin did.
    pub manifest: Manifest,
    /// An origin follows what may be a still later state of that channel, and could not give it.
    pub may_be_stale: bool,
    /// The best withdrawal or list of servers that anyone showed which ours has replaced.
    pub replaced: Option<Statement>,
    /// Those who showed what they hold.
    pub answered: BTreeSet<PeerId>,
    /// Those who have synced our statement, or one that outranks it.
    pub informed: BTreeSet<PeerId>,
    /// Those who could not be told, since they speak another version of the protocol. Only the transport knows that.
    pub other_version: BTreeSet<PeerId>,
}

impl Exchange {
    pub(super) fn new(manifest: Manifest) -> Self {
        let (answered, informed, other_version) = Default::default();
        Self { manifest, may_be_stale: false, replaced: None, answered, informed, other_version }
    }

    /// Whether the peer has shown its statement, and confirmed any that we `brought`.
    pub fn is_done_with(&self, brought: &Manifest, peer: &PeerId) -> bool {
        self.informed.contains(peer)
            || (brought.statements().next().is_none() && self.answered.contains(peer))
    }

    /// The listed origins that may not hold our statement. A withdrawal is complete only if there are
    /// none, since each could still say yes.
    pub fn uninformed_origins(&self) -> impl Iterator<Item = &Origin> {
        self.manifest.terms().origins.iter().filter(|it| !self.informed.contains(&it.key))
    }

    /// The `manifest` has taken `theirs` into account.
    pub(super) fn shown(&mut self, manifest: &Manifest, theirs: &Statement) {
        if manifest.statement() != Some(theirs)
            && !matches!(theirs.change, Change::Other { .. })
            && theirs.outranks(self.replaced.as_ref())
            && manifest.is_signed(theirs)
        {
            self.replaced = Some(theirs.clone());
        }
    }
}
