//! What opening a link costs on the wire. Host 1 is an origin, and host 3 dials host 4.

use std::{
    ops::RangeBounds,
    time::{Duration, Instant},
};

use patchswarm_net::Lane;
use tokio::time::sleep;

use crate::{
    internet::{Internet, Nat, ip},
    nat::{is_direct, origin, player},
    peer::pattern,
    router::{Packet, Router},
};

const CALLER: u8 = 3;
const CALLEE: u8 = 4;
/// Longer than a round of hole punching, and shorter than the wait for an idle link's first ping.
const OPENING: Duration = Duration::from_millis(4_500);

/// All that was sent, less the players' own links to the origin.
struct Trace {
    began: Instant,
    packets: Vec<Packet>,
    is_direct: bool,
}

impl Trace {
    /// Links two players, has each send a frame of one byte, and watches for `span`.
    async fn take(caller: Nat, callee: Nat, round_trip_ms: u64, span: Duration) -> Option<Self> {
        let router = Router::new(Duration::from_millis(round_trip_ms));
        let mut internet = Internet::routed(router.clone())?;
        let (mut origin, _power) = origin(&mut internet, 1, true).await;
        let (mut a, _, _a_power) = player(&mut internet, CALLER, caller, &mut origin).await;
        let (mut b, address, _b_power) = player(&mut internet, CALLEE, callee, &mut origin).await;

        // Until the links to the origin have settled.
        sleep(OPENING).await;

        router.take_log();
        let began = Instant::now();
        a.network.dial(b.network.id(), address);
        let ours = a.linked().await;
        a.network.send(ours, Lane::Control, pattern(1));
        let theirs = b.linked().await;
        b.network.send(theirs, Lane::Control, pattern(1));
        a.frame().await;
        sleep(span.saturating_sub(began.elapsed())).await;
        let mut packets = router.take_log();
        packets.retain(|packet| !packet.is_udp || (packet.from != 1 && packet.to != ip(1)));
        Some(Self { began, packets, is_direct: is_direct(&a, ours) })
    }

    /// Bytes from the caller, the callee and the relay.
    fn sent(&self, span: impl RangeBounds<Duration>) -> [usize; 3] {
        let packets = self.packets.iter().filter(|packet| span.contains(&self.time(packet)));
        let packets: Vec<_> = packets.collect();
        [CALLER, CALLEE, 1].map(|host| {
            packets.iter().filter(|packet| packet.from == host).map(|packet| packet.len).sum()
        })
    }

    fn time(&self, packet: &Packet) -> Duration {
        packet.sent.saturating_duration_since(self.began)
    }

    fn print_opening(&self) {
        for packet in self.packets.iter().filter(|packet| self.time(packet) < OPENING) {
            let (time, kind) = (self.time(packet), if packet.is_udp { "UDP" } else { "TCP" });
            let Packet { from, to, len, .. } = packet;
            println!("{:6} ms  {len:4} bytes of {kind} from {from} to {to}", time.as_millis());
        }
    }
}

/// A busy machine sends packets twice, which only ever adds. So the cheapest of three links counts.
async fn assert_opens_within(caller: Nat, callee: Nat, bytes_each: usize) {
    let mut costs = Vec::new();
    for _ in 0..3 {
        let Some(trace) = Trace::take(caller, callee, 100, OPENING).await else { return };
        assert!(trace.is_direct);
        let sent = trace.sent(..OPENING);
        if sent.iter().all(|&bytes| bytes <= bytes_each) {
            return;
        }
        costs.push(sent);
    }
    panic!("the caller, the callee and the relay sent {costs:?}");
}

#[tokio::test]
async fn a_direct_link_opens_in_few_bytes() {
    tokio::join!(
        assert_opens_within(Nat::None, Nat::None, 2_800),
        assert_opens_within(Nat::Cone, Nat::None, 2_800),
    );
}

#[tokio::test]
async fn a_punched_link_opens_without_padded_answers_to_probes() {
    assert_opens_within(Nat::Cone, Nat::Cone, 2_800).await;
}

/// Prints the figures of `journal/opening-a-link.md`, and every packet behind them.
#[tokio::test]
#[ignore = "a measurement, which takes over two minutes"]
async fn costs() {
    /// Long enough for many pings.
    const IDLE: Duration = Duration::from_secs(120);
    let pairs = [
        (Nat::None, Nat::None),
        (Nat::Cone, Nat::None),
        (Nat::None, Nat::Cone),
        (Nat::Cone, Nat::Cone),
        (Nat::Cone, Nat::Symmetric),
    ];
    let cases = pairs.into_iter().flat_map(|pair| [0, 20, 100, 300].map(|rtt| (pair, rtt)));
    let traces = cases.map(async |((caller, callee), rtt)| {
        let trace = Trace::take(caller, callee, rtt, OPENING + IDLE).await.unwrap();
        (format!("{caller:?} to {callee:?}, {rtt} ms"), trace)
    });
    for (case, trace) in futures_util::future::join_all(traces).await {
        let (opening, direct) = (trace.sent(..OPENING), trace.is_direct);
        let idle = trace.sent(OPENING..).map(|bytes| bytes / IDLE.as_secs() as usize);
        println!("== {case}: {opening:?} bytes, then {idle:?} a second; direct: {direct}");
        trace.print_opening();
    }
}
