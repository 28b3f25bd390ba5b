//! Whose turn it is at the records.
//!
//! A crowd of players may ask for tickets faster than the records take them. Those that would wait long are sent away
//! at once, so that they hold no connection that a seeder or an operator needs, and no work is begun too late for its caller.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// The most requests of each kind that are at the records at once. Each has a thread.
const OF_PLAYERS: usize = 128;
const OF_OPERATORS: usize = 16;
pub(crate) const AT_THE_RECORDS_MAX: usize = OF_PLAYERS + OF_OPERATORS;

/// The players that wait for a turn take at most this part of the connections.
const CONNECTIONS_TO_A_WAITER: usize = 4;

/// Leaves a player's request half of its time for the work.
const PLAYERS_WAIT_MAX: Duration = Duration::from_secs(4);

/// The right to one thread at the records.
pub(super) type Turn = OwnedSemaphorePermit;

pub(super) struct Turns {
    of_operators: Arc<Semaphore>,
    of_players: Arc<Semaphore>,
    queue: Semaphore,
}

impl Turns {
    /// For a server with so many `connections`.
    pub(super) fn new(connections: usize) -> Self {
        let queue = connections.div_ceil(CONNECTIONS_TO_A_WAITER);
        Self {
            of_operators: Arc::new(Semaphore::new(OF_OPERATORS)),
            of_players: Arc::new(Semaphore::new(queue.min(OF_PLAYERS))),
            queue: Semaphore::new(queue),
        }
    }

    pub(super) async fn of_an_operator(&self) -> Option<Turn> {
        self.of_operators.clone().acquire_owned().await.ok()
    }

    /// `None` if too many others are waiting.
    pub(super) async fn of_a_player(&self) -> Option<Turn> {
        let _place: SemaphorePermit = self.queue.try_acquire().ok()?;
        timeout(PLAYERS_WAIT_MAX, self.of_players.clone().acquire_owned()).await.ok()?.ok()
    }
}
