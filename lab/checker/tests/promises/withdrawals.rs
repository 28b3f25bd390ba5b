//! Promise 8.

use patchswarm_protocol::{Event, Progress};
use patchswarm_scenario::timeline::{self, Act, Ending, Seen};
use patchswarm_scenario::{Change, Peer, PeerIndex, Role, Withdrawal, micros};

use crate::launch::{ANN, BOB, HONEST, Launch, ORIGIN, SEEDER, at, id};

const MIRROR: PeerIndex = 5;

impl Launch {
    /// All run for 100 s, and the origin has read its source. The patch is withdrawn at 20 s, but nobody has been told yet.
    fn withdrawn() -> Self {
        let mut launch = Self::empty();
        launch.timeline.end_us = at(100.0);
        launch.plan.steps.clear();
        launch.plan.peers.iter_mut().for_each(|peer| peer.scored = false);
        let withdrawal =
            Withdrawal { at_s: 20.0, origins: None, upload_s: None, store_s: None, forged: false };
        launch.plan.withdrawals.push(withdrawal);
        for peer in HONEST {
            launch.start(peer, 0.0);
            for second in 1..100 {
                let sample = Event::Sample { received_bytes: 0, progress: Progress::default() };
                launch.say(peer, second.into(), sample);
            }
        }
        launch.note(ORIGIN, 0.0, Seen::ReadSource(0));
        launch
    }

    /// Instead, the ledger is changed at that time.
    fn changed(replaces: bool) -> Self {
        let mut launch = Self::withdrawn();
        launch.plan.withdrawals.clear();
        launch.plan.changes.push(Change { at_s: 20.0, origins: None, store_s: None, replaces });
        launch
    }

    pub(crate) fn note(&mut self, peer: PeerIndex, time: f64, seen: Seen) -> &mut Self {
        self.see(peer, time, timeline::Event::Statements { seen });
        self
    }

    fn sync(&mut self, time: f64) -> &mut Self {
        self.note(ORIGIN, time, Seen::Heard).note(ORIGIN, time + 0.1, Seen::Synced)
    }

    /// Ann asks at this time, and has the answer a tenth of a second later.
    fn confirmed_by(&mut self, origin: Option<PeerIndex>, asked: f64) -> &mut Self {
        self.ledger_confirmed_by(Some(0), origin, asked)
    }

    fn ledger_confirmed_by(
        &mut self,
        ledger: Option<u32>,
        origin: Option<PeerIndex>,
        asked: f64,
    ) -> &mut Self {
        self.note(ANN, asked + 0.1, Seen::Confirmation { origin, ledger, age_us: micros(0.1) })
    }

    fn act(&mut self, act: Act, times: [f64; 2]) -> &mut Self {
        self.act_under(0, act, times)
    }

    fn act_under(&mut self, ledger: u32, act: Act, [asked, done]: [f64; 2]) -> &mut Self {
        self.note(ANN, asked, Seen::Question(act)).note(ANN, done, Seen::Holds(ledger));
        self.note(ANN, done, Seen::Did(act))
    }

    fn leave(&mut self, player: PeerIndex, time: f64) -> &mut Self {
        self.see(player, time, timeline::Event::Down { how: Ending::WITHDRAWN });
        self
    }

    fn restart_origin(&mut self, time: f64, wiped: bool) -> &mut Self {
        self.kill(ORIGIN, time);
        if wiped {
            self.see(ORIGIN, time, timeline::Event::Wiped);
        }
        self.start(ORIGIN, time + 1.0);
        self.note(ORIGIN, time + 1.0, Seen::ReadSource(0))
    }

    fn upload(&mut self, time: f64) -> &mut Self {
        let mirror = Peer { role: Role::Mirror, ..self.plan.peers[SEEDER].clone() };
        self.plan.mirrors.push(mirror);
        self.plan.withdrawals[0].upload_s = Some(time);
        self
    }

    fn cut_off(&mut self, peer: PeerIndex, from: PeerIndex) -> &mut Self {
        self.cut(&[peer], Some(&[from]), [0.0, 100.0]);
        self
    }
}

#[test]
fn a_commit_needs_a_confirmation_that_was_asked_for_after_the_question() {
    let commit = |yes: Option<f64>, done| {
        let mut launch = Launch::withdrawn();
        yes.into_iter().for_each(|asked| _ = launch.confirmed_by(Some(ORIGIN), asked));
        launch.act(Act::Commit, [5.0, done]);
        launch
    };
    assert_eq!(commit(Some(5.0), 5.2).breaks(&[]).withdrawal.commits, 1);
    commit(None, 5.2).breaks(&["8a"]);
    commit(Some(4.95), 5.2).breaks(&["8a"]);
    commit(Some(5.0), 26.0).breaks(&["8a"]);
}

