//! What goes into a node and what comes out. Sockets and the simulator drive it alike.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{Conviction, Manifest, PatchId, PeerId, Ticket};

use crate::statements_io::{Heard, Order};
use crate::store::{Job, Outcome};
use crate::wire::{Address, Home, Message};
use crate::{Afterwards, ClockPolicy, Event, Goal, Holding, LinkId, Memo};

/// Something that happened to a peer.
#[derive(Debug)]
pub enum Input {
    /// The time from [`crate::Machine::wake_at`] has come.
    Woke,
    /// The transport has authenticated a new connection.
    Linked {
        /// The new connection.
        link: LinkId,
        /// The key that the other end proved it holds.
        peer: PeerId,
        /// Where its packets come from, unless they come through a relay.
        seen_at: Option<std::net::SocketAddr>,
        /// Whether we dialled.
        dialled: bool,
    },
    /// An [`Output::Dial`] came to nothing.
    DialFailed(PeerId),
    /// A whole message arrived.
    Message(LinkId, Message),
    /// A frame arrived that is not a message.
    Garbage(LinkId),
    /// One [`Message::Block`] has left for the wire. Uploads are clocked on this.
    BlockLeft(LinkId),
    /// The connection is gone. Harmless for one that the node closed itself.
    Closed(LinkId),
    /// Whether an origin's relay is now the link's only path. Until this comes it is not.
    Relayed(LinkId, bool),
    /// The link stays within the home's own network. This comes before its first message.
    Local(LinkId),
    /// Answers [`Output::Recall`]: so many of the newest blocks were dropped, and will not leave.
    Recalled(LinkId, usize),
    /// A link's round trip has been measured, or has changed by a quarter.
    RoundTrip(LinkId, Duration),
    /// One packet's round trip on this link was shorter than any before.
    ShorterTrip(LinkId, Duration),
    /// How many neighbours our machine and uplink can serve, if not [`crate::Role::links_max`]. If it
    /// falls, those that we have may stay.
    Places(usize),
    /// So many links have a block that waits for nothing but our uplink. To a player, more than
    /// [`crate::BUSY_LINKS`] make no difference.
    ReadyLinks(usize),
    /// The transport has memory for so many more blocks. It also holds those that have left, until
    /// they are acknowledged.
    SendRoom(usize),
    /// What our uplink carries, in bits a second. Evidence that can wait takes only a share of it.
    UplinkSpeed(u64),
    /// The most that the user lets us receive, in bits a second.
    DownlinkLimit(Option<u64>),
    /// What our downlink carries, in bits a second, while it is known to be too slow for many senders.
    SlowDownlink(Option<u64>),
    /// Our downlink carries all that it can; expected about every 50 ms while that is so.
    DownlinkFull,
    /// The most bits a second that the downlink has carried, headers included, once it has been full.
    DownlinkSpeed(u64),
    /// How we are now reached, if we are behind a NAT and an origin puts callers through.
    HomeChanged(Option<Home>),
    /// The address that this machine's datagrams to the internet leave with.
    OwnAddress(std::net::SocketAddr),
    /// An [`Output::Work`] is done. Jobs may finish in any order.
    Done(Outcome),
    /// The answer to [`Output::Save`].
    SaveEnded {
        /// The generations that failed the last check. Empty means that the patch is saved.
        damaged: Vec<u32>,
    },
    /// A source's generation that was once whole did not match at the start. The disk may have
    /// failed only for a moment.
    Doubt(u32),
    /// Whether the driver is fetching this generation elsewhere, so that we should not start on it.
    Reserve {
        /// The generation.
        generation: u32,
        /// False once the driver no longer expects it soon.
        reserved: bool,
    },
    /// A whole generation from elsewhere; see [`crate::Node::importable`].
    Import(patchswarm_trust::Generation),
    /// The driver has no more use for this generation, and wants its room.
    Free(u32),
    /// The driver has deleted this whole generation. It is fetched again only if a later [`Input::Hold`] selects it.
    Deleted(u32),
    /// Replaces the launcher's goal.
    Goal(Goal),
    /// What must follow the download, by the driver's latest estimate.
    Afterwards(Afterwards),
    /// Whether the driver has web mirrors to turn to. It has none until it says so.
    Mirrors(bool),
    /// The user changed what the peer may do.
    Allow {
        /// Whether to fetch blocks.
        download: bool,
        /// Whether to serve blocks.
        upload: bool,
    },
    /// The proof against this peer would now survive a power cut. It follows each
    /// [`Output::KeepProof`], and comes once for each proof from an earlier run.
    ProofSynced(PeerId),
    /// The proof against this peer has rotted, or is gone. The peer stays shut out as if on an
    /// origin's word, and the proof is fetched again.
    ProofLost(PeerId),
    /// A player that began with no ticket has been given this one.
    Ticket(patchswarm_trust::Ticket),
    /// The user wants the proof against a peer that we shut out on an origin's word.
    FetchProof(PeerId),
    /// About the publisher's statements, for the release that the node was started with.
    Statements(Heard),
    /// The same for any release that it holds.
    StatementsOf(PatchId, Heard),
    /// Hold this release too, if the node [can](crate::Node::can_hold), or hold it on these terms from now on. Later jobs
    /// need the [store](crate::store::Store::holding) for the new [catalogue](crate::Node::catalogue).
    Hold(Box<Holding>),
    /// Hold this release no longer, unless it leads.
    LetGo(PatchId),
    /// Once every release is withdrawn, keep the links for so long in case another comes. Until this comes that is no time.
    AwaitSuccessor(Duration),
    /// Another of this process's nodes has convicted a peer in the same game.
    SharedProof(Box<patchswarm_trust::Proof>),
    /// Answers [`Output::ReviewProofs`]: the proofs against these peers are deleted.
    ProofsVoided(Vec<PeerId>),
    /// What to do about a wrong clock from now on. Until this comes it is [`ClockPolicy::Strict`].
    ClockPolicy(ClockPolicy),
    /// How many time servers an origin has. Until this comes it has none, and states its own clock.
    TimeServers(usize),
    /// Whether a time service keeps the clock of an origin that has no time servers. It is repeated,
    /// since a step of the clock voids a yes.
    ClockIsSynchronised(bool),
    /// One server's answer to [`Output::AskTime`].
    Time(TimeAnswer),
    /// An origin is to count the swarm from now on; see [`crate::Node::census`].
    StartSurveys,
    /// The least speed that an origin's surveys are to state, in kbit/s, or 0 for none.
    LeastSpeed(u32),
    /// A later list of seeders, for an origin or a seeder. It is ignored unless the game's keys have signed it.
    Seeders(std::sync::Arc<patchswarm_trust::SeederList>),
}

