//! How links begin and end.

use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_pacing::HandshakePrice;
use patchswarm_protocol::{Input, LinkId, Time};
use patchswarm_scenario::{Nat, PeerIndex, Role};
use patchswarm_trust::PeerId;

use super::link::{Link, State};
use super::packet::{Body, Call, HEADERS_LEN, Signal};
use super::uplink::CONTROL_OVERDRAFT;
use super::{Due, Net};
use crate::time::{MILLISECOND, Nanos, SECOND};

pub(super) const HANDSHAKE_MAX: Nanos = 3 * SECOND;
/// A handshake's flights weigh at least the most that `journal/opening-a-link.md` measured. Each
/// end's last stands for all that it goes on to send in the link's first seconds.
const CALL_LEN: usize = 1_242;
const ANSWER_LEN: usize = 2_700;
const CONFIRM_LEN: usize = 1_300;
const DIALS_AT_ONCE: usize = 3;
/// An unanswered dial gives up its turn once the uplink could have carried this much.
const DIAL_TURN_BYTES: usize = 24_000;
/// After this a dial starts out of turn.
const DIAL_WAIT_MAX: Nanos = SECOND;
/// A handshake that the uplink has had no room for in this long is given up.
const HANDSHAKE_WAIT_MAX: Nanos = SECOND;
/// A call that is ignored is repeated within this long.
pub(super) const CALL_AGAIN: Nanos = SECOND;
/// A link that has heard nothing for this long is closed.
pub(super) const IDLE_MAX: Nanos = 15 * SECOND;
const SHUN_FOR: Nanos = 60 * SECOND;
const PING_AFTER: Nanos = 5 * SECOND;
const SWEEP_EVERY: Nanos = SECOND;
/// How long a closing link waits for its last control frames to be acknowledged.
const FLUSH_MAX: Nanos = 500 * MILLISECOND;

/// The path on which a handshake begins.
#[derive(Clone, Copy)]
pub(super) enum Route {
    /// It leads nowhere unless it is the peer's public address.
    Direct(Option<SocketAddr>),
    Punched,
    /// Through the relay of this origin.
    Relayed(u8),
}

/// One that waits for room on the uplink.
pub(super) enum Handshake {
    Call(LinkId, PeerId, Route),
    Answer(PeerIndex, Call),
}

impl Net {
    pub(super) fn queue_dial(&mut self, peer: PeerId, route: Route, now: Nanos) {
        self.dials.push_back((now, peer, route));
        self.agenda.add(now + DIAL_WAIT_MAX, Due::StartDials);
        self.start_dials(now);
    }

    pub(crate) fn shun(&mut self, address: SocketAddr, now: Nanos) {
        self.shunned.insert(address, now + SHUN_FOR);
    }

    pub(super) fn end_dial_turn(&mut self, id: LinkId, now: Nanos) {
        self.dial_turns.retain(|&turn| turn != id);
        self.start_dials(now);
    }

    pub(super) fn start_dials(&mut self, now: Nanos) {
        while let Some(&(since, peer, route)) = self.dials.front() {
            let has_turn = self.dial_turns.len() < DIALS_AT_ONCE;
            if !has_turn && now - since < DIAL_WAIT_MAX {
                return;
            }
            self.dials.pop_front();
            let id = self.new_link_id();
            if has_turn {
                let turn = self.uplink.line.time_for(DIAL_TURN_BYTES).min(DIAL_WAIT_MAX / 2);
                self.dial_turns.push(id);
                self.agenda.add(now + turn, Due::DialTurnOver(id));
            }
            self.handshakes.push_back((now, Handshake::Call(id, peer, route)));
            self.start_handshakes(now);
        }
    }

    /// Handshakes overtake the control lane, so one starts only when that could still follow it.
    pub(super) fn start_handshakes(&mut self, now: Nanos) {
        while let Some(&(since, _)) = self.handshakes.front() {
            let wait = self.uplink.line.queue(now).saturating_sub(CONTROL_OVERDRAFT);
            let give_up_at = since + HANDSHAKE_WAIT_MAX;
            if wait > 0 && now < give_up_at {
                return self.agenda.add(give_up_at.min(now + wait), Due::StartHandshakes);
            }
            match self.handshakes.pop_front().map(|(_, handshake)| handshake) {
                Some(Handshake::Call(id, peer, route)) if wait == 0 => {
                    self.call(id, (None, peer), route, now)
                }
                Some(Handshake::Call(_, peer, _)) => self.inputs.push_back(Input::DialFailed(peer)),
                Some(Handshake::Answer(from, call)) if wait == 0 => self.answer(from, &call, now),
                _ => {}
            }
        }
    }

