//! Sorts a build's files and chunks into parts, so that no object holds what its players do not need.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use patchswarm_trust::folded;

use super::Recipe;
use crate::format::{Build, Chunk, Cuts, Entry, Index, PATTERNS_MAX, Piece, with_starts};
use crate::patterns::Patterns;
use crate::{Error, Mistake, Parts};

pub(super) struct Partition {
    pub(super) names: Vec<String>,
    /// As in [`Index::part_patterns`].
    pub(super) patterns: Vec<(String, String)>,
    /// One for each name.
    sets: Vec<Patterns>,
}

/// The parts that have a chunk, rising, or 0 alone if every install has it.
pub(super) type Owners = Vec<u8>;

/// The owners of each chunk of one build.
#[derive(Default)]
pub(super) struct Ownership(HashMap<Chunk, Owners>);

impl Recipe {
    /// With none of its own it has the base's, or a script that forgets them would send every language to every
    /// player. A later release adds those for files that are new since the base, and so moves none of the base's.
    pub(super) fn part_patterns(&self, new: &[Entry]) -> Result<Vec<(String, String)>, Error> {
        let mut earlier = self.predecessors().filter(|_| self.parts.is_empty());
        let Some(first) = earlier.next() else { return Ok(self.parts.clone()) };
        let mut all = first.part_patterns.clone();
        for pair @ (_, pattern) in earlier.flat_map(|it| &it.part_patterns) {
            let set = Patterns::new(std::slice::from_ref(pattern))?;
            let is_for_new_files = new.iter().any(|it| set.cover(&it.path))
                && !first.build.leaves().any(|it| set.cover(&it.path));
            all.extend((is_for_new_files && !all.contains(pair)).then(|| pair.clone()));
        }
        Ok(all)
    }

    pub(super) fn mistakes_in_parts(&self, index: &Index) -> Vec<Mistake> {
        let used = BTreeSet::from_iter(index.part_of.values().map(|&it| usize::from(it)));
        let empty = (1..).zip(&index.parts).filter(|(number, _)| !used.contains(number));
        let empty = empty.map(|(_, name)| Mistake::EmptyPart(name.clone()));
        let mut had =
            BTreeSet::from_iter(self.forerunners().take(1).flat_map(|it| it.parts.clone()));
        if let [base, later] = Vec::from_iter(self.in_play(&index.build))[..] {
            let added = &later.parts_in(&index.build) - &later.parts_in(&base.build);
            had.extend(later.names_of(&added));
        }
        let lost = had.into_iter().filter(|it| !index.parts.contains(it)).map(Mistake::PartLeftOut);
        let moved = moves_into_parts(self.in_play(&index.build), index);
        empty.chain(lost).chain(moved).chain(self.parts_in_doubt(index)).collect()
    }

    /// A hotfix of the old game must have the base's parts, and a day-one patch those of the sealed release. The
    /// two may be the same bytes, so where those differ the studio must say.
    fn parts_in_doubt(&self, index: &Index) -> Option<Mistake> {
        let sealed =
            self.followed().skip(1).find(|it| it.is_secret() && self.parts.is_empty())?.index();
        let base = &self.forerunners().next()?.build;
        let mut changed = sealed.build.leaves().filter(|it| base.find(&it.path) != Some(it));
        if changed.all(|it| index.build.find(&it.path) == base.find(&it.path)) {
            return None;
        }
        let shared = index.build.leaves().map(|it| &it.path).filter(|it| sealed.build.has_leaf(it));
        let differing = shared.filter(|it| part_in(sealed, it) != part_in(index, it));
        Mistake::about(differing.cloned().collect(), Mistake::PartsInDoubt)
    }
}

/// A mistake for each part into which the `new` release moves files of the `old` ones.
pub(super) fn moves_into_parts<'a>(
    old: impl Iterator<Item = &'a Index>,
    new: &Index,
) -> Vec<Mistake> {
    let mut moved = BTreeMap::<_, BTreeSet<_>>::new();
    for (part, path) in old.flat_map(|it| moved_into_parts(it, new)) {
        moved.entry(part).or_default().insert(path);
    }
    let mistake = |(part, paths)| Mistake::MovedIntoPart { part, paths: Vec::from_iter(paths) };
    moved.into_iter().map(mistake).collect()
}

/// Each part and path at which the `new` release has a file that the `old` one gave to other players too. While
/// a game has no parts, nobody has left one out.
fn moved_into_parts(old: &Index, new: &Index) -> Vec<(String, String)> {
    if old.parts.is_empty() {
        return Vec::new();
    }
    let mut added = HashMap::<_, Vec<_>>::new();
    for file in new.build.leaves().filter(|it| it.size() > 0 && !old.build.has_leaf(&it.path)) {
        added.entry(file.hashes()).or_default().push(file);
    }
    let by_path = HashMap::<_, _>::from_iter(new.build.leaves().map(|it| (folded(&it.path), it)));
    let moved = |was: &Entry| {
        // A file that has become several copies may have one for each part.
        let renamed = || added.get(was.hashes()).filter(|it| it.len() == 1)?.first();
        let now = by_path.get(&folded(&was.path)).or_else(renamed)?;
        let (before, part) = (part_in(old, &was.path), part_in(new, &now.path)?);
        // A part that is left out is a mistake of its own.
        let is_moved = before.is_none_or(|it| it != part && new.parts.contains(&it));
        is_moved.then(|| (part, now.path.clone()))
    };
    old.build.leaves().filter_map(moved).collect()
}

