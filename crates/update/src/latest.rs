//! Asking the origins whether a copy of a channel is the latest, for the few steps that depend on it.
//!
//! A stale copy has the same bytes as it had while it was the latest, so no file can show that.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, Act, Cleared, Controls, file_name_of};
use patchswarm_trust::ChannelError;

use crate::Error;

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
        Ok(self.ask()?.is_some_and(Cleared::is_latest))
    }

    /// The same, for whether nothing speaks against the channel, such as its expiry.
    pub(crate) fn holds(&self) -> Result<bool, Error> {
        Ok(self.ask()?.is_some())
    }

    /// Like [`Self::is_confirmed`], but silence is no refusal. It waits for a yes as a commit does, and fails
    /// as that does once its patience is over.
    pub(crate) fn is_confirmed_in_time(&self, tell: runtime::Tell) -> Result<bool, Error> {
        let is_open = self.ask()?.is_some_and(|it| !it.is_latest() && !it.is_confirmed());
        let Some(question) = self.question.as_deref().filter(|_| is_open) else {
            return self.is_confirmed();
        };
        if let Some(known) = question.awaited.get() {
            return Ok(known.is_latest());
        }
        let cleared = question.put(Act::Commit, self.patience, tell)?;
        let cleared = cleared.ok_or(runtime::Error::Unconfirmed)?;
        Ok(question.awaited.get_or_init(|| cleared).is_latest())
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

/// Fails if the peer's manifest lay under the name of a channel that an origin follows, and is not live on it.
/// Nothing else shows a first install that a name with no suffix is a channel's.
pub(crate) fn ensure_no_channel(peer: &runtime::Options, cleared: &Cleared) -> Result<(), Error> {
    let Some(name) = peer.location.as_deref().map(file_name_of) else { return Ok(()) };
    match peer.manifest.channel().is_none()
        && cleared.knows_a_channel_without(&name, peer.manifest.id())
    {
        true => {
            Err(runtime::Error::Channel { path: name.into(), reason: ChannelError::NotAChannel }
                .into())
        }
        false => Ok(()),
    }
}
