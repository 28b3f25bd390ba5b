//! One time for all machines.
//!
//! Machine 0 says how far it is from the release, and each of the others fixes that instant on its
//! own monotonic clock, which no step of a wall clock moves. They go on asking, but only to
//! measure how far apart they may be.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::sys;

/// Answers of which the tightest counts, since a queue only ever widens one.
const READINGS: usize = 16;

/// The wait for an answer, and between two questions once the launch is under way.
const PATIENCE: Duration = Duration::from_millis(500);

/// An answer that waits behind busy peers says little.
const NICENESS: i32 = -15;

/// The release on this machine's monotonic clock, and how wrong that may be.
pub(crate) struct CommonTime {
    release_us: u64,
    error_us: Arc<AtomicU64>,
}

/// By one answer, machine 0's release lies between these two times of ours.
#[derive(Clone, Copy)]
struct Reading {
    earliest_us: i64,
    latest_us: i64,
}

impl CommonTime {
    /// Fixes the release at `start` on machine 0's wall clock.
    pub(crate) fn agree(machines: &[SocketAddrV4], own: usize, start: Duration) -> Result<Self> {
        let by_wall_us = start.as_micros() as i64 - sys::wall_lead_us();
        ensure!(by_wall_us > sys::now_us() as i64, "the start has passed; give a later --start");
        if own == 0 {
            return Self::keep(machines, own, by_wall_us as u64);
        }
        let socket = open(machines, own)?;
        let in_time = || (sys::now_us() as i64) < by_wall_us;
        let answers = std::iter::from_fn(|| in_time().then(|| ask(&socket))).flatten();
        let best = answers.take(READINGS).min_by_key(|r| r.latest_us - r.earliest_us);
        let best = best.context("machine 0 did not tell the time before the start; is it up?")?;
        let release_us = best.earliest_us.midpoint(best.latest_us);
        Self::serve(socket, own, release_us as u64, best.error_us(release_us))
    }

    /// Goes on with a release that was agreed before.
    pub(crate) fn keep(machines: &[SocketAddrV4], own: usize, release_us: u64) -> Result<Self> {
        Self::serve(open(machines, own)?, own, release_us, 0)
    }

    pub(crate) fn release_us(&self) -> u64 {
        self.release_us
    }

    /// The furthest that our times may have been from machine 0's so far.
    pub(crate) fn error_us(&self) -> u64 {
        self.error_us.load(Ordering::Relaxed)
    }

    fn serve(socket: UdpSocket, own: usize, release_us: u64, error_us: u64) -> Result<Self> {
        let time = Self { release_us, error_us: Arc::new(error_us.into()) };
        let error_us = time.error_us.clone();
        std::thread::Builder::new().spawn(move || {
            sys::set_thread_niceness(NICENESS);
            loop {
                match own {
                    0 => drop(answer(&socket, release_us as i64)),
                    _ => _ = error_us.fetch_max(measure(&socket, release_us), Ordering::Relaxed),
                }
            }
        })?;
        Ok(time)
    }
}

impl Reading {
    fn error_us(self, release_us: i64) -> u64 {
        release_us.abs_diff(self.earliest_us).max(release_us.abs_diff(self.latest_us))
    }
}

fn open(machines: &[SocketAddrV4], own: usize) -> Result<UdpSocket> {
    let socket = UdpSocket::bind(machines[own]).with_context(|| {
        format!("cannot listen on {}; is this machine {own}, and the port free?", machines[own])
    })?;
    if own != 0 {
        socket.connect(machines[0])?;
        socket.set_read_timeout(Some(PATIENCE))?;
    }
    Ok(socket)
}

/// A packet is the asker's time, and room for the time until the release.
fn answer(socket: &UdpSocket, release_us: i64) -> io::Result<()> {
    let mut packet = [[0; 8]; 2];
    let (_, asker) = socket.recv_from(packet.as_flattened_mut())?;
    packet[1] = (release_us - sys::now_us() as i64).to_le_bytes();
    socket.send_to(packet.as_flattened(), asker).map(drop)
}

/// Late answers to earlier questions are passed over.
fn ask(socket: &UdpSocket) -> Option<Reading> {
    let mut packet = [sys::now_us().to_le_bytes(), [0; 8]];
    let asked_us = packet[0];
    let mut exchange = || {
        socket.send(packet.as_flattened())?;
        while socket.recv(packet.as_flattened_mut())? != 16 || packet[0] != asked_us {}
        io::Result::Ok(())
    };
    if exchange().is_err() {
        // A closed port says so at once.
        std::thread::sleep(PATIENCE / 5);
        return None;
    }
    let [asked_us, left_us] = packet.map(i64::from_le_bytes);
    Some(Reading { earliest_us: asked_us + left_us, latest_us: sys::now_us() as i64 + left_us })
}

/// The error by the next few answers. It waits for as long as machine 0 is out of reach.
fn measure(socket: &UdpSocket, release_us: u64) -> u64 {
    let answers = std::iter::repeat_with(|| {
        std::thread::sleep(PATIENCE);
        ask(socket)
    });
    let errors = answers.flatten().map(|reading| reading.error_us(release_us as i64));
    errors.take(READINGS).min().expect("the questions never end")
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_machine_with_a_wrong_wall_clock_gets_the_release_within_its_stated_error() {
        // This process's own address, and a port below those that systems hand out.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let first = SocketAddrV4::new(Ipv4Addr::new(127, 1 + high, middle, low), 7400);
        let machines = [first, SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)];
        let start = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(100);

        let keeper = CommonTime::agree(&machines, 0, start).unwrap();
        let other = CommonTime::agree(&machines, 1, start + Duration::from_secs(50)).unwrap();
        assert!(other.release_us().abs_diff(keeper.release_us()) <= other.error_us());
        assert!(other.error_us() < 25_000_000);
    }
}
