//! What earlier releases of patchswarm left on users' disks still opens. See `../stored/README.md`.

use std::fs;
use std::process::Command;

use patchswarm_runtime::{files, read_statements};
use patchswarm_trust::{Change, Ledger, Statement};

use crate::harness::{GENERATION, Launch, Process, ROOT};
use crate::updates::{assert_holds, release};
use crate::withdrawals::withdrawal_of;

const ALL: [&str; 7] =
    ["5455195", "892281a", "1607d67b", "f24b8f31", "fea3be8c", "7b128498", "8d381e4a"];
const WITH_RELEASES: [&str; 6] =
    ["892281a", "1607d67b", "f24b8f31", "fea3be8c", "7b128498", "8d381e4a"];

/// A ledger knows the folder in which its channel was last promoted.
const FRESH_CHECKOUT: &str = "--same-channel";

pub(crate) fn unpacked(commit: &str) -> Launch {
    let mut launch = with_archive(commit);
    launch.bytes = launch.read("patch");
    launch
}

pub(crate) fn with_archive(name: &str) -> Launch {
    println!("stored by {name}");
    let (launch, mut tar) = (Launch::new(0, ""), Command::new("tar"));
    tar.args(["-xzf", &format!("{ROOT}/crates/cli/tests/stored/{name}.tar.gz")]);
    assert!(tar.current_dir(launch.path("")).status().unwrap().success());
    launch
}

/// Starts the origin of a stored manifest. Tests cannot share its port, so it is moved first.
fn origin(launch: &Launch, out: &str, manifest: &str, path: &str) -> Process {
    let signed = files::read_manifest(&launch.path(&format!("{out}/{manifest}"))).unwrap();
    let publisher = files::read_key(&launch.path(&format!("{out}/publisher.key"))).unwrap();
    let address = format!("127.0.0.1:{}", launch.port);
    let moved = Change::Servers { serial: 1, origins: vec![address.clone()], mirrors: vec![] };
    let statement = Statement::to_file([&Statement::issue(&signed, &publisher, moved)]);
    launch.write(&format!("{out}/{manifest}.statement"), statement);
    let line = format!("origin {out}/{manifest} {path} --key {out}/origin-0.key --json");
    let mut origin = Process::spawn(launch.command(&format!("{line} --listen {address}")));
    origin.expect("started");
    origin
}

pub(crate) fn line_in(launch: &Launch, name: &str) -> String {
    files::text(&launch.read(name)).trim().into()
}

#[test]
fn keys_identities_and_tickets_are_the_same_today() {
    for launch in ALL.map(unpacked) {
        let peer = launch.succeed("identity --state saved.state");
        assert_eq!(peer, line_in(&launch, "saved.id"));
        // A ticket is signed over the patch's id, so that is unchanged too.
        let line = format!("ticket file/patch.manifest {peer} --key file/admission.key");
        assert_eq!(launch.succeed(&line), line_in(&launch, "saved.ticket"));
    }
}

#[test]
fn an_unfinished_download_goes_on_from_what_it_had() {
    for commit in ALL {
        let launch = unpacked(commit);
        let _origin = origin(&launch, "file", "patch.manifest", "patch");
        let partial = launch.read("unfinished.partial");
        let generations = partial.chunks(GENERATION).zip(launch.bytes.chunks(GENERATION));
        let had = generations.filter(|(found, right)| found == right).count() * GENERATION;
        assert!(had > 0);

        let line = "get file/patch.manifest --output unfinished --ticket unfinished.ticket";
        let mut player = launch.start(line);
        assert_eq!(player.expect("started")["peer"], line_in(&launch, "unfinished.id"));
        let fetched = player.expect("saved")["swarm_bytes"].as_u64().unwrap() as usize;
        player.expect_success();
        launch.assert_is_the_patch("unfinished");
        assert!(fetched < launch.bytes.len() - had / 2, "it had {had}, and fetched {fetched}");
    }
}

#[test]
fn a_finished_download_needs_nothing_fetched() {
    for commit in ALL {
        let launch = unpacked(commit);
        let _origin = origin(&launch, "file", "patch.manifest", "patch");
        let mut player =
            launch.start("get file/patch.manifest --output saved --ticket saved.ticket");
        assert_eq!(player.expect("saved")["swarm_bytes"], 0);
        player.expect_success();
        launch.assert_is_the_patch("saved");
    }
}

