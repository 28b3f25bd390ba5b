//! Signals on their way out. Under a limit they are counted, and keep to their [shares](super::shares).

use std::time::{Duration, Instant};

use iroh::endpoint::transports::FourTuple;
use tokio::time::{sleep, timeout};

use super::{Nat, shares::Asker, signal::Signal, socket_address, subscriber};
use crate::{lines::Line, wire::PACKET_HEADERS};

/// How long a signal may wait for room in the socket.
const SEND_WAIT_MAX: Duration = Duration::from_millis(20);

/// A signal that cannot be sent is as good as lost, and whoever needs an answer asks again.
///
/// A full socket wakes only the last task that tried it, so nobody may wait for one without a timer.
pub(super) async fn send(nat: &Nat, path: &FourTuple, signal: &Signal) {
    let bytes = signal.encode();
    // With no limit, the pacer needs only the scans, to predict the uplink's queue. The rest have no
    // bound then, and must not stop the links where the uplink is faster than we guess.
    if nat.shares().has_limit() || matches!(signal, Signal::Probe { .. }) {
        nat.lines.pacer(Line::Internet).count_signal(bytes.len() + PACKET_HEADERS, Instant::now());
    }
    timeout(SEND_WAIT_MAX, nat.endpoint.send_other_datagram(path, &bytes)).await.ok();
}

/// Waits for its turn among the calls.
pub(super) async fn send_call(nat: &Nat, path: &FourTuple, signal: &Signal) {
    let turn = nat.calling.lock().await;
    let wait = nat.shares().call_wait(Instant::now());
    if !wait.is_zero() {
        sleep(wait).await;
    }
    nat.shares().on_called(size(signal), Instant::now());
    drop(turn);
    send(nat, path, signal).await;
}

/// Sends what a signal that came this way has `asked` for, if there is room.
pub(super) async fn send_answer(nat: &Nat, asked: &FourTuple, path: &FourTuple, signal: &Signal) {
    let asker = asker(nat, asked);
    if nat.shares().may_answer(asker, size(signal), Instant::now()) {
        send(nat, path, signal).await;
    }
}

fn asker(nat: &Nat, asked: &FourTuple) -> Asker {
    match socket_address(&asked.remote().into()) {
        Some(address) => Asker::ByUdp(subscriber(address.ip())),
        None => Asker::Relayed(nat.visitors.get().and_then(|it| it.address_on(asked))),
    }
}

fn size(signal: &Signal) -> usize {
    signal.encode().len() + PACKET_HEADERS
}
