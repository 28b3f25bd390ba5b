//! The patchswarm protocol, as state machines that own no socket, file or clock.
//!
//! A driver gives a [`Node`] each [`Input`] with the time, and carries out its [`Output`]s. The
//! runtime and the simulator are two such drivers. docs/protocol.md explains the protocol.

mod billing;
mod census;
mod conduct;
mod context;
mod event;
mod failures;
mod freshness;
mod io;
mod justice;
mod lots;
mod mesh;
mod node;
mod random;
mod reach;
mod settings;
pub mod statements;
pub mod store;
mod time;
mod transfer;
mod watchdog;
pub mod wire;
mod workload;

pub use census::{Census, Surroundings};
pub use event::{Arrival, BlockId, Event, Fault, Gate, Kept, Line, Progress, Unjudged, Verdict};
pub use failures::FAILURE_LIFE;
pub use freshness::{ClockPolicy, OriginTime, TIME_SERVER_ERROR_MS};
pub use io::{Input, LinkId, Machine, Output, TimeAnswer};
pub use justice::Memo;
pub use node::{Node, Supply};
pub use settings::{Afterwards, Goal, Holding, Role, Selection, Settings, Stored};
pub use time::{Now, Time};
pub use transfer::BUSY_LINKS;
pub use transfer::{lag, pace};
