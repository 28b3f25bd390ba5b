//! The releases that a ledger keeps. There may be thousands, and a command looks at a few, so they stay in the
//! bytes of the file. journal/the-store.md has what that gains.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::error::{LedgerError, check_text};
use super::history::ChangeId;
use super::reader::{Reader, append};
use super::table::{Branches, Table};
use crate::{PatchId, PeerId};

/// A release that the studio keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseEntry {
    /// What players are told that it is called.
    pub version: String,
    /// The order of releases, to players.
    pub number: u64,
    /// The [turn](crate::Draft::turn) of the command that brought it, which is their order to the studio's commands.
    pub turn: u64,
    /// The key that has signed its manifest.
    pub signer: PeerId,
    /// The Unix time at which it was entered, in milliseconds.
    pub added_ms: u64,
    /// Since when no channel has named it. Signing a ledger keeps this up to date.
    pub left_ms: Option<u64>,
    /// The deltas that lead back to it from later releases.
    pub ways_back: Vec<WayBack>,
    /// The ids that its build had before revocations signed it again.
    pub predecessors: Vec<PatchId>,
}

impl ReleaseEntry {
    /// A release as it is first entered.
    pub fn new(version: String, number: u64, signer: PeerId, added_ms: u64) -> Self {
        let (turn, left_ms, ways_back, predecessors) = Default::default();
        Self { version, number, turn, signer, added_ms, left_ms, ways_back, predecessors }
    }
}

/// A delta back. It is listed under the release that it leads to, and so outlasts the later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WayBack {
    /// The later release, whose build the delta reads.
    pub from: PatchId,
    /// A manifest of the earlier build, which has the delta.
    pub manifest: PatchId,
}

/// A [`ReleaseEntry`] where it lies in a ledger. That type explains the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`ReleaseEntry` has the same fields")]
pub struct KeptRelease<'a> {
    pub version: &'a str,
    pub number: u64,
    pub turn: u64,
    pub signer: PeerId,
    pub added_ms: u64,
    pub left_ms: Option<u64>,
    ways_back: &'a [[u8; 64]],
    predecessors: &'a [[u8; 32]],
}

impl<'a> KeptRelease<'a> {
    /// See [`ReleaseEntry::ways_back`].
    pub fn ways_back(self) -> impl Iterator<Item = WayBack> + use<'a> {
        let halves = self.ways_back.as_flattened().as_chunks().0.as_chunks().0.iter();
        halves.map(|&[from, manifest]| WayBack { from: PatchId(from), manifest: PatchId(manifest) })
    }

    /// See [`ReleaseEntry::predecessors`].
    pub fn predecessors(self) -> impl Iterator<Item = PatchId> + use<'a> {
        self.predecessors.iter().copied().map(PatchId)
    }

    /// A copy that can be changed.
    pub fn to_entry(self) -> ReleaseEntry {
        let Self { version, number, turn, signer, added_ms, left_ms, .. } = self;
        let (ways_back, predecessors) = (self.ways_back().collect(), self.predecessors().collect());
        let version = version.into();
        ReleaseEntry { version, number, turn, signer, added_ms, left_ms, ways_back, predecessors }
    }
}

/// Has the bytes that a [`Table`] of [`ReleaseEntry`] would have, and its rules.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Releases {
    rows: Bytes,
    /// Where each row begins, in the ascending order of their ids.
    starts: Arc<Vec<usize>>,
}

type Row<'a> = (PatchId, ChangeId, KeptRelease<'a>);

#[inline(always)]
fn read_row<'a>(reader: &mut Reader<'a>) -> Result<Row<'a>, LedgerError> {
    let (patch, set_by) = (PatchId(reader.array()?), ChangeId(reader.array()?));
    let release = KeptRelease {
        version: reader.text()?,
        number: reader.number()?,
        turn: reader.number()?,
        signer: PeerId(reader.array()?),
        added_ms: reader.number()?,
        left_ms: reader.optional_number()?,
        ways_back: reader.list()?,
        predecessors: reader.list()?,
    };
    Ok((patch, set_by, release))
}

impl Releases {
    pub(super) fn read(reader: &mut Reader) -> Result<Self, LedgerError> {
        let count: usize = reader.value()?;
        let (first, mut starts, mut last) = (reader.offset(), Vec::new(), None);
        for _ in 0..count {
            starts.push(reader.offset() - first);
            let patch = Some(read_row(reader)?.0);
            if std::mem::replace(&mut last, patch) >= patch {
                return Err(LedgerError::Malformed);
            }
        }
        Ok(Self { rows: reader.since(first), starts: starts.into() })
    }

    pub(super) fn write(&self, file: &mut Vec<u8>) {
        append(file, &self.starts.len());
        file.extend_from_slice(&self.rows);
    }

    pub(super) fn byte_len(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        self.iter().try_for_each(|(_, release)| check_text(release.version))
    }

    pub(super) fn get(&self, patch: PatchId) -> Option<KeptRelease<'_>> {
        self.find(patch).ok().map(|place| self.row(self.starts[place]).2)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (PatchId, KeptRelease<'_>)> {
        self.rows().map(|(patch, _, release)| (patch, release))
    }

