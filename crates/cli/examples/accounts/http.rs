//! `POST /ticket`, with the account's bearer token, and the peer key as the body.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use patchswarm_trust::PeerId;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::desk::{Desk, Refusal};

/// A peer key is 64 characters.
const BODY_LEN_MAX: usize = 128;

/// With the time limit, this keeps idle callers from using up our descriptors.
const CALLERS_MAX: usize = 128;
const CALL_TIME_MAX: Duration = Duration::from_secs(60);

pub(crate) fn serve(listener: std::net::TcpListener, desk: Desk) -> io::Result<Infallible> {
    let (desk, places) = (Arc::new(desk), Arc::new(Semaphore::new(CALLERS_MAX)));
    listener.set_nonblocking(true)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        loop {
            let place = places.clone().acquire_owned().await;
            let Ok((stream, _)) = listener.accept().await else { continue };
            let desk = desk.clone();
            let service = service_fn(move |request| respond(request, desk.clone()));
            // A client that kept its connection would hold its place until the time is up.
            let call = http1::Builder::new()
                .keep_alive(false)
                .serve_connection(TokioIo::new(stream), service);
            tokio::spawn(async move {
                tokio::time::timeout(CALL_TIME_MAX, call).await.ok();
                drop(place);
            });
        }
    })
}

async fn respond(
    request: Request<Incoming>,
    desk: Arc<Desk>,
) -> hyper::http::Result<Response<String>> {
    let reply = |status, text: &str| Response::builder().status(status).body(format!("{text}\n"));
    if request.method() != Method::POST || request.uri().path() != "/ticket" {
        return reply(StatusCode::NOT_FOUND, "POST a peer key to /ticket");
    }
    let bearer = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = bearer.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or("").to_owned();
    let Some(peer) = peer_key(request.into_body()).await else {
        return reply(StatusCode::BAD_REQUEST, "send what `patchswarm identity` printed");
    };
    let issued = tokio::task::spawn_blocking(move || desk.ticket(&token, peer)).await;
    match issued.expect("the desk does not panic") {
        Ok(ticket) => reply(StatusCode::OK, &ticket.to_string()),
        Err(refusal @ Refusal::Unknown) => reply(StatusCode::UNAUTHORIZED, &refusal.to_string()),
        Err(refusal @ Refusal::Spent) => reply(StatusCode::CONFLICT, &refusal.to_string()),
        Err(Refusal::Ledger(error)) => {
            eprintln!("error: {error}");
            reply(StatusCode::SERVICE_UNAVAILABLE, "the ledger cannot be kept; try again later")
        }
    }
}

async fn peer_key(body: Incoming) -> Option<PeerId> {
    let bytes = Limited::new(body, BODY_LEN_MAX).collect().await.ok()?.to_bytes();
    str::from_utf8(&bytes).ok()?.trim().parse().ok()
}
