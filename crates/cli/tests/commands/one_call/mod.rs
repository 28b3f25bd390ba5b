//! The library's `Game`, against real servers and real players.

mod changing;
mod closed_swarm;
mod kills;
mod playing;
mod sharing;
mod updating;

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use patchswarm_update::{
    Activity, CallId, Error, Event, Game, GameOptions, PeerId, Report, Sharing, State,
};

use crate::harness::{MIB, PATIENCE, Process};
use crate::named;
use crate::updates::assert_holds;
use crate::web::{reply, scripted};

/// Enough for a test's whole download.
const ROOMY: Sharing =
    Sharing { enabled: true, disk_bytes: Some(1 << 30), upload_bytes: None, up_bits_per_s: None };

/// How the CDN, or the store's direct URL, answers.
#[derive(Clone, Copy, PartialEq)]
enum Web {
    Fresh,
    /// From the copy that [`Studio::freeze_the_cdn`] has made. Only new objects and manifests get through.
    Stale,
    WithoutObjects,
    Down,
}

/// A game in a store, with a switch for each of its URLs.
struct Studio {
    game: named::Game,
    cdn: Arc<Mutex<Web>>,
    direct: Arc<Mutex<Web>>,
}

impl Studio {
    fn open() -> Self {
        Self::new(|_| "--open".into())
    }

    fn new(options: impl FnOnce(&named::Game) -> String) -> Self {
        let mut game = named::Game::before_init(None);
        let [cdn, direct] = [(); 2].map(|()| Arc::new(Mutex::new(Web::Fresh)));
        game.url = serve(&game, cdn.clone());
        let (line, direct_url) =
            (game.init_line().replace("--open", ""), serve(&game, direct.clone()));
        let said = game.json(&format!("{line} --direct {direct_url} {}", options(&game)));
        game.pin = said["game"].as_str().unwrap().into();
        Self { game, cdn, direct }
    }

    /// Pushes a build with so many MiB that no other has, and the files that all have.
    fn push(&self, version: &str, channel: &str, mib: usize) {
        let (line, mut bytes) = (self.game.push_line(version, channel), vec![0; mib * MIB]);
        rand::fill(&mut bytes[..]);
        self.game.launch.write(&format!("v{version}/maps"), bytes);
        self.game.succeed(&format!("{line} --key-interval 500ms"));
    }

    /// Returns once it serves the live release.
    fn origin(&self) -> Process {
        self.game.origin(&["live"])
    }

    fn set(&self, cdn: Web, direct: Web) {
        (*self.cdn.lock().unwrap(), *self.direct.lock().unwrap()) = (cdn, direct);
    }

    fn freeze_the_cdn(&self) {
        self.game.launch.copy("www", "frozen");
        *self.cdn.lock().unwrap() = Web::Stale;
    }

    fn options(&self) -> GameOptions {
        options_for(&self.game.url, &self.game.pin, &self.game.launch.path("game"))
    }

    fn launcher(&self) -> Launcher {
        Launcher::open(self.options())
    }

    #[track_caller]
    fn assert_installed(&self, version: &str) {
        assert_holds(&self.game.launch, "game", &format!("v{version}"));
    }

    /// The bytes of the objects that the launcher has.
    fn kept_bytes(&self) -> usize {
        fn bytes_in(path: &Path) -> usize {
            match fs::read_dir(path) {
                Ok(children) => children.flatten().map(|it| bytes_in(&it.path())).sum(),
                Err(_) => path.metadata().map_or(0, |it| it.len() as usize),
            }
        }
        bytes_in(&self.game.launch.path("game/.patchswarm/download"))
    }
}

#[track_caller]
fn wait_until(holds: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

fn options_for(url: &str, pin: &str, path: &Path) -> GameOptions {
    GameOptions {
        adjust: Arc::new(|options| options.peer.listen = Some(([127, 0, 0, 1], 0).into())),
        ..GameOptions::new(format!("{url}/live.channel"), pin.parse::<PeerId>().unwrap(), path)
    }
}

fn serve(game: &named::Game, web: Arc<Mutex<Web>>) -> String {
    let root = game.launch.path("");
    scripted(move |path, caller| {
        let (name, web) = (path[1..].split('?').next().unwrap(), *web.lock().unwrap());
        let frozen = fs::read(root.join("frozen").join(name));
        match (web, frozen, fs::read(root.join("www").join(name))) {
            (Web::Down, ..) => reply(caller, 503, b""),
            (Web::WithoutObjects, ..) if name.starts_with("objects/") => reply(caller, 503, b""),
            (Web::Stale, Err(_), _)
                if !name.starts_with("objects/") && !name.ends_with(".manifest") =>
            {
                reply(caller, 404, b"")
            }
            (Web::Stale, Ok(bytes), _) | (_, _, Ok(bytes)) => reply(caller, 200, &bytes),
            _ => reply(caller, 404, b""),
        }
    })
}

/// A game, and every event that has been waited past.
struct Launcher {
    game: Game,
    seen: Vec<Event>,
}

impl Launcher {
    fn open(options: GameOptions) -> Self {
        Self { game: Game::open(options).unwrap(), seen: Vec::new() }
    }

    #[track_caller]
    fn wait_for<T>(&mut self, wanted: impl Fn(&Event) -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let event = self.game.next_event(deadline.saturating_duration_since(Instant::now()));
            let event = event.unwrap_or_else(|| panic!("it hangs in {:?}", self.game.state()));
            self.seen.push(event);
            if let Some(found) = self.seen.last().and_then(&wanted) {
                return found;
            }
        }
    }

    #[track_caller]
    fn state_when(&mut self, wanted: impl Fn(&State) -> bool) -> State {
        self.wait_for(|event| match event {
            Event::State(state) if wanted(state) => Some(state.clone()),
            _ => None,
        })
    }

    #[track_caller]
    fn expect(&mut self, activity: Activity) -> State {
        self.state_when(|it| it.state == activity)
    }

    /// Waits for a state whose message has these words.
    #[track_caller]
    fn expect_message(&mut self, words: &str) -> State {
        self.state_when(|it| it.message.as_ref().is_some_and(|it| it.contains(words)))
    }

    #[track_caller]
    fn end_of(&mut self, wanted: CallId) -> Result<(), Arc<Error>> {
        self.wait_for(|event| match event {
            Event::Ended { call, result } if *call == wanted => Some(result.clone()),
            _ => None,
        })
    }

    #[track_caller]
    fn update(&mut self) -> Result<(), Arc<Error>> {
        let call = self.game.update();
        self.end_of(call)
    }

    /// Begins a slow update, and returns once some of it is done.
    #[track_caller]
    fn begin_slowly(&mut self) -> CallId {
        self.game.set_download_limit(Some(8_000_000)).unwrap();
        let call = self.game.update();
        self.state_when(|it| {
            it.state == Activity::Downloading && it.bytes_per_s > 0 && it.fraction > 0.05
        });
        call
    }

    fn states(&self) -> impl Iterator<Item = &State> {
        self.seen.iter().filter_map(|it| if let Event::State(it) = it { Some(it) } else { None })
    }

    /// What the last update has taken from the swarm, and from the CDN.
    fn bytes_saved(&self) -> (u64, u64) {
        let bytes = |event: &Event| match *event {
            Event::Report(Report::Saved { swarm_bytes, mirror_bytes, .. }) => {
                Some((swarm_bytes, mirror_bytes))
            }
            _ => None,
        };
        self.seen.iter().rev().find_map(bytes).unwrap()
    }
}
