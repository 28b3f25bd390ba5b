//! Asks an origin's time servers, by NTS (RFC 8915) or plain NTP (RFC 5905). It never sets a clock.
//!
//! Each answer is the server's own transmit time, for a request that was sent after the query was made.
//! The protocol weighs the answers against each other.

mod server;
mod session;

use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use server::{Server, ServerError};
use session::Session;

/// After so many failures in a row, a server's name is looked up and its keys are agreed again.
const FAILURES_MAX: u32 = 4;

/// The time for that, and the pause before it.
const CONNECT_TIME: Duration = Duration::from_secs(5);
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);

/// The tasks that speak to the servers. They end when this is dropped.
pub struct Client {
    queries: watch::Sender<Query>,
    answers: mpsc::Receiver<Answer>,
    _tasks: JoinSet<()>,
}

/// What one server read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// As given to [`Client::ask`].
    pub query: u64,
    /// The server's place in the list.
    pub server: usize,
    /// Milliseconds since the Unix epoch.
    pub unix_ms: u64,
}

#[derive(Clone, Copy, Default)]
struct Query {
    number: u64,
    patience: Duration,
}

/// One server's task.
struct Asker {
    server: Server,
    place: usize,
    queries: watch::Receiver<Query>,
    answers: mpsc::Sender<Answer>,
    /// Whether the log's last word is that the server fails.
    is_failing: bool,
}

impl Client {
    /// Begins to connect. It must be called on a tokio runtime.
    pub fn start(servers: Vec<Server>) -> Self {
        let (queries, mut tasks) = (watch::Sender::default(), JoinSet::new());
        let (sender, answers) = mpsc::channel(servers.len().max(1));
        for (place, server) in servers.into_iter().enumerate() {
            let (queries, answers) = (queries.subscribe(), sender.clone());
            tasks.spawn(Asker { server, place, queries, answers, is_failing: false }.run());
        }
        Self { queries, answers, _tasks: tasks }
    }

    /// Has every server asked, once it is done with the last query. An answer is awaited for `patience`.
    pub fn ask(&self, query: u64, patience: Duration) {
        self.queries.send_replace(Query { number: query, patience });
    }

    /// The next answer, or `None` if there are no servers. Safe to cancel.
    pub async fn answer(&mut self) -> Option<Answer> {
        self.answers.recv().await
    }
}

impl Asker {
    async fn run(mut self) {
        for attempt in 0.. {
            let reason = match timeout(CONNECT_TIME, Session::open(&self.server, attempt)).await {
                Ok(Ok(session)) => self.ask_until_it_fails(session).await,
                Ok(Err(reason)) => reason,
                Err(_) => "no answer".into(),
            };
            if !std::mem::replace(&mut self.is_failing, true) {
                tracing::warn!(server = %self.server, reason, "a time server fails; trying again");
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Returns the reason for the last failure.
    async fn ask_until_it_fails(&mut self, mut session: Session) -> String {
        let (mut failures, mut reason) = (0, String::new());
        while failures < FAILURES_MAX && self.queries.changed().await.is_ok() {
            let Query { number, patience } = *self.queries.borrow_and_update();
            match timeout(patience, session.read()).await.unwrap_or(Err("no answer in time".into()))
            {
                Ok(unix_ms) => {
                    failures = 0;
                    if std::mem::take(&mut self.is_failing) {
                        tracing::info!(server = %self.server, "a time server answers again");
                    }
                    let answer = Answer { query: number, server: self.place, unix_ms };
                    self.answers.send(answer).await.ok();
                }
                Err(why) => (failures, reason) = (failures + 1, why),
            }
        }
        reason
    }
}
