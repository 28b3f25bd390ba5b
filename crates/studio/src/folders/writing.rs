//! Writing a new ledger into every copy.

use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

use patchswarm_runtime::{statement_location, withdrawal_location};
use patchswarm_trust::{ChannelFile, Ledger, Statement};

use super::copies::{self, Kind, LedgerCopy, is_a_release};
use super::list::Role;
use super::{Folders, Found, is_one_file};
use crate::change::Swap;
use crate::given::Located;
use crate::paths::{folder_of, key_copy_in};
use crate::{Error, OutOfReach, site};

/// What a command has done to the studio's folders.
#[derive(Debug, Default)]
pub struct Written {
    /// The named store that now holds the change, if the game has one.
    pub store: Option<String>,
    /// The public files that now hold the change.
    pub files: Vec<PathBuf>,
    /// How many copies beside other releases' manifests hold it too. Those need no upload.
    pub other_copies: usize,
    /// The copy beside the key, if that could be written.
    pub key_copy: Option<PathBuf>,
    /// Copies that may not be written, such as those in an archive. The command does not fail for them.
    pub read_only: Vec<PathBuf>,
    /// Why other copies could not be written.
    pub unwritten: Vec<String>,
    /// The noted folders that are not there.
    pub out_of_reach: Vec<OutOfReach>,
    /// Channels that keep their old contents, since the ledger lacks them or they are yet to be imported.
    pub left_alone: Vec<PathBuf>,
    /// Channels whose folder lacks the release that the ledger makes live on them.
    pub lacking: Vec<PathBuf>,
}

/// One file to write.
struct Write {
    path: PathBuf,
    bytes: Vec<u8>,
    kind: Importance,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Importance {
    /// The command line names it.
    Named,
    /// It may be read-only, or on a dead share.
    Other,
    /// The same, and it lies beside a release that the command is not about.
    Unrelated,
    BesideKey,
}

impl Folders {
    /// The folder of the key may be read-only, as a mounted secret is.
    pub(super) fn write_note(&self) {
        let has_other_copies = self.wanted.releases.iter().all(|it| is_a_release(&it.manifest));
        let keys = self.list.folders.iter().find(|it| it.role == Role::Keys);
        if let Some(keys) = keys.filter(|_| has_other_copies)
            && let Err(error) = self.list.write_note(&keys.path)
        {
            tracing::info!(%error, "the game's folders are not noted beside the key");
        }
    }

    /// Writing the file that the command line names makes the change. A withdrawal goes on to the origins even
    /// if no file takes it, and fails afterwards.
    pub(super) fn write_first(&mut self, ledger: &Ledger) -> Result<Swap, Error> {
        self.written = Written::default();
        let has_changed = || self.copies().any(LedgerCopy::has_changed);
        let writes = self.writes(ledger)?;
        let Some(first) = writes.iter().find(|it| it.kind == Importance::Named) else {
            return Ok(if has_changed() { Swap::Lost } else { Swap::Done });
        };
        match copies::write_unless(&first.path, &first.bytes, &has_changed) {
            Ok(true) => self.written.files.push(first.path.clone()),
            Ok(false) => return Ok(Swap::Lost),
            Err(_) if self.wanted.at_any_cost => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Swap::Done)
    }

    /// Tries every copy, and returns the first failure.
    pub(super) fn write_the_rest(&mut self, ledger: &Ledger) -> Result<(), Error> {
        let mut failure = None;
        for Write { path, bytes, kind } in self.writes(ledger)? {
            if self.written.files.iter().any(|it| is_one_file(it, &path)) {
                continue;
            }
            match (copies::write_unless(&path, &bytes, &|| false).map(drop), kind) {
                (Ok(()), Importance::BesideKey) => _ = self.written.key_copy.get_or_insert(path),
                (Ok(()), Importance::Unrelated) => self.written.other_copies += 1,
                (Ok(()), _) => self.written.files.push(path),
                (Err(error), Importance::BesideKey) if is_forbidden(&error) => {}
                (Err(error), Importance::Other | Importance::Unrelated) if is_forbidden(&error) => {
                    self.written.read_only.push(path);
                }
                (Err(error), _) => {
                    self.written.unwritten.push(error.to_string());
                    failure.get_or_insert(error);
                }
            }
        }
        self.note_stale_channels(ledger);
        failure.map_or(Ok(()), |it| Err(Error::Unwritten(it)))
    }

    fn note_stale_channels(&mut self, ledger: &Ledger) {
        for found in self.copies.iter().filter(|it| it.copy.is_local()) {
            let Some(channel) = found.copy.channel() else { continue };
            if self.target.as_ref().is_some_and(|it| is_one_file(&it.path, &channel.location)) {
                continue;
            }
            if !found.takes(ledger) {
                self.written.left_alone.push(channel.location.clone());
            } else if found.lacks_the_live_release(ledger) {
                self.written.lacking.push(channel.location.clone());
            }
        }
    }

