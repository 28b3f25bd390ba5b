//! A neighbour with a ticket for the live channel lies about its releases, misnames objects and mutates its frames.

use patchswarm_protocol::wire::{Listed, Message};
use patchswarm_protocol::{Event, Role};
use patchswarm_trust::{Manifest, Ticket};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::rig::{LIVE, Lie, Swarm, object_of, release, ticket};
use super::{ANN, BOB, EVE};
use crate::rig::{ADMISSION, ORIGIN, id, identity, rng};

const SECRET: u8 = 20;

fn lie(releases: Vec<Manifest>, seed: u64) -> Lie {
    let mut rng = rng(seed);
    let others = Ticket::issue(&releases[1], &id(ANN), &identity(ADMISSION)).naming(&releases[1]);
    let tickets = [None, None, Some(others), Some(ticket(EVE, Role::Seeder, &[LIVE]))];
    let rarity = 12 << (seed % 4);
    Box::new(move |mut message| {
        let list = Vec::from_iter((0..rng.random_range(0..5)).map(|_| Listed {
            tag: releases.choose(&mut rng).unwrap().id().tag(),
            slot: *[0, 0, 1, 1, 2, 3, 4095].choose(&mut rng).unwrap(),
            is_traded: rng.random_ratio(3, 4),
            ticket: tickets.choose(&mut rng).unwrap().clone(),
        }));
        match (rng.random_range(0..rarity), &mut message) {
            (0..4, Message::Hello(hello)) => hello.releases = list,
            (0, _) => {
                return vec![Message::Releases { releases: list, payload: rng.random() }, message];
            }
            (1, _) => return vec![Message::HaveAll, message],
            (2 | 3, _) => {
                let (slot, shift) = (rng.random_range(0..4), rng.random_range(0..7));
                message.rename(|it| Some(slot << 20 | ((it + shift) % 7)));
            }
            (4, _) => {
                let mut frame = message.encode().to_vec();
                let at = rng.random_range(0..frame.len().min(200));
                frame[at] ^= 1 << rng.random_range(0..8);
                return Vec::from_iter(Message::decode(message.lane(), &frame));
            }
            _ => {}
        }
        vec![message]
    })
}

fn play(seed: u64) {
    let releases = [release(0..5), release([SECRET, 0, 1]), release([5, 4, 0]), release([6, 5, 1])];
    let [first, beta, fixes @ ..] = &releases;
    let mut swarm = Swarm::new(first, seed);
    swarm.promote("beta.channel", beta);
    swarm.hold(ORIGIN, beta);
    swarm.player(ANN, first, &[ORIGIN]);
    swarm.player(BOB, beta, &[ORIGIN]);
    swarm.guilty.insert(id(EVE));
    swarm.liar = Some((EVE, lie(releases.to_vec(), seed)));
    swarm
        .start(EVE, Role::Player, first, |it| it.ticket = Some(ticket(EVE, Role::Player, &[LIVE])));
    swarm.hold(EVE, beta);
    for live in [first].into_iter().chain(fixes) {
        swarm.promote(LIVE, live);
        [ORIGIN, ANN, EVE].into_iter().for_each(|it| swarm.hold(it, live));
        swarm.hold_as(BOB, live, |it| it.leads = false);
        for _ in 0..3 {
            let unlinked = |&it: &_| swarm.link_between(EVE, it).is_none();
            let unlinked = Vec::from_iter([ORIGIN, ANN, BOB].into_iter().filter(unlinked));
            unlinked.into_iter().for_each(|it| swarm.link(EVE, it));
            swarm.run(1);
        }
    }
    let is_done = |it: &Swarm| it.has_saved(ANN, &fixes[1]) && it.has_saved(BOB, beta);
    assert!(swarm.run_until(20, is_done), "seed {seed}");
    for peer in [ORIGIN, BOB].map(|it| &swarm.peers[&it]) {
        let is_secret = |number| peer.node.manifest().object(number) == Some(object_of(SECRET));
        let leaks = peer.count(|it| {
            matches!(it, Event::Send { to, blocks, .. }
                if *to == id(EVE) && blocks.iter().any(|it| is_secret(it.generation)))
        });
        assert_eq!(leaks, 0, "seed {seed}");
    }
}

#[test]
fn no_lie_about_releases_harms_a_peer_or_opens_a_beta() {
    (0..8).for_each(play);
}
