//! Where a peer serves its metrics, its health check and, for an origin, the dashboard.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use clap::Args;
use patchswarm_monitor::{Monitor, Site};
use patchswarm_protocol::Role;
use patchswarm_runtime::Error;
use patchswarm_trust::PatchId;

use crate::failure::Failure;

const DASHBOARD_PORT: u16 = 7480;

#[derive(Debug, Args)]
pub(crate) struct HttpArgs {
    /// Serve /metrics and /health here, and an origin's dashboard; none asks for a password
    /// [default: 127.0.0.1:7480 for an origin, or any free port if that is taken]
    #[arg(long, value_name = "ADDR")]
    http: Option<SocketAddr>,
    // Gains one port less, and saves the surveys: about 26 KB/s at an origin among 1,000 simulated
    // peers, with no change in the score beyond that between seeds. Off because operators need
    // /health and the dashboard. Turn it on where no other user of the machine may read them. See
    // journal/what-the-dashboard-can-know.md.
    /// Serve no HTTP, whatever --http says; an origin then does not survey the swarm
    #[arg(long)]
    pub(crate) no_http: bool,
}

impl HttpArgs {
    /// Serves the monitor, if it is to be served. With a `patch`, the site is that release's, at this
    /// place among several. Each takes the port after the one before.
    pub(crate) fn serve(
        &self,
        monitor: &Monitor,
        patch: Option<PatchId>,
        place: usize,
    ) -> Result<Option<Site>, Failure> {
        let shifted = |address: SocketAddr| match address.port() {
            0 => address,
            port => (address.ip(), port.saturating_add(place as u16)).into(),
        };
        let listener = match self.http.map(shifted) {
            _ if self.no_http => None,
            Some(address) => Some(
                TcpListener::bind(address).map_err(|reason| Failure::Http { address, reason })?,
            ),
            None if monitor.role() == Role::Origin => {
                default_listener(DASHBOARD_PORT + place as u16)
            }
            None => None,
        };
        Ok(listener.map(|it| monitor.serve(it, patch)).transpose().map_err(Error::System)?)
    }

    /// Whether a peer of this role is to find the figures for a dashboard.
    pub(crate) fn wants_surveys(&self, role: Role) -> bool {
        role == Role::Origin && !self.no_http
    }
}

/// Nobody asked for it, so it is no reason for an origin not to run.
fn default_listener(port: u16) -> Option<TcpListener> {
    let choices = [port, 0].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    TcpListener::bind(&choices[..])
        .inspect_err(|error| tracing::warn!(%error, "no dashboard; give it an address with --http"))
        .ok()
}
