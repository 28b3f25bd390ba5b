//! Nobody is slowed for fetching only what the studio has told it to.

use patchswarm_protocol::{Event, Input, Role, Stored};
use patchswarm_trust::{ChannelState, Manifest, Terms};

use super::rig::{LIVE, Swarm, release};
use super::{ANN, SEEDER};
use crate::paced::BLOCK_COST;
use crate::rig::{BLOCK_LEN, INTERVAL, Name, ORIGIN, PUBLISHER, identity};

/// Its origin counts blocks as if they had their real size, so the least allowance is two objects.
fn swarm(first: &Manifest) -> Swarm {
    let mut swarm = Swarm::new(first, 1);
    swarm.start(ORIGIN, Role::Origin, first, |it| {
        (it.block_cost, it.stored) = (BLOCK_COST, Stored::Everything);
    });
    swarm
}

fn is_slowed(swarm: &Swarm, name: Name) -> bool {
    swarm.peers[&name].count(|it| matches!(it, Event::Slowed)) > 0
}

/// A player has a rollout's release, which shares nothing with the live one, when `end` sends it back.
fn is_slowed_on_the_way_back(end: impl FnOnce(&mut Swarm, &Manifest, &Manifest)) -> bool {
    let (live, next) = (release(0..4), release(20..24));
    let mut swarm = swarm(&live);
    let rollout = ChannelState {
        live: Some(live.id()),
        next: Some(next.id()),
        percent: 50,
        promoted_ms: swarm.ledger.signed_ms() + 1,
        ..Default::default()
    };
    swarm.amend(1, |it| it.set_channel(LIVE, rollout));
    swarm.hold_as(ORIGIN, &next, |it| it.leads = false);
    swarm.publish();
    swarm.player(ANN, &next, &[ORIGIN]);
    swarm.give(ANN, Input::AwaitSuccessor(INTERVAL * 9));
    assert!(swarm.run_until(20, |it| it.has_saved(ANN, &next)) && !is_slowed(&swarm, ANN));
    end(&mut swarm, &live, &next);
    swarm.run(1);
    swarm.hold(ANN, &live);
    assert!(swarm.run_until(60, |it| it.has_saved(ANN, &live)));
    is_slowed(&swarm, ANN)
}

#[test]
#[should_panic(expected = "known issue: a withdrawal began no new allowance")]
fn the_players_of_a_withdrawn_rollout_go_back_at_full_speed() {
    assert!(!is_slowed_on_the_way_back(|swarm, live, _| {
        swarm.promote(LIVE, live);
        swarm.publish();
    }));
    let is_slowed = is_slowed_on_the_way_back(|swarm, _, next| swarm.withdraw(next, "crashes"));
    assert!(!is_slowed, "known issue: a withdrawal began no new allowance");
}

/// A new seeder fetches three releases that share nothing.
fn is_a_new_seeder_slowed(open: bool) -> bool {
    let releases = [0..4, 10..14, 20..24].map(release).map(|closed| {
        let (objects, terms) = (Vec::from_iter(closed.objects()), closed.terms().clone());
        let (terms, key) = (Terms { open, ..terms }, identity(PUBLISHER));
        Manifest::sign_objects(&objects, b"", [0; 16], BLOCK_LEN, terms, &key).unwrap()
    });
    let mut swarm = swarm(&releases[0]);
    for it in &releases[1..] {
        swarm.promote(LIVE, it);
        swarm.hold(ORIGIN, it);
    }
    swarm.publish();
    swarm.start(SEEDER, Role::Seeder, &releases[0], |it| it.stored = Stored::Nothing);
    releases[1..].iter().for_each(|it| swarm.hold(SEEDER, it));
    swarm.link(SEEDER, ORIGIN);
    let objects = || releases.iter().flat_map(Manifest::objects);
    assert!(swarm.run_until(99, |it| objects().all(|object| it.peers[&SEEDER].has(object))));
    is_slowed(&swarm, SEEDER)
}

#[test]
#[should_panic(expected = "known issue: an open game's seeder had a player's allowance")]
fn a_new_seeder_of_an_open_game_fetches_all_its_releases_at_full_speed() {
    assert!(!is_a_new_seeder_slowed(false));
    assert!(
        !is_a_new_seeder_slowed(true),
        "known issue: an open game's seeder had a player's allowance"
    );
}
