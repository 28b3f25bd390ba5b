//! Every signed format of patchswarm, and its verification. No sockets, files or clocks.
//!
//! What arrives from the network has public fields and means nothing. Checking it against the
//! [`Manifest`] yields a value with private fields, which the next step requires:
//!
//! | received | checked | shows that |
//! | --- | --- | --- |
//! | [`Block`] | [`SignedHeader`] | this uploader vouched for this payload |
//! | [`TagPage`] | [`Page`] | an origin made these tags |
//! | [`Stamp`] | [`Fresh`] | a key was still secret after our nonce was drawn |
//! | [`KeyRelease`] | [`Key`] | this key belongs to the chain that it names |
//! | [`TripwireRelease`] | [`Tripwire`] | an origin disclosed this, to fail blocks by |
//! | [`Proof`] | [`Conviction`] | this uploader vouched for a wrong payload |
//!
//! `docs/spec/formats.md` gives the exact bytes.

mod audit;
mod batch;
mod block;
mod catalogue;
mod chain;
mod chain_id;
mod date;
mod deadline;
mod domain;
mod earlier;
mod error;
mod excerpt;
#[cfg(test)]
mod fixture;
mod game;
mod generation;
mod grounds;
mod identity;
mod ids;
mod layout;
mod ledger;
mod listing;
mod log;
mod mac;
mod manifest;
mod nonce;
mod object;
mod page;
mod proof;
mod register;
mod request;
mod seeder_list;
mod stamp;
#[cfg(feature = "stand-in-signatures")]
mod stand_in;
mod statement;
mod survey;
mod terms;
mod ticket;
mod time;
mod tree;
mod tripwire;
mod voucher;
mod web_url;

pub use audit::{Audit, AuditId, Blend, CHUNK_COLUMNS, Review, Scope, first_difference};
pub use batch::{BatchSignature, VerifiedBatches};
pub use block::{Block, SignedHeader};
pub use catalogue::{Catalogue, Numbering, SLOTS_MAX};
pub use chain::{CHAIN_LEN_MAX, Chain, Key, KeyRelease};
pub use chain_id::ChainId;
pub use date::Date;
pub use deadline::Deadline;
pub use earlier::EarlierChannel;
pub use error::{ParseError, VerifyError};
pub use excerpt::{Excerpt, PRINTS_MAX, Print, Sketch};
pub use game::Game;
pub use generation::Generation;
pub use grounds::{Disclosed, Grounds};
pub use identity::Identity;
pub use ids::{Digest, GameId, PatchId, PeerId, Signature};
pub use layout::{Layout, LayoutError};
pub use ledger::{
    Access, Amnesty, ChangeId, ChannelFile, ChannelState, Cohort, Copies, Draft, Exit, Followed,
    GrantedKey, Hint, Imported, Keeper, KeptRelease, KeyRole, Keys, LISTED_MAX, LastRollback,
    Ledger, LedgerError, LedgerHead, LedgerId, Memory, NamedStore, NoReceipt, OpenPush, Past,
    Provenance, Relation, ReleaseEntry, RosterOrigin, Servers, SignedBuild, WayBack,
};
pub use listing::{ENTRIES_MAX, Entry, EntryKind, Listing, ListingError, folded};
pub use log::{LOG_PAGE_LEN, LogId, LogPages, LogPart};
pub use mac::{MacKey, PrivateMac, Tagger};
pub use manifest::{Additions, Manifest, ManifestError, PatchKind, Salt};
pub use nonce::{NONCE_STEPS_MAX, NonceBatch, NoncePath, NonceStep};
pub use object::{OBJECT_LEN_MAX, Object};
pub use page::{Page, PageId, PageKey, PageTagger, TagPage};
pub use proof::{Conviction, Proof, ProofError, Quote};
pub use register::{PeerSet, Register};
pub use seeder_list::{ListNotes, ListedSeeder, SeederList, SeederListError};
pub use stamp::{Fresh, LedgerMark, ReleaseTag, ReleaseWord, Stamp, Word};
#[cfg(feature = "stand-in-signatures")]
pub use stand_in::{StandIn, take_signature_counts};
pub use statement::{Change, Notice, Statement, StatementError, UnlockKey, Unlocking};
pub use survey::{Answer, Standing, Survey};
pub use terms::{MIRRORS_MAX, ORIGINS_MAX, Origin, Terms, TermsError};
pub use ticket::{GameGrant, Grant, Ticket};
pub use time::{OriginTimes, TimeBounds};
pub use tree::{Matcher, Opening};
pub use tripwire::{TRIPWIRES, Tripwire, TripwireRelease, TripwireTags};
pub use voucher::{Giver, Voucher};
pub use web_url::{UrlError, WebUrl};
