//! A crowd of culprits is listed by short ids, which do all that their keys would.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use patchswarm_protocol::wire::{Message, Tally};
use patchswarm_protocol::{Event, Fault, Input, LinkId, Memo, Role};
use patchswarm_trust::{CulpritId, PeerId, ShortIds, ShortPage};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::owed_proofs::talk;
use crate::pairs::claim_route;
use crate::rig::{INTERVAL, LOG, Launch, Name, ORIGIN, Rig, id, identity};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const CROWD: Range<Name> = 100..400;

impl Rig {
    fn list_short(&mut self, via: Name, page: u32, culprits: Range<Name>) -> ShortPage {
        let page = self.sign_short(page, &Vec::from_iter(culprits.map(id)));
        self.say(via, Message::ShortPage(page.clone()));
        page
    }

    fn is_sent_proofs(&mut self, by: Name, culprits: Range<Name>) {
        for culprit in culprits {
            let proof = self.proof_against(culprit);
            self.say(by, Message::Proof(Box::new(proof)));
        }
    }

    fn tally(&mut self) -> Tally {
        self.wait(INTERVAL);
        let told =
            |it: &Message| if let Message::Status(it) = it { Some(it.convicted) } else { None };
        self.take(ORIGIN, told).pop().unwrap()
    }

    fn is_called_by(&mut self, peer: PeerId) {
        let link = LinkId(u64::MAX - self.events.len() as u64);
        self.give(Input::Linked { link, peer, seen_at: None, dialled: false });
    }
}

fn asks(message: &Message) -> Option<Vec<CulpritId>> {
    match message {
        Message::GetProofs(names) | Message::HurryProofs(names) => Some(names.clone()),
        _ => None,
    }
}

fn seeder() -> Rig {
    Rig::new(&Launch::of_generations(1), Role::Seeder)
}

#[test]
fn an_origin_lists_a_crowd_in_under_nine_bytes_each_and_never_twice_under_one_salt() {
    let (mut origin, crowd) = (Rig::new(&Launch::of_generations(1), Role::Origin), 100..1300);
    origin.link(TAKER);
    origin.is_sent_proofs(TAKER, crowd.clone());
    origin.wait(INTERVAL / 4);
    let short = |it: &Memo| if let Memo::ShortPage(it) = it { Some(it.clone()) } else { None };
    let pages = Vec::from_iter(origin.memos.iter().filter_map(short));
    assert_eq!(BTreeSet::from_iter(pages.iter().map(|it| it.culprits.salt)).len(), 3);
    let ids: usize = pages.iter().map(|it| it.culprits.iter().len()).sum();
    let bytes: usize = pages.into_iter().map(|it| Message::ShortPage(it).encode().len()).sum();
    assert!(ids > crowd.len() - 16 && bytes < 9 * ids, "{ids} ids take {bytes} bytes");

    let mut player = Rig::new(&origin.launch, Role::Player);
    player.referee.guilty.extend(crowd.clone().map(id));
    player.memos = origin.memos.clone();
    for rig in [&mut player, &mut origin] {
        rig.restart();
        assert_eq!(rig.node.progress().expelled as usize, crowd.len());
        assert!(crowd.clone().all(|culprit| !rig.link(culprit)) && rig.link(HONEST));
    }
}

#[test]
fn a_short_id_cuts_a_link_and_a_call_fetches_the_proof() {
    let mut rig = keyed_player(1);
    assert!(rig.link(100) && rig.link(HONEST));
    rig.list_short(ORIGIN, 0, CROWD);
    assert!(rig.link_to(100).is_none() && rig.link_to(HONEST).is_some() && !rig.link(150));
    for met in [100, 150] {
        assert!(rig.events.contains(&Event::Suspended { culprits: vec![id(met)] }));
    }
    assert_eq!(rig.proofs_asked_of(ORIGIN), [id(150)]);
    rig.is_sent_proofs(ORIGIN, 150..151);
    assert!(rig.has_expelled(150));
    assert_eq!(rig.node.progress().expelled as usize, CROWD.len());
}

#[test]
fn a_page_that_no_origin_signed_shuts_nobody_out() {
    let mut rig = keyed_player(1);
    rig.link(ATTACKER);
    let culprits = ShortIds::of(&[id(HONEST)], &mut crate::rig::rng(1));
    let page = ShortPage { culprits, ..rig.sign_short(0, &[id(100)]) };
    rig.say(ATTACKER, Message::ShortPage(page));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Forgery));
    assert!(rig.link(HONEST));
}

