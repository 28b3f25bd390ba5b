//! The channels that a store has seen, so that a restart needs no web server and takes no older channel.
//!
//! Each file is named by a hash of the path or URL by which it was followed. But a channel is known by
//! what its publisher has signed, so that another spelling forgets nothing.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use patchswarm_runtime::files::{self, FileContext, Readers, with_suffix};
use patchswarm_runtime::{Error, LoadedChannel, file_name_of};
use patchswarm_trust::{Channel, Digest, PeerId, SeederList};

use super::lock;

/// Ends the name of a note that says where a redirect led.
const FOUND: &str = ".found";

/// Ends the name of a damaged copy that was moved aside. It holds up deleting until the next promotion.
const DAMAGED: &str = ".damaged";

pub(super) struct KeptChannels {
    folder: PathBuf,
    followed: Vec<PathBuf>,
    /// By their files.
    channels: Mutex<BTreeMap<PathBuf, Channel>>,
    /// Files that could not be read. Each may have held a later channel than any that we know.
    unknown: Mutex<Vec<PathBuf>>,
}

impl KeptChannels {
    /// Those that lack the `pinned` key are left out.
    pub(super) fn open(
        folder: PathBuf,
        followed: &[PathBuf],
        pinned: Option<PeerId>,
    ) -> Result<Self, Error> {
        files::create_folder(&folder)?;
        let (mut channels, mut unknown) = (BTreeMap::new(), Vec::new());
        let is_ours =
            |path: &PathBuf| file_name_of(path).trim_end_matches(DAMAGED).parse::<Digest>().is_ok();
        for path in files::children(&folder)?.into_iter().filter(is_ours) {
            match files::read_small(&path).map(|it| Channel::from_bytes(&it)) {
                Ok(Ok(channel)) if pinned.is_some_and(|key| !channel.has_key(key)) => {}
                Ok(Ok(channel)) => _ = channels.insert(path, channel),
                _ => {
                    tracing::warn!(path = %path.display(), "cannot read this copy of a channel, so nothing is deleted before the next promotion");
                    unknown.push(path);
                }
            }
        }
        let (channels, unknown) = (channels.into(), unknown.into());
        Ok(Self { folder, followed: followed.into(), channels, unknown })
    }

    /// What to go by until `location` has been read. If that is spelled anew, it is the one channel of its
    /// name that is followed by no other.
    pub(super) fn at_start(&self, location: &Path) -> Option<LoadedChannel> {
        let (own, name) = (self.path(location), file_name_of(location));
        let named =
            Vec::from_iter(self.strays().into_iter().filter(|it| it.1.grant().name == name));
        let only = named.first().filter(|_| named.len() == 1).map(|it| it.1.clone());
        let channel = lock(&self.channels).get(&own).cloned().or(only)?;
        let found_at = redirect(&own, location).ok()?;
        let channel = self.newest(location, channel);
        Some(LoadedChannel { channel, location: location.into(), found_at })
    }

