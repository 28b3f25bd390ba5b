//! The launch as it happens, on standard error: a bar for each group of players,
//! and above the bars a line for each fault, refusal and expulsion. Without a
//! terminal, the bars become a line every few seconds.

mod expulsions;
mod headlines;

use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use patchswarm_scenario::timeline::Event;
use patchswarm_scenario::{Action, PeerIndex, Plan, Role, seconds};

use crate::net::Mode;
use crate::process::News;
use crate::stage::Stage;
use headlines::Headlines;

const REDRAW_US: u64 = 100_000;
const PLAIN_STATUS_US: u64 = 5_000_000;

pub(crate) struct Display<'a> {
    plan: &'a Plan,
    release_us: u64,
    screen: MultiProgress,
    status: ProgressBar,
    groups: Vec<(Vec<PeerIndex>, ProgressBar)>,
    held_bytes: Vec<u64>,
    saved: Vec<bool>,
    headlines: Headlines<'a>,
    drawn_us: u64,
    plain_status_us: u64,
    closed: bool,
    /// Otherwise a peer's loopback address is not the user's.
    on_loopback: bool,
}

impl<'a> Display<'a> {
    pub(crate) fn new(stage: &'a Stage<'a>, release_us: u64) -> Self {
        let plan = stage.plan;
        eprintln!(
            "{}: {:.1} MiB to {} peers, {} of them attackers; seed {}, --net {}",
            plan.name,
            plan.patch_bytes as f64 / f64::from(1 << 20),
            plan.peers.len(),
            plan.peers.iter().filter(|peer| !peer.honest()).count(),
            plan.seed,
            stage.network.name(),
        );
        let screen = MultiProgress::new();
        let style = |template| ProgressStyle::with_template(template).expect("a valid template");
        let bar_style = style("{prefix:>12.bold} {bar:40.green/black.bright} {percent:>3}%  {msg}");
        let (mut groups, here) = (Vec::new(), Vec::from_iter(stage.peers_here()));
        for group in here.chunk_by(|&a, &b| plan.peers[a].group == plan.peers[b].group) {
            let first = &plan.peers[group[0]];
            if first.role == Role::Player && first.honest() {
                let bar = ProgressBar::new(group.len() as u64 * plan.patch_bytes)
                    .with_style(bar_style.clone().progress_chars("━╸━"))
                    .with_prefix(first.group.clone());
                groups.push((group.to_vec(), screen.add(bar)));
            }
        }
        Self {
            plan,
            release_us,
            status: screen.add(ProgressBar::no_length().with_style(style("{wide_msg:.dim}"))),
            screen,
            groups,
            held_bytes: vec![0; plan.peers.len()],
            saved: vec![false; plan.peers.len()],
            headlines: Headlines::new(stage),
            drawn_us: release_us,
            plain_status_us: release_us,
            closed: false,
            on_loopback: stage.network.name() == Mode::Loopback.name(),
        }
    }

    /// The harness has taken this step.
    pub(crate) fn step(&mut self, action: Action) {
        self.headlines.step(action);
    }

    /// The harness has put this in its timeline.
    pub(crate) fn event(&mut self, peer: PeerIndex, event: Event) {
        self.headlines.event(peer, event);
    }

    /// A peer has printed this.
    pub(crate) fn news(&mut self, peer: PeerIndex, news: &News) {
        match *news {
            // As a share, since players of an update fetch different amounts.
            News::Progress { done_bytes, total_bytes } => {
                let share = done_bytes as f64 / total_bytes.max(1) as f64;
                self.held_bytes[peer] = (share * self.plan.patch_bytes as f64) as u64;
            }
            News::Saved { .. } => {
                (self.held_bytes[peer], self.saved[peer]) = (self.plan.patch_bytes, true)
            }
            News::Http { ref url } if self.on_loopback => self.headlines.dashboard(peer, url),
            News::Http { .. } | News::NeedsTicket => {}
            News::Expelled { .. } | News::Suspended { .. } => self.headlines.shut_out(peer, news),
            News::Refused { error_ms } => self.headlines.refused(peer, error_ms),
        }
    }

    /// Redraws, if it is time to. `cpu` is the machine's busy share.
    pub(crate) fn tick(&mut self, now_us: u64, cpu: f64) {
        if !self.closed && now_us >= self.drawn_us + REDRAW_US {
            self.draw(now_us, cpu);
        }
    }

    /// Draws one last time, and leaves the bars on the screen.
    pub(crate) fn close(&mut self, now_us: u64, cpu: f64) {
        self.plain_status_us = 0;
        self.draw(now_us, cpu);
        self.groups.iter().for_each(|(_, bar)| bar.abandon());
        self.status.abandon();
        self.closed = true;
    }

    fn draw(&mut self, now_us: u64, cpu: f64) {
        self.drawn_us = now_us;
        let clock = format!("{:7.1} s ", seconds(now_us - self.release_us));
        let lines = self.headlines.take();
        if !lines.is_empty() {
            self.screen.suspend(|| lines.iter().for_each(|line| eprintln!("{clock} {line}")));
        }
        let (mut players, mut all_saved, mut all_held) = (0, 0, 0);
        for (members, bar) in &self.groups {
            let saved = members.iter().filter(|&&peer| self.saved[peer]).count();
            let held: u64 = members.iter().map(|&peer| self.held_bytes[peer]).sum();
            bar.set_position(held);
            bar.set_message(format!("{saved} of {} saved", members.len()));
            (players, all_saved, all_held) =
                (players + members.len(), all_saved + saved, all_held + held);
        }
        let status = format!(
            "{clock} {:.0}% delivered, {all_saved} of {players} saved, {} expelled, CPU {:.0}%",
            100.0 * all_held as f64 / (players as u64 * self.plan.patch_bytes).max(1) as f64,
            self.headlines.expelled_count(),
            100.0 * cpu,
        );
        if self.screen.is_hidden() && now_us >= self.plain_status_us + PLAIN_STATUS_US {
            self.plain_status_us = now_us;
            eprintln!("{status}");
        }
        self.status.set_message(status);
    }
}
