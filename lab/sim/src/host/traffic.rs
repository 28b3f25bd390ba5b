//! What a peer has received, by kind of message. It shows what a launch's overhead is made of.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};

use foldhash::HashMap;
use patchswarm_checker::report::{OriginTraffic, Received};
use patchswarm_protocol::wire::Message;

#[derive(Default)]
pub(crate) struct Traffic {
    kinds: HashMap<Discriminant<Message>, (String, Received)>,
    /// An origin's own, and the calls that an origin has put through to this peer.
    pub(super) origin: OriginTraffic,
    /// What web mirrors sent it, whether or not that made a generation.
    pub(crate) mirror_bytes: u64,
}

impl Traffic {
    pub(super) fn count(&mut self, message: &Message, bytes: usize) {
        let name = || format!("{message:?}").chars().take_while(|it| it.is_alphabetic()).collect();
        let (_, received) = self
            .kinds
            .entry(discriminant(message))
            .or_insert_with(|| (name(), Received::default()));
        received.messages += 1;
        received.bytes += bytes as u64;
    }

    pub(crate) fn of_origins<'a>(peers: impl Iterator<Item = &'a Self>) -> OriginTraffic {
        peers.fold(OriginTraffic::default(), |sum, Self { origin, .. }| OriginTraffic {
            handshakes: sum.handshakes + origin.handshakes,
            sent_bytes: sum.sent_bytes + origin.sent_bytes,
            received_bytes: sum.received_bytes + origin.received_bytes,
            nat_calls: sum.nat_calls + origin.nat_calls,
        })
    }

    pub(crate) fn sum<'a>(peers: impl Iterator<Item = &'a Self>) -> BTreeMap<String, Received> {
        let mut sums = BTreeMap::<_, Received>::new();
        for (name, received) in peers.flat_map(|peer| peer.kinds.values()) {
            let sum = sums.entry(name.clone()).or_default();
            sum.messages += received.messages;
            sum.bytes += received.bytes;
        }
        sums
    }
}
