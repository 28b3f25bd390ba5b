//! What an update that lingers does when its channel goes on.

use std::io::{PipeWriter, Write};

use serde_json::json;

use crate::harness::Process;
use crate::switched_site::Studio;

/// An update that has saved the live release, and takes orders.
struct Launcher {
    update: Process,
    orders: PipeWriter,
}

impl Launcher {
    fn start(studio: &Studio, options: &str) -> Self {
        let (input, orders) = std::io::pipe().unwrap();
        let line = studio.line("update", &format!("--linger 1h --commands {options}"));
        let mut command = studio.game.command(&line);
        command.stdin(input);
        let mut update = Process::spawn(command);
        update.expect("saved");
        Self { update, orders }
    }

    fn order(&mut self, command: &str) {
        writeln!(self.orders, "{}", json!({ "command": command })).unwrap();
    }

    #[track_caller]
    fn expect(&mut self, event: &str, version: &str) {
        self.update.wait_until(|it| it["event"] == event && it["version"] == version).unwrap();
    }
}

#[test]
fn a_later_release_is_saved_only_once_the_whole_game_is_checked() {
    for options in ["", "--keep-current"] {
        let studio = Studio::on_a_cdn();
        studio.push("1");
        let mut launcher = Launcher::start(&studio, options);
        studio.game.launch.rot("game/pak");
        studio.push("2");
        if options.is_empty() {
            launcher.expect("fetched", "2");
            launcher.order("install");
        }
        launcher.expect("saved", "2");
        studio.assert_holds("2");
    }
}
