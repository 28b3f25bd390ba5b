//! Two channels, joined by a path that loses, repeats and reorders packets, on a made-up clock.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::wire::{Ack, DATAGRAM_MAX, Piece};

const FRAME_MAX: usize = 100_000;
const STEP: Duration = Duration::from_millis(2);
const ONE_WAY: Duration = Duration::from_millis(20);

struct Pair {
    ends: [Channel; 2],
    /// The frames that each end has been handed, by lane.
    got: [[Vec<Bytes>; 3]; 2],
    /// When each arrives, and where.
    packets: Vec<(Instant, usize, Vec<u8>)>,
    now: Instant,
    rng: StdRng,
    /// The chance that a packet is lost, and likewise repeated or held up.
    trouble: f64,
    packet_max: usize,
    drops_batches: bool,
    /// Whether packets that allow ECN's marks are dropped, and how many batches have allowed them.
    drops_markable: bool,
    markable: usize,
    /// The chance that a packet is late, and by how many steps.
    late: (f64, u32),
    /// Each end gets a core in one of so many steps, and the steps so far.
    turn_every: [u32; 2],
    steps: u32,
}

impl Pair {
    fn new(seed: u64, trouble: f64) -> Self {
        let (now, secret) = (Instant::now(), [[1; 32], [2; 32]]);
        let path = PathFacts { round_trip: 2 * ONE_WAY, packet_max: DATAGRAM_MAX };
        let ends = [true, false].map(|it| Channel::new(&secret, it, [FRAME_MAX; 3], path, now));
        let ((got, packets), rng) = (Default::default(), StdRng::seed_from_u64(seed));
        Self {
            ends,
            got,
            packets,
            now,
            rng,
            trouble,
            packet_max: DATAGRAM_MAX,
            drops_batches: false,
            drops_markable: false,
            markable: 0,
            late: (0.0, 0),
            turn_every: [1; 2],
            steps: 0,
        }
    }

    fn push(&mut self, from: usize, lane: Lane, len: usize) -> Bytes {
        let frame: Bytes = (0..len).map(|_| self.rng.random::<u8>()).collect();
        let head = self.rng.random_range(0..=len.min(2_000));
        self.ends[from].push(lane, [frame.slice(..head), frame.slice(head..)]).unwrap();
        frame
    }

    fn written(&mut self, from: usize) -> Vec<Vec<u8>> {
        if !self.steps.is_multiple_of(self.turn_every[from]) {
            return Vec::new();
        }
        let (end, now, mut batches) = (&mut self.ends[from], self.now, Vec::new());
        end.on_time(now);
        for lane in Lane::ALL {
            while end.is_ready(lane) {
                let mut batch = end.batch();
                end.write(lane, 10, None, &mut batch, now);
                batches.extend([batch].into_iter().chain(end.write_probe(now)));
            }
        }
        batches.extend(end.write_due(now));
        assert!(end.deadline().is_none_or(|at| at > now), "the pump would spin");
        let is_dropped = |it: &Batch| it.size_on_link().min(it.run_len()) > 1_514;
        batches.retain(|it| !(self.drops_batches && is_dropped(it)));
        self.markable += batches.iter().filter(|it| it.allows_marks).count();
        batches.retain(|it| !(self.drops_markable && it.allows_marks));
        batches.into_iter().flat_map(packets).collect()
    }

