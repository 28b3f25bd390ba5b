//! Statements for those who run no peer: fetching the one in force, and handing over a new one.

use std::collections::BTreeSet;
use std::time::Duration;

use patchswarm_mirror::LazyClient;
use patchswarm_trust::{Manifest, Origin};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::driver::{Exchange, Patience, Question, base_config, joined};
use crate::location::{ASKING_MAX, ENQUIRY_MAX, insist, is_url, manifest_urls, read_beside};
use crate::{Controls, Error, Options, amended_manifest};

/// So that a mirror that fails is asked about six times.
const MIRROR_PAUSE: Duration = Duration::from_millis(500);

/// Calls these origins or other peers, gives each the manifest's statement, and takes theirs. They
/// pass it on to the whole swarm. Blocks for some seconds; not for asynchronous code.
pub fn exchange_statements(manifest: &Manifest, peers: &[Origin]) -> Result<Exchange, Error> {
    let has_everyone =
        |exchange: &Exchange| peers.iter().all(|peer| exchange.is_done_with(manifest, &peer.key));
    let config = base_config(manifest, rand::random());
    block_on(Exchange::with(manifest, config, peers, Patience::PUBLISHERS, has_everyone))?
}

/// The manifest under the latest statement that an origin has or, if none answers, a peer that we
/// know of or a mirror. For a player that is about to act on what it has. Blocks likewise, or until
/// `controls` are stopped. If no peer answers, a damaged statement on the web is an error, unless the
/// player's own peer `had_a_neighbour` [lately](crate::WORD_LASTS): one behind a NAT may take no call.
pub fn ask_for_statements(
    options: &Options,
    had_a_neighbour: bool,
    controls: &Controls,
) -> Result<Manifest, Error> {
    let manifest = amended_manifest(&options.state, &options.manifest)?;
    let ask = async {
        let mut asked = manifest.clone();
        loop {
            let (so_far, is_alone) = match Question::new(&asked, options).ask().await {
                Ok(exchange) if exchange.is_settled() => return Ok(exchange.manifest),
                Ok(exchange) => (exchange.manifest, exchange.answered.is_empty()),
                Err(_) => (asked.clone(), true),
            };
            match ask_mirrors(&so_far, options).await {
                (latest, _) if latest.withdrawal().is_some() => return Ok(latest),
                // Each such answer is a later statement of the publisher's, so this ends.
                (latest, _) if latest.terms().origins != asked.terms().origins => asked = latest,
                (_, Some(damage)) if is_alone && !had_a_neighbour => return Err(damage),
                (latest, _) => return Ok(latest),
            }
        }
    };
    block_on(async {
        tokio::select! {
            amended = ask => amended,
            () = controls.stopped() => Ok(manifest.clone()),
        }
    })?
}

/// And the manifest's server or folder, and any mirror that an answer names. Also returns the error for a
/// statement that is damaged.
async fn ask_mirrors(manifest: &Manifest, options: &Options) -> (Manifest, Option<Error>) {
    let (client, mut answers) = (LazyClient::default(), JoinSet::new());
    let own = [options.mirrors.clone(), manifest_urls(options)].concat();
    let (mut manifest, mut asked, mut damage) = (manifest.clone(), BTreeSet::new(), None);
    for place in options.location.iter().chain(&options.found_at).filter(|it| !is_url(it)) {
        let (place, manifest) = (place.clone(), manifest.clone());
        let read = spawn_blocking(move || read_beside(&place, &manifest));
        answers.spawn(async move {
            match timeout(ENQUIRY_MAX, read).await.map(joined) {
                Ok(answer @ (Ok(_) | Err(Error::Statement { .. }))) => answer,
                // Like a mirror that is down. It may be a share that has gone, or hangs.
                _ => Ok(Vec::new()),
            }
        });
    }
    loop {
        let present = || manifest.terms().mirrors.iter().chain(&own);
        for url in present().chain(manifest.published_mirrors()) {
            if asked.insert(url.clone()) {
                // It may have been put back since, but may as well be a stranger's now.
                let was_dropped = present().all(|it| it != url);
                let (url, manifest, client) = (url.clone(), manifest.clone(), client.clone());
                answers.spawn(async move {
                    let answer = insist(&url, &manifest, &client, MIRROR_PAUSE, ASKING_MAX).await;
                    if was_dropped { Ok(answer.unwrap_or_default()) } else { answer }
                });
            }
        }
        match answers.join_next().await.map(joined) {
            Some(Ok(statements)) => manifest = manifest.amended_by_any(&statements),
            Some(Err(error)) => damage = Some(error),
            None => return (manifest, damage),
        }
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> Result<T, Error> {
    let runtime = patchswarm_net::build_runtime(&mut tokio::runtime::Builder::new_current_thread());
    let runtime = runtime.map_err(Error::System)?;
    let result = runtime.block_on(work);
    // A name that is still being looked up is of no more use.
    runtime.shutdown_background();
    Ok(result)
}
