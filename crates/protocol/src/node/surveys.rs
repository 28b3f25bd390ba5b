//! A node's part in what the dashboard shows: surveys, and players' word that they have failed.

use patchswarm_trust::{Standing, Survey, Ticket};

use super::Node;
use crate::wire::{CloseReason, Failure, Message};
use crate::{Census, Fault, LinkId, Role, Surroundings};

impl Node {
    /// What the last survey found, at an origin that has had [`crate::Input::StartSurveys`].
    pub fn census(&self) -> Option<&Census> {
        self.surveys.census.as_ref()
    }

    /// The place in the list of seeders of the region that a player has found to be the nearest.
    pub fn region(&self) -> Option<usize> {
        self.mesh.region().filter(|_| self.cx.role == Role::Player)
    }

    /// At such an origin, what it knows besides.
    pub fn surroundings(&self) -> Option<Surroundings> {
        let is_heard = |&link: &LinkId| self.mesh.silence(&self.cx, link) < self.cx.interval * 2;
        let place = |link| self.cx.manifest.origin_index(&self.mesh.peer_of(link)?);
        self.surveys.asking.then(|| Surroundings {
            is_unreached: false,
            origins: self.routes.origins().into_iter().filter(is_heard).filter_map(place).collect(),
            failures: self.surveys.failures.counts(),
            withholds_yes: self
                .statements
                .word(&self.cx.reaches)
                .on(self.lead())
                .is_none_or(|it| it.speaks_for == 0),
        })
    }

    /// The link ends either way, so this costs us no more than a hello would.
    pub(super) fn on_strangers_failure(&mut self, link: LinkId, failure: &Failure) {
        let cx = &mut self.cx;
        if cx.role != Role::Origin
            || self.mesh.peer_of(link) != Some(failure.peer)
            || !failure.ticket.may_be_passed_on(&cx.manifest, &failure.peer)
        {
            return self.mesh.cut(cx, link, Fault::NoTicket);
        }
        self.surveys.failed(cx, cx.role, failure);
        for origin in self.routes.origins() {
            cx.send(origin, Message::Failed(Box::new(failure.clone())));
        }
        self.mesh.close(cx, link, CloseReason::Rewiring);
    }

    /// A player that says hello is trying again.
    pub(super) fn on_caller(&mut self, link: LinkId) {
        if self.surveys.asking
            && let Some(peer) = self.mesh.peer_of(link)
        {
            self.surveys.failures.remove(&peer);
        }
    }

    pub(super) fn on_survey(&mut self, link: LinkId, survey: Survey) {
        let origin = survey.origin;
        let picked = self.surveys.asked(&mut self.cx, &self.routes, link, survey);
        self.download.paid.pace.least_speed = self.surveys.least_speed(&self.cx);
        if let Some((traffic, ticket)) = picked.zip(self.mesh.own_ticket()) {
            let (ticket, standing) = (ticket.clone(), self.standing(ticket, traffic));
            self.surveys.answer(&mut self.cx, origin, ticket, standing);
        }
    }

    fn standing(&self, ticket: &Ticket, traffic: Standing) -> Standing {
        let (cx, at, wanted) = (&self.cx, self.progress(), self.surveys.wanted_bytes);
        let held = at.verified_bytes + at.checked_bytes + at.unchecked_bytes;
        Standing {
            // As its neighbours take it, so that a ticket that was made wrongly shows.
            seeder: cx.role == Role::Seeder && (ticket.is_for_seeder() || cx.manifest.terms().open),
            finished: self.saved || self.inventory.is_complete(),
            refused: at.refused,
            keyed: self.keyring.key_age(cx).is_some_and(|age| age < cx.interval * 2),
            payload: cx.payload,
            percent: (held * 100 / wanted.max(1)).min(100) as u8,
            kib_left: (wanted.saturating_sub(held) >> 10).try_into().unwrap_or(u32::MAX),
            stalled: traffic.stalled && !self.saved && self.is_downloading(),
            is_short: !self.saved && self.is_downloading() && self.download.paid.is_short,
            ..traffic
        }
    }
}
