//! What `withdraw`, `vouch`, `unlock` and `amend` make sure of before they succeed.

use std::fs;

use patchswarm_runtime::load_manifest;

use crate::channels::{add_release, assert_gives};
use crate::following;
use crate::harness::{Launch, Process, free_port};
use crate::promotions::{LIVE, copy_of, promotion, releases};
use crate::uploads::site;
use crate::vouching::{imaged, on_machine};

#[test]
fn the_first_folders_key_withdraws_nothing_after_a_rollback() {
    let launch = releases(2);
    [1, 2, 1].into_iter().for_each(|number| drop(launch.succeed(&promotion(number))));
    launch.fail(&format!("withdraw {LIVE} --publisher-key r1/publisher.key"), 2, "--release");
    assert!(load_manifest(&launch.path(LIVE), None).unwrap().withdrawal().is_none());
}

#[test]
fn vouch_and_promote_find_a_withdrawal_in_the_sites_copy() {
    let launch = imaged("");
    launch.copy("pub2/publisher.key", "vault.key");
    let release = "pub2/public/release.manifest --publisher-key vault.key";
    launch.succeed(&format!("promote {release} --copy --channel {LIVE}"));
    let first = on_machine(&launch, "first", 0, launch.port);
    launch.succeed(&format!("withdraw {LIVE} --publisher-key vault.key --reason crashes"));
    drop(first);
    let mut second = on_machine(&launch, "second", 0, launch.port);
    launch.fail(&format!("vouch {release}"), 11, "crashes");
    second.expect("withdrawn");
    launch.fail(&format!("promote {release} --copy --channel other/live.channel"), 11, "crashes");
}

#[test]
fn vouch_gives_no_word_while_a_sites_copy_is_out_of_reach() {
    let launch = imaged("");
    let release = "pub2/public/release.manifest --publisher-key pub2/publisher.key";
    launch.succeed(&format!("promote {release} --copy --channel {LIVE}"));
    let _origin = on_machine(&launch, "first", 0, launch.port);
    std::fs::rename(launch.path("www"), launch.path("unmounted")).unwrap();
    launch.fail(&format!("vouch {release}"), 7, "folders.txt");
    std::fs::rename(launch.path("unmounted"), launch.path("www")).unwrap();
    launch.succeed(&format!("vouch {release}"));
}

#[test]
fn unlock_waits_for_an_origin_that_can_tell() {
    let launch = imaged("--sealed");
    let release = "pub2/public/release.manifest --publisher-key pub2/publisher.key";
    let (unlock, file) = (
        format!("unlock {release} --key pub2/unlock.key"),
        "pub2/public/release.manifest.statement",
    );
    let _origin = on_machine(&launch, "new", 0, launch.port);
    launch.fail(&unlock, 7, "`vouch`");
    assert!(!launch.has(file));
    launch.succeed(&format!("vouch {release}"));
    launch.succeed(&unlock);
}

#[test]
fn withdraw_fails_until_the_site_that_an_origin_follows_has_been_uploaded() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.copy("www", "cdn");
    let url = format!("{}/cdn/live.channel", site(&launch));
    let mut origin = following::origin(&launch, &url, "");
    following::expect(&mut origin, "started", &launch, 1);
    let line =
        |given: &str| format!("withdraw {given} --publisher-key r1/publisher.key --reason crashes");
    launch.fail(&line("r1/public/release.manifest"), 7, &url);
    crate::channels::update(&launch, &url, "").expect_failure(11, "crashes");
    launch.fail(&line(LIVE), 7, &url);
    launch.copy("www", "cdn");
    launch.succeed(&line(LIVE));
}

#[test]
fn a_removed_mirror_is_named_for_the_upload_without_its_token() {
    let launch = releases(1);
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    let release = "r1/public/release.manifest --publisher-key r1/publisher.key";
    for change in ["add", "remove", "remove"] {
        launch.succeed(&format!("amend {release} --{change}-mirror http://localhost:1/?token=abc"));
    }
    let said = launch.succeed(&format!("withdraw {release}"));
    assert!(said.contains("/objects.statement?token=***") && !said.contains("=abc"), "{said}");
}

#[test]
fn a_dead_origin_is_moved_for_the_earlier_releases_too() {
    let launch = releases(2);
    (1..=2).for_each(|number| drop(launch.succeed(&promotion(number))));
    let line = format!("amend {LIVE} --publisher-key r1/publisher.key --move-origin 0=localhost:1");
    let (code, said) = Process::spawn(launch.command(&format!("{line} --origins-down"))).end();
    for number in 1..=2 {
        let manifest = load_manifest(&launch.path(&copy_of(&launch, number)), None).unwrap();
        assert_eq!(manifest.terms().origins[0].address, "localhost:1");
    }
    assert!(code == Some(7) && !said.contains("in its place"), "{said}");
}

