//! Where the origins are, and from which socket they can be reached.

use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_net::Network;
use patchswarm_trust::{Origin, PeerId};
use tokio::time::Instant;

/// An origin that has been moved is also dialled where it was published, once a dial has had the first
/// time to fail. That is repeated at most as often as the second, since the address may be a stranger's now.
const FORMER_DIALS: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(10));

/// Our dials to one origin.
#[derive(Default)]
pub(super) struct Dials {
    /// When the next is due to where it was published, unless it answers.
    former_due: Option<Instant>,
}

impl Dials {
    /// Counts a dial. Returns whether one to the published address is due as well.
    pub(super) fn next(&mut self, now: Instant) -> bool {
        let is_due = *self.former_due.get_or_insert(now + FORMER_DIALS.0) <= now;
        if is_due {
            self.former_due = Some(now + FORMER_DIALS.1);
        }
        is_due
    }

    pub(super) fn linked(&mut self) {
        self.former_due = None;
    }
}

/// Those that this network uses. Looked up at every dial, since the studio may move an origin.
pub(super) async fn addresses_of(origin: &Origin, network: &Network) -> Vec<SocketAddr> {
    network.choose_addresses(&origin.address, patchswarm_net::look_up(&origin.address).await)
}

pub(super) async fn look_up(origin: Origin, network: Network) -> (PeerId, Vec<SocketAddr>) {
    (origin.key, addresses_of(&origin, &network).await)
}
