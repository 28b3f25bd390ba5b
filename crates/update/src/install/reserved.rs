//! The objects of a pre-load. They lie in the download's folder, and outlast updates to other releases,
//! since the old game goes on getting its hotfixes until the key comes.

use std::collections::HashSet;
use std::time::Duration;

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Manifest, Object};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use crate::Error;

const NOTE: &str = "preload";

/// The release may never be unlocked, and its objects must not take the disk for good.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Reserved {
    /// The Unix time at which they were last asked for.
    since_ms: u64,
    pub(super) objects: Vec<Object>,
}

impl Reserved {
    pub(super) fn read(disk: &Disk) -> Result<Self, Error> {
        Ok(disk.recall(NOTE)?.unwrap_or_default())
    }

    /// In place of any others.
    pub(super) fn keep(disk: &Disk, objects: &[Object]) -> Result<(), Error> {
        disk.keep(NOTE, &Self { since_ms: unix_ms(), objects: objects.into() })
    }

    /// For an update that has ended or been cancelled. If its release lists most of the objects, it is
    /// theirs, or a fix of that.
    pub(super) fn end_with(disk: &Disk, manifest: &Manifest) -> Result<(), Error> {
        let Self { since_ms, objects } = Self::read(disk)?;
        let listed: HashSet<_> = manifest.objects().collect();
        let is_theirs = 2 * objects.iter().filter(|it| listed.contains(it)).count() > objects.len();
        let is_old = Duration::from_millis(unix_ms().abs_diff(since_ms)) > KEPT_FOR;
        if !objects.is_empty() && (is_theirs || is_old) { disk.forget(NOTE) } else { Ok(()) }
    }
}
