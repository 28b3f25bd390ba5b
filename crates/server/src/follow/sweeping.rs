//! Deletes the releases that no channel lists. What cannot be deleted is reported, and tried again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use patchswarm_runtime::{files, retire_state};
use patchswarm_trust::PatchId;

use super::plan::{Plan, Sweep};
use super::{Follower, RuntimeError};
use crate::Event;
use crate::state::INNER;

/// Between tries at deleting.
pub(super) const DELETE_EVERY: Duration = Duration::from_secs(1);

/// Between tries at what has failed. Each lists every object.
const RETRY_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Deleting {
    /// The releases that have been listed in this run, until they are deleted.
    pub(super) once_listed: BTreeSet<PatchId>,
    /// Whether what earlier runs have left is gone too.
    is_tidy: bool,
    tried_at: Option<Instant>,
    /// Present if the last try has failed, with the dropped releases that it has left.
    stuck: Option<BTreeSet<PatchId>>,
}

impl Deleting {
    fn is_due(&self, sweep: &Sweep) -> bool {
        let (has_work, pause) = match &self.stuck {
            Some(stuck) if sweep.dropped.is_subset(stuck) => (true, RETRY_EVERY),
            _ => (!sweep.dropped.is_empty() || (sweep.is_full && !self.is_tidy), DELETE_EVERY),
        };
        has_work && self.tried_at.is_none_or(|it| it.elapsed() >= pause)
    }
}

impl Follower<'_> {
    /// Whether a release that has been dropped is likely to give up its disk soon.
    pub(super) fn is_about_to_delete(&self) -> bool {
        let (listed, state) = (self.plan().listed(), self.state());
        let Deleting { once_listed, stuck, .. } = &state.deleting;
        once_listed.difference(&listed).any(|it| stuck.as_ref().is_none_or(|all| !all.contains(it)))
    }

    pub(super) fn sweep(&self, plan: &Plan, running: &BTreeSet<PatchId>, knows_all: bool) {
        let mut state = self.state();
        state.deleting.once_listed.extend(plan.listed());
        let sweep = plan.sweep(running, &state.deleting.once_listed, knows_all);
        if !state.deleting.is_due(&sweep) {
            return;
        }
        drop(state);
        self.recall_seeders();
        let retired = self.retire_states(&sweep);
        let swept = self.store.sweep(&sweep).and_then(|is_done| retired.map(|()| is_done));
        let gone = match (&swept, self.store.releases()) {
            (Ok(true), _) => sweep.dropped.clone(),
            (Err(_), Ok(left)) => &sweep.dropped - &BTreeSet::from_iter(left),
            _ => BTreeSet::new(),
        };
        let trouble =
            swept.as_ref().err().map(|it| format!("An old release stays on the disk: {it}."));
        self.server.monitor.note_chore("not_deleted", trouble);
        let mut state = self.state();
        state.deleting = Deleting {
            once_listed: &state.deleting.once_listed - &gone,
            is_tidy: knows_all && matches!(swept, Ok(true)),
            tried_at: Some(Instant::now()),
            stuck: swept.is_err().then(|| &sweep.dropped - &gone),
        };
        drop(state);
        for patch in gone {
            tracing::info!(%patch, "no channel lists this release any more");
            patchswarm_runtime::return_freed_memory();
            (self.server.events)(Event::Dropped(patch));
        }
    }

    fn retire_states(&self, sweep: &Sweep) -> Result<(), RuntimeError> {
        let retire = |state: &std::path::PathBuf| {
            let has = |all: &BTreeSet<_>| all.iter().any(|it| state.ends_with(format!("{it:.16}")));
            let goes = !has(&sweep.wanted) && (sweep.is_full || has(&sweep.dropped));
            if goes && files::is_folder(state)? { retire_state(state) } else { Ok(()) }
        };
        files::children(&self.server.state.join(INNER))?
            .iter()
            .map(retire)
            .fold(Ok(()), Result::and)
    }
}