#[test]
fn the_stores_confirmation_is_only_for_a_player_that_reaches_no_origin() {
    let mut launch = Launch::withdrawn();
    launch.confirmed_by(None, 6.0).act(Act::Commit, [5.0, 13.0]).breaks(&["8a"]);
    assert_eq!(launch.cut_off(ANN, ORIGIN).breaks(&[]).withdrawal.commits_by_store, 1);
}

#[test]
fn an_origin_that_has_synced_a_withdrawal_confirms_nothing_even_after_a_restart() {
    Launch::withdrawn().sync(20.0).confirmed_by(Some(ORIGIN), 19.99).breaks(&[]);
    Launch::withdrawn().sync(20.0).confirmed_by(Some(ORIGIN), 20.01).breaks(&["8b"]);
    Launch::withdrawn()
        .sync(20.0)
        .restart_origin(20.2, false)
        .confirmed_by(Some(ORIGIN), 22.0)
        .breaks(&["8b"]);
}

#[test]
fn one_that_has_lost_its_disk_is_excused_only_with_nobody_to_ask() {
    let mut launch = Launch::withdrawn();
    launch.sync(20.0).restart_origin(30.0, true).confirmed_by(Some(ORIGIN), 31.5);
    assert_eq!(launch.breaks(&[]).withdrawal.excused_nobody_to_ask, 1);
    launch.upload(25.0).breaks(&["8b"]);
    launch.cut_off(ORIGIN, MIRROR).breaks(&[]);

    let mut launch = Launch::withdrawn();
    launch.plan.peers[SEEDER].role = Role::Origin;
    launch
        .note(SEEDER, 20.0, Seen::Heard)
        .restart_origin(30.0, true)
        .confirmed_by(Some(ORIGIN), 31.5);
    launch.breaks(&["8b"]);
}

#[test]
fn a_peer_that_has_heard_neither_saves_nor_trades() {
    let heard = || {
        let mut launch = Launch::withdrawn();
        launch.note(ANN, 21.0, Seen::Heard).leave(ANN, 23.0);
        launch
    };
    heard().act(Act::Save, [20.0, 20.9]).breaks(&[]);
    heard().act(Act::Save, [20.0, 21.1]).breaks(&["8c"]);
    let mut launch = heard();
    launch.start(ANN, 30.0);
    launch.say(ANN, 31.0, Event::Asked { peer: id(BOB), generation: 0, blocks: 1 });
    launch.breaks(&["8c"]);
}

#[test]
fn within_one_microsecond_the_order_of_the_record_decides() {
    let record = |order: &[(f64, Seen)]| {
        let mut launch = Launch::withdrawn();
        launch.note(ANN, 20.5, Seen::Question(Act::Commit)).confirmed_by(Some(ORIGIN), 20.5);
        for &(time, seen) in order {
            if seen == Seen::Did(Act::Commit) {
                launch.note(ANN, time, Seen::Holds(0));
            }
            launch.note(ANN, time, seen);
        }
        launch.leave(ANN, 23.0);
        launch
    };
    let (did, heard) = ((21.0, Seen::Did(Act::Commit)), (21.0, Seen::Heard));
    assert_eq!(record(&[did, heard]).breaks(&[]).withdrawal.commits, 1);
    record(&[heard, did]).breaks(&["8c"]);
    record(&[heard, did, heard]).breaks(&["8c"]);
    record(&[(20.999_999, Seen::Heard), did, heard]).breaks(&["8c"]);
}

#[test]
fn a_save_hears_out_an_origin_or_a_mirror_in_reach() {
    let mut launch = Launch::withdrawn();
    launch.sync(20.0).act(Act::Save, [21.0, 29.0]).breaks(&["8d"]);
    assert_eq!(launch.cut_off(ANN, ORIGIN).breaks(&[]).withdrawal.saves_unaware, 1);
    launch.upload(20.5).breaks(&["8d"]);
    launch.cut_off(ANN, MIRROR).breaks(&[]);
}

#[test]
fn a_confirmation_stands_for_a_save_only_for_a_while() {
    let save = |time| {
        let mut launch = Launch::withdrawn();
        launch.confirmed_by(Some(ORIGIN), 19.0).sync(20.0).act(Act::Save, [time, time]);
        launch
    };
    save(21.0).breaks(&[]);
    save(22.5).breaks(&["8d"]);
}

#[test]
fn a_neighbour_is_told() {
    let mut launch = Launch::withdrawn();
    launch.say(SEEDER, 1.0, Event::Linked { peer: id(BOB) });
    launch.say(BOB, 1.0, Event::Linked { peer: id(SEEDER) });
    launch.note(SEEDER, 21.0, Seen::Heard).breaks(&["8d"]);
    launch.note(BOB, 21.2, Seen::Heard).leave(BOB, 22.0).breaks(&[]);
}