#[test]
fn a_folder_is_served_and_fetched() {
    for commit in ALL {
        let launch = unpacked(commit);
        let _origin = origin(&launch, "folder", "patch.manifest", "v1");
        launch.start("get folder/patch.manifest --output copy").expect_success();
        assert_holds(&launch, "copy", "v1");
    }
}

#[test]
fn a_proof_convicts_only_unaltered_and_its_holder_keeps_the_culprit_out() {
    for commit in ALL {
        let launch = unpacked(commit);
        let mut proofs = fs::read_dir(launch.path("polluted/state/evidence")).unwrap();
        let name = proofs.next().unwrap().unwrap().file_name().into_string().unwrap();
        let (proof, culprit) = (format!("polluted/state/evidence/{name}"), &name[..64]);
        let verify = "evidence verify polluted/patch.manifest";
        assert!(launch.succeed(&format!("{verify} {proof}")).starts_with(culprit));

        // The block's signature follows the label, the signer, the ticket, the generation and the coefficients.
        let mut altered = launch.read(&proof);
        altered[19 + 32 + 97 + 1 + 32 + 5] ^= 1;
        launch.write("altered", altered);
        launch.fail(&format!("{verify} altered"), 10, "convicts nobody");

        let options = "--state polluted/state --ticket polluted/ticket";
        let mut player =
            launch.start(&format!("get polluted/patch.manifest --output out {options}"));
        assert_eq!(player.expect("progress")["expelled"], 1);
        assert!(launch.has(&proof));
    }
}

#[test]
fn statements_still_hold_beside_a_manifest_and_in_a_state_folder() {
    for commit in WITH_RELEASES {
        let launch = unpacked(commit);
        launch.start("get withdrawn/patch.manifest --output out").expect_failure(11, "it crashes");

        fs::copy(launch.path("withdrawn/patch.manifest"), launch.path("alone")).unwrap();
        let mut origin = launch.start("origin alone patch --key withdrawn/origin-0.key");
        assert_eq!(origin.expect("withdrawn")["reason"], "it crashes");

        let manifest = files::read_manifest(&launch.path("alone")).unwrap();
        let amended = match Ledger::from_bytes(&launch.read("amendment")) {
            Ok(ledger) => manifest.with_ledger(&ledger).0,
            Err(_) => manifest.amended_by_any(&read_statements(launch.path("amendment")).unwrap()),
        };
        assert_eq!(amended.terms().origins[0].address, "localhost:7400");
    }
}

#[test]
fn an_install_is_verified_and_then_updated_by_a_stored_release() {
    for commit in WITH_RELEASES {
        let launch = unpacked(commit);
        launch.succeed("verify r1/public/release.manifest --install game");
        let installed = patchswarm_update::installed(&launch.path("game")).unwrap().unwrap();
        assert_eq!(
            (&*installed.version, &*installed.product, installed.pinned),
            ("v1", "game", true)
        );

        let _origin = origin(&launch, "r2", "public/release.manifest", "r2/public");
        for install in ["game", "fresh"] {
            let line = format!("update r2/public/release.manifest --install {install}");
            launch.start(&line).expect_success();
            assert_holds(&launch, install, "v2");
        }
        assert_eq!(launch.read("game/save"), b"mine\n");
    }
}

#[test]
fn an_install_keeps_its_pin_and_takes_a_release_of_today() {
    for commit in WITH_RELEASES {
        let launch = unpacked(commit);
        let key = files::read_key(&launch.path("r1/publisher.key")).unwrap();
        release(&launch, "v2", "--open --product game --out stranger");
        let update =
            |out| launch.start(&format!("update {out}/public/release.manifest --install game"));
        update("stranger").expect_failure(3, &key.id().to_string());

        let printed = release(
            &launch,
            "v2",
            "--open --product game --keys r1 --from game --drop dropped --out today",
        );
        assert!(printed.contains("drops      data/dropped") && !printed.contains("save"));
        let _origin = origin(&launch, "today", "public/release.manifest", "today/public");
        update("today").expect_success();
        assert_holds(&launch, "game", "v2");
        assert_eq!(launch.read("game/save"), b"mine\n");
    }
}

