//! `publish`: hashing and signing a plain patch.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::listing::{self, Contents};
use patchswarm_trust::{Layout, Manifest, ManifestError, PatchKind, Salt};
use patchswarm_update::Watcher;

use crate::Error;
use crate::launch::{Launch, LaunchOptions, Subject};
use crate::paths::PATCH_MANIFEST;

/// What [`publish`] has written.
#[derive(Debug)]
pub struct Published {
    /// The signed manifest.
    pub manifest: Manifest,
    /// The manifest's file, which is public.
    pub path: PathBuf,
    /// The files of the secret keys.
    pub secrets: Vec<PathBuf>,
}

/// Hashes and signs a file or a folder, and writes the manifest and the keys for its launch.
pub fn publish(
    patch: &Path,
    options: &LaunchOptions,
    watcher: Watcher,
) -> Result<Published, Error> {
    let subject = Subject {
        manifest_path: options.out.join(PATCH_MANIFEST),
        published: &[patch],
        product: None,
        sources: &options.sources(None, None),
    };
    let launch = Launch::prepare(options, subject)?;
    let signing = Signing {
        patch,
        block_len: options.block_len,
        salt: rand::random(),
        launch: &launch,
        watcher,
    };
    // The patch is read twice, since one pass over a file that is being written sees a mix of versions.
    let manifest = signing.sign_as_read()?;
    listing::ensure_no_key(patch, manifest.listing().map(AsRef::as_ref))?;
    if signing.sign_as_read()?.id() != manifest.id() {
        return Err(Error::PatchChanged(patch.into()));
    }
    launch.write(&manifest, || Ok(()))?;
    Ok(Published { manifest, secrets: launch.secret_files(), path: launch.manifest_path })
}

struct Signing<'a> {
    patch: &'a Path,
    block_len: Option<usize>,
    salt: Salt,
    launch: &'a Launch,
    watcher: Watcher<'a>,
}

impl Signing<'_> {
    fn sign_as_read(&self) -> Result<Manifest, Error> {
        let Self { patch, launch, watcher, .. } = *self;
        let failed = |reason: ManifestError| Error::Publish { path: patch.into(), reason };
        let metadata = patch.metadata().to("read", patch)?;
        if !metadata.is_dir() && !metadata.is_file() {
            return Err(Error::NotAFile(patch.into()));
        }
        let listing = listing::of_patch(patch)?;
        let (bytes, total): (Box<dyn Read>, u64) = match &listing {
            Some(listing) => (Box::new(Contents::new(patch, listing)), listing.size()),
            None => (Box::new(File::open(patch).to("read", patch)?), metadata.len()),
        };
        let block_len = self.block_len.unwrap_or(Layout::default_block_len(total));
        let layout = Layout::new(total, block_len).map_err(|error| failed(error.into()))?;
        let kind = listing.as_ref().map_or(PatchKind::File, PatchKind::Folder);
        let bytes = Watched { bytes, done: 0, total, watcher };
        Manifest::sign(bytes, kind, self.salt, layout, launch.terms.clone(), &launch.publisher)
            .map_err(failed)
    }
}

/// Tells the watcher how much has been read.
struct Watched<'a> {
    bytes: Box<dyn Read + 'a>,
    done: u64,
    total: u64,
    watcher: Watcher<'a>,
}

impl Read for Watched<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.watcher)("hashing", self.done, self.total);
        self.bytes.read(buffer).inspect(|len| self.done += *len as u64)
    }
}
