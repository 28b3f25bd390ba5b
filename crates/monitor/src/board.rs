//! All that is known of one release's peer, gathered from its reports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use patchswarm_protocol::{Census, Role};
use patchswarm_runtime::files::read_own;
use patchswarm_runtime::{Options, Report, Status, Totals};
use patchswarm_trust::{Manifest, PeerId, Proof, Terms};
use patchswarm_update::Release;

use crate::estimate::Estimate;
use crate::history::History;
use crate::servers::{Servers, State};

/// So many key intervals, and the second or two that a report takes.
const PATIENCE: (u32, Duration) = (3, Duration::from_secs(2));

/// A copy that has not grown for so many key intervals is stuck.
const STUCK_INTERVALS: u32 = 12;

/// The newest proofs of an open patch take the places of older ones. This is well over what its disk holds.
const OPEN_EXPULSIONS_MAX: usize = 100_000;

pub(crate) struct Board {
    pub(crate) manifest: Manifest,
    /// Origins only, since no other peer has a dashboard.
    pub(crate) release: Option<Release>,
    /// Those that the latest statement lists.
    pub(crate) servers: Servers,
    /// How many players have lately failed with each exit code.
    pub(crate) failures: BTreeMap<u8, u32>,
    pub(crate) role: Role,
    state: PathBuf,
    proofs_in: PathBuf,
    pub(crate) started_at: Instant,
    pub(crate) peer: Option<PeerId>,
    /// The latest, and when it came.
    pub(crate) status: Option<(Status, Instant)>,
    /// What the release's earlier peers have counted.
    earlier: Totals,
    /// While the copy is not whole: the most bytes that it has had, and since when.
    lacking: Option<(u64, Instant)>,
    /// Whether the manifest chooses an origin's port, and the one that it has.
    port: (bool, Option<u16>),
    /// Whether nothing has come by the address that players are given, not even a probe.
    is_unreached: bool,
    /// Since when an origin has confirmed nothing.
    pub(crate) unsure_since: Option<Instant>,
    /// Since the latest status, there has been work that may go on with no peer, and so with no status.
    pub(crate) is_at_other_work: bool,
    /// When the count of disclosed keys last rose.
    disclosed_at: Option<Instant>,
    pub(crate) saved: bool,
    /// How far ahead an origin's time servers put its clock, while they do.
    pub(crate) doubted_ms: Option<i64>,
    /// What a seeder adds to its clock, while it does.
    pub(crate) corrected_ms: Option<i64>,
    /// An origin's stamps tell no time, since most of its time servers fail.
    pub(crate) is_abstaining: bool,
    /// An origin's stamps state its own clock, which no time service keeps.
    pub(crate) is_unsynchronised: bool,
    pub(crate) port_faults: Vec<patchswarm_runtime::PortFault>,
    pub(crate) turned_away: bool,
    pub(crate) withdrawn: bool,
    pub(crate) swarm: Option<Estimate>,
    /// What the survey before that found.
    pub(crate) swarm_before: Option<Estimate>,
    /// Whether any survey has found a seeder.
    pub(crate) has_had_seeders: bool,
    pub(crate) history: History,
    /// Origins only. One for each proof on disk, so not much longer than the peer's own list.
    pub(crate) expulsions: BTreeMap<PeerId, Expulsion>,
}

pub(crate) struct Expulsion {
    pub(crate) at_ms: u64,
    pub(crate) proof: PathBuf,
}

/// The proof in this file, unless it has rotted.
pub(crate) fn read_proof(path: &Path, manifest: &Manifest) -> Option<Proof> {
    let proof = Proof::from_bytes(&read_own(path).ok()??).ok()?;
    proof.clone().verify(manifest).ok().map(|_| proof)
}

impl Board {
    pub(crate) fn new(options: &Options, now: Instant) -> Self {
        let is_origin = options.part.role() == Role::Origin;
        let mut board = Self {
            manifest: options.manifest.clone(),
            release: is_origin
                .then(|| Release::maybe_sealed(options.manifest.clone(), None).ok())
                .flatten(),
            servers: Servers::default(),
            failures: BTreeMap::new(),
            role: options.part.role(),
            state: options.state.clone(),
            proofs_in: options.folder_of_proofs().unwrap_or(&options.state).into(),
            started_at: now,
            peer: None,
            status: None,
            earlier: Totals::default(),
            lacking: None,
            port: (options.listen.is_none(), None),
            is_unreached: false,
            unsure_since: None,
            is_at_other_work: false,
            disclosed_at: None,
            saved: false,
            doubted_ms: None,
            corrected_ms: None,
            is_abstaining: false,
            is_unsynchronised: false,
            port_faults: Vec::new(),
            turned_away: false,
            withdrawn: false,
            swarm: None,
            swarm_before: None,
            has_had_seeders: false,
            history: History::default(),
            expulsions: BTreeMap::new(),
        };
        board.list_servers(options.manifest.terms(), now);
        board
    }

