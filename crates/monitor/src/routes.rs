//! The answer to each request.

use std::net::IpAddr;
use std::time::Instant;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, Request, StatusCode};
use patchswarm_mirror::LazyClient;
use patchswarm_protocol::Role;
use patchswarm_trust::PatchId;
use serde_json::{Value, json};

use crate::board::{Board, read_proof};
use crate::health::Health;
use crate::launch::Shared;
use crate::{api, metrics, probe};

type Response = hyper::Response<Full<Bytes>>;

/// What one port serves.
pub(crate) struct Routes {
    pub(crate) launch: Shared,
    /// The release of a request that names none, unless that is the main one.
    pub(crate) patch: Option<PatchId>,
    /// Whether only this machine can call.
    pub(crate) is_private: bool,
    pub(crate) client: LazyClient,
}

const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, type and content.
const ASSETS: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/dashboard.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("../assets/dashboard.css")),
    ("/dashboard.js", SCRIPT, include_str!("../assets/dashboard.js")),
    ("/charts.js", SCRIPT, include_str!("../assets/charts.js")),
    ("/delivery.js", SCRIPT, include_str!("../assets/delivery.js")),
    ("/format.js", SCRIPT, include_str!("../assets/format.js")),
    ("/overview.js", SCRIPT, include_str!("../assets/overview.js")),
    ("/page.js", SCRIPT, include_str!("../assets/page.js")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
];

pub(crate) fn respond(request: &Request<Incoming>, routes: &Routes) -> Response {
    if routes.is_private && request.uri().path() != "/health" && names_another_host(request) {
        let advice =
            "ask for localhost or an IP address; a proxy must put one in the Host header\n";
        return reply(StatusCode::MISDIRECTED_REQUEST, TEXT, advice);
    }
    if !matches!(*request.method(), Method::GET | Method::HEAD) {
        return reply(StatusCode::METHOD_NOT_ALLOWED, TEXT, "nothing here can be changed\n");
    }
    let (path, query) = (request.uri().path(), request.uri().query().unwrap_or(""));
    let field = |name: &str| query.split('&').find_map(|pair| pair.strip_prefix(name));
    let patch = field("release=").map_or(routes.patch, |it| it.parse().ok());
    if ["/metrics", "/api/launch", "/api/overview"].contains(&path) {
        probe::look_at_mirrors(&routes.launch, patch, &routes.client);
    }
    let (launch, now) = (routes.launch.lock(), Instant::now());
    let board = launch.board(patch);
    let is_missing =
        field("release=").is_some() && board.is_none_or(|it| Some(it.manifest.id()) != patch);
    if is_missing && !["/", "/api/overview"].contains(&path) {
        return reply(StatusCode::NOT_FOUND, TEXT, "no release with that id is served here\n");
    }
    let found = match path {
        "/health" => Some(health(Health::of_process(&launch, board, now))),
        "/metrics" => Some(match metrics::render(&launch, patch, now) {
            Ok(text) => reply(StatusCode::OK, prometheus::TEXT_FORMAT, text),
            Err(error) => reply(StatusCode::INTERNAL_SERVER_ERROR, TEXT, error.to_string()),
        }),
        _ if launch.role != Role::Origin => None,
        "/api/overview" => Some(as_json(StatusCode::OK, &api::overview(&launch, now))),
        "/api/launch" => board.map(|it| as_json(StatusCode::OK, &api::launch(&launch, it, now))),
        "/api/expulsions" => {
            let page = field("page=").and_then(|page| page.parse().ok()).unwrap_or(0);
            let digits = field("key=").unwrap_or("");
            board.map(|it| as_json(StatusCode::OK, &api::expulsions(it, page, digits)))
        }
        _ => asset(path).or_else(|| proof(board?, path)),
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

fn health(health: Health) -> Response {
    let code = if health.healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    as_json(code, &json!(health))
}

fn asset(path: &str) -> Option<Response> {
    let &(_, kind, content) = ASSETS.iter().find(|asset| asset.0 == path)?;
    Some(reply(StatusCode::OK, kind, content))
}

/// The request only picks from the list, so it cannot name a file. One that has rotted is not sent.
fn proof(board: &Board, path: &str) -> Option<Response> {
    let culprit = path.strip_prefix("/proofs/")?.strip_suffix(".proof")?.parse().ok()?;
    let bytes = read_proof(&board.expulsions.get(&culprit)?.proof, &board.manifest)?.to_bytes();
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
