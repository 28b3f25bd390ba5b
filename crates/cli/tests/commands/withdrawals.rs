//! A withdrawal is never forgotten, outrun or confirmed too soon.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{fs, thread};

use patchswarm_runtime::files;
use patchswarm_trust::{Change, Statement};

use crate::harness::{GENERATION, Launch, MIB, Process, free_port};
use crate::statements::{AS_PUBLISHER, NOT_ALL_TOLD, STATEMENT, announce};
use crate::update_faults::{can_run, fetch_everything};
use crate::updates::{self, MANIFEST};
use crate::web::{reply, scripted};

const WITHDRAW: &str =
    "withdraw pub/patch.manifest --publisher-key pub/publisher.key --reason crashes";

/// The file of a withdrawal that nobody has been told of.
pub(crate) fn withdrawal(launch: &Launch) -> Vec<u8> {
    withdrawal_of(launch, "pub/patch.manifest", "pub/publisher.key")
}

pub(crate) fn withdrawal_of(launch: &Launch, manifest: &str, key: &str) -> Vec<u8> {
    let manifest = files::read_manifest(&launch.path(manifest)).unwrap();
    let publisher = files::read_key(&launch.path(key)).unwrap();
    let change = Change::Withdrawal { reason: "crashes".into() };
    Statement::to_file([&Statement::issue(&manifest, &publisher, change)])
}

/// Where the origin keeps its statements.
pub(crate) fn kept_by_origin(launch: &Launch) -> String {
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    format!("pub/origin-0.key.state/{}.statement", manifest.id())
}

/// On the port that the manifest or a statement gives it, which is returned too.
fn origin_where_listed(launch: &Launch, index: u8) -> (Process, u16) {
    let line =
        format!("origin pub/patch.manifest patch --key pub/origin-{index}.key --no-http --json");
    let mut origin = Process::spawn(launch.command(&line));
    let listen = origin.expect("started")["listen"].take();
    (origin, listen.as_str().unwrap().rsplit(':').next().unwrap().parse().unwrap())
}

#[test]
fn it_is_confirmed_only_once_it_is_on_the_disk() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let memory = format!("pub/origin-0.key.state/games/{}", manifest.game().unwrap().id());
    let drafts = ["new", "spare.new"].map(|it| launch.path(&format!("{memory}.{it}")));
    drafts.iter().for_each(|it| fs::create_dir_all(it.join("in-the-way")).unwrap());
    launch.fail(WITHDRAW, 7, "could not save");
    origin.expect("withdrawn");

    drafts.iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    announce(&launch, "withdraw", "--reason crashes");
    origin.kill().end();
    let _origin = launch.origin();
    launch.get("out", "").expect_failure(11, "crashes");
}

#[test]
fn an_origin_that_has_said_withdrawn_has_it_on_the_disk() {
    let launch = Launch::new(MIB, "--open");
    launch.write(STATEMENT, withdrawal(&launch));
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --json --no-http";
    let mut origin = launch.command(&format!("{line} --listen 127.0.0.1:0"));
    launch.preload(&mut origin, "int fsync(int file) { return usleep(500000); }");
    Process::spawn(origin).expect("withdrawn");
    assert!(launch.has(&kept_by_origin(&launch)));
}

#[test]
fn an_origins_slow_disk_is_waited_for() {
    let launch = Launch::new(MIB, "--open");
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --json --no-http";
    let mut origin = launch.command(&format!("{line} --listen 127.0.0.1:{}", launch.port));
    launch.preload(
        &mut origin,
        r#"int fsync(int file) { return access("slow", F_OK) ? 0 : sleep(2); }"#,
    );
    let mut origin = Process::spawn(origin);
    origin.expect("started");
    launch.write("slow", "");
    launch.succeed(WITHDRAW);
}

/// The sync ends just after a link would have been closed, and before the next call.
#[test]
fn a_player_with_a_slow_disk_confirms_it_before_it_exits() {
    let launch = Launch::new(MIB, "--open");
    launch.write("theirs", launch.read("pub/patch.manifest"));
    let mut player = launch.command("get theirs --output out --json --listen 127.0.0.1:0");
    let slow_once = r#"int fsync(int file) { return unlink("slow") ? 0 : usleep(2130000); }"#;
    launch.preload(&mut player, slow_once);
    let mut player = Process::spawn(player);
    let contact = player.contact();
    player.expect("progress");
    launch.write("slow", "");
    launch.fail(&format!("{WITHDRAW} {contact}"), 7, NOT_ALL_TOLD);
    player.expect_failure(11, "crashes");
}

