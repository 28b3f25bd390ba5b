//! The releases that a new one follows, and the mistakes that they show.

use patchswarm_trust::PatchId;

use super::Recipe;
use super::listing::Unhashed;
use super::tree::Tree;
use crate::format::{Ancestry, Build, Index, Prints};
use crate::{Mistake, Release};

impl Recipe {
    /// The base, and then the earlier release if that was made after it, as a beta beside a hotfix is.
    /// Those of another product are left out.
    pub fn followed(&self) -> impl Iterator<Item = &Release> {
        let is_ours = |it: &&Release| it.index().product == self.product;
        let base = self.base.as_ref().map(|it| &it.release).filter(is_ours);
        let is_later =
            move |it: &&Release| base.is_none_or(|base| it.index().number > base.index().number);
        base.into_iter().chain(self.earlier.iter().filter(is_ours).filter(is_later))
    }

    /// Their indexes. They may only tell what a script has forgotten, since one may be sealed.
    pub(super) fn forerunners(&self) -> impl Iterator<Item = &Index> {
        self.followed().map(Release::index)
    }

    /// Those whose names may be copied into this release.
    pub fn predecessors(&self) -> impl Iterator<Item = &Index> {
        self.followed().filter(|it| self.may_show(it)).map(Release::index)
    }

    /// The forerunners whose parts `new` must respect: all but a sealed one beside which it is a hotfix.
    pub(super) fn in_play(&self, new: &Build) -> impl Iterator<Item = &Index> {
        let is_apart = |it: &Release| !self.may_show(it) && self.is_beside(it.index(), new);
        self.followed().filter(move |it| self.seal.is_some() || !is_apart(it)).map(Release::index)
    }

    fn may_show(&self, release: &Release) -> bool {
        !release.is_secret() || self.is_base(release)
    }

    fn is_base(&self, release: &Release) -> bool {
        self.base.iter().any(|it| it.release.manifest().id() == release.manifest().id())
    }

    /// Those that show before anything is hashed.
    pub(super) fn plain_mistakes(&self, new: &Unhashed, old: &[Unhashed]) -> Vec<Mistake> {
        let mut mistakes = Vec::from_iter((new.size() == 0).then_some(Mistake::EmptyBuild));
        mistakes.extend(Some(new.strays()).filter(|it| !it.is_empty()).map(Mistake::Played));
        let is_padded = self.product.trim() != self.product && self.followed().next().is_none();
        mistakes.extend(is_padded.then(|| Mistake::PaddedProduct(self.product.clone())));
        let empty = old.iter().filter(|it| it.size() == 0);
        mistakes.extend(empty.map(|it| Mistake::EmptyOldBuild(it.root.display().to_string())));
        let base = self.base.iter().map(|it| &it.release);
        let shown = base.filter(|it| it.is_secret() && self.seal.is_none());
        mistakes.extend(shown.map(|it| Mistake::ShowsASealedBase(it.index().version.clone())));
        let sealed =
            self.earlier.iter().filter(|it| it.is_sealed() && self.predecessors().next().is_none());
        let is_ours = |it: &&Index| self.product.is_empty() || it.product == self.product;
        let sealed = sealed.map(Release::index).filter(is_ours);
        mistakes.extend(sealed.map(|it| Mistake::FollowsOnlyASealedOne(it.version.clone())));

        let earlier = self.earlier.iter().filter(|it| !self.is_base(it) && !it.is_secret());
        let earlier = earlier.chain(self.base.iter().map(|it| &it.release)).map(Release::index);
        let installs = old.iter().filter_map(|it| it.record.as_ref()).map(|(it, _)| it);
        let known = (earlier.map(|it| (&it.version, &it.product, it.number)))
            .chain(installs.map(|it| (&it.version, &it.product, it.number)));
        for (version, product, number) in known {
            let earlier = format!("the earlier release {version}");
            if *product == self.product {
                mistakes.extend(
                    (self.number <= number)
                        .then_some(Mistake::NumberDoesNotRise { earlier, number }),
                );
            } else if self.product.is_empty() {
                mistakes.push(Mistake::NoProduct { earlier, product: product.clone() });
            } else {
                tracing::warn!(
                    "{earlier} is of the product {product:?}, so this is no update for its players"
                );
            }
        }
        mistakes
    }

    /// A mistake for each earlier build that the new one is not the next version of.
    pub(super) fn unrelated(&self, index: &Index, old: &[Tree]) -> Vec<Mistake> {
        let earlier = self.predecessors().filter(|it| !self.is_beside(it, &index.build));
        let earlier = earlier.map(|it| (format!("the earlier release {}", it.version), &it.build));
        let old = old.iter().map(|it| (format!("the old build {}", it.name), it.released()));
        let mut builds = Vec::<(String, &Build)>::new();
        for (name, build) in earlier.chain(old) {
            builds.extend(builds.iter().all(|it| it.1 != build).then_some((name, build)));
        }
        builds.retain(|(_, build)| !is_next_version(index, build));
        builds.into_iter().map(|(name, build)| as_unrelated(index, name, build)).collect()
    }

