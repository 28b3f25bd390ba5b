//! `NAME.channel`: a copy of the ledger, and where that channel's manifests lie.
//!
//! The hints are not signed, since the ledger names each manifest by its hash. They are no part of the
//! ledger, since each site has its own layout and its URLs may be secret.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::error::{LISTED_MAX, LedgerError};
use super::error::{check_count, check_name, check_text};
use super::signed::{Ledger, take};
use crate::PatchId;

/// The first bytes of a channel's file, and those that every version of it has.
const FILE_LABEL: &[u8] = b"patchswarm channel 3\n";
const ANY_VERSION: &[u8] = b"patchswarm channel ";

/// A channel's file. Which channel it is follows from the name under which it was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelFile {
    /// The game's ledger, as it was when the file was written.
    pub ledger: Ledger,
    /// For the channel's releases, and for the bases whose objects those use.
    pub hints: Vec<Hint>,
}

/// Where one manifest lies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// The manifest's id.
    pub patch: PatchId,
    /// Its URL, or its path from the channel's folder with `/` between the names.
    pub location: String,
}

/// The channel by which a manifest was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Followed {
    /// The channel's name in the ledger, which is that of its file.
    pub name: String,
    /// The file's path or URL.
    pub location: PathBuf,
    /// The hints in that file, when it was last read.
    pub hints: Vec<Hint>,
    /// The manifest's path or URL, and then any to which that led. Statements lie beside these.
    pub manifest_at: Vec<PathBuf>,
    /// The install for which the channel was read, if it was for one.
    pub cohort: Option<crate::Cohort>,
}

impl ChannelFile {
    /// The most bytes that a valid file can have: the largest ledger, and room for the hints.
    pub const LEN_MAX: usize = 9 << 20;
    /// A file whose name ends so is never taken for a manifest.
    pub const SUFFIX: &str = ".channel";

    /// Fails unless a channel can have this name.
    pub fn check_name(name: &str) -> Result<(), LedgerError> {
        check_name(name)
    }

    /// Whether these bytes begin as a channel's file does, in any of its formats.
    pub fn looks_like_file(bytes: &[u8]) -> bool {
        bytes.starts_with(ANY_VERSION)
    }

    /// Reads and checks a channel's file. The channel may have expired.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LedgerError> {
        let Some(rest) = bytes.strip_prefix(FILE_LABEL) else {
            return Err(match bytes.strip_prefix(ANY_VERSION) {
                Some([b'1' | b'2', b'\n', ..]) => LedgerError::Earlier,
                Some([_, _, _, ..]) => LedgerError::Newer,
                _ => LedgerError::Malformed,
            });
        };
        check_count(bytes.len(), Self::LEN_MAX)?;
        let ((ledger, hints), []) = take::<(&[u8], Vec<Hint>)>(rest)? else {
            return Err(LedgerError::Malformed);
        };
        check_hints(&hints)?;
        Ok(Self { ledger: Ledger::from_bytes(ledger)?, hints })
    }

    /// The file's bytes. Fails if the hints are out of range.
    pub fn to_bytes(&self) -> Result<Vec<u8>, LedgerError> {
        check_hints(&self.hints)?;
        let head =
            postcard::to_extend(&self.ledger.head().len, FILE_LABEL.to_vec()).expect("plain data");
        Ok(postcard::to_extend(&self.hints, self.ledger.after(&head)).expect("plain data"))
    }
}

impl Hint {
    /// Where a manifest lies by these `hints`, or else where a store or `promote --copy` puts it.
    pub fn locate(hints: &[Self], patch: PatchId) -> String {
        let hint = hints.iter().find(|hint| hint.patch == patch);
        hint.map_or_else(|| Self::default_location(patch), |hint| hint.location.clone())
    }

    /// The path of a manifest in a store, and in a folder that `promote --copy` has filled.
    pub fn default_location(patch: PatchId) -> String {
        format!("releases/{patch:.16}/release.manifest")
    }
}

impl Ledger {
    /// Reads the ledger in its own file, or in a channel's.
    pub fn from_copy(bytes: &[u8]) -> Result<Self, LedgerError> {
        match ChannelFile::looks_like_file(bytes) {
            true => ChannelFile::from_bytes(bytes).map(|file| file.ledger),
            false => Self::from_bytes(bytes),
        }
    }
}

fn check_hints(hints: &[Hint]) -> Result<(), LedgerError> {
    check_count(hints.len(), LISTED_MAX)?;
    hints.iter().try_for_each(|hint| check_text(&hint.location))
}