/// For its first moment, a player of an open patch has no ticket, and turns callers away.
#[test]
fn a_player_that_has_hung_up_on_the_publisher_still_confirms_it() {
    let launch = Launch::new(MIB, "--open");
    launch.write("theirs", launch.read("pub/patch.manifest"));
    let mut player = launch.start("get theirs --output out");
    launch.fail(&format!("{WITHDRAW} {}", player.contact()), 7, NOT_ALL_TOLD);
    player.expect_failure(11, "crashes");
}

#[test]
fn one_that_came_in_a_file_outlasts_the_file() {
    let launch = Launch::new(MIB, "--open");
    launch.write(STATEMENT, withdrawal(&launch));
    let mut origin = launch.origin();
    origin.expect("withdrawn");
    origin.terminate().expect_success();
    launch.get("early", "").expect_failure(11, "crashes");

    fs::remove_file(launch.path(STATEMENT)).unwrap();
    launch.get("early", "").expect_failure(11, "crashes");
    let _origin = launch.origin();
    launch.get("late", "").expect_failure(11, "crashes");
}

#[test]
fn a_kept_statement_that_cannot_be_read_is_not_taken_for_none() {
    let launch = Launch::new(MIB, "--open");
    fs::create_dir_all(launch.path(&kept_by_origin(&launch))).unwrap();
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --no-http";
    launch.start(line).expect_failure(1, ".statement");
}

