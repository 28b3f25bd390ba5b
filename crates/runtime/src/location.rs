//! Reading a manifest from a file or from the web.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_mirror::{Client, LazyClient, SmallFile, Throttle, without_password};
use patchswarm_trust::{Manifest, PeerId, Statement, StatementError};

use crate::files::{self, FileContext, SMALL_FILE_MAX};
use crate::{Controls, Error, Options, Report, workers};

/// How long a player waits for a peer that it has dialled, or for a mirror. It may well be offline.
pub(crate) const ASKING_MAX: Duration = Duration::from_secs(3);

/// How long a fetch that is stopped waits for a name lookup, which cannot be interrupted.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

const FETCHING_EVERY: Duration = Duration::from_secs(1);

/// Takes the reports that come before there is a peer.
pub type Tell<'a> = &'a (dyn Fn(Report) + Sync);

/// A manifest, and what was seen on the way to it.
#[derive(Clone, Debug)]
pub struct Loaded {
    /// Under the statements that lay beside it.
    pub manifest: Manifest,
    /// Where a redirect or a link led, for [`Options::found_at`].
    pub found_at: Option<PathBuf>,
}

/// Reads and checks the manifest at a path or an `http://` or `https://` URL, blocking meanwhile.
/// If the publisher's [statement](statement_location) lies beside it, or beside the file to which
/// it redirects or links, that is applied.
///
/// A manifest carries its own key, so whoever serves it could substitute another patch. Over plain
/// HTTP that is anyone on the path, and so there the publisher must be `pinned`.
pub fn load_manifest(location: &Path, pinned: Option<PeerId>) -> Result<Manifest, Error> {
    load_manifest_unless_stopped(location, pinned, &Controls::default(), &drop)
        .map(|it| it.manifest)
}

/// The same, but a fetch from the web ends in [`Error::Stopped`] once `controls` are stopped.
/// Meanwhile it will `tell` of itself with [`Report::Fetching`], which must not block.
pub fn load_manifest_unless_stopped(
    location: &Path,
    pinned: Option<PeerId>,
    controls: &Controls,
    tell: Tell,
) -> Result<Loaded, Error> {
    let (manifest, found_at) = match as_url(location) {
        Some(url) => fetch_manifest(url, pinned.is_some(), controls, tell)?,
        None => (files::read_manifest(location)?, behind_link(location)?),
    };
    if let Some(pinned) = pinned.filter(|&pinned| pinned != manifest.publisher()) {
        return Err(Error::WrongPublisher { signer: manifest.publisher(), pinned });
    }
    // A name such as `latest.manifest` often leads to the release's own folder.
    let mut statements = Vec::new();
    for beside in std::iter::once(location).chain(found_at.as_deref()).map(statement_location) {
        statements.extend(match as_url(&beside) {
            Some(url) => fetch_statements(url, controls, tell)?,
            None => read_statements(beside)?,
        });
    }
    if !statements.iter().all(|statement| manifest.is_signed(statement)) {
        tracing::warn!(
            "ignoring a statement beside the manifest: it is damaged, or another patch's"
        );
    }
    Ok(Loaded { manifest: manifest.amended_by_any(&statements), found_at })
}

/// Whether this names something on the web, and not a file.
pub fn is_url(location: &Path) -> bool {
    let scheme = location.to_str().and_then(|text| text.split_once("://")).map(|parts| parts.0);
    scheme.is_some_and(|it| it.eq_ignore_ascii_case("http") || it.eq_ignore_ascii_case("https"))
}

/// Where the publisher's statement belongs: beside a manifest, or beside the patch on a mirror.
pub fn statement_location(beside: &Path) -> PathBuf {
    let Some(url) = as_url(beside) else {
        return files::with_suffix(beside, ".statement");
    };
    let url = url.split_once('#').map_or(url, |(url, _fragment)| url);
    let (path, query) = url.split_at(url.find('?').unwrap_or(url.len()));
    let path = path.trim_end_matches('/');
    let is_host_only = path.matches('/').count() == 2;
    format!("{path}{}.statement{query}", if is_host_only { "/patch" } else { "" }).into()
}