    /// The release goes on from each earlier build that it is a next version of. The index has no history yet.
    pub(super) fn ancestry(&self, index: &Index, old: &[Tree]) -> Ancestry {
        let releases = self.predecessors();
        let releases =
            releases.map(|it| (&it.build, it.descent(), self.is_beside(it, &index.build)));
        let builds = old.iter().map(Tree::released).map(|it| (it, Ancestry::of(it), false));
        let mut ancestry = Ancestry::default();
        for (build, descent, is_beside) in releases.chain(builds) {
            if is_next_version(index, build) && !index.drops_the_program_of(build) {
                ancestry.go_on_from(&descent);
            } else if !is_beside {
                ancestry.replace(&descent);
            }
        }
        ancestry
    }

    /// See [`Index::mends`]. The objects that it shares with its base tell of that one.
    pub(super) fn mended(&self, old: &[Tree]) -> Vec<PatchId> {
        let is_given = |it: &&Release| {
            let sealed = Prints::of(&it.index().build);
            old.iter().map(|tree| Prints::of(tree.released())).any(|it| {
                it == sealed || it.piece_len != sealed.piece_len && it.shape == sealed.shape
            })
        };
        let sealed = self.followed().filter(|it| it.key().is_some() && !self.is_base(it));
        sealed.filter(is_given).map(|it| it.manifest().id()).collect()
    }

    /// The predecessors whose loss of files has been weighed, the newest first. Only theirs are listed as dropped.
    pub(super) fn weighed(&self, index: &Index) -> Vec<&Index> {
        let is_weighed =
            |it: &&Index| !self.is_beside(it, &index.build) || is_next_version(index, &it.build);
        let mut weighed = Vec::from_iter(self.predecessors().filter(is_weighed));
        weighed.reverse();
        weighed
    }

    /// Whether the `later` release is on another branch: the new build has none of the paths that it added to the base.
    pub(super) fn is_beside(&self, later: &Index, new: &Build) -> bool {
        self.predecessors().next().is_some_and(|base| {
            let mut added = later.build.leaves().filter(|it| !base.build.has_leaf(&it.path));
            base.number < later.number && !added.any(|it| new.has_leaf(&it.path))
        })
    }

    /// A sealed release lists its base's files too, and may be unlocked first.
    pub(super) fn would_show_a_sealed_base(&self, new: &Build) -> Option<Mistake> {
        let base = self.base.as_ref().filter(|it| self.seal.is_some() && it.release.is_secret())?;
        let secret = base.release.index();
        let former = secret.payloads.iter().map(|it| &it.from).chain(secret.history());
        let others = Vec::from_iter(former.chain([new]));
        let own =
            secret.build.leaves().filter(|it| !others.iter().any(|other| other.has_leaf(&it.path)));
        let (version, paths) =
            (secret.version.clone(), Vec::from_iter(own.map(|it| it.path.clone())));
        (!paths.is_empty()).then_some(Mistake::WouldShowASealedBase { version, paths })
    }

    /// An index lists each old build, so an open one must have none that is still sealed.
    pub(super) fn shows_a_sealed_build(&self, tree: &Tree, new: &Build) -> Option<Mistake> {
        let sealed =
            self.earlier.as_ref().filter(|it| self.seal.is_none() && !self.may_show(it))?;
        let (secret, old, prints) = (sealed.index(), tree.released(), Prints::of(tree.released()));
        let former = secret.payloads.iter().map(|it| &it.from).chain(secret.history());
        let shown = self.predecessors().flat_map(|it| it.builds().chain(it.history()));
        let public = Vec::from_iter(former.chain(shown).chain([new]));
        let mut unheard_of =
            old.leaves().filter(|it| !public.iter().any(|known| known.has_leaf(&it.path)));
        let is_shown = match sealed.outline() {
            // With no key, only its old builds can be told from it.
            Some(outline) => {
                unheard_of.next().is_some()
                    && !outline.preloads.iter().any(|it| it.from.contains(&prints.shape))
            }
            None => {
                let is_same = |build: &Build| Prints::of(build) == prints;
                unheard_of.any(|it| secret.build.has_leaf(&it.path))
                    || is_same(&secret.build) && !public.iter().any(|it| is_same(it))
            }
        };
        let (name, version) = (tree.name.clone(), secret.version.clone());
        is_shown.then_some(Mistake::ShowsASealedBuild { name, version })
    }
}

/// The mistake of a release that is no next version of the `old` build, which messages call `earlier`.
pub(super) fn as_unrelated(index: &Index, earlier: String, old: &Build) -> Mistake {
    let files = old.leaves().filter(|it| it.size() > 0);
    let gone = files.filter(|it| index.build.find(&it.path).is_none());
    Mistake::Unrelated { earlier, lost: gone.map(|it| (it.path.clone(), it.size())).collect() }
}

/// Whether the new build is the next version of the `old` one, and no add-on or other game.
pub(super) fn is_next_version(index: &Index, old: &Build) -> bool {
    let files = Vec::from_iter(old.leaves().filter(|it| it.size() > 0));
    // A player may lack this knowledge, so `follows` lets a renumbered pak pass.
    index.follows(files.clone()) && index.lost_data(&files).is_none()
}
