//! A ticket for a player's login token.

use std::time::Duration;

use patchswarm_trust::{ChannelFile, Manifest, PeerId, Ticket};
use serde::{Deserialize, Serialize};

use super::{Asker, Request, ServiceError, servers_of};
use crate::{Controls, Error};

/// The body of `POST /v1/ticket`.
#[derive(Debug, Serialize, Deserialize)]
pub struct TicketRequest {
    /// The key of the player's machine.
    pub peer: PeerId,
    /// Such as `live`.
    pub channel: String,
}

/// The answer to that.
#[derive(Debug, Serialize, Deserialize)]
pub struct TicketReply {
    /// As `patchswarm ticket` prints one.
    pub ticket: String,
    /// The Unix time from which it admits to no further release, in milliseconds.
    pub expires_ms: u64,
}

/// Asks the services that the manifest's ledger names, for the channel by which it came.
pub(crate) fn ticket_for(
    token: &str,
    manifest: &Manifest,
    peer: PeerId,
    (patience, controls): (Duration, &Controls),
) -> Result<Ticket, Error> {
    let name = &manifest.followed().ok_or(Error::NoTicket(peer))?.name;
    let channel = name.strip_suffix(ChannelFile::SUFFIX).unwrap_or(name).into();
    let servers = &servers_of(manifest, &peer);
    let first = servers.first().ok_or(ServiceError::NotNamed)?;
    let (asker, body) = (Asker::Bearer(token), &TicketRequest { peer, channel });
    let request = Request { servers, method: "POST", path: "/v1/ticket", asker, body, patience };
    let reply: TicketReply = request.send(controls)?;
    let reason = "sent something that is no ticket".into();
    Ok(reply.ticket.parse().map_err(|_| ServiceError::Down { url: first.clone(), reason })?)
}
