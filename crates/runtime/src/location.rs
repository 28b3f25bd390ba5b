//! Reading a manifest from a file or from the web.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use patchswarm_mirror::{Client, FetchError, LazyClient, Throttle, Wanted, without_password};
use patchswarm_trust::{Change, Manifest, PeerId, Statement, StatementError, WebUrl};
use tokio::time::{sleep, timeout};

use crate::files::{self, FileContext, SMALL_FILE_MAX};
use crate::{Controls, Error, Options, Report, workers};

/// How long a player waits for a peer that it has dialled, or repeats a request that a mirror fails.
/// It may well be offline.
pub(crate) const ASKING_MAX: Duration = Duration::from_secs(3);

/// Bounds the requests that a mirror can leave hanging, and so how long it can hold up a save.
pub(crate) const ENQUIRY_MAX: Duration = Duration::from_secs(10);

/// How long a fetch that is stopped waits for a name lookup, which cannot be interrupted.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

/// Five tries span up to 4 s, so a player that is offline soon hears so. A server that asks for
/// more time gets up to a minute and a half.
const MANIFEST: Wanted = Wanted {
    len_max: SMALL_FILE_MAX as usize,
    begins_right: Manifest::looks_like_file,
    is_whole: |bytes| Manifest::from_bytes(bytes).is_ok(),
    tries: 5,
    within: Duration::from_secs(90),
};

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
    let Loaded { manifest, found_at } = load_alone(location, pinned, controls, tell)?;
    // A name such as `latest.manifest` often leads to the release's own folder.
    let mut statements = Vec::new();
    for place in std::iter::once(location).chain(found_at.as_deref()) {
        statements.extend(match as_url(&statement_location(place)) {
            Some(url) => on_the_web(url, controls, tell, async |client, throttle| {
                fetch_with_servers(url, &manifest, client, throttle).await
            })?,
            None => read_beside(place, &manifest)?,
        });
    }
    if !statements.iter().all(|statement| manifest.is_signed(statement)) {
        tracing::warn!(
            "ignoring a statement beside the manifest: it is damaged, or another patch's"
        );
    }
    Ok(Loaded { manifest: manifest.amended_by_any(&statements), found_at })
}

/// The manifest as it was published, whatever lies beside it. That is enough only to withdraw it.
pub fn load_manifest_as_published(location: &Path, pinned: PeerId) -> Result<Manifest, Error> {
    load_alone(location, Some(pinned), &Controls::default(), &drop).map(|it| it.manifest)
}

fn load_alone(
    location: &Path,
    pinned: Option<PeerId>,
    controls: &Controls,
    tell: Tell,
) -> Result<Loaded, Error> {
    let (manifest, found_at) = match as_url(location) {
        Some(url) => fetch_manifest(url, pinned.is_some(), controls, tell)?,
        None => (files::read_manifest(location)?, behind_link(location)?),
    };
    match pinned.filter(|&pinned| pinned != manifest.publisher()) {
        Some(pinned) => Err(Error::WrongPublisher { signer: manifest.publisher(), pinned }),
        None => Ok(Loaded { manifest, found_at }),
    }
}

/// Whether this names something on the web, and not a file.
pub fn is_url(location: &Path) -> bool {
    let scheme = location.to_str().and_then(|text| text.split_once("://")).map(|parts| parts.0);
    scheme.is_some_and(|it| it.eq_ignore_ascii_case("http") || it.eq_ignore_ascii_case("https"))
}

/// Where the publisher's statement belongs: beside a manifest, or beside the patch on a mirror.
pub fn statement_location(beside: &Path) -> PathBuf {
    with_suffix(beside, ".statement")
}

/// A URL that cannot be parsed is left as it is, and fails when it is fetched.
fn with_suffix(location: &Path, suffix: &str) -> PathBuf {
    match as_url(location).map(WebUrl::parse) {
        Some(Ok(url)) => url.with_suffix(suffix).to_string().into(),
        Some(Err(_)) => location.into(),
        None => files::with_suffix(location, suffix),
    }
}

