//! Reading a manifest from a file or from the web.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_mirror::{Client, FetchError, Throttle, Wanted, without_password};
use patchswarm_protocol::statements::{Meaning, Place, Reading};
use patchswarm_trust::{Manifest, PeerId};

use crate::files::{self, FileContext, SMALL_FILE_MAX};
use crate::paths::as_url;
use crate::statements::{FIRST_TRIES, damage_at, fetch, place_of, read_beside};
use crate::{Controls, Error, Report, Tell, workers};

/// How long a fetch that is stopped waits for a name lookup, which cannot be interrupted.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

/// Eight tries span about 5 s, so a player that is offline soon hears so. A server that asks for
/// more time gets up to a minute and a half.
const MANIFEST: Wanted = Wanted {
    len_max: SMALL_FILE_MAX as usize,
    begins_right: Manifest::looks_like_file,
    is_whole: |bytes| Manifest::from_bytes(bytes).is_ok(),
    is_last: |_| false,
    tries: 8,
    within: Duration::from_secs(90),
};

const FETCHING_EVERY: Duration = Duration::from_secs(1);

/// A manifest, and what was seen on the way to it.
#[derive(Clone, Debug)]
pub struct Loaded {
    /// Under the statements that lay beside it.
    pub manifest: Manifest,
    /// Where a redirect or a link led, for [`Options::found_at`](crate::Options::found_at).
    pub found_at: Option<PathBuf>,
}

/// Reads and checks the manifest at a path or an `http://` or `https://` URL, blocking meanwhile.
/// If the publisher's [statement](crate::statement_location) lies beside it, or beside the file to which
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
    let Loaded { mut manifest, found_at } = load_alone(location, pinned, controls, tell)?;
    // A name such as `latest.manifest` often leads to the release's own folder.
    for place in std::iter::once(location).chain(found_at.as_deref()).map(place_of) {
        let answer = match &place {
            Place::File(path) => read_beside(path)?,
            Place::Site(url) | Place::Mirror(url) => {
                on_the_web(url, controls, tell, async |client, throttle| {
                    fetch(url, client, throttle, FIRST_TRIES).await
                })?
            }
        };
        let Reading { statements, meaning } = answer.read(&manifest, &place, 0);
        if meaning.stops_a_start() {
            return Err(damage_at(&place));
        } else if meaning == Meaning::Foreign {
            tracing::warn!(
                "ignoring a statement beside the manifest: it is damaged, or another patch's"
            );
        }
        manifest = manifest.amended_by_any(&statements);
    }
    Ok(Loaded { manifest, found_at })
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

/// Where a link leads, or one on the way, which may be pointed elsewhere while we run. One to a
/// pipe, such as `/dev/stdin`, leads nowhere.
fn behind_link(path: &Path) -> Result<Option<PathBuf>, Error> {
    match path.is_symlink() {
        true => files::if_present(path.canonicalize()).to("read", path),
        false if path.ancestors().any(Path::is_symlink) => Ok(path.canonicalize().ok()),
        false => Ok(None),
    }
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
