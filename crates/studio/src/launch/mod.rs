//! What `publish` and `release` have in common: a launch's keys, its terms and its `--out`.

mod earlier;
mod origins;
mod out;

use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::files;
use patchswarm_trust::{Deadline, Identity, Manifest, ORIGINS_MAX, Origin, Terms};

pub(crate) use self::earlier::{Earlier, Sources};
use self::origins::{NewOrigin, OriginKeys};
use self::out::Out;
pub(crate) use self::out::ensure_absent;
use crate::Error;
use crate::given::{Channel, Located};
use crate::origin_keys::{OriginSecret, SPARES_FILE, draw, origin_name, spares_text};
use crate::paths::ensure_local;

/// The servers, the terms and the keys of a new patch or release.
#[derive(Clone, Debug)]
pub struct LaunchOptions {
    /// The `HOST:PORT` at which players reach each origin.
    pub origins: Vec<String>,
    /// The URLs at which web servers hold the patch, or a release's public folder.
    pub mirrors: Vec<String>,
    /// The folder for the manifest and the secret keys.
    pub out: PathBuf,
    /// See [`Terms::open`].
    pub open: bool,
    /// See [`Terms::key_interval`].
    pub key_interval: Duration,
    /// See [`Terms::max_skew`].
    pub max_skew: Duration,
    /// See [`Terms::deadline`].
    pub deadline: Option<Deadline>,
    /// The swarm's block length. By default it goes by the size.
    pub block_len: Option<usize>,
    /// The file of an earlier publisher's key, to sign with.
    pub publisher_key: Option<PathBuf>,
    /// An earlier `out`, all of whose keys are used again.
    pub keys: Option<PathBuf>,
    /// The numbers of the origins in `keys` that get new keys.
    pub new_origin_keys: Vec<usize>,
}

/// The keys and the terms of a launch, before anything is written.
pub(crate) struct Launch {
    pub(crate) terms: Terms,
    pub(crate) publisher: Identity,
    pub(crate) earlier: Earlier,
    pub(crate) manifest_path: PathBuf,
    secrets: Vec<Secret>,
    out: Out,
}

/// A key's file that is yet to be written.
struct Secret {
    path: PathBuf,
    text: String,
}

/// What is being launched.
pub(crate) struct Subject<'a> {
    pub(crate) manifest_path: PathBuf,
    /// The files and folders that will be read.
    pub(crate) published: &'a [&'a Path],
    /// A release's product. `None` for a plain patch.
    pub(crate) product: Option<&'a str>,
    pub(crate) sources: &'a Sources<'a>,
}

impl LaunchOptions {
    /// The usual [`Terms::key_interval`].
    pub const KEY_INTERVAL: Duration = Duration::from_secs(5);
    /// The usual [`Terms::max_skew`].
    pub const MAX_SKEW: Duration = Duration::from_millis(500);

    /// Options with the usual terms, and new keys.
    pub fn new(origins: Vec<String>, out: PathBuf) -> Self {
        Self {
            origins,
            mirrors: Vec::new(),
            out,
            open: false,
            key_interval: Self::KEY_INTERVAL,
            max_skew: Self::MAX_SKEW,
            deadline: None,
            block_len: None,
            publisher_key: None,
            keys: None,
            new_origin_keys: Vec::new(),
        }
    }

    /// The earlier `--out` from which the publisher's key comes, if it is one.
    pub(crate) fn earlier_out(&self) -> Option<&Path> {
        self.keys.as_deref().or_else(|| self.publisher_key.as_deref()?.parent())
    }

