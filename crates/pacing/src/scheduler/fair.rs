//! Weighted fair queueing of Bulk frames, under each receiver's cap.
//!
//! Virtual time runs as frames are sent, and a frame costs its link `1 / share` of it. The link
//! whose frame would end first goes next, and sends that frame whole: a block is of no use until its
//! last byte has come, and packets that arrive together share an acknowledgement.

use super::Sent;
use crate::flat_set::FlatSet;
use crate::{Cap, FlatMap};

/// Steps of virtual time in a frame at the usual share.
pub(super) const FRAME: f64 = 65_536.0;
/// A link that had nothing to send may catch up this many usual frames, or one of its own. A far
/// receiver's next requests are often still on their way when its turn comes.
const CATCH_UP: u64 = 4 * FRAME as u64;
/// A capped link may make up for a wake-up that came this many seconds late.
const LATENESS: f64 = 0.012;

#[derive(Debug, Default)]
pub(super) struct FairQueue {
    links: FlatMap<u64, Link>,
    /// Those with something to send, by the virtual time at which their frames end.
    waiting: FlatSet<(u64, u64)>,
    /// Those that their caps hold back meanwhile, by [`Link::rests_until`]. A seeder may have
    /// thousands, so they stay out of the search for the next turn.
    resting: FlatSet<(u64, u64)>,
    virtual_now: u64,
    /// Seconds to add to [`LATENESS`].
    pub(super) overtime: f64,
}

#[derive(Debug)]
struct Link {
    /// The virtual time at which its next frame starts, and that the frame takes.
    start: u64,
    cost: u64,
    /// Part of that frame has left, so the rest goes before any new one.
    has_begun: bool,
    is_repairing: bool,
    /// It is among the waiting, or the resting.
    is_in_order: bool,
    cap: Option<Cap>,
    /// When what it has sent would have left, at its cap.
    paid_until: f64,
    /// It has used up a burst, and waits until it has earned the next. See [`sortable`].
    rests_until: Option<u64>,
}

impl Link {
    /// A new link starts at the present, so calling again is no way to the front.
    fn new(start: u64) -> Self {
        Self {
            start,
            cost: FRAME as u64,
            has_begun: false,
            is_repairing: false,
            is_in_order: false,
            cap: None,
            paid_until: f64::MIN,
            rests_until: None,
        }
    }

    /// Its place in the order.
    fn end(&self) -> u64 {
        if self.has_begun || self.is_repairing { 0 } else { self.start + self.cost }
    }
}

impl FairQueue {
    pub(super) fn wake(&mut self, id: u64) {
        let now = self.virtual_now;
        let (link, _) = self.take(id);
        link.start = link.start.max(now.saturating_sub(CATCH_UP.max(link.cost)));
        link.is_in_order = true;
        match (link.rests_until, link.end()) {
            (Some(until), _) => self.resting.insert((until, id)),
            (None, end) => self.waiting.insert((end, id)),
        };
    }

    pub(super) fn sleep(&mut self, id: u64) {
        self.take(id);
    }

    pub(super) fn remove(&mut self, id: u64) {
        self.take(id);
        self.links.remove(&id);
    }

    /// The link keeps its place in the order, by the `other`'s virtual time.
    pub(super) fn copy_terms(&self, id: u64, other: &mut Self) {
        if let Some(link) = self.links.get(&id) {
            let start = (link.start + other.virtual_now).saturating_sub(self.virtual_now);
            other
                .links
                .insert(id, Link { start, is_repairing: false, is_in_order: false, ..*link });
        }
    }

    pub(super) fn virtual_now(&self) -> u64 {
        self.virtual_now
    }

    /// Virtual time has run on, by another queue's frames.
    pub(super) fn pass(&mut self, time: u64) {
        self.virtual_now += time;
    }

    /// When the frame that is next ends. One that has begun, or a repair, is due now at the latest.
    pub(super) fn next_end(&self) -> Option<u64> {
        let &(end, id) = self.waiting.first()?;
        let own_end = || self.links.get(&id).map_or(0, |it| it.start + it.cost);
        Some(if end > 0 { end } else { own_end().min(self.virtual_now) })
    }

    /// The new share applies at once, so a link need not sit out a wait that it no longer owes.
    pub(super) fn set_share(&mut self, id: u64, share: f64) {
        let (link, was_waiting) = self.take(id);
        link.cost = (FRAME / share.max(1.0 / FRAME)) as u64;
        if was_waiting {
            self.wake(id);
        }
    }

    pub(super) fn set_repairing(&mut self, id: u64, is_repairing: bool) {
        let (link, was_waiting) = self.take(id);
        link.is_repairing = is_repairing;
        if was_waiting {
            self.wake(id);
        }
    }

    pub(super) fn set_cap(&mut self, id: u64, cap: Option<Cap>) {
        self.links.entry(id).or_insert_with(|| Link::new(self.virtual_now)).cap = cap;
    }

    pub(super) fn burst(&self, id: u64) -> usize {
        self.links.get(&id).and_then(|link| link.cap).map_or(usize::MAX, |cap| cap.burst as usize)
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || !self.resting.is_empty()
    }

    /// Ends the rests that are over.
    pub(super) fn release(&mut self, now: f64) {
        while let Some(&(_, id)) = self.resting.first().filter(|it| it.0 <= sortable(now)) {
            let (link, _) = self.take(id);
            (link.rests_until, link.is_in_order) = (None, true);
            let end = link.end();
            self.waiting.insert((end, id));
        }
    }

    /// The links that have something to send and may, the most deserving first.
    pub(super) fn in_order(&self) -> impl ExactSizeIterator<Item = u64> {
        self.waiting.iter().map(|&(_, id)| id)
    }

    pub(super) fn next_release(&self, now: f64) -> Option<f64> {
        self.resting.first_from(&(sortable(now) + 1, 0)).map(|it| f64::from_bits(it.0))
    }

    pub(super) fn sent(&mut self, now: f64, id: u64, sent: Sent) {
        let lateness = LATENESS + self.overtime;
        let (link, _) = self.take(id);
        if let Some(cap) = link.cap {
            let burst_time = cap.burst / cap.rate;
            let earliest = now - burst_time - lateness;
            link.paid_until = link.paid_until.max(earliest) + sent.bytes as f64 / cap.rate;
            if link.paid_until >= now - LATENESS.min(burst_time / 2.0) {
                link.rests_until = Some(sortable(link.paid_until + burst_time));
            }
        }
        if !link.is_repairing {
            link.has_begun = !sent.ends_frame;
        }
        if sent.ends_frame {
            link.start += link.cost;
            let end = link.start;
            self.virtual_now = self.virtual_now.max(end);
        }
        if sent.has_more {
            self.wake(id);
        }
    }

    /// Takes a link out of the order, and says whether it was there.
    fn take(&mut self, id: u64) -> (&mut Link, bool) {
        let link = self.links.entry(id).or_insert_with(|| Link::new(self.virtual_now));
        let was_waiting = std::mem::take(&mut link.is_in_order);
        match (link.rests_until, link.end()) {
            _ if !was_waiting => false,
            (Some(until), _) => self.resting.remove(&(until, id)),
            (None, end) => self.waiting.remove(&(end, id)),
        };
        (link, was_waiting)
    }
}

/// A time as a key. The bits of a float that is not negative sort as the float does.
fn sortable(seconds: f64) -> u64 {
    seconds.max(0.0).to_bits()
}
