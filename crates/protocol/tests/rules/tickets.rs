//! Keys cost nothing, so a key without a ticket gets nothing: no proof, no rank and no lasting place.

use patchswarm_protocol::wire::{Address, Contact, Hello, Message, Suspect};
use patchswarm_protocol::{Fault, Role};
use patchswarm_trust::{Proof, Ticket};

use crate::rig::{
    BLOCK_LEN, Flaw, GENERATION_LEN, INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, OWN_PEER, Rig, id,
    identity,
};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const THROWAWAY: Name = 50;

/// Far more than a player has links for.
const CROWD: std::ops::Range<Name> = 100..300;

fn open_launch() -> Launch {
    Launch::new(GENERATION_LEN, BLOCK_LEN, true)
}

#[test]
fn evidence_against_a_key_with_no_ticket_costs_its_bearer_the_link() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let block = rig.mix(THROWAWAY, 0, Flaw::Bit(0));
    let ticket = Ticket::issue(&rig.launch.manifest, &id(THROWAWAY), &identity(ATTACKER));
    let proof = Proof { ticket: ticket.clone(), ..rig.launch.proof(THROWAWAY, &block, 0).unwrap() };
    let suspect = Suspect { ticket, ..rig.launch.suspect(THROWAWAY, block, false) };
    let evidence = [Message::Proof(Box::new(proof)), Message::Suspect(Box::new(suspect))];
    for (bearer, message) in CROWD.zip(evidence) {
        rig.link(bearer);
        rig.say(bearer, message);
        assert_eq!(rig.fault_of(bearer), Some(Fault::Forgery));
    }
    assert!(!rig.has_expelled(THROWAWAY));
}

#[test]
fn a_suspect_has_its_ticket_after_the_signer_has_gone() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    rig.hang_up(ATTACKER);
    rig.key_round(ORIGIN);
    rig.say(ORIGIN, Message::GetSuspect(crate::rig::id(ATTACKER)));
    let suspects = rig.take(ORIGIN, |message| match message {
        Message::Suspect(suspect) => Some(suspect.clone()),
        _ => None,
    });

    let mut holder = Rig::new(&rig.launch, Role::Seeder);
    holder.referee.guilty = rig.referee.guilty.clone();
    holder.link(HONEST);
    holder.say(HONEST, Message::Suspect(suspects[0].clone()));
    assert!(holder.has_expelled(ATTACKER));
}

#[test]
fn an_origin_of_an_open_patch_convicts_on_the_ticket_that_it_issued() {
    let mut rig = Rig::new(&open_launch(), Role::Origin);
    rig.connect(ATTACKER, false);
    rig.say(
        ATTACKER,
        Message::Hello(Hello { ticket: None, seeder: false, isolated: false, ..Hello::default() }),
    );
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    assert!(rig.proofs[&id(ATTACKER)].clone().verify(&rig.launch.manifest).is_ok());
}

fn self_made(launch: &Launch, name: Name) -> Ticket {
    Ticket::issue(&launch.manifest, &id(name), &identity(name))
}

impl Rig {
    /// Calls with a ticket that it signed itself. Says whether the node keeps the link.
    fn link_self_made(&mut self, name: Name) -> bool {
        self.connect(name, false);
        self.say(name, Message::Hello(self.hello(Some(self_made(&self.launch, name)), false)));
        self.link_to(name).is_some()
    }

    /// Has this neighbour call, and returns the ticket that the node shows it.
    fn ticket_shown_to(&mut self, name: Name) -> Option<Ticket> {
        self.link(name);
        let shown = self.take(name, |message| match message {
            Message::Hello(hello) => hello.ticket.clone(),
            _ => None,
        });
        shown.into_iter().next()
    }
}

#[test]
fn a_self_made_ticket_admits_only_to_an_open_patch() {
    for (launch, is_open) in [(Launch::of_generations(1), false), (open_launch(), true)] {
        for role in [Role::Origin, Role::Seeder, Role::Player] {
            assert_eq!(Rig::new(&launch, role).link_self_made(HONEST), is_open);
        }
    }
}

