//! Which files a release marks as kept.
//!
//! Its own marks are those that are typed, or else its parent's: the first of the forerunners. Nothing shows whether
//! its players will come from that one or from a later release, such as a beta. So it also borrows the later one's
//! marks where both would be served, which is where the file has never changed. Anywhere else the studio must say.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use patchswarm_trust::folded;

use super::Recipe;
use super::tree::Tree;
use super::wishes::{shown_by, to_sign, typed_or};
use crate::format::{Entry, Index, Kind};
use crate::patterns::Patterns;
use crate::{Error, Mistake};

/// What an earlier release says of each path. The paths are [`folded`], since a mark outlasts a new spelling.
struct Marks<'a> {
    index: &'a Index,
    paths: HashMap<String, Mark>,
    own: Patterns,
    borrowed: Patterns,
}

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Own,
    Borrowed,
}

impl Recipe {
    /// Fills in [`Index::kept`] and [`Index::borrowed`]. Returns the marks that would be lost.
    pub(super) fn mark(&self, index: &mut Index, old: &[Tree]) -> Result<Vec<Mistake>, Error> {
        let earlier: Vec<_> = self.forerunners().map(Marks::of).collect::<Result<_, _>>()?;
        let (typed, inherits) =
            (Patterns::new(&typed_or(&self.keep, [].iter()))?, self.keep.is_empty());
        let [mut unkept, mut disputed, mut links] = [const { Vec::new() }; 3];
        let forms = LazyCell::new(|| earlier_forms(&earlier, old));
        for file in index.build.leaves() {
            let in_parent = earlier.first().and_then(|it| it.index.build.find(&file.path));
            let is_new = !in_parent.is_some_and(|it| matches!(it.kind, Kind::File { .. }));
            let marks = Vec::from_iter(earlier.iter().map(|it| it.mark(&file.path, is_new)));
            let is_own =
                typed.cover(&file.path) || inherits && marks.first() == Some(&Some(Mark::Own));
            if !is_own && marks.iter().all(Option::is_none) {
                continue;
            }
            let holds_a_change_back = || {
                let mut forms = forms.get(&folded(&file.path)).into_iter().flatten();
                forms.any(|it| it.hashes() != file.hashes())
            };
            let path = file.path.clone();
            if is_link(file) {
                let was_forced = |(it, mark): (&Marks, &Option<Mark>)| {
                    mark.is_some() && it.index.build.find(&path).is_some_and(is_link)
                };
                let is_news = (is_own || inherits) && !earlier.iter().zip(&marks).any(was_forced);
                links.extend(is_news.then_some(path));
            } else if is_own {
                index.kept.insert(path);
            } else if !inherits {
                let was_kept = earlier.iter().any(|it| it.paths.contains_key(&folded(&path)));
                unkept.extend(was_kept.then_some(path));
            } else if !holds_a_change_back() {
                index.kept.insert(path.clone());
                index.borrowed.paths.push(path);
            } else if earlier.iter().any(|it| it.paths.contains_key(&folded(&path))) {
                disputed.push(path);
            }
        }
        let unsigned = if inherits { self.borrow_patterns(index)? } else { Vec::new() };
        let mistakes = [
            Mistake::about(unkept, Mistake::NoLongerKept),
            Mistake::about(disputed, Mistake::KeptOnAnotherBranch),
            Mistake::about(links, Mistake::KeptLink),
            Mistake::about(unsigned, Mistake::KeptInSecret),
        ];
        Ok(mistakes.into_iter().flatten().collect())
    }

    /// Returns the borrowed paths whose pattern must stay secret, so that the next release would lack it.
    fn borrow_patterns(&self, index: &mut Index) -> Result<Vec<String>, Error> {
        let of = |it: &Index| [&it.wishes.keep[..], &it.borrowed.patterns].concat();
        let all = Vec::from_iter(self.forerunners().flat_map(of));
        let mut shown = shown_by(&all, index.kept.iter())?;
        shown.extend(self.predecessors().flat_map(of));
        let others = shown.iter().filter(|it| !index.wishes.keep.contains(it));
        index.borrowed.patterns = to_sign(typed_or(&[], others))?;
        let (all, shown) = (Patterns::new(&all)?, Patterns::new(&shown)?);
        let unsigned = index.borrowed.paths.iter().filter(|it| all.cover(it) && !shown.cover(it));
        Ok(unsigned.cloned().collect())
    }
}

impl<'a> Marks<'a> {
    fn of(index: &'a Index) -> Result<Self, Error> {
        let borrowed = HashSet::<_>::from_iter(&index.borrowed.paths);
        let mark = |path| if borrowed.contains(path) { Mark::Borrowed } else { Mark::Own };
        Ok(Self {
            index,
            paths: index.kept.iter().map(|path| (folded(path), mark(path))).collect(),
            own: Patterns::new(&index.wishes.keep)?,
            borrowed: Patterns::new(&index.borrowed.patterns)?,
        })
    }

    /// Patterns are only for a file that `is_new`.
    fn mark(&self, path: &str, is_new: bool) -> Option<Mark> {
        let sets = [(&self.own, Mark::Own), (&self.borrowed, Mark::Borrowed)];
        let by_pattern = || sets.iter().find(|it| is_new && it.0.cover(path)).map(|it| it.1);
        self.paths.get(&folded(path)).copied().or_else(by_pattern)
    }
}

fn is_link(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Link { .. })
}

/// What players may have at each [`folded`] path. Those of a release with a mark of its own expect no change, but
/// that release alone may know of others before it.
fn earlier_forms<'a>(earlier: &[Marks<'a>], old: &'a [Tree]) -> HashMap<String, Vec<&'a Entry>> {
    let unmarked = earlier.iter().flat_map(|marks| {
        let leaves = marks.index.build.leaves();
        leaves.filter(|it| marks.paths.get(&folded(&it.path)) != Some(&Mark::Own))
    });
    let former = earlier.iter().flat_map(|it| it.index.builds().skip(1).chain(it.index.history()));
    let former = former.chain(old.iter().map(|it| &it.build)).flat_map(|it| it.leaves());
    let mut forms = HashMap::<_, Vec<_>>::new();
    for entry in unmarked.chain(former) {
        forms.entry(folded(&entry.path)).or_default().push(entry);
    }
    forms
}
