//! A game's store, which is a folder or an S3 bucket, and the `patchswarm.toml` that names it.
//!
//! A store holds two kinds of file. Objects and manifests never change, and are [put](Store::put) once.
//! The ledger and its copies change only by [compare-and-swap](Store::swap). Every call blocks, and
//! says that a file is absent only if the store itself has said so.
//!
//! The launchers' library must not depend on this crate, which brings an S3 client. docs/guide/shipping.md is
//! the manual.

mod address;
mod bucket;
mod credentials;
mod error;
mod folder;
mod note;
mod probe;
mod records;
mod settings;

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};

pub use address::{Address, AddressError, parse_direct_url, parse_public_url};
use bytes::Bytes;
pub use error::Error;
pub use note::Noted;
use serde::Serialize;
pub use settings::{LoginSettings, S3Settings, ServiceSettings, Settings, kbit_of, parse_validity};

/// No file in a store is longer: the limit of a manifest, which is above those of an object and a ledger.
const FILE_LEN_MAX: u64 = 65 << 20;

/// How much of a file's end [`Store::recognise`] reads from a bucket. It holds a ledger's signature and renewal.
const END_LEN: usize = 256;

/// An open store. A file's name is its path from the store's top, with `/` between the parts.
#[derive(Debug)]
pub struct Store {
    address: Address,
    backend: Box<dyn Backend>,
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
}

/// Identifies one content of a file: a bucket's `ETag` or, in a folder, the content itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(Bytes);

/// A file as it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// The whole content.
    pub bytes: Bytes,
    /// What [`Store::swap`] compares.
    pub version: Version,
}

/// The answer to [`Store::read_if_changed`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Polled {
    /// The file still has the version that the caller knows.
    Unchanged,
    /// The store has no such file.
    Missing,
    /// The file has another version.
    Changed(Stored),
}

/// The bytes of files that one [`Store`] has moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Traffic {
    /// From the store.
    pub read_bytes: u64,
    /// To the store.
    pub written_bytes: u64,
}

/// What a folder and a bucket each implement. [`Store`] documents the methods.
trait Backend: std::fmt::Debug + Send + Sync {
    fn read_if_changed(&self, name: &str, known: Option<&Version>) -> Result<Polled, Error>;
    fn read_large(&self, name: &str) -> Result<Option<Vec<u8>>, Error>;
    fn len_of(&self, name: &str) -> Result<Option<u64>, Error>;
    fn recognise(&self, name: &str, expected: &Bytes) -> Result<Option<Version>, Error>;
    fn swap(
        &self,
        name: &str,
        expected: Option<&Version>,
        bytes: Bytes,
    ) -> Result<Option<Version>, Error>;
    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error>;
    fn delete(&self, name: &str) -> Result<(), Error>;
    fn children(&self, folder: &str) -> Result<Vec<String>, Error>;
    fn files_under(&self, folder: &str) -> Result<Vec<(String, u64)>, Error>;
    fn take_over(&self, names: &[&str]) -> Result<(), Error>;
}

impl Store {
    /// The file that holds the game's ledger.
    pub const LEDGER: &str = "ledger";

    /// Opens the store that these settings name.
    pub fn open(settings: &Settings) -> Result<Self, Error> {
        Self::at(&settings.address(), &settings.s3)
    }

    /// Opens a store, without reading it. A bucket's credentials come from the environment or from the
    /// AWS files; if there are none, this fails before any client exists.
    ///
    /// A folder need not be mounted yet. Unless it has been [created](Self::create), every call then fails.
    pub fn at(address: &Address, s3: &S3Settings) -> Result<Self, Error> {
        Self::in_environment(address, s3, credentials::variable)
    }

    /// Like [`Self::at`], with these `variables` in place of the process's.
    pub fn in_environment(
        address: &Address,
        s3: &S3Settings,
        variables: impl Fn(&str) -> Option<String> + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let backend: Box<dyn Backend> = match address {
            Address::Folder(root) => Box::new(folder::Folder::at(root)),
            Address::Bucket { bucket, prefix } => {
                let s3 = s3.clone();
                let find_access = move || credentials::Access::find(&s3, &variables);
                Box::new(bucket::Bucket::open(bucket, prefix, Box::new(find_access))?)
            }
        };
        let (read_bytes, written_bytes) = Default::default();
        Ok(Self { address: address.clone(), backend, read_bytes, written_bytes })
    }

    /// Like [`Self::at`], but first makes a folder into a store. Only `init` may call this. A bucket must exist.
    pub fn create(address: &Address, s3: &S3Settings) -> Result<Self, Error> {
        if let Address::Folder(root) = address {
            folder::Folder::create(root)?;
        }
        Self::at(address, s3)
    }

