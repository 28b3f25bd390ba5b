//! An origin's node stamps by what its keeper holds, and hands up whatever it hears.

use patchswarm_protocol::Role;
use patchswarm_protocol::statements::{Answer, Heard, Order, Place};
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{ChannelState, Ledger, Memory};

use crate::HONEST;
use crate::channels::serving;
use crate::ledgers::{CHANNEL, HOUR_MS, OTHER, following, next, promoted};
use crate::publishers_word::{A_ROUND, BOTH};
use crate::rig::{INTERVAL, ORIGIN, PUBLISHER, Rig, id, identity};

/// The bit of the node.
const OWN: u16 = 0b10;

impl Rig {
    fn keeper_holds(&mut self, ledger: &Ledger, is_sure: bool) {
        self.hear(Heard::Keeper { memory: Memory::of(ledger), is_sure });
    }

    fn offers(&mut self) -> Vec<(Ledger, bool)> {
        let offers = self.orders.extract_if(.., |it| matches!(it, Order::Offer { .. }));
        let pair = |order| match order {
            Order::Offer { ledger, is_trusted } => (ledger, is_trusted),
            _ => unreachable!(),
        };
        offers.map(pair).collect()
    }
}

/// An origin that has caught up, and is linked to the other.
fn kept(is_sure: bool) -> (Rig, Ledger) {
    let (mut rig, first) = following(Role::Origin, HOUR_MS);
    rig.keeper_holds(&first, is_sure);
    rig.link(ORIGIN);
    rig.drive(INTERVAL, |_| Answer::Absent);
    (rig, first)
}

#[test]
fn an_origin_confirms_only_while_its_keeper_is_sure() {
    let (mut rig, first) = kept(false);
    assert_eq!(rig.speaks_for(), Some(0));
    rig.keeper_holds(&first, true);
    let word = rig.word().unwrap();
    assert_eq!((word.speaks_for, word.ledger), (BOTH, Some(first.mark())));
}

#[test]
fn a_node_with_a_keeper_neither_reads_the_channel_nor_writes_its_memory() {
    let (mut rig, first) = kept(true);
    rig.orders.clear();
    rig.keeper_holds(&next(&first, 2, |_| {}), true);
    rig.wait(A_ROUND);
    let is_the_keepers_job =
        |it: &Order| matches!(it, Order::Fetch(Place::Channel { .. }) | Order::Keep(_));
    assert!(!rig.orders.iter().any(is_the_keepers_job));
}

#[test]
fn a_later_ledger_is_offered_and_nothing_is_confirmed_until_the_keeper_has_it() {
    for (name, is_trusted) in [(HONEST, false), (ORIGIN, true)] {
        let (mut rig, first) = kept(true);
        let later = next(&first, 2, |_| {});
        rig.link(HONEST);
        rig.bring(name, &later);
        assert_eq!(rig.offers(), [(later.clone(), is_trusted)]);
        assert_eq!((rig.speaks_for(), rig.held()), (Some(0), Some(first)));
        rig.keeper_holds(&later, true);
        let word = rig.word().unwrap();
        assert_eq!((word.speaks_for, word.ledger), (BOTH, Some(later.mark())));
    }
}

#[test]
fn what_an_unsure_keeper_has_passed_over_is_offered_again_once_it_is_sure() {
    let (mut rig, first) = kept(false);
    let later = next(&first, 2, |_| {});
    rig.bring(ORIGIN, &later);
    rig.offers();
    rig.keeper_holds(&first, true);
    assert_eq!((rig.offers(), rig.speaks_for()), (vec![(later, true)], Some(0)));
}

#[test]
fn a_withdrawal_in_a_ledger_stops_the_node_though_its_keeper_is_unsure() {
    let (mut rig, first) = kept(false);
    let (patch, withdrawal) = (rig.launch.manifest.id(), rig.withdrawal());
    rig.bring(ORIGIN, &next(&first, 2, |it| it.withdraw(patch, withdrawal)));
    rig.keeper_holds(&first, true);
    assert!(rig.node.is_withdrawn() && rig.speaks_for().is_none());
    assert!(rig.orders.iter().any(|it| matches!(it, Order::Keep(it) if it.withdrawal().is_some())));
}

#[test]
fn an_origin_does_not_speak_for_one_whose_ledger_it_lacks() {
    let (mut rig, first) = kept(true);
    rig.keeper_holds(&next(&first, 2, |_| {}), true);
    for (its, speaks_for) in [(first.clone(), BOTH), (next(&first, 3, |_| {}), OWN)] {
        rig.bring(ORIGIN, &its);
        assert_eq!(rig.speaks_for(), Some(speaks_for));
    }
}

#[test]
fn an_origin_that_starts_confirms_nothing_before_it_has_the_others_ledger() {
    let (mut rig, first) = following(Role::Origin, HOUR_MS);
    let later = next(&first, 2, |_| {});
    rig.connect(ORIGIN, false);
    rig.say(ORIGIN, Message::LedgerHead(later.head().into()));
    rig.greet(ORIGIN);
    rig.drive(INTERVAL * 2, serving(&first));
    rig.drive(INTERVAL * 2, |_| Answer::Absent);
    assert_eq!(rig.speaks_for(), Some(0));
    rig.send_parts(ORIGIN, &later);
    rig.wait(INTERVAL);
    assert_eq!(rig.word().map(|it| (it.speaks_for, it.ledger)), Some((BOTH, Some(later.mark()))));
}

#[test]
fn an_origin_confirms_only_while_an_unexpired_channel_serves_its_release() {
    let (mut rig, first) = following(Role::Origin, 0);
    let replaced = promoted(&rig, &first, 2);
    let alone = ChannelState { live: Some(OTHER), ..ChannelState::default() };
    let dropped = next(&replaced, 3, |it| it.set_channel(CHANNEL, alone));
    for (on_the_site, confirms, is_replaced) in
        [(first, false, false), (replaced, true, true), (dropped, false, true)]
    {
        rig.drive(A_ROUND * 2, serving(&on_the_site));
        let word = rig.word().unwrap();
        assert_eq!((word.speaks_for != 0, word.is_replaced), (confirms, is_replaced));
    }
}

#[test]
fn an_origin_confirms_no_release_that_names_a_revoked_key() {
    let (mut rig, first) = kept(true);
    rig.keeper_holds(&next(&first, 2, |it| it.revoke(id(ORIGIN))), true);
    assert_eq!(rig.speaks_for(), Some(0));
}

/// A second call of that player's would be closed unread, since it has a link.
#[test]
fn a_player_that_has_long_been_linked_hears_once_of_a_promotion_or_a_renewal() {
    for is_renewal in [false, true] {
        let (mut rig, first) = kept(true);
        let later = match is_renewal {
            true => first.renewed(&identity(PUBLISHER), rig.now.wall_ms + HOUR_MS).unwrap(),
            false => promoted(&rig, &first, 2),
        };
        rig.link(HONEST);
        rig.wait(INTERVAL * 4);
        (0..2).for_each(|_| rig.keeper_holds(&later, true));
        assert_eq!(rig.heads(HONEST), [first.head(), later.head()]);
    }
}
