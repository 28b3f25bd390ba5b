//! What [the statements' machine](crate::statements) and its driver say to each other, besides links and messages.

mod answers;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_trust::{Ledger, Manifest, Memory, Origin, PatchId, PeerId};
use serde::{Deserialize, Serialize};

pub(crate) use self::answers::read_stamp;
pub use self::answers::{Answer, Meaning, Place, Reading};

/// After so long without an input, by either clock, the machine has slept and trusts nothing that
/// it had heard. A system's sleep may stop the monotonic clock, but not the wall clock.
pub(crate) const SLEEP: Duration = Duration::from_secs(2);

/// What a player is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// Save a download, or overwrite an output. No confirmation is needed, since a path to honest peers must be
    /// enough to finish. But whoever can be reached is heard out.
    Save,
    /// Make the first change to a game. Only a confirmation allows that.
    Commit,
    /// Call a game up to date. No confirmation is needed, since a game must start with no network. But an origin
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
    /// For a server's node, before any link and at each change: what its game's keeper has synced. From
    /// then on the node holds that alone, and [offers](Order::Offer) the keeper whatever it hears.
    Keeper {
        /// Replaces the node's.
        memory: Memory,
        /// An origin confirms nothing while this is false.
        is_sure: bool,
    },
    /// For an origin: its server has been given a later release of the same game too.
    Replaced,
    /// The mirror with this URL has supplied part of the patch.
    Used(String),
    /// For each [`Order::LookUp`], within a bounded time. There may be none.
    Addresses(Origin, Vec<SocketAddr>),
    /// No power cut takes the statements and the memory of this [`Order::Keep`].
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
    /// Keep this one's statements and memory across restarts, for [`Settings::manifest`](crate::Settings::manifest).
    Keep(Manifest),
    /// For the [keeper](Heard::Keeper): a checked ledger that it may lack.
    Offer {
        /// A link or a place has brought it.
        ledger: Ledger,
        /// Whether that was an origin's link, or the manifest's own place. No other may bring a handover.
        is_trusted: bool,
    },
    /// The manifest is under another ledger or statement now.
    Changed(Manifest),
    /// Tell the user. The withdrawal is kept by now, unless the disk has failed. It ends a caller's question.
    Withdrawn,
    /// The channel now names another release. Tell the user.
    Superseded(Superseded),
    /// A player has passed the withdrawal on, and is done with this release. Its node ends too if that
    /// [has stopped](crate::Node::is_withdrawn).
    Leave,
    /// The act may be done now.
    Cleared(Cleared),
    /// Tell the user why there is no confirmation. The question stays open.
    Unconfirmed(Why),
    /// Tell the operator: the file here has become damaged or unreadable, and may be a withdrawal.
    Doubtful(Place),
    /// End with an error: the file here is damaged, may be a withdrawal, and nobody can say more.
    Halt(Place),
    /// The end of [`Statements::teller`](crate::statements::Statements::teller).
    Exchanged(Exchange),
}

/// Nobody in reach knew of a withdrawal just now. A save, an overwrite and a commit each take one.
/// Only `statements::hearing::verdict` makes one, and no other crate can.
#[derive(Debug)]
pub struct Cleared {
    /// `None` only in tests that ask nobody.
    pub(crate) manifest: Option<Manifest>,
    pub(crate) why: Option<Why>,
    pub(crate) has_an_origin_answered: bool,
    pub(crate) is_replaced: bool,
    pub(crate) wall_ms: u64,
}

impl Cleared {
    /// Whether a sure origin has just named the ledger of [`Self::manifest`], or else the store has just
    /// given it, and that ledger allows the release. A commit is cleared without this only if the launcher has chosen to go on.
    pub fn is_confirmed(&self) -> bool {
        self.why.is_none()
    }

    /// What stood in the way of a confirmation.
    pub fn why(&self) -> Option<Why> {
        self.why
    }

    /// The manifest under the memory that was judged. An install keeps that.
    ///
    /// # Panics
    /// For a test's clearance that nobody was asked for.
    pub fn manifest(&self) -> &Manifest {
        self.manifest.as_ref().expect("a question has been asked")
    }

    /// Whether any origin answered the question, with a confirmation or without.
    pub fn has_an_origin_answered(&self) -> bool {
        self.has_an_origin_answered
    }

    /// Whether an origin has said that it serves this release only as an earlier one.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Whether the channel by which the release came has expired. Only a save is cleared in spite of that.
    pub fn has_expired(&self) -> bool {
        self.why == Some(Why::Expired)
    }

    /// Whether the machine may have slept since, by this Unix time. It must then ask again.
    pub fn is_stale(&self, wall_ms: u64) -> bool {
        Duration::from_millis(wall_ms.saturating_sub(self.wall_ms)) > SLEEP
    }

    /// For tests that have nobody to ask.
    #[cfg(feature = "testing")]
    pub fn unasked() -> Self {
        Self {
            manifest: None,
            why: Some(Why::NoAnswer),
            has_an_origin_answered: false,
            is_replaced: false,
            wall_ms: u64::MAX,
        }
    }
}

/// The channel names another release than the manifest's.
#[derive(Clone, Debug)]
pub struct Superseded {
    /// The live one.
    pub release: PatchId,
    /// The channel's name.
    pub channel: String,
    /// Our own release, under the ledger that says so.
    pub manifest: Manifest,
}

/// Why there is no confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// No origin answers, and no store confirms.
    NoAnswer,
    /// No origin answers, and a statement's file is damaged.
    Damaged,
    /// An origin answers, but is still catching up, has not read its source since it started, or cannot
    /// read its own statement.
    OriginUnsure,
    /// An origin answers that it does not serve the release, or not yet.
    NotServed,
    /// An origin or the store holds another ledger than ours, and neither has taken the other's.
    StaleChannel,
    /// The channel has expired, so no confirmation counts.
    Expired,
    /// The channel names another release.
    Superseded,
    /// The ledger has no such channel, or that names no release until the next promotion.
    NoRelease,
    /// A key that the release names has been revoked.
    Revoked,
}

/// What came of telling some peers.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// Under the latest ledger that anyone held, and any withdrawal.
    pub manifest: Manifest,
    /// Those who showed what they hold.
    pub answered: BTreeSet<PeerId>,
    /// Those who have synced the withdrawal or, if there is none, that ledger.
    pub informed: BTreeSet<PeerId>,
    /// Those who could not be told, since they speak another version of the protocol. Only the transport knows that.
    pub other_version: BTreeSet<PeerId>,
}

impl Exchange {
    pub(crate) fn new(manifest: Manifest) -> Self {
        let (answered, informed, other_version) = Default::default();
        Self { manifest, answered, informed, other_version }
    }

    /// Whether the peer has shown what it holds, and given a receipt for any news that we `brought`.
    pub(crate) fn is_done_with(&self, brought: &Manifest, peer: &PeerId) -> bool {
        let is_news = brought.ledger().is_some() || brought.withdrawal().is_some();
        self.informed.contains(peer) || (!is_news && self.answered.contains(peer))
    }
}
