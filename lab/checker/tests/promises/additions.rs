//! The additions to promises 4a and 4c. In the clean launch Eve's block reaches Ann at 0.5 s.

use patchswarm_protocol::Event;
use patchswarm_scenario::{PeerIndex, timeline};

use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER, at, id};
use crate::suspensions::{call, reprieve, suspended};

fn flood(launch: &mut Launch, peer: PeerIndex, [from, until]: [f64; 2]) {
    launch.see(peer, until, timeline::Event::Flooded { from_us: at(from), until_us: at(until) });
}

#[test]
fn a_flood_extends_the_deadline_by_its_length_and_does_not_restart_it() {
    let mut launch = Launch::clean();
    flood(&mut launch, BOB, [1.0, 1.5]);
    flood(&mut launch, BOB, [2.0, 2.25]);
    launch.expel_later(BOB, 3.25);
    let excused = launch.breaks(&[]).expulsion_excuses.flooded;
    assert_eq!(Vec::from_iter(excused.iter().map(|it| it.extension_intervals)), [0.75]);
    launch.expel_later(BOB, 3.26);
    launch.breaks(&["4a"]);
}

#[test]
fn a_flood_counts_only_before_the_deadline_and_on_every_findable_path() {
    for (flooded, span, broken) in [
        (&[ORIGIN, ANN, SEEDER][..], [1.0, 2.0], &[][..]),
        (&[ORIGIN, SEEDER], [1.0, 2.0], &["4a"]),
        (&[BOB], [2.6, 3.4], &["4a"]),
    ] {
        let mut launch = Launch::clean();
        launch.say(BOB, 0.1, Event::Linked { peer: id(ANN) });
        flooded.iter().for_each(|&peer| flood(&mut launch, peer, span));
        launch.expel_later(BOB, 3.4);
        launch.breaks(broken);
    }
}

/// One culprit's 256 bits take 1.6 s at 160 bits a second, and 0.8 s at twice that.
#[test]
fn the_names_of_culprits_extend_the_deadline_by_what_they_need_beyond_an_interval() {
    for (down_mbit, expelled, broken) in
        [(160e-6, 3.09, &[][..]), (160e-6, 3.11, &["4a"]), (320e-6, 2.51, &["4a"])]
    {
        let mut launch = Launch::clean();
        launch.plan.peers[BOB].down_mbit = down_mbit;
        launch.expel_later(BOB, expelled);
        let excused = launch.breaks(broken).expulsion_excuses.many_culprits;
        assert_eq!(excused.len(), usize::from(broken.is_empty()));
    }
}

/// Ann and Bob suspend Eve at 2 s, and are cut off from the holders then. Eve calls only Ann, whose
/// suspension lapses at 20 s.
fn lapsed(cut_at: f64, bob_has_the_proof: bool) -> Launch {
    let mut launch = suspended(30);
    if !bob_has_the_proof {
        launch.unsay(BOB, |event| matches!(event, Event::Expelled { .. }));
        launch.records[BOB].proofs.clear();
        launch.timeline.entries.retain(|it| {
            !matches!(
                it.event,
                timeline::Event::Called { .. } | timeline::Event::AskedForProof { .. }
            )
        });
        launch.see(
            ANN,
            4.0,
            timeline::Event::AskedForProof { culprit: timeline::Bytes32(id(EVE).0) },
        );
    }
    launch.say(BOB, 0.1, Event::Linked { peer: id(ANN) });
    launch.unsay(SEEDER, |event| matches!(event, Event::Send { .. }));
    launch.unsay(BOB, |event| matches!(event, Event::Recv { arrival: 1, .. }));
    launch.unsay(BOB, |event| matches!(event, Event::Check { arrivals, .. } if *arrivals == [1]));
    launch.inject(ORIGIN, 0.5, 0);
    launch.cut(&[ANN, BOB], None, [cut_at, 30.0]);
    call(&mut launch, ANN, 4.0);
    reprieve(&mut launch, 20.0);
    launch
}

#[test]
fn after_a_lapse_a_neighbour_with_only_an_origins_word_is_no_witness() {
    let excused = lapsed(3.0, false).breaks(&[]).expulsion_excuses.after_a_lapse;
    assert_eq!(Vec::from_iter(excused.iter().map(|it| (&*it.peer, it.from_s))), [("ann-0", 20.0)]);
}

/// A proof takes 0.025 s here, so that 2.05 s beside a holder are enough.
#[test]
fn that_is_not_so_for_a_peer_that_had_the_time_to_fetch_the_proof() {
    lapsed(4.04, false).breaks(&[]);
    lapsed(4.06, false).breaks(&["4c"]);
    lapsed(3.0, true).breaks(&["3b", "4b", "4c"]);
}
