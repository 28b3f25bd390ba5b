//! What a launch cost each origin.

use serde::Serialize;

use super::MIB;
use crate::spans::{DAWN, NEVER, Span, seconds};
use crate::swarm::Swarm;

/// One origin's load, over all its runs. A simulation measures none of it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct OriginLoad {
    /// As the plan names it.
    pub name: String,
    /// How long it ran.
    pub running_s: f64,
    /// Its CPU time, which includes mixing and sending blocks.
    pub cpu_s: f64,
    /// Its largest resident memory.
    pub peak_rss_mib: f64,
    /// All that it sent but blocks, above the transport.
    pub control_sent_bytes: u64,
    /// All that it received but blocks.
    pub control_received_bytes: u64,
}

/// The time that the simulator charged to one group's honest peers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Charged {
    /// The sum of their processor time.
    pub cpu_s: f64,
    /// The sum of the time that their disks were busy, if the scenario gives those a speed.
    pub disk_s: f64,
    /// The longest that one of them, while starved, went without catching up with its inputs.
    pub behind_max_s: f64,
}

/// The messages of one kind that simulated players received.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Received {
    /// How many there were.
    pub messages: u64,
    /// Their frames' real length.
    pub bytes: u64,
}

/// What all simulated origins did besides sending blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct OriginTraffic {
    /// Handshakes that they completed, whether or not the caller was let in.
    pub handshakes: u64,
    /// The frames that they sent.
    pub sent_bytes: u64,
    /// The frames that they received.
    pub received_bytes: u64,
    /// Calls to peers behind NATs that they put through.
    pub nat_calls: u64,
}

pub(super) fn loads(swarm: &Swarm) -> Vec<OriginLoad> {
    let load = |origin| {
        let peer = swarm.peers.get(&origin)?;
        Some(OriginLoad {
            name: swarm.plan.peers[origin].name.clone(),
            running_s: seconds(peer.life.running.total_within(Span::new(DAWN, NEVER))),
            cpu_s: peer.life.cpu_us? as f64 / 1e6,
            peak_rss_mib: peer.life.peak_rss_bytes? as f64 / MIB,
            control_sent_bytes: peer.conduct.control_sent_bytes,
            control_received_bytes: peer.conduct.control_received_bytes,
        })
    };
    swarm.plan.origins().filter_map(load).collect()
}
