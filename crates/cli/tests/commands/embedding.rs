//! The launchers of docs/guide/launchers.md, each built by the commands on that page, against a real
//! origin. `scripts/test-embedding` builds the C library and runs these.

mod node;

use std::io::{PipeWriter, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use patchswarm_runtime::files;
use tempfile::TempDir;

use crate::channels::{self, LIVE};
use crate::harness::{BINARY, Launch, MIB, Process, ROOT};
use crate::updates;

/// Values that C would take for "no pin", "no limit" or an address are refused.
const NODE_OPTIONS: &str = r#"
    import { throws } from "node:assert";
    import { get, installed, peerKey } from "./patchswarm.js";
    const usual = { manifest: "absent", path: "absent" };
    for (const publisher of [undefined, ""]) throws(() => get({ ...usual, publisher }), TypeError);
    throws(() => get({ ...usual, publisher: null, up_bits_per_s: NaN }), RangeError);

    // This is no key, which only C can tell.
    class Pinned { manifest = "absent"; path = "absent"; get publisher() { return "12"; } }
    throws(() => get(new Pinned()), /`publisher`/);
    throws(() => get(Object.assign(Object.create({ publisher: "12" }), usual)), /`publisher`/);

    for (const path of [5, Buffer.from("ab"), "a\0b", "a\ud800", ["a"]]) {
        throws(() => get({ ...usual, publisher: null, path }), TypeError);
        for (const call of [installed, peerKey]) throws(() => call(path), TypeError);
    }
    throws(() => get({ ...usual, publisher: null, repair: "false" }), TypeError);
"#;

/// The second job would be refused its folders if the first ran on.
const NODE_WORKER: &str = r#"
    import { Worker, isMainThread, parentPort } from "node:worker_threads";
    import { once } from "node:events";
    import { get } from "./patchswarm.js";
    const options = { manifest: "pub/patch.manifest", publisher: null, path: "out", listen: "127.0.0.1:0" };
    if (isMainThread) {
        const worker = new Worker(new URL(import.meta.url));
        await once(worker, "message");
        await worker.terminate();
    }
    for await (const event of get(options).events()) {
        if (event.kind === "progress" && isMainThread) break;
        if (event.kind === "progress") parentPort.postMessage("begun");
    }
"#;

/// An example launcher, built in an archive that `scripts/package` made.
pub(crate) struct Launcher {
    folder: TempDir,
    /// The program, and its first arguments.
    words: Vec<PathBuf>,
}

/// Runs the block of commands that the guide marks with this name.
fn follow_the_guide(name: &str, folder: &Path) -> Command {
    let guide = fs::read_to_string(format!("{ROOT}/docs/guide/launchers.md")).unwrap();
    let (_, block) = guide.split_once(&format!("<!-- tested: {name} -->\n```sh\n")).unwrap();
    let mut shell = Command::new("bash");
    shell.args(["-euc", block.split_once("```").unwrap().0]).current_dir(folder);
    shell
}

#[track_caller]
fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Whether a registry's client could do this. Without a network it cannot, through no fault of ours.
fn can(line: &str, folder: &Path) -> bool {
    let ran = Command::new("sh").args(["-c", line]).current_dir(folder).output().unwrap();
    if !ran.status.success() {
        crate::skip(&format!("`{line}` failed: {}", String::from_utf8_lossy(&ran.stderr)));
    }
    ran.status.success()
}

impl Launcher {
    /// Packs what is in `built`, unpacks it again, and follows the guide's `block` there.
    pub(crate) fn build(machine: &str, built: &Path, block: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let mut package = Command::new(format!("{ROOT}/scripts/package"));
        succeed(package.arg(machine).env("BUILT", built).env("OUT", folder.path()));
        succeed(&mut follow_the_guide(&format!("unpack {machine}"), folder.path()));
        let launcher = Self { folder, words: Vec::new() };
        succeed(&mut follow_the_guide(block, &launcher.path("")));
        launcher
    }

    /// A path in the unpacked archive.
    pub(crate) fn path(&self, name: &str) -> PathBuf {
        let mut entries = fs::read_dir(&self.folder).unwrap().map(|entry| entry.unwrap().path());
        entries.find(|path| path.is_dir()).unwrap().join(name)
    }

    pub(crate) fn run_as(self, runner: &[&str], program: &str) -> Self {
        let words = runner.iter().map(PathBuf::from).chain([self.path(program)]).collect();
        Self { words, ..self }
    }

    /// It asks for the parts in the launch's file `parts`, if there is one, and stays if there is a file `linger`.
    fn start(&self, launch: &Launch, line: &str) -> (Process, PipeWriter) {
        let (input, keyboard) = io::pipe().unwrap();
        let mut command = Command::new(&self.words[0]);
        command.args(&self.words[1..]).args(line.split_whitespace()).stdin(input);
        command.current_dir(launch.path("")).env("LAUNCHER_LISTEN", "127.0.0.1:0");
        command.envs(
            launch.has("parts").then(|| ("LAUNCHER_PARTS", files::text(&launch.read("parts")))),
        );
        command.envs(launch.has("linger").then_some(("LAUNCHER_LINGER_S", "600")));
        (Process::spawn(command), keyboard)
    }

    pub(crate) fn assert_gets_a_patch_and_obeys_the_keyboard(&self) {
        let launch = Launch::new(16 * MIB, "");
        let line =
            format!("get pub/patch.manifest {} out", publisher(&launch, "pub/patch.manifest"));
        let (mut run, _keyboard) = self.start(&launch, &line);
        let key = run.expect_line("a ticket must be for ");
        run.expect_failure(4, "needs a ticket");
        let ticket = format!("ticket pub/patch.manifest {key} --key pub/admission.key");
        let line = format!("{line} {}", launch.succeed(&ticket));

        let (mut run, mut keyboard) = self.start(&launch, &line);
        run.expect_line("stalled: no origin answers");
        writeln!(keyboard, "cancel").unwrap();
        run.expect_failure(9, "deleted");
        assert!(!launch.has("out.partial"));

        let (mut run, mut keyboard) = self.start(&launch, &line);
        writeln!(keyboard, "pause\nslow").unwrap();
        fetched(&mut run);
        let _origin = launch.origin();
        assert!((0..8).all(|_| fetched(&mut run) == 0));
        writeln!(keyboard, "resume").unwrap();
        while fetched(&mut run) == 0 {}
        // With no limit, the rest would have come by now.
        assert!((0..3).all(|_| fetched(&mut run) < 2 * MIB));
        writeln!(keyboard, "stop").unwrap();
        run.expect_failure(9, "resumes");
        assert!(launch.has("out.partial") && !launch.has("out"));

        // With that limit, it would take longer than the test waits.
        let (mut run, mut keyboard) = self.start(&launch, &line);
        writeln!(keyboard, "slow\nplay").unwrap();
        fetched(&mut run);
        writeln!(keyboard, "idle\nfast").unwrap();
        run.expect_line("ready to play");
        launch.assert_is_the_patch("out");
        run.expect_success();
    }

    pub(crate) fn assert_updates_a_game_of_its_own_publisher(&self, launch: &Launch) {
        let _origin = updates::origin(launch, "");
        let update = |signed: &str| {
            let line = format!("update {} {} game", updates::MANIFEST, publisher(launch, signed));
            self.start(launch, &line)
        };
        update("pub/patch.manifest").0.expect_failure(3, "pinned publisher");
        let (mut run, _keyboard) = update(updates::MANIFEST);
        run.expect_line("checking files");
        run.expect_line("ready to play");
        assert_eq!(run.expect_line("version "), "v2 is installed");
        run.expect_success();
        updates::assert_holds(launch, "game", "v2");
    }

    fn assert_asks_first_fetches_ahead_and_follows_a_channel(&self) {
        let launch = channels::studio("");
        let key = launch.succeed("identity --state launcher.state");
        let ticket = || {
            launch.succeed(&format!("ticket {LIVE} {key} --key r1/admission.key --this-release"))
        };
        let line = format!("{LIVE} {} game", publisher(&launch, "r1/public/release.manifest"));
        channels::promote(&launch, 1, "");
        let (mut run, _keyboard) = self.start(&launch, &format!("status {line}"));
        assert!(!run.expect_line("the latest is v1, with ").starts_with('0'));
        run.expect_success();

        let (mut run, mut keyboard) = self.start(&launch, &format!("fetch {line} {}", ticket()));
        fetched(&mut run);
        channels::promote(&launch, 2, "");
        run.expect_line("type ticket");
        writeln!(keyboard, "ticket {}", ticket()).unwrap();
        let _origin = channels::origin(&launch, "r2/public", "");
        run.expect_line("downloaded");
        run.expect_success();
        assert!(!launch.has("game/pak"));
        let (mut run, _keyboard) = self.start(&launch, &format!("update {line} {}", ticket()));
        run.expect_success();
        updates::assert_holds(&launch, "game", "v2");
    }

    fn assert_installs_the_next_release_only_when_it_is_told(&self) {
        let launch = channels::studio("--open");
        channels::promote(&launch, 1, "");
        let _origin = channels::origin(&launch, "r1/public", "--also r2/public");
        launch.write("linger", "");
        let line =
            format!("update {LIVE} {} game", publisher(&launch, "r1/public/release.manifest"));
        let (mut run, mut keyboard) = self.start(&launch, &line);
        run.expect_line("ready to play");
        channels::promote(&launch, 2, "");
        run.expect_line("downloaded");
        updates::assert_holds(&launch, "game", "v1");
        writeln!(keyboard, "install").unwrap();
        run.expect_line("ready to play");
        updates::assert_holds(&launch, "game", "v2");
        writeln!(keyboard, "stop").unwrap();
        run.expect_success();
    }

    fn assert_preloads_only_its_parts(&self) {
        let launch = channels::studio("--open --sealed --part first=version --part hd=pak");
        let (_origin, manifest) =
            (channels::origin(&launch, "r1/public", ""), "r1/public/release.manifest");
        launch.write("parts", "first");
        let (mut run, _keyboard) = self
            .start(&launch, &format!("update {manifest} {} game", publisher(&launch, manifest)));
        run.expect_line("v1 is downloaded; waiting");
        launch.succeed(&format!(
            "unlock {manifest} --key r1/unlock.key --publisher-key r1/publisher.key"
        ));
        run.expect_line("playable");
        run.expect_success();
        assert!(launch.has("game/version") && !launch.has("game/pak"));
    }

    fn assert_waits_for_a_yes_until_it_is_told_to_go_on(&self) {
        let launch = updates::released("--open");
        launch.write("copy", launch.read(updates::MANIFEST));
        let line = format!("update copy {} v2", publisher(&launch, "copy"));
        let (mut run, mut keyboard) = self.start(&launch, &line);
        run.expect_line("waiting to hear that this release has not been withdrawn");
        writeln!(keyboard, "anyway").unwrap();
        run.expect_line("ready to play");
        run.expect_success();
    }
}

fn fetched(run: &mut Process) -> usize {
    run.expect_line("fetched ").split(' ').next().unwrap().parse().unwrap()
}

fn publisher(launch: &Launch, manifest: &str) -> String {
    files::read_manifest(&launch.path(manifest)).unwrap().publisher().to_string()
}

fn on_linux(block: &str) -> Launcher {
    Launcher::build("linux", Path::new(BINARY).parent().unwrap(), block)
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn the_c_launcher_works_from_the_archive() {
    let launcher = on_linux("c").run_as(&[], "bin/launcher");
    succeed(Command::new(launcher.path("bin/patchswarm")).arg("--version"));
    let notices = fs::read_to_string(launcher.path("THIRD-PARTY.txt")).unwrap();
    assert!(["\nnoq-udp 1.", "N0, Inc", "Meta Platforms"].iter().all(|it| notices.contains(it)));
    launcher.assert_gets_a_patch_and_obeys_the_keyboard();
    launcher.assert_updates_a_game_of_its_own_publisher(&updates::released("--open"));
    launcher.assert_waits_for_a_yes_until_it_is_told_to_go_on();
    launcher.assert_asks_first_fetches_ahead_and_follows_a_channel();
    launcher.assert_preloads_only_its_parts();
    launcher.assert_installs_the_next_release_only_when_it_is_told();

    // A write past this limit raises a signal, which ends any program that has not dealt with it.
    let limited =
        launcher.run_as(&["sh", "-c", "ulimit -f 2048; exec \"$0\" \"$@\""], "bin/launcher");
    let launch = Launch::new(4 * MIB, "--open");
    let _origin = launch.origin();
    let line = format!("get pub/patch.manifest {} out", publisher(&launch, "pub/patch.manifest"));
    limited.start(&launch, &line).0.expect_failure(8, "free some space");
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn the_node_launcher_works_from_the_archive() {
    if can("node --version", Path::new(ROOT)) {
        let launcher = on_linux("node").run_as(&["node"], "examples/node/jobs.js");
        let mut check = Command::new("node");
        succeed(
            check
                .args(["--input-type=module", "-e", NODE_OPTIONS])
                .current_dir(launcher.path("examples/node")),
        );
        let (launch, worker) = (Launch::new(1, "--open"), launcher.path("examples/node/worker.js"));
        fs::write(&worker, NODE_WORKER).unwrap();
        succeed(Command::new("node").arg(worker).current_dir(launch.path("")));
        launcher.assert_gets_a_patch_and_obeys_the_keyboard();
        launcher.assert_updates_a_game_of_its_own_publisher(&updates::released("--open"));
        launcher.assert_waits_for_a_yes_until_it_is_told_to_go_on();
        launcher.assert_asks_first_fetches_ahead_and_follows_a_channel();
        launcher.assert_preloads_only_its_parts();
    }
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn the_rust_example_asks_for_the_status_and_writes_nothing() {
    let launch = channels::studio("--open");
    channels::promote(&launch, 1, "");
    let mut run = Command::new(Path::new(BINARY).with_file_name("examples/live_game"));
    run.args(["status", LIVE, &publisher(&launch, "r1/public/release.manifest"), "game"]);
    succeed(run.current_dir(launch.path("")));
    assert!(!launch.has("game"));
}

#[test]
#[ignore = "needs scripts/test-embedding"]
fn a_new_rust_project_needs_only_the_guide() {
    if !can("cargo fetch --locked", Path::new(ROOT)) {
        return;
    }
    let (project, target) = (TempDir::new().unwrap(), Path::new(env!("CARGO_TARGET_TMPDIR")));
    let mut build = follow_the_guide("rust", project.path());
    build.env("PATCHSWARM", ROOT).env("CARGO_TARGET_DIR", target.join("launcher"));
    succeed(build.env("CARGO_PROFILE_DEV_DEBUG", "false"));

    let launch = Launch::new(MIB, "--open");
    let origin = launch.origin();
    let get = |output| {
        let mut run = Command::new(target.join("launcher/debug/launcher"));
        run.args(["pub/patch.manifest", &publisher(&launch, "pub/patch.manifest"), output]);
        run.current_dir(launch.path(""));
        Process::spawn(run)
    };
    get("out").expect_line("ready to play");
    launch.assert_is_the_patch("out");

    // Only the file beside the manifest knows.
    drop(origin);
    launch.fail(&format!("withdraw {}", crate::statements::AS_PUBLISHER), 7, "no peer");
    get("late").expect_failure(1, "withdrawn");
}
