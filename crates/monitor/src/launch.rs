//! All the releases and channels of one process.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_protocol::Role;
use patchswarm_trust::{Channel, PatchId};

use crate::board::Board;

#[derive(Clone)]
pub(crate) struct Shared(Arc<Mutex<Launch>>);

pub(crate) struct Launch {
    pub(crate) role: Role,
    pub(crate) boards: BTreeMap<PatchId, Board>,
    /// The releases that have failed, and why.
    pub(crate) ended: BTreeMap<PatchId, String>,
    /// By their places on the command line.
    pub(crate) channels: BTreeMap<usize, Followed>,
    /// The first channel's live release. While the next is being fetched, it stays the last.
    main: Option<PatchId>,
}

pub(crate) struct Followed {
    pub(crate) location: String,
    pub(crate) channel: Option<Channel>,
    pub(crate) trouble: Option<String>,
}

impl Shared {
    pub(crate) fn new(role: Role) -> Self {
        let (boards, ended, channels) = Default::default();
        Self(Arc::new(Mutex::new(Launch { role, boards, ended, channels, main: None })))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Launch> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Launch {
    pub(crate) fn add(&mut self, board: Board) {
        self.boards.insert(board.manifest.id(), board);
        self.choose_main();
    }

    pub(crate) fn follow(&mut self, place: usize, followed: Followed) {
        self.channels.insert(place, followed);
        self.choose_main();
    }

    /// That release, or else the main one, or else any.
    pub(crate) fn board(&self, patch: Option<PatchId>) -> Option<&Board> {
        let chosen = [patch, self.main].into_iter().find_map(|it| self.boards.get(&it?));
        chosen.or_else(|| self.boards.values().min_by_key(|it| it.withdrawn))
    }

    pub(crate) fn known_channels(&self) -> impl Iterator<Item = &Channel> {
        self.channels.values().filter_map(|it| it.channel.as_ref())
    }

    /// The names of the channels on which this release is the live one.
    pub(crate) fn live_on(&self, patch: PatchId) -> Vec<&str> {
        let channels = self.known_channels().filter(|it| it.live().patch == patch);
        channels.map(|it| it.grant().name.as_str()).collect()
    }

    /// Whether players are sent to this release. With no channel, any may be.
    pub(crate) fn is_live(&self, patch: PatchId) -> bool {
        self.channels.is_empty() || !self.live_on(patch).is_empty()
    }

    fn choose_main(&mut self) {
        let live = self.known_channels().next().map(|it| it.live().patch);
        self.main = live.filter(|it| self.boards.contains_key(it)).or(self.main);
    }
}
