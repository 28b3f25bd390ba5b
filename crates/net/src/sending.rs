//! Runs a pacer, and seals and sends what it writes.
//!
//! The pacer only decides and keeps accounts, and touches no payload. So one pacer, with one fair
//! share and one limit, can feed a task on each thread. Each task takes what may go now, and then
//! copies, seals and sends that with no lock held.

use std::{
    pin::pin,
    sync::{Arc, OnceLock},
    time::Instant,
};

use tokio::{
    runtime::Handle,
    sync::Notify,
    task::{JoinSet, spawn_blocking, yield_now},
    time::sleep_until,
};

use crate::{
    channel::Batch,
    lines::{Line, Lines},
    pacer::{Outgoing, Task},
    transport::Transport,
};

/// A task calls in another after so many full pumps in a row, which take about a millisecond.
/// A shorter burst is cheaper to finish than to share.
const HELP_AFTER: usize = 4;

/// Sealing and sending this part of a pump takes as long as another thread needs to wake.
const SEALED_HERE_ONE_IN: usize = 4;

#[derive(Clone)]
struct Sender {
    lines: Arc<Lines>,
    line: Line,
    transport: Arc<Transport>,
    help: Arc<Notify>,
    out: Vec<Outgoing>,
    /// One batch's sealed packets. It stays in the processor's cache.
    buffer: Vec<u8>,
}

pub(crate) async fn pace(lines: Arc<Lines>, line: Line, transport: Arc<Transport>) {
    let (help, out, buffer) = Default::default();
    let mut sender = Sender { lines: lines.clone(), line, transport, help, out, buffer };
    let _helpers: JoinSet<()> = (1..threads()).map(|_| sender.clone().help()).collect();
    let mut timer = pin!(sleep_until(Instant::now().into()));
    loop {
        let next = sender.send_all_that_may_go(Task::Own).await;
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

fn threads() -> usize {
    Handle::current().metrics().num_workers()
}

impl Sender {
    async fn help(mut self) {
        loop {
            self.help.notified().await;
            self.send_all_that_may_go(Task::Helper).await;
        }
    }

    /// Returns when more may.
    async fn send_all_that_may_go(&mut self, task: Task) -> Instant {
        let (mut full_pumps, mut is_alone) = (0, false);
        loop {
            let mut next = self.lines.pacer(self.line).pump(task, Instant::now(), &mut self.out);
            while !self.out.is_empty() {
                match is_alone && next.is_none() {
                    true => self.send_alone(),
                    false => {
                        self.out.iter().for_each(|it| send(&self.transport, it, &mut self.buffer))
                    }
                }
                let links = Vec::from_iter(self.out.drain(..).map(|it| it.link));
                let was_wanted = self.lines.pacer(self.line).on_sent(&links, &mut self.out);
                next = next.filter(|_| !was_wanted);
            }
            if let Some(next) = next {
                return next;
            }
            full_pumps += 1;
            if full_pumps % HELP_AFTER == 0 {
                let pacer = self.lines.pacer(self.line);
                is_alone = pacer.ready_links() <= 1 && threads() > 2;
                if pacer.has_work_for_two() {
                    self.help.notify_one();
                }
            }
            yield_now().await;
        }
    }

    /// A link's packets must leave in order, from one thread. If that is all the work there is, another
    /// thread seals the later ones meanwhile.
    fn send_alone(&mut self) {
        let (first, rest) = self.out.split_at(self.out.len() / SEALED_HERE_ONE_IN);
        let batches: Arc<[_]> = rest.iter().map(|it| (it.batch.clone(), OnceLock::new())).collect();
        let ahead = batches.clone();
        // If it comes late, this thread seals them itself.
        spawn_blocking(move || ahead.iter().for_each(|it| _ = sealed(it)));
        first.iter().for_each(|it| send(&self.transport, it, &mut self.buffer));
        for (it, batch) in rest.iter().zip(&*batches) {
            self.transport.send_all(&it.path, sealed(batch), it.batch.packet_len());
        }
    }
}

fn sealed((batch, packets): &(Batch, OnceLock<Vec<u8>>)) -> &[u8] {
    packets.get_or_init(|| {
        let mut packets = Vec::with_capacity(batch.size_on_link());
        batch.seal_into(&mut packets);
        packets
    })
}

pub(crate) fn send(transport: &Transport, outgoing: &Outgoing, buffer: &mut Vec<u8>) {
    outgoing.batch.seal_into(buffer);
    transport.send_all(&outgoing.path, buffer, outgoing.batch.packet_len());
}
