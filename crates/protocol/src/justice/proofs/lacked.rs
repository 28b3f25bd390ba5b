//! The listed culprits whose proofs a player may lack, and when it may next ask for each.

use std::collections::VecDeque;

use patchswarm_trust::CulpritId;

use crate::Time;
use crate::context::Context;

/// A queue that takes little more than four bytes for a culprit, since they come in batches.
#[derive(Default)]
pub(super) struct Lacked {
    /// As the register has them.
    numbers: VecDeque<u32>,
    /// In the same order: when so many in a row are due.
    batches: VecDeque<(Time, usize)>,
}

impl Lacked {
    pub(super) fn len(&self) -> usize {
        self.numbers.len()
    }

    /// It is due at once.
    pub(super) fn push_front(&mut self, cx: &Context, name: CulpritId) {
        self.numbers.push_front(cx.register.number(name));
        match self.batches.front_mut() {
            Some((due, count)) if *due == cx.now => *count += 1,
            _ => self.batches.push_front((cx.now, 1)),
        }
    }

    pub(super) fn push_back(&mut self, cx: &Context, name: CulpritId, due_at: Time) {
        self.numbers.push_back(cx.register.number(name));
        match self.batches.back_mut() {
            Some((due, count)) if *due == due_at => *count += 1,
            _ => self.batches.push_back((due_at, 1)),
        }
    }

    /// The first, if it is due.
    pub(super) fn pop_due(&mut self, cx: &Context) -> Option<CulpritId> {
        let (_, count) = self.batches.front_mut().filter(|(due, _)| *due <= cx.now)?;
        *count -= 1;
        if *count == 0 {
            self.batches.pop_front();
        }
        self.numbers.pop_front().map(|number| cx.register.name(number))
    }
}
