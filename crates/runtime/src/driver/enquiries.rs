//! Asks web mirrors for the statement that they may have beside the patch.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use patchswarm_mirror::LazyClient;
use patchswarm_trust::Statement;
use tokio::task::JoinSet;

use super::joined;
use crate::statement_location;

/// Bounds the requests that a mirror can leave hanging, and so how long it can hold up a save.
const ENQUIRY_MAX: Duration = Duration::from_secs(10);

/// Mirrors are named by their URLs.
#[derive(Default)]
pub(super) struct Enquiries {
    running: JoinSet<(String, Vec<Statement>)>,
    asked: BTreeSet<String>,
    /// Those whose answer has come at least once, or has failed to.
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
            let url = statement_location(mirror.as_ref());
            let ask = async {
                let bytes = client.get().await.ok()?.get_small(url.to_str()?, Statement::LEN_MAX);
                Statement::from_file(&bytes.await.ok()?).ok()
            };
            let statements = tokio::time::timeout(ENQUIRY_MAX, ask).await.ok().flatten();
            (mirror, statements.unwrap_or_default())
        });
    }

    pub(super) fn has_asked(&self, mirror: &str) -> bool {
        self.asked.contains(mirror)
    }

    pub(super) fn note_use(&mut self, mirror: &str) {
        self.used.insert(mirror.into());
    }

    /// Or a small download would be saved before its mirror had said that it is withdrawn.
    pub(super) fn hold_the_save(&self) -> bool {
        !self.used.is_subset(&self.heard)
    }

    /// Waits for a request to end. Safe to cancel.
    pub(super) async fn answered(&mut self) {
        let Some(answer) = self.running.join_next().await else { return pending().await };
        let (mirror, statements) = joined(answer);
        self.heard.insert(mirror);
        self.statements.extend(statements);
    }

    /// One that a mirror has sent. It has not been checked.
    pub(super) fn take_statement(&mut self) -> Option<Statement> {
        self.statements.pop()
    }
}