#[test]
fn a_release_that_retires_the_first_origin_is_served_by_the_second() {
    let (launch, gone) = (Launch::new(300_000, ""), free_port());
    let stays = format!("localhost:{}", launch.port);
    for (number, options) in
        [(1, format!("localhost:{gone} {stays}")), (2, format!("{stays} --keys r1"))]
    {
        crate::release_guards::build(&launch, &format!("v{number}"), &["game", "a.pak"]);
        launch.succeed(&format!("release v{number} --out r{number} --open --origin {options}"));
    }
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(1).replace("live", "beta"));
    launch.copy("r1/origin-1.key", "r1/origin-0.key");
    let mut origin = following::origin(&launch, LIVE, "");
    following::expect(&mut origin, "started", &launch, 1);
    let said = launch.succeed(&promotion(2));
    assert!(
        said.contains("to promote it on beta.channel") && said.contains("to withdraw"),
        "{said}"
    );
    following::expect(&mut origin, "started", &launch, 2);
    assert_gives(&launch, LIVE, "v2");
}

#[test]
fn withdraw_reaches_a_copy_that_came_from_another_site_and_fails_while_an_origins_is_out_of_reach()
{
    let launch = releases(1);
    launch.succeed(&promotion(1).replace(LIVE, "staging/test.channel"));
    launch.succeed(&promotion(1).replace("r1/public/release.manifest", "staging/test.channel"));
    let _origin = crate::promotions::follower(&launch, 1);
    let line = "withdraw r1/public/release.manifest --publisher-key r1/publisher.key";
    fs::rename(launch.path("www"), launch.path("away")).unwrap();
    launch.fail(line, 7, LIVE);
    fs::rename(launch.path("away"), launch.path("www")).unwrap();
    // A site may drop a release.
    fs::remove_dir_all(
        launch.path(&copy_of(&launch, 1).replace("www", "staging")).parent().unwrap(),
    )
    .unwrap();
    launch.succeed(line);
    assert!(load_manifest(&launch.path(LIVE), None).unwrap().withdrawal().is_some());
}

#[test]
fn an_address_is_not_added_under_a_second_key_on_another_channel() {
    let launch = releases(2);
    launch.succeed(&promotion(1));
    launch.succeed(&promotion(2).replace("live", "next"));
    let _origin = crate::channels::origin(&launch, "r1/public", "--also r2/public");
    let line = |given: &str, keys: &str| {
        format!("amend {given} --publisher-key {keys}/publisher.key --add-origin localhost:1")
    };
    launch.succeed(&line(LIVE, "r1"));
    for given in ["www/next.channel", "r2/public/release.manifest"] {
        launch.succeed(&line(given, "r2"));
    }
    assert_eq!(launch.read("r2/origin-1.key"), launch.read("r1/origin-1.key"));
}

#[test]
fn an_origin_is_moved_for_the_release_to_which_it_was_added() {
    let (launch, port) = (releases(1), free_port());
    launch.succeed(&promotion(1));
    let mut first = crate::promotions::follower(&launch, 1);
    let amend = format!("amend {LIVE} --publisher-key r1/publisher.key");
    launch.succeed(&format!("{amend} --add-origin localhost:{port}"));
    add_release(&launch, 2, &format!("--open --keys r1 --origin localhost:{port}"));
    launch.succeed(&promotion(2));
    following::expect(&mut first, "started", &launch, 2);
    launch.succeed(&format!("{amend} --move-origin 1=localhost:1 --origins-down"));
    let earlier = load_manifest(&launch.path(&copy_of(&launch, 1)), None).unwrap();
    assert_eq!(earlier.terms().origins[1].address, "localhost:1");
}

#[test]
fn a_rollback_warns_of_an_origin_that_a_later_release_has_moved() {
    let launch = releases(1);
    launch.succeed("release v1 --keys r1 --out r2 --origin localhost:1");
    let warns = |number| {
        let (_, said) = Process::spawn(launch.command(&promotion(number))).end();
        said.contains("--move-origin")
    };
    assert_eq!([1, 2, 1].map(warns), [false, false, true]);
}

#[test]
#[cfg(unix)]
fn a_staging_site_that_cannot_be_read_holds_up_no_rollback_or_hotfix() {
    let launch = releases(2);
    for number in [1, 2] {
        launch.succeed(&promotion(number).replace(LIVE, "mnt/staging/test.channel"));
        launch.succeed(&promotion(number));
    }
    // A link to itself fails every read, as a dead mount does.
    fs::remove_dir_all(launch.path("mnt/staging")).unwrap();
    std::os::unix::fs::symlink("staging", launch.path("mnt/staging")).unwrap();
    launch.succeed(&promotion(1));
    launch.succeed(&format!("renew {LIVE} --key r1/renewal.key"));
    add_release(&launch, 3, "--open --keys r2 --base r2/public");
}

#[test]
#[cfg(target_os = "linux")]
fn a_closed_folder_above_the_working_one_does_not_stop_a_renewal() {
    use crate::update_faults::{can_run, under};
    let unprivileged = "unshare -r setpriv --bounding-set=-dac_override,-dac_read_search";
    if !can_run(&format!("{unprivileged} true")) {
        return;
    }
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let follow = format!("origin --follow {LIVE} --store store --key r1/origin-0.key --json");
    let mut origin =
        Process::spawn(launch.command(&format!("{follow} --listen 127.0.0.1:{}", launch.port)));
    origin.expect("started");
    let script = format!(
        "mkdir -p closed/studio && cp -a r1 www closed/studio && cd closed/studio && chmod 0 .. || exit; \
         {unprivileged} \"$@\"; code=$?; chmod 700 ..; exit $code"
    );
    let renew = launch.command(&format!("renew {LIVE} --key r1/renewal.key"));
    under(&["sh", "-c", &script, "sh"], &renew).expect_success();
}
