use ed25519_dalek::SigningKey;

use super::*;
use crate::nat::probing::SCANNED_MAX;

const SERVER: Key = [9; 32];

struct Rig {
    rendezvous: Rendezvous,
    now: Instant,
}

#[derive(Clone, Copy)]
struct Player {
    number: u16,
    route: Route,
    reach: Reach,
}

/// Player `number`, behind the NAT with this address.
fn player(number: u16, address: u16, kind: Kind) -> Player {
    let [high, low] = address.to_be_bytes();
    let route = Route { remote: ([198, 18, high, low], number).into(), local: None, visitor: None };
    Player { number, route, reach: Reach { kind, ..Reach::default() } }
}

impl Player {
    fn secret(&self) -> SigningKey {
        SigningKey::from_bytes(blake3::hash(&self.number.to_le_bytes()).as_bytes())
    }

    fn key(&self) -> Key {
        self.secret().verifying_key().to_bytes()
    }

    fn token(&self) -> Token {
        u64::from(self.number).to_le_bytes()
    }

    fn register(&self, server: Option<Key>, cookie: Cookie) -> Request {
        let (token, reach) = (self.token(), self.reach);
        Registration { server, token, cookie, reach, is_home: false }.sign(&self.secret())
    }

    fn call(&self, callee: &Self, nonce: Nonce) -> Request {
        let (caller, callee, reach) = (self.key(), callee.key(), self.reach);
        let terms = Terms { least: Way::Punch, may_scan: true, may_relay: true, spare: None };
        Request::Call { nonce, caller, callee, reach, terms }
    }
}

impl Rig {
    fn new() -> Self {
        let now = Instant::now();
        Self { rendezvous: Rendezvous::new(Keeper::Origin, SERVER, [7; 32], now), now }
    }

    fn send(&mut self, from: &Player, cookie: Cookie, request: Request) -> Answer {
        self.rendezvous.handle(self.now, from.route, (from.token(), cookie, request), |_| true)
    }

    fn cookie(&mut self, of: &Player) -> Cookie {
        match self.send(of, Cookie::default(), Request::Look) {
            Some((_, Signal::Sighting { cookie, .. })) => cookie,
            other => panic!("{other:?}"),
        }
    }

    fn ask(&mut self, from: &Player, request: Request) -> Answer {
        let cookie = self.cookie(from);
        self.send(from, cookie, request)
    }

    fn register(&mut self, player: &Player) {
        let cookie = self.cookie(player);
        let answer = self.send(player, cookie, player.register(self.rendezvous.name, cookie));
        assert!(matches!(answer, Some((_, Signal::Sighting { renew_s: Some(_), .. }))));
    }

    /// The way that the caller is permitted, if the callee accepts whatever it is offered.
    fn meet(&mut self, caller: &Player, callee: &Player) -> Option<Way> {
        let nonce = rand::random();
        let mut answer = self.ask(caller, caller.call(callee, nonce))?.1;
        if let Signal::Offer { .. } = answer {
            answer = self.ask(callee, Request::Reply { nonce, accepted: true, spare: None })?.1;
        }
        let Signal::Permit { permit, .. } = answer else { panic!("{answer:?}") };
        Some(permit.way)
    }
}

#[test]
fn a_forged_source_address_gets_a_sighting_and_nobody_is_told_to_probe_it() {
    let mut rig = Rig::new();
    let (callee, attacker) = (player(1, 1, Kind::Cone), player(2, 2, Kind::Symmetric));
    rig.register(&callee);
    let forged = Player { route: player(2, 3, Kind::Cone).route, ..attacker };
    let cookie = rig.cookie(&attacker);
    let answer = rig.send(&forged, cookie, attacker.call(&callee, [1; 8]));
    assert!(matches!(answer, Some((to, Signal::Sighting { .. })) if to == forged.route));
}

#[test]
fn only_a_keys_holder_can_register_it_even_for_one_who_has_overheard_it_do_so() {
    let mut rig = Rig::new();
    let [owner, thief, caller] = [1, 2, 3].map(|number| player(number, number, Kind::Cone));
    rig.register(&owner);
    let overheard = owner.register(None, rig.cookie(&owner));
    rig.ask(&Player { route: thief.route, ..owner }, overheard);
    let offer = rig.ask(&caller, caller.call(&owner, [1; 8]));
    assert!(matches!(offer, Some((to, Signal::Offer { .. })) if to == owner.route));
}

