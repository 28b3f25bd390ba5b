//! `amend` refuses what would harm a launch, before it signs or writes anything.

use patchswarm_runtime::{files, load_manifest};
use patchswarm_trust::{Change, Statement};

use crate::harness::{Launch, MIB, Process, free_port};
use crate::statements::{AS_PUBLISHER, STATEMENT};
use crate::updates::{self, MANIFEST};

/// It has its own copy of the manifest, and so finds no statement by itself.
pub(crate) fn distant_origin(launch: &Launch, index: u8, port: u16) -> Process {
    launch.write(&format!("manifest-{index}"), launch.read("pub/patch.manifest"));
    let line = format!("origin manifest-{index} patch --key pub/origin-{index}.key --no-http");
    let mut origin =
        Process::spawn(launch.command(&format!("{line} --json --listen 127.0.0.1:{port}")));
    origin.expect("started");
    origin
}

#[test]
fn a_mistyped_address_is_never_signed() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    for typo in ["--add-origin ::1:7400", "--move-origin 0=10.0.0.256:7400"] {
        launch.fail(&format!("amend {AS_PUBLISHER} {typo}"), 2, "not an origin's address");
    }
    assert!(!launch.has(STATEMENT) && !launch.has("pub/origin-1.key"));
    launch.fail("publish patch --origin 10.0.0.256:7400 --out other", 2, "not an origin's address");
}

#[test]
fn an_origin_that_peers_could_not_reach_from_their_socket_is_never_signed() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    for change in ["--add-origin [::1]:7400", "--move-origin 0=[::1]:7400"] {
        launch.fail(&format!("amend {AS_PUBLISHER} {change}"), 2, "no peer could reach");
    }
    assert!(!launch.has(STATEMENT) && !launch.has("pub/origin-1.key"));
    let line = "publish patch --origin [::1]:7400 127.0.0.1:7401 --out other";
    launch.fail(line, 2, "no peer could reach");
}

#[test]
fn an_origin_whose_name_makes_no_url_stops_nobody_and_can_be_put_right() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-origin xn--a.localhost:1"));
    launch.get("out", "").expect_success();
    launch.succeed(&format!("amend {AS_PUBLISHER} --move-origin 1=localhost:1 --origins-down"));
}

#[test]
fn nothing_is_built_on_a_list_that_nobody_has_confirmed_unless_that_is_asked_for() {
    let launch = Launch::new(MIB, "--open");
    let line = format!("amend {AS_PUBLISHER} --add-origin localhost:1");
    launch.fail(&line, 7, "--origins-down");
    assert!(!launch.has(STATEMENT) && !launch.has("pub/origin-1.key"));
    launch.fail(&format!("{line} --origins-down"), 7, "has not heard yet");
    assert!(launch.has(STATEMENT) && launch.has("pub/origin-1.key"));
}

#[test]
fn a_releases_mirror_is_named_by_its_public_folder() {
    let launch = updates::released("--open --mirror http://localhost:1/old");
    let mut origin = updates::origin(&launch, "");
    let mirrors = "--remove-mirror http://localhost:1/old --add-mirror http://localhost:1/new";
    launch.succeed(&format!("amend {MANIFEST} --publisher-key pub2/publisher.key {mirrors}"));
    let expected = serde_json::json!(["http://localhost:1/new/objects"]);
    assert_eq!(origin.expect("amended")["mirrors"], expected);
}

#[test]
fn amendments_that_are_started_together_all_take_effect() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    // The second does not hear from the origin that the first has added.
    let line = format!("amend {AS_PUBLISHER} --origins-down");
    let amend = |port| launch.command(&format!("{line} --add-origin localhost:{port}"));
    let commands = [1, 3].map(|port| Process::spawn(amend(port)));
    commands.into_iter().for_each(|mut command| command.expect_success());
    origin.expect("amended");
    assert_eq!(origin.expect("amended")["origins"].as_array().unwrap().len(), 3);
    assert!(launch.has("pub/origin-1.key") && launch.has("pub/origin-2.key"));
}

