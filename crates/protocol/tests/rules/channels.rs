//! A confirmation is of one ledger, and that ledger's channel says whether the release may be installed.

use std::time::Duration;

use patchswarm_protocol::statements::{Act, Answer, Heard, Order, Place, Why};
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::{ChannelFile, Ledger, Servers, Word};

use crate::HONEST;
use crate::ledgers::{CHANNEL, HOUR_MS, OTHER, following, next, promoted, with_ledger};
use crate::publishers_word::{A_ROUND, BOTH, file, mirror, started};
use crate::rig::{ORIGIN, PUBLISHER, Rig, identity};

/// The site has this copy of the channel, and no other place answers.
pub(crate) fn serving(ledger: &Ledger) -> impl Fn(&Place) -> Answer + use<> {
    let bytes = ChannelFile { ledger: ledger.clone(), hints: Vec::new() }.to_bytes().unwrap();
    move |place| match place {
        Place::Channel { .. } => file(bytes.clone()),
        _ => Answer::Silent,
    }
}

impl Rig {
    /// For two rounds the origin confirms `its` ledger through this neighbour, while the site has another.
    pub(crate) fn hear_confirmed(&mut self, via: u16, its: Option<&Ledger>, on_the_site: &Ledger) {
        let word = Word { speaks_for: BOTH, ledger: its.map(Ledger::mark), ..Word::default() };
        for _ in 0..A_ROUND.as_millis() / 100 * 2 {
            self.stamps_with(via, &word).into_iter().for_each(|it| self.say(via, it));
            self.drive(Duration::from_millis(100), serving(on_the_site));
        }
    }

    pub(crate) fn is_superseded(&self) -> bool {
        self.orders.iter().any(|it| matches!(it, Order::Superseded(by) if by.release == OTHER))
    }
}

/// A player under a ledger that holds for an hour, with a link to the origin and an open question.
fn asking(act: Act) -> (Rig, Ledger) {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.link(ORIGIN);
    rig.question(act);
    (rig, held)
}

#[test]
fn no_copy_of_a_channel_confirms() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.question(Act::Commit);
    rig.drive(A_ROUND * 3, serving(&held));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoAnswer)));
}

#[test]
fn a_stamp_that_names_our_ledger_confirms_though_the_channel_cannot_be_read() {
    let (mut rig, held) = asking(Act::Commit);
    let word = Word { speaks_for: BOTH, ledger: Some(held.mark()), ..Word::default() };
    rig.stamps_with(ORIGIN, &word).into_iter().for_each(|it| rig.say(ORIGIN, it));
    rig.drive(Duration::from_secs(4), |_| Answer::Silent);
    let cleared = rig.clearance().unwrap();
    assert!(cleared.is_confirmed() && cleared.has_an_origin_answered());
    assert_eq!(cleared.manifest().ledger(), Some(&held));
}

#[test]
fn a_stamp_that_names_an_unknown_ledger_confirms_nothing_until_that_has_come() {
    for act in [Act::Commit, Act::Keep] {
        for replaces in [false, true] {
            let (mut rig, held) = asking(act);
            let its = if replaces { promoted(&rig, &held, 2) } else { next(&held, 2, |_| {}) };
            rig.hear_confirmed(ORIGIN, Some(&its), &held);
            assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::StaleChannel)));
            rig.bring(ORIGIN, &its);
            rig.hear_confirmed(ORIGIN, Some(&its), &held);
            assert_eq!(
                (rig.is_superseded(), rig.cleared()),
                (replaces, (!replaces).then_some(true))
            );
        }
    }
}

#[test]
fn an_origin_that_is_behind_confirms_once_it_has_taken_our_ledger() {
    for has_none in [false, true] {
        let (mut rig, first) = asking(Act::Commit);
        let ours = next(&first, 2, |_| {});
        rig.drive(Duration::from_millis(100), serving(&ours));
        rig.hear_confirmed(ORIGIN, (!has_none).then_some(&first), &ours);
        assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::StaleChannel)));
        assert_eq!(rig.fetch_ledger(ORIGIN), Some(ours.clone()));
        rig.hear_confirmed(ORIGIN, Some(&ours), &ours);
        assert_eq!(rig.cleared(), Some(true));
    }
}

