//! What a bucket's refusal means. A proxy in front of it has statuses of its own, so only S3's error code shows that
//! the bucket itself has spoken.

use std::error::Error as _;

use object_store::RetryError;

use crate::Error;

/// Codes that come with status 400, and mean that the request may succeed if it is sent again.
const PASSING: [&str; 4] =
    ["RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch"];

/// Codes that come with status 400, and refuse the credentials.
const EXPIRED: [&str; 3] = ["ExpiredToken", "InvalidToken", "TokenRefreshRequired"];

/// An answer that is not a success.
pub(super) struct Refusal {
    pub(super) status: u16,
    /// Empty unless the body is S3's error document.
    code: String,
    message: Option<String>,
}

impl Refusal {
    /// `None` if nobody has answered.
    pub(super) fn of(error: &object_store::Error) -> Option<Self> {
        let reply = causes(error).find_map(|it| it.downcast_ref::<RetryError>())?;
        let printable = |name| {
            let text = element(reply.body()?, name)?;
            Some(
                text.trim_end_matches('.')
                    .chars()
                    .filter(|it| !it.is_control())
                    .take(300)
                    .collect(),
            )
        };
        let (code, message) = (printable("Code").unwrap_or_default(), printable("Message"));
        Some(Self { status: reply.status()?.as_u16(), code, message })
    }

    /// Whether the bucket itself says that it has no such file.
    pub(super) fn is_no_such_file(&self) -> bool {
        self.status == 404 && self.code == "NoSuchKey"
    }

    /// Whether a conditional write has found another version. A 409 says only that it met another write, and is repeated.
    pub(super) fn is_a_lost_swap(&self) -> bool {
        matches!(self.status, 304 | 412) || self.is_no_such_file()
    }
}

/// `None` only if the bucket itself says that it has no such file.
pub(super) fn if_present<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(error) if Refusal::of(&error).is_some_and(|it| it.is_no_such_file()) => Ok(None),
        result => result.map(Some),
    }
}

/// Gives [`Error::Down`] for whatever may pass.
pub(super) fn explain(file: String, error: &object_store::Error) -> Error {
    let Some(Refusal { status, code, message }) = Refusal::of(error) else {
        let reason = causes(error).last().map_or_else(|| error.to_string(), ToString::to_string);
        return Error::Down { file, reason };
    };
    let reason = match message {
        Some(message) => format!("{code}: {message}"),
        None if status == 404 && code.is_empty() => "HTTP 404, and not from the bucket".into(),
        None => format!("HTTP {status} {code}").trim_end().into(),
    };
    match status {
        _ if code == "NoSuchBucket" => Error::NoBucket(file),
        _ if code.contains("Quota") || code.contains("StorageFull") => Error::Full { file, reason },
        _ if EXPIRED.contains(&&*code) => Error::Denied { file, reason },
        _ if PASSING.contains(&&*code) => Error::Down { file, reason },
        507 => Error::Full { file, reason },
        401 | 403 => Error::Denied { file, reason },
        404 if code.is_empty() => Error::Down { file, reason },
        408 | 409 | 429 | 500 | 502.. => Error::Down { file, reason },
        _ => Error::Refused { file, reason },
    }
}

/// The text of the first element with this name.
pub(super) fn element(xml: &str, name: &str) -> Option<String> {
    let text = xml.split_once(&format!("<{name}>"))?.1.split('<').next()?;
    Some(quick_xml::escape::unescape(text).unwrap_or(text.into()).into_owned())
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(error.source(), |&cause| cause.source())
}