/// What one time server read, at some moment after the query was sent to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeAnswer {
    /// From [`Output::AskTime`].
    pub query: u64,
    /// The server's place in the origin's list.
    pub server: usize,
    /// Milliseconds since the Unix epoch.
    pub unix_ms: u64,
}

/// Something that the driver must do.
#[derive(Debug)]
pub enum Output {
    /// Connect, and answer with [`Input::Linked`] or [`Input::DialFailed`].
    Dial(PeerId, Address),
    /// Connect to the manifest's origin with this index, and answer likewise.
    DialOrigin(u8),
    /// Send on the message's [`Message::lane`]. Nothing is done if the link has closed.
    Send(LinkId, Message),
    /// Send the kept proof against this peer as a [`Message::Proof`]. Proofs live on disk because
    /// a launch's worth would not fit a player's memory.
    SendProof(LinkId, PeerId),
    /// The same, as a [`Message::UrgentProof`].
    SendUrgentProof(LinkId, PeerId),
    /// Give the link this share of the blocks that a full uplink sends. Until this comes it has 1.
    Share(LinkId, f64),
    /// Whether many peers depend on this link. Give such links every other turn for all but blocks.
    Favour(LinkId, bool),
    /// Drop the link's blocks that have not begun to leave, and answer with [`Input::Recalled`].
    Recall(LinkId),
    /// Close, after a brief try at delivering what was sent on the control lane.
    Close(LinkId),
    /// A culprit has called from here. Ignore this address and port for a while, before any handshake.
    Shun(std::net::SocketAddr),
    /// Send every time server a new request, and give each answer as an [`Input::Time`]. A reading from
    /// before this output must never be given for it.
    AskTime {
        /// Names the answers.
        query: u64,
        /// The least time since the last request, which may have been another release's. Those that
        /// wait meanwhile share the next.
        pause: Duration,
        /// Later answers are of no use.
        patience: Duration,
    },
    /// Run on the [`crate::store::Store`], and answer with [`Input::Done`].
    Work(Job),
    /// Keep this proof across restarts, and answer with [`Input::ProofSynced`].
    KeepProof(Box<Conviction>),
    /// The same, for [`crate::Settings::convicted_late`]: an open patch has had too many culprits
    /// for this one to be kept for good.
    KeepLateProof(Box<Conviction>),
    /// Delete one of those.
    DropLateProof(PeerId),
    /// Keep this across restarts, for [`crate::Settings::memos`].
    Remember(Memo),
    /// Keep this ticket, handed out by an origin of an open patch, across restarts.
    KeepTicket(Ticket),
    /// Every generation is decoded: sync, check it all again with
    /// [`crate::store::Store::is_intact`], get [cleared](Heard::Question), make the output appear, and answer with
    /// [`Input::SaveEnded`].
    Save,
    /// The patch has rotted since [`Output::Save`]: abandon the save that is under way, without an
    /// answer. Repairs are written next. This never comes once a player's patch is saved.
    Unsave,
    /// Delete this generation, as [`Input::Free`] asked. No save needs it.
    Free(u32),
    /// About the publisher's statements, for the release that the node was started with.
    Statements(Order),
    /// The same for each of the others.
    StatementsOf(PatchId, Order),
    /// Delete the kept proofs that [are void](patchswarm_trust::Proof::is_void) under this manifest, and answer with
    /// [`Input::ProofsVoided`].
    ReviewProofs(Arc<Manifest>),
    /// For the user and the record.
    Event(Event),
}