#[test]
fn at_a_fork_a_player_takes_the_side_that_is_confirmed_and_keeps_its_stops() {
    let (mut rig, first) = asking(Act::Commit);
    let stop = patchswarm_trust::Statement::withdrawal(OTHER, &identity(PUBLISHER), "").unwrap();
    let (ours, theirs) = (next(&first, 2, |it| it.withdraw(OTHER, stop)), next(&first, 3, |_| {}));
    rig.link(HONEST);
    rig.bring(HONEST, &ours);
    rig.bring(ORIGIN, &theirs);
    assert_eq!(rig.held(), Some(ours.clone()));
    rig.hear_confirmed(ORIGIN, Some(&theirs), &ours);
    let manifest = rig.clearance().unwrap().manifest();
    assert_eq!(manifest.ledger(), Some(&theirs));
    assert!(manifest.memory().unwrap().withdrawal(OTHER).is_some());
}

/// A thief of a granted key can list any change as seen, and so pass the true ledger off as an earlier one.
#[test]
fn a_ledger_that_only_claims_to_follow_the_confirmed_one_gives_way_to_it() {
    let (mut rig, first) = asking(Act::Commit);
    let stop = patchswarm_trust::Statement::withdrawal(OTHER, &identity(PUBLISHER), "").unwrap();
    let confirmed = next(&first, 2, |it| it.withdraw(OTHER, stop));
    let claim = next(&next(&first, 2, |_| {}), 3, |_| {});
    rig.link(HONEST);
    rig.bring(HONEST, &claim);
    rig.bring(ORIGIN, &confirmed);
    rig.hear_confirmed(ORIGIN, Some(&confirmed), &first);
    assert_eq!(rig.cleared(), None);
    rig.send_parts(ORIGIN, &confirmed);
    rig.hear_confirmed(ORIGIN, Some(&confirmed), &first);
    assert_eq!(rig.clearance().unwrap().manifest().ledger(), Some(&confirmed));
}

#[test]
fn a_spare_origin_confirms_only_under_a_ledger_that_gives_it_an_address() {
    for is_added in [false, true] {
        let mut rig = started(Role::Player, &[]);
        let mut terms = rig.launch.manifest.terms().clone();
        terms.spare_origins = vec![terms.origins.pop().unwrap().key];
        terms.game = Some(patchswarm_trust::Game::new(crate::rig::id(PUBLISHER), "game"));
        rig = Rig::new(&rig.launch.clone().under(terms), Role::Player);
        let first = with_ledger(&mut rig, None);
        let servers = Servers { origins: vec!["127.0.0.1:9".into(); 2], ..Servers::default() };
        let id = rig.launch.manifest.id();
        let its =
            next(&first, 2, |it| is_added.then(|| it.set_servers(id, servers)).map_or((), drop));
        let spare = crate::rig::OWN_ORIGIN;
        rig.connect(spare, true);
        rig.bring(spare, &its);
        rig.question(Act::Commit);
        let word = Word { speaks_for: BOTH, ledger: Some(its.mark()), ..Word::default() };
        for mut message in rig.stamps_with(spare, &word) {
            let Message::Stamp(reply) = &mut message else { unreachable!() };
            reply.stamp.chain.origin = 1;
            reply.stamp = reply.stamp.clone().signed(&rig.launch.manifest, &identity(spare));
            rig.say(spare, message);
        }
        rig.drive(A_ROUND, |_| Answer::Silent);
        assert_eq!(rig.cleared(), is_added.then_some(true));
    }
}

#[test]
fn a_withdrawal_on_a_mirror_wins_over_the_channel() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    let withdrawal = file(patchswarm_trust::Statement::to_file([&rig.withdrawal()]));
    rig.question(Act::Commit);
    rig.drive(A_ROUND, |it| if *it == mirror() { withdrawal.clone() } else { serving(&held)(it) });
    assert!(rig.node.is_withdrawn() && rig.cleared().is_none());
}

#[test]
fn past_the_expiry_no_stamp_clears_a_commit_until_a_renewal_comes() {
    for is_on_the_site in [false, true] {
        let (mut rig, held) = following(Role::Player, 0);
        rig.link(ORIGIN);
        rig.hear(Heard::GoOnUnconfirmed);
        rig.question(Act::Commit);
        rig.hear_confirmed(ORIGIN, Some(&held), &held);
        assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::Expired)));
        let renewed = held.renewed(&identity(PUBLISHER), rig.now.wall_ms + HOUR_MS).unwrap();
        if !is_on_the_site {
            rig.bring(ORIGIN, &renewed);
        }
        rig.hear_confirmed(ORIGIN, Some(&held), if is_on_the_site { &renewed } else { &held });
        assert_eq!(rig.cleared(), Some(true));
    }
}

