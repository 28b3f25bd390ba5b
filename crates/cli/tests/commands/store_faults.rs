//! The studio's commands on a store that is slow, silent, or cannot be synced.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{MIB, PATIENCE};
use crate::named::Game;
use crate::named_buckets::hold_a_put;
use crate::s3::Fate;
use crate::update_faults::{can_run, under};

#[test]
fn an_upload_that_gets_no_answer_is_sent_again() {
    let Some(game) = Game::in_a_bucket() else { return };
    let (came, _never) = hold_a_put(&game, "/objects/");
    game.start(&game.push_line("1.0", "live")).expect_success();
    came.try_recv().unwrap();
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.0");
}

#[test]
fn a_killed_pushs_objects_are_not_uploaded_again() {
    let Some(mut game) = Game::in_a_bucket() else { return };
    game.launch.bytes = vec![0; 24 * MIB];
    StdRng::seed_from_u64(1).fill_bytes(&mut game.launch.bytes);
    let (push, proxy) =
        (game.push_line("1.0", "live") + " --level 1", &game.bucket.as_ref().unwrap().1);
    let (came, go_on) = hold_a_put(&game, "/release.manifest");
    let mut first = game.start(&push);
    came.recv_timeout(PATIENCE).unwrap();
    first.kill().end();
    drop(go_on);

    let uploads = Arc::new(AtomicUsize::new(0));
    let counted = uploads.clone();
    proxy.set(move |method, path| {
        counted
            .fetch_add((method == "PUT" && path.contains("/objects/")).into(), Ordering::Relaxed);
        Fate::Pass
    });
    game.succeed(&push);
    assert_eq!(uploads.load(Ordering::Relaxed), 0);
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.0");
}

#[test]
fn a_rollback_fails_while_the_stores_folder_cannot_be_synced() {
    if !can_run("strace true") {
        return;
    }
    let mut game = Game::before_init(None);
    let init = format!("init --store www --product sky --url {0} --direct {0}", game.url);
    game.pin = game.json(&init)["game"].as_str().unwrap().into();
    ["1.0", "1.1"].into_iter().for_each(|version| drop(game.push(version, "live")));

    let rollback = game.command("rollback live --release 1.1");
    let www = game.launch.path("www").display().to_string();
    let failing = ["strace", "-fq", "-o", "trace", "-e", "inject=fsync:error=EIO", "-P", &www];
    under(&failing, &rollback).expect_failure(1, "cannot sync");
    game.succeed("rollback live --release 1.1");
    game.assert_gives("live", "1.0");
}
