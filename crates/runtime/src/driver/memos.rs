//! Takes what a node must remember to the disk, and keeps trying if that is full or failing.

use patchswarm_protocol::Memo;

use super::chore::Chore;
use crate::state::Journal;
use crate::{Error, Report};

/// The lists here are no longer than the logs, which the node holds in memory anyway.
pub(super) struct Memos {
    journal: Journal<Memo>,
    /// Oldest first.
    unsynced: Vec<Memo>,
    /// How many of those are written.
    written: usize,
    /// They wait until the memos that came with them are synced.
    untold: Vec<Report>,
    /// How many of those wait no longer.
    safe: usize,
    /// Ends with how many memos and reports it has made safe.
    syncing: Chore<Result<(usize, usize), Error>>,
    /// Nothing is tried again before the next tick.
    has_failed: bool,
    has_warned: bool,
}

impl Memos {
    pub(super) fn new(journal: Journal<Memo>) -> Self {
        let (unsynced, written, untold, safe, syncing) = Default::default();
        let (has_failed, has_warned) = (false, false);
        Self { journal, unsynced, written, untold, safe, syncing, has_failed, has_warned }
    }

    pub(super) fn remember(&mut self, memo: Memo) {
        self.unsynced.push(memo);
        self.write();
    }

    /// Holds back a report until no power cut can make it untrue.
    pub(super) fn tell_once_synced(&mut self, report: Report) {
        self.untold.push(report);
    }

    /// Ends a turn, and returns the reports that may now be told.
    pub(super) fn flush(&mut self) -> Vec<Report> {
        let told = self.untold.drain(..std::mem::take(&mut self.safe)).collect();
        if !self.untold.is_empty() {
            self.sync();
        }
        told
    }

    /// To be called about once a second.
    pub(super) fn tick(&mut self) {
        self.has_failed = false;
        self.write();
        if self.written > 0 {
            self.sync();
        }
    }

    /// Waits for a sync to end. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        match self.syncing.finished().await? {
            Ok((memos, reports)) => {
                self.unsynced.drain(..memos);
                self.written -= memos;
                self.safe += reports;
            }
            Err(error) => {
                self.journal.forget_unsynced();
                self.written = 0;
                self.fail(&error);
            }
        }
        Ok(())
    }

    /// Waits for the disk only if a report does.
    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.has_failed = false;
        self.write();
        while self.safe < self.untold.len() && !self.has_failed {
            self.sync();
            self.finished().await?;
        }
        Ok(())
    }

    fn write(&mut self) {
        if !self.has_failed {
            match self.journal.append(&self.unsynced[self.written..]) {
                Ok(()) => self.written = self.unsynced.len(),
                Err(error) => self.fail(&error),
            }
        }
    }

    fn sync(&mut self) {
        if self.syncing.is_idle() && !self.has_failed {
            let journal = self.journal.clone();
            let counts = (self.written, self.untold.len() - self.safe);
            self.syncing.start(move || Ok(journal.sync().map(|()| counts)));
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
        assert!(memos.flush().is_empty());
        std::fs::rename(away, here).unwrap();
        memos.finish().await.unwrap();
        assert_eq!(memos.flush(), [Report::Admitted]);
        assert_eq!(state.memos().unwrap().1, [memo]);
    }
}
