//! The manual's own text is run, with this machine in place of the studio's servers.

use std::fs;
use std::process::Command;

use crate::harness::{BINARY, Launch, Process, ROOT, free_port};
use crate::updates::assert_holds;

const SHIPPING: &str = "docs/guide/shipping.md";
const ROLLOUTS: &str = "docs/guide/rollouts.md";
const KEYS: &str = "docs/guide/keys.md";
const PRE_LOADS: &str = "docs/guide/pre-loads.md";
const NO_STORE: &str = "docs/guide/without-a-store.md";

const UPDATE: &str = "patchswarm update https://cdn.example.com/skyforge/live.channel --install game --publisher KEY";

/// A studio and a player who type what the manual says.
struct Reader {
    launch: Launch,
    /// Serves `www`, which stands for the bucket.
    site: String,
    /// What the manual calls `KEY`.
    publisher: String,
    /// What the manual calls `PEER`: the key that `identity` last printed.
    peer: String,
    servers: Vec<Process>,
}

impl Reader {
    fn with_builds(builds: &[&str]) -> Self {
        let launch = Launch::new(100_000, "");
        for build in builds {
            for path in ["bin/windows/game", "bin/linux/game", "text.fr.pak", "maps.hd.pak"] {
                fs::create_dir_all(launch.path(&format!("{build}/{path}")).parent().unwrap())
                    .unwrap();
                launch.write(&format!("{build}/{path}"), format!("{path} of {build}"));
            }
            launch.copy("patch", &format!("{build}/data.pak"));
        }
        fs::create_dir(launch.path("www")).unwrap();
        let site = format!("{}/www", crate::uploads::site(&launch));
        Self { launch, site, publisher: String::new(), peer: String::new(), servers: Vec::new() }
    }

    /// Starts a game in a store, with version 1.0 live and an origin running.
    fn with_a_store(builds: &[&str], options: &str) -> Self {
        let mut reader = Self::with_builds(builds);
        let [init, push] = commands(SHIPPING, "Start a game");
        reader.run_all(&[format!("{init} {options}"), push]);
        reader.run("patchswarm serve --key keys/origin-0.key --state origin &");
        reader
    }

    /// Servers go on running. Any other command must succeed.
    fn run(&mut self, line: &str) {
        let origin = format!("127.0.0.1:{}", self.launch.port);
        let line = line
            .replace(" ...", " --product skyforge --origin localhost:7400")
            .replace("eu.example.com:7400", &origin)
            .replace("localhost:7400", &origin)
            .replace("s3://patches/skyforge", "www")
            .replace("https://patches.s3.amazonaws.com/skyforge", &self.site)
            .replace("https://cdn.example.com/skyforge", &self.site)
            .replace("--mirror https://cdn.example.com", &format!("--mirror {}", self.site))
            .replace("https://cdn.example.com/", "www/")
            .replace("--publisher KEY", &format!("--publisher {}", self.publisher))
            .replace("PEER", &self.peer)
            .replace("--linger 5m", "--linger 1s")
            .replace("--linger 2h", "--linger 1s");
        println!("{line}");
        assert!(!line.contains("example.com"), "this would call a host outside the test");
        let arguments = line.strip_prefix("patchswarm ").unwrap().trim_end_matches('&');
        let verb = arguments.split(' ').next().unwrap();
        if verb == "identity" {
            return self.peer = self.launch.succeed(arguments);
        }
        let is_origin = ["origin", "serve"].contains(&verb);
        let mut command = Command::new("sh");
        command.current_dir(self.launch.path(""));
        command.args(["-c", &format!("exec \"$0\" {arguments}"), BINARY]);
        command.env("PATCHSWARM_LISTEN", if is_origin { &origin } else { "127.0.0.1:0" });
        if line.ends_with('&') {
            command.env("PATCHSWARM_NO_HTTP", "1").env("PATCHSWARM_JSON", "1");
            self.servers.push(Process::spawn(command));
            self.servers.last_mut().unwrap().expect("started");
            return;
        }
        let mut process = Process::spawn(command);
        match verb {
            "init" => self.publisher = process.expect_line("game"),
            "release" if self.publisher.is_empty() => {
                self.publisher = process.expect_line("publisher");
            }
            _ => {}
        }
        process.expect_success();
    }

    fn run_all(&mut self, lines: &[String]) {
        lines.iter().for_each(|line| self.run(line));
    }

