//! Where a process serves its metrics, its health check and, for an origin, the dashboard.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use patchswarm_protocol::Role;
use patchswarm_runtime::Code;
use patchswarm_trust::PatchId;

use crate::{Monitor, Site};

const DASHBOARD_PORT: u16 = 7480;

/// Where to serve a [`Monitor`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Endpoint {
    /// An origin serves it on loopback, at port 7480 if that is free, and any other peer nowhere.
    #[default]
    Usual,
    /// At this address.
    At(SocketAddr),
    /// Nowhere.
    Off,
}

/// Why a [`Monitor`] cannot be served.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum ListenError {
    #[error("cannot serve HTTP on {address}: {reason}; choose another address with --http")]
    Address { address: SocketAddr, reason: io::Error },
    #[error(transparent)]
    System(patchswarm_runtime::Error),
}

impl ListenError {
    /// Its kind, for a program to act on.
    pub fn code(&self) -> Code {
        match self {
            Self::Address { .. } => Code::Network,
            Self::System(error) => error.code(),
        }
    }
}

impl Endpoint {
    /// Serves the monitor, if it is to be served. With a `patch`, the site is that release's, at this
    /// place among several. Each takes the port after the one before.
    pub fn serve(
        self,
        monitor: &Monitor,
        patch: Option<PatchId>,
        place: usize,
    ) -> Result<Option<Site>, ListenError> {
        let listener = match self {
            Self::At(mut address) => {
                if address.port() != 0 {
                    address.set_port(address.port().saturating_add(place as u16));
                }
                Some(
                    TcpListener::bind(address)
                        .map_err(|reason| ListenError::Address { address, reason })?,
                )
            }
            Self::Usual if monitor.role() == Role::Origin => {
                usual_listener(DASHBOARD_PORT + place as u16)
            }
            Self::Usual | Self::Off => None,
        };
        let site = listener.map(|it| monitor.serve(it, patch)).transpose();
        site.map_err(|it| ListenError::System(patchswarm_runtime::Error::System(it)))
    }

    /// Whether a peer of this role is to find the figures for a dashboard.
    pub fn wants_surveys(self, role: Role) -> bool {
        role == Role::Origin && self != Self::Off
    }
}

/// Nobody asked for it, so it is no reason for an origin not to run.
fn usual_listener(port: u16) -> Option<TcpListener> {
    let choices = [port, 0].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    TcpListener::bind(&choices[..])
        .inspect_err(|error| tracing::warn!(%error, "no dashboard; give it an address with --http"))
        .ok()
}