/// A search of 60 million keys found these two, which have one id under the first salt of this seed.
fn colliding() -> ([PeerId; 2], ChaCha8Rng) {
    let key = |number: u32| {
        let mut key = [0; 32];
        key[28..].copy_from_slice(&number.to_be_bytes());
        PeerId(key)
    };
    ([37_135_212, 53_408_832].map(key), ChaCha8Rng::from_seed([0; 32]))
}

fn player_with(ids: ShortIds, guilty: &[PeerId]) -> Rig {
    let mut rig = keyed_player(1);
    rig.referee.guilty.extend(guilty);
    let page = ShortPage::issue(&rig.launch.manifest, &identity(ORIGIN), (LOG, 0), ids);
    rig.say(ORIGIN, Message::ShortPage(page));
    rig
}

#[test]
fn a_key_that_was_made_to_collide_under_a_known_salt_frames_nobody() {
    let ([attacker, honest], mut rng) = colliding();
    assert!(ShortIds::of(&[attacker], &mut rng).find(&honest).is_some());
    let mut rig = player_with(ShortIds::of(&[attacker], &mut rng), &[attacker]);
    [honest, attacker].into_iter().for_each(|peer| rig.is_called_by(peer));
    let suspended = rig.events.iter().filter(|it| matches!(it, Event::Suspended { .. }));
    assert!(suspended.eq([&Event::Suspended { culprits: vec![attacker] }]));
}

#[test]
fn a_collision_by_chance_has_no_proof_and_so_lapses_for_good() {
    let (keys @ [culprit, unlucky], mut rng) = colliding();
    let mut rig = player_with(ShortIds::of(&[culprit], &mut rng), &keys);
    rig.is_called_by(unlucky);
    rig.wait(INTERVAL * 8);
    rig.restart();
    rig.wait(INTERVAL * 8);
    assert!(rig.events.contains(&Event::Reprieved { culprits: vec![unlucky] }));
    rig.restart();
    rig.events.clear();
    keys.into_iter().for_each(|peer| rig.is_called_by(peer));
    assert_eq!(rig.events, [Event::Suspended { culprits: vec![culprit] }]);
}

#[test]
fn a_seeder_gets_every_proof_by_its_short_id_even_through_a_player() {
    let (mut asker, mut holder) = (seeder(), seeder());
    let mut between = Rig::new(&holder.launch, Role::Player);
    holder.link(ORIGIN);
    holder.is_sent_proofs(ORIGIN, 100..140);
    holder.list_short(ORIGIN, 0, 100..140);
    holder.restart();
    assert!(
        holder.link(TAKER) && between.link(HONEST) && between.link(TAKER) && asker.link(HONEST)
    );
    for rig in [&mut asker, &mut between] {
        rig.referee.guilty.extend((100..140).map(id));
    }
    for _ in 0..80 {
        talk(&mut between, &mut holder);
        talk(&mut asker, &mut between);
        [&mut asker, &mut between, &mut holder].into_iter().for_each(|it| it.wait(INTERVAL / 10));
    }
    assert_eq!(asker.proofs, holder.proofs);
}

#[test]
fn a_request_that_overtakes_its_page_is_answered_when_that_comes() {
    let mut holder = seeder();
    assert!(holder.link(ORIGIN) && holder.link(TAKER));
    holder.is_sent_proofs(ORIGIN, 100..101);
    let page = holder.sign_short(0, &[id(100)]);
    holder.say(TAKER, Message::GetProofs(page.culprits.iter().collect()));
    holder.say(ORIGIN, Message::ShortPage(page));
    assert_eq!(holder.take(TAKER, |it| matches!(it, Message::Proof(_)).then_some(())).len(), 1);
}

#[test]
fn culprits_that_are_listed_twice_count_once_and_tallies_agree_in_any_order() {
    let pages = [0, 1].map(|page| {
        let ids = ShortIds::of(&Vec::from_iter((100..110).map(id)), &mut crate::rig::rng(page));
        let log = patchswarm_trust::LogId { run: [page as u8 + 20; 8], ..LOG };
        ShortPage::issue(&seeder().launch.manifest, &identity(ORIGIN), (log, 0), ids)
    });
    let tallies = [0, 1, 2, 3].map(|first| {
        let mut rig = seeder();
        rig.link(ORIGIN);
        rig.referee.guilty.extend((100..110).map(id));
        for step in first..first + 4 {
            match step % 4 {
                2 => rig.is_sent_proofs(ORIGIN, 100..115),
                3 => rig.list(ORIGIN, 108..112),
                page => rig.say(ORIGIN, Message::ShortPage(pages[page].clone())),
            }
        }
        for _ in 0..4 {
            for name in rig.take(ORIGIN, asks).concat() {
                let culprit = (100..115).find(|&it| name.fits(&id(it))).unwrap();
                rig.is_sent_proofs(ORIGIN, culprit..culprit + 1);
            }
        }
        assert_eq!(rig.node.progress().expelled, 15);
        rig.tally()
    });
    assert_eq!(tallies, [tallies[0]; 4]);
}

