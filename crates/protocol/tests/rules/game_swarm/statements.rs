//! Withdrawals and confirmations go by release.

use patchswarm_protocol::statements::{Act, Heard, Order};
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Input, Role};
use patchswarm_trust::{ChannelState, Manifest, ReleaseEntry, Statement};

use super::rig::{LIVE, Swarm, object_of, release, ticket};
use super::trade::links_lost;
use super::{ANN, BOB, SEEDER};
use crate::rig::{INTERVAL, Name, ORIGIN, PUBLISHER, id, identity};

fn is_confirmed(swarm: &mut Swarm, name: Name, release: &Manifest) -> bool {
    swarm.peers.get_mut(&name).unwrap().orders.clear();
    swarm.give(name, Input::StatementsOf(release.id(), Heard::Question(Act::Commit)));
    let is_yes = |(of, order): &(_, Order)| {
        *of == release.id() && matches!(order, Order::Cleared(it) if it.is_confirmed())
    };
    swarm.run_until(4, |it| it.peers[&name].orders.iter().any(is_yes))
}

#[test]
fn a_stamp_confirms_each_release_that_its_origin_holds_and_no_other() {
    let (old, new) = (release(0..2), release([20, 0]));
    let mut swarm = Swarm::new(&old, 1);
    swarm.player(ANN, &old, &[ORIGIN]);
    swarm.player(BOB, &old, &[ANN]);
    swarm.run(3);
    swarm.hold(BOB, &new);
    assert!(!is_confirmed(&mut swarm, BOB, &new));
    swarm.hold_as(ORIGIN, &new, |it| it.leads = false);
    assert!(is_confirmed(&mut swarm, BOB, &new) && is_confirmed(&mut swarm, ANN, &old));
}

#[test]
fn a_rollback_keeps_the_links_and_the_shared_objects_and_stops_the_rest() {
    let (good, bad) = (release(0..4), release((20..40).chain(0..3)));
    let mut swarm = Swarm::new(&good, 2);
    swarm.promote(LIVE, &bad);
    swarm.hold(ORIGIN, &bad);
    swarm.player(ANN, &bad, &[ORIGIN]);
    swarm.give(ANN, Input::AwaitSuccessor(INTERVAL * 9));
    swarm.run(2);
    swarm.withdraw(&bad, "crashes");
    swarm.run(1);
    let before = swarm.peers[&ANN].received().len();
    swarm.run(2);
    let ann = &swarm.peers[&ANN];
    assert_eq!((ann.received().len(), ann.saves), (before, 0));
    assert_eq!(ann.count(|it| *it == Event::ReleaseWithdrawn { release: bad.id() }), 1);

    swarm.promote(LIVE, &good);
    swarm.publish();
    swarm.hold(ANN, &good);
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &good)));
    assert!(is_confirmed(&mut swarm, ANN, &good) && !is_confirmed(&mut swarm, ANN, &bad));
    let received = swarm.peers[&ANN].received();
    assert!((0..4).all(|it| received.iter().filter(|&&one| one == object_of(it)).count() < 34));
    assert_eq!(links_lost(&swarm, ANN), 0);
}

#[test]
fn a_newcomer_from_a_stale_cache_hears_of_the_rollback_and_keeps_its_link() {
    let (good, bad) = (release(0..3), release([20, 0]));
    let mut swarm = Swarm::new(&good, 2);
    swarm.promote(LIVE, &bad);
    swarm.hold(ORIGIN, &bad);
    swarm.start(ANN, Role::Player, &bad, |it| it.ticket = Some(ticket(ANN, Role::Player, &[LIVE])));
    swarm.give(ANN, Input::AwaitSuccessor(INTERVAL * 9));
    swarm.promote(LIVE, &good);
    swarm.withdraw(&bad, "crashes");
    swarm.link(ANN, ORIGIN);
    swarm.run(2);
    assert_eq!(swarm.peers[&ANN].count(|it| matches!(it, Event::ReleaseWithdrawn { .. })), 1);
    assert_eq!(swarm.peers[&ANN].received(), []);
    swarm.hold(ANN, &good);
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &good)));
    assert_eq!(links_lost(&swarm, ANN), 0);
}

