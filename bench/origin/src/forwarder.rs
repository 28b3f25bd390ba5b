//! A seeder at the top of the routes, as its origin sees it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use patchswarm_protocol::wire::{Message, StampReply, Status, Tally as Convicted};
use patchswarm_trust::Digest;
use rand::RngExt;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::caller::Caller;
use crate::evidence::{Docket, Evidence};
use crate::load::{BATCH_GAP, INTERVAL};
use crate::pages::Demand;
use crate::stage::Stage;
use crate::tally::Tally;

/// What the run tells every forwarder.
#[derive(Clone, Default)]
pub(crate) struct Cue {
    /// Forwarders dial again when this changes.
    pub(crate) origin_starts: u32,
    /// The next key shows these culprits up.
    pub(crate) docket: Option<Arc<Docket>>,
}

struct Forwarder {
    number: usize,
    stage: Arc<Stage>,
    tally: Tally,
    cue: watch::Receiver<Cue>,
    batches_asks: bool,
}

/// What lasts as long as one link.
#[derive(Default)]
struct Session {
    /// When it began to dial, until a stamp comes. This alone outlasts a failed dial.
    waiting_since: Option<Instant>,
    admitted: bool,
    seals: VecDeque<(Digest, Instant)>,
    demand: Option<Demand>,
    status_at: Option<Instant>,
}

/// Starts so many, on the current runtime.
pub(crate) async fn start(
    count: usize,
    stage: &Arc<Stage>,
    tally: &Tally,
    cue: &watch::Sender<Cue>,
    batches_asks: bool,
) -> Result<()> {
    for number in 0..count {
        let caller = Caller::new(stage, true).await?;
        let (stage, tally, cue) = (stage.clone(), tally.clone(), cue.subscribe());
        tokio::spawn(Forwarder { number, stage, tally, cue, batches_asks }.run(caller));
    }
    Ok(())
}

impl Forwarder {
    async fn run(self, mut caller: Caller) {
        // Forwarders batch at the same pace, but not in step.
        let offset = rand::rng().random();
        sleep(BATCH_GAP.mul_f64(offset)).await;
        let mut batches = interval(BATCH_GAP);
        batches.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut evidence = Evidence::new(self.number);
        let mut session = Session::default();
        loop {
            let starts = self.cue.borrow().origin_starts;
            let waiting_since = session.waiting_since.or(Some(Instant::now()));
            session = Session { waiting_since, ..Session::default() };
            caller.dial();
            while self.cue.borrow().origin_starts == starts {
                tokio::select! {
                    biased;
                    due = batches.tick() => {
                        self.tally.note(|phase| phase.own_lateness.push(due.elapsed()));
                        if session.admitted {
                            self.send_batch(&caller, &mut session, &mut evidence);
                        }
                    }
                    message = caller.next() => match message {
                        Some(message) => self.hear(&caller, message, &mut session, &mut evidence),
                        None => {
                            if session.admitted { self.tally.note(|phase| phase.lose_link(&caller.ending, session.seals.len())); }
                            sleep(INTERVAL / 2).await;
                            break;
                        }
                    },
                }
            }
        }
    }

    fn send_batch(&self, caller: &Caller, session: &mut Session, evidence: &mut Evidence) {
        let now = Instant::now();
        let seal = Digest(rand::rng().random());
        caller.send(&Message::Seal(seal));
        session.seals.push_back((seal, now));
        self.tally.note(|phase| phase.seals += 1);
        if let Some(demand) = &mut session.demand {
            demand.ask(caller, self.batches_asks, &self.tally);
        }
        evidence.tick(caller, &self.tally);
        if session.status_at.is_none_or(|at| now - at >= INTERVAL) {
            session.status_at = Some(now);
            caller.send(&Message::Status(status()));
        }
    }

    fn hear(
        &self,
        caller: &Caller,
        message: Message,
        session: &mut Session,
        evidence: &mut Evidence,
    ) {
        match message {
            Message::HaveAll => {
                session.admitted = true;
                caller.send(&Message::HaveAll);
            }
            Message::Stamp(reply) => self.stamped(&reply, session),
            Message::Key(release) => {
                if session.demand.as_mut().is_some_and(|demand| demand.disclosed(&release))
                    && let Some(docket) = &self.cue.borrow().docket
                {
                    evidence.open(docket);
                }
            }
            Message::Pages(pages) => {
                if let Some(demand) = &mut session.demand {
                    demand.received(pages, &self.stage.manifest, &self.tally);
                }
            }
            other => evidence.hear(caller, other, &self.tally),
        }
    }

    fn stamped(&self, reply: &StampReply, session: &mut Session) {
        let now = Instant::now();
        let Some(at) = session.seals.iter().position(|&(seal, _)| seal == reply.seal) else {
            return;
        };
        let sound = reply.stamp.verify(&self.stage.manifest, &reply.seal, &reply.path).is_ok();
        self.tally.note(|phase| {
            // A link keeps its order, so earlier seals were dropped.
            phase.stamps.extend(session.seals.drain(..at).map(|_| Duration::MAX));
            phase.stamps.extend(session.seals.pop_front().map(|(_, sent_at)| now - sent_at));
            phase.unsound += u64::from(!sound);
            phase.first_stamps.extend(session.waiting_since.take().map(|since| now - since));
        });
        let generations = self.stage.manifest.layout().generations();
        session.demand.get_or_insert_with(|| Demand::new(&reply.stamp, generations));
    }
}

pub(crate) fn status() -> Status {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Status {
        wall_ms: wall.as_millis() as u64,
        uptime_ms: 0,
        your_uptime_ms: None,
        distance: Some(1),
        key: None,
        convicted: Convicted::default(),
        expected_wait_ms: 0,
        takers: 0,
        serving: true,
        home: None,
    }
}
