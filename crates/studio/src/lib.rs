//! What a game studio does with patchswarm: make releases, and change a game's ledger.
//!
//! Each command takes plain structs of options, and returns what happened. Nothing here prints, though warnings go
//! to the `tracing` log. Every command that changes a ledger is the one routine in [`change`].
//!
//! | to | call |
//! | --- | --- |
//! | sign a game's build, or a plain patch | [`release`](fn@release), [`publish`](fn@publish) |
//! | put a release on a channel, and keep that from expiring | [`promote`](fn@promote), [`renew`](fn@renew) |
//! | stop, change or open a release | [`withdraw`](fn@withdraw), [`amend`](fn@amend), [`unlock`](fn@unlock) |
//! | attest to an origin that cannot read the ledger itself | [`vouch`](fn@vouch) |
//! | mend a fork or a restored store, and import earlier files | [`repair`](fn@repair) |
//! | give a build machine a key, or stop one | [`grant`](fn@grant), [`revoke`](fn@revoke) |
//! | sign a list of seeders | [`list_seeders`] |
//! | ship through a named store | [`named`] |
//!
//! A command that has made its change may still have failed to bring it to every origin. It then returns `Ok`, and
//! the `failure` in its report says why.

mod amend;
mod base_note;
pub mod change;
mod derived;
mod error;
mod folders;
mod given;
mod grant;
mod guard;
mod import;
mod in_clear;
mod launch;
pub mod named;
mod origin_keys;
pub mod parse;
mod paths;
mod placing;
mod promote;
mod publish;
mod release;
mod renew;
mod repair;
mod revoke;
mod roster;
mod seeder_list;
mod site;
mod store;
mod subject;
mod telling;
mod ticket;
mod unlock;
mod vouch;
mod withdraw;

pub use amend::{Amendment, OriginMove, amend};
pub use error::{Error, KeyError, OutOfReach};
pub use folders::Written;
pub use grant::grant;
pub use launch::LaunchOptions;
pub use promote::{Advice, PromoteOptions, Promotion, VALID, promote};
pub use publish::{Published, publish};
pub use release::{Delta, Dropped, RecipeOptions, ReleaseOptions, Released, Summary, release};
pub use renew::{RenewOptions, Renewal, renew, renew_in_store};
pub use repair::{RepairOptions, Repaired, repair};
pub use revoke::{
    Distrusted, Reissued, RevokeOptions, Revoked, amnesty, revoke, revoke_derived_keys,
};
pub use seeder_list::{ListedSeeders, list_seeders, parse_key_and_address};
pub use subject::{Chosen, Report, Selection, Upload};
pub use telling::{Announcement, Told};
pub use ticket::{TicketOptions, issue_ticket};
pub use unlock::{UnlockOptions, unlock};
pub use vouch::{Vouched, vouch, vouch_in_store};
pub use withdraw::withdraw;