/// A live player comes by a stale ledger for a release that has left `live`, and that these channels still serve.
fn is_turned_away_beside(channels: &[&str]) -> bool {
    let (old, new) = (release(0..2), release(1..3));
    let mut swarm = Swarm::new(&old, 2);
    swarm.start(ANN, Role::Player, &old, |it| it.ticket = Some(ticket(ANN, Role::Player, &[LIVE])));
    let entry = ReleaseEntry::new("1".into(), 1, id(PUBLISHER), swarm.ledger.signed_ms());
    swarm.amend(1, |draft| {
        let serving = |it: &Manifest| ChannelState { live: Some(it.id()), ..Default::default() };
        draft.set_release(old.id(), entry);
        draft.set_channel(LIVE, serving(&new));
        channels.iter().for_each(|name| draft.set_channel(name, serving(&old)));
    });
    swarm.hold(ORIGIN, &new);
    swarm.publish();
    swarm.link(ANN, ORIGIN);
    swarm.run(2);
    swarm.link_between(ANN, ORIGIN).is_none()
}

#[test]
#[should_panic(expected = "known issue: a release that stayed on beta shut a live player out")]
fn a_live_player_with_a_stale_ledger_is_let_in_though_a_beta_still_serves_its_release() {
    assert!(!is_turned_away_beside(&[]));
    let is_turned_away = is_turned_away_beside(&["beta.channel"]);
    assert!(!is_turned_away, "known issue: a release that stayed on beta shut a live player out");
}

#[test]
fn an_origin_turns_no_ticket_away_while_its_keeper_syncs_the_promotion() {
    let (old, new) = (release(0..2), release(1..3));
    let mut swarm = Swarm::new(&old, 2);
    let memory = patchswarm_trust::Memory::of(&swarm.ledger);
    swarm.publish();
    swarm.promote(LIVE, &new);
    swarm.hold(ORIGIN, &new);
    swarm.give(ORIGIN, Input::StatementsOf(new.id(), Heard::Keeper { memory, is_sure: false }));
    swarm.start(ANN, Role::Player, &new, |it| it.ticket = Some(ticket(ANN, Role::Player, &[LIVE])));
    swarm.link(ANN, ORIGIN);
    swarm.run_until(1, |it| it.link_between(ANN, ORIGIN).is_none());
    assert_eq!(swarm.peers[&ANN].count(|it| matches!(it, Event::TurnedAway { .. })), 0);
    swarm.publish();
    swarm.link(ANN, ORIGIN);
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &new)));
}

#[test]
fn a_node_stops_once_all_is_withdrawn_and_no_successor_has_come() {
    let game = release(0..9);
    let mut swarm = Swarm::new(&game, 3);
    swarm.player(ANN, &game, &[ORIGIN]);
    swarm.give(ANN, Input::AwaitSuccessor(INTERVAL * 3));
    swarm.run(1);
    swarm.withdraw(&game, "crashes");
    assert!(!swarm.run_until(2, |it| it.peers[&ANN].node.is_withdrawn()));
    assert!(swarm.run_until(2, |it| it.peers[&ANN].node.is_withdrawn()));
    assert!(!swarm.peers[&ANN].node.can_hold(&release(0..2)));
}

#[test]
fn a_withdrawal_that_no_ledger_has_reaches_whoever_comes_to_hold_its_release() {
    // The longer reason leaves no room for the tag that names the release.
    for reason in ["crashes".into(), "r".repeat(500)] {
        let (old, new) = (release(0..2), release([20, 0]));
        let mut swarm = Swarm::new(&old, 4);
        swarm.start(SEEDER, Role::Seeder, &old, |_| {});
        swarm.hold_as(SEEDER, &new, |it| it.leads = false);
        swarm.link(SEEDER, ORIGIN);
        swarm.player(ANN, &old, &[SEEDER]);
        swarm.run(1);
        let withdrawal = Statement::withdrawal(new.id(), &identity(PUBLISHER), &reason).unwrap();
        let link = swarm.link_between(SEEDER, ORIGIN).unwrap();
        swarm.give(SEEDER, Input::Message(link, Message::Statement(withdrawal.into())));
        swarm.run(1);
        swarm.hold_as(ANN, &new, |it| it.leads = false);
        swarm.run(1);
        assert_eq!(
            swarm.peers[&ANN].count(|it| *it == Event::ReleaseWithdrawn { release: new.id() }),
            1
        );
        assert!(swarm.run_until(5, |it| it.has_saved(ANN, &old)));
    }
}
