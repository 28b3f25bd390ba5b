//! One peer's course through a launch, as the harness saw it.

use patchswarm_scenario::timeline::{Bytes32, Ending, Event, Seen};
use patchswarm_scenario::{Peer, PeerIndex};
use serde::{Deserialize, Serialize};

use crate::name::Name;
use crate::spans::{DAWN, NEVER, Span, Spans, Time, since};

/// In which a withdrawal must have been synced.
const WRITE_TIME: Time = 1_000_000;

/// When a peer ran, under which keys, and how wrong its clock was.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Life {
    pub(crate) names: Vec<Name>,
    pub(crate) processes: Vec<Process>,
    /// Its processes, less their pauses, up to the end of the launch.
    pub(crate) awake: Spans,
    /// The same until each was handed a withdrawal. From then on only promise 8 binds it.
    pub(crate) running: Spans,
    /// The pauses in which its clocks stood still.
    pub(crate) frozen: Spans,
    /// When attackers flooded its downlink, as the addition to promise 4a has it.
    pub(crate) flooded: Spans,
    /// When it knew of a withdrawal, or its disk did.
    pub(crate) knows: Spans,
    /// Its dealings with statements.
    pub(crate) seen: Vec<(Time, Seen)>,
    /// For each wipe or rollback, the span whose writes it undid. The span ends when that was done.
    pub(crate) erasures: Vec<Span>,
    /// When the harness made its data rot.
    pub(crate) rots: Vec<Time>,
    /// When the service's ticket reached its disk.
    pub(crate) got_ticket: Option<Time>,
    /// Whose address the harness gave it, and when.
    pub(crate) contacts: Vec<(Time, PeerIndex)>,
    /// The calls and questions about culprits in its part of the timeline.
    pub(crate) challenges: Vec<Challenge>,
    /// Its wall clock's error, from each of these times on.
    clock: Vec<(Time, i64)>,
    pub(crate) peak_rss_bytes: Option<u64>,
    pub(crate) cpu_us: Option<u64>,
}

/// Something that obliges a peer to fetch the proof behind a suspension.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Challenge {
    pub(crate) time: Time,
    pub(crate) culprit: Name,
    /// Whom the culprit called. `None` if the harness asked this life's peer for the proof.
    pub(crate) callee: Option<PeerIndex>,
}

/// From one start to the next stop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Process {
    pub(crate) span: Span,
    pub(crate) ending: Ending,
}

impl Life {
    /// From the peer's part of the timeline, in a launch that lasted until `end`.
    pub(crate) fn new(peer: &Peer, events: &[(Time, Event)], release_us: u64, end: Time) -> Self {
        let mut life = Self { clock: vec![(DAWN, peer.clock_offset_us)], ..Self::default() };
        let mut pauses: Vec<(Span, bool)> = Vec::new();
        let mut floods = Vec::new();
        for &(time, event) in events {
            if let (Event::Resumed | Event::Down { .. }, Some((pause, _))) =
                (event, pauses.last_mut())
            {
                pause.until = pause.until.min(time);
            }
            match event {
                Event::Up { identity } => {
                    // Even an instant restart breaks every span in which the peer was linked.
                    life.stop(time, Ending::Killed);
                    if let Some(last) = life.processes.last_mut() {
                        last.span.until = last.span.until.min(time - 1);
                    }
                    let span = Span::new(time, NEVER);
                    life.processes.push(Process { span, ending: Ending::RunOver });
                    life.names.push(Name::of(&identity.0));
                }
                Event::Rejoined { identity } => life.names.push(Name::of(&identity.0)),
                Event::Down { how } => life.stop(time, how),
                Event::Contact { given } => life.contacts.push((time, given)),
                Event::Called { key, callee } => life.challenge(time, key, Some(callee)),
                Event::AskedForProof { culprit } => life.challenge(time, culprit, None),
                Event::GotTicket => life.got_ticket = Some(time),
                Event::Rot { .. } => life.rots.push(time),
                Event::Flooded { from_us, until_us } => {
                    floods.push(Span::new(since(release_us, from_us), since(release_us, until_us)));
                }
                Event::Wiped => life.erasures.push(Span::new(DAWN, time)),
                Event::RolledBack { to_us } => {
                    life.erasures.push(Span::new(since(release_us, to_us), time));
                }
                Event::Paused { frozen } => pauses.push((Span::new(time, NEVER), frozen)),
                Event::Statements { seen } => life.seen.push((time, seen)),
                Event::Clock { error_us } => life.clock.push((time, error_us)),
                Event::Usage { peak_rss_bytes, cpu_us } => {
                    life.peak_rss_bytes = life.peak_rss_bytes.max(Some(peak_rss_bytes));
                    *life.cpu_us.get_or_insert(0) += cpu_us;
                }
                _ => {}
            }
        }
        life.names.dedup();
        life.flooded = floods.into_iter().collect();
        life.frozen = pauses.iter().filter(|&&(_, frozen)| frozen).map(|&(span, _)| span).collect();
        let stopped = pauses.into_iter().map(|(span, _)| span).chain([Span::new(end, NEVER)]);
        life.awake = life.alive().minus(&stopped.collect());
        life.note_withdrawal();
        life
    }

