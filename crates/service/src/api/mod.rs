//! The answer to each request. docs/reference.md lists them.

mod operators;
mod players;
mod seeders;
mod turns;

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use governor::{DefaultDirectRateLimiter, DefaultKeyedRateLimiter, Quota, RateLimiter};
use hyper::StatusCode;
use hyper::header::AUTHORIZATION;
use patchswarm_mirror::LazyClient;
use patchswarm_runtime::service::{SIGNED_SCHEME, TOKEN_LEN_MAX};
use patchswarm_trust::PeerId;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

pub(crate) use self::turns::AT_THE_RECORDS_MAX;
use self::turns::{Turn, Turns};
use crate::http::{Answer, Request, host_of};
use crate::records::Rules;
use crate::refusal::Refusal;
use crate::service::{Service, read_strong_token};
use crate::{Error, lock};

/// What one host may ask a second, and at once: enough for a carrier's NAT with 10,000 players arriving in half an hour.
const OF_A_HOST: (u32, u32) = (20, 200);

/// How many tickets one account may ask for a minute, and at once. Each costs the studio a request to its records.
const OF_AN_ACCOUNT: (u32, u32) = (6, 20);

/// The KiB of the list that seeders are sent a second, and at once: its changes, or all of it while the CDN does not give it.
/// That carries a launch's bans, and the longest list. More could fill the server's line, whose losses would then change the list.
const OF_THE_LIST: (u32, u32) = (2 << 10, 8 << 10);

/// Less than a client waits, so that it hears why.
const RECORDS_WAIT_MAX: Duration = Duration::from_secs(8);

pub(crate) struct Api {
    service: Arc<Service>,
    hosts: DefaultKeyedRateLimiter<IpAddr>,
    accounts: DefaultKeyedRateLimiter<String>,
    lists: DefaultDirectRateLimiter,
    turns: Turns,
    /// For the monitor's looks at the mirrors.
    client: LazyClient,
}

impl Answer for Api {
    async fn answer(self: Arc<Self>, request: Request) -> Result<Value, Refusal> {
        let path = request.head.uri.path();
        match (request.head.method.as_str(), path) {
            ("GET" | "HEAD", "/health") => self.health(),
            ("POST", "/v1/ticket") => {
                let answer = self.ticket(&request).await;
                let name = answer.as_ref().map_or_else(|it| it.name, |_| "given");
                *lock(&self.service.state).tickets.entry(name).or_default() += 1;
                answer
            }
            ("POST", "/v1/waits") => self.wait(&request),
            ("POST", "/v1/seeders") => self.heartbeat(&request).await,
            (_, "/v1/ticket" | "/v1/waits") => Err(Refusal::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "wrong_method",
                "this takes a POST",
            )),
            _ => self.for_an_operator(&request).await,
        }
    }
}

impl Api {
    pub(crate) fn new(service: Arc<Service>, connections: usize) -> Self {
        let count = |it| NonZeroU32::new(it).expect("no limit is zero");
        let hosts = Quota::per_second(count(OF_A_HOST.0)).allow_burst(count(OF_A_HOST.1));
        let accounts =
            Quota::per_minute(count(OF_AN_ACCOUNT.0)).allow_burst(count(OF_AN_ACCOUNT.1));
        let lists = Quota::per_second(count(OF_THE_LIST.0)).allow_burst(count(OF_THE_LIST.1));
        Self {
            service,
            hosts: RateLimiter::keyed(hosts),
            accounts: RateLimiter::keyed(accounts),
            lists: RateLimiter::direct(lists),
            turns: Turns::new(connections),
            client: LazyClient::default(),
        }
    }

    /// Forgets the hosts and the accounts that have been quiet.
    pub(crate) fn tidy(&self) {
        self.hosts.retain_recent();
        self.accounts.retain_recent();
    }

    fn health(&self) -> Result<Value, Refusal> {
        self.service.ledger()?;
        self.rules_for_tickets()?;
        self.service.check_clock()?;
        Ok(json!({ "healthy": true }))
    }

    /// A ticket puts its account's name in the records, where no stranger may find it.
    fn rules_for_tickets(&self) -> Result<Arc<Rules>, Refusal> {
        let are_public = lock(&self.service.state).are_records_public;
        if are_public { Err(Refusal::records_down()) } else { self.service.rules() }
    }

    fn limit(&self, request: &Request) -> Result<(), Refusal> {
        self.hosts.check_key(&host_of(request.caller)).map_err(|_| Refusal::rate_limited())
    }

    /// Fails unless the token is the one in that file.
    fn check_token(
        &self,
        request: &Request,
        given: &str,
        file: &Path,
        name: &'static str,
    ) -> Result<(), Refusal> {
        let token = read_strong_token(file).map_err(|error| {
            tracing::warn!(%error, "a token cannot be checked");
            Refusal::unavailable(
                "token_unread",
                "this server cannot read its own copy of the token",
            )
        })?;
        // Hashes are compared in constant time.
        if blake3::hash(token.as_bytes()) == blake3::hash(given.as_bytes()) {
            return Ok(());
        }
        self.limit(request)?;
        let file = file.file_name().unwrap_or_default().display();
        Err(Refusal::unknown(name, format!("the token is not the one in the server's {file}")))
    }

    /// Does an operator's work, which blocks. It may still be done after a refusal.
    async fn in_the_records<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Service) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.in_turn(self.turns.of_an_operator(), Instant::now(), work).await
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        turn: impl Future<Output = Option<Turn>>,
        asked_at: Instant,
        work: impl FnOnce(&Service) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Refusal> {
        let service = self.service.clone();
        let done = async {
            let turn = turn.await?;
            tokio::task::spawn_blocking(move || (work(&service), turn).0).await.ok()
        };
        let done = timeout_at(asked_at + RECORDS_WAIT_MAX, done).await.ok().flatten();
        let done = done.unwrap_or(Err(Error::RecordsSlow)).map_err(|it| it.to_string());
        self.service.note_use_of_records(done.as_ref().err());
        done.map_err(|_| Refusal::records_down())
    }
}

fn body_of<T: DeserializeOwned>(request: &Request) -> Result<T, Refusal> {
    serde_json::from_slice(&request.body).map_err(|error| {
        Refusal::bad_request(format!("the body is not the JSON that this request takes: {error}"))
    })
}

/// What follows this scheme in the `Authorization` header.
fn credentials<'a>(request: &'a Request, scheme: &str) -> Option<&'a str> {
    let (found, rest) = request.head.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    found.eq_ignore_ascii_case(scheme).then(|| rest.trim())
}

fn bearer(request: &Request) -> Result<&str, Refusal> {
    match credentials(request, "Bearer") {
        None => Err(Refusal::unknown(
            "token_missing",
            "send the token in the header `Authorization: Bearer TOKEN`",
        )),
        Some(token) if token.len() > TOKEN_LEN_MAX => {
            Err(Refusal::unknown("token_too_long", "a token has at most 8,192 bytes"))
        }
        Some(token) => Ok(token),
    }
}

fn check_signature(request: &Request, peer: &PeerId) -> Result<(), Refusal> {
    let signature = credentials(request, SIGNED_SCHEME).and_then(|it| it.parse().ok());
    match signature.is_some_and(|it| peer.has_signed_request(&request.body, &it)) {
        true => Ok(()),
        false => Err(Refusal::unknown("unsigned", "the peer's key has not signed this body")),
    }
}
