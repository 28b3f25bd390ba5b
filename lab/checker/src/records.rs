//! Where the checker's inputs come from: files, or a simulation's memory.

use patchswarm_protocol::Line;
use patchswarm_scenario::PeerIndex;
use patchswarm_trust::Proof;

use crate::releases::Releases;

/// What one peer has left behind, in memory.
pub trait Recorded: Sync {
    /// Goes through all its runs, in order.
    fn replay(&self, visit: impl FnMut(&Line));

    /// The proofs on its disk at the end.
    fn proofs(&self) -> Vec<Proof>;

    /// Those that were on it before a wipe or a rollback.
    fn erased_proofs(&self) -> Vec<Proof>;
}

/// The plainest way to be [`Recorded`].
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// All its runs, in order.
    pub lines: Vec<Line>,
    /// The proofs on its disk at the end.
    pub proofs: Vec<Proof>,
    /// Those that were on it before a wipe or a rollback.
    pub erased_proofs: Vec<Proof>,
}

impl Recorded for Record {
    fn replay(&self, visit: impl FnMut(&Line)) {
        self.lines.iter().for_each(visit);
    }

    fn proofs(&self) -> Vec<Proof> {
        self.proofs.clone()
    }

    fn erased_proofs(&self) -> Vec<Proof> {
        self.erased_proofs.clone()
    }
}

/// A peer's evidence, unverified.
pub(crate) struct Proofs {
    pub(crate) kept: Vec<Proof>,
    pub(crate) erased: Vec<Proof>,
}

/// The peers' records and the real patch.
pub(crate) trait Source: Sync {
    /// How many peers' blocks are judged together. More take more memory, and fewer more readings
    /// of the patch.
    const PEERS_AT_ONCE: usize;

    /// Goes through a peer's record, and says what is wrong with it as a file, if anything is.
    fn replay(&self, peer: PeerIndex, visit: impl FnMut(&Line)) -> Result<(), String>;

    fn proofs(&self, peer: PeerIndex) -> Proofs;

    /// Reads an object into a buffer of zeros, and leaves those for which there is nothing.
    fn read(&self, releases: &Releases, object: u32, buffer: &mut [u8]);

    /// Works through `items` on as many threads as this source may use, keeping their order.
    fn map<T: Sync, U: Send>(&self, items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U>;
}

/// A simulation's results.
pub(crate) struct InMemory<'a, R> {
    pub(crate) patch: &'a [u8],
    pub(crate) records: &'a [R],
}

impl<R: Recorded> Source for InMemory<'_, R> {
    const PEERS_AT_ONCE: usize = 1;

    fn replay(&self, peer: PeerIndex, visit: impl FnMut(&Line)) -> Result<(), String> {
        self.records.get(peer).ok_or("there is no record")?.replay(visit);
        Ok(())
    }

    fn proofs(&self, peer: PeerIndex) -> Proofs {
        let record = self.records.get(peer);
        Proofs {
            kept: record.map(R::proofs).unwrap_or_default(),
            erased: record.map(R::erased_proofs).unwrap_or_default(),
        }
    }

    fn read(&self, releases: &Releases, object: u32, buffer: &mut [u8]) {
        copy_from(self.patch, releases.layout().offset(object), buffer);
    }

    fn map<T: Sync, U: Send>(&self, items: &[T], work: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
        crate::parallel::map(items, work)
    }
}

/// Fills as much of `buffer` as `bytes` have from `offset` on.
pub(crate) fn copy_from(bytes: &[u8], offset: u64, buffer: &mut [u8]) {
    let rest = bytes.get(offset as usize..).unwrap_or_default();
    let len = rest.len().min(buffer.len());
    buffer[..len].copy_from_slice(&rest[..len]);
}
