//! The S3 clients for one set of credentials.

use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use patchswarm_runtime::files;
use reqwest::Certificate;

use super::http::Connector;
use crate::Error;
use crate::credentials::{Access, Credentials, variable};

/// For the ledger and its copies, so that a store that hangs is soon reported.
const SMALL_SILENCE_MAX: Duration = Duration::from_secs(20);

/// For objects and listings. What the system buffers of an upload takes half of this at 250 kbit/s, unseen.
const LARGE_SILENCE_MAX: Duration = Duration::from_secs(40);

/// How a container is told where its role's credentials are.
const CONTAINER_VARIABLES: [(&str, AmazonS3ConfigKey); 3] = [
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", AmazonS3ConfigKey::ContainerCredentialsRelativeUri),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", AmazonS3ConfigKey::ContainerCredentialsFullUri),
    ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", AmazonS3ConfigKey::ContainerAuthorizationTokenFile),
];

/// Neither client repeats a request.
pub(super) struct Clients {
    pub(super) access: Access,
    pub(super) small: AmazonS3,
    pub(super) large: AmazonS3,
}

impl Clients {
    pub(super) fn new(bucket: &str, access: Access) -> Result<Self, Error> {
        let small = client(bucket, &access, SMALL_SILENCE_MAX)?;
        let large = client(bucket, &access, LARGE_SILENCE_MAX)?;
        Ok(Self { access, small, large })
    }
}

fn client(bucket: &str, access: &Access, silence_max: Duration) -> Result<AmazonS3, Error> {
    let is_plain = access.endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    // A system with no certificates can still reach a plain endpoint.
    let needs_system_roots = !is_plain || !matches!(access.credentials, Credentials::Static { .. });
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_disable_bulk_delete(true)
        .with_allow_http(is_plain)
        .with_http_connector(Connector { silence_max, roots: roots(access)?, needs_system_roots });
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

fn roots(access: &Access) -> Result<Vec<Certificate>, Error> {
    let Some(path) = &access.ca_bundle else { return Ok(Vec::new()) };
    let roots = Certificate::from_pem_bundle(files::text(&files::read_small(path)?).as_bytes());
    roots.ok().filter(|it| !it.is_empty()).ok_or_else(|| {
        Error::Endpoint(format!("{} holds no certificate in PEM form", path.display()))
    })
}
