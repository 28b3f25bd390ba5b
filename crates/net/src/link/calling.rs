//! Runs a [`Caller`] on a path and a clock.

use std::time::Instant;

use tokio::{sync::mpsc, time::timeout_at};

use crate::{
    handshake::{Agreement, Caller, Datagram, Failure, LastFlight},
    host::Host,
    locks::lock,
    path::{Key, Path},
};

/// The callee's datagrams that may wait to be read.
const WAITING_MAX: usize = 4;

/// The second name in a call that is to open no link.
pub(crate) const PROBE: &[u8] = b"probe";

/// Has the callee's datagrams passed on, until it is dropped.
struct Listening<'a>(&'a Host, u64);

/// Goes as far as the callee's answer. The callee has no link until it is sent the last flight.
///
/// With a `second` name, the call is taken only by the swarm itself, and not by whoever answers for others.
/// Such a call opens no link, so an origin may make it to itself.
pub(crate) async fn call(
    host: &Host,
    (swarm, second): (usize, Option<&[u8]>),
    peer: Key,
    path: &Path,
) -> Result<(Agreement, LastFlight), Failure> {
    let alpn = host
        .reporter
        .alpn_of(swarm)
        .filter(|_| peer != host.identity.key() || second.is_some())
        .ok_or(Failure::Stranger)?;
    let (number, line, (sender, mut answers)) =
        (rand::random(), host.line_of(path), mpsc::channel(WAITING_MAX));
    let alpns = [alpn].into_iter().chain(second.map(Vec::from)).collect();
    let caller =
        Caller::asking_for(&host.identity, (peer, alpns), number, !path.is_tcp(), Instant::now());
    // Boxed, or the link's task would keep room for it all its life.
    let mut caller = Box::new(caller.ok_or(Failure::Stranger)?);
    lock(&host.calls).insert(number, sender);
    let _listening = Listening(host, number);
    let outcome = loop {
        if let Some(datagram) = caller.poll(Instant::now())? {
            host.send_handshake(line, path, &datagram);
        }
        if let Ok(Some(bytes)) = timeout_at(caller.deadline().into(), answers.recv()).await
            && let Some(datagram) = Datagram::decode(&bytes)
            && let Some(outcome) = caller.receive(&datagram, Instant::now())
        {
            break outcome;
        }
    };
    match outcome {
        Err(Failure::OtherVersion) => lock(&host.other_versions).put(peer, ()),
        _ => lock(&host.other_versions).pop(&peer),
    };
    outcome
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        lock(&self.0.calls).remove(&self.1);
    }
}
