//! One household's downlink, a packet at a time: our senders, a TCP download and a game.

use std::collections::VecDeque;

use patchswarm_pacing::{Cap, Downlink};
use patchswarm_scenario::{Pie, Verdict};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cubic::Cubic;

const STEP: f64 = 0.001;
const PACKET: f64 = 1514.0;
const MBIT: f64 = 125e3;
/// The packets of a block of 256 KiB.
const BLOCK: u32 = 183;
/// As in the real transport: the time between a link's notes, and the part of a nap that is not excused.
const NOTE_GAP: f64 = 0.008;
const UNEXCUSED: f64 = 0.003;
const TIMEOUT: f64 = 0.15;

/// A line, and how its receiver reads it. Times are seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Line {
    pub(crate) mbit: f64,
    pub(crate) round_trip: f64,
    pub(crate) buffer: f64,
    pub(crate) pie_ms: Option<f64>,
    pub(crate) ecn: Ecn,
    /// The share of packets that is lost whatever the queue.
    pub(crate) loss: f64,
    /// The time between the receiver's wake-ups.
    pub(crate) nap: f64,
}

/// What a line does with packets that may be marked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Ecn {
    Ignored,
    Used,
    /// A faulty router marks them all.
    Mangled,
    /// Another drops them all, so a sender gives them up after a timeout.
    Dropped,
}

/// One of our senders.
#[derive(Clone, Default)]
pub(crate) struct Sender {
    /// If it has other takers: the rate of its turns, each of which is a block, and its uplink's.
    pub(crate) turns: Option<(f64, f64)>,
    /// It skips a packet's number, and marks a packet, whenever the queue is longer than this.
    pub(crate) lies_above: Option<f64>,
    paid_until: f64,
    turn_at: f64,
    sent: u32,
    noted_at: f64,
    /// Losses that only its next packet will show.
    missed: usize,
    /// When it first sent a packet that may be marked.
    marking_since: Option<f64>,
}

impl Sender {
    /// A player with an uplink of `up_mbit`, of which we get `mbit`.
    pub(crate) fn by_turns(mbit: f64, up_mbit: f64) -> Self {
        Self { turns: Some((mbit * MBIT, up_mbit * MBIT)), ..Self::default() }
    }

    /// The packets that it sends in this step.
    fn send(&mut self, now: f64, cap: Cap, rng: &mut ChaCha8Rng) -> u32 {
        let (mut packets, speed) = (0, self.turns.map_or(f64::MAX, |it| it.1));
        while self.paid_until.max(self.turn_at) <= now {
            let burst = ((cap.burst.min(0.005 * speed) / PACKET) as u32).max(1);
            let burst = burst.min(BLOCK - self.sent % BLOCK);
            let time = f64::from(burst) * PACKET / cap.rate.min(speed);
            self.paid_until = self.paid_until.max(now - STEP) + time;
            (packets, self.sent) = (packets + burst, self.sent + burst);
            if let Some((rate, _)) = self.turns.filter(|_| self.sent.is_multiple_of(BLOCK)) {
                let gap = f64::from(BLOCK) * PACKET / rate;
                self.turn_at = self.turn_at.max(now - gap) + gap * rng.random_range(0.0..2.0);
            }
        }
        packets
    }
}

/// Shares of the line, the share of the game's packets that was lost, and its mean wait.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outcome {
    pub(crate) ours: f64,
    pub(crate) tcp: f64,
    pub(crate) game_lost: f64,
    pub(crate) ping: f64,
}

struct Arrival {
    at: f64,
    link: usize,
    /// When it reached the queue, if it has a note.
    noted: Option<f64>,
    missed: usize,
    is_marked: bool,
}

pub(crate) struct Home {
    pub(crate) downlink: Downlink,
    pub(crate) senders: Vec<Sender>,
    pub(crate) tcp: Option<Cubic>,
    pub(crate) line: Line,
    pie: Option<Pie>,
    now: f64,
    /// When the queue will be empty.
    clear_at: f64,
    woke_at: f64,
    /// Each link's cap, in the steps of the last round trip.
    caps: VecDeque<Vec<Option<Cap>>>,
    /// What a sender without a cap sends: like a window, it doubles each round trip.
    uncapped: f64,
    arrivals: VecDeque<Arrival>,
    rng: ChaCha8Rng,
}

