//! The release that `withdraw`, `amend`, `unlock` or `vouch` is about, with its key and its folders.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::{Code, files, is_url, statement_location, withdrawal_location};
use patchswarm_trust::{
    ChannelState, Draft, Identity, KeyRole, Ledger, LedgerError, Manifest, Origin, PatchId, Servers,
};
use patchswarm_update::Release;

use crate::Error;
use crate::KeyError;
use crate::folders::{FolderList, Folders, LOCK_WAIT, Wanted, Written, is_a_release};
use crate::given::{Channel, Given, Located, shown};
use crate::paths::{ensure_local, folder_of, manifest_at, public_manifest};
use crate::telling::{Act, Announcement};

/// With fewer digits, a version's name could be taken for the start of an id.
const ID_DIGITS_MIN: usize = 16;

/// A withdrawal waits this long for other commands, and then goes on without the lock.
const URGENT_LOCK_WAIT: Duration = Duration::from_secs(30);

/// Which release a command acts on, and with which key.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The path or URL of a manifest, or of a channel that lists the release. For a game in a store it may be a
    /// version's name.
    pub manifest: PathBuf,
    /// The settings of a game in a store, unless they are `./patchswarm.toml`.
    pub config: Option<PathBuf>,
    /// The file of the game's present key.
    pub publisher_key: PathBuf,
    /// The release's name or id. By default a channel stands for its live release.
    pub release: Option<String>,
    /// Seeders and players to tell besides the origins, and origins at other addresses.
    pub peers: Vec<Origin>,
}

/// What a command has done to one release.
#[derive(Debug)]
pub struct Report {
    /// The release. `None` for a plain patch.
    pub release: Option<Chosen>,
    /// The files that have been written.
    pub written: Written,
    /// The keys of the origins that have been added.
    pub secrets: Vec<PathBuf>,
    /// Whether an unlock has ended the release's deadline.
    pub has_ended_the_deadline: bool,
    /// What the studio must copy to its web servers itself.
    pub uploads: Vec<Upload>,
    /// The servers' answers, and any failure.
    pub announcement: Announcement,
}

/// The release that a command line has meant.
#[derive(Clone, Debug)]
pub struct Chosen {
    /// The path or URL of its manifest, with no password.
    pub location: PathBuf,
    /// Its version's name, and as much of its id as `--release` needs.
    pub label: String,
}

/// A file that belongs on a web server.
#[derive(Clone, Debug)]
pub struct Upload {
    /// The file on this machine.
    pub file: PathBuf,
    /// Where players look for it, with no password.
    pub url: PathBuf,
}

pub(crate) struct Subject {
    /// Under the latest ledger in the folders.
    pub(crate) manifest: Manifest,
    pub(crate) key: Identity,
    pub(crate) folders: Folders,
    /// The channel that the command line names.
    pub(crate) channel: Option<Channel>,
    /// What the folders say, before any origin is heard.
    pub(crate) known: Draft,
    location: PathBuf,
    selection: Selection,
}

impl Subject {
    /// Locks the folders, and settles which release is meant. `other_keys` may lie in its `--out` too.
    pub(crate) fn open(
        selection: &Selection,
        other_keys: &[&Path],
        is_urgent: bool,
    ) -> Result<Self, Error> {
        ensure_local(&selection.publisher_key)?;
        let key = files::read_key(&selection.publisher_key)?;
        let keys = [&[selection.publisher_key.as_path()], other_keys].concat();
        let mut list = FolderList::find(&keys, &[&selection.manifest])?;
        let in_use = list.lock(if is_urgent { URGENT_LOCK_WAIT } else { LOCK_WAIT });
        if let Some(folder) = in_use.filter(|_| !is_urgent) {
            return Err(Error::FolderInUse(folder));
        }
        let given = Given::read(&selection.manifest)?;
        let wanted = Wanted { at_any_cost: is_urgent, ..Wanted::new(key.id(), &given) };
        let mut folders = Folders::open(list, wanted)?;
        folders.set_config(selection.config.clone());
        if !folders.game().is_related_to(given.game()) && !is_kept(&folders, &given) {
            return Err(Error::NotThePublisher(selection.publisher_key.clone()));
        }
        let known = folders.draft()?;
        ensure_may_sign(&known, &key, &selection.publisher_key)?;
        ensure_owns(&known, &key)?;
        let release = choose(&given, selection.release.as_deref(), &known, &folders)?;
        if given.channel().is_some() {
            folders.add_releases(std::slice::from_ref(&release))?;
        }
        let manifest = folders.amended(&release.manifest);
        let (channel, selection) = (given.channel().cloned(), selection.clone());
        Ok(Self { manifest, key, folders, channel, known, location: release.location, selection })
    }