    /// The files that the command line names come first.
    fn writes(&self, ledger: &Ledger) -> Result<Vec<Write>, Error> {
        let mut writes = Vec::new();
        let mut add = |path: PathBuf, bytes, kind| {
            if !writes.iter().any(|it: &Write| it.path == path) {
                writes.push(Write { path, bytes, kind });
            }
        };
        if let Some(target) = &self.target {
            let file = ChannelFile { ledger: ledger.clone(), hints: target.hints.borrow().clone() };
            add(target.path.clone(), file.to_bytes()?, Importance::Named);
        }
        for found in self.copies.iter().filter(|it| it.copy.is_local() && it.takes(ledger)) {
            // Another site goes on as it was until the release is promoted there too. A withdrawal cannot wait.
            let must_write = self.wanted.at_any_cost
                || self.is_beside_the_target(&found.copy.path)
                || found.is_on_the_command_line;
            if !must_write && found.lacks_the_live_release(ledger) {
                continue;
            }
            let kind = match found.copy.kind {
                Kind::BesideKey(_) => Importance::BesideKey,
                // A promotion only reads its release, which may lie in an archive.
                _ if found.is_on_the_command_line && self.target.is_none() => Importance::Named,
                Kind::Statement { ref release, .. } if !self.is_about(release) => {
                    Importance::Unrelated
                }
                _ => Importance::Other,
            };
            add(found.copy.path.clone(), found.copy.bytes_for(ledger)?, kind);
            if let Some(path) = found.copy.second_path() {
                let is_unrelated = kind == Importance::Unrelated;
                add(path, ledger.to_bytes(), if is_unrelated { kind } else { Importance::Other });
            }
        }
        for path in self.new_statements() {
            add(path, ledger.to_bytes(), Importance::Other);
        }
        for (path, withdrawal) in self.loose_withdrawals(ledger) {
            add(path, Statement::to_file([withdrawal]), Importance::Other);
        }
        for folder in self.list.folders.iter().filter(|it| self.is_a_key_folder(&it.path, it.role))
        {
            add(key_copy_in(&folder.path, ledger.game()), ledger.to_bytes(), Importance::BesideKey);
        }
        // A store's copies are replaced only by compare-and-swap.
        writes.retain(|it| self.store.as_ref().is_none_or(|store| !store.holds(&it.path)));
        Ok(writes)
    }

    fn is_about(&self, release: &Located) -> bool {
        self.wanted.releases.iter().any(|it| it.manifest.id() == release.manifest.id())
    }

    /// Those beside the copies that a promotion has made since the folders were read.
    fn new_statements(&self) -> Vec<PathBuf> {
        let site = self.target.iter().map(|it| folder_of(&it.path));
        let copies = site.flat_map(|site| {
            self.wanted.releases.iter().map(move |it| site::manifest_in(&site, it.manifest.id()))
        });
        copies
            .filter(|it| patchswarm_runtime::files::may_exist(it))
            .map(|it| statement_location(&it))
            .collect()
    }

    /// A withdrawal also gets a file of its own, beside each copy of the manifest and beside a site's objects. A
    /// cache or an old upload may bring back an earlier ledger, but no file has had this name before.
    fn loose_withdrawals<'a>(&self, ledger: &'a Ledger) -> Vec<(PathBuf, &'a Statement)> {
        let mut files = Vec::new();
        for subject in self.wanted.releases.iter().filter(|it| is_a_release(&it.manifest)) {
            let patch = subject.manifest.id();
            let Some(withdrawal) = ledger.withdrawal(patch) else { continue };
            let holds_it = |it: &&Found| match (it.copy.release(), it.copy.channel()) {
                (Some(release), _) => release.manifest.id() == patch,
                (_, Some(_)) => patchswarm_runtime::files::may_exist(&site::manifest_in(
                    &folder_of(&it.copy.path),
                    patch,
                )),
                _ => false,
            };
            let places = self.copies.iter().filter(|it| it.copy.is_local()).filter(holds_it);
            files.extend(places.map(|it| (withdrawal_location(&it.copy.path, patch), withdrawal)));
        }
        files
    }

    /// An origin that runs in an `--out` with the publisher's key reads the copy there.
    fn is_a_key_folder(&self, folder: &Path, role: Role) -> bool {
        let holds_a_release = || {
            let mut releases = self.copies().filter_map(|it| it.release());
            releases.any(|it| it.location == crate::paths::public_manifest(folder))
        };
        role == Role::Keys
            || (patchswarm_runtime::files::may_exist(&folder.join("publisher.key"))
                && holds_a_release())
    }
}

impl Found {
    /// Whether this is a channel on which the ledger makes another release live, which its site does not have.
    fn lacks_the_live_release(&self, ledger: &Ledger) -> bool {
        let Some(channel) = self.copy.channel() else { return false };
        let live = ledger.channel(&channel.name).and_then(|it| it.live);
        let location =
            live.filter(|it| channel.live().ok() != Some(*it)).map(|it| channel.location_of(it));
        location.is_some_and(|it| {
            !patchswarm_runtime::is_url(&it) && !patchswarm_runtime::files::may_exist(&it)
        })
    }

    fn takes(&self, ledger: &Ledger) -> bool {
        !self.is_left_alone
            && self.copy.channel().is_none_or(|it| ledger.channel(&it.name).is_some())
    }
}

fn is_forbidden(error: &patchswarm_runtime::Error) -> bool {
    use patchswarm_runtime::Error::{File, HeldOpen};

    matches!(error, File { reason, .. } | HeldOpen { reason, .. }
        if matches!(reason.kind(), PermissionDenied | ReadOnlyFilesystem))
}