    fn receive(&mut self, to: usize, mut packet: Vec<u8>) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        self.ends[to].receive(&mut packet, Lane::Bulk, self.now, &mut arrivals).unwrap();
        arrivals
    }

    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);
        let now = self.now;
        for (_, to, packet) in self.packets.extract_if(.., |it| it.0 <= now).collect::<Vec<_>>() {
            for arrival in self.receive(to, packet) {
                let Arrival::Frame(lane, frame) = arrival else { panic!("{arrival:?}") };
                self.ends[to].on_taken(lane, frame.len());
                self.got[to][lane as usize].push(frame);
            }
        }
        for from in 0..2 {
            for packet in self.written(from) {
                for chance in [1.0 - self.trouble, self.trouble] {
                    let held =
                        self.rng.random_bool(self.trouble) as u32 * self.rng.random_range(0..99);
                    let is_late = self.late.0 > 0.0 && self.rng.random_bool(self.late.0);
                    let held = held + u32::from(is_late) * self.late.1;
                    if packet.len() <= self.packet_max && self.rng.random_bool(chance) {
                        self.packets.push((now + ONE_WAY + STEP * held, 1 - from, packet.clone()));
                    }
                }
            }
        }
    }

    /// How long 2 MB take.
    fn time_blocks(&mut self) -> Duration {
        let start = self.now;
        (0..20).for_each(|_| drop(self.push(0, Lane::Bulk, FRAME_MAX)));
        while !self.ends[0].is_delivered(Lane::Bulk) {
            self.step();
            assert!(self.now - start < Duration::from_secs(60), "the link is stuck");
        }
        self.now - start
    }

    fn finish(&mut self) {
        let deadline = self.now + Duration::from_secs(300);
        while self.ends.iter().any(|end| end.held() > 0 || end.deadline().is_some()) {
            self.step();
            assert!(self.now < deadline, "the link is stuck");
        }
    }
}

fn packets(batch: Batch) -> Vec<Vec<u8>> {
    let len = batch.packet_len();
    batch.seal().chunks(len).map(<[u8]>::to_vec).collect()
}

#[test]
fn every_frame_arrives_once_and_whole_whatever_the_path_does() {
    for seed in 0..24 {
        let mut pair = Pair::new(seed, [0.0, 0.02, 0.1, 0.3][seed as usize % 4]);
        let mut sent: [[Vec<Bytes>; 3]; 2] = Default::default();
        for _ in 0..150 {
            let (from, lane) = (pair.rng.random_range(0..2), pair.rng.random_range(0..3));
            let most = [0, 50, 3_000, FRAME_MAX][pair.rng.random_range(0..4)];
            let len = pair.rng.random_range(0..=most);
            sent[1 - from][lane].push(pair.push(from, Lane::ALL[lane], len));
            pair.step();
        }
        pair.finish();
        sent.iter_mut().chain(&mut pair.got).for_each(|lanes| lanes[Lane::Bulk as usize].sort());
        assert!(sent == pair.got, "seed {seed}");
        let lost = pair.ends[0].traffic().lost_packets;
        assert_eq!(lost > 0, pair.trouble > 0.0, "seed {seed}");
    }
}

#[test]
fn a_narrow_path_is_found_and_so_is_its_widening() {
    let mut pair = Pair::new(0, 0.0);
    for (packet_max, found) in [(1_464, 1_464), (1_280, 1_200), (1_400, 1_392), (1_500, 1_472)] {
        pair.packet_max = packet_max;
        pair.now += Duration::from_secs(60);
        (0..20).for_each(|_| drop(pair.push(0, Lane::Bulk, FRAME_MAX)));
        pair.finish();
        assert_eq!(pair.ends[0].batch().packet_len(), found);
    }
}

#[test]
fn a_path_that_is_narrow_or_drops_batches_loses_nothing_but_probes() {
    let clean = Pair::new(0, 0.0).time_blocks();
    for (packet_max, drops_batches) in
        [(1_252, false), (1_392, true), (1_464, false), (1_472, true)]
    {
        let mut pair = Pair { packet_max, drops_batches, ..Pair::new(0, 0.0) };
        assert!(pair.time_blocks() <= clean + 2 * ONE_WAY, "{packet_max}");
        assert_eq!(pair.ends[0].traffic().lost_packets, 0);
    }
}

#[test]
fn a_path_that_shrinks_or_drops_batches_costs_a_few_round_trips() {
    let troubles: [fn(&mut Pair); 2] = [|it| it.packet_max = 1_392, |it| it.drops_batches = true];
    for (trouble, found) in troubles.into_iter().zip([(1_392, true), (1_472, false)]) {
        let shape = |pair: &Pair| {
            let size = &pair.ends[0].flight.size;
            (size.get(), size.may_batch())
        };
        let mut pair = Pair::new(0, 0.0);
        let clean = pair.time_blocks();
        trouble(&mut pair);
        let time = pair.time_blocks();
        assert!(time < clean + 12 * ONE_WAY, "{time:?} against {clean:?}");
        assert_eq!(shape(&pair), found);

        (pair.packet_max, pair.drops_batches) = (DATAGRAM_MAX, false);
        pair.now += Duration::from_secs(10);
        pair.time_blocks();
        assert_eq!(shape(&pair), (DATAGRAM_MAX, true));
    }
}

