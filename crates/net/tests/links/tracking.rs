//! Linux's NAT with no rule that drops strangers' packets. Host 1 is the origin.

use std::time::Duration;

use patchswarm_net::Address;
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, Power, shell},
    nat::{is_direct, origin, player_at, transfer},
    peer::Peer,
};

/// So many routers lie before a host's NAT, and so many between that and any other host.
fn set_hops(internet: &Internet, number: u8, (before, beyond): (u8, u8)) {
    let output = format!("type filter hook output priority 0; ip ttl <= {before} drop;");
    let script = format!("nft 'table ip hops {{ chain out {{ {output} }}; }}'");
    internet.at_home(number, || assert!(shell(&script)));
    // After the NAT has made its record, as a router further on would.
    let egress = format!(
        "type filter hook egress device wan priority 0; ip ttl <= {} drop;",
        before + beyond
    );
    internet.at_edge(number, &format!("nft 'table netdev hops {{ chain out {{ {egress} }}; }}'"));
}

pub(crate) async fn tracked(
    internet: &mut Internet,
    number: u8,
    (nat, hops): (Nat, (u8, u8)),
    origin: &mut Peer,
) -> (Peer, Address, Power) {
    internet.add(number, nat);
    internet.at_edge(number, "nft delete chain ip home input");
    set_hops(internet, number, hops);
    player_at(internet, number, nat, origin).await
}

async fn cones_link_directly(hops: (u8, u8), knows_address: bool) -> Option<bool> {
    let mut internet = Internet::new()?;
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (mut a, _, _a_power) = tracked(&mut internet, 3, (Nat::Cone, hops), &mut origin).await;
    let (mut b, at, _b_power) = tracked(&mut internet, 4, (Nat::Cone, hops), &mut origin).await;
    // No event tells that the way to the origin has been tested.
    sleep(Duration::from_millis(if hops.0 > 0 { 2_000 } else { 300 })).await;
    a.network.dial(b.network.id(), Address { direct: at.direct.filter(|_| knows_address), ..at });
    let link = a.linked().await;
    transfer(&a, link, &mut b).await;
    Some(is_direct(&a, link))
}

#[tokio::test]
async fn cones_that_track_strangers_are_punched() {
    let ends = tokio::join!(cones_link_directly((0, 1), true), cones_link_directly((0, 1), false));
    assert!(ends.0 != Some(false) && ends.1 != Some(false), "{ends:?}");
}

#[tokio::test]
async fn and_so_are_those_that_lie_several_hops_out() {
    assert_ne!(cones_link_directly((3, 9), false).await, Some(false));
}

/// One scan in twenty misses, so five in a row do once in three million runs.
#[tokio::test]
async fn a_cone_that_tracks_strangers_and_a_symmetric_nat_link_directly_whichever_calls() {
    let hits = async |cone_calls| {
        let mut internet = Internet::new()?;
        let (mut origin, _power) = origin(&mut internet, 1, true).await;
        let mut cone = tracked(&mut internet, 3, (Nat::Cone, (0, 1)), &mut origin).await;
        let mut other = tracked(&mut internet, 4, (Nat::Symmetric, (0, 1)), &mut origin).await;
        let [(caller, ..), (callee, at, _)] =
            if cone_calls { [&mut cone, &mut other] } else { [&mut other, &mut cone] };
        caller.network.dial(callee.network.id(), *at);
        let link = caller.linked().await;
        Some(is_direct(caller, link))
    };
    for cone_calls in [true, false] {
        let mut misses = 0;
        while hits(cone_calls).await == Some(false) {
            misses += 1;
            assert!(misses < 5, "no scan has hit");
        }
    }
}
