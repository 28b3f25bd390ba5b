//! Who gets a place when there are more callers than places.
//!
//! A few hundred tickets can call every seeder of a launch, however large it is. So a place must be
//! used to be kept, and at a source each ticket has a [priority](super::priority), which is good at only a few of them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_trust::PeerId;
use rand::RngExt;

use super::dialling::LOW_LIMIT;
use super::history::Outcome;
use super::{Link, Mesh};
use crate::conduct::TAKERS;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::CloseReason;
use crate::{LinkId, Role, Time};

/// Further places for peers that no origin answers. Others can look elsewhere when we are full.
const GUESTS_MAX: usize = 16;

/// Further places at a player for links with a symmetric NAT at either end. Such a NAT allows only ten
/// scans in half a minute, and a link that is turned away has had its scan all the same.
const SCANNED_PLACES: usize = 8;

/// Under a very low limit, other players find us full at so many neighbours, since their talk alone would use it up.
const NARROW_PLACES: usize = 4;

/// Of the guests that we have called, so many keep their places. The rest of the room is for callers,
/// and for visits, since those that stay may all be liars.
const CALLED_GUESTS: usize = GUESTS_MAX / 2;

/// A visit lasts for so many intervals, and then until another has begun.
const VISIT_INTERVALS: u32 = 4;

/// More than the attackers of a full launch have tickets. Past it, a lot decides who makes way.
const QUEUE_MAX: usize = 16_384;

/// There is one turn in an interval for so many callers that wait, and at most so many turns, at
/// which a guest still stays for two intervals on average.
const CALLERS_PER_TURN: usize = 64;
const TURNS_MAX: usize = 8;

/// A guest that has not called for so many intervals has found another way, or has left.
const QUEUE_INTERVALS: u32 = 16;

/// A newcomer on a long path needs this long to make its first request.
const IDLE_GRACE: Duration = Duration::from_secs(2);

/// In a large swarm an origin keeps one player for so many bits a second of its uplink, and at least so
/// many. When a crowd is convicted each takes the log and proofs from it, and if they fill its line, the
/// tag pages come late that the whole swarm needs to catch the next culprits.
const ORIGIN_PLAYERS: (u64, usize) = (250_000, 64);

impl Role {
    /// The most neighbours of a player whose line has proved to be worth many.
    pub const FAST_PLAYER_LINKS_MAX: usize = 72;

    /// The most neighbours that a peer keeps at first. A seeder may come to keep as many as
    /// [`crate::Input::Places`] says.
    pub const fn links_max(self) -> usize {
        match self {
            Self::Origin => 256,
            Self::Seeder => 192,
            Self::Player => 24,
        }
    }
}

const _: () =
    assert!(Role::FAST_PLAYER_LINKS_MAX == Role::Player.links_max() + TAKERS.1 - TAKERS.0);

impl Mesh {
    fn called_guests(&self) -> impl Iterator<Item = LinkId> {
        self.guests.iter().copied().filter(|id| self.links[id].dialled)
    }

    fn has_had_its_visit(&self, cx: &Context, id: LinkId) -> bool {
        cx.now - self.links[&id].opened_at >= cx.interval * VISIT_INTERVALS
    }

    pub(super) fn has_room_for_a_visit(&self, cx: &Context) -> bool {
        self.called_guests().skip(CALLED_GUESTS).all(|id| self.has_had_its_visit(cx, id))
    }

    /// The visitor goes back among those who wait for a first call, or new names could keep it out.
    pub(super) fn end_visit(&mut self, cx: &mut Context) {
        let visitors = Vec::from_iter(self.called_guests().skip(CALLED_GUESTS));
        let may_go =
            |&&id: &&LinkId| self.has_had_its_visit(cx, id) && self.line.spared != Some(id);
        if let Some(&id) = visitors.iter().find(may_go).filter(|_| visitors.len() > 1) {
            let peer = self.links[&id].peer;
            self.close(cx, id, CloseReason::Full);
            self.book.record(cx.now, &peer, Outcome::Untried);
        }
    }

