//! The dashboard's figures, as JSON.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Instant;

use patchswarm_protocol::FAILURE_LIFE;
use patchswarm_runtime::without_password;
use patchswarm_trust::{PatchId, PeerId};
use patchswarm_update::Release;
use serde_json::{Value, json};

use crate::board::Board;
use crate::health::Health;
use crate::launch::Launch;
use crate::{delivery, problems};

/// A full launch expels thousands, who are listed this many at a time.
const EXPULSIONS_PER_PAGE: usize = 25;

/// What holds for all the releases together.
pub(crate) fn overview(launch: &Launch, now: Instant) -> Value {
    let problems = problems::find(launch, now);
    let verdict = match problems.is_empty() {
        false => "trouble",
        true if problems::is_unsure(launch, now) => "checking",
        true => "fine",
    };
    let mut all = BTreeSet::from_iter(launch.known_channels().flat_map(|it| it.served()));
    all.extend(launch.boards.keys().chain(launch.ended.keys()));
    let mut all = Vec::from_iter(all);
    let number = |it: &PatchId| Some(launch.boards.get(it)?.release.as_ref()?.index().number);
    all.sort_by_key(|it| Reverse(number(it).unwrap_or(u64::MAX)));
    let releases = Vec::from_iter(all.into_iter().map(|it| summary(launch, it)));
    json!({ "verdict": verdict, "problems": problems, "releases": releases })
}

fn summary(launch: &Launch, patch: PatchId) -> Value {
    let board = launch.boards.get(&patch);
    let index = board.and_then(|it| it.release.as_ref()).map(Release::index);
    let state = match board {
        _ if launch.ended.contains_key(&patch) => "failed",
        Some(board) if board.withdrawn => "withdrawn",
        Some(board) if !board.is_whole() => "fetching",
        Some(board) if board.release.as_ref().is_some_and(Release::is_sealed) => "sealed",
        Some(_) => "served",
        None => "fetching",
    };
    json!({
        "patch": patch,
        "product": index.map(|it| &it.product),
        "version": index.map(|it| &it.version),
        "live_on": launch.live_on(patch),
        "state": state,
        "has_figures": board.is_some(),
        "swarm": board.map(|it| &it.swarm),
        "failed": board.map(Board::failed),
        "studio_share": board.map(|it| it.history.studio_share()),
    })
}

pub(crate) fn launch(launch: &Launch, board: &Board, now: Instant) -> Value {
    let (manifest, terms) = (&board.manifest, board.manifest.terms());
    json!({
        "patch": manifest.id(),
        "patch_bytes": manifest.layout().size(),
        "release": board.release.as_ref().map(release),
        "open": terms.open,
        "origins": board.servers.origins.len(),
        "origin": board.own_place(),
        "servers": servers(board, now),
        "key_interval_s": terms.key_interval.as_secs_f64(),
        "max_skew_s": terms.max_skew.as_secs_f64(),
        "uptime_s": (now - board.started_at).as_secs_f64(),
        "health": Health::of_process(launch, Some(board), now),
        "status": board.status.map(|(status, _)| status),
        "key_age_s": board.key_age_s(now),
        "doubted_ms": board.doubted_ms,
        "swarm": board.swarm,
        "failures": problems::causes(board),
        "failures_within_s": FAILURE_LIFE.as_secs(),
        "delivered_bytes": board.history.delivered_bytes as u64,
        "studio_share": board.history.studio_share(),
        "mirror_share": board.history.mirror_share(),
        "history": board.history.points,
        "delivery": delivery::figures(launch, Some(manifest.id())),
    })
}

/// A withdrawn release needs none.
fn servers(board: &Board, now: Instant) -> Vec<Value> {
    let origins = (0..).zip(&board.servers.origins).zip(board.origin_states(now));
    let origins = origins.map(|((place, origin), state)| {
        json!({ "name": format!("origin-{place}"), "address": origin.address, "state": state })
    });
    let mirrors = board.servers.mirrors.iter().map(|it| {
        let (address, trouble) =
            (without_password(&it.url), it.found.clone().and_then(Result::err));
        json!({ "name": "mirror", "address": address, "state": it.state(), "trouble": trouble })
    });
    origins.chain(mirrors).filter(|_| !board.withdrawn).collect()
}

/// The whole build comes first among the payloads, and is from nothing.
fn release(release: &Release) -> Value {
    let index = release.index();
    let payloads = (0..)
        .zip(&index.payloads)
        .map(|(place, it)| json!({ "from": it.name, "bytes": release.chain_size(place) }));
    json!({ "product": index.product, "version": index.version, "payloads": Vec::from_iter(payloads) })
}

/// One page of those whose keys begin with these `digits`, the newest first.
pub(crate) fn expulsions(board: &Board, page: usize, digits: &str) -> Value {
    let wanted =
        |(culprit, _): &(&PeerId, _)| digits.is_empty() || culprit.to_string().starts_with(digits);
    let mut found: Vec<_> = board.expulsions.iter().filter(wanted).collect();
    found.sort_by_key(|(_, expulsion)| Reverse(expulsion.at_ms));
    let rows = found.chunks(EXPULSIONS_PER_PAGE).nth(page).unwrap_or_default().iter();
    let rows = rows.map(|(culprit, expulsion)| {
        json!({ "culprit": culprit, "at_ms": expulsion.at_ms, "proof": format!("proofs/{culprit}.proof") })
    });
    json!({
        "total": found.len(),
        "pages": found.len().div_ceil(EXPULSIONS_PER_PAGE),
        "expulsions": Vec::from_iter(rows),
    })
}
