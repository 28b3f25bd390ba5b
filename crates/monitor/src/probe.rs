//! Tries the mirrors as a player would. Players leave them alone while the swarm works, so one that has
//! died would otherwise show only when it is needed.
//!
//! A mirror's bytes cost money, so this happens only while somebody reads the dashboard or the metrics.

use std::time::{Duration, Instant};

use patchswarm_mirror::{LazyClient, Mirror, Throttle, without_password};
use patchswarm_protocol::Role;
use patchswarm_trust::{Manifest, PatchId};
use tokio::time::timeout;

use crate::launch::Shared;
use crate::servers::State;

const LOOK_TIME_MAX: Duration = Duration::from_secs(30);

/// Starts the looks that are due, for the live releases and the one that is `shown`. A mirror that has
/// failed is looked at for any release, or it would never be seen to work again.
pub(crate) fn look_at_mirrors(shared: &Shared, shown: Option<PatchId>, client: &LazyClient) {
    let mut launch = shared.lock();
    let is_wanted =
        |it: &PatchId| launch.role == Role::Origin && (launch.is_live(*it) || Some(*it) == shown);
    let wanted = Vec::from_iter(launch.boards.keys().copied().filter(is_wanted));
    for board in launch.boards.values_mut().filter(|it| !it.withdrawn) {
        let is_wanted = wanted.contains(&board.manifest.id());
        let generations = board.manifest.layout().generations();
        for mirror in
            board.servers.mirrors.iter_mut().filter(|it| is_wanted || it.state() == State::Down)
        {
            if let Some(generation) = mirror.begin_look(generations, Instant::now()) {
                let what = (board.manifest.clone(), mirror.url.clone(), generation);
                tokio::spawn(look(shared.clone(), client.clone(), what));
            }
        }
    }
}

async fn look(shared: Shared, client: LazyClient, (manifest, url, at): (Manifest, String, u32)) {
    let (mirror, throttle) = (Mirror::new(&url), Throttle::default());
    let fetch = async { client.get().await?.generation(&manifest, &mirror, at, &throttle).await };
    let found = match timeout(LOOK_TIME_MAX, fetch).await {
        Ok(fetched) => fetched.map(drop).map_err(|error| without_password(&error.to_string())),
        Err(_) => Err(format!("sent no whole piece in {} s", LOOK_TIME_MAX.as_secs())),
    };
    if let Some(board) = shared.lock().boards.get_mut(&manifest.id())
        && let Some(mirror) = board.servers.mirrors.iter_mut().find(|it| it.url == url)
    {
        mirror.end_look(found, Instant::now());
    }
}
