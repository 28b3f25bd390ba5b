//! Goes through one honest peer's record, line by line.

use patchswarm_protocol::{Arrival, BlockId, Event, Fault, Gate, Kept, Line, Verdict};
use patchswarm_scenario::Role;
use patchswarm_trust::{Digest, PeerId};

use super::blocks::Flow;
use super::evidence::Expulsions;
use super::evidence::Standing::{Expelled, Reprieved, Suspended};
use super::following::Follower;
use super::pace::Pace;
use super::{Case, Findings, deliveries, output};
use crate::Promise;
use crate::course::Sliced;
use crate::records::Source;
use crate::spans::{DAWN, NEVER, Span, Time, seconds, since};
use crate::summary::KeyId;

/// A running peer writes a sample every second, so a gap this long means that lines are missing.
const SILENCE_MAX: Time = 10_000_000;

pub(super) fn judge(case: Case, source: &impl Source) -> Findings {
    let mut replay = Replay {
        case,
        out: Findings { peer: case.peer, ..Findings::default() },
        identity: None,
        started_us: 0,
        last_line: DAWN,
        flow: Flow::new(case, false),
        reported_bytes: 0,
        expulsions: Expulsions::new(case.life),
        pace: Pace::new(case.key_interval()),
        refusals: Vec::new(),
        saves: Vec::new(),
    };
    replay.out.conduct.course.sent = Sliced::new(case.end);
    let follower = Follower::new(case, &mut replay.out);
    let step = |line: &Line| {
        replay.step(line);
        follower.iter().for_each(|it| it.step(&mut replay.out, replay.last_line, &line.event));
    };
    if let Err(what) = source.replay(case.peer, step) {
        replay.out.breach(Promise::Record, replay.last_line.max(0), what);
    }
    replay.end_run(NEVER);
    replay.heard(NEVER);

    let Replay { mut out, identity, expulsions, refusals, saves, .. } = replay;
    let ran = case.life.running.total_within(Span::new(DAWN, NEVER));
    if identity.is_none() && ran >= case.key_interval() {
        out.breach(Promise::Record, case.life.processes[0].span.from, "the record is missing");
    }
    out.conduct.refusals = refusals.into_iter().collect();
    expulsions.finish(&case, &mut out, source.proofs(case.peer));
    deliveries::judge(&case, &mut out);
    output::judge(&case, &mut out, &saves);
    out
}

struct Replay<'a> {
    case: Case<'a>,
    out: Findings,
    /// From the latest `up`.
    identity: Option<PeerId>,
    /// When it last began a download: at a start, or for another release.
    started_us: u64,
    last_line: Time,
    flow: Flow<'a>,
    /// The driver's count of this run's received bytes.
    reported_bytes: u64,
    expulsions: Expulsions<'a>,
    pace: Pace,
    refusals: Vec<Span>,
    saves: Vec<Time>,
}

