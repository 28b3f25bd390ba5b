//! What a follower fetches, serves and deletes. It is decided from one look at the channels, with no I/O and no clock.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use patchswarm_protocol::wire::RELEASES_MAX;
use patchswarm_trust::{ChannelState, GameId, PatchId};

/// The releases that some channels list.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// Each to be served, with the place of the first channel that names it for players.
    pub(super) carried: BTreeMap<PatchId, Option<usize>>,
    pub(super) left_out: BTreeMap<PatchId, LeftOut>,
}

/// Why a listed release is not served.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LeftOut {
    /// Its game's node is full.
    NoRoom,
    /// It is withdrawn, and would keep the port for an origin whose key has been revoked.
    InTheWay,
}

/// What is to be deleted.
#[derive(Debug, PartialEq)]
pub(super) struct Sweep {
    /// These stay, with all their objects.
    pub(super) wanted: BTreeSet<PatchId>,
    /// Those that were listed in this run, and no longer are.
    pub(super) dropped: BTreeSet<PatchId>,
    /// Whether releases go too that this run has never seen listed.
    pub(super) is_full: bool,
}

impl Plan {
    /// The `channels` are in the order of their places. A release that players are given comes before any earlier one.
    pub(super) fn of(
        channels: &[(usize, GameId, ChannelState)],
        in_the_way: &BTreeSet<PatchId>,
    ) -> Self {
        let named = channels
            .iter()
            .flat_map(|(place, game, it)| it.named().map(move |patch| (game, patch, Some(*place))));
        let earlier = channels
            .iter()
            .flat_map(|(_, game, it)| it.served().map(move |patch| (game, patch, None)));
        let (mut plan, mut counts) = (Self::default(), BTreeMap::<_, usize>::new());
        for (game, patch, named_on) in named.chain(earlier) {
            let count = counts.entry(game).or_default();
            match plan.carried.entry(patch) {
                Entry::Occupied(_) => {}
                Entry::Vacant(_) if in_the_way.contains(&patch) => {
                    _ = plan.left_out.insert(patch, LeftOut::InTheWay)
                }
                Entry::Vacant(_) if *count >= RELEASES_MAX => {
                    _ = plan.left_out.insert(patch, LeftOut::NoRoom)
                }
                Entry::Vacant(place) => {
                    place.insert(named_on);
                    *count += 1;
                }
            }
        }
        plan
    }

    pub(super) fn listed(&self) -> BTreeSet<PatchId> {
        self.carried.keys().copied().collect()
    }

    /// The next release to start, of those that are `ready`. Live ones come first, and earlier ones wait while any
    /// `is_fetching`, since they will find most of their objects here.
    pub(super) fn next(
        &self,
        running: &BTreeSet<PatchId>,
        is_fetching: bool,
        is_whole: impl Fn(PatchId) -> bool,
        is_ready: impl Fn(PatchId) -> bool,
    ) -> Option<PatchId> {
        // A release that is ending still has its place in the node.
        let is_full = running.len() >= RELEASES_MAX
            && running.iter().any(|it| !self.carried.contains_key(it));
        let is_due = |&(&patch, named_on): &(&PatchId, &Option<usize>)| {
            !is_full
                && !running.contains(&patch)
                && is_ready(patch)
                && (named_on.is_some() || !is_fetching || is_whole(patch))
        };
        self.carried
            .iter()
            .filter(is_due)
            .min_by_key(|it| it.1.unwrap_or(usize::MAX))
            .map(|it| *it.0)
    }

    /// A channel that has not been read may list what the store does not know of. So until the server `knows_all`, only
    /// what it has seen dropped may go.
    pub(super) fn sweep(
        &self,
        running: &BTreeSet<PatchId>,
        once_listed: &BTreeSet<PatchId>,
        knows_all: bool,
    ) -> Sweep {
        let wanted = &self.listed() | running;
        Sweep { dropped: once_listed - &wanted, wanted, is_full: knows_all }
    }
}

impl Sweep {
    pub(super) fn deletes(&self, patch: PatchId) -> bool {
        !self.wanted.contains(&patch) && (self.is_full || self.dropped.contains(&patch))
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Game, Identity};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn release(number: u32) -> PatchId {
        let mut id = [0; 32];
        id[..4].copy_from_slice(&number.reverse_bits().to_be_bytes());
        PatchId(id)
    }

    /// A server whose releases start and end when its plan says, and at random moments.
    #[derive(Default)]
    struct Server {
        running: BTreeSet<PatchId>,
        once_listed: BTreeSet<PatchId>,
        stored: BTreeSet<PatchId>,
    }

    impl Server {
        fn step(&mut self, plan: &Plan, knows_all: bool, rng: &mut StdRng) {
            self.running.retain(|it| plan.carried.contains_key(it) || rng.random_bool(0.7));
            let next =
                plan.next(&self.running, rng.random(), |it| self.stored.contains(&it), |_| true);
            self.running.extend(next);
            self.stored.extend(next);
            self.once_listed.extend(plan.listed());
            let sweep = plan.sweep(&self.running, &self.once_listed, knows_all);
            for gone in Vec::from_iter(self.stored.extract_if(.., |it| sweep.deletes(*it))) {
                assert!(!self.running.contains(&gone) && !plan.carried.contains_key(&gone));
                assert!(self.once_listed.remove(&gone) || knows_all);
            }
            assert!(self.running.len() <= RELEASES_MAX);
        }
    }

    #[test]
    fn in_any_history_a_node_is_never_overfull_and_ends_with_what_players_are_given() {
        let game = Game::new(Identity::from_bytes(&[1; 32]).id(), "sky").id();
        for seed in 0..40 {
            let (mut rng, mut server) = (StdRng::seed_from_u64(seed), Server::default());
            let channel = |place| (place, game, ChannelState::default());
            let mut channels = Vec::from_iter((0..rng.random_range(1..40)).map(channel));
            for number in 0..300 {
                let at = rng.random_range(0..channels.len());
                let state = &mut channels[at].2;
                // Some are promotions of what another channel has.
                let pushed = release(number - rng.random_range(0..=number.min(1)));
                state.earlier.splice(..0, state.live.replace(pushed));
                state.earlier.truncate(rng.random_range(0..4));
                if rng.random_bool(0.02) {
                    (server.running, server.once_listed) = Default::default();
                }
                for _ in 0..rng.random_range(0..4) {
                    server.step(&Plan::of(&channels, &BTreeSet::new()), rng.random(), &mut rng);
                }
            }
            let plan = Plan::of(&channels, &BTreeSet::new());
            (0..300).for_each(|_| server.step(&plan, true, &mut rng));
            let all = BTreeSet::from_iter(channels.iter().flat_map(|it| it.2.served()));
            assert!(
                channels.iter().flat_map(|it| it.2.named()).all(|it| server.running.contains(&it))
            );
            assert_eq!(server.running.len(), all.len().min(RELEASES_MAX), "seed {seed}");
            assert_eq!(
                (&server.stored, &BTreeSet::from_iter(plan.left_out.into_keys())),
                (&server.running, &(&all - &server.running))
            );
        }
    }
}
