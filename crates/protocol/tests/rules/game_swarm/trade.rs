//! What a peer keeps, fetches and serves when its lead changes.

use patchswarm_protocol::{Event, Input, Role, Stored};

use super::rig::{LIVE, Swarm, all_of, bytes_of, object_of, release};
use super::{ANN, BOB, CAT, SEEDER};
use crate::rig::{Name, ORIGIN};

pub(super) fn links_lost(swarm: &Swarm, name: Name) -> usize {
    swarm.peers[&name].count(|it| matches!(it, Event::Unlinked { .. }))
}

#[test]
fn a_hotfix_in_mid_download_costs_only_its_own_blocks_and_no_link() {
    let (old, new) = (release(0..12), release([20].into_iter().chain(0..12)));
    let mut swarm = Swarm::new(&old, 1);
    swarm.player(ANN, &old, &[ORIGIN]);
    assert!(swarm.run_until(9, |it| it.peers[&ANN].node.progress().checked_bytes > 0));
    swarm.promote(LIVE, &new);
    [ORIGIN, ANN].into_iter().for_each(|it| swarm.hold(it, &new));
    assert!(swarm.run_until(20, |it| it.has_saved(ANN, &new)));
    assert!((13 * 32..13 * 32 + 3).contains(&swarm.peers[&ANN].received().len()));
    assert_eq!((links_lost(&swarm, ANN), swarm.peers[&ANN].saves), (0, 1));
}

#[test]
fn a_finished_player_takes_a_hotfix_and_goes_on_serving_the_game() {
    let (old, new) = (release(0..4), release([3, 20, 1, 0]));
    let mut swarm = Swarm::new(&old, 2);
    swarm.player(ANN, &old, &[ORIGIN]);
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &old)));
    swarm.promote(LIVE, &new);
    [ORIGIN, ANN].into_iter().for_each(|it| swarm.hold(it, &new));
    assert!(swarm.run_until(3, |it| it.has_saved(ANN, &new)));
    // Each numbers the objects in its own way, and has only Ann.
    swarm.player(BOB, &new, &[ANN]);
    swarm.player(CAT, &old, &[ANN]);
    assert!(swarm.run_until(12, |it| it.has_saved(BOB, &new) && it.has_saved(CAT, &old)));
}

#[test]
fn in_a_rollout_the_two_cohorts_trade_what_they_share() {
    let (old, new) = (release(0..4), release([20, 2, 1]));
    let mut swarm = Swarm::new(&old, 3);
    swarm.hold_as(ORIGIN, &new, |it| it.leads = false);
    swarm.player(ANN, &old, &[ORIGIN]);
    swarm.hold_as(ANN, &new, |it| (it.leads, it.selection) = (false, None));
    swarm.player(BOB, &new, &[ANN]);
    let has = |swarm: &Swarm, it| swarm.peers[&BOB].has(object_of(it));
    assert!(swarm.run_until(9, |it| has(it, 1) && has(it, 2) && it.has_saved(ANN, &old)));
    assert!(!swarm.peers[&ANN].received().contains(&object_of(20)));
}

#[test]
fn what_a_player_only_keeps_is_served_until_it_is_found_damaged() {
    let game = release(0..3);
    let mut swarm = Swarm::new(&game, 4);
    swarm.start(ANN, Role::Player, &game, |it| {
        let selection = it.selection.as_mut().unwrap();
        (selection.generations, selection.kept) = ([0].into(), [1, 2].into());
    });
    swarm.peers[&ANN].objects.lock().unwrap().insert(object_of(1).hash, bytes_of(1));
    swarm.link(ANN, ORIGIN);
    assert!(swarm.run_until(5, |it| it.peers[&ANN].saves == 1));
    assert_eq!(swarm.peers[&ANN].node.progress().verified_bytes, object_of(0).len.into());
    swarm.player(BOB, &game, &[ANN]);
    swarm.run(6);
    assert_eq!([0, 1, 2].map(|it| swarm.peers[&BOB].has(object_of(it))), [true, true, false]);
    assert_eq!((swarm.peers[&ANN].saves, links_lost(&swarm, BOB)), (1, 0));
}

#[test]
fn a_seeder_serves_the_game_while_it_fetches_the_hotfix() {
    let (old, new) = (release(0..4), release([20, 21, 0, 1]));
    let mut swarm = Swarm::new(&old, 5);
    swarm.start(SEEDER, Role::Seeder, &old, |_| {});
    swarm.link(SEEDER, ORIGIN);
    swarm.player(ANN, &old, &[SEEDER]);
    swarm.run(1);
    swarm.promote(LIVE, &new);
    [ANN, SEEDER, ORIGIN].into_iter().for_each(|it| swarm.hold(it, &new));
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &new)));
    assert_eq!(links_lost(&swarm, SEEDER), 0);
}

#[test]
fn a_restart_after_a_promotion_finds_the_unfinished_objects() {
    let (old, new) = (release(0..3), release([20, 2, 1, 0]));
    let mut swarm = Swarm::new(&old, 6);
    swarm.player(ANN, &old, &[ORIGIN]);
    swarm.run_until(9, |it| it.peers[&ANN].received().len() >= 20);
    swarm.give(ANN, Input::Allow { download: false, upload: true });
    swarm.promote(LIVE, &new);
    [ORIGIN, ANN].into_iter().for_each(|it| swarm.hold(it, &new));
    swarm.run(1);
    let before = swarm.peers[&ANN].received().len();
    swarm.start(ANN, Role::Player, &new, |it| it.stored = Stored::Unknown);
    swarm.run(1);
    swarm.link(ANN, ORIGIN);
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &new)));
    assert!(before < 3 * 32 && before + swarm.peers[&ANN].received().len() < 4 * 32 + 3);
}

#[test]
fn an_object_that_was_deleted_is_fetched_again_if_it_is_selected_again() {
    let game = release(0..2);
    let mut swarm = Swarm::new(&game, 7);
    swarm.player(ANN, &game, &[ORIGIN]);
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &game)));
    swarm.peers[&ANN].objects.lock().unwrap().remove(&object_of(1).hash);
    swarm.give(ANN, Input::Deleted(1));
    swarm.hold_as(ANN, &game, |it| it.selection = Some(all_of(&game)));
    assert!(swarm.run_until(9, |it| it.has_saved(ANN, &game)));
}

#[test]
fn an_origin_that_lacks_our_lead_is_left_so_that_it_can_be_called_again() {
    let (old, new) = (release(0..2), release([20, 0]));
    let mut swarm = Swarm::new(&old, 8);
    swarm.player(ANN, &old, &[ORIGIN]);
    swarm.run(3);
    swarm.hold(ANN, &new);
    assert!(swarm.run_until(2, |it| it.link_between(ANN, ORIGIN).is_none()));
}

#[test]
fn an_origin_gives_a_hotfix_to_seeders_first() {
    let mut swarm = Swarm::new(&release(0..2), 1);
    swarm.start(SEEDER, Role::Seeder, &release(0..2), |_| {});
    swarm.link(SEEDER, ORIGIN);
    swarm.player(ANN, &release(0..2), &[ORIGIN]);
    swarm.hold(ORIGIN, &release(1..3));
    swarm.run(1);
    let share = |name| swarm.peers[&ORIGIN].shares[&swarm.link_between(ORIGIN, name).unwrap()];
    assert!(share(SEEDER) >= 16.0 * share(ANN));
}
