//! What a server holds of each game, outside its peers, so that it outlasts any release.
//!
//! The rules are [`patchswarm_trust::Keeper`]'s. This module adds the disk, and tells the game's peers. Whoever runs
//! the server reads the sources, and hands each read to [`GameKeeper::source_read`].

mod answers;
mod boot_note;
mod disk;
mod game;
mod sources;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_trust::{Game, Memory, PeerId};

pub use self::answers::{Lack, Offer, OriginReport, Receipt};
use self::disk::Disk;
pub use self::game::{GameKeeper, KeeperStatus};
pub(crate) use self::game::{Handed, KeeperView, Kept};
pub use self::sources::{Source, SourceKind, SourceRead};
use crate::{Bell, Changes, Error};

/// Callers can have the sources read out of turn no more often than this.
const ROUND_GAP: Duration = Duration::from_millis(50);

/// Where a server keeps its memory of games, and whose it is.
#[derive(Clone, Debug)]
pub struct KeeperSetup {
    /// The server's state folder. No other server may use it meanwhile.
    pub state: PathBuf,
    /// Another folder that gets a copy, so that either is enough.
    pub spare: Option<PathBuf>,
    /// An origin's key. Any other server confirms nothing, and so is never unsure.
    pub origin: Option<PeerId>,
}

/// The keepers of all the games that a process knows. Clones share them.
#[derive(Clone, Debug)]
pub struct Keepers(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    setup: KeeperSetup,
    games: Mutex<Vec<Arc<Kept>>>,
    /// The number of the latest round of reads that was asked for, and when it is due.
    round: Mutex<(u64, Instant)>,
    round_asked: Bell,
    /// See [`Keepers::changes`].
    news: Bell,
}

impl Keepers {
    /// Takes up every game that the folders hold.
    pub fn open(setup: KeeperSetup) -> Result<Self, Error> {
        let (mut games, news) = (Vec::new(), Bell::default());
        for name in disk::names(&setup) {
            let mut disk = Disk::new(&setup, name);
            games.extend(disk.load()?.map(|memory| Kept::new(&setup, memory, disk, news.clone())));
        }
        let round = Mutex::new((0, Instant::now()));
        Ok(Self(Arc::new(Shared {
            setup,
            games: games.into(),
            round,
            round_asked: Bell::default(),
            news,
        })))
    }

    /// The keeper of this game, which is made if the game is new.
    pub fn keeper(&self, game: &Game) -> GameKeeper {
        let mut games = lock(&self.0.games);
        let kept = find(&games, game).unwrap_or_else(|| {
            let mut disk = Disk::new(&self.0.setup, game.id());
            let memory = disk.load().ok().flatten().unwrap_or_else(|| Memory::new(game.clone()));
            games.push(Kept::new(&self.0.setup, memory, disk, self.0.news.clone()));
            games[games.len() - 1].clone()
        });
        GameKeeper { keepers: self.clone(), kept }
    }

    /// The keeper of this game, if the process knows it.
    pub(crate) fn find(&self, game: &Game) -> Option<GameKeeper> {
        let kept = find(&lock(&self.0.games), game)?;
        Some(GameKeeper { keepers: self.clone(), kept })
    }

    /// The keeper of every game that the process knows.
    pub fn all(&self) -> Vec<GameKeeper> {
        let games = lock(&self.0.games).clone();
        games.into_iter().map(|kept| GameKeeper { keepers: self.clone(), kept }).collect()
    }

    /// Rises when the sources are to be read out of turn, as when the studio awaits a receipt. Note it before a read.
    pub fn round(&self) -> u64 {
        let (round, due) = *lock(&self.0.round);
        round - u64::from(Instant::now() < due)
    }

    /// Has every source read again soon. Returns the round that those reads will have.
    pub fn ask_for_reads(&self) -> u64 {
        let ((round, due), now) = (&mut *lock(&self.0.round), Instant::now());
        if *due <= now {
            (*round, *due) = (*round + 1, now.max(*due + ROUND_GAP));
            self.0.round_asked.ring();
        }
        *round
    }

    /// How long it is until a later [round](Self::round) than this one is due, if any has been asked for.
    pub fn time_to_round_after(&self, round: u64) -> Option<Duration> {
        let (latest, due) = *lock(&self.0.round);
        let left = due.saturating_duration_since(Instant::now());
        (latest > round).then(|| if latest == round + 1 { left } else { Duration::ZERO })
    }

    /// Whenever a round is asked for.
    pub fn rounds_asked(&self) -> Changes {
        self.0.round_asked.changes()
    }

    /// Whenever a keeper holds something new, becomes sure, or has been given a read.
    pub fn changes(&self) -> Changes {
        self.0.news.changes()
    }

    /// The last try at saving what is not saved yet. Blocks.
    pub fn finish(&self) {
        self.all().iter().for_each(|it| it.kept.save());
    }
}

/// A release from before ledgers names only its signer, so its game may lack the first owners.
fn find(games: &[Arc<Kept>], game: &Game) -> Option<Arc<Kept>> {
    let related = games
        .iter()
        .map(|it| (it.game(), it))
        .filter(|it| it.0.is_related_to(game) || it.0.id() == game.id());
    related.max_by_key(|it| it.0.owners().count()).map(|it| it.1.clone())
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests;
