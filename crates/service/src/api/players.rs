//! What players ask.

use hyper::StatusCode;
use patchswarm_runtime::service::{TicketReply, TicketRequest, WaitReport};
use patchswarm_trust::{ChannelFile, GameGrant};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{Api, bearer, body_of, check_signature};
use crate::http::Request;
use crate::lock;
use crate::records::{AccountId, Admission};
use crate::refusal::Refusal;

/// No download takes more from mirrors, so that one liar cannot hide the bill.
const MIRROR_BYTES_MAX: u64 = 1 << 40;

const HOUR_MS: u64 = 3_600_000;

impl Api {
    /// The checks that cost least come first, and no stranger's request reaches the records.
    pub(super) async fn ticket(&self, request: &Request) -> Result<Value, Refusal> {
        self.limit(request)?;
        let no_login = || {
            Refusal::new(
                StatusCode::NOT_FOUND,
                "no_login",
                "this game's service has no [login] in its settings",
            )
        };
        let (service, login) = (&self.service, self.service.login.as_ref().ok_or_else(no_login)?);
        let (token, TicketRequest { peer, channel }) = (bearer(request)?, body_of(request)?);
        service.check_clock()?;
        let player = login.check(token, || service.now_ms()).await?;
        let channel = channel.strip_suffix(ChannelFile::SUFFIX).unwrap_or(&channel);
        let file = format!("{channel}{}", ChannelFile::SUFFIX);
        if !login.admits(&player, channel) {
            return Err(Refusal::forbidden(
                "channel_closed",
                "this account is not admitted to that channel",
            ));
        }
        let (ledger, now_ms) = (service.ledger()?, service.now_ms());
        let (id, asked_at) = (self.id_unless_banned(&player.account)?, Instant::now());
        let turn = self.turns.of_a_player().await.ok_or_else(|| self.lack_of_turns())?;
        self.accounts.check_key(&player.account).map_err(|_| Refusal::rate_limited())?;
        let (expires_ms, most) =
            (GameGrant::usual_expiry_ms(now_ms), login.settings.machines.get());
        let (account, name) = (id.clone(), player.account.clone());
        let admit = move |it: &crate::service::Service| {
            it.records.admit((&account, &name), (peer, expires_ms), most.into(), now_ms)
        };
        if let Admission::FullUntil(free_ms) =
            self.in_turn(async { Some(turn) }, asked_at, admit).await?
        {
            let hours = free_ms.saturating_sub(now_ms).div_ceil(HOUR_MS);
            let message = format!(
                "this account has used its {most} machines; a place is free in {hours} hours, or ask the studio's support"
            );
            return Err(Refusal::forbidden("too_many_machines", message));
        }
        // The records may have taken seconds.
        self.id_unless_banned(&player.account)?;
        Ok(json!(TicketReply {
            ticket: service.ticket(&ledger, &peer, id, Some(&file), expires_ms),
            expires_ms
        }))
    }

    /// A player waits for as long as the service is busy, but not for records that hang.
    fn lack_of_turns(&self) -> Refusal {
        self.service.failed_use_of_records().map_or_else(Refusal::busy, |_| Refusal::records_down())
    }

    fn id_unless_banned(&self, account: &str) -> Result<AccountId, Refusal> {
        let rules = self.rules_for_tickets()?;
        match rules.ids_of(account).iter().any(|it| rules.is_banned(it)) {
            true => Err(Refusal::forbidden(
                "banned",
                "this account is banned from the game's downloads; ask the studio's support",
            )),
            false => Ok(rules.id_of(account)),
        }
    }

    pub(super) fn wait(&self, request: &Request) -> Result<Value, Refusal> {
        self.limit(request)?;
        let (service, WaitReport { peer, ticket, release, mut wait }) =
            (&self.service, body_of(request)?);
        check_signature(request, &peer)?;
        let (ledger, now_ms) = (service.ledger()?, service.now_ms());
        let release = service.counted_as(release);
        let entry = ledger
            .release(release)
            .ok_or_else(|| Refusal::bad_request("the game has no such release"))?;
        let grant = ticket.and_then(|it| service.grant_in(&it.parse().ok()?, &peer, &ledger));
        let is_banned = |it: GameGrant| {
            service.records.rules().is_some_and(|rules| rules.is_banned(&AccountId(it.account)))
        };
        if grant.map_or(!service.settings.open, is_banned) {
            return Err(Refusal::unknown(
                "ticket_refused",
                "a wait counts only with a ticket for the game",
            ));
        }
        // The clock that entered the release may have been somewhat ahead.
        wait.waited_ms = wait.waited_ms.min(now_ms.saturating_sub(entry.added_ms).max(HOUR_MS));
        wait.mirror_bytes = wait.mirror_bytes.min(MIRROR_BYTES_MAX);
        let state = &mut *lock(&service.state);
        wait.region = wait.region.filter(|it| state.regions.contains(it));
        state.own.tally.count(&mut state.roll, (peer, release), &wait, now_ms);
        Ok(json!({}))
    }
}
