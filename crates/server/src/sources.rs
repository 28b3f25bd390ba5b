//! Which places are each game's sources, and who is told of each read.
//!
//! An origin's sources are the first of these that it has:
//!
//! 1. the store itself, by the settings that it was given;
//! 2. the direct URL of the store that the ledger names;
//! 3. the channels that it follows;
//! 4. that store's public URL;
//! 5. the copies beside its manifests' URLs, or in the studio's own folders.
//!
//! A cache may answer for any URL but the direct one. A read there moves the origin on, and does not make it sure.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use patchswarm_monitor::Monitor;
use patchswarm_runtime::{
    Controls, GameKeeper, KeeperStatus, Keepers, Source, SourceKind, SourceRead, is_url,
    without_password,
};
use patchswarm_store::{Settings, Store};
use patchswarm_trust::{Game, Ledger, WebUrl};

use crate::{Error, OriginConfig, lock};

/// An origin is unsure for a moment after each start, which is no news.
const DOUBT_UNLOGGED_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Sources {
    keepers: Keepers,
    is_origin: bool,
    /// The store that the settings name.
    pub(crate) configured: Option<(Settings, Store)>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    games: Vec<Known>,
    places: Vec<Place>,
    /// The stores that have a reader.
    read: BTreeSet<StoreAt>,
}

struct Known {
    keeper: GameKeeper,
    /// Otherwise the disk merely remembers it.
    is_carried: bool,
    /// The latest ledger that was held or read. It names the store, also while the keeper cannot take it yet.
    newest: Option<Ledger>,
    store: Option<StoreAt>,
    /// Its status since when, and whether that has been logged.
    status: (KeeperStatus, Instant, bool),
}

/// A channel or a copy.
struct Place {
    source: Source,
    /// Until a channel has been read, it may be any game's.
    game: Option<GameKeeper>,
}

/// How a named store's ledger is read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StoreAt {
    Configured,
    Direct(PathBuf),
    Public(PathBuf),
}

/// How a path or URL is known among the sources.
pub(crate) fn name_of(location: &Path) -> String {
    without_password(&location.to_string_lossy())
}

impl Sources {
    pub(crate) fn new(keepers: Keepers, origin: Option<&OriginConfig>) -> Result<Self, Error> {
        let open = |path: &PathBuf| {
            let settings = Settings::read(path)?;
            Store::open(&settings).map(|store| (settings, store))
        };
        let configured = origin.and_then(|it| it.settings.as_ref()).map(open).transpose()?;
        Ok(Self { keepers, is_origin: origin.is_some(), configured, state: Mutex::default() })
    }

    /// Notes that the server has a release or a channel of this game.
    pub(crate) fn carry(&self, keeper: &GameKeeper) {
        let mut state = lock(&self.state);
        self.refresh(&mut state);
        for game in state.games.iter_mut().filter(|it| it.keeper.is(keeper) && !it.is_carried) {
            game.is_carried = true;
            // Whatever was read before this game was known has to count for it too.
            self.keepers.ask_for_reads();
        }
    }

    /// Adds a channel or a copy, or says whose it has turned out to be.
    pub(crate) fn set_place(&self, location: &Path, kind: SourceKind, game: Option<&GameKeeper>) {
        let source = Source { name: name_of(location), kind, is_direct: !is_url(location) };
        let mut state = lock(&self.state);
        match state.places.iter_mut().find(|it| it.source == source) {
            Some(place) => place.game = game.cloned(),
            None => state.places.push(Place { source, game: game.cloned() }),
        }
        self.refresh(&mut state);
    }

    /// Gives a read of a channel or a copy to each game whose place that may be.
    pub(crate) fn place_read(&self, location: &Path, round: u64, read: &SourceRead) {
        let (name, mut state) = (name_of(location), lock(&self.state));
        let owner =
            state.places.iter().find(|it| it.source.name == name).and_then(|it| it.game.clone());
        let is_meant = |it: &Known| owner.as_ref().is_none_or(|owner| owner.is(&it.keeper));
        self.deliver(&mut state, &is_meant, &name, round, read);
    }

    /// Gives a read of a store to the games that name it. Returns false once none does, and its reader is to end.
    pub(crate) fn store_read(&self, store: &StoreAt, round: u64, read: &SourceRead) -> bool {
        let mut state = lock(&self.state);
        let is_meant = |it: &Known| it.store.as_ref() == Some(store);
        self.deliver(&mut state, &is_meant, &self.name_of_store(store), round, read);
        state.games.iter().any(is_meant) || !state.read.remove(store)
    }

    /// A ledger that names a store changes the sources first, so that no cache's read makes the origin sure.
    fn deliver(
        &self,
        state: &mut State,
        is_meant: &dyn Fn(&Known) -> bool,
        name: &str,
        round: u64,
        read: &SourceRead,
    ) {
        for game in state.games.iter_mut().filter(|it| is_meant(it)) {
            read.ledger().into_iter().for_each(|it| game.see(it));
        }
        self.refresh(state);
        for game in state.games.iter().filter(|it| is_meant(it)) {
            game.keeper.source_read(name, round, read);
        }
    }

