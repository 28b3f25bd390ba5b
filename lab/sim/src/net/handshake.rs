//! A link's handshake. The caller's timing and each datagram's length are the real ones. Only the
//! cryptography is left out, which would cost more than all the rest of a short launch.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use patchswarm_net::handshake::{ANSWERS_MAX, Calls, HANDSHAKE_MAX, Repeats, Step};
use patchswarm_pacing::{Bucket, CALLER_REMEMBERED, HandshakePrice, PiledCalls};
use patchswarm_protocol::{Input, LinkId, Time};
use patchswarm_scenario::{PeerIndex, Release, Role};
use patchswarm_trust::PeerId;

use super::connect::{Handshake, Route};
use super::link::{Link, State};
use super::packet::{Ack, Body, Call, Signal};
use super::{Due, Net};
use crate::time::Nanos;

/// Ethernet, IP and UDP.
const UDP_HEADERS: usize = 42;
/// Ethernet, IP and TCP, and the length and key that a relay's frame starts with.
const RELAY_HEADERS: usize = 100;

/// The handshakes that are under way.
#[derive(Default)]
pub(super) struct Opening {
    ours: BTreeMap<LinkId, Box<Caller>>,
    /// By the caller's host and link. `None` while the answer waits for room on the uplink.
    theirs: BTreeMap<(PeerIndex, LinkId), Option<Answered>>,
    /// What callers' handshakes have taken of the uplink: in all, and from each address.
    taken: (Bucket<Time>, BTreeMap<IpAddr, Bucket<Time>>),
    answered_at: BTreeMap<IpAddr, Time>,
    piled_calls: PiledCalls<Time>,
}

enum Caller {
    Calling(Call, Calls<Time>),
    /// The link is open here, and has had no packet that shows it to be open at the callee.
    Finishing(Repeats<Time>),
}

struct Answered {
    link: LinkId,
    answers: u8,
}

impl Opening {
    pub(super) fn forget(&mut self, id: LinkId) {
        self.ours.remove(&id);
    }
}

impl Net {
    /// It calls under the name of the first, and answers under all.
    pub(crate) fn set_releases(&mut self, releases: &[Release]) {
        releases.clone_into(&mut self.releases);
    }

    pub(super) fn call(
        &mut self,
        id: LinkId,
        (own, peer): (Option<PeerId>, PeerId),
        route: Route,
        now: Nanos,
    ) {
        let relay = if let Route::Relayed(origin) = route { Some(origin) } else { None };
        let mut calls = Calls::new(relay.is_none(), time(now));
        let Some(host) = self.host_at_end_of(route, &peer) else {
            while let (at, Some((step, _))) = (calls.deadline(), calls.take(calls.deadline())) {
                self.agenda.add(nanos(at), Due::Probes(wire_len(step, relay.is_some())));
            }
            return self.agenda.add(nanos(calls.deadline()), Due::DialFailure(Box::new(peer)));
        };
        self.set_home_of(host, relay);
        let link = Link {
            relayed: relay.is_some(),
            own: own.map(Box::new),
            ..Link::new(State::Calling, peer, host, now)
        };
        self.links.insert(id, link);
        let (caller, step) = (own.unwrap_or(self.identity), (Step::UnprovedCall, 0));
        let call =
            Call { step, caller, callee: peer, callers_link: id, relay, release: self.releases[0] };
        self.opening.ours.insert(id, Box::new(Caller::Calling(call, calls)));
        self.repeat(id, now);
    }

    /// Sends what is due from the caller, for the first time or again.
    pub(super) fn repeat(&mut self, id: LinkId, now: Nanos) {
        let (Some(caller), Some(link)) = (self.opening.ours.get_mut(&id), self.links.get(&id))
        else {
            return;
        };
        let (host, relayed) = (link.host, link.relayed);
        match &mut **caller {
            Caller::Calling(_, calls) if calls.is_over(time(now)) => self.forget(id),
            Caller::Calling(call, calls) => {
                let call = calls.take(time(now)).map(|step| Call { step, ..*call });
                self.agenda.add(nanos(calls.deadline()), Due::Repeat(id));
                if let Some(call) = call {
                    let len = wire_len(call.step.0, relayed);
                    self.transmit(host, Body::Call(Box::new(call)), len, 0, now);
                }
            }
            Caller::Finishing(repeats) => {
                let is_due = repeats.take(time(now)).is_some();
                if let Some(at) = repeats.deadline(time(now)) {
                    self.agenda.add(nanos(at), Due::Repeat(id));
                }
                if is_due {
                    self.signal(id, Signal::Finish, wire_len(Step::Finish, relayed), now);
                }
            }
        }
    }

    pub(super) fn called(&mut self, from: PeerIndex, call: Call, now: Nanos) {
        if !self.holds_key(&call.callee) || (self.shuns(from, now) && call.relay.is_none()) {
            return;
        }
        if let (Step::UnprovedCall | Step::PaddedUnprovedCall, count) = call.step {
            if !self.opening.piled_calls.take(self.map.address(from), time(now)) {
                return;
            }
            let cookie = Body::OnLink(call.callers_link, Ack::default(), Signal::Cookie(count));
            self.set_home_of(from, None);
            self.transmit(from, cookie, wire_len(Step::Cookie, false), 0, now);
        } else if self.opening.theirs.contains_key(&(from, call.callers_link)) {
            self.send_answer(from, &call, now);
        } else if !self.releases.contains(&call.release) {
            let refusal =
                Body::OnLink(call.callers_link, Ack::default(), Signal::Refusal(self.desk));
            self.set_home_of(from, call.relay);
            self.transmit(from, refusal, wire_len(Step::Cookie, call.relay.is_some()), 0, now);
        } else if self.has_uplink_for_caller(from, now) {
            self.opening.theirs.insert((from, call.callers_link), None);
            self.handshakes.push_back((now, Handshake::Answer(from, call)));
            self.start_handshakes(now);
        }
    }

