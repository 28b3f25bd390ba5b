//! Promise 9: players get what their channel offers, and nobody gets what it does not.

use patchswarm_scenario::timeline::{Act, Ending, Seen};
use patchswarm_scenario::{Offer, PeerIndex, Release, Role};

use super::Swarm;
use super::withdrawal::FRESH;
use crate::Promise;
use crate::spans::{NEVER, SECOND, Spans, Time};
use crate::summary::PeerSummary;
use crate::violation::Breaches;

/// A peer with an origin in reach must hold its ledger after so many key intervals, and so much more.
/// It allows for finding the swarm again after a cut.
const HEARING: (Time, Time) = (4, 20 * SECOND);

pub(crate) fn judge(swarm: &Swarm, out: &mut Breaches) {
    if !swarm.plan.channel {
        return;
    }
    let mut offers = swarm.plan.offers();
    offers.truncate(swarm.ledger_times.len() + 1);
    let confirmed = Vec::from_iter((0..offers.len()).map(|it| confirmed_at(swarm, it as u32)));
    for (index, peer) in swarm.honest() {
        let mut case = Case { swarm, offers: &offers, confirmed: &confirmed, index, peer, out };
        case.judge_installs();
        case.judge_withdrawn();
        case.judge_closed();
        case.judge_outcome();
    }
}

/// When the last origin gave a receipt for this ledger or a later one.
fn confirmed_at(swarm: &Swarm, ledger: u32) -> Time {
    let receipt = |origin| {
        let seen = swarm
            .peers
            .get(&origin)
            .iter()
            .flat_map(|it| &it.life.seen)
            .copied()
            .find(|&(_, seen)| matches!(seen, Seen::Receipt(number) if number >= ledger));
        seen.map_or(NEVER, |(time, _)| time)
    };
    swarm.plan.origins().map(receipt).max().unwrap_or(NEVER)
}

/// One honest peer.
struct Case<'a> {
    swarm: &'a Swarm<'a>,
    /// By the ledgers' numbers, as far as they came out.
    offers: &'a [Offer],
    confirmed: &'a [Time],
    index: PeerIndex,
    peer: &'a PeerSummary,
    out: &'a mut Breaches,
}

impl Case<'_> {
    /// 9a. A simulated player's save only ends its download, and needs no confirmation.
    fn judge_installs(&mut self) {
        let PeerSummary { life, conduct } = self.peer;
        for &(time, release) in &conduct.following.saves {
            self.judge_release(time, release, !self.swarm.is_simulated);
        }
        for (place, &(time, seen)) in life.seen.iter().enumerate() {
            let release = conduct.following.saved_by(time);
            let Some(release) = release.filter(|_| seen == Seen::Did(Act::Commit)) else {
                continue;
            };
            self.judge_release(time, release, true);
            if let Some((_, Seen::Holds(held))) = place.checked_sub(1).map(|it| life.seen[it])
                && !self.names(held as usize, release)
            {
                let what = format!("installed release {release} under a ledger that names another");
                self.out.add(Promise::InstallsWhatIsOffered, self.index, time, what);
            }
        }
    }

    fn judge_release(&mut self, time: Time, release: Release, is_install: bool) {
        let latest = self.swarm.ledger_times.partition_point(|&it| it <= time);
        let asked_by = time - FRESH - self.peer.life.frozen.iter().map(|it| it.len()).sum::<Time>();
        let known = self.confirmed.iter().rposition(|&it| is_install && it <= asked_by);
        // A ledger is in the store a moment before the harness can tell.
        let latest = if self.swarm.is_simulated { latest } else { latest + 1 };
        if !(known.unwrap_or(0)..=latest).any(|ledger| self.names(ledger, release)) {
            let what =
                format!("ended with release {release}, which its channel did not offer then");
            self.out.add(Promise::InstallsWhatIsOffered, self.index, time, what);
        }
    }

    /// 9b, for a peer that should have known.
    fn judge_withdrawn(&mut self) {
        for (release, sent) in &self.peer.conduct.following.sent {
            let withdraws = |it: &Offer| it.withdrawn.contains(release);
            let Some(ledger) = self.offers.iter().position(withdraws) else { continue };
            let should_know = self.could_hear_of(ledger as u32);
            if let Some((second, _)) =
                sent.iter().find(|(second, _)| should_know.contains(second.from))
            {
                let what = format!(
                    "sent blocks of hotfix {release}, long after an origin in reach had withdrawn it"
                );
                self.out.add(Promise::WithdrawnIsNotServed, self.index, second.from, what);
            }
        }
    }

    /// When it had had an origin in reach that held this ledger, for long enough.
    fn could_hear_of(&self, ledger: u32) -> Spans {
        let (swarm, mut spans) = (self.swarm, Spans::default());
        let hearing = HEARING.0 * swarm.key_interval() + HEARING.1;
        for origin in swarm.plan.origins() {
            let Some(PeerSummary { life, .. }) = swarm.peers.get(&origin) else { continue };
            let holds =
                life.since(|it| matches!(it, Seen::Holds(n) | Seen::Receipt(n) if n >= ledger));
            let in_reach = holds.and(&life.awake).minus(&swarm.cuts_between(self.index, origin));
            spans = spans.or(&in_reach.and(&self.peer.life.awake).after(hearing));
        }
        spans
    }

    /// 9c. Every seeder's ticket admits to the beta.
    fn judge_closed(&mut self) {
        for (&(release, to), &time) in &self.peer.conduct.following.first_shown {
            let latest = self.swarm.ledger_times.partition_point(|&it| it <= time);
            let is_public =
                |it: &Offer| it.live == release || it.rollout.is_some_and(|it| it.0 == release);
            let was_public = self.offers[..=latest].iter().any(is_public);
            let is_admitted =
                self.swarm.owner(to).is_some_and(|it| it.beta || it.role != Role::Player);
            if self.swarm.plan.hotfixes[release - 1].beta && !was_public && !is_admitted {
                let what = format!(
                    "showed the beta to {}, whose ticket is not for it",
                    self.swarm.label(to)
                );
                self.out.add(Promise::ClosedStaysClosed, self.index, time, what);
            }
        }
    }

    /// 9d. Promise 5a covers a player that has saved nothing.
    fn judge_outcome(&mut self) {
        let PeerSummary { life, conduct } = self.peer;
        let stays = life.processes.last().is_some_and(|it| it.ending == Ending::RunOver);
        let saved = conduct.following.saved_by(NEVER);
        if let Some(release) = saved.filter(|_| stays && self.swarm.plan.peers[self.index].scored)
            && !self.names(self.offers.len() - 1, release)
        {
            let what =
                format!("was left with release {release}, which its channel no longer offers");
            self.out.add(Promise::GetsTheHotfix, self.index, self.swarm.end, what);
        }
    }

    fn names(&self, ledger: usize, release: Release) -> bool {
        let player = &self.swarm.plan.peers[self.index];
        self.offers.get(ledger).is_some_and(|offer| offer.names(release, player))
    }
}
