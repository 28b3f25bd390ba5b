//! Reading a statement's file, from the disk or from the web.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_mirror::{Client, FetchError, Miss, Throttle, Wanted, without_password};
use patchswarm_protocol::statements::{Answer, Place};
use patchswarm_trust::{Change, Channel, PatchId, Statement, StatementError, WebUrl};
use tokio::time::timeout;

use crate::Error;
use crate::files::{self, FileContext};
use crate::paths::as_url;

/// Before a command begins. Later the protocol decides when to ask again.
pub(crate) const FIRST_TRIES: u32 = 8;

/// The list of servers only says where they are, so it is not worth a long wait.
const SERVERS_WAIT_MAX: Duration = Duration::from_secs(3);

/// Where the publisher's statement belongs: beside a manifest, or beside the patch on a mirror.
pub fn statement_location(beside: &Path) -> PathBuf {
    with_suffix(beside, ".statement")
}

/// Where the last list of servers is kept once a withdrawal has taken its place in the `statement`'s
/// file. A program of version 1 takes a file that holds both for none.
pub fn servers_location(statement: &Path) -> PathBuf {
    with_suffix(statement, ".servers")
}

/// Where a release's withdrawal lies once more, in the folder of the `statement`'s file. A cache may keep
/// the current statement that a withdrawal replaces, but no file has had this name before.
pub fn withdrawal_location(statement: &Path, patch: PatchId) -> PathBuf {
    let name = format!("withdrawn-{patch:.16}.statement");
    match as_url(statement).map(WebUrl::parse) {
        Some(Ok(url)) => url.beside(&name).to_string().into(),
        _ => statement.with_file_name(name),
    }
}

/// The statements in a file, unchecked, or none if there is no such file.
pub fn read_statements(path: PathBuf) -> Result<Vec<Statement>, Error> {
    let Answer::File { bytes, .. } = read(&path)? else { return Ok(Vec::new()) };
    Statement::from_file(&bytes).map_err(|reason| Error::Statement { path, reason })
}

/// The same and, if there is a withdrawal, the [list](servers_location) beside it as far as that can be read.
pub fn read_with_servers(path: PathBuf) -> Result<Vec<Statement>, Error> {
    let Answer::File { bytes, servers, .. } = read(&path)? else { return Ok(Vec::new()) };
    let first = Statement::from_file(&bytes).map_err(|reason| Error::Statement { path, reason })?;
    Ok([first, Statement::from_file(&servers).unwrap_or_default()].concat())
}

/// What lies beside a manifest that is a file.
pub(crate) fn read_beside(manifest: &Path) -> Result<Answer, Error> {
    read(&statement_location(manifest))
}

