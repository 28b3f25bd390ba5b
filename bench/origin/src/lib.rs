//! Load generators for the studio's servers. Linux only.
//!
//! `load-origin` puts half of the full launch's control load on one real origin, and `load-seeder`
//! puts 2,000 players on one real seeder. `journal/origin-under-load.md` and
//! `journal/two-thousand-links.md` derive the loads and have the results.

mod caller;
mod evidence;
mod forwarder;
mod load;
mod newcomers;
pub mod origin;
mod pages;
mod process;
pub mod seeder;
mod stage;
mod tally;
mod tree;
mod usage;
