//! When seals leave a node, and when an origin answers them and with what time.

use patchswarm_trust::PeerId;

use super::Node;
use crate::freshness::{Queue, StatedTime};
use crate::wire::Status;
use crate::{LinkId, Time};

impl Node {
    /// When the next batch goes up or is answered, unless it waits for the time servers.
    pub(super) fn seals_due_at(&self) -> Option<Time> {
        let due_at = self.seals.due_at(&self.cx, &self.keyring);
        due_at.filter(|_| !self.time_source.is_worth_waiting_for())
    }

    /// Brings up to date the time that an origin states.
    pub(super) fn mind_own_clock(&mut self) {
        if self.authority.is_some() {
            self.time_source.judge_own_clock(&mut self.cx);
        }
    }

    pub(super) fn advance_seals(&mut self) {
        self.mind_own_clock();
        if let Some(time) = self.time_source.conclude(&mut self.cx) {
            self.statements.set_better_time(self.time_source.better_time);
            self.answer_seals(Queue::Held, time);
            self.time_source.ask_origins(&mut self.cx, self.routes.origins());
        }
        let is_due = self.seals_due_at().is_some_and(|due| due <= self.cx.now);
        let Some(authority) = &self.authority else {
            if is_due {
                self.routes.favour(&mut self.cx, self.seals.hurried_children());
                self.promise_route();
                let said = self.said_distance.or(self.promised_distance);
                self.seals.send(&mut self.cx, &self.routes, said, &self.clock);
                self.timers.pages = self.cx.now;
            }
            return;
        };
        // Every seal that came before a disclosure is answered before it, with the time or without.
        let is_key_due = authority.disclose_at <= self.cx.now;
        let untimed = self.time_source.without_asking(&self.cx);
        if is_key_due {
            self.answer_seals(Queue::Held, untimed);
        }
        if is_key_due || is_due {
            self.answer_seals(Queue::Waiting, untimed);
        }
        let is_awaited = self.time_source.is_worth_waiting_for();
        if self.time_source.ask(&mut self.cx, self.seals.has_waiting()) && is_awaited {
            self.seals.hold();
        }
    }

    /// With our first seal, neighbours that have no route are told of the one that we are trying. Their seals
    /// then go up right behind ours. Otherwise each hop of a new route would cost a round trip to the origin.
    /// The next status withdraws the claim if no stamp has come.
    fn promise_route(&mut self) {
        let is_first = self.said_distance.is_none() && self.seals.has_sent_none();
        let Some(distance) = is_first.then(|| self.routes.claimed_distance(&self.cx)).flatten()
        else {
            return;
        };
        self.promised_distance = Some(distance);
        let status = Status { distance: Some(distance), ..self.status() };
        let routeless = self.mesh.neighbours().filter(|&it| !self.routes.claims_route(it));
        for link in Vec::from_iter(routeless) {
            self.send_status_on(link, status.clone());
        }
    }

    /// A newcomer's first seal does not wait for the origin's hello, which a full line may hold up.
    pub(super) fn seal_behind_hello(&mut self, link: LinkId, peer: PeerId) {
        let is_new = self.authority.is_none() && self.timers.first_stamp.is_none();
        let is_origin = self.cx.manifest.origin_index(&peer).is_some();
        if is_new && is_origin && self.mesh.peer_of(link).is_some() {
            self.seals.send_batch(&mut self.cx, vec![link]);
        }
    }

    /// A caller's hello may get it turned away, so the seal that it sent first cannot wait any longer.
    pub(super) fn answer_caller(&mut self, link: LinkId) {
        if self.seals.has_any_from(link) {
            self.mind_own_clock();
            self.answer_seals(Queue::Link(link), self.time_source.without_asking(&self.cx));
        }
    }

    fn answer_seals(&mut self, queue: Queue, time: StatedTime) {
        let Self { cx, routes, authority: Some(authority), .. } = self else { return };
        let word = (self.statements.word(&cx.reaches), self.evidence.logs.total());
        self.seals.answer(cx, routes, authority, queue, time, word);
        self.timers.pages = cx.now;
    }
}
