//! What lies between this machine and the internet, judged from others' sightings of us.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6, UdpSocket};

use super::signal::{Kind, Reach};
use crate::{Config, path::is_public};

/// `sockets` are the addresses that we have bound, and `remote` is any that one of them can reach.
/// Sightings by IPv6 count only if there are no others.
pub(super) fn reach(
    sockets: &[SocketAddr],
    remote: SocketAddr,
    sightings: &[SocketAddr],
) -> Option<Reach> {
    let by_ipv4 = sightings.iter().any(|it| it.ip().to_canonical().is_ipv4());
    let is_beside = !by_ipv4 && sockets.len() > 1;
    let bound = *sockets.get(usize::from(is_beside))?;
    let counted =
        sightings.iter().copied().filter(|it| it.ip().to_canonical().is_ipv4() == by_ipv4);
    let kind = kind(bound.port(), counted.clone().filter(|&it| !is_own(bound, it)));
    let remote = [remote].into_iter().chain(counted).find(|it| it.is_ipv4() == bound.is_ipv4());
    let local = match remote.and_then(|remote| source_towards(bound, remote)) {
        Some(SocketAddr::V4(local)) if !local.ip().is_loopback() => Some(local),
        _ => None,
    };
    // A public peer is better known by its IPv4 address, which everybody can call.
    let ipv6 = sockets.get(1).filter(|_| kind != Kind::Public || is_beside);
    Some(Reach {
        kind,
        local,
        ipv6: ipv6.and_then(|&it| global_ipv6(it)).map(Into::into),
        ..Reach::default()
    })
}

/// Two origins show whether the outside port depends on the destination. With only one we go by
/// whether the NAT kept our port, as most cones do. A wrong guess costs a relayed link at worst.
fn kind(port: u16, mut outside: impl Iterator<Item = SocketAddr>) -> Kind {
    let Some(first) = outside.next() else { return Kind::Public };
    let is_cone = match outside.map(|other| other == first).reduce(|all, same| all && same) {
        Some(all_agree) => all_agree,
        None => first.port() == port,
    };
    if is_cone { Kind::Cone } else { Kind::Symmetric }
}

fn is_own(bound: SocketAddr, seen: SocketAddr) -> bool {
    bound.port() == seen.port() && is_this_machines(seen.ip())
}

/// Only an address of this machine can be bound.
fn is_this_machines(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_ok()
}

/// Whether a server that was `asked` on the internet has `seen` a balancer's address in place of ours.
pub(super) fn is_hidden(asked: SocketAddr, seen: SocketAddr) -> bool {
    let is_proxy = || seen.ip() == asked.ip() && !is_this_machines(seen.ip());
    is_public(asked.ip()) && (!is_public(seen.ip()) || is_proxy())
}

/// The IPv6 address to bind as well, for a peer that listens on every IPv4 address. It needs
/// that if its machine has both, or if an origin's name may lead to IPv6.
pub(crate) fn ipv6_beside(config: &Config) -> Option<SocketAddr> {
    let any = SocketAddr::new(Ipv6Addr::UNSPECIFIED.into(), config.listen.port());
    let has_names = config.relays.iter().any(|it| it.parse::<SocketAddrV4>().is_err());
    let is_wanted = || has_names || global_ipv6(any).is_some();
    (config.listen.ip() == Ipv4Addr::UNSPECIFIED && is_wanted()).then_some(any)
}

/// Those of the addresses `found` under an origin's name that a peer which listens at `local` uses.
///
/// IPv4 comes first, since it is the address that the origin sees and passes on, and everybody can
/// call it. IPv6 is used if the name or this machine's routes leave nothing else.
pub fn usable_addresses(found: Vec<SocketAddr>, local: SocketAddr) -> Vec<SocketAddr> {
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = found.into_iter().partition(SocketAddr::is_ipv4);
    let needs_ipv6 = || {
        local.ip().is_unspecified()
            && has_route(Ipv6Addr::UNSPECIFIED.into(), &ipv6)
            && !has_route(local.ip(), &ipv4)
    };
    if local.is_ipv6() || needs_ipv6() { ipv6 } else { ipv4 }
}

/// The IPv6 addresses that it could use instead, if its route for IPv4 leads nowhere.
pub fn spare_addresses(found: &[SocketAddr], local: SocketAddr) -> Vec<SocketAddr> {
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = found.iter().partition(|it| it.is_ipv4());
    let has_both = local.ip() == Ipv4Addr::UNSPECIFIED
        && has_route(Ipv6Addr::UNSPECIFIED.into(), &ipv6)
        && has_route(local.ip(), &ipv4);
    if has_both { ipv6 } else { Vec::new() }
}

fn has_route(from: IpAddr, to: &[SocketAddr]) -> bool {
    to.iter().any(|&it| source_towards((from, 0).into(), it).is_some())
}

/// The address that this socket's datagrams leave with by the default route, if there is one.
pub(crate) fn default_source(bound: SocketAddr) -> Option<SocketAddr> {
    // Any address that only that route leads to. These are kept for documentation.
    let far_away: IpAddr = match bound {
        SocketAddr::V4(_) => Ipv4Addr::new(203, 0, 113, 1).into(),
        SocketAddr::V6(_) => Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1).into(),
    };
    source_towards(bound, (far_away, 9).into())
}

pub(super) fn global_ipv6(bound: SocketAddr) -> Option<SocketAddrV6> {
    match default_source(bound)? {
        SocketAddr::V6(source) if is_global(source.ip()) => Some(source),
        _ => None,
    }
}

/// Whether the address lies in 2000::/3.
pub(super) fn is_global(address: &Ipv6Addr) -> bool {
    address.segments()[0] >> 13 == 1
}

/// The address that our datagrams to `remote` leave this machine with. Nothing is sent.
fn source_towards(bound: SocketAddr, remote: SocketAddr) -> Option<SocketAddr> {
    let socket = UdpSocket::bind((bound.ip(), 0)).ok()?;
    socket.connect(remote).ok()?;
    let source: IpAddr = socket.local_addr().ok()?.ip();
    Some(SocketAddr::new(source, bound.port()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_on_the_internet_that_sees_a_private_address_or_its_own_sees_a_balancer() {
        let of = |asked: [u8; 4], seen: [u8; 4]| is_hidden((asked, 1).into(), (seen, 2).into());
        let (server, player, inside) = ([192, 0, 2, 1], [192, 0, 2, 2], [10, 0, 0, 1]);
        assert!(of(server, inside) && of(server, server));
        assert!(!of(server, player) && !of(inside, inside));
    }

    #[test]
    fn two_sightings_decide_the_kind_and_one_is_a_guess() {
        let of = |ports: &[u16]| kind(7, ports.iter().map(|&port| ([192, 0, 2, 1], port).into()));
        assert_eq!(of(&[]), Kind::Public);
        assert_eq!([of(&[7]), of(&[9, 9])], [Kind::Cone; 2]);
        assert_eq!([of(&[9]), of(&[7, 9]), of(&[9, 9, 8])], [Kind::Symmetric; 3]);
    }
}