#[test]
fn a_polluter_with_a_self_made_ticket_is_convicted_for_anyone_to_see() {
    let mut rig = Rig::new(&open_launch(), Role::Seeder);
    rig.link_self_made(ATTACKER);
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    let proof = rig.proofs[&id(ATTACKER)].clone();
    assert!(proof.ticket.is_self_made(&id(ATTACKER)));

    let mut other = Rig::new(&rig.launch, Role::Player);
    other.referee.guilty = rig.referee.guilty.clone();
    other.link(HONEST);
    other.say(HONEST, Message::Proof(Box::new(proof)));
    assert!(other.has_expelled(ATTACKER) && !other.link_self_made(ATTACKER));
}

#[test]
fn self_made_tickets_outrank_nobody_at_a_full_seeder() {
    let mut rig = Rig::new(&open_launch(), Role::Seeder);
    let players = 1000..1000 + Role::Seeder.links_max() as Name;
    players.clone().for_each(|name| _ = rig.link(name));
    CROWD.for_each(|name| _ = rig.link_self_made(name));
    // Now and then any caller gets a place.
    assert!(players.filter(|&name| rig.link_to(name).is_none()).count() <= 1);
}

#[test]
fn a_newcomer_shows_a_self_made_ticket_only_until_an_origin_gives_it_one() {
    let launch = open_launch();
    let mut origin = Rig::new(&launch, Role::Origin);
    origin.link_self_made(OWN_PEER);
    let given = origin.take(OWN_PEER, |message| match message {
        Message::Ticket(ticket) => Some(ticket.clone()),
        _ => None,
    });

    let mut rig = Rig::new(&launch, Role::Player);
    rig.settings.ticket = None;
    rig.restart();
    rig.wait(INTERVAL);
    assert_eq!(rig.ticket_shown_to(HONEST), Some(self_made(&launch, OWN_PEER)));
    rig.link(OWN_ORIGIN);
    rig.say(OWN_ORIGIN, Message::Ticket(given[0].clone()));
    assert_eq!(rig.ticket_shown_to(TAKER).as_ref(), Some(&given[0]));
}

#[test]
fn a_seeder_needs_a_seeder_s_ticket_unless_the_patch_is_open() {
    let closed = Launch::of_generations(1);
    for (launch, vouched, believed) in
        [(&closed, false, false), (&closed, true, true), (&open_launch(), false, true)]
    {
        let mut rig = Rig::new(launch, Role::Origin);
        let ticket = if vouched { launch.ticket(HONEST) } else { launch.player_ticket(HONEST) };
        rig.connect(HONEST, false);
        rig.say(
            HONEST,
            Message::Hello(Hello {
                ticket: Some(ticket),
                seeder: true,
                isolated: false,
                ..Hello::default()
            }),
        );
        assert!(rig.link_to(HONEST).is_some());
        assert_eq!(rig.node.contacts()[0].seeder, believed);
    }
}

#[test]
fn a_contact_wrongly_introduced_as_a_seeder_keeps_no_place_of_its_own() {
    for introduced_as_seeder in [false, true] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        let greet = |rig: &mut Rig, name| {
            rig.connect(name, true);
            let hello = Hello {
                ticket: Some(rig.launch.player_ticket(name)),
                seeder: true,
                isolated: false,
                ..Hello::default()
            };
            rig.say(name, Message::Hello(hello));
        };
        greet(&mut rig, TAKER);
        let address = Address { direct: None, home: None };
        let contact = Contact { peer: id(ATTACKER), address, seeder: introduced_as_seeder };
        rig.say(TAKER, Message::Peers(vec![contact]));
        greet(&mut rig, ATTACKER);
        assert!(rig.node.contacts().iter().all(|contact| !contact.seeder));

        CROWD.for_each(|name| _ = rig.link(name));
        assert_eq!(rig.link_to(ATTACKER).is_none(), introduced_as_seeder);
    }
}

#[test]
fn silent_strangers_get_few_links_and_keep_no_ticket_out() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    CROWD.for_each(|_| rig.connect(THROWAWAY, false));
    let open = std::iter::from_fn(|| rig.link_to(THROWAWAY).map(|_| rig.hang_up(THROWAWAY)));
    assert_eq!(open.count(), 4);

    assert!(rig.link(TAKER));
    CROWD.for_each(|name| rig.connect(name, false));
    let waiting = CROWD.filter(|&name| rig.link_to(name).is_some()).count();
    assert_eq!(waiting, Role::Player.links_max() / 2);
    assert!(rig.link(HONEST) && rig.link_to(TAKER).is_some());
}
