//! Carries out the plan for web mirrors, and hands the node what they bring.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use patchswarm_mirror::{
    Action, Fetch, FetchError, LazyClient, Mirror, Planner, Reason, Throttle, View,
    without_password,
};
use patchswarm_protocol::statements::Heard;
use patchswarm_protocol::{Input, Node, Time};
use patchswarm_trust::{Catalogue, Generation, Manifest};
use tokio::task::{AbortHandle, JoinSet};

use super::joined;
use super::links::Links;
use crate::{Options, Report};

/// Each plan looks at every generation, so it is not made at every turn.
const PLAN_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Mirrors {
    /// The node's releases, the lead first.
    manifests: Vec<Manifest>,
    catalogue: Catalogue,
    /// The user's own, which no statement replaces.
    own_urls: Vec<String>,
    planner: Planner,
    plan_at: Time,
    pub(super) client: LazyClient,
    /// Those that have been used, by URL.
    known: BTreeMap<String, Arc<Mirror>>,
    pub(super) throttle: Arc<Throttle>,
    bytes_seen: u64,
    tasks: JoinSet<Fetched>,
    running: BTreeMap<Fetch, AbortHandle>,
    /// What the user has been told: reasons, and the mirrors that are failing.
    told_reasons: Vec<Reason>,
    told_failures: BTreeSet<String>,
    /// Mirrors that have had a trouble that no fetch gave up for. That is told only once.
    told_setbacks: BTreeSet<String>,
    /// For the driver to take.
    pub(super) inputs: Vec<Input>,
    pub(super) news: Vec<Report>,
}

pub(super) type Fetched = (Fetch, Result<Generation, FetchError>);

impl Mirrors {
    pub(super) fn new(options: &Options, now: Time) -> Self {
        let mut mirrors = Self {
            manifests: vec![options.manifest.clone()],
            catalogue: Catalogue::new(&options.manifest),
            own_urls: options.mirrors.clone(),
            planner: Planner::new(&options.manifest, now, rand::random()),
            plan_at: now,
            client: LazyClient::default(),
            known: BTreeMap::new(),
            throttle: Arc::default(),
            bytes_seen: 0,
            tasks: JoinSet::new(),
            running: BTreeMap::new(),
            told_reasons: Vec::new(),
            told_failures: BTreeSet::new(),
            told_setbacks: BTreeSet::new(),
            inputs: Vec::new(),
            news: Vec::new(),
        };
        mirrors.throttle.set_limit(options.limits.down);
        mirrors.throttle.uplink.set_limit(options.limits.up);
        mirrors.set_urls(&options.manifest.terms().mirrors);
        mirrors
    }

    /// Replaces the mirrors that the publisher names.
    pub(super) fn set_urls(&mut self, urls: &[String]) {
        let urls = [urls, &self.own_urls].concat();
        self.planner.set_mirrors(&urls);
        self.inputs.push(Input::Mirrors(!urls.is_empty()));
        self.known.retain(|url, _| urls.contains(url));
    }

    /// The node's releases have changed. The mirrors are those of the first.
    pub(super) fn hold(&mut self, catalogue: &Catalogue, manifests: Vec<Manifest>) {
        self.planner.set_layout(catalogue.manifest().layout());
        self.set_urls(&manifests[0].terms().mirrors);
        (self.catalogue, self.manifests) = (catalogue.clone(), manifests);
    }

    pub(super) fn stop(&mut self) {
        self.tasks.abort_all();
    }

    /// Whether a mirror that has not failed has sent bytes since the last call. A generation can
    /// take longer than the user's patience, and counts as progress only when it is whole.
    pub(super) fn has_delivered(&mut self) -> bool {
        let bytes = self.throttle.mirror_bytes();
        std::mem::replace(&mut self.bytes_seen, bytes) < bytes
            && self.running.keys().any(|fetch| !self.told_failures.contains(&fetch.url))
    }

    /// Plans again at the next turn, because an import has ended.
    pub(super) fn hurry(&mut self) {
        self.plan_at = Time::ZERO;
    }

