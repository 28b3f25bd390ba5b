//! Shows a peer's reports: as JSON on standard output, and as a log or to a person on standard error.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stderr, stdout};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::{MirrorReason, Options, Part, Report, Status};
use patchswarm_trust::{PatchId, PeerId};
use serde::Serialize;

use crate::failure::Failure;
use crate::outlet::{EVENTS, REMARKS};

const SLOWED: &str = "this key has already had the whole patch from the publisher's servers, so they \
                      now send it slowly; other players serve it as before, and it will finish";

/// Without a terminal, one progress report in this many is printed, so that logs stay short.
const PLAIN_EVERY: u32 = 5;

/// A person is told of so many expulsions. A player comes to hold the proofs of thousands.
const EXPULSIONS_SHOWN: u32 = 3;

/// How a command tells what happens. If in neither way, it talks to a person.
#[derive(Clone, Copy, Default)]
pub(crate) struct Voice {
    pub(crate) json: bool,
    pub(crate) log: bool,
}

impl Voice {
    fn is_personal(self) -> bool {
        !self.json && !self.log
    }
}

#[derive(Default)]
pub(crate) struct Screen {
    voice: Voice,
    path: PathBuf,
    /// Present while there is a download to show.
    bar: Option<ProgressBar>,
    progress_reports: u32,
    /// Present for an update: when it began, or last printed a line in the bar's place.
    fraction_said_at: Option<Instant>,
    expulsions: u32,
    /// Present if the process serves several patches, so that each line says whose it is.
    patch: Option<PatchId>,
}

impl Screen {
    pub(crate) fn new(options: &Options, voice: Voice) -> Self {
        let (path, is_player) = match &options.part {
            Part::Player { output, .. } => (output.clone(), true),
            Part::Origin { path, .. } | Part::Seeder { path, .. } => (path.clone(), false),
        };
        let bar = is_player.then(new_bar);
        Self { voice, path, bar, ..Self::default() }
    }

    /// Its bar shows [a fraction](Self::show_fraction) of all the work, and not the peer's bytes.
    pub(crate) fn of_an_update(install: &Path, voice: Voice) -> Self {
        let style = ProgressStyle::with_template("{percent:>3}% {wide_bar} {msg}");
        let bar = Some(new_bar().with_style(style.expect("the template is valid")));
        Self {
            voice,
            path: install.into(),
            bar,
            fraction_said_at: Some(Instant::now()),
            ..Self::default()
        }
    }

    /// For what is about no one peer.
    pub(crate) fn of_process(voice: Voice) -> Self {
        Self { voice, ..Self::default() }
    }

    pub(crate) fn naming(self, patch: Option<PatchId>) -> Self {
        Self { patch, ..self }
    }

