//! A game's ticket admits to its own channels' releases, by the ledger, and convicts whatever the ledger says.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{CloseReason, Message};
use patchswarm_trust::{ChannelState, GameGrant, GameId, Ledger, Proof, ReleaseEntry, Ticket};

use crate::ledgers::{CHANNEL, OTHER, first, next, with_ledger};
use crate::rig::{
    ADMISSION, BLOCK_LEN, Flaw, GENERATION_LEN, Launch, Name, ORIGIN, PUBLISHER, Rig, id, identity,
};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const BETA: &str = "beta.channel";
const ROLES: [Role; 3] = [Role::Origin, Role::Seeder, Role::Player];

fn grant(rig: &Rig, channels: &[&str]) -> GameGrant {
    GameGrant {
        game: rig.launch.manifest.game().unwrap().id(),
        is_seeder: false,
        channels: channels.iter().map(|it| GameGrant::channel_hash(it)).collect(),
        account: vec![7; GameGrant::ACCOUNT_LEN_MAX],
        expires_ms: None,
    }
}

fn ticket(name: Name, grant: GameGrant) -> Ticket {
    Ticket::for_game(grant, &id(name), &identity(ADMISSION))
}

fn show(rig: &mut Rig, name: Name, grant: GameGrant) {
    rig.say(name, Message::Hello(rig.hello(Some(ticket(name, grant)), false)));
}

/// Whether the node keeps the link.
fn call(rig: &mut Rig, name: Name, grant: GameGrant) -> bool {
    rig.connect(name, false);
    show(rig, name, grant);
    rig.link_to(name).is_some()
}

fn goodbyes(rig: &mut Rig, name: Name) -> Vec<CloseReason> {
    rig.take(name, |it| if let Message::Goodbye(why) = it { Some(*why) } else { None })
}

fn is_served(rig: &mut Rig, name: Name) -> bool {
    rig.download(name, 0).is_some_and(|blocks| !blocks.is_empty())
}

/// The launch's patch has come out at `added_ms`, and is on the beta alone.
fn private_beta(rig: &Rig, ledger: &Ledger, added_ms: u64) -> Ledger {
    let patch = rig.launch.manifest.id();
    let entry = ReleaseEntry::new(String::new(), 1, id(PUBLISHER), added_ms);
    next(ledger, 2, |draft| {
        draft.set_release(patch, entry);
        draft.set_channel(CHANNEL, ChannelState { live: Some(OTHER), ..Default::default() });
        let (live, promoted_ms) = (Some(patch), added_ms);
        draft.set_channel(BETA, ChannelState { live, promoted_ms, ..Default::default() });
    })
}

fn hold(rig: &mut Rig, ledger: &Ledger) {
    rig.settings.manifest = rig.settings.manifest.with_ledger(ledger).0.into();
    rig.restart();
}

#[test]
fn every_role_keeps_a_private_beta_and_another_game_shut() {
    for role in ROLES {
        let mut rig = Rig::new(&Launch::of_generations(1), role);
        let ledger = private_beta(&rig, &first(&rig, None), 1);
        hold(&mut rig, &ledger);
        let [live, both, all] = [&[CHANNEL][..], &[CHANNEL, BETA], &[]].map(|it| grant(&rig, it));
        let foreign = GameGrant { game: GameId([3; 32]), ..all.clone() };
        for refused in [live, foreign] {
            assert!(!call(&mut rig, TAKER, refused));
            assert_eq!(goodbyes(&mut rig, TAKER), [CloseReason::NoTicket]);
        }
        // It is not banned, so a better ticket counts at once.
        assert!(call(&mut rig, TAKER, both) && call(&mut rig, HONEST, all));
    }
}

#[test]
fn an_open_patch_takes_a_ticket_for_any_channel() {
    let mut rig = Rig::new(&Launch::new(GENERATION_LEN, BLOCK_LEN, true), Role::Seeder);
    with_ledger(&mut rig, None);
    let beta = grant(&rig, &[BETA]);
    assert!(call(&mut rig, TAKER, beta));
}

