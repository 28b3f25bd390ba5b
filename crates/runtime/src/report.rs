//! What a running peer tells its owner.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_net::PortFault;
use patchswarm_protocol::statements::Why;
use patchswarm_protocol::{Census, Progress, Role, Surroundings, Time};
use patchswarm_trust::{Manifest, PatchId, PeerId, UnlockKey};
use serde::Serialize;
use tokio::sync::mpsc;

use crate::{Stall, Totals};

/// Room for every attacker of a full launch to be expelled at once. The peer never waits for its
/// owner, so beyond this reports are lost.
const REPORTS_MAX: usize = 16_384;

/// Places that news of culprits leaves to all other reports. On an open patch there is no end to it.
const RESERVED: usize = 256;

/// Progress is left out while this many reports wait, since it would be stale when read.
const BACKLOG_MAX: usize = 16;

/// The rate forgets the past over about this long, so that the time left does not jump about.
const RATE_MEMORY: Duration = Duration::from_secs(5);

/// Takes the reports that come while there is no peer.
pub type Tell<'a> = &'a (dyn Fn(Report) + Sync);

/// Something that the owner of a peer may want to show. As JSON, it is what `--json` prints.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Report {
    /// Before all others, about once a second, while the manifest or a statement comes from the web.
    /// The bytes are those of that file.
    Fetching { done_bytes: u64 },
    /// The peer is on the network, under this key and at this address.
    Started { peer: PeerId, role: Role, listen: SocketAddr },
    /// About once a second.
    Progress(Status),
    /// Before the first of those, about once a second, while what an earlier run left is hashed.
    Checking { done_bytes: u64, total_bytes: u64 },
    /// Nothing has moved for a few seconds, or the reason for that has changed. The message says
    /// what to do. [`Status::stalled`] shows when it is over.
    Stalled { reason: Stall, message: String },
    /// The player has no ticket, for the reason in the message, and keeps asking for one if it has a login. It
    /// `uses_cdn` meanwhile if the studio allows that, and otherwise waits.
    NoTicket { uses_cdn: bool, message: String },
    /// The publisher has changed the addresses of the origins, or the mirrors.
    Amended { serial: u64, origins: Vec<String>, mirrors: Vec<String> },
    /// The publisher has withdrawn the patch. No block moves any more, and nothing is deleted. A
    /// player ends in [`Error::Withdrawn`](crate::Error::Withdrawn) once it has told its neighbours.
    Withdrawn { reason: String },
    /// The publisher has given out the key of a sealed release.
    Unlocked {
        #[serde(skip)]
        key: UnlockKey,
        /// See [`patchswarm_trust::Unlocking`].
        #[serde(skip)]
        at_ms: Option<u64>,
    },
    /// The channel now names this other release. An update that has not yet made the game ready goes on to it.
    Superseded {
        release: PatchId,
        #[serde(skip)]
        channel: String,
        /// Our own release, under the ledger that says so.
        #[serde(skip)]
        manifest: Box<Manifest>,
    },
    /// An update has no confirmation, and so leaves the game as it is. It keeps asking, unless its owner chooses to
    /// [go on](crate::Controls::go_on_unconfirmed). This comes again if the reason changes.
    Unconfirmed { reason: Why, message: String },
    /// The peer has sent all that [its budget](crate::Manners::upload_budget) allows.
    BudgetSpent { sent_bytes: u64 },
    /// What an origin's latest survey found.
    Census(Census),
    /// What an origin that surveys knows besides, whenever that has changed.
    Surroundings(Surroundings),
    /// One of [`Options::selected`](crate::Options::selected) is decoded, and may be read.
    Decoded { generation: u32 },
    /// The output is verified and synced. The counts are of all that came in this run. The save is
    /// `confirmed` if an origin had just said that the patch is not withdrawn or replaced.
    Saved { swarm_bytes: u64, mirror_bytes: u64, confirmed: bool },
    /// A web mirror is used for this reason. Each reason is told once.
    MirrorUsed { reason: crate::MirrorReason },
    /// A mirror that was working, or untried, has failed.
    MirrorFailed { url: String, message: String },
    /// This part of the saved output no longer matches. It is left as it is, and not served from there.
    Changed { generation: u32 },
    /// What was in the way of a download or a repair, and may be somebody's work, is kept in this
    /// new folder. Nothing there is ever deleted.
    SetAside {
        #[serde(serialize_with = "serialize_path")]
        to: PathBuf,
    },
    /// An origin's or a seeder's whole file has been hashed, and matches the manifest.
    Matched,
    /// Stored data has rotted, and is being fetched again.
    Damaged { generation: u32 },
    /// A peer is shut out for good, on the proof in this file.
    Expelled {
        culprit: PeerId,
        #[serde(serialize_with = "serialize_path")]
        proof: PathBuf,
    },
    /// An origin says that it holds proofs against these peers, so they are shut out.
    /// [`Controls::fetch_proof`](crate::Controls::fetch_proof) hurries for such a proof.
    Suspended { culprits: Vec<PeerId> },
    /// Our clock is this far ahead (or, if negative, behind). Nothing moves until it is right or corrected.
    Refused { error_ms: i64 },
    /// An origin's time servers put its clock this far ahead, or behind. Its stamps quote them.
    Doubted { error_ms: i64 },
    /// Whether most of an origin's time servers fail or disagree, so that its stamps tell no time.
    Abstaining { is_abstaining: bool },
    /// Whether the system keeps the clock of an origin that has no time servers. It is taken to at first.
    OwnClock { is_synchronised: bool },
    /// All that is now wrong with how this server is reached. It comes at each change, and there are none at first.
    PortFaults { faults: Vec<PortFault> },
    /// This peer now adds this much to the system's clock, or nothing any more; see
    /// [`Options::strict_clock`](crate::Options::strict_clock).
    Corrected { by_ms: i64 },
    /// Our clock is right again.
    Admitted,
    /// An origin will not let us in: we are `expelled`, or else it does not accept our ticket.
    TurnedAway { expelled: bool },
    /// This key has had its allowance of the patch from the publisher's servers, which now serve it slowly.
    Slowed,
}