    /// Where the store is.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Reads an object or a manifest, which may take minutes on a slow line. `None` if there is no such file.
    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let bytes = self.backend.read_large(checked(name)?)?;
        count(&self.read_bytes, bytes.as_deref().unwrap_or_default());
        Ok(bytes)
    }

    /// Reads a file that changes, such as the ledger. The content is never from a cache.
    pub fn read_versioned(&self, name: &str) -> Result<Option<Stored>, Error> {
        Ok(match self.read_if_changed(name, None)? {
            Polled::Changed(stored) => Some(stored),
            Polled::Unchanged | Polled::Missing => None,
        })
    }

    /// Like [`Self::read_versioned`], but a bucket sends nothing if the file has the `known` version.
    pub fn read_if_changed(&self, name: &str, known: Option<&Version>) -> Result<Polled, Error> {
        let polled = self.backend.read_if_changed(checked(name)?, known)?;
        if let Polled::Changed(stored) = &polled {
            count(&self.read_bytes, &stored.bytes);
        }
        Ok(polled)
    }

    /// The file's version, if it has the `expected` content. A bucket sends only the file's length and its last bytes,
    /// so those must tell this content from any other, as a signature does. `None` proves nothing.
    pub fn recognise(&self, name: &str, expected: &Bytes) -> Result<Option<Version>, Error> {
        count(&self.read_bytes, &expected[..END_LEN.min(expected.len())]);
        self.backend.recognise(checked(name)?, expected)
    }

    /// A file's length in bytes, or `None` if there is no such file.
    pub fn len_of(&self, name: &str) -> Result<Option<u64>, Error> {
        self.backend.len_of(checked(name)?)
    }

    /// Writes a file durably, but only if it has the `expected` version, or is absent if that is `None`.
    /// Returns the new version, or `None` if the store has refused.
    ///
    /// A write whose reply was lost is repeated, and then refused. After a refusal or an error, only
    /// another read tells whether the write has happened. That does not show it to be durable: after
    /// [`Error::Unsynced`] only a swap that succeeds does, even one of the same bytes.
    pub fn swap(
        &self,
        name: &str,
        expected: Option<&Version>,
        bytes: impl Into<Bytes>,
    ) -> Result<Option<Version>, Error> {
        let bytes = bytes.into();
        count(&self.written_bytes, &bytes);
        self.backend.swap(checked(name)?, expected, bytes)
    }

    /// Writes a file whose name always stands for the same content, whole or not at all, and durably.
    pub fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        count(&self.written_bytes, &bytes);
        self.backend.put(checked(name)?, bytes)
    }

    /// Which of the `wanted` files, each with its length, an earlier run has [put](Self::put) in `folder`. They are
    /// durable once this returns.
    pub fn take_over(
        &self,
        folder: &str,
        wanted: &HashMap<String, u64>,
    ) -> Result<HashSet<String>, Error> {
        let found = self
            .files_under(folder)?
            .into_iter()
            .filter(|(name, len)| wanted.get(name) == Some(len));
        let found = HashSet::from_iter(found.map(|(name, _)| name));
        self.backend.take_over(&Vec::from_iter(found.iter().map(String::as_str))).map(|()| found)
    }

    /// Deletes a file, if it exists.
    pub fn delete(&self, name: &str) -> Result<(), Error> {
        self.backend.delete(checked(name)?)
    }

    /// The sorted names of the files and folders directly in `folder`, which is `""` for the top.
    pub fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        let folder = if folder.is_empty() { folder } else { checked(folder)? };
        let mut names = self.backend.children(folder)?;
        names.sort();
        Ok(names)
    }

    /// The whole name and the length of every file at any depth in `folder`, in no order.
    pub fn files_under(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        self.backend.files_under(checked(folder)?)
    }

    /// What has been moved since the store was opened.
    pub fn traffic(&self) -> Traffic {
        Traffic {
            read_bytes: self.read_bytes.load(Ordering::Relaxed),
            written_bytes: self.written_bytes.load(Ordering::Relaxed),
        }
    }
}

fn count(counter: &AtomicU64, bytes: &[u8]) {
    counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
}

/// Names come from ledgers and manifests, so none may lead out of the store.
fn checked(name: &str) -> Result<&str, Error> {
    let is_plain = |part: &str| {
        !matches!(part, "" | "." | "..")
            && !part.contains(|it: char| it.is_control() || matches!(it, '\\' | ':'))
    };
    name.split('/').all(is_plain).then_some(name).ok_or_else(|| Error::Name(name.into()))
}
