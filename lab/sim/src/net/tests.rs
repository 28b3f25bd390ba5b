//! The network model against what a real link would do.

use patchswarm_protocol::wire::{Address, Lane, Message};
use patchswarm_scenario::Plan;
use rand::SeedableRng;

use super::*;
use crate::time::{NEVER, SECOND};

const BLOCK_LEN: usize = 64 << 10;

/// An origin (host 0) and three players, with only their transports running.
struct Bench {
    nets: Vec<Net>,
    now: Nanos,
    /// When, to whom and what.
    inputs: Vec<(Nanos, PeerIndex, Input)>,
}

impl Bench {
    /// `rest` goes on the players' group. The origin's uplink has 10 Mbit/s.
    fn new(down_mbit: f64, rest: &str) -> Self {
        let text = format!(
            "name = 'n'\nseed = 1\npatch_mib = 1\nkey_interval_s = 1\nmax_skew_s = 1\n\
             deadline_s = 99\n\
             [[group]]\nname = 'o'\nrole = 'origin'\ncount = 1\nup_mbit = 10\ndown_mbit = 10\n\
             [[group]]\nname = 'p'\nrole = 'player'\ncount = 3\nup_mbit = 10\n\
             down_mbit = {down_mbit}\n{rest}"
        );
        let map = Arc::new(Map::new(Arc::new(Plan::draw(&text.parse().unwrap()))));
        let net = |host| {
            map.register(key(host), host);
            Net::new(map.clone(), host, key(host), 1, ChaCha8Rng::seed_from_u64(1), 0)
        };
        Self { nets: (0..map.plan.peers.len()).map(net).collect(), now: 0, inputs: Vec::new() }
    }

    fn run_for(&mut self, span: Nanos) {
        let end = self.now + span;
        loop {
            for host in 0..self.nets.len() {
                self.nets[host].pump(self.now);
                let inputs = self.nets[host].inputs.drain(..);
                self.inputs.extend(inputs.map(|input| (self.now, host, input)));
                for packet in Vec::from_iter(self.nets[host].take_outbox()) {
                    self.nets[packet.to].expect([(packet.arrives, packet)].into_iter());
                }
            }
            let net = self.nets.iter_mut().min_by_key(|net| net.next_at()).unwrap();
            self.now = net.next_at().min(end);
            if self.now == end {
                return;
            }
            net.step(self.now);
        }
    }

    /// The caller's link, if the dial succeeds.
    fn dial(&mut self, from: PeerIndex, to: PeerIndex, relay: Option<u32>) -> Option<LinkId> {
        let link = self.dial_within(from, to, relay, 4 * SECOND);
        let failed = self.inputs.iter().any(|(.., input)| matches!(input, Input::DialFailed(_)));
        assert!(link.is_some() != failed, "every dial is answered");
        link
    }

    fn dial_within(
        &mut self,
        from: PeerIndex,
        to: PeerIndex,
        home: Option<u32>,
        span: Nanos,
    ) -> Option<LinkId> {
        self.inputs.clear();
        let direct = Some(self.nets[from].map.address(to));
        self.nets[from].dial(
            None,
            key(to),
            Address { direct, home: home.map(Into::into) },
            self.now,
        );
        self.run_for(span);
        self.inputs.iter().find_map(|(_, host, input)| match input {
            Input::Linked { link, .. } if *host == from => Some(*link),
            _ => None,
        })
    }

    /// Sends numbered frames from the origin.
    fn send(&mut self, link: LinkId, lane: Lane, len: usize, numbers: std::ops::Range<u32>) {
        for number in numbers {
            let frame = Frame { lane, len, message: Some(Box::new(Message::ExpectedWait(number))) };
            self.nets[0].send(link, frame, self.now);
        }
    }

    /// The numbers that have reached a host, and when the last did.
    fn received(&self, by: PeerIndex) -> (Vec<u32>, Nanos) {
        let frames = self.inputs.iter().filter_map(|(at, host, input)| match input {
            Input::Message(_, Message::ExpectedWait(number)) if *host == by => Some((*number, *at)),
            _ => None,
        });
        let (numbers, times): (_, Vec<_>) = frames.unzip();
        (numbers, times.last().copied().unwrap_or(NEVER))
    }