/// A mirror's statements, unchecked. `None` if it has not said whether it has any.
pub(crate) async fn enquire(mirror: &str, client: &LazyClient) -> Option<Vec<Statement>> {
    let url = statement_location(mirror.as_ref());
    let (client, unlimited) = (client.get().await.ok()?, Throttle::default());
    match client.get_small(url.to_str()?, Statement::LEN_MAX, &unlimited).await {
        Ok(file) => statements_in(&file).ok(),
        Err(error) => error.means_absent().then(Vec::new),
    }
}

/// Beside which a running peer looks for statements, as it does on the mirrors.
pub(crate) fn manifest_urls(options: &Options) -> Vec<String> {
    let places = options.location.iter().chain(&options.found_at);
    places.filter_map(|it| as_url(it)).map(String::from).collect()
}

/// Some sites answer with a page of their own for any file that they lack. But a statement that was
/// cut short may have been a withdrawal.
fn statements_in(file: &SmallFile) -> Result<Vec<Statement>, StatementError> {
    match Statement::looks_like_file(&file.bytes) {
        true => Statement::from_file(&file.bytes),
        false => Ok(Vec::new()),
    }
}

fn as_url(location: &Path) -> Option<&str> {
    location.to_str().filter(|_| is_url(location))
}

/// Where a link leads. One to a pipe, such as `/dev/stdin`, leads nowhere.
fn behind_link(path: &Path) -> Result<Option<PathBuf>, Error> {
    match path.is_symlink() {
        true => files::if_present(path.canonicalize()).to("read", path),
        false => Ok(None),
    }
}

/// The statements in a file, unchecked, or none if there is no such file.
pub fn read_statements(path: PathBuf) -> Result<Vec<Statement>, Error> {
    if !path.try_exists().to("read", &path)? {
        return Ok(Vec::new());
    }
    Statement::from_file(&files::read_small(&path)?)
        .map_err(|reason| Error::Statement { path, reason })
}

/// Whatever a web server sends for a missing file counts as none. But one that fails to answer may
/// have a withdrawal.
fn fetch_statements(url: &str, controls: &Controls, tell: Tell) -> Result<Vec<Statement>, Error> {
    match get(url, Statement::LEN_MAX, controls, tell) {
        Ok(file) => statements_in(&file)
            .map_err(|reason| Error::Statement { path: without_password(url).into(), reason }),
        Err(Error::Fetch { reason, .. }) if reason.means_absent() => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// Also returns the URL at which it lay, if that is another.
fn fetch_manifest(
    url: &str,
    is_pinned: bool,
    controls: &Controls,
    tell: Tell,
) -> Result<(Manifest, Option<PathBuf>), Error> {
    if !is_pinned && url[..5].eq_ignore_ascii_case("http:") {
        return Err(Error::UnpinnedUrl(without_password(url)));
    }
    let file = get(url, SMALL_FILE_MAX as usize, controls, tell)?;
    let manifest = Manifest::from_bytes(&file.bytes)
        .map_err(|reason| Error::Manifest { path: without_password(url).into(), reason })?;
    Ok((manifest, file.moved_to.map(PathBuf::from)))
}

/// On a thread of its own, since the caller may be inside an asynchronous runtime.
fn get(url: &str, len_max: usize, controls: &Controls, tell: Tell) -> Result<SmallFile, Error> {
    let get = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(Error::System)?;
        let throttle = Throttle::default();
        let fetch = async { Client::new()?.get_small(url, len_max, &throttle).await };
        let bytes = runtime.block_on(async {
            tokio::select! {
                biased;
                () = limit_until_stopped(&throttle, controls) => Err(Error::Stopped),
                never = report_fetching(&throttle, tell) => match never {},
                bytes = fetch => {
                    bytes.map_err(|reason| Error::Fetch { url: without_password(url), reason })
                }
            }
        });
        runtime.shutdown_timeout(LOOKUP_WAIT);
        bytes
    };
    std::thread::scope(|scope| workers::join(scope.spawn(get)))
}

async fn report_fetching(throttle: &Throttle, tell: Tell<'_>) -> Infallible {
    loop {
        tokio::time::sleep(FETCHING_EVERY).await;
        tell(Report::Fetching { done_bytes: throttle.mirror_bytes() });
    }
}

async fn limit_until_stopped(throttle: &Throttle, controls: &Controls) {
    let mut wishes = controls.watch();
    while wishes.changed().await.is_ok() && !controls.is_stopped() {
        let limits = controls.wishes().limits;
        throttle.set_limit(limits.down);
        throttle.uplink.set_limit(limits.up);
    }
}
