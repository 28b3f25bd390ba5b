//! A key takes about 1.2 patches at the studio's cost, is only slowed beyond that, and alone can spend them.

use std::time::Duration;

use patchswarm_protocol::wire::{Filing, Finding, Message, SHARDS, Way};
use patchswarm_protocol::{Event, Fault, Input, Role};
use patchswarm_trust::{ChannelState, Giver, Ticket, Voucher};

use crate::ledgers::{CHANNEL, next, promoted, with_ledger};
use crate::paced::{BLOCK_COST, millis, seconds};
use crate::rig::{
    BLOCK_LEN, Flaw, GENERATION_LEN, Launch, Name, ORIGIN, OWN_PEER, Rig, id, identity,
};
use crate::{ATTACKER, HONEST, TAKER};

const GENERATIONS: usize = 10;
const ALLOWANCE: u32 = 384;
/// 16 MiB.
const TRUST: u32 = 64;
/// Blocks in ten seconds at 10 Mbit/s.
const SLOW: u32 = 47;

const SEEDER: Name = 50;
const OTHER_SEEDER: Name = 51;

/// A neighbour that asks without end.
struct Leech {
    name: Name,
    had: u32,
    owed: u32,
}

impl Leech {
    fn link(rig: &mut Rig, name: Name) -> Self {
        assert!(rig.link(name));
        Self { name, had: 0, owed: 0 }
    }

    fn call_again(&mut self, rig: &mut Rig, ticket: Ticket) {
        rig.hang_up(self.name);
        rig.sent.retain(|it| it.0 != self.name);
        rig.connect(self.name, false);
        rig.say(self.name, Message::Hello(rig.hello(Some(ticket), false)));
        self.owed = 0;
    }

    /// Returns the blocks that it gets in this time, at up to 400 a second.
    fn take(&mut self, rig: &mut Rig, span: Duration) -> u32 {
        let (before, end) = (self.had, rig.now.monotonic + span);
        while rig.now.monotonic < end {
            if self.owed < 16 {
                rig.ask(self.name, 8);
                self.owed += 8;
            }
            for _ in 0..rig.waiting_for(self.name).min(8) {
                let is_next = |it: &(_, _)| it.0 == self.name && matches!(it.1, Message::Block(_));
                rig.sent.remove(rig.sent.iter().position(is_next).unwrap());
                rig.give(Input::BlockLeft(rig.link_to(self.name).unwrap()));
                (self.had, self.owed) = (self.had + 1, self.owed - 1);
            }
            rig.wait(millis(20));
        }
        self.had - before
    }

    /// The blocks of ten seconds, once those that were mixed before have left.
    fn rate(&mut self, rig: &mut Rig) -> u32 {
        self.take(rig, seconds(1));
        self.take(rig, seconds(10))
    }
}

impl Rig {
    fn link_seeder(&mut self, name: Name) {
        self.connect(name, true);
        self.say(name, Message::Hello(self.hello(Some(self.launch.ticket(name)), true)));
    }

    fn voucher(&self, signer: Name, giver: Name, blocks: u32) -> Voucher {
        Voucher::sign(
            &self.launch.manifest,
            &identity(signer),
            Giver::new(&id(giver), true),
            blocks,
            0,
        )
    }

    fn filings_to(&mut self, name: Name) -> Vec<Filing> {
        self.take(name, |it| if let Message::Filing(it) = it { Some((**it).clone()) } else { None })
    }

    fn findings_to(&mut self, name: Name) -> Vec<Finding> {
        self.take(
            name,
            |it| if let Message::Finding(it) = it { Some((**it).clone()) } else { None },
        )
    }

    fn vouchers_to(&mut self, name: Name) -> Vec<u32> {
        self.take(name, |it| if let Message::Voucher(it) = it { Some(it.blocks) } else { None })
    }
}

fn seeder() -> Rig {
    let mut rig =
        Rig::with_block_cost(&Launch::of_generations(GENERATIONS), Role::Seeder, BLOCK_COST);
    rig.link_seeder(SEEDER);
    rig
}

fn filing(taker: Name, voucher: Voucher) -> Filing {
    let (ticket, sharers, wants_clearing, path) = Default::default();
    Filing { taker: id(taker), voucher, ticket, sharers, wants_clearing, path }
}

