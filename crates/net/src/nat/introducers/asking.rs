//! Requests to an introducer.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use tokio::time::timeout_at;

use super::Introducer;
use crate::{
    locks::lock,
    names::look_up,
    nat::{
        Nat,
        sending::{send, send_call},
        signal::{Registration, Request, Signal},
    },
    path::Path,
};

/// A name is looked up again after this long, since the studio may move an origin.
const LOOKUP_LIFE: Duration = Duration::from_secs(5);

/// Sends a request, which is made from all that we would tell this introducer about ourselves.
pub(in crate::nat) async fn ask(
    nat: &Nat,
    id: Introducer,
    request: impl FnOnce(&Registration) -> Request,
) -> Option<()> {
    if let Introducer::Listed(number) = id {
        let mut state = lock(&nat.introducers.state);
        if state.entry(id).is_none() {
            state.add_listed(id, nat.config.seeders.find(number)?.1);
        }
    }
    let address = address_of(nat, id).await?;
    let (reach, is_home) = (nat.introducers.reach_at(id), id.as_home().is_some());
    let (server, token, cookie, tunnel) = lock(&nat.introducers.state)
        .entry(id)
        .map(|it| (it.key, it.token, it.cookie, it.tunnel()))?;
    let request = request(&Registration { server, token, cookie, reach, is_home });
    if matches!(request, Request::Look | Request::Register { .. }) {
        let others = lock(&nat.introducers.state).entry(id)?.places.on_asked(Instant::now());
        let look = Signal::Request { token, cookie, request: Request::Look };
        // UDP may be opened at any time.
        let others = others.into_iter().chain(tunnel.and(Some(address)));
        others.for_each(|it| send(nat, &Path::udp(it), &look));
    }
    let is_call = matches!(request, Request::Call { .. });
    let (path, signal) = match tunnel {
        Some(at) => {
            let port = nat.transport.sockets.bound()[0].port();
            (Path::Tunnel(at), Signal::Tunnelled { port, token, cookie, request })
        }
        None => (Path::udp(address), Signal::Request { token, cookie, request }),
    };
    match is_call {
        true => send_call(nat, &path, &signal).await,
        false => send(nat, &path, &signal),
    }
    Some(())
}

/// Asks that calls for us be put through.
pub(in crate::nat) async fn register(nat: &Nat, id: Introducer) -> Option<()> {
    ask(nat, id, |ourselves| ourselves.sign(&nat.transport.secret)).await
}

/// Waits for a sighting by IPv6 that we have just asked this introducer for, since the first call that
/// it takes settles the way. There is no wait until IPv6 has worked with one of them.
pub(in crate::nat) async fn await_ipv6_proof(nat: &Nat, id: Introducer) {
    let mut news = nat.introducers.news();
    let awaited_until = || {
        let mut state = lock(&nat.introducers.state);
        let has_worked = state.list.iter().any(|it| it.ipv6.has_worked());
        state.reach.ipv6.filter(|_| has_worked)?;
        state.entry(id)?.ipv6.awaited_until()
    };
    while let Some(due) = awaited_until()
        && timeout_at(due.into(), news.recv()).await.is_ok()
    {}
}

/// Looks the introducer's name up, unless we have lately done so.
async fn address_of(nat: &Nat, id: Introducer) -> Option<SocketAddr> {
    let state = &nat.introducers.state;
    let (name, known) = lock(state).entry(id).map(|it| (it.name.clone(), it.found_at))?;
    if known.is_some_and(|found_at| found_at.elapsed() < LOOKUP_LIFE) {
        return lock(state).entry(id)?.places.chosen();
    }
    let found = look_up(&name).await;
    let mut state = lock(state);
    let entry = state.entry(id).filter(|entry| entry.name == name)?;
    // Another request may have looked it up meanwhile.
    if entry.found_at == known {
        // An origin asks the others nothing, and may have no way to its own outside address.
        if known.is_some() && !nat.config.is_origin() {
            entry.family.review(&found, nat.config.listen, entry.has_answered);
        }
        entry.places.set(entry.family.choose(found, nat.config.listen));
        (entry.found_at, entry.has_answered) =
            (entry.places.chosen().map(|_| Instant::now()), false);
    }
    entry.places.chosen()
}
