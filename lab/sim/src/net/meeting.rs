//! Finding a path to a peer behind a NAT, with the rules and figures of `crates/net/src/nat`.
//!
//! The caller asks the callee's home, which passes the offer on and the reply back. Here these two
//! go straight from peer to peer, and take as long as they would by way of the origin. Probes are
//! not sent one by one: the callee draws how many it takes, and both ends pay for that many.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_protocol::wire::{Address, Home};
use patchswarm_protocol::{Input, LinkId};
use patchswarm_scenario::{Crossing, Nat, PeerIndex};
use patchswarm_trust::PeerId;
use rand::RngExt;

use super::connect::Route;
use super::introduction::{Signal, Way};
use super::line::Line;
use super::link::{Port, State};
use super::map::LISTED;
use super::packet::{self, Body, HEADERS_LEN};
use super::{Due, Net};
use crate::time::{MILLISECOND, Nanos, SECOND};

/// A caller that has had no reply by then gives up.
pub(super) const CALL_MAX: Nanos = 3 * SECOND;
/// It asks every origin after this long, in case the callee has found another home.
const ASK_ALL_AFTER: Nanos = 800 * MILLISECOND;
const SIGNAL_LEN: usize = 200;
const PROBE_LEN: usize = 70;

/// A symmetric NAT opens this many ports, and so one probe in 336 finds one.
const PORTS_OPENED: usize = 192;
const HIT_ONE_IN: u32 = 336;
const SCANNED_MAX: usize = 1024;
const SCAN_MAX: Nanos = 3 * SECOND;
const BATCH: usize = 16;
/// All scans together send at most this many Mbit/s, and this share of the uplink.
const PROBING_MAX: (f64, f64) = (1.12, 0.5);
/// No scan begins while this much probing is still to be done.
const BACKLOG_MAX: Nanos = 1500 * MILLISECOND;
/// The pause after the first batch, and how much longer each later one is.
const BATCH_PAUSE: (Nanos, Nanos) = (8 * MILLISECOND, MILLISECOND / 2);

/// The mappings that scans may hold on our router, and the room that one needs to begin: behind a
/// cone, and behind a symmetric NAT. Callers may cause three quarters of them.
const BUDGETS: [(usize, usize); 2] = [(4096, 640), (2048, 192)];
const MAPPING_LIFE: Nanos = 30 * SECOND;
/// With this many direct links, a peer whose scan misses or must wait gives up the dial.
const DIRECT_LINKS_ENOUGH: usize = 3;
/// Round trips to the origin that it takes to connect to its relay.
const RELAY_ROUND_TRIPS: Nanos = 3;

pub(crate) struct Meetings {
    /// The calls to us that an origin has put through.
    pub(crate) calls_by_origins: u64,
    /// Our calls that wait for a reply or a path.
    calls: BTreeMap<LinkId, Meeting>,
    /// When each scan began, the mappings that it opened, and our end of its call.
    scans: VecDeque<(Nanos, usize, Side)>,
    /// Paces the probes.
    probing: Line,
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Caller,
    Callee,
}

struct Meeting {
    own: Option<PeerId>,
    peer: PeerId,
    is_answered: bool,
}

impl Net {
    pub(super) fn meet(&mut self, own: Option<PeerId>, peer: PeerId, home: Home, now: Nanos) {
        let number = self.new_link_id();
        self.meetings.calls.insert(number, Meeting { own, peer, is_answered: false });
        self.agenda.add(now + CALL_MAX, Due::Unanswered(number));
        if let Some(host) = self.map.host_of(&peer).filter(|&host| host != self.host) {
            let may_scan = self.may_scan(Side::Caller, now);
            let stand_ins = self.stand_ins.hosts.clone();
            let len = SIGNAL_LEN * (1 + stand_ins.len());
            let offer =
                Signal::Offer { number, callee: peer, home: home.server, may_scan, stand_ins };
            self.transmit(host, Body::Meeting(Box::new(offer)), len, 0, now);
        }
    }

