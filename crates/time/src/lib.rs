//! Asks an origin's time servers, by NTS (RFC 8915) or plain NTP (RFC 5905). It never sets a clock.
//!
//! Each answer is the server's own transmit time, for a request that was sent after the query was made.
//! Queries that wait together share one request. The protocol weighs the answers against each other.

mod server;
mod session;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

pub use server::{Server, ServerError};
use session::{Failure, Session};

/// After so many failures in a row, a server's name is looked up and its keys are agreed again.
const FAILURES_MAX: u32 = 4;

/// The time for that, with room for a few dead addresses, and the pause before it.
const CONNECT_TIME: Duration = Duration::from_secs(30);
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);

/// The rest between requests once a server finds them too many. It doubles each time that the server says so,
/// up to NTP's usual longest poll, and each answer takes an eighth off.
const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(1024);

/// The addresses that are remembered to have denied us. A name has far fewer.
const DENIED_MAX: usize = 256;

/// Queries that may wait for one server. Each client has one open at a time.
const WAITING_MAX: usize = 1024;

/// One user of the tasks that speak to the servers. They end when the last is dropped.
pub struct Client {
    queries: Vec<mpsc::Sender<Query>>,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    tasks: Arc<JoinSet<()>>,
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

struct Query {
    number: u64,
    pause: Duration,
    given_up_at: Instant,
    answers: mpsc::Sender<Answer>,
}

/// One server's task.
struct Asker {
    server: Server,
    place: usize,
    queries: mpsc::Receiver<Query>,
    /// When the last request left.
    asked_at: Option<Instant>,
    /// Whether the log's last word is that the server fails.
    is_failing: bool,
    /// What the server has made us leave between requests.
    rest: Duration,
    denied: Vec<SocketAddr>,
}

impl Client {
    /// Begins to connect. It must be called on a tokio runtime.
    pub fn start(servers: Vec<Server>) -> Self {
        let mut tasks = JoinSet::new();
        let spawn = |(place, server)| {
            let (sender, queries) = mpsc::channel(WAITING_MAX);
            tasks.spawn(Asker::new(server, place, queries).run());
            sender
        };
        Self::of(servers.into_iter().enumerate().map(spawn).collect(), tasks.into())
    }

    /// A client with answers of its own, whose queries share their requests with this one's.
    pub fn another(&self) -> Self {
        Self::of(self.queries.clone(), self.tasks.clone())
    }

    fn of(queries: Vec<mpsc::Sender<Query>>, tasks: Arc<JoinSet<()>>) -> Self {
        // Room for a late answer from each server, beside the one that counts.
        Self { answers: mpsc::channel(2 * queries.len().max(1)), queries, tasks }
    }

    /// Has every server asked, no sooner than `pause` after its last request. An answer is awaited for
    /// `patience` from now.
    pub fn ask(&self, query: u64, pause: Duration, patience: Duration) {
        let given_up_at = Instant::now() + patience;
        for server in &self.queries {
            let answers = self.answers.0.clone();
            server.try_send(Query { number: query, pause, given_up_at, answers }).ok();
        }
    }

    /// The next answer. Safe to cancel.
    pub async fn answer(&mut self) -> Option<Answer> {
        self.answers.1.recv().await
    }
}

impl Asker {
    fn new(server: Server, place: usize, queries: mpsc::Receiver<Query>) -> Self {
        let (rest, denied) = Default::default();
        Self { server, place, queries, asked_at: None, is_failing: false, rest, denied }
    }

