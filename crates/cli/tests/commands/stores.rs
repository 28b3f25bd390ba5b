//! What a following server keeps in its store, and when it deletes.

use std::fs;
use std::io::Write;
use std::path::Path;

use crate::channels::{LIVE, add_release, pin, promote, replace, studio, withdraw};
use crate::following::{expect, id, origin};
use crate::harness::{Launch, MIB, Process, free_port};
use crate::http::Site;
use crate::uploads::site;
use crate::web::{reply, scripted};

fn has(launch: &Launch, number: u8) -> bool {
    launch.has(&format!("store/releases/{}", id(launch, number)))
}

/// A server tries to delete once a second, and reports as often.
fn let_it_tidy(server: &mut Process) {
    (0..4).for_each(|_| _ = server.expect("progress"));
}

/// Returns the first channel. The store has seen the second, which lists only the second release.
fn promoted_twice(launch: &Launch) -> Vec<u8> {
    let first = promote(launch, 1, "");
    let mut server = origin(launch, LIVE, "");
    expect(&mut server, "started", launch, 1);
    launch.copy("store/channels", "earlier-channels");
    promote(launch, 2, "");
    expect(&mut server, "started", launch, 2);
    first
}

#[test]
fn nothing_is_deleted_on_the_word_of_a_kept_channel() {
    let launch = studio("--open");
    promoted_twice(&launch);
    launch.copy("earlier-channels", "store/channels");
    fs::remove_file(launch.path(LIVE)).unwrap();
    let_it_tidy(&mut origin(&launch, LIVE, ""));
    assert!(has(&launch, 2));
}

#[test]
fn nor_on_that_of_a_stale_one_whose_path_is_spelled_anew_or_whose_copy_has_rotted() {
    let launch = studio("--open");
    replace(&launch, LIVE, &promoted_twice(&launch));
    let_it_tidy(&mut origin(&launch, &format!("./{LIVE}"), ""));
    assert!(has(&launch, 2));
    for kept in fs::read_dir(launch.path("store/channels")).unwrap() {
        fs::write(kept.unwrap().path(), "rot").unwrap();
    }
    let mut server = origin(&launch, LIVE, "");
    let_it_tidy(&mut server);
    assert!(has(&launch, 2));
    promote(&launch, 3, "--earlier 0");
    expect(&mut server, "dropped", &launch, 1);
    // The two are dropped in either order.
    let_it_tidy(&mut server);
    assert!(!has(&launch, 2));
}

#[test]
fn a_channel_that_could_not_be_kept_is_kept_once_the_disk_takes_it() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    expect(&mut server, "started", &launch, 1);
    let kept = fs::read_dir(launch.path("store/channels")).unwrap().next().unwrap().unwrap().path();
    fs::create_dir(kept.with_extension("new")).unwrap();
    let second = promote(&launch, 2, "");
    server.expect("channel_failed");
    fs::remove_dir(kept.with_extension("new")).unwrap();
    site.wait_until(|_| fs::read(&kept).unwrap() == second);
}

#[test]
fn a_beta_that_has_never_been_made_keeps_nothing_from_being_deleted() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, &format!("{LIVE} {}/beta.channel", site(&launch)), "");
    expect(&mut server, "started", &launch, 1);
    promote(&launch, 2, "--earlier 0");
    expect(&mut server, "dropped", &launch, 1);
}

#[test]
fn while_a_channel_is_unread_only_what_another_has_dropped_is_deleted() {
    let (launch, both) = (studio("--open"), format!("{LIVE} beta.channel"));
    promote(&launch, 1, "");
    launch.succeed(&crate::channels::promotion(3, "beta.channel"));
    let mut server = origin(&launch, &both, "");
    [1, 3].into_iter().for_each(|it| expect(&mut server, "progress", &launch, it));
    server.terminate().end();
    std::fs::remove_file(launch.path("beta.channel")).unwrap();
    std::fs::remove_dir_all(launch.path("r3/public/objects")).unwrap();

    let mut server = origin(&launch, &both, "");
    expect(&mut server, "started", &launch, 1);
    promote(&launch, 2, "--earlier 0");
    expect(&mut server, "dropped", &launch, 1);
    let are_kept = [1, 2, 3].map(|it| launch.has(&format!("store/releases/{}", id(&launch, it))));
    assert_eq!(are_kept, [false, true, true]);
    launch.start("update r3/public/release.manifest --install beta").expect_success();
}

