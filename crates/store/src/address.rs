//! Where a store is, and the URLs at which the web shows it.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use patchswarm_trust::{UrlError, WebUrl};
use url::{Host, Url};

/// A folder, or a place in an S3 bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// On a local or a shared disk.
    Folder(PathBuf),
    /// `s3://BUCKET/PREFIX`.
    Bucket {
        /// The bucket's name.
        bucket: String,
        /// The game's folder in it, with no slash at either end. Empty for the whole bucket.
        prefix: String,
    },
}

/// Why a text names no store, or no URL of one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum AddressError {
    #[error(
        "a store is a folder, or s3://BUCKET/PREFIX; for another provider's bucket, also set its endpoint"
    )]
    Form,
    #[error("a bucket's name has 3 to 63 letters, digits, dots, hyphens and underscores")]
    Bucket,
    #[error("each part of the prefix has only letters, digits, dots, hyphens and underscores")]
    Prefix,
    #[error("{0}")]
    Url(#[from] UrlError),
    #[error("a direct URL confirms releases to players, so it must begin with https://")]
    PlainHttp,
}

impl FromStr for Address {
    type Err = AddressError;

    /// Whatever begins like a URL is never taken for a folder.
    fn from_str(text: &str) -> Result<Self, AddressError> {
        let Some((scheme, rest)) = text.trim().split_once(':').filter(|it| is_scheme(it.0)) else {
            let is_blank = text.trim().is_empty();
            return if is_blank { Err(AddressError::Form) } else { Ok(Self::Folder(text.into())) };
        };
        let rest = rest.strip_prefix("//").filter(|_| scheme.eq_ignore_ascii_case("s3"));
        let rest = rest.ok_or(AddressError::Form)?.trim_end_matches('/');
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if !(3..=63).contains(&bucket.len()) || !is_plain(bucket) {
            return Err(AddressError::Bucket);
        } else if !prefix.is_empty() && !prefix.split('/').all(is_plain) {
            return Err(AddressError::Prefix);
        }
        Ok(Self::Bucket { bucket: bucket.into(), prefix: prefix.into() })
    }
}

impl Address {
    /// The address with a relative folder counted from `base`.
    pub fn under(&self, base: &Path) -> Self {
        match self {
            Self::Folder(folder) => Self::Folder(base.join(folder)),
            bucket => bucket.clone(),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(folder) => folder.display().fmt(f),
            Self::Bucket { bucket, prefix } if prefix.is_empty() => write!(f, "s3://{bucket}"),
            Self::Bucket { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

/// RFC 3986, section 3.1. A single letter is a Windows drive.
fn is_scheme(text: &str) -> bool {
    text.len() > 1
        && text.starts_with(|it: char| it.is_ascii_alphabetic())
        && text.chars().all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it))
}

fn is_plain(part: &str) -> bool {
    !matches!(part, "" | "." | "..")
        && part.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it))
}

/// Checks the URL at which players fetch the store's files, and gives it in its usual form.
pub fn parse_public_url(text: &str) -> Result<String, AddressError> {
    Ok(WebUrl::parse_mirror(text.trim())?.to_string())
}

/// Checks the store's own, uncached URL. Anybody on the path could replay an old ledger over plain HTTP, so
/// that is allowed only on this machine.
pub fn parse_direct_url(text: &str) -> Result<String, AddressError> {
    let url = Url::from(WebUrl::parse_mirror(text.trim())?);
    let is_local = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    (is_local || url.scheme() == "https").then(|| url.into()).ok_or(AddressError::PlainHttp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_never_taken_for_a_folder() {
        for text in
            ["gs://games", "https://cdn/a", "s3:/games", "s3:games", "file:///a", " gs://a", ""]
        {
            assert_eq!(text.parse::<Address>(), Err(AddressError::Form), "{text}");
        }
        for text in ["www", "./s3://games", "/srv/a:b", r"C:\www", r"\\nas\www"] {
            assert_eq!(text.parse(), Ok(Address::Folder(text.into())));
        }
    }

    #[test]
    fn a_buckets_address_has_one_form() {
        for (text, usual) in [("S3://games/", "s3://games"), ("s3://games/a/b//", "s3://games/a/b")]
        {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), usual);
        }
        for text in ["s3://", "s3:///a", "s3://key:secret@games", "s3://host:9000/games"] {
            assert_eq!(text.parse::<Address>(), Err(AddressError::Bucket), "{text}");
        }
        for text in ["s3://games/../a", "s3://games/a//b", "s3://games/a?region=x"] {
            assert_eq!(text.parse::<Address>(), Err(AddressError::Prefix), "{text}");
        }
    }

    #[test]
    fn a_direct_url_needs_tls_beyond_this_machine() {
        assert_eq!(parse_direct_url("http://example.com/a"), Err(AddressError::PlainHttp));
        for text in ["https://example.com/a", "http://127.0.0.1:9000/a", "http://[::1]/a"] {
            assert_eq!(parse_direct_url(text).as_deref(), Ok(text));
        }
    }
}
