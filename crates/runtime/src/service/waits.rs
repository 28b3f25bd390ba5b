//! A player's word to the studio of how long it has waited. Surveys would miss it, since it leaves once it has finished.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use patchswarm_trust::{PatchId, PeerId};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Asker, Request, servers_of};
use crate::state::{kept_identity, kept_ticket};
use crate::web::on_the_web;
use crate::{Controls, Options};

/// The server that has last answered this process, or the one after a silent one. A word has time for one call.
static FIRST_SERVER: Mutex<String> = Mutex::new(String::new());

/// Where one update stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// The name of the nearest region in the list of seeders.
    pub region: Option<String>,
    /// Since the update was started or, for a later release of an update that lingers, since it turned to that.
    pub waited_ms: u64,
    /// Whether the release is installed.
    pub finished: bool,
    /// Whether a server has answered this update's word of its start, and so has counted it.
    pub is_counted: bool,
    /// What has come from web mirrors.
    pub mirror_bytes: u64,
}

/// The body of `POST /v1/waits`, which the peer signs.
#[derive(Debug, Serialize, Deserialize)]
pub struct WaitReport {
    /// Who says so.
    pub peer: PeerId,
    /// So that every report costs an account. An open game needs none.
    pub ticket: Option<String>,
    /// The release that it is about.
    pub release: PatchId,
    /// What it says.
    #[serde(flatten)]
    pub wait: Wait,
}

/// Tells the game's service, if it has one. Ends `within` this time, and says whether a server has answered.
pub fn tell_of_a_wait(options: &Options, wait: Wait, within: Duration) -> bool {
    let (state, manifest) = (options.place(&options.state), &options.manifest);
    let Some(identity) = kept_identity(&state) else { return false };
    let (peer, asker) = (identity.id(), Asker::Peer(&identity));
    let mut servers = servers_of(manifest, &peer);
    let place = servers
        .iter()
        .position(|it| *it == *FIRST_SERVER.lock().unwrap_or_else(PoisonError::into_inner));
    servers.rotate_left(place.unwrap_or(0));
    let servers = &servers;
    let Some(first) = servers.first() else { return false };
    let ticket = kept_ticket(&state, manifest, &peer).or(options.ticket.clone());
    let ticket = ticket.map(|it| it.to_string());
    let (body, patience) =
        (&WaitReport { peer, ticket, release: manifest.id(), wait }, Duration::ZERO);
    let request = Request { servers, method: "POST", path: "/v1/waits", asker, body, patience };
    let told = on_the_web(first, &Controls::default(), &drop, async |client, _| {
        Ok(timeout(within, request.send_by::<IgnoredAny>(client)).await)
    });
    tracing::debug!(?told, "the studio's service was told of the wait");
    if let (Ok(Err(_)), Some(next)) = (&told, servers.get(1)) {
        begin_at(next);
    }
    matches!(told, Ok(Ok(Ok(_))))
}

pub(super) fn begin_at(server: &str) {
    server.clone_into(&mut FIRST_SERVER.lock().unwrap_or_else(PoisonError::into_inner));
}