    /// Puts a release on the channels, and has an origin follow them.
    fn go_live(&mut self, out: &str) {
        for channel in ["live", "beta", "next"] {
            self.run(&format!(
                "patchswarm promote {out}/public/release.manifest --copy \
                 --channel www/{channel}.channel --publisher-key {out}/publisher.key"
            ));
        }
        self.run(&format!(
            "patchswarm origin --follow www/live.channel www/beta.channel www/next.channel \
             --store store --publisher KEY --key {out}/origin-0.key &"
        ));
    }

    fn get_a_ticket(&mut self, channel: &str, out: &str) {
        let peer = self.launch.succeed("identity --state game/.patchswarm/state");
        let line = format!("ticket www/{channel}.channel {peer} --key {out}/admission.key");
        self.launch.write("ticket", self.launch.succeed(&line));
    }

    /// For a game with no store.
    fn assert_live_gives(&mut self, out: &str) {
        self.get_a_ticket("live", out);
        self.run(
            "patchswarm update www/live.channel --install game --publisher KEY --ticket ticket",
        );
        assert_holds(&self.launch, "game", &format!("game-{out}"));
    }

    /// For an open game in a store.
    fn assert_an_update_gives(&mut self, build: &str) {
        self.run(UPDATE);
        assert_holds(&self.launch, "game", build);
    }

    fn list(&self) -> serde_json::Value {
        serde_json::from_str(&self.launch.succeed("list --json")).unwrap()
    }
}

/// The commands under a heading, of which there must be `N`.
fn commands<const N: usize>(page: &str, heading: &str) -> [String; N] {
    let text = fs::read_to_string(format!("{ROOT}/{page}")).unwrap().replace("\\\n    ", "");
    let section = text.split("\n## ").find(|it| it.lines().next() == Some(heading)).unwrap();
    let lines = section.lines().filter(|it| it.starts_with("patchswarm "));
    Vec::from_iter(lines.map(|it| it.split(" #").next().unwrap().trim().into())).try_into().unwrap()
}

#[test]
fn the_manuals_commands_ship_from_ci_to_a_player_with_a_ticket() {
    let mut reader = Reader::with_a_store(&["game-1.0", "game-1.1"], "");
    let admit_and_update = commands::<3>("docs/guide/logins.md", "Issue tickets yourself");
    reader.run_all(&admit_and_update);
    assert_holds(&reader.launch, "game", "game-1.0");
    reader.run_all(&commands::<4>(SHIPPING, "Ship from CI"));
    reader.run_all(&commands::<1>(SHIPPING, "Delete old releases"));
    reader.run(&admit_and_update[2]);
    assert_holds(&reader.launch, "game", "game-1.1");
}

#[test]
fn the_manuals_commands_roll_a_release_out_and_back() {
    let mut reader = Reader::with_a_store(&["game-1.0", "game-1.1", "game-1.2"], "--open");
    reader.run_all(&commands::<1>(ROLLOUTS, "A beta"));
    reader.run_all(&commands::<4>("docs/guide/installs.md", "Check and update"));
    assert_holds(&reader.launch, "game", "game-1.0");
    let [some, all] = commands(ROLLOUTS, "Roll out in stages");
    reader.run(&some);
    assert_eq!(reader.list()["channels"]["live"]["percent"], 5);
    reader.run(&all);
    reader.assert_an_update_gives("game-1.1");
    reader.run_all(&commands::<1>(ROLLOUTS, "A hotfix"));
    reader.assert_an_update_gives("game-1.2");
    reader.run_all(&commands::<1>(ROLLOUTS, "Roll back"));
    reader.assert_an_update_gives("game-1.1");
}

#[test]
fn the_manuals_commands_revoke_and_replace_keys() {
    let mut reader = Reader::with_a_store(&["game-1.0", "game-1.1", "game-1.2"], "--open");
    reader.run_all(&commands::<4>(SHIPPING, "Ship from CI"));
    let live = reader.list()["channels"]["live"]["live_patch"].clone();
    let [revoke] = commands(KEYS, "Revoke a key");
    reader.run(&revoke.replace("RELEASE_ID", live.as_str().unwrap()));
    reader.run_all(&commands::<1>(KEYS, "Undo expulsions"));
    reader.assert_an_update_gives("game-1.1");
    reader.run_all(&commands::<2>(KEYS, "Replace the publisher's key"));
    let push = "patchswarm push game-1.2 --to live --version 1.2";
    reader.run(&format!("{push} --publisher-key new-key/identity.key"));
    reader.assert_an_update_gives("game-1.2");
}

