//! Reading a copy of the ledger, or a file of statements, from the disk or from the web.

use std::future::ready;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use patchswarm_mirror::{Client, FetchError, Miss, Throttle, Wanted, without_password};
use patchswarm_protocol::statements::{Answer, Place};
use patchswarm_trust::{
    Change, ChannelFile, Ledger, Manifest, PatchId, Statement, StatementError, WebUrl,
};
use tokio::time::timeout;

use crate::Error;
use crate::files::{self, FileContext};
use crate::paths::as_url;

/// The list of servers only says where they are, so it is not worth a long wait.
const SERVERS_WAIT_MAX: Duration = Duration::from_secs(3);

const SERVERS_SUFFIX: &str = ".servers";

/// What lies at a place, and which of its files that is.
type Found = Result<(Answer, PathBuf), Error>;

/// Where the publisher's statement belongs: beside a manifest, or beside the patch on a mirror.
pub fn statement_location(beside: &Path) -> PathBuf {
    match beside.extension().is_some_and(|it| it == NOTE) && as_url(beside).is_none() {
        true => beside.into(),
        false => with_suffix(beside, ".statement"),
    }
}

/// The extension of a server's note of a withdrawal. Such a file lies beside nothing, and is read itself.
pub const NOTE: &str = "withdrawn";

/// Where earlier programs kept the last list of servers, once a withdrawal had taken its place in the
/// `statement`'s file.
fn servers_location(statement: &Path) -> PathBuf {
    with_suffix(statement, SERVERS_SUFFIX)
}

/// Where a release's withdrawal lies once more, in the folder of the `statement`'s file. A cache may keep
/// the ledger that a withdrawal replaces, but no file has had this name before.
pub fn withdrawal_location(statement: &Path, patch: PatchId) -> PathBuf {
    let name = format!("withdrawn-{patch:.16}.statement");
    match as_url(statement).map(WebUrl::parse) {
        Some(Ok(url)) => url.beside(&name).to_string().into(),
        _ => statement.with_file_name(name),
    }
}

/// The statements in a file, unchecked, or none if there is no such file.
pub fn read_statements(path: PathBuf) -> Result<Vec<Statement>, Error> {
    let Answer::File { bytes, .. } = read_file(&path)? else { return Ok(Vec::new()) };
    Statement::from_file(&bytes).map_err(|reason| Error::Statement { path, reason })
}

/// The same and, if there is a withdrawal, an earlier program's list of servers beside it as far as that can be read.
pub fn read_with_servers(path: PathBuf) -> Result<Vec<Statement>, Error> {
    let list = servers_location(&path);
    let mut statements = read_statements(path)?;
    if statements.first().is_some_and(|it| matches!(it.change, Change::Withdrawal { .. })) {
        statements.extend(read_statements(list).unwrap_or_default());
    }
    Ok(statements)
}

/// The place of the manifest that is at this path or URL.
pub(crate) fn place_of(manifest: &Path) -> Place {
    as_url(manifest).map_or_else(|| Place::File(manifest.into()), |url| Place::Site(url.into()))
}

/// What lies beside a manifest that is a file.
pub(crate) fn read_beside(path: &Path, manifest: &Manifest) -> Found {
    let gathered = pin!(gather(path, manifest, |path| ready(read_file(&path))));
    match gathered.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(answer) => answer,
        Poll::Pending => unreachable!("each read is ready at once"),
    }
}

/// What lies beside this URL. An error is [`Answer::Silent`], with its cause.
pub(crate) async fn fetch(
    beside: &str,
    manifest: &Manifest,
    client: &Client,
    throttle: &Throttle,
    tries: u32,
) -> Found {
    gather(beside.as_ref(), manifest, |url| fetch_file(url, manifest.id(), client, throttle, tries))
        .await
}

/// Reads the files of one place with `get`. They are the same on a disk and on the web.
async fn gather<Got: Future<Output = Result<Answer, Error>>>(
    beside: &Path,
    manifest: &Manifest,
    get: impl Fn(PathBuf) -> Got,
) -> Found {
    let (place, statement) = (place_of(beside), statement_location(beside));
    let first = get(statement.clone()).await?;
    let reading = first.read(manifest, &place);
    let manifest = &reading.applied_to(manifest);
    let mut withdrawal = reading.withdraws(manifest).then(|| (first.clone(), statement.clone()));
    // A cache, a backup or the next release's upload may have put anything in the first file's place.
    if withdrawal.is_none() && (manifest.index().is_some() || reading.meaning.is_damaged()) {
        let path = withdrawal_location(&statement, manifest.id());
        let second = get(path.clone()).await?;
        let its_reading = second.read(manifest, &place);
        if its_reading.withdraws(manifest) {
            withdrawal = Some((second, path));
        } else if its_reading.meaning.is_damaged() && !reading.meaning.is_damaged() {
            return Ok((second, path));
        }
    }
    let Some((withdrawal, file)) = withdrawal else { return Ok((first, statement)) };
    let (main, second) = match reading.ledger {
        Some(_) if file == statement => return Ok((first, statement)),
        Some(_) => (first, withdrawal),
        None => (withdrawal, get(servers_location(&statement)).await.unwrap_or(Answer::Silent)),
    };
    let [bytes, second] = [main, second].map(|it| file_in(&it).unwrap_or_default().to_vec());
    Ok((Answer::File { bytes, second }, file))
}

