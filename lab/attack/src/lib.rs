//! Attackers, written to win. lab/attack/README.md describes each of them.
//!
//! An [`Attacker`] wraps an honest node and rewrites what goes in and out of it. It does no I/O
//! and draws on a seed, so the simulator and real processes run the same code.

mod abuse;
mod attacker;
mod coven;
mod dialler;
#[cfg(test)]
mod fixture;
mod link;
mod loyalty;
mod names;
mod null_space;
mod pace;
mod patch;
mod plot;
mod server;
mod stage;
mod sybil;
mod tactics;
mod vouching;

pub use abuse::Abuse;
pub use attacker::Attacker;
pub use coven::{Coven, FolderCoven, Lore, MemoryCoven, Note};
pub use plot::Plot;
pub use sybil::{Sybil, SybilPlot};
