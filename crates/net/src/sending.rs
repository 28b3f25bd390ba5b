//! Runs a pacer, and seals and sends what it writes.
//!
//! The pacer only decides and keeps accounts, and touches no payload. So one pacer, with one fair
//! share and one limit, can feed a task on each thread. Each task takes what may go now, and then
//! copies, seals and sends that with no lock held.

use std::{pin::pin, sync::Arc, time::Instant};

use tokio::{
    runtime::Handle,
    sync::Notify,
    task::{JoinSet, yield_now},
    time::sleep_until,
};

use crate::{
    lines::{Line, Lines},
    pacer::{Outgoing, Task},
    socket::{Form, TooLarge},
    transport::Transport,
};

/// A task calls in another after so many full pumps in a row, which take about a millisecond.
/// A shorter burst is cheaper to finish than to share.
const HELP_AFTER: usize = 4;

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
    let threads = Handle::current().metrics().num_workers();
    let _helpers: JoinSet<()> = (1..threads).map(|_| sender.clone().help()).collect();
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

impl Sender {
    async fn help(mut self) {
        loop {
            self.help.notified().await;
            self.send_all_that_may_go(Task::Helper).await;
        }
    }

    /// Returns when more may.
    async fn send_all_that_may_go(&mut self, task: Task) -> Instant {
        let mut full_pumps = 0;
        loop {
            let mut next = self.lines.pacer(self.line).pump(task, Instant::now(), &mut self.out);
            while !self.out.is_empty() {
                for it in &self.out {
                    if let Some(TooLarge(len)) = send(&self.transport, it, &mut self.buffer) {
                        self.lines.pacer(self.line).on_too_large(it.link, len);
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
            if full_pumps % HELP_AFTER == 0 && self.lines.pacer(self.line).has_work_for_two() {
                self.help.notify_one();
            }
            yield_now().await;
        }
    }
}

pub(crate) fn send(
    transport: &Transport,
    outgoing: &Outgoing,
    buffer: &mut Vec<u8>,
) -> Option<TooLarge> {
    outgoing.batch.seal_into(buffer);
    let Outgoing { path, batch, .. } = outgoing;
    let form = Form { each_len: batch.packet_len(), allows_marks: batch.allows_marks };
    buffer.chunks(batch.run_len()).find_map(|run| transport.send_all(path, run, form))
}
