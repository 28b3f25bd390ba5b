//! One node for all the releases of a game that a process has.
//!
//! Each release still has a [`Peer`](crate::Peer), with its own files, reports and end. The first to start founds the
//! node, on a thread that outlasts it, and the others join that.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak};

use patchswarm_trust::{Manifest, Object, PatchId};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use crate::opened::OpenedRelease;
use crate::patch::Gathered;
use crate::{Controls, Report};

/// A player holds the manifests of so many releases that it does not fetch: both sides of a rollout.
const COMPANIONS_MAX: usize = 2;

/// Start each peer [in](crate::Peer::start_in) the same. Those whose releases are of one
/// [swarm](Manifest::swarm) then share their links, keys, checked blocks and culprits. They must have the same role and
/// key, and the first chooses the port.
#[derive(Clone, Default)]
pub struct Swarms(Arc<Shared>);

#[derive(Default)]
struct Shared {
    player: Option<Player>,
    state: Mutex<State>,
    has_ended: Condvar,
}

/// What steers a player's node, and hears from it, while it has no peer.
pub(crate) struct Player {
    pub(crate) controls: Controls,
    pub(crate) tell: Box<dyn Fn(Report) + Send + Sync>,
}

#[derive(Default)]
struct State {
    /// The way to each swarm's node.
    nodes: BTreeMap<PatchId, UnboundedSender<Call>>,
    /// The blocks that each swarm's releases have gathered.
    gathered: BTreeMap<PatchId, Weak<Gathered>>,
    preferred: Vec<PatchId>,
    companions: Vec<Manifest>,
    /// Of the releases that a player's node has held.
    withdrawals: BTreeMap<PatchId, String>,
}

/// What a running node is asked.
pub(crate) enum Call {
    Join(Box<OpenedRelease>),
    /// See [`Swarms::hold`].
    Hold(Box<Manifest>),
    /// See [`Swarms::unfinished_objects`].
    NameUnfinished(std::sync::mpsc::Sender<Vec<Object>>),
    Close,
}

pub(crate) enum Entry {
    Founder(Inbox),
    /// Whatever is sent in vain is dropped, and its peer then starts again.
    Guest(UnboundedSender<Call>),
}

/// A node's end of the way to it.
pub(crate) struct Inbox {
    pub(crate) calls: UnboundedReceiver<Call>,
    pub(crate) tenure: Arc<Tenure>,
}

/// Keeps a second node from one swarm's files and port, until it is ended or dropped.
pub(crate) struct Tenure {
    pub(crate) swarms: Swarms,
    swarm: PatchId,
    has_ended: AtomicBool,
}

impl Swarms {
    /// For a server. A node ends with the last of its peers.
    pub fn of_a_server() -> Self {
        Self::default()
    }

    /// For a player, which runs one peer at a time. When that is [stopped](Controls::stop) or its release is withdrawn,
    /// the node goes on trading for the next, until it is [closed](Self::close) or these `controls` are stopped.
    /// Meanwhile it will `tell` what it has to report, which must not block.
    pub fn of_a_player(controls: &Controls, tell: impl Fn(Report) + Send + Sync + 'static) -> Self {
        let player = Player { controls: controls.clone(), tell: Box::new(tell) };
        Self(Arc::new(Shared { player: Some(player), ..Shared::default() }))
    }

    /// Whether any node runs.
    pub fn is_running(&self) -> bool {
        self.state().nodes.values().any(|it| !it.is_closed())
    }

    /// A server's node calls others under the first of these releases that it serves, and counts its traffic for that.
    pub fn prefer(&self, releases: Vec<PatchId>) {
        self.state().preferred = releases;
    }

    /// Has a player trade with those who have only this other release, whatever objects the two share.
    pub fn hold(&self, manifest: Manifest) {
        let mut state = self.state();
        state.nodes.get(&manifest.swarm()).map(|it| it.send(Call::Hold(manifest.clone().into())));
        state.companions.insert(0, manifest);
        state.companions.truncate(COMPANIONS_MAX);
    }

    /// The publisher's reason, if a player's node has heard that this release is withdrawn.
    pub fn withdrawal_of(&self, release: PatchId) -> Option<String> {
        self.state().withdrawals.get(&release).cloned()
    }

    /// The objects whose files a running node still needs, for the verdicts on their blocks. Blocks for a moment.
    pub fn unfinished_objects(&self) -> Vec<Object> {
        let (reply, replies) = std::sync::mpsc::channel();
        for node in self.state().nodes.values() {
            // A node that has ended needs none.
            node.send(Call::NameUnfinished(reply.clone())).ok();
        }
        drop(reply);
        replies.into_iter().flatten().collect()
    }

    /// Has every node [leave](Controls::leave), and blocks until it has.
    pub fn close(&self) {
        let state = self.state();
        state.nodes.values().for_each(|it| drop(it.send(Call::Close)));
        drop(self.0.has_ended.wait_while(state, |it| !it.nodes.is_empty()));
    }

    /// Blocks while that swarm's last node is ending. A player has one port and one state folder, and so one node.
    pub(crate) fn enter(&self, swarm: PatchId) -> Entry {
        if self.player().is_some() && !self.state().nodes.contains_key(&swarm) {
            self.close();
        }
        let is_ending =
            |it: &mut State| it.nodes.get(&swarm).is_some_and(UnboundedSender::is_closed);
        let mut state = self
            .0
            .has_ended
            .wait_while(self.state(), is_ending)
            .unwrap_or_else(PoisonError::into_inner);
        if let Some(node) = state.nodes.get(&swarm) {
            return Entry::Guest(node.clone());
        }
        let (node, calls) = mpsc::unbounded_channel();
        let companions = state.companions.iter().filter(|it| it.swarm() == swarm);
        companions.for_each(|it| drop(node.send(Call::Hold(it.clone().into()))));
        state.nodes.insert(swarm, node);
        let tenure = Tenure { swarms: self.clone(), swarm, has_ended: false.into() };
        Entry::Founder(Inbox { calls, tenure: Arc::new(tenure) })
    }

    pub(crate) fn gathered_in(&self, swarm: PatchId) -> Arc<Gathered> {
        let all = &mut self.state().gathered;
        all.retain(|_, it| it.strong_count() > 0);
        let gathered = all.get(&swarm).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(swarm, Arc::downgrade(&gathered));
        gathered
    }

    pub(crate) fn player(&self) -> Option<&Player> {
        self.0.player.as_ref()
    }

    /// Lower for a release that is more [preferred](Self::prefer).
    pub(crate) fn rank_of(&self, release: PatchId) -> usize {
        self.state().preferred.iter().position(|it| *it == release).unwrap_or(usize::MAX)
    }

    pub(crate) fn note_withdrawal(&self, manifest: &Manifest) {
        let reason = manifest.withdrawal().filter(|_| self.player().is_some());
        self.state().withdrawals.extend(reason.map(|it| (manifest.id(), it.into())));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Inbox {
    /// Takes no more peers. Those that are waiting start again.
    pub(crate) fn close(&mut self) {
        self.calls.close();
        while self.calls.try_recv().is_ok() {}
    }
}

impl Tenure {
    pub(crate) fn end(&self) {
        if !self.has_ended.swap(true, Ordering::SeqCst) {
            self.swarms.state().nodes.remove(&self.swarm);
            self.swarms.0.has_ended.notify_all();
        }
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.end();
    }
}

impl std::fmt::Debug for Swarms {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Swarms").finish_non_exhaustive()
    }
}
