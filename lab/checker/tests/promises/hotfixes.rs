//! Promise 9, and the figures of a launch on a channel.

use patchswarm_checker::hash_of_objects;
use patchswarm_coding::{Coefficients, encode};
use patchswarm_protocol::{BlockId, Event, Progress};
use patchswarm_scenario::timeline::{self, Act, Bytes32, Machine, Moment, Seen};
use patchswarm_scenario::{Hotfix, PeerIndex, Release, micros};
use patchswarm_trust::{Digest, Game, Identity, Manifest, Object, Salt, Terms};

use crate::launch::{ANN, BOB, EVE, HONEST, Launch, ORIGIN, SEEDER, at, id};

const OBJECT_LEN: usize = 2048;

/// The object that the hotfix brings. The first release has the two before it.
const NEW: u32 = 2;

const PLAIN: Hotfix = Hotfix {
    at_s: 20.0,
    percent: 50.0,
    drops_percent: 0.0,
    rollout_percent: None,
    beta: false,
    complete_s: None,
    rollback_s: None,
    origins: None,
};

const ROLLED_BACK: Hotfix = Hotfix { rollback_s: Some(40.0), ..PLAIN };

impl Launch {
    /// All run for 100 s, and hold both releases. Only the origin has been told of each ledger.
    fn with_hotfix(hotfix: Hotfix) -> Self {
        let mut launch = Self::empty();
        (launch.timeline.end_us, launch.plan.deadline_us) = (at(100.0), micros(100.0));
        (launch.plan.channel, launch.plan.hotfixes) = (true, vec![hotfix]);
        launch.plan.peers.iter_mut().for_each(|peer| peer.scored = false);
        launch.patch = (0..3 * OBJECT_LEN).map(|it| (it % 251) as u8).collect();
        let objects = Vec::from_iter(launch.patch.chunks(OBJECT_LEN).map(Object::of));
        let owner = Identity::from_bytes(&[101; 32]);
        let game = Some(Game::new(owner.id(), "game"));
        let terms = Terms { game, ..launch.manifest.terms().clone() };
        let sign = |listed: &[usize]| {
            let objects = Vec::from_iter(listed.iter().map(|&it| objects[it]));
            Manifest::sign_objects(&objects, b"index", Salt::default(), 64, terms.clone(), &owner)
        };
        (launch.manifest, launch.hotfixes) = (sign(&[0, 1]).unwrap(), vec![sign(&[2, 0]).unwrap()]);
        for peer in HONEST {
            launch.start(peer, 0.0);
            for release in [launch.manifest.id(), launch.hotfixes[0].id()] {
                launch.say(peer, 0.0, Event::Hold { release, leads: true });
            }
            (0..=NEW).for_each(|generation| launch.say(peer, 0.1, Event::Whole { generation }));
            for second in 1..100 {
                let sample = Event::Sample { received_bytes: 0, progress: Progress::default() };
                launch.say(peer, second.into(), sample);
            }
        }
        launch.note(ORIGIN, 0.0, Seen::ReadSource(0));
        for (number, (at_s, _)) in (1..).zip(hotfix.turns()) {
            launch.timeline.ledgers_us.push(at(at_s));
            launch.note(ORIGIN, at_s, Seen::Holds(number)).note(
                ORIGIN,
                at_s,
                Seen::Receipt(number),
            );
        }
        launch
    }

    fn on_real_processes(mut self) -> Self {
        self.timeline.machine = Some(Machine::default());
        self
    }

    /// A block that claims to be of one object, and is a mix of another.
    fn mix_of(&self, claimed: u32, mixed: u32) -> BlockId {
        let (coefficients, mut payload) = (Coefficients::unit(1), vec![0; 64]);
        let bytes = &self.patch[mixed as usize * OBJECT_LEN..][..OBJECT_LEN];
        encode(bytes, &[coefficients], &mut [&mut payload]);
        BlockId { generation: claimed, coefficients, hash: Digest::of(&payload) }
    }

    fn hand(&mut self, from: PeerIndex, to: PeerIndex, time: f64, object: u32) -> &mut Self {
        self.transfer((from, &[]), (to, micros(time)), time, self.mix_of(object, object));
        self
    }