impl Replay<'_> {
    fn step(&mut self, line: &Line) {
        let time = since(self.case.release_us, line.t_us);
        self.heard(time);
        self.follow_course(time, &line.event);
        match line.event {
            Event::Up { peer, .. } => {
                self.started_us = line.t_us;
                self.start_run(time, peer);
            }
            _ if self.identity.is_none() => {
                self.out.breach(Promise::Record, time, "the record does not start with `up`");
            }
            Event::Linked { peer } => self.link(time, peer),
            Event::Unlinked { peer, fault, banned_ms } => self.unlink(time, peer, fault, banned_ms),
            Event::Asked { peer, generation, blocks } => self.ask(time, peer, generation, blocks),
            Event::Recv { from, arrival, age_us, ref block, kept } => {
                self.receive(line.t_us.saturating_sub(age_us), (from, arrival, kept), block);
            }
            Event::Check { ref arrivals, gate, verdict } => {
                arrivals.iter().for_each(|&arrival| self.check(time, arrival, gate, verdict));
            }
            Event::Drop { arrival, why } => self.flow.drop(&mut self.out, time, arrival, why),
            Event::Send { to, ref inputs, ref blocks } => self.send(time, to, inputs, blocks),
            Event::Whole { generation } => self.flow.complete(time, generation),
            Event::Imported { .. } => self.out.conduct.blocks.imported_generations += 1,
            Event::Damaged { .. } => self.out.conduct.blocks.generations_damaged += 1,
            Event::Disclose { chain, index, secret } => self.disclose(time, (chain, index), secret),
            Event::AcceptKey { chain, index, secret } => self.accept(time, (chain, index), secret),
            Event::Expelled { culprit } => self.expulsions.write(time, &[culprit], Expelled),
            Event::Verified { culprit } => self.expulsions.verify(time, culprit),
            Event::Listed { ref culprits } => self.expulsions.vouch(&mut self.out, time, culprits),
            Event::Suspended { ref culprits } => self.expulsions.write(time, culprits, Suspended),
            Event::Reprieved { ref culprits } => self.expulsions.write(time, culprits, Reprieved),
            Event::TurnedAway { expelled } => {
                let promise = if expelled { Promise::HonestStay } else { Promise::BansLapse };
                self.out.breach(promise, time, "an origin turned it away for good");
            }
            Event::Refused { .. } | Event::Doubted { .. } => self.refuse(time),
            Event::Admitted => self.admit(time),
            Event::Corrected { by_ms } => self.correct(time, by_ms),
            // The plan says when an origin's time servers failed.
            Event::Abstaining { .. } => {}
            Event::Slowed => {}
            Event::Hold { leads: true, .. } => {
                self.started_us = line.t_us;
                self.flow.change_lead();
            }
            // The lines come renumbered, and the harness knows what is withdrawn.
            Event::Hold { .. } | Event::LetGo { .. } | Event::ReleaseWithdrawn { .. } => {}
            Event::Pardoned { .. } => {
                let what =
                    "pardoned a culprit, though no launch has an amnesty or lasts for 90 days";
                self.out.breach(Promise::StaysExpelled, time, what);
            }
            Event::Withdrawn => self.withdraw(time),
            // Only what the harness saw it being handed counts as a yes.
            Event::Cleared { .. } => {}
            Event::Saved { received_bytes } => self.save(time, received_bytes),
            Event::Control { sent_bytes, received_bytes } => {
                self.out.conduct.control_sent_bytes += sent_bytes;
                self.out.conduct.control_received_bytes += received_bytes;
            }
            Event::Served { sent_bytes, relayed_bytes } => {
                self.out.conduct.served_bytes += sent_bytes;
                self.out.conduct.relayed_bytes += relayed_bytes;
            }
            Event::Sample { received_bytes, progress } => {
                self.reported_bytes = received_bytes;
                self.flow.hold(&mut self.out, time, self.case.scaled(progress.unchecked_bytes));
            }
        }
    }

    fn follow_course(&mut self, time: Time, event: &Event) {
        let course = &mut self.out.conduct.course;
        match event {
            Event::Send { blocks, .. } => {
                let layout = self.case.releases.layout();
                let len: usize = blocks.iter().map(|it| layout.block_len_of(it.generation)).sum();
                course.sent.add(time, self.case.scaled(len as u64));
            }
            _ if !self.saves.is_empty() => {}
            Event::Linked { .. } => course.link(time),
            Event::Recv { .. } | Event::Imported { .. } => course.receive(time),
            Event::Whole { .. } => course.whole = Some(time),
            _ => {}
        }
    }

    fn heard(&mut self, time: Time) {
        let gap = Span::new(self.last_line, time);
        self.last_line = time;
        if gap.len() > SILENCE_MAX {
            let running = &self.case.life.running;
            if let Some(silent) = running.within(gap).find(|part| part.len() > SILENCE_MAX) {
                let what = format!("ran for {} s and recorded nothing", seconds(silent.len()));
                self.out.breach(Promise::Record, silent.from, what);
            }
        }
    }

    fn start_run(&mut self, time: Time, identity: PeerId) {
        // What a complete copy fetches again after rot has no labels.
        let is_download =
            self.case.plan.peers[self.case.peer].role == Role::Player && self.saves.is_empty();
        let inherited = if is_download { self.flow.outlasting(time) } else { Vec::new() };
        self.end_run(time);
        self.flow.inherit(inherited);
        if self.case.life.names != [identity.into()] {
            let what = "its key is not the one key that the harness saw it start with";
            self.out.breach(Promise::Record, time, what);
        }
        self.identity = Some(identity);
        self.pace.restart(time);
    }

    fn end_run(&mut self, time: Time) {
        self.admit(time);
        let corrections = &mut self.out.conduct.corrections;
        corrections.extend(corrections.last().map(|_| (time, 0)));
        self.out.conduct.links.values_mut().for_each(|links| close(links, time));
        self.out.conduct.received_bytes += self.run_bytes();
        self.reported_bytes = 0;
        let mut next = Flow::new(self.case, self.identity.is_some());
        if time != NEVER {
            self.flow.bequeath(&mut next);
        }
        std::mem::replace(&mut self.flow, next).finish(&mut self.out);
    }

    /// The driver's count may be a second old when a kill comes; the blocks are a lower bound.
    fn run_bytes(&self) -> u64 {
        self.reported_bytes.max(self.flow.received_bytes)
    }

    fn link(&mut self, time: Time, peer: PeerId) {
        self.expulsions.forbid(&mut self.out, time, peer, "let in");
        self.out.conduct.neighbour(peer).links.push(time);
        if !self.case.plan.withdrawals.is_empty() {
            let links = self.out.conduct.links.entry(peer.into()).or_default();
            close(links, time);
            links.push(Span::new(time, NEVER));
        }
    }

    fn unlink(&mut self, time: Time, peer: PeerId, fault: Option<Fault>, banned_ms: u64) {
        if let Some(links) = self.out.conduct.links.get_mut(&peer.into()) {
            close(links, time);
        }
        let dealings = self.out.conduct.neighbour(peer);
        if banned_ms > 0 {
            let banned = banned_ms.saturating_mul(1000).min(NEVER as u64) as Time;
            dealings.bans.push(Span::new(time, NEVER.min(time + banned)));
        }
        let Some(fault) = fault else { return };
        match dealings.faults.iter_mut().find(|(known, _)| *known == fault) {
            Some((_, count)) => *count += 1,
            None => dealings.faults.push((fault, 1)),
        }
    }

    fn ask(&mut self, time: Time, peer: PeerId, generation: u32, blocks: u8) {
        self.expulsions.forbid(&mut self.out, time, peer, "asked for blocks from");
        self.forbid_while_refused(time, "asked for blocks");
        self.forbid_once_withdrawn(time, "asked for blocks");
        self.flow.ask(peer, generation, blocks);
    }

    fn receive(
        &mut self,
        arrived_us: u64,
        (from, arrival, kept): (PeerId, Arrival, Kept),
        block: &BlockId,
    ) {
        let arrived = since(self.case.release_us, arrived_us);
        // This also keeps a peer from dating a block back, to before a key's disclosure.
        let by_us = if kept == Kept::Leftover { self.started_us } else { arrived_us };
        if self.case.ledger.denies(from.into(), self.case.life.names[0], block, by_us) {
            let what = format!("honest {} had not recorded sending block {arrival}", from.short());
            self.out.breach(Promise::Record, arrived, what);
        }
        self.flow.receive(&mut self.out, arrived, (from, arrival, kept), block);
    }

    fn check(&mut self, time: Time, arrival: Arrival, gate: Gate, verdict: Verdict) {
        if let Some(block) = self.flow.get(arrival).filter(|_| verdict == Verdict::Pass) {
            let did = "accepted a block from";
            self.expulsions.forbid(&mut self.out, block.arrived, block.from, did);
        }
        self.flow.check(&mut self.out, time, arrival, gate, verdict);
    }

    fn send(&mut self, time: Time, to: PeerId, inputs: &[Arrival], blocks: &[BlockId]) {
        self.expulsions.forbid(&mut self.out, time, to, "served");
        self.forbid_while_refused(time, "sent blocks");
        self.forbid_once_withdrawn(time, "sent blocks");
        let dealings = self.out.conduct.neighbour(to);
        dealings.sent += blocks.len() as u32;
        dealings.sent_bytes +=
            blocks.iter().map(|it| self.case.block_bytes(it.generation)).sum::<u64>();
        self.flow.send(&mut self.out, time, inputs, blocks);
    }

    fn disclose(&mut self, time: Time, key: KeyId, secret: Digest) {
        let place = self.identity.and_then(|key| self.case.releases.first().origin_index(&key));
        if place != Some(key.0.origin) {
            let what = format!("disclosed a key of chain {}, which is not its own", key.0);
            return self.out.breach(Promise::KeysAreTrue, time, what);
        }
        if let Err(what) = self.pace.disclose(time, key) {
            self.out.breach(Promise::KeysAreTrue, time, what);
        }
        self.out.keys.disclose(key, secret, (time, self.case.peer));
    }

    fn accept(&mut self, time: Time, key: KeyId, secret: Digest) {
        self.out.keys.accept(key, secret, (time, self.case.peer));
        if self.case.life.clock_beyond(self.case.plan.max_skew_us as Time).start() != NEVER {
            self.out.conduct.keys_accepted.push((time, key));
        }
    }

    fn correct(&mut self, time: Time, by_ms: i64) {
        if !self.case.plan.correct_clocks {
            self.out.breach(Promise::WrongClockIsRefused, time, "corrected its clock unasked");
        } else if by_ms != 0 && self.open_refusal().is_none() {
            let what = "corrected its clock and reported no refusal";
            self.out.breach(Promise::WrongClockIsRefused, time, what);
        }
        self.out.conduct.corrections.push((time, by_ms.saturating_mul(1000)));
    }

    /// Saying `refused` is not enough: the peer must stop trading. What it had begun may end.
    fn forbid_while_refused(&mut self, time: Time, did: &str) {
        if self.is_long_refused(time) && !self.is_origin() {
            self.out.breach(Promise::WrongClockIsRefused, time, format!("{did} while refused"));
        }
    }

    /// A line of the very microsecond in which it heard may have come first.
    fn forbid_once_withdrawn(&mut self, time: Time, did: &str) {
        if self.case.life.knows.lasts_from(time - 1) > time {
            let what = format!("{did} after it had heard of the withdrawal");
            self.out.breach(Promise::HeedsAWithdrawal, time, what);
        }
    }

    fn withdraw(&mut self, time: Time) {
        let life = self.case.life;
        if !life.process_at(time).is_some_and(|it| life.has_heard(it.span.from, time)) {
            let what = "stopped for a withdrawal, though it had been handed no true one";
            self.out.breach(Promise::StopsOnlyIfWithdrawn, time, what);
        }
    }

    fn is_origin(&self) -> bool {
        self.case.plan.peers[self.case.peer].role == Role::Origin
    }

    fn is_long_refused(&self, time: Time) -> bool {
        self.open_refusal().is_some_and(|from| time > from + self.case.key_interval())
    }

    fn open_refusal(&self) -> Option<Time> {
        self.refusals.last().filter(|last| last.until == NEVER).map(|last| last.from)
    }

    fn refuse(&mut self, time: Time) {
        if self.open_refusal().is_none() {
            self.refusals.push(Span::new(time, NEVER));
            self.out.conduct.refused_at.push(time);
        }
    }

    fn admit(&mut self, time: Time) {
        close(&mut self.refusals, time);
    }

    fn save(&mut self, time: Time, received_bytes: u64) {
        self.reported_bytes = received_bytes;
        if self.saves.is_empty() {
            let so_far = self.out.conduct.received_bytes + self.run_bytes();
            self.out.conduct.received_bytes_until_saved = so_far;
        }
        self.saves.push(time);
    }
}

/// Ends the last span, if it is still open.
fn close(spans: &mut [Span], time: Time) {
    if let Some(last) = spans.last_mut().filter(|last| last.until == NEVER) {
        last.until = time;
    }
}