    pub(crate) fn sources<'a>(
        &'a self,
        base: Option<&'a Located>,
        channel: Option<&'a Channel>,
    ) -> Sources<'a> {
        Sources {
            keys: self.earlier_out(),
            publisher_key: self.publisher_key.as_deref(),
            base,
            channel,
        }
    }

    /// The publisher's key, and the file that it comes from.
    fn publisher(&self) -> Result<(Identity, Option<PathBuf>), Error> {
        let path =
            self.publisher_key.clone().or_else(|| Some(self.keys.as_ref()?.join("publisher.key")));
        Ok((path.as_deref().map_or_else(|| Ok(draw()), files::read_key)?, path))
    }

    /// The admission key, the origins and the spare origins.
    fn servers(
        &self,
        earlier: &Earlier,
        publisher: &Identity,
    ) -> Result<(Identity, Vec<NewOrigin>, Vec<Identity>), Error> {
        let Some(folder) = &self.keys else {
            let new = |address: &String| NewOrigin {
                address: address.clone(),
                secret: OriginSecret::random(draw()),
            };
            let spares =
                std::iter::repeat_with(draw).take(ORIGINS_MAX.saturating_sub(self.origins.len()));
            return Ok((draw(), self.origins.iter().map(new).collect(), spares.collect()));
        };
        let path = folder.join("admission.key");
        let admission = files::read_key(&path)?;
        earlier.ensure_intact(
            &path,
            &admission,
            earlier.own.as_ref().map(|it| it.terms().admission),
        )?;
        let keys = OriginKeys { folder, earlier, publisher };
        let origins = keys.assign(&self.origins, &self.new_origin_keys)?;
        let spares = keys.spares(&origins)?;
        Ok((admission, origins, spares))
    }
}

impl Launch {
    pub(crate) fn prepare(options: &LaunchOptions, subject: Subject) -> Result<Self, Error> {
        let given =
            [&options.publisher_key, &options.keys].into_iter().flatten().map(PathBuf::as_path);
        given
            .chain([&*options.out])
            .chain(subject.published.iter().copied())
            .try_for_each(ensure_local)?;
        let (publisher, key_file) = options.publisher()?;
        let earlier =
            Earlier::read(subject.sources, publisher.id(), subject.product.unwrap_or_default())?;
        if let Some(path) = &key_file {
            let is_the_folders =
                options.earlier_out().is_some_and(|it| *path == it.join("publisher.key"));
            let is_an_out = is_the_folders && files::exists(&path.with_file_name("admission.key"))?;
            let listed = earlier.own.as_ref().filter(|_| is_an_out).map(Manifest::publisher);
            earlier.ensure_intact(path, &publisher, listed)?;
        }
        let (admission, origins, spares) = options.servers(&earlier, &publisher)?;

        let secret = |name: &str, text| Secret { path: options.out.join(name), text };
        let mut secrets = Vec::new();
        // A studio that keeps its key with each release needs a new one there for the next.
        let has_its_key = |keys: &PathBuf| files::exists(&keys.join("publisher.key"));
        if options.publisher_key.is_none()
            || options.keys.as_ref().map_or(Ok(false), has_its_key)?
        {
            secrets.push(secret("publisher.key", publisher.to_checked_text()));
        }
        secrets.push(secret("admission.key", admission.to_checked_text()));
        secrets.extend(
            origins
                .iter()
                .enumerate()
                .map(|(at, it)| secret(&origin_name(at), it.secret.to_text())),
        );
        // A plain patch's spare keys follow from the publisher's.
        let spares = if subject.product.is_some() { spares } else { Vec::new() };
        secrets.extend((!spares.is_empty()).then(|| secret(SPARES_FILE, spares_text(&spares))));

        let LaunchOptions { open, key_interval, max_skew, deadline, .. } = *options;
        let terms = Terms {
            origins: origins
                .into_iter()
                .map(|it| Origin { key: it.secret.key.id(), address: it.address })
                .collect(),
            mirrors: options.mirrors.clone(),
            open,
            key_interval,
            max_skew,
            deadline,
            spare_origins: spares.iter().map(Identity::id).collect(),
            ..Terms::example(admission.id())
        };
        let out = Out::claim(&options.out, &subject.manifest_path, subject.published)?;
        out.clear_unfinished(options.publisher_key.as_deref())?;
        secrets.iter().try_for_each(|it| ensure_absent(&it.path))?;
        Ok(Self { terms, publisher, earlier, manifest_path: subject.manifest_path, secrets, out })
    }

    /// Has one more secret written with the others.
    pub(crate) fn add_secret(&mut self, path: PathBuf, text: String) -> Result<(), Error> {
        ensure_absent(&path).map(|()| self.secrets.push(Secret { path, text }))
    }

    /// See [`Out::write`].
    pub(crate) fn write(
        &self,
        manifest: &Manifest,
        rest: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.out.write(manifest, &self.secrets, rest)
    }

    pub(crate) fn secret_files(&self) -> Vec<PathBuf> {
        self.secrets.iter().map(|it| it.path.clone()).collect()
    }
}
