//! A channel's copies on the web, which show whether the studio's own file is the latest.

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{Controls, Error, load_channel};
use patchswarm_trust::{Channel, Manifest, WebUrl};

/// A promotion may be waiting for the channel's folder meanwhile.
const COPIES_WAIT_MAX: Duration = Duration::from_secs(15);

/// The copies of this channel that the mirrors of its `live` release, and that `other` place, give in time.
pub(super) fn on_the_web(
    own: &Channel,
    live: &Manifest,
    other: Option<PathBuf>,
) -> Result<Vec<Channel>, Error> {
    let mirrors = live.terms().mirrors.iter().filter_map(|it| WebUrl::parse(it).ok());
    let places =
        mirrors.map(|it| PathBuf::from(it.beside(&own.grant().name).to_string())).chain(other);
    let (sender, answers) = mpsc::channel();
    for place in places {
        let (sender, key) = (sender.clone(), own.publisher());
        let ask = move || _ = sender.send(load_channel(&place, Some(key), &Controls::default()));
        thread::Builder::new().spawn(ask).map_err(Error::System)?;
    }
    drop(sender);
    let began = Instant::now();
    let next = || answers.recv_timeout(COPIES_WAIT_MAX.saturating_sub(began.elapsed())).ok();
    let copies = std::iter::from_fn(next).flatten().map(|it| it.channel);
    Ok(copies.filter(|it| it.is_same_as(own) || goes_on_from(it, own)).collect())
}

/// Each grant of format 1 has an id of its own. A `later` one is known by listing this one's release as an earlier one.
fn goes_on_from(later: &Channel, own: &Channel) -> bool {
    own.grant().id.is_none()
        && later.follows(own)
        && later.grant().releases[1..].iter().any(|it| it.patch == own.live().patch)
}
