//! Asks web mirrors for the statement that they may have beside the patch.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use patchswarm_mirror::LazyClient;
use patchswarm_trust::Statement;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::joined;
use crate::location::enquire;

/// Bounds the requests that a mirror can leave hanging, and so how long it can hold up a save.
const ENQUIRY_MAX: Duration = Duration::from_secs(10);

/// Between requests to a mirror that holds up a save.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Mirrors are named by their URLs.
#[derive(Default)]
pub(super) struct Enquiries {
    running: JoinSet<Option<(String, Vec<Statement>)>>,
    asked: BTreeSet<String>,
    /// Those that have answered at least once, or have held up the save for as long as they may.
    heard: BTreeSet<String>,
    /// Those that have supplied part of the patch.
    used: BTreeSet<String>,
    statements: Vec<Statement>,
}

impl Enquiries {
    pub(super) fn ask(&mut self, mirror: &str, client: &LazyClient) {
        self.asked.insert(mirror.into());
        let (mirror, client) = (mirror.to_owned(), client.clone());
        self.running.spawn(async move {
            let statements = timeout(ENQUIRY_MAX, enquire(&mirror, &client)).await.ok()??;
            Some((mirror, statements))
        });
    }

    pub(super) fn has_asked(&self, mirror: &str) -> bool {
        self.asked.contains(mirror)
    }

    /// A mirror that is in use and has not answered is asked until it does, or its time is up.
    pub(super) fn note_use(&mut self, mirror: &str, client: &LazyClient) {
        if !self.used.insert(mirror.into()) || self.heard.contains(mirror) {
            return;
        }
        let (mirror, client) = (mirror.to_owned(), client.clone());
        self.running.spawn(async move {
            let insist = async {
                loop {
                    match enquire(&mirror, &client).await {
                        Some(statements) => return statements,
                        None => sleep(RETRY_PAUSE).await,
                    }
                }
            };
            let statements = timeout(ENQUIRY_MAX, insist).await.unwrap_or_default();
            Some((mirror, statements))
        });
    }

    /// Or a small download would be saved before its mirror had said that it is withdrawn.
    pub(super) fn hold_the_save(&self) -> bool {
        !self.used.is_subset(&self.heard)
    }

    /// Waits for a request to end. Safe to cancel.
    pub(super) async fn answered(&mut self) {
        let Some(answer) = self.running.join_next().await else { return pending().await };
        let Some((mirror, statements)) = joined(answer) else { return };
        self.heard.insert(mirror);
        self.statements.extend(statements);
    }

    /// One that a mirror has sent. It has not been checked.
    pub(super) fn take_statement(&mut self) -> Option<Statement> {
        self.statements.pop()
    }
}