#[test]
fn an_amendment_builds_on_one_that_another_machine_has_made() {
    let (launch, laptop) = (Launch::new(MIB, "--open"), Launch::new(1, ""));
    let _origin = distant_origin(&launch, 0, launch.port);
    ["pub/patch.manifest", "pub/publisher.key"]
        .iter()
        .for_each(|it| laptop.write(it, launch.read(it)));
    laptop.succeed(&format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1/a"));
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1/b"));
    let manifest = load_manifest(&launch.path("pub/patch.manifest"), None).unwrap();
    assert_eq!(manifest.terms().mirrors, ["http://localhost:1/a", "http://localhost:1/b"]);
}

/// The slow one has read the ledger, and is held at its first write while the other runs.
#[test]
fn of_two_amendments_that_cross_none_is_lost_in_silence() {
    let (launch, laptop) = (Launch::new(MIB, "--open"), Launch::new(1, ""));
    let mut origin = distant_origin(&launch, 0, launch.port);
    for name in ["pub/patch.manifest", "pub/publisher.key"] {
        laptop.write(name, launch.read(name));
    }
    let line = |mirror| format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1/{mirror}");
    let mut slow = launch.command(&line("b"));
    let held_once = r#"int fsync(int file) {
        if (access("held", F_OK)) for (creat("held", 0600); access("go", F_OK);) usleep(10000);
        return 0;
    }"#;
    launch.preload(&mut slow, held_once);
    let mut slow = Process::spawn(slow);
    while !launch.has("held") {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    laptop.succeed(&line("a"));
    origin.expect("amended");
    launch.write("go", "");
    slow.expect_failure(5, "run both again");
    laptop.succeed(&line("a"));
    launch.succeed(&line("b"));
    let manifest = load_manifest(&launch.path("pub/patch.manifest"), None).unwrap();
    assert_eq!(manifest.terms().mirrors.len(), 2);
}

#[test]
fn a_removal_that_nobody_heard_of_can_be_run_again() {
    let launch = Launch::new(1000, "--open --mirror http://localhost:1/a");
    let origin = launch.origin();
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1/b"));
    drop(origin);
    let remove = "--remove-mirror http://localhost:1/a --remove-mirror http://localhost:1/b";
    let line = format!("amend {AS_PUBLISHER} {remove}");
    launch.fail(&format!("{line} --origins-down"), 7, "run this again");
    let _origin = distant_origin(&launch, 0, launch.port);
    launch.succeed(&line);
}

#[test]
fn a_removal_can_be_run_again_while_the_origin_is_still_down() {
    let launch = Launch::new(1000, "--open");
    let origin = launch.origin();
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1/b"));
    drop(origin);
    let line = format!("amend {AS_PUBLISHER} --remove-mirror http://localhost:1/b --origins-down");
    launch.fail(&line, 7, "run this again");
    launch.fail(&line, 7, "run this again");
}

/// The silent origin could be the only one to have confirmed a later list.
#[test]
fn nor_on_a_list_that_only_some_origins_have_confirmed() {
    let (launch, port) = (Launch::new(1000, "--open"), free_port());
    let _origin = distant_origin(&launch, 0, launch.port);
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-origin localhost:{port}"));
    std::fs::remove_file(launch.path(STATEMENT)).unwrap();
    let line = format!("amend {AS_PUBLISHER} --add-origin localhost:1");
    launch.fail(&line, 7, &format!("localhost:{port} did not answer"));
    assert!(!launch.has(STATEMENT) && !launch.has("pub/origin-2.key"));

    let _added = distant_origin(&launch, 1, port);
    launch.succeed(&line);
}

#[test]
fn an_origin_that_has_not_moved_yet_is_told_where_it_still_is() {
    let (launch, port) = (Launch::new(1000, "--open"), free_port());
    launch.write(STATEMENT, moved_to(&launch, &format!("localhost:{port}")));
    let mut origin = distant_origin(&launch, 0, port);
    launch.succeed(&format!("amend {AS_PUBLISHER} --move-origin 0=localhost:1"));
    launch.fail(&format!("withdraw {AS_PUBLISHER}"), 7, "from which it has been moved");
    origin.expect("withdrawn");
}

#[test]
fn a_running_server_takes_an_amendment_that_is_put_beside_its_manifest_and_goes_on_looking() {
    let launch = Launch::new(1000, "--open");
    let mut seeder = launch.seed("patch", "");
    seeder.expect("started");
    launch.write(STATEMENT, moved_to(&launch, "localhost:1"));
    assert_eq!(seeder.expect("amended")["origins"][0], "localhost:1");
    launch.write(STATEMENT, crate::withdrawals::withdrawal(&launch));
    seeder.expect("withdrawn");
}

pub(crate) fn moved_to(launch: &Launch, address: &str) -> Vec<u8> {
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let publisher = files::read_key(&launch.path("pub/publisher.key")).unwrap();
    let change = Change::Servers { serial: 1, origins: vec![address.into()], mirrors: Vec::new() };
    Statement::to_file([&Statement::issue(&manifest, &publisher, change)])
}

#[test]
fn one_that_an_older_program_signed_holds_though_it_would_not_be_signed_now() {
    let launch = Launch::new(1000, "--open");
    launch.write(STATEMENT, moved_to(&launch, "[::1]:1"));
    let said = launch.command(&format!("withdraw {AS_PUBLISHER}")).output().unwrap().stdout;
    assert!(String::from_utf8(said).unwrap().contains("no answer  [::1]:1"));
}

#[test]
fn a_damaged_amendment_is_not_passed_over_in_silence() {
    let launch = Launch::new(1000, "--open");
    let _origin = distant_origin(&launch, 0, launch.port);
    let mut file = moved_to(&launch, "localhost:1");
    *file.last_mut().unwrap() ^= 1;
    launch.write(STATEMENT, file);
    let mut amend =
        launch.command(&format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1"));
    let said = String::from_utf8(amend.output().unwrap().stderr).unwrap();
    assert!(said.contains("ignoring a statement"), "{said}");
}

#[test]
fn one_that_is_slow_does_not_overwrite_a_withdrawal_that_was_written_meanwhile() {
    let launch = Launch::new(MIB, "--open");
    let _origin = distant_origin(&launch, 0, launch.port);
    let mut slow = launch.command(&format!("amend {AS_PUBLISHER} --add-mirror http://localhost:1"));
    let held_once = r#"int fsync(int file) {
        if (access("held", F_OK)) for (creat("held", 0600); access("go", F_OK);) usleep(10000);
        return 0;
    }"#;
    launch.preload(&mut slow, held_once);
    let mut slow = Process::spawn(slow);
    while !launch.has("held") {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let withdrawal = crate::withdrawals::withdrawal(&launch);
    launch.write("pub/patch.manifest.statement", &withdrawal);
    launch.write("go", "");
    slow.expect_failure(11, "crashes");
    assert_eq!(launch.read("pub/patch.manifest.statement"), withdrawal);
}

#[test]
fn a_machine_that_an_origin_has_left_does_not_confirm_an_amendment() {
    let launch = Launch::new(1000, "--open");
    let _left_running = distant_origin(&launch, 0, launch.port);
    launch.write(STATEMENT, moved_to(&launch, "localhost:1"));
    let line = format!("amend {AS_PUBLISHER} --origins-down --add-mirror http://localhost:1");
    launch.fail(&line, 7, "from which it has been moved");
}

/// The first origin would otherwise give a later withdrawal the only receipt that seems needed.
#[test]
fn an_added_origin_gets_its_key_only_once_the_others_have_the_addition_at_their_sources() {
    use crate::promotions::{LIVE, promotion, releases};

    let launch = releases(1);
    launch.succeed(&promotion(1));
    launch.copy("www", "cdn");
    let mut origin = crate::following::origin(&launch, "cdn/live.channel", "");
    origin.expect("started");
    let line = format!("amend {LIVE} --publisher-key r1/publisher.key --add-origin localhost:1");
    launch.fail(&line, 7, "cdn/live.channel");
    assert!(!launch.has("r1/origin-1.key"));
    crate::channels::replace(&launch, "cdn/live.channel", &launch.read(LIVE));
    launch.succeed(&line);
    assert!(launch.has("r1/origin-1.key"));
}
