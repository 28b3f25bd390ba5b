//! What seeders ask.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use hyper::StatusCode;
use patchswarm_trust::{Digest, GameGrant, Ledger, PeerId};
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
    /// A server that is not sure of the rules, or cannot tell the others, sends the seeder on. It serves on if none answers.
    pub(super) async fn heartbeat(&self, request: &Request) -> Result<Value, Refusal> {
        let (service, beat): (_, Heartbeat) = (&self.service, body_of(request)?);
        let (ledger, account) = (service.ledger()?, AccountId::of_seeder(&beat.peer));
        self.check_pass(request, &beat, &ledger)?;
        if service.rules()?.is_banned(&account) {
            return Err(Refusal::forbidden("revoked", "the studio has revoked this seeder"));
        } else if service.own.urls.len() > 1 && lock(&service.state).is_unshared {
            return Err(Refusal::records_down());
        }
        let region = parse_region(&beat.region).map_err(Refusal::bad_request)?;
        if !self.has_room_for(&beat.peer, &region) {
            let message =
                "a game has at most 12 regions and 65,536 seeders; join a region that is near";
            return Err(Refusal::new(StatusCode::CONFLICT, "fleet_full", message));
        }
        let address =
            beat.port.map(|port| SocketAddr::new(beat.ip.unwrap_or(request.caller), port));
        let is_untried = |&address: &SocketAddr| {
            let state = lock(&service.state);
            ![&state.own, &state.others].iter().any(|it| it.fleet.has_reached(&beat.peer, address))
        };
        let unlisted = match address.filter(|_| !beat.is_leaving).filter(is_untried) {
            Some(address) => call(address).await.err(),
            None => None,
        };

        self.bill(&beat, &ledger);
        let (heard_ms, mut state) = (service.now_ms(), lock(&service.state));
        let every = state.headcount.beat();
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
        drop(state);
        let expires_ms = GameGrant::usual_expiry_ms(heard_ms);
        let terms = Terms {
            game: service.settings.game,
            ticket: service.ticket(&ledger, &peer, account, None, expires_ms),
            channels: service
                .game
                .channel_urls()
                .iter()
                .map(|it| it.display().to_string())
                .collect(),
            services: service.own.urls.clone(),
        };
        let (every_ms, bans) = (every.as_millis() as u64, service.bars.digest());
        let list_changes = beat.list.and_then(|it| self.list_changes(it));
        let list = (beat.wants_list && list_changes.is_none()).then(|| self.list()).flatten();
        Ok(json!(Welcome { terms, every_ms, unlisted, bans, list_changes, list }))
    }

    fn has_room_for(&self, peer: &PeerId, region: &str) -> bool {
        let (now_ms, mut state) = (self.service.now_ms(), lock(&self.service.state));
        let known = [&state.own, &state.others].map(|it| it.fleet.0.get(peer));
        let is_counted = known.iter().flatten().any(|it| it.lives(now_ms) && it.region == region);
        is_counted || state.headcount.admit(region)
    }

    fn bill(&self, beat: &Heartbeat, ledger: &Ledger) {
        let (service, now_ms) = (&self.service, self.service.now_ms());
        let run =
            beat.run ^ u64::from_le_bytes(*beat.peer.0.first_chunk().expect("a key has 32 bytes"));
        let mut totals = BTreeMap::<_, u64>::new();
        for (&patch, &bytes) in beat.sent_bytes.iter().filter(|it| *it.1 > 0) {
            let total = totals.entry(service.counted_as(patch)).or_default();
            *total = total.saturating_add(bytes);
        }
        totals.retain(|&patch, _| ledger.release(patch).is_some());
        let tally = &mut lock(&service.state).own.tally;
        totals.into_iter().for_each(|(patch, bytes)| tally.note_total(patch, run, bytes, now_ms));
    }

    fn list_changes(&self, since: Digest) -> Option<Vec<String>> {
        let known = lock(&self.service.list_changes);
        let changes = known.since(since)?;
        let len = changes.iter().map(|it| it.len()).sum();
        self.can_spare(len).then(|| changes.iter().map(hex::encode).collect())
    }

    fn list(&self) -> Option<String> {
        let list = self.service.controls.seeders()?;
        let len = list.count() * 40 + list.barred().len() * 8;
        self.can_spare(len).then(|| hex::encode(list.to_bytes()))
    }

    /// Each byte goes as two digits.
    fn can_spare(&self, len: usize) -> bool {
        let kib = NonZeroU32::new((2 * len / 1024) as u32);
        kib.is_none_or(|it| matches!(self.lists.check_n(it), Ok(Ok(()))))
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
                        && it.expires_ms > Some(self.service.now_ms())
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
