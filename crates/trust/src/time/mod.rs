//! What the origins' stamps show about a peer's clock. No check of a block rests on this.
//!
//! All times are milliseconds. `now` is the caller's monotonic clock, and a wall clock is given as
//! its *offset* from that monotonic clock, which stays the same while both clocks work.

mod bounds;
mod origins;

pub use bounds::TimeBounds;
pub use origins::OriginTimes;
