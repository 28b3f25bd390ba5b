//! What a game studio does with patchswarm: make releases, and change a game's ledger.
//!
//! Each command takes a plain struct of options, and returns what happened. Nothing here prints.

pub mod change;
mod error;
pub mod named;

pub use error::Error;
