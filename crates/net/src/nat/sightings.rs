//! Takes a server's sighting of us, and follows it up with the requests that prove our other addresses.

use std::net::{SocketAddr, SocketAddrV6};

use super::{
    Nat, forwarded,
    introducers::Introducer,
    send,
    signal::{Cookie, Kind, Request, Signal, Token},
    surroundings::{global_ipv6, is_global},
};
use crate::path::Path;

/// `ipv6` is where the server listens by IPv6.
pub(super) fn take_sighting(
    nat: &Nat,
    (from, token): (Introducer, Token),
    path: &Path,
    (cookie, seen, renew_s): (Cookie, SocketAddr, Option<u8>),
    ipv6: Option<SocketAddrV6>,
) -> Option<()> {
    let (introducers, bound) = (&nat.introducers, nat.transport.sockets.bound());
    let ask =
        |path: &Path, cookie, request| send(nat, path, &Signal::Request { token, cookie, request });
    if let Some(&beside) = bound.get(1).filter(|_| seen.is_ipv4()) {
        introducers.set_unproved_ipv6(from, ipv6.is_none().then(|| global_ipv6(beside)).flatten());
        if let Some(there) =
            ipv6.filter(|it| is_global(it.ip()) && introducers.may_look_by_ipv6(from))
        {
            ask(&Path::udp(there.into()), Cookie::default(), Request::Look);
        }
    }
    let was_hidden = introducers.is_hidden(from);
    introducers.sighted((from, path), &bound, (cookie, seen, renew_s))?;
    let reach = introducers.reach_at(from);
    if reach.is_hidden && !was_hidden {
        ask(path, cookie, Request::Hidden);
    }
    if reach.kind != Kind::Public
        && !path.is_tcp()
        && let Some(to) = forwarded::candidate(&nat.config, bound[0], (seen, reach.is_hidden))
        && introducers.may_knock(from, to)
    {
        ask(path, cookie, Request::Knock { to });
    }
    Some(())
}
