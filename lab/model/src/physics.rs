//! What links and disks can do. Sizes are bytes and times are seconds.

use patchswarm_scenario::Plan;
use patchswarm_trust::{Layout, LayoutError};

// Set against runs, and the same for every scenario. journal/modelling-the-full-launch.md says how.

/// The share of an uplink that the pacer keeps busy while there is demand.
const UPLINK_USE: f32 = 0.995;
/// The share of a downlink that the senders' caps fill while there is supply.
const DOWNLINK_USE: f32 = 0.995;
/// The part of the file that is left to hash after the last block, if the hashing has begun before.
pub(crate) const HASHED_LAST: f32 = 0.06;
/// From the moment at which a fluid would be complete until the slowest sender's last batch is in.
pub(crate) const ENDGAME: f32 = 0.5;

// Read from the wire formats and the transport.

/// A full packet, and the headers in it.
const PACKET: (f32, f32) = (1514.0, 80.0);
/// A block's header and signature, its frame, and the gap that asked for it.
const BLOCK_HEADER: f32 = 150.0;
/// Acknowledgements and requests that go back, for each byte of blocks that comes in.
const RETURN_SHARE: f32 = 0.008;
/// A status, a list of ranks, and their acknowledgement: on each link, each way, each interval.
const CHATTER: f32 = 400.0;
/// What each end sends to make a link.
pub(crate) const HANDSHAKE: f32 = 3500.0;
/// Round trips from the start to the first block: two handshakes, two greetings, offer and request.
pub(crate) const JOIN_ROUND_TRIPS: f32 = 8.0;
/// What one link may have on request, and so in flight.
const LINK_WINDOW: f32 = (16 << 20) as f32;
/// The queues at both ends of a busy link, which even a key must cross.
pub(crate) const HOP_QUEUE: f32 = 0.04;
pub(crate) const PROOF: f32 = 3000.0;
/// What one culprit costs each player: its entry in a log, the news of that from each neighbour, and
/// its proof for the few that it calls.
pub(crate) const WORD_OF_CULPRIT: f32 = 300.0;
/// What an origin takes to check and keep a proof.
pub(crate) const PROOF_CHECK: f32 = 0.000_25;
pub(crate) const PAGE: f32 = 532.0;
pub(crate) const NAME: f32 = 33.0;

/// Assumed of a player with no `disk_mb_s`: it reads and hashes its file this fast.
pub(crate) const HASH_RATE: f32 = 1e9;

/// One launch's sizes. The model counts data in blocks.
pub(crate) struct Physics {
    pub(crate) blocks: f32,
    pub(crate) generations: f32,
    pub(crate) block_len: f32,
    pub(crate) interval: f32,
    /// What a block takes on the wire.
    block_cost: f32,
    round_trips: Vec<Vec<f32>>,
    sites: Vec<String>,
}

impl Physics {
    pub(crate) fn new(plan: &Plan) -> Result<Self, LayoutError> {
        let layout = Layout::new(plan.patch_bytes, Layout::default_block_len(plan.patch_bytes))?;
        let block_len = layout.block_len() as f32;
        let mut samples: Vec<usize> = Vec::new();
        for (index, peer) in plan.peers.iter().enumerate() {
            if samples.iter().all(|&sample| plan.peers[sample].site != peer.site) {
                samples.push(index);
            }
        }
        let between = |a, b| plan.link(a, b).map_or(0.0, |link| link.rtt_ms as f32 / 1e3);
        let from = |&a: &usize| samples.iter().map(|&b| between(a, b).max(0.002)).collect();
        Ok(Self {
            blocks: plan.patch_bytes as f32 / block_len,
            generations: layout.generations() as f32,
            block_len,
            interval: plan.key_interval_us as f32 / 1e6,
            block_cost: (block_len + BLOCK_HEADER) * PACKET.0 / (PACKET.0 - PACKET.1),
            round_trips: samples.iter().map(from).collect(),
            sites: samples.iter().map(|&sample| plan.peers[sample].site.clone()).collect(),
        })
    }

    pub(crate) fn site(&self, name: &str) -> u16 {
        self.sites.iter().position(|site| site == name).expect("every site is listed") as u16
    }

    pub(crate) fn round_trip(&self, a: u16, b: u16) -> f32 {
        self.round_trips[usize::from(a)][usize::from(b)]
    }

    /// Blocks a second that flow control lets one link carry.
    pub(crate) fn link_rate(&self, a: u16, b: u16) -> f32 {
        LINK_WINDOW / self.block_len / (self.round_trip(a, b) + HOP_QUEUE / 2.0)
    }

    /// Blocks a second that are left of an uplink of `line` bytes a second, while `taking` come in.
    pub(crate) fn upload_rate(&self, line: f32, links: usize, taking: f32) -> f32 {
        let free = (line * UPLINK_USE - self.chatter(links)) / self.block_cost;
        (free - taking * RETURN_SHARE).max(0.0)
    }

    pub(crate) fn download_rate(&self, line: f32, links: usize, giving: f32) -> f32 {
        let free = (line * DOWNLINK_USE - self.chatter(links)) / self.block_cost;
        (free - giving * RETURN_SHARE).max(0.0)
    }

    pub(crate) fn in_blocks(&self, bytes: f32) -> f32 {
        bytes / self.block_len
    }

    fn chatter(&self, links: usize) -> f32 {
        links as f32 * CHATTER / self.interval
    }
}
