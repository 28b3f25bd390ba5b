//! An expulsion holds for the game, until it lapses or the owner voids it.

use patchswarm_protocol::{Event, Role, Stored};
use patchswarm_trust::{Amnesty, Manifest, Ticket};

use super::rig::{LIVE, START_MS, Swarm, release};
use super::{ANN, BOB, CAT, EVE};
use crate::rig::{ADMISSION, Name, ORIGIN, id, identity};

const DAY_MS: u64 = 24 * 3_600_000;

/// It has a ticket for that release alone, and Ann has not fetched from anyone else yet.
fn start_polluter(swarm: &mut Swarm, name: Name, release: &Manifest) {
    swarm.start(name, Role::Player, release, |it| {
        it.ticket = Some(Ticket::issue(release, &id(name), &identity(ADMISSION)));
        (it.stored, it.selection) = (Stored::Everything, None);
    });
    swarm.polluters.insert(name);
    swarm.player(ANN, release, &[name]);
    swarm.run_until(3, |it| !it.peers[&ANN].received().is_empty());
    swarm.link(ANN, ORIGIN);
}

fn expel(swarm: &mut Swarm, name: Name, release: &Manifest) {
    swarm.stop(ANN);
    start_polluter(swarm, name, release);
    assert!(swarm.run_until(4, |it| it.peers[&ORIGIN].node.has_expelled(&id(name))));
    swarm.polluters.clear();
    swarm.run(1);
}

fn lets_in(swarm: &mut Swarm, host: Name, caller: Name) -> bool {
    swarm.link(caller, host);
    !swarm.run_until(1, |it| it.link_between(host, caller).is_none())
}

#[test]
fn a_newcomer_to_a_later_release_verifies_the_proof_and_keeps_the_culprit_out() {
    let (old, new) = (release(0..3), release(20..22));
    let mut swarm = Swarm::new(&old, 1);
    expel(&mut swarm, EVE, &old);
    swarm.promote(LIVE, &new);
    swarm.hold(ORIGIN, &new);
    swarm.player(BOB, &new, &[ORIGIN]);
    swarm.start(EVE, Role::Player, &new, |_| {});
    swarm.run(1);
    assert!(!lets_in(&mut swarm, BOB, EVE));
    assert!(swarm.run_until(2, |it| it.peers[&BOB].node.has_expelled(&id(EVE))));
}

#[test]
fn a_bad_block_convicts_though_a_promotion_drops_its_object() {
    let (old, new) = (release(0..3), release(20..22));
    let mut swarm = Swarm::new(&old, 2);
    start_polluter(&mut swarm, EVE, &old);
    swarm.promote(LIVE, &new);
    [ORIGIN, ANN].into_iter().for_each(|it| swarm.hold(it, &new));
    assert!(swarm.run_until(4, |it| it.peers[&ORIGIN].node.has_expelled(&id(EVE))));
}

#[test]
fn an_amnesty_voids_the_expulsions_in_its_span_and_no_others() {
    let game = release(0..3);
    let mut swarm = Swarm::new(&game, 3);
    swarm.player(BOB, &game, &[ORIGIN]);
    expel(&mut swarm, CAT, &game);
    swarm.amend(5, |_| {});
    swarm.publish();
    expel(&mut swarm, EVE, &game);
    let proof = swarm.peers[&ORIGIN].proofs[&id(EVE)].clone();
    let amnesty = Amnesty { from_ms: START_MS + 5, until_ms: START_MS + 10 };
    swarm.amend(5, |it| _ = it.keys_mut().amnesties.insert(amnesty));
    swarm.publish();
    swarm.run(2);

    // The thief still has the proof.
    let link = swarm.link_between(BOB, ORIGIN).unwrap();
    swarm.give(
        BOB,
        patchswarm_protocol::Input::Message(
            link,
            patchswarm_protocol::wire::Message::Proof(proof.into()),
        ),
    );
    for host in [ORIGIN, BOB] {
        assert!(lets_in(&mut swarm, host, EVE) && !lets_in(&mut swarm, host, CAT));
    }
    swarm.start(BOB, Role::Player, &game, |_| {});
    swarm.link(BOB, ORIGIN);
    swarm.run(1);
    assert!(lets_in(&mut swarm, BOB, EVE) && !lets_in(&mut swarm, BOB, CAT));
    expel(&mut swarm, EVE, &game);
}

#[test]
fn over_a_year_a_peer_keeps_only_the_last_months_culprits() {
    let game = release(0..3);
    let mut swarm = Swarm::new(&game, 4);
    swarm.player(BOB, &game, &[ORIGIN]);
    for month in 0..12 {
        swarm.amend(31 * DAY_MS, |_| {});
        swarm.publish();
        expel(&mut swarm, 100 + month, &game);
        for name in [ORIGIN, BOB] {
            let peer = &swarm.peers[&name];
            assert_eq!(peer.node.progress().expelled, u32::from(month + 1).min(3));
            assert!(peer.proofs.len() <= 3);
        }
    }
    assert_eq!(swarm.peers[&BOB].count(|it| matches!(it, Event::Pardoned { .. })), 9);
}

/// Eve's proof has just lapsed. An amnesty that did not cover it has had her listed again in between.
fn listed_again_and_lapsed() -> Swarm {
    let game = release(0..3);
    let mut swarm = Swarm::new(&game, 5);
    expel(&mut swarm, EVE, &game);
    let amnesty = Amnesty { from_ms: START_MS + DAY_MS, until_ms: START_MS + 2 * DAY_MS };
    swarm.amend(40 * DAY_MS, |it| _ = it.keys_mut().amnesties.insert(amnesty));
    swarm.publish();
    swarm.run(2);
    assert!(!lets_in(&mut swarm, ORIGIN, EVE));
    swarm.amend(60 * DAY_MS, |_| {});
    swarm.publish();
    swarm.start(EVE, Role::Player, &game, |_| {});
    swarm.run(2);
    assert!(swarm.peers[&ORIGIN].proofs.is_empty());
    swarm
}

#[test]
fn a_peer_that_sees_a_proof_lapse_lets_its_culprit_in_though_a_later_log_names_it() {
    assert!(lets_in(&mut listed_again_and_lapsed(), ORIGIN, EVE));
}

#[test]
#[should_panic(expected = "known issue: a log outlasts a proof")]
fn so_does_a_peer_that_never_had_the_proof() {
    let mut swarm = listed_again_and_lapsed();
    swarm.player(BOB, &release(0..3), &[ORIGIN]);
    swarm.run(2);
    assert!(lets_in(&mut swarm, BOB, EVE), "known issue: a log outlasts a proof");
}
