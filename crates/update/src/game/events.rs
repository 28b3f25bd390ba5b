//! What a [`Game`](crate::Game) tells its launcher, and the queue in which that waits.

use std::collections::VecDeque;
use std::sync::Arc;

use patchswarm_runtime as runtime;

use crate::updater::backlog_max;
use crate::{Error, Report, State, Status};

/// Beyond so many waiting events, a new state replaces the last one even if that was of another kind.
const STATES_MAX: usize = 1024;

/// Names one call of [`update`](crate::Game::update), [`repair`](crate::Game::repair) or
/// [`check`](crate::Game::check). They count from 1.
pub type CallId = u64;

/// Something that a launcher may want to show or answer.
#[derive(Clone, Debug)]
pub enum Event {
    /// The state has changed. A reader that is behind misses only figures.
    State(State),
    /// Each call ends in exactly one of these, after the state that it has led to.
    Ended {
        /// What the call returned.
        call: CallId,
        /// An update has succeeded once the game is verified and synced.
        result: Result<(), Arc<Error>>,
    },
    /// The answer to a [check](crate::Game::check), just before its end.
    Status(Box<Status>),
    /// Answer with [`set_token`](crate::Game::set_token).
    NeedsToken,
    /// Any report of an update or of sharing, but for those of progress.
    Report(Report),
    /// The game has let go of every file and port.
    Closed,
}

#[derive(Default)]
pub(super) struct Events {
    waiting: VecDeque<Event>,
    /// The last state that was queued.
    state: Option<State>,
    has_news: bool,
}

impl Events {
    pub(super) fn push(&mut self, event: Event) {
        self.waiting.push_back(event);
        self.has_news = true;
    }

    pub(super) fn push_state(&mut self, state: State) {
        if self.state.as_ref() == Some(&state) {
            return;
        }
        let is_full = self.waiting.len() >= STATES_MAX;
        let is_stale =
            |it: &mut Event| matches!(it, Event::State(it) if is_full || it.state == state.state);
        self.waiting.pop_back_if(is_stale);
        self.push(Event::State(state.clone()));
        self.state = Some(state);
    }

    pub(super) fn push_report(&mut self, report: Report) {
        use runtime::Report::{Checking, Fetching, Progress};
        let is_progress = match &report {
            Report::Peer(it) => matches!(**it, Progress(_) | Checking { .. } | Fetching { .. }),
            other => matches!(other, Report::Phase { .. }),
        };
        if !is_progress && self.waiting.len() < backlog_max(&report) {
            self.push(Event::Report(report));
        }
    }

    pub(super) fn last_state(&self) -> Option<State> {
        self.state.clone()
    }

    pub(super) fn pop(&mut self) -> Option<Event> {
        self.waiting.pop_front()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether an event has been queued since the last call.
    pub(super) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }
}
