//! What an install remembers beside its record: the player's parts, and a sealed release's key.
//!
//! Like the pin, this is kept twice. An install that has met neither has no such note.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_runtime::Controls;
use patchswarm_trust::{Digest, Manifest, PatchId, UnlockKey};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::notes::Note;
use super::record::Record;
use super::reserved::{Asked, Reserved};
use super::state::{Held, Start, State};
use super::{Job, reading};
use crate::format::{OWN_FOLDER, Prints};
use crate::{Error, Parts, Release};

const COPIES: [&str; 2] = ["choice", "choice.copy"];
const FORMAT: u8 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Choice {
    parts: Parts,
    /// For the releases that the record names, and the last to be begun.
    releases: BTreeMap<PatchId, Noted>,
    /// Both copies are damaged, so nothing is known.
    #[serde(skip)]
    is_lost: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Noted {
    /// So that a half updated game can be finished with no network.
    key: Option<UnlockKey>,
    /// A path in each chosen part. The game is not ready while its record lacks one.
    wanted: Vec<String>,
}

/// What new choices have replaced. That counts again if their update is refused or cancelled before it changes the game.
#[derive(Serialize, Deserialize)]
struct Earlier {
    /// The installed release, and the print of the files that the game has of it.
    game: (PatchId, Digest),
    /// The release that an update was last begun for.
    begun: PatchId,
    /// The oldest first.
    replaced: Vec<Replaced>,
}

#[derive(Serialize, Deserialize)]
struct Replaced {
    choice: Choice,
    fetches: Asked,
    /// Whether the new choice is that of a fetch.
    is_by_a_fetch: bool,
}

impl Earlier {
    const NOTE: &str = "earlier-choice";

    fn game(disk: &Disk) -> Result<Option<(PatchId, Digest)>, Error> {
        let Some(Record { state: State::Holds(held), .. }) = Record::read(disk)? else {
            return Ok(None);
        };
        Ok(Some((held.version.release, Prints::of(&held.build).contents)))
    }

    fn read(disk: &Disk) -> Result<Option<Self>, Error> {
        let Some(earlier) = disk.recall::<Self>(Self::NOTE)? else { return Ok(None) };
        Ok((Self::game(disk)? == Some(earlier.game)).then_some(earlier))
    }

    fn keep(disk: &Disk, begun: PatchId, new: Option<Replaced>) -> Result<(), Error> {
        let earlier = Self::read(disk)?;
        if new.is_none() && earlier.as_ref().is_none_or(|it| it.begun == begun) {
            return Ok(());
        }
        let Some(game) = Self::game(disk)? else { return Ok(()) };
        let replaced = earlier.into_iter().flat_map(|it| it.replaced).chain(new).collect();
        disk.keep(Self::NOTE, &Self { game, begun, replaced })
    }
}

impl Replaced {
    fn restore(&self, disk: &Disk) -> Result<(), Error> {
        disk.keep_twice(COPIES, &(FORMAT, self.choice.clone()))?;
        Reserved::ask_again(disk, &self.fetches)
    }
}

impl Choice {
    /// Takes back all new choices, unless the cancel is for another release than theirs.
    pub(super) fn cancel(disk: &Disk, release: Option<PatchId>) -> Result<(), Error> {
        if let Some(Earlier { begun, replaced, .. }) = Earlier::read(disk)? {
            if release.is_some_and(|it| it != begun) {
                return Ok(());
            }
            replaced.first().map(|it| it.restore(disk)).transpose()?;
        }
        Self::confirm(disk)
    }

    /// Takes back the choice of an update that lacks room or is withdrawn.
    pub(super) fn take_back(disk: &Disk, was_asked: bool) -> Result<(), Error> {
        let Some(mut earlier) = Earlier::read(disk)? else { return Ok(()) };
        let is_refused = |it: &mut Replaced| was_asked || it.is_by_a_fetch;
        let Some(last) = earlier.replaced.pop_if(is_refused) else { return Ok(()) };
        last.restore(disk)?;
        match earlier.replaced.is_empty() {
            true => disk.forget(Earlier::NOTE),
            false => disk.keep(Earlier::NOTE, &earlier),
        }
    }

    /// The game has the chosen parts.
    pub(super) fn confirm(disk: &Disk) -> Result<(), Error> {
        let is_noted = reading::is_present(&disk.own(Earlier::NOTE))?;
        if is_noted { disk.forget(Earlier::NOTE) } else { Ok(()) }
    }

    pub(crate) fn read(disk: &Disk) -> Result<Self, Error> {
        Ok(match disk.read_twice(COPIES, FORMAT)? {
            Note::Present(choice) => choice,
            Note::Absent => Self::default(),
            Note::Unknown => Self { is_lost: true, ..Self::default() },
        })
    }

    /// Opens the release, if its key is out or has been used here.
    pub(crate) fn open(&self, manifest: &Manifest) -> Result<Release, Error> {
        let key = self.releases.get(&manifest.id()).and_then(|it| it.key);
        Release::maybe_sealed(manifest.clone(), key)
    }

    /// The parts that are `asked` for, or else those that were fetched for this release, or else the remembered ones.
    pub(crate) fn parts(
        &self,
        disk: Option<&Disk>,
        release: &Release,
        asked: Option<&Parts>,
        controls: &Controls,
    ) -> Result<BTreeSet<u8>, Error> {
        let mut reserved = disk.map(Reserved::read).transpose()?.unwrap_or_default();
        reserved.learn_what_is_followed_by(release, controls);
        self.numbers(disk, release, asked.or(reserved.parts_for(release).as_ref()))
    }

    /// The parts that are `asked` for, or else the remembered ones. A remembered name may be missing, as
    /// after a rollback. But if all are, only a step back may take every part from the game,
    /// since refusing that would leave a bad release installed.
    pub(super) fn numbers(
        &self,
        disk: Option<&Disk>,
        release: &Release,
        asked: Option<&Parts>,
    ) -> Result<BTreeSet<u8>, Error> {
        let has_parts = !release.numbers(&Parts::All).is_empty();
        if let Some(disk) = disk.filter(|_| self.is_lost && has_parts && asked.is_none()) {
            return Err(Error::ChoiceDamaged(disk.root().into()));
        }
        let chosen = asked.unwrap_or(self.remembered_for(release));
        let mut numbers = release.numbers(chosen);
        let loses_all = numbers.is_empty() && has_parts && !is_a_step_back(disk, release)?;
        let missing = || chosen.names().iter().filter(|name| release.number(name).is_none());
        if let Some(name) = missing().find(|name| loses_all || !self.parts.names().contains(name)) {
            let (version, parts) = (release.whole().version.clone(), release.whole().parts.clone());
            return Err(Error::NoSuchPart { version, name: name.clone(), parts });
        }
        // This release may have that part under another name, so the game keeps all that the player has not dropped.
        if let Some(disk) = missing().next().and(disk)
            && let Some(record) = Record::read(disk)?
        {
            for build in record.state.builds() {
                numbers.extend(&release.whole().parts_in(build) - &release.numbers(&self.parts));
            }
        }
        Ok(numbers)
    }

    /// A choice that only a fetch has made says nothing of a release which has none of its parts.
    fn remembered_for(&self, release: &Release) -> &Parts {
        let is_foreign = !self.parts.names().is_empty() && release.numbers(&self.parts).is_empty();
        if self.releases.is_empty() && is_foreign { &Parts::All } else { &self.parts }
    }

    /// A sealed release hides its paths. So if it lacks a chosen name, any part of another name may be that one.
    pub(super) fn may_be_renamed(&self, release: &Release, asked: Option<&Parts>) -> BTreeSet<u8> {
        match asked.unwrap_or(&self.parts).names().iter().all(|it| release.number(it).is_some()) {
            true => BTreeSet::new(),
            false => &release.numbers(&Parts::All) - &release.numbers(&self.parts),
        }
    }

    pub(super) fn was_sealed(&self, release: PatchId) -> bool {
        self.releases.get(&release).is_some_and(|it| it.key.is_some())
    }

    pub(super) fn has_parts_to_come(&self, held: &Held) -> bool {
        let noted = self.releases.get(&held.version.release);
        self.is_lost
            || noted.is_some_and(|it| it.wanted.iter().any(|path| held.build.find(path).is_none()))
    }
}

impl Job<'_> {
    /// For a release that has been admitted.
    pub(super) fn keep_choice(&self, asked: Option<&Parts>) -> Result<(), Error> {
        let (before, release) = (Choice::read(self.disk)?, self.release);
        // A fetch notes its parts under its own release. With no game to lose any, they are the install's too.
        if !self.applies {
            return match asked.cloned() {
                Some(parts) if self.has_no_game()? => {
                    self.disk.keep_twice(COPIES, &(FORMAT, Choice { parts, ..before }))
                }
                _ => Ok(()),
            };
        }
        Reserved::change(self.disk, |it| {
            it.learn_what_is_followed_by(release, &self.pace.controls)
        })?;
        let fetched = Reserved::read(self.disk)?.parts_for(release);
        let parts = asked.or(fetched.as_ref());
        let replaced = match !before.is_lost && parts.is_some_and(|it| *it != before.parts) {
            true => Some(Replaced {
                choice: before.clone(),
                fetches: Reserved::read(self.disk)?.asked(),
                is_by_a_fetch: parts == fetched.as_ref(),
            }),
            false => None,
        };
        Earlier::keep(self.disk, release.manifest().id(), replaced)?;
        let mut choice = Choice {
            parts: parts.unwrap_or(before.remembered_for(release)).clone(),
            is_lost: false,
            ..before.clone()
        };
        let (state, whole) = (&self.record.state, release.whole());
        if release.key().is_some() || !whole.parts.is_empty() {
            choice.releases.retain(|&id, _| is_on_record(state, id));
            let paths = BTreeMap::from_iter(whole.part_of.iter().map(|(path, part)| (part, path)));
            let parts = release.numbers(&choice.parts);
            let wanted = parts.iter().filter_map(|it| paths.get(it).copied().cloned()).collect();
            let noted = Noted { key: release.key(), wanted };
            choice.releases.insert(release.manifest().id(), noted);
        }
        let parts = release.numbers(&choice.parts);
        if choice != before || before != Choice::default() {
            self.disk.keep_twice(COPIES, &(FORMAT, choice))?;
        }
        // To repeat the installed choice says nothing of a part that only the fetched release has.
        Reserved::make_way_for(self.disk, release, &parts, |earlier| {
            asked.is_some_and(|it| *it != before.parts || release.numbers(earlier) != parts)
        })
    }

    /// A sealed release hides its paths, so any file may be its game's.
    fn has_no_game(&self) -> Result<bool, Error> {
        let may_be_the_games = |name: &str| {
            name != OWN_FOLDER
                && (self.release.is_sealed() || self.release.whole().build.find(name).is_some())
        };
        let children = reading::children(self.disk.root())?;
        let mut names = children.iter().filter_map(|it| it.file_name()?.to_str());
        Ok(matches!(self.record.state, State::Unrecorded(_)) && !names.any(may_be_the_games))
    }
}

/// Or the release to which such a step has led.
fn is_a_step_back(disk: Option<&Disk>, release: &Release) -> Result<bool, Error> {
    let record = disk.map(Record::read).transpose()?.flatten();
    Ok(record.as_ref().and_then(|it| it.state.version()).is_some_and(|installed| {
        installed.number > release.index().number || installed.release == release.manifest().id()
    }))
}

fn is_on_record(state: &State, id: PatchId) -> bool {
    state.version().is_some_and(|it| it.release == id)
        || state.commit().is_some_and(|commit| {
            matches!(&commit.from, Start::Held(held) if held.version.release == id)
                || commit.unfinished.iter().any(|it| it.version.release == id)
        })
}
