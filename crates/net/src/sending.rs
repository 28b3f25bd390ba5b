//! Runs a pacer, and seals and sends what it writes.
//!
//! The pacer only decides and keeps accounts, and touches no payload. So one pacer, with one fair
//! share and one limit, can feed the packet loop and a helper on each of a server's other threads. Each takes
//! what may go now, and then copies, seals and sends that with no lock held.

use std::{sync::Arc, time::Instant};

use tokio::{
    runtime::Handle,
    sync::Notify,
    task::{JoinSet, yield_now},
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

/// The packet loop's end of one line.
pub(crate) struct Sender {
    pump: Pump,
    /// When to pump again unless the bell rings. `None` if that is at once.
    due: Option<Instant>,
    _helpers: JoinSet<()>,
}

#[derive(Clone)]
struct Pump {
    lines: Arc<Lines>,
    line: Line,
    transport: Arc<Transport>,
    help: Arc<Notify>,
    /// How many pumps in a row have left more to send at once.
    full_pumps: usize,
    out: Vec<Outgoing>,
    links: Vec<u64>,
    /// One batch's sealed packets. It stays in the processor's cache.
    buffer: Vec<u8>,
}

impl Sender {
    pub(crate) fn new(lines: Arc<Lines>, line: Line, transport: Arc<Transport>) -> Self {
        let (help, full_pumps, out, links, buffer) = Default::default();
        let pump = Pump { lines, line, transport, help, full_pumps, out, links, buffer };
        let threads = Handle::current().metrics().num_workers();
        Self { _helpers: (1..threads).map(|_| pump.clone().help()).collect(), pump, due: None }
    }

    /// Sends what may go now, and returns whether there was any.
    pub(crate) fn send(&mut self) -> bool {
        let Pump { lines, line, links, .. } = &mut self.pump;
        links.clear();
        if lines.bell(*line).answer() || self.due.is_none_or(|at| at <= Instant::now()) {
            self.due = self.pump.run(Task::Own);
        }
        !self.pump.links.is_empty()
    }

    pub(crate) fn has_more(&self) -> bool {
        self.due.is_none()
    }

    pub(crate) fn due(&self) -> Instant {
        self.due.unwrap_or_else(Instant::now)
    }

    pub(crate) fn is_rung(&self) -> bool {
        self.pump.lines.bell(self.pump.line).is_rung()
    }
}

impl Pump {
    async fn help(mut self) {
        loop {
            self.help.notified().await;
            while self.run(Task::Helper).is_none() {
                yield_now().await;
            }
        }
    }

    /// Returns when more may go, unless that is at once.
    fn run(&mut self, task: Task) -> Option<Instant> {
        let mut next = self.lines.pacer(self.line).pump(task, Instant::now(), &mut self.out);
        while !self.out.is_empty() {
            for it in &self.out {
                if let Some(TooLarge(len)) = send(&self.transport, it, &mut self.buffer) {
                    self.lines.pacer(self.line).on_too_large(it.link, len);
                }
            }
            self.links.clear();
            self.links.extend(self.out.drain(..).map(|it| it.link));
            let was_wanted = self.lines.pacer(self.line).on_sent(&self.links, &mut self.out);
            next = next.filter(|_| !was_wanted);
        }
        self.full_pumps = if next.is_some() { 0 } else { self.full_pumps + 1 };
        if next.is_none()
            && self.full_pumps.is_multiple_of(HELP_AFTER)
            && self.lines.pacer(self.line).has_work_for_two()
        {
            self.help.notify_one();
        }
        next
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