    /// The change, and the home in which to make it.
    pub(crate) fn act(&mut self) -> (Act<'_>, &mut Folders) {
        let chooser = self.channel.as_ref().filter(|_| self.selection.release.is_none());
        let live_on = chooser.map(|it| it.name.as_str());
        let act = Act {
            manifest: &self.manifest,
            signer: &self.key,
            peers: &self.selection.peers,
            live_on,
        };
        (act, &mut self.folders)
    }

    /// Fails if the same command line could once have meant another release than the channel's live one, since a
    /// promotion may have come between. After a step back it always could. Otherwise the key's folder tells, if
    /// that is a release's `--out`, or the key must have signed no other release that has been live.
    pub(crate) fn ensure_meant(&self) -> Result<(), Error> {
        let Some(channel) = self.channel.as_ref().filter(|_| self.selection.release.is_none())
        else {
            return Ok(());
        };
        let (state, signer) = (channel.state()?, self.key.id());
        let own = public_manifest(&folder_of(&self.selection.publisher_key));
        let entry = |patch| self.known.release(patch);
        let is_singled_out = match files::is_taken(&own).unwrap_or(true) {
            true => {
                manifest_at(&own).ok().flatten().is_some_and(|it| it.id() == self.manifest.id())
            }
            false => state.former().all(|it| entry(it).is_some_and(|it| it.signer != signer)),
        };
        let number = entry(self.manifest.id()).map_or(0, |it| it.number);
        let is_the_latest = state.former().all(|it| entry(it).is_none_or(|it| it.number <= number));
        match is_singled_out && is_the_latest && signer == self.manifest.publisher() {
            true => Ok(()),
            false => Err(Error::WhichRelease(label(&self.manifest))),
        }
    }

    /// A failure that may pass says how to run the `command` again, should the channel go on meanwhile.
    pub(crate) fn report(
        self,
        command: Option<&'static str>,
        mut announcement: Announcement,
    ) -> Report {
        let passing = [Code::System, Code::Conflict, Code::Network, Code::NoSpace];
        if let Some(command) = command.filter(|_| self.channel.is_some()) {
            announcement.failure =
                announcement.failure.map(|failure| match passing.contains(&failure.code()) {
                    true => Error::ByChannel {
                        failure: failure.into(),
                        command,
                        manifest: shown(&self.location),
                    },
                    false => failure,
                });
        }
        let written = self.folders.into_written();
        let own = Some(statement_location(&self.location)).filter(|it| written.files.contains(it));
        let file = own.or(written.key_copy.clone()).filter(|_| written.store.is_none());
        let uploads =
            file.map(|it| uploads(&it, &self.location, &self.manifest, &announcement.ledger));
        let chosen = || Chosen { location: shown(&self.location), label: label(&self.manifest) };
        Report {
            release: is_a_release(&self.manifest).then(chosen),
            written,
            secrets: Vec::new(),
            has_ended_the_deadline: false,
            uploads: uploads.unwrap_or_default(),
            announcement,
        }
    }
}

/// Fails unless the key may sign this game's ledger.
pub(crate) fn ensure_may_sign(known: &Draft, key: &Identity, file: &Path) -> Result<(), Error> {
    let is_granted = known.keys().with_role(KeyRole::Push).any(|it| it == key.id());
    match known.game().owner() {
        owner if owner == key.id() || is_granted => Ok(()),
        new if known.game().has_retired(key.id()) => {
            Err(Error::RetiredSigner { path: file.into(), new })
        }
        key => Err(Error::NotTheOwner { path: file.into(), key }),
    }
}

/// Fails unless the key owns the game. A granted one only pushes, promotes and rolls back.
pub(crate) fn ensure_owns(known: &Draft, key: &Identity) -> Result<(), Error> {
    match key.id() {
        key if key == known.game().owner() => Ok(()),
        key if known.is_stopped(key) => Err(LedgerError::StoppedKey.into()),
        key if known.signers().any(|it| it == key) => Err(KeyError::OnlyGranted.into()),
        _ => Err(LedgerError::NoRight.into()),
    }
}

/// Like [`ensure_owns`], for a store's ledger, which may be behind the origins' and know of no later owner.
pub(crate) fn ensure_not_granted(ledger: &Ledger, key: &Identity) -> Result<(), Error> {
    let is_granted = key.id() != ledger.game().owner() && ledger.allows(key.id(), KeyRole::Push);
    if is_granted { Err(KeyError::OnlyGranted.into()) } else { Ok(()) }
}

/// Whether the ledger keeps a release that a granted key has signed.
fn is_kept(folders: &Folders, given: &Given) -> bool {
    let Given::Manifest(release) = given else { return false };
    folders.latest().is_some_and(|it| it.release(release.manifest.id()).is_some())
}

