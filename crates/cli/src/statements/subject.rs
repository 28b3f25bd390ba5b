//! The patch that a statement is about, with its key and all that this machine knows of it.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use clap::Args;
use patchswarm_protocol::wire::Contact;
use patchswarm_runtime::files;
use patchswarm_runtime::{
    Code, Error, is_url, load_manifest, load_manifest_as_published, without_password,
};
use patchswarm_trust::{Change, ChannelError, Identity, Manifest, Origin, PeerId, Statement};

use super::choice;
use crate::args::parse_contact;
use crate::failure::Failure;
use crate::screen::print;
use crate::standing::beside_any_key;
use crate::statement_files::{
    Copies, OutOfReach, copies, noted_copies, places_in, signed_at, take_turns,
};
use crate::studio::{real_path, with_its_target};
use crate::{own_out, retired_keys};

#[derive(Clone, Debug, Args)]
pub(super) struct StatementArgs {
    /// The patch's manifest, or a channel that lists it; the statement is written beside the manifest, as
    /// MANIFEST.statement
    manifest: PathBuf,
    /// The publisher.key that signed the manifest
    #[arg(long, value_name = "FILE")]
    publisher_key: PathBuf,
    /// The release's --name or id; the command acts on no other [default: a channel's live one]
    #[arg(long, value_name = "VERSION")]
    pub(super) release: Option<String>,
    /// A seeder or player to tell besides the origins; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse_contact)]
    contacts: Vec<Contact>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose<'a> {
    Amend,
    /// An amendment that moves origins for all the releases of a channel, whichever is live.
    Move,
    Vouch,
    /// With the file of the key, beside which the release's public folder may lie.
    Unlock(&'a Path),
    Withdraw,
}

pub(super) struct Subject {
    /// Under every statement that lies beside it, its copies and its keys.
    pub(super) manifest: Manifest,
    /// Its path or URL, and never a channel's.
    pub(super) location: PathBuf,
    pub(super) publisher: Identity,
    pub(super) key_file: PathBuf,
    /// The copies that were out of reach when its statements were read. One may be back by now.
    pub(super) unread: Vec<OutOfReach>,
    key_folders: Vec<PathBuf>,
    /// Why the release's own folder may be missing from those. A withdrawal does all else before it fails for that.
    unsearched: Option<Error>,
    contacts: Vec<Contact>,
}

impl StatementArgs {
    pub(super) fn new(manifest: &Path, publisher_key: &Path) -> Self {
        let (manifest, publisher_key) = (manifest.into(), publisher_key.into());
        Self { manifest, publisher_key, release: None, contacts: Vec::new() }
    }

    /// Settles once which patch is meant, waits for its turn, and does the `work`.
    pub(super) fn act(
        &self,
        purpose: Purpose,
        work: impl FnOnce(&Subject) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        crate::log::install_for_warnings();
        let mut subject = self.choose(purpose)?;
        let mut places = subject.copies().unwrap_or_default().places;
        places.extend([subject.own_place(), subject.key_file.clone()]);
        let _turns = take_turns(&places);
        let outcome = subject.read_statements(purpose).and_then(|()| work(&subject));
        let outcome = outcome.and(subject.unsearched.map(Failure::Unwritten).map_or(Ok(()), Err));
        let passing = [Code::System, Code::Conflict, Code::Network, Code::NoSpace];
        outcome.map_err(|failure| {
            if subject.location == self.manifest || !passing.contains(&failure.code()) {
                return failure;
            }
            let command = match purpose {
                Purpose::Move | Purpose::Vouch => return failure,
                Purpose::Amend => "amend",
                Purpose::Unlock(_) => "unlock",
                Purpose::Withdraw => "withdraw",
            };
            Failure::ByChannel { failure: failure.into(), command, manifest: subject.location }
        })
    }

