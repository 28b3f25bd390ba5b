//! A game's swarm outlives its releases.

mod allowances;
mod dates;
mod dropped_releases;
mod expulsions;
mod lies;
mod promotions;
mod random;
mod rig;
mod secrecy;
mod statements;
mod trade;

use crate::rig::Name;

const ANN: Name = 10;
const BOB: Name = 11;
const CAT: Name = 12;
const EVE: Name = 13;
const SEEDER: Name = 14;
