//! Which of a folder's paths belong to a build, before any file is hashed.

use std::path::{Component, Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::listing::{self, Found};

use crate::format::{Build, Entry, Kind, OWN_FOLDER, is_listable, link_objection};
use crate::install::recorded;
use crate::{Error, Installed, Release, platform};

/// A folder that has been listed. Its entries have no hashes yet.
#[derive(Default)]
pub(super) struct Unhashed {
    pub(super) root: PathBuf,
    pub(super) entries: Vec<Entry>,
    /// Why it cannot be released, a line for each path.
    pub(super) objections: Vec<String>,
    /// If it is an install, what its record says.
    pub(super) record: Option<(Installed, Build)>,
    /// Programs that no player could start.
    pub(super) unrunnable: Vec<String>,
    /// The paths that were not wanted, without what lies beneath them.
    pub(super) left_out: Vec<String>,
}

/// The studio's wishes for all of a release's builds.
pub(super) struct Lister<'a> {
    pub(super) is_excluded: &'a (dyn Fn(&str) -> bool + Sync),
    pub(super) is_executable: &'a (dyn Fn(&str) -> bool + Sync),
    /// Stands in for a file's executable bit on a system that has none.
    pub(super) inherits_the_bit: &'a (dyn Fn(&str) -> bool + Sync),
}

impl Lister<'_> {
    pub(super) fn list_new(&self, root: &Path) -> Result<Unhashed, Error> {
        let listed = self.list(root, |path| path != OWN_FOLDER && !(self.is_excluded)(path))?;
        Ok(Unhashed { record: recorded(root)?, ..listed })
    }

    /// Lists only what players can have been given. The rest, such as a tester's saves, would count
    /// as files that the release drops, and its names would be published.
    pub(super) fn list_old(&self, root: &Path) -> Result<Unhashed, Error> {
        if is_of_a_release(root)? {
            return Err(Error::FromARelease(root.into()));
        }
        let record = recorded(root)?;
        let listed = self.list(root, |path| match &record {
            Some((_, build)) => build.find(path).is_some(),
            None => is_listable(path) && !(self.is_excluded)(path),
        })?;
        let mut objections = objections(&listed.entries);
        if record.is_none() && files::exists(&root.join(OWN_FOLDER))? {
            let reason = "has no record to tell the game from its saves; run `update` there first";
            objections.push(listing::line(OWN_FOLDER, reason));
        }
        Ok(Unhashed { record, objections, ..listed })
    }

    fn list(&self, root: &Path, is_wanted: impl Fn(&str) -> bool) -> Result<Unhashed, Error> {
        let (mut entries, mut refused, mut unrunnable) = (Vec::new(), Vec::new(), Vec::new());
        let mut left_out = Vec::new();
        let is_wanted = |path: &str| {
            let is_wanted = is_wanted(path);
            left_out.extend((!is_wanted).then(|| path.to_owned()));
            is_wanted
        };
        listing::walk(root, is_wanted, |found| {
            match self.kind_of(root, &found)? {
                Err(reason) => refused.push(listing::line(&found.path, reason)),
                Ok(kind) => {
                    if matches!(kind, Kind::File { executable: false, .. }) && is_program(&found) {
                        unrunnable.push(found.path.clone());
                    }
                    entries.push(Entry { path: found.path, kind });
                }
            }
            Ok(())
        })?;
        entries.sort_by(|a, b| a.path.cmp(&b.path));
        refused.extend(objections(&entries));
        refused.sort();
        unrunnable.sort();
        Ok(Unhashed {
            root: root.into(),
            entries,
            objections: refused,
            record: None,
            unrunnable,
            left_out,
        })
    }

    /// The inner error ends a sentence about the path.
    fn kind_of(
        &self,
        root: &Path,
        found: &Found,
    ) -> Result<Result<Kind, &'static str>, patchswarm_runtime::Error> {
        let Found { path, metadata, on_disk, .. } = found;
        Ok(if let Some(reason) = found.objection() {
            Err(reason)
        } else if metadata.is_symlink() {
            let target = platform::link_target(on_disk).to("read", on_disk)?;
            let target = match link_objection(path, &target) {
                None => target,
                Some(_) => respelled(root, path, &target).unwrap_or(target),
            };
            link_objection(path, &target).map_or(Ok(Kind::Link { target }), Err)
        } else if metadata.is_dir() {
            Ok(Kind::Folder)
        } else {
            let has_bit =
                files::is_executable(metadata).unwrap_or_else(|| (self.inherits_the_bit)(path));
            let executable = has_bit || (self.is_executable)(path);
            Ok(Kind::File { len: metadata.len(), executable, pieces: Vec::new() })
        })
    }
}

