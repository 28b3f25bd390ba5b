//! How a question ends once everyone in reach has had its say. Only this file makes a [`Cleared`].

use std::time::Duration;

use patchswarm_trust::Ledger;

use super::Hearing;
use crate::statements::{Act, Cleared, Meaning, Order, Place, Statements, Why};
use crate::{Event, Output};

/// The user is told of no wait that is shorter, such as for an origin that has just started.
const UNTOLD_MAX: Duration = Duration::from_secs(3);

/// For so long after its last neighbour spoke, a player is not alone. One that has all that it needs
/// may well have hung up.
const COMPANY_LASTS: Duration = Duration::from_secs(60);

impl Statements {
    /// Nobody has shown a withdrawal. Says whether that ends the question.
    pub(super) fn judge(&mut self, hearing: &mut Hearing, act: Act) -> bool {
        // Its stops were taken when it came. This takes its side of a fork.
        if let Some(stored) = self.stored_ledger(hearing).cloned() {
            self.take_confirmed(&stored);
        }
        let meanings = self.places.meanings(&self.cx, hearing.began_at);
        let damaged = meanings.iter().find(|(_, it)| it.is_damaged()).map(|(place, _)| place);
        let forbidden = self.cx.ledger_forbids(self.says.latest_wall_ms(&self.cx));
        let is_behind = self.is_behind(hearing.since);
        let needs_confirmation = match act {
            Act::Save => false,
            _ if forbidden.is_some() => true,
            _ if self.goes_on_unconfirmed => false,
            Act::Commit => true,
            Act::Keep => is_behind,
        };
        let lack = forbidden
            .or(is_behind.then_some(Why::StaleChannel))
            .or_else(|| self.lack_of_confirmation(hearing, &meanings));
        let (is_alone, cx) = (self.is_alone(), &mut self.cx);
        match (lack, damaged) {
            (Some(why), _) if needs_confirmation => {
                hearing.again_at.get_or_insert(cx.now + hearing.pause);
                if cx.now - hearing.asked_at >= UNTOLD_MAX && hearing.told.replace(why) != Some(why)
                {
                    cx.order(Order::Unconfirmed(why));
                }
                return false;
            }
            // It is not signed, so it stops nobody who has a path to other peers.
            (Some(_), Some(place)) if is_alone => cx.order(Order::Halt(place.clone())),
            _ => {
                let is_confirmed = lack.is_none();
                cx.outputs.push_back(Output::Event(Event::Cleared { act, is_confirmed }));
                let (says, since) = (&self.says, hearing.since);
                cx.order(Order::Cleared(Cleared {
                    manifest: Some(cx.manifest.clone()),
                    why: lack,
                    has_an_origin_answered: says.has_any_answered(since),
                    is_replaced: says.replaced >= Some(since),
                    wall_ms: cx.wall_ms,
                }));
            }
        }
        true
    }

    /// Any origin's answer goes before what the places say.
    fn lack_of_confirmation(
        &self,
        hearing: &Hearing,
        meanings: &[(Place, Meaning)],
    ) -> Option<Why> {
        let (says, since) = (&self.says, hearing.since);
        let stored = self.stored_ledger(hearing).map(Ledger::mark);
        match () {
            () if says.has_confirmed(&self.cx, since) => None,
            () if says.confirmed_marks(&self.cx, since).next().is_some() => Some(Why::StaleChannel),
            () if says.unsure >= Some(since) => Some(Why::OriginUnsure),
            () if says.not_served >= Some(since) => Some(Why::NotServed),
            () if meanings.iter().any(|(_, it)| it.is_damaged()) => Some(Why::Damaged),
            () if stored.is_some() => (stored != self.cx.mark()).then_some(Why::StaleChannel),
            () => Some(Why::NoAnswer),
        }
    }

    /// What the store has given to a read that began after the question, if no origin has answered.
    fn stored_ledger(&self, hearing: &Hearing) -> Option<&Ledger> {
        let stored = self.places.stored_ledger(&self.cx, hearing.began_at);
        stored.filter(|_| !self.says.has_any_decided(hearing.since))
    }

    fn is_alone(&self) -> bool {
        self.links.heard_at.is_none_or(|at| {
            self.cx.now - at > COMPANY_LASTS
                || (self.links.is_empty() && self.places.used_at > Some(at))
        })
    }
}
