//! Callers and callees who need no ticket.

mod caller;
mod spoiled;

use std::{
    net::UdpSocket,
    sync::mpsc::{self, RecvTimeoutError},
    time::{Duration, Instant},
};

use patchswarm_net::{
    Address, Config, Event, Found, Lane,
    handshake::{Body, Datagram, PADDED_LEN},
    wire::Part,
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use self::caller::{Answered, Caller, Victim, visit};
use crate::{
    heap::Gauge,
    peer::{PATIENCE, Peer, config, panics, pattern},
};

fn at(peer: &Peer) -> Victim {
    Victim { address: peer.network.local_addr(), key: peer.network.id(), alpn: config(0).alpn }
}

async fn linked_with(victim: &mut Peer) -> (Answered, u64) {
    let target = at(victim);
    let caller = spawn_blocking(move || Caller::new(&target).call().filter(Answered::finish));
    (caller.await.unwrap().unwrap(), victim.linked().await)
}

/// The caller is owed more acknowledgements than a packet holds.
#[tokio::test]
async fn gaps_in_the_packet_numbers_harm_nobody() {
    let (before, mut victim) = (panics(), Peer::start(config(1)).await);
    let (mut caller, link) = linked_with(&mut victim).await;
    for round in 0..600 * 70 {
        let ping = caller.packet(&Part::Ping(0));
        if round % 70 == 0 {
            caller.caller.socket.send(&ping).unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    }
    let missed = victim.network.traffic(link).unwrap().missed_packets;
    assert!(missed > 512 * 69, "the attack fell short");
    Peer::start(config(2)).await.link(&mut victim).await;
    victim.network.shutdown().await;
    assert_eq!(panics(), before);
}

/// Acknowledgements go ahead of all blocks. A neighbour has no need of more than a few a second.
#[tokio::test]
async fn a_caller_that_pings_without_end_gets_few_answers() {
    let (mut victim, start) = (Peer::start(config(1)).await, Instant::now());
    let ((mut caller, link), (stop, stopped)) =
        (linked_with(&mut victim).await, mpsc::channel::<()>());
    let ping_len = caller.packet(&Part::Ping(0)).len() as u64 + 42;
    let attack = spawn_blocking(move || {
        while stopped.recv_timeout(Duration::from_millis(2)) == Err(RecvTimeoutError::Timeout) {
            caller.send(&Part::Ping(0));
        }
        std::iter::from_fn(|| caller.caller.receive()).count() as u64
    });
    while victim.network.traffic(link).unwrap().received_bytes < 600 * ping_len {
        assert!(start.elapsed() < PATIENCE, "the attack fell short");
        sleep(Duration::from_millis(10)).await;
    }
    drop(stop);
    let answers = attack.await.unwrap();
    assert!(answers < 20 + 4 * start.elapsed().as_secs(), "{answers} answers");
}

/// Our greeting and our goodbye are repeated for it, and go ahead of all blocks.
#[tokio::test]
async fn a_caller_that_vanishes_after_its_handshake_is_charged_for_the_repeats() {
    let mut victim = Peer::start(config(1)).await;
    let (_silent, link) = linked_with(&mut victim).await;
    victim.network.send(link, Lane::Control, pattern(200));
    victim.network.close(link);
    victim.expect(Event::Closed { link }).await;
    assert!(victim.network.owed_by_callers() >= 2);
}

#[tokio::test]
async fn a_call_that_is_repeated_without_end_is_answered_three_times_and_charged_for_that() {
    let victim = Peer::start(config(1)).await;
    let target = at(&victim);
    let attack = move || {
        let Answered { caller, .. } = Caller::new(&target).call().unwrap();
        (0..200).for_each(|_| _ = caller.socket.send(&caller.call));
        let is_answer =
            |it: &Vec<u8>| matches!(Datagram::decode(it).unwrap().body, Body::Answer(_));
        caller.socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        1 + std::iter::from_fn(|| caller.receive()).filter(is_answer).count()
    };
    assert_eq!(spawn_blocking(attack).await.unwrap(), 3);
    assert_eq!(victim.network.owed_by_callers(), 2);
}

/// A copy of each datagram comes later, as from somebody on the path.
#[tokio::test]
async fn a_handshakes_datagrams_do_nothing_to_a_link_that_is_up() {
    let mut victim = Peer::start(config(1)).await;
    let (mut linked, link) = linked_with(&mut victim).await;
    let call = Datagram::decode(&linked.caller.call).unwrap();
    let replies = [Body::Cookie([1; 8]), Body::Answer(&[]), Body::Finish(&[]), Body::OtherVersion];
    let replies = replies.map(|body| call.reply(body).encode());
    for datagram in replies.iter().chain([&linked.caller.call, &linked.last_flight]) {
        linked.caller.socket.send(datagram).unwrap();
    }
    linked.send(&Part::Close);
    let is_news =
        |event: &Event| !matches!(event, Event::RoundTrip { .. } | Event::ShorterTrip { .. });
    assert_eq!(victim.wait(|it| Some(it).filter(is_news)).await, Event::Closed { link });
    sleep(Duration::from_millis(200)).await;
    assert_eq!(victim.events.try_recv(), None);
}

/// The calls come from a socket that has proved nothing, and one bears another socket's good cookie.
#[tokio::test]
async fn an_address_that_is_not_proved_costs_no_memory_and_gets_under_a_third_of_its_bytes() {
    let mut victim = Peer::start(config(1)).await;
    let (linked, _) = linked_with(&mut victim).await;
    let (address, gauge) = (victim.network.local_addr(), Gauge::new());
    let attack = move || {
        let forger = UdpSocket::bind("127.0.0.1:0").unwrap();
        forger.set_read_timeout(Some(PATIENCE)).unwrap();
        let proved = Datagram::decode(&linked.caller.call).unwrap();
        let Body::Call(cookie, hello) = proved.body else { unreachable!("it is a call") };
        for len in (0..=hello.len()).cycle().take(5_000) {
            let call = Datagram {
                call: rand::random(),
                count: 0,
                body: Body::Call(cookie, &hello[..len]),
            };
            let mut sent = forger.send_to(&proved.encode(), address).unwrap();
            sent = sent.min(forger.send_to(&call.encode(), address).unwrap());
            // Its answer comes last, and shows that the others have been read.
            let last = Datagram { count: 1, ..call };
            forger.send_to(&last.encode_padded(), address).unwrap();
            let mut answer = [0; 1500];
            loop {
                let len = forger.recv(&mut answer).unwrap();
                let answer = Datagram::decode(&answer[..len]).unwrap();
                assert!(matches!(answer.body, Body::Cookie(_)));
                if (answer.call, answer.count) == (last.call, last.count) {
                    break;
                }
                assert!(
                    answer.call != call.call || 3 * (len + 42) <= sent + 42,
                    "{len} bytes for {sent}"
                );
            }
        }
    };
    spawn_blocking(attack).await.unwrap();
    assert!(gauge.kib() < 16 && gauge.peak_mib() == 0, "{} KiB", gauge.kib());
}

#[tokio::test]
async fn cookies_for_short_calls_keep_to_the_limit_on_what_is_sent() {
    const LIMIT: u64 = 32_000;
    let (start, victim) =
        (Instant::now(), Peer::start(Config { up_limit: Some(LIMIT), ..config(1) }).await);
    let (forger, mut bytes) = (tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap(), 0);
    while bytes < 2_000 {
        let call = Datagram { call: rand::random(), count: 0, body: Body::Call([0; 8], &[0; 200]) };
        forger.send_to(&call.encode(), victim.network.local_addr()).await.unwrap();
        let answer = timeout(Duration::from_millis(1), forger.recv(&mut [0; 1500])).await;
        bytes += answer.map_or(0, |len| len.unwrap() + 42);
    }
    assert!(8.0 * bytes as f64 / start.elapsed().as_secs_f64() < LIMIT as f64);
}

/// The test's one thread stands still while they come, as a paused process does.
#[tokio::test]
async fn calls_that_piled_up_in_a_pause_get_few_cookies_and_later_ones_are_answered() {
    let paused = Peer::start(config(1)).await;
    let caller = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    caller.connect(paused.network.local_addr()).unwrap();
    let call = |call| Datagram { call, count: 0, body: Body::Call([0; 8], &[0; 200]) }.encode();
    let pause = async move |_| {
        (1..=100).for_each(|number| _ = caller.send(&call(number)).unwrap());
        std::thread::sleep(Duration::from_millis(1100));
        caller
    };
    let caller = paused.network.run_in_loop(pause).await;
    caller.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let count_until_a_new_one_is_answered = move || {
        let (mut bytes, mut cookies) = ([0; 1500], 0);
        for _ in 0..300 {
            match caller.recv(&mut bytes).map(|len| Datagram::decode(&bytes[..len]).unwrap().call) {
                Ok(0) => return cookies,
                Ok(_) => cookies += 1,
                Err(_) => _ = caller.send(&call(0)).unwrap(),
            }
        }
        panic!("no later call was answered");
    };
    let cookies = spawn_blocking(count_until_a_new_one_is_answered).await.unwrap();
    assert!((8..100).contains(&cookies), "{cookies}");
}

/// Only Linux has more than one address on loopback.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn stalled_handshakes_from_one_address_do_not_keep_other_callers_out() {
    let mut victim = Peer::start(config(1)).await;
    victim.network.assume_uplink(1_000_000_000);
    let mut honest = Peer::start(Config { listen: ([127, 0, 0, 2], 0).into(), ..config(2) }).await;
    let target = at(&victim);
    spawn_blocking(move || (0..60).for_each(|_| _ = Caller::new(&target).stall())).await.unwrap();
    honest.link(&mut victim).await;
}

/// Each has a new key.
#[tokio::test]
async fn callers_that_have_hung_up_hold_no_memory() {
    let mut victim = Peer::start(Config { links_max: 72, ..config(1) }).await;
    victim.network.assume_uplink(1_000_000_000);
    let (target, gauge) = (at(&victim), Gauge::new());
    let visit = move || (0..50).filter(|_| visit(&target)).count();
    let callers = futures_util::future::join_all((0..8).map(|_| spawn_blocking(visit.clone())));
    let mut take_events = async || while victim.events.recv().await.is_some() {};
    let visits: usize = tokio::select! {
        visits = callers => visits.into_iter().map(Result::unwrap).sum(),
        () = take_events() => unreachable!("the victim is still there"),
    };
    assert!(visits > 300, "the attack fell short");
    // A goodbye that was lost leaves its link open for 15 s.
    let end = Instant::now() + Duration::from_secs(25);
    while gauge.kib() > 200 {
        assert!(Instant::now() < end, "{} KiB are still held", gauge.kib());
        timeout(Duration::from_millis(100), take_events()).await.ok();
    }
}

/// Both ends are on this thread, and the handshakes have been forgotten by then.
#[tokio::test]
async fn an_idle_link_holds_under_15_kb_at_each_end() {
    const LINKS: isize = 200;
    let many = |key| Config { links_max: 256, ..config(key) };
    let (mut a, mut b) = (Peer::start(many(1)).await, Peer::start(many(2)).await);
    [&a, &b].iter().for_each(|it| it.network.assume_uplink(1_000_000_000));
    let gauge = Gauge::new();
    for _ in 0..LINKS {
        let (ours, theirs) = a.link(&mut b).await;
        a.network.send(ours, Lane::Control, pattern(200));
        b.network.send(theirs, Lane::Control, pattern(200));
        tokio::join!(a.frame(), b.frame());
    }
    sleep(Duration::from_secs(7)).await;
    let each = gauge.kib() * 1024 / (2 * LINKS);
    println!("{each} bytes");
    assert!((1_000..15_000).contains(&each), "{each} bytes");
}

#[tokio::test]
async fn a_link_that_hears_nothing_ends_and_one_that_is_only_idle_does_not() {
    let (mut victim, mut neighbour) = (Peer::start(config(1)).await, Peer::start(config(2)).await);
    let (idle, _) = victim.link(&mut neighbour).await;
    let (_silent, link) = linked_with(&mut victim).await;
    victim.expect(Event::Closed { link }).await;
    victim.network.send(idle, Lane::Control, pattern(1));
    assert_eq!(neighbour.frame().await, (Lane::Control, pattern(1)));
}

#[tokio::test]
async fn a_neighbour_that_has_missed_the_close_is_told_again_but_not_without_end() {
    let mut victim = Peer::start(config(1)).await;
    let (mut linked, link) = linked_with(&mut victim).await;
    victim.network.close(link);
    victim.expect(Event::Closed { link }).await;
    let go_on = move || {
        while linked.caller.receive().is_some() {}
        let is_answered = |_: &u32| {
            linked.send(&Part::Ping(0));
            linked.caller.receive().is_some()
        };
        (0..60).filter(is_answered).count()
    };
    let told = spawn_blocking(go_on).await.unwrap();
    assert!((1..=7).contains(&told), "{told}");
}

/// Both directions are RFC 8999's, which every version keeps.
#[tokio::test]
async fn peers_of_two_versions_tell_each_other_so() {
    let mut peer = Peer::start(config(1)).await;
    let other = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (mut call, mut buffer) = (b"\xc0ps\0\x63\x02id\x03own".to_vec(), [0; 1500]);
    call.resize(PADDED_LEN, 0);
    other.send_to(&call, peer.network.local_addr()).await.unwrap();
    let len = other.recv(&mut buffer).await.unwrap();
    assert_eq!(&buffer[..len], b"\xc0\0\0\0\0\x03own\x02idps\0\x06");

    let at = other.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((_, caller)) = other.recv_from(&mut buffer).await {
            let answer = [b"\x85\0\0\0\0\0", &buffer[5..14], b"ps\0\x63"].concat();
            other.send_to(&answer, caller).await.unwrap();
        }
    });
    assert!(!peer.network.speaks_another_version([2; 32]));
    peer.network.dial([2; 32], Address { direct: Some(at), home: None });
    peer.expect(Event::DialFailed { peer: [2; 32] }).await;
    assert!(peer.network.speaks_another_version([2; 32]));
    assert_eq!(peer.network.probe([2; 32], at).await, Found::OtherVersion);
}
