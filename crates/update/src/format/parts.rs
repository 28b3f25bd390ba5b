//! A release as an install of only some of its parts sees it.

use std::collections::{BTreeSet, HashSet};

use super::{Build, Entry, Index};

impl Index {
    /// Its build has only the files in no part, and those of these. The old builds stay whole, since a
    /// delta reads them by offsets.
    pub(crate) fn with_parts(&self, parts: &BTreeSet<u8>) -> Self {
        let build =
            self.build.only(|path| self.part_of.get(path).is_none_or(|it| parts.contains(it)));
        let mut index = Self { build, ..self.clone() };
        index.kept.retain(|path| index.build.find(path).is_some());
        index
    }

    pub(crate) fn names_of(&self, parts: &BTreeSet<u8>) -> Vec<String> {
        parts.iter().map(|&it| self.parts[usize::from(it) - 1].clone()).collect()
    }

    /// Those of which this build has something.
    pub(crate) fn parts_in(&self, build: &Build) -> BTreeSet<u8> {
        let ends = (!self.part_of.is_empty()).then(|| build.ends());
        ends.into_iter().flatten().filter_map(|it| self.part_of.get(&it.path).copied()).collect()
    }
}

impl Build {
    /// Its files, links and empty folders. Any other folder comes and goes with what it holds.
    pub(crate) fn ends(&self) -> impl Iterator<Item = &Entry> {
        let entries = || self.entries().iter().map(|it| &**it);
        let parents = entries().filter_map(|it| Some(it.path.rsplit_once('/')?.0));
        let parents: HashSet<_> = parents.collect();
        entries().filter(move |it| !parents.contains(&*it.path))
    }

    /// The [ends](Self::ends) at the wanted paths, and the folders that lead to them.
    pub(crate) fn only(&self, is_wanted: impl Fn(&str) -> bool) -> Self {
        let some = self.part(self.ends().map(|it| &*it.path).filter(|it| is_wanted(it)));
        let some = some.transpose().unwrap_or_else(|| Self::new(Vec::new(), self.piece_len()));
        some.expect("part of a build, with its folders, is a build")
    }
}
