//! The patchswarm protocol, as state machines that own no socket, file or clock.
//!
//! A driver gives a [`Node`] each [`Input`] with the time, and carries out its [`Output`]s. The
//! runtime and the simulator are two such drivers. docs/spec/README.md explains the protocol.
//!
//! # Limits on memory
//!
//! No limit depends on the number of attackers, or on how long keys are missing (promise 6).
//!
//! | what | bounded in |
//! | --- | --- |
//! | generations that are started, whose blocks wait in the output file | `transfer::inventory` |
//! | blocks that are requested or being written | `transfer`, and `transfer::download::long_paths` for fast and long paths |
//! | blocks that add nothing and wait for a verdict, and those moved to disk while no keys come | `transfer::gate`, `transfer::backup` |
//! | blocks that are mixed and not yet sent | `transfer::upload` |
//! | generations that are fetched for a neighbour | `transfer::carrier` |
//! | tag pages, cached or made ahead | `freshness::pages` |
//! | challenges that await their timestamps | `freshness::seals` |
//! | failed blocks, our own and our neighbours' | `justice::accusations`, `justice::docket` |
//! | proofs and log pages that are offered or awaited | `justice::fetcher`, `justice::pool` |
//! | the messages of all links, coming and going | `pacer::memory`, in the crate `net` |

mod billing;
mod census;
mod clock_policy;
mod conduct;
mod context;
mod event;
mod failures;
mod freshness;
mod io;
mod justice;
mod link_id;
mod lots;
mod memo;
mod mesh;
mod node;
mod random;
mod reach;
mod settings;
pub mod statements;
mod statements_io;
pub mod store;
mod time;
mod transfer;
mod watchdog;
pub mod wire;
mod workload;

pub use census::{Census, Surroundings};
pub use clock_policy::{ClockPolicy, OriginTime};
pub use event::{Arrival, BlockId, Event, Fault, Gate, Kept, Line, Progress, Unjudged, Verdict};
pub use failures::FAILURE_LIFE;
pub use freshness::TIME_SERVER_ERROR_MS;
pub use io::{Input, Output, TimeAnswer};
pub use link_id::LinkId;
pub use memo::Memo;
pub use node::{Machine, Node, Supply};
pub use settings::{Afterwards, Goal, Holding, Role, Selection, Settings, Stored};
pub use time::{Now, Time};
pub use transfer::BUSY_LINKS;
pub use transfer::{lag, pace};
