//! Notices when this machine's network changes. It asks only for routes, which works alike on every system.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::{host::Host, nat};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A neighbour learns our new address only from a packet of ours, and a downloader may have none to send.
pub(crate) async fn watch(host: Arc<Host>) {
    let sockets = &host.transport.sockets;
    let addresses = || sockets.bound().into_iter().map(nat::default_source).collect::<Vec<_>>();
    let mut known = addresses();
    loop {
        sleep(LOOK_EVERY).await;
        sockets.check_addresses();
        let found = addresses();
        if std::mem::replace(&mut known, found) != known {
            tracing::debug!(?known, "this machine's addresses have changed");
            host.transport.clients.reopen_all();
            // A VPN leaves the old address in place, and drops what is sent from it. A server answers from the one that was called.
            if !host.config.is_origin() && !host.config.is_seeder() {
                host.pacer().unpin_all();
            }
            host.lines.places().for_each(|it| it.pacer().ping_all());
            host.nat.moves.doubt();
            host.nat.ask_origins_soon();
        }
    }
}
