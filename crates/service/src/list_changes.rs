//! Brings a seeder from the list that it has to the latest, by what has changed.
//!
//! In a launch the list changes every second, with each ban. If every seeder fetched it whole each time, the bytes
//! would grow with the square of the fleet. A change is a zstd frame with the earlier list as its prefix, and the list
//! that results has its own signature.

use std::collections::{HashMap, VecDeque};
use std::io;

use patchswarm_trust::{Digest, SeederList};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound, get_error_name};

/// The changes in one answer: about 400 new seeders, or 2,000 bans. A seeder that lacks more turns to the CDN.
const ANSWER_LEN_MAX: usize = 16 << 10;

/// The earlier lists from which the way is known: the longest pause between heartbeats, at several lists a second.
const STEPS_MAX: usize = 1024;

/// Reaches from the end of the longest list to the start of the one before it.
const WINDOW_LOG: u32 = (2 * SeederList::LEN_MAX).ilog2() + 1;

/// A server's lists, each named by the digest of its file.
#[derive(Default)]
pub(crate) struct ListChanges {
    latest: Option<(Digest, Vec<u8>)>,
    /// Each leads to a list that was the latest afterwards, so there is no circle.
    steps: HashMap<Digest, (Digest, Vec<u8>)>,
    /// Where those begin, the oldest first.
    order: VecDeque<Digest>,
}

pub(crate) fn id_of(file: &[u8]) -> Digest {
    Digest::of(file)
}

impl ListChanges {
    pub(crate) fn latest(&self) -> Option<Digest> {
        self.latest.as_ref().map(|it| it.0)
    }

    /// Makes this list the latest.
    pub(crate) fn advance(&mut self, list: &SeederList) {
        let file = list.to_bytes();
        let id = id_of(&file);
        self.forget(id);
        if let Some((earlier, file)) = self.latest.replace((id, file)) {
            self.add_step(earlier, &file);
        }
    }

    /// Seeders begin with the list on the CDN, which may be another server's.
    pub(crate) fn lead_from(&mut self, list: &SeederList) {
        let file = list.to_bytes();
        self.add_step(id_of(&file), &file);
    }

    /// The changes that turn this list into the latest, if they are known and short.
    pub(crate) fn since(&self, mut id: Digest) -> Option<Vec<&[u8]>> {
        let (mut changes, mut room) = (Vec::new(), ANSWER_LEN_MAX);
        while id != self.latest()? {
            let (next, change) = self.steps.get(&id)?;
            (id, room) = (*next, room.checked_sub(change.len())?);
            changes.push(&change[..]);
        }
        Some(changes)
    }

    fn add_step(&mut self, id: Digest, file: &[u8]) {
        let is_new = |it: &&(Digest, _)| it.0 != id && !self.steps.contains_key(&id);
        let Some((to, latest)) = self.latest.as_ref().filter(is_new) else { return };
        match change(file, latest) {
            Ok(change) if change.len() > ANSWER_LEN_MAX => {}
            Ok(change) => {
                self.steps.insert(id, (*to, change));
                self.order.push_back(id);
            }
            Err(error) => tracing::warn!(%error, "seeders must fetch the whole list"),
        }
        if self.order.len() > STEPS_MAX {
            self.forget(self.order[0]);
        }
    }

    fn forget(&mut self, id: Digest) {
        self.steps.remove(&id);
        self.order.retain(|it| *it != id);
    }
}

fn change(from: &[u8], to: &[u8]) -> io::Result<Vec<u8>> {
    let mut coder = CCtx::create();
    // Keys do not compress, and the usual search skips through such bytes.
    for parameter in
        [CParameter::EnableLongDistanceMatching(true), CParameter::WindowLog(WINDOW_LOG)]
    {
        coder.set_parameter(parameter).map_err(zstd_error)?;
    }
    let mut change = Vec::with_capacity(compress_bound(to.len()));
    coder.ref_prefix(from).and_then(|_| coder.compress2(&mut change, to)).map_err(zstd_error)?;
    change.shrink_to_fit();
    Ok(change)
}

/// `None` unless a list with a valid signature results.
pub(crate) fn apply(list: &SeederList, changes: &[impl AsRef<[u8]>]) -> Option<SeederList> {
    let step = |from: Vec<u8>, change: &_| {
        let (mut decoder, mut to) = (DCtx::create(), Vec::with_capacity(SeederList::LEN_MAX));
        decoder.ref_prefix(&from).ok()?;
        decoder.decompress(&mut to, AsRef::as_ref(change)).ok().map(|_| to)
    };
    SeederList::from_bytes(&changes.iter().try_fold(list.to_bytes(), step)?).ok()
}

fn zstd_error(code: usize) -> io::Error {
    io::Error::other(get_error_name(code))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use patchswarm_trust::{Identity, ListedSeeder, PeerId};

    use super::*;

    fn list(seeders: Range<u16>, bans: Range<u16>) -> SeederList {
        let key = |number: u16| *blake3::hash(&number.to_le_bytes()).as_bytes();
        let seeder = |it: u16| {
            let address = ([10, 0, (it >> 8) as u8, it as u8], 7400).into();
            (["eu", "us"][usize::from(it % 2)], ListedSeeder { key: PeerId(key(it)), address })
        };
        let barred = bans.map(|it| *key(it).last_chunk().unwrap()).collect();
        let signer = Identity::from_bytes(&[1; 32]);
        crate::list::sign(seeders.map(seeder).collect(), barred, &signer).unwrap()
    }

    fn way<'a>(changes: &'a ListChanges, from: &SeederList) -> Option<Vec<&'a [u8]>> {
        changes.since(id_of(&from.to_bytes()))
    }

    #[test]
    fn a_few_bans_and_seeders_cost_a_large_fleets_seeder_a_few_bytes() {
        let lists = [0, 7, 14].map(|it| list(it..8000 + it, 0..10_000 + it));
        let mut changes = ListChanges::default();
        lists.iter().for_each(|it| changes.advance(it));
        let way = way(&changes, &lists[0]).unwrap();
        assert!(way.concat().len() < 2000, "{}", way.concat().len());
        assert_eq!(apply(&lists[0], &way).as_ref(), Some(&lists[2]));
        assert_eq!(apply(&lists[1], &way), None);
    }

    #[test]
    fn every_list_that_was_made_or_found_leads_to_the_latest_even_after_an_unban() {
        let [free, banned, anothers, unknown] = [0, 1, 2, 3].map(|it| list(0..9, 0..it));
        let mut changes = ListChanges::default();
        changes.advance(&free);
        changes.advance(&banned);
        changes.lead_from(&anothers);
        changes.advance(&free);
        changes.advance(&free);
        for (from, steps) in [(&free, 0), (&banned, 1), (&anothers, 2)] {
            let way = way(&changes, from).unwrap();
            assert_eq!((way.len(), apply(from, &way).as_ref()), (steps, Some(&free)));
        }
        assert_eq!(way(&changes, &unknown), None);
    }

    #[test]
    fn a_seeder_that_lacks_much_is_left_to_the_cdn() {
        let lists = [1, 300, 600].map(|it| list(0..it, 0..0));
        let mut changes = ListChanges::default();
        lists.iter().for_each(|it| changes.advance(it));
        assert_eq!(lists.each_ref().map(|it| way(&changes, it).is_some()), [false, true, true]);
    }
}