/// What lies beside this URL. An error is [`Answer::Silent`], with its cause.
pub(crate) async fn fetch(
    beside: &str,
    patch: PatchId,
    client: &Client,
    throttle: &Throttle,
    tries: u32,
) -> Result<Answer, Error> {
    let url = statement_location(beside.as_ref());
    let (any, within) = (|_: &[u8]| true, Duration::from_secs(90));
    let wanted = Wanted {
        len_max: Statement::LEN_MAX,
        begins_right: any,
        is_whole: any,
        is_last: Statement::begins_as_withdrawal,
        tries,
        within,
    };
    // Also says whether the answer is a cache's old copy.
    let ask = async |url: &Path| {
        let url = url.to_string_lossy();
        match client.get_fresh(&url, &wanted, throttle).await {
            Ok(file) => Ok((Ok(file.bytes), file.is_old)),
            Err(reason) => match reason.miss() {
                Miss::Absent => {
                    Ok((Err(Answer::Absent), matches!(reason, FetchError::CachedAbsence(_))))
                }
                Miss::Refused | Miss::Garbled if !matches!(reason, FetchError::Truncated) => {
                    Ok((Err(Answer::Refused), false))
                }
                _ => Err(Error::Fetch { url: without_password(&url), reason }),
            },
        }
    };
    let get = async |url: &Path| ask(url).await.map(|(answer, _)| answer);
    let (first, is_old) = ask(&url).await?;
    let with_its_age = |answer| if is_old { Answer::Cached(Box::new(answer)) } else { answer };
    let mut bytes = match first {
        Ok(bytes) => bytes,
        Err(answer) => return Ok(with_its_age(answer)),
    };
    // A portal's page may be gone by the next request.
    if bytes.trim_ascii_start().starts_with(b"<") {
        return Ok(Answer::Refused);
    } else if !Statement::looks_like_file(&bytes) {
        // Some sites send a page, or nothing, for any file that they lack. Does this one?
        match get(&with_suffix(&url, ".absent.statement")).await? {
            Ok(usual) if usual.is_empty() || !bytes.is_empty() => return Ok(Answer::Refused),
            Err(Answer::Refused) if !bytes.is_empty() => return Ok(Answer::Refused),
            _ => {}
        }
    }
    let is_current = |it: &Statement| matches!(it.change, Change::Current { .. });
    if Statement::from_file(&bytes).is_ok_and(|all| all.iter().any(is_current))
        && let Ok(withdrawal) = get(&withdrawal_location(&url, patch)).await?
        && Statement::begins_as_withdrawal(&withdrawal)
    {
        bytes = withdrawal;
    }
    let mut servers = Vec::new();
    if Statement::begins_as_withdrawal(&bytes)
        && let Ok(Ok(Ok(list))) = timeout(SERVERS_WAIT_MAX, get(&servers_location(&url))).await
    {
        servers = list;
    }
    Ok(with_its_age(Answer::File { bytes, servers, path: None }))
}

/// The channel at this URL, unchecked.
pub(crate) async fn fetch_channel(url: &str, client: &Client) -> Answer {
    let wanted = Wanted {
        len_max: Channel::LEN_MAX,
        begins_right: Channel::looks_like_file,
        is_whole: |bytes| Channel::from_bytes(bytes).is_ok(),
        is_last: |_| false,
        tries: 1,
        within: Duration::from_secs(90),
    };
    match client.get_fresh(url, &wanted, &Throttle::default()).await {
        Ok(file) => {
            let answer = Answer::File { bytes: file.bytes, servers: Vec::new(), path: None };
            if file.is_old { Answer::Cached(Box::new(answer)) } else { answer }
        }
        Err(error) if error.miss() == Miss::NoAnswer => Answer::Silent,
        Err(_) => Answer::Refused,
    }
}

/// The error for a damaged file at this place.
pub(crate) fn damage_at(place: &Place) -> Error {
    let path = match place {
        Place::File(path) => statement_location(path),
        Place::Channel { location, .. } => without_password(&location.to_string_lossy()).into(),
        Place::Site(url) | Place::Mirror(url) => statement_location(without_password(url).as_ref()),
    };
    Error::Statement { path, reason: StatementError::Malformed }
}

/// A URL that cannot be parsed is left as it is, and fails when it is fetched.
pub(crate) fn with_suffix(location: &Path, suffix: &str) -> PathBuf {
    match as_url(location).map(WebUrl::parse) {
        Some(Ok(url)) => url.with_suffix(suffix).to_string().into(),
        Some(Err(_)) => location.into(),
        None => files::with_suffix(location, suffix),
    }
}

pub(crate) fn read(path: &Path) -> Result<Answer, Error> {
    let Some(found) = files::if_present(path.metadata()).to("read", path)? else {
        return Ok(Answer::Absent);
    };
    // A pipe would never answer.
    if !found.is_file() {
        return Err(io::Error::other("it is not a plain file")).to("read", path);
    }
    let (bytes, list) = (files::read_small(path)?, servers_location(path));
    let has_list = Statement::begins_as_withdrawal(&bytes) && list.is_file();
    let servers = if has_list { files::read_small(&list).unwrap_or_default() } else { Vec::new() };
    Ok(Answer::File { bytes, servers, path: path.canonicalize().ok() })
}
