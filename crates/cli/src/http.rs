//! Where a peer serves its metrics, its health check and, for an origin, the dashboard.

use std::net::SocketAddr;

use clap::Args;
use patchswarm_monitor::Endpoint;

#[derive(Clone, Debug, Args)]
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
    pub(crate) fn endpoint(&self) -> Endpoint {
        if self.no_http { Endpoint::Off } else { self.http.map_or(Endpoint::Usual, Endpoint::At) }
    }
}
