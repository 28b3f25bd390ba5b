//! What a peer's line does to packets, besides limiting their rate.
//!
//! The test bed and the simulator run the same [`Pie`] and [`Policer`]. Their times are seconds.

mod pie;
mod policer;

use serde::{Deserialize, Serialize};

pub use pie::{Pie, Verdict};
pub use policer::Policer;

/// The troubles of one line, in both directions. The default is a clean line.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Line {
    /// The largest IP packet that passes. Larger ones vanish, and the router clamps TCP's segments.
    pub mtu: Option<usize>,
    /// Whether the machine's own interface has that limit, so that its system refuses larger packets.
    pub vpn: bool,
    /// The share of packets that later ones may overtake.
    pub late_percent: f64,
    /// How late each of those is.
    pub late_ms: f64,
    /// The delay that PIE keeps the line's queues at.
    pub pie_ms: Option<f64>,
    /// Whether PIE marks the packets that allow it, instead of dropping them.
    pub ecn: bool,
    /// UDP beyond this rate is dropped, with no queue.
    pub udp_mbit: Option<f64>,
    /// Whether datagrams vanish that the machine sends as one offloaded batch.
    pub drops_batches: bool,
    /// Whether the NAT lacks the rule that drops strangers' packets, and so gives them its ports.
    pub tracks_strangers: bool,
}

impl Line {
    /// The range of [`Line::mtu`]: IPv6's least, and Ethernet's.
    pub const MTUS: std::ops::RangeInclusive<usize> = 1280..=1500;

    /// Whether it has no trouble.
    pub fn is_clean(&self) -> bool {
        *self == Self::default()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Action, Plan, Scenario, example};

    #[test]
    fn cleaning_the_lines_changes_nothing_else() {
        let fault =
            |kind| format!("[[fault]]\nat_s = 10\nkind = '{kind}'\ngroup = 'home'\ncount = 3\n");
        let keys = "arrive_s = [0, 9]\nnat = 'cone'\nline = { mtu = 1492 }\n".to_string();
        let real: Scenario =
            example(&(keys + &fault("new_port") + &fault("crash"))).parse().unwrap();
        let (mut real, clean) = (Plan::draw(&real), Plan::draw(&real.on_clean_lines()));
        assert_eq!(real.steps.len(), clean.steps.len() + 3);
        real.steps.retain(|step| !matches!(step.action, Action::NewPort(_)));
        assert_eq!(real.steps, clean.steps);
        assert!(clean.peers[1].line.is_clean() && !real.peers[1].line.is_clean());
    }
}
