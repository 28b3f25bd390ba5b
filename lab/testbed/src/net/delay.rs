//! Delay and loss in user space, since many kernels are built without netem.
//!
//! Packets routed into a TUN device are held for half the round trip and written
//! back. The kernel hands them over one by one, never as an offloaded batch, so
//! each is lost or not on its own.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use patchswarm_scenario::Link;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::sys;

/// Traffic for which one thread is started: a fraction of what it can carry, as
/// flows do not spread evenly.
const LANE_MBIT: f64 = 500.0;
const LANES_MAX: usize = 16;

/// Packets moved in one direction before the other gets its turn.
pub(super) const BATCH: usize = 64;

/// 150 MB a lane, or over two seconds of its traffic. Beyond that it drops.
const HELD_PACKETS_MAX: usize = 100_000;

/// How soon an idle lane notices that it should stop.
pub(super) const IDLE_WAIT: Duration = Duration::from_millis(100);

/// A wake-up costs more than a packet, and a slower clock spreads the same packets over more real time. So there a lane
/// rests this long once it has caught up. See journal/a-studios-path-in-the-lab.md.
pub(super) const GATHER: Duration = Duration::from_millis(1);

/// A wire is not meant to wait behind the peers for a core.
const NICENESS: i32 = -10;

pub(super) const MTU: usize = 1500;

/// What the kernel holds for a lane that is waiting for a core.
pub(super) const BACKLOG_PACKETS: usize = 10_000;

/// Threads that move packets, until this is dropped.
#[derive(Default)]
pub(super) struct Wires {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Wires {
    /// Calls `step` again and again. It may wait for up to [`IDLE_WAIT`].
    pub(super) fn spawn(&mut self, mut step: impl FnMut() + Send + 'static) {
        let stop = self.stop.clone();
        self.threads.push(std::thread::spawn(move || {
            sys::set_thread_niceness(NICENESS);
            while !stop.load(Ordering::Relaxed) {
                step();
            }
        }));
    }
}

impl Drop for Wires {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// On a slower clock, lets packets pile up for this long.
pub(super) fn gather(time: Duration) {
    if patchswarm_slower::factor() > 1 {
        std::thread::sleep(time);
    }
}

/// Makes `device` in the calling thread's namespace, with one link's delay and loss for up to
/// `mbit` of traffic. The kernel keeps each flow in one lane, and so in order.
pub(super) fn start(device: &str, link: &Link, mbit: f64, seed: u64) -> Result<Wires> {
    let mut wires = Wires::default();
    for number in 0..((mbit / LANE_MBIT).ceil() as usize).clamp(1, LANES_MAX) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(number as u64);
        let mut lane = Lane {
            tun: sys::open_tun_queue(device)?,
            delay: Duration::from_secs_f64(link.rtt_ms / 2e3),
            loss: link.loss_percent / 100.0,
            rng,
            held: VecDeque::new(),
        };
        wires.spawn(move || lane.step());
    }
    Ok(wires)
}

struct Lane {
    tun: File,
    delay: Duration,
    loss: f64,
    rng: ChaCha8Rng,
    /// All wait equally long, so the oldest is due first.
    held: VecDeque<(Instant, Box<[u8]>)>,
}

impl Lane {
    fn step(&mut self) {
        if self.take_in().max(self.let_out()) < BATCH {
            gather(GATHER);
        }
        let until_due = |(due, _): &(Instant, _)| due.saturating_duration_since(Instant::now());
        let wait = self.held.front().map_or(IDLE_WAIT, until_due).min(IDLE_WAIT);
        let timeout = Timespec::try_from(patchswarm_slower::real(wait)).unwrap_or_default();
        // An interrupted wait only means going round early.
        let _ = poll(&mut [PollFd::new(&self.tun, PollFlags::IN)], Some(&timeout));
    }

    fn take_in(&mut self) -> usize {
        let mut packet = [0; MTU];
        for count in 0..BATCH {
            let Ok(len) = self.tun.read(&mut packet) else { return count };
            if self.held.len() < HELD_PACKETS_MAX && !self.rng.random_bool(self.loss) {
                self.held.push_back((Instant::now() + self.delay, packet[..len].into()));
            }
        }
        BATCH
    }

    fn let_out(&mut self) -> usize {
        let now = Instant::now();
        let due = self.held.iter().take(BATCH).take_while(|(due, _)| *due <= now).count();
        for (_, packet) in self.held.drain(..due) {
            // A packet that the kernel will not take is lost, as on any wire.
            let _ = self.tun.write(&packet);
        }
        due
    }
}