    /// Calls `read` with the present [round](Keepers::round), until the `controls` are stopped or `read` returns false. The
    /// pause between two calls ends early if the studio awaits a receipt.
    pub(crate) fn keep_reading(
        &self,
        controls: &Controls,
        pause: Duration,
        mut read: impl FnMut(u64) -> bool,
    ) {
        let mut changes = self.keepers.rounds_asked().and(controls.changes());
        while !controls.is_stopped() {
            let round = self.keepers.round();
            if !read(round) {
                return;
            }
            let next_in = || self.keepers.time_to_round_after(round);
            changes.wait_until(pause, || controls.is_stopped() || next_in().is_some());
            controls.sleep(next_in().unwrap_or_default());
        }
    }

    /// The stores that have become sources since the last call. Each needs a reader.
    pub(crate) fn stores_to_read(&self) -> Vec<StoreAt> {
        let mut state = lock(&self.state);
        self.refresh(&mut state);
        let State { games, read, .. } = &mut *state;
        games
            .iter()
            .filter_map(|it| it.store.clone())
            .filter(|it| read.insert(it.clone()))
            .collect()
    }

    /// Whether the settings, if any were given, are of this game.
    pub(crate) fn is_configured_for(&self, game: &Game) -> bool {
        self.configured.as_ref().is_some_and(|(settings, _)| {
            game.is_pinned_by(settings.game) && game.product() == settings.product
        })
    }

    /// Fails if there are settings, and they are of none of the games that the server carries.
    pub(crate) fn check_settings(&self) -> Result<(), Error> {
        let state = lock(&self.state);
        let is_used =
            state.games.iter().any(|it| it.is_carried && it.store == Some(StoreAt::Configured));
        match &self.configured {
            Some((settings, _)) if !is_used => {
                Err(Error::OtherGamesSettings(settings.path.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Tells the monitor and the log how the carried games' keepers fare.
    pub(crate) fn report(&self, monitor: &Monitor) {
        let mut state = lock(&self.state);
        let mut all = Vec::new();
        for game in state.games.iter_mut().filter(|it| it.is_carried) {
            let now = game.keeper.status();
            let (before, since, is_logged) = &mut game.status;
            if now != *before {
                if before.doubt.is_some() && now.doubt.is_none() && *is_logged {
                    tracing::info!(
                        "this origin is sure of the game's ledger, and confirms updates"
                    );
                }
                game.status = (now.clone(), Instant::now(), false);
            } else if since.elapsed() > DOUBT_UNLOGGED_MAX && !std::mem::replace(is_logged, true) {
                log(&now);
            }
            all.push(game.keeper.clone());
        }
        monitor.note_keepers(all);
    }

    fn refresh(&self, state: &mut State) {
        for keeper in self.keepers.all() {
            if !state.games.iter().any(|it| it.keeper.is(&keeper)) {
                let status = (KeeperStatus::default(), Instant::now(), true);
                state.games.push(Known {
                    keeper,
                    is_carried: false,
                    newest: None,
                    store: None,
                    status,
                });
            }
        }
        let State { games, places, .. } = state;
        for game in games {
            let memory = game.keeper.memory();
            if let Some(held) = memory.ledger()
                && game.newest.as_ref().is_none_or(|it| it != held && !it.follows(held))
            {
                game.newest = Some(held.clone());
            }
            let own =
                places.iter().filter(|it| it.game.as_ref().is_none_or(|it| it.is(&game.keeper)));
            let own = Vec::from_iter(own.map(|it| it.source.clone()));
            game.store = self.store_of(game, memory.game(), &own);
            let of_store = |it: &StoreAt| {
                let is_direct = !matches!(it, StoreAt::Public(_));
                vec![Source { name: self.name_of_store(it), kind: SourceKind::Store, is_direct }]
            };
            game.keeper.set_sources(game.store.as_ref().map_or(own, of_store));
        }
    }

    fn store_of(&self, known: &Known, game: &Game, own: &[Source]) -> Option<StoreAt> {
        if self.is_configured_for(game) {
            return Some(StoreAt::Configured);
        }
        let named = known.newest.as_ref()?.keys().store.as_ref().filter(|_| self.is_origin)?;
        let follows = own.iter().any(|it| it.kind == SourceKind::Channel);
        let ledger_at =
            |url| Some(WebUrl::parse(url).ok()?.inside(Store::LEDGER).to_string().into());
        match &named.direct {
            Some(direct) => ledger_at(direct).map(StoreAt::Direct),
            None => ledger_at(&named.url).filter(|_| !follows).map(StoreAt::Public),
        }
    }

    fn name_of_store(&self, store: &StoreAt) -> String {
        match (store, &self.configured) {
            (StoreAt::Direct(url) | StoreAt::Public(url), _) => name_of(url),
            (StoreAt::Configured, Some((_, store))) => store.address().to_string(),
            (StoreAt::Configured, None) => String::new(),
        }
    }
}

impl Known {
    fn see(&mut self, ledger: &Ledger) {
        let is_ours = self.keeper.memory().relation_of(ledger) == patchswarm_trust::Relation::Later;
        if is_ours && self.newest.as_ref().is_none_or(|it| ledger.follows(it)) {
            self.newest = Some(ledger.clone());
        }
    }
}

fn log(KeeperStatus { doubt, gone_back, forked, .. }: &KeeperStatus) {
    if let Some(reason) = doubt {
        tracing::warn!(
            reason,
            "this origin is unsure of the game's ledger, and confirms no update"
        );
    }
    for source in gone_back {
        tracing::warn!(
            source,
            "the source has gone back to an earlier ledger; run `patchswarm repair`"
        );
    }
    for source in forked {
        tracing::warn!(source, "the source's ledger has forked from ours; run `patchswarm repair`");
    }
}
