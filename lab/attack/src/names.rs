//! In a game's swarm, messages name an object by the receiver's slots. Tactics go by the catalogue's numbers.
//!
//! The attacker keeps its own account of each link's slots, since it outlasts the honest node on some links.

use std::collections::BTreeMap;

use patchswarm_protocol::wire::{Listed, Message};
use patchswarm_protocol::{LinkId, Node};
use patchswarm_trust::{Manifest, Numbering, ReleaseTag};

#[derive(Default)]
pub(crate) struct Names {
    /// The releases that each neighbour has ever listed, the latest last.
    theirs: BTreeMap<LinkId, Vec<Listed>>,
}

impl Names {
    /// Turns a message from a neighbour into numbers.
    pub(crate) fn heard(&mut self, node: &Node, id: LinkId, message: &mut Message) {
        let listed = match message {
            Message::Hello(hello) => &hello.releases[..],
            Message::Releases { releases, .. } => releases,
            _ => &[],
        };
        for release in listed {
            let known = self.theirs.entry(id).or_default();
            known.retain(|it| it.tag != release.tag);
            known.push(release.clone());
        }
        rename(node, message, |name| node.number_of(name));
    }

    /// Turns it back, for the honest node.
    pub(crate) fn for_the_node(node: &Node, message: &mut Message) {
        let own = node.catalogue().numberings();
        rename(node, message, |number| own.iter().find_map(|it| it.name(it.slot(), number)));
    }

    /// Turns what the honest node has to say into numbers.
    pub(crate) fn said(&self, node: &Node, id: LinkId, message: &mut Message) {
        rename(node, message, |name| {
            let (slot, generation) = Numbering::parts_of(name);
            self.common(node, id).find(|it| it.0 == slot)?.1.number(generation)
        });
    }

    /// Names every object that the neighbour has listed a release for, whether or not it trades that.
    pub(crate) fn leaving(&self, node: &Node, id: LinkId, message: &mut Message) {
        rename(node, message, |number| {
            self.common(node, id).find_map(|(slot, it)| it.name(slot, number))
        });
    }

    pub(crate) fn forget(&mut self, id: LinkId) {
        self.theirs.remove(&id);
    }

    fn common<'a>(
        &'a self,
        node: &'a Node,
        id: LinkId,
    ) -> impl Iterator<Item = (u16, &'a Numbering)> {
        self.theirs.get(&id).into_iter().flatten().filter_map(|listed| {
            let own =
                node.catalogue().numberings().iter().find(|it| it.release().tag() == listed.tag);
            Some((listed.slot, &**own?))
        })
    }
}

/// What has no translation stays as it is, so that nonsense gets through as nonsense.
fn rename(node: &Node, message: &mut Message, translate: impl Fn(u32) -> Option<u32>) {
    if node.manifest().has_game_swarm() {
        message.rename(|it| translate(it).or(Some(it)));
    }
}

/// What a peer lists in its hello that holds these releases, each with its slot.
pub(crate) fn listing(
    manifest: &Manifest,
    slots: impl Iterator<Item = (ReleaseTag, u16)>,
) -> Vec<Listed> {
    let listed = |(tag, slot)| Listed { tag, slot, is_traded: true, ticket: None };
    slots.filter(|_| manifest.has_game_swarm()).map(listed).collect()
}