fn file_in(answer: &Answer) -> Option<&[u8]> {
    match answer {
        Answer::File { bytes, .. } => Some(bytes),
        Answer::Cached(answer) => file_in(answer),
        _ => None,
    }
}

/// One file from the web, told from the pages that sites and portals send in its place.
async fn fetch_file(
    url: PathBuf,
    patch: PatchId,
    client: &Client,
    throttle: &Throttle,
    tries: u32,
) -> Result<Answer, Error> {
    let is_list = matches!(as_url(&url).map(WebUrl::parse), Some(Ok(it)) if it.file_name().ends_with(SERVERS_SUFFIX));
    let (any, within) = (|_: &[u8]| true, Duration::from_secs(90));
    let wanted = Wanted {
        len_max: Ledger::LEN_MAX,
        begins_right: any,
        is_whole: any,
        is_last: |_| false,
        tries,
        within,
    };
    let asked = ask(&url, patch, &wanted, client, throttle);
    if is_list {
        return timeout(SERVERS_WAIT_MAX, asked).await.unwrap_or(Ok(Answer::Silent));
    }
    let answer = asked.await?;
    let is_ours = |bytes| Statement::looks_like_file(bytes) || Ledger::looks_like_file(bytes);
    let is_a_page = match file_in(&answer).filter(|it| !is_ours(it)) {
        None => false,
        // A portal's page may be gone by the next request.
        Some(bytes) if bytes.trim_ascii_start().starts_with(b"<") => true,
        // Some sites send a page, or nothing, for any file that they lack. Does this one?
        Some(bytes) => {
            let usual =
                ask(&with_suffix(&url, ".absent.statement"), patch, &wanted, client, throttle)
                    .await?;
            match file_in(&usual) {
                Some(page) => page.is_empty() || !bytes.is_empty(),
                None => usual == Answer::Refused && !bytes.is_empty(),
            }
        }
    };
    Ok(if is_a_page { Answer::Refused } else { answer })
}

async fn ask(
    url: &Path,
    patch: PatchId,
    wanted: &Wanted,
    client: &Client,
    throttle: &Throttle,
) -> Result<Answer, Error> {
    let url = url.to_string_lossy();
    // Nothing undoes a withdrawal, so a cache's copy of one will do, even if its server is down.
    let withdraws = |bytes: &[u8]| {
        Statement::begins_as_withdrawal(bytes)
            || Ledger::from_bytes(bytes).is_ok_and(|it| it.withdrawal(patch).is_some())
    };
    let (answer, is_old) = match client.get_fresh_unless(&url, wanted, throttle, withdraws).await {
        Ok(file) => (Answer::File { bytes: file.bytes, second: Vec::new() }, file.is_old),
        Err(reason) => match reason.miss() {
            Miss::Absent => (Answer::Absent, matches!(reason, FetchError::CachedAbsence(_))),
            Miss::Refused | Miss::Garbled if !matches!(reason, FetchError::Truncated) => {
                (Answer::Refused, false)
            }
            _ => return Err(Error::Fetch { url: without_password(&url), reason }),
        },
    };
    Ok(if is_old { Answer::Cached(Box::new(answer)) } else { answer })
}

/// The channel or the bare ledger at this URL.
pub(crate) async fn fetch_ledger(url: &str, client: &Client) -> Answer {
    let wanted = Wanted {
        len_max: ChannelFile::LEN_MAX,
        begins_right: |bytes| ChannelFile::looks_like_file(bytes) || Ledger::looks_like_file(bytes),
        is_whole: |bytes| Ledger::from_copy(bytes).is_ok(),
        is_last: |_| false,
        tries: 1,
        within: Duration::from_secs(90),
    };
    match client.get_fresh(url, &wanted, &Throttle::default()).await {
        Ok(file) => {
            let answer = Answer::File { bytes: file.bytes, second: Vec::new() };
            if file.is_old { Answer::Cached(Box::new(answer)) } else { answer }
        }
        Err(error) if error.miss() == Miss::NoAnswer => Answer::Silent,
        Err(_) => Answer::Refused,
    }
}

/// The error for a damaged file at this place.
pub(crate) fn damage_at(place: &Place) -> Error {
    damage_to(&match place {
        Place::File(path) => statement_location(path),
        Place::Channel { location, .. } => location.clone(),
        Place::Store(url) => url.into(),
        Place::Site(url) | Place::Mirror(url) => statement_location(url.as_ref()),
    })
}

pub(crate) fn damage_to(file: &Path) -> Error {
    let path = as_url(file).map_or_else(|| file.into(), |url| without_password(url).into());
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

pub(crate) fn read_file(path: &Path) -> Result<Answer, Error> {
    let Some(found) = files::if_present(path.metadata()).to("read", path)? else {
        return Ok(Answer::Absent);
    };
    // A pipe would never answer.
    if !found.is_file() {
        return Err(io::Error::other("it is not a plain file")).to("read", path);
    }
    Ok(Answer::File { bytes: files::read_small(path)?, second: Vec::new() })
}
