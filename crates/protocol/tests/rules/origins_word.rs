//! An origin's fresh answer tells of the player's channel, can say no, and beats every file.

use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::statements::{Act, Answer, Heard, Order, Why};
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Channel, ChannelGrant, GrantMark, Word};

use crate::HONEST;
use crate::channels::{HOUR_MS, OTHER, channel, following, serving};
use crate::publishers_word::{A_ROUND, BOTH, file};
use crate::rig::{ORIGIN, PUBLISHER, Rig, identity};

impl Rig {
    /// For two rounds the origin says yes under `its` channel, while the web gives the one that is `held`.
    fn hear_yes_under(&mut self, its: &Channel, held: &Channel) {
        let word = Word { speaks_for: BOTH, is_replaced: false, grants: vec![GrantMark::of(its)] };
        self.hear_word(&word, held);
    }

    fn hear_word(&mut self, word: &Word, held: &Channel) {
        for _ in 0..A_ROUND.as_millis() / 100 * 2 {
            self.stamps_with(ORIGIN, word).into_iter().for_each(|it| self.say(ORIGIN, it));
            self.drive(Duration::from_millis(100), serving(file(held.to_bytes())));
        }
    }

    fn is_superseded(&self) -> bool {
        self.orders.iter().any(|it| matches!(it, Order::Superseded(_)))
    }
}

#[test]
fn a_stamp_under_an_unknown_grant_is_no_yes_until_that_grant_has_come() {
    for act in [Act::Commit, Act::Keep] {
        for (serial, is_later) in [(4, false), (6, true)] {
            let (mut rig, held) = following(Role::Player, HOUR_MS);
            let its = channel(serial, &[OTHER, held.live().patch], u64::MAX);
            rig.link(ORIGIN);
            rig.question(act);
            rig.hear_yes_under(&its, &held);
            assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::StaleChannel)));
            rig.say(ORIGIN, Message::channel(&its, &[]));
            rig.hear_yes_under(&its, &held);
            assert_eq!(rig.is_superseded(), is_later);
            assert_eq!(rig.cleared(), (!is_later).then_some(true));
        }
    }
}

#[test]
fn a_channel_that_cannot_be_read_holds_a_commit_up_unless_an_origin_follows_it() {
    for is_followed in [false, true] {
        let (mut rig, held) = following(Role::Player, HOUR_MS);
        let grants = Vec::from_iter(is_followed.then(|| GrantMark::of(&held)));
        rig.link(ORIGIN);
        rig.question(Act::Commit);
        let word = Word { speaks_for: BOTH, is_replaced: false, grants };
        rig.stamps_with(ORIGIN, &word).into_iter().for_each(|it| rig.say(ORIGIN, it));
        rig.drive(Duration::from_secs(4), |_| Answer::Silent);
        assert_eq!(rig.cleared(), is_followed.then_some(true));
        assert_eq!(rig.why(), (!is_followed).then_some(Why::StaleChannel));
    }
}

#[test]
fn only_an_origin_may_bring_a_channel_or_say_no() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.question(Act::Commit);
    rig.link(HONEST);
    rig.say(HONEST, Message::channel(&channel(6, &[OTHER], u64::MAX), &[]));
    rig.say(HONEST, Message::NotServed);
    rig.drive(A_ROUND, serving(file(held.to_bytes())));
    assert_eq!(rig.cleared(), Some(true));
}

#[test]
fn an_origin_that_does_not_serve_the_release_beats_the_webs_yes() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.question(Act::Commit);
    rig.connect(ORIGIN, true);
    rig.say(ORIGIN, Message::NotServed);
    rig.hang_up(ORIGIN);
    rig.drive(A_ROUND, serving(file(held.to_bytes())));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NotServed)));
}

#[test]
fn a_game_is_kept_soon_if_nobody_answers() {
    let (mut rig, _) = following(Role::Player, HOUR_MS);
    rig.question(Act::Keep);
    rig.drive(Duration::from_secs(4), |_| Answer::Silent);
    assert_eq!(rig.cleared(), Some(false));
}

