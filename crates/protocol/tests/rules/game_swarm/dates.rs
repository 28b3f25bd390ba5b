//! A source that is unsure of its ledger takes no later one, and must serve all the same.

use patchswarm_protocol::statements::Heard;
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::Memory;

use super::rig::{Swarm, release};
use super::{ANN, SEEDER};
use crate::rig::ORIGIN;

const DAY_MS: u64 = 24 * 3_600_000;

#[test]
fn players_take_the_blocks_of_an_unsure_source_whose_ledger_is_old() {
    for source in [ORIGIN, SEEDER] {
        let game = release(0..3);
        let mut swarm = Swarm::new(&game, 1);
        if source == SEEDER {
            swarm.start(SEEDER, Role::Seeder, &game, |_| {});
        }
        let keeper = Heard::Keeper { memory: Memory::of(&swarm.ledger), is_sure: false };
        swarm.give(source, Input::StatementsOf(game.id(), keeper));
        swarm.amend(40 * DAY_MS, |_| {});
        swarm.player(ANN, &game, &[source]);
        assert!(swarm.run_until(12, |it| it.has_saved(ANN, &game)), "from {source}");
    }
}
