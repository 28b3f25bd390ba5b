//! How a note in one of the studio's folders names another place.
//!
//! A line has the way from the note's folder, a tab, and the whole path. The way comes first, so that a copy
//! of the studio's whole tree stays within itself. The path still holds once only the note's folder has moved.

use std::path::{Component, Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::FileContext;

/// The line for a note in this `folder`.
pub(crate) fn line(folder: &Path, place: &Path) -> Result<String, Error> {
    let whole = place.canonicalize().to("read", place)?.display().to_string();
    let way = path_from(&folder.join("."), place)?;
    Ok(Vec::from_iter(way.into_iter().chain([whole])).join("\t"))
}

/// The places that such a line may mean, the likeliest first.
pub(crate) fn places(folder: &Path, line: &str) -> Vec<PathBuf> {
    line.split('\t').map(|it| folder.join(it)).collect()
}

/// The way from a folder to a file, with `/` between the names. It goes through the links that were
/// named, as a web server would, unless that leads to another file.
pub(crate) fn path_from(folder: &Path, file: &Path) -> Result<Option<String>, Error> {
    let real = |path: &Path| path.canonicalize().to("read", path);
    let named = |path: &Path| std::path::absolute(path).to("find", path);
    let between = |folder: PathBuf, file: PathBuf| {
        let shared = folder.components().zip(file.components()).take_while(|(a, b)| a == b).count();
        let up = folder.components().skip(shared).map(|_| Some(".."));
        let down = file.components().skip(shared).map(|it| match it {
            Component::Normal(name) => name.to_str(),
            _ => None,
        });
        Some(up.chain(down).collect::<Option<Vec<_>>>()?.join("/"))
    };
    let leads_there = |way: &String| real(&folder.join(way)).ok() == real(file).ok();
    let by_name = between(named(folder)?, named(file)?).filter(leads_there);
    Ok(by_name.or(between(real(folder)?, real(file)?)))
}
