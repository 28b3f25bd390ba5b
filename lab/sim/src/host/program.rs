//! What a process runs: the honest node, or an attacker.

use patchswarm_attack::{Abuse, Attacker, Sybil};
use patchswarm_protocol::{Input, LinkId, Machine, Node, Now, Output, Time};
use patchswarm_trust::PeerId;

use super::Deeds;
use crate::net::Net;

pub(super) enum Program {
    Honest(Box<Node>),
    Hostile(Box<Attacker>),
    Sybil(Box<Sybil>),
}

impl Program {
    pub(super) fn handle(&mut self, now: Now, input: Input, net: &Net) {
        match self {
            Self::Honest(node) => node.handle(now, input),
            Self::Hostile(attacker) => attacker.handle(now, input),
            Self::Sybil(sybil) => {
                let link = if let Input::Linked { link, .. } = input { link } else { LinkId(0) };
                sybil.handle(now, net.own_key(link), input)
            }
        }
    }

    /// See [`Machine::handle_among_others`].
    pub(super) fn handle_among_others(&mut self, now: Now, input: Input, net: &Net) {
        match self {
            Self::Honest(node) => node.handle_among_others(now, input),
            _ => self.handle(now, input, net),
        }
    }

    /// The next output. A program with many keys also says under which of them.
    pub(super) fn poll(&mut self) -> Option<(Option<PeerId>, Output)> {
        match self {
            Self::Honest(node) => Some((None, node.poll()?)),
            Self::Hostile(attacker) => Some((None, attacker.poll()?)),
            Self::Sybil(sybil) => sybil.poll().map(|(own, output)| (Some(own), output)),
        }
    }

    pub(super) fn wake_at(&self) -> Time {
        match self {
            Self::Honest(node) => node.wake_at(),
            Self::Hostile(attacker) => attacker.wake_at(),
            Self::Sybil(sybil) => sybil.wake_at(),
        }
    }

    pub(super) fn node(&self) -> Option<&Node> {
        match self {
            Self::Honest(node) => Some(node),
            Self::Hostile(attacker) => Some(attacker.node()),
            Self::Sybil(_) => None,
        }
    }

    pub(super) fn poll_abuse(&mut self) -> Option<(LinkId, Abuse)> {
        let Self::Hostile(attacker) = self else { return None };
        attacker.poll_abuse()
    }

    pub(super) fn wants_new_identity(&self) -> bool {
        matches!(self, Self::Hostile(attacker) if attacker.wants_new_identity())
    }

    pub(super) fn deeds(&self, net: &Net) -> Option<Deeds> {
        match self {
            Self::Honest(_) => None,
            Self::Hostile(attacker) => Some(attacker.deeds()),
            Self::Sybil(sybil) => {
                let strays = Some(net.stray_calls()).filter(|&calls| calls > 0);
                let strays =
                    strays.map(|it| ("reflect: dials that the third party got".into(), it));
                Some(sybil.deeds().into_iter().chain(strays).collect())
            }
        }
    }
}