    /// The newest state that is known of the channel that was `read` at `location`, or why that is refused.
    /// Each place that is followed has a history of its own.
    pub(super) fn judge(&self, location: &Path, read: &Channel) -> Result<Channel, &'static str> {
        let strays = self.other_spellings(location);
        let channels = lock(&self.channels).clone();
        let own = channels.get(&self.path(location));
        let mut seen = strays.iter().filter(|it| is_the_same(it, read)).chain(own);
        if seen.any(|it| !read.follows(it)) {
            Err("it is older than the one that was seen, or another's")
        } else if is_handed_over(read, channels.values()) {
            Err("its key has been handed over; promote on it with the new key")
        } else {
            Ok(self.newest(location, read.clone()))
        }
    }

    /// Goes by this from now on. After an error that lasts only for this run, so call it again.
    pub(super) fn keep(&self, loaded: &LoadedChannel) -> Result<(), Error> {
        let (own, channel) = (self.path(&loaded.location), &loaded.channel);
        let before = lock(&self.channels).insert(own.clone(), channel.clone());
        let mut unknown = lock(&self.unknown);
        if before.is_some_and(|it| it.grant() != channel.grant()) {
            unknown.drain(..).for_each(|it| remove(&it));
        } else if let Some(path) = unknown.iter_mut().find(|it| **it == own) {
            // A file that merely could not be read may be sound, and later than this.
            if !files::read_small(&own).is_ok_and(|it| Channel::from_bytes(&it).is_err()) {
                return Ok(());
            }
            let aside = with_suffix(&own, DAMAGED);
            fs::rename(&own, &aside).to("rename", &own)?;
            *path = aside;
        }
        drop(unknown);
        keep_redirect(&own, &loaded.location, loaded.found_at.as_deref())?;
        write_if_changed(&own, Some(&channel.to_bytes()), Readers::Anyone)?;
        // A namesake may be all that is known of a place that has yet to be read.
        let has_all =
            self.followed.iter().all(|it| lock(&self.channels).contains_key(&self.path(it)));
        let is_outgrown = |it: &Channel| channel.follows(it) && (has_all || channel.is_same_as(it));
        for (path, _) in self.strays().iter().filter(|(_, seen)| is_outgrown(seen)) {
            lock(&self.channels).remove(path);
            remove(path);
        }
        Ok(())
    }

    /// Whether a channel that we cannot read may list releases of which we do not know.
    pub(super) fn has_unknown(&self) -> bool {
        !lock(&self.unknown).is_empty()
    }

    /// Whether no channel that this store has ever held can be the one at `location`.
    pub(super) fn has_never_held(&self, location: &Path) -> bool {
        self.strays().is_empty() && !lock(&self.channels).contains_key(&self.path(location))
    }

    /// The list of seeders beside `location`: the one that was just `read`, or else the last.
    pub(super) fn seeders(
        &self,
        location: &Path,
        read: Result<Option<Vec<u8>>, Error>,
    ) -> Option<Vec<u8>> {
        let path = with_suffix(&self.path(location), SeederList::SUFFIX);
        let Ok(list) = read else { return files::read_small(&path).ok() };
        // Releases start side by side, and would share a draft.
        let _alone = lock(&self.channels);
        write_if_changed(&path, list.as_deref(), Readers::Anyone).ok();
        list
    }

    /// Its last renewal, or a later grant that was seen under another spelling.
    fn newest(&self, location: &Path, channel: Channel) -> Channel {
        let spellings = self.other_spellings(location);
        let later = |best: Channel, it: &Channel| {
            let counts = it.grant() == best.grant() || spellings.contains(it);
            if counts && it.is_same_as(&best) && it.outranks(&best) { it.clone() } else { best }
        };
        lock(&self.channels).values().fold(channel, later)
    }

    /// The strays that may speak for `location`. One that was followed beside it, and has had a later release,
    /// may be a staging site's.
    fn other_spellings(&self, location: &Path) -> Vec<Channel> {
        let highest = |it: &Channel| it.grant().highest_number;
        let own = lock(&self.channels).get(&self.path(location)).map_or(u64::MAX, highest);
        self.strays().into_iter().map(|(_, it)| it).filter(|it| highest(it) <= own).collect()
    }

    fn is_followed(&self, copy: &Path) -> bool {
        self.followed.iter().any(|it| self.path(it) == copy)
    }

    /// Those that were followed by a path or URL that this run is not given.
    fn strays(&self) -> Vec<(PathBuf, Channel)> {
        lock(&self.channels).clone().into_iter().filter(|it| !self.is_followed(&it.0)).collect()
    }

    fn path(&self, location: &Path) -> PathBuf {
        self.folder.join(hash(location))
    }
}

/// Whether they are two states of one channel.
fn is_the_same(one: &Channel, other: &Channel) -> bool {
    one.is_same_as(other) && one.lineage().keys().any(|it| other.has_key(it))
}

/// Where `location` led when the `copy` of its file was made. Statements lie there, and not at `location`.
pub(super) fn redirect(copy: &Path, location: &Path) -> std::io::Result<Option<PathBuf>> {
    let Some(note) = files::if_present(fs::read_to_string(with_suffix(copy, FOUND)))? else {
        return Ok(None);
    };
    let is_of_format_1 = note.split(' ').next().is_some_and(|it| it.parse::<Digest>().is_ok());
    let body = note.splitn(3, ' ').nth(2).filter(|it| with_check(it) == note);
    let body = body.or(is_of_format_1.then_some(&note)).ok_or(std::io::ErrorKind::InvalidData)?;
    Ok(body.strip_prefix(&format!("{} ", hash(location))).map(PathBuf::from))
}

/// A note of format 2. One of format 1 is the body alone.
fn with_check(body: &str) -> String {
    format!("2 {} {body}", Digest::of(body.as_bytes()))
}

pub(super) fn keep_redirect(copy: &Path, location: &Path, to: Option<&Path>) -> Result<(), Error> {
    let note =
        to.map(|it| with_check(&format!("{} {}", hash(location), it.display())).into_bytes());
    // A URL may hold a password.
    write_if_changed(&with_suffix(copy, FOUND), note.as_deref(), Readers::OwnerOnly)
}

pub(super) fn write_if_changed(
    path: &Path,
    bytes: Option<&[u8]>,
    readers: Readers,
) -> Result<(), Error> {
    match bytes {
        Some(bytes) if files::read_small(path).is_ok_and(|it| it == bytes) => Ok(()),
        Some(bytes) => files::write_durably(path, bytes, readers),
        None if path.exists() => fs::remove_file(path).to("delete", path),
        None => Ok(()),
    }
}

/// What stays takes a few bytes, and is never taken for a later channel.
fn remove(path: &Path) {
    for suffix in ["", FOUND, SeederList::SUFFIX] {
        fs::remove_file(with_suffix(path, suffix)).ok();
    }
}

fn hash(location: &Path) -> String {
    Digest::of(location.as_os_str().as_encoded_bytes()).to_string()
}

/// Whether any of the `known` channels has ended the key on which this one rests.
pub(super) fn is_handed_over<'a>(
    channel: &Channel,
    known: impl Iterator<Item = &'a Channel>,
) -> bool {
    known
        .flat_map(Channel::handovers)
        .any(|it| it.ends(&channel.grant().product, channel.lineage()))
}