    async fn run(mut self) {
        for attempt in 0.. {
            let opened =
                timeout(CONNECT_TIME, Session::open(&self.server, attempt, &self.denied)).await;
            let reason = match opened {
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
        while failures < FAILURES_MAX {
            let queries = self.gather().await;
            let Some(given_up_at) = queries.iter().map(|it| it.given_up_at).max() else { continue };
            self.asked_at = Some(Instant::now());
            match timeout_at(given_up_at, session.read())
                .await
                .unwrap_or(Err(Failure::Other("no answer in time".into())))
            {
                Ok(unix_ms) => {
                    (failures, self.rest) = (0, self.rest * 7 / 8);
                    if std::mem::take(&mut self.is_failing) {
                        tracing::info!(server = %self.server, "a time server answers again");
                    }
                    for Query { number: query, answers, .. } in queries {
                        answers.try_send(Answer { query, server: self.place, unix_ms }).ok();
                    }
                }
                Err(Failure::TooOften) => {
                    self.rest = (2 * self.rest).clamp(REST_MIN, REST_MAX);
                    tracing::warn!(server = %self.server, rest = ?self.rest, "a time server wants fewer requests");
                }
                Err(Failure::Denied(address)) => {
                    self.denied.insert(0, address);
                    self.denied.truncate(DENIED_MAX);
                    return format!("{address} denies access, and is not asked again");
                }
                Err(Failure::Other(why)) => (failures, reason) = (failures + 1, why),
            }
        }
        reason
    }

    /// The queries for the next request, once that may leave.
    async fn gather(&mut self) -> Vec<Query> {
        if let Some(rested_at) = self.asked_at.map(|at| at + self.rest) {
            // A query that waited through the rest would leave too little time for its answer.
            while Instant::now() < rested_at {
                sleep_until(rested_at).await;
                while self.queries.try_recv().is_ok() {}
            }
        }
        let Some(first) = self.queries.recv().await else { return std::future::pending().await };
        if let Some(asked_at) = self.asked_at {
            sleep_until(asked_at + first.pause).await;
        }
        let others = std::iter::from_fn(|| self.queries.try_recv().ok());
        [first].into_iter().chain(others).filter(|it| it.given_up_at > Instant::now()).collect()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::UdpSocket;

    use super::*;

    /// Seconds from 1900, NTP's epoch, to 1970.
    const UNIX_EPOCH: u32 = 2_208_988_800;

    /// A server on loopback, whose clock reads one second more at each request.
    async fn counting_server() -> Server {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let name = format!("ntp://{}", socket.local_addr().unwrap());
        tokio::spawn(async move {
            for count in 1.. {
                let mut packet = [0; 48];
                let (_, client) = socket.recv_from(&mut packet).await.unwrap();
                packet.copy_within(40..48, 24);
                let time = (u64::from(UNIX_EPOCH + count) << 32).to_be_bytes();
                packet[32..].copy_from_slice([time; 2].as_flattened());
                packet[..2].copy_from_slice(&[0b00_100_100, 1]);
                socket.send_to(&packet, client).await.unwrap();
            }
        });
        name.parse().unwrap()
    }

    /// How many requests a server gets in a flood of queries, if it answers each with this kiss code.
    async fn requests_after(code: &[u8; 4]) -> usize {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let name = format!("ntp://{}", socket.local_addr().unwrap());
        let client = Client::start(vec![name.parse().unwrap()]);
        let (mut requests, mut packet, mut first_at) = (0, [0; 48], None);
        while first_at.is_none_or(|at: Instant| at.elapsed() < REST_MIN * 3 / 4) {
            client.ask(0, Duration::ZERO, Duration::from_secs(60));
            let request = timeout(Duration::from_millis(20), socket.recv_from(&mut packet)).await;
            let Ok(Ok((_, caller))) = request else { continue };
            first_at.get_or_insert_with(Instant::now);
            requests += 1;
            packet.copy_within(40..48, 24);
            packet[..2].copy_from_slice(&[0b11_100_100, 0]);
            packet[12..16].copy_from_slice(code);
            socket.send_to(&packet, caller).await.unwrap();
        }
        requests
    }

    #[tokio::test]
    async fn a_kiss_of_death_slows_or_ends_the_requests() {
        let (rate, deny, restricted) =
            tokio::join!(requests_after(b"RATE"), requests_after(b"DENY"), requests_after(b"RSTR"));
        // On a busy machine, the rest may end before the count does.
        assert!(rate <= 2, "{rate}");
        assert_eq!((deny, restricted), (1, 1));
    }

    #[tokio::test]
    async fn queries_that_wait_together_share_a_request_and_none_gets_an_earlier_reading() {
        let first = Client::start(vec![counting_server().await]);
        let mut clients = [(); 5].map(|()| first.another());
        drop(first);
        let (pause, began_at) = (Duration::from_millis(50), Instant::now());
        for request in 1..=3 {
            for (place, client) in (0..).zip(&clients) {
                client.ask(10 * request + place, pause, Duration::from_secs(60));
            }
            for (place, client) in (0..).zip(&mut clients) {
                let answer = client.answer().await.unwrap();
                assert_eq!((answer.query, answer.unix_ms), (10 * request + place, 1000 * request));
            }
        }
        assert!(began_at.elapsed() >= 2 * pause);
    }
}