    /// When the harness saw this.
    pub(crate) fn times_of(&self, what: Seen) -> impl Iterator<Item = Time> + Clone + '_ {
        self.seen.iter().filter(move |&&(_, seen)| seen == what).map(|&(time, _)| time)
    }

    /// From each time that the harness saw such a thing, until that process ended.
    pub(crate) fn since(&self, is_it: impl Fn(Seen) -> bool) -> Spans {
        let times = self.seen.iter().filter(|&&(_, seen)| is_it(seen));
        times
            .filter_map(|&(time, _)| Some(Span::new(time, self.process_at(time)?.span.until)))
            .collect()
    }

    /// Whether it was handed a withdrawal at one of these times, or between them.
    pub(crate) fn has_heard(&self, from: Time, to: Time) -> bool {
        self.times_of(Seen::Heard).any(|time| (from..=to).contains(&time))
    }

    /// Whether it knew of a withdrawal at this place in `seen`. One packet can bring a confirmation and then
    /// the withdrawal, so in the microsecond in which it first hears, the order of the record decides.
    pub(crate) fn knew_at(&self, place: usize) -> bool {
        let (before, after) = self.seen.split_at(place);
        let (time, _) = after[0];
        let hears_later = !self.knows.contains(time - 1)
            && !before.contains(&(time, Seen::Heard))
            && after.contains(&(time, Seen::Heard));
        self.knows.contains(time) && !hears_later
    }

    /// A process knows from when it is told. Its disk must know a moment later, and before a receipt.
    fn note_withdrawal(&mut self) {
        let told = self.since(|it| it == Seen::Heard);
        let written = (self.times_of(Seen::Heard).map(|time| (time, time + WRITE_TIME)))
            .filter_map(|(time, by)| (self.awake.lasts_from(time) > by).then_some(by));
        let on_disk = written.chain(self.times_of(Seen::Synced)).map(|time| self.keeps(time));
        self.knows = on_disk.fold(told.clone(), |all, kept| all.or(&kept));
        self.running = self.awake.minus(&told);
    }

    /// When it had a process, paused or not.
    pub(crate) fn alive(&self) -> Spans {
        self.processes.iter().map(|process| process.span).collect()
    }

    /// The last process that had started by `time`. Its record may go on after it was told to end.
    pub(crate) fn process_at(&self, time: Time) -> Option<Process> {
        self.processes.iter().rfind(|process| process.span.from <= time).copied()
    }

    /// Each error that its clock had, and when.
    pub(crate) fn clock_errors(&self) -> impl Iterator<Item = (Span, i64)> + '_ {
        let ends = self.clock.iter().skip(1).map(|&(time, _)| time).chain([NEVER]);
        self.clock.iter().zip(ends).map(|(&(from, error_us), to)| (Span::new(from, to), error_us))
    }

    /// When its clock was more than `limit_us` off, either way.
    pub(crate) fn clock_beyond(&self, limit_us: i64) -> Spans {
        let beyond = self.clock_errors().filter(|(_, error_us)| error_us.abs() > limit_us);
        beyond.map(|(span, _)| span).collect()
    }

    /// The largest error of its clock that was within `limit_us`.
    pub(crate) fn largest_error_within(&self, limit_us: i64) -> i64 {
        let errors = self.clock.iter().map(|(_, error_us)| error_us.abs());
        errors.filter(|&error_us| error_us <= limit_us).max().unwrap_or(0)
    }

    /// By how much its clock was set back, and forward, within `window`. A freeze sets it back.
    pub(crate) fn clock_steps(&self, window: Span) -> (Time, Time) {
        let steps = self.clock.windows(2).filter(|pair| window.contains(pair[1].0));
        let steps = steps.map(|pair| pair[1].1 - pair[0].1);
        steps.fold((0, 0), |(back, forward), by| (back - by.min(0), forward + by.max(0)))
    }

    /// When its disk holds what was written at `time`. A rollback may bring back what an earlier
    /// wipe or rollback had erased.
    pub(crate) fn keeps(&self, time: Time) -> Spans {
        let mut kept = vec![Span::new(time, NEVER)];
        for erasure in self.erasures.iter().filter(|erasure| time < erasure.until) {
            let copied = kept.iter().any(|it| it.from < erasure.from && erasure.from < it.until);
            match kept.last_mut().filter(|last| last.until == NEVER) {
                Some(open) if !copied => open.until = erasure.until,
                None if copied => kept.push(Span::new(erasure.until, NEVER)),
                _ => {}
            }
        }
        kept.into_iter().collect()
    }

    fn challenge(&mut self, time: Time, culprit: Bytes32, callee: Option<PeerIndex>) {
        self.challenges.push(Challenge { time, culprit: Name::of(&culprit.0), callee });
    }

    fn stop(&mut self, time: Time, ending: Ending) {
        if let Some(open) = self.processes.last_mut().filter(|last| last.span.until == NEVER) {
            (open.span.until, open.ending) = (time, ending);
        }
    }
}
