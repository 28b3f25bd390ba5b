//! `patchswarm publish`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish};
use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::listing::{self, Contents};
use patchswarm_trust::{
    Deadline, Identity, Layout, Manifest, ManifestError, Origin, PatchKind, Salt, Terms,
};

use crate::earlier_keys::{EarlierKeys, origin_name};
use crate::failure::Failure;
use crate::out_folder::{Out, ensure_absent};
use crate::screen::{answer, bar_style};

/// The name of a plain patch's manifest in `--out`.
pub(crate) const PATCH_MANIFEST: &str = "patch.manifest";

#[derive(Debug, Args)]
pub(crate) struct PublishArgs {
    /// The patch: a file, or a folder
    path: PathBuf,
    #[command(flatten)]
    launch: LaunchArgs,
}

/// What `publish` and `release` have in common.
#[derive(Debug, Args)]
pub(crate) struct LaunchArgs {
    /// Where players reach an origin; give one for each
    #[arg(long = "origin", value_name = "HOST:PORT", required = true, num_args = 1..)]
    #[arg(value_parser = crate::args::parse_origin)]
    origins: Vec<String>,
    /// Where a web server holds the patch, or a release's public folder, for players whom the swarm fails; may be
    /// repeated
    #[arg(long = "mirror", value_name = "URL", value_parser = crate::args::parse_mirror)]
    mirrors: Vec<String>,
    /// The folder for the manifest and the secret keys
    #[arg(long, value_name = "DIR")]
    pub(crate) out: PathBuf,
    // Gains a launch with no account service to issue tickets; nothing was measured. Off because
    // identities are then free, so expulsion keeps nobody out. Turn it on for a trial, or where
    // players have no accounts. See journal/what-a-free-key-buys.md.
    /// Let origins hand out tickets to anyone; an expelled peer can then return under a new key
    #[arg(long)]
    open: bool,
    /// The time between key disclosures; a forger is expelled within two of these
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    key_interval: Duration,
    /// How wrong a peer's clock may be before it is refused
    #[arg(long, value_name = "TIME", default_value = "500ms")]
    #[arg(value_parser = humantime::parse_duration)]
    max_skew: Duration,
    // Gains a smaller bill: see docs/bill.md. Off because most players then wait until near the deadline.
    // Set one for a pre-load, or where only the hour matters. See journal/the-bill.md.
    /// When every player should have it, in UTC (2030-06-01T17:00:00Z) or from now (48h); until then the
    /// studio's servers send only what other players fall short of that
    #[arg(long, value_name = "WHEN", value_parser = crate::deadline::parse)]
    deadline: Option<Deadline>,
    /// A power of two, such as 64KiB [default: 16KiB to 256KiB, by the patch's size]
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| parse_size::parse_size(text))]
    block_size: Option<u64>,
    /// Sign with the publisher.key of an earlier patch, instead of a new one
    #[arg(long, value_name = "FILE")]
    pub(crate) publisher_key: Option<PathBuf>,
    /// Use all the keys in this earlier --out folder, so that one origin can serve both launches
    #[arg(long, value_name = "DIR")]
    pub(crate) keys: Option<PathBuf>,
    /// Make a new origin-N.key, in place of the one in --keys; may be repeated
    #[arg(long, value_name = "N", requires = "keys")]
    new_origin_key: Vec<usize>,
}

/// The keys and the terms of a launch, before anything is written.
pub(crate) struct Launch {
    pub(crate) terms: Terms,
    pub(crate) publisher: Identity,
    secrets: Vec<(PathBuf, String)>,
    pub(crate) manifest_path: PathBuf,
    out: Out,
}

pub(crate) fn publish(args: &PublishArgs) -> Result<(), Failure> {
    let manifest_path = args.launch.out.join(PATCH_MANIFEST);
    let launch = Launch::prepare(&args.launch, manifest_path, &[&args.path])?;
    let (block_len, terms) = (args.launch.block_len(), launch.terms.clone());
    let manifest = hash_and_sign(&args.path, block_len, terms, &launch.publisher)?;
    launch.write(&manifest, || Ok(()))?;
    answer(format_args!(
        "patch      {} ({})",
        manifest.id(),
        HumanBytes(manifest.layout().size())
    ))?;
    answer(format_args!("blake3     {}", manifest.file_hash()))?;
    launch.print_files()
}

impl LaunchArgs {
    /// The earlier `--out` folder from which the publisher's key comes, if it is one.
    pub(crate) fn earlier_out(&self) -> Option<&Path> {
        self.keys.as_deref().or_else(|| self.publisher_key.as_deref()?.parent())
    }

