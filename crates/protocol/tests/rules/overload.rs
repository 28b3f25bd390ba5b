//! A peer whose timers keep coming late moves its blocks in few, whole batches.

use std::ops::Range;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request, Status};
use patchswarm_protocol::{Input, Machine, Role};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig};
use crate::{HONEST, TAKER, keyed_player};

const HOLDERS: Range<Name> = 100..112;
const LATE: Duration = Duration::from_millis(150);

impl Rig {
    /// Each of so many ticks comes late, while all neighbours show that they are alive.
    fn starve(&mut self, ticks: u32) {
        self.starve_by(LATE, ticks);
    }

    fn starve_by(&mut self, late: Duration, ticks: u32) {
        for _ in 0..ticks {
            self.pause(self.node.wake_at() - self.now.monotonic + late);
            self.give(Input::Woke);
            self.wait(Duration::from_micros(1));
        }
    }

    /// These neighbours link, and say that they serve the whole patch.
    fn meet_holders(&mut self, names: Range<Name>) {
        for name in names {
            self.link_holder(name);
            self.say(name, Message::Status(Status { serving: true, ..self.plain_status() }));
        }
    }

    /// How many blocks each has been asked for since the last call, leaving out those that were asked for none.
    fn asked_of(&mut self, names: Range<Name>) -> Vec<u8> {
        let blocks = names.map(|name| self.requests(name).iter().map(|it| it.blocks).sum());
        blocks.filter(|&it| it > 0).collect()
    }
}

fn overloaded_player() -> Rig {
    let mut rig = keyed_player(16);
    rig.starve(8);
    rig
}

#[test]
fn an_overloaded_player_asks_two_players_for_whole_batches_one_after_the_other_and_the_origin_besides()
 {
    let mut rig = overloaded_player();
    rig.meet_holders(HOLDERS);
    assert_eq!(rig.asked_of(HOLDERS), [8]);
    rig.starve(8);
    assert_eq!(rig.asked_of(HOLDERS), [8]);

    rig.say(ORIGIN, Message::HaveAll);
    let status = Status { serving: true, distance: Some(0), ..rig.plain_status() };
    rig.say(ORIGIN, Message::Status(status));
    assert_eq!(rig.asked_of(ORIGIN..ORIGIN + 1), [8]);
}

#[test]
fn one_long_pause_is_no_overload() {
    let mut rig = keyed_player(16);
    rig.pause(INTERVAL);
    rig.give(Input::Woke);
    rig.meet_holders(HOLDERS);
    assert_eq!(rig.asked_of(HOLDERS).len(), HOLDERS.len());
}

#[test]
fn senders_that_bring_nothing_soon_lose_their_places() {
    let mut rig = overloaded_player();
    rig.meet_holders(HOLDERS);
    let until = rig.now.monotonic + Duration::from_secs(4);
    while rig.now.monotonic < until {
        rig.starve(1);
    }
    assert_eq!(rig.asked_of(HOLDERS).len(), 4);
}

#[test]
fn a_player_that_has_time_again_asks_everyone() {
    let mut rig = overloaded_player();
    for _ in 0..10 {
        rig.key_round(ORIGIN);
        rig.wait(INTERVAL);
    }
    rig.meet_holders(HOLDERS);
    assert_eq!(rig.asked_of(HOLDERS).len(), HOLDERS.len());
}

#[test]
fn an_overloaded_seeder_mixes_a_strangers_batch_in_one_reading() {
    let first_mix = |late_ticks| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
        rig.link(ORIGIN);
        rig.key_round(ORIGIN);
        rig.link(TAKER);
        rig.starve(late_ticks);
        rig.say(TAKER, Message::Request(Request { generation: 0, blocks: 8, gaps: Vec::new() }));
        rig.take(TAKER, |it| matches!(it, Message::Block(_)).then_some(())).len()
    };
    assert_eq!([0, 4].map(first_mix), [2, 8]);
}

#[test]
fn an_overloaded_player_announces_blocks_only_with_its_status() {
    let mut rig = keyed_player(16);
    rig.link(TAKER);
    rig.link_holder(HONEST);
    rig.starve(4);
    let mut announcements = 0;
    for _ in 0..4 {
        assert!(rig.upload(HONEST, 8, Flaw::None) > 0);
        rig.sent.retain(|(to, _)| *to != TAKER);
        rig.key_round(ORIGIN);
        rig.starve(4);
        let is_have = |it: &Message| match it {
            Message::Have(_) => Some(true),
            Message::Status(_) => Some(false),
            _ => None,
        };
        let said = rig.take(TAKER, is_have);
        assert!(
            said.chunk_by(|&a, _| a).all(|it| matches!(it, [true, false] | [false])),
            "{said:?}"
        );
        announcements += said.iter().filter(|&&it| it).count();
    }
    assert!(announcements >= 3, "{announcements}");
}

/// What a player sends in the `span` after its last key, if each tick is so `late`.
fn sent_without_keys(late: Duration, span: Duration) -> Vec<(Name, Message)> {
    let mut rig = keyed_player(16);
    [HONEST, TAKER].into_iter().for_each(|name| rig.link_holder(name));
    rig.starve_by(late, 12);
    let key = rig.disclose();
    rig.say(ORIGIN, key);
    assert!(rig.upload(HONEST, 8, Flaw::None) > 0);
    rig.sent.clear();
    let until = rig.now.monotonic + span;
    while rig.now.monotonic < until {
        rig.starve_by(late, 1);
    }
    rig.sent
}

#[test]
fn an_overloaded_player_waits_longer_before_it_audits_or_seals_again() {
    let count = |late_ms, intervals| {
        let sent = sent_without_keys(Duration::from_millis(late_ms), INTERVAL * intervals);
        let count = |is: fn(&Message) -> bool| sent.iter().filter(|it| is(&it.1)).count();
        (
            count(|it| matches!(it, Message::Audit { .. })),
            count(|it| matches!(it, Message::Seal(_))),
        )
    };
    let [usual, overloaded, later] = [count(0, 2), count(500, 2), count(500, 5)];
    assert!(usual.0 > 0 && overloaded.0 == 0 && later.0 > 0, "{usual:?} {overloaded:?} {later:?}");
    assert!(later.1 <= 5, "{later:?}");
}
