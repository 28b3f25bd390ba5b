//! Whatever releases come and go, and in whatever order peers hear of them, every player ends with the live one.

use patchswarm_protocol::{Input, Role};
use patchswarm_trust::Manifest;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::SEEDER;
use super::rig::{LIVE, Swarm, release};
use crate::rig::{INTERVAL, Name, ORIGIN};

const PLAYERS: [Name; 3] = [20, 21, 22];

fn another_release(swarm: &mut Swarm) -> Manifest {
    let mut contents = Vec::from_iter(0..9);
    contents.shuffle(&mut swarm.rng);
    release(contents.into_iter().take(swarm.rng.random_range(2..6)))
}

fn relink(swarm: &mut Swarm) {
    let pairs = [(SEEDER, ORIGIN), (20, SEEDER), (21, SEEDER), (21, 20), (22, 20), (22, 21)];
    for (caller, callee) in pairs {
        if swarm.link_between(caller, callee).is_none() {
            swarm.link(caller, callee);
        }
    }
}

fn play(seed: u64) {
    let mut releases = vec![release(0..5)];
    let mut swarm = Swarm::new(&releases[0], seed);
    swarm.start(SEEDER, Role::Seeder, &releases[0], |_| {});
    for name in PLAYERS {
        swarm.player(name, &releases[0], &[]);
        swarm.give(name, Input::AwaitSuccessor(INTERVAL * 999));
    }
    for _ in 0..12 {
        relink(&mut swarm);
        let steps = std::cell::Cell::new(swarm.rng.random_range(0..150));
        swarm.run_until(2, |_| steps.replace(steps.get() - 1) == 0);
        let name = *[SEEDER, 20, 21, 22].choose(&mut swarm.rng).unwrap();
        let any = releases.choose(&mut swarm.rng).unwrap().clone();
        match swarm.rng.random_range(0..8) {
            0 | 1 => {
                releases.push(another_release(&mut swarm));
                swarm.promote(LIVE, releases.last().unwrap());
                swarm.hold(ORIGIN, releases.last().unwrap());
            }
            2 if any.id() != releases[0].id() && name != SEEDER => swarm.withdraw(&any, "crashes"),
            3 if any.id() != releases[0].id() => swarm.give(name, Input::LetGo(any.id())),
            4 => swarm.hold_as(name, &any, |it| it.leads = false),
            5 => swarm.hold_as(name, &any, |it| {
                it.selection.iter_mut().for_each(|it| it.generations.retain(|it| it % 2 == 0))
            }),
            _ => swarm.hold(name, &any),
        }
    }
    let last = release((0..9).rev());
    swarm.promote(LIVE, &last);
    [ORIGIN, SEEDER].into_iter().chain(PLAYERS).for_each(|it| swarm.hold(it, &last));
    relink(&mut swarm);
    let is_done = swarm.run_until(20, |it| PLAYERS.iter().all(|&name| it.has_saved(name, &last)));
    assert!(is_done, "seed {seed}: {:?}", PLAYERS.map(|it| swarm.peers[&it].node.progress()));
}

#[test]
fn every_player_ends_with_the_live_release() {
    (0..12).for_each(play);
}
