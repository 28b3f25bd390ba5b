//! The patchswarm protocol, as state machines that own no socket, file or clock.
//!
//! A driver gives a [`Node`] each [`Input`] with the time, and carries out its [`Output`]s. The
//! runtime and the simulator are two such drivers. docs/protocol.md explains the protocol.

mod allowance;
mod census;
mod context;
mod event;
mod freshness;
mod io;
mod justice;
mod mesh;
mod node;
mod rations;
mod settings;
pub mod store;
mod time;
mod transfer;
pub mod wire;

pub use census::Census;
pub use event::{Arrival, BlockId, Event, Fault, Gate, Line, Progress, Unjudged, Verdict};
pub use io::{Input, LinkId, Machine, Output};
pub use node::Node;
pub use settings::{Role, Settings, Stored};
pub use time::{Now, Time};
pub use transfer::lag;

#[doc(hidden)] pub fn x(name: &'static str, default: u32) -> u32 { static V: std::sync::OnceLock<std::collections::HashMap<String,u32>> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var("X").unwrap_or_default().split(',').filter_map(|p| p.split_once('=')).map(|(k,v)| (k.to_string(), v.parse().unwrap())).collect()).get(name).unwrap_or(&default) }
