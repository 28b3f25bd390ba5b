//! Signals on their way out. Under a limit they are counted, and keep to their [shares](super::shares).

use std::time::Instant;

use tokio::time::sleep;

use super::{Nat, shares::Asker, signal::Signal};
use crate::{
    lines::Line,
    path::{Path, Source},
    wire::PACKET_HEADERS,
};

/// A signal that cannot be sent is as good as lost, and whoever needs an answer asks again.
pub(super) fn send(nat: &Nat, path: &Path, signal: &Signal) {
    send_within(nat, path, signal, None);
}

/// Sends a probe as an [opener](super::openers).
pub(super) fn send_opener(nat: &Nat, path: &Path, probe: &Signal) {
    send_within(nat, path, probe, Some(nat.hop_limit.get()));
}

/// Sends by UDP, with a hop limit in place of the system's.
pub(super) fn send_within(nat: &Nat, path: &Path, signal: &Signal, hop_limit: Option<u8>) {
    let bytes = signal.encode();
    // With no limit, the pacer needs only the scans, to predict the uplink's queue. The rest have no
    // bound then, and must not stop the links where the uplink is faster than we guess.
    if nat.shares().has_limit() || matches!(signal, Signal::Probe { .. }) {
        nat.lines.pacer(Line::Internet).count_signal(bytes.len() + PACKET_HEADERS, Instant::now());
    }
    match hop_limit {
        Some(hops) => _ = nat.transport.sockets.send_within(path, &bytes, hops),
        None => nat.transport.send(path, &bytes),
    }
}

/// Waits for its turn among the calls.
pub(super) async fn send_call(nat: &Nat, path: &Path, signal: &Signal) {
    let turn = nat.calling.lock().await;
    let wait = nat.shares().call_wait(Instant::now());
    if !wait.is_zero() {
        sleep(wait).await;
    }
    nat.shares().on_called(size(signal), Instant::now());
    drop(turn);
    send(nat, path, signal);
}

/// Sends what a signal that came this way has `asked` for, if there is room.
pub(super) fn send_answer(nat: &Nat, asked: &Path, path: &Path, signal: &Signal) {
    let asker = asker(asked);
    if nat.shares().may_answer(asker, size(signal), Instant::now()) {
        send(nat, path, signal);
    }
}

impl Nat {
    /// The same for an answer that is no signal.
    pub(crate) fn send_within_answers(&self, asked: &Path, answer: &[u8]) {
        let (size, now) = (answer.len() + PACKET_HEADERS, Instant::now());
        if self.shares().may_answer(asker(asked), size, now) {
            if self.shares().has_limit() {
                self.lines.pacer(Line::Internet).count_signal(size, now);
            }
            self.transport.send(asked, answer);
        }
    }
}

fn asker(asked: &Path) -> Asker {
    match asked.source() {
        Source::Address(address) if asked.is_tcp() => Asker::Relayed(Some(address)),
        Source::Address(address) => Asker::ByUdp(address),
        Source::Relay(_) => Asker::Relayed(None),
    }
}

fn size(signal: &Signal) -> usize {
    signal.encode().len() + PACKET_HEADERS
}
