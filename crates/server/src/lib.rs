//! Runs an origin or a seeder. It parses no arguments and prints nothing: it takes a [`Config`], and gives [`Event`]s.
//!
//! One server carries whatever its [`Releases`] list. Channels list other releases as time goes on, and manifests
//! are a list that never changes.
//!
//! | module | its job |
//! | --- | --- |
//! | `server` | starts and stops a peer for each listed release |
//! | `given` | the list, and the files, of a server that is given manifests |
//! | `follow` | those of a server that follows channels, and fetches and deletes releases |
//! | `named`, `site` | finds all the channels of a game in its ledger |
//! | `sources`, `readers` | read each game's ledger for its [keeper](patchswarm_runtime::GameKeeper) |
//! | `import` | takes up the withdrawals that earlier programs have kept |

mod attesting;
mod channels;
mod config;
mod error;
mod follow;
mod given;
mod import;
mod named;
mod readers;
mod server;
mod site;
mod sources;
mod state;

use std::sync::{Mutex, MutexGuard, PoisonError};

use patchswarm_runtime::Controls;

pub use crate::channels::Channels;
pub use crate::config::{Config, Event, Given, MakeOptions, OriginConfig, Releases};
pub use crate::error::Error;
pub use crate::named::NamedGame;

/// Serves until `controls` are stopped, or nothing can be served. `events` is called from several threads.
pub fn run(
    mut config: Config,
    controls: &Controls,
    events: &(dyn Fn(Event) + Sync),
) -> Result<(), Error> {
    config.origin = config.origin.map(OriginConfig::completed).transpose()?;
    let config = &config;
    let served = match &config.releases {
        Releases::Given(given) => given::run(config, given, controls, events),
        Releases::Followed { channels, store } => {
            follow::run(config, (channels, None), store, controls, events)
        }
        Releases::Named { game, store } => {
            follow::run(config, (game.channels(), Some(game)), store, controls, events)
        }
    };
    match served {
        Err(Error::Runtime(patchswarm_runtime::Error::Stopped)) => Ok(()),
        served => served,
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
