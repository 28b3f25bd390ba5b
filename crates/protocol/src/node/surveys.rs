//! A node's part in a survey.

use patchswarm_trust::{Standing, Survey, Ticket};

use super::Node;
use crate::{Census, LinkId, Role};

impl Node {
    /// What the last survey found, at an origin that has had [`crate::Input::StartSurveys`].
    pub fn census(&self) -> Option<&Census> {
        self.surveys.census.as_ref()
    }

    pub(super) fn on_survey(&mut self, link: LinkId, survey: Survey) {
        let origin = survey.origin;
        let picked = self.surveys.asked(&mut self.cx, &self.routes, link, survey);
        if let Some((bytes_per_s, ticket)) = picked.zip(self.mesh.own_ticket()) {
            let (ticket, standing) = (ticket.clone(), self.standing(ticket, bytes_per_s));
            self.surveys.answer(&mut self.cx, origin, ticket, standing);
        }
    }

    fn standing(&self, ticket: &Ticket, bytes_per_s: u32) -> Standing {
        let (cx, at, layout) = (&self.cx, self.progress(), self.cx.manifest.layout());
        let held = at.verified_bytes + at.checked_bytes + at.unchecked_bytes;
        Standing {
            // As its neighbours take it, so that a ticket that was made wrongly shows.
            seeder: cx.role == Role::Seeder && (ticket.is_for_seeder() || cx.manifest.terms().open),
            finished: self.saved || self.inventory.is_complete(),
            refused: at.refused,
            keyed: self.keyring.key_age(cx).is_some_and(|age| age < cx.interval * 2),
            payload: cx.payload,
            percent: (held * 100 / layout.offset(cx.wanted).min(layout.size()).max(1)).min(100)
                as u8,
            bytes_per_s,
        }
    }
}