impl Unhashed {
    /// Those that players would meet on some systems only.
    pub(super) fn warn_of_troubles(&self) {
        for path in &self.unrunnable {
            tracing::warn!(
                "{path} is a program, but players could not start it; name it with --executable"
            );
        }
        let link = self.entries.iter().find(|it| matches!(it.kind, Kind::Link { .. }));
        if let Some(Entry { path, .. }) = link
            && self.entries.iter().any(|it| it.path.to_ascii_lowercase().ends_with(".exe"))
        {
            tracing::warn!(
                "{path} is a link, which players on Windows can install only in developer mode"
            );
        }
    }

    /// If it is an install, the files that no release gave it.
    pub(super) fn strays(&self) -> Vec<String> {
        let Some((_, given)) = &self.record else { return Vec::new() };
        let is_stray = |it: &&Entry| it.kind != Kind::Folder && given.find(&it.path).is_none();
        self.entries.iter().filter(is_stray).map(|it| it.path.clone()).collect()
    }

    pub(super) fn size(&self) -> u64 {
        self.entries.iter().map(Entry::size).sum()
    }
}

fn objections(entries: &[Entry]) -> Vec<String> {
    listing::objections(&Vec::from_iter(entries.iter().map(Entry::as_plain)))
}

/// Whether this is a release's `--out` folder, its public folder, or one of the files there.
fn is_of_a_release(path: &Path) -> Result<bool, Error> {
    let has = |name| files::exists(&path.join(name));
    Ok(has(Release::MANIFEST)? && (has(Release::OBJECTS)? || has(Release::PAYLOADS)?)
        || files::exists(&path.join("public").join(Release::MANIFEST))?
        || files::is_file(path)?
            && [Release::MANIFEST, Release::PAYLOADS].iter().any(|it| path.ends_with(it)))
}

/// The plain way from a link to where its target leads on this disk, if that is inside the build.
/// Scripts write `../lib//x`, `../lib/../lib/x` and absolute paths, which an index may not hold.
fn respelled(root: &Path, link: &str, target: &str) -> Option<String> {
    let root = root.canonicalize().ok()?;
    let folder = root.join(link).parent()?.to_owned();
    let target = folder.join(target);
    // The last name is not followed: it may be another link, or absent.
    let end = match target.file_name() {
        Some(name) => target.parent()?.canonicalize().ok()?.join(name),
        None => target.canonicalize().ok()?,
    };
    let (folder, end) = (folder.strip_prefix(&root).ok()?, end.strip_prefix(&root).ok()?);
    let shared = folder.components().zip(end.components()).take_while(|(a, b)| a == b).count();
    let climbs = folder.components().skip(shared).map(|_| Component::ParentDir);
    let names = climbs.chain(end.components().skip(shared)).map(|it| it.as_os_str().to_str());
    let way = names.collect::<Option<Vec<_>>>()?.join("/");
    Some(if way.is_empty() { ".".into() } else { way })
}

/// Whether Linux or macOS would start this file, if it had the bit. Libraries need none.
fn is_program(found: &Found) -> bool {
    let name = found.path.rsplit('/').next().unwrap_or_default();
    let has_extension = |wanted: &[&str]| name.split('.').skip(1).any(|it| wanted.contains(&it));
    match found.start[..] {
        // A program that may lie anywhere in memory has the type of a library.
        [0x7f, b'E', b'L', b'F', ..] => {
            matches!(found.start.get(16), Some(2 | 3)) && !has_extension(&["so", "node", "debug"])
        }
        [0xcf, 0xfa, 0xed, 0xfe, ..] => found.start.get(12) == Some(&2),
        [0xca, 0xfe, 0xba, 0xbe, ..] => !name.contains('.') && found.path.contains("MacOS/"),
        [b'#', b'!', ..] => !name.contains('.') || has_extension(&["sh", "command"]),
        _ => false,
    }
}
