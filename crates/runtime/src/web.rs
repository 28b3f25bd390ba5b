//! Fetching from the web before there is a peer.

use std::convert::Infallible;
use std::time::Duration;

use patchswarm_mirror::{Client, FetchError, Throttle, without_password};

use crate::{Controls, Error, Options, Report, Tell, amended_manifest, workers};

/// How long a fetch that is stopped waits for a name lookup, which cannot be interrupted.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

const FETCHING_EVERY: Duration = Duration::from_secs(1);

pub(crate) fn failure_at(url: &str) -> impl FnOnce(FetchError) -> Error {
    move |reason| Error::Fetch { url: without_password(url), reason }
}

/// On a thread of its own, since the caller may be inside an asynchronous runtime.
pub(crate) fn on_the_web<T: Send>(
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

/// Whether each of these generations is offered by one of the peer's mirrors. Asks until one is not.
pub fn mirrors_offer(
    options: &Options,
    generations: &[u32],
    controls: &Controls,
) -> Result<bool, Error> {
    let manifest = amended_manifest(&options.state, &options.manifest)?;
    let mut urls = [&manifest.terms().mirrors[..], &options.mirrors].concat();
    let Some(first) = urls.first().cloned() else { return Ok(generations.is_empty()) };
    on_the_web(&first, controls, &|_| (), async |client, throttle| {
        'generations: for &generation in generations {
            for place in 0..urls.len() {
                if client.offers(&manifest, &urls[place], generation, throttle).await {
                    // A mirror that is down would otherwise delay every question.
                    urls.swap(0, place);
                    continue 'generations;
                }
            }
            return Ok(false);
        }
        Ok(true)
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
