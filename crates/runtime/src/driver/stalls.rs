//! Notices within ten seconds that a peer stands still, and finds out why.

use std::time::Duration;

use patchswarm_net::{Found, Network};
use patchswarm_protocol::{Progress, Time};
use patchswarm_trust::{Origin, Terms};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::addresses::addresses_of;
use super::joined;
use crate::{Report, Stall};

/// After standing still for this long with no keys, a peer probes the origins. A look-up and a
/// probe then have time to end before [`PATIENCE`] does.
const PROBE_AFTER: Duration = Duration::from_secs(2);
const LOOK_UP_MAX: Duration = Duration::from_secs(3);

/// Each probe costs an origin a handshake, and a whole launch may be stalled at once.
const PROBE_EVERY: Duration = Duration::from_secs(30);
/// So only so many of one name's addresses are probed.
const ADDRESSES_PROBED: usize = 4;

/// The longest that a peer stands still without a word. It is looked at only once a second.
const PATIENCE: Duration = Duration::from_secs(8);

/// A fault that has been found is reported sooner, unless the next dial gets through after all.
const PATIENCE_WITH_CAUSE: Duration = Duration::from_secs(4);

pub(super) struct Stalls {
    /// The most bytes that the peer has had: in all, and past a check. Only a new high is progress,
    /// so a polluter whose blocks come and go hides nothing.
    most: [u64; 2],
    moved_at: Time,
    probe_at: Time,
    /// Each ends in what is wrong with one origin, if anything is, and its address.
    probes: JoinSet<(Option<Stall>, String)>,
    findings: Vec<(Option<Stall>, String)>,
    /// The least of the last round's findings, so no fault if any origin answered.
    found: Option<(Option<Stall>, String)>,
    reported: Option<Stall>,
}

/// What the driver knows at a tick.
pub(super) struct Situation<'a> {
    pub(super) now: Time,
    pub(super) progress: Progress,
    /// Whether the peer has anything to wait for.
    pub(super) is_waiting: bool,
    pub(super) turned_away: bool,
    pub(super) is_ticketless: bool,
    pub(super) terms: &'a Terms,
}

impl Situation<'_> {
    /// Nothing has moved for so long. Even a key that is on time can be a whole interval away.
    fn awaits_key(&self, still: Duration) -> bool {
        (self.is_cut_off() || still < self.terms.key_interval * 3 / 2)
            && self.progress.unchecked_bytes > 0
    }

    /// Whether no origin's word reaches the peer.
    fn is_cut_off(&self) -> bool {
        let overdue_ms = self.terms.key_interval.as_millis() as u64 * 2;
        self.progress.links == 0 || self.progress.key_age_ms.is_none_or(|age| age > overdue_ms)
    }
}

impl Stalls {
    pub(super) fn new(now: Time) -> Self {
        Self {
            most: [0; 2],
            moved_at: now,
            probe_at: now,
            probes: JoinSet::new(),
            findings: Vec::new(),
            found: None,
            reported: None,
        }
    }

    pub(super) fn current(&self) -> Option<Stall> {
        self.reported
    }

    /// What the peer had has rotted, so fetching it again is progress too.
    pub(super) fn note_damage(&mut self) {
        self.most = [0; 2];
    }

    /// Returns a report when a stall begins, or its reason changes.
    pub(super) fn tick(&mut self, at: &Situation, network: &Network) -> Option<Report> {
        let Progress { verified_bytes, checked_bytes, unchecked_bytes, .. } = at.progress;
        let checked = verified_bytes + checked_bytes;
        let most = [self.most[0].max(checked + unchecked_bytes), self.most[1].max(checked)];
        if most != self.most || !at.is_waiting {
            *self = Self { most, ..Self::new(at.now) };
            return None;
        }
        let still = at.now - self.moved_at;
        let is_cut_off = at.is_cut_off();
        if is_cut_off && still >= PROBE_AFTER && !at.is_ticketless {
            self.probe(at, network);
        }

        let fault = self.found.as_ref().filter(|_| is_cut_off);
        let fault = fault.and_then(|(stall, origin)| Some(((*stall)?, Some(origin.as_str()))));
        let (reason, origin) = match fault {
            _ if at.terms.origins.is_empty() || at.is_ticketless => (Stall::NoMirror, None),
            _ if at.progress.refused => (Stall::ClockRefused, None),
            _ if at.turned_away && at.progress.links == 0 => (Stall::TurnedAway, None),
            Some(fault) => fault,
            None if at.progress.links == 0 => (Stall::NoPeers, None),
            None if at.awaits_key(still) => (Stall::NoKeys, None),
            None => (Stall::NoBlocks, None),
        };
        let patience = if reason < Stall::NoPeers { PATIENCE_WITH_CAUSE } else { PATIENCE };
        let is_news = still >= patience && self.reported.replace(reason) != Some(reason);
        is_news.then(|| Report::Stalled { reason, message: reason.message(origin) })
    }

    fn probe(&mut self, at: &Situation, network: &Network) {
        self.findings.extend(std::iter::from_fn(|| self.probes.try_join_next().map(joined)));
        if !self.probes.is_empty() {
            return;
        }
        self.found = self.findings.drain(..).min().or(self.found.take());
        if at.now >= self.probe_at {
            self.probe_at = at.now + PROBE_EVERY;
            for origin in &at.terms.origins {
                self.probes.spawn(examine(origin.clone(), network.clone()));
            }
        }
    }
}

/// The least of what is wrong at each of the origin's addresses.
pub(super) async fn examine(origin: Origin, network: Network) -> (Option<Stall>, String) {
    let found = timeout(LOOK_UP_MAX, addresses_of(&origin, &network)).await;
    let mut probes = JoinSet::new();
    for address in found.into_iter().flatten().take(ADDRESSES_PROBED) {
        let network = network.clone();
        probes.spawn(async move { network.probe(origin.key.0, address).await });
    }
    let stalls = probes.join_all().await.into_iter().map(|found| match found {
        Found::Origin => None,
        Found::Stranger => Some(Stall::OtherPatch),
        Found::OtherVersion => Some(Stall::OtherVersion),
        Found::TcpOnly => Some(Stall::UdpBlocked),
        Found::Nothing => Some(Stall::OriginDown),
    });
    (stalls.min().unwrap_or(Some(Stall::NameUnknown)), origin.address)
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::PeerId;

    use super::*;

    #[test]
    fn a_key_that_is_far_off_is_not_blamed_on_the_neighbours() {
        let key_interval = Duration::from_secs(3600);
        let terms = &Terms { key_interval, ..Terms::example(PeerId([1; 32])) };
        let progress =
            Progress { unchecked_bytes: 1, links: 1, key_age_ms: Some(0), ..Progress::default() };
        let at = Situation {
            now: Time::ZERO,
            progress,
            is_waiting: true,
            turned_away: false,
            is_ticketless: false,
            terms,
        };
        assert!(at.awaits_key(PATIENCE) && !at.awaits_key(key_interval * 2));
    }
}