    /// The key of this `signer`, and its file: the `given` key, or one that has handed over to it.
    fn key_of(&self, signer: PeerId, given: Identity) -> Result<(Identity, PathBuf), Failure> {
        match signer == given.id() {
            true => Ok((given, self.publisher_key.clone())),
            false => retired_keys::find(signer, (given.id(), &self.publisher_key))?
                .ok_or_else(|| Failure::NotThePublisher(self.publisher_key.clone())),
        }
    }

    fn choose(&self, purpose: Purpose) -> Result<Subject, Failure> {
        let key = files::read_key(&self.publisher_key)?;
        let given = match load_manifest_as_published(&self.manifest, key.id()) {
            Err(Error::WrongPublisher { signer, .. }) => load_manifest_as_published(
                &self.manifest,
                self.key_of(signer, key.clone())?.0.id(),
            )?,
            loaded => loaded?,
        };
        let mut key_folders = Vec::from_iter(
            with_its_target(&self.publisher_key)?.iter().map(|it| it.with_file_name("")),
        );
        let manifest = match &self.release {
            Some(name) => {
                let named = choice::named(given, name)?;
                if purpose == Purpose::Withdraw {
                    choice::ensure_no_lost_namesake(&named, name, &key_folders[0])?;
                }
                named
            }
            None => given,
        };
        let (publisher, key_file) = self.key_of(manifest.publisher(), key)?;
        let is_retired = key_file != self.publisher_key;
        match purpose {
            Purpose::Withdraw if self.release.is_none() && manifest.via().is_some() => {
                if is_retired {
                    return Err(Failure::WhichRelease(choice::label(&manifest)));
                }
                choice::ensure_meant(&manifest, &key_folders[0])?;
            }
            Purpose::Unlock(key) => {
                key_folders.extend(with_its_target(key)?.iter().map(|it| it.with_file_name("")))
            }
            _ => {}
        }
        let location = manifest.via().map_or(&self.manifest, |via| &via.manifest_at[0]).clone();
        if manifest.index().is_some() {
            print(format_args!("release    {}", without_password(&location.to_string_lossy())));
            print(format_args!("version    {}", choice::label(&manifest)));
        }
        if is_retired {
            print(format_args!("signed by  {}, which has been handed over", key_file.display()));
            key_folders.push(key_file.with_file_name(""));
        }
        let mut unsearched = None;
        match outs(&key_folders, &manifest, &location) {
            Err(error) if purpose == Purpose::Withdraw => unsearched = Some(error),
            own => key_folders.extend(own?),
        }
        let contacts = self.contacts.clone();
        Ok(Subject {
            manifest,
            location,
            publisher,
            key_file,
            unread: Vec::new(),
            key_folders,
            unsearched,
            contacts,
        })
    }
}

impl Subject {
    fn read_statements(&mut self, purpose: Purpose) -> Result<(), Failure> {
        let is_withdrawing = purpose == Purpose::Withdraw;
        let read = |from: &dyn Fn() -> Result<Vec<Statement>, Error>| match is_withdrawing {
            true => read_at_any_cost(from),
            false => from(),
        };
        let mut found = read(&|| self.beside_the_manifest())?;
        // A withdrawal meets that failure again, once it has written what it can.
        let copies = match is_withdrawing {
            true => self.copies().unwrap_or_default(),
            false => self.copies()?.complete()?,
        };
        let mut places = Vec::from_iter(copies.in_reach());
        self.unread = copies.out_of_reach.clone();
        for keys in &self.key_folders {
            let beside = places_in(keys, &self.manifest);
            places.extend(beside.or_else(|it| is_withdrawing.then(Vec::new).ok_or(it))?);
        }
        if purpose == Purpose::Vouch {
            places.extend(beside_any_key(&self.key_folders[0], &self.manifest)?);
        }
        for place in &places {
            found.extend(read(&|| copies.signed_at(place, &self.manifest))?);
        }
        self.manifest = self.manifest.amended_by_any(&found);
        Ok(())
    }

