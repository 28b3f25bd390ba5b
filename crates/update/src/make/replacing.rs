//! What players would lose if a finished release took the place of theirs.
//!
//! Making a release compares it with its base. A channel to which it is promoted may have another release, such as a
//! hotfix that was made beside a beta. So the two indexes are compared then, for the same mistakes.

use std::collections::{HashMap, HashSet};

use patchswarm_runtime::files;
use patchswarm_trust::{Digest, folded};

use super::Recipe;
use super::forerunners::{as_unrelated, is_next_version};
use super::parts::moves_into_parts;
use super::wishes::{can_run, cannot_run, typed_or};
use crate::format::{Entry, Index};
use crate::patterns::Patterns;
use crate::{Error, Mistake, Release};

impl Release {
    /// The mistakes of giving this release to the players of the `old` one. The patterns in `drop` name the files
    /// that they are meant to lose, besides those that this release or its bases have dropped since the two parted.
    pub fn mistakes_in_replacing(
        &self,
        old: &Self,
        drop: &[String],
    ) -> Result<Vec<Mistake>, Error> {
        let named = Patterns::new(&typed_or(drop, [].iter()))?;
        // Nobody has installed a release that is still secret.
        if old.is_secret() {
            return Ok(Vec::new());
        }
        let (new, manifest, old) = (self.whole(), old.manifest(), old.whole());
        if self.outline().is_some() {
            // A revocation may have given the base another id.
            let entry = manifest.ledger().and_then(|it| it.release(manifest.id()));
            let mut ids = entry.into_iter().flat_map(|it| it.predecessors()).chain([manifest.id()]);
            let was_compared = ids.any(|id| self.is_sealed_and_built_on(id));
            let (sealed, replaced) = (new.version.clone(), old.version.clone());
            let mistake = Mistake::SealedAndUncompared { sealed, replaced };
            return Ok(Vec::from_iter((!was_compared).then_some(mistake)));
        }
        let lost_parts = old.parts.iter().filter(|it| !new.parts.contains(it));
        let mut mistakes = Vec::from_iter(another_game(new, old));
        mistakes.extend(mistakes_in_files(new, old, &named));
        mistakes.extend(lost_parts.cloned().map(Mistake::PartLeftOut));
        mistakes.extend(moves_into_parts([old].into_iter(), new));
        Ok(mistakes)
    }

    /// Whether this release is still sealed, and was compared with that one when it was made.
    pub fn is_sealed_and_built_on(&self, base: patchswarm_trust::PatchId) -> bool {
        let mut preloads = self.outline().into_iter().flat_map(|it| &it.preloads);
        preloads.any(|it| it.from.contains(&Digest(base.0)))
    }

    /// How many pieces of the `other` release's files this one has nowhere.
    pub fn pieces_lacking_of(&self, other: &Self) -> usize {
        let had = HashSet::<_>::from_iter(self.whole().build.leaves().flat_map(Entry::hashes));
        other.whole().build.leaves().flat_map(Entry::hashes).filter(|it| !had.contains(it)).count()
    }
}

impl Recipe {
    /// Whether the build has caught up with another channel's release: it has, or drops by name, each file that the
    /// `other` release has beyond the base. A build that has not is of another branch, and takes nothing from that one.
    pub fn has_caught_up_with(&self, other: &Release) -> Result<bool, Error> {
        let (base, named) = (self.base.as_ref().map(|it| it.release.index()), self.named_drops()?);
        for file in other.index().build.leaves() {
            if base.is_none_or(|it| !it.build.has_leaf(&file.path))
                && !named.cover(&file.path)
                && !files::is_taken(&self.build.join(&file.path))?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Mistake {
    /// Fails if there is any mistake, unless the studio has forced the release.
    pub fn refuse(mistakes: Vec<Self>, is_forced: bool) -> Result<(), Error> {
        if !mistakes.is_empty() && !is_forced {
            return Err(Error::Mistakes(mistakes));
        }
        mistakes.iter().for_each(|mistake| tracing::warn!("forced, although {mistake}"));
        Ok(())
    }
}

fn another_game(new: &Index, old: &Index) -> Option<Mistake> {
    // A tool that was forced lists the whole game as dropped, which must not count as keeping it.
    let is_related = new.descent().is_in_line_with(&old.descent())
        || is_next_version(&Index { dropped: Vec::new(), ..new.clone() }, &old.build);
    let earlier = format!("the earlier release {}", old.version);
    (!is_related).then(|| as_unrelated(new, earlier, &old.build))
}

/// The files that would be lost, reset, or no longer run. A path that is only spelt differently stays.
fn mistakes_in_files(new: &Index, old: &Index, named: &Patterns) -> Vec<Mistake> {
    let staying =
        HashMap::<_, &Entry>::from_iter(new.build.leaves().map(|it| (folded(&it.path), it)));
    let kept = HashSet::<_>::from_iter(new.kept.iter().map(|it| folded(it)));
    // A drop from before the two lines parted is no leave to delete what the old one has brought back since.
    let shared = new.last_build_shared_with(old);
    let was_dropped = |path| new.once_had(path) && shared.is_some_and(|it| it.has_leaf(path));
    let (mut lost, mut unkept, mut stopped) = (Vec::new(), Vec::new(), Vec::new());
    for was in old.build.leaves() {
        let path = folded(&was.path);
        match staying.get(&path) {
            None if named.cover(&was.path) || was_dropped(&was.path) => {}
            None => lost.push((was.path.clone(), was.size())),
            Some(now) => {
                let is_reset = old.kept.contains(&was.path) && !kept.contains(&path);
                unkept.extend(is_reset.then(|| now.path.clone()));
                stopped.extend((can_run(was) && cannot_run(now)).then(|| now.path.clone()));
            }
        }
    }
    let mistakes = [
        (!lost.is_empty()).then_some(Mistake::UnnamedDrops(lost)),
        Mistake::about(unkept, Mistake::NoLongerKept),
        Mistake::about(stopped, Mistake::NoLongerRuns),
    ];
    mistakes.into_iter().flatten().collect()
}