#[test]
fn a_registration_for_a_seeder_that_hands_out_another_servers_cookie_is_of_no_use_there() {
    for keeper in [Keeper::Origin, Keeper::Seeder, Keeper::Player] {
        let mut rig = Rig::new();
        rig.rendezvous = Rendezvous::new(keeper, SERVER, [7; 32], rig.now);
        let [owner, thief, caller] = [1, 2, 3].map(|number| player(number, number, Kind::Cone));
        rig.register(&owner);
        let for_the_thief = owner.register(Some(thief.key()), rig.cookie(&thief));
        rig.ask(&Player { route: thief.route, ..owner }, for_the_thief);
        let offer = rig.ask(&caller, caller.call(&owner, [1; 8]));
        assert!(matches!(offer, Some((to, Signal::Offer { .. })) if to == owner.route));
    }
}

#[test]
fn a_permit_names_an_ipv6_address_only_if_that_has_answered() {
    let address = |host| SocketAddrV6::new([0x2001, 0xdb8, host, 0, 0, 0, 0, 1].into(), 5353, 0, 0);
    for is_own in [true, false] {
        let mut rig = Rig::new();
        rig.rendezvous.ipv6 = Some(address(9));
        let [caller, callee] = [1, 2].map(|number| {
            let mut party = player(number, number, Kind::Symmetric);
            let route = Route { remote: address(number).into(), local: None, visitor: None };
            let cookie = rig.cookie(&Player { route, ..party });
            let address = address(if is_own { number } else { 3 });
            party.reach.ipv6 = Some(Ipv6Claim { address, cookie });
            party
        });
        rig.register(&callee);
        let offer = rig.ask(&caller, caller.call(&callee, [1; 8]));
        let permit =
            rig.ask(&callee, Request::Reply { nonce: [1; 8], accepted: true, spare: None });
        let named = [offer, permit].map(|answer| match answer {
            Some((_, Signal::Offer { permit, .. } | Signal::Permit { permit, .. })) => {
                permit.reach.ipv6
            }
            other => panic!("{other:?}"),
        });
        assert_eq!(named, [1, 2].map(|number| is_own.then(|| address(number).into())));
    }
}

/// Each callee has another key, another IPv4 address and another part of the bystander's /48.
#[test]
fn an_unproved_address_is_named_only_at_need_and_within_its_sites_ration() {
    let named = |server: Option<SocketAddrV6>, (kind, port), calls: u16| {
        let mut rig = Rig::new();
        rig.rendezvous.ipv6 = server;
        let claiming = |number, site| {
            let mut party = player(number, number, kind);
            let ip = [0x2001, 0xdb8, site, number, 0, 0, 0, 1].into();
            party.reach.ipv6 = Some(SocketAddrV6::new(ip, port, 0, 0).into());
            party
        };
        let is_named = |&number: &u16| {
            let (caller, callee) = (claiming(number, number), claiming(10_000 + number, 0));
            let nonce = rand::random();
            rig.register(&callee);
            rig.ask(&caller, caller.call(&callee, nonce));
            let answer = rig.ask(&callee, Request::Reply { nonce, accepted: true, spare: None });
            let Some((_, Signal::Permit { permit, .. })) = answer else { panic!("{answer:?}") };
            permit.reach.ipv6.inspect(|_| assert!(permit.is_ipv6_unproved)).is_some()
        };
        (1..=calls).filter(is_named).count()
    };
    assert_eq!(named(None, (Kind::Symmetric, 7000), 2_000), 24_000 / 16);
    assert_eq!(named(None, (Kind::Symmetric, 53), 1), 0);
    assert_eq!(named(None, (Kind::Cone, 7000), 1), 0);
    assert_eq!(named("[2001:db8::1]:1".parse().ok(), (Kind::Symmetric, 7000), 1), 0);
}