    /// The rate at which 40 blocks reach each of these players, sent to all at once.
    fn mbit_to(&mut self, players: &[PeerIndex]) -> Vec<f64> {
        let links: Vec<_> = players.iter().map(|&to| self.dial(0, to, None).unwrap()).collect();
        let start = self.now;
        links.into_iter().for_each(|link| self.send(link, Lane::Bulk, BLOCK_LEN, 0..40));
        self.run_for(30 * SECOND);
        let rate = |&player| {
            let (mut numbers, last) = self.received(player);
            numbers.sort_unstable();
            assert_eq!(numbers, Vec::from_iter(0..40));
            (40 * BLOCK_LEN * 8) as f64 * 1e3 / (last - start) as f64
        };
        players.iter().map(rate).collect()
    }

    fn closed(&self) -> usize {
        self.inputs.iter().filter(|(.., input)| matches!(input, Input::Closed(_))).count()
    }
}

fn key(host: PeerIndex) -> PeerId {
    PeerId([host as u8; 32])
}

#[test]
fn an_uplink_is_shared_equally_and_pays_for_headers() {
    for mbit in Bench::new(100.0, "").mbit_to(&[1, 2]) {
        assert!((4.6..4.75).contains(&mbit), "{mbit}");
    }
}

#[test]
fn a_narrow_downlink_sets_the_rate_and_says_that_it_is_full() {
    let mut bench = Bench::new(2.0, "");
    let mbit = bench.mbit_to(&[1])[0];
    assert!((1.8..1.9).contains(&mbit), "{mbit}");
    let is_full = |input: &Input| matches!(input, Input::DownlinkFull);
    assert!(bench.inputs.iter().any(|(.., input)| is_full(input)));
}

#[test]
fn lost_packets_are_sent_again() {
    let lossy = "[[link]]\nsites = ['main', 'main']\nrtt_ms = 80\nloss_percent = 3";
    let mbit = Bench::new(100.0, lossy).mbit_to(&[1])[0];
    assert!((5.0..9.2).contains(&mbit), "{mbit}");
}

#[test]
fn a_policer_sets_the_rate_and_every_block_crosses_a_troubled_line() {
    let mbit = |line| {
        let link = "[[link]]\nsites = ['main', 'main']\nrtt_ms = 40";
        Bench::new(8.0, &format!("line = {{ {line} }}\n{link}")).mbit_to(&[1])[0]
    };
    assert!((1.0..2.0).contains(&mbit("udp_mbit = 2")));
    for line in ["mtu = 1280", "late_percent = 20, late_ms = 20", "pie_ms = 5"] {
        assert!(mbit(line) > 6.0 && mbit(line) != mbit(""), "{line}");
    }
}

#[test]
fn a_policed_player_that_has_dialled_a_source_turns_to_tcp() {
    let mut bench = Bench::new(100.0, "line = { udp_mbit = 1 }");
    bench.dial(1, 0, None).unwrap();
    let start = bench.now;
    bench.send(bench.nets[0].last_link, Lane::Bulk, BLOCK_LEN, 0..200);
    bench.run_for(30 * SECOND);
    let (numbers, last_at) = bench.received(1);
    assert!(numbers.len() == 200 && last_at - start < 20 * SECOND);
}

#[test]
fn after_a_new_port_every_neighbour_gets_through() {
    let fault = "[[fault]]\nat_s = 9\nkind = 'new_port'\ngroup = 'p'";
    let mut bench = Bench::new(10.0, &format!("nat = 'cone'\n{fault}"));
    let links = [(0, None), (2, Some(0))].map(|(to, home)| {
        bench.dial(1, to, home).unwrap();
        (to, bench.nets[to].last_link)
    });
    bench.run_for(SECOND);
    bench.nets[1].change_port();
    for (from, link) in links {
        let message = Some(Box::new(Message::ExpectedWait(from as u32)));
        bench.nets[from].send(link, Frame { lane: Lane::Control, len: 9, message }, bench.now);
    }
    bench.run_for(20 * SECOND);
    assert_eq!((bench.received(1).0, bench.closed()), (vec![0, 2], 0));
}

#[test]
fn cones_that_track_strangers_meet_directly() {
    let mut bench = Bench::new(10.0, "nat = 'cone'\nline = { tracks_strangers = true }");
    assert!(bench.dial(1, 0, None).is_some() && bench.dial(1, 2, Some(0)).is_some());
    assert!(!bench.inputs.iter().any(|(.., input)| matches!(input, Input::Relayed(_, true))));
}

