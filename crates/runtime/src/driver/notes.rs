//! Keeps what must outlast this run of one release. Whatever waits for the disk is done off the loop.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::wire::Contact;
use patchswarm_protocol::{Now, Time};
use patchswarm_trust::Ticket;

use super::chore::Chore;
use super::kept_statements::KeptStatements;
use crate::patch::{Patch, Storage};
use crate::state::{Resume, State};
use crate::{Error, files};

/// Neighbours change slowly, so contacts this old are still worth dialling.
const RESUME_EVERY: Duration = Duration::from_secs(5);

/// The most progress that a power cut costs; on Linux it is less, as each generation is sent to
/// the disk when it is decoded. A sync stalls the whole disk, and also writes out blocks that are
/// about to be decoded in place, so syncing often would write the patch twice.
const SYNC_EVERY: Duration = Duration::from_secs(60);

/// Whom the node knows, and how many of the last are unproven.
pub(super) type Contacts = (Vec<Contact>, usize);

pub(super) struct Notes {
    state: Arc<State>,
    /// For this patch, in all runs.
    pub(super) sent_bytes: u64,
    /// Whom it last knew. A peer that is cut off for now should not forget them.
    known: Contacts,
    file: Arc<dyn Storage>,
    /// The wait before this run, and when this run began.
    waited: (Duration, Time),
    next_resume: Time,
    next_spare_resume: Time,
    next_sync: Time,
    ticket: Chore,
    resume: Chore,
    data: Chore,
    pub(super) statements: KeptStatements,
}

impl Notes {
    pub(super) fn new(
        state: Arc<State>,
        patch: &Patch,
        waited: (Duration, Time),
        now: Time,
    ) -> Self {
        let resumed = state.resume();
        Self {
            statements: KeptStatements::new(state.clone()),
            state,
            sent_bytes: resumed.sent_bytes,
            known: (resumed.contacts, resumed.unproven),
            file: patch.file.clone(),
            waited,
            next_resume: now,
            next_spare_resume: now,
            next_sync: now + SYNC_EVERY,
            ticket: Chore::default(),
            resume: Chore::default(),
            data: Chore::default(),
        }
    }

    /// A peer is given one ticket, so this is not called again while the disk stalls.
    pub(super) async fn keep_ticket(&mut self, ticket: Ticket) {
        let state = self.state.clone();
        self.ticket.attempt(move || {
            if let Err(error) = state.keep_ticket(&ticket) {
                tracing::warn!(%error, "the ticket was not saved, and a restart asks for another");
            }
        }).await;
    }

    pub(super) fn tick(&mut self, now: Now, contacts: impl FnOnce() -> Contacts) {
        self.statements.tick(now.monotonic);
        if self.next_resume <= now.monotonic && self.resume.is_idle() {
            self.next_resume = now.monotonic + RESUME_EVERY;
            self.keep_resume(contacts(), now);
        }
        if self.next_sync <= now.monotonic && self.data.is_idle() && self.file.is_unsynced() {
            self.next_sync = now.monotonic + SYNC_EVERY;
            let (file, state) = (self.file.clone(), self.state.clone());
            self.data.start(move || {
                // The folder too, since the file may be new.
                let synced = file.sync().and_then(|()| files::sync_folder_of(file.name()));
                // In this order, since whoever waits for the state then finds the file let go too.
                drop((file, state));
                synced
            });
        }
    }

    /// Waits for any chore to end. Safe to cancel.
    pub(super) async fn finished(&mut self) -> Result<(), Error> {
        tokio::select! {
            result = self.ticket.finished() => result,
            result = self.resume.finished() => result,
            result = self.data.finished() => result,
            result = self.statements.finished() => result,
        }
    }

    /// Downloaded data is left to the system to write back, so that stopping is quick.
    pub(super) async fn finish(&mut self, contacts: Contacts, now: Now) -> Result<(), Error> {
        self.resume.settle().await?;
        self.keep_resume(contacts, now);
        self.ticket.settle().await?;
        self.statements.finish().await?;
        self.resume.settle().await
    }

    fn keep_resume(&mut self, contacts: Contacts, now: Now) {
        if !contacts.0.is_empty() {
            self.known = contacts;
        }
        let (contacts, unproven) = self.known.clone();
        let (state, waited) = (self.state.clone(), self.waited.0 + (now.monotonic - self.waited.1));
        let sent_bytes = self.sent_bytes;
        let with_spare = self.next_spare_resume <= now.monotonic;
        if with_spare {
            self.next_spare_resume = now.monotonic + SYNC_EVERY;
        }
        self.resume.start(move || {
            let resume =
                Resume { sent_bytes, unproven, ..Resume::new(contacts, waited, now.wall_ms) };
            let spare = || if with_spare { state.keep_spare_resume(&resume) } else { Ok(()) };
            // These are only hints, not worth ending a download for.
            if let Err(error) = state.keep_resume(&resume).and_then(|()| spare()) {
                tracing::warn!(%error, "contacts were not saved");
            }
            if let Err(error) = state.sync_ownership() {
                tracing::warn!(%error, "after a power cut, a repair may need --repair");
            }
            Ok(())
        });
    }
}