    pub(super) fn take_signal(
        &mut self,
        from: PeerIndex,
        signal: Signal,
        now: Nanos,
    ) -> Option<()> {
        match signal {
            Signal::Offer { number, callee, home, stand_ins, .. }
                if !self.is_found_at_home(from, home, now) =>
            {
                let detour = self.detour_by_stand_in(from, &stand_ins, now);
                let detour = detour.filter(|_| self.holds_key(&callee))?;
                let way = match self.way_to(from, false, now) {
                    Way::Punch if !self.shuns(from, now) => Way::Punch,
                    _ => Way::Closed,
                };
                let permit = Body::Meeting(Box::new(Signal::Permit { number, home, way }));
                self.transmit(from, permit, SIGNAL_LEN, 2 * detour, now);
            }
            Signal::Offer { number, callee, home: asked, may_scan, .. } => {
                let home = self.home_relay.filter(|_| self.holds_key(&callee))?;
                let detour = self.map.detour(from, home, self.host, now)?;
                self.meetings.calls_by_origins += u64::from(home < LISTED);
                let way = if self.shuns(from, now) {
                    Way::Busy
                } else {
                    self.way_to(from, may_scan, now)
                };
                let held_up = self.pay_for_probes(from, way, Side::Callee, now);
                let detour = 2 * detour + held_up + if home == asked { 0 } else { ASK_ALL_AFTER };
                // A listed home is new to the caller, which needs its cookie. A scan's leave takes two more.
                let trips = if matches!(way, Way::Scan(_)) { 3 } else { 1 };
                let trip = 2 * self.map.path(from, self.map.home_host(home)).delay;
                let detour = detour + if home < LISTED { 0 } else { trips * trip };
                let permit = Body::Meeting(Box::new(Signal::Permit { number, home, way }));
                self.transmit(from, permit, SIGNAL_LEN, detour, now);
            }
            Signal::Permit { number, home, way } => {
                self.meetings.calls.get_mut(&number)?.is_answered = true;
                let (after, route) = self.outcome(from, home, way, now);
                let held_up = self.pay_for_probes(from, way, Side::Caller, now);
                self.agenda.add(now + after + held_up, Due::Met(number, route.map(Box::new)));
            }
            Signal::Repair { links, may_scan } => self.take_repair(from, links, may_scan, now)?,
            Signal::Repaired { link, way } => {
                let held_up = self.pay_for_probes(from, way, Side::Caller, now);
                // A probe, the first packet and its challenge take three round trips.
                let then =
                    now + held_up + time_to_hit(way)? + 6 * self.map.path(self.host, from).delay;
                self.links.get_mut(&link)?.on_repaired(now, then);
            }
        }
        Some(())
    }

    /// Calls each neighbour whose NAT has not seen our new port.
    pub(super) fn repair_links(&mut self, now: Nanos) {
        let moved =
            self.links.iter().filter(|(_, it)| matches!(it.our_port, Port::New) && !it.relayed);
        for (id, host, remote) in Vec::from_iter(moved.map(|(&id, it)| (id, it.host, it.remote))) {
            self.signal(id, packet::Signal::Ping, HEADERS_LEN, now);
            let [we, they] = [self.host, host].map(|host| &self.map.plan.peers[host]);
            if !(they.takes_calls() || (we.ipv6 && they.ipv6)) {
                let may_scan = self.may_scan(Side::Caller, now);
                let call = Signal::Repair { links: [remote, id], may_scan };
                self.transmit(host, Body::Meeting(Box::new(call)), SIGNAL_LEN, 0, now);
            }
        }
    }

    fn take_repair(
        &mut self,
        from: PeerIndex,
        [ours, link]: [LinkId; 2],
        may_scan: bool,
        now: Nanos,
    ) -> Option<()> {
        let detour = self.map.detour(from, self.home_relay?, self.host, now)?;
        let way = self.way_to(from, may_scan, now);
        let held_up = self.pay_for_probes(from, way, Side::Callee, now);
        if let Some(span) = time_to_hit(way) {
            self.links.get_mut(&ours)?.on_repaired(now, now + span);
        }
        let permit = Body::Meeting(Box::new(Signal::Repaired { link, way }));
        self.transmit(from, permit, SIGNAL_LEN, 2 * detour + held_up, now);
        Some(())
    }

