//! Takes back an update that was cut short, where the game can be played without it.

use std::collections::BTreeSet;

use super::Job;
use super::finding::Finding;
use super::found::Found;
use super::reading::is_folder;
use super::record::Record;
use super::state::{Commit, Held, Start, State, Was};
use super::survey::Survey;
use super::untouched::strays;
use crate::Error;
use crate::format::{Build, Kind, is_listable};

impl Job<'_> {
    /// Brings the state into line with the survey, and says what this release has done to the game.
    /// `None` if that has made the survey untrue.
    pub(super) fn take_stock(&mut self, survey: &Survey) -> Result<Option<Finding>, Error> {
        if let Err(error) = self.note_times(survey) {
            tracing::warn!(%error, "the record of the game's files is out of date");
        }
        if !self.is_committing() {
            return Ok(Some(Finding::Untouched));
        }
        let finding = self.judge(survey)?;
        self.pace.heed_withdrawals(!matches!(finding, Finding::Mixed));
        let is_remade = matches!(finding, Finding::Untouched) && self.take_back(survey)?;
        Ok((!is_remade).then_some(finding))
    }

    /// For a commit that is not to go on, whichever release's it is. A mixed game stays as it is.
    pub(super) fn turn_back(&mut self) -> Result<(), Error> {
        self.give_up_rewrite()?;
        if self.has_rewrite()? {
            return Ok(());
        }
        self.judge_taken()?;
        match self.turn_back_if_untouched()? {
            Some((Finding::Whole(build), survey)) => self.return_to(&build, &survey),
            _ => Ok(()),
        }
    }

    pub(super) fn turn_back_if_untouched(&mut self) -> Result<Option<(Finding, Survey)>, Error> {
        let Some(commit) = self.record.state.commit() else { return Ok(None) };
        let survey = self.survey_for(&commit.to.build)?;
        let finding = self.judge(&survey)?;
        if matches!(finding, Finding::Untouched) {
            self.take_back(&survey)?;
        }
        Ok(Some((finding, survey)))
    }

    /// Of a commit's build, which may be another release's.
    pub(super) fn survey_for(&self, build: &Build) -> Result<Survey, Error> {
        Survey::take(self.disk, (build, &self.known_builds()), &self.kept, |_| (), self.pace)
    }

    /// For an untouched game. Says whether a folder was made again.
    fn take_back(&mut self, survey: &Survey) -> Result<bool, Error> {
        let (disk, Record { state, leftovers }) = (self.disk, &self.record);
        let Some((commit, intent)) = state.commit().zip(state.intent()) else { return Ok(false) };
        // Nothing shows whether the update has removed an empty folder.
        let planned = intent.paths.iter().filter(|it| is_listable(&it.path));
        let emptied = planned.clone().filter(|it| it.was == Was::Folder).map(|it| &it.path);
        let mut is_remade = false;
        for path in emptied.clone().filter(|path| !survey.installed.contains_key(*path)) {
            is_remade |= disk.reaches(path)? && disk.make_folder(&disk.listed(path))?;
        }
        // A killed run may have put a file back, and not synced that.
        self.sync_folders(survey, emptied.map(String::as_str))?;

        let mut leftovers = leftovers.clone();
        let strays = commit.to.build.part(strays(commit, intent, survey))?;
        leftovers.extend(strays.filter(|it| !leftovers.contains(it)));
        let mut state = commit.clone().taken_back(intent.last.clone());
        if let State::Holds(held) = &mut state {
            *held = self.as_surveyed(held, survey)?;
        }
        self.set_record(Record { state, leftovers }).map(|()| is_remade)
    }

    /// Removes what the unfinished releases have added to this `build`.
    fn return_to(&mut self, build: &Build, survey: &Survey) -> Result<(), Error> {
        let Some(commit) = self.record.state.commit().cloned() else { return Ok(()) };
        let (disk, begun) = (self.disk, commit.unfinished.iter().chain([&commit.to]));
        let mut added = BTreeSet::new();
        for other in begun.map(|target| &target.build) {
            for entry in other.entries() {
                let path = survey.spelled(&entry.path);
                if survey.entry_at(path, build).is_none()
                    && survey.holds(entry, other, disk, self.pace)?
                {
                    added.insert(path);
                }
            }
        }
        // Backwards, so that a folder comes after what it holds.
        for &path in added.iter().rev() {
            match survey.installed.get(path) {
                Some(Found::Folder) if disk.reaches(path)? => {
                    disk.remove_if_empty(&disk.listed(path))?;
                }
                _ => _ = disk.take_out(path)?,
            }
        }
        self.judge_taken()?;
        self.put_back_modes(build, &commit, survey)?;
        self.sync_folders(survey, [])?;

        let mut leftovers = self.record.leftovers.clone();
        let state = match &commit.from {
            Start::Held(held) if held.build == *build => {
                State::Holds(self.as_surveyed(held, survey)?)
            }
            // No record names that version. Files of the one that was on record may be beside it.
            Start::Held(held) => {
                let others = held.build.entries().iter().map(|entry| &*entry.path);
                leftovers.extend(held.build.part(others.filter(|it| build.find(it).is_none()))?);
                State::Unrecorded(Some(held.version.clone()))
            }
            Start::Like(_) => State::Unrecorded(None),
        };
        self.set_record(Record { state, leftovers })
    }

    fn sync_folders<'p>(
        &self,
        survey: &'p Survey,
        more: impl IntoIterator<Item = &'p str>,
    ) -> Result<(), Error> {
        let found = survey.installed.iter().filter(|(_, it)| matches!(it, Found::Folder));
        let mut folders = BTreeSet::new();
        for path in found.map(|(path, _)| path.as_str()).chain(more).chain([""]) {
            let folder = self.disk.listed(path);
            if self.disk.reaches(path)? && is_folder(&folder)? {
                folders.insert(folder);
            }
        }
        self.disk.sync_all(&folders)
    }

    /// So that a game in which a run has seen rot is no longer called ready, however that run ends.
    fn note_times(&mut self, survey: &Survey) -> Result<(), Error> {
        let Some(held) = self.record.state.playable() else { return Ok(()) };
        let surveyed = self.as_surveyed(held, survey)?;
        if surveyed.times == held.times {
            return Ok(());
        }
        self.set_state(match self.record.state.commit().cloned() {
            Some(it) => State::Committing(Box::new(Commit { from: Start::Held(surveyed), ..it })),
            None => State::Holds(surveyed),
        })
    }

    /// With the time of each file that the survey found right, and none for those that it found wrong.
    /// A file that is absent, or behind a link, keeps its time.
    fn as_surveyed(&self, held: &Held, survey: &Survey) -> Result<Held, Error> {
        let (disk, build, mut times) = (self.disk, &held.build, held.times.clone());
        times.resize(build.entries().len(), None);
        let mut unsynced = BTreeSet::new();
        for (entry, time) in build.entries().iter().zip(&mut times) {
            let file = survey.file(survey.spelled(&entry.path));
            let Some(file) = file.filter(|_| matches!(entry.kind, Kind::File { .. })) else {
                continue;
            };
            // Pieces of another length cannot be compared, and the game is not hashed twice for that.
            if build.piece_len() != survey.piece_len && file.time() == *time {
                continue;
            }
            let is_right = survey.holds(entry, build, disk, self.pace)?;
            if is_right && file.time() != *time {
                unsynced.insert(disk.listed(&entry.path));
            }
            *time = file.time().filter(|_| is_right);
        }
        // They may have been copied here a moment ago.
        disk.sync_all(&unsynced)?;
        Ok(Held { times, ..held.clone() })
    }
}
