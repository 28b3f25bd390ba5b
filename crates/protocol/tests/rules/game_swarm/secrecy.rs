//! A shared link gives nothing of a release that the neighbour's ticket does not cover.

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::{Audit, Scope, Ticket};

use super::rig::{LIVE, Swarm, object_of, release, ticket};
use super::trade::links_lost;
use super::{ANN, EVE};
use crate::rig::{ADMISSION, ORIGIN, id, identity};

const BETA: &str = "beta.channel";

#[test]
fn a_beta_reaches_no_live_ticket_until_it_goes_live() {
    let (live, beta) = (release(0..2), release([20, 0]));
    let mut swarm = Swarm::new(&live, 1);
    swarm.promote(BETA, &beta);
    swarm.hold(ORIGIN, &beta);
    swarm
        .start(EVE, Role::Player, &live, |it| it.ticket = Some(ticket(EVE, Role::Player, &[LIVE])));
    swarm.hold_as(EVE, &beta, |it| (it.leads, it.selection) = (false, None));
    swarm.link(EVE, ORIGIN);
    assert!(swarm.run_until(9, |it| it.has_saved(EVE, &live)));

    // The origin has the beta in its second slot.
    let (link, generation) = (swarm.link_between(ORIGIN, EVE).unwrap(), 1 << 20);
    let key = swarm.peers[&EVE]
        .heard
        .iter()
        .rev()
        .find_map(|it| if let Message::Key(it) = it { Some(it.clone()) } else { None })
        .unwrap();
    let (coefficients, scope) = ([Coefficients::unit(0); 2], Scope::Chunk(0, vec![[0; 4]]));
    let audit = Audit { generation, coefficients, salt: [0; 8], scope }.into();
    swarm
        .peers
        .get_mut(&EVE)
        .unwrap()
        .heard
        .retain(|it| matches!(it, Message::Have(_) | Message::Unsent(..)));
    for message in [
        Message::Request(Request { generation, blocks: 32, gaps: Vec::new() }),
        Message::GetPages { chain: key.chain, index: key.index, generations: vec![generation] },
        Message::Audit { audit, hops_left: 0 },
    ] {
        swarm.give(ORIGIN, Input::Message(link, message));
    }
    swarm.run(2);
    let secret = swarm.peers[&EVE].node.catalogue().number(beta.id(), 0).unwrap();
    for mut message in swarm.peers[&EVE].heard.clone() {
        let shown = format!("{message:?}");
        message.rename(|it| (it != secret).then_some(it).or_else(|| panic!("{shown} was sent")));
    }

    swarm.promote(LIVE, &beta);
    swarm.publish();
    swarm.hold(EVE, &beta);
    assert!(swarm.run_until(5, |it| it.has_saved(EVE, &beta)));
    assert_eq!(links_lost(&swarm, EVE), 0);
}

#[test]
fn an_origin_introduces_the_players_of_one_channel_whichever_release_they_came_for() {
    let (old, new, beta) = (release(0..2), release([20, 0]), release([21, 0]));
    let mut swarm = Swarm::new(&old, 3);
    swarm.promote(BETA, &beta);
    swarm.hold(ORIGIN, &beta);
    let early = Vec::from_iter(20..26);
    early.iter().for_each(|&it| swarm.player(it, &old, &[ORIGIN]));
    swarm.player(EVE, &beta, &[ORIGIN]);
    swarm.run(1);
    swarm.promote(LIVE, &new);
    swarm.hold(ORIGIN, &new);
    swarm.start(ANN, Role::Player, &new, |it| {
        it.selection.as_mut().unwrap().payload = 2.try_into().unwrap()
    });
    swarm.link(ANN, ORIGIN);
    swarm.run(1);
    let named = |name| {
        swarm.peers[&ANN]
            .heard
            .iter()
            .any(|it| matches!(it, Message::Peers(all) if all.iter().any(|it| it.peer == id(name))))
    };
    assert!(early.into_iter().all(named) && !named(EVE));
}

#[test]
fn a_ticket_for_one_release_admits_to_that_alone_and_another_can_follow_on_the_same_link() {
    let (old, new) = (release(0..2), release([20, 0]));
    let for_one = |release| Some(Ticket::issue(release, &id(ANN), &identity(ADMISSION)));
    let mut swarm = Swarm::new(&old, 2);
    swarm.hold(ORIGIN, &new);
    swarm.start(ANN, Role::Player, &old, |it| it.ticket = for_one(&old));
    swarm.hold_as(ANN, &new, |it| (it.leads, it.selection) = (false, None));
    swarm.link(ANN, ORIGIN);
    swarm.run(3);
    swarm.hold(ANN, &new);
    swarm.run(2);
    assert!(!swarm.peers[&ANN].received().contains(&object_of(20)));
    swarm.hold_as(ANN, &new, |it| it.ticket = for_one(&new));
    assert!(swarm.run_until(5, |it| it.has_saved(ANN, &new)));
    assert_eq!(links_lost(&swarm, ANN), 0);
}
