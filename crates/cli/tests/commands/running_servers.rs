//! What a following server mends or carries over while it runs.

use std::time::{Duration, Instant};

use patchswarm_runtime::files::read_manifest;
use patchswarm_runtime::remembered_contacts;

use crate::channels::assert_gives;
use crate::following::id;
use crate::promotions::{LIVE, follower, promotion, releases};

#[track_caller]
fn wait_until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came about");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn seeders_link_for_a_new_release_though_the_origin_is_down() {
    for earlier in [2, 0] {
        let launch = releases(2);
        launch.succeed(&promotion(1));
        let mut origin = follower(&launch, 1);
        let [mut one, _other] =
            ["a", "b"].map(|it| launch.start(&format!("seed --follow {LIVE} --store {it}")));
        let first = read_manifest(&launch.path("r1/public/release.manifest")).unwrap();
        for store in ["a", "b"] {
            let state = launch.path(&format!("{store}/state/also/{:.16}", first.id()));
            wait_until(|| {
                let contacts = remembered_contacts(&state, &first);
                contacts.iter().any(|it| first.origin_index(&it.peer).is_none())
            });
        }
        origin.kill().end();
        launch.succeed(&format!("{} --earlier {earlier}", promotion(2)));
        let second = id(&launch, 2);
        one.wait_until(|it| it["patch"] == second && it["links"] == 1).expect("no link");
    }
}

#[test]
fn an_origin_writes_its_kept_ledger_again_after_rot() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    launch.succeed(&format!("amend {LIVE} --publisher-key r1/publisher.key --deadline 2h"));
    let game = crate::channels::ledger_in(&launch.read(LIVE)).game().id();
    let kept = format!("store/state/games/{game}");
    let sound = launch.read(&kept);
    launch.write(&kept, &sound[..sound.len() / 2]);
    wait_until(|| launch.read(&kept) == sound);
    assert_gives(&launch, LIVE, "v1");
}