#[test]
fn an_origin_tells_of_each_channel_of_the_game_that_its_server_follows() {
    let (mut rig, held) = following(Role::Origin, HOUR_MS);
    let later = channel(6, &[OTHER, held.live().patch], u64::MAX);
    let named = |product: &str, name: &str| {
        let grant =
            ChannelGrant { product: product.into(), name: name.into(), ..later.grant().clone() };
        Channel::sign(held.lineage().clone(), grant, &identity(PUBLISHER), 0).unwrap()
    };
    let beta = named("", "beta");
    assert!(!rig.word().unwrap().is_replaced);
    rig.connect(ORIGIN, false);
    rig.hear(Heard::Channels(vec![beta.clone(), named("another game", "live"), later.clone()]));
    let word = rig.word().unwrap();
    assert!(word.is_replaced && word.grants == [&later, &beta].map(GrantMark::of));
    let told = rig.take(ORIGIN, |it| match it {
        Message::Channel(_, file) => held.decrypt(file).or_else(|| beta.decrypt(file)),
        _ => None,
    });
    assert_eq!(told, [held, later, beta]);
}

#[test]
fn only_one_who_has_held_a_channel_can_read_its_message() {
    let (held, later) = (channel(5, &[OTHER], HOUR_MS), channel(6, &[OTHER], HOUR_MS));
    let Message::Channel(_, sent) = Message::channel(&later, &[]) else { panic!("no message") };
    let place = later.live().place.as_bytes();
    assert!(sent.windows(place.len()).all(|it| it != place));
    let grant = ChannelGrant { id: Some([8; 32]), ..held.grant().clone() };
    let namesake = Channel::sign(held.lineage().clone(), grant, &identity(PUBLISHER), 0).unwrap();
    assert_eq!([held.decrypt(&sent), namesake.decrypt(&sent)], [Some(later), None]);
}

fn with_id(channel: &Channel, id: Option<[u8; 32]>) -> Channel {
    let grant = ChannelGrant { id, name: "nightly".into(), ..channel.grant().clone() };
    Channel::sign(channel.lineage().clone(), grant, &identity(PUBLISHER), 0).unwrap()
}

#[test]
fn a_later_namesake_holds_a_player_up_only_if_it_names_another_release_and_stands_alone() {
    for (serial, is_same_release, follows_ours, is_cleared) in [
        (6, false, false, false),
        (4, false, false, true),
        (6, true, false, true),
        (6, false, true, true),
    ] {
        let (mut rig, held) = following(Role::Player, HOUR_MS);
        let live = if is_same_release { held.live().patch } else { OTHER };
        let namesake =
            GrantMark { channel: [9; 8], ..GrantMark::of(&channel(serial, &[live], HOUR_MS)) };
        let grants = [namesake].into_iter().chain(follows_ours.then(|| GrantMark::of(&held)));
        let word = Word { speaks_for: BOTH, is_replaced: false, grants: grants.collect() };
        rig.link(ORIGIN);
        rig.question(Act::Commit);
        rig.hear_word(&word, &held);
        assert_eq!(rig.cleared(), is_cleared.then_some(true));
        assert_eq!(rig.why(), (!is_cleared).then_some(Why::StaleChannel));
    }
}

#[test]
fn an_origin_forgets_a_channel_that_has_been_begun_anew() {
    let (mut rig, held) = following(Role::Origin, HOUR_MS);
    for id in 100..110 {
        rig.hear(Heard::Channels(vec![held.clone(), with_id(&held, Some([id; 32]))]));
    }
    assert_eq!(rig.word().unwrap().grants.len(), 2);
}

#[test]
fn a_caller_hears_of_a_promotion_that_comes_before_its_stamp() {
    let (mut rig, held) = following(Role::Origin, HOUR_MS);
    let later = channel(6, &[OTHER, held.live().patch], u64::MAX);
    rig.connect(HONEST, false);
    rig.hear(Heard::Channels(vec![later.clone()]));
    let told = rig.take(HONEST, |it| match it {
        Message::Channel(_, file) => held.decrypt(file),
        _ => None,
    });
    assert_eq!(told, [held, later]);
}

/// A second call of that player's would be closed unread, since it has a link.
#[test]
fn a_player_that_has_long_been_linked_hears_once_of_a_promotion_or_a_renewal() {
    for is_renewal in [false, true] {
        let (mut rig, held) = following(Role::Origin, HOUR_MS);
        let later = match is_renewal {
            true => held.renewed(&identity(PUBLISHER), HOUR_MS).unwrap(),
            false => channel(6, &[OTHER, held.live().patch], u64::MAX),
        };
        rig.link(HONEST);
        rig.wait(Duration::from_secs(4));
        for followed in [&later, &later, &held] {
            rig.hear(Heard::Channels(vec![followed.clone()]));
        }
        let told = rig.take(HONEST, |it| match it {
            Message::Channel(_, file) => held.decrypt(file),
            _ => None,
        });
        assert_eq!(told, [held, later]);
    }
}
