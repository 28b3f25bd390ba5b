//! How links begin and end.

use std::net::SocketAddr;

use patchswarm_pacing::Claim;
use patchswarm_protocol::{Input, LinkId};
use patchswarm_scenario::{Nat, PeerIndex, Role};
use patchswarm_trust::PeerId;

use super::link::State;
use super::packet::{Call, HEADERS_LEN, Signal};
use super::{Due, Net};
use crate::time::{MILLISECOND, NEVER, Nanos, SECOND};

const DIALS_AT_ONCE: usize = 3;
/// An unanswered dial gives up its turn once the uplink could have carried this much.
const DIAL_TURN_BYTES: usize = 24_000;
/// After this a dial starts out of turn.
const DIAL_WAIT_MAX: Nanos = SECOND;
/// A handshake that the uplink has had no room for in this long is given up.
const HANDSHAKE_WAIT_MAX: Nanos = SECOND;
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
    Relayed(u32),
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
            if !has_turn && now - since < DIAL_WAIT_MAX && !self.is_seeder_without_links() {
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

    /// Its dials wait for no turn.
    fn is_seeder_without_links(&self) -> bool {
        self.map.plan.peers[self.host].role == Role::Seeder
            && self.links.values().all(|link| link.state != State::Open)
    }

    /// Each waits for room by itself, so one with a claim passes those without.
    pub(super) fn start_handshakes(&mut self, now: Nanos) {
        let (mut waiting, mut next_at) = (0, NEVER);
        while let Some(&(since, ref handshake)) = self.handshakes.get(waiting) {
            let is_source = self.map.plan.peers[self.host].role != Role::Player;
            let is_new = |from| !self.has_lately_answered(from, now);
            let claim = match *handshake {
                Handshake::Call(..) => Some(Claim::Dial),
                Handshake::Answer(from, _) => {
                    (is_source && is_new(from)).then_some(Claim::Newcomer)
                }
            };
            let wait = self.uplink.begin_handshake(claim, now);
            let give_up_at = since + HANDSHAKE_WAIT_MAX;
            if wait > 0 && now < give_up_at {
                (waiting, next_at) = (waiting + 1, next_at.min(give_up_at).min(now + wait));
                continue;
            }
            match self.handshakes.remove(waiting).map(|(_, handshake)| handshake) {
                Some(Handshake::Call(id, peer, route)) if wait == 0 => {
                    self.call(id, (None, peer), route, now)
                }
                Some(Handshake::Call(_, peer, _)) => self.inputs.push_back(Input::DialFailed(peer)),
                Some(Handshake::Answer(from, call)) if wait == 0 => self.answer(from, &call, now),
                Some(Handshake::Answer(from, call)) => self.forget_call(from, call.callers_link),
                None => {}
            }
        }
        if waiting > 0 {
            self.agenda.add(next_at, Due::StartHandshakes);
        }
    }

    pub(super) fn host_at_end_of(&self, route: Route, peer: &PeerId) -> Option<PeerIndex> {
        let host = self.map.host_of(peer).filter(|&host| host != self.host)?;
        let Route::Direct(address) = route else { return Some(host) };
        (address == Some(self.map.address(host)) && self.map.nat(host) == Nat::None).then_some(host)
    }

    /// Each of a process's many keys has a port of its own, so shunning one address stops none.
    pub(super) fn shuns(&self, host: PeerIndex, now: Nanos) -> bool {
        self.shunned.get(&self.map.address(host)).is_some_and(|&until| now < until)
            && !self.map.has_many_keys(host)
    }

    pub(super) fn new_link_id(&mut self) -> LinkId {
        self.last_link.0 += 1;
        self.last_link
    }

    /// The first dial to get through ends the rest.
    pub(super) fn end_other_dials(&mut self, peer: PeerId, now: Nanos) {
        self.dials.retain(|&(_, waiting, _)| waiting != peer);
        self.meetings.forget(peer);
        let calling =
            self.links.iter().filter(|(_, link)| link.peer == peer && link.state == State::Calling);
        for id in calling.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.forget(id);
            self.end_dial_turn(id, now);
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
        for id in Vec::from_iter(self.links.keys().copied()) {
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
        self.opening.forget(id);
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