    fn end_with(&mut self, player: PeerIndex, time: f64, release: Release) -> &mut Self {
        let manifest = if release == 0 { &self.manifest } else { &self.hotfixes[0] };
        let hash = match self.timeline.machine {
            Some(_) => self.plan.hash_of_install(release),
            None => hash_of_objects(manifest.objects().map(|it| it.hash)),
        };
        self.say(player, time, Event::Saved { received_bytes: 0 });
        let look = timeline::Event::Output { moment: Moment::Saved, hash: Some(Bytes32(hash)) };
        self.see(player, time, look);
        self
    }

    /// Ann has this ledger confirmed, and changes her game.
    fn commit_under(&mut self, ledger: u32, time: f64) -> &mut Self {
        let confirmation =
            Seen::Confirmation { origin: Some(ORIGIN), ledger: Some(ledger), age_us: 1 };
        self.note(ANN, time - 0.2, Seen::Question(Act::Commit)).note(ANN, time - 0.1, confirmation);
        self.note(ANN, time, Seen::Holds(ledger)).note(ANN, time, Seen::Did(Act::Commit))
    }
}

#[test]
fn each_block_is_judged_by_its_own_object() {
    let mut launch = Launch::with_hotfix(PLAIN);
    launch.hand(SEEDER, ANN, 30.0, NEW).hand(SEEDER, ANN, 31.0, 1).breaks(&[]);
    let blocks = vec![launch.mix_of(NEW, 0)];
    launch.say(SEEDER, 32.0, Event::Send { to: id(BOB), inputs: Vec::new(), blocks });
    launch.breaks(&["2b"]);
}

#[test]
fn a_run_numbers_objects_by_the_releases_that_it_holds() {
    let mut launch = Launch::with_hotfix(PLAIN);
    launch.start(SEEDER, 30.0);
    let (release, blocks) = (launch.hotfixes[0].id(), vec![launch.mix_of(0, NEW)]);
    launch.say(SEEDER, 30.0, Event::Hold { release, leads: true });
    launch.say(SEEDER, 30.0, Event::Whole { generation: 0 });
    launch.say(SEEDER, 32.0, Event::Send { to: id(BOB), inputs: Vec::new(), blocks });
    launch.breaks(&[]);
    launch.unsay(SEEDER, |it| matches!(it, Event::Hold { .. }));
    launch.breaks(&["2b"]);
}

#[test]
fn nobody_ends_with_a_release_that_is_not_offered_to_it() {
    Launch::with_hotfix(PLAIN).end_with(ANN, 10.0, 0).end_with(ANN, 25.0, 1).breaks(&[]);
    Launch::with_hotfix(PLAIN).end_with(ANN, 15.0, 1).breaks(&["9a"]);
    let mut beta = Launch::with_hotfix(Hotfix { beta: true, ..PLAIN });
    beta.end_with(ANN, 25.0, 1).breaks(&["9a"]);
    beta.plan.peers[ANN].beta = true;
    beta.breaks(&[]);
}

#[test]
fn a_real_install_follows_what_every_origin_has_confirmed() {
    let real = |hotfix| Launch::with_hotfix(hotfix).on_real_processes();
    real(PLAIN).end_with(ANN, 39.0, 0).breaks(&[]);
    real(PLAIN).end_with(ANN, 41.0, 0).breaks(&["9a"]);
    real(ROLLED_BACK).end_with(ANN, 61.0, 1).breaks(&["9a"]);
    let mut rollout = real(Hotfix { rollout_percent: Some(50), ..PLAIN });
    rollout.end_with(ANN, 61.0, 0).end_with(BOB, 61.0, 1).breaks(&[]);
}

#[test]
fn a_commit_is_of_the_release_that_its_ledger_names() {
    Launch::with_hotfix(PLAIN).end_with(ANN, 25.0, 1).commit_under(1, 26.0).breaks(&[]);
    Launch::with_hotfix(PLAIN).end_with(ANN, 25.0, 0).commit_under(1, 26.0).breaks(&["9a"]);
}

