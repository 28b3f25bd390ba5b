//! The manual's own text is run, with this machine in place of the studio's servers.

use std::fs;
use std::process::Command;

use crate::harness::{BINARY, Launch, Process, ROOT};
use crate::updates::assert_holds;

/// A studio and a player who type what the manual says.
struct Reader {
    launch: Launch,
    publisher: String,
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
        Self { launch, publisher: String::new(), servers: Vec::new() }
    }

    /// Servers go on running. Any other command must succeed.
    fn run(&mut self, line: &str) {
        let origin = format!("127.0.0.1:{}", self.launch.port);
        let line = line
            .replace(" ...", " --product skyforge --origin localhost:7400")
            .replace("eu.example.com:7400", &origin)
            .replace("localhost:7400", &origin)
            .replace("https://cdn.example.com/", "www/")
            .replace("--publisher KEY", &format!("--publisher {}", self.publisher))
            .replace("--linger 5m", "--linger 1s")
            .replace("--linger 2h", "--linger 1s");
        println!("{line}");
        let arguments = line.strip_prefix("patchswarm ").unwrap().trim_end_matches('&');
        let is_origin = arguments.starts_with("origin ");
        let mut command = Command::new("sh");
        command.current_dir(self.launch.path(""));
        command.args(["-c", &format!("exec \"$0\" {arguments}"), BINARY]);
        command.env("PATCHSWARM_LISTEN", if is_origin { &origin } else { "127.0.0.1:0" });
        if is_origin {
            command.env("PATCHSWARM_NO_HTTP", "1").env("PATCHSWARM_JSON", "1");
            self.servers.push(Process::spawn(command));
            self.servers.last_mut().unwrap().expect("started");
            return;
        }
        let mut process = Process::spawn(command);
        if arguments.starts_with("release ") && self.publisher.is_empty() {
            self.publisher = process.expect_line("publisher");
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
             --store store --publisher KEY --key {out}/origin-0.key"
        ));
    }

    fn get_a_ticket(&mut self, channel: &str, out: &str) {
        let peer = self.launch.succeed("identity --state game/.patchswarm/state");
        let line = format!("ticket www/{channel}.channel {peer} --key {out}/admission.key");
        self.launch.write("ticket", self.launch.succeed(&line));
    }

    fn assert_live_gives(&mut self, out: &str) {
        self.get_a_ticket("live", out);
        self.run(
            "patchswarm update www/live.channel --install game --publisher KEY --ticket ticket",
        );
        assert_holds(&self.launch, "game", &format!("game-{out}"));
    }
}

/// The commands under a heading, of which there must be `N`.
fn commands<const N: usize>(page: &str, heading: &str) -> [String; N] {
    let text = fs::read_to_string(format!("{ROOT}/{page}")).unwrap();
    let section = text.split("\n## ").find(|it| it.lines().next() == Some(heading)).unwrap();
    let lines = section.lines().filter(|it| it.starts_with("patchswarm "));
    Vec::from_iter(lines.map(|it| it.split(" #").next().unwrap().trim().into())).try_into().unwrap()
}

#[test]
fn the_readmes_commands_ship_an_update() {
    let mut reader = Reader::with_builds(&["game-1.0", "game-1.1"]);
    let [release, origin, update] = commands("README.md", "Ship an update");
    reader.run_all(&[release, origin]);
    reader.launch.copy("1.1/public/release.manifest", "release.manifest");
    reader.launch.copy("game-1.0", "game");
    reader.run(&update);
    assert_holds(&reader.launch, "game", "game-1.1");
}

#[test]
fn the_manuals_commands_ship_a_game_through_a_store() {
    let mut reader = Reader::with_builds(&["game-1.0", "game-1.1"]);
    let url = format!("{}/www", crate::uploads::site(&reader.launch));
    let in_a_folder = |line: &String| {
        let line = line.replace("s3://patches/skyforge", "www");
        let line = line.replace("https://patches.s3.amazonaws.com/skyforge", &url);
        line.replace("https://cdn.example.com/skyforge", &url)
    };
    let [init, push, origin, update] =
        commands("docs/store.md", "Start a game").each_ref().map(in_a_folder);
    reader.run(&init);
    reader.publisher = reader.launch.succeed("list").split_whitespace().nth(1).unwrap().into();
    reader.run_all(&[push, origin]);
    reader.get_a_ticket("live", "keys");
    reader.run(&update);
    reader.run_all(&commands::<3>("docs/store.md", "Ship a build"));
    reader.run(&update);
    assert_holds(&reader.launch, "game", "game-1.1");
    reader.run_all(&commands::<1>("docs/store.md", "Change or stop a release"));
    reader.run(&update);
    assert_holds(&reader.launch, "game", "game-1.0");
}

#[test]
fn the_manuals_commands_deliver_a_plain_file() {
    let mut reader = Reader::with_builds(&[]);
    reader.launch.copy("patch", "patch.bin");
    reader.run_all(&commands::<3>("docs/commands.md", "A plain file or folder"));
    reader.launch.assert_is_the_patch("copy.bin");
}

#[test]
fn the_manuals_commands_pre_load_and_unlock_a_release() {
    let mut reader = Reader::with_builds(&["game-1.9", "game-2.0"]);
    reader.run("patchswarm release game-1.9 --out 1.9 ...");
    reader.go_live("1.9");
    reader.assert_live_gives("1.9");
    let lines = commands::<5>("docs/pre-loads-and-parts.md", "A pre-load");
    reader.run_all(&lines[..2]);
    reader.get_a_ticket("next", "2.0");
    reader.run_all(&lines[2..]);
    assert_holds(&reader.launch, "game", "game-1.9");
    reader.assert_live_gives("2.0");
}

#[test]
fn the_manuals_commands_install_only_some_parts() {
    let mut reader = Reader::with_builds(&["game-1.0"]);
    let [release, update] = commands("docs/pre-loads-and-parts.md", "Parts");
    reader.run(&release);
    reader.go_live("1.0");
    reader.get_a_ticket("live", "1.0");
    reader.run(&update);
    fs::remove_dir_all(reader.launch.path("game-1.0/bin/linux")).unwrap();
    fs::remove_file(reader.launch.path("game-1.0/text.fr.pak")).unwrap();
    assert_holds(&reader.launch, "game", "game-1.0");
}

#[test]
fn the_manuals_commands_hand_over_to_a_new_key() {
    let mut reader = Reader::with_builds(&["game-1.1", "game-1.2"]);
    reader.run("patchswarm release game-1.1 --out 1.1 ...");
    reader.go_live("1.1");
    reader.run_all(&commands::<2>("docs/channels.md", "A new key"));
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
    reader.run_all(&commands::<1>("docs/operations.md", "Listing the seeders"));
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
