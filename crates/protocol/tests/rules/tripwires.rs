//! A tripwire fails a bad block between two keys, and does nothing else.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Fault, Role, Unjudged, Verdict};
use patchswarm_trust::{Chain, Digest, Disclosed, Grounds, TripwireRelease};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, Rig, id, identity, rng};
use crate::withheld_keys::answer_from_second_origin;
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

impl Rig {
    /// One of those that come ahead of the scripted origin's next key.
    pub(crate) fn tripwire(&self, number: u8) -> TripwireRelease {
        self.chain.key(self.next_key).tripwire(&self.launch.manifest, &identity(ORIGIN), number)
    }

    /// A fifth of an interval passes, the origin serves its pages, and this tripwire comes.
    fn trip(&mut self, via: Name, tripwire: TripwireRelease) {
        self.wait(INTERVAL / 5);
        self.serve_pages(ORIGIN);
        self.say(via, Message::Tripwire(Box::new(tripwire)));
    }

    fn tripwires_sent(&mut self, to: Name) -> Vec<TripwireRelease> {
        self.take(to, |message| match message {
            Message::Tripwire(tripwire) => Some(*tripwire.clone()),
            _ => None,
        })
    }
}

/// A player that holds one block of this sender's.
fn holding(sender: Name, flaw: impl FnOnce(&Rig) -> Flaw) -> Rig {
    let mut rig = keyed_player(1);
    rig.link_holder(sender);
    assert_eq!(rig.upload(sender, 1, flaw(&rig)), 1);
    rig
}

#[test]
fn each_tripwire_fails_a_forgery_that_every_public_key_accepts() {
    for number in 0..3 {
        let mut rig = holding(ATTACKER, Rig::forgery);
        rig.trip(ORIGIN, rig.tripwire(number));
        assert!(rig.has_accused(ATTACKER) && !rig.has_expelled(ATTACKER));
    }
}

#[test]
fn a_forgery_that_gets_by_one_tripwire_meets_the_next() {
    let mut rig = holding(ATTACKER, |rig| {
        let first = rig.tripwire(0).verify(&rig.launch.manifest).unwrap();
        Flaw::unseen_in([|payload: &[u8]| first.tag(payload)])
    });
    for (number, failures) in [(0, 0), (1, 1)] {
        rig.trip(ORIGIN, rig.tripwire(number));
        assert_eq!(rig.mac_verdicts(Verdict::Fail), failures);
    }
}

#[test]
fn another_origins_tripwires_serve_once_ours_has_fallen_silent() {
    let mut rig = keyed_player(1);
    let manifest = rig.launch.manifest.clone();
    let second = Chain::new(&manifest, 1, 8, &mut rng(5));
    rig.link(OWN_ORIGIN);
    rig.key_round(ORIGIN);
    answer_from_second_origin(&mut rig, OWN_ORIGIN, &second);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, rig.forgery()), 1);
    for number in 0..2 {
        rig.wait(INTERVAL / 4);
        let tripwire = second.key(rig.next_key).tripwire(&manifest, &identity(OWN_ORIGIN), number);
        rig.say(OWN_ORIGIN, Message::Tripwire(Box::new(tripwire)));
        answer_from_second_origin(&mut rig, OWN_ORIGIN, &second);
        assert_eq!(rig.mac_verdicts(Verdict::Fail), usize::from(number));
    }
}

#[test]
fn a_good_block_gets_no_verdict_from_tripwires_even_under_a_stamp() {
    let mut rig = holding(HONEST, |_| Flaw::None);
    rig.stamp_for_an_interval(ORIGIN);
    (0..3).for_each(|number| rig.trip(ORIGIN, rig.tripwire(number)));
    assert!(!rig.events.iter().any(|it| matches!(it, Event::Check { .. } | Event::Drop { .. })));
    let key = rig.disclose();
    rig.say(ORIGIN, key);
    assert_eq!((rig.mac_verdicts(Verdict::Pass), rig.fault_of(HONEST)), (1, None));
}

#[test]
fn a_false_tripwire_costs_only_the_neighbour_that_sent_it() {
    let spoilers: [fn(&mut TripwireRelease); 3] =
        [|it| it.secret[0] ^= 1, |it| it.number += 1, |it| it.index += 1];
    for spoil in spoilers {
        let mut rig = holding(HONEST, |_| Flaw::None);
        rig.link(ATTACKER);
        let mut tripwire = rig.tripwire(0);
        spoil(&mut tripwire);
        rig.trip(ATTACKER, tripwire);
        assert_eq!([ATTACKER, HONEST].map(|it| rig.fault_of(it)), [Some(Fault::Forgery), None]);
        assert_eq!(rig.mac_verdicts(Verdict::Fail), 0);
    }
}

#[test]
fn a_block_that_has_rotted_on_our_disk_is_not_held_against_its_signer() {
    let mut rig = holding(HONEST, |_| Flaw::None);
    rig.disk.rot(0);
    rig.trip(ORIGIN, rig.tripwire(0));
    assert!(rig.events.iter().any(|it| matches!(it, Event::Drop { why: Unjudged::Rotted, .. })));
    assert_eq!((rig.fault_of(HONEST), rig.has_accused(HONEST)), (None, false));
}

#[test]
fn a_parent_passes_on_each_new_tripwire_once_and_none_after_its_key() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    rig.say(TAKER, Message::Seal(Digest([1; 32])));
    rig.key_round(ORIGIN);
    let [first, second, third] = [0, 1, 2].map(|number| rig.tripwire(number));
    for tripwire in [&first, &first, &second, &first] {
        rig.trip(ORIGIN, tripwire.clone());
    }
    let key = rig.disclose();
    rig.say(ORIGIN, key);
    rig.trip(ORIGIN, third);
    assert_eq!(rig.tripwires_sent(TAKER), [first, second]);
}

#[test]
fn an_origin_discloses_a_tripwire_in_each_quarter_that_has_no_key() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(TAKER);
    let (_, index) = rig.stamped_key(TAKER, INTERVAL / 100);
    let place = |index, number| vec![(index, number)];
    for due in [place(index, 0), place(index, 1), place(index, 2), vec![], place(index + 1, 0)] {
        rig.wait(INTERVAL / 5);
        assert_eq!(rig.tripwires_sent(TAKER), []);
        rig.wait(INTERVAL / 20);
        assert_eq!(Vec::from_iter(rig.tripwires_sent(TAKER).iter().map(|it| it.place())), due);
    }
}

#[test]
fn a_holder_convicts_by_a_suspect_that_failed_a_tripwire() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(HONEST);
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.referee.guilty.insert(id(ATTACKER));
    let mut suspect = rig.launch.suspect(ATTACKER, block, false);
    let page = rig.launch.page(&rig.mac_key(rig.next_key), 0, &rig.launch.generation(0));
    suspect.grounds = Grounds { page, secret: Disclosed::Tripwire(rig.tripwire(1)) };
    rig.say(HONEST, Message::Suspect(Box::new(suspect)));
    assert!(rig.has_expelled(ATTACKER));
}
