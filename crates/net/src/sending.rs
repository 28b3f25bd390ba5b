//! Runs a pacer, and seals and sends what it writes.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Instant};

use iroh::{Endpoint, endpoint::transports::OtherSender};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{JoinSet, coop, yield_now},
    time::sleep_until,
};

use crate::{
    lines::{Line, Lines},
    pacer::Outgoing,
};

/// Packets in one of a relay's messages, as QUIC sends them.
const RELAYED_BATCH_MAX: usize = 10;
/// The one task that writes the packets could not keep more of them busy.
const SEALERS_MAX: usize = 4;
/// Batches that may wait for each. When they are full the pacer waits.
const WAITING_MAX: usize = 16;

/// On a runtime with several threads, a pacer that has more to send than one pump holds leaves
/// sealing and sending to other tasks. Below that, waking them would cost more than it saves.
pub(crate) async fn pace(lines: Arc<Lines>, line: Line, endpoint: Endpoint) {
    let mut tasks = JoinSet::new();
    let count = (Handle::current().metrics().num_workers() - 1).min(SEALERS_MAX);
    let sealers: Vec<_> = (0..count).map(|_| Sealer::spawn(&mut tasks, &endpoint)).collect();
    let (mut sender, mut out) = (endpoint.other_sender(), Vec::new());
    let mut timer = pin!(sleep_until(Instant::now().into()));
    loop {
        let now = Instant::now();
        let next = lines.pacer(line).pump(now, &mut out);
        for outgoing in out.drain(..) {
            // A link always has the same one, and its packets overtake none that wait there.
            let sealer = (outgoing.link as usize / Line::ALL.len()).checked_rem(count);
            match sealer.map(|it| &sealers[it]).filter(|it| next <= now || it.is_busy()) {
                Some(sealer) => sealer.give(outgoing).await,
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

struct Sealer {
    queue: mpsc::UnboundedSender<(Outgoing, OwnedSemaphorePermit)>,
    /// A batch holds one until it has been sent.
    places: Arc<Semaphore>,
}

impl Sealer {
    fn spawn(tasks: &mut JoinSet<()>, endpoint: &Endpoint) -> Self {
        let ((queue, mut waiting), mut sender) =
            (mpsc::unbounded_channel(), endpoint.other_sender());
        tasks.spawn(async move {
            while let Some((outgoing, _place)) = waiting.recv().await {
                send(&mut sender, outgoing).await;
            }
        });
        Self { queue, places: Arc::new(Semaphore::new(WAITING_MAX)) }
    }

    fn is_busy(&self) -> bool {
        self.places.available_permits() < WAITING_MAX
    }

    async fn give(&self, outgoing: Outgoing) {
        if let Ok(place) = self.places.clone().acquire_owned().await {
            self.queue.send((outgoing, place)).ok();
        }
    }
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
