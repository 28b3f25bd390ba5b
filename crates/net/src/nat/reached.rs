//! What a server's callers show of how it is reached.

use std::{
    collections::VecDeque,
    net::IpAddr,
    time::{Duration, Instant},
};

use crate::path::{Path, Source, subscriber};

/// The callers that are remembered, and the addresses that have been named as balancers'.
const KEPT: usize = 16;
/// Fewer callers than this may all be in one office.
const WITNESSES_MIN: usize = 3;
/// A public player asks where it is this often, and any other far more often.
const QUIET: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Reached {
    /// When a request last came by UDP, and the links that have come by TCP since that or a link by UDP.
    asked_at: Option<Instant>,
    tunnels: usize,
    callers: VecDeque<IpAddr>,
    balancers: VecDeque<IpAddr>,
}

fn note(kept: &mut VecDeque<IpAddr>, address: IpAddr) {
    kept.truncate(KEPT - 1);
    kept.push_front(address);
}

impl Reached {
    pub(super) fn on_request_by_udp(&mut self, now: Instant) {
        (self.asked_at, self.tunnels) = (Some(now), 0);
    }

    /// A peer says that this address, from which it seems to call, is not its own.
    pub(super) fn on_hidden(&mut self, address: IpAddr) {
        self.balancers.retain(|&it| it != subscriber(address));
        note(&mut self.balancers, subscriber(address));
    }

    pub(super) fn on_link(&mut self, path: &Path) {
        match path {
            Path::Visitor { .. } => self.tunnels += 1,
            Path::Udp { .. } => self.tunnels = 0,
            _ => {}
        }
        if let Source::Address(address) = path.source() {
            note(&mut self.callers, address);
        }
    }

    /// Whether the latest caller came by TCP, and nothing shows that UDP could have.
    pub(super) fn is_deaf(&self, now: Instant) -> bool {
        self.tunnels > 0 && self.asked_at.is_none_or(|at| now - at > QUIET)
    }

    pub(crate) fn lacks_udp(&self) -> bool {
        self.tunnels >= WITNESSES_MIN
    }

    /// Anybody can name its own address, so most callers must come from those that are named.
    pub(crate) fn hides_callers(&self) -> bool {
        let hidden = self.callers.iter().filter(|it| self.balancers.contains(it)).count();
        hidden >= WITNESSES_MIN && 2 * hidden > self.callers.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_odd_callers_among_many_raise_no_warning() {
        let (mut reached, now) = (Reached::default(), Instant::now());
        let from = |host| IpAddr::from([192, 0, 2, host]);
        reached.on_hidden(from(0));
        let warnings = |it: &Reached| (it.lacks_udp(), it.hides_callers(), it.is_deaf(now));
        for number in 0..3 {
            assert_eq!(warnings(&reached), (false, false, number > 0));
            reached.on_link(&Path::Visitor { number, from: from(0) });
        }
        assert_eq!(warnings(&reached), (true, true, true));
        reached.on_request_by_udp(now);
        (1..=3).for_each(|host| reached.on_link(&Path::udp((from(host), 1).into())));
        reached.on_link(&Path::Visitor { number: 3, from: from(4) });
        assert_eq!(warnings(&reached), (false, false, false));
    }
}