    pub(crate) fn show_json(&self, event: &impl Serialize) {
        #[derive(Serialize)]
        struct Line<'a, T> {
            #[serde(flatten)]
            event: &'a T,
            #[serde(skip_serializing_if = "Option::is_none")]
            patch: Option<PatchId>,
        }
        if self.voice.json
            && let Ok(line) = serde_json::to_string(&Line { event, patch: self.patch })
        {
            EVENTS.send(&line);
        }
    }

    /// Says something to the person, or to the log.
    pub(crate) fn show_line(&self, line: &str) {
        if self.voice.log {
            tracing::info!("{line}");
        } else if self.voice.is_personal() {
            self.say(line);
        }
    }

    pub(crate) fn show_fraction(&mut self, fraction: f64, doing: String) {
        let percent = (fraction * 100.0) as u64;
        let is_due = |it: &mut Instant| it.elapsed().as_secs() >= PLAIN_EVERY.into();
        match self.bar.as_ref().filter(|_| self.voice.is_personal()) {
            Some(bar) if !bar.is_hidden() => {
                bar.set_length(100);
                bar.set_position(percent);
                bar.set_message(doing);
            }
            Some(_) if self.fraction_said_at.take_if(is_due).is_some() => {
                self.fraction_said_at = Some(Instant::now());
                self.say(&format!("{percent}% {doing}"));
            }
            _ => {}
        }
    }

    pub(crate) fn end_bar(&mut self) {
        self.bar = None;
    }

    fn span(&self) -> Option<tracing::span::EnteredSpan> {
        self.patch
            .map(|patch| tracing::error_span!("patch", id = &patch.to_string()[..12]).entered())
    }

    pub(crate) fn show(&mut self, report: &Report) {
        if self.voice.log {
            let _span = self.span();
            patchswarm_monitor::log_report(report);
        }
        self.show_json(report);
        if !self.voice.is_personal() {
            return;
        }
        if let Report::Saved { .. } = report {
            self.bar = None;
        }
        if let Some(line) = self.describe(report) {
            self.say(&line);
        }
    }

    pub(crate) fn show_http(&self, address: SocketAddr) {
        let url = format!("http://{address}/");
        if self.voice.log {
            let _span = self.span();
            tracing::info!(%url, "serving HTTP");
        }
        self.show_json(&serde_json::json!({ "event": "http", "url": url }));
        if self.voice.is_personal() {
            self.say(&format!("metrics are at {url}metrics"));
        }
    }

    pub(crate) fn show_end(&self) {
        if self.voice.log {
            tracing::info!("stopped");
        }
    }

    fn say(&self, line: &str) {
        match self.bar.as_ref().filter(|bar| !bar.is_hidden()) {
            Some(bar) => drop(bar.suspend(|| writeln!(stderr(), "{line}"))),
            None => REMARKS.send(line),
        }
    }

    fn describe(&mut self, report: &Report) -> Option<String> {
        let path = self.path.display();
        Some(match report {
            Report::Progress(at) => return self.progress(at.done_bytes, at.total_bytes, pace(at)),
            &Report::Checking { done_bytes, total_bytes } => {
                return self.progress(done_bytes, total_bytes, "checking what is on disk".into());
            }
            Report::Fetching { .. } => return None,
            Report::Amended { .. } => "the publisher has changed the origins or mirrors".into(),
            Report::Unlocked { .. } => "the publisher has unlocked the release".into(),
            Report::Superseded { .. } => "the channel now names another release".into(),
            // The error that follows says it all.
            Report::Withdrawn { .. } => return None,
            Report::BudgetSpent { sent_bytes } => {
                format!("sent {}, which ends the budget for uploads", HumanBytes(*sent_bytes))
            }
            Report::Stalled { message, .. } => format!("stalled: {message}"),
            // Origins and seeders have no screen, but a log.
            Report::Census(_) | Report::Matched | Report::Doubted { .. } => return None,
            Report::Abstaining { .. } | Report::OwnClock { .. } | Report::PortFaults { .. } => {
                return None;
            }
            Report::Surroundings(_) => return None,
            Report::Decoded { .. } | Report::Suspended { .. } => return None,
            Report::Started { peer, listen, .. } => format!("listening on {listen} as {peer}"),
            Report::Saved { .. } => format!("saved {path}"),
            Report::MirrorUsed { reason } => {
                format!("using a web mirror, because {}", why(*reason))
            }
            Report::NoTicket { message, .. }
            | Report::MirrorFailed { message, .. }
            | Report::Unconfirmed { message, .. } => message.clone(),
            Report::Changed { generation } => format!(
                "generation {generation} of {path} has changed since it was saved, and is \
                 left as it is; to restore it, run this command again with --repair"
            ),
            Report::SetAside { to } => format!(
                "what was in the way may be somebody's work, and is kept in {}",
                to.display()
            ),
            Report::Damaged { generation } => {
                format!("generation {generation} is damaged on disk; fetching it again")
            }
            Report::Expelled { culprit, proof } => {
                self.expulsions += 1;
                return expulsion(self.expulsions, culprit, proof);
            }
            Report::Refused { error_ms } => format!(
                "refused: this computer's clock is at least {:.1} s {}; the transfer goes on \
                 once that is corrected",
                error_ms.unsigned_abs() as f64 / 1000.0,
                if *error_ms < 0 { "behind" } else { "ahead" },
            ),
            Report::Corrected { by_ms: 0 } => "using this computer's time again".into(),
            Report::Corrected { by_ms } => format!(
                "using the origins' time, which is {:+.1} s from this computer's; the system's \
                 clock is unchanged",
                *by_ms as f64 / 1000.0,
            ),
            Report::Admitted => "the clock is accepted again".into(),
            Report::Slowed => SLOWED.into(),
            Report::TurnedAway { expelled: true } => {
                "this peer is expelled: an origin holds proof that its key signed a forged block, \
                 and nobody will serve it; ask the publisher for a ticket for a new identity"
                    .into()
            }
            Report::TurnedAway { expelled: false } => {
                "an origin refused this peer's ticket; ask the publisher for a new one".into()
            }
        })
    }

    /// Moves the bar, or returns a line if there is no terminal to draw one on.
    fn progress(&mut self, done_bytes: u64, total_bytes: u64, pace: String) -> Option<String> {
        let bar = self.bar.as_ref().filter(|_| self.fraction_said_at.is_none())?;
        if !bar.is_hidden() {
            bar.set_length(total_bytes);
            bar.set_position(done_bytes);
            bar.set_message(pace);
            return None;
        }
        self.progress_reports += 1;
        (self.progress_reports % PLAIN_EVERY == 1).then(|| {
            let percent = done_bytes * 100 / total_bytes.max(1);
            let (done, total) = (HumanBytes(done_bytes), HumanBytes(total_bytes));
            format!("{percent}% {done} of {total}, {pace}")
        })
    }
}

