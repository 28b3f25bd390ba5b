//! Between the node and its [`Statements`](crate::statements::Statements), which see every input first.

use patchswarm_trust::{Digest, NoncePath};

use super::Node;

use crate::wire::{Message, StampReply};
use crate::{LinkId, Stored};

impl Node {
    /// Whether the node has stopped for good since all that it holds is withdrawn, and does nothing but tell others.
    pub fn is_withdrawn(&self) -> bool {
        self.statements.has_stopped()
    }

    pub(super) fn obey_statements(&mut self) {
        if self.statements.take_wish_for_a_stamp() {
            self.seals.hurry();
        }
        self.statements.settle();
        self.cx.outputs.extend(std::iter::from_fn(|| self.statements.poll()));
        if self.statements.take_change() {
            self.releases_changed((Stored::Unknown, &[]));
        }
    }

    /// Whoever wants only a confirmation needs no ticket and no place. An origin answers at once, unless it
    /// has time servers to ask first.
    pub(super) fn on_strangers_seal(&mut self, link: LinkId, seal: Digest) {
        if !self.statements.lead().lets_stranger_ask(link) {
            return;
        }
        self.mind_own_clock();
        let authority =
            self.authority.as_ref().filter(|_| !self.time_source.is_worth_waiting_for());
        let Some(authority) = authority else { return self.seals.forward(link, seal) };
        let time = self.time_source.without_asking(&self.cx);
        let stamp = authority.stamp(
            &self.cx,
            seal,
            time,
            (self.statements.word(&self.cx.reaches), self.evidence.logs.total()),
        );
        let reply = StampReply { seal, path: NoncePath::default(), stamp };
        self.cx.send(link, Message::Stamp(Box::new(reply)));
    }
}