fn choose(
    given: &Given,
    name: Option<&str>,
    known: &Draft,
    folders: &Folders,
) -> Result<Located, Error> {
    let name = name.map(str::trim);
    let channel = match given {
        Given::Channel(channel) => channel,
        Given::Manifest(release) => {
            let is_named = |name| {
                has_the_id(release.manifest.id(), name)
                    || version(&release.manifest).is_some_and(|it| it.trim() == name)
            };
            return match name.filter(|it| !is_named(it)) {
                None => Ok(release.clone()),
                Some(name) => Err(Error::NoSuchRelease {
                    name: name.into(),
                    choice: label(&release.manifest),
                }),
            };
        }
    };
    let patch = match name {
        Some(name) => named(
            name,
            &[channel.state()?, known.channel(&channel.name).cloned().unwrap_or_default()],
            known,
        )?,
        None => channel.live()?,
    };
    // A release that is gone from the site may still lie in its own folder.
    let elsewhere =
        || folders.copies().filter_map(|it| it.release()).find(|it| it.manifest.id() == patch);
    channel.release(patch).or_else(|error| elsewhere().cloned().ok_or(error))
}

/// The one release with this name or id that is or has been on a channel, by any of its `states`.
fn named(name: &str, states: &[ChannelState], known: &Draft) -> Result<PatchId, Error> {
    let listed = states.iter().flat_map(|it| it.served().chain(it.former()));
    let listed = BTreeSet::from_iter(listed);
    let mut all = listed.iter().copied().chain(known.releases().map(|(patch, _)| patch));
    if let Some(patch) = all.find(|it| has_the_id(*it, name)) {
        return Ok(patch);
    }
    // A release that could not be imported may have had this name too.
    let may_be_it = |it: &&PatchId| known.release(**it).is_none_or(|it| it.version.trim() == name);
    match Vec::from_iter(listed.iter().filter(may_be_it))[..] {
        [only] if known.release(*only).is_some() => Ok(*only),
        _ => {
            let label = |it: &PatchId| label_of(*it, known.release(*it).map(|it| it.version));
            let choice = Vec::from_iter(listed.iter().map(label)).join(", ");
            Err(Error::NoSuchRelease { name: name.into(), choice })
        }
    }
}

fn has_the_id(patch: PatchId, name: &str) -> bool {
    name.len() >= ID_DIGITS_MIN && patch.to_string().starts_with(&name.to_lowercase())
}

pub(crate) fn label(manifest: &Manifest) -> String {
    label_of(manifest.id(), version(manifest).as_deref())
}

pub(crate) fn label_of(patch: PatchId, version: Option<&str>) -> String {
    let id = format!("{patch:.ID_DIGITS_MIN$}");
    version.map_or_else(|| id.clone(), |name| format!("{name} ({id})"))
}

fn version(manifest: &Manifest) -> Option<String> {
    Some(Release::maybe_sealed(manifest.clone(), None).ok()?.index().version.clone())
}

/// Players look beside the manifest's URL and beside each mirror. One that has missed an amendment asks mirrors
/// that have been removed since.
fn uploads(file: &Path, location: &Path, manifest: &Manifest, ledger: &Ledger) -> Vec<Upload> {
    let own = location.to_str().filter(|_| is_url(location)).map(String::from);
    let Servers { mirrors, former_mirrors, .. } =
        ledger.servers(manifest.id()).cloned().unwrap_or_default();
    let mut urls =
        [Vec::from_iter(own), mirrors, former_mirrors, manifest.published_mirrors().to_vec()]
            .concat();
    // A mirror is usually a copy of the whole public folder, from which players get the manifest too.
    let folders = urls.iter().filter_map(|it| it.strip_suffix(Release::patch_name(manifest)));
    let manifests =
        folders.filter(|_| is_a_release(manifest)).map(|it| format!("{it}{}", Release::MANIFEST));
    urls.extend(Vec::from_iter(manifests));
    let loose = withdrawal_location(file, manifest.id());
    let is_withdrawn = is_a_release(manifest) && ledger.withdrawal(manifest.id()).is_some();
    let mut uploads = Vec::<Upload>::new();
    for url in urls.iter().map(|it| statement_location(&shown(it.as_ref()))) {
        let second = is_withdrawn.then(|| Upload {
            file: if files::may_exist(&loose) { loose.clone() } else { file.into() },
            url: withdrawal_location(&url, manifest.id()),
        });
        for upload in [Upload { file: file.into(), url }].into_iter().chain(second) {
            if uploads.iter().all(|it| it.url != upload.url) {
                uploads.push(upload);
            }
        }
    }
    uploads
}
