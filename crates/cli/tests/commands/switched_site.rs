//! A game in a folder store, with a CDN and a direct URL.

use std::fs;

use crate::named::Game;
use crate::updates::assert_holds;
use crate::web::{reply, scripted};

/// Returns the URL.
fn serve(game: &Game) -> String {
    let root = game.launch.path("www");
    scripted(move |path, caller| match fs::read(root.join(path[1..].split('?').next().unwrap())) {
        Ok(bytes) => reply(caller, 200, &bytes),
        Err(_) => reply(caller, 404, b""),
    })
}

pub(crate) struct Studio {
    pub(crate) game: Game,
}

impl Studio {
    pub(crate) fn on_a_cdn() -> Self {
        let mut game = Game::before_init(None);
        game.url = serve(&game);
        let (line, direct) = (game.init_line(), serve(&game));
        let line = format!("{} --direct {direct}", line.split(" --origin").next().unwrap());
        game.pin = game.json(&line)["game"].as_str().unwrap().into();
        Self { game }
    }

    pub(crate) fn push(&self, version: &str) {
        let timing = if self.game.launch.has("v1") { "" } else { "--key-interval 500ms" };
        self.game.succeed(&format!("{} {timing}", self.game.push_line(version, "live")));
    }

    /// A player's command for the folder `game`.
    pub(crate) fn line(&self, command: &str, options: &str) -> String {
        let Game { url, pin, .. } = &self.game;
        format!("{command} {url}/live.channel --install game --publisher {pin} --json {options}")
    }

    #[track_caller]
    pub(crate) fn assert_holds(&self, version: &str) {
        assert_holds(&self.game.launch, "game", &format!("v{version}"));
    }
}
