//! Runs a pacer, and seals and sends what it writes.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Instant};

use iroh::{Endpoint, endpoint::transports::OtherSender};
use tokio::{
    runtime::Handle,
    sync::mpsc,
    task::{JoinSet, coop, yield_now},
    time::sleep_until,
};

use crate::{
    lines::{Line, Lines},
    pacer::Outgoing,
};

/// Packets in one of a relay's messages, as QUIC sends them.
const RELAYED_BATCH_MAX: usize = 10;
/// Each sealing task takes about 20 Gbit/s.
const SEALERS_MAX: usize = 4;
/// Batches that may wait for each. When they are full the pacer waits.
const WAITING_MAX: usize = 16;

/// On a runtime with several threads, sealing and sending have tasks of their own. A link always
/// uses the same one, so that its packets stay in order.
pub(crate) async fn pace(lines: Arc<Lines>, line: Line, endpoint: Endpoint) {
    let mut tasks = JoinSet::new();
    let count = (Handle::current().metrics().num_workers() - 1).min(SEALERS_MAX);
    let sealers: Vec<_> = (0..count).map(|_| spawn_sealer(&mut tasks, &endpoint)).collect();
    let (mut sender, mut out) = (endpoint.other_sender(), Vec::new());
    let mut timer = pin!(sleep_until(Instant::now().into()));
    loop {
        let now = Instant::now();
        let next = lines.pacer(line).pump(now, &mut out);
        for outgoing in out.drain(..) {
            match (outgoing.link as usize / Line::ALL.len()).checked_rem(count) {
                Some(sealer) => drop(sealers[sealer].send(outgoing).await),
                None => send(&mut sender, outgoing).await,
            }
        }
        if next <= now {
            yield_now().await;
            continue;
        }
        if timer.deadline() != next.into() {
            timer.as_mut().reset(next.into());
        }
        tokio::select! {
            biased;
            () = lines.bell(line).rung() => {}
            () = &mut timer => {}
        }
    }
}

fn spawn_sealer(tasks: &mut JoinSet<()>, endpoint: &Endpoint) -> mpsc::Sender<Outgoing> {
    let ((queue, mut waiting), mut sender) = (mpsc::channel(WAITING_MAX), endpoint.other_sender());
    tasks.spawn(async move {
        while let Some(outgoing) = waiting.recv().await {
            send(&mut sender, outgoing).await;
        }
    });
    queue
}

/// It never waits, since one full path must not hold up the others. What cannot be sent is lost.
async fn send(sender: &mut OtherSender, Outgoing { path, batch, .. }: Outgoing) {
    let (packet_len, packets) = (batch.packet_len(), batch.seal());
    let most =
        sender.max_segments().min(if path.is_relay() { RELAYED_BATCH_MAX } else { usize::MAX });
    // Otherwise tokio calls the socket busy once this task has used up its turn.
    coop::unconstrained(poll_fn(|cx| {
        for packets in packets.chunks(most.saturating_mul(packet_len)) {
            _ = sender.poll_send(cx, &path, packets, packet_len);
        }
        Poll::Ready(())
    }))
    .await;
}
