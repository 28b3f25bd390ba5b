//! From a failed check to an expulsion everywhere (promises 3 and 4).
//!
//! 1. A witness takes the block that failed to a holder of its generation: [`Accusations`].
//!    A neighbour that lacks the generation first tries with the sketch alone: [`SketchRelay`].
//! 2. The holder finds the wrong chunk and builds a proof: [`Inquiries`].
//! 3. The proof goes up to an origin, and to everyone if no origin lists its culprit: [`Proofs`].
//! 4. The origin signs the culprit into its log, which every peer copies: [`LogWriter`], [`Logs`].
//! 5. A peer shuts out those that it has a proof against or that a log lists: [`Culprits`].
//!
//! If no key comes, [`Audits`], an [`AuditRelay`] and a holder's [`Reviews`] stand in for the first two steps.
//!
//! Evidence must not fill a slow uplink, and each kind has a share of it. A player that is about to exit stays
//! for up to two intervals while it holds a proof or a failed block against an unlisted signer, or a block that
//! awaits a verdict. Only the user's stop ends it at once.

mod accusations;
mod audit_relay;
mod audits;
mod culprits;
mod docket;
mod failed_block;
mod fetcher;
mod inquiries;
mod log_writer;
mod logs;
mod pool;
mod proofs;
mod reviews;
mod sketch_relay;
mod surplus;
mod suspects;

pub(crate) use accusations::{Accusations, HOPS, Holders};
pub(crate) use audit_relay::AuditRelay;
pub(crate) use audits::{Audits, Reviewer};
pub(crate) use culprits::Culprits;
pub(crate) use docket::Docket;
pub(crate) use failed_block::FailedBlock;
pub(crate) use inquiries::Inquiries;
pub(crate) use log_writer::LogWriter;
pub(crate) use logs::Logs;
pub(crate) use proofs::Proofs;
pub(crate) use reviews::Reviews;
pub(crate) use sketch_relay::SketchRelay;
pub(crate) use suspects::Suspects;
