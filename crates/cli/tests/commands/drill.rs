//! An operator's day as the guide tells it, with every server killed and restarted after each step.

use std::fs;

use crate::harness::{Launch, Process, free_port};
use crate::updates::{assert_holds, release, released};
use crate::web::Nginx;

/// Each release's folder, and the build that it holds. The first comes to be withdrawn.
const RELEASES: [(&str, &str); 2] = [("pub1", "v1"), ("pub2", "v2")];

struct Drill {
    servers: Vec<Process>,
    has_added_origin: bool,
    is_withdrawn: bool,
    launch: Launch,
}

impl Drill {
    fn as_publisher(&self, command: &str, release: &str, options: &str) -> String {
        format!(
            "{command} {release}/public/release.manifest --publisher-key pub2/publisher.key {options}"
        )
    }

    fn amend(&self, release: &str, options: &str) {
        self.launch.succeed(&self.as_publisher("amend", release, options));
        self.hand_out(release, "release.manifest.statement");
    }

    /// Players have a copy of the manifest, which never gets the withdrawal.
    fn hand_out(&self, release: &str, file: &str) {
        fs::create_dir_all(self.launch.path(&format!("{release}/copy"))).unwrap();
        let bytes = self.launch.read(&format!("{release}/public/{file}"));
        self.launch.write(&format!("{release}/copy/{file}"), bytes);
    }

    /// The origins take their ports from the manifests and statements.
    fn restart(&mut self) {
        self.servers.clear();
        let both = "pub1/public/release.manifest pub1/public --also pub2/public";
        self.serve(&format!("origin {both} --key pub2/origin-0.key"), 2);
        self.serve(&format!("seed {both} --listen 127.0.0.1:0"), 2);
        if self.has_added_origin {
            self.serve(
                "origin pub2/public/release.manifest pub2/public --key pub2/origin-1.key",
                1,
            );
        }
    }

    fn serve(&mut self, line: &str, releases: usize) {
        let mut server = Process::spawn(self.launch.command(&format!("{line} --json --no-http")));
        (0..releases).for_each(|_| _ = server.expect("started"));
        self.servers.push(server);
    }

    #[track_caller]
    fn assert_first_origin_listens_on(&self, port: u16) {
        let started = self.servers[0].seen.last().unwrap();
        assert!(started["listen"].as_str().unwrap().ends_with(&format!(":{port}")), "{started}");
    }

    /// A newcomer to each release.
    fn play(&self) {
        self.play_with("");
    }

    fn play_with(&self, options: &str) {
        let players = RELEASES.map(|(release, _)| {
            fs::remove_dir_all(self.launch.path(&format!("{release}/game"))).ok();
            self.launch.start(&format!(
                "update {release}/copy/release.manifest --install {release}/game {options}"
            ))
        });
        for (mut player, (release, build)) in players.into_iter().zip(RELEASES) {
            if self.is_withdrawn && release == "pub1" {
                player.expect_failure(11, "crashes");
                assert!(!self.launch.has("pub1/game/data"));
            } else {
                player.expect_success();
                assert_holds(&self.launch, &format!("{release}/game"), build);
            }
        }
    }

    #[track_caller]
    fn end_step(&mut self, port: u16) {
        self.restart();
        self.assert_first_origin_listens_on(port);
        self.play();
    }
}

#[test]
fn nobody_installs_the_withdrawn_release_and_everybody_finishes_the_other() {
    let launch = released("--open");
    let Some(web) = Nginx::start(&launch) else { return };
    release(&launch, "v1", "--out pub1 --open --keys pub2 --drop added");
    let [first, moved, added, moved_again] = [launch.port, free_port(), free_port(), free_port()];
    let mut drill =
        Drill { servers: Vec::new(), has_added_origin: false, is_withdrawn: false, launch };
    RELEASES.iter().for_each(|(release, _)| drill.hand_out(release, "release.manifest"));
    drill.end_step(first);

    for (release, _) in RELEASES {
        drill.amend(release, &format!("--move-origin 0=localhost:{moved}"));
    }
    drill.end_step(moved);

    drill.amend("pub2", &format!("--add-origin localhost:{added}"));
    drill.has_added_origin = true;
    drill.end_step(moved);

    for (release, _) in RELEASES {
        drill.amend(release, &format!("--add-mirror {}", web.http(&format!("{release}/public"))));
    }
    drill.end_step(moved);

    let mistake = drill.as_publisher("amend", "pub2", "--move-origin 0=127.0.0.256:7400");
    drill.launch.fail(&mistake, 2, "is not an origin's address");
    drill.end_step(moved);

    drill.launch.succeed(&drill.as_publisher("withdraw", "pub1", "--reason crashes"));
    let withdrawal = drill.launch.read("pub1/public/release.manifest.statement");
    drill.launch.write("pub1/public/objects.statement", withdrawal);
    drill.is_withdrawn = true;
    drill.end_step(moved);

    // The withdrawn release can no longer be amended, and goes on naming the old port.
    drill.amend("pub2", &format!("--move-origin 0=localhost:{moved_again}"));
    for _ in 0..4 {
        drill.restart();
        drill.assert_first_origin_listens_on(moved_again);
    }
    drill.play();

    // Only the mirror is left, which confirms nothing.
    drill.servers.clear();
    drill.play_with("--unconfirmed");
}
