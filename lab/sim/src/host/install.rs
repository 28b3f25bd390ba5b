//! A player's game, in a launch on a channel. It is made of objects, and outlasts whatever becomes of those.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;

use patchswarm_checker::hash_of_objects;
use patchswarm_protocol::Selection;
use patchswarm_protocol::store::Disk;
use patchswarm_scenario::Release;
use patchswarm_trust::Digest;

use super::Host;
use super::disk::Install;
use super::process::Process;

/// The payload of a whole build, and that of a delta.
const PAYLOADS: [NonZero<u8>; 2] = [NonZero::<u8>::MIN, NonZero::<u8>::MIN.saturating_add(1)];

impl Host {
    /// A player fetches what its game lacks of the release, and goes on serving the rest.
    pub(super) fn selection(&self, release: Release) -> Selection {
        let (listed, installed) = (&self.launch.releases.listed[release], &self.state.installed);
        let has = |&it: &u32| {
            installed.as_ref().is_some_and(|game| game.parts.contains_key(&listed[it as usize]))
        };
        let (kept, generations) = (0..listed.len() as u32).partition(has);
        Selection {
            payload: PAYLOADS[usize::from(installed.is_some())],
            generations,
            held_max: None,
            kept,
        }
    }

    /// What a save must find whole: each generation by the node's number, and by the launch's.
    pub(super) fn download(&self, process: &Process) -> Vec<(u32, u32)> {
        let (Some(&lead), Some(node)) = (process.following.held.first(), process.program.node())
        else {
            return (0..self.launch.scale.small.generations()).map(|it| (it, it)).collect();
        };
        let releases = &self.launch.releases;
        let numbers = |generation: u32| {
            let number = node.catalogue().number(releases.id(lead), generation)?;
            Some((number, releases.listed[lead][generation as usize]))
        };
        self.selection(lead).generations.into_iter().filter_map(numbers).collect()
    }

    /// Whether no hotfix is still to come for it, nor any rollback.
    pub(super) fn has_the_last_offer(&self) -> bool {
        let last = || self.offered(self.launch.publisher.planned.len() as u32);
        self.state.installed.as_ref().is_none_or(|it| it.release == last())
    }

    /// Makes the release of what the game has already, and of whatever the disk has for the rest.
    pub(super) fn install(&mut self, release: Release) {
        let (layout, listed) = (&self.launch.scale.small, &self.launch.releases.listed[release]);
        let part = |&object: &u32| {
            let mut bytes = vec![0; layout.file_len(object)];
            self.file.read(layout.offset(object), &mut bytes).expect("memory does not fail");
            let had = self.state.installed.as_ref().and_then(|it| it.parts.get(&object));
            (object, had.copied().unwrap_or_else(|| Digest::of(&bytes)))
        };
        let parts = BTreeMap::from_iter(listed.iter().map(part));
        let hash = hash_of_objects(listed.iter().map(|it| parts[it]));
        self.state.installed = Some(Arc::new(Install { release, parts, hash }));
        self.state.committed = false;
    }
}
