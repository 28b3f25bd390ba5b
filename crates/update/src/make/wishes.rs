//! The patterns of `--keep`, `--executable` and `--exclude`: which hold for a release, and how they go wrong.
//!
//! A kind that is not typed is inherited, so that a script which forgets it resets no settings and ships no
//! symbols. A kind that is typed must still cover what the earlier patterns did.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::folded;

use super::Recipe;
use super::listing::Unhashed;
use super::patterns::{NearMiss, Patterns};
use crate::format::{Build, Entry, Index, Kind, PATTERNS_MAX, Wishes};
use crate::{Error, Mistake};

/// The patterns that hold for one release.
pub(super) struct InForce {
    keep: Patterns,
    pub(super) executable: Patterns,
    pub(super) exclude: Patterns,
    /// Without those of a release that is still sealed, since they may name its files.
    pub(super) signed: Wishes,
}

type OfWishes = fn(&Wishes) -> &Vec<String>;
const KEEP: OfWishes = |it| &it.keep;
const EXECUTABLE: OfWishes = |it| &it.executable;

impl Recipe {
    /// The patterns that leave paths out. The next release needs them as [`excluded_before`](Self::excluded_before).
    /// One that covers a file of the other earlier release is not inherited, since that one's players would lose it.
    pub fn exclusions(&self) -> Result<Vec<String>, Error> {
        let mut inherited = Vec::new();
        for pattern in &self.excluded_before {
            let set = Patterns::new(std::slice::from_ref(pattern))?;
            let mut shipped = self.forerunners().flat_map(|it| it.build.leaves());
            inherited.extend((!shipped.any(|it| set.cover(&it.path))).then_some(pattern));
        }
        Ok(typed_or(&self.exclude, inherited.into_iter()))
    }

    pub(super) fn in_force(&self) -> Result<InForce, Error> {
        let all = |typed, of: OfWishes| {
            Patterns::new(&typed_or(typed, self.forerunners().flat_map(|it| of(&it.wishes))))
        };
        let signed = |typed, of: OfWishes| {
            let patterns = typed_or(typed, self.predecessors().flat_map(|it| of(&it.wishes)));
            let Some(pattern) = patterns.get(PATTERNS_MAX).cloned() else { return Ok(patterns) };
            let reason = format!("a release has at most {PATTERNS_MAX} patterns for each option");
            Err(Error::Pattern { pattern, reason })
        };
        let exclude = self.exclusions()?;
        Ok(InForce {
            signed: Wishes {
                keep: signed(&self.keep, KEEP)?,
                executable: signed(&self.executable, EXECUTABLE)?,
                excludes: !exclude.is_empty(),
            },
            keep: all(&self.keep, KEEP)?,
            executable: all(&self.executable, EXECUTABLE)?,
            exclude: Patterns::new(&exclude)?,
        })
    }

    /// See [`Index::kept`].
    pub(super) fn kept(&self, in_force: &InForce, new: &Build) -> BTreeSet<String> {
        let files = self.to_keep(in_force, new).filter(|it| matches!(it.kind, Kind::File { .. }));
        files.map(|it| it.path.clone()).collect()
    }

