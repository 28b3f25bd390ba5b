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

/// The longest reply lists the largest fleet.
const REPLY_LEN_MAX: usize = 32 << 20;

/// For one exchange. The service answers in less even if its store hangs.
const CALL_MAX: Duration = Duration::from_secs(10);

/// The pause between two rounds of the servers doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(10));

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
    /// For how long to try again. With none, each server is asked once.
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
        loop {
            let (mut failure, mut asked_for) = (ServiceError::NotNamed, Duration::ZERO);
            for server in self.servers {
                match self.ask(client, server, &mut asked_for).await {
                    Err(down @ ServiceError::Down { .. }) => failure = down,
                    answer => {
                        waits::begin_at(server);
                        return answer;
                    }
                }
            }
            // A crowd that was turned away together must not come back together.
            let wait = pause.max(asked_for.min(PAUSES.1)).mul_f64(rand::random_range(1.0..1.5));
            if began.elapsed() + wait > self.patience || self.servers.is_empty() {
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
        asked_for: &mut Duration,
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
        *asked_for = reply.retry_after.unwrap_or_default().max(*asked_for);
        match (reply.status, serde_json::from_slice::<Refusal>(&reply.body)) {
            (200, _) => {
                serde_json::from_slice(&reply.body).map_err(|_| down(FetchError::Page.to_string()))
            }
            (408 | 429 | 500.., Ok(refusal)) => {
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

    #[tokio::test]
    async fn a_request_that_has_timed_out_at_the_service_is_no_refusal() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let servers = &[format!("http://{}", listener.local_addr().unwrap())];
        std::thread::spawn(move || {
            let (mut caller, body) =
                (listener.accept().unwrap().0, r#"{"error":"slow","message":"too slow"}"#);
            _ = caller.read(&mut [0; 4096]);
            write!(caller, "HTTP/1.1 408 \r\nContent-Length: {}\r\n\r\n{body}", body.len())
                .unwrap();
            caller.read_to_end(&mut Vec::new()).ok();
        });
        let (asker, patience) = (Asker::Bearer("token"), Duration::ZERO);
        let request = Request { servers, method: "POST", path: "/", asker, body: &(), patience };
        let answer = request.send_by::<()>(&Client::direct().unwrap()).await;
        assert!(
            matches!(answer, Err(ServiceError::Down { reason, .. }) if reason.contains("too slow"))
        );
    }
}