#[test]
fn a_clock_that_is_behind_the_origins_keeps_no_channel_alive() {
    let (mut rig, held) = asking(Act::Commit);
    let word = Word { speaks_for: BOTH, ledger: Some(held.mark()), ..Word::default() };
    for mut message in rig.stamps_with(ORIGIN, &word) {
        let Message::Stamp(reply) = &mut message else { unreachable!() };
        reply.stamp.earliest_ms += 2 * HOUR_MS;
        reply.stamp.latest_ms += 2 * HOUR_MS;
        reply.stamp = reply.stamp.clone().signed(&rig.launch.manifest, &identity(ORIGIN));
        rig.say(ORIGIN, message);
    }
    rig.drive(A_ROUND, serving(&held));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::Expired)));
}

#[test]
fn a_commit_reads_the_channel_though_an_origin_confirms() {
    let (mut rig, held) = asking(Act::Commit);
    let rollback = promoted(&rig, &held, 2);
    rig.hear_confirmed(ORIGIN, Some(&held), &rollback);
    rig.hear_confirmed(ORIGIN, Some(&held), &held);
    assert!(rig.cleared().is_none() && rig.is_superseded());
}

#[test]
fn a_channel_that_names_nothing_allows_no_commit() {
    let (mut rig, held) = asking(Act::Commit);
    let disputed = next(&held, 2, |it| it.set_channel(CHANNEL, Default::default()));
    rig.hear(Heard::GoOnUnconfirmed);
    rig.hear_confirmed(ORIGIN, Some(&disputed), &disputed);
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoRelease)));
}

#[test]
fn a_manifest_that_lay_under_a_channels_name_is_held_to_that_channel() {
    for (name, is_a_channels) in [(CHANNEL, true), ("release.manifest", false)] {
        let mut rig = started(Role::Player, &[Place::Site(format!("http://site.test/{name}"))]);
        let first = crate::ledgers::first(&rig, None);
        let its = promoted(&rig, &first, 2);
        rig.link(ORIGIN);
        rig.bring(ORIGIN, &its);
        rig.question(Act::Commit);
        rig.hear_confirmed(ORIGIN, Some(&its), &its);
        assert_eq!(
            (rig.is_superseded(), rig.cleared()),
            (is_a_channels, (!is_a_channels).then_some(true))
        );
    }
}

#[test]
fn only_an_origin_may_say_that_it_does_not_serve_the_release() {
    for (name, why) in [(ORIGIN, Why::NotServed), (HONEST, Why::NoAnswer)] {
        let (mut rig, held) = following(Role::Player, HOUR_MS);
        rig.question(Act::Commit);
        rig.connect(name, true);
        rig.say(name, Message::NotServed);
        rig.hang_up(name);
        rig.drive(Duration::from_secs(9), serving(&held));
        assert_eq!((rig.cleared(), rig.why()), (None, Some(why)));
    }
}

#[test]
fn a_game_is_not_kept_before_an_origin_that_is_linked_could_answer() {
    let (mut rig, held) = following(Role::Player, HOUR_MS);
    rig.link(ORIGIN);
    rig.wait(Duration::from_millis(10));
    rig.question(Act::Keep);
    for _ in 0..10 {
        rig.drive(Duration::from_millis(100), |_| Answer::Silent);
        std::mem::take(&mut rig.dials).into_keys().for_each(|it| rig.give(Input::DialFailed(it)));
    }
    assert_eq!(rig.cleared(), None);
    rig.hear_confirmed(ORIGIN, Some(&held), &held);
    assert_eq!(rig.cleared(), Some(true));
}

#[test]
fn a_game_is_kept_soon_if_nobody_answers() {
    let (mut rig, _) = following(Role::Player, HOUR_MS);
    rig.question(Act::Keep);
    rig.drive(Duration::from_secs(4), |_| Answer::Silent);
    assert!(rig.clearance().is_some_and(|it| !it.is_confirmed() && !it.has_an_origin_answered()));
}
