//! What operators and autoscalers ask.

use hyper::StatusCode;
use patchswarm_runtime::unix_ms;
use patchswarm_store::kbit_of;
use patchswarm_trust::{ChannelFile, PeerId};
use serde_json::{Value, json};

use super::{Api, bearer, body_of};
use crate::http::Request;
use crate::login::ACCOUNT_LEN_MAX;
use crate::messages::{Delivery, OfAccount};
use crate::records::AccountId;
use crate::refusal::Refusal;
use crate::service::Service;

/// Each ban's name costs a request to the records.
const BANS_PER_PAGE: usize = 50;

impl Api {
    pub(super) async fn for_an_operator(&self, request: &Request) -> Result<Value, Refusal> {
        let (method, path) = (request.head.method.as_str(), request.head.uri.path());
        if path.starts_with("/v1/") {
            self.check_token(
                request,
                bearer(request)?,
                &self.service.secrets.operator,
                "operator_token",
            )?;
        }
        match (method, path) {
            ("GET", "/v1/launch") => self.launch(request),
            ("PUT", "/v1/delivery") => self.set_delivery(body_of(request)?).await,
            ("GET", "/v1/seeders") => Ok(self.seeders()),
            ("DELETE", _) if let Some(key) = path.strip_prefix("/v1/seeders/") => {
                self.revoke(key).await
            }
            ("GET", "/v1/bans") => self.bans(request).await,
            ("POST", "/v1/ban") => self.ban(self.account_in(request)?).await,
            ("POST", "/v1/unban") => self.unban(self.account_in(request)?).await,
            _ => Err(not_found("a game's service has no such request")),
        }
    }

    /// Of the release that is named, or else of the first channel's live one.
    fn launch(&self, request: &Request) -> Result<Value, Refusal> {
        let ledger = self.service.ledger()?;
        let live_on = |file: &str| ledger.channel(file).and_then(|it| it.live);
        let patch = match (field(request, "release"), field(request, "channel")) {
            (Some(name), _) => {
                let named = ledger
                    .releases()
                    .filter(|(id, it)| it.version == name || name.parse() == Ok(*id));
                let latest = named.max_by_key(|(_, it)| it.added_ms);
                Some(latest.ok_or_else(|| not_found("the game has no such release"))?.0)
            }
            (None, Some(name)) => Some(
                live_on(&format!("{name}{}", ChannelFile::SUFFIX))
                    .ok_or_else(|| not_found("nothing is live on such a channel"))?,
            ),
            (None, None) => self.service.game.channel_names().iter().find_map(|it| live_on(it)),
        };
        self.service.report();
        let mut figures = self.service.monitor.delivery(patch, &self.client);
        figures["version"] = json!(patch.and_then(|it| ledger.release(it)).map(|it| it.version));
        Ok(figures)
    }

    async fn set_delivery(&self, Delivery { least_mbit }: Delivery) -> Result<Value, Refusal> {
        let kbit = least_mbit.map(kbit_of).transpose().map_err(Refusal::bad_request)?;
        let configured = self.service.configured_kbit();
        self.in_the_records(move |it| {
            it.records.change_rules(|it| it.set_least_kbit(kbit, configured))
        })
        .await?;
        self.service.report();
        Ok(json!({ "least_mbit": f64::from(kbit.unwrap_or(configured)) / 1000.0 }))
    }

    fn seeders(&self) -> Value {
        let (view, now_ms) = (self.service.view(), unix_ms());
        let seeders = view.fleet.0.iter().filter(|(_, it)| !it.has_left).map(|(key, it)| {
            let (region, state, limit) = (&it.region, it.state(now_ms), it.has_limit.then_some(it.capacity));
            json!({ "key": key, "region": region, "address": it.address, "state": state, "bytes_per_s": it.bytes_per_s, "limit": limit })
        });
        json!({ "seeders": Vec::from_iter(seeders) })
    }

    async fn revoke(&self, key: &str) -> Result<Value, Refusal> {
        let key: PeerId =
            key.parse().map_err(|_| Refusal::bad_request("give the seeder's whole key"))?;
        let (id, was_enrolled) =
            (AccountId::of_seeder(&key), self.service.view().fleet.0.contains_key(&key));
        self.ban((id, format!("seeder {key}"))).await?;
        Ok(json!({ "key": key, "was_enrolled": was_enrolled }))
    }

    async fn bans(&self, request: &Request) -> Result<Value, Refusal> {
        let page = field(request, "page").map_or(Ok(0), |it| it.parse());
        let page: usize = page.map_err(|_| Refusal::bad_request("`page` counts from 0"))?;
        let rules = self.service.records.fresh_rules().ok_or_else(Refusal::records_down)?;
        self.in_the_records(move |service| {
            let (all, mut rows) = (rules.bans(), Vec::new());
            for (id, ban) in all.chunks(BANS_PER_PAGE).nth(page).unwrap_or_default() {
                let account = service.records.name_of(id)?;
                rows.push(json!({ "account": account, "id": id, "at_ms": ban.at_ms, "culprits": Vec::from_iter(ban.culprits()) }));
            }
            Ok(json!({ "total": all.len(), "pages": all.len().div_ceil(BANS_PER_PAGE), "bans": rows }))
        })
        .await
    }

    async fn ban(&self, (id, name): (AccountId, String)) -> Result<Value, Refusal> {
        self.in_the_records(move |Service { records, .. }| {
            records.note_name((&id, &name))?;
            records.change_rules(|it| it.ban(&id, None, unix_ms()))?;
            Ok(json!({ "account": name }))
        })
        .await
    }

    /// It also frees the account's machines, which is what support needs for a player who has used them all.
    async fn unban(&self, (id, name): (AccountId, String)) -> Result<Value, Refusal> {
        let was_known = self.in_the_records(move |Service { records, .. }| {
            if records.name_of(&id)?.is_none() {
                return Ok(None);
            }
            let (machines, mut was_banned) = (records.forget_machines((&id, &name))?, false);
            records.change_rules(|rules| {
                was_banned |= rules.is_banned(&id);
                rules.unban(&id);
            })?;
            Ok(Some(
                json!({ "account": name, "was_banned": was_banned, "machines_freed": machines }),
            ))
        });
        was_known.await?.ok_or_else(|| {
            not_found("no account of that name has asked for a ticket; give its token's `sub`")
        })
    }

    fn account_in(&self, request: &Request) -> Result<(AccountId, String), Refusal> {
        let OfAccount { account } = body_of(request)?;
        if !(1..=ACCOUNT_LEN_MAX).contains(&account.len()) {
            return Err(Refusal::bad_request("an account's name has 1 to 255 bytes"));
        }
        Ok((
            self.service.records.rules().ok_or_else(Refusal::records_down)?.id_of(&account),
            account,
        ))
    }
}

fn field(request: &Request, name: &str) -> Option<String> {
    let mut pairs = url::form_urlencoded::parse(request.head.uri.query()?.as_bytes());
    pairs.find(|it| it.0 == name).map(|it| it.1.into())
}

fn not_found(message: &str) -> Refusal {
    Refusal::new(StatusCode::NOT_FOUND, "not_found", message)
}
