//! The copies of a ledger in one folder, of whichever game.

use std::cell::Cell;
use std::io;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{Controls, glance_at, read_place, statement_location};
use patchswarm_trust::{ChannelFile, Game, Ledger, Manifest, PatchId};
use patchswarm_update::Release;

use crate::given::{Channel, Located, is_a_channels_name};
use crate::paths::{KEY_COPY_EXTENSION, public_manifest, read_if_file};
use crate::{Error, import, site};

/// A file that holds a ledger, or is to hold one.
#[derive(Clone)]
pub(crate) struct LedgerCopy {
    pub(crate) path: PathBuf,
    pub(crate) kind: Kind,
    /// The file as it was read. `None` if it is absent, or lies on the web.
    bytes: Option<Vec<u8>>,
}

#[derive(Clone)]
pub(crate) enum Kind {
    BesideKey(Ledger),
    Channel(Channel),
    /// A manifest's `.statement`. The manifest is under any loose statements that lie there.
    Statement {
        release: Located,
        ledger: Option<Ledger>,
    },
}

/// What could not be read in a folder.
pub(super) struct Fault {
    pub(super) error: Box<Error>,
    /// The release beside whose manifest the file lies.
    pub(super) release: Option<PatchId>,
}

/// The folder's channels, its copies beside a key, and the statements of the manifests in it. On a site those are
/// the manifests of the `subjects`, and of the releases that its channels serve.
pub(super) fn in_folder(folder: &Path, subjects: &[PatchId]) -> Vec<Result<LedgerCopy, Fault>> {
    let fault = |error: Error| Fault { error: error.into(), release: None };
    let mut children = match files::children(folder) {
        Ok(children) => children,
        Err(error) => return vec![Err(fault(error.into()))],
    };
    children.sort();
    let read = children.iter().filter_map(|it| LedgerCopy::at(it).map_err(fault).transpose());
    let mut copies = Vec::from_iter(read);
    let channels = copies.iter().flatten().filter_map(LedgerCopy::channel);
    let states = Vec::from_iter(channels.filter_map(|it| it.state().ok()));
    let mut on_the_site = Vec::from_iter(states.iter().flat_map(|it| it.served()));
    on_the_site.extend(subjects);
    on_the_site.sort();
    on_the_site.dedup();
    let manifests = [public_manifest(folder), folder.join(Release::MANIFEST)].into_iter();
    for path in manifests.chain(on_the_site.iter().map(|it| site::manifest_in(folder, *it))) {
        match read_if_file(&path) {
            Ok(bytes) => {
                let release = bytes.and_then(|it| Located::parse(&it, &path).ok());
                copies.extend(release.map(LedgerCopy::beside));
            }
            Err(error) => copies.push(Err(fault(error.into()))),
        }
    }
    copies
}

impl LedgerCopy {
    /// `None` for a file that is no copy by its name, and for a damaged channel, whose game is unknown.
    fn at(path: &Path) -> Result<Option<Self>, Error> {
        let is_a_key_copy = path.extension().is_some_and(|it| it == KEY_COPY_EXTENSION);
        let wanted = (is_a_key_copy || is_a_channels_name(path)).then(|| read_if_file(path));
        let Some(bytes) = wanted.transpose()?.flatten() else { return Ok(None) };
        let kind = match is_a_key_copy {
            true if !Ledger::looks_like_file(&bytes) && !is_named_by_an_id(path) => None,
            true => {
                let damage = |reason| Error::DamagedCopy { path: path.into(), reason };
                Some(Kind::BesideKey(Ledger::from_bytes(&bytes).map_err(damage)?))
            }
            false => Channel::parse(&bytes, path).ok().map(Kind::Channel),
        };
        Ok(kind.map(|kind| Self { path: path.into(), kind, bytes: Some(bytes) }))
    }

    /// A channel that the command line names. A local file is read again.
    pub(super) fn of_channel(channel: &Channel) -> Result<Self, Error> {
        let path = channel.location.clone();
        let bytes = if is_local(&path)? { read_if_file(&path)? } else { None };
        let read = bytes.as_ref().map(|it| Channel::parse(it, &path)).transpose()?;
        Ok(Self { path, kind: Kind::Channel(read.unwrap_or_else(|| channel.clone())), bytes })
    }

    /// What lies beside a manifest. A file that is damaged may have been a withdrawal, and so is a fault.
    pub(super) fn beside(release: Located) -> Result<Self, Fault> {
        let (patch, path) = (release.manifest.id(), statement_location(&release.location));
        let read = || {
            let bytes = if is_local(&release.location)? { read_if_file(&path)? } else { None };
            let found = read_place(&release.location, &release.manifest, &Controls::default())?;
            if bytes.is_some() && found.ledger.is_none() && found.statements.is_empty() {
                tracing::warn!(
                    "ignoring a statement in {}: it is damaged, or another game's",
                    path.display()
                );
            }
            let statements = [found.statements, import::servers_after_a_withdrawal(&path)].concat();
            let manifest = release.manifest.amended_by_any(&statements);
            let release = Located { manifest, ..release.clone() };
            Ok((Kind::Statement { release, ledger: found.ledger }, bytes))
        };
        let (kind, bytes) =
            read().map_err(|error: Error| Fault { error: error.into(), release: Some(patch) })?;
        Ok(Self { path, kind, bytes })
    }

