//! The messages that neighbours exchange. docs/spec/messages.md says when each is sent.

mod cost;
mod framing;
mod naming;

use std::net::SocketAddr;

use patchswarm_coding::Coefficients;
use patchswarm_trust::{
    Answer, Audit, AuditId, Block, ChainId, Digest, Excerpt, Grounds, KeyRelease, LedgerHead,
    LogId, LogPart, Manifest, NoncePath, PeerId, Proof, ReleaseTag, Review, Sketch, Stamp,
    Statement, Survey, TagPage, Ticket, TripwireRelease, Voucher,
};
use serde::{Deserialize, Serialize};

pub(crate) use cost::SEEDERS_ANSWERS_MAX;
pub use framing::{CONTROL_FRAME_MAX, LEDGER_PART_LEN, LIST_MAX, Lane, Malformed, PROTOCOL, alpn};
pub(crate) use framing::{HOPS_MAX, VOUCHERS_MAX, WANTED_MAX, WARM_MAX};

/// Peers without the generation that may pass an audit on.
pub(crate) const AUDIT_HOPS: u8 = 8;

/// Answers that one of them may hand back for each audit.
pub(crate) const REVIEWS_MAX: usize = 3;

/// The most releases that one peer holds at once.
pub const RELEASES_MAX: usize = 64;

/// Keys are divided among so many bookkeepers.
pub const SHARDS: usize = 32;

