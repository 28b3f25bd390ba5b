//! What each peer has, and what each of its neighbours has that it lacks.
//!
//! No block has a name here. A link keeps the number of blocks that both its ends lack. A block
//! that crosses the link leaves that number alone, so a neighbour's stock can be drained. One from
//! a third peer is taken to be any of those that the receiver lacks, with equal chance.

use patchswarm_protocol::lag::{Forecast, Progress};
use rayon::prelude::*;

use crate::clock::Clock;
use crate::peer::{CRUMB, Link, Peer};
use crate::share::{Inflow, Market};
use crate::swarm::Swarm;

/// A downlink that is this full over a step has queued at times, which shows a peer its capacity.
const FULL_SHARE: f32 = 0.95;

/// What a step did to a peer's lack, as its neighbours need it.
#[derive(Clone, Copy)]
struct Change {
    before: f32,
    after: f32,
    /// The share of what it holds that the coming key will not release.
    late: f32,
}

impl Swarm<'_> {
    pub(crate) fn take_in(&mut self) {
        let from_mirrors = self.draw_from_mirrors();
        self.market.seed(from_mirrors.iter().sum());
        let Self { peers, physics, clock, routes, market, .. } = self;
        let Market { signs, stalls, levels, .. } = &*market;
        let proofs = self.justice.proof_blocks(physics);
        let take = |(id, peer): (usize, &mut Peer)| {
            let Inflow { all, useful, paid } = market.inflow(id);
            let mirrored = from_mirrors.get(id).copied().unwrap_or(0.0);
            peer.from_mirrors += f64::from(mirrored);
            peer.from_sources += paid + mirrored;
            peer.taking_from_players = (useful - paid).max(0.0) / clock.span;
            let (before, late) = (peer.lack, routes.late_share(id, physics.interval));
            peer.take(useful + mirrored, all + mirrored, proofs, *clock);
            if peer.taking
                >= FULL_SHARE * physics.download_rate(peer.down, peer.links.len(), peer.giving)
            {
                peer.capacity = Some(peer.taking.max(1.0));
            }
            if clock.ends_with_key() {
                peer.held *= late;
                peer.forecast = peer.foresee(clock.end());
            }
            Change { before, after: peer.lack, late }
        };
        let changes: Vec<Change> = peers.par_iter_mut().enumerate().map(take).collect();

        peers.par_iter_mut().zip(stalls).enumerate().for_each(|(id, (peer, stall))| {
            let mut sent = 0.0;
            for (link, (inward, outward)) in
                peer.links.iter_mut().zip(stall.inward.iter().zip(&stall.outward))
            {
                let other = link.peer as usize;
                let (got, gave) = (levels.flow(other, id, inward), levels.flow(id, other, outward));
                sent += gave;
                link.note_use(got, gave, clock.end());
                let got = if signs[other].useful { got } else { 0.0 };
                let gave = if signs[id].useful { gave } else { 0.0 };
                link.overlap((changes[id], got), (changes[other], gave), clock.ends_with_key());
            }
            peer.giving = sent / clock.span;
            peer.sent += f64::from(sent);
        });
    }
}

impl Peer {
    /// What it would say of its wait at `now`. It knows its downlink only once it has filled it.
    pub(crate) fn foresee(&self, now: f32) -> Forecast {
        let waited = (now.max(self.ready_at) - self.arrives_at).max(1e-3);
        let at_best = |blocks: f32| f64::from(self.capacity.map_or(0.0, |rate| blocks / rate));
        let progress = Progress {
            done: 1.0 - f64::from(self.lack) / f64::from(self.blocks + 1.0),
            from_sources: f64::from(self.from_sources / (self.blocks - self.lack).max(1.0))
                .min(1.0),
            rest_at_best: f64::from(self.lack / self.best_rate.max(1.0)),
        };
        // The launches that are too large to simulate are of players that soon leave.
        let wait = progress.expected_wait(waited.into(), 0.0);
        let urgency = self.pace.map_or(1.0, |pace| pace.urgency);
        Forecast { wait: wait * urgency, solo: at_best(self.blocks) }
    }

    fn take(&mut self, useful: f32, all: f32, proofs: f32, clock: Clock) {
        let of_proofs = (proofs - self.proofs).min(useful);
        let gained = (useful - of_proofs).min(self.lack);
        self.proofs += of_proofs;
        self.received += f64::from(all);
        self.held += gained;
        self.lack -= gained;
        if gained > 0.0 {
            self.fed_at = clock.end();
        }
        if self.lack < CRUMB && gained > 0.0 {
            // The last blocks come at the last step's rate, not spread over the whole of this one.
            self.fed_at = clock.now + (gained / self.taking).min(clock.span);
            self.lack = 0.0;
        }
        self.taking = all / clock.span;
        self.best_rate = self.best_rate.max(self.taking);
    }
}

impl Link {
    fn note_use(&mut self, got: f32, gave: f32, now: f32) {
        self.trickle += got;
        if self.trickle >= 1.0 {
            (self.trickle, self.gave_at) = (0.0, now);
        }
        if gave > 0.0 {
            self.took_at = now;
        }
    }

    /// Each end comes with what it got over this link.
    fn overlap(&mut self, us: (Change, f32), them: (Change, f32), key: bool) {
        let still_lacked = |(change, got): (Change, f32)| match change.after > 0.0 {
            true => (change.after / (change.before - got).max(change.after)).min(1.0),
            false => 0.0,
        };
        let (ours, theirs) = (still_lacked(us), still_lacked(them));
        self.theirs_held = (self.theirs_held + self.neither * (1.0 - theirs)) * ours;
        self.ours_held = (self.ours_held + self.neither * (1.0 - ours)) * theirs;
        self.neither *= ours * theirs;
        if key {
            self.theirs_held *= them.0.late;
            self.ours_held *= us.0.late;
        }
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_scenario::Role;

    use super::*;

    fn link(neither: f32) -> Link {
        let (peer, role, dialled) = (0, Role::Player, true);
        let [opened_at, gave_at, trickle, took_at, theirs_held, ours_held] = [0.0; 6];
        Link {
            peer,
            role,
            dialled,
            opened_at,
            gave_at,
            trickle,
            took_at,
            neither,
            theirs_held,
            ours_held,
        }
    }

    fn change(before: f32, after: f32) -> Change {
        Change { before, after, late: 0.0 }
    }

    #[test]
    fn taking_from_a_neighbour_drains_it() {
        let mut link = link(80.0);
        link.overlap((change(100.0, 80.0), 20.0), (change(80.0, 80.0), 0.0), true);
        assert_eq!(link.neither, 80.0);
    }

    #[test]
    fn a_neighbours_new_blocks_wait_for_the_key() {
        let mut link = link(100.0);
        link.overlap((change(100.0, 100.0), 0.0), (change(100.0, 50.0), 0.0), false);
        assert_eq!((link.neither, link.theirs_held), (50.0, 50.0));
        link.overlap((change(100.0, 100.0), 0.0), (change(50.0, 50.0), 0.0), true);
        assert_eq!((link.neither, link.theirs_held), (50.0, 0.0));
    }
}
