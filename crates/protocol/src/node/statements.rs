//! Between the node and its [`Statements`](crate::statements::Statements), which see every input first.

use std::sync::Arc;

use patchswarm_trust::{Digest, NoncePath};

use super::Node;
use crate::statements::Order;
use crate::wire::{Message, StampReply};
use crate::{LinkId, Output};

impl Node {
    /// Whether the node holds a withdrawal, and so does nothing but tell others of it.
    pub fn is_withdrawn(&self) -> bool {
        self.statements.is_withdrawn()
    }

    pub(super) fn obey_statements(&mut self) {
        if self.statements.take_wish_for_a_stamp() {
            self.seals.hurry();
        }
        while let Some(output) = self.statements.poll() {
            if let Output::Statements(Order::Changed(manifest)) = &output {
                let manifest = &manifest.with_seeders_of(&self.cx.manifest);
                let former = std::mem::replace(&mut self.cx.manifest, Arc::new(manifest.clone()));
                self.billing.ledger_changed(&self.cx, &former);
                self.mesh.ledger_changed(&mut self.cx);
            }
            self.cx.outputs.push_back(output);
        }
    }

    /// Whoever wants only a confirmation needs no ticket and no place. An origin answers at once, unless it
    /// has time servers to ask first.
    pub(super) fn on_strangers_seal(&mut self, link: LinkId, seal: Digest) {
        if !self.statements.lets_stranger_ask(link) {
            return;
        }
        let authority =
            self.authority.as_ref().filter(|_| !self.time_source.is_worth_waiting_for());
        let Some(authority) = authority else { return self.seals.forward(link, seal) };
        let time = self.time_source.without_asking(&self.cx);
        let stamp = authority.stamp(
            &self.cx,
            seal,
            time,
            (self.statements.word(), self.evidence.logs.total()),
        );
        let reply = StampReply { seal, path: NoncePath::default(), stamp };
        self.cx.send(link, Message::Stamp(Box::new(reply)));
    }
}