#[test]
fn the_manuals_commands_add_and_move_an_origin_and_set_a_deadline() {
    let mut reader = Reader::with_a_store(&["game-1.0", "game-1.1"], "--open");
    let [old, new] = [(); 2].map(|()| format!("127.0.0.1:{}", free_port()));
    let [add, relocate] = commands("docs/guide/servers.md", "Add or move an origin");
    let serve = "patchswarm serve --key keys/origin-1.key --state second --listen";
    reader.run(&add.replace("us.example.com:7400", &old));
    reader.run(&format!("{serve} {old} &"));
    reader.run(&relocate.replace("us2.example.com:7400", &new));
    reader.servers.pop();
    reader.run(&format!("{serve} {new} &"));
    assert!(reader.list()["origins"].to_string().contains(&new));
    reader.run_all(&commands::<2>("docs/guide/capacity.md", "Lower the bill"));
    reader.assert_an_update_gives("game-1.1");
}

#[test]
fn the_manuals_commands_begin_with_a_cdn_alone() {
    let mut reader = Reader::with_builds(&["game-1.0"]);
    let lines = commands::<5>("docs/guide/cdn.md", "A CDN alone");
    reader.run_all(&lines[..3]);
    assert_holds(&reader.launch, "game", "game-1.0");
    reader.run_all(&lines[3..]);
    fs::remove_dir_all(reader.launch.path("game")).unwrap();
    fs::remove_dir_all(reader.launch.path("www/objects")).unwrap();
    reader.assert_an_update_gives("game-1.0");
}

#[test]
fn the_manuals_commands_pre_load_from_a_store() {
    let mut reader = Reader::with_a_store(&["game-1.0", "game-2.0"], "--open");
    reader.assert_an_update_gives("game-1.0");
    reader.run_all(&commands::<4>(PRE_LOADS, "A pre-load"));
    assert_holds(&reader.launch, "game", "game-1.0");
    reader.assert_an_update_gives("game-2.0");
}

#[test]
fn the_manuals_commands_install_only_some_parts() {
    let mut reader = Reader::with_builds(&["game-1.0"]);
    let [init, _] = commands(SHIPPING, "Start a game");
    let [push, update] = commands(PRE_LOADS, "Parts");
    let serve = "patchswarm serve --key keys/origin-0.key --state origin &".into();
    reader.run_all(&[format!("{init} --open"), push, serve, update]);
    fs::remove_dir_all(reader.launch.path("game-1.0/bin/linux")).unwrap();
    fs::remove_file(reader.launch.path("game-1.0/text.fr.pak")).unwrap();
    assert_holds(&reader.launch, "game", "game-1.0");
}

#[test]
fn the_manuals_commands_deliver_a_plain_file() {
    let mut reader = Reader::with_builds(&[]);
    reader.launch.copy("patch", "patch.bin");
    reader.run_all(&commands::<3>("docs/guide/plain-files.md", "Publish and download"));
    reader.launch.assert_is_the_patch("copy.bin");
}

#[test]
fn the_manuals_commands_ship_and_roll_back_without_a_store() {
    let mut reader = Reader::with_builds(&["game-1.0", "game-1.1"]);
    reader.run_all(&commands::<3>(NO_STORE, "The first release"));
    reader.run_all(&commands::<5>(NO_STORE, "Servers"));
    reader.assert_live_gives("1.0");
    reader.run_all(&commands::<2>(NO_STORE, "Later releases"));
    reader.assert_live_gives("1.1");
    reader.run_all(&commands::<2>(NO_STORE, "Roll back"));
    reader.assert_live_gives("1.0");
}

#[test]
fn the_manuals_commands_ship_one_release_with_no_channel() {
    let mut reader = Reader::with_builds(&["game-1.0", "game-1.1"]);
    let [release, origin, update] = commands(NO_STORE, "One release, with no channel");
    reader.run_all(&[release, origin]);
    reader.launch.copy("1.1/public/release.manifest", "release.manifest");
    reader.launch.copy("game-1.0", "game");
    reader.run(&update);
    assert_holds(&reader.launch, "game", "game-1.1");
}