    /// The publisher's key, the admission key and the origins. Adds the file of each key to the `secrets`.
    fn settle_keys(
        &self,
        secrets: &mut Vec<(PathBuf, String)>,
    ) -> Result<(Identity, Identity, Vec<Origin>), Failure> {
        let earlier = self.keys.as_deref().map(EarlierKeys::in_folder).transpose()?;
        let draw = || Identity::generate(&mut rand::rng());
        let publisher = match (&self.publisher_key, &earlier) {
            (Some(path), _) => EarlierKeys::named_publisher(path)?,
            (None, Some(earlier)) => earlier.publisher()?,
            (None, None) => draw(),
        };
        // A studio that keeps its key with each release needs a new one there for the next.
        let has_its_key =
            |keys: &PathBuf| patchswarm_runtime::files::exists(&keys.join("publisher.key"));
        if self.publisher_key.is_none() || self.keys.as_ref().map_or(Ok(false), has_its_key)? {
            secrets.push((self.out.join("publisher.key"), publisher.to_checked_text()));
        }
        let admission = earlier.as_ref().map_or_else(|| Ok(draw()), EarlierKeys::admission)?;
        secrets.push((self.out.join("admission.key"), admission.to_checked_text()));
        let kept = match &earlier {
            Some(earlier) => earlier.origins(&self.origins, &self.new_origin_key, &publisher)?,
            None => self.origins.iter().map(|it| (it, None)).collect(),
        };
        let mut origins = Vec::new();
        for (address, kept) in kept {
            let (key, text) = kept.unwrap_or_else(|| {
                let key = draw();
                (key.id(), key.to_checked_text())
            });
            secrets.push((self.out.join(origin_name(origins.len())), text));
            origins.push(Origin { key, address: address.clone() });
        }
        Ok((publisher, admission, origins))
    }

    pub(crate) fn block_len(&self) -> Option<usize> {
        self.block_size.map(|bytes| bytes.try_into().unwrap_or(usize::MAX))
    }
}

impl Launch {
    /// `published` are the files and folders that will be read.
    pub(crate) fn prepare(
        args: &LaunchArgs,
        manifest_path: PathBuf,
        published: &[&Path],
    ) -> Result<Self, Failure> {
        let mut secrets = Vec::new();
        let (publisher, admission, origins) = args.settle_keys(&mut secrets)?;
        let admission = admission.id();
        let LaunchArgs { open, key_interval, max_skew, deadline, .. } = *args;
        let mirrors = args.mirrors.clone();
        let terms = Terms {
            origins,
            mirrors,
            admission,
            open,
            key_interval,
            max_skew,
            deadline,
            web_confirms: false,
            game: None,
            spare_origins: Vec::new(),
        };

        let out = Out::claim(&args.out, &manifest_path, published)?;
        out.clear_unfinished(args.publisher_key.as_deref())?;
        secrets.iter().try_for_each(|(path, _)| ensure_absent(path))?;
        Ok(Self { terms, publisher, secrets, manifest_path, out })
    }

    /// Has one more secret written with the others.
    pub(crate) fn add_secret(&mut self, path: PathBuf, text: String) -> Result<(), Failure> {
        ensure_absent(&path).map(|()| self.secrets.push((path, text)))
    }

    /// See [`Out::write`].
    pub(crate) fn write(
        &self,
        manifest: &Manifest,
        rest: impl FnOnce() -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.out.write(manifest, &self.secrets, rest)
    }

    pub(crate) fn print_files(&self) -> Result<(), Failure> {
        answer(format_args!("publisher  {}", self.publisher.id()))?;
        answer(format_args!("public     {}", self.manifest_path.display()))?;
        self.secrets
            .iter()
            .try_for_each(|(path, _)| answer(format_args!("secret     {}", path.display())))
    }
}

/// Reads the patch twice, since one pass over a file that is being written sees a mix of versions.
fn hash_and_sign(
    path: &Path,
    block_len: Option<usize>,
    terms: Terms,
    publisher: &Identity,
) -> Result<Manifest, Failure> {
    let salt = rand::random();
    let first = sign_as_read(path, block_len, salt, terms.clone(), publisher)?;
    listing::ensure_no_key(path, first.listing().map(AsRef::as_ref))?;
    match sign_as_read(path, block_len, salt, terms, publisher)?.id() == first.id() {
        true => Ok(first),
        false => Err(Failure::PatchChanged(path.into())),
    }
}

fn sign_as_read(
    path: &Path,
    block_len: Option<usize>,
    salt: Salt,
    terms: Terms,
    publisher: &Identity,
) -> Result<Manifest, Failure> {
    let failed = |reason: ManifestError| Failure::Publish { path: path.into(), reason };
    let metadata = path.metadata().to("read", path)?;
    if !metadata.is_dir() && !metadata.is_file() {
        return Err(Failure::NotAFile(path.into()));
    }
    let listing = listing::of_patch(path)?;
    let (bytes, size): (Box<dyn Read>, u64) = match &listing {
        Some(listing) => (Box::new(Contents::new(path, listing)), listing.size()),
        None => (Box::new(File::open(path).to("read", path)?), metadata.len()),
    };
    let block_len = block_len.unwrap_or(Layout::default_block_len(size));
    let layout = Layout::new(size, block_len).map_err(|error| failed(error.into()))?;
    let bar = ProgressBar::new(layout.size()).with_style(bar_style()).with_message("hashing");
    let patch = bar.with_finish(ProgressFinish::AndClear).wrap_read(bytes);
    let kind = listing.as_ref().map_or(PatchKind::File, PatchKind::Folder);
    Manifest::sign(patch, kind, salt, layout, terms, publisher).map_err(failed)
}