    pub(super) fn call(
        &mut self,
        id: LinkId,
        (own, peer): (Option<PeerId>, PeerId),
        route: Route,
        now: Nanos,
    ) {
        let Some(host) = self.host_at_end_of(route, &peer) else {
            return self.agenda.add(now + HANDSHAKE_MAX, Due::DialFailure(peer));
        };
        let relay = if let Route::Relayed(origin) = route { Some(origin) } else { None };
        self.set_home_of(host, relay);
        let link =
            Link { relayed: relay.is_some(), own, ..Link::new(State::Calling, peer, host, now) };
        self.begin_handshake(id, link, now);
        let call =
            Call { caller: own.unwrap_or(self.identity), callee: peer, callers_link: id, relay };
        self.transmit(host, Body::Call(Box::new(call)), CALL_LEN, 0, now);
    }

    fn host_at_end_of(&self, route: Route, peer: &PeerId) -> Option<PeerIndex> {
        let host = self.map.host_of(peer).filter(|&host| host != self.host)?;
        let Route::Direct(address) = route else { return Some(host) };
        (address == Some(self.map.address(host)) && self.map.nat(host) == Nat::None).then_some(host)
    }

    /// Each of a process's many keys has a port of its own, so shunning one address stops none.
    pub(super) fn shuns(&self, host: PeerIndex, now: Nanos) -> bool {
        self.shunned.get(&self.map.address(host)).is_some_and(|&until| now < until)
            && !self.map.has_many_keys(host)
    }

    pub(super) fn called(&mut self, from: PeerIndex, call: Call, sent: Nanos, now: Nanos) {
        if !self.holds_key(&call.callee) || (self.shuns(from, now) && call.relay.is_none()) {
            return;
        }
        if !self.has_uplink_for_caller(from, now) {
            if now + CALL_AGAIN - sent < HANDSHAKE_MAX {
                self.agenda.add(now + CALL_AGAIN, Due::CalledAgain(from, Box::new(call), sent));
            }
            return;
        }
        let answering = self.links.values().filter(|link| link.state == State::Answering).count();
        let waiting = self.handshakes.iter().filter(|(_, it)| matches!(it, Handshake::Answer(..)));
        if answering + waiting.count() < self.map.unproven_max(self.host) {
            self.proven(from, call, now);
        } else if now - sent < HANDSHAKE_MAX {
            // Only a caller that is still there answers the challenge.
            let round_trip = self.uplink.line.queue(now) + 2 * self.map.path(self.host, from).delay;
            self.agenda.add(now + round_trip, Due::Proven(from, Box::new(call)));
        }
    }

    fn has_uplink_for_caller(&mut self, from: PeerIndex, now: Nanos) -> bool {
        let is_player = self.map.plan.peers[self.host].role == Role::Player;
        if is_player || self.uplink.scheduler.ready_links() == 0 {
            return true;
        }
        let time = Duration::from_nanos(self.uplink.line.time_for(ANSWER_LEN));
        let (all, by_address) = &mut self.callers;
        let address = by_address.entry(self.map.address(from).ip()).or_default();
        let now = Time::from_start(Duration::from_nanos(now));
        HandshakePrice::new(time, true).take(all, address, now)
    }

    pub(super) fn proven(&mut self, from: PeerIndex, call: Call, now: Nanos) {
        self.handshakes.push_back((now, Handshake::Answer(from, call)));
        self.start_handshakes(now);
    }

    fn answer(&mut self, from: PeerIndex, call: &Call, now: Nanos) {
        let link = Link {
            remote: call.callers_link,
            own: self.many_keys.is_some().then_some(call.callee),
            relayed: call.relay.is_some(),
            ..Link::new(State::Answering, call.caller, from, now)
        };
        let id = self.new_link_id();
        self.begin_handshake(id, link, now);
        self.set_home_of(from, call.relay);
        self.signal(id, Signal::Answer(id), ANSWER_LEN, now);
    }

