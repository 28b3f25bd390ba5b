//! When a question dials which address, and when it gives a peer up.
//!
//! Nobody counts as out of reach until each of its addresses has been dialled, and that dial has had
//! its time. So the number of addresses and their order decide only how long the question takes.

use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_trust::{Origin, PeerId};

use super::{Order, Shared};
use crate::wire::{Address, Contact};
use crate::{Output, Time};

/// So that a peer that refuses us at once, or a name that is not found, is not tried in a loop.
const RETRY_PAUSE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Calls {
    callees: Vec<Callee>,
    last_dial: Option<Time>,
}

/// Somebody whose say is wanted.
#[derive(Clone, PartialEq)]
pub(super) enum Target {
    Named(Origin),
    Known(Contact),
}

struct Callee {
    target: Target,
    addresses: Vec<Address>,
    is_looking_up: bool,
    dials: usize,
    /// Dials that have not ended.
    pending: usize,
    tried_at: Option<Time>,
    /// Since when it has had a dial to each address, or has had no address.
    covered_at: Option<Time>,
}

impl Target {
    pub(super) fn peer(&self) -> PeerId {
        match self {
            Self::Named(origin) => origin.key,
            Self::Known(contact) => contact.peer,
        }
    }
}

impl Calls {
    /// Goes on calling the `wanted`, each with the time that it has to answer. Dials are a `gap`
    /// apart. Says whether all have had their time.
    pub(super) fn step(
        &mut self,
        cx: &mut Shared,
        wanted: &[(Target, Duration)],
        gap: Duration,
        is_linked: impl Fn(&PeerId) -> bool,
    ) -> bool {
        for (target, _) in wanted {
            if self.callees.iter().all(|it| it.target != *target) {
                self.callees.push(Callee::new(target.clone()));
            }
        }
        let now = cx.now;
        let has_time = |it: &&mut Callee| {
            let time = wanted.iter().find(|(target, _)| *target == it.target);
            time.is_some_and(|&(_, time)| it.covered_at.is_none_or(|at| now - at < time))
        };
        let mut open: Vec<_> = self.callees.iter_mut().filter(has_time).collect();
        let is_over = open.is_empty();
        open.retain_mut(|callee| {
            let is_linked = is_linked(&callee.target.peer());
            callee.covered_at = callee.covered_at.or(is_linked.then_some(now));
            !is_linked && callee.is_due(cx)
        });
        // First dials go before repeated ones, and otherwise they go in the order of asking.
        if self.last_dial.is_none_or(|at| now - at >= gap)
            && let Some(callee) = open.into_iter().min_by_key(|it| it.dials / it.addresses.len())
        {
            self.last_dial = Some(now);
            callee.dial(cx);
        }
        is_over
    }

    pub(super) fn found(&mut self, cx: &Shared, origin: &Origin, found: &[SocketAddr]) {
        let target = Target::Named(origin.clone());
        for callee in self.callees.iter_mut().filter(|it| it.target == target && it.is_looking_up) {
            let direct = |&address| Address { direct: Some(address), home: None };
            (callee.addresses, callee.is_looking_up) = (found.iter().map(direct).collect(), false);
            callee.tried_at = found.is_empty().then_some(cx.now);
            callee.covered_at = callee.covered_at.or(Some(cx.now)).filter(|_| found.is_empty());
        }
    }

    /// Whether the peer's name has been found to have several addresses, or is still being looked up.
    pub(super) fn may_have_several(&self, peer: &PeerId) -> bool {
        let mut callees = self.callees.iter().filter(|it| it.target.peer() == *peer);
        callees
            .find(|it| !it.is_looking_up || it.tried_at.is_some())
            .is_none_or(|it| it.addresses.len() > 1)
    }

    /// Whether each of the peer's addresses has had a dial, which has ended, or it has no address.
    pub(super) fn has_tried(&self, peer: &PeerId) -> bool {
        let mut callees = self.callees.iter().filter(|it| it.target.peer() == *peer);
        callees.any(|it| it.covered_at.is_some() && it.pending == 0)
    }

    /// A dial has linked or failed.
    pub(super) fn ended(&mut self, peer: &PeerId) {
        let mut callees = self.callees.iter_mut();
        if let Some(callee) = callees.find(|it| it.target.peer() == *peer && it.pending > 0) {
            callee.pending -= 1;
        }
    }
}

impl Callee {
    fn new(target: Target) -> Self {
        let addresses = match &target {
            Target::Named(_) => Vec::new(),
            Target::Known(contact) => vec![contact.address],
        };
        let (tried_at, covered_at) = (None, None);
        Self { target, addresses, is_looking_up: false, dials: 0, pending: 0, tried_at, covered_at }
    }

    /// Its addresses are dialled in rounds, and a round begins once the last has failed. Until it has
    /// any, this looks them up.
    fn is_due(&mut self, cx: &mut Shared) -> bool {
        let has_rested = self.tried_at.is_none_or(|at| cx.now - at >= RETRY_PAUSE);
        let Some(place) = self.dials.checked_rem(self.addresses.len()) else {
            if let Target::Named(origin) = &self.target
                && has_rested
                && !std::mem::replace(&mut self.is_looking_up, true)
            {
                cx.order(Order::LookUp(origin.clone()));
            }
            return false;
        };
        place > 0 || (self.pending == 0 && has_rested)
    }

    fn dial(&mut self, cx: &mut Shared) {
        let address = self.addresses[self.dials % self.addresses.len()];
        cx.outputs.push_back(Output::Dial(self.target.peer(), address));
        (self.dials, self.pending, self.tried_at) =
            (self.dials + 1, self.pending + 1, Some(cx.now));
        if self.dials == self.addresses.len() {
            self.covered_at = Some(cx.now);
        }
    }
}
