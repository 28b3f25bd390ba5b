//! Picking a share up again after its machine lost power.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use patchswarm_scenario::timeline::{Ending, Entry, Event, Moment, Outage};
use patchswarm_scenario::{Action, Step};
use rayon::prelude::*;

use super::Launch;
use crate::process::News;
use crate::sys;

impl Launch<'_> {
    /// Ends the timeline's open processes at `lost_us`, looks at every output, and starts again
    /// whoever should have been running. Steps that fell in the outage are then taken late.
    pub(super) fn resume(&mut self, lost_us: u64) -> Result<()> {
        let (plan, release_us) = (self.stage.plan, self.timeline.release_us);
        let (mut running, mut saves_us) = (BTreeSet::new(), BTreeMap::new());
        for &Entry { at_us, peer, event } in &self.timeline.entries {
            match event {
                Event::Up { .. } => _ = running.insert(peer),
                Event::Down { how } => {
                    running.remove(&peer);
                    self.slots[peer].gone |=
                        matches!(how, Ending::Exited(_) | Ending::Signalled(_));
                }
                Event::Output { hash: Some(_), .. } => _ = saves_us.entry(peer).or_insert(at_us),
                _ => {}
            }
        }
        saves_us.keys().for_each(|&peer| self.display.news(peer, &News::Saved { version: None }));
        for peer in running {
            self.note_at(lost_us, peer, Event::Down { how: Ending::Killed })?;
        }
        self.inspect_now()?;

        let from_us = lost_us - release_us;
        self.next_step = plan.steps.partition_point(|step| step.at_us < from_us);
        for step in &plan.steps[..self.next_step] {
            if let Action::Snapshot(peer, number) = step.action {
                self.slots[peer].snapshots_us.insert(number, release_us + step.at_us);
            }
        }
        self.began_us = sys::now_us();
        let outage = Outage {
            from_us,
            until_us: self.began_us - release_us,
            saves_before: saves_us.len(),
            last_save_us: saves_us.into_values().max().map(|at_us| at_us - release_us),
        };
        self.vigil.as_mut().map_or(Ok(()), |vigil| vigil.note_outage(outage))?;
        let started = plan.started_before(from_us);
        for peer in self.stage.peers_here().filter(|&peer| started[peer]) {
            self.take(Step { at_us: from_us, action: Action::Start(peer) })?;
        }
        Ok(())
    }

    /// Hashes every output to the end, before its peer has the chance to mend it.
    fn inspect_now(&mut self) -> Result<()> {
        for peer in self.stage.peers_here() {
            self.inspect(peer, Moment::Killed)?;
        }
        let all: Vec<_> = self.slots.iter().flat_map(|slot| &slot.inspections).collect();
        all.par_iter().try_for_each(|inspection| inspection.finish().map(drop))
    }
}