#[test]
fn late_packets_are_soon_neither_sent_again_nor_missed() {
    for late in [(0.2, 3), (0.05, 10), (0.5, 30)] {
        let mut pair = Pair { late, ..Pair::new(0, 0.0) };
        let mut count = || {
            pair.time_blocks();
            [pair.ends[0].traffic().lost_packets, pair.ends[1].traffic().missed_packets]
        };
        let [_, before, after] = [count(), count(), count()];
        assert!(
            after[0] - before[0] < 14 && after[1] - before[1] < 28,
            "{late:?}: {before:?}, {after:?}"
        );
    }
}

#[test]
fn a_packet_that_is_changed_replayed_or_reflected_brings_nothing() {
    let mut pair = Pair::new(0, 0.0);
    let mut note = || {
        let batch = pair.ends[0].write_raw(&Part::Note(Note::default()).to_vec(), pair.now);
        packets(batch.unwrap()).remove(0)
    };
    let notes: Vec<_> = (0..2_000).map(|_| note()).collect();
    for bit in 0..notes[0].len() * 8 {
        let mut changed = notes[0].clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(pair.receive(1, changed), []);
        assert_eq!(pair.receive(1, notes[0][..bit / 8].to_vec()), []);
    }
    assert_eq!(pair.receive(0, notes[0].clone()), []);
    // Every other one, so that the oldest gaps are forgotten.
    for count in [1, 0] {
        assert!(notes.iter().step_by(2).all(|it| pair.receive(1, it.clone()).len() == count));
    }
}

#[test]
fn a_frame_of_many_gaps_is_refused_but_can_still_be_completed() {
    let mut pair = Pair::new(0, 0.0);
    let mut send = |offset| {
        let piece = Piece { lane: Lane::Bulk, frame: 0, frame_len: 1_000, offset, bytes: &[7] };
        let batch = pair.ends[0].write_raw(&Part::Piece(piece).to_vec(), pair.now).unwrap();
        let mut arrivals = Vec::new();
        let is_taken = pair.ends[1].receive(&mut batch.seal(), Lane::Bulk, pair.now, &mut arrivals);
        (is_taken.unwrap(), arrivals)
    };
    assert_eq!((1..1_000).step_by(2).filter(|&offset| send(offset).0).count(), 5);
    let arrivals: Vec<_> = (0..1_000).flat_map(|offset| send(offset).1).collect();
    assert_eq!(arrivals, [Arrival::Frame(Lane::Bulk, vec![7; 1_000].into())]);
}

#[test]
fn a_neighbour_that_acknowledges_nothing_gets_one_window_and_loses_the_link() {
    let mut pair = Pair::new(0, 0.0);
    pair.ends[0].outboxes[Lane::Bulk as usize].set_credit(u64::MAX);
    (0..50).for_each(|_| drop(pair.push(0, Lane::Bulk, FRAME_MAX)));
    pair.packet_max = 0;
    let deadline = pair.now + Duration::from_secs(16);
    while pair.ends[0].inspect(pair.now).is_ok() {
        pair.step();
        assert!(pair.now < deadline && pair.ends[0].traffic().sent_bytes < 120_000);
    }
}

#[test]
fn a_neighbour_that_calls_everything_lost_cannot_have_it_sent_again_without_end() {
    for lane in Lane::ALL {
        let mut pair = Pair::new(0, 0.0);
        let len = pair.push(0, lane, 4_000).len();
        while pair.ends[0].inspect(pair.now).is_ok() {
            pair.written(0);
            pair.now += STEP;
            let end = pair.ends[0].next_number;
            let none = Ack { delay: Duration::ZERO, ranges: vec![end..end, 0..0] };
            let batch = pair.ends[1].write_raw(&Part::Ack(none).to_vec(), pair.now);
            pair.receive(0, batch.unwrap().seal());
        }
        let times = pair.ends[0].traffic().sent_bytes as usize / len;
        assert!(times < 50, "the frame was sent {times} times");
    }
}

