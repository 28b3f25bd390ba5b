//! A store that is an S3 bucket. A swap is a PUT with `If-Match` or `If-None-Match`.

use std::error::Error as _;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, BackoffConfig, Certificate, ClientOptions, GetOptions, GetRange,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions, RetryConfig, RetryError,
    UpdateVersion,
};
use patchswarm_runtime::files;

use crate::credentials::{Access, Credentials, variable};
use crate::{Backend, END_LEN, Error, FILE_LEN_MAX, Polled, Stored, Version};

/// For the ledger and its copies, so that a store that hangs is soon reported.
const SMALL_REQUEST_MAX: Duration = Duration::from_secs(20);

/// Enough for eight of the largest objects at once on a line of 2 Mbit/s.
const LARGE_REQUEST_MAX: Duration = Duration::from_secs(600);

/// A server that refuses a swap may close the connection with the body unread, and so reset it. The library does
/// not repeat a conditional write then, though the condition makes that safe.
const SWAP_REPEATS_MAX: usize = 8;

/// Caches must ask again for a file that changes, and may keep the others for a year.
const CHANGING: &str = "no-cache";
const IMMUTABLE: &str = "public, max-age=31536000, immutable";

/// How a container is told where its role's credentials are.
const CONTAINER_VARIABLES: [(&str, AmazonS3ConfigKey); 3] = [
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", AmazonS3ConfigKey::ContainerCredentialsRelativeUri),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", AmazonS3ConfigKey::ContainerCredentialsFullUri),
    ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", AmazonS3ConfigKey::ContainerAuthorizationTokenFile),
];

pub(crate) struct Bucket {
    small: AmazonS3,
    large: AmazonS3,
    bucket: String,
    prefix: String,
    runtime: tokio::runtime::Runtime,
}