    /// The manifest is loaded again, as a player would, for the sake of links and redirects.
    fn beside_the_manifest(&self) -> Result<Vec<Statement>, Error> {
        // A pipe can be read only once.
        if !is_url(&self.location) && !files::is_file(&self.location)? {
            return signed_at(&self.location, &self.manifest);
        }
        let loaded = load_manifest(&self.location, Some(self.publisher.id()))?;
        match loaded.id() == self.manifest.id() {
            true => Ok(loaded.statements().cloned().collect()),
            false => Err(Error::Channel {
                path: self.location.clone(),
                reason: ChannelError::OtherRelease,
            }),
        }
    }

    /// Where the statement is written first. For a manifest on the web that is beside the key, which may
    /// have signed many of one name.
    pub(super) fn own_place(&self) -> PathBuf {
        match is_url(&self.location) {
            true => self.key_file.with_file_name(format!("{:.16}", self.manifest.id())),
            false => self.location.clone(),
        }
    }

    /// Where it is written too.
    pub(super) fn copies(&self) -> Result<Copies, Error> {
        let channel = self.manifest.via().map(|it| &it.location).filter(|it| !is_url(it));
        let on_the_site = channel.map(|it| crate::site::copy_of(&self.manifest, it));
        copies(&self.own_place(), &self.key_folders, on_the_site, &self.manifest)
    }

    pub(super) fn peers(&self, origins: &[Origin]) -> Vec<Origin> {
        let others = self.contacts.iter().filter_map(|contact| {
            Some(Origin { key: contact.peer, address: contact.address.direct?.to_string() })
        });
        origins.iter().cloned().chain(others).collect()
    }

    pub(super) fn sign(&self, manifest: &Manifest, change: Change) -> Result<Manifest, Failure> {
        Ok(manifest.amended(&Statement::issue(manifest, &self.publisher, change))?)
    }
}

/// The release's own `--out` and its backups, as far as these folders of `keys` lead to them.
///
/// A backup that lies apart leads to its original only if the manifest's `location` is one of that folder's.
/// So a rehearsal in a copy of the studio's whole tree stays within itself.
fn outs(keys: &[PathBuf], release: &Manifest, location: &Path) -> Result<Vec<PathBuf>, Error> {
    if release.index().is_none() {
        return Ok(Vec::new());
    }
    let found = keys.iter().map(|it| own_out::find_all(it, release.id()));
    let mut outs = found.collect::<Result<Vec<_>, _>>()?.concat();
    // One with only an origin's key is a server's, unless no other is found.
    if outs.iter().any(|it| own_out::is_a_studios(it)) {
        outs.retain(|it| own_out::is_a_studios(it));
    }
    let Some(given) = real_path(location)? else { return Ok(outs) };
    for out in outs.clone() {
        if let Some(original) = own_out::original_of(&out, release.id())?
            && !outs.contains(&original)
        {
            let mut folders = noted_copies(&original)?.into_iter().chain([original.join("public")]);
            if folders.any(|it| it.canonicalize().is_ok_and(|it| given.parent() == Some(&it))) {
                outs.push(original);
            }
        }
    }
    Ok(outs)
}

/// A withdrawal builds on no earlier statement, so one that is damaged is moved out of its way, and one
/// that cannot be read is passed over.
fn read_at_any_cost(
    read: &dyn Fn() -> Result<Vec<Statement>, Error>,
) -> Result<Vec<Statement>, Error> {
    loop {
        let (label, path) = match read() {
            Err(Error::File { path, .. }) => ("unreadable", path),
            Err(Error::Fetch { url, .. }) => ("unreadable", url.into()),
            Err(Error::Statement { path, .. }) => {
                let aside = files::with_suffix(&path, ".damaged");
                if !is_url(&path) && std::fs::rename(&path, &aside).is_ok() {
                    print(format_args!("damaged    {}", aside.display()));
                    continue;
                }
                ("damaged   ", path)
            }
            found => return found,
        };
        print(format_args!("{label} {}", path.display()));
        return Ok(Vec::new());
    }
}

pub(super) fn next_serial(manifest: &Manifest) -> u64 {
    manifest.next_serial(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}