fn finding(taker: Name, mut evidence: Vec<Voucher>) -> Message {
    evidence.sort_by_key(|it| it.giver);
    Message::Finding(Box::new(Finding { taker: id(taker), evidence, path: Vec::new() }))
}

fn is_about(blocks: u32, expected: u32) -> bool {
    blocks.abs_diff(expected) <= 2 + expected / 10
}

#[test]
fn beyond_its_allowance_a_key_is_slowed_whatever_ticket_it_shows_and_no_other_is() {
    let mut rig = seeder();
    let mut leech = Leech::link(&mut rig, TAKER);
    assert!(is_about(leech.take(&mut rig, seconds(2)), ALLOWANCE));
    assert!(is_about(leech.rate(&mut rig), SLOW));

    let renewed = rig.launch.player_ticket(TAKER);
    assert_ne!(renewed, rig.launch.ticket(TAKER));
    leech.call_again(&mut rig, renewed);
    assert!(is_about(leech.rate(&mut rig), SLOW));
    assert!(is_about(Leech::link(&mut rig, HONEST).take(&mut rig, seconds(2)), ALLOWANCE));
}

#[test]
fn allowances_begin_anew_when_a_channel_goes_back_to_the_release_and_at_no_other_change() {
    let mut rig =
        Rig::with_block_cost(&Launch::of_generations(GENERATIONS), Role::Seeder, BLOCK_COST);
    let first = with_ledger(&mut rig, None);
    rig.link_seeder(SEEDER);
    let mut leech = Leech::link(&mut rig, TAKER);
    assert!(is_about(leech.take(&mut rig, seconds(2)), ALLOWANCE));

    let same = next(&first, 2, |_| {});
    let replaced = promoted(&rig, &same, 3);
    for ledger in [&same, &replaced] {
        rig.bring(SEEDER, ledger);
        assert!(is_about(leech.rate(&mut rig), SLOW));
    }

    // A new run of the player, which counts from the voucher that it is handed.
    rig.hang_up(TAKER);
    rig.blocks_left.clear();
    let state = ChannelState { live: Some(rig.launch.manifest.id()), ..Default::default() };
    rig.bring(SEEDER, &next(&replaced, 4, |it| it.set_channel(CHANNEL, state)));
    let ticket = rig.launch.ticket(TAKER);
    leech.call_again(&mut rig, ticket);
    assert!(is_about(leech.take(&mut rig, seconds(2)), ALLOWANCE));
    assert!(is_about(leech.rate(&mut rig), SLOW));
}

#[test]
fn a_key_that_does_not_vouch_gets_next_to_nothing_until_it_does() {
    let mut rig = seeder();
    rig.admits = |_| 0;
    let mut leech = Leech::link(&mut rig, TAKER);
    assert!((TRUST..TRUST + 5).contains(&leech.take(&mut rig, seconds(20))));
    rig.say(TAKER, Message::Voucher(rig.voucher(TAKER, OWN_PEER, leech.had)));
    rig.admits = |had| had;
    assert!(leech.take(&mut rig, seconds(2)) > 4 * TRUST);
}

#[test]
fn a_player_that_keeps_stopping_with_blocks_on_their_way_is_not_slowed() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(200), Role::Seeder, BLOCK_COST);
    // It loses a sixth of all that is sent to it.
    rig.admits = |sent| sent - sent / 6;
    let mut player = Leech::link(&mut rig, TAKER);
    for _ in 0..12 {
        assert!(player.take(&mut rig, seconds(2)) > 300, "after {} blocks", player.had);
        let ticket = rig.launch.ticket(TAKER);
        player.call_again(&mut rig, ticket);
    }
}

#[test]
fn a_key_that_keeps_calling_anew_gains_no_share_of_a_large_patch_by_it() {
    const GENERATIONS: u32 = 400;
    let launch = Launch::of_generations(GENERATIONS as usize);
    let mut rig = Rig::with_block_cost(&launch, Role::Seeder, BLOCK_COST);
    rig.admits = |sent| sent - sent / 6;
    let mut leech = Leech::link(&mut rig, TAKER);
    while leech.take(&mut rig, seconds(2)) > 300 {
        let ticket = rig.launch.ticket(TAKER);
        leech.call_again(&mut rig, ticket);
    }
    assert!(leech.had <= GENERATIONS * 32 * 6 / 5 + 8 * TRUST + 300, "{} blocks", leech.had);
}