/// A mirror's statements, unchecked. An error does not say that there are none.
pub(crate) async fn enquire(
    mirror: &str,
    manifest: &Manifest,
    client: &LazyClient,
) -> Result<Vec<Statement>, Error> {
    let url = statement_location(mirror.as_ref()).to_string_lossy().into_owned();
    let client = client.get().await.map_err(failure_at(&url))?;
    fetch_statements(&url, manifest, client, &Throttle::default()).await
}

/// Asks until the mirror answers, and begins no request after `time`. After that, or [`ENQUIRY_MAX`] in
/// all, it is taken to have no statement, unless it has sent a damaged one, which is the error.
pub(crate) async fn insist(
    mirror: &str,
    manifest: &Manifest,
    client: &LazyClient,
    pause: Duration,
    time: Duration,
) -> Result<Vec<Statement>, Error> {
    let (began, mut so_far) = (Instant::now(), Ok(Vec::new()));
    let asking = async {
        while began.elapsed() < time {
            match enquire(mirror, manifest, client).await {
                answer @ Ok(_) => {
                    so_far = answer;
                    break;
                }
                damage @ Err(Error::Statement { .. }) => so_far = damage,
                Err(_) => {}
            }
            sleep(pause).await;
        }
    };
    timeout(ENQUIRY_MAX, asking).await.ok();
    so_far
}

/// Beside which a running peer looks for statements, as it does on the mirrors.
pub(crate) fn manifest_urls(options: &Options) -> Vec<String> {
    let places = options.location.iter().chain(&options.found_at);
    places.filter_map(|it| as_url(it)).map(String::from).collect()
}

fn as_url(location: &Path) -> Option<&str> {
    location.to_str().filter(|_| is_url(location))
}

/// Where a link leads, or one on the way, which may be pointed elsewhere while we run. One to a
/// pipe, such as `/dev/stdin`, leads nowhere.
fn behind_link(path: &Path) -> Result<Option<PathBuf>, Error> {
    match path.is_symlink() {
        true => files::if_present(path.canonicalize()).to("read", path),
        false if path.ancestors().any(Path::is_symlink) => Ok(path.canonicalize().ok()),
        false => Ok(None),
    }
}

/// The statements beside a manifest that is a file, unchecked.
pub(crate) fn read_beside(file: &Path, manifest: &Manifest) -> Result<Vec<Statement>, Error> {
    let path = statement_location(file);
    unless_damaged(read_with_servers(path.clone())?, manifest)
        .map_err(|reason| Error::Statement { path, reason })
}

/// The statements in a file, unchecked, or none if there is no such file.
pub fn read_statements(path: PathBuf) -> Result<Vec<Statement>, Error> {
    if !path.try_exists().to("read", &path)? {
        return Ok(Vec::new());
    }
    Statement::from_file(&files::read_small(&path)?)
        .map_err(|reason| Error::Statement { path, reason })
}

/// Where the last list of servers is kept once a withdrawal has taken its place in the `statement`'s
/// file. A program of version 1 takes a file that holds both for none.
pub fn servers_location(statement: &Path) -> PathBuf {
    with_suffix(statement, ".servers")
}

/// The same as [`read_statements`] and, if there is a withdrawal, the [list](servers_location) beside it
/// as far as that can be read.
pub fn read_with_servers(path: PathBuf) -> Result<Vec<Statement>, Error> {
    let (servers, mut statements) = (servers_location(&path), read_statements(path)?);
    if statements.iter().any(|it| matches!(it.change, Change::Withdrawal { .. })) {
        statements.extend(read_statements(servers).unwrap_or_default());
    }
    Ok(statements)
}

/// The same from the web, where the list gets [`ASKING_MAX`] to arrive.
async fn fetch_with_servers(
    url: &str,
    manifest: &Manifest,
    client: &Client,
    throttle: &Throttle,
) -> Result<Vec<Statement>, Error> {
    let mut statements = fetch_statements(url, manifest, client, throttle).await?;
    if manifest.amended_by_any(&statements).withdrawal().is_some() {
        let url = servers_location(url.as_ref()).to_string_lossy().into_owned();
        let fetch = client.get_small(&url, Statement::LEN_MAX, throttle);
        if let Ok(Ok(file)) = timeout(ASKING_MAX, fetch).await {
            statements.extend(Statement::from_file(&file.bytes).unwrap_or_default());
        }
    }
    Ok(statements)
}

