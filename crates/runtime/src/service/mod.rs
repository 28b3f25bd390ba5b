//! The client of the studio's service, which `patchswarm serve` runs. docs/reference.md has the requests.

mod ticket;
mod waits;

use std::time::Duration;

use patchswarm_mirror::{Call, Client, FetchError};
use patchswarm_trust::{Identity, Manifest};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

pub(crate) use self::ticket::ticket_for;
pub use self::ticket::{TicketReply, TicketRequest};
pub use self::waits::{Wait, WaitReport, tell_of_a_wait};
use crate::login::checked_token;
pub use crate::login::{Login, TOKEN_LEN_MAX, read_token};
pub use crate::service_error::{Refusal, ServiceError};
use crate::web::on_the_web;
use crate::{Controls, Error};

/// The scheme of an `Authorization` header that holds a peer's signature on the body.
pub const SIGNED_SCHEME: &str = "Patchswarm";

/// The `error` of a server that has too many requests for tickets, and of one that has too many from this caller.
pub const BUSY: &str = "busy";
/// See [`BUSY`].
pub const RATE_LIMITED: &str = "rate_limited";

/// The longest reply lists the largest fleet.
const REPLY_LEN_MAX: usize = 32 << 20;

/// For one exchange. The service answers in less even if its store hangs.
const CALL_MAX: Duration = Duration::from_secs(10);

/// The pause between two rounds of the servers doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(10));

/// After a long wait the pause may be this part of it, so that a crowd of any size thins out.
const WAIT_TO_A_PAUSE: u32 = 4;

/// What the servers that could not answer in one round have said.
#[derive(Default)]
struct Round {
    asked_for: Duration,
    /// One of them works, and asks only for time.
    is_crowded: bool,
}

/// Who asks.
#[derive(Clone, Copy)]
pub enum Asker<'a> {
    /// The holder of this token.
    Bearer(&'a str),
    /// This peer, which signs the body.
    Peer(&'a Identity),
}

/// One request, for whichever server answers first.
#[derive(Clone, Copy)]
pub struct Request<'a, B> {
    /// The servers' URLs, in the order in which they are tried.
    pub servers: &'a [String],
    /// Such as `POST`.
    pub method: &'a str,
    /// Such as `/v1/ticket`.
    pub path: &'a str,
    /// Who asks.
    pub asker: Asker<'a>,
    /// It is sent as JSON.
    pub body: &'a B,
    /// For how long to try again, after the last word of a server that is only busy. With none, each server is asked once.
    pub patience: Duration,
}

