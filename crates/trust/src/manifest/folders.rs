//! The folders in which a store keeps a release's objects.
//!
//! Each push uploads into a folder of its own, so the name of a deleted object is never used again.

use serde::{Deserialize, Serialize};

use super::ManifestError;
use super::body::take;

/// A name is a push's id, and becomes part of paths and URLs.
const NAME_LEN_MAX: usize = 32;

#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Folders {
    names: Vec<String>,
    /// For each generation, the index of its folder's name.
    indexes: Vec<u32>,
}

impl Folders {
    /// `folders` has a name for each generation.
    pub(super) fn write(folders: &[&str]) -> Vec<u8> {
        let mut names = folders.to_vec();
        names.sort_unstable();
        names.dedup();
        let index = |folder: &&str| names.partition_point(|name| name < folder) as u32;
        let indexes = Vec::from_iter(folders.iter().map(index));
        postcard::to_stdvec(&(&names, indexes)).expect("plain data")
    }

    /// Also returns the bytes that follow.
    pub(super) fn read(bytes: &[u8], generations: usize) -> Result<(Self, &[u8]), ManifestError> {
        if take::<usize>(bytes)?.0 > generations {
            return Err(ManifestError::Malformed);
        }
        let (folders, rest) = take::<Self>(bytes)?;
        let is_digit = |byte: u8| byte.is_ascii_digit() || (b'a'..=b'f').contains(&byte);
        let is_name = |name: &String| name.len() <= NAME_LEN_MAX && name.bytes().all(is_digit);
        let is_valid = folders.names.iter().all(is_name)
            && folders.indexes.len() == generations
            && folders.indexes.iter().all(|&index| (index as usize) < folders.names.len());
        is_valid.then_some((folders, rest)).ok_or(ManifestError::Malformed)
    }

    pub(super) fn of(&self, generation: u32) -> &str {
        self.indexes.get(generation as usize).map_or("", |&index| &self.names[index as usize])
    }
}
