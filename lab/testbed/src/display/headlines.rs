//! Puts what happens into words, and keeps a crowd's doings to one line.

use std::collections::BTreeMap;

use console::style;
use patchswarm_scenario::timeline::{Ending, Event};
use patchswarm_scenario::{Action, PeerIndex, Stop, seconds};
use patchswarm_trust::PeerId;

use super::expulsions::Expulsions;
use crate::process::News;
use crate::stage::Stage;
use crate::sys;

/// More peers than this in one line are counted instead of named.
const NAMES_MAX: usize = 3;

pub(super) struct Headlines<'a> {
    stage: &'a Stage<'a>,
    lines: Vec<String>,
    /// Who has suffered what since the lines were last taken.
    victims: BTreeMap<String, Vec<PeerIndex>>,
    expulsions: Expulsions,
}

impl<'a> Headlines<'a> {
    pub(super) fn new(stage: &'a Stage<'a>) -> Self {
        Self {
            stage,
            lines: Vec::new(),
            victims: BTreeMap::new(),
            expulsions: Expulsions::default(),
        }
    }

    pub(super) fn step(&mut self, action: Action) {
        let cut = |cut: usize| self.names(&Vec::from_iter(self.stage.plan.cuts[cut].side.clone()));
        let what = match action {
            Action::Stop(_, Stop::Leave) => "told to leave".into(),
            Action::Stop(_, Stop::Crash) => "crashed".into(),
            Action::Stop(_, Stop::Wipe) => "crashed, disk wiped".into(),
            Action::Stop(_, Stop::Rollback(_)) => "crashed, disk rolled back".into(),
            Action::Rot(..) => "disk rotted".into(),
            Action::Pause(_) => "paused".into(),
            Action::Freeze(_) => "frozen".into(),
            Action::Resume(_) => "resumed".into(),
            Action::StepClock(_, by_us) => format!("clock stepped by {:+} s", by_us as f64 / 1e6),
            Action::NewPort(_) => "given a new port".into(),
            Action::Cut(index) => return self.lines.push(fault(&cut(index), "cut off")),
            Action::Heal(index) => return self.lines.push(fault(&cut(index), "joined again")),
            Action::Start(_) | Action::Snapshot(..) => return,
        };
        self.victims.entry(what).or_default().extend(action.peer());
    }

    pub(super) fn event(&mut self, peer: PeerIndex, event: Event) {
        match event {
            Event::Up { .. } if self.stage.plan.peers[peer].honest() => {
                self.expulsions.started(peer);
            }
            Event::Down { how } => {
                self.expulsions.ended(peer);
                if matches!(how, Ending::Exited(1..) | Ending::Signalled(_)) {
                    let log = std::fs::read_to_string(self.stage.log(peer)).unwrap_or_default();
                    let died = style(format!("{} died", self.names(&[peer]))).for_stderr().red();
                    self.lines.push(format!("{died} ({how:?}): {}", last_words(&log)));
                }
            }
            _ => {}
        }
    }

    pub(super) fn refused(&mut self, peer: PeerIndex, error_ms: i64) {
        let side = if error_ms > 0 { "ahead" } else { "behind" };
        self.victims.entry(format!("refused, clock too far {side}")).or_default().push(peer);
    }

    pub(super) fn dashboard(&mut self, origin: PeerIndex, url: &str) {
        let line =
            format!("{} serves its dashboard at {}", self.names(&[origin]), style(url).bold());
        self.lines.push(line);
    }

    pub(super) fn shut_out(&mut self, by: PeerIndex, news: &News) {
        if !self.stage.plan.peers[by].honest() {
            return;
        }
        for culprit in self.expulsions.hear(by, news, sys::now_us()) {
            let caught = style(format!("{} caught", self.culprit(culprit))).for_stderr().magenta();
            self.lines.push(format!("{caught}: {} has shut it out", self.names(&[by])));
        }
    }

    pub(super) fn expelled_count(&self) -> usize {
        self.expulsions.count()
    }

    /// What there is to tell since the last call.
    pub(super) fn take(&mut self) -> Vec<String> {
        for (what, peers) in std::mem::take(&mut self.victims) {
            self.lines.push(fault(&self.names(&peers), &what));
        }
        for (culprit, peers, took_us) in self.expulsions.take_complete() {
            let took_s = seconds(took_us);
            let out = style(format!("{} expelled", self.culprit(culprit))).for_stderr().green();
            self.lines.push(format!("{out} by all {peers} honest peers, {took_s:.2} s later"));
        }
        std::mem::take(&mut self.lines)
    }

    fn culprit(&self, key: PeerId) -> String {
        let Some(index) = self.stage.ids.iter().position(|id| *id == key) else {
            return format!("new identity {}", &key.to_string()[..8]);
        };
        let peer = &self.stage.plan.peers[index];
        let conduct = peer.attack.map_or("HONEST".into(), |attack| attack.kind.to_string());
        format!("{} ({conduct})", peer.name)
    }

    fn names(&self, peers: &[PeerIndex]) -> String {
        let name = |&peer: &PeerIndex| self.stage.plan.peers[peer].name.as_str();
        let named = Vec::from_iter(peers.iter().take(NAMES_MAX).map(name)).join(", ");
        match peers.len().saturating_sub(NAMES_MAX) {
            0 => named,
            more => format!("{named} and {more} more"),
        }
    }
}

fn fault(who: &str, what: &str) -> String {
    format!("{who}: {}", style(what).for_stderr().yellow())
}

/// A panic's message, which a backtrace may follow, or else the last line.
fn last_words(log: &str) -> &str {
    let panic = log.rsplit_once(" panicked at ").and_then(|(_, rest)| rest.lines().nth(1));
    panic.or(log.trim().lines().next_back()).unwrap_or("its log is empty")
}
