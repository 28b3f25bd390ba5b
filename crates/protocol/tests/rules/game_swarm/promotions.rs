//! What becomes of the unchecked blocks of a release that a player no longer fetches.

use patchswarm_protocol::{Event, Input, Unjudged};
use patchswarm_trust::Manifest;

use super::ANN;
use super::rig::{LIVE, Swarm, release};
use crate::rig::ORIGIN;

/// Ann has blocks of several objects that no key has judged, when a release that shares none is promoted.
fn promoted(old: &Manifest, new: &Manifest) -> Swarm {
    let mut swarm = Swarm::new(old, 1);
    swarm.player(ANN, old, &[ORIGIN]);
    assert!(swarm.run_until(1, |it| it.peers[&ANN].received().len() >= 50));
    swarm.promote(LIVE, new);
    [ORIGIN, ANN].into_iter().for_each(|it| swarm.hold(it, new));
    swarm.give(ANN, Input::Allow { download: false, upload: true });
    swarm
}

fn verdicts(swarm: &Swarm) -> usize {
    let count =
        |it: &Event| if let Event::Check { arrivals, .. } = it { arrivals.len() } else { 0 };
    swarm.peers[&ANN].events.iter().map(count).sum()
}

#[test]
fn they_are_judged_where_they_lie_and_are_no_progress_of_the_new_release() {
    let (old, new) = (release(0..20), release(30..32));
    let mut swarm = promoted(&old, &new);
    let was_retired = swarm.run_until(1, |it| {
        let node = &it.peers[&ANN].node;
        node.is_judging(old.id()) && node.progress().unchecked_bytes == 0
    });
    assert!(was_retired && !swarm.peers[&ANN].node.unfinished_objects().is_empty());
    swarm.run(3);
    let ann = &swarm.peers[&ANN];
    assert_eq!(verdicts(&swarm), ann.received().len());
    assert!(!ann.node.is_judging(old.id()) && ann.node.unfinished_objects().is_empty());
}

#[test]
fn they_count_again_if_their_release_comes_back() {
    let (old, new) = (release(0..20), release(30..32));
    let mut swarm = promoted(&old, &new);
    assert!(swarm.run_until(1, |it| it.peers[&ANN].node.progress().unchecked_bytes == 0));
    swarm.promote(LIVE, &old);
    [ORIGIN, ANN].into_iter().for_each(|it| swarm.hold(it, &old));
    assert!(swarm.peers[&ANN].node.progress().unchecked_bytes > 0);
    swarm.give(ANN, Input::Allow { download: true, upload: true });
    assert!(swarm.run_until(12, |it| it.has_saved(ANN, &old)));
}

#[test]
fn those_that_nobody_can_judge_are_let_go_while_keys_come_and_kept_while_none_do() {
    for has_keys in [true, false] {
        let (old, new) = (release(0..20), release(30..32));
        let mut swarm = promoted(&old, &new);
        swarm.give(ORIGIN, Input::LetGo(old.id()));
        (!has_keys).then(|| swarm.stop(ORIGIN));
        swarm.run(7);
        let ann = &swarm.peers[&ANN];
        let dropped = ann.count(|it| matches!(it, Event::Drop { why: Unjudged::Unserved, .. }));
        assert_eq!(dropped + verdicts(&swarm) == ann.received().len(), has_keys);
        assert_eq!(ann.node.is_judging(old.id()), !has_keys);
    }
}
