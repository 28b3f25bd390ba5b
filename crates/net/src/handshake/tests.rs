mod rig;
mod spoiling;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::rig::{ALPN, Outcome, ends, shake};
use super::{tls::SUITE, *};

fn honest(one_way_ms: u64, path: impl FnMut(Vec<u8>) -> Option<Vec<u8>>) -> Outcome {
    shake(ends(), (ends()[1].key(), ALPN), Duration::from_millis(one_way_ms), path)
}

#[test]
fn both_ends_learn_the_others_key_the_round_trip_and_one_secret() {
    for one_way_ms in [10, 50, 600] {
        let Outcome { caller, callee, .. } = honest(one_way_ms, Some);
        let (caller, callee) = (caller.ok().unwrap(), callee.unwrap());
        assert_eq!([callee.peer, caller.peer], ends().map(|it| it.key()));
        assert!(caller.secret == callee.secret && caller.alpn == ALPN && callee.alpn == ALPN);
        assert_eq!(
            [caller.round_trip, callee.round_trip],
            [Duration::from_millis(2 * one_way_ms); 2]
        );
    }
    assert_ne!(honest(10, Some).callee.unwrap().secret, honest(10, Some).callee.unwrap().secret);
}

#[test]
fn a_path_with_no_loss_draws_no_repeat() {
    let [caller, callee] = honest(100, Some).sent;
    assert!(caller < 1_800 && callee < 1_300, "{caller} and {callee} bytes");
}

#[test]
fn the_datagrams_are_as_long_as_the_simulator_takes_them_to_be() {
    let (mut lens, mut unpadded) = (Vec::new(), Vec::new());
    honest(10, |bytes| {
        lens.push(bytes.len());
        unpadded.push(Datagram::decode(&bytes)?.encode().len());
        Some(bytes)
    });
    let steps = [Step::UnprovedCall, Step::Cookie, Step::Call, Step::Answer, Step::Finish];
    let [by_udp, by_tcp] = [true, false].map(|by_udp| steps.map(|it| it.datagram_len(by_udp)));
    assert_eq!((ALPN.len(), &lens[..], &unpadded[2..]), (45, &by_udp[..], &by_tcp[2..]));
}

#[test]
fn any_two_datagrams_may_be_lost() {
    for lost in (0..7).flat_map(|first| (first..7).map(move |second| [first, second])) {
        let mut count = 0..;
        let outcome = honest(50, |bytes| (!lost.contains(&count.next().unwrap())).then_some(bytes));
        assert!(outcome.caller.is_ok() && outcome.callee.is_some(), "{lost:?}");
    }
}

#[test]
fn a_caller_that_nobody_answers_gives_up_after_five_calls() {
    let mut lens = Vec::new();
    let outcome = honest(50, |bytes| {
        lens.push(bytes.len());
        None
    });
    assert_eq!(outcome.caller.err(), Some(Failure::Unanswered));
    assert_eq!(lens, [264, PADDED_LEN, 264, 264, 264]);
}

#[test]
fn no_link_opens_on_a_path_that_drops_the_callers_long_datagrams() {
    let outcome = honest(50, |bytes| {
        let is_call = matches!(Datagram::decode(&bytes)?.body, Body::Call(..));
        (!is_call || bytes.len() < PADDED_LEN).then_some(bytes)
    });
    assert!(outcome.caller.err() == Some(Failure::Unanswered) && outcome.callee.is_none());
}

#[test]
fn a_callee_that_sends_new_cookies_without_end_draws_few_bytes() {
    let outcome = honest(1, |bytes| match Datagram::decode(&bytes)? {
        it @ Datagram { body: Body::Cookie(_), .. } => {
            Some(it.reply(Body::Cookie(rand::random())).encode())
        }
        _ => Some(bytes),
    });
    assert!(outcome.caller.err() == Some(Failure::Unanswered) && outcome.sent[0] < 5 * PADDED_LEN);
}

#[test]
fn another_key_or_another_swarm_is_a_stranger_and_learns_no_name() {
    for dialled in [(ends()[0].key(), ALPN), (ends()[1].key(), b"another")] {
        let outcome = shake(ends(), dialled, Duration::from_millis(1), |bytes| {
            assert!(!matches!(Datagram::decode(&bytes)?.body, Body::Finish(_)));
            Some(bytes)
        });
        assert_eq!(outcome.caller.err(), Some(Failure::Stranger));
    }
}

#[test]
fn nobody_can_show_a_key_that_it_does_not_hold() {
    let ([caller, callee], one_way) = (ends().map(|it| it.key()), Duration::from_millis(1));
    let [honest_caller, honest_callee] = ends();
    let outcome = shake(
        [Identity::showing(caller, &[3; 32], SUITE), honest_callee],
        (callee, ALPN),
        one_way,
        Some,
    );
    assert!(outcome.caller.is_ok() && outcome.callee.is_none());
    let outcome = shake(
        [honest_caller, Identity::showing(callee, &[3; 32], SUITE)],
        (callee, ALPN),
        one_way,
        Some,
    );
    assert_eq!(outcome.caller.err(), Some(Failure::Stranger));
}

#[test]
fn a_changed_bit_never_leaves_the_ends_with_other_keys_or_two_secrets() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let (mut count, chosen) = (0.., rng.random_range(0..5));
        let outcome = honest(1, |mut bytes| {
            let at = rng.random_range(0..bytes.len().min(450));
            bytes[at] ^= u8::from(count.next() == Some(chosen)) << rng.random_range(0..8);
            Some(bytes)
        });
        if let Some(callee) = outcome.callee {
            let caller = outcome.caller.ok().unwrap();
            assert!(
                [callee.peer, caller.peer] == ends().map(|it| it.key())
                    && caller.secret == callee.secret
            );
        }
    }
}

/// Its flight is spoiled before it is sealed, so that the other end reads all of it.
#[test]
fn no_mutated_flight_from_an_end_that_holds_the_keys_causes_a_panic_or_changes_its_name() {
    let (keys, mut failures) = (ends().map(|it| it.key()), 0);
    for hostile in [0, 1].into_iter().cycle().take(2_000) {
        let mut ends = ends();
        ends[hostile] =
            Identity::showing(keys[hostile], &[hostile as u8 + 1; 32], spoiling::suite());
        let outcome = shake(ends, (keys[1], ALPN), Duration::from_millis(1), Some);
        assert!(outcome.callee.iter().all(|it| it.peer == keys[0]));
        failures += u32::from(outcome.callee.is_none());
    }
    assert!(failures > 1_900, "the flights were not spoiled");
}

#[test]
fn every_datagram_round_trips_and_no_prefix_parses() {
    let refusals = [Refusal::Full, Refusal::OtherSwarm].map(Body::Refusal);
    let others =
        [Body::Call([1; 8], b"ab"), Body::Cookie([2; 8]), Body::Answer(b"c"), Body::Finish(b"")];
    for body in others.into_iter().chain(refusals) {
        let datagram = Datagram { call: u64::MAX - 1, count: 3, body };
        let (bytes, padded) = (datagram.encode(), datagram.encode_padded());
        assert_eq!([Datagram::decode(&bytes), Datagram::decode(&padded)], [Some(datagram); 2]);
        assert!((0..bytes.len()).all(|len| Datagram::decode(&bytes[..len]).is_none()));
        assert_eq!(answer_to_another_version(&padded), None);
    }
}
