//! Everything that a MAC check needs from an origin, fetched through neighbours if need be.
//!
//! Seals climb towards the nearest origins, batched at each hop. Stamps come back down the same
//! way, and mark the path that keys then follow down and that requests for tag pages follow up.

mod authority;
mod clock;
mod keyring;
mod neighbour_clocks;
mod pages;
mod policy;
mod routes;
mod seals;
mod time_source;

pub(crate) use authority::Authority;
pub(crate) use clock::Clock;
pub(crate) use keyring::{Keyring, Learned};
pub(crate) use neighbour_clocks::NeighbourClocks;
pub(crate) use pages::{Pages, Upstream};
pub use policy::{ClockPolicy, OriginTime};
pub(crate) use routes::Routes;
pub(crate) use seals::{Queue, Seals};
pub use time_source::TIME_SERVER_ERROR_MS;
pub(crate) use time_source::{StatedTime, TimeSource};