    pub(crate) fn observe(&mut self, report: &Report, now: Instant) {
        match report {
            Report::Started { peer, listen, .. } => {
                (self.peer, self.port.1) = (Some(*peer), Some(listen.port()));
                (self.doubted_ms, self.is_abstaining, self.is_unsynchronised) = Default::default();
                self.port_faults.clear();
                self.earlier = self.totals();
                self.status.iter_mut().for_each(|(status, _)| status.totals = Totals::default());
                self.recall_expulsions();
                if let Ok(amended) =
                    patchswarm_runtime::amended_manifest(&self.state, &self.manifest)
                {
                    self.list_servers(amended.terms(), now);
                }
            }
            Report::Progress(status) => {
                let before = self.status.map_or(0, |(status, _)| status.totals.keys_disclosed);
                if status.totals.keys_disclosed > before {
                    self.disclosed_at = Some(now);
                }
                // An amnesty or a lapse has voided proofs. A slow disk may have their files for a while yet.
                if (status.detail.expelled as usize) < self.expulsions.len()
                    || self.status.is_some_and(|it| status.detail.expelled < it.0.detail.expelled)
                {
                    self.expulsions.retain(|_, it| patchswarm_runtime::files::may_exist(&it.proof));
                }
                let most = self.lacking.filter(|it| it.0 >= status.done_bytes);
                let is_lacking = status.detail.verified_bytes < status.total_bytes;
                self.lacking = is_lacking.then_some(most.unwrap_or((status.done_bytes, now)));
                (self.status, self.is_at_other_work) = (Some((*status, now)), false);
            }
            Report::Unconfirmed { .. } => self.is_at_other_work = true,
            Report::Census(census) => self.count(census, now),
            Report::Saved { .. } => self.saved = true,
            Report::Expelled { culprit, proof } if self.role == Role::Origin => {
                self.list(*culprit, proof);
            }
            Report::Doubted { error_ms } => self.doubted_ms = Some(*error_ms),
            Report::Corrected { by_ms } => self.corrected_ms = (*by_ms != 0).then_some(*by_ms),
            Report::Abstaining { is_abstaining } => self.is_abstaining = *is_abstaining,
            Report::OwnClock { is_synchronised } => self.is_unsynchronised = !is_synchronised,
            Report::PortFaults { faults } => self.port_faults.clone_from(faults),
            Report::Admitted => self.doubted_ms = None,
            Report::Amended { origins, mirrors, .. } => {
                self.servers.set_lists(origins, mirrors, now)
            }
            Report::Surroundings(found) => {
                self.servers.hear(&found.origins, now);
                self.unsure_since = self.unsure_since.or(Some(now)).filter(|_| found.withholds_yes);
                self.is_unreached = found.is_unreached;
                self.failures.clone_from(&found.failures);
            }
            // No later report comes, and there are no neighbours any more.
            Report::Withdrawn { .. } => {
                (self.withdrawn, self.swarm) = (true, None);
                self.failures.clear();
                self.status.iter_mut().for_each(|(status, _)| status.detail.links = 0);
            }
            Report::Unlocked { key, .. } if self.release.is_some() => {
                self.release = Release::maybe_sealed(self.manifest.clone(), Some(*key)).ok();
            }
            Report::TurnedAway { .. } => self.turned_away = true,
            _ => {}
        }
    }

    /// For a release whose peer starts again.
    pub(crate) fn go_on_from(&mut self, before: &Self) {
        (self.earlier, self.lacking) = (before.totals(), before.lacking);
    }

    /// Of all the release's peers so far.
    pub(crate) fn totals(&self) -> Totals {
        self.earlier + self.status.map_or_else(Totals::default, |(it, _)| it.totals)
    }

    pub(crate) fn is_stuck(&self, now: Instant) -> bool {
        let time = self.manifest.terms().key_interval * STUCK_INTERVALS;
        self.role != Role::Player && self.lacking.is_some_and(|(_, since)| now - since > time)
    }

    /// Whether players are sent elsewhere than to this origin. With `--listen`, another port may be forwarded.
    pub(crate) fn is_on_the_wrong_port(&self) -> bool {
        let listed = self.own_place().and_then(|it| self.servers.origins.get(usize::from(it)));
        let listed = listed.and_then(|it| it.address.rsplit_once(':')?.1.parse::<u16>().ok());
        self.is_unreached
            || self.port.0 && listed.zip(self.port.1).is_some_and(|(listed, own)| listed != own)
    }

    /// Seconds since an origin last disclosed a key, or since any other peer last got one.
    pub(crate) fn key_age_s(&self, now: Instant) -> Option<f64> {
        match self.role {
            Role::Origin => self.disclosed_at.map(|at| (now - at).as_secs_f64()),
            _ => Some(self.status?.0.detail.key_age_ms? as f64 / 1000.0),
        }
    }

    /// How long a key may be overdue, or another origin silent.
    pub(crate) fn patience(&self) -> Duration {
        self.manifest.terms().key_interval * PATIENCE.0 + PATIENCE.1
    }

