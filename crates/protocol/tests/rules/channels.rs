//! A channel is a yes until it expires, and after that nothing else is.

use patchswarm_protocol::Role;
use patchswarm_protocol::statements::{Act, Answer, Heard, Order, Place, Why};
use patchswarm_trust::{Channel, ChannelGrant, Lineage, Listed, PatchId, Via};

use crate::publishers_word::{A_ROUND, BOTH, file, mirror, started};
use crate::rig::{ORIGIN, PUBLISHER, Rig, id, identity};

pub(crate) const HOUR_MS: u64 = 3_600_000;
pub(crate) const OTHER: PatchId = PatchId([9; 32]);

pub(crate) fn channel(serial: u64, releases: &[PatchId], expires_ms: u64) -> Channel {
    let listed = |&patch| Listed { patch, place: "manifest".into(), is_served: true };
    let grant = ChannelGrant {
        id: Some([7; 32]),
        product: String::new(),
        name: "live".into(),
        serial,
        highest_number: 0,
        releases: releases.iter().map(listed).collect(),
        renewer: id(PUBLISHER),
        valid_ms: expires_ms,
    };
    Channel::sign(Lineage::new(id(PUBLISHER)), grant, &identity(PUBLISHER), 0).unwrap()
}

/// A node that came by a channel with the serial 5, which holds for so long.
pub(crate) fn following(role: Role, lasts_ms: u64) -> (Rig, Channel) {
    let place = Place::Channel { location: "http://site.test/live".into(), is_on_the_web: true };
    let mut rig = started(role, &[place, mirror()]);
    let channel = channel(5, &[rig.launch.manifest.id()], rig.now.wall_ms + lasts_ms);
    let via = Via { channel: channel.clone(), location: "live".into(), manifest_at: Vec::new() };
    rig.settings.manifest = rig.launch.manifest.found_via(via).into();
    rig.orders.clear();
    rig.restart();
    (rig, channel)
}

pub(crate) fn serving(answer: Answer) -> impl Fn(&Place) -> Answer {
    move |place| {
        if matches!(place, Place::Channel { .. }) { answer.clone() } else { Answer::Silent }
    }
}

#[test]
fn a_channel_is_a_yes_only_if_it_is_read_afresh_and_is_no_older() {
    let commit = |answer: &dyn Fn(Channel) -> Answer| {
        let (mut rig, held) = following(Role::Player, HOUR_MS);
        rig.question(Act::Commit);
        rig.drive(A_ROUND * 3, serving(answer(held)));
        rig.cleared().ok_or(rig.why())
    };
    assert_eq!(commit(&|it| file(it.to_bytes())), Ok(true));
    assert_eq!(commit(&|_| Answer::Silent), Err(Some(Why::NoAnswer)));
    assert_eq!(commit(&|it| Answer::Cached(file(it.to_bytes()).into())), Err(Some(Why::Cached)));
    let older = |it: Channel| file(channel(4, &[it.live().patch], u64::MAX).to_bytes());
    assert_eq!(commit(&older), Err(Some(Why::NotCurrent)));
}

#[test]
fn a_withdrawal_on_a_mirror_wins_over_the_channel() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    let withdrawal = patchswarm_trust::Statement::to_file([&rig.withdrawal()]);
    rig.question(Act::Commit);
    rig.drive(A_ROUND, |it| {
        file(if *it == mirror() { withdrawal.clone() } else { held.to_bytes() })
    });
    assert_eq!(rig.cleared(), None);
}

#[test]
fn past_the_expiry_no_stamp_clears_a_commit_until_a_renewal_comes() {
    let (mut rig, held) = following(Role::Player, 0);
    rig.link(ORIGIN);
    rig.hear(Heard::GoOnUnconfirmed);
    rig.question(Act::Commit);
    rig.answer_seals(ORIGIN, BOTH);
    rig.drive(A_ROUND, serving(file(held.to_bytes())));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::Expired)));
    let renewed = held.renewed(&identity(PUBLISHER), HOUR_MS).unwrap();
    rig.drive(A_ROUND * 2, serving(file(renewed.to_bytes())));
    assert!(rig.cleared().is_some());
}

#[test]
fn a_clock_that_is_behind_the_origins_keeps_no_channel_alive() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    for mut message in rig.stamps(ORIGIN, BOTH) {
        let patchswarm_protocol::wire::Message::Stamp(reply) = &mut message else { unreachable!() };
        reply.stamp.earliest_ms += 2 * HOUR_MS;
        reply.stamp.latest_ms += 2 * HOUR_MS;
        reply.stamp = reply.stamp.clone().signed(&rig.launch.manifest, &identity(ORIGIN));
        rig.say(ORIGIN, message);
    }
    rig.drive(A_ROUND, serving(file(held.to_bytes())));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::Expired)));
}

#[test]
fn a_commit_reads_the_channel_though_an_origin_says_yes() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    rig.answer_seals(ORIGIN, BOTH);
    let rollback = channel(6, &[OTHER, held.live().patch], u64::MAX);
    rig.drive(A_ROUND, serving(file(rollback.to_bytes())));
    rig.drive(A_ROUND * 2, serving(file(held.to_bytes())));
    assert_eq!(rig.cleared(), None);
    assert!(rig.orders.iter().any(|it| matches!(it, Order::Superseded(by) if *by == rollback)));
}

#[test]
fn an_origin_says_yes_only_while_an_unexpired_channel_lists_its_release() {
    let (mut rig, held) = following(Role::Origin, 0);
    let ours = held.live().patch;
    for (offered, says_yes) in [
        (held, false),
        (channel(6, &[OTHER, ours], u64::MAX), true),
        (channel(7, &[OTHER], u64::MAX), false),
    ] {
        rig.drive(A_ROUND * 2, serving(file(offered.to_bytes())));
        assert_eq!(rig.speaks_for().map(|it| it != 0), Some(says_yes));
    }
}
