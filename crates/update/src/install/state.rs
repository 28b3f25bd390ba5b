//! The one state of an install.
//!
//! It says which paths are the game's, and what an update was doing there. Whether a file is right
//! only a hash says, and whether it is still as it was hashed only [the tree](super::condition).

use std::collections::BTreeSet;
use std::time::Duration;

use patchswarm_trust::{Game, Manifest, PatchId, PeerId};
use serde::{Deserialize, Serialize};

use super::web_place::WebPlace;
use crate::Release;
use crate::format::{Build, Entry, is_listable};

/// What an install remembers of its files. The [profile](super::profile) has the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) state: State,
    /// Parts of other builds that may still be here, for a later update to clear away: the empty
    /// files, folders and edited programs of a release that was taken back, and dropped files behind a link.
    pub(super) leftovers: Vec<Build>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum State {
    /// The folder is empty, or its game came by other means, or its record is lost. In the last case
    /// the profile may remember the version.
    Unrecorded(Option<Version>),
    Holds(Held),
    /// From before an update's first change to the game until after its last.
    Committing(Box<Commit>),
}

/// Which release, without its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Version {
    pub(super) release: PatchId,
    pub(super) publisher: PeerId,
    pub(super) pinned: bool,
    pub(super) product: String,
    pub(super) name: String,
    pub(super) number: u64,
}

/// For each entry, the file's modification time when it was found right. One that has since been found wrong has none.
pub(super) type Times = Vec<Option<Duration>>;

