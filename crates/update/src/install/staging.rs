//! Runs a plan's steps while their segments arrive. The game's own files are only read.

use std::collections::{BTreeSet, HashSet};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_trust::Layout;

use super::Job;
use super::appliers::Appliers;
use super::deadline::Estimate;
use super::download::{Download, Supply};
use super::early_check::EarlyCheck;
use super::freeing::Readers;
use super::known::Presume;
use super::meanwhile::{Meanwhile, Unmade};
use super::measuring::Fitted;
use super::pace::{POLL, Phase};
use super::plan::Plan;
use super::profile::Reserved;
use super::queue::Queue;
use super::reading;
use super::state::{Held, State};
use super::step::Step;
use super::survey::Survey;
use crate::Error;
use crate::format::Segment;

/// The steps that run at once may take as much memory as the download brings in this time, within
/// these bounds. So a player on a home line stays small.
const MEMORY_TIME: Duration = Duration::from_millis(250);
const MEMORY_MIN: u64 = 12 << 20;
const MEMORY_MAX: u64 = 96 << 20;

/// How the steps of a plan have come out.
pub(super) enum Staged {
    All,
    SomeWrong,
    /// Nobody offers the rest of the download, and another plan may do without it.
    Starved,
}

impl Job<'_> {
    /// Hashing a large install takes minutes, and the record nearly always tells which delta it
    /// will need. So that one is fetched meanwhile, if the update is sure to fit the disk.
    pub(super) fn fetch_ahead(&mut self, supply: &mut dyn Supply) -> Result<(), Error> {
        let (disk, manifest, index) = (self.disk, self.release.manifest(), self.release.index());
        let State::Holds(Held { build: old, .. }) = &self.record.state else { return Ok(()) };
        if index.payloads.iter().all(|payload| payload.from != *old) {
            return Ok(());
        }
        let changed = index.build.entries().iter().filter(|it| old.find(&it.path) != Some(it));
        let overhead = self.file_overhead();
        let staged: u64 = changed.map(|entry| entry.size() + overhead).sum();
        let route = index.route_from(Some(old), manifest.layout());
        let download = Download::new(manifest, route.payload, Vec::from_iter(route.generations));
        if download.size() > 0
            && Reserved::read(disk)?.is_empty()
            && download.size() + staged <= self.free_bytes()?
            && Download::begun(disk, manifest)?.is_none()
            && reading::children(&disk.stage())?.is_empty()
            && download.spares_all(disk, manifest)?
        {
            download.prepare(disk, manifest, &[])?;
            let held = Download::generations_held(disk, manifest, self.pace)?;
            supply.start(&download, &Download::folder(disk))?;
            self.guess = Some((download, held));
        }
        Ok(())
    }

    /// With room to spare, the release's other objects stay for other players, and so does the place in the swarm.
    pub(super) fn start_download(
        &self,
        fitted: &Fitted,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        let kept = self.spares_the_held(fitted)?.then_some(&fitted.held[..]);
        match kept {
            Some(kept) => supply.carry_on(kept),
            None => supply.end(),
        }
        fitted.download.prepare(self.disk, self.release.manifest(), kept.unwrap_or_default())?;
        let mut download = fitted.download.clone();
        // Origins introduce those of one payload to each other, and first installs need this player most.
        if download.payload != 0 && kept.is_some_and(|it| self.is_most_of_the_whole_build(it)) {
            download.payload = 0;
        }
        supply.start(&download, &Download::folder(self.disk))
    }

    fn is_most_of_the_whole_build(&self, held: &[u32]) -> bool {
        let whole = self.release.index().route_from(None, self.release.manifest().layout());
        held.iter().filter(|it| whole.generations.contains(it)).count() * 2
            > whole.generations.len()
    }

    /// A step for a file that is rewritten in place is tried too,
    /// and thrown away, so that a faulty segment or a rotten source is found while the old file is still whole.
    /// Only copies between such files are left out, if they [will be hashed](super::taking) in full.
    pub(super) fn stage(
        &mut self,
        fitted @ Fitted { plan, download, .. }: &Fitted,
        presume: Presume,
        beside: (Estimate, Option<&EarlyCheck>),
        supply: &mut dyn Supply,
    ) -> Result<Staged, Error> {
        let (disk, layout) = (self.disk, self.release.manifest().layout());
        let steps = steps_to_run(fitted, presume, layout);
        let mut queue = Queue::new(&steps, layout);
        let mut is_saved = queue.generations_to_come().is_empty();
        let mut memory = MEMORY_MIN;
        // Every player gets the key at once, and they must not all call the origins again. If an object
        // has rotted meanwhile, the next plan starts a peer that finds it.
        if self.failed.is_empty() && supply.has_preloaded(download) && download.is_all_here(disk)? {
            queue.generations_to_come().into_iter().for_each(|it| queue.note_arrival(it));
            (is_saved, memory) = (true, MEMORY_MAX);
        }
        if !is_saved && self.guess.take().is_none_or(|(guess, _)| guess != *download) {
            self.start_download(fitted, supply)?;
        }
        let total = steps.iter().map(|step| step.written_bytes()).sum();
        let phase = if is_saved { Phase::Applying } else { Phase::Downloading };
        let (mut meter, mut left) = (self.pace.start(phase, total), total);
        let (began, mut fetched) = (Instant::now(), 0);
        let mut failed = BTreeSet::new();
        let mut readers = Readers::of(plan, layout);
        let unmade = Unmade::default();
        let is_starved = thread::scope(|scope| {
            let mut meanwhile =
                Meanwhile::start(scope, (disk, self.pace), beside, (plan, &steps), &unmade);
            let mut appliers = Appliers::start(scope, disk, plan);
            while !is_saved || queue.has_ready() || !appliers.are_idle() {
                if !is_saved {
                    let news = supply.news(!queue.has_ready() && appliers.are_idle())?;
                    is_saved = news.is_saved;
                    let come = if is_saved { queue.generations_to_come() } else { news.decoded };
                    come.iter().for_each(|&generation| queue.note_arrival(generation));
                    fetched += come.iter().map(|&it| layout.file_len(it) as u64).sum::<u64>();
                    memory = memory.max(memory_for(fetched, began.elapsed()));
                    if is_saved {
                        meter = self.pace.start(Phase::Applying, left);
                    } else if news.offered_instead.is_some_and(|it| {
                        self.go_round(plan, &queue.generations_to_come(), &it, supply)
                    }) {
                        return Ok(true);
                    }
                }
                if appliers.have_room(memory)
                    && let Some(step) = queue.next_ready()
                {
                    let read = |offset, bytes: &mut [u8]| supply.read(offset, bytes);
                    appliers.begin(step, |body| download.read(disk, step, body, read))?;
                }
                let has_more = queue.has_ready() && appliers.have_room(memory);
                let ended = appliers.next_ended(if has_more { Duration::ZERO } else { POLL })?;
                if let Some((step, false)) = ended {
                    failed.insert(step.body.as_ref().map(|body| body.bytes.start));
                }
                if let Some((step, _)) = ended {
                    queue.note_end(step);
                    meanwhile.note_end(step, &queue);
                    readers.end(step).into_iter().for_each(|it| supply.applied(it));
                }
                let written = ended.map_or(0, |(step, _)| step.written_bytes());
                left -= written;
                meter.add(written)?;
            }
            Ok::<_, Error>(false)
        })?;
        self.failed.extend(failed.iter().flatten());
        if is_starved {
            supply.end();
            return Download::unselect(disk).map(|()| Staged::Starved);
        }
        Ok(if failed.is_empty() { Staged::All } else { Staged::SomeWrong })
    }

    /// The `lacking` generations do not come. If neighbours have `offered` the other route, or mirrors have what they
    /// lack of it, has the next plan take from the whole build what deltas in those generations would make, or else
    /// try the deltas again. Both lists rise. Says whether the next plan differs.
    pub(super) fn go_round(
        &mut self,
        plan: &Plan,
        lacking: &[u32],
        offered: &[u32],
        supply: &dyn Supply,
    ) -> bool {
        let (layout, payloads) = (self.release.manifest().layout(), &self.release.index().payloads);
        let is_offered =
            |it: &Segment| it.generations(layout).all(|it| offered.binary_search(&it).is_ok());
        let is_lacking =
            |it: &&Segment| it.generations(layout).any(|it| lacking.binary_search(&it).is_ok());
        let can_be_had = |segments: &mut dyn Iterator<Item = &Segment>| {
            let generations = BTreeSet::from_iter(segments.flat_map(|it| it.generations(layout)));
            let rest = generations.into_iter().filter(|it| offered.binary_search(it).is_err());
            let rest = Vec::from_iter(rest);
            // The peer has been asking the mirrors for the lacking ones all along.
            rest.iter().all(|it| lacking.binary_search(it).is_err()) && supply.is_on_mirrors(&rest)
        };
        let deltas = || payloads.iter().skip(1).flat_map(|it| &it.segments);
        let waits = |step: &&Step| {
            let mut read = step.body.iter().flat_map(|it| it.generations(layout));
            step.round > 0 || read.any(|it| lacking.binary_search(&it).is_ok())
        };
        let to_make = plan.steps.iter().filter(waits).flat_map(|it| &it.writes);
        let to_make: HashSet<_> = to_make.map(|it| it.hash).collect();
        let is_needed = |it: &&Segment| it.makes.iter().any(|it| to_make.contains(&it.hash));
        let whole = payloads.iter().take(1).flat_map(|it| &it.segments);
        let before = self.lost.len();
        if !self.is_whole_too_large && can_be_had(&mut whole.filter(is_needed)) {
            let lost = deltas().filter(is_lacking).filter(|it| !is_offered(it));
            self.lost.extend(lost.map(|it| it.offset));
        } else if can_be_had(&mut deltas().filter(|it| self.lost.contains(&it.offset))) {
            self.lost.clear();
        } else {
            deltas().filter(|it| is_offered(it)).for_each(|it| _ = self.lost.remove(&it.offset));
        }
        self.lost.len() != before
    }

    /// An update that fits by its deltas waits for them, rather than fail for want of room.
    pub(super) fn make_room_by_either_route(
        &mut self,
        survey: &mut Survey,
    ) -> Result<Fitted, Error> {
        match self.make_room(survey) {
            Err(Error::NoSpace { .. }) if !self.lost.is_empty() => {
                self.lost.clear();
                self.is_whole_too_large = true;
                self.make_room(survey)
            }
            fitted => fitted,
        }
    }
}

fn steps_to_run<'p>(
    Fitted { plan, drained, .. }: &'p Fitted,
    presume: Presume,
    layout: &Layout,
) -> Vec<&'p Step> {
    let is_staged = |file: u32| !plan.in_place.contains(&file);
    let has_work = |step: &&Step| {
        step.body.is_some()
            || presume == Presume::All
            || step.reads.iter().any(|span| is_staged(span.file))
            || step.writes.iter().any(|write| is_staged(write.to.file))
    };
    let is_done = |step: &Step| {
        step.body
            .iter()
            .flat_map(|it| it.generations(layout))
            .any(|it| drained.binary_search(&it).is_ok())
    };
    plan.steps.iter().filter(|it| has_work(it) && !is_done(it)).collect()
}

fn memory_for(fetched: u64, elapsed: Duration) -> u64 {
    let share = MEMORY_TIME.div_duration_f64(elapsed.max(MEMORY_TIME));
    ((fetched as f64 * share) as u64).clamp(MEMORY_MIN, MEMORY_MAX)
}
