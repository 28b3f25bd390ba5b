//! Where a link's packets go: to the address of its handshake, or to one that has since answered a
//! challenge. QUIC's own paths prove nothing, since it follows a new address before it checks it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::endpoint::transports::FourTuple;

/// A neighbour that forges its packets' source gets no more challenges than one in this long.
const CHALLENGE_GAP: Duration = Duration::from_millis(100);

pub(crate) struct Route {
    path: Arc<FourTuple>,
    /// The address that was last challenged, with what, and when.
    doubted: Option<(FourTuple, u64, Instant)>,
}

impl Route {
    pub(crate) fn new(proven: FourTuple) -> Self {
        Self { path: Arc::new(proven), doubted: None }
    }

    pub(crate) fn path(&self) -> Arc<FourTuple> {
        self.path.clone()
    }

    /// Takes QUIC's paths, the chosen one first, for which address of ours to send from. Returns
    /// whether that has changed.
    pub(crate) fn set_open(&mut self, open: Vec<FourTuple>) -> bool {
        let same = open.into_iter().find(|path| is_same_end(path, &self.path));
        same.filter(|path| *path != *self.path).map(|path| self.path = Arc::new(path)).is_some()
    }

    /// The link's newest packet came this way. Returns a challenge to send back there, if that may
    /// be a new address. Following it unasked would let a neighbour aim our blocks at anybody.
    pub(crate) fn on_packet(&mut self, from: &FourTuple, now: Instant) -> Option<u64> {
        if is_same_end(from, &self.path)
            || from.is_relay()
            || self.path.is_relay()
            || self.doubted.as_ref().is_some_and(|&(.., at)| now - at < CHALLENGE_GAP)
        {
            return None;
        }
        let again = self.doubted.take().filter(|(doubted, ..)| doubted == from);
        let token = again.map_or_else(rand::random, |(_, token, _)| token);
        self.doubted = Some((from.clone(), token, now));
        Some(token)
    }

    /// Returns whether the link has moved.
    pub(crate) fn on_response(&mut self, token: u64) -> bool {
        let answered = self.doubted.take_if(|(_, asked, _)| *asked == token);
        answered.map(|(path, ..)| self.path = Arc::new(path)).is_some()
    }
}

fn is_same_end(one: &FourTuple, other: &FourTuple) -> bool {
    match (one, other) {
        (FourTuple::Ip { remote, .. }, FourTuple::Ip { remote: other, .. }) => {
            (remote.ip(), remote.port()) == (other.ip(), other.port())
        }
        _ => one == other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(port: u16) -> FourTuple {
        FourTuple::Ip { remote: ([192, 0, 2, 1], port).into(), local: None }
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
    fn a_path_that_quic_has_chosen_is_challenged_like_any_other() {
        let mut route = Route::new(at(1));
        assert!(!route.set_open(vec![at(2)]) && *route.path() == at(1));
        assert!(route.on_packet(&at(2), Instant::now()).is_some());
    }
}
