//! Everything that a MAC check needs from an origin, fetched through neighbours if need be.
//!
//! Seals climb towards the nearest origins, batched at each hop. Stamps come back down the same
//! way, and mark the path that keys then follow down and that requests for tag pages follow up.
//!
//! # Parents
//!
//! A distance can be a lie, so the parent that last answered stays ahead of the others until it misses a
//! timestamp. Once challenges go unanswered, they also go to the neighbour that brought the newest key. A peer
//! also changes parents when a timestamp shows that a key is out, and the key does not follow.
//!
//! # Bounds on the true time
//!
//! A peer keeps its bounds against its monotonic clock, and widens them by a thousandth of the time that passes.
//!
//! | when | the bounds |
//! | --- | --- |
//! | A timestamp overlaps them. | They narrow. An old upper bound yields, since a freeze of the peer makes it false. |
//! | A timestamp lies outside them. | A second pair begins, and a clock that fits any pair is served. |
//! | No answer to a later challenge fits a pair. | That pair is dropped. |
//! | A timestamp abstains, or keys come. | The lower bound rises. Keys are at least `T` apart, so they show a freeze with no origin in reach. |
//! | The wall clock is stepped. | The upper bounds are dropped, since the step may repair a freeze. A step back is refused at once. |
//! | No timestamp comes. | They stand, and so does a refusal. |
//!
//! A correction ends when the system's clock is stepped or the peer restarts. It plays no part in checking
//! blocks, or in how long a suspension lasts.

mod authority;
mod clock;
mod keyring;
mod neighbour_clocks;
mod own_clock;
mod pages;
mod routes;
mod seals;
mod time_source;

pub(crate) use authority::Authority;
pub(crate) use clock::Clock;
pub(crate) use keyring::{Keyring, Learned};
pub(crate) use neighbour_clocks::NeighbourClocks;
pub(crate) use pages::{Pages, Upstream};
pub(crate) use routes::Routes;
pub(crate) use seals::{Queue, Seals};
pub use time_source::TIME_SERVER_ERROR_MS;
pub(crate) use time_source::{StatedTime, TimeSource};
