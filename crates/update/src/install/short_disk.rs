//! Carries out a plan on a disk that cannot hold both the download and what is made from it.
//!
//! The objects that are here already, such as a pre-load's, are applied and deleted one by one. The peer then
//! fetches the rest, [a few at a time](super::freeing).

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::Layout;

use super::download::{Download, Supply};
use super::freeing::Readers;
use super::measuring::Fitted;
use super::pace::Phase;
use super::plan::Plan;
use super::step::{Buffers, Files, Step};
use super::{Job, reading};
use crate::Error;

/// The least that a plan can do with.
pub(super) struct Least {
    drained: Vec<u32>,
    /// Of the other objects, at a time.
    pub(super) held_bytes: u64,
    /// Besides what is taken now.
    pub(super) disk_bytes: u64,
    /// What the peer is told that it may hold.
    window: u64,
    narrowest: u64,
}

impl Least {
    /// Gives up to half of the window away, since the peer's labels must find room too. Returns what that saves.
    pub(super) fn narrow(&mut self, short: u64) -> u64 {
        let saved = short.min(self.held_bytes.saturating_sub(self.narrowest)).min(self.disk_bytes);
        if saved > 0 {
            (self.held_bytes, self.disk_bytes) = (self.held_bytes - saved, self.disk_bytes - saved);
            self.window = self.held_bytes;
        }
        saved
    }
}

