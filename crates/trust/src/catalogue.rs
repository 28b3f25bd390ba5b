//! One numbering for the objects of several releases.

mod table;

use std::collections::HashMap;
use std::sync::Arc;

use self::table::{ABSENT, Table};
use crate::layout::GENERATIONS_MAX;
use crate::{Manifest, Object, PatchId};

/// Bits of a [name](Numbering::name) that hold the generation. The rest hold the slot.
const GENERATION_BITS: u32 = GENERATIONS_MAX.ilog2();

/// Releases that one catalogue can list in its life.
pub const SLOTS_MAX: usize = 4096;
const _: () = assert!(SLOTS_MAX.ilog2() + GENERATION_BITS == u32::BITS);

/// The distinct objects of some releases of one [swarm](Manifest::swarm), each with a **number**. The first
/// release's numbers are its generations, and no number ever changes. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Catalogue {
    manifest: Arc<Manifest>,
    /// By slot.
    releases: Vec<Arc<Numbering>>,
}

/// How one release's generations and a catalogue's numbers correspond.
#[derive(Debug)]
pub struct Numbering {
    release: PatchId,
    slot: u16,
    len: u32,
    /// By generation, and by number.
    numbers: Table,
    generations: Table,
}

impl Catalogue {
    /// Of this one release, or plain patch.
    pub fn new(first: &Manifest) -> Self {
        let (release, len) = (first.id(), first.layout().generations());
        let (numbers, generations) = (Table::identity(len), Table::identity(len));
        let numbering = Numbering { release, slot: 0, len, numbers, generations };
        Self { manifest: Arc::new(first.clone()), releases: vec![Arc::new(numbering)] }
    }

    /// The same with this release too. `None` if that is of another swarm, or the catalogue is full.
    pub fn with(&self, release: &Manifest) -> Option<Self> {
        if self.numbering(release.id()).is_some() {
            return Some(self.clone());
        } else if release.swarm() != self.manifest.swarm() || self.releases.len() == SLOTS_MAX {
            return None;
        }
        let mut objects = Vec::from_iter(self.manifest.objects());
        let known: HashMap<Object, u32> = objects.iter().copied().zip(0..).collect();
        let number = |object| {
            known.get(&object).copied().unwrap_or_else(|| {
                objects.push(object);
                objects.len() as u32 - 1
            })
        };
        let numbers = Vec::from_iter(release.objects().map(number));
        let mut generations = vec![ABSENT; objects.len()];
        (0..).zip(&numbers).for_each(|(generation, &it)| generations[it as usize] = generation);
        let (slot, len) = (self.releases.len() as u16, numbers.len() as u32);
        let (numbers, generations) = (Table::Dense(numbers), Table::Dense(generations));
        let numbering = Numbering { release: release.id(), slot, len, numbers, generations };
        Some(Self {
            manifest: Arc::new(self.manifest.with_objects(&objects).ok()?),
            releases: [&self.releases[..], &[Arc::new(numbering)]].concat(),
        })
    }

    /// Has a release that is no longer held take little memory. Each would otherwise keep a table as long as the whole catalogue.
    pub fn compact(&mut self, release: PatchId) {
        for numbering in self.releases.iter_mut().filter(|it| it.release == release) {
            let (numbers, generations) =
                (numbering.numbers.compacted(), numbering.generations.compacted());
            *numbering = Arc::new(Numbering { numbers, generations, ..**numbering });
        }
    }

    /// The first release, with the catalogue's objects for its generations.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// The same for any release that is listed.
    pub fn renumbered(&self, release: &Manifest) -> Manifest {
        release.with_objects_of(&self.manifest)
    }

    /// `None` unless the release is listed.
    pub fn numbering(&self, release: PatchId) -> Option<&Arc<Numbering>> {
        self.releases.iter().find(|it| it.release == release)
    }

    /// Every release that is listed, in the order of their slots.
    pub fn numberings(&self) -> &[Arc<Numbering>] {
        &self.releases
    }

    /// The number of a release's generation.
    pub fn number(&self, release: PatchId, generation: u32) -> Option<u32> {
        self.numbering(release)?.number(generation)
    }

    /// The generation that a number has in a release.
    pub fn generation(&self, release: PatchId, number: u32) -> Option<u32> {
        self.numbering(release)?.generation(number)
    }

    /// The number of the object that a neighbour has [named](Numbering::name) by one of our slots.
    pub fn number_of(&self, name: u32) -> Option<u32> {
        let (slot, generation) = Numbering::parts_of(name);
        self.releases.get(usize::from(slot))?.number(generation)
    }
}

impl Numbering {
    /// Whose it is.
    pub fn release(&self) -> PatchId {
        self.release
    }

    /// The release's place in the catalogue.
    pub fn slot(&self) -> u16 {
        self.slot
    }

    /// How many generations the release has.
    pub fn generations(&self) -> u32 {
        self.len
    }

    /// The numbers of all its generations, in their order.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.len).filter_map(|generation| self.number(generation))
    }

    /// The number of one of its generations.
    pub fn number(&self, generation: u32) -> Option<u32> {
        self.numbers.get(generation)
    }

    /// The generation that has this number, if the release lists that object.
    pub fn generation(&self, number: u32) -> Option<u32> {
        self.generations.get(number)
    }

    /// What a neighbour that has this release in `slot` calls the object.
    pub fn name(&self, slot: u16, number: u32) -> Option<u32> {
        Some(u32::from(slot) << GENERATION_BITS | self.generation(number)?)
    }

    /// The slot and the generation in a name.
    pub fn parts_of(name: u32) -> (u16, u32) {
        ((name >> GENERATION_BITS) as u16, name % (1 << GENERATION_BITS))
    }
}

#[cfg(test)]
mod tests;
