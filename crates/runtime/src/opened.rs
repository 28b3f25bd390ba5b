//! What a peer's loop is started with.

use std::collections::HashSet;
use std::sync::Arc;

use patchswarm_net::Network;
use patchswarm_protocol::{Machine, Now, Settings, Stored};
use patchswarm_trust::{Digest, Ticket};
use tokio::sync::oneshot;

use crate::patch::{Custody, Found};
use crate::report::Reports;
use crate::state::State;
use crate::{Controls, Ending, Error, Options};

/// Makes the state machine that the peer runs.
pub(crate) type Build = Box<dyn FnOnce(Settings, Now, &Network) -> Box<dyn Machine> + Send>;

/// What a peer has on disk of its release, opened and checked, and its owner's ends of it.
pub(crate) struct OpenedRelease {
    /// With the manifest under all that the state folder has kept.
    pub(crate) options: Options,
    pub(crate) state: Arc<State>,
    pub(crate) custody: Custody,
    pub(crate) found: Found,
    pub(crate) stored: Stored,
    pub(crate) ticket: Option<Ticket>,
    /// Whether an output that was found has been confirmed since.
    pub(crate) is_confirmed: bool,
    /// For a player that joins a running node: the objects that still have a file.
    pub(crate) present: Option<HashSet<Digest>>,
    pub(crate) controls: Controls,
    pub(crate) reports: Reports,
    /// Last, so that the files are let go of before the peer starts again.
    pub(crate) reply: Reply,
}

/// `None` asks the peer to start again, since its node ended before it had joined.
type Answer = Option<Result<Ending, Error>>;

/// Tells a peer how it has ended. Only a panic leaves that unsaid.
pub(crate) struct Reply(Option<oneshot::Sender<Answer>>);

impl Reply {
    pub(crate) fn new() -> (Self, oneshot::Receiver<Answer>) {
        let (sender, receiver) = oneshot::channel();
        (Self(Some(sender)), receiver)
    }

    pub(crate) fn give(mut self, ended: Result<Ending, Error>) {
        self.0.take().map(|it| it.send(Some(ended)));
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.0.take().filter(|_| !std::thread::panicking()).map(|it| it.send(None));
    }
}
