//! Whose chunk goes next. The transport asks whenever the uplink has room for one, so nothing that
//! queues a frame needs to know the uplink's speed.

mod common;
mod fair;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeSet;

pub use self::common::CommonOrder;
use self::fair::FairQueue;
use self::turns::Turns;
use crate::{Cap, PACKET};

/// For each byte that Control sends while Evidence waits, Evidence may send this many: a crowd of
/// new neighbours can keep a slow uplink's Control busy for seconds.
const OWED_TO_EVIDENCE: f64 = 1.0;

/// The same for Bulk, for each byte of Control and of Evidence. So blocks have an eighth of an uplink
/// whatever else wants it, and a quarter beside evidence alone.
const OWED_TO_BULK: [f64; 2] = [1.0 / 7.0, 1.0 / 3.0];

/// The most overtime that a capped link makes up for. Its burst stands in the receiver's queue, for the
/// link's share of this long.
const OVERTIME_MAX: f64 = 0.15;

/// One of a link's three queues, in falling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small and urgent frames, in order.
    Control,
    /// Larger frames that must still overtake bulk data, in order.
    Evidence,
    /// Whatever fills the link. Its frames may arrive in any order.
    Bulk,
}

impl Lane {
    /// Every lane, most urgent first. `lane as usize` is its position here.
    pub const ALL: [Self; 3] = [Self::Control, Self::Evidence, Self::Bulk];
}

/// What a link did with its turn.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    /// Bytes on the wire.
    pub bytes: usize,
    /// Whether the chunk was the last of a frame.
    pub ends_frame: bool,
    /// Whether the lane has more to send.
    pub has_more: bool,
}

/// Shares one uplink among the lanes of many links.
///
/// Links take equal turns in Control and Evidence, unless [favoured](Self::favour). In Bulk each has a
/// share, and its receiver's cap.
#[derive(Debug, Default)]
pub struct Scheduler {
    /// For Control and Evidence.
    turns: [Turns; 2],
    favoured: BTreeSet<u64>,
    bulk: FairQueue,
    /// Bytes that Evidence and Bulk may send on Control's terms.
    owed: [f64; 2],
}

impl Scheduler {
    /// The link has something to send in this lane.
    pub fn wake(&mut self, link: u64, lane: Lane) {
        match self.turns.get_mut(lane as usize) {
            Some(turns) => turns.wake(link, self.favoured.contains(&link)),
            None => self.bulk.wake(link),
        }
    }

    /// The link has nothing to send in this lane after all.
    pub fn sleep(&mut self, link: u64, lane: Lane) {
        match self.turns.get_mut(lane as usize) {
            Some(turns) => _ = turns.sleep(link),
            None => self.bulk.sleep(link),
        }
    }

    /// Forgets a link.
    pub fn remove(&mut self, link: u64) {
        Lane::ALL.into_iter().for_each(|lane| self.sleep(link, lane));
        self.bulk.remove(link);
        self.favoured.remove(&link);
    }

    /// Forgets a link, and gives the `other` its share, its cap and its favour.
    pub fn hand_over(&mut self, link: u64, other: &mut Self) {
        self.bulk.copy_terms(link, &mut other.bulk);
        other.favoured.extend(self.favoured.get(&link));
        self.remove(link);
    }

    /// Such links have half of the turns in Control and Evidence between them, however many others wait.
    pub fn favour(&mut self, link: u64, is_favoured: bool) {
        if is_favoured {
            self.favoured.insert(link);
        } else {
            self.favoured.remove(&link);
        }
    }

    /// Sets the link's share of a full uplink's Bulk frames, where 1 is the usual.
    pub fn set_share(&mut self, link: u64, share: f64) {
        self.bulk.set_share(link, share);
    }

    /// Says whether the link's turns of Bulk only send lost pieces again. Those go before any new
    /// frame, since a frame that lacks one is of no use and has had its fair turn. But they keep to
    /// the cap, or one overflow of the receiver's downlink would feed the next.
    pub fn set_repairing(&mut self, link: u64, is_repairing: bool) {
        self.bulk.set_repairing(link, is_repairing);
    }

    /// Holds the link's Bulk lane to what its receiver can take.
    pub fn set_cap(&mut self, link: u64, cap: Option<Cap>) {
        self.bulk.set_cap(link, cap);
    }

    /// The caller stays away for so many seconds beyond [`PERIOD_SHORT`](crate::PERIOD_SHORT), which
    /// capped links may make up for.
    pub fn set_overtime(&mut self, seconds: f64) {
        self.bulk.overtime = seconds.min(OVERTIME_MAX);
    }

    /// The most bytes that the link should send in one chunk of Bulk.
    pub fn burst(&self, link: u64) -> usize {
        self.bulk.burst(link)
    }

    /// Whether any link has something to send in this lane.
    pub fn is_waiting(&self, lane: Lane) -> bool {
        self.turns.get(lane as usize).map_or(self.bulk.is_waiting(), Turns::is_waiting)
    }

    /// How many links could send Bulk now, if the uplink had room.
    pub fn ready_links(&self) -> usize {
        self.bulk.in_order().len()
    }

    /// When the next link that its cap holds back may send again.
    pub fn next_release(&self, now: f64) -> Option<f64> {
        self.bulk.next_release(now)
    }

    /// Who sends next, if the uplink has room for lanes down to `lowest`, among those that are
    /// `ready`. The caller then says what was [sent](Self::sent).
    pub fn next(
        &mut self,
        now: f64,
        lowest: Lane,
        mut ready: impl FnMut(u64, Lane) -> bool,
    ) -> Option<(u64, Lane)> {
        self.bulk.release(now);
        for (owed, lane) in [(1, Lane::Bulk), (0, Lane::Evidence)] {
            if self.owed[owed] >= PACKET {
                match self.first(lane, &mut ready) {
                    Some(turn) => return Some(turn),
                    None => self.owed[owed] = 0.0,
                }
            }
        }
        Lane::ALL[..=lowest as usize].iter().find_map(|&lane| self.first(lane, &mut ready))
    }

    /// Charges a link for its turn.
    pub fn sent(&mut self, now: f64, link: u64, lane: Lane, sent: Sent) {
        let (index, bytes) = (lane as usize, sent.bytes as f64);
        if let Some(above) = index.checked_sub(1) {
            // A large chunk is paid off in full only if it went out of turn.
            let was_owed = self.owed[above] >= PACKET;
            self.owed[above] = if was_owed { self.owed[above] - bytes } else { 0.0 };
        }
        if lane == Lane::Bulk {
            return self.bulk.sent(now, link, sent);
        }
        self.turns[index].end_turn(link);
        if sent.has_more {
            self.wake(link, lane);
        }
        if lane == Lane::Control && self.is_waiting(Lane::Evidence) {
            self.owed[0] += bytes * OWED_TO_EVIDENCE;
        }
        if self.is_waiting(Lane::Bulk) {
            self.owed[1] += bytes * OWED_TO_BULK[index];
        }
    }

    fn first(&self, lane: Lane, ready: &mut impl FnMut(u64, Lane) -> bool) -> Option<(u64, Lane)> {
        let link = match self.turns.get(lane as usize) {
            Some(turns) => turns.in_order().find(|&link| ready(link, lane)),
            None => self.bulk.in_order().find(|&link| ready(link, lane)),
        };
        Some((link?, lane))
    }
}
