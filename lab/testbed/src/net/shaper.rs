//! A line's rate and queue.

use patchswarm_scenario::seconds;

/// A full packet with its Ethernet header, which is what the shaper charges.
const FRAME_BYTES: f64 = 1514.0;

/// An idle link may send this much at once. It makes up for late timers, which
/// would otherwise cost throughput on a busy machine.
pub(super) const BURST_S: f64 = 0.005;
const BURST_FRAMES_MIN: f64 = 2.0;

/// The slowest modem still holds a sender's first flight.
const QUEUE_FRAMES_MIN: f64 = 16.0;

/// The `tc` command that limits what leaves by `device`, with a drop-tail queue.
pub(super) fn shaper(device: &str, mbit: f64, buffer_us: u64) -> String {
    let bytes_per_s = mbit * 1e6 / 8.0;
    let burst = (bytes_per_s * BURST_S).max(BURST_FRAMES_MIN * FRAME_BYTES);
    let limit = queue_bytes(mbit, buffer_us);
    format!(
        "qdisc add dev {device} root tbf rate {:.0}bit burst {burst:.0} limit {limit:.0}\n",
        mbit * 1e6 / f64::from(patchswarm_slower::factor())
    )
}

/// What a line's queue holds.
pub(super) fn queue_bytes(mbit: f64, buffer_us: u64) -> f64 {
    (mbit * 1e6 / 8.0 * seconds(buffer_us)).max(QUEUE_FRAMES_MIN * FRAME_BYTES)
}
