//! Carries the `ledger` at a named game's site to the game's keeper, which alone decides what to hold.

use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::{
    Controls, GameKeeper, KeeperSetup, Keepers, Source, SourceKind, SourceRead,
};
use patchswarm_store::Store;
use patchswarm_trust::Game;

use crate::named::{NamedGame, inside};
use crate::readers::LedgerFile;
use crate::server::Server;
use crate::sources::name_of;
use crate::{Error, lock};

/// `push` waits for an origin to follow a new channel.
const READ_EVERY: Duration = Duration::from_millis(500);

impl NamedGame {
    /// Keeps the ledger in the `state` folder, for a process that runs no server. Blocks until the `controls` are stopped.
    pub fn keep_alone(&self, state: &Path, controls: &Controls) -> Result<(), Error> {
        let keepers =
            Keepers::open(KeeperSetup { state: state.into(), spare: None, origin: None })?;
        let name = name_of(&self.ledger_url());
        let keeper_of = |game: &Game| {
            let keeper = keepers.keeper(game);
            keeper.set_sources(vec![Source {
                name: name.clone(),
                kind: SourceKind::Store,
                is_direct: self.0.settings.direct.is_some(),
            }]);
            Ok(keeper)
        };
        self.recall(&keepers, &keeper_of);
        self.watch(&keepers, controls, &keeper_of, &|round, read| {
            let keeper = lock(&self.0.keeper).clone();
            keeper.inspect(|it| it.source_read(&name, round, read));
        });
        keepers.finish();
        Ok(())
    }

    /// Takes up the game from a server's disk, so that a restart needs no web server.
    pub(crate) fn recall_at(&self, server: &Server) {
        self.recall(&server.keepers, &|game| server.keeper(game));
    }

    /// Keeps reading the ledger for a server's keeper.
    pub(crate) fn watch_for(&self, server: &Server) {
        // It is none of the keeper's sources, even where one of those has the same URL.
        let deliver =
            |round, read: &_| server.sources.place_read(Path::new("the site"), round, read);
        self.watch(&server.keepers, &server.controls, &|game| server.keeper(game), &deliver);
    }

    fn recall(&self, keepers: &Keepers, keeper_of: &KeeperOf) {
        let mut games = keepers.all().into_iter().map(|it| it.memory().game().clone());
        // The first read tries again, and reports the error.
        *lock(&self.0.keeper) = games.find(|it| self.is(it)).and_then(|it| keeper_of(&it).ok());
    }

    fn watch(
        &self,
        keepers: &Keepers,
        controls: &Controls,
        keeper_of: &KeeperOf,
        deliver: &dyn Fn(u64, &SourceRead),
    ) {
        let mut file = LedgerFile::new(&self.ledger_url());
        while !controls.is_stopped() {
            let round = keepers.round();
            let Some(read) = file.read(controls) else { return };
            let trouble = self.find_keeper(&read, keeper_of).map(|()| deliver(round, &read)).err();
            if std::mem::replace(&mut *lock(&self.0.trouble), trouble.clone()) != trouble {
                trouble.inspect(|reason| tracing::warn!(reason, "cannot read the game's ledger"));
            }
            controls.sleep(READ_EVERY);
        }
    }

    fn find_keeper(&self, read: &SourceRead, keeper_of: &KeeperOf) -> Result<(), String> {
        let game = match read {
            SourceRead::Fresh(ledger) | SourceRead::Cached(ledger) => ledger.game(),
            SourceRead::Absent => {
                return Err(format!("{} is not there", name_of(&self.ledger_url())));
            }
            SourceRead::Failed(why) => return Err(why.clone()),
        };
        if !self.is(game) {
            return Err(format!("it is not of the game in {}", self.0.settings.path.display()));
        } else if lock(&self.0.keeper).is_none() {
            let keeper = keeper_of(game).map_err(|it| it.to_string())?;
            *lock(&self.0.keeper) = Some(keeper);
        }
        Ok(())
    }

    fn is(&self, game: &Game) -> bool {
        game.is_pinned_by(self.0.settings.game) && game.product() == self.0.settings.product
    }

    fn ledger_url(&self) -> PathBuf {
        let settings = &self.0.settings;
        inside(settings.direct.as_ref().unwrap_or(&settings.url), Store::LEDGER)
    }
}

type KeeperOf<'a> = dyn Fn(&Game) -> Result<GameKeeper, patchswarm_runtime::Error> + 'a;