#[test]
fn a_dropped_release_leaves_nothing_in_the_state_folder() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut seeder = launch.start(&format!("seed --follow {LIVE} --store store"));
    expect(&mut seeder, "started", &launch, 1);
    let state = format!("store/state/also/{:.16}", id(&launch, 1));
    launch.write(&format!("{state}/repair.7"), "blocks");
    promote(&launch, 2, "--earlier 0");
    expect(&mut seeder, "dropped", &launch, 1);
    assert!(!launch.has(&state));
}

#[test]
fn a_restarted_origin_looks_for_withdrawals_where_the_channels_url_leads() {
    let launch = studio("--open");
    let root = launch.path("");
    let site = scripted(move |path, caller| match path.strip_prefix("/game/") {
        None if path.ends_with(LIVE) => {
            // The kept channel is in use by the time that this comes.
            std::thread::sleep(std::time::Duration::from_millis(300));
            let head = format!(
                "HTTP/1.1 302 \r\nLocation: /game{path}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
            );
            caller.write_all(head.as_bytes()).ok();
        }
        Some(name) if let Ok(bytes) = fs::read(root.join(Path::new(name))) => {
            reply(caller, 200, &bytes)
        }
        _ => reply(caller, 404, b""),
    });
    [1, 2].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    expect(&mut origin(&launch, &format!("{site}/{LIVE}"), ""), "started", &launch, 1);
    let mut second = origin(&launch, &format!("{site}/{LIVE}"), "");
    expect(&mut second, "started", &launch, 1);
    withdraw(&launch, 1);
    expect(&mut second, "withdrawn", &launch, 1);
}

#[test]
fn a_new_seeder_serves_the_earlier_releases_whose_objects_came_with_the_live_one() {
    let launch = Launch::new(MIB, "");
    fs::create_dir(launch.path("build")).unwrap();
    for (number, pak) in
        (1..=3).zip([&launch.bytes[..], &launch.bytes[1..9000], &launch.bytes[2..9000]])
    {
        launch.write(&format!("build/{number}.pak"), pak);
        let base = if number > 1 {
            format!("--keys r1 --base r{}/public", number - 1)
        } else {
            String::new()
        };
        crate::updates::release(&launch, "build", &format!("--open --out r{number} {base}"));
        promote(&launch, number, "");
    }
    let url = format!("{}/{LIVE}", site(&launch));
    let _origin = origin(&launch, &url, "");
    let mut seeder = launch.start(&format!("seed --follow {url} --store seeder {}", pin(&launch)));
    (1..=3).for_each(|number| expect(&mut seeder, "started", &launch, number));
}

#[test]
fn restarted_seeders_find_each_other_by_another_channels_list() {
    let launch = studio("");
    promote(&launch, 1, "");
    launch.succeed("promote r2/public/release.manifest --channel beta.channel --publisher-key r1/publisher.key");
    let seeders = ["a", "b"].map(|name| {
        let (key, port) = (launch.succeed(&format!("identity --state {name}/state")), free_port());
        let ticket = format!("ticket {LIVE} {key} --key r1/admission.key --seeder --all-releases");
        launch.write(&format!("{name}.ticket"), launch.succeed(&ticket));
        let own = format!("--store {name} --ticket {name}.ticket --listen 127.0.0.1:{port}");
        (
            format!("seed --follow {LIVE} beta.channel {own} --json"),
            format!("west {key}@127.0.0.1:{port}\n"),
        )
    });
    let start = || seeders.each_ref().map(|it| Process::spawn(launch.command(&it.0)));
    start().iter_mut().for_each(|it| expect(it, "started", &launch, 2));
    launch.write("seeders.txt", seeders.each_ref().map(|it| it.1.as_str()).concat());
    launch.succeed(&format!("list-seeders {LIVE} seeders.txt --key r1/publisher.key"));
    let beta = id(&launch, 2);
    start()[0].wait_until(|it| it["patch"] == beta && it["links"] == 1).unwrap();
}

