//! One record of culprits for all the nodes of a server.
//!
//! Releases with other terms, and those of `--also`, have nodes of their own. They keep their proofs in one folder,
//! which each reads only as it starts. So each also posts its convictions here, and takes the others'.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_trust::{Conviction, GameId};

/// A whole launch's. A node that starts later finds the older ones in the folder.
const POSTED_MAX: usize = 16_384;

/// A node verifies those that it takes at once, so it takes only so many in a turn.
const TAKEN_MAX: usize = 64;

/// Give each of a server's peers a clone.
#[derive(Clone, Default)]
pub struct SharedProofs(Arc<Mutex<Posted>>);

#[derive(Default)]
struct Posted {
    /// The latest, oldest first.
    convictions: VecDeque<(GameId, Arc<Conviction>)>,
    /// How many came before those.
    dropped: usize,
}

/// One node's part in them.
pub struct Sharer {
    proofs: SharedProofs,
    game: GameId,
    taken: usize,
}

impl SharedProofs {
    /// Whoever is no node may read the convictions in this way too.
    pub fn for_a_node_of(&self, game: GameId) -> Sharer {
        Sharer { proofs: self.clone(), game, taken: 0 }
    }

    fn posted(&self) -> MutexGuard<'_, Posted> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Sharer {
    pub(crate) fn post(&self, conviction: Arc<Conviction>) {
        let mut posted = self.proofs.posted();
        if posted.convictions.len() == POSTED_MAX {
            posted.convictions.pop_front();
            posted.dropped += 1;
        }
        posted.convictions.push_back((self.game, conviction));
    }

    /// The next of the game's convictions that are `wanted`, this node's own among them.
    pub fn take(&mut self, wanted: impl Fn(&Conviction) -> bool) -> Vec<Arc<Conviction>> {
        let (posted, mut taken) = (self.proofs.posted(), Vec::new());
        self.taken = self.taken.max(posted.dropped);
        while taken.len() < TAKEN_MAX
            && let Some((game, conviction)) = posted.convictions.get(self.taken - posted.dropped)
        {
            self.taken += 1;
            taken.extend((*game == self.game && wanted(conviction)).then(|| conviction.clone()));
        }
        taken
    }
}

impl std::fmt::Debug for SharedProofs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("SharedProofs").finish_non_exhaustive()
    }
}