    /// Whether the new link may stay, perhaps at another's cost.
    pub(super) fn find_place(&mut self, cx: &mut Context, new: LinkId, role: Role) -> bool {
        let guests = self.guests.len();
        let wants_guest_place = self.links[&new].isolated && !self.links[&new].chosen;
        if wants_guest_place && guests < GUESTS_MAX {
            self.guests.insert(new);
            return true;
        }
        let spare = self.places_for_players(cx).filter(|_| role == Role::Player);
        let is_narrow = cx.downlink_limit.is_some_and(|it| it < LOW_LIMIT) && !cx.is_source();
        let places = match is_narrow && role == Role::Player && !self.links[&new].chosen {
            true => NARROW_PLACES,
            false => self.places_for(cx, new),
        };
        if self.count() - guests < places && spare.is_none_or(|it| it > 0) {
            return true;
        }
        if spare.is_some_and(|it| it < 0)
            && let Some((&id, _)) = self.may_give_way(cx, self.line.spared).max_by_key(uselessness)
        {
            self.close(cx, id, CloseReason::Full);
        }
        let mut leaver = self.who_gives_way(cx, new, role);
        if leaver.is_none() && wants_guest_place {
            let may_go = self
                .guests
                .iter()
                .copied()
                .filter(|&id| !self.queue.is_new(cx, id) && self.line.spared != Some(id));
            let oldest = may_go.min_by_key(|id| self.links[id].opened_at);
            if self.queue.has_turn(cx, self.links[&new].peer, oldest.is_some()) {
                self.queue.let_in(cx, new);
                self.guests.insert(new);
                leaver = oldest;
            }
        }
        leaver.inspect(|&id| self.close(cx, id, CloseReason::Full)).is_some()
    }

    /// How many neighbours we keep, if the last is this one.
    fn places_for(&self, cx: &Context, new: LinkId) -> usize {
        let homes = [self.home, self.links[&new].address.home];
        let is_scanned = !cx.is_source() && homes.iter().flatten().any(|home| home.symmetric);
        let extra = self.all_places() - self.places + if is_scanned { SCANNED_PLACES } else { 0 };
        self.places + extra.min(TAKERS.1 - TAKERS.0)
    }

    /// How many more players an origin has the uplink for, or how many too many it has. There is no such
    /// limit while it has places for all who have called, since a small swarm relies on that.
    fn places_for_players(&self, cx: &Context) -> Option<isize> {
        let is_large = cx.role == Role::Origin && self.directory.len() > self.places;
        let speed = cx.uplink_speed.filter(|_| is_large)?;
        let most = ORIGIN_PLAYERS.1.max((speed / ORIGIN_PLAYERS.0) as usize);
        Some(most as isize - self.may_give_way(cx, None).count() as isize)
    }

    /// A link that we chose is never given up for one that we did not, so dialling us is no way to
    /// surround us.
    fn may_give_way(
        &self,
        cx: &Context,
        spared: Option<LinkId>,
    ) -> impl Iterator<Item = (&LinkId, &Link)> {
        self.links.iter().filter(move |&(id, link)| match link.role {
            _ if link.chosen || self.guests.contains(id) => false,
            _ if spared == Some(*id) => false,
            Some(Role::Player) => true,
            // An origin's links are the top of every route, so it keeps most of them for seeders.
            Some(Role::Seeder) => cx.role != Role::Origin,
            _ => false,
        })
    }

    fn who_gives_way(&mut self, cx: &Context, new: LinkId, role: Role) -> Option<LinkId> {
        let caller = &self.links[&new];
        let is_first = self.is_first_in_line(new);
        let spared = self.line.spared.filter(|_| !is_first && role != Role::Origin);
        let candidates = || self.may_give_way(cx, spared);
        let (&idlest, Link { idle, .. }) = candidates().max_by_key(uselessness)?;

        let seeders =
            || self.admitted().filter(|(_, link)| link.role == Some(Role::Seeder)).count();
        let is_promoted = cx.role == Role::Origin
            && role == Role::Seeder
            && seeders() < cx.role.links_max() * 3 / 4;
        let is_entitled = caller.chosen || role == Role::Origin || is_promoted || is_first;
        if is_entitled || *idle > caller.idle * 2 + IDLE_GRACE {
            return Some(idlest);
        }
        if caller.idle > IDLE_GRACE {
            return None;
        }
        let outranked = candidates().filter(|(_, link)| link.priority > caller.priority);
        let outranked = outranked.max_by_key(uselessness).map(|(&id, _)| id);
        // Now and then even a busy link makes way, or a full mesh could never take anyone in.
        let pause = super::closing::long_idle(cx);
        outranked.or_else(|| self.evictions.take(cx.now, 1, pause).then_some(idlest))
    }

