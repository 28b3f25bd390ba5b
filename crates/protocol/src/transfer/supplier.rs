//! A neighbour as a downloader sees it: what it has, what it owes, and what it may owe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use patchswarm_pacing::SlimMap;
use patchswarm_trust::PeerId;

use super::FULL;
use super::recent::Recent;
use super::upload::REQUESTS_MAX;
use super::warm::Hint;
use crate::mesh::Neighbour;
use crate::reach::Reach;
use crate::{LinkId, Role, Time};

/// Blocks that a player may owe before it has delivered any, and that a source may.
const CREDIT_MIN: (u32, u32) = (3, 4);

/// A neighbour may also owe as many as it has delivered in this long, and so many round trips. A
/// block takes one round trip from its request, and one more each time that a packet is lost. As
/// long as it takes less than the whole span, the credit grows, so a link cannot starve itself.
const CREDIT_SPAN: (Duration, u32) = (Duration::from_millis(450), 4);

/// A neighbour can make its round trip seem as long as it likes.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(1500);

/// The time between blocks that is expected of a neighbour until it has sent some.
const GAP_START: Duration = Duration::from_millis(100);

/// After so many misses in a row, a neighbour is asked for what we may well have only after a pause.
/// That is an interval longer with each further miss, up to the second figure.
const GUESSES: (u32, u32) = (4, 4);

/// This many neighbours with nothing new to offer show that the sources are the bottleneck.
const SPENT_MIN: usize = 2;

pub(super) struct Supplier {
    pub(super) peer: PeerId,
    pub(super) role: Role,
    /// Its rank in each generation. Empty while it has nothing, or everything.
    pub(super) ranks: Vec<u8>,
    pub(super) whole: bool,
    /// Beyond this its rank counts as zero.
    pub(super) reach: Reach,
    /// For a generation that it holds in part: how many of its dimensions we are known to have.
    pub(super) drained: BTreeMap<u32, u8>,
    /// As its last status said.
    pub(super) serving: bool,
    pub(super) relayed: bool,
    /// It is behind our own router.
    pub(super) is_local: bool,
    /// It is in another region.
    pub(super) is_far: bool,
    /// It is far, and we can do without it at present.
    pub(super) is_spared: bool,
    /// It has told us to wait for our turn.
    pub(super) is_waiting: bool,
    /// How many it last said were waiting for its blocks.
    pub(super) takers: u8,
    /// What it named last, if it is a source.
    pub(super) unsent: Option<(u32, u8)>,
    /// Requests in a row that it had nothing new for.
    pub(super) misses: u32,
    /// Until then it is asked only for generations of which it has more than we do.
    pub(super) no_guess_until: Option<Time>,
    pub(super) warm: Hint,
    /// It had nothing for us when we last looked, and nothing has changed since.
    pub(super) dry: bool,
    /// Oldest first.
    pub(super) requests: VecDeque<Pending>,
    /// The blocks that they are for.
    owed: u32,
    /// So many of those take no room from other neighbours.
    pub(super) path_room: u32,
    linked_at: Time,
    pub(super) asked_at: Time,
    /// When a block last came, or we began to wait for one.
    pub(super) moved_at: Time,
    pub(super) round_trip: Duration,
    /// Smoothed, from one block to the next while it owes some.
    gap: Duration,
    /// Its blocks within [`CREDIT_SPAN`].
    pub(super) delivered: Recent,
    delivered_ever: u32,
    /// Times that we have given up on it since it last sent a block.
    pub(super) stalls: u32,
    /// Since its last block that added something, it has refused a request, sent a useless block,
    /// or let a turn at a refetch pass.
    pub(super) has_refused: bool,
    /// It has sent a block that added something, and has not stood still since.
    pub(super) has_helped: bool,
    /// Grows with every useless block and unfounded refusal, and wears off with good blocks.
    pub(super) demerits: u32,
    /// How many blocks it must deliver to make up for those that it took on and did not.
    pub(super) arrears: u32,
    /// How many turns it has had at generations that failed the hash, and when the last began.
    pub(super) refetches: u32,
    pub(super) refetched_at: Time,
    pub(super) rest_until: Time,
    /// When a request last told it what wait we expect.
    pub(super) told_at: Option<Time>,
    /// The solo wait that we last told it of.
    pub(super) told_solo_ms: u32,
}

/// Blocks that were asked for and have been neither sent nor refused.
pub(super) struct Pending {
    pub(super) generation: u32,
    pub(super) left: u8,
    /// It was asked of a partial holder, whose blocks might repeat another's.
    pub(super) recoded: bool,
    /// We have cancelled it, and no longer count on it.
    pub(super) cancelled: bool,
}

impl Supplier {
    pub(super) fn new(neighbour: Neighbour, now: Time) -> Self {
        Self {
            peer: neighbour.peer,
            role: neighbour.role,
            ranks: Vec::new(),
            whole: false,
            reach: Reach::All,
            drained: BTreeMap::new(),
            serving: false,
            relayed: neighbour.relayed,
            is_local: neighbour.is_local,
            is_far: false,
            is_spared: false,
            is_waiting: false,
            takers: 0,
            unsent: None,
            misses: 0,
            no_guess_until: None,
            warm: Hint::default(),
            dry: true,
            requests: VecDeque::new(),
            owed: 0,
            path_room: 0,
            linked_at: now,
            asked_at: now,
            moved_at: now,
            round_trip: neighbour.round_trip.min(ROUND_TRIP_MAX),
            gap: GAP_START,
            delivered: Recent::default(),
            delivered_ever: 0,
            stalls: 0,
            has_refused: false,
            has_helped: false,
            demerits: 0,
            arrears: 0,
            refetches: 0,
            // An origin is trusted, and goes first.
            refetched_at: if neighbour.role == Role::Origin { Time::ZERO } else { now },
            rest_until: now,
            told_at: None,
            told_solo_ms: 0,
        }
    }