fn part_in(index: &Index, path: &str) -> Option<String> {
    Some(index.parts[usize::from(*index.part_of.get(path)?) - 1].clone())
}

impl Partition {
    pub(super) fn new(patterns: Vec<(String, String)>) -> Result<Self, Error> {
        let mut names = Vec::new();
        for (place, (name, pattern)) in patterns.iter().enumerate() {
            names.extend((!names.contains(name)).then(|| name.clone()));
            let is_plain = name.chars().all(|it| it.is_alphanumeric() || "-_.".contains(it));
            let reason = if !is_plain
                || ["", Parts::ALL].contains(&&**name)
                || !Index::is_name(name)
            {
                "a part's name is a short word of letters, digits, `-`, `_` and `.`, and not `all`"
                    .into()
            } else if names.len() > u8::MAX.into() || place == PATTERNS_MAX {
                format!(
                    "a release has at most {} parts, and {PATTERNS_MAX} patterns for them",
                    u8::MAX
                )
            } else {
                continue;
            };
            return Err(Error::Pattern { pattern: format!("{name}={pattern}"), reason });
        }
        let set = |name: &String| {
            let own = patterns.iter().filter(|it| it.0 == *name);
            Patterns::new(&Vec::from_iter(own.map(|it| it.1.clone())))
        };
        let sets = names.iter().map(set).collect::<Result<_, _>>()?;
        Ok(Self { names, patterns, sets })
    }

    /// The number of the part that has this path, or 0.
    pub(super) fn part_of(&self, path: &str) -> u8 {
        self.sets.iter().position(|it| it.cover(path)).map_or(0, |place| place as u8 + 1)
    }

    /// See [`Index::part_of`].
    pub(super) fn marks(&self, build: &Build) -> BTreeMap<String, u8> {
        let marks = build.ends().map(|it| (&it.path, self.part_of(&it.path)));
        marks.filter(|(_, part)| *part > 0).map(|(path, part)| (path.clone(), part)).collect()
    }

    /// Names the first path that two parts claim. Either one's players would lack it.
    pub(super) fn overlap(&self, build: &Build) -> Option<String> {
        build.ends().find_map(|entry| {
            let mut claims = self.names.iter().zip(&self.sets).filter(|it| it.1.cover(&entry.path));
            let (path, (one, _), (other, _)) = (&entry.path, claims.next()?, claims.next()?);
            Some(format!("{path} is in the parts {one} and {other}; put it in one, or in none"))
        })
    }

    /// Nobody can be counted on to have the files at the `changing` paths, in any spelling.
    pub(super) fn ownership(
        &self,
        cuts: &Cuts,
        build: &Build,
        changing: &BTreeSet<String>,
    ) -> Ownership {
        let changing = BTreeSet::from_iter(changing.iter().map(|path| folded(path)));
        let mut all = HashMap::<_, Owners>::new();
        for (place, entry) in build.entries().iter().enumerate() {
            if !changing.is_empty() && changing.contains(&folded(&entry.path)) {
                continue;
            }
            let part = self.part_of(&entry.path);
            for chunk in cuts.of_entry(build, place) {
                let owners = all.entry(chunk.chunk()).or_default();
                owners.push(part);
                owners.sort_unstable();
                owners.dedup_by(|next, first| *first == 0 || next == first);
            }
        }
        Ownership(all)
    }
}

impl Ownership {
    pub(super) fn of(&self, chunk: &Chunk) -> Option<&Owners> {
        self.0.get(chunk)
    }

    /// Sorts chunks of its build by their owners.
    pub(super) fn groups(
        &self,
        chunks: impl IntoIterator<Item = Piece>,
    ) -> BTreeMap<&Owners, Vec<Piece>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        chunks.into_iter().for_each(|it| groups.entry(&self.0[&it.chunk()]).or_default().push(it));
        groups
    }

    /// Whether the players of each of these parts have the chunk.
    pub(super) fn is_had_by(&self, parts: &Owners, chunk: &Chunk) -> bool {
        self.of(chunk).is_some_and(|it| *it == [0] || parts.iter().all(|part| it.contains(part)))
    }

    /// The ranges of its build, with the files end to end, that the players of some of these parts lack.
    pub(super) fn lacked_by(&self, parts: &Owners, cuts: &Cuts, build: &Build) -> Vec<Range<u64>> {
        let chunks = with_starts(cuts.of(build).map(|it| it.chunk()));
        let lacked = chunks.filter(|(_, chunk)| !self.is_had_by(parts, chunk));
        lacked.map(|(start, chunk)| start..start + u64::from(chunk.len)).collect()
    }
}
