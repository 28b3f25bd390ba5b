//! The order in which an origin that is behind takes its inputs.
//!
//! Just after a key, requests for pages and any proofs come faster than the loop takes them. They
//! can wait a second. A stamp that is late costs everyone below that link a whole interval, and a
//! late suspect or log breaks the deadline for an expulsion, so those never wait. For the rest
//! the links take turns: a newcomer's greeting waits for one input of each, however much they sent.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, LinkId};

/// A full launch's proofs, and several seconds of its requests. Beyond this the network is not read, and seals
/// wait with the rest.
const BYTES_MAX: usize = 64 << 20;

/// What an input costs besides its frame, so that empty ones are not free.
const INPUT_BYTES: usize = 256;

/// An origin's inputs that wait their turn. Public so that the simulator keeps the same order.
#[derive(Default)]
pub struct Backlog {
    /// Oldest first, each with its cost. Inputs that are about no link share a queue.
    waiting: BTreeMap<Option<LinkId>, VecDeque<(Input, usize)>>,
    /// The keys of `waiting`, in the order of their turns.
    turns: VecDeque<Option<LinkId>>,
    bytes: usize,
    /// For each link, how many of its opening and its hello are waiting. A message that overtook either would be ignored.
    greeting: BTreeMap<LinkId, usize>,
}

impl Backlog {
    pub(super) fn has_room(&self) -> bool {
        self.bytes < BYTES_MAX
    }

    /// Hands back an input that should not wait.
    pub fn push(&mut self, input: Input, frame_len: usize) -> Option<Input> {
        match input {
            Input::Message(
                link,
                Message::Seal(_)
                | Message::Hurry
                | Message::Suspect(_)
                | Message::Inquiry { .. }
                | Message::Excerpt(_)
                | Message::Audit { .. }
                | Message::Review { .. }
                | Message::LogLengths(_)
                | Message::LogPages(_)
                | Message::GetLog(..)
                | Message::Log(_),
            ) if !self.greeting.contains_key(&link) => {
                return Some(input);
            }
            Input::Linked { link, .. } | Input::Message(link, Message::Hello(_)) => {
                *self.greeting.entry(link).or_default() += 1
            }
            _ => {}
        }
        let link = link_of(&input);
        let queue = self.waiting.entry(link).or_insert_with(|| {
            self.turns.push_back(link);
            VecDeque::new()
        });
        queue.push_back((input, INPUT_BYTES + frame_len));
        self.bytes += INPUT_BYTES + frame_len;
        None
    }

    /// The input whose turn it is.
    pub fn pop(&mut self) -> Option<Input> {
        let link = self.turns.pop_front()?;
        let queue = self.waiting.get_mut(&link)?;
        let (input, bytes) = queue.pop_front()?;
        if queue.is_empty() {
            self.waiting.remove(&link);
        } else {
            self.turns.push_back(link);
        }
        self.bytes -= bytes;
        if let Input::Linked { link, .. } | Input::Message(link, Message::Hello(_)) = &input
            && let Some(count @ 2..) = self.greeting.remove(link)
        {
            self.greeting.insert(*link, count - 1);
        }
        Some(input)
    }
}

fn link_of(input: &Input) -> Option<LinkId> {
    match *input {
        Input::Linked { link, .. }
        | Input::Message(link, _)
        | Input::Garbage(link)
        | Input::BlockLeft(link)
        | Input::Recalled(link, _)
        | Input::RoundTrip(link, _)
        | Input::ShorterTrip(link, _)
        | Input::Closed(link)
        | Input::Local(link)
        | Input::Relayed(link, _) => Some(link),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_protocol::wire::Hello;
    use patchswarm_trust::Digest;

    use super::*;

    #[test]
    fn a_seal_overtakes_all_but_its_own_hello() {
        let seal = |link| Input::Message(LinkId(link), Message::Seal(Digest([0; 32])));
        let hello = Message::Hello(Hello {
            ticket: None,
            seeder: false,
            isolated: false,
            ..Hello::default()
        });
        let mut backlog = Backlog::default();
        assert!(backlog.push(Input::Message(LinkId(1), hello), 0).is_none());
        assert!(backlog.push(seal(1), BYTES_MAX).is_none() && !backlog.has_room());
        assert!(backlog.push(seal(2), 0).is_some());

        assert!(matches!(backlog.pop(), Some(Input::Message(_, Message::Hello(_)))));
        assert!(backlog.push(seal(1), 0).is_some());
        assert!(backlog.pop().is_some() && backlog.has_room());
    }

    #[test]
    fn a_strangers_seal_does_not_overtake_its_link() {
        let (mut backlog, link) = (Backlog::default(), LinkId(1));
        let peer = patchswarm_trust::PeerId([1; 32]);
        backlog.push(Input::Linked { link, peer, seen_at: None, dialled: false }, 0);
        let seal = || Input::Message(link, Message::Seal(Digest([0; 32])));
        assert!(backlog.push(seal(), 0).is_none());
        assert!(matches!(backlog.pop(), Some(Input::Linked { .. })));
        assert!(backlog.push(seal(), 0).is_some());
    }

    #[test]
    fn a_flood_holds_up_only_its_own_link() {
        let mut backlog = Backlog::default();
        for (link, from) in [(1, 0), (1, 1), (1, 2), (2, 3), (2, 4)] {
            backlog.push(Input::Message(LinkId(link), Message::ExpectedWait(from)), 0);
        }
        let order = std::iter::from_fn(|| match backlog.pop()? {
            Input::Message(_, Message::ExpectedWait(from)) => Some(from),
            _ => None,
        });
        assert_eq!(order.collect::<Vec<_>>(), [0, 3, 1, 4, 2]);
    }
}