#[test]
fn the_manuals_commands_pre_load_and_unlock_a_release() {
    let mut reader = Reader::with_builds(&["game-1.9", "game-2.0"]);
    reader.run("patchswarm release game-1.9 --out 1.9 ...");
    reader.go_live("1.9");
    reader.assert_live_gives("1.9");
    let lines = commands::<5>(NO_STORE, "A pre-load");
    reader.run_all(&lines[..2]);
    reader.get_a_ticket("next", "2.0");
    reader.run_all(&lines[2..]);
    assert_holds(&reader.launch, "game", "game-1.9");
    reader.assert_live_gives("2.0");
}

#[test]
fn the_manuals_commands_hand_over_to_a_new_key() {
    let mut reader = Reader::with_builds(&["game-1.1", "game-1.2"]);
    reader.run("patchswarm release game-1.1 --out 1.1 ...");
    reader.go_live("1.1");
    reader.run_all(&commands::<2>(NO_STORE, "A new publisher's key"));
    reader.run("patchswarm renew www/beta.channel --key new-key/renewal.key");
    let key = "--publisher-key new-key/identity.key";
    reader.run(&format!("patchswarm release game-1.2 --keys 1.1 {key} --out 1.2 ..."));
    reader.run(&format!(
        "patchswarm promote 1.2/public/release.manifest --copy --channel www/live.channel {key}"
    ));
    reader.assert_live_gives("1.2");
}

#[test]
fn the_manuals_command_lists_a_seeder_that_players_then_find() {
    let mut reader = Reader::with_builds(&["game-1.0"]);
    reader.run("patchswarm release game-1.0 --open --out 1.0 ...");
    reader.go_live("1.0");
    reader.servers.clear();
    let mut seeder = reader.launch.start("seed 1.0/public/release.manifest 1.0/public");
    reader.launch.write("seeders.txt", seeder.contact().replace("--peer", "europe"));
    reader.run_all(&commands::<1>(NO_STORE, "List the seeders"));
    reader.run("patchswarm update www/live.channel --install game --unconfirmed");
    assert_holds(&reader.launch, "game", "game-1.0");
}

#[test]
fn each_command_has_the_state_folder_that_the_manual_names() {
    let mut reader = Reader::with_builds(&["game-1.0"]);
    reader.run("patchswarm release game-1.0 --open --out 1.0 ...");
    let promote = "promote 1.0/public/release.manifest --copy --channel www/live.channel";
    reader.launch.succeed(&format!("{promote} --publisher-key 1.0/publisher.key"));
    let follow = format!("--follow www/live.channel --publisher {}", reader.publisher);
    let patch = "1.0/public/release.manifest";
    for (line, state) in [
        (format!("update {patch} --install game"), "game/.patchswarm/state"),
        (format!("get {patch} --output copy"), "copy.state"),
        (format!("seed {patch} 1.0/public"), "1.0/public.seed-state"),
        (format!("seed {follow} --store store"), "store/state"),
    ] {
        let started = reader.launch.start(&line).expect("started");
        assert_eq!(started["peer"], reader.launch.succeed(&format!("identity --state {state}")));
    }
    let line = format!("origin {patch} 1.0/public --key 1.0/origin-0.key --no-http");
    reader.launch.start(&line).expect("started");
    assert!(reader.launch.has("1.0/origin-0.key.state/lock"));
}

#[cfg(target_os = "linux")]
#[test]
fn release_has_a_thread_for_each_core_unless_a_variable_says_how_many() {
    const COUNTING: &str = r#"
        void *dlsym(void *, const char *);
        int pthread_create(void *thread, void *options, void *work, void *argument) {
            int (*create)(void *, void *, void *, void *) = dlsym((void *) -1, "pthread_create");
            int tally = open("threads", O_WRONLY | O_CREAT | O_APPEND, 0600);
            write(tally, "|", 1);
            close(tally);
            return create(thread, options, work, argument);
        }"#;
    let launch = Reader::with_builds(&["game"]).launch;
    let threads = |number: Option<&str>| {
        let line = format!("release game --origin localhost:7400 --out r{}", number.unwrap_or(""));
        let mut command = launch.command(&line);
        command.env_remove("RAYON_NUM_THREADS").envs(number.map(|it| ("RAYON_NUM_THREADS", it)));
        launch.preload(&mut command, COUNTING);
        launch.write("threads", "");
        Process::spawn(command).expect_success();
        launch.read("threads").len()
    };
    let others = threads(Some("1")) - 1;
    assert_eq!(threads(Some("5")), others + 5);
    assert_eq!(threads(None), others + std::thread::available_parallelism().unwrap().get());
}
