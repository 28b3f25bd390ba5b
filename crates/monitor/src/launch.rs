//! All the releases and channels of one process.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use patchswarm_protocol::Role;
use patchswarm_runtime::{Code, GameKeeper, KeeperStatus, Totals};
use patchswarm_trust::{ChannelState, PatchId};

use crate::board::Board;
use crate::service::ServiceStatus;

#[derive(Clone)]
pub(crate) struct Shared(Arc<Mutex<Launch>>);

pub(crate) struct Launch {
    pub(crate) role: Role,
    pub(crate) boards: BTreeMap<PatchId, Board>,
    /// The releases that have failed, and why.
    pub(crate) ended: BTreeMap<PatchId, (Code, String)>,
    /// By their places on the command line.
    pub(crate) channels: BTreeMap<usize, Followed>,
    /// One for each game that a server carries.
    pub(crate) keepers: Vec<GameKeeper>,
    /// The first channel's live release. Until the next has reported, it stays the last.
    pub(crate) main: Option<PatchId>,
    /// The latest from the studio's service, if this process runs one.
    pub(crate) service: Option<ServiceStatus>,
    /// What a seeder could send when any was last listed, in bytes a second.
    pub(crate) seeder_capacity: Option<u64>,
    /// What a server fails to do on its disk, by the name of its warning.
    pub(crate) chores: BTreeMap<&'static str, String>,
    /// What the releases that have gone had counted.
    gone: Totals,
}

/// What a server knows of a channel that it follows.
#[derive(Clone, Debug)]
pub struct ChannelStatus {
    /// Its path or URL, with no password.
    pub location: String,
    /// The name of its file.
    pub name: String,
    /// What the server's ledger says of it.
    pub state: Option<ChannelState>,
    /// The Unix time, in milliseconds, at which the copy that players get expires.
    pub expires_ms: Option<u64>,
    /// It has yet to be made, and so has no release.
    pub is_unmade: bool,
    /// Why it cannot be followed.
    pub trouble: Option<String>,
}

pub(crate) struct Followed {
    pub(crate) status: ChannelStatus,
    /// When its live release was first seen.
    pub(crate) live_since: Instant,
}

impl Shared {
    pub(crate) fn new(role: Role) -> Self {
        let (boards, ended, channels, keepers, gone) = Default::default();
        Self(Arc::new(Mutex::new(Launch {
            role,
            boards,
            ended,
            channels,
            keepers,
            main: None,
            service: None,
            seeder_capacity: None,
            chores: BTreeMap::new(),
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

    pub(crate) fn follow(&mut self, place: usize, status: ChannelStatus) {
        let mut followed = Followed { status, live_since: Instant::now() };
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
    /// The Unix time in milliseconds, less any error that a peer has found in this machine's clock.
    pub(crate) fn now_ms(&self) -> u64 {
        let error_ms =
            self.boards.values().find_map(|it| it.doubted_ms.or(it.corrected_ms.map(|it| -it)));
        patchswarm_runtime::unix_ms().saturating_add_signed(-error_ms.unwrap_or(0))
    }

    pub(crate) fn totals(&self) -> Totals {
        self.boards.values().fold(self.gone, |sum, it| sum + it.totals())
    }

    /// The live release of the first channel that exists. `None` while that one is unread.
    pub(crate) fn first_live(&self) -> Option<PatchId> {
        self.channels.values().find(|it| !it.status.is_unmade)?.live()
    }

    pub(crate) fn known_channels(&self) -> impl Iterator<Item = &ChannelState> {
        self.channels.values().filter_map(|it| it.status.state.as_ref())
    }

    /// The names of the channels on which this release is the live one.
    pub(crate) fn live_on(&self, patch: PatchId) -> Vec<&str> {
        let names = |it: &&ChannelStatus| it.state.as_ref().is_some_and(|it| it.names(patch));
        self.channels
            .values()
            .map(|it| &it.status)
            .filter(names)
            .map(|it| it.name.as_str())
            .collect()
    }

    /// Whether players are sent to this release. With no channel, any may be.
    pub(crate) fn is_live(&self, patch: PatchId) -> bool {
        self.channels.is_empty() || !self.live_on(patch).is_empty()
    }

    /// What is wrong with the games' ledgers here: each trouble's name, and what it means in words.
    pub(crate) fn ledger_troubles(&self) -> Vec<(&'static str, String)> {
        let mut all = Vec::new();
        for KeeperStatus { doubt, gone_back, forked, unsaved } in
            self.keepers.iter().map(GameKeeper::status)
        {
            let repair =
                |source, what| format!("The ledger at {source} {what}. Run `patchswarm repair`.");
            all.extend(
                doubt
                    .iter()
                    .map(|why| ("unsure", format!("This origin confirms no update, since {why}."))),
            );
            all.extend(
                forked
                    .iter()
                    .map(|it| ("source_forked", repair(it, "has forked from this server's"))),
            );
            all.extend(
                gone_back
                    .iter()
                    .map(|it| ("source_gone_back", repair(it, "has gone back to an earlier one"))),
            );
            all.extend(
                unsaved
                    .iter()
                    .map(|why| ("ledger_not_saved", format!("The ledger is not saved: {why}."))),
            );
        }
        all
    }

    pub(crate) fn choose_main(&mut self) {
        let live = self.known_channels().find_map(|it| it.live);
        self.main = live.filter(|it| self.boards.get(it).is_some_and(has_reported)).or(self.main);
    }
}

impl Followed {
    pub(crate) fn live(&self) -> Option<PatchId> {
        self.status.state.as_ref()?.live
    }
}

fn has_reported(board: &Board) -> bool {
    board.status.is_some() || board.withdrawn
}
