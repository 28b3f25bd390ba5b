//! The answer to each request.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::time::Instant;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, Request, StatusCode};
use patchswarm_protocol::Role;
use patchswarm_runtime::files::read_own;
use patchswarm_trust::{PeerId, Proof};
use patchswarm_update::Release;
use serde_json::{Value, json};

use crate::board::Board;
use crate::health::Health;
use crate::{Shared, metrics};

type Response = hyper::Response<Full<Bytes>>;

/// A full launch expels thousands, who are listed this many at a time.
const EXPULSIONS_PER_PAGE: usize = 25;

const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, type and content.
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/dashboard.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("../assets/dashboard.css")),
    ("/dashboard.js", SCRIPT, include_str!("../assets/dashboard.js")),
    ("/charts.js", SCRIPT, include_str!("../assets/charts.js")),
    ("/format.js", SCRIPT, include_str!("../assets/format.js")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
];

/// `is_private` if only this machine can call.
pub(crate) fn respond(request: &Request<Incoming>, board: &Shared, is_private: bool) -> Response {
    if is_private && request.uri().path() != "/health" && names_another_host(request) {
        let advice =
            "ask for localhost or an IP address; a proxy must put one in the Host header\n";
        return reply(StatusCode::MISDIRECTED_REQUEST, TEXT, advice);
    }
    if !matches!(*request.method(), Method::GET | Method::HEAD) {
        return reply(StatusCode::METHOD_NOT_ALLOWED, TEXT, "nothing here can be changed\n");
    }
    let (board, now) = (board.lock(), Instant::now());
    let found = match request.uri().path() {
        "/health" => Some(health(&board, now)),
        "/metrics" => Some(match metrics::render(&board, now) {
            Ok(text) => reply(StatusCode::OK, prometheus::TEXT_FORMAT, text),
            Err(error) => reply(StatusCode::INTERNAL_SERVER_ERROR, TEXT, error.to_string()),
        }),
        _ if board.role != Role::Origin => None,
        "/api/launch" => Some(as_json(StatusCode::OK, &launch(&board, now))),
        "/api/expulsions" => {
            Some(as_json(StatusCode::OK, &expulsions(&board, request.uri().query().unwrap_or(""))))
        }
        path => asset(path).or_else(|| proof(&board, path)),
    };
    let advice =
        "not found; every peer has /health and /metrics, and an origin has a dashboard at /\n";
    found.unwrap_or_else(|| reply(StatusCode::NOT_FOUND, TEXT, advice))
}

/// A web page can point a name of its own at this machine, and have the operator's browser call.
fn names_another_host(request: &Request<Incoming>) -> bool {
    let Some(host) = request.headers().get(header::HOST) else { return false };
    let Ok(authority) = Authority::try_from(host.as_bytes()) else { return true };
    let name = authority.host().trim_matches(['[', ']']);
    !name.eq_ignore_ascii_case("localhost") && name.parse::<IpAddr>().is_err()
}

fn health(board: &Board, now: Instant) -> Response {
    let health = Health::of(board, now);
    let code = if health.healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    as_json(code, &json!(health))
}

fn launch(board: &Board, now: Instant) -> Value {
    let (manifest, terms) = (&board.manifest, board.manifest.terms());
    json!({
        "patch": manifest.id(),
        "patch_bytes": manifest.layout().size(),
        "release": board.release.as_ref().map(release),
        "open": terms.open,
        "origins": board.origins,
        "origin": board.peer.and_then(|peer| manifest.origin_index(&peer)),
        "key_interval_s": terms.key_interval.as_secs_f64(),
        "max_skew_s": terms.max_skew.as_secs_f64(),
        "uptime_s": (now - board.started_at).as_secs_f64(),
        "health": Health::of(board, now),
        "status": board.status.map(|(status, _)| status),
        "key_age_s": board.key_age_s(now),
        "doubted_ms": board.doubted_ms,
        "swarm": board.swarm,
        "delivered_bytes": board.history.delivered_bytes as u64,
        "history": board.history.points,
    })
}

/// The whole build comes first among the payloads, and is from nothing.
fn release(release: &Release) -> Value {
    let index = release.index();
    let payloads = (0..)
        .zip(&index.payloads)
        .map(|(place, it)| json!({ "from": it.name, "bytes": release.chain_size(place) }));
    json!({ "version": index.version, "payloads": Vec::from_iter(payloads) })
}

/// The newest first. The query may give a `page`, and the first digits of a `key`.
fn expulsions(board: &Board, query: &str) -> Value {
    let field = |name: &str| query.split('&').find_map(|pair| pair.strip_prefix(name));
    let page: usize = field("page=").and_then(|page| page.parse().ok()).unwrap_or(0);
    let digits = field("key=").unwrap_or("");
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

fn asset(path: &str) -> Option<Response> {
    let &(_, kind, content) = ASSETS.iter().find(|asset| asset.0 == path)?;
    Some(reply(StatusCode::OK, kind, content))
}

/// The request only picks from the list, so it cannot name a file. One that has rotted is not sent.
fn proof(board: &Board, path: &str) -> Option<Response> {
    let culprit = path.strip_prefix("/proofs/")?.strip_suffix(".proof")?.parse().ok()?;
    let bytes = read_own(&board.expulsions.get(&culprit)?.proof).ok()??;
    Proof::from_bytes(&bytes).ok()?.verify(&board.manifest).ok()?;
    Some(reply(StatusCode::OK, "application/octet-stream", bytes))
}

fn as_json(code: StatusCode, value: &Value) -> Response {
    reply(code, "application/json", format!("{value}\n"))
}

fn reply(code: StatusCode, kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = code;
    for (name, value) in [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
