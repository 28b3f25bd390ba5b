//! Where a link's packets go: by the path of its handshake, or by one that has since answered a challenge.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use crate::path::Path;

/// A neighbour that forges its packets' source gets no more challenges than one in this long.
const CHALLENGE_GAP: Duration = Duration::from_millis(100);

pub(crate) struct Route {
    path: Arc<Path>,
    /// The path that was last challenged, with what, and when.
    doubted: Option<(Path, u64, Instant)>,
}

impl Route {
    pub(crate) fn new(proven: Path) -> Self {
        Self { path: Arc::new(proven), doubted: None }
    }

    pub(crate) fn path(&self) -> Arc<Path> {
        self.path.clone()
    }

    /// Whether the other end of that path is where our packets go.
    pub(crate) fn leads_to(&self, path: &Path) -> bool {
        path.has_same_end(&self.path)
    }

    /// The link's newest packet came this way. Returns a challenge to send back there, if that may
    /// be a new address. Following it unasked would let a neighbour aim our blocks at anybody.
    pub(crate) fn on_packet(&mut self, from: &Path, now: Instant) -> Option<u64> {
        // Only the end that opens a tunnel chooses between it and UDP, and the source follows.
        let may_move = match (&*self.path, from) {
            (Path::Visitor { .. } | Path::Udp { .. }, Path::Visitor { .. } | Path::Udp { .. }) => {
                true
            }
            (path, from) => !path.is_tcp() && !from.is_tcp(),
        };
        if !may_move
            || self.leads_to(from)
            || self.doubted.as_ref().is_some_and(|&(.., at)| now - at < CHALLENGE_GAP)
        {
            return None;
        }
        let again = self.doubted.take().filter(|(doubted, ..)| doubted == from);
        let token = again.map_or_else(rand::random, |(_, token, _)| token);
        self.doubted = Some((from.clone(), token, now));
        Some(token)
    }

    /// For a path that we have proved in another way.
    pub(crate) fn move_to(&mut self, proven: Path) {
        *self = Self::new(proven);
    }

    /// Sends from whichever of our addresses the system chooses, from now on.
    pub(crate) fn unpin(&mut self) {
        if let Path::Udp { remote, local: Some(_) } = *self.path {
            self.move_to(Path::udp(remote));
        }
    }

    /// Returns whether the link has moved.
    pub(crate) fn on_response(&mut self, token: u64) -> bool {
        let answered = self.doubted.take_if(|(_, asked, _)| *asked == token);
        answered.map(|(path, ..)| self.path = Arc::new(path)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(port: u16) -> Path {
        Path::udp(([192, 0, 2, 1], port).into())
    }

    #[test]
    fn a_link_moves_only_to_an_address_that_has_answered_its_own_challenge() {
        let (mut route, now) = (Route::new(at(1)), Instant::now());
        assert_eq!(route.on_packet(&at(1), now), None);
        let own = route.on_packet(&at(3), now).unwrap();
        assert_eq!(route.on_packet(&at(4), now), None);
        let victims = route.on_packet(&at(4), now + CHALLENGE_GAP).unwrap();
        assert!(!route.on_response(own) && *route.path() == at(1));
        assert!(route.on_response(victims) && *route.path() == at(4));
        assert!(route.on_packet(&at(1), now).is_some(), "it can move back");
    }

    #[test]
    fn an_unpinned_link_keeps_its_neighbour_and_leaves_the_choice_of_our_address_to_the_system() {
        let (remote, local) = (([192, 0, 2, 1], 1).into(), Some([10, 0, 0, 2].into()));
        let mut route = Route::new(Path::Udp { remote, local });
        route.unpin();
        assert_eq!(*route.path(), at(1));
    }

    #[test]
    fn only_a_source_follows_between_udp_and_tcp() {
        let visitor = |number| Path::Visitor { number, from: [192, 0, 2, 1].into() };
        let is_challenged =
            |path, from| Route::new(path).on_packet(&from, Instant::now()).is_some();
        assert!(is_challenged(visitor(1), visitor(2)));
        assert!(is_challenged(visitor(1), at(1)) && is_challenged(at(1), visitor(1)));
        let there = ([192, 0, 2, 1], 1).into();
        let relay = crate::path::RelayAddress { at: there, owner: None };
        for fixed in [Path::Tunnel(there), Path::Relayed { relay, peer: [1; 32] }] {
            for other in [at(1), visitor(1)] {
                assert!(
                    !is_challenged(fixed.clone(), other.clone())
                        && !is_challenged(other, fixed.clone())
                );
            }
        }
    }
}