    /// What one of a release's mirrors holds beside the objects. `None` if that is down.
    pub(super) fn on_a_mirror(manifest: &Manifest, mirror: &str) -> Option<Self> {
        let found = glance_at(mirror.as_ref(), manifest, &Controls::default());
        let found =
            found.inspect_err(|error| tracing::warn!("going on without a mirror: {error}")).ok()?;
        let release = Located {
            manifest: manifest.amended_by_any(&found.statements),
            location: mirror.into(),
        };
        let path = statement_location(&release.location);
        Some(Self { path, kind: Kind::Statement { release, ledger: found.ledger }, bytes: None })
    }

    /// A manifest's statement, of which nothing could be read.
    pub(super) fn unread_beside(release: Located) -> Self {
        let path = statement_location(&release.location);
        let bytes = read_if_file(&path).ok().flatten();
        Self { path, kind: Kind::Statement { release, ledger: None }, bytes }
    }

    pub(crate) fn ledger(&self) -> Option<&Ledger> {
        match &self.kind {
            Kind::BesideKey(ledger) => Some(ledger),
            Kind::Channel(channel) => channel.ledger(),
            Kind::Statement { ledger, .. } => ledger.as_ref(),
        }
    }

    pub(crate) fn channel(&self) -> Option<&Channel> {
        match &self.kind {
            Kind::Channel(channel) => Some(channel),
            _ => None,
        }
    }

    pub(crate) fn release(&self) -> Option<&Located> {
        match &self.kind {
            Kind::Statement { release, .. } => Some(release),
            _ => None,
        }
    }

    /// The forms of a game that this copy shows, each with the signature of its owner.
    pub(crate) fn games(&self) -> impl Iterator<Item = &Game> {
        let is_signed = |it: &&Located| it.game().owner() == it.manifest.publisher();
        let of_the_release = self.release().filter(is_signed).map(Located::game);
        let of_the_file = self.channel().map(Channel::game).or(self.ledger().map(Ledger::game));
        of_the_file.into_iter().chain(of_the_release)
    }

    /// A copy whose handover contradicts ours is still this game's, and is written over.
    pub(super) fn is_of(&self, game: &Game) -> bool {
        let shown = self.games().chain(self.release().map(Located::game));
        shown.into_iter().any(|it| it.id() == game.id() || it.is_related_to(game))
    }

    /// Whether another command has written the file since it was read.
    pub(super) fn has_changed(&self) -> bool {
        self.is_local() && read_if_file(&self.path).is_ok_and(|now| now != self.bytes)
    }

    pub(super) fn is_local(&self) -> bool {
        let location = self.release().map_or(&self.path, |it| &it.location);
        is_local(location).unwrap_or(true)
    }

    /// Players who reach only a mirror look beside a release's objects.
    pub(super) fn second_path(&self) -> Option<PathBuf> {
        let Located { manifest, location } = self.release()?;
        let is_public = is_a_release(manifest) && location.ends_with(Release::MANIFEST);
        let objects = location.with_file_name(Release::patch_name(manifest));
        (is_public && files::may_exist(&objects)).then(|| statement_location(&objects))
    }

    /// The file's contents under this ledger.
    pub(super) fn bytes_for(&self, ledger: &Ledger) -> Result<Vec<u8>, Error> {
        let Some(channel) = self.channel() else { return Ok(ledger.to_bytes()) };
        Ok(ChannelFile { ledger: ledger.clone(), hints: channel.hints.clone() }.to_bytes()?)
    }
}

/// Replaces a copy in one step, unless it `is_outdated` once the new file is ready. Returns whether it was replaced.
/// A web server may read the file to which a link leads.
pub(super) fn write_unless(
    path: &Path,
    bytes: &[u8],
    is_outdated: &dyn Fn() -> bool,
) -> Result<bool, patchswarm_runtime::Error> {
    let target = path.is_symlink().then(|| path.canonicalize().ok()).flatten();
    let (path, was_stopped) = (target.as_deref().unwrap_or(path), Cell::new(false));
    let gate = |step, _: &Path| {
        was_stopped.set(step == files::Change::Name && is_outdated());
        if was_stopped.get() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
    };
    match files::replace_synced(&path.into(), bytes, Readers::Everyone, &gate) {
        Err(_) if was_stopped.get() => return Ok(false),
        replaced => replaced.to("write", path)?,
    }
    let folder = crate::paths::folder_of(path);
    files::sync_folder(&folder).to("sync", &folder).map(|()| true)
}

pub(crate) fn is_a_release(manifest: &Manifest) -> bool {
    manifest.index().is_some()
}

fn is_local(location: &Path) -> Result<bool, Error> {
    Ok(!patchswarm_runtime::is_url(location) && files::is_file(location)?)
}

fn is_named_by_an_id(path: &Path) -> bool {
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    stem.len() == 16 && stem.bytes().all(|it| it.is_ascii_hexdigit())
}