/// Writes a path in a report. What is not Unicode becomes U+FFFD, or the whole report would be lost.
pub fn serialize_path<S: serde::Serializer>(path: &Path, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&path.to_string_lossy())
}

/// How a peer ended, if not with an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A player's output is verified and synced.
    Saved,
    /// It was stopped, with no output.
    Stopped,
}

/// Where a peer stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Status {
    /// The patch's size.
    pub total_bytes: u64,
    /// How much of it is here, checked or not. It falls if blocks turn out to be bad.
    pub done_bytes: u64,
    /// The recent rate of download.
    pub bytes_per_s: u64,
    /// The time left at that rate, unless the download stands still.
    pub left_s: Option<u64>,
    /// Why nothing moves, for as long as that is so.
    pub stalled: Option<Stall>,
    /// The links on this peer's port, with those of other patches and of strangers.
    #[serde(skip)]
    pub port_links: usize,
    /// The place in the list of seeders of a player's nearest region.
    #[serde(skip)]
    pub region: Option<usize>,
    /// The protocol's own figures.
    #[serde(flatten)]
    pub detail: Progress,
    /// What it has done so far.
    pub totals: Totals,
}

/// The peer's end of the reports.
#[derive(Clone)]
pub(crate) struct Reports(mpsc::Sender<Report>);

impl Reports {
    pub(crate) fn new() -> (Self, mpsc::Receiver<Report>) {
        let (sender, receiver) = mpsc::channel(REPORTS_MAX);
        (Self(sender), receiver)
    }

    pub(crate) fn tell_of_set_aside(&self, subfolders: Vec<PathBuf>) {
        subfolders.into_iter().for_each(|to| self.send(Report::SetAside { to }));
    }