#[test]
fn a_packet_that_was_taken_for_a_replay_is_never_acknowledged() {
    let mut pair = Pair::new(0, 0.0);
    let mut ping = || pair.ends[0].write_raw(&Part::Ping(0).to_vec(), pair.now).unwrap().seal();
    let pings: Vec<_> = (0..1_000).map(|_| ping()).collect();
    // The oldest gaps are forgotten. Then comes a packet from below them all, and then the rest.
    let mut taken = Vec::new();
    for number in (2..1_000).step_by(2).chain([0]).chain((3..1_000).step_by(2)) {
        let is_fresh = !pair.ends[1].arrivals.has(number);
        pair.receive(1, pings[number as usize].clone());
        taken.extend(is_fresh.then_some(number));
    }
    let ack = pair.ends[1].arrivals.take_ack(pair.now).unwrap();
    assert_eq!(ack.ranges.into_iter().flatten().find(|number| !taken.contains(number)), None);
}

#[test]
fn a_late_packet_is_acknowledged_however_many_gaps_came_after_it() {
    let (mut arrivals, now) = (Arrivals::default(), Instant::now());
    let mut ack_after = |number| {
        arrivals.add(number, Some(ACK_DELAY), now);
        arrivals.take_ack(now).unwrap()
    };
    (0..40).step_by(2).for_each(|number| drop(ack_after(number)));
    assert!(ack_after(1).ranges.iter().any(|range| range.contains(&1)));
}

#[test]
fn short_packets_that_end_no_frame_get_few_answers_and_a_frame_its_own_at_once() {
    let note = Part::Note(Note { wants_echo: true, ..Note::default() });
    for part in [Part::Ping(0), Part::Credit([0; 3]), Part::Challenge(1), note] {
        let (mut pair, mut answers) = (Pair::new(0, 0.0), 0);
        for _ in 0..1_000 {
            pair.now += STEP;
            // The first is left out, since a gap is told of at once.
            let [_, packet] = [(); 2].map(|()| pair.ends[0].write_raw(&part.to_vec(), pair.now));
            let arrivals = pair.receive(1, packet.unwrap().seal());
            let asks = |it: &&Arrival| matches!(it, Arrival::Note(note) if note.wants_echo);
            answers += arrivals.iter().filter(asks).count() + pair.written(1).len();
        }
        assert!((4..=12).contains(&answers), "{answers} answers in 2 s to {part:?}");

        pair.push(0, Lane::Control, 1);
        pair.written(0).into_iter().for_each(|packet| _ = pair.receive(1, packet));
        assert!(pair.ends[1].deadline().unwrap() <= pair.now + ACK_DELAY);
    }
}

#[test]
fn blocks_allow_marks_when_asked_unless_the_path_drops_such_packets() {
    let markable = |wants_marks, drops_markable| {
        let mut pair = Pair { drops_markable, ..Pair::new(1, 0.0) };
        let note = Part::Note(Note { wants_marks, ..Note::default() }).to_vec();
        let packet = pair.ends[1].write_raw(&note, pair.now).unwrap().seal();
        pair.receive(0, packet);
        let blocks = [(); 20].map(|()| pair.push(0, Lane::Bulk, 50_000));
        (0..1_500).for_each(|_| pair.step());
        assert_eq!(pair.got[1][Lane::Bulk as usize].len(), blocks.len());
        pair.markable
    };
    assert_eq!(markable(false, true), 0);
    let (passed, dropped) = (markable(true, false), markable(true, true));
    assert!(passed >= 70 && (1..20).contains(&dropped), "{passed}, {dropped}");
}

/// The system dates the starved end's packets, so it acknowledges late and says so.
#[test]
fn a_neighbour_that_gets_a_core_every_200_ms_is_sent_nothing_twice() {
    for turn_every in [[1, 100], [97, 100], [1, 400]] {
        let mut pair = Pair { turn_every, ..Pair::new(1, 0.0) };
        let mut packets_for = |frames: u32| {
            let before = pair.ends[0].traffic().sent_packets;
            for _ in 0..frames {
                pair.push(0, Lane::Control, 100);
                pair.finish();
                (0..pair.rng.random_range(0..400)).for_each(|_| pair.step());
            }
            pair.ends[0].traffic().sent_packets - before
        };
        packets_for(10);
        let packets = packets_for(100);
        assert!(packets <= 103, "{packets} packets for 100 frames, at {turn_every:?}");
    }
}
