//! If no origin answers, a read of the store's direct URL confirms a release.

use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::statements::{Act, Answer, Heard, Order, Place, Why};
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Ledger, NamedStore, Word};

use crate::ledgers::{HOUR_MS, following, next, promoted};
use crate::publishers_word::{A_ROUND, BOTH, file};
use crate::rig::{ORIGIN, Rig};

fn store() -> Place {
    Place::Store("https://bucket.test/game/ledger".into())
}

fn naming(ledger: &Ledger, change: u8, direct: &str) -> Ledger {
    let (address, url) = ("s3://bucket/game".into(), "https://cdn.test/game".into());
    let store = NamedStore {
        address,
        url,
        direct: Some(direct.into()),
        access: patchswarm_trust::Access::Tickets,
        services: Vec::new(),
    };
    next(ledger, change, |it| it.keys_mut().store = Some(store))
}

/// A player whose ledger names the store, and holds for so long.
fn player(valid_ms: u64) -> (Rig, Ledger) {
    let (mut rig, first) = following(Role::Player, valid_ms);
    let held = naming(&first, 2, "https://bucket.test/game");
    rig.settings.manifest = rig.settings.manifest.with_ledger(&held).0.into();
    rig.orders.clear();
    rig.restart();
    (rig, held)
}

fn at_the_store(answer: Answer) -> impl Fn(&Place) -> Answer {
    move |place| if *place == store() { answer.clone() } else { Answer::Absent }
}

/// What a commit comes to if it reaches no origin, and the store gives this answer.
fn commit_on(answer: impl Fn(&Rig, &Ledger) -> Answer) -> Result<Ledger, Why> {
    let (mut rig, held) = player(HOUR_MS);
    rig.question(Act::Commit);
    rig.drive(A_ROUND * 2, at_the_store(answer(&rig, &held)));
    let Some(cleared) = rig.clearance() else { return Err(rig.why().unwrap()) };
    assert!(cleared.is_confirmed() && !cleared.has_an_origin_answered());
    Ok(cleared.manifest().ledger().unwrap().clone())
}

#[test]
fn the_store_confirms_our_ledger_or_a_later_one_that_still_names_the_release() {
    let changes = |it: Ledger| it.change_count();
    assert_eq!(commit_on(|_, held| file(held.to_bytes())).map(changes), Ok(2));
    assert_eq!(commit_on(|_, held| file(next(held, 3, |_| {}).to_bytes())).map(changes), Ok(3));
    assert_eq!(
        commit_on(|rig, held| file(promoted(rig, held, 3).to_bytes())),
        Err(Why::Superseded)
    );
}

#[test]
fn a_caches_copy_a_restored_store_and_a_damaged_file_confirm_nothing() {
    assert_eq!(
        commit_on(|_, held| Answer::Cached(file(held.to_bytes()).into())),
        Err(Why::NoAnswer)
    );
    let restored =
        |rig: &Rig, _: &Ledger| file(crate::ledgers::first(rig, Some(HOUR_MS)).to_bytes());
    assert_eq!(commit_on(restored), Err(Why::StaleChannel));
    assert_eq!(commit_on(|_, held| file(held.to_bytes()[..99].into())), Err(Why::NoAnswer));
    for answer in [Answer::Absent, Answer::Refused, Answer::Silent] {
        assert_eq!(commit_on(|_, _| answer.clone()), Err(Why::NoAnswer));
    }
}

#[test]
fn at_a_fork_the_stores_side_is_taken() {
    let fork = |rig: &Rig, _: &Ledger| {
        file(naming(&crate::ledgers::first(rig, None), 7, "https://bucket.test/game").to_bytes())
    };
    assert_eq!(commit_on(fork).map(|it| it.change().0[0]), Ok(7));
}

#[test]
fn a_store_that_says_that_it_has_moved_confirms_nothing() {
    let moved =
        |_: &Rig, held: &Ledger| file(naming(held, 3, "https://other.test/game").to_bytes());
    assert_eq!(commit_on(moved), Err(Why::NoAnswer));
}

#[test]
fn nor_does_one_whose_channel_has_expired() {
    let (mut rig, held) = player(0);
    rig.question(Act::Commit);
    rig.drive(A_ROUND, at_the_store(file(held.to_bytes())));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::Expired)));
}

#[test]
fn a_read_that_began_before_the_question_confirms_nothing() {
    let (mut rig, held) = player(HOUR_MS);
    rig.question(Act::Commit);
    rig.wait(Duration::from_secs(2));
    assert!(rig.orders.iter().any(|it| matches!(it, Order::Fetch(it) if *it == store())));
    rig.orders.retain(|it| !matches!(it, Order::Fetch(it) if *it == store()));
    rig.question(Act::Commit);
    rig.hear(Heard::Answer(store(), file(held.to_bytes())));
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoAnswer)));
}

#[test]
fn any_origins_answer_goes_before_the_stores() {
    for why in [Why::OriginUnsure, Why::NotServed] {
        let (mut rig, held) = player(HOUR_MS);
        let stored = at_the_store(file(held.to_bytes()));
        rig.question(Act::Commit);
        rig.drive(Duration::from_secs(4), &stored);
        rig.connect(ORIGIN, true);
        match why {
            Why::NotServed => rig.say(ORIGIN, Message::NotServed),
            _ => rig.answer_seals(ORIGIN, 0),
        }
        rig.drive(Duration::from_secs(5), &stored);
        assert_eq!((rig.cleared(), rig.why()), (None, Some(why)));
    }
}

#[test]
fn the_store_is_not_read_without_a_question_or_while_an_origin_answers() {
    let (mut rig, held) = player(HOUR_MS);
    let never = |place: &Place| {
        if *place == store() { panic!("the store was read") } else { Answer::Absent }
    };
    rig.drive(A_ROUND, never);
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    let word = Word { speaks_for: BOTH, ledger: Some(held.mark()), ..Word::default() };
    rig.stamps_with(ORIGIN, &word).into_iter().for_each(|it| rig.say(ORIGIN, it));
    rig.drive(A_ROUND, never);
    assert_eq!(rig.cleared(), Some(true));
}

#[test]
fn a_game_that_is_kept_asks_the_store_too_and_does_not_wait_for_it() {
    for is_up in [false, true] {
        let (mut rig, held) = player(HOUR_MS);
        rig.question(Act::Keep);
        let answer = if is_up { file(held.to_bytes()) } else { Answer::Silent };
        rig.drive(Duration::from_secs(4), at_the_store(answer));
        assert_eq!(rig.cleared(), Some(is_up));
    }
}

#[test]
fn a_game_with_no_origins_is_confirmed_by_one_read() {
    for act in [Act::Commit, Act::Keep] {
        let (mut rig, held) = player(HOUR_MS);
        let game = Some(held.game().clone());
        let terms = patchswarm_trust::Terms {
            origins: Vec::new(),
            game,
            ..rig.launch.manifest.terms().clone()
        };
        let launch = rig.launch.clone().under(terms);
        rig.settings.manifest = launch.manifest.with_ledger(&held).0.into();
        rig.orders.clear();
        rig.restart();
        rig.question(act);
        rig.drive(Duration::from_millis(200), at_the_store(file(held.to_bytes())));
        assert_eq!(rig.cleared(), Some(true));
        rig.drive(A_ROUND, |_| Answer::Absent);
    }
}
