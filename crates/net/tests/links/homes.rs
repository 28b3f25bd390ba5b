//! Players whose homes are listed seeders. Hosts 1 and 2 are the origins, and seldom run.

use std::ops::Range;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use patchswarm_net::{Address, Config, RelayService, Seeder, Seeders};

use crate::{
    internet::{Internet, Nat, Power, public},
    nat::{home, is_direct, member, origin, serving, transfer},
    peer::Peer,
};

const SEEDERS: Range<u8> = 5..8;

fn listed(host: u8) -> Seeder {
    let key = SigningKey::from_bytes(&member(host).secret).verifying_key().to_bytes();
    Seeder { key, address: public(host).parse().unwrap() }
}

fn with_list(host: u8) -> Config {
    Config { seeders: Arc::new(Seeders::new(vec![SEEDERS.map(listed).collect()])), ..member(host) }
}

async fn seeders(internet: &mut Internet) -> Vec<(Peer, Power)> {
    let mut seeders = Vec::new();
    for host in SEEDERS {
        let serve_relay = serving(true).map(|it| RelayService { is_origin: false, ..it });
        seeders
            .push(internet.start(host, Nat::None, Config { serve_relay, ..with_list(host) }).await);
    }
    seeders
}

/// Says whether the link is direct.
async fn call(caller: &mut Peer, callee: &mut Peer, home: u32) -> bool {
    caller.network.dial(callee.network.id(), Address { direct: None, home: Some(home) });
    let link = caller.linked().await;
    transfer(caller, link, callee).await;
    is_direct(caller, link)
}

async fn link_directly(caller: Nat, callee: Nat) -> Option<bool> {
    let mut internet = Internet::new()?;
    let _seeders = seeders(&mut internet).await;
    let (mut a, _a_power) = internet.start(3, caller, with_list(3)).await;
    let (mut b, _b_power) = internet.start(4, callee, with_list(4)).await;
    let (_, theirs) = (home(&mut a).await, home(&mut b).await);
    Some(call(&mut a, &mut b, theirs.server).await)
}

#[tokio::test]
async fn a_listed_seeder_punches_holes_and_relays() {
    assert_ne!(link_directly(Nat::Cone, Nat::Cone).await, Some(false));
    assert_ne!(link_directly(Nat::Symmetric, Nat::Symmetric).await, Some(true));
}

/// One scan in twenty finds no port, so five in a row do so once in three million runs.
#[tokio::test]
async fn listed_seeders_permit_scans_whichever_end_calls() {
    for (caller, callee) in [(Nat::Cone, Nat::Symmetric), (Nat::Symmetric, Nat::Cone)] {
        let mut misses = 0;
        while link_directly(caller, callee).await == Some(false) {
            misses += 1;
            assert!(misses < 5, "{caller:?} never found {callee:?}");
        }
    }
}

#[tokio::test]
async fn a_player_moves_from_seeder_to_seeder_as_they_die_and_then_to_an_origin() {
    let Some(mut internet) = Internet::new() else { return };
    let mut seeders = Vec::from_iter(SEEDERS.zip(seeders(&mut internet).await));
    let (mut player, _power) = internet.start(4, Nat::Cone, with_list(4)).await;
    while !seeders.is_empty() {
        let home = home(&mut player).await.server;
        seeders.retain(|(host, _)| listed(*host).number() != home);
    }
    let (mut origin, _origin_power) = origin(&mut internet, 1, true).await;
    while home(&mut player).await.server != 0 {}
    assert!(call(&mut origin, &mut player, 0).await);
}
