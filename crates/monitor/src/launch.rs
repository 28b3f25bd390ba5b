//! All the releases and channels of one process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use patchswarm_protocol::Role;
use patchswarm_runtime::{Code, Totals};
use patchswarm_trust::{Channel, PatchId};

use crate::board::Board;

#[derive(Clone)]
pub(crate) struct Shared(Arc<Mutex<Launch>>);

pub(crate) struct Launch {
    pub(crate) role: Role,
    pub(crate) boards: BTreeMap<PatchId, Board>,
    /// The releases that have failed, and why.
    pub(crate) ended: BTreeMap<PatchId, (Code, String)>,
    /// By their places on the command line.
    pub(crate) channels: BTreeMap<usize, Followed>,
    /// The places at which a channel had yet to be made, when it was first looked for.
    pub(crate) unmade: BTreeSet<usize>,
    /// The first channel's live release. Until the next has reported, it stays the last.
    pub(crate) main: Option<PatchId>,
    /// What the releases that have gone had counted.
    gone: Totals,
}

pub(crate) struct Followed {
    pub(crate) location: String,
    pub(crate) channel: Option<Channel>,
    pub(crate) trouble: Option<String>,
    /// When its live release was first seen.
    pub(crate) live_since: Instant,
}

impl Shared {
    pub(crate) fn new(role: Role) -> Self {
        let (boards, ended, channels, unmade, gone) = Default::default();
        Self(Arc::new(Mutex::new(Launch {
            role,
            boards,
            ended,
            channels,
            unmade,
            main: None,
            gone,
        })))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Launch> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Launch {
    pub(crate) fn add(&mut self, mut board: Board) {
        self.boards.get(&board.manifest.id()).into_iter().for_each(|it| board.go_on_from(it));
        self.boards.insert(board.manifest.id(), board);
    }

    pub(crate) fn remove(&mut self, patch: PatchId) {
        self.gone =
            self.gone + self.boards.remove(&patch).map_or_else(Totals::default, |it| it.totals());
    }

    pub(crate) fn follow(&mut self, place: usize, mut followed: Followed) {
        let same = self.channels.get(&place).filter(|it| it.live() == followed.live());
        followed.live_since = same.map_or(followed.live_since, |it| it.live_since);
        self.channels.insert(place, followed);
        self.choose_main();
    }

    /// That release, or else the main one, or else any.
    pub(crate) fn board(&self, patch: Option<PatchId>) -> Option<&Board> {
        let chosen = [patch, self.main].into_iter().find_map(|it| self.boards.get(&it?));
        chosen.or_else(|| self.boards.values().min_by_key(|it| (!has_reported(it), it.withdrawn)))
    }

    /// Of the whole process, so that they never fall.
    pub(crate) fn totals(&self) -> Totals {
        self.boards.values().fold(self.gone, |sum, it| sum + it.totals())
    }

    /// The live release of the first channel that exists. `None` while that one is unread.
    pub(crate) fn first_live(&self) -> Option<PatchId> {
        let live = |place| self.channels.get(&place)?.live();
        live((0..).find(|&it| live(it).is_some() || !self.unmade.contains(&it))?)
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

    pub(crate) fn choose_main(&mut self) {
        let live = self.known_channels().next().map(|it| it.live().patch);
        self.main = live.filter(|it| self.boards.get(it).is_some_and(has_reported)).or(self.main);
    }
}

impl Followed {
    pub(crate) fn live(&self) -> Option<PatchId> {
        self.channel.as_ref().map(|it| it.live().patch)
    }
}

fn has_reported(board: &Board) -> bool {
    board.status.is_some() || board.withdrawn
}
