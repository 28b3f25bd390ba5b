//! Makes releases of a game, and brings an installed game to one, downloading only what changed.
//!
//! ```no_run
//! use patchswarm_update::{Options, Report, Updater, load_manifest};
//!
//! # const STUDIO_KEY: &str = "";
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let publisher = Some(STUDIO_KEY.parse()?);
//! let url = "https://example.com/live.channel";
//! let manifest = load_manifest(url.as_ref(), publisher, "game".as_ref())?;
//! let mut options = Options::new(manifest, "game".into());
//! options.peer.publisher = publisher;
//! options.peer.location = Some(url.into());
//!
//! let mut updater = Updater::start(options)?;
//! while let Some(report) = updater.next_report() {
//!     match report {
//!         Report::Phase { phase, done_bytes, total_bytes } => {
//!             println!("{phase:?}: {done_bytes} of {total_bytes} bytes");
//!         }
//!         Report::Saved { version, .. } => println!("{version} is ready to play"),
//!         _ => {}
//!     }
//! }
//! updater.wait()?;
//! # Ok(())
//! # }
//! ```
//!
//! | to | use |
//! | --- | --- |
//! | make a release | [`Recipe::make`] |
//! | install, update or repair, and resume after any interruption | [`Updater::start`] |
//! | pause, limit the rates, stop uploading, cancel | [`Updater::controls`] |
//! | learn at once which version a folder holds, and whether it may be started | [`installed`] |
//! | learn what an update would take | [`status()`] |
//! | download it while the game runs | [`Options::fetch_only`] |
//! | install only some platforms, languages or packs | [`Options::parts`] |
//! | let players fetch a release before they can read it | [`Recipe::seal`] |
//! | hash an install without changing it | [`verify`] |
//!
//! This layer sits above the swarm, which sees a release as one plain patch of which each player
//! wants some generations. `docs/updates.md` is the guide.

mod error;
pub mod format;
mod heartbeat;
mod install;
mod location;
mod make;
mod mistake;
mod origins;
mod parts;
mod patterns;
mod platform;
mod preload;
mod release;
mod session;
mod status;
mod swarm;
mod switching;
mod updater;
mod waits;

pub use error::Error;
pub use install::{Condition, Fault, Installed, Phase, Problem, Report, installed, verify};
pub use location::{
    load_manifest, load_manifest_for_status, load_manifest_to_verify, load_manifest_unless_stopped,
};
pub use make::{Base, ObjectSource, Recipe, Watcher, name_of};
pub use mistake::Mistake;
pub use parts::Parts;
pub use release::{Release, product_of};
pub use status::{Named, PartStatus, Status, status};
pub use updater::{Options, Updater, cancel, cancel_run, finish_after};