    pub(super) fn new_link_id(&mut self) -> LinkId {
        self.last_link.0 += 1;
        self.last_link
    }

    fn begin_handshake(&mut self, id: LinkId, link: Link, now: Nanos) {
        self.links.insert(id, Box::new(link));
        self.agenda.add(now + HANDSHAKE_MAX, Due::HandshakeTimeout(id));
    }

    /// A packet has come on a link whose handshake was not over.
    pub(super) fn open(&mut self, id: LinkId, signal: &Signal, now: Nanos) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let (dialled, peer) = (link.state == State::Calling, link.peer);
        link.state = State::Open;
        let round_trip = link.on_round_trip(now - link.heard);
        let seen_at = (!link.relayed).then(|| self.map.address(link.host));
        self.inputs.push_back(Input::Linked { link: id, peer: link.peer, seen_at, dialled });
        self.inputs.extend(link.relayed.then_some(Input::Relayed(id, true)));
        self.inputs.extend(round_trip.map(|time| Input::RoundTrip(id, time)));
        if let Signal::Answer(remote) = *signal {
            link.remote = remote;
            self.signal(id, Signal::Confirm, CONFIRM_LEN, now);
            self.end_dial_turn(id, now);
            if self.many_keys.is_none() {
                self.end_other_dials(peer, now);
            }
        }
    }

    /// The first dial to get through ends the rest.
    fn end_other_dials(&mut self, peer: PeerId, now: Nanos) {
        self.dials.retain(|&(_, waiting, _)| waiting != peer);
        self.meetings.forget(peer);
        let calling =
            self.links.iter().filter(|(_, link)| link.peer == peer && link.state == State::Calling);
        for id in calling.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.forget(id);
            self.end_dial_turn(id, now);
        }
    }

    pub(super) fn time_out_handshake(&mut self, id: LinkId) {
        if self.links.get(&id).is_some_and(|l| matches!(l.state, State::Calling | State::Answering))
        {
            self.forget(id);
        }
    }

    /// Closes a link, after a brief try at delivering its control lane.
    pub(crate) fn close(&mut self, id: LinkId, now: Nanos) {
        let Some(link) = self.links.get_mut(&id).filter(|link| link.state == State::Open) else {
            return;
        };
        link.state = State::Flushing;
        let wait = if link.is_flushed() { 0 } else { FLUSH_MAX };
        self.agenda.add(now + wait, Due::Abandon(id));
    }

    /// Tells every neighbour that the process is stopping.
    pub(crate) fn reset_all(&mut self, now: Nanos) {
        while let Some((&id, _)) = self.links.first_key_value() {
            self.reset(id, now);
        }
    }

    pub(super) fn reset(&mut self, id: LinkId, now: Nanos) {
        if self.links.get(&id).is_some_and(|l| matches!(l.state, State::Open | State::Flushing)) {
            self.signal(id, Signal::Reset, HEADERS_LEN, now);
        }
        self.forget(id);
    }

    /// Ends a link without a word to the other end.
    pub(super) fn forget(&mut self, id: LinkId) {
        let Some(link) = self.links.remove(&id) else { return };
        self.uplink.scheduler.remove(id.0);
        match link.state {
            State::Calling => self.inputs.push_back(Input::DialFailed(link.peer)),
            State::Answering => {}
            State::Open | State::Flushing => self.inputs.push_back(Input::Closed(id)),
        }
    }

    /// The process's clocks stood still for `span`, so its links have not aged.
    pub(crate) fn thaw(&mut self, span: Nanos) {
        for link in self.links.values_mut() {
            link.heard += span;
        }
    }

    pub(super) fn sweep(&mut self, now: Nanos) {
        self.agenda.add(now + SWEEP_EVERY, Due::Sweep);
        let quiet = self.links.iter().map(|(&id, link)| (id, now - link.heard));
        let quiet: Vec<_> = quiet.filter(|&(_, span)| span >= PING_AFTER).collect();
        for (id, span) in quiet {
            if span < IDLE_MAX && self.links[&id].state == State::Open {
                self.signal(id, Signal::Ping, HEADERS_LEN, now);
            } else {
                self.forget(id);
            }
        }
        self.keep_home(now);
    }
}
