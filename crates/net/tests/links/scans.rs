//! What scans cost others, counted by the kernel at real routers.

use std::time::{Duration, Instant};

use patchswarm_net::{Address, Event};
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, PORT, ip},
    nat::{home, member, origin, player},
};

/// The carrier's NAT that the attackers share with their victims.
const TARGET: u8 = 3;

/// Lets only the origin be reached, so that no scan ever hits, and counts what others send.
fn watch_target(internet: &Internet) {
    let origin = ip(1);
    let rules = format!(
        "nft 'table ip watch {{
            counter probes {{}}
            chain arriving {{
                type filter hook prerouting priority raw
                iifname wan ip saddr != {origin} counter name probes drop
                iifname lan ip daddr != {origin} drop
            }}
        }}'"
    );
    internet.at_edge(TARGET, &rules);
}

fn probes_at_target(internet: &Internet) -> u64 {
    let listing = internet.at_edge(TARGET, "nft list counter ip watch probes");
    listing
        .split_whitespace()
        .skip_while(|word| *word != "packets")
        .nth(1)
        .unwrap()
        .parse()
        .unwrap()
}

fn mappings(internet: &Internet, number: u8) -> u64 {
    let count = internet.at_edge(number, "cat /proc/sys/net/netfilter/nf_conntrack_count");
    count.trim().parse().unwrap()
}

/// Sixteen attackers behind one address call thirty players, who would send 92,000 probes if only
/// their own budgets held them back.
#[tokio::test]
async fn scans_keep_to_the_targets_ration_and_to_each_routers_budget() {
    let Some(mut internet) = Internet::new() else { return };
    let _origin = origin(&mut internet, 1, true).await;
    let mut players = Vec::new();
    for number in 10..40 {
        let (mut player, power) = internet.start(number, Nat::Cone, member(number)).await;
        let address = Address { direct: None, home: Some(home(&mut player).await.server) };
        players.push((player, address, power));
    }
    let mut attackers = vec![internet.start(TARGET, Nat::Symmetric, member(100)).await];
    for number in 1..16 {
        let config = member(100 + number);
        attackers.push(internet.start_beside(TARGET, PORT + u16::from(number), config).await);
    }
    watch_target(&internet);
    for (attacker, _) in &mut attackers {
        home(attacker).await;
    }

    let start = Instant::now();
    let mut callees = players.iter().cycle();
    for _ in 0..7 {
        for ((attacker, _), (callee, address, _)) in attackers.iter().zip(&mut callees) {
            attacker.network.dial(callee.network.id(), *address);
        }
        sleep(Duration::from_millis(300)).await;
    }
    // Every call has been put through or given up by then, and nothing is left to probe for.
    for (attacker, _) in &mut attackers {
        for _ in 0..7 {
            let has_ended =
                |event| matches!(event, Event::Linked { .. } | Event::DialFailed { .. });
            attacker.wait(|event| has_ended(event).then_some(())).await;
        }
    }
    let (probes, took) = (probes_at_target(&internet), start.elapsed());
    let fullest = (10..40).map(|number| mappings(&internet, number)).max().unwrap();
    println!("{probes} probes in {took:?}; the fullest router holds {fullest} mappings");
    assert!(probes > 5_000, "the attack did not take place");
    assert!(probes <= 16_000 + took.as_millis() as u64);
    assert!(fullest <= 3072 + 32);
}

/// Returns the size of a player's router's table, once `count` peers that it can never find have
/// each asked for a scan.
async fn mappings_after_calls(victim: Nat, callers: Nat, count: u8) -> Option<u64> {
    let mut internet = Internet::new()?;
    let (mut origin, _power) = origin(&mut internet, 1, true).await;
    let (victim, address, _victim_power) = player(&mut internet, 4, victim, &mut origin).await;
    let mut attackers = Vec::new();
    for number in 10..10 + count {
        attackers.push(player(&mut internet, number, callers, &mut origin).await);
        internet.at_edge(number, &format!("ip route add blackhole {}", ip(4)));
    }
    for (attacker, ..) in &mut attackers {
        attacker.network.dial(victim.network.id(), address);
        sleep(Duration::from_millis(300)).await;
    }
    for (attacker, ..) in &mut attackers {
        attacker.linked().await;
    }
    Some(mappings(&internet, 4))
}

/// Eight whole scans would take 8,192. The margin is for its other traffic.
#[tokio::test]
async fn callers_cannot_fill_a_home_router() {
    let Some(held) = mappings_after_calls(Nat::Cone, Nat::Symmetric, 8).await else { return };
    assert!((1024..=3072 + 32).contains(&held), "{held}");
}

/// Twelve whole scans would take 2,304.
#[tokio::test]
async fn callers_cannot_use_up_a_subscribers_ports() {
    let Some(held) = mappings_after_calls(Nat::Symmetric, Nat::Cone, 12).await else { return };
    assert!((1024..=1536 + 32).contains(&held), "{held}");
}