#[test]
fn a_permit_names_a_public_address_only_if_a_knock_there_has_arrived() {
    let mut rig = Rig::new();
    let [mut seeder, caller] = [1, 2].map(|number| player(number, number, Kind::Symmetric));
    let [own, bystanders, ours] = [[192, 0, 2, 1], [192, 0, 2, 2], [10, 0, 0, 1]]
        .map(|it| SocketAddrV4::new(it.into(), 7400));
    assert_eq!(rig.ask(&seeder, Request::Knock { to: ours }), None);
    let forged = rig.send(&seeder, Cookie::default(), Request::Knock { to: own });
    assert!(matches!(forged, Some((to, Signal::Sighting { .. })) if to == seeder.route));
    let Some((to, Signal::Knocked { cookie, .. })) = rig.ask(&seeder, Request::Knock { to: own })
    else {
        panic!("no knock")
    };
    assert_eq!(to.remote, own.into());
    let ways = [own, bystanders].map(|claimed| {
        seeder.reach.public = Some((claimed, cookie));
        rig.register(&seeder);
        rig.meet(&caller, &seeder)
    });
    assert_eq!(ways, [Some(Way::Punch), Some(Way::Relay)]);
}

#[test]
fn a_caller_gets_no_permit_until_the_callee_itself_has_agreed() {
    let mut rig = Rig::new();
    let (callee, caller) = (player(1, 1, Kind::Symmetric), player(2, 2, Kind::Cone));
    rig.register(&callee);
    let (nonce, reply) = ([1; 8], Request::Reply { nonce: [1; 8], accepted: true, spare: None });
    for _ in 0..3 {
        assert!(matches!(
            rig.ask(&caller, caller.call(&callee, nonce)),
            Some((_, Signal::Offer { .. }))
        ));
        assert_eq!(rig.ask(&caller, reply.clone()), None);
    }
    assert!(matches!(rig.ask(&callee, reply), Some((_, Signal::Permit { .. }))));
}

/// Whether the attackers call or wait to be called, with a new key every time.
#[test]
fn a_whole_swarm_may_send_one_address_only_a_thousand_probes_a_second() {
    for attacker_calls in [true, false] {
        let (mut rig, mut probes) = (Rig::new(), 0);
        for number in 1..=1000 {
            rig.now += Duration::from_millis(60);
            let honest = player(number, number, Kind::Cone);
            let attacker = player(2000 + number, 0, Kind::Symmetric);
            let (caller, callee) =
                if attacker_calls { (attacker, honest) } else { (honest, attacker) };
            rig.register(&callee);
            probes += SCANNED_MAX * usize::from(rig.meet(&caller, &callee) == Some(Way::Scan));
        }
        assert!((30_000..=16_000 + 60_000).contains(&probes), "{probes}");
    }
}

#[test]
fn callers_cannot_drain_the_ration_of_a_callee_that_declines_them() {
    let mut rig = Rig::new();
    let victim = player(1, 1, Kind::Symmetric);
    rig.register(&victim);
    for number in 2..200 {
        let (caller, nonce) = (player(number, number, Kind::Cone), rand::random());
        rig.ask(&caller, caller.call(&victim, nonce));
        rig.ask(&victim, Request::Reply { nonce, accepted: false, spare: None });
    }
    assert_eq!(rig.meet(&player(200, 200, Kind::Cone), &victim), Some(Way::Scan));
}

#[test]
fn a_repeated_call_finds_a_callee_that_has_moved_meanwhile() {
    let mut rig = Rig::new();
    let [callee, caller] = [1, 2].map(|number| player(number, number, Kind::Cone));
    let moved = Player { route: player(1, 3, Kind::Cone).route, ..callee };
    for place in [callee, moved] {
        rig.register(&place);
        let offer = rig.ask(&caller, caller.call(&callee, [1; 8]));
        assert!(matches!(offer, Some((to, Signal::Offer { .. })) if to == place.route));
    }
}

#[test]
fn a_peer_that_stops_renewing_is_forgotten() {
    let mut rig = Rig::new();
    let [callee, caller] = [1, 2].map(|number| player(number, number, Kind::Cone));
    rig.register(&callee);
    assert_eq!(rig.meet(&caller, &callee), Some(Way::Punch));
    rig.now += ENTRY_LIFE;
    assert_eq!(rig.meet(&caller, &callee), None);
    assert_eq!(rig.rendezvous.entries_at.total(), 0);
}

#[test]
fn a_player_permits_a_punch_and_nothing_else() {
    let mut rig = Rig::new();
    rig.rendezvous = Rendezvous::new(Keeper::Player, SERVER, [7; 32], rig.now);
    let callee = player(1, 1, Kind::Cone);
    rig.register(&callee);
    let callers = [player(2, 2, Kind::Cone), player(3, 3, Kind::Symmetric)];
    assert_eq!(callers.map(|it| rig.meet(&it, &callee)), [Some(Way::Punch), Some(Way::Busy)]);
}

