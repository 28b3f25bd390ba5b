//! The port of an origin that has no release to serve yet, and so no peer to open one.

use std::net::SocketAddr;
use std::sync::Arc;

use patchswarm_net::{Config, Network, RelayService};
use patchswarm_trust::{Identity, Origin};
use tokio::runtime::{Builder, Runtime};

use crate::host::STRAGGLERS_MAX;
use crate::listen::default_listen;
use crate::{Error, Keepers, Limits, Options, desk};

/// Room for all the studio's links, beside players who are only told what has become of their release.
const LINKS_MAX: usize = 1024;

/// A port with nothing but a desk. Dropping it closes the port, and a studio's command that is linked dials again.
pub struct LoneDesk {
    network: Network,
    runtime: Option<Runtime>,
}

impl LoneDesk {
    /// Listens at `listen`, or else on the port of `own`, which is this origin in a game's ledger. Blocks.
    pub fn open(
        (key, own): (&Identity, &Origin),
        listen: Option<SocketAddr>,
        limits: Limits,
        keepers: &Keepers,
    ) -> Result<Self, Error> {
        // The studio takes a refusal by TCP for an origin that is down, so the relay listens, and lets nobody in.
        let relay = RelayService {
            is_origin: true,
            client_limit: Options::RELAY_LIMIT,
            allow: Arc::new(|_| false),
        };
        let config = Config {
            // No swarm has this name, so the desk gets every call.
            alpn: b"patchswarm/none".into(),
            listen: listen.unwrap_or_else(|| default_listen(Some(own), std::slice::from_ref(own))),
            up_limit: limits.up,
            down_limit: limits.down,
            links_max: LINKS_MAX,
            serve_relay: Some(relay),
            ..desk::config(own, key.to_bytes())
        };
        let runtime = patchswarm_net::build_runtime(Builder::new_multi_thread().worker_threads(1));
        let runtime = runtime.map_err(Error::System)?;
        let network = runtime.block_on(async {
            let (network, _) = Network::bind(config).await?;
            network.leave();
            desk::open(&network, keepers);
            Ok::<_, Error>(network)
        })?;
        Ok(Self { network, runtime: Some(runtime) })
    }
}

impl Drop for LoneDesk {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.block_on(self.network.shutdown());
            runtime.shutdown_timeout(STRAGGLERS_MAX);
        }
    }
}
