//! How another thread puts a question to a running peer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use patchswarm_protocol::statements::{Act, Cleared};
use patchswarm_trust::Manifest;
use tokio::sync::Notify;

use crate::Error;
use crate::service_error::{Refusal, ServiceError};

/// How soon whoever waits notices that it should give up.
const POLL: Duration = Duration::from_millis(10);

/// Asks the peer that has a clone of it in [`Options::asker`](crate::Options::asker) whether the patch is
/// withdrawn. The peer answers from its own links, and within its own limits.
#[derive(Clone, Debug, Default)]
pub struct Asker(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    question: Mutex<Option<Question>>,
    manifest: Mutex<Option<Manifest>>,
    is_put: Notify,
    keeps_the_peer: AtomicBool,
    is_ticketless: AtomicBool,
    refusal: OnceLock<Refusal>,
}

pub(crate) type Question = (Act, Sender<Cleared>);

impl Asker {
    /// Blocks until the act is cleared, or it should `give_up`. That must become true when the peer has
    /// ended, as it does once the patch is withdrawn.
    pub fn ask(&self, act: Act, give_up: &dyn Fn() -> bool) -> Option<Cleared> {
        let mut answer = self.put(act);
        while !give_up() {
            match answer.recv_timeout(POLL) {
                Ok(cleared) => return Some(cleared),
                Err(RecvTimeoutError::Timeout) => {}
                // Another question has taken its place.
                Err(RecvTimeoutError::Disconnected) => {
                    std::thread::sleep(POLL);
                    answer = self.put(act);
                }
            }
        }
        None
    }

    /// Whether the peer must stay though its budget for uploads is spent, since a question is yet to come.
    pub fn keep_the_peer(&self, keeps: bool) {
        self.0.keeps_the_peer.store(keeps, Ordering::SeqCst);
    }

    /// Whether the peer uses only the CDN for want of a ticket. It then reaches no origin, so ask
    /// [without it](crate::ask_without_a_peer).
    pub fn is_ticketless(&self) -> bool {
        self.0.is_ticketless.load(Ordering::SeqCst)
    }

    pub(crate) fn set_ticketless(&self, is: bool) {
        self.0.is_ticketless.store(is, Ordering::SeqCst);
    }

    /// Fails if the service has refused a player that had begun without a ticket. Its download must end.
    pub fn ensure_not_refused(&self) -> Result<(), Error> {
        self.0.refusal.get().map_or(Ok(()), |it| Err(ServiceError::Refused(it.clone()).into()))
    }

    pub(crate) fn note_refusal(&self, refusal: Refusal) {
        self.0.refusal.get_or_init(|| refusal);
    }

    /// The manifest under the peer's latest ledger, if the peer has had news since the last call.
    pub fn take_manifest(&self) -> Option<Manifest> {
        self.0.manifest.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    pub(crate) fn offer_manifest(&self, manifest: Manifest) {
        *self.0.manifest.lock().unwrap_or_else(PoisonError::into_inner) = Some(manifest);
    }

    pub(crate) fn keeps_the_peer(&self) -> bool {
        self.0.keeps_the_peer.load(Ordering::SeqCst)
    }

    fn put(&self, act: Act) -> Receiver<Cleared> {
        let (sender, answer) = mpsc::channel();
        *self.0.question.lock().unwrap_or_else(PoisonError::into_inner) = Some((act, sender));
        self.0.is_put.notify_one();
        answer
    }

    /// Safe to cancel.
    pub(crate) async fn question(&self) -> Question {
        loop {
            if let Some(question) =
                self.0.question.lock().unwrap_or_else(PoisonError::into_inner).take()
            {
                return question;
            }
            self.0.is_put.notified().await;
        }
    }
}
