//! Packets on their way to one host. Any thread may post them, and they come out in a fixed order.

use std::sync::{Mutex, MutexGuard};

use patchswarm_scenario::PeerIndex;

use crate::time::{NEVER, Nanos};

/// The end of the slice in which something was posted, and the host that posted it.
pub(crate) type Postmark = (Nanos, PeerIndex);

pub(crate) struct Inbox<T>(Mutex<Waiting<T>>);

struct Waiting<T> {
    /// Each with its time of arrival. Those of an earlier slice come first.
    items: Vec<(Postmark, Nanos, T)>,
    next_at: Nanos,
}

impl<T> Inbox<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(Waiting { items: Vec::new(), next_at: NEVER }))
    }

    pub(crate) fn post(&self, postmark: Postmark, arrives: Nanos, item: T) {
        let mut waiting = self.waiting();
        waiting.next_at = waiting.next_at.min(arrives);
        waiting.items.push((postmark, arrives, item));
    }

    /// The earliest arrival.
    pub(crate) fn next_at(&mut self) -> Nanos {
        self.0.get_mut().expect("a panic ends the simulation").next_at
    }

    /// Hands out all that was posted before this slice: by slice, then by sender, then as it was sent.
    pub(crate) fn collect(
        &self,
        slice_end: Nanos,
        take: impl FnOnce(&mut dyn Iterator<Item = (Nanos, T)>),
    ) {
        let Waiting { items, next_at } = &mut *self.waiting();
        let earlier = items.partition_point(|((slice, _), ..)| *slice < slice_end);
        if earlier == 0 {
            return;
        }
        items[..earlier].sort_by_key(|(postmark, ..)| *postmark);
        take(&mut items.drain(..earlier).map(|(_, arrives, item)| (arrives, item)));
        items.shrink_to(2 * earlier);
        *next_at = items.iter().map(|&(_, arrives, _)| arrives).min().unwrap_or(NEVER);
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting<T>> {
        self.0.lock().expect("a panic ends the simulation")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_does_not_depend_on_which_sender_ran_first() {
        let (mut inbox, mut got) = (Inbox::new(), String::new());
        let posts = [((1, 9), 'c'), ((1, 2), 'a'), ((1, 2), 'b'), ((2, 0), 'd'), ((3, 0), 'e')];
        for (arrives, (postmark, item)) in (10..).zip(posts) {
            inbox.post(postmark, arrives, item);
        }
        assert_eq!(inbox.next_at(), 10);
        inbox.collect(3, |items| got.extend(items.map(|it| it.1)));
        assert_eq!((got.as_str(), inbox.next_at()), ("abcd", 14));
    }
}