#[test]
fn an_expired_ticket_admits_only_to_what_had_come_out_by_then() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let ledger = private_beta(&rig, &first(&rig, None), 1_000);
    hold(&mut rig, &ledger);
    assert!(rig.now.wall_ms > 1_001);
    for (expires_ms, admits) in [(1_000, false), (1_001, true)] {
        let expired = GameGrant { expires_ms: Some(expires_ms), ..grant(&rig, &[BETA]) };
        assert_eq!(call(&mut rig, TAKER, expired), admits);
    }
}

#[test]
fn a_seeder_that_is_behind_takes_the_callers_ledger_and_serves_it_only_then() {
    for has_a_ledger in [false, true] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
        let old = if has_a_ledger { with_ledger(&mut rig, None) } else { first(&rig, None) };
        let (new, beta) = (private_beta(&rig, &old, 1), grant(&rig, &[BETA]));
        assert!(!call(&mut rig, TAKER, beta.clone()));
        goodbyes(&mut rig, TAKER);

        rig.connect(TAKER, false);
        rig.say(TAKER, Message::LedgerHead(new.head().into()));
        show(&mut rig, TAKER, beta.clone());
        assert!(rig.link_to(TAKER).is_some() && !is_served(&mut rig, TAKER));
        rig.send_parts(TAKER, &new);
        assert_eq!(goodbyes(&mut rig, TAKER), [CloseReason::Rewiring]);
        assert!(call(&mut rig, TAKER, beta) && is_served(&mut rig, TAKER));
    }
}

#[test]
fn a_ledger_that_is_only_announced_opens_nothing_and_holds_no_place() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let old = with_ledger(&mut rig, None);
    let (claimed, beta) = (private_beta(&rig, &old, 1), grant(&rig, &[BETA]));
    rig.connect(ATTACKER, false);
    rig.say(ATTACKER, Message::LedgerHead(claimed.head().into()));
    for _ in 0..2 {
        show(&mut rig, ATTACKER, beta.clone());
        assert!(!is_served(&mut rig, ATTACKER));
    }
    rig.wait(std::time::Duration::from_secs(10));
    assert_eq!(rig.link_to(ATTACKER), None);
}

#[test]
fn a_polluter_with_the_longest_ticket_is_accused_after_its_victims_restart() {
    let mut rig = keyed_player(1);
    let ledger = first(&rig, None);
    rig.bring(ORIGIN, &ledger);
    let longest = grant(&rig, &[CHANNEL; GameGrant::CHANNELS_MAX]);
    assert!(call(&mut rig, ATTACKER, longest));
    rig.say(ATTACKER, Message::HaveAll);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    rig.restart();
    rig.link(ORIGIN);
    rig.key_round(ORIGIN);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn a_proof_expels_though_its_ticket_no_longer_admits_and_its_issuer_is_revoked() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let ledger = private_beta(&rig, &first(&rig, None), 1_000);
    hold(&mut rig, &ledger);
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    let ticket = ticket(ATTACKER, GameGrant { expires_ms: Some(1), ..grant(&rig, &[CHANNEL]) });
    assert!(ticket.admits(&rig.settings.manifest, &id(ATTACKER)).is_err());
    let proof = Proof { ticket, ..rig.launch.proof(ATTACKER, &block, 0).unwrap() };
    rig.link(HONEST);
    rig.say(HONEST, Message::Proof(Box::new(proof.clone())));
    assert!(rig.has_expelled(ATTACKER));

    let revoked = next(&ledger, 3, |draft| draft.revoke(id(ADMISSION)));
    let manifest = rig.settings.manifest.with_ledger(&revoked).0;
    assert!(!manifest.stands());
    assert!(Proof::from_bytes(&proof.to_bytes()).unwrap().verify(&manifest).is_ok());
}
