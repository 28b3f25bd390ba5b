//! What operators and autoscalers ask.

use hyper::StatusCode;
use patchswarm_server::Channels;
use patchswarm_store::kbit_of;
use patchswarm_trust::{ChannelFile, PeerId};
use serde_json::{Value, json};

use super::{Api, bearer, body_of};
use crate::http::Request;
use crate::login::ACCOUNT_LEN_MAX;
use crate::messages::{Delivery, Numbered, OfAccount};
use crate::records::{AccountId, Order, Rules};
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
            ("POST", "/v1/orders") => Ok(json!(Numbered { order: self.number(None).await? })),
            ("POST", "/v1/ban") => {
                let OfAccount { account, order } = account_in(request)?;
                self.ban(self.service.rules()?.ids_of(&account), account, order).await
            }
            ("POST", "/v1/unban") => self.unban(account_in(request)?).await,
            _ => Err(not_found("a game's service has no such request")),
        }
    }

    /// Of the release that is named, or else of the one that is live on `live`, or on the first channel.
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
            (None, None) => {
                live_on(Channels::LIVE).or_else(|| ledger.channels().find_map(|it| it.1.live))
            }
        };
        self.service.report();
        let mut figures = self.service.monitor.delivery(patch, &self.client);
        figures["version"] = json!(patch.and_then(|it| ledger.release(it)).map(|it| it.version));
        Ok(figures)
    }

    /// The caller's number for an order, or else the next. It is taken in a step of its own, so work that outlasts its
    /// refusal has a number from before that.
    async fn number(&self, given: Option<Order>) -> Result<Order, Refusal> {
        let rules = self.service.rules()?;
        match given {
            Some(order) if rules.may_have_given(order, self.service.now_ms()) => Ok(order),
            Some(_) => Err(Refusal::bad_request("`order` is a number from POST /v1/orders")),
            None => {
                self.in_the_records(|it| {
                    it.records.change_rules(|rules| rules.next_order(it.now_ms()))
                })
                .await
            }
        }
    }

    /// Returns once the records have the order, and this server's disk too if that works.
    async fn carry_out<T: Send + 'static>(
        &self,
        order: Order,
        mut change: impl FnMut(&mut Rules) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.in_the_records(move |Service { records, .. }| {
            let outcome = records.change_rules(|rules| {
                rules.note_order(order);
                change(rules)
            })?;
            // A failure is tried again, and reported.
            records.copy.save().ok();
            Ok(outcome)
        })
        .await
    }

    async fn set_delivery(
        &self,
        Delivery { least_mbit, order }: Delivery,
    ) -> Result<Value, Refusal> {
        let kbit = least_mbit.map(kbit_of).transpose().map_err(Refusal::bad_request)?;
        let (configured, order) = (self.service.configured_kbit(), self.number(order).await?);
        let set = move |rules: &mut Rules| {
            rules.set_least_kbit(kbit, configured, order);
            rules.least_kbit(configured)
        };
        let in_force = self.carry_out(order, set).await?;
        self.service.report();
        (in_force == kbit.unwrap_or(configured)).then_some(()).ok_or_else(overtaken)?;
        Ok(json!({ "least_mbit": f64::from(in_force) / 1000.0 }))
    }

    fn seeders(&self) -> Value {
        let (view, now_ms) = (self.service.view(), self.service.now_ms());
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
        self.ban(vec![id], format!("seeder {key}"), None).await?;
        Ok(json!({ "key": key, "was_enrolled": was_enrolled }))
    }

    async fn bans(&self, request: &Request) -> Result<Value, Refusal> {
        let page = field(request, "page").map_or(Ok(0), |it| it.parse());
        let page: usize = page.map_err(|_| Refusal::bad_request("`page` counts from 0"))?;
        let rules = self.service.rules()?;
        self.in_the_records(move |service| {
            let (all, mut rows) = (rules.bans(), Vec::new());
            for (id, ban) in all.chunks(BANS_PER_PAGE).nth(page).unwrap_or_default() {
                let account = service.records.name_of(id)?;
                rows.push(json!({ "account": account, "id": id, "at_ms": ban.since(), "culprits": ban.culprits() }));
            }
            Ok(json!({ "total": all.len(), "pages": all.len().div_ceil(BANS_PER_PAGE), "bans": rows }))
        })
        .await
    }

    async fn ban(
        &self,
        ids: Vec<AccountId>,
        name: String,
        order: Option<Order>,
    ) -> Result<Value, Refusal> {
        let (order, id, reply) =
            (self.number(order).await?, ids[0].clone(), json!({ "account": name }));
        // Only the list of bans needs the name.
        let note = move |it: &Service| Ok(it.records.note_name((&id, &name)).is_ok());
        self.in_the_records(note).await?;
        let ban = move |rules: &mut Rules| {
            ids.iter().for_each(|it| rules.ban(it, order));
            ids.iter().any(|it| rules.is_banned(it))
        };
        self.carry_out(order, ban).await?.then_some(reply).ok_or_else(overtaken)
    }

    /// It also frees the account's machines, which is what support needs for a player who has used them all.
    async fn unban(&self, OfAccount { account, order }: OfAccount) -> Result<Value, Refusal> {
        let (order, name, mut was_banned) = (self.number(order).await?, account.clone(), false);
        let unban = move |rules: &mut Rules| {
            let ids = rules.ids_of(&name);
            was_banned |= ids.iter().any(|it| rules.is_banned(it));
            ids.iter().for_each(|it| rules.unban(it, order));
            let is_known = ids.iter().any(|it| rules.has_ever_banned(it));
            (!ids.iter().any(|it| rules.is_banned(it)))
                .then(|| (rules.id_of(&name), was_banned, is_known))
        };
        let (id, was_banned, is_known) =
            self.carry_out(order, unban).await?.ok_or_else(overtaken)?;
        let free = move |Service { records, .. }: &Service| {
            if !is_known && !records.has_account(&id)? {
                return Ok(None);
            }
            let machines = records.forget_machines((&id, &account), order)?;
            Ok(Some(
                json!({ "account": account, "was_banned": was_banned, "machines_freed": machines }),
            ))
        };
        self.in_the_records(free).await?.ok_or_else(|| {
            not_found("no account of that name has asked for a ticket; give its token's `sub`")
        })
    }
}

fn account_in(request: &Request) -> Result<OfAccount, Refusal> {
    let body: OfAccount = body_of(request)?;
    let is_sound = (1..=ACCOUNT_LEN_MAX).contains(&body.account.len());
    is_sound
        .then_some(body)
        .ok_or_else(|| Refusal::bad_request("an account's name has 1 to 255 bytes"))
}

fn overtaken() -> Refusal {
    Refusal::new(
        StatusCode::CONFLICT,
        "overtaken",
        "a later order or proof says otherwise, and holds",
    )
}

fn field(request: &Request, name: &str) -> Option<String> {
    let mut pairs = url::form_urlencoded::parse(request.head.uri.query()?.as_bytes());
    pairs.find(|it| it.0 == name).map(|it| it.1.into())
}

fn not_found(message: &str) -> Refusal {
    Refusal::new(StatusCode::NOT_FOUND, "not_found", message)
}
