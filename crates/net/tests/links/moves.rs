//! Links between players behind NATs, whose outside ports change. Hosts 1 and 2 are the origins.
//!
//! A link that is not repaired times out, and the frames that these tests wait for never come.

use patchswarm_net::{Address, Config, Event, Lane, RelayService};

use crate::{
    internet::{Internet, Nat, PORT, Power, ip, public},
    nat::{home, is_direct, member, origin, player, serving, transfer},
    peer::{Peer, pattern},
    tracking::tracked,
};

/// Has the router forget all flows, and give the peer's socket another port.
fn change_port(internet: &Internet, (number, nat): (u8, Nat), turn: u16) {
    let cone = format!("oifname wan udp sport {PORT} snat to {}:{}", ip(number), 40_000 + turn);
    let mapping = if nat == Nat::Cone { &cone } else { "" };
    let forget = format!("type filter hook prerouting priority raw; ct zone set {turn}");
    let out = format!("type nat hook postrouting priority srcnat - 1; {mapping}");
    let table =
        format!("table ip moved {{ chain forget {{ {forget}; }}; chain out {{ {out}\n}}; }}");
    internet.at_edge(number, &format!("nft 'table ip moved; delete table ip moved; {table}'"));
}

/// Two players at hosts 3 and 4, and each one's number for their direct link.
struct Pair {
    ends: [(Peer, u64); 2],
    _powers: Vec<Power>,
    _origins: Vec<Peer>,
}

impl Pair {
    /// `None` if a scan has missed.
    async fn link(internet: &mut Internet, nats: [Nat; 2], second_tracks: bool) -> Option<Self> {
        let (mut first, power) = origin(internet, 1, true).await;
        let (second, second_power) = origin(internet, 2, true).await;
        let (a, a_at, a_power) = player(internet, 3, nats[0], &mut first).await;
        let (b, b_at, b_power) = match second_tracks {
            true => tracked(internet, 4, (nats[1], (0, 1)), &mut first).await,
            false => player(internet, 4, nats[1], &mut first).await,
        };
        let pair = Self::of([(a, a_at), (b, b_at)], vec![power, second_power, a_power, b_power]);
        Some(Self { _origins: vec![first, second], ..pair.await? })
    }

    async fn of(
        [(mut a, a_at), (mut b, b_at)]: [(Peer, Address); 2],
        _powers: Vec<Power>,
    ) -> Option<Self> {
        a.network.dial(b.network.id(), b_at);
        let (ours, theirs) = (a.linked().await, b.linked().await);
        a.network.set_home(ours, b_at.home);
        b.network.set_home(theirs, a_at.home);
        transfer(&a, ours, &mut b).await;
        is_direct(&a, ours).then_some(Self {
            ends: [(a, ours), (b, theirs)],
            _powers,
            _origins: Vec::new(),
        })
    }

    /// Whether a frame from this end arrives before the link closes.
    async fn carries(&mut self, from: usize) -> bool {
        let (sender, link) = &self.ends[from];
        sender.network.send(*link, Lane::Bulk, pattern(50_000));
        let (receiver, link) = &mut self.ends[1 - from];
        let link = *link;
        let ended = receiver.wait(|event| match event {
            Event::Frame { .. } => Some(true),
            event => (event == Event::Closed { link }).then_some(false),
        });
        ended.await
    }
}

#[tokio::test]
async fn a_link_between_cones_outlives_a_new_port_at_either_end_or_both() {
    let Some(mut internet) = Internet::new() else { return };
    let mut pair = Pair::link(&mut internet, [Nat::Cone; 2], false).await.unwrap();
    // In the second turn the end that moves has nothing to send.
    for (turn, movers) in (1..).zip([&[3][..], &[4], &[3, 4]]) {
        movers.iter().for_each(|&it| change_port(&internet, (it, Nat::Cone), turn));
        assert!(pair.carries(0).await && pair.carries(1).await, "{movers:?}");
    }
}

#[tokio::test]
async fn and_one_to_a_nat_that_tracks_strangers() {
    let Some(mut internet) = Internet::new() else { return };
    let mut pair = Pair::link(&mut internet, [Nat::Cone; 2], true).await.unwrap();
    change_port(&internet, (3, Nat::Cone), 1);
    assert!(pair.carries(0).await && pair.carries(1).await);
}

/// It takes two scans, of which each misses one time in twenty.
#[tokio::test]
async fn a_link_that_a_scan_has_found_is_repaired_by_another() {
    let nats = [Nat::Cone, Nat::Symmetric];
    for (mover, nat) in [3, 4].into_iter().zip(nats) {
        for tries_left in (0..6).rev() {
            let Some(mut internet) = Internet::new() else { return };
            if let Some(mut pair) = Pair::link(&mut internet, nats, false).await {
                change_port(&internet, (mover, nat), 1);
                if pair.carries(0).await && pair.carries(1).await {
                    break;
                }
            }
            assert!(tries_left > 0, "no link has outlived the {nat:?} end's move");
        }
    }
}

#[tokio::test]
async fn with_no_origin_a_seeder_helps_with_the_repair() {
    let Some(mut internet) = Internet::new() else { return };
    let serve_relay = serving(true).map(|it| RelayService { is_origin: false, ..it });
    let config = Config { serve_relay, ..member(5) };
    let (seeder, power) = internet.start(5, Nat::None, config).await;
    let (mut ends, mut powers) = (Vec::new(), vec![power]);
    for number in [3, 4] {
        let (mut peer, power) = internet.start(number, Nat::Cone, member(number)).await;
        peer.network
            .dial(seeder.network.id(), Address { direct: public(5).parse().ok(), home: None });
        let link = peer.linked().await;
        peer.network.met_seeder(link);
        let home = Some(home(&mut peer).await.server);
        ends.push((peer, Address { direct: None, home }));
        powers.push(power);
    }
    let mut pair = Pair::of(ends.try_into().ok().unwrap(), powers).await.unwrap();
    // One sighting shows a cone only if it keeps the port, so the address changes instead.
    internet.at_edge(3, &format!("ip addr flush dev wan; ip addr add {}/24 dev wan", ip(33)));
    internet.drop_line(3);
    assert!(pair.carries(0).await && pair.carries(1).await);
}
