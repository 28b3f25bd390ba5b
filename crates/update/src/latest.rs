//! Asking the origins whether a copy of a channel is the latest, for the few steps that depend on it.
//!
//! A stale copy has the same bytes as it had while it was the latest, so no file can show that.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Act, Cleared, Controls, UnconfirmedReason};

use crate::Error;

const ASK_AGAIN: Duration = Duration::from_secs(5);
const STOP_LOOK_EVERY: Duration = Duration::from_millis(50);

const NEEDS_AN_ORIGIN: &str = "waiting to hear that this copy of the channel is the latest: no origin \
    answers; the game is unchanged and can be played; still asking";

/// Clones share the answer. The default has nobody to ask.
#[derive(Clone, Default)]
pub(crate) struct Latest {
    question: Option<Arc<Question>>,
    /// See [`Self::is_confirmed_in_time`].
    pub(crate) patience: Duration,
}

struct Question {
    peer: runtime::Options,
    controls: Controls,
    answer: OnceLock<Option<Cleared>>,
    awaited: OnceLock<Cleared>,
}

impl Latest {
    /// For the channel by which this peer's manifest came.
    pub(crate) fn of(peer: &runtime::Options, controls: &Controls) -> Self {
        let (peer, controls) = (peer.clone(), controls.clone());
        let question =
            Question { peer, controls, answer: OnceLock::new(), awaited: OnceLock::new() };
        let question = question.peer.manifest.via().is_some().then(|| question.into());
        Self { question, patience: Duration::ZERO }
    }

    /// Whether an origin that follows the channel has no later copy. Fails if one has a copy that names
    /// another release. The first call may block for some seconds.
    pub(crate) fn is_confirmed(&self) -> Result<bool, Error> {
        Ok(self.ask()?.is_some_and(Cleared::is_confirmed))
    }

    /// The same, for whether nothing speaks against the channel, such as its expiry.
    pub(crate) fn holds(&self) -> Result<bool, Error> {
        Ok(self.ask()?.is_some())
    }

    /// Like [`Self::is_confirmed`], but silence is no refusal. It waits for an origin's yes as a commit does, and
    /// fails as that does once its patience is over. The web's yes is none, since a stale copy has that too.
    pub(crate) fn is_confirmed_in_time(&self, tell: runtime::Tell) -> Result<bool, Error> {
        let is_an_origins = |it: &Cleared| it.is_confirmed() || it.origins_time_ms().is_some();
        let first = self.ask()?.filter(|it| !is_an_origins(it));
        let Some((question, first)) = self.question.as_deref().zip(first) else {
            return self.is_confirmed();
        };
        let (since, mut has_the_webs, mut is_told) = (Instant::now(), first.is_confirmed(), false);
        let left = || self.patience.saturating_sub(since.elapsed());
        while question.awaited.get().is_none() && !question.controls.goes_on_unconfirmed() {
            if has_the_webs {
                if !std::mem::replace(&mut is_told, true) {
                    let (reason, message) = (UnconfirmedReason::NoAnswer, NEEDS_AN_ORIGIN.into());
                    tell(runtime::Report::Unconfirmed { reason, message });
                }
                if left().is_zero() {
                    return Err(runtime::Error::Unconfirmed.into());
                }
                let again_at = Instant::now() + left().min(ASK_AGAIN);
                while Instant::now() < again_at && !question.controls.is_stopped() {
                    std::thread::sleep(STOP_LOOK_EVERY);
                }
            }
            match question.put(Act::Commit, left(), tell)?.ok_or(runtime::Error::Unconfirmed)? {
                cleared if is_an_origins(&cleared) => _ = question.awaited.set(cleared),
                _ => has_the_webs = true,
            }
        }
        Ok(question.awaited.get().is_some_and(Cleared::is_confirmed))
    }

    fn ask(&self) -> Result<Option<&Cleared>, Error> {
        let Some(question) = self.question.as_deref() else { return Ok(None) };
        if let Some(known) = question.answer.get() {
            return Ok(known.as_ref());
        }
        let cleared = question.put(Act::Keep, Duration::ZERO, &drop)?;
        Ok(question.answer.get_or_init(|| cleared).as_ref())
    }
}

impl Question {
    fn put(
        &self,
        act: Act,
        patience: Duration,
        tell: runtime::Tell,
    ) -> Result<Option<Cleared>, Error> {
        // Whatever is reported means that no yes has come.
        let (has_news, since, controls) = (OnceLock::new(), Instant::now(), &self.controls);
        let is_superseded = OnceLock::new();
        let tell = |report| {
            if matches!(report, runtime::Report::Superseded { .. }) {
                _ = is_superseded.set(());
            }
            _ = has_news.set(());
            tell(report);
        };
        let give_up = || {
            has_news.get().is_some() && since.elapsed() >= patience
                || is_superseded.get().is_some()
                || controls.is_stopped()
        };
        let (heard, cleared) =
            runtime::ask_without_a_peer(&self.peer, act, (controls, &tell, &give_up))?;
        match (heard.channel().filter(|it| it.live().patch != heard.id()), heard.withdrawal()) {
            _ if controls.is_stopped() => Err(Error::Stopped),
            (Some(later), _) => Err(Error::Superseded(later.clone())),
            (None, Some(reason)) => Err(runtime::Error::Withdrawn(reason.into()).into()),
            (None, None) => Ok(cleared),
        }
    }
}
