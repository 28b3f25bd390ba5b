//! What seeders ask.

use std::net::SocketAddr;
use std::time::Duration;

use hyper::StatusCode;
use patchswarm_monitor::Bill;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{GameGrant, Ledger};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{Api, body_of, check_signature};
use crate::fleet::{self, Member};
use crate::http::Request;
use crate::lock;
use crate::messages::{Heartbeat, Pass, Terms, Welcome, parse_region};
use crate::records::AccountId;
use crate::refusal::Refusal;

/// How long a seeder has to take a call at its address.
const CALL_MAX: Duration = Duration::from_secs(3);

impl Api {
    /// It goes by the last rules that were read, so a fleet outlasts an outage of the records.
    pub(super) async fn heartbeat(&self, request: &Request) -> Result<Value, Refusal> {
        let (service, beat): (_, Heartbeat) = (&self.service, body_of(request)?);
        let (ledger, account) = (service.ledger()?, AccountId::of_seeder(&beat.peer));
        self.check_pass(request, &beat, &ledger)?;
        if service.records.rules().ok_or_else(Refusal::records_down)?.is_banned(&account) {
            return Err(Refusal::forbidden("revoked", "the studio has revoked this seeder"));
        }
        let region = parse_region(&beat.region).map_err(Refusal::bad_request)?;
        let known = lock(&service.state).own.fleet.0.get(&beat.peer).cloned();
        let known = known.filter(|it| it.lives(unix_ms()) && it.region == region);
        if known.is_none() && !self.has_room_in(&region) {
            let message =
                "a game has at most 12 regions and 65,536 seeders; join a region that is near";
            return Err(Refusal::new(StatusCode::CONFLICT, "fleet_full", message));
        }
        let address =
            beat.port.map(|port| SocketAddr::new(beat.ip.unwrap_or(request.caller), port));
        let unlisted = match address
            .filter(|_| !beat.is_leaving && known.and_then(|it| it.address) != address)
        {
            Some(address) => call(address).await.err(),
            None => None,
        };

        let (mut state, heard_ms) = (lock(&service.state), unix_ms());
        let every = fleet::beat(state.own.fleet.0.len());
        let Heartbeat { peer, is_leaving: has_left, bytes_per_s, capacity, has_limit, .. } = beat;
        let (address, until_ms) = (
            address.filter(|_| unlisted.is_none()),
            heard_ms + fleet::lease(every).as_millis() as u64,
        );
        let member = Member {
            region,
            address,
            heard_ms,
            until_ms,
            has_left,
            bytes_per_s,
            capacity,
            has_limit,
        };
        state.own.fleet.0.insert(peer, member);
        for (patch, seeder_bytes) in
            beat.sent_bytes.into_iter().filter(|it| ledger.release(it.0).is_some())
        {
            state.own.tally.charge(patch, Bill { seeder_bytes, ..Bill::default() }, heard_ms);
        }
        drop(state);
        let terms = Terms {
            game: service.settings.game,
            ticket: service.ticket(
                &ledger,
                &peer,
                account,
                None,
                GameGrant::usual_expiry_ms(heard_ms),
            ),
            channels: service
                .game
                .channels
                .all()
                .iter()
                .map(|it| it.display().to_string())
                .collect(),
            services: service.own.urls.clone(),
        };
        Ok(json!(Welcome { terms, every_ms: every.as_millis() as u64, unlisted }))
    }

    fn check_pass(
        &self,
        request: &Request,
        beat: &Heartbeat,
        ledger: &Ledger,
    ) -> Result<(), Refusal> {
        match &beat.pass {
            Pass::Token(token) => {
                self.check_token(request, token, &self.service.secrets.join, "join_token")?
            }
            Pass::Ticket(text) => {
                let grant =
                    text.parse().ok().and_then(|it| self.service.grant_in(&it, &beat.peer, ledger));
                let is_enrolled = |it: GameGrant| {
                    it.is_seeder
                        && it.account == AccountId::of_seeder(&beat.peer).0
                        && it.expires_ms > Some(unix_ms())
                };
                if !grant.is_some_and(is_enrolled) {
                    self.limit(request)?;
                    return Err(Refusal::unknown(
                        "ticket_refused",
                        "the ticket has expired, or is no enrolled seeder's",
                    ));
                }
            }
        }
        check_signature(request, &beat.peer).or_else(|it| self.limit(request).and(Err(it)))
    }

    fn has_room_in(&self, region: &str) -> bool {
        let (state, now_ms) = (lock(&self.service.state), unix_ms());
        [&state.own, &state.others].iter().all(|it| it.fleet.has_room_in(region, now_ms))
    }
}

/// Players would waste their first calls on a seeder whose port is closed.
async fn call(address: SocketAddr) -> Result<(), String> {
    let why = match address.ip() {
        ip if ip.is_unspecified() || ip.is_multicast() => "it is no one host's".into(),
        _ => match timeout(CALL_MAX, TcpStream::connect(address)).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".into(),
        },
    };
    Err(format!(
        "the service cannot call {address} ({why}); open that port for TCP and UDP, or give --public-address"
    ))
}
