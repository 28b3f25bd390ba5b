//! The transport: it moves opaque frames between peers and knows nothing of the protocol.
//!
//! A link is a QUIC connection, on iroh, and beside it a [`channel`] with three [`Lane`]s each way.
//! All links share one pacer, so that urgent frames overtake bulk data on the whole uplink and not
//! just within a link. It runs the controllers of `patchswarm_pacing`, which keep both ends' queues
//! short. Peers behind NAT find each other with the origins' help. No outside service is ever contacted.

mod bell;
mod budget;
mod callers;
pub mod channel;
mod config;
mod descriptors;
mod endpoint;
mod error;
mod event;
mod feedback;
mod host;
mod lines;
mod link;
mod linked;
mod meter;
mod nap;
mod nat;
mod network;
mod pacer;
mod panics;
mod probe;
mod room;
mod route;
mod runtimes;
mod sending;
mod shunned;
mod throttle;
pub mod wire;

pub use channel::Traffic;
pub use config::{Address, Config, Home, RelayService};
pub use descriptors::raise_descriptor_limit;
pub use error::BindError;
pub use event::{Event, Events};
pub use iroh::endpoint::Connection;
pub use nap::runtime;
pub use nat::{spare_addresses, usable_addresses};
pub use network::Network;
pub use panics::{abort_on_fatal_panics, is_contained_panic};
pub use patchswarm_pacing::Lane;
pub use probe::Found;
pub use runtimes::build_runtime;
