//! Which origins to dial, and what their answers say about where we stand.

use std::time::Duration;

use patchswarm_trust::PeerId;
use rand::RngExt;

use super::history::{History, Outcome, Urgency};
use super::spending::{CROWD_KNOWN, Purpose};
use super::{Link, Mesh, Needs};
use crate::context::Context;
use crate::random::jitter;
use crate::{Role, Time};

/// One is enough, and the second is there when the first dies.
const ORIGINS_WANTED: usize = 2;

/// A peer waits at most this many times as long for having neighbours that share its plight.
const CROWD_MAX: usize = 4;

/// A newcomer that spares the origins calls them if no stamp has come within a quarter to a half of
/// an interval, or of this time if that is shorter. Drawn at random, so that a crowd does not call together.
const FALLBACK_SPAN_MAX: Duration = Duration::from_secs(5);

pub(super) struct Origins {
    /// In an order of our own, so that the swarm spreads over them.
    all: Vec<Origin>,
    started_at: Time,
    first_answer_at: Option<Time>,
    /// We have a list of seeders, and take the origins to be full without asking. Without a stamp by this time, we call them.
    spared_until: Option<Time>,
}

struct Origin {
    index: u8,
    peer: PeerId,
    history: History,
    /// It has no room for us. Most of a launch hears this once, and then leaves it alone.
    is_full: bool,
}

impl Origins {
    pub(super) fn new(cx: &mut Context, are_spared: bool) -> Self {
        let span = cx.interval.min(FALLBACK_SPAN_MAX);
        let spared_until =
            are_spared.then(|| cx.now + span.mul_f64(cx.rng.mesh.random_range(0.25..0.5)));
        let first_answer_at = are_spared.then_some(cx.now);
        Self { all: Vec::new(), started_at: cx.now, first_answer_at, spared_until }
    }

    /// Whether the swarm is larger than the origins have places for.
    pub(super) fn any_is_full(&self) -> bool {
        self.all.iter().any(|origin| origin.is_full)
    }

    /// A newcomer has no route yet, but its contacts are fresh and any of them will bring one.
    pub(super) fn is_joining(&self, cx: &Context) -> bool {
        self.first_answer_at.is_some_and(|at| cx.now - at < cx.interval)
            && cx.now - self.started_at < cx.interval * 2
    }

    pub(super) fn record(&mut self, now: Time, peer: &PeerId, outcome: Outcome) {
        if let Some(origin) = self.all.iter_mut().find(|origin| origin.peer == *peer) {
            self.first_answer_at.get_or_insert(now);
            origin.history.record(now, outcome);
            origin.is_full = matches!(outcome, Outcome::Full);
        }
    }

    pub(super) fn dial_failed(&mut self, peer: &PeerId) {
        self.all.iter_mut().filter(|it| it.peer == *peer).for_each(|it| it.is_full = false);
    }

    /// Makes the origins that are full, or those that are not, due at once.
    pub(super) fn call_again(&mut self, full: bool) {
        let origins = self.all.iter_mut().filter(|origin| origin.is_full == full);
        origins.for_each(|origin| origin.history.outcome = Outcome::Untried);
    }

    /// The publisher can add origins while we run.
    fn keep_up(&mut self, cx: &mut Context) {
        for (index, listed) in (0..).zip(&cx.manifest.terms().origins) {
            if listed.key != cx.id && self.all.iter().all(|known| known.index != index) {
                let mut history = History::default();
                history.reachable = true;
                let origin = Origin {
                    index,
                    peer: listed.key,
                    history,
                    is_full: self.spared_until.is_some(),
                };
                self.all.insert(cx.rng.mesh.random_range(0..=self.all.len()), origin);
            }
        }
    }
}

impl Mesh {
    /// Whether all our neighbours may be colluders, since no origin introduces us to others.
    pub(crate) fn may_be_surrounded(&self, cx: &Context) -> bool {
        self.origins.spared_until.is_some() || self.is_isolated(cx)
    }

    /// Whether no origin answers us, not even to say that it is full.
    ///
    /// Such a peer cannot tell whether it has an honest way to one: colluders forward stamps, and only
    /// keep back the evidence. So it links to everyone in reach before it needs them.
    ///
    /// One that has found everyone full is no better off. It hears of no culprit until it has a neighbour.
    pub(crate) fn is_isolated(&self, cx: &Context) -> bool {
        let is_live_origin =
            |link: &Link| link.role == Some(Role::Origin) && link.is_live(cx) && !link.is_given_up;
        let origins = cx.manifest.terms().origins.iter();
        let has_tried =
            self.origins.first_answer_at.is_some_and(|at| cx.now - at > cx.interval / 2);
        cx.role != Role::Origin
            && cx.now - self.origins.started_at > cx.interval / 8
            && (!self.origins.any_is_full() || (has_tried && self.count() == 0))
            && !origins.flat_map(|it| self.links_to(&it.key)).any(|(_, link)| is_live_origin(link))
    }

