//! What the pacer needs in place of tasks and their channels: two plain queues.
#![allow(clippy::arc_with_non_send_sync, reason = "the borrowed pacer asks for an `Arc`")]

pub(crate) mod bell {
    use std::cell::RefCell;

    use patchswarm_pacing::Lane;

    /// The link, lane and length of each frame that the node has been given.
    #[derive(Default)]
    pub(crate) struct Bell(pub(super) RefCell<Vec<(u64, Lane, usize)>>);

    impl Bell {
        /// Every wake-up ends in a pump, so nobody has to be woken.
        pub(crate) fn ring(&self) {}

        pub(crate) fn take_receipts(&self) -> Vec<(u64, Lane, usize)> {
            self.0.take()
        }
    }
}

pub(crate) mod event {
    use std::cell::RefCell;
    use std::collections::VecDeque;
    use std::rc::Rc;

    use bytes::Bytes;
    pub(crate) use patchswarm_net::Event;
    use patchswarm_pacing::Lane;

    use super::bell::Bell;

    #[derive(Clone, Default)]
    pub(crate) struct Reporter(Rc<RefCell<VecDeque<Event>>>);

    impl Reporter {
        pub(crate) fn report(&self, event: Event) {
            self.0.borrow_mut().push_back(event);
        }

        /// The node takes every frame before the next pump, so the receipt can be written at once.
        pub(crate) fn report_frame(&self, link: u64, lane: Lane, bytes: Bytes, bell: &Bell) {
            bell.0.borrow_mut().push((link, lane, bytes.len()));
            self.report(Event::Frame { link, lane, bytes });
        }

        pub(crate) fn is_waiting(&self) -> bool {
            !self.0.borrow().is_empty()
        }

        pub(crate) fn next(&self) -> Option<Event> {
            self.0.borrow_mut().pop_front()
        }
    }
}