    /// To be called at every turn. The node wakes often enough for that.
    pub(super) fn advance(&mut self, now: Time, node: &Node, turned_away: bool, links: &Links) {
        if let sent @ 1.. = self.throttle.uplink.take_sent() {
            links.network().count_sent_elsewhere(sent);
        }
        if self.planner.is_unused() || now < self.plan_at {
            return;
        }
        self.plan_at = now + PLAN_EVERY;
        self.hear_mirrors();
        self.throttle.count_swarm(links.received());
        let view = View::of(node, turned_away);
        for action in self.planner.plan(now, &view.with_udp(!links.network().doubts_udp())) {
            match action {
                Action::Start(fetch) => self.start(fetch),
                Action::Abort(fetch) => {
                    self.running.remove(&fetch).iter().for_each(AbortHandle::abort)
                }
                Action::Reserve(generation, reserved) => {
                    self.inputs.push(Input::Reserve { generation, reserved });
                }
            }
        }
    }

    /// Waits for a fetch to end, or else for anything that needs a turn. Safe to cancel.
    pub(super) async fn fetched(&mut self) -> Option<Fetched> {
        loop {
            let ended = tokio::select! {
                () = self.throttle.uplink.has_sent() => return None,
                Some(ended) = self.tasks.join_next_with_id() => ended,
            };
            match ended {
                Err(error) if error.is_cancelled() => {}
                result => {
                    // It may have ended just before it was called off.
                    let (id, fetched) = joined(result);
                    if self.running.get(&fetched.0).is_some_and(|task| task.id() == id) {
                        self.running.remove(&fetched.0);
                        return Some(fetched);
                    }
                }
            }
        }
    }

    /// Returns the generation, for the node.
    pub(super) fn take(&mut self, now: Time, (fetch, result): Fetched) -> Option<Input> {
        self.planner.finished(now, &fetch, result.is_ok());
        self.hurry();
        self.hear_mirrors();
        match &result {
            Ok(_) => {
                self.inputs.push(Input::StatementsOf(
                    self.manifests[0].id(),
                    Heard::Used(fetch.url.clone()),
                ));
                self.told_failures.remove(&fetch.url);
            }
            Err(error) => {
                if let FetchError::Busy { wait, .. } = error {
                    self.planner.let_rest(&fetch.url, now + *wait);
                }
                if self.told_failures.insert(fetch.url.clone()) {
                    self.news.push(failure(&fetch.url, error));
                }
            }
        }
        result.ok()?.renumbered(self.catalogue.manifest(), fetch.generation).map(Input::Import)
    }

    /// Takes note of what the running fetches have learnt.
    fn hear_mirrors(&mut self) {
        for (url, mirror) in &self.known {
            self.planner.set_ignores_ranges(url, mirror.ignores_ranges());
            if let Some(error) = mirror.take_setback()
                && !self.told_failures.contains(url)
                && self.told_setbacks.insert(url.clone())
            {
                self.news.push(failure(url, &error));
            }
        }
    }

    fn start(&mut self, fetch: Fetch) {
        // A game with no origins has no other source, so there is nothing to explain.
        let reason =
            self.planner.reason().filter(|_| !self.manifests[0].terms().origins.is_empty());
        if let Some(reason) = reason.filter(|it| !self.told_reasons.contains(it)) {
            self.told_reasons.push(reason);
            self.news.push(Report::MirrorUsed { reason });
        }
        let listed = |it: &Manifest| {
            Some((it.clone(), self.catalogue.generation(it.id(), fetch.generation)?))
        };
        let Some((manifest, generation)) = self.manifests.iter().find_map(listed) else {
            return self.planner.finished(self.plan_at, &fetch, true);
        };
        let (client, throttle, key) = (self.client.clone(), self.throttle.clone(), fetch.clone());
        let new = || Arc::new(Mirror::new(&fetch.url));
        let mirror = self.known.entry(fetch.url.clone()).or_insert_with(new).clone();
        let task = self.tasks.spawn(async move {
            let result = match client.get().await {
                Ok(client) => client.generation(&manifest, &mirror, generation, &throttle).await,
                Err(error) => Err(error),
            };
            (fetch, result)
        });
        self.running.insert(key, task);
    }
}

fn failure(url: &str, error: &FetchError) -> Report {
    let url = without_password(url);
    let next = match error {
        FetchError::Slow => "it is still waited for",
        FetchError::IgnoresRanges => "if there is no other source, its file will be read through",
        _ => "it will be tried again",
    };
    Report::MirrorFailed { message: format!("the mirror {url} {error}; {next}"), url }
}
