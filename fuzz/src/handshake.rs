//! Somebody on the path between an honest caller and an honest callee.

#[path = "../../crates/net/src/handshake/tests/rig.rs"]
mod rig;

use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use patchswarm_net::handshake::*;

use self::rig::{ALPN, ends, shake};

/// No caller sends more calls and last flights than these, nor a callee more answers than it gets datagrams.
const CALLER_BYTES_MAX: usize = 12 * PADDED_LEN + 8 * 300;

#[derive(Arbitrary, Debug)]
pub struct Script {
    one_way_ms: u8,
    /// What becomes of each datagram in turn. Later ones pass.
    fates: Vec<Fate>,
}

#[derive(Arbitrary, Debug)]
enum Fate {
    Passes,
    Lost,
    /// It comes with a copy of an earlier one.
    Replayed(u8),
    /// Each edit puts bytes in place of so many, at a position.
    Edited(Vec<(u16, u8, Vec<u8>)>),
    /// The same within its flight, whose length is kept right.
    FlightEdited(Vec<(u16, u8, Vec<u8>)>),
    Replaced(Vec<u8>),
}

pub fn run(Script { one_way_ms, fates }: Script) {
    let (mut fates, mut seen) = (fates.into_iter(), Vec::<Vec<u8>>::new());
    let (keys, one_way) =
        (ends().map(|it| it.key()), Duration::from_millis(u64::from(one_way_ms) * 4 + 1));
    let outcome = shake(ends(), (keys[1], ALPN), one_way, |bytes| {
        seen.push(bytes.clone());
        let passed = match fates.next().unwrap_or(Fate::Passes) {
            Fate::Passes => vec![bytes],
            Fate::Lost => Vec::new(),
            Fate::Replayed(which) => vec![bytes, seen[usize::from(which) % seen.len()].clone()],
            Fate::Edited(edits) => vec![edited(&bytes, edits)],
            Fate::FlightEdited(edits) => vec![with_flight_edited(&bytes, edits)],
            Fate::Replaced(other) => vec![other],
        };
        passed.iter().for_each(|it| assert_no_amplification(it));
        passed
    });
    assert!(outcome.sent[0] <= CALLER_BYTES_MAX);
    assert!(outcome.caller.iter().all(|it| it.peer == keys[1] && it.alpn == ALPN));
    if let Some(callee) = outcome.callee {
        assert!(
            callee.peer == keys[0] && outcome.caller.is_ok_and(|it| it.secret == callee.secret)
        );
    }
}

fn edited(bytes: &[u8], edits: Vec<(u16, u8, Vec<u8>)>) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (at, len, new) in edits {
        let at = usize::from(at) % (bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + usize::from(len)), new);
    }
    bytes
}

fn with_flight_edited(bytes: &[u8], edits: Vec<(u16, u8, Vec<u8>)>) -> Vec<u8> {
    let datagram = Datagram::decode(bytes).expect("an honest end has written it");
    match datagram.body {
        Body::Call(cookie, flight) => {
            datagram.reply(Body::Call(cookie, &edited(flight, edits))).encode()
        }
        Body::Answer(flight) => datagram.reply(Body::Answer(&edited(flight, edits))).encode(),
        Body::Finish(flight) => datagram.reply(Body::Finish(&edited(flight, edits))).encode(),
        _ => bytes.into(),
    }
}

/// The same bytes, from a forged address.
fn assert_no_amplification(bytes: &[u8]) {
    const HEADERS: usize = 42;
    let (now, forged) = (Instant::now(), ([198, 51, 100, 1], 1).into());
    let answer = match Datagram::decode(bytes) {
        Some(it) => ask_for_proof(
            &Cookies::new([9; 32], COOKIE_PERIOD, now),
            (&it, bytes.len()),
            forged,
            now,
        )
        .expect_err("a forged address has passed for proved"),
        None => answer_to_another_version(bytes),
    };
    assert!(answer.is_none_or(|it| 3 * (it.len() + HEADERS) <= bytes.len() + HEADERS));
}