/// Whatever a web server sends for a missing file counts as none. But one that fails to answer may
/// have a withdrawal, and a file that is there and damaged may have been one.
async fn fetch_statements(
    url: &str,
    manifest: &Manifest,
    client: &Client,
    throttle: &Throttle,
) -> Result<Vec<Statement>, Error> {
    let bytes = match client.get_small(url, Statement::LEN_MAX, throttle).await {
        Ok(file) => file.bytes,
        Err(error) if error.means_absent() => return Ok(Vec::new()),
        Err(error) => return Err(failure_at(url)(error)),
    };
    if !Statement::looks_like_file(&bytes) {
        // Some sites send a page, or nothing, for any file that they lack. Does this one?
        let is_usual = match client.get_small(&absent_twin(url), Statement::LEN_MAX, throttle).await
        {
            Ok(usual) => usual.bytes.is_empty() || !bytes.is_empty(),
            Err(FetchError::TooLong | FetchError::SentElsewhere) => !bytes.is_empty(),
            Err(error) if error.means_absent() => false,
            Err(error) => return Err(failure_at(url)(error)),
        };
        if is_usual {
            return Ok(Vec::new());
        }
    }
    Statement::from_file(&bytes)
        .and_then(|statements| unless_damaged(statements, manifest))
        .map_err(|reason| Error::Statement { path: without_password(url).into(), reason })
}

/// A statement that is not signed is usually left over from another patch.
pub(crate) fn unless_damaged(
    statements: Vec<Statement>,
    manifest: &Manifest,
) -> Result<Vec<Statement>, StatementError> {
    let is_damaged =
        |it: &Statement| it.seems_to_withdraw(manifest.id()) && !manifest.is_signed(it);
    match statements.iter().any(is_damaged) {
        true => Err(StatementError::Malformed),
        false => Ok(statements),
    }
}

/// A URL that is like this statement's, and at which nobody uploads anything.
fn absent_twin(url: &str) -> String {
    with_suffix(url.as_ref(), ".absent.statement").to_string_lossy().into_owned()
}

fn failure_at(url: &str) -> impl FnOnce(FetchError) -> Error {
    move |reason| Error::Fetch { url: without_password(url), reason }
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
    let file = on_the_web(url, controls, tell, async |client, throttle| {
        client.get_fresh(url, &MANIFEST, throttle).await.map_err(failure_at(url))
    })?;
    let manifest = Manifest::from_bytes(&file.bytes)
        .map_err(|reason| Error::Manifest { path: without_password(url).into(), reason })?;
    Ok((manifest, file.moved_to.map(PathBuf::from)))
}

/// On a thread of its own, since the caller may be inside an asynchronous runtime.
fn on_the_web<T: Send>(
    url: &str,
    controls: &Controls,
    tell: Tell,
    fetch: impl AsyncFnOnce(&Client, &Throttle) -> Result<T, Error> + Send,
) -> Result<T, Error> {
    let get = || {
        let runtime =
            patchswarm_net::build_runtime(&mut tokio::runtime::Builder::new_current_thread());
        let runtime = runtime.map_err(Error::System)?;
        let throttle = Throttle::default();
        let fetch = async { fetch(&Client::new().map_err(failure_at(url))?, &throttle).await };
        let fetched = runtime.block_on(async {
            tokio::select! {
                biased;
                () = limit_until_stopped(&throttle, controls) => Err(Error::Stopped),
                never = report_fetching(&throttle, tell) => match never {},
                fetched = fetch => fetched,
            }
        });
        runtime.shutdown_timeout(LOOKUP_WAIT);
        fetched
    };
    std::thread::scope(|scope| {
        workers::join(std::thread::Builder::new().spawn_scoped(scope, get).map_err(Error::System)?)
    })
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
