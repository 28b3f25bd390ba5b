//! What a peer has received, by kind of message. It shows what a launch's overhead is made of.

use std::collections::{BTreeMap, HashMap};
use std::mem::{Discriminant, discriminant};

use patchswarm_checker::report::Received;
use patchswarm_protocol::wire::Message;

#[derive(Default)]
pub(crate) struct Traffic(HashMap<Discriminant<Message>, (String, Received)>);

impl Traffic {
    pub(super) fn count(&mut self, message: &Message, bytes: usize) {
        let name = || format!("{message:?}").chars().take_while(|it| it.is_alphabetic()).collect();
        let (_, received) =
            self.0.entry(discriminant(message)).or_insert_with(|| (name(), Received::default()));
        received.messages += 1;
        received.bytes += bytes as u64;
    }

    pub(crate) fn sum<'a>(peers: impl Iterator<Item = &'a Self>) -> BTreeMap<String, Received> {
        let mut sums = BTreeMap::<_, Received>::new();
        for (name, received) in peers.flat_map(|peer| peer.0.values()) {
            let sum = sums.entry(name.clone()).or_default();
            sum.messages += received.messages;
            sum.bytes += received.bytes;
        }
        sums
    }
}
