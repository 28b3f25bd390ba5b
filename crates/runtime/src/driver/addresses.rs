//! Where the origins are, and from which socket they can be reached.

use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_net::{Address, Network};
use patchswarm_trust::{Origin, PeerId};
use tokio::time::Instant;

/// An origin that has been moved is also dialled where it was published, once a dial has had the first
/// time to fail. That is repeated at most as often as the second, since the address may be a stranger's now.
const FORMER_DIALS: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(10));

/// Our dials to one origin.
#[derive(Default)]
pub(super) struct Dials {
    turn: usize,
    /// How many there have been to where it was published, and when the next is due unless it answers.
    former_turn: usize,
    former_due: Option<Instant>,
}

impl Dials {
    /// Counts a dial. Returns its turn, and that of one to the published address if one is due.
    pub(super) fn next(&mut self, now: Instant) -> (usize, Option<usize>) {
        let take = |turn: &mut usize| std::mem::replace(turn, turn.wrapping_add(1));
        let is_due = *self.former_due.get_or_insert(now + FORMER_DIALS.0) <= now;
        if is_due {
            self.former_due = Some(now + FORMER_DIALS.1);
        }
        (take(&mut self.turn), is_due.then(|| take(&mut self.former_turn)))
    }

    pub(super) fn linked(&mut self) {
        self.former_due = None;
    }
}

/// Those that this network uses. Looked up at every dial, since the studio may move an origin.
pub(super) async fn addresses_of(origin: &Origin, network: &Network) -> Vec<SocketAddr> {
    network.choose_addresses(&origin.address, patchswarm_net::look_up(&origin.address).await)
}

/// A name may have dead addresses beside a live one, so dials take them in `turn`.
pub(super) async fn look_up(origin: Origin, network: Network, turn: usize) -> (PeerId, Address) {
    let direct = in_turn(addresses_of(&origin, &network).await, turn);
    (origin.key, Address { direct, home: None })
}

/// They are sorted, since a name server may rotate its answers in step with our turns.
fn in_turn(mut found: Vec<SocketAddr>, turn: usize) -> Option<SocketAddr> {
    found.sort_unstable();
    turn.checked_rem(found.len()).map(|at| found[at])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_address_gets_its_turn_though_the_name_server_rotates_them() {
        let [one, other] = [1, 2].map(|it| SocketAddr::from(([192, 0, 2, it], 7400)));
        assert_ne!(in_turn(vec![one, other], 0), in_turn(vec![other, one], 1));
    }
}
