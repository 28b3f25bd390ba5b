//! Runs a pacer, and seals and sends what it writes.

use std::{pin::pin, sync::Arc, time::Instant};

use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{JoinSet, yield_now},
    time::sleep_until,
};

use crate::{
    lines::{Line, Lines},
    pacer::Outgoing,
    transport::Transport,
};

/// The one task that writes the packets could not keep more of them busy.
const SEALERS_MAX: usize = 4;
/// Batches that may wait for each. When they are full the pacer waits.
const WAITING_MAX: usize = 16;

/// On a runtime with several threads, a pacer that has more to send than one pump holds leaves
/// sealing and sending to other tasks. Below that, waking them would cost more than it saves.
pub(crate) async fn pace(lines: Arc<Lines>, line: Line, transport: Arc<Transport>) {
    let mut tasks = JoinSet::new();
    let count = (Handle::current().metrics().num_workers() - 1).min(SEALERS_MAX);
    let sealers: Vec<_> =
        (0..count).map(|_| Sealer::spawn(&mut tasks, transport.clone())).collect();
    let mut out = Vec::new();
    let mut timer = pin!(sleep_until(Instant::now().into()));
    loop {
        let now = Instant::now();
        let next = lines.pacer(line).pump(now, &mut out);
        for outgoing in out.drain(..) {
            // A link always has the same one, and its packets overtake none that wait there.
            let sealer = (outgoing.link as usize / Line::ALL.len()).checked_rem(count);
            match sealer.map(|it| &sealers[it]).filter(|it| next <= now || it.is_busy()) {
                Some(sealer) => sealer.give(outgoing).await,
                None => send(&transport, outgoing),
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
    fn spawn(tasks: &mut JoinSet<()>, transport: Arc<Transport>) -> Self {
        let (queue, mut waiting) = mpsc::unbounded_channel();
        tasks.spawn(async move {
            while let Some((outgoing, _place)) = waiting.recv().await {
                send(&transport, outgoing);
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

pub(crate) fn send(transport: &Transport, Outgoing { path, batch, .. }: Outgoing) {
    let packet_len = batch.packet_len();
    transport.send_all(&path, &batch.seal(), packet_len);
}