impl Bucket {
    pub(crate) fn open(bucket: &str, prefix: &str, access: &Access) -> Result<Self, Error> {
        install_tls();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build();
        Ok(Self {
            small: client(bucket, access, SMALL_REQUEST_MAX)?,
            large: client(bucket, access, LARGE_REQUEST_MAX)?,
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

    fn get(&self, client: &AmazonS3, name: &str, known: Option<&Version>) -> Result<Polled, Error> {
        let path = self.path(name)?;
        let options = GetOptions { if_none_match: known.map(tag_of), ..GetOptions::default() };
        let found = match self.runtime.block_on(client.get_opts(&path, options)) {
            Err(object_store::Error::NotModified { .. }) => return Ok(Polled::Unchanged),
            found => self.if_present(&path, found)?,
        };
        let Some(found) = found else { return Ok(Polled::Missing) };
        if found.meta.size > FILE_LEN_MAX {
            return Err(Error::TooLong(self.url(&path)));
        }
        // With no tag every swap is refused, which `init` finds.
        let version = version_of(found.meta.e_tag.clone());
        let bytes = self.runtime.block_on(found.bytes()).map_err(|it| self.explain(&path, &it))?;
        Ok(Polled::Changed(Stored { bytes, version }))
    }

    /// A missing bucket gets the same status as a missing file.
    fn if_present<T>(
        &self,
        path: &Path,
        result: object_store::Result<T>,
    ) -> Result<Option<T>, Error> {
        match result {
            Ok(found) => Ok(Some(found)),
            Err(error) => match self.explain(path, &error) {
                Error::Refused { .. } if matches!(error, object_store::Error::NotFound { .. }) => {
                    Ok(None)
                }
                error => Err(error),
            },
        }
    }

    fn explain(&self, path: &Path, error: &object_store::Error) -> Error {
        let causes = || std::iter::successors(error.source(), |&cause| cause.source());
        let (file, reply) =
            (self.url(path), causes().find_map(|it| it.downcast_ref::<RetryError>()));
        let Some(status) = reply.and_then(RetryError::status) else {
            let reason = causes().last().map_or_else(|| error.to_string(), ToString::to_string);
            return Error::Down { file, reason };
        };
        let body = reply.and_then(RetryError::body).unwrap_or_default();
        let code = element(body, "Code").unwrap_or_default();
        let reason = match element(body, "Message") {
            Some(message) => format!("{code}: {message}"),
            None => format!("HTTP {status}"),
        };
        match status.as_u16() {
            _ if code == "NoSuchBucket" => Error::NoBucket(file),
            _ if code.contains("Quota") || code.contains("StorageFull") => {
                Error::Full { file, reason }
            }
            507 => Error::Full { file, reason },
            401 | 403 => Error::Denied { file, reason },
            408 | 429 | 500.. => Error::Down { file, reason },
            _ => Error::Refused { file, reason },
        }
    }
}

impl Backend for Bucket {
    fn read_if_changed(&self, name: &str, known: Option<&Version>) -> Result<Polled, Error> {
        self.get(&self.small, name, known)
    }

    fn read_large(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        Ok(match self.get(&self.large, name, None)? {
            Polled::Changed(stored) => Some(stored.bytes.into()),
            Polled::Unchanged | Polled::Missing => None,
        })
    }

    fn len_of(&self, name: &str) -> Result<Option<u64>, Error> {
        let path = self.path(name)?;
        let found = self.runtime.block_on(self.small.head(&path));
        Ok(self.if_present(&path, found)?.map(|it| it.size))
    }

    fn recognise(&self, name: &str, expected: &Bytes) -> Result<Option<Version>, Error> {
        let path = self.path(name)?;
        let options =
            GetOptions { range: Some(GetRange::Suffix(END_LEN as u64)), ..GetOptions::default() };
        let read = async {
            let found = self.small.get_opts(&path, options).await?;
            let (len, version) = (found.meta.size, version_of(found.meta.e_tag.clone()));
            let end = found.bytes().await?;
            let is_it =
                len == expected.len() as u64 && end.len() == END_LEN && expected.ends_with(&end);
            Ok(is_it.then_some(version))
        };
        match self.if_present(&path, self.runtime.block_on(read)) {
            // Servers answer in odd ways for an empty file. A real fault shows when the file is read whole.
            Err(Error::Refused { .. } | Error::Down { .. }) => Ok(None),
            read => read.map(Option::flatten),
        }
    }

    fn swap(
        &self,
        name: &str,
        expected: Option<&Version>,
        bytes: Bytes,
    ) -> Result<Option<Version>, Error> {
        use object_store::Error::{AlreadyExists, Precondition};

        let path = self.path(name)?;
        let mode = expected.map_or(PutMode::Create, |version| {
            PutMode::Update(UpdateVersion { e_tag: Some(tag_of(version)), version: None })
        });
        let mut repeats = 0..SWAP_REPEATS_MAX;
        loop {
            let options = put_options(mode.clone(), CHANGING);
            return match self.runtime.block_on(self.small.put_opts(
                &path,
                bytes.clone().into(),
                options,
            )) {
                Ok(put) => Ok(Some(version_of(put.e_tag))),
                Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
                Err(error) if was_cut_off(&error) && repeats.next().is_some() => continue,
                Err(error) => Err(self.explain(&path, &error)),
            };
        }
    }

    fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        let path = self.path(name)?;
        let put =
            self.large.put_opts(&path, bytes.into(), put_options(PutMode::Overwrite, IMMUTABLE));
        self.runtime.block_on(put).map(drop).map_err(|error| self.explain(&path, &error))
    }

    fn delete(&self, name: &str) -> Result<(), Error> {
        let path = self.path(name)?;
        self.if_present(&path, self.runtime.block_on(self.small.delete(&path))).map(drop)
    }

    fn children(&self, folder: &str) -> Result<Vec<String>, Error> {
        let path = self.path(folder)?;
        let found = self.runtime.block_on(self.small.list_with_delimiter(Some(&path)));
        let found = found.map_err(|error| self.explain(&path, &error))?;
        let paths = found.common_prefixes.iter().chain(found.objects.iter().map(|it| &it.location));
        Ok(paths.filter(|it| **it != path).filter_map(Path::filename).map(String::from).collect())
    }

    fn files_under(&self, folder: &str) -> Result<Vec<(String, u64)>, Error> {
        let path = self.path(folder)?;
        let found = self.runtime.block_on(self.small.list(Some(&path)).try_collect::<Vec<_>>());
        let found = found.map_err(|error| self.explain(&path, &error))?;
        let named = |it: &ObjectMeta| {
            Some((
                format!("{folder}{}", it.location.as_ref().strip_prefix(path.as_ref())?),
                it.size,
            ))
        };
        Ok(found.iter().filter_map(named).collect())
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

fn client(bucket: &str, access: &Access, timeout: Duration) -> Result<AmazonS3, Error> {
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(2), ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: 6, retry_timeout: timeout };
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_retry(retry)
        .with_disable_bulk_delete(true)
        .with_client_options(client_options(access)?.with_timeout(timeout));
    if let Some(endpoint) = &access.endpoint {
        builder = builder.with_endpoint(endpoint);
    }
    if let Some(region) = &access.region {
        builder = builder.with_region(region);
    }
    // A builder with no credentials asks the metadata address, so only `Instance` may leave them out.
    builder = match &access.credentials {
        Credentials::Static { id, secret, token } => {
            let builder = builder.with_access_key_id(id).with_secret_access_key(secret);
            token.iter().fold(builder, AmazonS3Builder::with_token)
        }
        Credentials::WebIdentity { token_file, role } => builder
            .with_config(AmazonS3ConfigKey::WebIdentityTokenFile, token_file)
            .with_config(AmazonS3ConfigKey::RoleArn, role),
        Credentials::Instance => {
            let set =
                CONTAINER_VARIABLES.iter().filter_map(|(name, key)| Some((*key, variable(name)?)));
            set.fold(builder, |builder, (key, value)| builder.with_config(key, value))
        }
    };
    builder.build().map_err(|error| Error::Endpoint(error.to_string()))
}

fn client_options(access: &Access) -> Result<ClientOptions, Error> {
    let is_plain = access.endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    // A system with no certificates can still reach a plain endpoint.
    let needs_no_tls = is_plain && matches!(access.credentials, Credentials::Static { .. });
    let options =
        ClientOptions::new().with_allow_http(is_plain).with_no_system_certificates(needs_no_tls);
    let Some(path) = &access.ca_bundle else { return Ok(options) };
    let roots = Certificate::from_pem_bundle(files::text(&files::read_small(path)?).as_bytes());
    let roots = roots.ok().filter(|it| !it.is_empty()).ok_or_else(|| {
        Error::Endpoint(format!("{} holds no certificate in PEM form", path.display()))
    })?;
    Ok(roots.into_iter().fold(options, ClientOptions::with_root_certificate))
}

fn was_cut_off(error: &object_store::Error) -> bool {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    let kind = causes.find_map(|it| it.downcast_ref::<HttpError>()).map(HttpError::kind);
    kind.is_some_and(|it| !matches!(it, HttpErrorKind::Connect | HttpErrorKind::Timeout))
}

fn put_options(mode: PutMode, cache_control: &'static str) -> PutOptions {
    let attributes = Attributes::from_iter([
        (Attribute::CacheControl, cache_control),
        (Attribute::ContentType, "application/octet-stream"),
    ]);
    PutOptions { mode, attributes, ..PutOptions::default() }
}

/// The text of an element of S3's error document, made safe to print.
fn element(body: &str, name: &str) -> Option<String> {
    let text = body.split_once(&format!("<{name}>"))?.1.split('<').next()?;
    Some(text.trim_end_matches('.').chars().filter(|it| !it.is_control()).take(300).collect())
}
