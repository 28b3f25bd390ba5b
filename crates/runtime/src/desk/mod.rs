//! An origin's desk takes the calls that are for none of its peers.
//!
//! | module | its job |
//! | --- | --- |
//! | [`calls`], [`line`] | the studio's side: it asks a game's origins what they hold, and hands them ledgers |
//! | [`answers`] | the origin's side of that |
//! | [`wire`] | the messages between the two |
//! | [`unserved`] | tells a player what has become of a release that the origin does not serve |

mod answers;
mod calls;
mod delta;
mod line;
mod unserved;
mod wire;

use patchswarm_net::Network;

pub use self::calls::{Answer, OriginCalls};
pub(crate) use self::line::config;
use crate::Keepers;

/// From now on the port takes those calls, on the present runtime.
pub(crate) fn open(port: &Network, keepers: &Keepers) {
    tokio::spawn(answers::open(port, keepers.clone()));
    tokio::spawn(unserved::open(port, keepers.clone()));
}
