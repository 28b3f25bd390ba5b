//! Fewer, larger wake-ups for the thread that runs the network.

use std::{
    cell::Cell,
    thread,
    time::{Duration, Instant},
};

use socket2::{Domain, Socket, Type};
use tokio::runtime::Builder;

use crate::socket::BUFFER_WANTED;

/// The thread naps until about this much work has gathered. A wake-up, with its cold caches, then
/// costs little beside the work.
const WORK: Duration = Duration::from_micros(1_500);
/// Or until data fills this share of the socket's buffer. The system's own records take as much again.
const BUFFER_SHARE: f64 = 0.3;
/// The buffer that older Linux systems grant.
const BUFFER_USUAL: usize = 416 << 10;
/// The longest time between wake-ups, and so the most delay that naps add. The uplink's queue
/// would run dry in a longer one.
const PERIOD_MAX: Duration = Duration::from_millis(10);
/// The shortest. A thread that has more than `WORK` to do in it hardly naps at all.
const PERIOD_MIN: Duration = Duration::from_millis(1);
/// The noise that readings of a queue can bear.
const JITTER_MAX: Duration = Duration::from_millis(3);

/// A peer's start is a chain of about ten short exchanges, each of which would wait for a whole nap.
const AWAKE_AT_FIRST: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
struct Rhythm {
    /// When the last nap ended, and how long it really took.
    napped_at: Instant,
    napped_for: Duration,
    woke_at: Instant,
    /// The share of recent periods spent working.
    load: f64,
    /// Bytes read since the last nap, and bytes a second before it.
    read: usize,
    inflow: f64,
}

thread_local! {
    static RHYTHM: Cell<Rhythm> = Cell::new(Rhythm::after(Duration::ZERO, 0.0, 0.0));
}

/// The cheapest runtime to run a [`Network`](crate::Network) on: one thread, which naps.
///
/// A real link delivers packets one by one, and waking for each costs more than handling it. When
/// this thread runs out of work it lets packets gather in the socket for up to 10 ms, as a network
/// card does with interrupts. A thread that was idle is not delayed.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let bytes_max = BUFFER_SHARE * socket_buffer().unwrap_or(BUFFER_USUAL) as f64;
    let first_nap = Instant::now() + AWAKE_AT_FIRST;
    crate::build_runtime(
        Builder::new_current_thread()
            .on_thread_park(move || {
                if Instant::now() >= first_nap {
                    nap(bytes_max)
                }
            })
            .on_thread_unpark(|| RHYTHM.set(Rhythm { woke_at: Instant::now(), ..RHYTHM.get() })),
    )
}

/// A runtime for a server's [`Network`](crate::Network), with so many `threads`.
///
/// Each naps for up to a millisecond when it runs out of work, or it would wake for every
/// acknowledgement.
pub fn server_runtime(threads: usize) -> std::io::Result<tokio::runtime::Runtime> {
    let nap = || {
        thread::sleep(PERIOD_MIN.saturating_sub(RHYTHM.get().napped_at.elapsed()));
        RHYTHM.set(Rhythm::after(Duration::ZERO, 0.0, 0.0));
    };
    let mut builder = Builder::new_multi_thread();
    crate::build_runtime(builder.worker_threads(threads).thread_name("network").on_thread_park(nap))
}

/// How much of the delay of a packet that is read `now` may be our own doing, beyond mere noise.
/// A neighbour that took it for a queue would slow down, and slowing down would not shorten it.
pub(crate) fn own_delay(now: Instant) -> Duration {
    RHYTHM.get().own_delay(now)
}

/// Counts bytes that came through the socket.
pub(crate) fn on_read(bytes: usize) {
    let rhythm = RHYTHM.get();
    RHYTHM.set(Rhythm { read: rhythm.read.saturating_add(bytes), ..rhythm });
}

/// What the network's sockets, which do not exist yet, will be granted.
fn socket_buffer() -> std::io::Result<usize> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_recv_buffer_size(BUFFER_WANTED)?;
    socket.recv_buffer_size()
}

fn nap(bytes_max: f64) {
    let Rhythm { napped_at, woke_at, load, read, inflow, .. } = RHYTHM.get();
    let now = Instant::now();
    let (worked, passed) = (now - woke_at, now - napped_at);
    let period = period(load, inflow / bytes_max);
    thread::sleep(period.saturating_sub(passed));
    let load = 0.9 * load + 0.1 * worked.div_duration_f64(period.max(passed));
    // A rise counts at once, since a full socket loses packets.
    let inflow = (read as f64 / period.max(passed).as_secs_f64()).max(0.9 * inflow);
    RHYTHM.set(Rhythm::after(now.elapsed(), load, inflow));
}

/// `fills` is how many times a second the socket would fill.
fn period(load: f64, fills: f64) -> Duration {
    let seconds = (WORK.as_secs_f64() / load).min(1.0 / fills).min(PERIOD_MAX.as_secs_f64());
    Duration::from_secs_f64(seconds).max(PERIOD_MIN)
}

impl Rhythm {
    /// The state at the end of a nap.
    fn after(napped_for: Duration, load: f64, inflow: f64) -> Self {
        let now = Instant::now();
        Self { napped_at: now, napped_for, woke_at: now, load, read: 0, inflow }
    }

    fn own_delay(&self, now: Instant) -> Duration {
        // What gathered during a nap is read straight after it.
        match now.saturating_duration_since(self.napped_at) < JITTER_MAX {
            true => self.napped_for.saturating_sub(JITTER_MAX),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn micros(load: f64, fills: f64) -> f64 {
        (period(load, fills).as_secs_f64() * 1e6).round()
    }

    #[test]
    fn naps_shorten_as_the_load_grows() {
        let periods = [0.0, 0.1, 0.5, 2.0].map(|load| micros(load, 0.0));
        assert_eq!(periods, [10_000.0, 10_000.0, 3_000.0, 1_000.0]);
    }

    #[test]
    fn naps_end_before_a_fast_download_fills_the_socket() {
        let periods = [10.0, 500.0, 1e4].map(|fills| micros(0.1, fills));
        assert_eq!(periods, [10_000.0, 2_000.0, 1_000.0]);
    }

    #[test]
    fn only_what_is_read_straight_after_a_long_nap_is_excused() {
        let excused = |nap_ms, later_ms| {
            let rhythm = Rhythm::after(Duration::from_millis(nap_ms), 0.0, 0.0);
            rhythm.own_delay(rhythm.napped_at + Duration::from_millis(later_ms)).as_millis()
        };
        assert_eq!([excused(10, 1), excused(2, 1), excused(10, 20)], [7, 0, 0]);
    }
}