#[test]
fn a_withdrawal_that_a_seeder_kept_beside_the_payloads_still_stands() {
    for (withdrawn, options) in [("r2", ""), ("r1", "--also r1/public")] {
        let (launch, manifest) =
            (unpacked("892281a"), format!("{withdrawn}/public/release.manifest"));
        let id = files::read_manifest(&launch.path(&manifest)).unwrap().id();
        let inner = if options.is_empty() { String::new() } else { format!("also/{id:.16}") };
        let state = format!("r2/public/release.payloads.seed-state/{inner}");
        fs::create_dir_all(launch.path(&state)).unwrap();
        let file = withdrawal_of(&launch, &manifest, "r2/publisher.key");
        launch.write(&format!("{state}/{id}.statement"), file);
        let line = "seed r2/public/release.manifest r2/public/release.payloads";
        launch.start(&format!("{line} {options}")).expect("withdrawn");
    }
}

#[test]
fn a_channel_goes_on_to_a_stored_hotfix_and_its_install_refuses_an_older_one() {
    for commit in ["f24b8f31", "fea3be8c", "7b128498"] {
        let launch = unpacked(commit);
        let update = || launch.start("update live.channel --install following");
        update().expect_failure(3, "patchswarm repair");
        launch.copy("older-channel", "live.channel");
        import(&launch);
        update().expect_failure(3, "older than the one that this install has seen");
        go_on_to_the_hotfix(unpacked(commit), "");
    }
}

#[test]
fn a_channel_with_a_ledger_of_the_first_format_goes_on_to_a_hotfix() {
    go_on_to_the_hotfix(unpacked("8d381e4a"), FRESH_CHECKOUT);
}

#[test]
fn a_rollback_reaches_a_stored_install_by_its_own_channel() {
    for (commit, options) in
        [("f24b8f31", ""), ("fea3be8c", ""), ("7b128498", ""), ("8d381e4a", FRESH_CHECKOUT)]
    {
        let launch = unpacked(commit);
        import(&launch);
        let _origin = origin(&launch, "r1", "public/release.manifest", "r1/public");
        launch.succeed(&format!("promote r1/public/release.manifest --channel live.channel --publisher-key r1/publisher.key {options}"));
        launch.start("update live.channel --install following").expect_success();
        assert_holds(&launch, "following", "v1");
    }
}

/// No origin runs, so none gives a receipt.
fn import(launch: &Launch) {
    let line = "repair live.channel --publisher-key r1/publisher.key";
    let (code, said) = Process::spawn(launch.command(line)).end();
    assert!(matches!(code, Some(0 | 7)), "{said}");
}

fn go_on_to_the_hotfix(launch: Launch, options: &str) {
    let update = || launch.start("update live.channel --install following");
    import(&launch);
    launch.succeed("verify live.channel --install following");
    launch.copy("r2/public/objects", "r3/public/objects");
    let _origin = origin(&launch, "r3", "public/release.manifest", "r3/public");
    launch.succeed(&format!("promote r3/public/release.manifest --channel live.channel --publisher-key r1/publisher.key {options}"));
    update().expect_success();
    assert_holds(&launch, "following", "v3");
}

/// See journal/bugs/an-earlier-program-forgets-a-withdrawal.md.
#[test]
#[ignore = "needs the program of 5455195, named by PATCHSWARM_5455195"]
#[should_panic(expected = "known issue: the first release's program serves a withdrawn patch")]
fn a_withdrawal_outlasts_going_back_to_the_first_program() {
    let (launch, program) = (Launch::new(GENERATION, ""), std::env::var("PATCHSWARM_5455195"));
    let first = |line: &str| {
        let mut command = Command::new(program.as_ref().unwrap());
        command.current_dir(launch.path("")).args(line.split_whitespace());
        command
    };
    let address = format!("127.0.0.1:{}", launch.port);
    let publish = format!("publish patch --out old --open --origin {address} --key-interval 1s");
    assert!(first(&publish).output().unwrap().status.success());
    launch.copy("old/patch.manifest", "manifest");
    let line = format!("origin manifest patch --key old/origin-0.key --json --listen {address}");
    let mut origin = Process::spawn(launch.command(&line));
    origin.expect("started");
    launch.succeed("withdraw old/patch.manifest --publisher-key old/publisher.key");
    origin.expect("withdrawn");
    origin.terminate().end();

    let mut origin = Process::spawn(first(&line));
    origin.expect("started");
    Process::spawn(first("get manifest --output out --json --listen 127.0.0.1:0")).end();
    assert!(
        !launch.has("out"),
        "known issue: the first release's program serves a withdrawn patch"
    );
}
