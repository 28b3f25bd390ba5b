//! Signs that an old build with no record is a played copy. Its saves would count as files that the
//! release drops, and players' own would leave their place.
//!
//! A sign proves nothing, so it decides nothing: `release` only stops, and asks the studio.

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use super::tree::Tree;
use crate::format::{Build, Kind};
use crate::patterns::Patterns;

/// What games call the files that they write for a player, in lower case.
const NAMES: [&str; 4] = [
    "{save,saved,saves,saved[-_ ]*,savedgame*,savegame*,savedata*,savefile*,save[-_ 0-9.]*}",
    "{autosave*,quicksave*,slot[-_ 0-9]*,*.sav,*.save,*.savegame}",
    "{profile,profiles,profile[-_ 0-9.]*,user,users,user[-_ ]data,userdata,highscore*,hiscore*}",
    "{screenshots,replays}",
];

/// A build's files are written together. One that came so long after all the rest was made by playing.
const LATER_MIN: Duration = Duration::from_secs(5 * 60);

/// The files of `old` that `new` lacks, that no release is known to have had, and that show a sign.
pub(super) fn seeming_saves(
    old: &Tree,
    new: &Build,
    was_released: impl Fn(&str) -> bool,
) -> Vec<String> {
    let (doubted, games): (Vec<_>, Vec<_>) =
        leaves(&old.build).partition(|path| new.find(path).is_none() && !was_released(path));
    if doubted.is_empty() {
        return Vec::new();
    }
    let names = Patterns::new(&NAMES.map(String::from)).expect("they are sound patterns");
    // An icon called `ui/save.png` is no save if the new build has other icons there.
    let shipped = HashSet::<_>::from_iter(leaves(new).map(folder_and_extension));
    let is_named = |path: &str| {
        names.cover(&path.to_lowercase())
            && !(path.contains('/') && shipped.contains(&folder_and_extension(path)))
    };
    let built_at = games.into_iter().filter_map(|path| old.written_at(path)).max();
    let is_late = |path: &str| {
        let later = built_at.and_then(|at| old.written_at(path)?.duration_since(at).ok());
        later >= Some(LATER_MIN)
    };
    doubted.into_iter().filter(|it| is_named(it) || is_late(it)).map(String::from).collect()
}

fn leaves(build: &Build) -> impl Iterator<Item = &str> {
    build.entries().iter().filter(|it| it.kind != Kind::Folder).map(|it| it.path.as_str())
}

fn folder_and_extension(path: &str) -> (Option<&Path>, Option<&std::ffi::OsStr>) {
    (Path::new(path).parent(), Path::new(path).extension())
}
