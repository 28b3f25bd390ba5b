//! Puts the launch's numbers for objects in place of each run's own.

use patchswarm_protocol::{Event, Line};
use patchswarm_scenario::PeerIndex;
use patchswarm_trust::Catalogue;

use crate::records::{Proofs, Source};
use crate::releases::Releases;

/// Records whose generations are [the launch's](Releases). A run numbers objects in the order in which it
/// came to hold their releases.
pub(super) struct Renumbered<'a, S> {
    pub(super) source: &'a S,
    pub(super) releases: &'a Releases<'a>,
}

impl<S: Source> Source for Renumbered<'_, S> {
    const PEERS_AT_ONCE: usize = S::PEERS_AT_ONCE;

    fn replay(&self, peer: PeerIndex, mut visit: impl FnMut(&Line)) -> Result<(), String> {
        if self.releases.manifests().len() == 1 {
            return self.source.replay(peer, visit);
        }
        let (mut catalogue, mut numbers, mut unknown) = (None::<Catalogue>, Vec::new(), None);
        self.source.replay(peer, |line| {
            let mut line = line.clone();
            let renumber =
                |it: &mut u32| *it = numbers.get(*it as usize).copied().unwrap_or(u32::MAX);
            match &mut line.event {
                Event::Up { .. } => (catalogue, numbers) = Default::default(),
                &mut Event::Hold { release, .. } => match self.releases.with_id(release) {
                    Some((_, manifest)) => {
                        let grown = catalogue.as_ref().and_then(|it| it.with(manifest));
                        let catalogue =
                            catalogue.insert(grown.unwrap_or_else(|| Catalogue::new(manifest)));
                        numbers = catalogue
                            .manifest()
                            .objects()
                            .map(|it| self.releases.number_of(it))
                            .collect();
                    }
                    None => unknown = Some(release),
                },
                Event::Asked { generation, .. }
                | Event::Whole { generation }
                | Event::Imported { generation }
                | Event::Damaged { generation } => renumber(generation),
                Event::Recv { block, .. } => renumber(&mut block.generation),
                Event::Send { blocks, .. } => {
                    blocks.iter_mut().for_each(|it| renumber(&mut it.generation))
                }
                _ => {}
            }
            visit(&line);
        })?;
        unknown.map_or(Ok(()), |it| {
            Err(format!("held the release {it}, which is none of the launch's"))
        })
    }

    fn proofs(&self, peer: PeerIndex) -> Proofs {
        self.source.proofs(peer)
    }

    fn read(&self, releases: &Releases, object: u32, buffer: &mut [u8]) {
        self.source.read(releases, object, buffer);
    }

    fn map<T: Sync, U: Send>(&self, items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
        self.source.map(items, work)
    }
}