/// One frame on a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// First on every link, from both ends.
    Hello(Hello),
    /// An origin of an open patch answers a [`Hello`] that has no ticket.
    Ticket(Ticket),
    /// Last on a link.
    Goodbye(CloseReason),
    /// Once a key interval; it also shows that the link is alive.
    Status(Status),
    /// Asks for [`Message::Peers`].
    GetPeers,
    /// Peers worth dialling. Only ever an answer, or an origin's greeting. If the sender names the
    /// receiver itself, those that follow are near to it.
    Peers(Vec<Contact>),

    /// The sender can now mix this many independent blocks of these generations.
    Have(Vec<(u32, u8)>),
    /// The sender wants nothing more. If its [`Hello::payload`] is 0, it holds the whole patch, or all the
    /// releases that it trades.
    HaveAll,
    /// From a source: so many blocks of this generation would be new to the whole
    /// swarm. Only a hint.
    Unsent(u32, u8),
    /// The sender's disk has just delivered these generations, so they cost it
    /// far less than any other. Only a hint.
    Warm(Vec<u32>),
    /// Asks for blocks. Requests stand until the sender's uplink has room, and are served in order.
    Request(Request),
    /// Withdraws every standing request. They are still settled, by blocks or a shortfall.
    Cancel,
    /// Settles requested blocks that will not come.
    Shortfall {
        /// The generation that was asked for.
        generation: u32,
        /// How many blocks will not come.
        blocks: u8,
    },
    /// Settles one requested block.
    Block(Block),

    /// A nonce, or the root of a batch of them, on its way to an origin.
    Seal(Digest),
    /// An origin's answer, on its way back.
    Stamp(Box<StampReply>),
    /// A newly disclosed key, for neighbours that seal through the sender.
    Key(KeyRelease),
    /// Asks for tag pages.
    GetPages {
        /// The chain of the key.
        chain: ChainId,
        /// The key, disclosed or not.
        index: u32,
        /// One page for each.
        generations: Vec<u32>,
    },
    /// Tag pages that were asked for.
    Pages(Vec<TagPage>),

    /// A block that failed a check, for a holder of its generation to judge. Never a mix's input.
    Suspect(Box<Suspect>),
    /// The sender has a block against this signer, and needs no other.
    HaveSuspect(PeerId),
    /// How many entries the sender has of each of these logs.
    LogLengths(Vec<(LogId, u32)>),
    /// Asks for one page of a log, from this position on.
    GetLog(LogId, u32),
    /// Entries that were asked for, or a few new ones.
    Log(LogPart),
    /// The sender has proofs against these peers: no log lists them, or it was asked for them.
    HaveProofs(Vec<PeerId>),
    /// Asks for the proofs against these peers.
    GetProofs(Vec<PeerId>),
    /// The sender is looking for these proofs too, and will say when it has them.
    LackProofs(Vec<PeerId>),
    /// A proof on the control lane: on its way up to an origin, or to a player that waits for it.
    UrgentProof(Box<Proof>),
    /// A proof that was asked for.
    Proof(Box<Proof>),

    /// An origin's question to a sample of the swarm, for neighbours that seal through the sender.
    Survey(Survey),
    /// An answer to it, on its way back.
    Answer(Box<Answer>),

    /// Ahead of a request: a newer [`Status::expected_wait_ms`].
    ExpectedWait(u32),
    /// A block has failed its check. A holder of its generation is asked which chunk is wrong.
    Inquiry {
        /// Who signed the block.
        signer: PeerId,
        /// What the block was like.
        sketch: Box<Sketch>,
        /// As in the [`Suspect`] that would follow.
        hops_left: u8,
    },
    /// Answers an inquiry, and asks for a [`Message::Excerpt`].
    WrongChunk {
        /// Who signed the block.
        signer: PeerId,
        /// The sketch's.
        salt: [u8; 8],
        /// The first chunk that is wrong.
        chunk: u32,
    },
    /// That chunk, from which the holder builds the proof.
    Excerpt(Box<Excerpt>),
    /// Answers an inquiry, and asks for the whole block: the sender lacks the generation, or is
    /// reading too many sketches that come to nothing.
    GetSuspect(PeerId),
    /// The patch's withdrawal. It counts even before a hello.
    Statement(Box<Statement>),
    /// Ahead of a request: the milliseconds that the whole patch takes on the sender's full downlink.
    SoloWait(u32),
    /// Answers a withdrawal, or [`Message::GetReceipt`]: the sender has synced all that it has announced.
    Receipt,
    /// Asks for those of these proofs that the receiver has, and has room to send. Nobody waits for them.
    CollectProofs(Vec<PeerId>),
    /// Blocks have waited too long for a key. A holder of their generation is asked whether they are good.
    Audit {
        /// What a random blend of them is like.
        audit: Box<Audit>,
        /// How many more peers without the generation may pass it on.
        hops_left: u8,
    },
    /// Answers an audit. It never releases a block, and convicts only by way of a proof.
    Review {
        /// Which audit.
        audit: AuditId,
        /// What the holder found.
        review: Box<Review>,
    },
    /// News of peers that no origin answers. The receiver may be their only way to one.
    Stranded {
        /// Replaces the sender's [`Hello::isolated`].
        is_isolated: bool,
        /// Its neighbours that say the same or, if the receiver does, those that take calls. An
        /// origin names the isolated neighbours of peers that have gone.
        contacts: Vec<Contact>,
    },
    /// Where the sender's pages of these logs end that lie beyond a gap in its copies.
    LogPages(Vec<(LogId, u32)>),
    /// A newly disclosed tripwire, for neighbours that seal through the sender.
    Tripwire(Box<TripwireRelease>),
    /// [`Message::GetProofs`] for those that somebody waits for, from a source that lacks many others.
    HurryProofs(Vec<PeerId>),
    /// To an origin, in place of a hello: the sender has given up. That origin tells the others.
    Failed(Box<Failure>),
    /// The sender holds this ledger. It goes ahead of a withdrawal and a hello, and counts without one.
    LedgerHead(Box<LedgerHead>),
    /// From an origin, in place of a hello: it does not serve this patch, or not yet.
    NotServed,
    /// Asks for a part of the ledger that the receiver has announced.
    GetLedger {
        /// Where the part begins, in bytes.
        offset: u32,
    },
    /// A part that was asked for.
    LedgerPart(Box<LedgerPart>),
    /// From the publisher, to a peer that has taken its ledger: asks for a [`Message::Receipt`].
    GetReceipt,
    /// The sender is starved of these generations. A lingering player may fetch them for it.
    Wanted(Vec<u32>),
    /// From a seeder to an origin on its private network: players reach it there.
    PublicAddress(SocketAddr),
    /// From a source, or through a relay: asks for a [`Message::Voucher`] that goes on from the last one.
    GetVoucher {
        /// The sender's [`Voucher::period`].
        period: u64,
        /// The last that it has of that period.
        last: Option<Voucher>,
    },
    /// All the blocks that the sender has had from the receiver.
    Voucher(Voucher),
    /// Between sources: the sender's way to the bookkeeper of each shard.
    Bookkeepers(Vec<Way>),
    /// A voucher on its way to its signer's bookkeeper.
    Filing(Box<Filing>),
    /// That bookkeeper's answer, on its way back.
    Finding(Box<Finding>),
    /// Replaces those two fields of the sender's [`Hello`].
    Releases {
        /// See [`Hello::releases`].
        releases: Vec<Listed>,
        /// See [`Hello::payload`].
        payload: u8,
    },
    /// A peer that has no stamp waits for the answer to the sender's next seal.
    Hurry,
    /// From a player whose uplink is full: further requests would stand until the next [`Message::Turn`].
    Wait,
    /// Ends that wait. A request that comes now is served at once.
    Turn,
    /// From a source: the receiver has had its allowance, and is served slowly from now on.
    Slowed,
}