    /// A caller asks all origins in the end, but only the listed seeder that it was told of.
    fn is_found_at_home(&self, caller: PeerIndex, asked: u32, now: Nanos) -> bool {
        self.home_relay.is_some_and(|home| {
            home.max(asked) < LISTED
                || (home == asked && self.map.relay(home, caller, now).is_some())
        })
    }

    fn way_to(&mut self, caller: PeerIndex, may_scan: bool, now: Nanos) -> Way {
        let peers = &self.map.plan.peers;
        let ends = [&peers[caller], &peers[self.host]];
        match ends[0].crossing_to(ends[1]) {
            Crossing::Punch => Way::Punch,
            Crossing::Relay => Way::Relay,
            Crossing::Scan if may_scan && self.may_scan(Side::Callee, now) => {
                Way::Scan((1..=SCANNED_MAX).find(|_| self.rng.random_ratio(1, HIT_ONE_IN)))
            }
            Crossing::Scan => Way::Busy,
        }
    }

    /// How long from the permit until the call ends, and the path that it has then found.
    fn outcome(
        &self,
        callee: PeerIndex,
        home: u32,
        way: Way,
        now: Nanos,
    ) -> (Nanos, Option<Route>) {
        let round_trip = 2 * self.map.path(self.host, callee).delay;
        let scanned_for = match way {
            // The callee has opened its NAT at the offer, so our probe gets through.
            Way::Punch => return (round_trip, Some(Route::Punched)),
            Way::Scan(Some(hit)) => {
                return (time_for_probes(hit) + round_trip, Some(Route::Punched));
            }
            Way::Closed => return (0, None),
            Way::Scan(None) => Some(SCAN_MAX),
            Way::Busy => Some(0),
            Way::Relay => None,
        };
        let direct = self.links.values().filter(|link| link.state == State::Open && !link.relayed);
        let is_needy = scanned_for.is_none() || direct.count() < DIRECT_LINKS_ENOUGH;
        let Some(detour) = self.map.detour(self.host, home, callee, now).filter(|_| is_needy)
        else {
            return (scanned_for.unwrap_or(0), None);
        };
        let by_origin = round_trip + 2 * detour;
        let second_call = scanned_for.map_or(0, |span| span + by_origin);
        let to_relay = 2 * self.map.path(self.host, self.map.home_host(home)).delay;
        (second_call + RELAY_ROUND_TRIPS * to_relay + by_origin, Some(Route::Relayed(home)))
    }

    fn may_scan(&mut self, side: Side, now: Nanos) -> bool {
        let (most, needed) = BUDGETS[usize::from(self.map.nat(self.host) == Nat::Symmetric)];
        let scans = &mut self.meetings.scans;
        scans.retain(|&(at, ..)| now - at < MAPPING_LIFE);
        let held = |by: Side| scans.iter().filter(|it| it.2 == by).map(|it| it.1).sum::<usize>();
        self.meetings.probing.queue(now) < BACKLOG_MAX
            && held(Side::Caller) + held(Side::Callee) + needed <= most
            && (side == Side::Caller || held(Side::Callee) + needed <= most * 3 / 4)
    }

    /// A scan goes on for a round trip after it has hit. Returns how much the pacing holds it up.
    fn pay_for_probes(&mut self, other: PeerIndex, way: Way, side: Side, now: Nanos) -> Nanos {
        let Way::Scan(hit) = way else { return 0 };
        let ends_after =
            hit.map_or(SCAN_MAX, time_for_probes) + 2 * self.map.path(self.host, other).delay;
        let most =
            if self.map.nat(self.host) == Nat::Symmetric { PORTS_OPENED } else { SCANNED_MAX };
        let batches = (1..=most).step_by(BATCH).take_while(|&it| time_for_probes(it) <= ends_after);
        let probes = batches.count() * BATCH;
        self.meetings.scans.push_back((now, probes, side));
        let mut left_at = now;
        for _ in 0..probes / BATCH {
            left_at = self.meetings.probing.take(BATCH * PROBE_LEN, now);
            self.agenda.add(left_at, Due::Probes(BATCH * PROBE_LEN));
        }
        left_at.saturating_sub(now + ends_after)
    }

