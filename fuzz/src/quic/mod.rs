//! A stranger who writes its own QUIC packets, against the library under `crates/net`. It needs no
//! ticket to get this far. A panic here costs only the link, but an honest peer could meet it too.

mod crypto;
mod frames;
mod victim;

use std::collections::BTreeMap;
use std::time::Duration;

use arbitrary::Arbitrary;
use noq_proto::PathId;

use self::crypto::{Clear, FINISHED, HELLO, TAG_LEN};
use self::frames::{Frame, Number, Seen, new_id, put};
use self::victim::{Act, FIRST_ID, Victim, id};

const STEPS_MAX: usize = 100;

/// The transport parameters that are numbers, and much what iroh gives.
const PARAMETERS: [(u64, u64); 14] = [
    (0x01, 15_000),
    (0x03, 1472),
    (0x04, 1 << 20),
    (0x07, 1 << 20),
    (0x08, 0),
    (0x09, 4),
    (0x0a, 3),
    (0x0b, 100),
    (0x0e, 5),
    (0x20, 1200),
    (0xff04_de1b, 1000),
    (0x9f81_a176, 2),
    (0x3e, 7),
    (0x3d7f_9112_0401, 32),
];

#[derive(Arbitrary, Debug)]
pub struct Script {
    victim_dials: bool,
    /// How many of the three steps of a proper opening come first.
    opening: u8,
    id_len: u8,
    /// Parameters that are changed, or left out.
    parameters: Vec<(u8, Option<Number>)>,
    /// A server may name another address of its own.
    prefers: Option<u8>,
    steps: Vec<Step>,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Send(Envelope, Vec<Frame>),
    /// The same packet again and again, before the victim has its turn or in between.
    Repeat(Envelope, Vec<Frame>, u8, bool),
    /// One byte alone is no packet. It plants a bug, which must cost only the connection.
    Raw(Vec<u8>),
    Wait(u8),
    Owner(Act),
}

#[derive(Arbitrary, Clone, Copy, Debug, Default)]
struct Envelope {
    level: Level,
    /// Which of the victim's ids it goes to, and so which path.
    to: u8,
    /// Where it comes from, and its ECN bits, if not as usual.
    from: Option<(u8, u8)>,
    /// Packet numbers that are left out before it.
    gap: Option<Number>,
    turns_keys: bool,
}

#[derive(Arbitrary, Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Initial = 0,
    Early = 1,
    Handshake = 2,
    Retry = 3,
    #[default]
    Data = 4,
}

struct Attacker {
    clear: Clear,
    victim: Victim,
    own_id: Vec<u8>,
    /// Where Initial packets go.
    first_id: [u8; 8],
    next: BTreeMap<Level, u64>,
    newest: BTreeMap<(Level, PathId), u64>,
    challenges: Vec<[u8; 8]>,
    key_phase: bool,
}

pub fn run(script: Script) {
    let own_id = vec![0xaa; usize::from(script.id_len.wrapping_add(8) % 21)];
    let clear = Clear { parameters: parameters(&script, &own_id), ..Clear::default() };
    let mut attacker = Attacker {
        victim: Victim::new(clear.clone(), script.victim_dials),
        clear,
        own_id,
        first_id: if script.victim_dials { id(0) } else { FIRST_ID },
        next: BTreeMap::new(),
        newest: BTreeMap::new(),
        challenges: Vec::new(),
        key_phase: false,
    };
    attacker.open(&script);
    script.steps.iter().take(STEPS_MAX).for_each(|step| attacker.take(step));
    attacker.victim.wait(Duration::from_secs(20));
    attacker.victim.act(&Act::Close);
    attacker.victim.wait(Duration::from_secs(5));
}

fn parameters(script: &Script, own_id: &[u8]) -> Vec<u8> {
    let mut numbers = PARAMETERS.map(|(name, value)| (name, Some(value)));
    for &(at, value) in &script.parameters {
        numbers[usize::from(at) % PARAMETERS.len()].1 = value.map(Number::get);
    }
    let mut all = vec![(0x0f, own_id.to_vec())];
    for (name, value) in numbers {
        let mut bytes = Vec::new();
        put(&mut bytes, value);
        all.extend(value.map(|_| (name, bytes)));
    }
    if script.victim_dials {
        all.extend([(0x00, FIRST_ID.to_vec()), (0x02, vec![7; 16])]);
        let preferred = |host| [&[10, 0, 0, host, 0, 1][..], &[0; 18], &[8], &[0xbb; 24]].concat();
        all.extend(script.prefers.map(|host| (0x0d, preferred(host))));
    }
    let mut out = Vec::new();
    for (name, bytes) in all {
        put(&mut out, [name, bytes.len() as u64]);
        out.extend(bytes);
    }
    out
}