    fn has_uplink_for_caller(&mut self, from: PeerIndex, now: Nanos) -> bool {
        let is_player = self.map.plan.peers[self.host].role == Role::Player;
        if is_player || self.uplink.scheduler.ready_links() == 0 {
            return true;
        }
        let cost = self.uplink.handshake_time();
        let (all, by_address) = &mut self.opening.taken;
        let address = by_address.entry(self.map.address(from).ip()).or_default();
        HandshakePrice::new(cost, true).take(all, address, time(now))
    }

    pub(super) fn has_lately_answered(&self, from: PeerIndex, now: Nanos) -> bool {
        let at = self.opening.answered_at.get(&self.map.address(from).ip());
        at.is_some_and(|&at| time(now) - at < CALLER_REMEMBERED)
    }

    pub(super) fn answer(&mut self, from: PeerIndex, call: &Call, now: Nanos) {
        self.opening.answered_at.insert(self.map.address(from).ip(), time(now));
        let link = Link {
            remote: call.callers_link,
            own: self.many_keys.is_some().then(|| Box::new(call.callee)),
            relayed: call.relay.is_some(),
            ..Link::new(State::Answering, call.caller, from, now)
        };
        let id = self.new_link_id();
        self.links.insert(id, link);
        let answered = Answered { link: id, answers: 0 };
        self.opening.theirs.insert((from, call.callers_link), Some(answered));
        self.agenda.add(nanos(time(now) + HANDSHAKE_MAX), Due::ForgetCall(from, call.callers_link));
        self.set_home_of(from, call.relay);
        self.send_answer(from, call, now);
    }

    fn send_answer(&mut self, from: PeerIndex, call: &Call, now: Nanos) -> Option<()> {
        let answered = self.opening.theirs.get_mut(&(from, call.callers_link))?.as_mut()?;
        let (id, link) = (answered.link, self.links.get_mut(&answered.link)?);
        (link.state == State::Answering && answered.answers < ANSWERS_MAX).then_some(())?;
        (answered.answers, link.heard) = (answered.answers + 1, now);
        let len = wire_len(Step::Answer, link.relayed);
        self.signal(id, Signal::Answer(id, call.step.1), len, now);
        Some(())
    }

    pub(super) fn forget_call(&mut self, from: PeerIndex, callers_link: LinkId) {
        if let Some(Some(Answered { link, .. })) = self.opening.theirs.remove(&(from, callers_link))
            && self.links.get(&link).is_some_and(|it| it.state == State::Answering)
        {
            self.forget(link);
        }
    }

    /// Takes any packet of a link. Returns whether the handshake is over at our end.
    pub(super) fn go_on_opening(&mut self, id: LinkId, signal: &Signal, now: Nanos) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return false };
        match (self.opening.ours.get_mut(&id).map(|it| &mut **it), signal) {
            (Some(Caller::Calling(_, calls)), &Signal::Cookie(count)) if !calls.is_proved() => {
                let round_trip = calls.round_trip(count, time(now)).expect("we sent that call");
                calls.on_cookie(round_trip, time(now));
                self.repeat(id, now);
                return false;
            }
            (Some(Caller::Calling(_, calls)), &Signal::Answer(remote, count)) => {
                let round_trip = calls.round_trip(count, time(now)).expect("we sent that call");
                let (peer, repeats) = (link.peer, Repeats::of_last_flight(round_trip, time(now)));
                link.remote = remote;
                self.open(id, round_trip.as_nanos() as Nanos);
                self.opening.ours.insert(id, Box::new(Caller::Finishing(repeats)));
                self.repeat(id, now);
                self.end_dial_turn(id, now);
                if self.many_keys.is_none() {
                    self.end_other_dials(peer, now);
                }
            }
            (Some(Caller::Calling(..)), &Signal::Refusal(ledger)) => {
                self.offered = self.offered.max(ledger);
                self.forget(id);
                self.end_dial_turn(id, now);
                return false;
            }
            (Some(Caller::Calling(..)), _) => return false,
            (_, Signal::Cookie(_) | Signal::Answer(..) | Signal::Refusal(_)) => {}
            (Some(Caller::Finishing(_)), _) => self.opening.forget(id),
            // A real callee drops what overtakes a lost last flight, and the caller sends both again.
            // Here no timer would find such a loss, so the packet stands for its repeat.
            (None, _) if link.state == State::Answering => {
                let round_trip = now - link.heard;
                self.open(id, round_trip);
            }
            (None, _) => {}
        }
        true
    }

    fn open(&mut self, id: LinkId, round_trip: Nanos) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.state = State::Open;
        let (peer, dialled) = (link.peer, link.dialled);
        let seen_at = (!link.relayed).then(|| self.map.address(link.host));
        self.inputs.push_back(Input::Linked { link: id, peer, seen_at, dialled });
        self.inputs.extend(link.relayed.then_some(Input::Relayed(id, true)));
        self.inputs.extend(link.on_round_trip(id, round_trip));
    }
}

fn wire_len(step: Step, is_relayed: bool) -> usize {
    step.datagram_len(!is_relayed) + if is_relayed { RELAY_HEADERS } else { UDP_HEADERS }
}

fn time(at: Nanos) -> Time {
    Time::from_start(Duration::from_nanos(at))
}

fn nanos(at: Time) -> Nanos {
    at.since_start().as_nanos() as Nanos
}
