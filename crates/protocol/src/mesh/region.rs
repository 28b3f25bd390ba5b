//! Which neighbours are in our own region, and the search for more of them.
//!
//! Only round trips that we have measured count, so nobody can claim to be near. Attackers can really
//! be near, and can name each other. So near links are made on top of the random ones, in places of
//! their own. The random ones stay, and carry keys and evidence between regions.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::near_contacts::{HOUSEMATES_MAX, NEAR_NAMED};
use super::{Link, Mesh};
use crate::context::Context;
use crate::random::jitter;
use crate::wire::Message;
use crate::{LinkId, Role, Time};

/// Round trips within a region differ by less than this, and an ocean adds more.
const REGION_SPAN: Duration = Duration::from_millis(40);

/// A link that opens while our lines are full seems further than it is, until some packet has met no queue.
/// So for this long it is let off the queue that our nearest link has.
const SETTLING: Duration = Duration::from_secs(10);

/// At least one neighbour in so many counts as near, or a few attackers next door would be the only ones.
const NEAR_ONE_IN: usize = 5;

/// Near players that a download wants to have dialled, and near seeders among those that it wants anyway.
const NEAR_PLAYERS: usize = 6;
const NEAR_SEEDERS: usize = 2;

/// Further places, for a player that has neighbours in other regions.
const NEAR_PLACES: usize = 8;

/// Bytes that an uplink must carry in an interval for those places. They then take 3% of it or less.
const NEAR_PLACES_BYTES: usize = 100_000;

/// So many far links that we chose are kept though they carry no blocks. If all idle links were
/// replaced, the near ones would remain, and a long launch would fall apart into its regions.
const FAR_KEPT: usize = 3;

/// The first pause in asking near neighbours for theirs, and how often it doubles.
const SEARCH_PAUSE: (Duration, u32) = (Duration::from_millis(500), 7);

/// Housemates that are dialled at once. Any of them may turn out to be elsewhere.
const HOUSEMATE_DIALS: usize = 4;

#[derive(Default)]
pub(super) struct Region {
    /// The longest round trip of the neighbours that we look for.
    edge: Duration,
    /// See [`NEAR_PLACES`].
    places: usize,
    housemates: usize,
    search_at: Time,
    searches: u32,
}

impl Mesh {
    /// A player sorts its neighbours, and `tell`s of each that now counts as far, or no longer does.
    pub(crate) fn sort_by_distance(&mut self, cx: &Context, mut tell: impl FnMut(LinkId, bool)) {
        let outside = self.admitted().filter(|(_, link)| !link.is_local);
        let mut trips = Vec::from_iter(outside.map(|(_, link)| link.shortest_trip));
        trips.sort_unstable();
        let edge_from = |place| trips.get(place).map_or(Duration::MAX, |&it| it + REGION_SPAN);
        self.region.edge = edge_from(0);
        let can_afford = cx.upload_time(NEAR_PLACES_BYTES).is_none_or(|it| it <= cx.interval);
        let has_far = trips.last().is_some_and(|&trip| trip > self.region.edge);
        self.region.places = if has_far && can_afford { NEAR_PLACES } else { 0 };
        self.region.housemates = (self.count() - trips.len()).min(HOUSEMATES_MAX);

        let edge = edge_from(trips.len() / NEAR_ONE_IN);
        let nearest = self.admitted().map(|(_, link)| link).min_by_key(|it| it.shortest_trip);
        let queue =
            nearest.map_or(Duration::ZERO, |it| it.round_trip.saturating_sub(it.shortest_trip));
        for (&id, link) in self.links.iter_mut().filter(|(_, link)| link.role.is_some()) {
            let doubt = if cx.now - link.opened_at < SETTLING { queue } else { Duration::ZERO };
            let is_far = link.shortest_trip.saturating_sub(doubt) > edge && !link.is_local;
            if std::mem::replace(&mut link.is_far, is_far) != is_far {
                tell(id, is_far);
            }
        }
    }

    /// The most neighbours that we keep, besides guests.
    pub(super) fn all_places(&self) -> usize {
        let added = self.added_places() + self.region.housemates;
        self.places + added.min(Role::FAST_PLAYER_LINKS_MAX - Role::Player.links_max())
    }

    fn added_places(&self) -> usize {
        self.extra_links.max(self.region.places)
    }

    fn in_region(&self, role: Role) -> impl Iterator<Item = (LinkId, &Link)> {
        self.admitted().filter(move |(_, it)| {
            it.role == Some(role) && it.shortest_trip <= self.region.edge && !it.is_local
        })
    }

    /// How many players we have dialled as near, that are not behind our own router.
    pub(super) fn dialled_as_near(&self) -> usize {
        self.admitted().filter(|(_, link)| link.is_near && !link.is_local).count()
    }

    /// Whether to dial another, if so many `dials` are under way, and our uplink needs so many `takers`.
    /// Beyond the first few, each stands in for a player that is far.
    pub(super) fn lacks_near_players(&self, dials: usize, takers: usize) -> bool {
        let is_far = |link: &Link| {
            link.role == Some(Role::Player)
                && link.shortest_trip > self.region.edge
                && !link.is_near
        };
        let far = self.admitted().filter(|(_, link)| is_far(link)).count();
        let most = if self.region.places > 0 { far.min(self.added_places()) } else { 0 };
        let near = || self.in_region(Role::Player);
        let is_short = near().filter(|(_, link)| link.chosen).count() + dials < NEAR_PLAYERS
            || near().count() + dials < takers;
        let (dialled, has_room) =
            (self.dialled_as_near() + dials, self.count() + dials < self.all_places());
        dialled < NEAR_NAMED || (is_short && has_room && dialled < NEAR_NAMED + most)
    }

    /// Whether to dial those that a housemate names, which ends if they prove to be elsewhere.
    pub(super) fn lacks_housemates(&self, dials: usize) -> bool {
        let most = NEAR_NAMED + self.added_places();
        (1..HOUSEMATES_MAX).contains(&self.region.housemates)
            && dials < HOUSEMATE_DIALS
            && self.dialled_as_near() <= most
    }

    pub(super) fn lacks_near_seeders(&self, cx: &Context, dials: usize) -> bool {
        cx.role == Role::Player && self.in_region(Role::Seeder).count() + dials < NEAR_SEEDERS
    }

    /// Whether this link is one of our last to players in other regions.
    pub(super) fn joins_regions(&self, link: &Link) -> bool {
        let joins = |link: &Link| link.is_far && link.chosen && link.role == Some(Role::Player);
        joins(link) && self.links.values().filter(|it| joins(it)).count() <= FAR_KEPT
    }

    /// Now and then, asks a near neighbour for its own.
    pub(super) fn search_region(&mut self, cx: &mut Context, dials: usize, takers: usize) {
        let Region { places, search_at, searches, .. } = self.region;
        if places == 0 || cx.now < search_at || !self.lacks_near_players(dials, takers) {
            return;
        }
        let near = self.in_region(Role::Player).chain(self.in_region(Role::Seeder));
        let Some((id, _)) = near.choose(&mut cx.rng.mesh) else { return };
        self.ask_for_near(cx, id);
        self.region.search_at = cx.now + jitter(&mut cx.rng.mesh, SEARCH_PAUSE.0 * (1 << searches));
        self.region.searches = SEARCH_PAUSE.1.min(searches + 1);
    }

    pub(super) fn ask_for_near(&mut self, cx: &mut Context, id: LinkId) {
        self.update(id, |link| (link.may_introduce, link.was_asked_for_near) = (true, true));
        cx.send(id, Message::GetPeers);
    }
}
