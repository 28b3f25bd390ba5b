//! The builds from which a release descends.
//!
//! `release` compares a build with those before it, and signs the outcome. Two releases that have a build in
//! common are then of one game, however far their files have grown apart.

use std::collections::HashSet;

use patchswarm_trust::Digest;

use super::index::ANCESTORS_MAX;
use super::{Ancestry, Build, Index, Prints};

impl Ancestry {
    /// An empty build is of no game.
    pub(crate) fn of(build: &Build) -> Self {
        let line = Vec::from_iter((build.size() > 0).then(|| Prints::of(build).contents));
        Self { line, replaced: Vec::new() }
    }

    pub(crate) fn go_on_from(&mut self, earlier: &Self) {
        join(&mut self.line, &earlier.line);
        join(&mut self.replaced, &earlier.replaced);
    }

    pub(crate) fn replace(&mut self, earlier: &Self) {
        join(&mut self.replaced, &earlier.replaced);
        join(&mut self.replaced, &earlier.line);
    }

    /// Those builds of the other's line that this one has ended are in its line after all.
    pub(crate) fn take_back_from(&mut self, other: &Self) {
        let ended = self.replaced.iter().filter(|it| other.line.contains(it));
        join(&mut self.line, &Vec::from_iter(ended.copied()));
    }

    pub(crate) fn is_in_line_with(&self, other: &Self) -> bool {
        self.line.iter().any(|it| other.line.contains(it))
    }

    /// Whether its line has a build that the other's lacks.
    pub(crate) fn goes_beyond(&self, other: &Self) -> bool {
        self.line.iter().any(|it| !other.line.contains(it))
    }

    pub(crate) fn has_replaced(&self, other: &Self) -> bool {
        self.replaced.iter().any(|it| other.line.contains(it))
    }
}

impl Index {
    /// Its ancestry, with its own build. An earlier patchswarm signed none, and then the deltas tell.
    pub(crate) fn descent(&self) -> Ancestry {
        let mut all = self.ancestry.clone();
        let old = self.builds().skip(1).filter(|_| self.ancestry == Ancestry::default());
        for build in old.filter(|it| self.follows(it.leaves())).chain([&self.build]) {
            all.go_on_from(&Ancestry::of(build));
        }
        all
    }

    /// The latest build from which this release descends, among those that the `other` lists whole.
    pub(crate) fn last_build_shared_with<'a>(&self, other: &'a Self) -> Option<&'a Build> {
        let Ancestry { line, replaced } = self.descent();
        let all = [replaced, line].concat();
        let place = |build| {
            let contents = Prints::of(build).contents;
            all.iter().rposition(|it| *it == contents)
        };
        let shared = other.builds().filter_map(|it| Some((place(it)?, it)));
        shared.max_by_key(|it| it.0).map(|it| it.1)
    }
}

fn join(list: &mut Vec<Digest>, more: &[Digest]) {
    let mut seen = HashSet::new();
    list.extend(more);
    list.retain(|it| seen.insert(*it));
    if list.len() > ANCESTORS_MAX {
        list.drain(ANCESTORS_MAX / 2..list.len() - ANCESTORS_MAX / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut ancestry: Ancestry, builds: std::ops::Range<u32>) -> Ancestry {
        for build in builds {
            let line = vec![Digest::of(&build.to_le_bytes())];
            ancestry.go_on_from(&Ancestry { line, replaced: Vec::new() });
        }
        ancestry
    }

    #[test]
    fn branches_stay_in_line_for_years_and_the_list_stays_readable() {
        let fork = after(Ancestry::default(), 0..500);
        let [live, beta] = [500..1500, 1500..2500].map(|it| after(fork.clone(), it));
        assert!(live.is_in_line_with(&beta) && fork.is_in_line_with(&live));
        assert!(!live.is_in_line_with(&after(Ancestry::default(), 3000..3100)));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&live).unwrap()), Ok(live));
    }
}
