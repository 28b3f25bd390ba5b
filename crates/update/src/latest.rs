//! Asking the origins whether a copy of a channel is the latest, for the few steps that depend on it.
//!
//! A stale copy has the same bytes as it had while it was the latest, so no file can show that.

use std::sync::{Arc, OnceLock};

use patchswarm_runtime::{self as runtime, Act, Cleared, Controls, file_name_of};
use patchswarm_trust::ChannelError;

use crate::Error;

/// Clones share the answer. The default has nobody to ask.
#[derive(Clone, Default)]
pub(crate) struct Latest(Option<Arc<Question>>);

struct Question {
    peer: runtime::Options,
    controls: Controls,
    answer: OnceLock<Option<Cleared>>,
}

impl Latest {
    /// For the channel by which this peer's manifest came.
    pub(crate) fn of(peer: &runtime::Options, controls: &Controls) -> Self {
        let (peer, controls) = (peer.clone(), controls.clone());
        let question = Question { peer, controls, answer: OnceLock::new() };
        Self(question.peer.manifest.via().is_some().then(|| question.into()))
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

    fn ask(&self) -> Result<Option<&Cleared>, Error> {
        let Some(Question { peer, controls, answer }) = self.0.as_deref() else { return Ok(None) };
        if let Some(known) = answer.get() {
            return Ok(known.as_ref());
        }
        // Whatever is reported means that no yes is coming.
        let has_news = OnceLock::new();
        let tell = |_| _ = has_news.set(());
        let give_up = || has_news.get().is_some() || controls.is_stopped();
        let (heard, cleared) =
            runtime::ask_without_a_peer(peer, Act::Keep, (controls, &tell, &give_up))?;
        match (heard.channel().filter(|it| it.live().patch != heard.id()), heard.withdrawal()) {
            _ if controls.is_stopped() => Err(Error::Stopped),
            (Some(later), _) => Err(Error::Superseded(later.clone())),
            (None, Some(reason)) => Err(runtime::Error::Withdrawn(reason.into()).into()),
            (None, None) => Ok(answer.get_or_init(|| cleared).as_ref()),
        }
    }
}

/// Fails if the peer's manifest lay under the name of a channel that an origin follows. Nothing else shows
/// a first install that a name with no suffix is a channel's.
pub(crate) fn ensure_no_channel(peer: &runtime::Options, cleared: &Cleared) -> Result<(), Error> {
    let Some(name) = peer.location.as_deref().map(file_name_of) else { return Ok(()) };
    match peer.manifest.channel().is_none() && cleared.knows_a_channel(&name) {
        true => {
            Err(runtime::Error::Channel { path: name.into(), reason: ChannelError::NotAChannel }
                .into())
        }
        false => Ok(()),
    }
}
