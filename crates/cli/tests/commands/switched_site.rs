//! A game in a folder store, whose CDN and direct URL a test can each make stale, or take down.

use std::collections::BTreeMap;
use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use patchswarm_trust::{ChannelState, Ledger};
use serde_json::Value;

use crate::harness::{PATIENCE, Process};
use crate::named::Game;
use crate::updates::assert_holds;
use crate::web::{reply, scripted};

/// A web server for the store.
#[derive(Clone, Default)]
pub(crate) struct Site(Arc<Mutex<Behaviour>>);

#[derive(Default)]
struct Behaviour {
    /// What a cache repeats in place of the store's files.
    kept: BTreeMap<String, Vec<u8>>,
    /// The status for every path that has this text in it.
    refusals: Vec<(String, u16)>,
    asked: Vec<String>,
}

impl Site {
    /// Answers with this `status` from now on, for each path that has the `text` in it.
    pub(crate) fn refuse(&self, text: &str, status: u16) {
        self.0.lock().unwrap().refusals.push((text.into(), status));
    }

    pub(crate) fn mend(&self) {
        *self.0.lock().unwrap() = Behaviour::default();
    }

    /// How many of the paths that were asked for have this `text` in them.
    pub(crate) fn requests_for(&self, text: &str) -> usize {
        self.0.lock().unwrap().asked.iter().filter(|it| it.contains(text)).count()
    }

    /// Returns the URL.
    fn serve(&self, game: &Game) -> String {
        let (root, own) = (game.launch.path("www"), self.0.clone());
        scripted(move |path, caller| {
            let name = path[1..].split('?').next().unwrap();
            let mut site = own.lock().unwrap();
            site.asked.push(name.into());
            let refusal = site.refusals.iter().find(|it| name.contains(&it.0)).cloned();
            let file = site.kept.get(name).cloned().or_else(|| fs::read(root.join(name)).ok());
            drop(site);
            match (refusal, file) {
                (Some((_, status)), _) => reply(caller, status, b""),
                (None, Some(bytes)) => reply(caller, 200, &bytes),
                (None, None) => reply(caller, 404, b""),
            }
        })
    }
}

pub(crate) struct Studio {
    pub(crate) game: Game,
    pub(crate) cdn: Site,
    pub(crate) direct: Site,
    direct_url: String,
}

impl Studio {
    pub(crate) fn on_a_cdn() -> Self {
        Self::new(|line| line.split(" --origin").next().unwrap().into())
    }

    /// Its origin is yet to be started.
    pub(crate) fn with_an_origin() -> Self {
        Self::new(|line| line)
    }

    /// The same, and players need tickets.
    pub(crate) fn with_tickets() -> Self {
        Self::new(|line| line.replace(" --open", ""))
    }

    /// `init_line` is given the usual command, with an origin and no tickets.
    pub(crate) fn new(init_line: impl FnOnce(String) -> String) -> Self {
        let (mut game, cdn, direct) = (Game::before_init(None), Site::default(), Site::default());
        game.url = cdn.serve(&game);
        let direct_url = direct.serve(&game);
        let line = format!("{} --direct {direct_url}", init_line(game.init_line()));
        game.pin = game.json(&line)["game"].as_str().unwrap().into();
        Self { game, cdn, direct, direct_url }
    }

    /// It reads the store past the CDN.
    pub(crate) fn origin(&self) -> Process {
        self.origin_with("")
    }

    pub(crate) fn origin_with(&self, options: &str) -> Process {
        let (Game { pin, launch, .. }, url) = (&self.game, &self.direct_url);
        let mut origin = self.game.start(&format!(
            "origin --follow {url}/live.channel --store origin --key keys/origin-0.key --publisher {pin} --json \
             --no-http --listen 127.0.0.1:{} {options}",
            launch.port
        ));
        origin.expect("started");
        origin
    }

    pub(crate) fn push(&self, version: &str) {
        self.push_with(version, "");
    }

    pub(crate) fn push_with(&self, version: &str, options: &str) {
        let timing = if version == "1" { "--key-interval 500ms" } else { "" };
        self.game.succeed(&format!("{} {timing} {options}", self.game.push_line(version, "live")));
    }

    /// Gives the build of this version one more file, before it is pushed.
    pub(crate) fn add_a_file(&self, version: &str, len: usize) {
        let mut bytes = vec![0_u8; len];
        rand::fill(&mut bytes[..]);
        fs::create_dir_all(self.game.launch.path(&format!("v{version}"))).unwrap();
        self.game.launch.write(&format!("v{version}/more"), bytes);
    }

    /// From now on the CDN repeats the ledger that it has now, wherever that lies.
    pub(crate) fn freeze_the_cdn(&self) {
        let mut folders = vec![self.game.launch.path("www")];
        let (root, mut site) = (folders[0].clone(), self.cdn.0.lock().unwrap());
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
                let name = path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned();
                match fs::read(&path) {
                    Ok(bytes) => _ = site.kept.insert(name, bytes),
                    Err(_) => folders.push(path),
                }
            }
        }
    }

    pub(crate) fn channel(&self) -> ChannelState {
        let ledger = Ledger::from_copy(&self.game.launch.read("www/ledger")).unwrap();
        ledger.channel("live.channel").unwrap().clone()
    }

    /// Returns once the CDN has been asked for the channel so many more times.
    pub(crate) fn await_reads(&self, count: usize) {
        let (reads, since) = (self.cdn.requests_for("live.channel"), Instant::now());
        while self.cdn.requests_for("live.channel") < reads + count {
            assert!(since.elapsed() < PATIENCE, "nobody reads the channel");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// A player's command for the folder `game`.
    pub(crate) fn line(&self, command: &str, options: &str) -> String {
        let Game { url, pin, .. } = &self.game;
        format!("{command} {url}/live.channel --install game --publisher {pin} --json {options}")
    }

    pub(crate) fn update(&self, options: &str) -> Process {
        self.game.start(&self.line("update", options))
    }

    pub(crate) fn status(&self) -> Value {
        serde_json::from_str(&self.game.succeed(&self.line("status", ""))).unwrap()
    }

    /// An update must succeed, and leave this version.
    #[track_caller]
    pub(crate) fn assert_gives(&self, version: &str, options: &str) {
        self.update(options).expect_success();
        self.assert_holds(version);
    }

    #[track_caller]
    pub(crate) fn assert_holds(&self, version: &str) {
        assert_holds(&self.game.launch, "game", &format!("v{version}"));
    }
}
