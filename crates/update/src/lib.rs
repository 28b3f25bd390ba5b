//! Makes releases of a game, and brings an installed game to one, downloading only what changed.
//!
//! ```no_run
//! use std::time::Duration;
//! use patchswarm_update::{Event, Game, GameOptions, Login, PeerId, Tokens};
//!
//! # const GAME_ID: &str = "";
//! # fn players_token() -> Result<String, String> { todo!() }
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let pin: PeerId = GAME_ID.parse()?;
//! let options = GameOptions::new("https://example.com/live.channel", pin, "game");
//! let game = Game::open(GameOptions { tokens: Tokens::From(Login::new(players_token)), ..options })?;
//! game.update();
//! while let Some(event) = game.next_event(Duration::MAX) {
//!     match event {
//!         Event::State(it) => println!("{:?}: {:.0}%", it.state, it.fraction * 100.0),
//!         Event::Ended { result, .. } => return Ok(result?),
//!         _ => {}
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! | to | use |
//! | --- | --- |
//! | write a launcher: update, pause, change channel, share | [`Game`] |
//! | run one update and end, as the command does | [`Updater::open`], with a [`Gauge`] for its progress |
//! | learn at once which version a folder holds, and whether it may be started | [`installed`] |
//! | learn what an update would take | [`Game::check`], or [`Target::status`] |
//! | install only some platforms, languages or packs | [`Options::parts`] |
//! | hash an install without changing it | [`verify`] |
//! | make a release | [`Recipe::make`] |
//! | let players fetch a release before they can read it | [`Recipe::seal`] |
//!
//! This layer sits above the swarm, which sees a release as one plain patch of which each player
//! wants some generations. `docs/guide/installs.md` is the guide.

#![cfg_attr(
    test,
    allow(clippy::disallowed_methods, reason = "a test may take a failed look for an absent file")
)]

mod channel;
mod error;
pub mod format;
mod game;
mod heartbeat;
mod install;
mod location;
mod locking;
mod make;
mod mistake;
mod origins;
mod parts;
mod patterns;
mod platform;
mod preload;
mod progress;
mod release;
mod session;
mod sharing;
mod status;
mod swarm;
mod switching;
mod updater;
mod waits;

pub use error::Error;
pub use game::{CallId, Event, Game, GameOptions, Tokens};
pub use install::{Condition, Fault, Installed, Phase, Problem, Report, installed, verify};
pub use location::{
    load_manifest, load_manifest_for_status, load_manifest_to_verify, load_manifest_unless_stopped,
};
pub use locking::{cancel, cancel_run};
pub use make::{Base, ObjectSource, Recipe, Watcher, name_of};
pub use mistake::Mistake;
pub use parts::Parts;
pub use patchswarm_runtime::service::Login;
pub use patchswarm_runtime::{Code, Controls, PeerId, Trust};
pub use progress::{Activity, Gauge, State};
pub use release::{Release, product_of};
pub use sharing::Sharing;
pub use status::{Named, PartStatus, Status, status};
pub use updater::{Options, Target, Updater, finish_after};
