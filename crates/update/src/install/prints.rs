//! The names by which a sealed release may know the installed build.
//!
//! The record alone is not enough. It lists only the chosen parts, and the game may have had hotfixes since
//! the sealed release was made.

use patchswarm_trust::{Digest, PatchId};

use super::Job;
use super::state::State;
use crate::Error;
use crate::format::{Prints, Segment};

const NOTE: &str = "prints";

/// An old build stands in for the installed one if at most one byte in so many has changed since. What
/// its delta then cannot make is fetched after the unlock, in place of the whole game before it.
const CHANGED_MAX: u64 = 32;

/// A release, and the prints of its whole build and of those that are nearly the same, the nearest first.
type Note = (PatchId, Vec<Prints>);

impl Job<'_> {
    /// Once the release is installed.
    pub(super) fn keep_prints(&self) -> Result<(), Error> {
        let (id, whole) = (self.release.manifest().id(), self.release.whole());
        let changed = |place| whole.chain(place).map(Segment::made).sum::<u64>();
        let mut near = Vec::from_iter((1..whole.payloads.len()).map(|it| (changed(it), it)));
        near.retain(|(bytes, _)| *bytes <= whole.build.size() / CHANGED_MAX);
        near.sort_unstable();
        if (near.is_empty() && whole.parts.is_empty()) || self.noted_prints(id)?.is_some() {
            return Ok(());
        }
        let builds =
            [&whole.build].into_iter().chain(near.iter().map(|it| &whole.payloads[it.1].from));
        match self.disk.keep::<Note>(NOTE, &(id, builds.map(Prints::of).collect())) {
            Err(error) if error.is_disk_full() => Ok(()),
            kept => kept,
        }
    }

    /// The best first, for a release whose pieces have this length.
    pub(super) fn names_of_the_build(&self, piece_len: u32) -> Result<Vec<Digest>, Error> {
        let State::Holds(held) = &self.record.state else { return Ok(Vec::new()) };
        let id = held.version.release;
        let prints = self.noted_prints(id)?.unwrap_or_else(|| vec![Prints::of(&held.build)]);
        let name = |it: &Prints| if it.piece_len == piece_len { it.contents } else { it.shape };
        Ok([Digest(id.0)].into_iter().chain(prints.iter().map(name)).collect())
    }

    fn noted_prints(&self, release: PatchId) -> Result<Option<Vec<Prints>>, Error> {
        Ok(self.disk.recall::<Note>(NOTE)?.filter(|it| it.0 == release).map(|it| it.1))
    }
}