    /// An origin that is merely late still sends stamps. One that leaves our seals unanswered and says nothing
    /// may lie beyond a cut, and we must look for a way round at once.
    ///
    /// If a key is overdue and nobody beyond our router is heard either, a firewall may have come on, and only a
    /// new dial finds the way by TCP. Only the few that have a place at an origin dial for these reasons.
    pub(super) fn give_up_silent_origins(&mut self, cx: &Context, needs: Needs) {
        let is_heard = |it: &Link| !it.is_local && cx.now - it.heard_at < cx.interval / 5;
        let silence_max = match () {
            () if needs.key && !self.links.values().any(is_heard) => cx.interval / 5,
            () if needs.stamps && !cx.lacks_processor() => cx.interval / 2,
            () => return,
        };
        let origins = self.links.values_mut().filter(|it| it.role == Some(Role::Origin));
        origins.for_each(|it| it.is_given_up |= cx.now - it.heard_at >= silence_max);
    }

    /// The origin to dial now, if we lack one and it is due, and the price.
    pub(super) fn next_origin(
        &mut self,
        cx: &mut Context,
        needs: Needs,
    ) -> Option<(PeerId, u8, Duration)> {
        self.origins.keep_up(cx);
        let is_alone = self.count() == 0;
        let is_let_down = self.origins.spared_until.is_some() && needs.first_stamp;
        if (is_let_down && Some(cx.now) < self.origins.spared_until) || self.is_moving(cx) {
            return None;
        }
        let urgent = cx.role == Role::Origin
            || needs.route
            || is_alone
            || is_let_down
            || self.is_isolated(cx);
        let is_linked = |origin: &Origin| {
            // If we paused in the handshake, the origin has given the link up and will never greet us.
            let silence_max = |link: &Link| match link.role {
                Some(_) => cx.interval * 3 / 2,
                None => self.dialler.patience.max(cx.interval / 2),
            };
            let stands = |it: &Link| !it.is_given_up && cx.now - it.heard_at < silence_max(it);
            self.links_to(&origin.peer).any(|(_, link)| stands(link))
        };
        // A starved peer may be surrounded by attackers, and only an origin would name anyone else.
        let counts = |origin: &&Origin| {
            is_linked(origin)
                || self.dialler.is_hopeful(cx, &origin.peer)
                || (origin.is_full
                    && (origin.history.outcome == Outcome::Full
                        || self.origins.spared_until.is_some())
                    && !urgent
                    && !needs.starved)
        };
        let have = self.origins.all.iter().filter(counts).count();
        // Dials to the dead are made again and again, and must not keep us from a living origin.
        let wants_all = urgent && cx.now - self.origins.started_at > cx.interval / 4;
        // Origins that have room for us show that the swarm is small, and can afford a third.
        let is_small = self.origins.all.iter().any(is_linked) && !self.origins.any_is_full();
        let wanted = self.origins.all.len().min(ORIGINS_WANTED + usize::from(is_small));
        if have >= wanted && !wants_all && cx.role != Role::Origin {
            return None;
        }

        // Few peers' clocks are in dispute, and they have only an interval to find out.
        // One that knows few, and has an isolated neighbour, may be the only one of them that can reach an origin.
        let is_needed = self.book.len() < CROWD_KNOWN && self.admitted().any(|(_, it)| it.isolated);
        let crowd_max = if is_needed { CROWD_MAX / 2 } else { CROWD_MAX };
        // A whole fleet loses its origins together, and the first seeder to get through brings all a route.
        let is_in_a_fleet = cx.role == Role::Seeder && !is_needed && self.is_sated(cx);
        let crowd = match () {
            () if needs.time || cx.role == Role::Origin || !urgent => 1,
            () if is_in_a_fleet => CROWD_MAX as u32 * 2,
            () => (self.count() / super::LINKS_MIN).clamp(1, crowd_max) as u32,
        };
        let urgency = if urgent { Urgency::Urgent } else { Urgency::Calm };
        // Keys come first, so the only link to an origin costs nothing.
        let price = |origin: &Origin| match self.links_to(&origin.peer).next() {
            Some(_) => self.price(cx, Purpose::Search),
            None => Some(Duration::ZERO),
        };
        let is_due = |(_, origin): &(usize, &Origin)| {
            origin.history.due_at(cx, urgency, crowd) <= cx.now
                && !is_linked(origin)
                && !cx.conduct.is_banned(cx.now, &origin.peer)
        };
        let mut due = self.origins.all.iter().enumerate().filter(is_due);
        let (due, price) = due.find_map(|(at, origin)| Some((at, price(origin)?)))?;
        // Peers that lost an origin together must not all call it together.
        let at = cx.now + jitter(&mut cx.rng.mesh, cx.interval / 16) * crowd;
        let origin = &mut self.origins.all[due];
        origin.history.record(at, Outcome::Silent);
        Some((origin.peer, origin.index, price))
    }
}