    fn to_keep<'a>(&self, in_force: &InForce, new: &'a Build) -> impl Iterator<Item = &'a Entry> {
        let was_kept = self.was_kept(new);
        let base = self.forerunners().next().filter(|_| self.keep.is_empty());
        new.leaves().filter(move |it| {
            // An inherited pattern is for new files. On one of the base's it would hold a fix back.
            let was = base.and_then(|base| base.build.find(&it.path));
            let is_settled = was.is_some_and(|it| matches!(it.kind, Kind::File { .. }));
            !is_settled && in_force.keep.cover(&it.path)
                || self.keep.is_empty() && was_kept(&it.path)
        })
    }

    /// By path, since a mark outlasts a new spelling, and not every release has signed its patterns.
    fn was_kept(&self, new: &Build) -> impl Fn(&str) -> bool {
        let marked = self.in_play(new).flat_map(|it| &it.kept);
        let marked: HashSet<_> = marked.map(|path| folded(path)).collect();
        move |path| !marked.is_empty() && marked.contains(&folded(path))
    }

    /// What earlier releases kept, let run or left out, and this one would not.
    pub(super) fn lapses(&self, in_force: &InForce, index: &Index) -> Result<Vec<Mistake>, Error> {
        let before = |of: OfWishes| {
            Patterns::new(&typed_or(&[], self.forerunners().flat_map(|it| of(&it.wishes))))
        };
        let (was_kept, kept, ran) =
            (self.was_kept(&index.build), before(KEEP)?, before(EXECUTABLE)?);
        let excluded = Patterns::new(&self.excluded_before)?;
        let paths = |is_hit: &dyn Fn(&Entry) -> bool| {
            Vec::from_iter(index.build.leaves().filter(|it| is_hit(it)).map(|it| it.path.clone()))
        };
        let is_link = |it: &Entry| matches!(it.kind, Kind::Link { .. });
        let cannot_run = |it: &Entry| matches!(it.kind, Kind::File { executable: false, .. });
        let was_confirmed = |link: &Entry| {
            let has_it = |it: &Index| it.build.find(&link.path).is_some_and(is_link);
            kept.cover(&link.path) && self.forerunners().any(has_it)
        };
        let links = self.to_keep(in_force, &index.build);
        let links = links.filter(|it| is_link(it) && !was_confirmed(it));
        let unkept =
            |it: &Entry| !is_link(it) && was_kept(&it.path) && !index.kept.contains(&it.path);
        let is_new =
            |it: &Entry| !self.forerunners().take(1).any(|base| base.build.has_leaf(&it.path));
        let ahead = Patterns::new(&self.excluded_ahead)?;
        let is_hotfix = self.in_play(&index.build).count() < self.forerunners().count();
        for path in paths(&|it| is_hotfix && ahead.cover(&it.path) && is_new(it)) {
            tracing::warn!("players get {path}, though the sealed release would exclude it");
        }
        let is_let_in = |it: &Entry| {
            (excluded.cover(&it.path) || !is_hotfix && ahead.cover(&it.path)) && is_new(it)
        };
        let mistakes = [
            Mistake::about(paths(&unkept), Mistake::NoLongerKept),
            Mistake::about(links.map(|it| it.path.clone()).collect(), Mistake::KeptLink),
            Mistake::about(
                paths(&|it| cannot_run(it) && ran.cover(&it.path)),
                Mistake::NoLongerRuns,
            ),
            Mistake::about(paths(&is_let_in), Mistake::NoLongerExcluded),
        ];
        Ok(mistakes.into_iter().flatten().collect())
    }

    /// The typed patterns that miss what they seem to be meant for.
    pub(super) fn slips(&self, new: &Unhashed, old: &[Unhashed]) -> Result<Vec<Mistake>, Error> {
        let had = |of: OfWishes| Vec::from_iter(self.forerunners().flat_map(|it| of(&it.wishes)));
        let leaves = new.entries.iter().filter(|it| it.kind != Kind::Folder).map(|it| &it.path);
        let plain = Vec::from_iter(leaves.clone().map(|path| folded(path)));
        let left_out = old.iter().chain([new]).flat_map(|it| &it.left_out);
        let shipped = self.forerunners().flat_map(|it| it.build.leaves());
        let filled = HashSet::<_>::from_iter(shipped.flat_map(|it| folders_of(&it.path)));
        let mut mistakes = Vec::new();
        for (option, typed, before) in [
            ("--keep", &self.keep, Some(had(KEEP))),
            ("--executable", &self.executable, Some(had(EXECUTABLE))),
            // A build may well lack what a script always leaves out.
            ("--exclude", &self.exclude, None),
        ] {
            let typed = typed_or(typed, [].iter());
            let all = Patterns::new(&typed)?;
            for pattern in typed {
                let exact = Patterns::new(std::slice::from_ref(&pattern))?;
                let is_idle = match before {
                    Some(_) => !leaves.clone().any(|path| exact.cover(path)),
                    None => !left_out.clone().any(|path| exact.cover(path)),
                };
                let is_repeated = before.as_ref().map(|it| it.contains(&&pattern));
                let was_confirmed = is_repeated.unwrap_or(self.excluded_before.contains(&pattern));
                let near = NearMiss::of(&pattern, is_idle.then_some(&*self.build), &plain);
                let is_known_miss =
                    |folder: &str| filled.contains(folder) && near.covers(&folded(folder));
                let was_passed = |path: &str| {
                    (was_confirmed || !is_idle)
                        && self.forerunners().any(|it| it.build.has_leaf(path))
                        || was_confirmed && folders_of(path).any(is_known_miss)
                };
                let near = leaves.clone().zip(&plain).filter(|it| near.covers(it.1)).map(|it| it.0);
                let missed = near.filter(|it| !all.cover(it) && !was_passed(it));
                let missed = Vec::from_iter(missed.cloned());
                if !missed.is_empty() {
                    mistakes.push(Mistake::NearMiss { option, pattern, missed });
                } else if is_idle && is_repeated == Some(false) {
                    mistakes.push(Mistake::NoMatch { option, pattern });
                } else if is_idle {
                    tracing::warn!("{option} {pattern} matches nothing in this build");
                }
            }
        }
        Ok(mistakes)
    }
}

fn folders_of(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(at, _)| &path[..at])
}

/// An empty pattern names nothing, and so only keeps the earlier ones from being inherited.
fn typed_or<'a>(typed: &'a [String], inherited: impl Iterator<Item = &'a String>) -> Vec<String> {
    let all = BTreeSet::from_iter(typed.iter().chain(inherited.filter(|_| typed.is_empty())));
    all.into_iter().filter(|it| !it.is_empty()).cloned().collect()
}
