//! Nobody far is asked while a near source keeps the pace or fills the downlink, and everybody once it does not.

use std::time::Duration;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Goal, Input};

use crate::paced::{Holder, millis, player, run, seconds};
use crate::rig::{Name, Rig, id};

const NEAR_SEEDER: Name = 100;
const NEAR_PLAYER: Name = 101;
const FAR_SEEDERS: [Name; 2] = [200, 201];

/// A player with two fast seeders across an ocean, and a slow player and a seeder in its own region.
struct Scene {
    rig: Rig,
    /// The near seeder is first.
    holders: Vec<Holder>,
}

impl Scene {
    fn new(near_block_time: Duration, deadline: Option<Duration>) -> Self {
        let mut rig = player(100, true);
        rig.give(Input::Goal(Goal { deadline, least_rate: None }));
        let far = FAR_SEEDERS.map(|name| (name, millis(10), 150));
        let near = [(NEAR_SEEDER, near_block_time, 20), (NEAR_PLAYER, millis(200), 20)];
        let link = |(name, block_time, round_trip_ms)| {
            rig.connect(name, true);
            rig.give(Input::RoundTrip(rig.link_to(name).unwrap(), millis(round_trip_ms)));
            let hello = rig.hello(Some(rig.launch.ticket(name)), name != NEAR_PLAYER);
            rig.say(name, Message::Hello(hello));
            Holder::linked(&mut rig, name, block_time)
        };
        let holders = near.into_iter().chain(far).map(link).collect();
        Self { rig, holders }
    }

    /// Returns the blocks that came from afar in that time.
    fn run(&mut self, span: Duration, is_full: bool) -> usize {
        self.rig.events.clear();
        run(&mut self.rig, span, |rig| {
            is_full.then(|| rig.give(Input::DownlinkFull));
            self.holders.iter_mut().for_each(|holder| holder.step(rig));
        });
        let is_far = |it: &&Event| matches!(it, Event::Recv { from, .. } if FAR_SEEDERS.map(id).contains(from));
        self.rig.events.iter().filter(is_far).count()
    }
}

#[test]
fn a_near_seeder_that_keeps_the_pace_leaves_nothing_to_far_ones() {
    let mut scene = Scene::new(millis(10), Some(seconds(60)));
    scene.run(seconds(2), false);
    assert_eq!(scene.run(seconds(50), false), 0);
}

#[test]
fn far_seeders_keep_the_pace_when_the_near_one_is_slow_or_stops() {
    for block_time in [millis(100), seconds(1000)] {
        let mut scene = Scene::new(millis(10), Some(seconds(60)));
        scene.run(seconds(20), false);
        scene.holders[0].block_time = block_time;
        assert!(scene.run(seconds(40), false) > 1000 && scene.rig.saving, "{block_time:?}");
    }
}

#[test]
fn a_downlink_that_the_region_fills_turns_to_far_seeders_as_soon_as_it_has_room() {
    let mut scene = Scene::new(millis(20), None);
    scene.holders[2..].iter_mut().for_each(|far| far.block_time = millis(300));
    scene.run(seconds(16), true);
    assert_eq!(scene.run(seconds(15), true), 0);

    scene.holders[0].block_time = millis(40);
    scene.holders[2..].iter_mut().for_each(|far| far.block_time = millis(10));
    assert!(scene.run(seconds(2), false) > 20);
}

#[test]
fn a_near_seeder_that_makes_a_trickle_seem_to_fill_the_downlink_holds_nobody_for_long() {
    let mut scene = Scene::new(millis(100), None);
    // The far ones have nothing at first, so the trickle is all that the downlink has carried.
    scene.holders[2..].iter_mut().for_each(|far| far.block_time = seconds(1));
    scene.run(seconds(5), true);
    scene.holders[2..].iter_mut().for_each(|far| far.block_time = millis(10));
    scene.run(seconds(40), true);
    assert!(scene.rig.saving);
}