#[test]
fn nobody_stops_for_a_withdrawal_that_it_was_not_handed() {
    let mut launch = Launch::clean();
    launch.say(BOB, 9.5, Event::Withdrawn);
    launch.breaks(&["8e"]);
    Launch::withdrawn().leave(BOB, 25.0).breaks(&["5d"]);
}

#[test]
fn only_a_withdrawal_that_somebody_heard_excuses_a_player_from_finishing() {
    let mut launch = Launch::withdrawn();
    launch.plan.peers[ANN].scored = true;
    launch.plan.deadline_us = micros(30.0);
    launch.breaks(&["5a"]);
    launch.sync(20.0).breaks(&[]);
}

#[test]
fn one_that_comes_after_the_deadline_does_not() {
    let mut launch = Launch::withdrawn();
    launch.plan.peers[ANN].scored = true;
    launch.sync(20.0).breaks(&["5a"]);
}

#[test]
fn those_who_have_heard_fall_quiet() {
    Launch::withdrawn().note(BOB, 21.0, Seen::Heard).breaks(&["8f"]);
    Launch::withdrawn().sync(20.0).note(ORIGIN, 21.0, Seen::Spoke).breaks(&["8f"]);
    let calls = |every| {
        let mut launch = Launch::withdrawn();
        launch.note(SEEDER, 21.0, Seen::Heard);
        (21..100).step_by(every).for_each(|it| _ = launch.note(SEEDER, it.into(), Seen::Dialled));
        launch
    };
    calls(8).breaks(&[]);
    calls(3).breaks(&["8f"]);
}

#[test]
fn a_player_that_reaches_an_origin_gets_its_confirmation() {
    let mut launch = Launch::withdrawn();
    launch.note(ANN, 5.0, Seen::Question(Act::Commit)).breaks(&["8g"]);
    launch.cut_off(ANN, ORIGIN).breaks(&[]);
}

#[test]
fn the_confirmation_must_name_the_players_own_ledger_and_that_must_allow_the_release() {
    let commit = |replaces, named, held| {
        let mut launch = Launch::changed(replaces);
        launch.ledger_confirmed_by(named, Some(ORIGIN), 21.0).act_under(
            held,
            Act::Commit,
            [21.0, 21.2],
        );
        launch
    };
    assert_eq!(commit(false, Some(1), 1).breaks(&[]).withdrawal.commits_under_a_change, 1);
    commit(false, Some(1), 0).breaks(&["8a"]);
    commit(false, Some(0), 1).breaks(&["8a"]);
    commit(true, Some(1), 1).breaks(&["8a"]);
    commit(true, Some(0), 0).breaks(&[]);
}

#[test]
fn an_origin_confirms_nothing_before_it_has_read_its_source_in_this_run() {
    let mut launch = Launch::changed(false);
    launch.kill(ORIGIN, 10.0);
    launch.start(ORIGIN, 11.0);
    launch.confirmed_by(Some(ORIGIN), 12.0).breaks(&["8b"]);
    launch.note(ORIGIN, 11.5, Seen::ReadSource(0)).breaks(&[]);
}

#[test]
fn a_receipt_binds_an_origin_whatever_becomes_of_its_disk() {
    for (asked, broken) in [(20.9, &[][..]), (21.1, &["8b"]), (31.5, &["8b"])] {
        let mut launch = Launch::changed(true);
        launch.note(ORIGIN, 21.0, Seen::Receipt(1)).restart_origin(30.0, true);
        launch.confirmed_by(Some(ORIGIN), asked).breaks(broken);
    }
}

#[test]
fn an_origin_goes_on_to_what_its_source_or_another_origin_has() {
    for (asked, broken) in [(21.5, &[][..]), (22.5, &["8b"])] {
        let mut launch = Launch::changed(false);
        launch
            .note(ORIGIN, 21.0, Seen::ReadSource(1))
            .confirmed_by(Some(ORIGIN), asked)
            .breaks(broken);
    }
    let mut launch = Launch::changed(false);
    launch.plan.peers[SEEDER].role = Role::Origin;
    launch.note(SEEDER, 21.0, Seen::Holds(1)).confirmed_by(Some(ORIGIN), 25.0).breaks(&[]);
    launch.confirmed_by(Some(ORIGIN), 60.0).breaks(&["8b"]);
    launch.cut_off(ORIGIN, SEEDER).breaks(&[]);
}

#[test]
fn a_commit_hears_out_an_origin_that_holds_a_replacement() {
    let mut launch = Launch::changed(true);
    launch.plan.peers[SEEDER].role = Role::Origin;
    launch.cut_off(ORIGIN, SEEDER).note(SEEDER, 21.0, Seen::Holds(1));
    launch.confirmed_by(Some(ORIGIN), 30.0).act(Act::Commit, [30.0, 34.0]).breaks(&["8d"]);
    launch.cut_off(ANN, SEEDER).breaks(&[]);
}