#[test]
fn an_overdrawn_key_is_told_once_and_only_a_source_is_believed() {
    let mut rig = seeder();
    let mut leech = Leech::link(&mut rig, TAKER);
    let told = |rig: &mut Rig| rig.take(TAKER, |it| (*it == Message::Slowed).then_some(())).len();
    leech.take(&mut rig, millis(500));
    assert_eq!(told(&mut rig), 0);
    leech.take(&mut rig, seconds(5));
    assert_eq!(told(&mut rig), 1);

    let mut rig = Rig::new(&Launch::of_generations(GENERATIONS), Role::Player);
    let reports = |rig: &Rig| rig.events.iter().filter(|it| matches!(it, Event::Slowed)).count();
    rig.link(ATTACKER);
    rig.say(ATTACKER, Message::Slowed);
    assert_eq!(reports(&rig), 0);
    rig.link_seeder(SEEDER);
    (0..2).for_each(|_| rig.say(SEEDER, Message::Slowed));
    assert_eq!(reports(&rig), 1);
}

#[test]
fn a_bookkeeper_adds_up_all_givers_and_they_share_the_slow_rate() {
    let mut rig = seeder();
    let file = |rig: &mut Rig, giver, blocks| {
        let filing = Filing { path: vec![7], ..filing(TAKER, rig.voucher(TAKER, giver, blocks)) };
        rig.say(SEEDER, Message::Filing(Box::new(filing)));
        rig.findings_to(SEEDER)
    };
    // A later voucher replaces an earlier one, however often either is filed.
    for blocks in [100, 200, 200, 100] {
        assert_eq!(file(&mut rig, SEEDER, blocks), []);
    }
    assert_eq!(file(&mut rig, OTHER_SEEDER, 100), []);
    let mut leech = Leech::link(&mut rig, TAKER);
    assert!((84..140).contains(&leech.take(&mut rig, seconds(2))));
    assert!(is_about(leech.rate(&mut rig), SLOW / 3));
    let [finding] = &file(&mut rig, SEEDER, 210)[..] else { panic!("no finding") };
    assert_eq!((finding.evidence.len(), &finding.path[..]), (3, &[7][..]));
}

#[test]
fn no_seeder_can_spend_a_players_allowance() {
    let mut rig = seeder();
    let mut honest = Leech::link(&mut rig, HONEST);
    honest.take(&mut rig, millis(300));
    let true_one = rig.voucher(HONEST, SEEDER, ALLOWANCE * 2 / 3);
    let (raised, anothers) =
        (Voucher { blocks: 1000, ..true_one }, rig.voucher(ATTACKER, SEEDER, 1000));
    for false_one in [raised, anothers] {
        rig.say(SEEDER, Message::Filing(Box::new(filing(HONEST, false_one))));
    }
    for evidence in [vec![raised], vec![anothers], vec![true_one], vec![true_one; 2]] {
        rig.say(SEEDER, finding(HONEST, evidence));
    }
    honest.take(&mut rig, seconds(2));
    assert!(is_about(honest.had, ALLOWANCE), "{}", honest.had);
}

#[test]
fn a_giver_files_with_the_lowest_lot_and_keeps_the_books_itself_once_that_has_gone() {
    let mut rig = seeder();
    rig.link_seeder(OTHER_SEEDER);
    for (name, hops) in [(SEEDER, 3), (OTHER_SEEDER, 2)] {
        rig.say(name, Message::Bookkeepers(vec![Way { lot: 0, hops }; SHARDS]));
    }
    let mut leech = Leech::link(&mut rig, TAKER);
    leech.take(&mut rig, millis(300));
    assert!(rig.filings_to(SEEDER).is_empty() && !rig.filings_to(OTHER_SEEDER).is_empty());

    // The other's way led through the seeder that has gone, and grows until it counts no more.
    rig.hang_up(OTHER_SEEDER);
    rig.say(SEEDER, Message::Bookkeepers(vec![Way { lot: 0, hops: 24 }; SHARDS]));
    rig.say(
        SEEDER,
        Message::Filing(Box::new(filing(TAKER, rig.voucher(TAKER, SEEDER, ALLOWANCE)))),
    );
    assert_eq!((rig.filings_to(SEEDER).len(), rig.findings_to(SEEDER).len()), (0, 1));
}

