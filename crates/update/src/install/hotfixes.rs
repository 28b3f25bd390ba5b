//! Tells a hotfix of the old game from a release that has come after a pre-load. Both have higher numbers.

use super::Job;
use super::reserved::Reserved;
use crate::Error;
use crate::format::Build;

impl Job<'_> {
    /// Whether this release was pre-loaded here, and the game has since got nothing of what it brings. One that is
    /// still sealed is judged again once it is open.
    pub(super) fn was_preloaded_before_hotfixes(&self) -> Result<bool, Error> {
        let (release, index) = (self.release, self.release.whole());
        let is_still_to_come = |installed: &Build| {
            let parts = index.parts_in(installed);
            let new = index
                .build
                .only(|path| index.part_of.get(path).is_none_or(|it| parts.contains(it)));
            let olds = Vec::from_iter(index.payloads.iter().skip(1).map(|it| &it.from));
            lacks_what_is_new(installed, &olds, &new)
        };
        let is_ahead = release.is_sealed()
            || release.key().is_some()
                && self.record.state.playable().is_some_and(|it| is_still_to_come(&it.build));
        Ok(is_ahead && Reserved::read(self.disk)?.lists(release.manifest().id()))
    }
}

/// Of the files that `new` was the first to have, the game has none, and most of their paths are as in an old build.
fn lacks_what_is_new(installed: &Build, olds: &[&Build], new: &Build) -> bool {
    let is_old = |path: &str, form| olds.iter().any(|old| old.find(path) == form);
    let (mut all, mut untouched) = (0, 0);
    for file in new.leaves().filter(|it| it.size() > 0 && !is_old(&it.path, Some(it))) {
        let here = installed.find(&file.path);
        if here == Some(file) {
            return false;
        }
        all += file.size();
        untouched += if is_old(&file.path, here) { file.size() } else { 0 };
    }
    2 * untouched > all
}