    /// A call has its path, or will get none.
    pub(super) fn end_meeting(&mut self, number: LinkId, route: Option<Route>, now: Nanos) {
        let Some(Meeting { own, peer, .. }) = self.meetings.calls.remove(&number) else { return };
        match (route, own) {
            (None, _) => self.inputs.push_back(Input::DialFailed(peer)),
            (Some(route), None) => self.queue_dial(peer, route, now),
            (Some(route), Some(_)) => self.call(number, (own, peer), route, now),
        }
    }

    pub(super) fn end_meeting_if_unanswered(&mut self, number: LinkId, now: Nanos) {
        if self.meetings.calls.get(&number).is_some_and(|meeting| !meeting.is_answered) {
            self.end_meeting(number, None, now);
        }
    }

    /// Starts a dial, under a key of its own if the process has many.
    pub(crate) fn dial(&mut self, own: Option<PeerId>, peer: PeerId, address: Address, now: Nanos) {
        match (address.home, own) {
            (Some(home), _) => self.meet(own, peer, home, now),
            (None, None) => self.queue_dial(peer, Route::Direct(address.direct), now),
            // Each key has a transport of its own, so no dial waits for another's turn.
            (None, Some(_)) => {
                let id = self.new_link_id();
                self.call(id, (own, peer), Route::Direct(address.direct), now);
            }
        }
    }

    /// A peer behind a NAT keeps its home while that answers, and otherwise takes the nearest.
    pub(super) fn keep_home(&mut self, now: Nanos) {
        self.keep_stand_ins(now);
        if self.map.nat(self.host) == Nat::None {
            return;
        }
        let kept = self.home_relay.filter(|&home| self.map.relay(home, self.host, now).is_some());
        let kept = kept.or_else(|| self.map.nearest_listed(self.host, now, &mut self.rng));
        self.home_relay = kept.or_else(|| self.map.nearest_relay(self.host, now));
        // A peer with a stand-in still names a home, since that makes callers ask for it.
        let home = self.home_relay.or(self.has_stand_in().then_some(0));
        if std::mem::replace(&mut self.said_home, home) != home {
            let peer = &self.map.plan.peers[self.host];
            let symmetric = peer.nat == Nat::Symmetric && peer.port_mapping.is_none();
            let home = home.map(|server| Home { server, symmetric, ipv6: peer.ipv6 });
            self.inputs.push_back(Input::HomeChanged(home));
        }
    }
}

impl Meetings {
    pub(super) fn new(up_mbit: f64) -> Self {
        let probing = Line::new(PROBING_MAX.0.min(up_mbit * PROBING_MAX.1));
        Self { calls: BTreeMap::new(), scans: VecDeque::new(), probing, calls_by_origins: 0 }
    }

    pub(super) fn forget(&mut self, peer: PeerId) {
        self.calls.retain(|_, meeting| meeting.peer != peer);
    }
}

/// From the permit until a probe gets through, if one does.
fn time_to_hit(way: Way) -> Option<Nanos> {
    match way {
        Way::Punch => Some(0),
        Way::Scan(hit) => hit.map(time_for_probes),
        Way::Closed | Way::Busy | Way::Relay => None,
    }
}

/// How long after a scan's first probe this one goes.
fn time_for_probes(probe: usize) -> Nanos {
    let pauses = ((probe - 1) / BATCH) as Nanos;
    (0..pauses).map(|pause| BATCH_PAUSE.0 + pause * BATCH_PAUSE.1).sum()
}