    pub(super) fn rank(&self, generation: u32) -> u8 {
        let said = if self.whole {
            FULL
        } else {
            self.ranks.get(generation as usize).copied().unwrap_or(0)
        };
        if said > 0 && self.reach.contains(generation) { said } else { 0 }
    }

    pub(super) fn owed(&self) -> u32 {
        self.owed
    }

    /// How many blocks it may owe. This grows as it delivers, so a stranger can waste little.
    pub(super) fn credit(&self) -> u32 {
        self.delivered.count()
            + match self.role {
                Role::Player => CREDIT_MIN.0,
                Role::Seeder => CREDIT_MIN.1,
                // Credit takes seconds to double on a long path, and an origin can be trusted with more.
                Role::Origin => CREDIT_MIN.1 + self.round_trip.div_duration_f64(GAP_START) as u32,
            }
    }

    /// How many blocks it should deliver in `span`, and no more than it ever has.
    pub(super) fn blocks_in(&self, span: Duration) -> u32 {
        (span.div_duration_f64(self.gap) as u32).min(self.delivered_ever)
    }

    /// The blocks that it has delivered on this link, less its arrears.
    pub(super) fn merit(&self) -> u32 {
        self.delivered_ever.saturating_sub(self.arrears)
    }

    /// The same, for each second of the link's life.
    pub(super) fn merit_rate(&self, now: Time) -> f64 {
        f64::from(self.merit()) / (now - self.linked_at + GAP_START).as_secs_f64()
    }

    /// How long it should take over what it owes, and so many blocks `more`.
    pub(super) fn time_for(&self, now: Time, more: u32) -> Duration {
        let waited = if self.owed > 0 { now - self.moved_at } else { Duration::ZERO };
        self.gap * (self.owed + more) + waited.saturating_sub(self.gap) * 2
    }

    /// It has yet to settle requests that we have cancelled.
    pub(super) fn is_cancelled(&self) -> bool {
        self.requests.front().is_some_and(|request| request.cancelled)
    }

    /// It has been asked on this link, and has let us down.
    pub(super) fn has_failed(&self) -> bool {
        self.stalls + self.misses > 0 || (self.arrears > 0 && self.asked_at > self.linked_at)
    }

    /// Only a useful block earns this, and one failure ends it.
    pub(super) fn is_proven(&self) -> bool {
        self.has_helped && !self.has_refused
    }

    /// Whether the end of its link is a letdown. Its misses would otherwise never count. But honest
    /// partial holders miss all the time, so those of one that has delivered are forgiven.
    pub(super) fn leaves_us_short(&self) -> bool {
        self.owed > 0 || (self.misses > 0 && self.delivered_ever == 0)
    }

    pub(super) fn is_ready(&self, now: Time) -> bool {
        self.serving
            && now >= self.rest_until
            && self.requests.len() < REQUESTS_MAX
            && !self.is_cancelled()
    }

    pub(super) fn set_round_trip(&mut self, time: Duration) {
        self.round_trip = time.min(ROUND_TRIP_MAX);
    }

    /// Players that wait for one slow source all have the same, and would keep asking each other.
    pub(super) fn pause_guesses(&mut self, now: Time, interval: Duration) {
        let intervals = self.misses.saturating_sub(GUESSES.0).min(GUESSES.1);
        self.no_guess_until = (intervals > 0).then(|| now + interval * intervals);
    }

    /// Lets old deliveries count no more, and ends a pause that is over.
    pub(super) fn age(&mut self, now: Time) {
        self.dry &= self.no_guess_until.take_if(|at| *at <= now || self.misses == 0).is_none();
        self.delivered.keep(now, CREDIT_SPAN.0 + self.round_trip * CREDIT_SPAN.1);
    }

    pub(super) fn ask(&mut self, now: Time, request: Pending) {
        if self.requests.is_empty() {
            self.moved_at = now;
        }
        (self.asked_at, self.owed) = (now, self.owed + u32::from(request.left));
        self.requests.push_back(request);
    }

    /// A block that it owed has come.
    pub(super) fn deliver(&mut self, now: Time) {
        self.gap = (self.gap * 7 + (now - self.moved_at)) / 8;
        self.delivered.add(now);
        self.delivered_ever = self.delivered_ever.saturating_add(1);
        (self.moved_at, self.misses, self.stalls) = (now, 0, 0);
        self.demerits = self.demerits.saturating_sub(1);
    }

    /// Settles up to `blocks` of the oldest request for a generation, and returns that much of it.
    pub(super) fn settle(&mut self, generation: u32, blocks: u8) -> Option<Pending> {
        let at = self.requests.iter().position(|request| request.generation == generation)?;
        let request = &mut self.requests[at];
        let settled = Pending { left: blocks.min(request.left), ..*request };
        request.left -= settled.left;
        self.owed -= u32::from(settled.left);
        if request.left == 0 {
            self.requests.remove(at);
        }
        Some(settled)
    }
}

/// Whether players with idle uplinks have nothing new for us.
pub(super) fn are_sources_scarce(suppliers: &SlimMap<LinkId, Supplier>) -> bool {
    let is_spent = |s: &&Supplier| {
        s.role == Role::Player && (s.whole || !s.ranks.is_empty()) && (s.dry || s.misses > 0)
    };
    suppliers.values().filter(is_spent).count() >= SPENT_MIN
}