/// At a seeder, whose register is small enough to fill in a test.
#[test]
fn strangers_who_fill_the_register_displace_only_themselves() {
    let mut rig = Rig::new();
    rig.rendezvous = Rendezvous::new(Keeper::Seeder, SERVER, [7; 32], rig.now);
    let [early, late, caller] = [1, 2, 3].map(|number| player(number, number, Kind::Cone));
    rig.register(&early);
    for number in 0..2 * ENTRIES_MAX.1 as u16 {
        let stranger = player(1000 + number, 1000 + number % 256, Kind::Cone);
        let cookie = rig.cookie(&stranger);
        rig.send(&stranger, cookie, stranger.register(Some(SERVER), cookie));
        assert!(rig.rendezvous.entries.len() <= ENTRIES_MAX.1);
    }
    rig.register(&late);
    assert_eq!([early, late].map(|it| rig.meet(&caller, &it)), [Some(Way::Punch); 2]);
}

#[test]
fn leave_to_scan_an_address_runs_out_however_many_ask_and_one_asker_drains_only_one_ration() {
    let granted = |asker_and_address: fn(u16) -> (u16, u16)| {
        let mut rig = Rig::new();
        let is_granted = |&(asker, scanned): &(u16, u16)| {
            let address = player(1, scanned, Kind::Cone).route.remote.ip();
            let request = Request::Scan { nonce: [1; 8], address, kind: Kind::Symmetric };
            matches!(
                rig.ask(&player(1, asker, Kind::Cone), request),
                Some((_, Signal::Leave { .. }))
            )
        };
        (1..1000).map(asker_and_address).filter(is_granted).count()
    };
    assert_eq!([granted(|it| (it, 0)), granted(|it| (0, it))], [16_000 / SCANNED_MAX; 2]);
}

#[test]
fn an_address_has_one_ration_of_scans_though_it_has_two_keepers() {
    let leaves = |keeper| {
        let mut rig = Rig::new();
        rig.rendezvous = Rendezvous::new(keeper, SERVER, [7; 32], rig.now);
        let scan =
            Request::Scan { nonce: [1; 8], address: [192, 0, 2, 1].into(), kind: Kind::Symmetric };
        (1..100).filter_map(|it| rig.ask(&player(it, it, Kind::Cone), scan.clone())).count()
    };
    assert!(2 * leaves(Keeper::Seeder) <= leaves(Keeper::Origin), "each keeper has a ration");
}

#[test]
fn the_keepers_of_all_regions_together_allow_a_thousand_probes_a_second() {
    for regions in [1, 3, 12] {
        let (mut rig, mut probes) = (Rig::new(), 0);
        rig.rendezvous =
            Rendezvous::new(Keeper::Seeder, SERVER, [7; 32], rig.now).among_regions(regions);
        let scan =
            Request::Scan { nonce: [1; 8], address: [192, 0, 2, 1].into(), kind: Kind::Symmetric };
        for asker in 1..=1000 {
            rig.now += Duration::from_millis(100);
            let has_leave = rig.ask(&player(asker, asker, Kind::Cone), scan.clone()).is_some();
            probes += usize::from(has_leave) * SCANNED_MAX * KEEPERS * regions;
        }
        let at_first = 16_000.max(SCANNED_MAX * KEEPERS * regions);
        assert!((90_000..=at_first + 100_000).contains(&probes), "{regions}: {probes}");
    }
}

#[test]
#[should_panic(expected = "known issue: each home has a ration of punches")]
fn an_address_has_one_ration_of_punches_however_many_homes_it_calls_through() {
    let punches = |keeper| {
        let (mut rig, [caller, callee]) = (Rig::new(), [1, 2].map(|it| player(it, it, Kind::Cone)));
        rig.rendezvous = Rendezvous::new(keeper, SERVER, [7; 32], rig.now);
        rig.register(&callee);
        (0..2000).filter(|_| rig.meet(&caller, &callee) == Some(Way::Punch)).count()
    };
    assert!(
        2 * punches(Keeper::Seeder) <= punches(Keeper::Origin),
        "known issue: each home has a ration of punches"
    );
}
