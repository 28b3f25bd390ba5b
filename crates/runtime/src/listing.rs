//! Turns a folder on disk into what a manifest is made from: a listing, and one run of bytes.

mod key_search;

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::slice;

use patchswarm_trust::{Entry, EntryKind, Identity, Listing, ListingError};

use crate::files::{self, FileContext};
use crate::{Error, platform};

/// A listing's files, end to end, with one open at a time.
#[derive(Debug)]
pub struct Contents<'a> {
    root: PathBuf,
    entries: slice::Iter<'a, Entry>,
    /// The open file, and how much of it is left.
    current: Option<(File, u64)>,
}

/// Enough of a file to tell a secret key or a program by.
const START_LEN: u64 = 256;

/// The files of the service's tokens. An earlier `init` wrote bare digits, which only such a name shows to be secret.
const TOKEN_FILES: [&str; 2] = ["operator.token", "join.token"];

/// Something that is to be published. A link is not followed.
#[derive(Debug)]
pub struct Found {
    /// From the root, with `/` between names.
    pub path: String,
    /// Where it is.
    pub on_disk: PathBuf,
    /// What it is.
    pub metadata: fs::Metadata,
    /// A plain file's first bytes.
    pub start: Vec<u8>,
}

impl Found {
    fn new(path: String, on_disk: PathBuf, metadata: fs::Metadata) -> Result<Self, Error> {
        let mut start = Vec::new();
        if metadata.is_file() {
            let read = |file: File| file.take(START_LEN).read_to_end(&mut start);
            File::open(&on_disk).and_then(read).to("read", &on_disk)?;
        }
        Ok(Self { path, on_disk, metadata, start })
    }

    /// Why neither a patch nor a release may hold it, as the end of a sentence about it.
    pub fn objection(&self) -> Option<&'static str> {
        let kind = self.metadata.file_type();
        if !self.path.is_empty() && self.on_disk.file_name().is_some_and(|it| it.to_str().is_none())
        {
            Some("has a name that is not Unicode")
        } else if files::text(&self.start).trim_start().starts_with(Identity::TEXT_PREFIX) {
            Some("is a secret key, which every player would get")
        } else if self.is_a_bare_token() {
            Some("is a secret token, which every player would get")
        } else if !(kind.is_file() || kind.is_dir() || kind.is_symlink()) {
            Some("is not a file, a folder or a link")
        } else {
            None
        }
    }

    fn is_a_bare_token(&self) -> bool {
        TOKEN_FILES.iter().any(|name| self.on_disk.ends_with(name))
            && is_bare_digits(files::text(&self.start).trim())
    }
}

/// Whether the text is a key's or a token's 64 hexadecimal digits, with no prefix.
pub fn is_bare_digits(text: &str) -> bool {
    text.len() == key_search::DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit())
}

/// Visits, in no order, what is under `root` and is wanted. An unwanted folder is not entered.
pub fn walk(
    root: &Path,
    mut is_wanted: impl FnMut(&str) -> bool,
    mut visit: impl FnMut(Found) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut unread = vec![(String::new(), root.to_owned())];
    while let Some((prefix, folder)) = unread.pop() {
        for child in fs::read_dir(&folder).to("read", &folder)? {
            let child = child.to("read", &folder)?;
            let path = prefix.clone() + &child.file_name().to_string_lossy();
            if is_wanted(&path) {
                let metadata = child.metadata().to("read", &child.path())?;
                unread.extend(metadata.is_dir().then(|| (format!("{path}/"), child.path())));
                visit(Found::new(path, child.path(), metadata)?)?;
            }
        }
    }
    Ok(())
}

/// Lists the patch at `root`, unless it is one file. An error names all that cannot be published.
pub fn of_patch(root: &Path) -> Result<Option<Listing>, Error> {
    let refuse = |reasons| Error::Unpublishable { path: root.into(), reasons };
    let metadata = root.metadata().to("read", root)?;
    if !metadata.is_dir() {
        let objection = Found::new(String::new(), root.into(), metadata)?.objection();
        return objection.map_or(Ok(None), |reason| Err(refuse(vec![line("it", reason)])));
    }
    let (mut entries, mut reasons) = (Vec::new(), Vec::new());
    let visit = |found: Found| {
        let link = "cannot be listed; put a copy in place of a link, or use `release`";
        reasons.extend(
            (found.objection().or(found.metadata.is_symlink().then_some(link)))
                .map(|reason| line(&found.path, reason)),
        );
        let executable = platform::is_executable(&found.metadata).unwrap_or(false);
        let kind = match found.metadata.is_dir() {
            true => EntryKind::Folder,
            false => EntryKind::File { len: found.metadata.len(), executable },
        };
        entries.push(Entry { path: found.path, kind });
        Ok(())
    };
    walk(root, |_| true, visit)?;
    entries.sort_by(Entry::order);
    reasons.extend(objections(&entries));
    reasons.sort();
    match reasons.is_empty() {
        true => Listing::new(entries).map(Some).map_err(|error| refuse(vec![error.to_string()])),
        false => Err(refuse(reasons)),
    }
}

/// A line that refuses `path` if the file `on_disk` has a secret key or one of the `tokens` anywhere, as an env
/// file or a tar may.
pub fn key_inside(on_disk: &Path, path: &str, tokens: &[String]) -> Result<Option<String>, Error> {
    let search = |file| key_search::finds_one(file, tokens);
    let has_key = File::open(on_disk).and_then(search).to("read", on_disk)?;
    Ok(has_key.then(|| line(path, "holds a secret key, which every player would get")))
}

/// Refuses the patch at `root` for each [`key_inside`].
pub fn ensure_no_key(root: &Path, listing: Option<&Listing>) -> Result<(), Error> {
    let mut reasons = Vec::new();
    match listing {
        None => reasons.extend(key_inside(root, "it", &[])?),
        Some(listing) => {
            for Entry { path, .. } in listing.entries().iter().filter(|it| it.size() > 0) {
                reasons.extend(key_inside(&root.join(path), path, &[])?);
            }
        }
    }
    if reasons.is_empty() {
        Ok(())
    } else {
        Err(Error::Unpublishable { path: root.into(), reasons })
    }
}

/// A line for each of the [`Listing::objections`].
pub fn objections(entries: &[Entry]) -> Vec<String> {
    let told = |error| match error {
        ListingError::Path { path, reason } => line(&path, reason),
        error => error.to_string(),
    };
    Listing::objections(entries).map(told).collect()
}

/// Says why a path is refused, in a form that is safe to print.
pub fn line(path: &str, reason: &str) -> String {
    format!("{} {reason}", path.escape_debug())
}

impl<'a> Contents<'a> {
    /// Reading fails at a file that has become shorter or longer since it was listed.
    pub fn new(root: &Path, listing: &'a Listing) -> Self {
        Self { root: root.into(), entries: listing.entries().iter(), current: None }
    }

    fn open(&self, entry: &Entry) -> io::Result<File> {
        let file = File::open(self.root.join(&entry.path))?;
        match file.metadata()?.len() == entry.size() {
            true => Ok(file),
            false => Err(io::Error::other("it has changed since it was listed")),
        }
    }
}

impl Read for Contents<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            if let Some((file, left @ 1..)) = &mut self.current {
                let count = file.take(*left).read(buffer)?;
                *left -= count as u64;
                return Ok(count);
            }
            let Some(entry) = self.entries.find(|entry| entry.size() > 0) else { return Ok(0) };
            let named = |error| io::Error::other(format!("{}: {error}", entry.path));
            self.current = Some((self.open(entry).map_err(named)?, entry.size()));
        }
    }
}