/// A release that the sender holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// Which release.
    pub tag: ReleaseTag,
    /// Whoever sends to this peer [names](patchswarm_trust::Numbering::name) the release's objects by this.
    pub slot: u16,
    /// False if it is withdrawn, or the receiver's ticket does not cover it.
    pub is_traded: bool,
    /// The sender's ticket for it, if the one in its hello is for other releases.
    pub ticket: Option<Ticket>,
}

impl Listed {
    /// The list of a peer that has only ever held this release.
    pub fn only(release: &Manifest) -> Vec<Self> {
        let listed = Self { tag: release.id().tag(), slot: 0, is_traded: true, ticket: None };
        Vec::from_iter(release.has_game_swarm().then_some(listed))
    }
}

/// See [`Message::Bookkeepers`]. The lowest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Way {
    /// The bookkeeper's lot for this shard.
    pub lot: u32,
    /// How far it is from the receiver.
    pub hops: u8,
}

/// See [`Message::Filing`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filing {
    /// Who signed the voucher.
    pub taker: PeerId,
    /// The latest that the giver has.
    pub voucher: Voucher,
    /// The taker's, if a player sends this.
    pub ticket: Option<Ticket>,
    /// Among how many givers the last finding divided the slow rate, or 0 if none has shown an overdraft.
    pub sharers: u8,
    /// The taker is an outsider to the giver, which needs a finding even if all is well.
    pub wants_clearing: bool,
    /// The link that it came by at each source on its way, by that source's own numbers.
    pub path: Vec<u64>,
}

/// See [`Message::Finding`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// The filing's.
    pub taker: PeerId,
    /// All its vouchers in the order of their givers, if they exceed its allowance.
    pub evidence: Vec<Voucher>,
    /// What is left of the filing's.
    pub path: Vec<u64>,
}

/// See [`Message::LedgerPart`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerPart {
    /// Where it begins.
    pub offset: u32,
    /// [`LEDGER_PART_LEN`] bytes, or fewer in the last part.
    pub bytes: Vec<u8>,
}

/// See [`Message::Failed`]. It has no text, so a player can put none before an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// Who has failed.
    pub peer: PeerId,
    /// So that every failure costs an account.
    pub ticket: Ticket,
    /// The player's exit code.
    pub code: u8,
}

/// See [`Message::Hello`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// Absent for origins, and for a newcomer to an open patch.
    pub ticket: Option<Ticket>,
    /// Whether it says that it is a seeder. Unless the patch is open, its ticket must say so too.
    pub seeder: bool,
    /// No origin answers it, or it has found no place anywhere. So we may be its only way to an origin.
    pub isolated: bool,
    /// Which of a release's payloads it fetches, or 0 if it wants the whole patch.
    pub payload: u8,
    /// In a game's swarm, the releases that it holds, its lead first.
    pub releases: Vec<Listed>,
    /// As in [`Status::home`]. A full peer names the sender to others without waiting for that.
    pub home: Option<Home>,
}

/// Why a link is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// No room for another neighbour.
    Full,
    /// Nothing to gain from each other, or there is another link.
    Rewiring,
    /// The ticket is missing or not valid.
    NoTicket,
    /// Shut out for a while.
    Banned,
    /// Shut out for good, on a proof.
    Expelled,
}

