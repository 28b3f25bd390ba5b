//! The objects that a sealed release has from an open base. Its manifest does not show which those are, and the
//! base's may be gone. So `release` notes them in `--out`, and each copy on a site gets that note too.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::Digest;
use patchswarm_update::Release;

/// It has a line for the hash of each.
const NOTE: &str = "in-clear.txt";

/// The `release` must have its whole index, as when it has just been made.
pub(crate) fn note(out: &Path, release: &Release) -> Result<(), Error> {
    let (manifest, payloads) = (release.manifest(), &release.index().payloads);
    let open = payloads.iter().flat_map(|it| &it.segments).filter(|it| it.key.is_none());
    let objects = open.filter_map(|it| manifest.object(manifest.layout().generation_at(it.offset)));
    let lines = BTreeSet::from_iter(objects.map(|it| format!("{}\n", it.hash)));
    files::write_durably(out.join(NOTE), String::from_iter(lines).as_bytes(), Readers::Anyone)
}

/// What the notes in these `folders` list. Any of them may have none.
pub(crate) struct InClear(BTreeSet<String>);

impl InClear {
    pub(crate) fn read(folders: &[PathBuf]) -> Result<Self, Error> {
        let mut hashes = BTreeSet::new();
        for path in folders.iter().map(|it| it.join(NOTE)) {
            let note = files::if_present(std::fs::read(&path)).to("read", &path)?;
            hashes.extend(files::text(&note.unwrap_or_default()).lines().map(String::from));
        }
        Ok(Self(hashes))
    }

    pub(crate) fn has(&self, hash: &Digest) -> bool {
        self.0.contains(&hash.to_string())
    }

    /// The site of this `folder` has those objects already, so the note tells nobody anything new.
    pub(crate) fn pass_on(&self, folder: &Path) -> Result<(), Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        let lines = String::from_iter(self.0.iter().flat_map(|it| [it, "\n"]));
        files::write_durably(folder.join(NOTE), lines.as_bytes(), Readers::Everyone)
    }
}