    pub(crate) fn send(&self, report: Report) {
        let backlog = REPORTS_MAX - self.0.capacity();
        let backlog_max = match report {
            Report::Progress(_) | Report::Checking { .. } | Report::Census(_) => BACKLOG_MAX,
            // These come in thousands, and the save says as much as any that are left out.
            Report::Decoded { .. } => REPORTS_MAX / 2,
            Report::Surroundings(_) => REPORTS_MAX - RESERVED,
            Report::Expelled { .. } | Report::Suspended { .. } => REPORTS_MAX - RESERVED,
            _ => REPORTS_MAX,
        };
        if backlog < backlog_max {
            self.0.try_send(report).ok();
        }
    }
}

/// Turns a count of received bytes into a rate and a time left.
#[derive(Default)]
pub(crate) struct Speedometer {
    last: (Time, u64),
    /// Bytes and seconds, both fading, so that the first readings are not pulled towards zero.
    bytes: f64,
    seconds: f64,
}

impl Speedometer {
    pub(crate) fn since(start: Time) -> Self {
        Self { last: (start, 0), ..Self::default() }
    }

    pub(crate) fn status(&mut self, now: Time, totals: Totals, total: u64, at: Progress) -> Status {
        let received = totals.received_bytes + totals.mirror_bytes;
        let elapsed = now - self.last.0;
        let kept = (-elapsed.div_duration_f64(RATE_MEMORY)).exp();
        self.bytes = self.bytes * kept + (received - self.last.1) as f64;
        self.seconds = self.seconds * kept + elapsed.as_secs_f64();
        self.last = (now, received);

        let bytes_per_s = if self.seconds > 0.0 { (self.bytes / self.seconds) as u64 } else { 0 };
        let done_bytes = total.min(at.held_bytes());
        let left_s = (bytes_per_s > 0).then(|| (total - done_bytes).div_ceil(bytes_per_s));
        Status {
            port_links: 0,
            region: None,
            total_bytes: total,
            done_bytes,
            bytes_per_s,
            left_s,
            stalled: None,
            detail: at,
            totals,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resumed_download_is_timed_by_what_arrives_now() {
        let mut meter = Speedometer::default();
        for second in 1..4 {
            let at = Progress { verified_bytes: 50_000 + 1024 * second, ..Progress::default() };
            let now = Time::from_start(Duration::from_secs(second));
            let totals = Totals { received_bytes: 1024 * second, ..Totals::default() };
            let status = meter.status(now, totals, 50_000 + 10_240, at);
            assert_eq!((status.bytes_per_s, status.left_s), (1024, Some(10 - second)));
        }
    }

    #[test]
    fn unread_progress_cannot_crowd_out_a_save() {
        let (reports, mut receiver) = Reports::new();
        let status =
            Speedometer::default().status(Time::ZERO, Totals::default(), 1, Progress::default());
        (0..2 * REPORTS_MAX).for_each(|_| reports.send(Report::Progress(status)));
        let saved = Report::Saved { swarm_bytes: 1, mirror_bytes: 0, confirmed: false };
        reports.send(saved.clone());
        assert_eq!(std::iter::from_fn(|| receiver.try_recv().ok()).last(), Some(saved));
    }

    #[test]
    fn nor_can_unread_news_of_culprits() {
        let (reports, mut receiver) = Reports::new();
        for culprit in std::iter::repeat_n(PeerId([7; 32]), REPORTS_MAX) {
            reports.send(Report::Suspended { culprits: vec![culprit] });
            reports.send(Report::Expelled { culprit, proof: PathBuf::new() });
        }
        let saved = Report::Saved { swarm_bytes: 1, mirror_bytes: 0, confirmed: false };
        reports.send(saved.clone());
        assert_eq!(std::iter::from_fn(|| receiver.try_recv().ok()).last(), Some(saved));
    }
}
