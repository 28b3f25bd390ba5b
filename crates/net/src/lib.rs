//! The transport: it moves opaque frames between peers and knows nothing of the protocol.
//!
//! A link begins with a [`handshake`], and is then a [`channel`] with three [`Lane`]s each way.
//! All links share one pacer, so that urgent frames overtake bulk data on the whole uplink and not
//! just within a link. It runs the controllers of `patchswarm_pacing`, which keep both ends' queues
//! short. Peers behind NAT find each other with the origins' help. No outside service is ever contacted.

mod allowance;
mod bell;
mod budget;
mod callers;
pub mod channel;
mod config;
mod cookies;
mod descriptors;
mod error;
mod event;
mod fair;
mod feedback;
pub mod handshake;
mod host;
mod inlet;
mod lines;
mod link;
mod linked;
mod locks;
mod meter;
mod moving;
mod names;
mod nat;
mod network;
mod pacer;
mod panics;
mod path;
mod periods;
mod port;
mod port_faults;
mod probe;
mod relay;
mod repair;
mod room;
mod route;
pub mod router;
mod runtimes;
mod seeders;
mod sending;
mod shards;
mod shunned;
mod sleeper;
mod socket;
mod throttle;
mod transport;
mod uplink;
pub mod wire;

pub use channel::Traffic;
pub use config::{Address, Config, Home, RelayService};
pub use descriptors::{Descriptors, raise_descriptor_limit};
pub use error::BindError;
pub use event::{Event, Events};
pub use names::look_up;
pub use nat::{spare_addresses, usable_addresses};
pub use network::{Connection, Network};
pub use panics::abort_on_fatal_panics;
pub use patchswarm_pacing::Lane;
pub use port::Alarm;
pub use port_faults::PortFault;
pub use probe::Found;
pub use runtimes::{build_runtime, is_contained_panic, runtime, server_runtime};
pub use seeders::{Seeder, Seeders};
