//! Runs a plan's steps while their segments arrive. The game's own files are only read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Job;
use super::download::{Download, Supply};
use super::pace::Phase;
use super::plan::Plan;
use super::state::{Held, State};
use super::step::{Files, Step};
use crate::Error;

impl Job<'_> {
    /// Hashing a large install takes minutes, and the record nearly always tells which delta it
    /// will need. So that one is fetched meanwhile, if the update is sure to fit the disk.
    pub(super) fn fetch_ahead(&mut self, supply: &mut dyn Supply) -> Result<(), Error> {
        let (disk, manifest, index) = (self.disk, self.release.manifest(), self.release.index());
        let State::Holds(Held { build: old, .. }) = &self.record.state else { return Ok(()) };
        let fitting = index.payloads.iter().enumerate().find(|(_, payload)| payload.from == *old);
        let Some((place, delta)) = fitting else { return Ok(()) };
        let changed = index.build.entries().iter().filter(|it| old.find(&it.path) != Some(it));
        let overhead = self.file_overhead();
        let staged: u64 = changed.map(|entry| entry.size() + overhead).sum();
        let download = Download::of_payload(manifest, place, delta);
        if delta.size() > 0
            && download.size() + staged <= self.free_bytes()?
            && Download::begun(disk, manifest)?.is_none()
            && download.spares_all(disk, manifest)?
        {
            download.prepare(disk, manifest)?;
            supply.start(&download, &Download::folder(disk))?;
            self.guess = Some(download);
        }
        Ok(())
    }

    /// Says whether every step came out right. A segment for a file that is rewritten in place is
    /// tried too, and thrown away, so that a faulty one is found while the old file is still whole.
    pub(super) fn stage(
        &mut self,
        plan: &Plan,
        download: &Download,
        supply: &mut dyn Supply,
    ) -> Result<bool, Error> {
        let (disk, layout) = (self.disk, self.release.manifest().layout());
        let is_staged = |file: u32| !plan.in_place.contains(&file);
        let has_work = |step: &&Step| {
            step.body.is_some() || step.writes.iter().any(|write| is_staged(write.to.file))
        };
        let steps: Vec<&Step> = plan.steps.iter().filter(has_work).collect();
        let generations =
            |step: &Step| step.body.as_ref().map_or(0..0, |it| it.generations(layout));
        let mut awaited: Vec<usize> = steps.iter().map(|step| generations(step).len()).collect();
        let mut ready: VecDeque<usize> = (0..steps.len()).filter(|&it| awaited[it] == 0).collect();
        let mut waiting: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
        for (number, step) in steps.iter().enumerate() {
            generations(step).for_each(|it| waiting.entry(it).or_default().push(number));
        }

        let mut is_saved = waiting.is_empty();
        if !is_saved && self.guess.take().as_ref() != Some(download) {
            supply.end();
            download.prepare(disk, self.release.manifest())?;
            supply.start(download, &Download::folder(disk))?;
        }
        let total = steps.iter().map(|step| step.written_bytes()).sum();
        let (mut meter, mut files) = (
            self.pace.start(if is_saved { Phase::Applying } else { Phase::Downloading }, total),
            Files::new(disk, &plan.files),
        );
        let mut failed = BTreeSet::new();
        while !is_saved || !ready.is_empty() {
            if !is_saved {
                let news = supply.news(ready.is_empty())?;
                is_saved = news.is_saved;
                let come = if is_saved { waiting.keys().copied().collect() } else { news.decoded };
                for number in come.iter().filter_map(|it| waiting.remove(it)).flatten() {
                    awaited[number] -= 1;
                    ready.extend((awaited[number] == 0).then_some(number));
                }
                if is_saved {
                    let left = ready.iter().map(|&number| steps[number].written_bytes());
                    meter = self.pace.start(Phase::Applying, left.sum());
                }
            }
            let Some(step) = ready.pop_front().map(|number| steps[number]) else {
                meter.add(0)?;
                continue;
            };
            let body = download.read(disk, step, |offset, bytes| supply.read(offset, bytes))?;
            match step.make(&body, |span, buffer| files.read(span, buffer).map(drop))? {
                Some(made) => (step.writes.iter().filter(|write| is_staged(write.to.file)))
                    .try_for_each(|write| files.write(write, &made))?,
                None => _ = failed.insert(step.body.as_ref().map(|body| body.bytes.start)),
            }
            meter.add(step.written_bytes())?;
        }
        self.failed.extend(failed.iter().flatten());
        Ok(failed.is_empty())
    }
}
