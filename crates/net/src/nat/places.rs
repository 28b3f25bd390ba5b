//! Which of the addresses under an introducer's name our requests go to.
//!
//! A name may have dead addresses. While the one in use is in doubt all are asked, and the first to answer is kept.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use rand::seq::IteratorRandom;

/// An address that has left a request unanswered for this long is in doubt. RFC 8305 has the same delay.
pub(crate) const HEAD_START: Duration = Duration::from_millis(250);
/// The addresses that are tried together, so that a hostile name server cannot have many written to.
pub(crate) const RACED_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Places {
    /// All that the last lookup found.
    found: Vec<SocketAddr>,
    chosen: Option<SocketAddr>,
    standing: Standing,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    #[default]
    InDoubt,
    Answered,
    AskedAt(Instant),
}

impl Places {
    pub(super) fn chosen(&self) -> Option<SocketAddr> {
        self.chosen
    }

    /// The chosen address, unless it is in doubt.
    pub(super) fn answering(&self) -> Option<SocketAddr> {
        self.chosen.filter(|_| self.standing != Standing::InDoubt)
    }

    pub(super) fn has(&self, address: &SocketAddr) -> bool {
        self.found.contains(address)
    }

    /// A lookup that has failed leaves the address in use.
    pub(super) fn set(&mut self, found: Vec<SocketAddr>) {
        if let Some(&first) =
            found.first().filter(|_| self.chosen.is_none_or(|it| !found.contains(&it)))
        {
            (self.chosen, self.standing) = (Some(first), Standing::InDoubt);
        }
        self.found = found;
    }

    /// A request that is always answered goes to the chosen address. Returns the others to ask as well.
    pub(super) fn on_asked(&mut self, now: Instant) -> Vec<SocketAddr> {
        self.standing = match self.standing {
            Standing::Answered => Standing::AskedAt(now),
            Standing::AskedAt(at) if now - at >= HEAD_START => Standing::InDoubt,
            standing => standing,
        };
        let others = self.found.iter().copied().filter(|&it| Some(it) != self.chosen);
        let count = if self.standing == Standing::InDoubt { RACED_MAX - 1 } else { 0 };
        others.sample(&mut rand::rng(), count)
    }

    /// Whether an answer from there counts. A later one in a race does not, since a symmetric NAT shows it another port.
    pub(super) fn on_answer(&mut self, from: SocketAddr) -> bool {
        if self.has(&from) && self.chosen != Some(from) {
            if self.standing != Standing::InDoubt {
                return false;
            }
            self.chosen = Some(from);
        }
        self.standing = Standing::Answered;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_address_to_answer_is_kept_until_it_falls_silent() {
        let (mut places, now) = (Places::default(), Instant::now());
        let found = [3, 1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 1)));
        places.set(found.into());
        assert_eq!((places.answering(), places.on_asked(now).len()), (None, 2));
        assert!(places.on_answer(found[2]) && !places.on_answer(found[1]));
        places.set(found.into_iter().rev().collect());
        assert_eq!((places.on_asked(now), places.answering()), (vec![], Some(found[2])));
        assert!(!places.on_answer(found[1]));
        assert_eq!(places.on_asked(now + HEAD_START).len(), 2);
        assert!(places.on_answer(found[1]) && places.answering() == Some(found[1]));
    }
}