impl Home {
    pub(crate) fn new(line: Line, senders: Vec<Sender>, seed: u64) -> Self {
        Self {
            downlink: Downlink::default(),
            senders,
            tcp: None,
            line,
            pie: line.pie_ms.map(|target| Pie::new(target, line.mbit)),
            now: 0.0,
            clear_at: 0.0,
            woke_at: 0.0,
            caps: VecDeque::new(),
            uncapped: 10.0 * PACKET / line.round_trip,
            arrivals: VecDeque::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub(crate) fn run(&mut self, seconds: f64) -> Outcome {
        let (mut sum, steps) = (Outcome::default(), (seconds / STEP).round());
        let packet_share = PACKET / (self.line.mbit * MBIT * seconds);
        for _ in 0..steps as usize {
            self.now += STEP;
            let mut packets = self.offered();
            // The game's packet is too small to add to the queue.
            let game_at = self.rng.random_range(0..=packets.len());
            for at in 0..=packets.len() {
                if at == game_at {
                    sum.game_lost += f64::from(self.judge(false) == Verdict::Drop) / steps;
                    sum.ping += self.queue() / steps;
                }
                let Some(link) = packets.pop() else { break };
                let share = if link.is_some() { &mut sum.ours } else { &mut sum.tcp };
                *share += packet_share * f64::from(self.take(link));
            }
            if self.now >= self.woke_at + self.line.nap {
                self.read();
            }
        }
        sum
    }

    /// The link of each packet that comes in this step. TCP's have none.
    fn offered(&mut self) -> Vec<Option<usize>> {
        let links = 0..self.senders.len();
        self.caps.push_back(links.map(|link| self.downlink.cap(link as u64)).collect());
        let is_due = self.caps.len() as f64 * STEP > self.line.round_trip;
        let caps = if is_due { self.caps.pop_front().unwrap() } else { Vec::new() };
        // Its window holds it near the line's speed.
        let growth = if self.queue() > 0.08 { -1.0 } else { 1.0 };
        self.uncapped *= (growth * STEP / self.line.round_trip).exp2();
        self.uncapped = self.uncapped.min(1.5 * self.line.mbit * MBIT);
        let uncapped = Cap { rate: self.uncapped / caps.len() as f64, burst: self.uncapped * STEP };
        let mut bursts = Vec::new();
        for (link, (sender, cap)) in self.senders.iter_mut().zip(caps).enumerate() {
            bursts
                .push((Some(link), sender.send(self.now, cap.unwrap_or(uncapped), &mut self.rng)));
        }
        bursts.extend(self.tcp.as_mut().map(|tcp| (None, tcp.send(self.now))));
        bursts.shuffle(&mut self.rng);
        bursts.into_iter().flat_map(|(link, count)| (0..count).map(move |_| link)).collect()
    }

    fn queue(&self) -> f64 {
        (self.clear_at - self.now).max(0.0)
    }

    fn allows_marks(&mut self, link: usize) -> bool {
        let since = &mut self.senders[link].marking_since;
        self.downlink.wants_marks()
            && (self.line.ecn != Ecn::Dropped
                || self.now - *since.get_or_insert(self.now) < TIMEOUT)
    }

    fn judge(&mut self, may_mark: bool) -> Verdict {
        let Self { pie, now, clear_at, rng, line, .. } = self;
        let is_refused = may_mark && line.ecn == Ecn::Dropped;
        if is_refused || rng.random_bool(line.loss) || *clear_at - *now > line.buffer {
            return Verdict::Drop;
        }
        let may_mark = may_mark && line.ecn == Ecn::Used;
        pie.as_mut().map_or(Verdict::Pass, |it| it.judge(*now, *clear_at, may_mark, rng))
    }

    /// Whether the packet gets through.
    fn take(&mut self, link: Option<usize>) -> bool {
        let may_mark = link.is_some_and(|link| self.allows_marks(link));
        let (verdict, queue, now) = (self.judge(may_mark), self.queue(), self.now);
        let is_lost = verdict == Verdict::Drop;
        if !is_lost {
            self.clear_at = now + queue + PACKET / (self.line.mbit * MBIT);
        }
        match (link, &mut self.tcp) {
            (Some(link), _) if is_lost => self.senders[link].missed += 1,
            (Some(link), _) => {
                let sender = &mut self.senders[link];
                let noted = (now - sender.noted_at >= NOTE_GAP).then_some(now);
                sender.noted_at = noted.unwrap_or(sender.noted_at);
                let lies = noted.and(sender.lies_above).is_some_and(|above| queue > above);
                let missed = std::mem::take(&mut sender.missed) + usize::from(lies);
                let is_marked =
                    lies || verdict == Verdict::Mark || may_mark && self.line.ecn == Ecn::Mangled;
                self.arrivals.push_back(Arrival {
                    at: now + queue,
                    link,
                    noted,
                    missed,
                    is_marked,
                });
            }
            (None, Some(tcp)) => tcp.sent(now, queue, is_lost),
            (None, None) => {}
        }
        !is_lost
    }

    fn read(&mut self) {
        let (now, excused) = (self.now, (self.line.nap - UNEXCUSED).max(0.0));
        self.woke_at = now;
        while let Some(Arrival { link, noted, missed, is_marked, .. }) =
            self.arrivals.pop_front_if(|it| it.at <= now)
        {
            self.downlink.received(link as u64, PACKET as usize, missed);
            self.downlink.marked(link as u64, is_marked.into());
            if let Some(sent) = noted {
                let wait = now - sent - excused;
                self.downlink.waited(link as u64, wait, self.line.round_trip + now - sent);
                if self.downlink.is_due(now) {
                    self.downlink.advance(now, None);
                }
            }
        }
    }
}
