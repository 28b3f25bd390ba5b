//! A player's word to the studio of how long it has waited. Surveys would miss it, since it leaves once it has finished.

use std::time::Duration;

use patchswarm_trust::{PatchId, PeerId};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Asker, Request, servers_of};
use crate::state::{kept_identity, kept_ticket};
use crate::web::on_the_web;
use crate::{Controls, Options};

/// A player's exit may wait for this. A handshake and an answer take three round trips.
const TELLING_MAX: Duration = Duration::from_millis(1500);

/// Where one update stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// The name of the nearest region in the list of seeders.
    pub region: Option<String>,
    /// Since the update was started.
    pub waited_ms: u64,
    /// Whether the game is installed, or all is fetched that was only to be fetched.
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
    /// The release with which the update began.
    pub release: PatchId,
    /// What it says.
    #[serde(flatten)]
    pub wait: Wait,
}

/// Tells the game's service, if it has one. Blocks for 1.5 s at most, and says whether a server has answered.
pub fn tell_of_a_wait(options: &Options, wait: Wait) -> bool {
    let (state, manifest) = (options.place(&options.state), &options.manifest);
    let Some(identity) = kept_identity(&state) else { return false };
    let (peer, asker) = (identity.id(), Asker::Peer(&identity));
    let servers = &servers_of(manifest, &peer);
    let Some(first) = servers.first() else { return false };
    let ticket = kept_ticket(&state, manifest, &peer).or(options.ticket.clone());
    let ticket = ticket.map(|it| it.to_string());
    let (body, patience) =
        (&WaitReport { peer, ticket, release: manifest.id(), wait }, Duration::ZERO);
    let request = Request { servers, method: "POST", path: "/v1/waits", asker, body, patience };
    let told = on_the_web(first, &Controls::default(), &drop, async |client, _| {
        Ok(timeout(TELLING_MAX, request.send_by::<IgnoredAny>(client)).await)
    });
    tracing::debug!(?told, "the studio's service was told of the wait");
    matches!(told, Ok(Ok(Ok(_))))
}