    /// For the start of a sentence.
    pub(crate) fn title(&self) -> String {
        match &self.release {
            Some(release) => format!("Version {}", release.index().version),
            None => format!("Patch {:.12}", self.manifest.id()),
        }
    }

    /// Only an origin that has no time servers is called unsynchronised, and it abstains only in doubt.
    pub(crate) fn doubts_its_clock(&self) -> bool {
        self.doubted_ms.is_some() || (self.is_abstaining && self.is_unsynchronised)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.status.is_some_and(|(it, _)| it.detail.verified_bytes >= self.manifest.layout().size())
    }

    /// The port of a server that serves the whole release.
    pub(crate) fn serves_at(&self) -> Option<u16> {
        self.port.1.filter(|_| self.is_whole() && !self.withdrawn && !self.is_at_other_work)
    }

    pub(crate) fn failed(&self) -> u64 {
        self.failures.values().copied().map(u64::from).sum()
    }

    /// This origin's place in the manifest.
    pub(crate) fn own_place(&self) -> Option<u8> {
        self.manifest.origin_index(&self.peer?)
    }

    pub(crate) fn origin_states(&self, now: Instant) -> impl Iterator<Item = State> {
        (0..).zip(&self.servers.origins).map(move |(place, origin)| {
            if self.own_place() == Some(place) {
                State::Up
            } else {
                origin.state(self.patience(), now)
            }
        })
    }

    fn list_servers(&mut self, terms: &Terms, now: Instant) {
        let origins = Vec::from_iter(terms.origins.iter().map(|it| it.address.clone()));
        self.servers.set_lists(&origins, &terms.mirrors, now);
    }

    fn count(&mut self, census: &Census, now: Instant) {
        let swarm =
            Estimate::of(census, self.release.as_ref().map_or(0, |it| it.index().payloads.len()));
        let sent_bytes = self.status.map_or(0, |(status, _)| status.totals.sent_bytes);
        self.history.add(now - self.started_at, &swarm, sent_bytes);
        self.has_had_seeders |= swarm.seeders.value > 0;
        self.swarm_before = self.swarm.replace(swarm);
    }

    /// Those of earlier runs. The peer has verified their proofs by the time it has started.
    fn recall_expulsions(&mut self) {
        if self.role == Role::Origin {
            match patchswarm_runtime::proofs(&self.proofs_in, &self.manifest) {
                Ok(proofs) => proofs.iter().for_each(|(culprit, path)| self.list(*culprit, path)),
                Err(error) => tracing::warn!(%error, "earlier expulsions are not listed"),
            }
        }
    }

    fn list(&mut self, culprit: PeerId, proof: &Path) {
        let written = proof.metadata().and_then(|metadata| metadata.modified());
        let at = written.unwrap_or_else(|_| SystemTime::now()).duration_since(UNIX_EPOCH);
        let at_ms = at.unwrap_or_default().as_millis() as u64;
        self.expulsions.insert(culprit, Expulsion { at_ms, proof: proof.into() });
        if self.manifest.terms().open && self.expulsions.len() >= OPEN_EXPULSIONS_MAX {
            self.expulsions.retain(|_, it| patchswarm_runtime::files::may_exist(&it.proof));
        }
    }
}

#[cfg(test)]
impl Board {
    pub(crate) fn example(role: Role, now: Instant) -> Self {
        use patchswarm_trust::{Identity, Layout};

        let key = Identity::from_bytes(&[1; 32]);
        let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(key.id()));
        let manifest = Manifest::publish(&[0][..], layout, terms, &key).unwrap();
        let part = patchswarm_runtime::Part::Seeder { path: "game".into(), repair: true };
        Self { role, ..Self::new(&Options::new(manifest, part, "state".into()), now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voided_proof_leaves_the_list_however_late_its_file_is_deleted() {
        let (now, folder) = (Instant::now(), tempfile::tempdir().unwrap());
        let (mut board, proof) = (Board::example(Role::Origin, now), folder.path().join("proof"));
        std::fs::write(&proof, []).unwrap();
        board.list(PeerId([1; 32]), &proof);
        board.observe(&Report::Progress(Status::default()), now);
        std::fs::remove_file(proof).unwrap();
        board.observe(&Report::Progress(Status::default()), now);
        assert!(board.expulsions.is_empty());
    }

    #[test]
    fn the_peers_of_one_release_are_counted_together() {
        let (now, role) = (Instant::now(), Role::Player);
        let mut board = Board::example(role, now);
        for received_bytes in [700, 20] {
            let (peer, listen) = (PeerId([1; 32]), ([127, 0, 0, 1], 1).into());
            board.observe(&Report::Started { peer, role, listen }, now);
            let totals = Totals { received_bytes, ..Totals::default() };
            board.observe(&Report::Progress(Status { totals, ..Status::default() }), now);
        }
        assert_eq!(board.totals().received_bytes, 720);
    }
}
