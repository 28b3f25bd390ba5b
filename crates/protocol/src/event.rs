//! What a peer reports: to its user, and to the record that the checker reads.

use patchswarm_coding::Coefficients;
use patchswarm_trust::{ChainId, Digest, PatchId, PeerId};
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::statements_io::Act;

/// Numbers the blocks that one run of a peer receives, in order of arrival.
pub type Arrival = u64;

/// One line of a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// Microseconds of the machine's monotonic clock, which no fault shifts.
    pub t_us: u64,
    /// What happened.
    #[serde(flatten)]
    pub event: Event,
}

/// Something that a peer did. lab/checker/README.md describes each field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// A run starts. Arrival numbers start again.
    Up { peer: PeerId, role: Role },
    /// A neighbour showed a valid ticket and was let in.
    Linked { peer: PeerId },
    /// That link ended. If we ended it for a `fault`, the peer is shut out for `banned_ms`.
    Unlinked { peer: PeerId, fault: Option<Fault>, banned_ms: u64 },
    /// An origin would not let us in: we are `expelled`, or else our ticket is not valid.
    TurnedAway { expelled: bool },
    /// A source has said that we have had our allowance.
    Slowed,
    /// We asked a neighbour for this many blocks of a generation.
    Asked { peer: PeerId, generation: u32, blocks: u8 },
    /// A validly signed block arrived whole, `age_us` before this line.
    Recv {
        from: PeerId,
        arrival: Arrival,
        age_us: u64,
        block: BlockId,
        #[serde(default)]
        kept: Kept,
    },
    /// Received blocks were judged.
    Check { arrivals: Vec<Arrival>, gate: Gate, verdict: Verdict },
    /// A received block was let go without a verdict.
    Drop { arrival: Arrival, why: Unjudged },
    /// Blocks were mixed, signed and sent: from the received `inputs`, or, if there are none,
    /// from a generation that matched the manifest.
    Send { to: PeerId, inputs: Vec<Arrival>, blocks: Vec<BlockId> },
    /// A generation was decoded, or found on disk, and matches the manifest.
    Whole { generation: u32 },
    /// A generation from a mirror matched the manifest and was written. `Whole` follows.
    Imported { generation: u32 },
    /// Stored data turned out to be rotten, and will be fetched again.
    Damaged { generation: u32 },
    /// An origin made a key public.
    Disclose { chain: ChainId, index: u32, secret: Digest },
    /// A key was verified against its chain.
    AcceptKey { chain: ChainId, index: u32, secret: Digest },
    /// A proof is verified and synced. Its culprit is shut out for good.
    Expelled { culprit: PeerId },
    /// We have verified a proof, and shut its culprit out. The proof is not synced yet.
    Verified { culprit: PeerId },
    /// An origin signs its word that it holds proofs against these peers.
    Listed { culprits: Vec<PeerId> },
    /// An origin says that it holds proofs against these peers. They are shut out from now until
    /// they are expelled or reprieved. It is said again after each restart.
    Suspended { culprits: Vec<PeerId> },
    /// No proof came, so these suspensions have lapsed.
    Reprieved { culprits: Vec<PeerId> },
    /// Our wall clock is at least `error_ms` ahead (or, if negative, behind), which is more than
    /// the manifest allows. A player or seeder stops trading blocks.
    Refused { error_ms: i64 },
    /// An origin's time servers put its clock this far ahead, or behind. Its stamps quote them.
    Doubted { error_ms: i64 },
    /// Whether an origin has had no time from most of its time servers for an interval.
    Abstaining { is_abstaining: bool },
    /// We now add this much to the system's clock, by the origins' stamps. Zero ends a correction.
    Corrected { by_ms: i64 },
    /// Our clock is no longer refused or doubted.
    Admitted,
    /// In a game's swarm: we hold this release from now on. The order of a run's first such lines gives its catalogue.
    Hold { release: PatchId, leads: bool },
    /// We no longer do.
    LetGo { release: PatchId },
    /// In a game's swarm: we hold this release's withdrawal. Its own objects are not traded after this, nor is it cleared.
    ReleaseWithdrawn { release: PatchId },
    /// The ledger has voided these expulsions, or they have lapsed.
    Pardoned { culprits: Vec<PeerId> },
    /// We hold the publisher's withdrawal, of every release. Nothing is fetched, served or cleared after this.
    Withdrawn,
    /// The driver may save or commit. A commit lacks a confirmation only by the launcher's choice.
    Cleared { act: Act, is_confirmed: bool },
    /// Written by the driver: the output is verified and synced. `received_bytes` counts every
    /// message of this run, above the transport, and all that mirrors sent.
    Saved { received_bytes: u64 },
    /// Written by the driver about once a second, and when it stops.
    Sample { received_bytes: u64, progress: Progress },
    /// Written by an origin's driver with each sample: the bytes of all messages but blocks since
    /// the last.
    Control { sent_bytes: u64, received_bytes: u64 },
    /// Written by an origin's or a seeder's driver with each sample: the bytes of all its messages
    /// since the last, and those that its relay passed on.
    Served { sent_bytes: u64, relayed_bytes: u64 },
}

