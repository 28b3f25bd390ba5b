//! A store that is an S3 bucket. A swap is a PUT with `If-Match` or `If-None-Match`.

mod clients;
mod http;
mod reply;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;

use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, GetOptions, GetRange, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, UpdateVersion,
};

use self::clients::Clients;
use self::reply::{Refusal, if_present};
use crate::credentials::Access;
use crate::{Backend, END_LEN, Error, FILE_LEN_MAX, Polled, Stored, Version};

/// A bucket that has never answered is tried for this long in all. It may be misnamed, and `withdraw` must soon
/// turn to the origins.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);

/// Otherwise a request is sent again for this long after its first failure. Somebody waits for a small one, whereas
/// a large one may be among the hundred thousand of a push.
const SMALL_PATIENCE: Duration = Duration::from_secs(15);
const LARGE_PATIENCE: Duration = Duration::from_secs(120);

/// The pause before a repeat is random, and its limit doubles from the first of these to the second.
const PAUSE_FIRST: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// Caches may keep an object for a year. They must ask again for anything else, even a manifest, which `prune` deletes.
const CHANGING: &str = "no-cache";
const IMMUTABLE: &str = "public, max-age=31536000, immutable";

/// Reads the environment and the AWS files.
type FindAccess = Box<dyn Fn() -> Result<Access, Error> + Send + Sync>;

pub(crate) struct Bucket {
    clients: Mutex<Arc<Clients>>,
    has_answered: AtomicBool,
    find_access: FindAccess,
    bucket: String,
    prefix: String,
    runtime: tokio::runtime::Runtime,
}

/// Chooses a request's client and patience.
#[derive(Clone, Copy)]
enum Size {
    Small,
    Large,
}

impl Bucket {
    pub(crate) fn open(bucket: &str, prefix: &str, find_access: FindAccess) -> Result<Self, Error> {
        let access = find_access()?;
        install_tls();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build();
        Ok(Self {
            clients: Mutex::new(Clients::new(bucket, access)?.into()),
            has_answered: AtomicBool::new(false),
            find_access,
            bucket: bucket.into(),
            prefix: prefix.into(),
            runtime: runtime.map_err(patchswarm_runtime::Error::System)?,
        })
    }

    fn path(&self, name: &str) -> Result<Path, Error> {
        Path::parse(format!("{}/{name}", self.prefix)).map_err(|_| Error::Name(name.into()))
    }

    fn url(&self, path: &Path) -> String {
        format!("s3://{}/{path}", self.bucket)
    }