#[test]
fn control_and_evidence_stay_in_order_when_packets_are_lost() {
    for lane in [Lane::Control, Lane::Evidence] {
        let lossy = "[[link]]\nsites = ['main', 'main']\nrtt_ms = 80\nloss_percent = 3";
        let mut bench = Bench::new(100.0, lossy);
        let link = bench.dial(0, 1, None).unwrap();
        bench.send(link, lane, 1000, 0..200);
        bench.run_for(10 * SECOND);
        assert_eq!(bench.received(1).0, Vec::from_iter(0..200));
    }
}

#[test]
fn control_overtakes_blocks_but_not_the_standing_queue() {
    let mut bench = Bench::new(100.0, "");
    let (busy, urgent) = (bench.dial(0, 1, None).unwrap(), bench.dial(0, 2, None).unwrap());
    bench.send(busy, Lane::Bulk, BLOCK_LEN, 0..40);
    bench.run_for(SECOND);
    let sent = bench.now;
    bench.send(urgent, Lane::Control, 100, 0..1);
    bench.run_for(SECOND);
    assert!((10..18).contains(&((bench.received(2).1 - sent) / MILLISECOND)));
}

#[test]
fn a_short_cut_holds_traffic_up_and_a_long_one_ends_the_link() {
    for (for_s, delivered, closed) in [(8, 3, 0), (20, 0, 2)] {
        let cut = format!("[[fault]]\nat_s = 4\nfor_s = {for_s}\nkind = 'partition'\ngroup = 'p'");
        let mut bench = Bench::new(100.0, &cut);
        let link = bench.dial(0, 1, None).unwrap();
        bench.send(link, Lane::Bulk, BLOCK_LEN, 0..3);
        bench.run_for(7 * SECOND);
        assert!(bench.received(1).0.is_empty());
        bench.run_for(40 * SECOND);
        assert_eq!((bench.received(1).0.len(), bench.closed()), (delivered, closed));
    }
}

#[test]
fn closing_delivers_the_control_lane_only() {
    let mut bench = Bench::new(100.0, "");
    let link = bench.dial(0, 1, None).unwrap();
    bench.send(link, Lane::Bulk, BLOCK_LEN, 0..1);
    bench.send(link, Lane::Control, 100, 7..8);
    bench.nets[0].close(link, bench.now);
    bench.run_for(SECOND);
    assert_eq!((bench.received(1).0, bench.closed()), (vec![7], 2));
}

/// How many blocks leave the origin for a player that reads none, before the link is closed.
fn taken_unread(caller: PeerIndex, callee: PeerIndex) -> usize {
    let mut bench = Bench::new(100.0, "");
    bench.dial(caller, callee, None).unwrap();
    let link = bench.nets[1].last_link;
    bench.nets[1].stop_reading(link, bench.now);
    bench.run_for(SECOND);
    bench.send(bench.nets[0].last_link, Lane::Bulk, BLOCK_LEN, 0..200);
    bench.run_for(if caller == 0 { 20 } else { 27 } * SECOND);
    assert_eq!((bench.received(1).0.len(), bench.closed()), (0, 2));
    bench.inputs.iter().filter(|(.., input)| matches!(input, Input::BlockLeft(_))).count()
}

#[test]
fn a_link_that_reads_nothing_takes_a_mebibyte_and_is_closed() {
    assert!((15..=16).contains(&taken_unread(0, 1)));
    assert!((15..=16).contains(&taken_unread(1, 0)));
}