/// For a remark that must not keep a command from finishing its work.
pub(crate) fn print(line: impl Display) {
    writeln!(stdout(), "{line}").ok();
}

/// For what a command was run to learn. A reader that has closed the pipe has read all it wants.
pub(crate) fn answer(line: impl Display) -> Result<(), Failure> {
    match writeln!(stdout(), "{line}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result.to("write", "the standard output".as_ref())?),
    }
}

pub(crate) fn show_failure(failure: &Failure, voice: Voice) {
    let reason = patchswarm_runtime::without_password(&failure.to_string());
    if voice.json {
        show_error_event(failure.exit_code(), &reason);
    }
    if voice.log && tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!(code = failure.exit_code(), reason = %reason, "failed");
    } else {
        REMARKS.send(&format!("error: {reason}"));
    }
}

pub(crate) fn show_error_event(code: u8, message: &str) {
    let line = serde_json::json!({ "event": "error", "code": code, "message": message });
    EVENTS.send_last(&line.to_string());
}

pub(crate) fn bar_style() -> ProgressStyle {
    ProgressStyle::with_template("{percent:>3}% {wide_bar} {bytes} of {total_bytes}, {msg}")
        .expect("the template is valid")
}

fn new_bar() -> ProgressBar {
    ProgressBar::no_length().with_style(bar_style()).with_finish(ProgressFinish::AndClear)
}

fn expulsion(count: u32, culprit: &PeerId, proof: &Path) -> Option<String> {
    if count <= EXPULSIONS_SHOWN {
        let (culprit, proof) = (culprit.short(), proof.display());
        return Some(format!("expelled {culprit} for a forged block; proof: {proof}"));
    }
    let folder = proof.parent().filter(|_| count == EXPULSIONS_SHOWN + 1)?;
    Some(format!("further expulsions are not shown; their proofs are in {}", folder.display()))
}

fn why(reason: MirrorReason) -> &'static str {
    match reason {
        MirrorReason::Refused => "the swarm refuses this peer",
        MirrorReason::NoLink => "no peer can be reached directly",
        MirrorReason::NoOrigin => "no origin answers",
        MirrorReason::Starved => "the swarm is sending nothing",
        MirrorReason::Behind => "the swarm alone is too slow for the deadline or the least rate",
    }
}

fn pace(status: &Status) -> String {
    let (rate, links) = (HumanBytes(status.bytes_per_s), status.detail.links);
    if let Some(stall) = status.stalled {
        return format!("stalled: {}", stall.summary());
    }
    match status.left_s.map(Duration::from_secs) {
        Some(left) if status.totals.mirror_bytes > 0 && !left.is_zero() => {
            format!("{rate}/s, {} left, {links} linked and a mirror", HumanDuration(left))
        }
        _ if status.detail.refused => "waiting for the clock to be set right".into(),
        _ if status.done_bytes == status.total_bytes => "verifying".into(),
        _ if links == 0 => "looking for peers".into(),
        Some(left) => format!("{rate}/s, {} left, {links} linked", HumanDuration(left)),
        None => format!("waiting for blocks, {links} linked"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_launchs_expulsions_take_four_lines() {
        let line = |count| expulsion(count, &PeerId([7; 32]), "evidence/a.proof".as_ref());
        let lines: Vec<_> = (1..=12_500).filter_map(line).collect();
        assert!(lines.len() == 4 && lines[3].ends_with("in evidence"), "{lines:?}");
    }
}