    fn clients(&self) -> MutexGuard<'_, Arc<Clients>> {
        self.clients.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sends a request until it succeeds, is refused for good, or has failed for too long. Every request here may be
    /// repeated: a write either has a condition, or has the only content that its name can have.
    fn request<T>(
        &self,
        (path, size): (&Path, Size),
        send: impl AsyncFn(&AmazonS3) -> object_store::Result<T>,
    ) -> Result<T, Error> {
        let is_first = !self.has_answered.load(Ordering::Relaxed);
        let (mut deadline, mut pause) =
            (is_first.then(|| Instant::now() + FIRST_PATIENCE), PAUSE_FIRST);
        loop {
            let clients = self.clients().clone();
            let (client, patience) = match size {
                Size::Small => (&clients.small, SMALL_PATIENCE),
                Size::Large => (&clients.large, LARGE_PATIENCE),
            };
            let error = match self.runtime.block_on(send(client)) {
                Ok(answer) => {
                    self.has_answered.store(true, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(error) => reply::explain(self.url(path), &error),
            };
            let may_pass = match error {
                Error::Denied { .. } => self.renew_credentials(&clients)?,
                _ => matches!(error, Error::Down { .. }),
            };
            if !may_pass || Instant::now() > *deadline.get_or_insert(Instant::now() + patience) {
                return Err(error);
            }
            std::thread::sleep(rand::random_range(pause / 2..pause));
            pause = PAUSE_MAX.min(pause * 2);
        }
    }

    /// Reads the AWS files again, which a tool may keep fresh. Returns whether they differ from the `refused` ones.
    fn renew_credentials(&self, refused: &Clients) -> Result<bool, Error> {
        let (access, mut clients) = ((self.find_access)()?, self.clients());
        let is_renewed = access != refused.access;
        if access != clients.access {
            *clients = Clients::new(&self.bucket, access)?.into();
        }
        Ok(is_renewed)
    }

    fn get(&self, name: &str, size: Size, known: Option<&Version>) -> Result<Polled, Error> {
        let path = self.path(name)?;
        let polled = self.request((&path, size), async |client| {
            let options = GetOptions { if_none_match: known.map(tag_of), ..GetOptions::default() };
            Ok(Some(match if_present(client.get_opts(&path, options).await) {
                Err(object_store::Error::NotModified { .. }) => Polled::Unchanged,
                Err(error) => return Err(error),
                Ok(None) => Polled::Missing,
                Ok(Some(found)) if found.meta.size > FILE_LEN_MAX => return Ok(None),
                Ok(Some(found)) => {
                    // With no tag every swap is refused, which `init` finds.
                    let version = version_of(found.meta.e_tag.clone());
                    Polled::Changed(Stored { bytes: found.bytes().await?, version })
                }
            }))
        })?;
        polled.ok_or_else(|| Error::TooLong(self.url(&path)))
    }
}

impl Backend for Bucket {
    fn read_if_changed(&self, name: &str, known: Option<&Version>) -> Result<Polled, Error> {
        self.get(name, Size::Small, known)
    }

    fn read_large(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        Ok(match self.get(name, Size::Large, None)? {
            Polled::Changed(stored) => Some(stored.bytes.into()),
            Polled::Unchanged | Polled::Missing => None,
        })
    }

    fn len_of(&self, name: &str) -> Result<Option<u64>, Error> {
        let path = self.path(name)?;
        self.request((&path, Size::Small), async |client| match client.head(&path).await {
            // The reply to a HEAD has no body, and so no code that says whose refusal it is.
            Err(error) if Refusal::of(&error).is_some_and(|it| it.status < 500) => {
                let options = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
                Ok(if_present(client.get_opts(&path, options).await)?.map(|it| it.meta.size))
            }
            found => found.map(|it| Some(it.size)),
        })
    }

    fn recognise(&self, name: &str, expected: &Bytes) -> Result<Option<Version>, Error> {
        let (path, clients) = (self.path(name)?, self.clients().clone());
        let options =
            GetOptions { range: Some(GetRange::Suffix(END_LEN as u64)), ..GetOptions::default() };
        // Servers answer in odd ways for an empty file. A real fault shows when the file is read whole.
        Ok(self.runtime.block_on(async {
            let found = clients.small.get_opts(&path, options).await.ok()?;
            let (len, version) = (found.meta.size, version_of(found.meta.e_tag.clone()));
            let end = found.bytes().await.ok()?;
            let is_it =
                len == expected.len() as u64 && end.len() == END_LEN && expected.ends_with(&end);
            is_it.then_some(version)
        }))
    }

    fn swap(
        &self,
        name: &str,
        expected: Option<&Version>,
        bytes: Bytes,
    ) -> Result<Option<Version>, Error> {
        let path = self.path(name)?;
        let mode = expected.map_or(PutMode::Create, |version| {
            PutMode::Update(UpdateVersion { e_tag: Some(tag_of(version)), version: None })
        });
        let fault = "it does not implement conditional writes";
        self.request((&path, Size::Small), async |client| {
            let options = put_options(mode.clone(), CHANGING);
            let put = client.put_opts(&path, http::in_pieces(&bytes), options).await;
            match put.as_ref().err().and_then(Refusal::of) {
                Some(refusal) if refusal.is_a_lost_swap() => Ok(Ok(None)),
                Some(Refusal { status: 501, .. }) => {
                    Ok(Err(Error::NoSwap { store: format!("{self:?}"), fault }))
                }
                _ => put.map(|it| Ok(Some(version_of(it.e_tag)))),
            }
        })?
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        let (path, bytes) = (self.path(name)?, Bytes::from(bytes));
        let caching = if name.starts_with("objects/") { IMMUTABLE } else { CHANGING };
        self.request((&path, Size::Large), async |client| {
            let options = put_options(PutMode::Overwrite, caching);
            client.put_opts(&path, http::in_pieces(&bytes), options).await.map(drop)
        })
    }

    fn delete(&self, name: &str) -> Result<(), Error> {
        let path = self.path(name)?;
        self.request((&path, Size::Small), async |it| if_present(it.delete(&path).await).map(drop))
    }

    fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        let path = self.path(folder)?;
        let found = self
            .request((&path, Size::Small), async |it| it.list_with_delimiter(Some(&path)).await)?;
        let paths = found.common_prefixes.iter().chain(found.objects.iter().map(|it| &it.location));
        Ok(paths.filter(|it| **it != path).filter_map(Path::filename).map(String::from).collect())
    }

    fn files_under(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let path = self.path(folder)?;
        let prefix = Some(format!("{path}/"));
        let named = |it: ObjectMeta| {
            Some((
                format!("{folder}{}", it.location.as_ref().strip_prefix(path.as_ref())?),
                it.size,
            ))
        };
        // Page by page, so that a passing error does not start a listing of a million files over.
        let (mut found, mut page_token) = (Vec::new(), None);
        loop {
            let page = self.request((&path, Size::Large), async |client| {
                let options =
                    PaginatedListOptions { page_token: page_token.clone(), ..Default::default() };
                client.list_paginated(prefix.as_deref(), options).await
            })?;
            found.extend(page.result.objects.into_iter().filter_map(named));
            page_token = page.page_token.filter(|it| !it.is_empty());
            if page_token.is_none() {
                return Ok(found);
            }
        }
    }

    /// Whatever a bucket shows is durable.
    fn take_over(&self, _: &[&str]) -> Result<(), Error> {
        Ok(())
    }
}

fn version_of(tag: Option<String>) -> Version {
    Version(tag.unwrap_or_default().into())
}

fn tag_of(version: &Version) -> String {
    String::from_utf8_lossy(&version.0).into()
}

impl std::fmt::Debug for Bucket {
    /// The clients hold the credentials.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "s3://{}/{}", self.bucket, self.prefix)
    }
}

/// `reqwest` takes its cryptography from the process's default.
#[allow(deprecated, reason = "the transport and the web client use ring too")]
pub(crate) fn install_tls() {
    // Fails only if a provider is installed already.
    rustls::crypto::ring::default_provider().install_default().ok();
}

fn put_options(mode: PutMode, cache_control: &'static str) -> PutOptions {
    let attributes = Attributes::from_iter([
        (Attribute::CacheControl, cache_control),
        (Attribute::ContentType, "application/octet-stream"),
    ]);
    PutOptions { mode, attributes, ..PutOptions::default() }
}
