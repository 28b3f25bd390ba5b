//! The patterns of `--keep`, `--executable` and `--exclude`: which hold for a release, and how they go wrong.
//!
//! A kind that is not typed is inherited, so that a script which forgets it resets no settings. But `--exclude`
//! may have been meant for one release, so it leaves nothing out unless it is typed: the studio is asked. A kind
//! that is typed must still cover what the earlier patterns did.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::folded;

use super::Recipe;
use super::listing::Unhashed;
use super::near_miss::NearMiss;
use crate::format::{Entry, Index, Kind, OWN_FOLDER, PATTERNS_MAX, Wishes};
use crate::patterns::Patterns;
use crate::{Error, Mistake};

/// The patterns that hold for one release.
pub(super) struct InForce {
    pub(super) executable: Patterns,
    pub(super) exclude: Patterns,
    pub(super) drop: Patterns,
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
        let parent = self.predecessors().take(1).flat_map(|it| KEEP(&it.wishes));
        let shown = self.predecessors().flat_map(|it| EXECUTABLE(&it.wishes));
        let shown = Vec::from_iter(shown);
        let all = self.forerunners().flat_map(|it| EXECUTABLE(&it.wishes));
        // One that cannot be passed on must be typed, and `lapses` asks for it.
        let all = all.filter(|it| shown.contains(it) || !has_choices(it));
        let exclude = self.exclusions()?;
        Ok(InForce {
            signed: Wishes {
                keep: to_sign(typed_or(&self.keep, parent))?,
                executable: to_sign(typed_or(&self.executable, shown.iter().copied()))?,
                excludes: !exclude.is_empty(),
            },
            executable: Patterns::new(&typed_or(&self.executable, all))?,
            exclude: Patterns::new(&exclude)?,
            drop: self.named_drops()?,
        })
    }

    /// Adds those of a sealed release's patterns for `--executable` that this build shows.
    pub(super) fn pass_on_executables(&self, index: &mut Index) -> Result<(), Error> {
        let all = typed_or(&[], self.forerunners().flat_map(|it| EXECUTABLE(&it.wishes)));
        let paths = Vec::from_iter(index.build.leaves().map(|it| &it.path));
        let shown = shown_by(&all, paths.iter().copied())?;
        let inherited = index.wishes.executable.iter().chain(&shown);
        index.wishes.executable = to_sign(typed_or(&self.executable, inherited))?;
        Ok(())
    }

    /// One for each pattern, since the studio may want some of them and not the others.
    pub(super) fn left_out_unasked(&self, new: &Unhashed) -> Result<Vec<Mistake>, Error> {
        let mut mistakes = Vec::new();
        for pattern in self.exclusions()?.into_iter().filter(|_| self.exclude.is_empty()) {
            let set = Patterns::new(std::slice::from_ref(&pattern))?;
            let paths = new.left_out.iter().filter(|it| *it != OWN_FOLDER && set.cover(it));
            let paths = Vec::from_iter(BTreeSet::from_iter(paths.cloned()));
            if !paths.is_empty() {
                mistakes.push(Mistake::ExcludedBefore { pattern, paths });
            }
        }
        Ok(mistakes)
    }

    /// Whether a file gets the executable bit that it had in the last release, on a system with no such bit. There
    /// the studio takes a bit away by forcing patterns that leave the file out.
    pub(super) fn inherits_the_bit(&self, path: &str) -> bool {
        (self.executable.is_empty() || !self.force) && self.ran_before(path)
    }

    fn ran_before(&self, path: &str) -> bool {
        self.forerunners().find_map(|it| it.build.find(path)).is_some_and(can_run)
    }

    /// What earlier releases let run or left out, and this one would not.
    pub(super) fn lapses(&self, index: &Index) -> Result<Vec<Mistake>, Error> {
        let ran = self.forerunners().flat_map(|it| EXECUTABLE(&it.wishes));
        let ran = Patterns::new(&typed_or(&[], ran))?;
        let excluded = Patterns::new(&self.excluded_before)?;
        let paths = |is_hit: &dyn Fn(&Entry) -> bool| {
            Vec::from_iter(index.build.leaves().filter(|it| is_hit(it)).map(|it| it.path.clone()))
        };
        let is_stopped =
            |it: &Entry| cannot_run(it) && (ran.cover(&it.path) || self.ran_before(&it.path));
        let is_let_in = |it: &Entry| {
            excluded.cover(&it.path)
                && !self.forerunners().take(1).any(|parent| parent.build.has_leaf(&it.path))
        };
        let mistakes = [
            Mistake::about(paths(&is_stopped), Mistake::NoLongerRuns),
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

/// Those that cover one of these paths and spell out nothing else, and so give no sealed name away.
pub(super) fn shown_by<'a>(
    patterns: &[String],
    paths: impl Iterator<Item = &'a String> + Clone,
) -> Result<Vec<String>, Error> {
    let mut shown = Vec::new();
    for pattern in patterns.iter().filter(|it| !has_choices(it)) {
        let set = Patterns::new(std::slice::from_ref(pattern))?;
        shown.extend(paths.clone().any(|it| set.cover(it)).then(|| pattern.clone()));
    }
    Ok(shown)
}

pub(super) fn can_run(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::File { executable: true, .. })
}

pub(super) fn cannot_run(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::File { executable: false, .. })
}

fn has_choices(pattern: &str) -> bool {
    pattern.contains('{')
}

fn folders_of(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(at, _)| &path[..at])
}

/// An empty pattern names nothing, and so only keeps the earlier ones from being inherited.
pub(super) fn typed_or<'a>(
    typed: &'a [String],
    inherited: impl Iterator<Item = &'a String>,
) -> Vec<String> {
    let all = BTreeSet::from_iter(typed.iter().chain(inherited.filter(|_| typed.is_empty())));
    all.into_iter().filter(|it| !it.is_empty()).cloned().collect()
}

pub(super) fn to_sign(patterns: Vec<String>) -> Result<Vec<String>, Error> {
    let Some(pattern) = patterns.get(PATTERNS_MAX).cloned() else { return Ok(patterns) };
    let reason = format!("a release has at most {PATTERNS_MAX} patterns for each option");
    Err(Error::Pattern { pattern, reason })
}
