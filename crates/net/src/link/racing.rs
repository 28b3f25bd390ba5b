//! Moves a link that we have dialled to TCP and back, as the pacer's [`Race`](patchswarm_pacing::Race) says.

use std::{convert::Infallible, future::pending, net::SocketAddr};

use crate::{
    host::Host,
    nat,
    path::{Key, Path},
};

/// The peer is a public one, `at` this address. If it takes no TCP there, its link stays.
pub(super) async fn follow(host: &Host, link: u64, peer: Key, at: SocketAddr) -> Infallible {
    let mut wants_tcp = host.pacer_of(link).wants_tcp();
    while wants_tcp.wait_for(|&it| it).await.is_ok() {
        let moved = async {
            let is_source =
                host.nat.is_origin_at(Some(at)) || nat::ask_owner(peer, at).await.is_some();
            if is_source && let Some(tunnel) = nat::open_tunnel(&host.nat, peer, at).await {
                host.pacer_of(link).move_link(link, tunnel);
            }
            pending::<()>().await;
        };
        tokio::select! {
            // Boxed, or every link would keep room for it.
            () = Box::pin(moved) => {}
            _ = async { wants_tcp.wait_for(|&it| !it).await.is_ok() } => {}
        }
        host.pacer_of(link).move_link(link, Path::udp(at));
    }
    pending().await
}