#[test]
fn a_withdrawn_release_s_own_objects_stop_and_the_shared_ones_go_on() {
    let knowing = || {
        let mut launch = Launch::with_hotfix(ROLLED_BACK);
        launch.note(SEEDER, 41.0, Seen::Holds(2));
        launch
    };
    knowing().hand(SEEDER, ANN, 40.5, NEW).hand(SEEDER, ANN, 90.0, 0).breaks(&[]);
    knowing().hand(SEEDER, ANN, 41.5, NEW).breaks(&["9b"]);
    knowing().hand(BOB, SEEDER, 41.5, NEW).breaks(&["9b"]);
}

#[test]
fn a_peer_with_an_origin_in_reach_cannot_stay_unaware_of_a_rollback() {
    Launch::with_hotfix(ROLLED_BACK).hand(SEEDER, ANN, 60.0, NEW).breaks(&[]);
    let mut launch = Launch::with_hotfix(ROLLED_BACK);
    launch.hand(SEEDER, ANN, 70.0, NEW).breaks(&["9b"]);
    launch.cut(&[ORIGIN], None, [30.0, 60.0]);
    launch.breaks(&[]);
}

#[test]
fn a_bad_block_must_convict_unless_its_object_is_about_to_go() {
    let polluted = |time, object| {
        let mut launch = Launch::with_hotfix(ROLLED_BACK);
        launch.start(EVE, 0.0);
        launch.transfer((EVE, &[]), (ANN, 0), time, launch.mix_of(object, 1));
        launch
    };
    polluted(37.0, NEW).breaks(&["4a"]);
    polluted(39.0, 0).breaks(&["4a"]);
    assert_eq!(polluted(39.0, NEW).breaks(&[]).expulsion_excuses.not_served, 1);
}

#[test]
fn a_beta_goes_only_to_its_tickets_until_it_is_live() {
    let beta = || Launch::with_hotfix(Hotfix { beta: true, complete_s: Some(50.0), ..PLAIN });
    beta().hand(ORIGIN, SEEDER, 30.0, NEW).hand(SEEDER, ANN, 51.0, NEW).breaks(&[]);
    let mut launch = beta();
    launch.hand(SEEDER, ANN, 30.0, NEW).breaks(&["9c"]);
    launch.plan.peers[ANN].beta = true;
    launch.breaks(&[]);
    launch.see(ANN, 31.0, timeline::Event::Showed { release: 1, to: Bytes32(id(BOB).0) });
    launch.breaks(&["9c"]);
}

#[test]
fn a_player_that_stays_is_not_left_with_an_old_release() {
    let mut launch = Launch::with_hotfix(PLAIN);
    launch.plan.peers[ANN].scored = true;
    launch.end_with(ANN, 10.0, 0).breaks(&["9d"]);
    launch.end_with(ANN, 25.0, 1).breaks(&[]);
}

#[test]
fn no_player_asks_for_a_ticket() {
    let mut launch = Launch::with_hotfix(PLAIN);
    launch.see(ANN, 21.0, timeline::Event::NeededTicket);
    launch.breaks(&["9e"]);
}

#[test]
fn the_report_has_what_a_promotion_cost() {
    let mut launch = Launch::with_hotfix(PLAIN);
    for second in 10..50 {
        let blocks = if second == 33 { 1 } else { 4 };
        (0..blocks).for_each(|it| {
            _ = launch.hand(SEEDER, BOB, f64::from(second) + 0.3 + f64::from(it) / 8.0, 0)
        });
    }
    launch.say(BOB, 22.0, Event::Linked { peer: id(ANN) });
    launch.end_with(ANN, 10.0, 0).end_with(ANN, 21.0, 1).hand(ANN, BOB, 60.5, 1);
    let turn = launch.breaks(&[]).channel.unwrap().turns.remove(0);
    assert!((turn.lowest_rate_share - 0.25).abs() < 1e-9);
    assert_eq!((turn.links_made, turn.finished_players, turn.followed), (1, 1, 1));
    assert_eq!((turn.wait_s.max, turn.served_on_mb), (1.0, 64e-6));
    let line_s = launch.plan.hotfix_bytes(1) as f64 * 8e-6;
    assert_eq!(turn.wait_over_target.max, 1.0 / (1.15 * line_s + 2.0));
}
