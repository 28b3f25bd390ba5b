//! Decides who sends next, and how fast. It has no socket and no clock, so the real transport and
//! the simulator run the same code.
//!
//! A packet can queue in three places, and each has one controller:
//!
//! | bottleneck | controller | runs at |
//! | --- | --- | --- |
//! | the sender's uplink | [`Uplink`] finds its speed, and the [`Scheduler`] shares it out | the sender |
//! | the receiver's downlink | [`Downlink`] gives each sender a [`Cap`] | the receiver |
//! | anything between them | a loose [`Window`] on each path | the sender |
//!
//! The first two differ only in how they read the queue and spend the rate. One `Governor` finds
//! that rate for both.
//!
//! The [`Rhythm`] says how often all of them run.
//!
//! Times are seconds since any fixed start, and rates are bytes a second, headers included.

mod address;
mod baseline;
mod bucket;
mod downlink;
mod flat_set;
mod governor;
mod handshakes;
mod packet_size;
mod piled_calls;
mod race;
mod reordering;
mod rhythm;
#[cfg(test)]
mod rival;
mod scheduler;
mod slim_map;
mod uplink;
mod window;

pub use address::is_private;
pub use baseline::Baseline;
pub use bucket::Bucket;
pub use downlink::{Cap, Downlink};
pub use handshakes::{CALLER_REMEMBERED, Claim, HandshakePrice, HandshakeRoom, Reading};
pub use packet_size::{PacketSize, Probe, Shape};
pub use piled_calls::PiledCalls;
pub use race::{Brought, Race};
pub use reordering::Reordering;
pub use rhythm::{PERIOD_MAX, PERIOD_SHORT, Rhythm};
pub use scheduler::{CommonOrder, Lane, Scheduler, Sent};
pub use slim_map::{FlatMap, Holder, SlimMap};
pub use uplink::{Loss, QUEUE_TARGET, Sample, Uplink};
pub use window::Window;

/// A full packet on the wire, with its Ethernet header.
const PACKET: f64 = 1514.0;