/// Enough to judge a block against the real patch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockId {
    /// The generation that it claims to come from.
    pub generation: u32,
    /// The combination that it claims to be.
    pub coefficients: Coefficients,
    /// BLAKE3 of its payload.
    pub hash: Digest,
}

impl From<&patchswarm_trust::SignedHeader> for BlockId {
    fn from(header: &patchswarm_trust::SignedHeader) -> Self {
        Self {
            generation: header.generation(),
            coefficients: *header.coefficients(),
            hash: header.payload_hash(),
        }
    }
}

/// Where a block waits for its verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kept {
    /// On disk.
    #[default]
    Slot,
    /// In memory, since it adds nothing. A copy goes to the disk a moment later.
    Memory,
    /// On disk, where an earlier run left it. It counts as having arrived when it was found.
    Leftover,
}

/// What judged a block.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gate {
    /// The homomorphic MAC under a disclosed key.
    Mac {
        /// The key's chain.
        chain: ChainId,
        /// The key's place in it.
        index: u32,
    },
    /// A full-rank set decoded to the generation's hash.
    Hash,
    /// Compared with the true generation, which we hold.
    Source,
}

/// How a block was judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Good, and now part of what we mix and decode.
    Pass,
    /// Good, but it adds nothing to what we mix.
    Redundant,
    /// Not good.
    Fail,
}

/// Why a block got no verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unjudged {
    /// Its signer is already expelled, so a verdict could change nothing.
    SignerExpelled,
    /// Our own copy of it rotted.
    Rotted,
    /// There was no room to keep it.
    OverQuota,
    /// Nobody in reach has its release any more, and nor do we want it.
    Unserved,
}

/// Conduct that costs a link for a while. None of it leaves a proof, so none of it expels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// Sent something malformed, unsigned, or out of turn.
    Garbage,
    /// Showed no valid ticket.
    NoTicket,
    /// Sent a block that failed a check. A proof may follow.
    FailedCheck,
    /// Forwarded a false key, stamp, tag page, suspect or proof.
    Forgery,
    /// Took requests, or asked for blocks, and then stood still.
    Stalled,
    /// Kept sending blocks that added nothing, or offering what it did not have.
    Useless,
    /// Sent more than it was asked for, or asked too often.
    Flood,
}

/// Where a peer stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Bytes of the patch that are decoded and match the manifest.
    pub verified_bytes: u64,
    /// Bytes of checked blocks whose generations are not decoded yet.
    pub checked_bytes: u64,
    /// Bytes of blocks that wait for a verdict, on disk and in memory.
    pub unchecked_bytes: u64,
    /// Neighbours.
    pub links: u32,
    /// Peers that we shut out, on a proof or on an origin's word.
    pub expelled: u32,
    /// Milliseconds since the last key, if one has come.
    pub key_age_ms: Option<u64>,
    /// Whether our clock is refused.
    pub refused: bool,
}

impl Progress {
    /// All that has come, whether or not it has been checked.
    pub fn held_bytes(&self) -> u64 {
        self.verified_bytes + self.checked_bytes + self.unchecked_bytes
    }
}