/// A release that an update has verified and synced here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Held {
    pub(super) version: Version,
    pub(super) build: Build,
    pub(super) times: Times,
    /// See [`Index::kept`](crate::format::Index::kept).
    pub(super) kept: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Commit {
    pub(super) from: Start,
    /// The releases that were begun since, and never finished. Oldest first.
    pub(super) unfinished: Vec<Target>,
    pub(super) to: Target,
    pub(super) progress: Progress,
    /// The files that are being replaced, and that the player had made executable. Folded.
    pub(super) runnable: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Start {
    /// There was no record, and the files were most like these builds.
    Like(Vec<Build>),
    Held(Held),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Target {
    pub(super) version: Version,
    pub(super) build: Build,
    /// Its manifest, which may be out of reach by the next run. Earlier programs kept only one from the web.
    pub(super) manifest: Option<(WebPlace, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Progress {
    /// The state is written before the first change, so the game may be untouched.
    Announced(Intent),
    Begun,
}

/// What tells afterwards whether an update has made its first change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Intent {
    /// What was on record until then.
    pub(super) last: Option<Version>,
    /// The numbered folder in `set-aside` where the player's own files were to go.
    pub(super) aside: u64,
    pub(super) paths: Vec<Planned>,
}

/// A path that the update was to change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Planned {
    pub(super) path: String,
    pub(super) was: Was,
    /// How much of the release was there already.
    pub(super) nearness: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Was {
    Nothing,
    Folder,
    /// It was to be rewritten in place, in the stage.
    Pak,
    /// It was to be set aside.
    Theirs,
    Other,
}

impl State {
    /// The release that the folder holds, or is being brought to.
    pub(super) fn version(&self) -> Option<&Version> {
        match self {
            Self::Unrecorded(last) => last.as_ref(),
            Self::Holds(held) => Some(&held.version),
            Self::Committing(commit) => Some(&commit.to.version),
        }
    }

    /// The newest release that is known to have reached the game.
    pub(super) fn reached(&self) -> Option<&Version> {
        self.intent().map_or(self.version(), |intent| intent.last.as_ref())
    }

    /// The builds whose files may be here, oldest first.
    pub(super) fn builds(&self) -> Vec<&Build> {
        match self {
            Self::Unrecorded(_) => Vec::new(),
            Self::Holds(held) => vec![&held.build],
            Self::Committing(commit) => commit.earlier().chain([&commit.to.build]).collect(),
        }
    }

    pub(super) fn commit(&self) -> Option<&Commit> {
        if let Self::Committing(commit) = self { Some(commit) } else { None }
    }

    pub(super) fn is_committing(&self, release: PatchId) -> bool {
        self.commit().is_some_and(|it| it.to.version.release == release)
    }

    pub(super) fn is_unrecorded(&self) -> bool {
        matches!(self, Self::Unrecorded(_))
    }

    pub(super) fn held(&self) -> Option<&Held> {
        if let Self::Holds(held) = self { Some(held) } else { None }
    }

    /// The release that is held, or that was until the commit.
    pub(super) fn last_held(&self) -> Option<&Held> {
        self.held().or_else(|| self.commit()?.start())
    }

    /// The release that the game may be played with, though a later part is being added.
    pub(super) fn playable(&self) -> Option<&Held> {
        self.held().or_else(|| self.commit()?.extended())
    }

    /// A commit that keeps the game from being played.
    pub(super) fn half_done(&self) -> Option<&Commit> {
        self.commit().filter(|it| it.extended().is_none())
    }

    pub(super) fn intent(&self) -> Option<&Intent> {
        match &self.commit()?.progress {
            Progress::Announced(intent) => Some(intent),
            Progress::Begun => None,
        }
    }

    /// The state in which another release is about to change the game. `like` stands in for a record.
    pub(super) fn announce(self, to: Target, intent: Intent, like: Vec<Build>) -> Commit {
        let (from, unfinished, runnable) = match self {
            Self::Unrecorded(_) => (Start::Like(like), Vec::new(), BTreeSet::new()),
            Self::Holds(held) => (Start::Held(held), Vec::new(), BTreeSet::new()),
            Self::Committing(commit) => {
                let Commit { from, mut unfinished, to: last, runnable, .. } = *commit;
                // Only the last can be returned to, so the others need no manifest.
                unfinished.retain(|it| it.version.release != last.version.release);
                unfinished.iter_mut().for_each(|it| it.manifest = None);
                unfinished.push(last);
                (from, unfinished, runnable)
            }
        };
        Commit { from, unfinished, to, progress: Progress::Announced(intent), runnable }
    }
}

impl Target {
    pub(super) fn manifest(&self) -> Option<Manifest> {
        let manifest = Manifest::from_bytes(&self.manifest.as_ref()?.1).ok();
        manifest.filter(|it| it.id() == self.version.release)
    }
}

impl Held {
    /// The entry at this place, and the time with which its file had those hashes. A kept file is right with any.
    pub(super) fn verified_at(&self, place: usize) -> Option<(&Entry, Duration)> {
        let (entry, time) = (&self.build.entries()[place], (*self.times.get(place)?)?);
        (!self.kept.contains(&entry.path)).then_some((entry, time))
    }
}

impl Intent {
    /// The record may have come from anyone.
    pub(super) fn listable(&self) -> impl Iterator<Item = &Planned> {
        self.paths.iter().filter(|it| is_listable(&it.path))
    }
}

impl Commit {
    fn start(&self) -> Option<&Held> {
        if let Start::Held(held) = &self.from { Some(held) } else { None }
    }

    pub(super) fn starts_from(&self, release: PatchId) -> bool {
        self.start().is_some_and(|it| it.version.release == release)
    }

    /// The builds of the releases that have been begun since the start, oldest first.
    pub(super) fn begun(&self) -> impl Iterator<Item = &Build> {
        self.unfinished.iter().chain([&self.to]).map(|it| &it.build)
    }

    /// The builds whose files may have been here when it was announced, oldest first.
    pub(super) fn earlier(&self) -> impl Iterator<Item = &Build> {
        let from = match &self.from {
            Start::Like(builds) => &builds[..],
            Start::Held(held) => std::slice::from_ref(&held.build),
        };
        from.iter().chain(self.unfinished.iter().map(|target| &target.build))
    }

    /// Whether it was announced to change nothing that was there. It then stays announced until it
    /// ends, since the game is never worse off for giving it up.
    pub(super) fn only_adds(&self) -> bool {
        let Progress::Announced(intent) = &self.progress else { return false };
        self.unfinished.is_empty() && intent.paths.iter().all(|it| it.was == Was::Nothing)
    }

    /// The same release with fewer parts, if this only adds to that. Those can be played meanwhile.
    pub(super) fn extended(&self) -> Option<&Held> {
        self.start().filter(|it| {
            self.starts_from(self.to.version.release)
                && it.build != self.to.build
                && self.only_adds()
        })
    }

    /// The state before it was announced.
    pub(super) fn taken_back(mut self, last: Option<Version>) -> State {
        match (self.unfinished.pop(), self.from) {
            (Some(to), from) => {
                State::Committing(Box::new(Self { from, to, progress: Progress::Begun, ..self }))
            }
            (None, Start::Held(held)) => State::Holds(held),
            (None, Start::Like(_)) => State::Unrecorded(last),
        }
    }
}

impl Version {
    pub(super) fn of(release: &Release, pinned: bool) -> Self {
        let (manifest, index) = (release.manifest(), release.index());
        // A granted key signs in the owner's name, and may be revoked.
        let granter = manifest.game().filter(|game| !game.has_owner(manifest.publisher()));
        Self {
            release: manifest.id(),
            publisher: granter.map_or(manifest.publisher(), Game::owner),
            pinned,
            product: index.product.clone(),
            name: index.version.clone(),
            number: index.number,
        }
    }
}
