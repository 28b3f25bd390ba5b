//! Asks web mirrors for the statement that they may have beside the patch.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::time::Duration;

use patchswarm_mirror::LazyClient;
use patchswarm_trust::{Manifest, Statement};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::joined;
use crate::Error;
use crate::location::{ENQUIRY_MAX, enquire, insist};

/// Between requests to a mirror that holds up a save.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The error is for a file that is there, and damaged.
type Answer = Result<Vec<Statement>, Error>;

/// Mirrors are named by their URLs.
#[derive(Default)]
pub(super) struct Enquiries {
    /// Each ends in the mirror, whether that has now been `heard`, and its answer.
    running: JoinSet<Option<(String, bool, Answer)>>,
    asked: BTreeSet<String>,
    /// Those that have answered at least once, or have held up the save for as long as they may.
    heard: BTreeSet<String>,
    /// Those that have supplied part of the patch.
    used: BTreeSet<String>,
    /// Those whose last answer was a damaged file.
    damaged: BTreeMap<String, Error>,
    statements: Vec<Statement>,
}

impl Enquiries {
    pub(super) fn ask(&mut self, mirror: &str, manifest: &Manifest, client: &LazyClient) {
        self.asked.insert(mirror.into());
        let (mirror, manifest, client) = (mirror.to_owned(), manifest.clone(), client.clone());
        self.running.spawn(async move {
            let answer =
                match timeout(ENQUIRY_MAX, enquire(&mirror, &manifest, &client)).await.ok()? {
                    Ok(statements) => Ok(statements),
                    Err(damage @ Error::Statement { .. }) => Err(damage),
                    Err(_) => return None,
                };
            Some((mirror, answer.is_ok(), answer))
        });
    }

    pub(super) fn has_asked(&self, mirror: &str) -> bool {
        self.asked.contains(mirror)
    }

    /// A mirror that is in use and has not answered is asked until it does, or its time is up.
    pub(super) fn note_use(&mut self, mirror: &str, manifest: &Manifest, client: &LazyClient) {
        if !self.used.insert(mirror.into()) || self.heard.contains(mirror) {
            return;
        }
        let (mirror, manifest, client) = (mirror.to_owned(), manifest.clone(), client.clone());
        self.running.spawn(async move {
            let answer = insist(&mirror, &manifest, &client, RETRY_PAUSE, ENQUIRY_MAX).await;
            Some((mirror, true, answer))
        });
    }

    /// Or a small download would be saved before its mirror had said that it is withdrawn.
    pub(super) fn hold_the_save(&self) -> bool {
        !self.used.is_subset(&self.heard)
    }

    /// Waits for a request to end. Safe to cancel.
    pub(super) async fn answered(&mut self) {
        let Some(answer) = self.running.join_next().await else { return pending().await };
        let Some((mirror, is_heard, answer)) = joined(answer) else { return };
        self.heard.extend(is_heard.then(|| mirror.clone()));
        match answer {
            Ok(statements) => {
                self.damaged.remove(&mirror);
                self.statements.extend(statements);
            }
            Err(error) => _ = self.damaged.insert(mirror, error),
        }
    }

    /// Names a file that may have been a withdrawal.
    pub(super) fn take_damage(&mut self) -> Option<Error> {
        self.damaged.pop_first().map(|(_, error)| error)
    }

    /// One that a mirror has sent. It has not been checked.
    pub(super) fn take_statement(&mut self) -> Option<Statement> {
        self.statements.pop()
    }
}