#[test]
fn an_added_origin_passes_over_earlier_releases_and_needs_no_state_folder_to_restart() {
    let launch = studio("--open");
    [1, 2].into_iter().for_each(|number| drop(promote(&launch, number, "")));
    let mut first = origin(&launch, LIVE, "");
    expect(&mut first, "started", &launch, 2);
    let addition = format!("--add-origin localhost:{}", free_port());
    launch.succeed(&format!("amend {LIVE} --publisher-key r2/publisher.key {addition}"));
    for _ in 0..2 {
        let line =
            format!("origin --follow {LIVE} --store added --key r2/origin-1.key --no-http --json");
        let mut added = Process::spawn(launch.command(&line));
        let_it_tidy(&mut added);
        added.terminate().expect_success();
        assert_eq!(added.count("ended"), 0);
        fs::remove_dir_all(launch.path("added/state")).unwrap();
    }
}

#[test]
fn a_paused_server_copies_nothing() {
    let launch = Launch::new(MIB, "");
    add_release(&launch, 1, "--open");
    add_release(&launch, 2, "--open --keys r1");
    promote(&launch, 1, "");
    let (input, mut orders) = std::io::pipe().unwrap();
    let follow = format!("--follow {}/{LIVE} --store store {}", site(&launch), pin(&launch));
    let mut command = launch
        .command(&format!("origin {follow} --key r1/origin-0.key --no-http --json --commands"));
    command.stdin(input);
    let mut server = Process::spawn(command);
    expect(&mut server, "started", &launch, 1);
    writeln!(orders, r#"{{"command":"pause"}}"#).unwrap();
    server.expect("accepted");
    promote(&launch, 2, "");
    let_it_tidy(&mut server);
    assert_eq!(server.count("started"), 1);
    writeln!(orders, r#"{{"command":"resume"}}"#).unwrap();
    expect(&mut server, "started", &launch, 2);
}

#[test]
fn a_damaged_copy_of_a_channel_is_written_again_and_still_holds_up_deleting() {
    let launch = studio("--open");
    let stale = promoted_twice(&launch);
    replace(&launch, LIVE, &stale);
    let kept = fs::read_dir(launch.path("store/channels")).unwrap().next().unwrap().unwrap().path();
    fs::write(&kept, "rot").unwrap();
    expect(&mut origin(&launch, LIVE, ""), "started", &launch, 1);
    assert_eq!(fs::read(&kept).unwrap(), stale);
    let_it_tidy(&mut origin(&launch, LIVE, ""));
    assert!(has(&launch, 2));
}

#[test]
fn a_finished_beta_keeps_no_later_release_from_being_deleted() {
    let (launch, both) = (studio("--open"), format!("{LIVE} beta.channel"));
    launch.succeed("promote r1/public/release.manifest --channel beta.channel --publisher-key r1/publisher.key");
    expect(&mut origin(&launch, &both, ""), "started", &launch, 1);
    fs::remove_file(launch.path("beta.channel")).unwrap();
    promote(&launch, 2, "");
    let mut server = origin(&launch, &both, "");
    expect(&mut server, "started", &launch, 2);
    promote(&launch, 3, "--earlier 0");
    expect(&mut server, "started", &launch, 3);
    expect(&mut server, "dropped", &launch, 2);
    assert!(has(&launch, 1) && !has(&launch, 2));
}

#[test]
fn a_following_server_sets_aside_a_folder_that_has_an_objects_name() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    expect(&mut origin(&launch, LIVE, ""), "progress", &launch, 1);
    let manifest =
        patchswarm_runtime::files::read_manifest(&launch.path("r1/public/release.manifest"));
    let path =
        launch.path(&format!("store/objects/{}", manifest.unwrap().object(0).unwrap().path()));
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    expect(&mut origin(&launch, LIVE, ""), "started", &launch, 1);
    assert!(path.is_file() && launch.has("store/objects.set-aside"));
}