/// See [`Message::Status`]. All of it is the sender's own word, except the keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Its wall clock, with any correction. A difference only makes the receiver ask an origin sooner.
    pub wall_ms: u64,
    /// Its monotonic clock, for the receiver to echo.
    pub uptime_ms: u64,
    /// The least that the receiver's monotonic clock can read as this is sent: its last
    /// `uptime_ms`, plus the time since that came. It tells the receiver how old `wall_ms` can be.
    pub your_uptime_ms: Option<u64>,
    /// The cost of sealing through it, if stamps reach it.
    pub distance: Option<u8>,
    /// The newest key of the chain that it follows, in case our own parents hold it back.
    pub key: Option<KeyRelease>,
    /// Sums up the culprits that it knows of, by proof or by log.
    pub convicted: Tally,
    /// The whole wait that it expects, in milliseconds. Those furthest behind are served first,
    /// and so is a newcomer with nothing to upload yet, which says 0.
    pub expected_wait_ms: u32,
    /// How many neighbours are waiting for its blocks.
    pub takers: u8,
    /// Whether it serves blocks at present.
    pub serving: bool,
    /// How it is reached, if it is behind a NAT.
    pub home: Option<Home>,
}

/// Equal for equal sets of culprits, in whatever order they were convicted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many there are.
    pub count: u32,
    /// The XOR of their keys' hashes.
    pub sum: [u8; 16],
}

/// See [`Message::Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// What to mix.
    pub generation: u32,
    /// How many blocks.
    pub blocks: u8,
    /// Vectors orthogonal to all that the asker holds. A block is new to the asker if its dot
    /// product with one of them is not zero, so the sender need never send a useless one.
    /// Left out when the sender holds the whole generation, since any mix will then do.
    pub gaps: Vec<Coefficients>,
}

/// See [`Message::Stamp`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StampReply {
    /// The [`Message::Seal`] that this answers.
    pub seal: Digest,
    /// From that seal to the stamp's root.
    pub path: NoncePath,
    /// The origin's signed word.
    pub stamp: Stamp,
}

/// See [`Message::Suspect`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Suspect {
    /// Who signed the block.
    pub signer: PeerId,
    /// The signer's, from its [`Hello`]. A proof needs it.
    pub ticket: Ticket,
    /// The block as it was received.
    pub block: Block,
    /// What it failed under. Every peer on the way repeats that check.
    pub grounds: Grounds,
    /// How many more peers without the generation may pass it on.
    pub hops_left: u8,
}

/// How to reach a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    /// Where its packets were seen to come from.
    pub direct: Option<SocketAddr>,
    /// How it is reached, if it is behind a NAT.
    pub home: Option<Home>,
}

impl Address {
    /// Whether a peer whose own home is `ours` can have a direct link with this one. If not, their
    /// link stays on an origin's relay.
    pub fn can_meet(&self, ours: Option<Home>) -> bool {
        ours.zip(self.home).is_none_or(|(ours, theirs)| {
            !(ours.symmetric && theirs.symmetric) || (ours.ipv6 && theirs.ipv6)
        })
    }
}

impl From<SocketAddr> for Address {
    /// Of a peer that anyone can call.
    fn from(address: SocketAddr) -> Self {
        Self { direct: Some(address), home: None }
    }
}

/// How a peer behind a NAT is reached, in its own words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Home {
    /// Who puts callers through to it: up to 255 an origin, by its index, and otherwise the listed seeder
    /// whose key starts with these four bytes. State folders have it under its earlier name.
    #[serde(rename = "origin")]
    pub server: u32,
    /// Its NAT takes a new port for each destination, and has given it no fixed one.
    pub symmetric: bool,
    /// It has an IPv6 address as well.
    pub ipv6: bool,
}

impl From<u32> for Home {
    /// Behind an ordinary home router.
    fn from(server: u32) -> Self {
        Self { server, ..Self::default() }
    }
}

/// A peer worth dialling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// Its key.
    pub peer: PeerId,
    /// How to reach it.
    pub address: Address,
    /// Whether the introducer says that it is a seeder.
    pub seeder: bool,
}