impl Attacker {
    fn open(&mut self, script: &Script) {
        let mut ids = if script.victim_dials { vec![0x1e] } else { Vec::new() };
        if !script.parameters.iter().any(|&(at, _)| usize::from(at) % PARAMETERS.len() == 12) {
            for (path, sequence) in (0..8).flat_map(|path| [(path, 0), (path, 1)]).skip(2) {
                new_id(&mut ids, Some(path), [sequence, 0], 8);
            }
        }
        ids.push(1);
        let acks: &[u8] = if script.victim_dials { &[] } else { &[2, 0, 0, 0, 0] };
        let opening = [
            (Level::Initial, vec![6, 0, 1, HELLO]),
            // With an acknowledgement, which gives the victim a round trip to go by.
            (Level::Handshake, [acks, &[6, 0, 1, FINISHED]].concat()),
            (Level::Data, ids),
        ];
        self.victim.run();
        let count = 3usize.saturating_sub((script.opening % 16).saturating_sub(12).into());
        for (level, payload) in opening.into_iter().take(count) {
            self.send(Envelope { level, ..Envelope::default() }, payload);
            self.victim.wait(Duration::from_millis(2));
        }
    }

    fn take(&mut self, step: &Step) {
        match *step {
            Step::Send(envelope, ref frames) => self.repeat(envelope, frames, 1, true),
            Step::Repeat(envelope, ref frames, count, waits) => {
                self.repeat(envelope, frames, count % 80, waits);
            }
            Step::Raw(ref datagram) => match datagram[..] {
                [uses] if self.victim.is_linked() => *self.clear.fuse.lock().unwrap() = Some(uses),
                _ => self.victim.receive(0, 0, datagram),
            },
            Step::Wait(span) => self.victim.wait(Duration::from_millis(u64::from(span).pow(2) / 8)),
            Step::Owner(ref act) => self.victim.act(act),
        }
    }

    fn repeat(&mut self, envelope: Envelope, frames: &[Frame], count: u8, waits: bool) {
        for _ in 0..count {
            self.listen();
            let mut payload = Vec::new();
            frames.iter().for_each(|frame| frame.write(&mut payload, &(&*self, envelope.level)));
            payload.truncate(1400);
            self.send(envelope, payload);
            if waits {
                self.victim.run();
            }
        }
    }

    fn listen(&mut self) {
        for sealed in std::mem::take(&mut *self.clear.sealed.lock().unwrap()) {
            let level = match sealed.first_byte >> 4 {
                0xc => Level::Initial,
                0xe => Level::Handshake,
                _ => Level::Data,
            };
            self.newest.insert((level, sealed.path), sealed.number);
            // Near enough: nothing else that it sends is random.
            let is_challenge = |it: &&[u8]| it[0] == 0x1a && !it[1..].contains(&0);
            let token = sealed.payload.windows(9).take(100).find(is_challenge);
            self.challenges.extend(token.map(|it| <[u8; 8]>::try_from(&it[1..]).unwrap()));
        }
    }

    fn send(&mut self, envelope: Envelope, mut payload: Vec<u8>) {
        let Envelope { level, to, from, gap, turns_keys } = envelope;
        let next = self.next.entry(level).or_default();
        let number = next.wrapping_add(gap.map_or(0, Number::get));
        *next = number.wrapping_add(1);
        let mut packet = Vec::new();
        if level == Level::Data {
            self.key_phase ^= turns_keys;
            packet.push(0x43 | u8::from(self.key_phase) << 2);
            packet.extend(id(to % 64));
        } else {
            let is_first = level == Level::Initial && to % 64 == 0;
            packet.extend([0xc3 | (level as u8) << 4, 0, 0, 0, 1, 8]);
            packet.extend(if is_first { self.first_id } else { id(to % 64) });
            packet.push(self.own_id.len() as u8);
            packet.extend(&self.own_id);
            if level == Level::Initial {
                packet.push(0);
                payload.resize(payload.len().max(1200), 0);
            }
            put(&mut packet, [(4 + payload.len() + TAG_LEN) as u64]);
        }
        packet.extend((number as u32).to_be_bytes());
        packet.extend(payload.into_iter().chain([0; TAG_LEN]));
        let (host, ecn) = from.unwrap_or_default();
        self.victim.receive(host, ecn, &packet);
    }
}

impl Seen for (&Attacker, Level) {
    fn newest(&self, path: u8) -> u64 {
        self.0.newest.get(&(self.1, path.into())).copied().unwrap_or(0)
    }

    fn challenge(&self, back: u8) -> [u8; 8] {
        self.0.challenges.iter().rev().nth((back % 8).into()).copied().unwrap_or_default()
    }
}
