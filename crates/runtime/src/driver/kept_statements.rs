//! Writes a peer's memory and statements off the loop, and tries again until they are on the disk.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::Time;
use patchswarm_protocol::statements::{Answer, Heard, Place};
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
    /// What this run has last put on the disk.
    written: Option<Manifest>,
    writing: Chore<(Manifest, Result<(), Error>)>,
    /// How the last write ended, until the machine has been told.
    news: Option<Heard>,
    retry_at: Time,
    has_warned: bool,
    /// Otherwise the server's keeper does that.
    pub(super) keeps_the_memory: bool,
}

impl KeptStatements {
    pub(super) fn new(state: Arc<State>) -> Self {
        let (writing, retry_at) = (Chore::default(), Time::ZERO);
        Self {
            state,
            unwritten: None,
            written: None,
            writing,
            news: None,
            retry_at,
            has_warned: false,
            keeps_the_memory: true,
        }
    }

    pub(super) fn keep(&mut self, manifest: Manifest) {
        self.unwritten = Some(manifest);
        self.write();
    }

    /// Writes the file again if a look has found it damaged. Only one that this run has written is known
    /// to have held no other withdrawal.
    pub(super) fn mend(&mut self, heard: &Heard) {
        if let (Heard::Answer(place @ Place::File(path), answer), Some(written)) =
            (heard, &self.written)
            && self.state.keeps_statements_at(path)
            && (matches!(answer, Answer::Silent)
                || answer.read(written, place).meaning.is_damaged())
            && self.writing.is_idle()
            && self.unwritten.is_none()
        {
            self.keep(written.clone());
        }
    }

    pub(super) fn take_news(&mut self) -> Option<Heard> {
        self.news.take()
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
            (manifest, Ok(())) => {
                self.written = Some(manifest.clone());
                self.news = Some(Heard::Kept(manifest));
                self.write();
            }
            (manifest, Err(error)) => {
                self.news = Some(Heard::NotKept);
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
            let (state, keeps_the_memory) = (self.state.clone(), self.keeps_the_memory);
            self.writing.start(move || {
                let kept = match keeps_the_memory {
                    true => state.keep_statements(&manifest),
                    false => state.keep_statements_alone(&manifest),
                };
                Ok((manifest, kept))
            });
        }
    }
}