#[test]
fn a_web_server_that_fails_is_not_taken_to_have_no_statement() {
    let launch = Launch::new(MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let (bytes, pin) = (manifest.to_bytes(), manifest.publisher());
    let url = scripted(move |path, caller| match path.strip_suffix(".statement") {
        Some(status) => reply(caller, status[1..].parse().unwrap(), b""),
        None => reply(caller, 200, &bytes),
    });
    let get =
        |status: u16| launch.start(&format!("get {url}/{status} --publisher {pin} --output patch"));
    get(503).expect_failure(7, "503.statement");
    get(404).expect_success();
    get(403).expect_success();
}

#[test]
fn origins_that_were_moved_or_added_are_still_found_afterwards() {
    let (launch, ports) = (Launch::new(MIB, "--open"), [free_port(), free_port()]);
    let origin = launch.origin();
    let servers =
        format!("--move-origin 0=localhost:{} --add-origin localhost:{}", ports[0], ports[1]);
    launch.succeed(&format!("amend {AS_PUBLISHER} {servers}"));
    drop(origin);
    launch.fail(WITHDRAW, 7, "no peer answered");

    let origins = [0, 1].map(|index| origin_where_listed(&launch, index));
    assert_eq!(origins.each_ref().map(|(_, port)| *port), ports);
    assert_eq!(launch.succeed(WITHDRAW).matches("told").count(), 2);

    drop(origins);
    fs::remove_file(launch.path(STATEMENT)).unwrap();
    assert_eq!([0, 1].map(|index| origin_where_listed(&launch, index).1), ports);
}

#[test]
fn a_quick_mirror_does_not_outrun_the_withdrawal_that_lies_on_it() {
    let launch = Launch::new(GENERATION, "--open");
    let (patch, statement) = (launch.bytes.clone(), withdrawal(&launch));
    let url = scripted(move |path, caller| match path {
        "/patch" => reply(caller, 200, &patch),
        _ => {
            thread::sleep(Duration::from_secs(2));
            reply(caller, 200, &statement);
        }
    });
    launch.get("out", &format!("--mirror {url}/patch")).expect_failure(11, "crashes");
    assert!(!launch.has("out"));
}

#[test]
fn a_mirror_that_fails_at_first_to_give_the_withdrawal_is_asked_again() {
    let launch = Launch::new(GENERATION, "--open");
    let (patch, statement, asked) = (launch.bytes.clone(), withdrawal(&launch), AtomicU32::new(0));
    let url = scripted(move |path, caller| match path {
        "/patch" => reply(caller, 200, &patch),
        _ if asked.fetch_add(1, Ordering::SeqCst) < 2 => reply(caller, 503, b""),
        _ => reply(caller, 200, &statement),
    });
    launch.get("out", &format!("--mirror {url}/patch")).expect_failure(11, "crashes");
    assert!(!launch.has("out"));
}

#[test]
fn an_install_remembers_one_that_lay_beside_its_manifest() {
    let (launch, file) = (updates::released("--open"), format!("{MANIFEST}.statement"));
    let _origin = updates::origin(&launch, "--no-http");
    let update = || launch.start(&format!("update {MANIFEST} --install game"));
    launch.write(&file, withdrawal_of(&launch, MANIFEST, "pub2/publisher.key"));
    update().expect_failure(11, "crashes");

    fs::remove_file(launch.path(&file)).unwrap();
    update().expect_failure(11, "crashes");
    updates::assert_holds(&launch, "game", "v1");
}

/// Here the files are in place already, and one is left to delete.
#[test]
fn an_update_that_needs_no_download_hears_of_it_from_the_origin() {
    let launch = updates::released("--open");
    fs::copy(launch.path("v2/data/pak"), launch.path("game/data/pak")).unwrap();
    launch.write("game/added", "added");
    let origin = updates::origin(&launch, "--no-http");
    launch.succeed(&format!("withdraw {MANIFEST} --publisher-key pub2/publisher.key"));
    fs::remove_file(launch.path(&format!("{MANIFEST}.statement"))).unwrap();

    let update = || launch.start(&format!("update {MANIFEST} --install game"));
    update().expect_failure(11, "withdrawn");
    drop(origin);
    update().expect_failure(11, "withdrawn");
    assert!(launch.has("game/dropped"));
}

#[test]
fn an_update_that_needs_no_download_hears_of_it_from_a_mirror() {
    let launch = updates::released("--open");
    let manifest = files::read_manifest(&launch.path(MANIFEST)).unwrap();
    let publisher = files::read_key(&launch.path("pub2/publisher.key")).unwrap();
    let change = Change::Withdrawal { reason: "crashes".into() };
    let file = Statement::to_file([&Statement::issue(&manifest, &publisher, change)]);
    let url = scripted(move |_, caller| reply(caller, 200, &file));
    let line = format!("update {MANIFEST} --install v2 --mirror {url}");
    launch.start(&line).expect_failure(11, "crashes");
}

/// Its peer has the whole download, and holds the state folder while the update asks.
#[test]
fn an_update_that_would_have_lingered_remembers_what_it_was_told() {
    if !can_run("strace true") {
        return;
    }
    let (launch, in_place) = (updates::released("--open"), "--max-disk 5MiB");
    fetch_everything(&launch, in_place);
    let origin = updates::origin(&launch, "--no-http");
    launch.succeed(&format!("withdraw {MANIFEST} --publisher-key pub2/publisher.key"));
    fs::remove_file(launch.path(&format!("{MANIFEST}.statement"))).unwrap();

    let line = format!("update {MANIFEST} --install game {in_place}");
    launch.start(&format!("{line} --linger 1s")).expect_failure(11, "withdrawn");
    drop(origin);
    launch.start(&line).expect_failure(11, "withdrawn");
    updates::assert_holds(&launch, "game", "v1");
}

#[test]
fn an_output_that_has_rotted_keeps_its_name_if_the_patch_turns_out_to_be_withdrawn() {
    let folder = crate::folders::folder_launch(GENERATION, "--open");
    for (launch, rotten) in [(Launch::new(MIB + 5, "--open"), "out"), (folder, "out/data/world")] {
        let _origin = launch.origin();
        launch.get("out", "").expect_success();
        launch.rot(rotten);
        let before = launch.read(rotten);
        launch.succeed(WITHDRAW);
        fs::remove_file(launch.path(STATEMENT)).unwrap();
        for _ in 0..2 {
            launch.get("out", "").expect_failure(11, "crashes");
            assert!(launch.read(rotten) == before && !launch.has("out.repairing"));
        }
    }
}

/// Leaves the rotten output at `out.partial`, with no origin running.
fn find_rot_and_die(launch: &Launch, rotten: &str) -> Vec<u8> {
    let mut origin = launch.origin();
    launch.get("out", "").expect_success();
    origin.kill().end();
    launch.rot(rotten);
    let before = launch.read(rotten);
    let mut first = launch.get("out", "");
    first.expect("started");
    first.kill().end();
    assert!(launch.has("out.partial"));
    before
}

#[test]
fn an_output_that_has_rotted_gets_its_name_back_if_a_later_run_hears_of_the_withdrawal() {
    for is_beside_the_manifest in [false, true] {
        let folder = crate::folders::folder_launch(GENERATION, "--open");
        let file = Launch::new(MIB + 5, "--open");
        for (launch, rotten) in [(file, "out"), (folder, "out/data/world")] {
            let before = find_rot_and_die(&launch, rotten);
            let _origin = launch.origin();
            launch.succeed(WITHDRAW);
            if !is_beside_the_manifest {
                fs::remove_file(launch.path(STATEMENT)).unwrap();
            }
            launch.get("out", "").expect_failure(11, "crashes");
            assert!(launch.read(rotten) == before && !launch.has("out.repairing"));
        }
    }
}

/// As `find_rot_and_die`, for a folder or a file. The player then gives the rotten file this length, or deletes it.
fn find_rot_and_reshape(is_folder: bool, len: Option<usize>) -> (Launch, &'static str) {
    let (launch, rotten) = match is_folder {
        true => (crate::folders::folder_launch(GENERATION, "--open"), "out/data/world"),
        false => (Launch::new(MIB + 5, "--open"), "out"),
    };
    find_rot_and_die(&launch, rotten);
    let waiting = rotten.replacen("out", "out.partial", 1);
    match len {
        Some(len) => launch.write(&waiting, vec![7; len]),
        None => fs::remove_file(launch.path(&waiting)).unwrap(),
    }
    (launch, rotten)
}

const RESHAPINGS: [(bool, Option<usize>); 5] = [
    (true, None),
    (true, Some(9)),
    (true, Some(2 * MIB)),
    (false, Some(9)),
    (false, Some(2 * MIB)),
];

#[test]
fn so_does_one_in_which_the_player_has_deleted_or_resized_a_file_meanwhile() {
    for is_beside_the_manifest in [false, true] {
        for (is_folder, len) in RESHAPINGS {
            let (launch, rotten) = find_rot_and_reshape(is_folder, len);
            let _origin = launch.origin();
            launch.succeed(WITHDRAW);
            if !is_beside_the_manifest {
                fs::remove_file(launch.path(STATEMENT)).unwrap();
            }
            launch.get("out", "").expect_failure(11, "crashes");
            assert!(launch.has("out") && !launch.has("out.set-aside"), "{rotten} {len:?}");
            assert!(fs::read(launch.path(rotten)).ok() == len.map(|len| vec![7; len]));
        }
    }
}

#[test]
fn with_no_withdrawal_such_an_output_is_repaired_and_what_the_player_wrote_is_set_aside() {
    for (is_folder, len) in RESHAPINGS {
        let (launch, rotten) = find_rot_and_reshape(is_folder, len);
        let _origin = launch.origin();
        launch.get("out", "").expect_success();
        assert!(launch.read(rotten) == launch.read(&rotten.replacen("out", "patch", 1)));
        if let Some(len) = len {
            let aside = crate::folders::tree(&launch.path("out.set-aside"));
            let kept = aside.into_values().flatten().flat_map(|(bytes, _)| bytes);
            assert!(kept.filter(|&byte| byte == 7).count() >= len, "{rotten} {len}");
        }
    }
}

#[test]
fn a_repair_on_request_asks_before_it_touches_an_output_that_waits() {
    let (launch, _) = find_rot_and_reshape(true, Some(2 * MIB));
    let _origin = launch.origin();
    launch.succeed(WITHDRAW);
    fs::remove_file(launch.path(STATEMENT)).unwrap();
    launch.get("out", "--repair").expect_failure(11, "crashes");
    assert!(launch.read("out.partial/data/world") == vec![7; 2 * MIB]);
    launch.get("out", "").expect_failure(11, "crashes");
    assert!(launch.has("out"));
}

/// Only the first generation can be had, so the repair cannot end.
#[test]
fn one_that_is_half_repaired_does_not() {
    let launch = Launch::new(MIB + 5, "--open");
    find_rot_and_die(&launch, "out");
    let mut served = launch.bytes.clone();
    served[GENERATION..].fill(0);
    let url = crate::web::scripted_by_head(move |path, head, caller| {
        let range = head.iter().find_map(|it| it.strip_prefix("range: bytes=")?.split_once('-'));
        let Some((first, last)) = range.filter(|_| path == "/patch") else {
            return reply(caller, 404, b"");
        };
        reply(caller, 206, &served[first.parse().unwrap()..=last.parse().unwrap()]);
    });
    let mut repair = launch.get("out", &format!("--mirror {url}/patch"));
    repair.expect_verified(GENERATION);
    repair.kill().end();

    launch.write(STATEMENT, withdrawal(&launch));
    launch.get("out", "").expect_failure(11, "crashes");
    assert!(!launch.has("out"));
}
