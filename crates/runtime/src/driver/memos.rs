//! Takes what a node must remember to the disk, and keeps trying if that is full, failing or stalled.

use std::mem::take;

use patchswarm_protocol::Memo;

use super::chore::Chore;
use crate::state::Journal;
use crate::{Error, Report};

/// The lists here are no longer than the logs, which the node holds in memory anyway.
pub(super) struct Memos {
    journal: Journal<Memo>,
    unwritten: Batch,
    writing: Chore<Done>,
    unsynced: Batch,
    syncing: Chore<Done>,
    /// These wait no longer.
    safe: Vec<Report>,
    /// How many reports still do.
    waiting: usize,
    /// A sync has failed, so all that is unsynced must be written again.
    must_rewrite: bool,
    /// Nothing is tried again before the next tick.
    has_failed: bool,
    has_warned: bool,
}

/// Memos, oldest first, and the reports that wait until they are synced.
#[derive(Default)]
struct Batch {
    memos: Vec<Memo>,
    reports: Vec<Report>,
}

type Done = (Result<(), Error>, Batch);

impl Batch {
    fn is_empty(&self) -> bool {
        self.memos.is_empty() && self.reports.is_empty()
    }

    fn append(&mut self, mut later: Self) {
        self.memos.append(&mut later.memos);
        self.reports.append(&mut later.reports);
    }

    fn prepend(&mut self, earlier: Self) {
        let later = std::mem::replace(self, earlier);
        self.append(later);
    }
}

impl Memos {
    pub(super) fn new(journal: Journal<Memo>) -> Self {
        Self {
            journal,
            unwritten: Batch::default(),
            writing: Chore::default(),
            unsynced: Batch::default(),
            syncing: Chore::default(),
            safe: Vec::new(),
            waiting: 0,
            must_rewrite: false,
            has_failed: false,
            has_warned: false,
        }
    }

    pub(super) fn remember(&mut self, memo: Memo) {
        self.unwritten.memos.push(memo);
    }

    /// Holds back a report until no power cut can make it untrue.
    pub(super) fn tell_once_synced(&mut self, report: Report) {
        self.unwritten.reports.push(report);
        self.waiting += 1;
    }

    /// Ends a turn, and returns the reports that may now be told.
    pub(super) async fn flush(&mut self) -> Vec<Report> {
        self.write().await;
        if !self.unsynced.reports.is_empty() {
            self.sync();
        }
        take(&mut self.safe)
    }

    /// To be called about once a second.
    pub(super) fn tick(&mut self) {
        self.has_failed = false;
        self.sync();
    }

    /// Waits for a write or a sync to end. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        tokio::select! {
            done = self.writing.finished() => self.take_written(done?),
            done = self.syncing.finished() => self.take_synced(done?),
        }
        Ok(())
    }

    /// Waits until all is written, and for a sync only if a report does.
    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.has_failed = false;
        loop {
            self.write().await;
            if self.has_failed || (self.waiting == 0 && self.writing.is_idle()) {
                return Ok(());
            }
            self.sync();
            self.finished().await?;
        }
    }

    async fn write(&mut self) {
        if self.has_failed || !self.writing.is_idle() {
            return;
        }
        let rewrites = take(&mut self.must_rewrite);
        if rewrites {
            self.unwritten.prepend(take(&mut self.unsynced));
        }
        if self.unwritten.is_empty() {
            return;
        }
        let (journal, batch) = (self.journal.clone(), take(&mut self.unwritten));
        let write = move || {
            if rewrites {
                journal.forget_unsynced();
            }
            (journal.append(&batch.memos), batch)
        };
        if let Some(done) = self.writing.attempt(write).await {
            self.take_written(done);
        }
    }

    fn take_written(&mut self, (result, batch): Done) {
        match result {
            Ok(()) => self.unsynced.append(batch),
            Err(error) => {
                self.unwritten.prepend(batch);
                self.fail(&error);
            }
        }
    }

    fn sync(&mut self) {
        let may_sync = self.syncing.is_idle() && !self.has_failed && !self.must_rewrite;
        if may_sync && !self.unsynced.is_empty() {
            let (journal, batch) = (self.journal.clone(), take(&mut self.unsynced));
            self.syncing.start(move || Ok((journal.sync(), batch)));
        }
    }

    fn take_synced(&mut self, (result, batch): Done) {
        match result {
            Ok(()) => {
                self.waiting -= batch.reports.len();
                self.safe.extend(batch.reports);
            }
            Err(error) => {
                self.unsynced.prepend(batch);
                self.must_rewrite = true;
                self.fail(&error);
            }
        }
    }

    fn fail(&mut self, error: &Error) {
        self.has_failed = true;
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%error, "the list of culprits is kept in memory only, for now");
        }
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Identity, Layout, Manifest, Terms};

    use super::*;
    use crate::state::State;

    #[tokio::test]
    async fn a_report_waits_for_its_memos_sync_however_often_that_fails() {
        let (identity, folder) = (Identity::from_bytes(&[1; 32]), tempfile::tempdir().unwrap());
        let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(identity.id()));
        let manifest = Manifest::publish(&[0][..], layout, terms, &identity).unwrap();
        let (here, away) = (folder.path().join("state"), folder.path().join("away"));
        let state = State::open(&here, &manifest).unwrap();
        let (mut memos, memo) =
            (Memos::new(state.memos().unwrap().0), Memo::Reprieved(identity.id()));
        memos.remember(memo.clone());
        memos.tell_once_synced(Report::Admitted);

        std::fs::rename(&here, &away).unwrap();
        memos.finish().await.unwrap();
        assert!(memos.flush().await.is_empty());
        std::fs::rename(away, here).unwrap();
        memos.finish().await.unwrap();
        assert_eq!(memos.flush().await, [Report::Admitted]);
        assert_eq!(state.memos().unwrap().1, [memo]);
    }
}
