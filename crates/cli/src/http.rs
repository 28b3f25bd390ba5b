//! Where a peer serves its metrics, its health check and, for an origin, the dashboard.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use clap::Args;
use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Error, Options};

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
    /// Starts the monitor, if there is to be one, and has an origin find the figures for it.
    pub(crate) fn start(&self, options: &mut Options) -> Result<Option<Monitor>, Failure> {
        self.start_nth(options, 0)
    }

    /// The same, for one of several releases. Each takes the port after the one before.
    pub(crate) fn start_nth(
        &self,
        options: &mut Options,
        place: usize,
    ) -> Result<Option<Monitor>, Failure> {
        let shifted = |address: SocketAddr| match address.port() {
            0 => address,
            port => (address.ip(), port.saturating_add(place as u16)).into(),
        };
        let is_origin = options.part.role() == Role::Origin;
        let listener = match self.http.map(shifted) {
            _ if self.no_http => None,
            Some(address) => Some(
                TcpListener::bind(address).map_err(|reason| Failure::Http { address, reason })?,
            ),
            None if is_origin => default_listener(DASHBOARD_PORT + place as u16),
            None => None,
        };
        let Some(listener) = listener else { return Ok(None) };
        options.surveys = is_origin;
        Ok(Some(Monitor::start(listener, options).map_err(Error::System)?))
    }
}

/// Nobody asked for it, so it is no reason for an origin not to run.
fn default_listener(port: u16) -> Option<TcpListener> {
    let choices = [port, 0].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    TcpListener::bind(&choices[..])
        .inspect_err(|error| tracing::warn!(%error, "no dashboard; give it an address with --http"))
        .ok()
}
