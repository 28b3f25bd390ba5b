//! The files of statements that the publisher's commands write, and find again.
//!
//! A place is named by the path beside which its statements lie: a manifest's, or that of a release's objects.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use patchswarm_runtime::files::{self, FileContext, Lock, Readers};
use patchswarm_runtime::{
    Controls, Error, read_place, read_statements, servers_location, statement_location,
    withdrawal_location,
};
use patchswarm_trust::{Change, Digest, Identity, Manifest, Statement, StatementError};
use patchswarm_update::Release;

use crate::own_out::COPIES_NOTE;
use crate::studio::{folders_around, manifest_at, real_path, unless_barred};
use crate::{own_out, ways};

/// Time for two commands that wait in vain for an origin.
const TURN_WAIT_MAX: Duration = Duration::from_secs(30);
const TURN_LOOK_EVERY: Duration = Duration::from_millis(20);

/// Waits for any other command that writes beside one of these `places`, since each builds on what the
/// last one wrote. Without a lock it goes on: nothing may keep a patch from being withdrawn.
pub(crate) fn take_turns(places: &[PathBuf]) -> Vec<Lock> {
    // In one order, so that no two commands wait for each other.
    let folders = places.iter().filter_map(|it| folder_of(it));
    let began = Instant::now();
    let take = |folder: PathBuf| loop {
        match Lock::on_folder(&folder).ok()? {
            None if began.elapsed() < TURN_WAIT_MAX => sleep(TURN_LOOK_EVERY),
            lock => return lock,
        }
    };
    BTreeSet::from_iter(folders).into_iter().filter_map(take).collect()
}

/// The same for one `place`, and for a command that holds the folder of this `channel` already.
pub(crate) fn take_turn_beside(place: &Path, channel: &Path) -> Vec<Lock> {
    let channel = channel.canonicalize().unwrap_or_else(|_| channel.into());
    if folder_of(place) == folder_of(&channel) { Vec::new() } else { take_turns(&[place.into()]) }
}

fn folder_of(place: &Path) -> Option<PathBuf> {
    place.with_file_name(".").canonicalize().ok()
}

/// Says that a new release is current: beside its manifest, and beside its objects for the mirrors.
pub(crate) fn write_current(
    public: &Path,
    release: &Manifest,
    publisher: &Identity,
) -> Result<(), Error> {
    let current = current(release, publisher);
    in_public(public, release)
        .iter()
        .try_for_each(|place| write_statements(place, release, current.as_ref()))
}

/// The publisher's word that a release is not withdrawn, if that is so and players have a use for it.
pub(crate) fn current(manifest: &Manifest, publisher: &Identity) -> Option<Statement> {
    let serial = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let change = Change::Current { serial, expires_ms: None, home: Digest([0; 32]) };
    (manifest.withdrawal().is_none() && is_confirmed_by_a_file(manifest))
        .then(|| Statement::issue(manifest, publisher, change))
}

/// What the publisher has signed for this patch at a place on a disk. A file that is damaged or cannot
/// be read may be a withdrawal, and so is an error.
pub(crate) fn signed_at(place: &Path, manifest: &Manifest) -> Result<Vec<Statement>, Error> {
    let reading = read_place(place, manifest, &Controls::default())?;
    let (path, reason) = (statement_location(place), StatementError::Malformed);
    match reading.meaning.is_damaged() {
        true => Err(Error::Statement { path, reason }),
        false => Ok(reading.statements),
    }
}

/// Only a withdrawal replaces what may be one. It waits only so long for its turn, so one may have been
/// written there since this command began.
pub(crate) fn write_statements(
    place: &Path,
    manifest: &Manifest,
    current: Option<&Statement>,
) -> Result<(), Error> {
    let path = statement_location(place);
    let write = |path: &Path, file: Vec<u8>| files::write_durably(path, &file, Readers::Everyone);
    let first = manifest.statement();
    let rest = Vec::from_iter(manifest.statements().filter(|&it| Some(it) != first));
    if manifest.withdrawal().is_none() {
        ensure_stands(&manifest.amended_by_any(&signed_at(place, manifest)?))?;
        return write(&path, Statement::to_file(first.into_iter().chain(current).chain(rest)));
    }
    // A withdrawal lies alone in its files. Each is tried, whichever fails.
    let list =
        (!rest.is_empty()).then(|| write(&servers_location(&path), Statement::to_file(rest)));
    let own = write(&path, Statement::to_file(first));
    let second = second_copy(&path, manifest).map(|it| write(&it, Statement::to_file(first)));
    [Some(own), second, list].into_iter().flatten().collect()
}