#[test]
fn a_proof_that_a_player_waits_for_overtakes_what_two_seeders_have_yet_to_copy() {
    let (mut lower, mut upper) = (seeder(), seeder());
    assert!(upper.link(ORIGIN) && lower.link(TAKER));
    for (rig, other) in [(&mut lower, HONEST), (&mut upper, TAKER)] {
        rig.connect(other, false);
        rig.say(other, Message::Hello(rig.hello(Some(rig.launch.ticket(other)), true)));
    }
    claim_route(&mut lower, HONEST, 1);
    let ids = upper.list_short(ORIGIN, 0, CROWD).culprits;
    lower.referee.guilty.extend(CROWD.map(id));
    talk(&mut lower, &mut upper);

    lower.say(TAKER, Message::GetProofs(vec![id(150).into()]));
    talk(&mut lower, &mut upper);
    let under_way = upper.take(ORIGIN, asks).concat();
    let first = CROWD.into_iter().find(|&it| ids.find(&id(it)) == Some(under_way[0])).unwrap();
    upper.is_sent_proofs(ORIGIN, first..first + 1);
    assert_eq!(upper.take(ORIGIN, asks).concat()[0], id(150).into());
}

#[test]
fn a_seeder_gets_more_proofs_than_a_link_s_queue_holds_and_asks_in_batches() {
    let (mut rig, mut names) = (seeder(), BTreeMap::new());
    rig.link(ORIGIN);
    for page in 0..34 {
        let culprits = 100 + 500 * page..600 + 500 * page;
        let ids = rig.list_short(ORIGIN, page.into(), culprits.clone()).culprits;
        names.extend(culprits.map(|it| (ids.find(&id(it)).unwrap(), it)));
    }
    let mut requests = 0;
    for _ in 0..4 {
        while let asked @ [_, ..] = &rig.take(ORIGIN, asks)[..] {
            requests += asked.len();
            asked
                .concat()
                .iter()
                .for_each(|it| rig.is_sent_proofs(ORIGIN, names[it]..names[it] + 1));
        }
        rig.wait(INTERVAL / 4);
    }
    assert!(rig.proofs.len() == 17_000 && requests < 1000, "{}, {requests}", rig.proofs.len());
}

#[test]
fn a_neighbour_that_only_refuses_is_asked_slowly_except_for_what_is_owed() {
    let mut rig = seeder();
    rig.link(ORIGIN);
    (0..8).for_each(|it| _ = rig.list_short(ORIGIN, it.into(), 100 + 500 * it..600 + 500 * it));
    let refuse_all = |rig: &mut Rig| {
        let mut refused = 0;
        while let names @ [_, ..] = &rig.take(ORIGIN, asks).concat()[..] {
            refused += names.len();
            rig.say(ORIGIN, Message::LackProofs(names.to_vec()));
        }
        refused
    };
    assert!(refuse_all(&mut rig) < 600);
    assert!(!rig.link(100));
    assert_eq!(refuse_all(&mut rig), 1);
    rig.wait(INTERVAL / 2);
    assert!((200..300).contains(&refuse_all(&mut rig)));
}

/// The neighbour's line carries 400 proofs in an interval. A log page would wait behind what it owes.
#[test]
fn copying_proofs_keeps_a_slow_neighbour_s_line_busy_and_its_queue_short() {
    let (mut rig, mut names) = (seeder(), BTreeMap::new());
    rig.link(ORIGIN);
    for (page, culprits) in [(0, 100..600), (1, 600..1100)] {
        let ids = rig.list_short(ORIGIN, page, culprits.clone()).culprits;
        names.extend(culprits.map(|it| (ids.find(&id(it)).unwrap(), it)));
    }
    let mut queue = Vec::new();
    for _ in 0..200 {
        queue.extend(rig.take(ORIGIN, asks).concat());
        assert!(queue.len() <= 50, "{} proofs wait", queue.len());
        rig.wait(INTERVAL / 100);
        for name in queue.drain(..queue.len().min(4)) {
            rig.is_sent_proofs(ORIGIN, names[&name]..names[&name] + 1);
        }
    }
    assert!(rig.proofs.len() > 750, "{}", rig.proofs.len());
}
