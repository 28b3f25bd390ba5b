//! What `patchswarm serve` adds to an origin or a seeder. It parses no arguments and prints nothing.
//!
//! No launcher links this crate. A player's side is [`patchswarm_runtime::service`]. docs/guide/servers.md is the manual, and
//! docs/reference.md has the requests.
//!
//! | module | its job |
//! | --- | --- |
//! | `serving` | runs all this beside an origin or a seeder |
//! | `host` | starts and ends the service |
//! | `http` | connections, TLS and their limits |
//! | `api` | the answer to each request |
//! | `login` | checks login tokens |
//! | `clock` | the checked time |
//! | `records` | the private store: bans, each account's machines, and what the servers tell each other |
//! | `fleet`, `list` | the enrolled seeders, and their signed list in the game's store |
//! | `list_changes` | brings a seeder's list up to date |
//! | `bars` | the list by which a server's own peers turn accounts away |
//! | `note` | a file in a server's own folder |
//! | `tally`, `roll` | counts players, waits and bytes |
//! | `duties` | what the service does by itself, every second or two |
//! | `join` | a seeder's side |
//! | `operator` | an operator's side |

mod api;
mod bars;
mod clock;
mod duties;
mod error;
mod fleet;
mod host;
mod http;
mod join;
mod list;
mod list_changes;
mod login;
mod messages;
mod note;
mod operator;
mod records;
mod refusal;
mod roll;
mod service;
mod serving;
mod tally;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use patchswarm_runtime::Controls;

pub use crate::error::Error;
pub use crate::http::Certificate;
pub use crate::messages::parse_region;
pub use crate::operator::Operator;
pub use crate::serving::{Event, Hosting, Seeding, Serving};

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Does the `work` on a thread of its own until the `controls` are stopped. It returns the pause until its next turn.
/// Nobody waits for the thread, since a store may hold it up for minutes.
fn repeat(
    name: &str,
    controls: &Controls,
    mut work: impl FnMut() -> Duration + Send + 'static,
) -> Result<(), Error> {
    let controls = controls.clone();
    let run = move || {
        while !controls.is_stopped() {
            controls.sleep(work());
        }
    };
    thread::Builder::new().name(name.into()).spawn(run).map(drop).map_err(Error::system)
}