#[test]
fn an_outsider_is_cleared_until_it_has_called_more_seeders_than_any_player_does() {
    let mut rig = seeder();
    rig.say(SEEDER, Message::Bookkeepers(vec![Way { lot: u32::MAX, hops: 1 }; SHARDS]));
    rig.wait(seconds(4));
    for giver in 1000..1200 {
        let filing = Filing { wants_clearing: true, ..filing(TAKER, rig.voucher(TAKER, giver, 1)) };
        rig.say(SEEDER, Message::Filing(Box::new(filing)));
    }
    assert_eq!(rig.findings_to(SEEDER).len(), 127);
}

#[test]
fn a_player_vouches_only_for_what_it_has_had_and_goes_on_from_its_own_last_voucher() {
    let mut rig = Rig::new(&Launch::of_generations(GENERATIONS), Role::Player);
    rig.link_seeder(SEEDER);
    rig.say(SEEDER, Message::HaveAll);
    // It has lost its disk since it signed this.
    let last = rig.voucher(OWN_PEER, SEEDER, 500);
    rig.say(SEEDER, Message::GetVoucher { period: 0, last: Some(last) });
    assert!(rig.vouchers_to(SEEDER).is_empty());
    assert_eq!(rig.upload(SEEDER, 3, Flaw::None), 3);
    (0..2).for_each(|_| rig.say(SEEDER, Message::GetVoucher { period: 0, last: Some(last) }));
    assert_eq!(rig.vouchers_to(SEEDER), [501, 503]);

    for (name, last) in [(60, last), (61, Voucher { blocks: 900, ..rig.voucher(OWN_PEER, 61, 1) })]
    {
        rig.link_seeder(name);
        rig.say(name, Message::GetVoucher { period: 0, last: Some(last) });
        assert_eq!(rig.fault_of(name), Some(Fault::Forgery));
    }
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 2, Flaw::None), 2);
    rig.say(ATTACKER, Message::GetVoucher { period: 0, last: None });
    assert!(
        rig.vouchers_to(ATTACKER).is_empty(),
        "a player's direct blocks cost the studio nothing"
    );
}

#[test]
fn what_a_player_sends_through_a_relay_counts_and_what_it_sends_directly_does_not() {
    let launch = Launch::of_generations(GENERATIONS);
    let mut rig = Rig::with_block_cost(&launch, Role::Player, BLOCK_COST);
    rig.link_holder(ORIGIN);
    rig.upload_all(ORIGIN, Flaw::None);
    rig.wait(seconds(3));
    let (mut direct, mut relayed) = (Leech::link(&mut rig, HONEST), Leech::link(&mut rig, TAKER));
    rig.give(Input::Relayed(rig.link_to(TAKER).unwrap(), true));
    assert!(direct.take(&mut rig, seconds(3)) > 2 * ALLOWANCE && rig.filings_to(ORIGIN).is_empty());

    relayed.take(&mut rig, millis(300));
    let filed = rig.filings_to(ORIGIN).pop().unwrap();
    rig.say(ORIGIN, finding(TAKER, vec![filed.voucher, rig.voucher(TAKER, SEEDER, ALLOWANCE)]));
    assert!(is_about(relayed.rate(&mut rig), SLOW / 2));

    // A source takes that from a player only with the taker's ticket.
    let mut rig = Rig::with_block_cost(&launch, Role::Origin, BLOCK_COST);
    rig.link_seeder(SEEDER);
    rig.say(SEEDER, Message::Bookkeepers(vec![Way { lot: 0, hops: 1 }; SHARDS]));
    rig.link(OWN_PEER);
    rig.say(OWN_PEER, Message::Filing(Box::new(filed.clone())));
    rig.say(OWN_PEER, Message::Filing(Box::new(Filing { ticket: None, ..filed })));
    assert_eq!((rig.filings_to(SEEDER).len(), rig.fault_of(OWN_PEER)), (1, Some(Fault::Forgery)));
}

#[test]
fn on_an_open_patch_each_source_counts_by_itself_and_asks_for_no_voucher() {
    let launch = Launch::new(GENERATIONS * GENERATION_LEN, BLOCK_LEN, true);
    let mut rig = Rig::with_block_cost(&launch, Role::Seeder, BLOCK_COST);
    rig.link_seeder(TAKER);
    rig.admits = |_| panic!("it was asked");
    let mut leech = Leech { name: TAKER, had: 0, owed: 0 };
    assert!(is_about(leech.take(&mut rig, seconds(2)), ALLOWANCE));
    assert!(is_about(leech.rate(&mut rig), SLOW));
}
