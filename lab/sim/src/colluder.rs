//! How a simulated attacker's findings reach the others.
//!
//! In a small launch they do so at once, and attackers must therefore run one after another. They
//! are an eighth of the work, so in a large one they run side by side, and tell between slices.

use std::sync::{Arc, Mutex, MutexGuard, RwLockReadGuard};

use patchswarm_attack::{Coven, Lore, MemoryCoven, Note};

use crate::launch::Launch;

pub(crate) struct Colluder {
    all: Arc<MemoryCoven>,
    tells_at_once: bool,
    untold: Mutex<Vec<Note>>,
}

impl Colluder {
    pub(crate) fn new(launch: &Launch) -> Self {
        let (all, tells_at_once) = (launch.coven.clone(), launch.attackers_take_turns());
        Self { all, tells_at_once, untold: Mutex::default() }
    }

    /// To be called between slices, in the hosts' order.
    pub(crate) fn tell(&self) {
        std::mem::take(&mut *self.untold()).into_iter().for_each(|note| self.all.share(note));
    }

    fn untold(&self) -> MutexGuard<'_, Vec<Note>> {
        self.untold.lock().expect("a panic ends the simulation")
    }
}

impl Coven for Colluder {
    fn share(&self, note: Note) {
        if self.tells_at_once {
            self.all.share(note);
        } else if self.lore().lacks(&note) {
            self.untold().push(note);
        }
    }

    fn lore(&self) -> RwLockReadGuard<'_, Lore> {
        self.all.lore()
    }
}