impl<B: Serialize + Sync> Request<'_, B> {
    /// Blocks until a server has answered or refused, the patience has run out, or the `controls` are stopped.
    pub fn send<T: DeserializeOwned + Send>(&self, controls: &Controls) -> Result<T, Error> {
        let first = self.servers.first().ok_or(ServiceError::NotNamed)?;
        on_the_web(first, controls, &drop, async |client, _| Ok(self.send_by(client).await?))
    }

    /// The same, for a caller that has a runtime and keeps its connections.
    pub async fn send_by<T: DeserializeOwned>(&self, client: &Client) -> Result<T, ServiceError> {
        let (began, mut pause) = (Instant::now(), PAUSES.0);
        let mut patience_since = began;
        loop {
            let (mut failure, mut round) = (ServiceError::NotNamed, Round::default());
            for server in self.servers {
                match self.ask(client, server, &mut round).await {
                    Err(down @ ServiceError::Down { .. }) => failure = down,
                    answer => {
                        waits::begin_at(server);
                        return answer;
                    }
                }
            }
            let mut wait = pause.max(round.asked_for.min(PAUSES.1));
            if round.is_crowded {
                wait = wait.max(began.elapsed() / WAIT_TO_A_PAUSE);
            }
            // A crowd that was turned away together must not come back together.
            wait = wait.mul_f64(rand::random_range(1.0..1.5));
            if round.is_crowded && !self.patience.is_zero() {
                patience_since = Instant::now() + wait;
            } else if patience_since.elapsed() + wait > self.patience || self.servers.is_empty() {
                return Err(failure);
            }
            sleep(wait).await;
            pause = (pause * 2).min(PAUSES.1);
        }
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        client: &Client,
        server: &str,
        round: &mut Round,
    ) -> Result<T, ServiceError> {
        let body = &serde_json::to_vec(self.body).expect("a request is plain data");
        let secret = &match self.asker {
            Asker::Bearer(token) => format!("Bearer {}", checked_token(token)?),
            Asker::Peer(identity) => format!("{SIGNED_SCHEME} {}", identity.sign_request(body)),
        };
        let url = &format!("{}{}", server.trim_end_matches('/'), self.path);
        let (method, authorization) = (self.method, Some(secret.as_str()));
        let (len_max, within) = (REPLY_LEN_MAX, CALL_MAX);
        let down = |reason| ServiceError::Down { url: crate::without_password(server), reason };
        let reply = client.call(Call { method, url, authorization, body, len_max, within }).await;
        let reply = reply.map_err(|it| down(it.to_string()))?;
        round.asked_for = reply.retry_after.unwrap_or_default().max(round.asked_for);
        match (reply.status, serde_json::from_slice::<Refusal>(&reply.body)) {
            (200, _) => {
                serde_json::from_slice(&reply.body).map_err(|_| down(FetchError::Page.to_string()))
            }
            (408 | 429 | 500.., Ok(refusal)) => {
                round.is_crowded |= [BUSY, RATE_LIMITED].contains(&refusal.error.as_str());
                Err(down(format!("cannot answer: {}", refusal.message)))
            }
            (_, Ok(refusal)) => Err(ServiceError::Refused(refusal)),
            (status, Err(_)) => Err(down(format!("answered {status}"))),
        }
    }
}

/// The services that the game's owner has named. Each key begins at one of its own, so that they share the load.
pub fn servers_of(manifest: &Manifest, peer: &patchswarm_trust::PeerId) -> Vec<String> {
    let store = manifest.ledger().and_then(|it| it.keys().store.as_ref());
    let mut servers = store.map(|it| it.services.clone()).unwrap_or_default();
    let first = usize::from(peer.0[0]).checked_rem(servers.len()).unwrap_or(0);
    servers.rotate_left(first);
    servers
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    /// The outcome of a request to a server that gives these answers in turn.
    async fn ask(
        answers: Vec<(u16, &'static str)>,
        patience: Duration,
    ) -> Result<(), ServiceError> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let servers = &[format!("http://{}", listener.local_addr().unwrap())];
        std::thread::spawn(move || {
            for (status, body) in answers {
                let mut caller = listener.accept().unwrap().0;
                _ = caller.read(&mut [0; 4096]);
                let head = format!("HTTP/1.1 {status} \r\nConnection: close");
                write!(caller, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
                caller.read_to_end(&mut Vec::new()).ok();
            }
        });
        let asker = Asker::Bearer("token");
        let request = Request { servers, method: "POST", path: "/", asker, body: &(), patience };
        request.send_by(&Client::direct().unwrap()).await
    }

    #[tokio::test]
    async fn a_crowd_at_the_service_uses_up_no_patience_but_a_fault_does() {
        let (little, given) = (Duration::from_millis(1), (200, "null"));
        let busy = (503, r#"{"error":"busy","message":""}"#);
        let limited = (429, r#"{"error":"rate_limited","message":""}"#);
        let down = (503, r#"{"error":"records_down","message":""}"#);
        let outcomes = tokio::join!(
            ask(vec![busy, limited, given], little),
            ask(vec![busy, down, given], little),
            ask(vec![busy, given], Duration::ZERO),
        );
        assert_eq!(<[_; 3]>::from(outcomes).map(|it| it.is_ok()), [true, false, false]);
    }

    #[tokio::test]
    async fn a_request_that_has_timed_out_at_the_service_is_no_refusal() {
        let slow = (408, r#"{"error":"slow","message":"too slow"}"#);
        let answer = ask(vec![slow], Duration::ZERO).await;
        assert!(
            matches!(answer, Err(ServiceError::Down { reason, .. }) if reason.contains("too slow"))
        );
    }
}
