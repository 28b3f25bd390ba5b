//! Finding out which proofs we lack, and asking neighbours for them.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::{CLAIMS_MAX, Ledger};
use crate::Role;
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::Suspensions;
use crate::justice::outbox::PROOF_BYTES;
use crate::rations::History;
use crate::wire::{LIST_MAX, Message};

/// Proofs asked of one neighbour at once: at first, and when it has been delivering them.
const WINDOW_FIRST: usize = 6;
const WINDOW_MAX: usize = 32;

/// Proofs asked of all neighbours together. Checking and keeping that many takes some 50 ms, and a
/// seal that arrives behind them waits as long.
const OWED_MAX: usize = 256;

/// The same at an origin, whose workers do the checking. Everyone waits for its notices, and with
/// the smaller window a launch's culprits would take it fifty round trips.
const ORIGIN_OWED_MAX: usize = 4096;

/// Names looked at in one round of asking. In a mass conviction an origin holds 250,000, most of
/// them already asked of someone else.
const LOOKS_MAX: usize = 8192;

/// Choosing whom to ask looks at every neighbour that claims a proof. In a mass conviction that
/// must not be done again for each proof that comes.
const REST_PER_CLAIMANT: Duration = Duration::from_micros(100);

/// Pages of neighbours' lists that are read at once, and how many times an interval.
const LISTINGS: (u32, u32) = (4, 4);

/// A glance at the end of a list takes in this many names, and twice as many more as we lack.
const GLANCE_MIN: u32 = 16;

impl Ledger {
    pub(super) fn ask(&mut self, cx: &mut Context, suspensions: &Suspensions, queue: Duration) {
        let claimants = self.links.values().filter(|gossip| !gossip.claims.is_empty()).count();
        self.rest_until = cx.now + REST_PER_CLAIMANT * claimants as u32;
        let owed_max = if cx.role == Role::Origin { ORIGIN_OWED_MAX } else { OWED_MAX };
        let share = (owed_max / claimants.max(1)).clamp(1, WINDOW_MAX);
        // While proofs are coming, one that is late is likelier to be in a queue of our own.
        let pause = cx.interval / if self.is_catching_up(cx) { 3 } else { 8 };
        let pause = (pause + queue * 2).min(cx.interval);
        let rest = if self.is_rushed(cx) {
            cx.interval * 2
        } else {
            (cx.interval / 4 + queue * 4).min(cx.interval)
        };
        let mut links: Vec<_> =
            self.links.iter_mut().filter(|(_, gossip)| !gossip.claims.is_empty()).collect();
        // Liars claim every culprit and deliver none.
        links.sort_by_key(|(_, gossip)| (gossip.owed.len(), gossip.delivered == 0));
        for (&link, gossip) in links {
            let room =
                (WINDOW_FIRST + gossip.delivered).min(share).saturating_sub(gossip.owed.len());
            let (mut wanted, mut at) = (Vec::new(), 0);
            let mut looks = LOOKS_MAX / claimants.max(1);
            while wanted.len() < room
                && let Some(&peer) = gossip.claims.get(at)
            {
                if looks == 0 {
                    // The next round goes on from here.
                    gossip.claims.rotate_left(at);
                    self.stirred = true;
                    break;
                }
                looks -= 1;
                if self.culprits.contains(&peer) {
                    gossip.claims.remove(at);
                    continue;
                }
                at += 1;
                // On a full downlink a proof is late for being on its way, and asking again is ruin.
                let is_history = suspensions.holds(&peer) || self.asked.contains_key(&peer);
                if is_history && !cx.downlink.has(cx.now, History::Proofs) {
                    continue;
                }
                let (first_at, asks) = self.asked.entry(peer).or_insert((cx.now, 0));
                // Whoever was asked may be holding it back, so after a short wait as many more
                // are. There is no hurry for a culprit that is already suspended, and its proof
                // would get in the way of those who turned with it.
                let wait = match suspensions.holds(&peer) {
                    true => cx.interval * *asks + rest,
                    false => pause * (*asks + 1).ilog2(),
                };
                let owes =
                    wanted.contains(&peer) || gossip.owed.iter().any(|&(owed, _)| owed == peer);
                if !owes && cx.now - *first_at >= wait {
                    cx.downlink.spend(History::Proofs, if is_history { PROOF_BYTES } else { 0 });
                    *asks += 1;
                    wanted.push(peer);
                }
            }
            if !wanted.is_empty() {
                gossip.owed.extend(wanted.iter().map(|&peer| (peer, cx.now)));
                cx.send(link, Message::AskProofs(wanted));
            }
        }
    }

    pub(super) fn is_catching_up(&self, cx: &Context) -> bool {
        !self.asked.is_empty() && self.delivered_at.is_some_and(|at| cx.now - at < cx.interval / 8)
    }

    /// Reads on in the lists of neighbours whose tallies show that they know something we do not.
    /// One with a shorter list is left to catch up first, unless its tally has stopped moving.
    pub(super) fn compare_lists(
        &mut self,
        cx: &mut Context,
        routes: &Routes,
        suspensions: &Suspensions,
    ) {
        for gossip in self.links.values_mut().filter(|gossip| gossip.tally == self.tally) {
            gossip.listed = gossip.tally.count;
        }
        self.glance_at_lists(cx);
        // While proofs are coming, only lists that must name someone whom we still deal with.
        let least =
            if self.is_catching_up(cx) { self.tally.count + suspensions.count() + 1 } else { 0 };
        let ahead = self.links.iter_mut().filter(|(_, gossip)| {
            gossip.tally.count >= least
                && (gossip.tally.count >= self.tally.count
                    || cx.now - gossip.tallied_at > cx.interval / 2)
                && gossip.listed < gossip.tally.count
                && gossip.claims.len() <= CLAIMS_MAX / 2
        });
        // The one read least goes first, so that a liar's endless list holds nobody up. Then
        // our parents, whose uplinks are the fastest.
        let mut ahead: Vec<_> = ahead.collect();
        let parents = if ahead.is_empty() { Vec::new() } else { routes.suppliers(cx, None) };
        ahead.sort_by_key(|(link, gossip)| (gossip.listed, !parents.contains(link)));
        for (&link, gossip) in ahead {
            if !cx.downlink.has(cx.now, History::Names)
                || !self.listings.take(cx.now, LISTINGS.0, cx.interval / LISTINGS.1)
            {
                return;
            }
            cx.send(link, Message::AskConvicted(gossip.listed));
            let names = (gossip.tally.count - gossip.listed).min(LIST_MAX as u32);
            cx.downlink.spend(History::Names, names as usize * size_of::<PeerId>());
            gossip.listed += names;
        }
    }

    /// A peer that was away for a moment lacks the newest few culprits. Reading every neighbour's
    /// list from its start would come to those last, long after the deadline.
    fn glance_at_lists(&mut self, cx: &mut Context) {
        for (&link, gossip) in self.links.iter_mut().filter(|(_, gossip)| !gossip.glanced) {
            let Some(lacked) = gossip.tally.count.checked_sub(self.tally.count) else { continue };
            let names = GLANCE_MIN.saturating_add(lacked.saturating_mul(2));
            let unread = gossip.tally.count.saturating_sub(gossip.listed);
            if names as usize <= LIST_MAX && unread as usize > LIST_MAX {
                if !self.glances.take(cx.now, LISTINGS.0, cx.interval / LISTINGS.1) {
                    return;
                }
                gossip.glanced = true;
                cx.send(link, Message::AskConvicted(gossip.tally.count - names));
            }
        }
    }
}
