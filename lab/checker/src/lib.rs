//! Judges a launch against each promise, and makes its report.
//!
//! The checker trusts the plan, the harness's timeline, the manifest and the real patch. From a
//! peer's record it takes what happened and when, but no verdict: it encodes every block again
//! and verifies every proof. It works in two steps, so that a launch may span many machines:
//!
//! 1. Each machine judges its own peers' records, and leaves a small [`Summary`].
//! 2. [`Report::merge`] judges the promises that concern the whole swarm, from all summaries.
//!
//! [`check_folder`] and [`check`] take both steps, and [`ShareSummary`] and [`check_shares`] one each.
//! `lab/checker/README.md` describes the record, and how
//! each promise is read.

mod course;
mod figures;
mod folder;
mod following;
mod life;
mod local;
mod name;
pub mod page;
mod parallel;
mod records;
mod releases;
pub mod report;
mod share;
mod spans;
mod summary;
mod swarm;
mod violation;

use std::io;
use std::path::PathBuf;

use patchswarm_scenario::{Bound, Plan, Timeline};
use patchswarm_trust::Manifest;

pub use folder::{check_folder, summarise_folder};
pub use records::{Record, Recorded};
pub use releases::hash_of_objects;
pub use report::Report;
pub use share::{ShareSummary, check_shares};
pub use summary::Summary;
pub use violation::{Promise, Violation};

/// All that the checker trusts about a launch, but for the patch.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    /// What was meant to happen.
    pub plan: &'a Plan,
    /// What waits are scored against.
    pub bound: &'a Bound,
    /// What the harness did and saw.
    pub timeline: &'a Timeline,
    /// What the publisher signed.
    pub manifest: &'a Manifest,
    /// The manifests of the plan's hotfixes.
    pub hotfixes: &'a [Manifest],
    /// How many of the plan's bytes one byte of a block stands for; 1 for real processes.
    pub byte_scale: f64,
}

/// Why a run could not be judged at all. A peer's bad record is a violation, not an error.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    /// The plan or the timeline could not be read.
    #[error(transparent)]
    Folder(#[from] io::Error),
    /// The manifest could not be read.
    #[error("cannot use {path}: {reason}; give a folder that `patchswarm-lab run --keep` left")]
    Manifest {
        /// Where it should be.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A machine's summary could not be read.
    #[error("cannot read {path}: {error}; give a summary that this build's `run --fleet` left")]
    Summary {
        /// Where it should be.
        path: PathBuf,
        /// What is wrong with it.
        error: io::Error,
    },
    /// The machines' summaries do not make one launch.
    #[error("cannot merge the summaries: {0}")]
    Shares(String),
    /// The patch that blocks are judged against is not the one that was published.
    #[error("generation {0} of the patch does not match the manifest; use those of the same run")]
    WrongPatch(u32),
}

/// Judges a launch held in memory. `records` follows [`Plan::peers`]. In the `patch`, each hotfix's new
/// objects follow the first release's, as further generations.
pub fn check(run: &Run, patch: &[u8], records: &[impl Recorded]) -> Result<Report, CheckError> {
    let Run { plan, bound, timeline, manifest, hotfixes, byte_scale } = *run;
    let releases = releases::Releases::new(manifest, hotfixes, &[]);
    let source = records::InMemory { patch, records };
    let summary = local::summarise(plan, timeline, &releases, byte_scale, &source)?;
    Ok(Report::merge(plan, bound, manifest, vec![summary]))
}
