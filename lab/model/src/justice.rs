//! The attackers, and which of them have been shut out.

use patchswarm_scenario::{AttackKind, Plan, seconds};

use crate::peer::Id;
use crate::physics::{Physics, WORD_OF_CULPRIT};

pub(crate) struct Justice {
    pub(crate) attackers: Vec<Attacker>,
    pub(crate) shut_out: Vec<bool>,
    /// For each injector, the time from its first bad block until the last peer shut it out.
    pub(crate) shut_out_after: Vec<f32>,
    pub(crate) most_at_once: usize,
}

pub(crate) struct Attacker {
    pub(crate) id: Id,
    pub(crate) kind: AttackKind,
    pub(crate) turns_at: f32,
    /// When an honest peer first had a bad block of its, and who that was.
    pub(crate) injected: Option<(f32, Id)>,
    pub(crate) shut_out_at: Option<f32>,
}

impl Justice {
    pub(crate) fn new(plan: &Plan) -> Self {
        let attacker = |(id, peer): (Id, &patchswarm_scenario::Peer)| {
            let attack = peer.attack?;
            let turns_at = seconds(attack.from_us.max(peer.arrive_us)) as f32;
            Some(Attacker { id, kind: attack.kind, turns_at, injected: None, shut_out_at: None })
        };
        Self {
            attackers: (0..).zip(&plan.peers).filter_map(attacker).collect(),
            shut_out: vec![false; plan.peers.len()],
            shut_out_after: Vec::new(),
            most_at_once: 0,
        }
    }

    pub(crate) fn is_shut_out(&self, peer: Id) -> bool {
        self.shut_out[peer as usize]
    }

    /// Every peer hears of every culprit so far.
    pub(crate) fn proof_blocks(&self, physics: &Physics) -> f32 {
        physics.in_blocks(self.shut_out_after.len() as f32 * WORD_OF_CULPRIT)
    }
}
