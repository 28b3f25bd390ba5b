//! What each of a node's peers is told, and what goes on record once a second.

use std::mem::{discriminant, replace, take};

use patchswarm_protocol::{Event, Progress, Role, Surroundings};

use super::Driver;
use super::release::Release;
use super::stalls::Situation;
use crate::{Report, Status, Totals};

impl Driver {
    /// Ends a turn. An event goes to the lead's peer alone, unless it bears on how each release is shown.
    pub(super) fn deliver_news(&mut self) {
        self.releases.iter_mut().flat_map(|it| &mut it.peer).for_each(|it| it.flush());
        for report in take(&mut self.news) {
            let is_for_all = self.note_if_standing(&report)
                || matches!(report, Report::Census(_) | Report::Expelled { .. });
            let mut peers = self.releases.iter().flat_map(|it| &it.peer);
            match (peers.next(), self.player()) {
                (Some(lead), _) => {
                    peers.filter(|_| is_for_all).for_each(|it| it.reports.send(report.clone()));
                    lead.reports.send(report);
                }
                (None, player) => player.into_iter().for_each(|it| (it.tell)(report.clone())),
            }
        }
    }

    /// Says whether the report holds until another does away with it. A server's later peers get those too.
    fn note_if_standing(&mut self, report: &Report) -> bool {
        use Report::{Abstaining, Admitted, Corrected, Doubted, OwnClock, PortFaults, Refused};
        let is_standing = matches!(
            report,
            Refused { .. }
                | Doubted { .. }
                | Corrected { .. }
                | Admitted
                | Abstaining { .. }
                | OwnClock { .. }
                | PortFaults { .. }
                | Report::Surroundings(_)
        );
        if matches!(report, Admitted) {
            self.standing.retain(|it| !matches!(it, Refused { .. } | Doubted { .. }));
        } else if is_standing && self.role != Role::Player && self.sharing.is_some() {
            self.standing.retain(|it| discriminant(it) != discriminant(report));
            self.standing.push(report.clone());
        }
        is_standing
    }

    /// Adds what the node has done since the last call to the totals of the lead's peer, so that nobody counts it twice.
    /// A key is disclosed for every release.
    pub(super) fn credit_the_lead(&mut self) {
        let mut peers = self.releases.iter_mut().flat_map(|it| &mut it.peer);
        let Some(peer) = peers.next() else { return };
        peers.for_each(|it| it.totals.keys_disclosed += self.totals.keys_disclosed);
        let now = [self.links.sent(), self.links.received(), self.mirrors.throttle.mirror_bytes()];
        let before = replace(&mut self.credited, now);
        let [sent_bytes, received_bytes, mirror_bytes] =
            std::array::from_fn(|it| now[it] - before[it]);
        peer.totals = peer.totals
            + Totals { sent_bytes, received_bytes, mirror_bytes, ..take(&mut self.totals) };
    }

    pub(super) fn record_a_sample(&mut self) {
        let received_bytes = self.links.received() + self.mirrors.throttle.mirror_bytes();
        let progress = self.machine.node().progress();
        self.record.add(self.at.true_us, Event::Sample { received_bytes, progress });
        if let Some(control) = self.links.take_control() {
            self.record.add(self.at.true_us, control);
        }
        if self.role != Role::Player {
            self.record.add(self.at.true_us, self.links.take_served());
        }
        self.credit_the_lead();
    }

    pub(super) fn sample(&mut self) {
        self.record_a_sample();
        for at in 0..self.releases.len() {
            // A server has nothing more to say of a withdrawn release.
            if self.role == Role::Player || self.releases[at].stands() {
                let report = self.progress_of(at);
                self.releases[at]
                    .peer
                    .iter_mut()
                    .zip(report)
                    .for_each(|(peer, it)| peer.news.push(it));
            }
        }
        if let Some(census) = self.machine.node().census()
            && replace(&mut self.census_at_ms, census.at_ms) != census.at_ms
        {
            self.news.push(Report::Census(census.clone()));
        }
        self.mind_port();
        let now = self.at.now.monotonic;
        let surroundings = self.machine.node().surroundings().map(|it| Surroundings {
            is_unreached: self.own_address.tick(self.links.manifest(), self.links.network(), now),
            ..it
        });
        if surroundings != self.surroundings {
            self.surroundings = surroundings.clone();
            self.news.extend(surroundings.map(Report::Surroundings));
        }
    }

    /// For the peer of the release at this place, if it has one.
    pub(super) fn progress_of(&mut self, at: usize) -> Option<Report> {
        let (progress, node) = (self.node_progress_of(at), self.machine.node());
        let peer = self.releases[at].peer.as_mut()?;
        let size = peer.saving.patch().wanted_bytes();
        let status = peer.speedometer.status(self.at.now.monotonic, peer.totals, size, progress);
        self.budget.best_rate = self.budget.best_rate.max(status.bytes_per_s * 8);
        let unread = if peer.is_recounting { node.unread_bytes() } else { 0 };
        peer.is_recounting = unread > 0;
        Some(if peer.is_recounting && !peer.saving.awaits_clearance {
            Report::Checking { done_bytes: size.saturating_sub(unread), total_bytes: size }
        } else {
            let (stalled, region) = (peer.stalls.current(), node.region());
            Report::Progress(Status {
                stalled,
                port_links: self.links.network().port_links(),
                region,
                ..status
            })
        })
    }

    fn node_progress_of(&self, at: usize) -> Progress {
        match self.sharing.is_some() && self.role != Role::Player {
            true => self.machine.node().progress_of(self.releases[at].id()),
            false => self.machine.node().progress(),
        }
    }

    pub(super) fn watch_for_stalls(&mut self) {
        let may_wait = !self.mirrors.has_delivered() && self.wishes().trades();
        for at in 0..self.releases.len() {
            let (progress, stands) = (self.node_progress_of(at), self.releases[at].stands());
            let Release { peer: Some(peer), numbering, manifest, .. } = &mut self.releases[at]
            else {
                continue;
            };
            let lacks_blocks = progress.verified_bytes < peer.saving.patch().wanted_bytes();
            let is_waiting = match self.role {
                Role::Origin => false,
                Role::Seeder => lacks_blocks || progress.refused || progress.links == 0,
                Role::Player => peer.saved_at.is_none() && (lacks_blocks || progress.refused),
            };
            let situation = Situation {
                now: self.at.now.monotonic,
                progress,
                is_waiting: is_waiting && may_wait && stands,
                turned_away: self.turned_away,
                is_ticketless: self.ticketless.is_some(),
                terms: manifest.terms(),
            };
            peer.news.extend(peer.stalls.tick(&situation, self.links.network()));
            if let (Some(selected), Some(_)) =
                (&peer.saving.patch().selected, peer.stalls.current())
            {
                let offered = self.machine.node().offered().into_iter();
                let mut offered = Vec::from_iter(offered.filter_map(|it| numbering.generation(it)));
                offered.sort_unstable();
                selected.set_offered(offered);
            }
        }
    }
}