pub(crate) fn ensure_stands(manifest: &Manifest) -> Result<(), Error> {
    manifest.withdrawal().map_or(Ok(()), |reason| Err(Error::Withdrawn(reason.into())))
}

/// Where the statement at this path or URL belongs too, if it withdraws a release.
pub(crate) fn second_copy(statement: &Path, manifest: &Manifest) -> Option<PathBuf> {
    (manifest.withdrawal().is_some() && is_confirmed_by_a_file(manifest))
        .then(|| withdrawal_location(statement, manifest.id()))
}

/// Only an update needs a yes, so a patch that is no release has no use for one.
fn is_confirmed_by_a_file(manifest: &Manifest) -> bool {
    manifest.index().is_some() && manifest.has_current_statement()
}

/// The other places that hold a release's statements.
#[derive(Default)]
pub(crate) struct Copies {
    pub(crate) places: Vec<PathBuf>,
    pub(crate) out_of_reach: Vec<OutOfReach>,
    /// Those that only [a note beside a key](note_beside_a_key) names. Such a job may check the site out anew for
    /// each run, so only a withdrawal waits for them.
    pub(crate) maybe_gone: Vec<OutOfReach>,
    /// Those of the places that lie in [read-only backups](own_out::read_only_backups).
    pub(crate) read_only: Vec<PathBuf>,
    /// Why some may be missing. A statement still goes to the others.
    pub(crate) unread: Option<Error>,
}

/// A folder that is noted, but of whose whole site there is no sign, as on a share that is not mounted.
#[derive(Clone, Debug)]
pub(crate) struct OutOfReach {
    pub(crate) folder: PathBuf,
    /// The [note](COPIES_NOTE) that names it. It may be a backup's.
    pub(crate) note: PathBuf,
}

impl Copies {
    /// See [`signed_at`]. Nobody can mend a read-only backup, and what it had came from the original.
    pub(crate) fn signed_at(
        &self,
        place: &Path,
        manifest: &Manifest,
    ) -> Result<Vec<Statement>, Error> {
        let is_in_a_backup = || {
            place.canonicalize().is_ok_and(|it| self.read_only.contains(&it))
                || self.read_only.iter().any(|it| it == place)
        };
        match signed_at(place, manifest) {
            Err(Error::Statement { .. }) if is_in_a_backup() => Ok(Vec::new()),
            read => read,
        }
    }

    /// Fails if some may be missing.
    pub(crate) fn complete(mut self) -> Result<Self, Error> {
        self.unread.take().map_or(Ok(self), Err)
    }

    /// The places that can be read. A dead mount and one that is not mounted are alike in this.
    pub(crate) fn in_reach(&self) -> impl Iterator<Item = PathBuf> {
        let is_in_reach =
            |place: &&PathBuf| !self.out_of_reach.iter().any(|it| place.starts_with(&it.folder));
        self.places.iter().filter(is_in_reach).cloned()
    }
}

