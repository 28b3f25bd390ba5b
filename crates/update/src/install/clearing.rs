//! Clears the stage of what earlier releases have left there, as far as this one has no use for it.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_runtime::Code;

use super::download::Download;
use super::measuring::Fitted;
use super::profile::Reserved;
use super::room::agreeing;
use super::search::{Find, spare_path};
use super::survey::Survey;
use super::{Job, reading};
use crate::Error;

impl Job<'_> {
    /// What was staged for another release is cleared out first. But while the game is half
    /// updated, that may be the only copy of a pak, so then it goes only if nothing else will do.
    pub(super) fn make_room(&self, survey: &mut Survey) -> Result<Fitted, Error> {
        let mut finds = self.search(survey)?;
        if self.record.state.commit().is_some()
            && let Some(fitted) = self.fit_if_room(survey, &finds)?
        {
            return Ok(fitted);
        }
        self.clear_stage(survey, &mut finds)?;
        if let Some(fitted) = self.fit_with_spares(survey, &finds)? {
            return Ok(fitted);
        }
        finds.retain(|find| !self.is_spare(find));
        self.clear_stage(survey, &mut finds)?;
        self.fit(survey, &finds)
    }

    /// If this error is for want of disk, deletes what was fetched for withdrawn releases or for those that this one follows,
    /// and is of no use to it. Says whether there were any.
    pub(super) fn gives_up_withdrawn_for(&self, error: &Error) -> bool {
        let end = || {
            let has_ended =
                Reserved::end_withdrawn(self.disk, |it| self.release.knows_as_withdrawn(it))?;
            Ok(Reserved::narrow_to(self.disk, self.release)? || has_ended)
        };
        error.code() == Code::NoSpace
            && !matches!(error, Error::NoSpace { is_own_limit: true, .. })
            && Download::after_reserving(self.disk, self.release.manifest().objects(), end)
                .unwrap_or(false)
    }

    fn fit_if_room(&self, survey: &Survey, finds: &[Find]) -> Result<Option<Fitted>, Error> {
        match self.fit(survey, finds) {
            Err(Error::NoSpace { .. } | Error::NoInodes { .. }) => Ok(None),
            fitted => fitted.map(Some),
        }
    }

    fn is_spare(&self, find: &Find) -> bool {
        find.is_staged && self.release.index().build.find(&find.path).is_none()
    }

    /// Changes nothing unless there is [a spare](Find::as_a_spare) to be had, and room beside it.
    fn fit_with_spares(
        &self,
        survey: &mut Survey,
        finds: &[Find],
    ) -> Result<Option<Fitted>, Error> {
        let spare = |find: &Find| Some((find.path.clone(), find.as_a_spare(self.release.index())?));
        let spares = BTreeMap::from_iter(finds.iter().filter_map(spare));
        if spares.is_empty() && !finds.iter().any(|find| self.is_spare(find)) {
            return Ok(None);
        }
        let (replaced, mut finds) = (BTreeSet::from_iter(spares.values()), finds.to_vec());
        finds.retain(|find| !replaced.contains(&find.path));
        for find in finds.iter_mut().filter(|find| find.is_staged) {
            find.path = spares.get(&find.path).unwrap_or(&find.path).clone();
        }
        let taken =
            Vec::from_iter(spares.keys().filter_map(|path| survey.staged.remove_entry(path)));
        let Some(fitted) = self.fit_if_room(survey, &finds)? else {
            survey.staged.extend(taken);
            return Ok(None);
        };
        for (path, spare) in &spares {
            self.disk.remove_own(&self.disk.staged(spare))?;
            self.disk.rename(&self.disk.staged(path), &self.disk.staged(spare))?;
        }
        Ok(Some(fitted))
    }

    /// Deletes each staged file in which nothing of use was found.
    fn clear_stage(&self, survey: &mut Survey, finds: &mut Vec<Find>) -> Result<(), Error> {
        let build = &self.release.index().build;
        finds.retain(|find| !find.chunks.is_empty());
        let found = BTreeSet::from_iter(finds.iter().filter(|it| it.is_staged).map(|it| &it.path));
        survey.staged.retain(|path, staged| {
            let own = build.find(path).zip(staged.as_file());
            found.contains(path) || own.is_some_and(|(entry, file)| agreeing(entry, file) > 0)
        });
        let later = self.release.whole().build.entries().iter().map(|it| &it.path);
        let later = later.filter(|it| self.has_later_parts && build.find(it).is_none());
        let later = Vec::from_iter(later.flat_map(|it| [it.clone(), spare_path(it)]));
        let useful =
            survey.staged.keys().chain(found).chain(&later).map(|path| self.disk.staged(path));
        let (useful, staged) =
            (BTreeSet::from_iter(useful), reading::children(&self.disk.stage())?);
        staged.iter().filter(|it| !useful.contains(*it)).try_for_each(|it| self.disk.remove(it))
    }
}
