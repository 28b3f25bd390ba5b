//! A neighbour that holds a link's keys and writes its own packets, against a channel that is in use.

use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use bytes::Bytes;
use patchswarm_net::channel::{Arrival, Channel, PathFacts};
use patchswarm_net::wire::{Ack, Part, Piece};
use patchswarm_pacing::Lane;

const FRAME_MAX: usize = 20_000;
/// Three lanes' first credit, and a frame more in each.
const UNTAKEN_MAX: usize = 3 * ((64 << 10) + FRAME_MAX + 128);

static ZEROS: [u8; 1 << 16] = [0; 1 << 16];

#[derive(Arbitrary, Debug)]
pub enum Step {
    /// The neighbour sends a packet, which may be lost.
    Packet(Vec<Hostile>, bool),
    /// Bytes that are not sealed.
    Forged(Vec<u8>),
    /// The victim queues a frame in two parts.
    Push(u8, u8, u16),
    Recall(u8),
    /// The victim's owner takes the frames that have come.
    Take,
    /// The victim sends so many packets of a lane.
    Turn(u8, u8),
    Wait(u16),
    HasMemory(bool),
    StopReceiving,
}

#[derive(Arbitrary, Debug)]
pub enum Hostile {
    Bytes(Vec<u8>),
    Piece { lane: u8, frame: u8, frame_len: u16, offset: u16, len: u8 },
    Ack { delay: u8, end: u8, runs: Vec<(u8, u8)> },
    Credit([u32; 3]),
    Ping,
}

pub fn run(steps: Vec<Step>) {
    let (mut now, secret) = (Instant::now(), [[1; 32], [2; 32]]);
    let path = PathFacts { round_trip: Duration::from_millis(40), packet_max: 1472 };
    let [mut victim, mut neighbour] =
        [true, false].map(|is_caller| Channel::new(&secret, is_caller, [FRAME_MAX; 3], path, now));
    let (mut arrivals, mut has_taken) = (Vec::new(), false);
    for step in steps {
        match step {
            Step::Packet(parts, is_lost) => {
                let parts: Vec<_> = parts.iter().flat_map(encode).collect();
                check_round_trip(&parts);
                let batch = neighbour.write_raw(&parts, now).filter(|_| !is_lost);
                let mut packet = batch.map(|batch| batch.seal()).unwrap_or_default();
                if victim.receive(&mut packet, Lane::Bulk, now, &mut arrivals).is_err() {
                    return;
                }
            }
            Step::Forged(mut bytes) => {
                assert_eq!(victim.receive(&mut bytes, Lane::Bulk, now, &mut arrivals), Ok(false));
            }
            Step::Push(number, head, body) => {
                let parts = [head.into(), body].map(|len| Bytes::from(&ZEROS[..len.into()]));
                _ = victim.push(lane(number), parts);
            }
            Step::Recall(number) => _ = victim.recall(lane(number)),
            Step::Take => {
                for arrival in arrivals.drain(..) {
                    if let Arrival::Frame(lane, frame) = arrival {
                        assert!(frame.len() <= FRAME_MAX);
                        victim.on_taken(lane, frame.len());
                        has_taken = true;
                    }
                }
            }
            Step::Turn(number, packets) => take_turn(&mut victim, lane(number), packets, now),
            Step::Wait(ms) => now += Duration::from_millis(ms.into()) / 16,
            Step::HasMemory(has_memory) => victim.set_has_memory(has_memory),
            Step::StopReceiving => victim.stop_receiving(),
        }
        if victim.inspect(now).is_err() {
            return;
        }
        victim.on_time(now);
        victim.write_due(now).map(|batch| batch.seal());
        // A loss that has just been found may make a probe due, but the pump must not spin.
        victim.on_time(now);
        victim.write_due(now);
        assert!(victim.deadline().is_none_or(|at| at > now));
        let own =
            victim.unacknowledged() + Lane::ALL.map(|it| victim.queued(it)).iter().sum::<usize>();
        assert!(has_taken || victim.held() - own <= UNTAKEN_MAX);
    }
}

fn take_turn(victim: &mut Channel, lane: Lane, packets: u8, now: Instant) {
    let (mut batch, was_ready) = (victim.batch(), victim.is_ready(lane));
    victim.write(lane, 1 + usize::from(packets), None, &mut batch, now);
    assert!(!was_ready || !batch.seal().is_empty(), "a turn was of no use");
    victim.write_probe(now).map(|batch| batch.seal());
}

fn check_round_trip(mut parts: &[u8]) {
    let mut before = parts;
    while let Some(part) = Part::decode(&mut parts) {
        assert_eq!(part.to_vec(), before[..before.len() - parts.len()]);
        before = parts;
    }
}

fn lane(number: u8) -> Lane {
    Lane::ALL[usize::from(number) % Lane::ALL.len()]
}

fn encode(part: &Hostile) -> Vec<u8> {
    match *part {
        Hostile::Bytes(ref bytes) => bytes.clone(),
        Hostile::Piece { lane: number, frame, frame_len, offset, len } => {
            let (frame, frame_len, offset) = (frame.into(), frame_len.into(), offset.into());
            let bytes = &ZEROS[..len.into()];
            Part::Piece(Piece { lane: lane(number), frame, frame_len, offset, bytes }).to_vec()
        }
        Hostile::Ack { delay, end, ref runs } => {
            let mut above = u32::from(end);
            let ranges = runs.iter().take(100).map(|&(len, gap)| {
                let range = above.saturating_sub(len.into())..above;
                above = range.start.saturating_sub(gap.into());
                range
            });
            let delay = Duration::from_millis(delay.into());
            Part::Ack(Ack { delay, ranges: ranges.collect() }).to_vec()
        }
        Hostile::Credit(limits) => Part::Credit(limits.map(u64::from)).to_vec(),
        Hostile::Ping => Part::Ping(0).to_vec(),
    }
}