/// Those of the release whose manifest is at `own`: in that one's folder, in the public folder beside each
/// of these `keys`, and where `promote --copy` has put it, as it may have `on_the_site` of the channel
/// that was given.
pub(crate) fn copies(
    own: &Path,
    keys: &[PathBuf],
    on_the_site: Option<PathBuf>,
    release: &Manifest,
) -> Result<Copies, Error> {
    let real = real_path(own)?;
    let mut folders =
        Vec::from_iter(real.iter().chain(&on_the_site).map(|it| it.with_file_name("")));
    folders.extend(keys.iter().map(|it| it.join("public")));
    let (mut outs, mut out_of_reach) = (BTreeSet::new(), Vec::new());
    // The note of another release leads only to places that are left out below.
    for public in
        folders.iter().filter(|it| holds(&it.join(Release::MANIFEST), release).unwrap_or(true))
    {
        // A folder above the working one may be closed to this user.
        let real = unless_barred(public.canonicalize().map(Some).to("read", public))?;
        outs.insert(real.map_or_else(|| public.join(".."), |it| it.with_file_name("")));
    }
    for out in keys.iter().filter(|it| own_out::is_of(it, release.id()).unwrap_or(false)) {
        outs.extend(real_path(&out.join("."))?);
    }
    let mut unread = None;
    let backups = own_out::read_only_backups(&outs, release.id());
    let mut noted = |note: PathBuf, may_be_barred: bool| {
        let read = if may_be_barred { unless_barred(copies_in(&note)) } else { copies_in(&note) };
        let read = read.map_err(|it| unread = Some(it)).unwrap_or_default();
        let (found, missing): (Vec<_>, Vec<_>) = read.into_iter().partition(|it| is_in_reach(it));
        folders.extend(found);
        Vec::from_iter(missing.into_iter().map(|folder| OutOfReach { folder, note: note.clone() }))
    };
    for out in &outs {
        // Nobody can take a site that is gone out of a read-only backup's note.
        let is_a_backup = backups.contains(out);
        out_of_reach
            .extend(noted(out.join(COPIES_NOTE), is_a_backup).into_iter().filter(|_| !is_a_backup));
    }
    let (mut maybe_gone, mut seen) = (Vec::new(), BTreeSet::new());
    for given in keys {
        // An earlier command may have been given another release's copy of the key.
        for (place, folder) in folders_around(given)?.iter().enumerate() {
            if seen.insert(folder.clone()) {
                maybe_gone.extend(noted(note_beside_a_key(folder, release), place > 0));
            }
        }
    }
    folders.extend(out_of_reach.iter().map(|it| it.folder.clone()));
    let mut folders = Vec::from_iter(folders.into_iter().map(|it| it.canonicalize().unwrap_or(it)));
    folders.sort();
    folders.dedup();
    let is_its = |place: &Path| match read_statements(statement_location(place)) {
        Ok(found) if found.is_empty() => holds(place, release),
        Ok(found) => Ok(found.iter().any(|it| release.is_signed(it))),
        // A site of which nothing can be read fails when it is written, and so stops no other.
        Err(_) => {
            Ok(!holds_another(&place.with_file_name(Release::MANIFEST), release).unwrap_or(false))
        }
    };
    let (own, mut places) = (statement_location(own).canonicalize().ok(), Vec::new());
    for place in folders.iter().flat_map(|it| in_public(it, release)) {
        if Some(statement_location(&place)) != own
            && is_its(&place).map_err(|it| unread = Some(it)).unwrap_or(false)
        {
            places.push(place);
        }
    }
    let is_in_a_backup =
        |place: &&PathBuf| backups.iter().any(|it| place.parent() == Some(&it.join("public")));
    let read_only = places.iter().filter(is_in_a_backup).cloned().collect();
    Ok(Copies { places, out_of_reach, maybe_gone, read_only, unread })
}

/// The folders in the [note](COPIES_NOTE) of this `--out`.
pub(crate) fn noted_copies(out: &Path) -> Result<Vec<PathBuf>, Error> {
    copies_in(&out.join(COPIES_NOTE))
}

/// It has the same form, and stands in where `promote` cannot find the release's `--out`, or write there.
pub(crate) fn note_beside_a_key(keys: &Path, release: &Manifest) -> PathBuf {
    keys.join(format!("{:.16}.{COPIES_NOTE}", release.id()))
}

fn copies_in(path: &Path) -> Result<Vec<PathBuf>, Error> {
    let out = &path.with_file_name("");
    let note = files::if_present(std::fs::read(path)).to("read", path)?.unwrap_or_default();
    let folder = |line| {
        let places = ways::places(out, line);
        places
            .iter()
            .find(|it| it.is_dir())
            .or(places.iter().find(|it| is_in_reach(it)))
            .unwrap_or(&places[0])
            .clone()
    };
    Ok(files::text(&note).lines().filter(|it| !it.is_empty()).map(folder).collect())
}

fn is_in_reach(copy: &Path) -> bool {
    copy.with_file_name("").is_dir()
}

/// Those in a folder of keys that may be this patch's.
pub(crate) fn places_in(keys: &Path, manifest: &Manifest) -> Result<Vec<PathBuf>, Error> {
    let public = keys.join("public");
    let release = files::is_folder(&public)?.then(|| public.join(Release::MANIFEST));
    let beside = [&format!("{:.16}", manifest.id()), "patch.manifest"].map(|it| keys.join(it));
    let mut places = Vec::new();
    for place in beside.into_iter().chain(release) {
        if !holds_another(&place, manifest)? {
            places.push(place);
        }
    }
    Ok(places)
}

pub(crate) fn holds(path: &Path, manifest: &Manifest) -> Result<bool, Error> {
    Ok(manifest_at(path)?.is_some_and(|it| it.id() == manifest.id()))
}

fn holds_another(path: &Path, manifest: &Manifest) -> Result<bool, Error> {
    Ok(manifest_at(path)?.is_some_and(|it| it.id() != manifest.id()))
}

fn in_public(public: &Path, release: &Manifest) -> [PathBuf; 2] {
    [Release::patch_name(release), Release::MANIFEST].map(|name| public.join(name))
}
