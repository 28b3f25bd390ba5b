//! A game's whole state, as one signed document.
//!
//! | type | its job |
//! | --- | --- |
//! | [`Ledger`] | one state, checked |
//! | [`Draft`] | the next state: it folds the copies that a command has found, and takes the change |
//! | [`Memory`] | what a peer or an install keeps: it only goes forward, and forgets no stop |
//! | [`Keeper`] | when an origin may confirm a release, and when it gives a receipt |
//! | [`ChannelFile`] | a copy of the ledger, with hints of where the manifests lie |
//!
//! A **stop** is a withdrawn release, or a key that is revoked or has handed the game over.

mod body;
mod builds;
mod channel;
mod channel_file;
mod dates;
mod draft;
mod entries;
mod error;
mod first_format;
mod history;
mod keeper;
mod keys;
mod memory;
mod past;
mod reader;
mod releases;
mod signed;
mod table;

pub use self::builds::SignedBuild;
pub use self::channel::{ChannelState, Cohort, Imported, LastRollback};
pub use self::channel_file::{ChannelFile, Followed, Hint};
pub use self::draft::{Copies, Draft};
pub use self::entries::{OpenPush, Servers};
pub use self::error::{LISTED_MAX, LedgerError};
pub use self::history::ChangeId;
pub use self::keeper::{Keeper, NoReceipt};
pub use self::keys::{
    Access, Amnesty, GrantedKey, KeyRole, Keys, NamedStore, Provenance, RosterOrigin,
};
pub use self::memory::Memory;
pub use self::past::{Exit, Past};
pub use self::releases::{KeptRelease, ReleaseEntry, WayBack};
pub use self::signed::{Ledger, LedgerHead, LedgerId, Relation};

#[cfg(test)]
mod tests;