impl Job<'_> {
    /// `None` if no object may be deleted before the end.
    pub(super) fn least_of(&self, fitted: &Fitted, held: &[u32]) -> Result<Option<Least>, Error> {
        let (plan, layout) = (&fitted.plan, self.release.manifest().layout());
        let readers = Readers::of(plan, layout);
        let Some(window) =
            readers.least_bytes().filter(|_| self.applies && !plan.generations.is_empty())
        else {
            return Ok(None);
        };
        let (drained, rest): (Vec<_>, Vec<_>) = (plan.generations.iter().copied())
            .partition(|it| held.binary_search(it).is_ok() && readers.may_go_first(*it));
        let len = |generation| layout.file_len(generation) as u64;
        let held_bytes = window.min(rest.into_iter().map(len).sum());
        // An object and what is made from it are both there for a moment.
        let (mut left, mut made, mut files) =
            (drained.iter().copied().map(len).sum::<u64>(), 0, BTreeSet::new());
        let mut most = fitted.made_bytes;
        for (generation, steps) in steps_of(plan, &drained, layout) {
            made += steps.iter().map(|it| it.written_bytes()).sum::<u64>();
            files.extend(steps.iter().flat_map(|it| &it.writes).map(|it| it.to.file));
            most = most.max(
                fitted.made_bytes.min(made + files.len() as u64 * self.file_overhead()) + left,
            );
            left -= len(generation);
        }
        let here = self.all_of(plan).bytes_of_its_own(self.disk)?
            + self.spared_by(plan).bytes_of_all_else(self.disk)?;
        let disk_bytes = (most + held_bytes).saturating_sub(here);
        Ok(Some(Least {
            drained,
            held_bytes,
            disk_bytes,
            window,
            narrowest: window - readers.dispensable_bytes(),
        }))
    }

    /// Makes a plan do with that, and `spare` bytes more.
    pub(super) fn freeing(&self, fitted: Fitted, least: Least, spare: u64) -> Fitted {
        let (manifest, plan, drained) = (self.release.manifest(), &fitted.plan, least.drained);
        let rest = plan.generations.iter().copied().filter(|it| drained.binary_search(it).is_err());
        let mut download = Download::new(manifest, plan.payload, rest.collect());
        let (readers, spare) =
            (Readers::of(plan, manifest.layout()), spare.min(download.size() - least.held_bytes));
        download.held_max = readers.objects_in(least.window + spare);
        Fitted { download, disk_bytes: least.disk_bytes + spare, drained, ..fitted }
    }

    /// Frees the disk that such a plan has counted on. Says whether every step came out right.
    pub(super) fn drain(
        &mut self,
        fitted: &Fitted,
        supply: &mut dyn Supply,
    ) -> Result<bool, Error> {
        let (disk, manifest, plan) = (self.disk, self.release.manifest(), &fitted.plan);
        supply.end();
        self.guess = None;
        disk.note_stages_owner(manifest.id())?;
        disk.make_own_folder(&Download::folder(disk))?;
        self.spared_by(plan).delete_all_else(disk)?;
        // The peer would not count unfinished objects, and would begin others beside them.
        let held = Download::generations_held(disk, manifest, self.pace)?;
        Download::free(
            disk,
            manifest,
            plan.generations.iter().copied().filter(|it| held.binary_search(it).is_err()),
        )?;

        let steps = steps_of(plan, &fitted.drained, manifest.layout());
        if steps.is_empty() {
            return Ok(true);
        }
        let meter = self
            .pace
            .start(Phase::Applying, steps.values().flatten().map(|it| it.written_bytes()).sum());
        let (mut files, mut buffers, mut are_right) =
            (Files::new(disk, &plan.files), Buffers::default(), true);
        for (generation, steps) in steps {
            for step in &steps {
                let read =
                    |offset, bytes: &mut [u8]| Download::read_held(disk, manifest, offset, bytes);
                fitted.download.read(disk, step, &mut buffers.body, read)?;
                match step.make(&mut buffers, |span, bytes| files.read(span, bytes).map(drop))? {
                    Some(made) => step.writes.iter().try_for_each(|it| files.write(it, made))?,
                    None => are_right = false,
                }
                meter.add(step.written_bytes())?;
            }
            // The object may have been reported as fetched, so a power cut must not lose both.
            disk.sync_all(
                &steps
                    .iter()
                    .flat_map(|it| &it.writes)
                    .map(|it| files.path(it.to.file))
                    .chain([disk.stage(), disk.own("")])
                    .collect(),
            )?;
            Download::free(disk, manifest, [generation])?;
        }
        Ok(are_right)
    }

    /// Deletes those of the release's objects that were kept only to be shared. Says whether there were any.
    pub(super) fn free_applied(&self, supply: &mut dyn Supply) -> Result<bool, Error> {
        let manifest = self.release.manifest();
        let mut held = Download::generations_held(self.disk, manifest, self.pace)?;
        if held.is_empty() || self.has_rewrite()? {
            return Ok(false);
        }
        let needed = self.fit_if_possible(&self.survey_for_a_plan()?)?.plan.generations;
        held.retain(|it| !needed.contains(it));
        if !held.is_empty() {
            supply.end();
            self.sync_stage()?;
        }
        Download::free(self.disk, manifest, held)
    }

    /// For when the stage stands in for objects that are not kept.
    pub(super) fn sync_stage(&self) -> Result<(), Error> {
        let staged = reading::children(&self.disk.stage())?.into_iter();
        if staged.len() > 0 {
            self.disk.note_stages_owner(self.release.manifest().id())?;
        }
        self.disk.sync_all(&staged.chain([self.disk.stage(), self.disk.own("")]).collect())
    }

    /// The weighing of all the parts has counted on the objects of the later ones.
    fn spared_by(&self, plan: &Plan) -> Download {
        let manifest = self.release.manifest();
        match self.has_later_parts {
            true => Download::new(
                manifest,
                plan.payload,
                (0..manifest.layout().generations()).collect(),
            ),
            false => self.all_of(plan),
        }
    }

    fn all_of(&self, plan: &Plan) -> Download {
        Download::new(
            self.release.manifest(),
            plan.payload,
            plan.generations.iter().copied().collect(),
        )
    }
}

/// The steps that read each of these generations, which rise.
fn steps_of<'p>(
    plan: &'p Plan,
    generations: &[u32],
    layout: &Layout,
) -> BTreeMap<u32, Vec<&'p Step>> {
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for step in &plan.steps {
        let read = step.body.iter().flat_map(|it| it.generations(layout));
        for generation in read.filter(|it| generations.binary_search(it).is_ok()) {
            steps.entry(generation).or_default().push(step);
        }
    }
    steps
}