    /// Charges each link for the time that it has held its place, and pays back those that have
    /// been `waiting` for our blocks.
    pub(crate) fn charge_places(&mut self, cx: &Context, waiting: impl Fn(LinkId) -> bool) {
        let span = cx.now - self.charged_at;
        if span < cx.interval / 10 {
            return;
        }
        self.charged_at = cx.now;
        for (&id, link) in &mut self.links {
            link.idle = match waiting(id) {
                true => link.idle.saturating_sub(span),
                false => (link.idle + span).min(cx.interval * 16 + IDLE_GRACE * 2),
            };
        }
    }
}

/// The greatest gives way first.
fn uselessness(&(&id, link): &(&LinkId, &Link)) -> impl Ord + use<> {
    (link.idle, link.priority, Reverse(id))
}

impl Link {
    /// A link that carries this many bits a second is in use, however promptly we serve it.
    const BUSY_RATE: f64 = 250e3;

    /// A neighbour that has the patch, or that we dialled, has a reason to take nothing.
    pub(super) fn only_holds_a_place(&self, cx: &Context) -> bool {
        self.idle > cx.interval && !self.whole && !self.chosen
    }

    pub(super) fn traded_block(&mut self, cx: &Context) {
        let paid_for = Duration::from_secs_f64(cx.block_cost as f64 * 8.0 / Self::BUSY_RATE);
        // On a player's slow uplink, even a good link waits an interval between blocks.
        let least = if cx.is_source() { Duration::ZERO } else { cx.interval };
        self.idle = self.idle.saturating_sub(paid_for.max(least));
    }
}

/// Guests for whom there was no room, oldest first.
///
/// Nobody can prove that no origin answers it, so attackers say so too, and they win any race for a
/// place that comes free. In a queue, calling more often gains nothing.
#[derive(Default)]
pub(super) struct GuestQueue {
    callers: VecDeque<Caller>,
    /// One an interval while few wait, so that a guest stays for as many intervals as there are places.
    invitations: Allowance,
    /// The last few that had their turns, and when.
    admitted: Vec<(LinkId, Time)>,
}

struct Caller {
    peer: PeerId,
    called_at: Time,
    /// It is let in when it next calls.
    invited: bool,
}

impl GuestQueue {
    /// Whether a guest's turn began less than an interval ago. Nobody may end it yet, or liars could do
    /// so at once: by saving up their invitations, or by calling again until it was the oldest.
    /// There are turns for only half of the places in that time, so they cannot keep all of them new.
    fn is_new(&self, cx: &Context, guest: LinkId) -> bool {
        self.admitted.iter().any(|&(id, at)| id == guest && cx.now - at < cx.interval)
    }

    fn let_in(&mut self, cx: &Context, guest: LinkId) {
        self.admitted.retain(|&(_, at)| cx.now - at < cx.interval);
        self.admitted.push((guest, cx.now));
    }

    /// Notes the call, and says whether this peer's turn has come. It keeps its invitation until a
    /// place `can_be_freed`.
    fn has_turn(&mut self, cx: &mut Context, peer: PeerId, can_be_freed: bool) -> bool {
        self.callers.retain(|it| cx.now - it.called_at < cx.interval * QUEUE_INTERVALS);
        let turns = self.callers.len().div_ceil(CALLERS_PER_TURN).clamp(1, TURNS_MAX) as u32;
        if let Some(next) = self.callers.iter_mut().find(|caller| !caller.invited) {
            next.invited = self.invitations.take(cx.now, turns, cx.interval);
        }
        match self.callers.iter().position(|caller| caller.peer == peer) {
            Some(at) if self.callers[at].invited && can_be_freed => {
                return self.callers.remove(at).is_some();
            }
            Some(at) => self.callers[at].called_at = cx.now,
            None => {
                if self.callers.len() == QUEUE_MAX {
                    self.callers.remove(cx.rng.mesh.random_range(0..QUEUE_MAX));
                }
                self.callers.push_back(Caller { peer, called_at: cx.now, invited: false });
            }
        }
        false
    }
}
