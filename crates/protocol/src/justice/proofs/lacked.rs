//! The listed culprits whose proofs a player may lack, and when it may next ask for each.

use std::collections::VecDeque;

use patchswarm_trust::PeerId;

use crate::Time;
use crate::context::Context;

/// Stands before the two halves of a number that is no less than itself.
const LONG: u16 = u16::MAX;

/// A queue that takes little more than two bytes for a culprit, since they come in batches.
#[derive(Default)]
pub(super) struct Lacked {
    /// As the register has them, each as [`digits`] gives it.
    numbers: VecDeque<u16>,
    len: usize,
    /// In the same order: when so many in a row are due.
    batches: VecDeque<(Time, usize)>,
}

impl Lacked {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// It is due at once.
    pub(super) fn push_front(&mut self, cx: &Context, name: PeerId) {
        self.make_room();
        digits(cx.register.number(name)).rev().for_each(|it| self.numbers.push_front(it));
        self.len += 1;
        match self.batches.front_mut() {
            Some((due, count)) if *due == cx.now => *count += 1,
            _ => self.batches.push_front((cx.now, 1)),
        }
    }

    pub(super) fn push_back(&mut self, cx: &Context, name: PeerId, due_at: Time) {
        self.make_room();
        self.numbers.extend(digits(cx.register.number(name)));
        self.len += 1;
        match self.batches.back_mut() {
            Some((due, count)) if *due == due_at => *count += 1,
            _ => self.batches.push_back((due_at, 1)),
        }
    }

    /// A queue that doubled would be a third empty on average.
    fn make_room(&mut self) {
        if self.numbers.len() == self.numbers.capacity() {
            self.numbers.reserve_exact(self.numbers.len() / 8 + 8);
        }
        if self.batches.len() == self.batches.capacity() {
            self.batches.reserve_exact(self.batches.len() / 8 + 1);
        }
    }

    /// The first, if it is due.
    pub(super) fn pop_due(&mut self, cx: &Context) -> Option<PeerId> {
        let (_, count) = self.batches.front_mut().filter(|(due, _)| *due <= cx.now)?;
        *count -= 1;
        if *count == 0 {
            self.batches.pop_front();
        }
        self.len -= 1;
        take_number(&mut self.numbers).map(|number| cx.register.name(number))
    }
}

fn digits(number: u32) -> impl DoubleEndedIterator<Item = u16> {
    let skipped = if number < LONG.into() { 2 } else { 0 };
    [LONG, (number >> 16) as u16, number as u16].into_iter().skip(skipped)
}

fn take_number(digits: &mut VecDeque<u16>) -> Option<u32> {
    let mut next = || digits.pop_front().map(u32::from);
    let first = next()?;
    Some(if first < LONG.into() { first } else { next()? << 16 | next()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_on_both_sides_of_two_bytes_come_back() {
        let numbers = [0, 65_534, 65_535, 65_536, 7, u32::MAX];
        let mut queue: VecDeque<_> = numbers.into_iter().flat_map(digits).collect();
        assert_eq!(queue.len(), 12);
        assert!(std::iter::from_fn(|| take_number(&mut queue)).eq(numbers));
    }
}