    pub(super) fn set(&mut self, patch: PatchId, entry: &ReleaseEntry, change: ChangeId) {
        let mut row = Vec::new();
        append(&mut row, &(patch, change, entry));
        self.replace(patch, &row);
    }

    pub(super) fn remove(&mut self, patch: PatchId) {
        self.replace(patch, &[]);
    }

    /// Only a fork comes to this.
    pub(super) fn fold(&mut self, theirs: &Self, branches: &Branches) {
        let table = |it: &Self| {
            Table::of_sorted(it.rows().map(|(patch, set_by, it)| (patch, set_by, it.to_entry())))
        };
        let mut folded = table(self);
        folded.fold(&table(theirs), branches, |ours, theirs| branches.later(ours, theirs));
        *self = Self::of(&folded);
    }

    pub(super) fn of(table: &Table<PatchId, ReleaseEntry>) -> Self {
        let mut file = Vec::new();
        append(&mut file, table);
        Self::read(&mut Reader::at(&file.into(), 0)).expect("it has just been written")
    }

    /// Gives the release this `row`, or none if that is empty.
    fn replace(&mut self, patch: PatchId, row: &[u8]) {
        let places = self.find(patch).map_or_else(|at| at..at, |at| at..at + 1);
        let [start, end] = [places.start, places.end]
            .map(|place| self.starts.get(place).copied().unwrap_or(self.rows.len()));
        self.rows = match std::mem::take(&mut self.rows).try_into_mut() {
            Ok(own) => {
                let mut rows = Vec::from(own);
                rows.splice(start..end, row.iter().copied());
                rows.into()
            }
            Err(shared) => [&shared[..start], row, &shared[end..]].concat().into(),
        };
        let starts = Arc::make_mut(&mut self.starts);
        starts[places.end..].iter_mut().for_each(|it| *it = *it + row.len() - (end - start));
        starts.splice(places, (!row.is_empty()).then_some(start));
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.starts.iter().map(|start| self.row(*start))
    }

    #[inline(always)]
    fn row(&self, start: usize) -> Row<'_> {
        read_row(&mut Reader::at(&self.rows, start)).expect("each row has been read or written")
    }

    fn find(&self, patch: PatchId) -> Result<usize, usize> {
        self.starts.binary_search_by(|start| self.rows[*start..][..patch.0.len()].cmp(&patch.0))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn entry(rng: &mut StdRng) -> ReleaseEntry {
        let number = |rng: &mut StdRng| rng.random::<u64>() >> rng.random_range(0..64);
        let way = |rng: &mut StdRng| WayBack {
            from: PatchId(rng.random()),
            manifest: PatchId(rng.random()),
        };
        ReleaseEntry {
            version: "é".repeat(rng.random_range(0..100)),
            number: number(rng),
            turn: number(rng),
            signer: PeerId(rng.random()),
            added_ms: number(rng),
            left_ms: rng.random_bool(0.5).then(|| number(rng)),
            ways_back: (0..rng.random_range(0..3)).map(|_| way(rng)).collect(),
            predecessors: (0..rng.random_range(0..3)).map(|_| PatchId(rng.random())).collect(),
        }
    }

    fn read(file: &[u8]) -> Result<Releases, LedgerError> {
        Releases::read(&mut Reader::at(&Bytes::copy_from_slice(file), 0))
    }

    #[test]
    fn releases_in_place_agree_with_a_table_through_random_changes() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut releases, mut table) = (Releases::default(), Table::default());
        for _ in 0..1000 {
            let (patch, change) = (PatchId([rng.random_range(0..20); 32]), ChangeId(rng.random()));
            let _shared = rng.random_bool(0.5).then(|| releases.clone());
            if rng.random_bool(0.6) {
                let entry = entry(&mut rng);
                releases.set(patch, &entry, change);
                table.set(patch, entry, change);
            } else {
                releases.remove(patch);
                table.remove(&patch);
            }
            let mut file = Vec::new();
            releases.write(&mut file);
            assert_eq!(file, postcard::to_stdvec(&table).unwrap());
            assert_eq!(read(&file).as_ref(), Ok(&releases));
            assert_eq!(releases.get(patch).map(KeptRelease::to_entry).as_ref(), table.get(&patch));
        }
    }

    #[test]
    fn damaged_rows_are_taken_only_as_a_table_takes_them() {
        let mut rng = StdRng::seed_from_u64(2);
        let rows = [1, 2, 3].map(|id| (PatchId([id; 32]), ChangeId([id; 16]), entry(&mut rng)));
        let sound = postcard::to_stdvec(&Table::of_sorted(rows.into_iter())).unwrap();
        for at in 0..sound.len() {
            let changed = |byte| [&sound[..at], &[byte], &sound[at + 1..]].concat();
            for file in [changed(0), changed(2), changed(0xff), sound[..at].to_vec()] {
                let table = postcard::from_bytes::<Table<PatchId, ReleaseEntry>>(&file).ok();
                let wanted = table.map(|it| Vec::from_iter(it.iter().map(|(_, it)| it.clone())));
                let found = read(&file).ok();
                assert_eq!(found.map(|it| it.iter().map(|it| it.1.to_entry()).collect()), wanted);
            }
        }
    }
}