#[test]
fn dials_to_nobody_hold_up_the_next_and_fail() {
    // When a dial that follows this many to nobody links, and when those fail.
    let after = |strangers: usize| {
        let mut bench = Bench::new(10.0, "");
        for stranger in 10..10 + strangers {
            bench.nets[1].dial(None, key(stranger), Address { direct: None, home: None }, 0);
        }
        let direct = Some(bench.nets[1].map.address(0));
        bench.nets[1].dial(None, key(0), Address { direct, home: None }, 0);
        bench.run_for(4 * SECOND);
        let times = |wanted: fn(&Input) -> bool| {
            let inputs = bench.inputs.iter().filter(|(_, host, input)| *host == 1 && wanted(input));
            inputs.map(|&(at, ..)| at).collect::<Vec<_>>()
        };
        let linked = times(|input| matches!(input, Input::Linked { .. }));
        assert_eq!(linked.len(), 1);
        (linked[0], times(|input| matches!(input, Input::DialFailed(_))))
    };
    let ((alone, _), (held_up, failures)) = (after(0), after(3));
    // One turn: 24 KB at 10 Mbit/s.
    assert_eq!((held_up - alone) / MILLISECOND, 19);
    assert!(held_up < 100 * MILLISECOND);
    assert_eq!(failures, [3 * SECOND; 3]);
}

#[test]
fn a_nat_is_dialled_only_through_a_running_relay() {
    let mut bench =
        Bench::new(10.0, "nat = 'cone'\n[[fault]]\nat_s = 12\nkind = 'crash'\ngroup = 'o'");
    assert!(bench.dial(1, 2, None).is_none());
    assert!(bench.dial(1, 2, Some(0)).is_some());
    bench.run_for(5 * SECOND);
    assert!(bench.dial(1, 3, Some(0)).is_none());
}

#[test]
fn symmetric_nats_meet_only_through_a_relay_which_limits_them() {
    let mut bench = Bench::new(10.0, "nat = 'symmetric'");
    assert!(bench.dial(1, 0, None).is_some());
    let link = bench.dial(1, 2, Some(0)).unwrap();
    let relayed =
        bench.inputs.iter().filter(|(.., input)| matches!(input, Input::Relayed(_, true)));
    assert_eq!(relayed.count(), 2);

    // About a megabyte, at 2 Mbit/s where the lines have 10.
    let start = bench.now;
    for number in 0..16 {
        let frame = Frame {
            lane: Lane::Bulk,
            len: BLOCK_LEN,
            message: Some(Box::new(Message::ExpectedWait(number))),
        };
        bench.nets[1].send(link, frame, start);
    }
    bench.run_for(10 * SECOND);
    let (numbers, last_at) = bench.received(2);
    assert!(numbers.len() == 16 && (4 * SECOND..6 * SECOND).contains(&(last_at - start)));
}

#[test]
fn a_cone_and_a_symmetric_nat_meet_only_as_often_as_their_budgets_allow() {
    let carrier = "[[group]]\nname = 'c'\nrole = 'player'\ncount = 1\nup_mbit = 10\ndown_mbit = 10";
    let mut bench = Bench::new(10.0, &format!("nat = 'cone'\n{carrier}\nnat = 'symmetric'"));
    bench.run_for(SECOND);
    let mut links_from_twenty_dials = || {
        let dial = |_| bench.dial_within(1, 4, Some(0), SECOND);
        let links = (0..20).filter_map(dial).count();
        bench.run_for(31 * SECOND);
        links
    };
    // A scan opens 16 to 1,024 mappings by chance, so only the mean of many rounds is known.
    let rounds: Vec<_> = (0..40).map(|_| links_from_twenty_dials()).collect();
    assert!((40 * 6..=40 * 9).contains(&rounds.iter().sum::<usize>()), "{rounds:?}");
}

#[test]
fn hosts_that_share_an_address_differ_by_port() {
    let mut bench = Bench::new(10.0, "address = 'carrier'");
    let [origin, first, second] = [0, 1, 2].map(|host| bench.nets[0].map.address(host));
    assert!(first.ip() == second.ip() && first != second && first.ip() != origin.ip());
    bench.nets[0].shun(first, 0);
    assert!(bench.dial(1, 0, None).is_none() && bench.dial(2, 0, None).is_some());
}

#[test]
fn a_caller_has_its_link_after_two_round_trips_and_the_callee_half_a_round_trip_later() {
    let mut bench = Bench::new(100.0, "[[link]]\nsites = ['main', 'main']\nrtt_ms = 200");
    bench.dial(1, 0, None).unwrap();
    let linked = bench.inputs.iter().filter(|(.., input)| matches!(input, Input::Linked { .. }));
    let tenths: Vec<_> = linked.map(|&(at, host, _)| (host, at / (100 * MILLISECOND))).collect();
    assert_eq!(tenths, [(1, 4), (0, 5)]);
}
