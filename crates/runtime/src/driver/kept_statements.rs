//! Writes the publisher's statements off the loop, and tries again until they are on the disk.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::Time;
use patchswarm_trust::Manifest;

use super::chore::Chore;
use crate::Error;
use crate::state::State;

/// A full disk is no reason to stop, and may not stay full.
const RETRY_EVERY: Duration = Duration::from_secs(1);

pub(super) struct KeptStatements {
    state: Arc<State>,
    /// Waits until the write before it has ended.
    unwritten: Option<Manifest>,
    /// Gives the manifest back if it fails.
    writing: Chore<Result<(), (Manifest, Error)>>,
    retry_at: Time,
    has_warned: bool,
}

impl KeptStatements {
    /// The manifest's own statements may have come from a file or a URL that the next run does not find.
    pub(super) fn new(state: Arc<State>, manifest: &Manifest) -> Self {
        let unwritten = manifest.statement().map(|_| manifest.clone());
        let (writing, retry_at) = (Chore::default(), Time::ZERO);
        let mut kept = Self { state, unwritten, writing, retry_at, has_warned: false };
        kept.write();
        kept
    }

    pub(super) fn keep(&mut self, manifest: Manifest) {
        self.unwritten = Some(manifest);
        self.write();
    }

    /// Whether all that we have been given would survive a power cut.
    pub(super) fn are_synced(&self) -> bool {
        self.unwritten.is_none() && self.writing.is_idle()
    }

    pub(super) fn is_writing(&self) -> bool {
        !self.writing.is_idle()
    }

    pub(super) fn tick(&mut self, now: Time) {
        if self.retry_at <= now {
            self.retry_at = now + RETRY_EVERY;
            self.write();
        }
    }

    /// Waits for a write to end. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        match self.writing.finished().await? {
            Ok(()) => self.write(),
            Err((manifest, error)) => {
                if !std::mem::replace(&mut self.has_warned, true) {
                    tracing::warn!(%error, "the publisher's statement is not saved yet");
                }
                self.unwritten.get_or_insert(manifest);
            }
        }
        Ok(())
    }

    /// The last try.
    pub(super) async fn finish(&mut self) -> Result<(), Error> {
        self.write();
        while !self.writing.is_idle() {
            self.finished().await?;
        }
        Ok(())
    }

    fn write(&mut self) {
        if let Some(manifest) = self.unwritten.take_if(|_| self.writing.is_idle()) {
            let state = self.state.clone();
            self.writing
                .start(move || Ok(state.keep_statements(&manifest).map_err(|it| (manifest, it))));
        }
    }
}
