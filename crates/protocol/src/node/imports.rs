//! What a driver needs to know in order to fetch generations from elsewhere.

use patchswarm_trust::Generation;

use super::Node;
use crate::Time;

/// How well the swarm is serving a peer.
#[derive(Clone, Copy, Debug)]
pub struct Supply {
    /// Whether any neighbour is reached without a relay.
    pub has_direct_link: bool,
    /// When an origin's stamp last came, if one has.
    pub stamped_at: Option<Time>,
    /// When a block last came, or we began to need one.
    pub fed_at: Time,
    /// The bytes by which it falls short of the [pace](crate::pace), if this is positive.
    pub shortfall: f64,
}

impl Node {
    /// How well the swarm is serving us.
    pub fn supply(&self) -> Supply {
        let mut neighbours = self.mesh.neighbours().filter_map(|link| self.mesh.neighbour(link));
        Supply {
            has_direct_link: neighbours.any(|neighbour| !neighbour.relayed),
            stamped_at: Some(self.timers.stamped).filter(|&at| at > self.started_at),
            fed_at: self.download.fed_at,
            shortfall: self.download.paid.for_mirrors,
        }
    }

    /// The generations that are worth an [`crate::Input::Import`], and the blocks held of each.
    pub fn importable(&self) -> impl Iterator<Item = (u32, u8)> {
        let is_here = |index| self.gate.imports.iter().any(|it| it.index() == index);
        let all = 0..if self.may_download && !self.saved { self.cx.generations() } else { 0 };
        let mut room = 0..self.inventory.room();
        all.filter(move |&index| !is_here(index))
            .filter(move |&index| !self.inventory.is_untouched(index) || room.next().is_some())
            .filter_map(|index| Some((index, self.inventory.held_if_lacking(index)?)))
    }

    pub(super) fn on_import(&mut self, generation: Generation) {
        if !self.saved {
            self.surveys.intake.count_import(&self.cx, generation.index());
            self.gate.imports.push(generation);
        }
    }

    /// Imports that are not on disk yet.
    pub fn imports(&self) -> usize {
        self.gate.imports.len() + self.inventory.importing
    }
}
