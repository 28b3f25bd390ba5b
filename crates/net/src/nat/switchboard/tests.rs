//! What a hostile seeder can make a player send to a third party, counted on loopback.

use tokio::{net::UdpSocket, time::timeout};

use super::*;
use crate::{Address, Config, Event, Network, nat::signal::Kind, wire::PACKET_HEADERS};

/// A player that has linked with a seeder. The seeder's process is then replaced by a bare socket.
struct Rig {
    player: Network,
    seeder: UdpSocket,
    token: Token,
}

fn config(key: u8) -> Config {
    Config {
        secret: [key; 32],
        alpn: b"test".to_vec(),
        listen: ([127, 0, 0, 1], 0).into(),
        up_limit: None,
        down_limit: None,
        frame_max: [1024; 3],
        links_max: 16,
        fills_wide_links: false,
        relays: Vec::new(),
        serve_relay: None,
        public_address: None,
        seeders: Default::default(),
    }
}

/// Passes datagrams between the two, and returns the token in the player's first request.
async fn overhear(between: &UdpSocket, player: SocketAddr, seeder: SocketAddr) -> Token {
    let mut buffer = [0; 2048];
    loop {
        let (len, from) = between.recv_from(&mut buffer).await.unwrap();
        if let Some(Signal::Request { token, .. }) = Signal::decode(&buffer[..len]) {
            return token;
        }
        let to = if from == player { seeder } else { player };
        between.send_to(&buffer[..len], to).await.unwrap();
    }
}

impl Rig {
    async fn new() -> Self {
        let (player, mut events) = Network::bind(config(1)).await.unwrap();
        let (behind, _events) = Network::bind(config(2)).await.unwrap();
        let seeder = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        player.dial(behind.id(), Address { direct: seeder.local_addr().ok(), home: None });
        let linked = async {
            let Some(Event::Linked { link, .. }) = events.recv().await else { panic!("no link") };
            player.met_seeder(link);
        };
        let (token, ()) =
            tokio::join!(overhear(&seeder, player.local_addr(), behind.local_addr()), linked);
        Self { player, seeder, token }
    }

    /// Sends a hundred offers that name a third party. Returns the bytes of one offer, and the size
    /// of each packet that the third party got.
    async fn aim(&self, way: Way) -> (usize, Vec<usize>) {
        let target = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (seen, mut cost) = (target.local_addr().unwrap(), 0);
        let reach = Reach { kind: Kind::Cone, mapped: Some(seen.port()), ..Reach::default() };
        for _ in 0..100 {
            let permit = Permit {
                nonce: rand::random(),
                way,
                peer: [0; 32],
                seen,
                reach,
                tracks: false,
                is_ipv6_unproved: false,
            };
            let offer = Signal::Offer { token: self.token, permit }.encode();
            cost = self.seeder.send_to(&offer, self.player.local_addr()).await.unwrap();
        }
        let mut got = Vec::new();
        while let Ok(len) = timeout(Duration::from_secs(2), target.recv(&mut [0; 2048])).await {
            got.push(len.unwrap() + PACKET_HEADERS);
        }
        (cost + PACKET_HEADERS, got)
    }
}

#[tokio::test]
async fn a_seeders_permit_starts_no_scan() {
    assert_eq!(Rig::new().await.aim(Way::Scan).await.1.len(), 0);
}

#[tokio::test]
async fn a_seeder_gets_few_punches_and_each_sends_under_three_times_its_cost() {
    let (cost, got) = Rig::new().await.aim(Way::Punch).await;
    assert!(!got.is_empty());
    assert!(got.iter().sum::<usize>() <= TAKEN_MAX.1 * 3 * cost, "{} packets", got.len());
}

#[tokio::test]
async fn signals_keep_to_the_limit_on_what_is_sent() {
    const LIMIT: u64 = 32_000;
    let origin = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let relays = vec![origin.local_addr().unwrap().to_string()];
    let config = Config { up_limit: Some(LIMIT), links_max: 4096, relays, ..config(1) };
    let (player, _events) = Network::bind(config).await.unwrap();
    for key in 2..=255 {
        player.dial([key; 32], Address { direct: None, home: Some(0) });
    }
    let (mut bytes, mut buffer) = (0, [0; 2048]);
    let count = async {
        loop {
            let len = origin.recv(&mut buffer).await.unwrap();
            bytes += Signal::decode(&buffer[..len]).map_or(0, |_| len + PACKET_HEADERS);
        }
    };
    timeout(std::time::Duration::from_secs(5), count).await.ok();
    assert!(bytes as u64 <= 5 * LIMIT / 8, "{bytes} bytes");
}

#[tokio::test]
async fn answers_to_signals_keep_to_the_limit_on_what_is_sent() {
    const LIMIT: u64 = 32_000;
    let start = Instant::now();
    let config = Config { up_limit: Some(LIMIT), ..config(1) };
    let (player, _events) = Network::bind(config).await.unwrap();
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let look = Signal::Request { token: [0; 8], cookie: [0; 8], request: Request::Look };
    let signals = [look.encode(), Signal::probe([0; 8], &player.id()).encode()];
    let mut bytes = 0;
    for signal in signals.iter().cycle() {
        stranger.send_to(signal, player.local_addr()).await.unwrap();
        let answer = timeout(Duration::from_millis(1), stranger.recv(&mut [0; 2048])).await;
        bytes += answer.map_or(0, |len| len.unwrap() + PACKET_HEADERS);
        if bytes > 2_000 {
            break;
        }
    }
    assert!(8.0 * bytes as f64 / start.elapsed().as_secs_f64() < LIMIT as f64);
}
