//! A line with [troubles](Line), in user space, since many kernels lack netem, PIE and policers.
//!
//! It takes the place of the cable and the two shapers between a home's router and the core.
//! Each end is a TAP device, which hands over frames one by one.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::time::{Duration, Instant};

use anyhow::Result;
use patchswarm_scenario::{Line, Peer, PeerIndex, Pie, Plan, Policer, Verdict};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::event::{PollFd, PollFlags, poll};

use super::delay::{BACKLOG_PACKETS, BATCH, IDLE_WAIT, MTU, Wires};
use super::namespace::{HARDWARE_ADDRESS, Namespace};
use super::shaper::{BURST_S, queue_bytes};
use crate::sys;

const ETHERNET_HEADER: usize = 14;
const UDP: u8 = 17;
/// Both bits of ECN: congestion was met.
const MARKED: u8 = 0b11;
/// Frames that are due within this long of each other leave together, to save wake-ups.
const WAIT_MIN: Duration = Duration::from_micros(250);

/// Whether the line has a trouble that the home's router cannot impose.
pub(super) fn is_needed(line: &Line) -> bool {
    !Line { drops_batches: false, tracks_strangers: false, ..*line }.is_clean()
}

/// Joins `wan` in `peer`'s router to a device of the core, until the result is dropped.
pub(super) fn start(
    plan: &Plan,
    peer: PeerIndex,
    router: &Namespace,
    (core, device): (&Namespace, &str),
) -> Result<Wires> {
    let open = |namespace: &Namespace, name: &str| {
        let tap = namespace.inside(|| sys::open_tap(name))?;
        let settings = format!("address {HARDWARE_ADDRESS} txqueuelen {BACKLOG_PACKETS}");
        namespace.ip(&format!("link set {name} {settings}\n")).map(|()| tap)
    };
    let (home, core) = (open(router, "wan")?, open(core, device)?);
    Ok(carry(home, core, &plan.peers[peer], plan.buffer_us, plan.seed.wrapping_add(peer as u64)))
}

fn carry(home: File, core: File, peer: &Peer, buffer_us: u64, seed: u64) -> Wires {
    let mut ways = [peer.up_mbit, peer.down_mbit].map(|mbit| Way::new(peer.line, mbit, buffer_us));
    let (mut rng, epoch) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
    let mut wires = Wires::default();
    wires.spawn(move || {
        let now = || epoch.elapsed().as_secs_f64();
        for (way, (mut from, mut to)) in ways.iter_mut().zip([(&home, &core), (&core, &home)]) {
            let mut frame = [0; ETHERNET_HEADER + MTU];
            for _ in 0..BATCH {
                let Ok(len) = from.read(&mut frame) else { break };
                way.take(&mut frame[..len], now(), &mut rng);
            }
            let due_by = now();
            while let Some(frame) = way.pop(due_by) {
                // A frame that the kernel will not take is lost, as on any wire.
                let _ = to.write(&frame);
            }
        }
        let due = ways.iter().flat_map(|way| &way.held).filter_map(|held| held.front());
        let wait = due.map(|(at, _)| Duration::from_secs_f64((at - now()).max(0.0))).min();
        let wait = wait.unwrap_or(IDLE_WAIT).clamp(WAIT_MIN, IDLE_WAIT);
        let mut devices = [&home, &core].map(|device| PollFd::new(device, PollFlags::IN));
        // An interrupted wait only means going round early.
        let _ = poll(&mut devices, patchswarm_slower::real(wait).try_into().ok().as_ref());
    });
    wires
}

/// One direction. Times are seconds.
struct Way {
    line: Line,
    bytes_per_s: f64,
    queue_max: f64,
    /// When all that is queued will have passed.
    clear_at: f64,
    pie: Option<Pie>,
    policer: Option<Policer>,
    /// Frames on time, and late ones. Each kind is in the order in which it is due.
    held: [VecDeque<(f64, Box<[u8]>)>; 2],
}

impl Way {
    fn new(line: Line, mbit: f64, buffer_us: u64) -> Self {
        let bytes_per_s = mbit * 1e6 / 8.0;
        Self {
            line,
            bytes_per_s,
            queue_max: queue_bytes(mbit, buffer_us) / bytes_per_s,
            clear_at: 0.0,
            pie: line.pie_ms.map(|target_ms| Pie::new(target_ms, mbit)),
            policer: line.udp_mbit.map(Policer::new),
            held: Default::default(),
        }
    }

    fn take(&mut self, frame: &mut [u8], now: f64, rng: &mut ChaCha8Rng) {
        let len = frame.len();
        let Some(mut header) = Header::of(frame) else { return };
        let policer = self.policer.as_mut().filter(|_| header.protocol() == UDP);
        if len > ETHERNET_HEADER + self.line.mtu.unwrap_or(MTU)
            || policer.is_some_and(|policer| !policer.admits(len, now))
            || self.clear_at - now > self.queue_max
        {
            return;
        }
        let may_mark = self.line.ecn && header.ecn() != 0;
        match self.pie.as_mut().map(|pie| pie.judge(now, self.clear_at, may_mark, rng)) {
            Some(Verdict::Drop) => return,
            Some(Verdict::Mark) => header.mark(),
            Some(Verdict::Pass) | None => {}
        }
        self.clear_at = self.clear_at.max(now - BURST_S) + len as f64 / self.bytes_per_s;
        let is_late = rng.random_bool(self.line.late_percent / 100.0);
        let due = self.clear_at.max(now) + if is_late { self.line.late_ms / 1e3 } else { 0.0 };
        self.held[usize::from(is_late)].push_back((due, (*frame).into()));
    }

    /// The next frame, if it is due by `now`.
    fn pop(&mut self, now: f64) -> Option<Box<[u8]>> {
        let fronts = self.held.iter_mut().filter_map(|held| Some((held.front()?.0, held)));
        let (due, held) = fronts.min_by(|a, b| a.0.total_cmp(&b.0))?;
        held.pop_front_if(|_| due <= now).map(|(_, frame)| frame)
    }
}

/// The first twenty bytes of an IP packet.
struct Header<'a>(&'a mut [u8; 20]);

impl<'a> Header<'a> {
    fn of(frame: &'a mut [u8]) -> Option<Self> {
        frame.get_mut(ETHERNET_HEADER..)?.first_chunk_mut().map(Self)
    }

    fn is_ipv4(&self) -> bool {
        self.0[0] >> 4 == 4
    }

    fn protocol(&self) -> u8 {
        self.0[if self.is_ipv4() { 9 } else { 6 }]
    }

    fn ecn(&self) -> u8 {
        (self.0[1] >> if self.is_ipv4() { 0 } else { 4 }) & MARKED
    }

    fn mark(&mut self) {
        if !self.is_ipv4() {
            return self.0[1] |= MARKED << 4;
        }
        // The checksum is the complement of a sum, so it falls by what the field gains (RFC 1624).
        let checksum = u16::from_be_bytes([self.0[10], self.0[11]]);
        let (sum, carry) = (!checksum).overflowing_add((MARKED - self.ecn()).into());
        self.0[10..12].copy_from_slice(&(!(sum + u16::from(carry))).to_be_bytes());
        self.0[1] |= MARKED;
    }
}
