//! Runs a plan's steps while their segments arrive. The game's own files are only read.

use std::thread;
use std::time::{Duration, Instant};

use patchswarm_trust::Layout;

use super::appliers::{Appliers, Queue};
use super::context::Install;
use super::deadline::Estimate;
use super::download::{Download, Supply};
use super::early_check::EarlyCheck;
use super::freeing::Readers;
use super::meanwhile::{Meanwhile, Unmade};
use super::measuring::Fitted;
use super::pace::{POLL, Phase};
use super::planner::Outcome;
use super::routes::{self, Routes};
use super::scan::{Checked, Presume, Scan};
use super::step::{Buffers, Files, Step};
use super::{reading, room};
use crate::Error;
use crate::format::{Entry, Kind};

/// The steps that run at once may take as much memory as the download brings in this time, within
/// these bounds. So a player on a home connection stays small.
const MEMORY_TIME: Duration = Duration::from_millis(250);
const MEMORY_MIN: u64 = 12 << 20;
const MEMORY_MAX: u64 = 96 << 20;

/// Also returns what has been hashed meanwhile, unless a rewrite is to follow. The plan was made from this `scan`, and
/// the next one will `presume` so much.
pub(super) fn stage(
    install: &Install,
    routes: &mut Routes,
    fitted @ Fitted { plan, .. }: &Fitted,
    (scan, presume): (&Scan, Presume),
    supply: &mut dyn Supply,
) -> Result<(Outcome, Option<Checked>), Error> {
    let (disk, build, staged) =
        (install.disk, install.build(), plan.files.iter().filter(|it| it.is_staged));
    disk.make_own_folder(&disk.stage())?;
    let estimate = Estimate::new(plan, scan);
    install.pace.controls.leave_time_after_download(estimate.by_now(None, 0));
    // What was staged for another release may have every piece right, and yet be too long.
    for file in staged
        .clone()
        .filter(|file| scan.staged_file(&file.path).is_some_and(|it| it.len != file.len))
    {
        disk.open(&disk.staged(&file.path), file.len)?;
    }
    if fitted.download.held_max.is_some() {
        routes.guess = None;
        if !drain(install, fitted, supply)? {
            return Ok((Outcome::Setback, None));
        }
    }
    let check = EarlyCheck::new(disk, build, scan, presume == Presume::All);
    let steps = steps_to_run(fitted, presume, install.manifest().layout());
    let outcome = run(install, routes, (fitted, &steps), (estimate, check.as_ref()), supply)?;
    if outcome != Outcome::Done {
        return Ok((outcome, None));
    }
    // Before the files are hashed, since a new mode cannot be told from a write.
    for file in staged {
        if let Some(Entry { kind: Kind::File { executable: true, .. }, .. }) =
            build.find(&file.path)
            && reading::is_present(&disk.staged(&file.path))?
        {
            disk.set_executable(&disk.staged(&file.path), true)?;
        }
    }
    Ok((outcome, check.filter(|_| plan.in_place.is_empty()).map(|it| it.finish(scan)).transpose()?))
}

fn run(
    install: &Install,
    routes: &mut Routes,
    (fitted @ Fitted { plan, download, .. }, steps): (&Fitted, &[&Step]),
    beside: (Estimate, Option<&EarlyCheck>),
    supply: &mut dyn Supply,
) -> Result<Outcome, Error> {
    let (disk, pace, layout) = (install.disk, install.pace, install.manifest().layout());
    let (mut queue, mut memory) = (Queue::new(steps, layout), MEMORY_MIN);
    let mut is_saved = queue.generations_to_come().is_empty();
    // Every player gets the key at once, and they must not all call the origins again. If an object
    // has been corrupted meanwhile, the next plan starts a peer that finds it.
    if routes.failed.is_empty() && supply.has_preloaded(download) && download.is_all_here(disk)? {
        queue.generations_to_come().into_iter().for_each(|it| queue.note_arrival(it));
        (is_saved, memory) = (true, MEMORY_MAX);
    }
    if !is_saved && routes.guess.take().is_none_or(|(guess, _)| guess != *download) {
        routes::start_download(install, fitted, supply)?;
    }
    let mut left = steps.iter().map(|step| step.written_bytes()).sum();
    let mut meter = pace.start(if is_saved { Phase::Applying } else { Phase::Downloading }, left);
    let (began, mut fetched, mut outcome) = (Instant::now(), 0, Outcome::Done);
    let (mut readers, unmade) = (Readers::of(plan, layout), Unmade::default());
    thread::scope(|scope| {
        let mut meanwhile = Meanwhile::start(scope, (disk, pace), beside, (plan, steps), &unmade);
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
                    meter = pace.start(Phase::Applying, left);
                } else if let Some(offered) = news.offered_instead
                    && routes.go_round(
                        install,
                        plan,
                        &queue.generations_to_come(),
                        &offered,
                        supply,
                    )?
                {
                    return Ok(Outcome::Interrupted);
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
            if let Some((step, is_right)) = ended {
                if !is_right {
                    routes.failed.extend(step.body.as_ref().map(|body| body.bytes.start));
                    outcome = Outcome::Setback;
                }
                queue.note_end(step);
                meanwhile.note_end(step, &queue);
                readers.end(step).into_iter().for_each(|it| supply.applied(it));
            }
            let written = ended.map_or(0, |(step, _)| step.written_bytes());
            left -= written;
            meter.add(written)?;
        }
        Ok(outcome)
    })
}

/// Frees the disk that a plan for a [short disk](super::room) has counted on. Says whether every step came out right.
fn drain(
    install: &Install,
    fitted @ Fitted { plan, .. }: &Fitted,
    supply: &mut dyn Supply,
) -> Result<bool, Error> {
    let (disk, manifest) = (install.disk, install.manifest());
    supply.end();
    disk.note_stages_owner(manifest.id())?;
    disk.make_own_folder(&Download::folder(disk))?;
    room::spared_by(install, plan).delete_all_else(disk)?;
    // The peer would not count unfinished objects, and would begin others beside them.
    let held = Download::generations_held(disk, manifest, install.pace)?;
    let unfinished = plan.generations.iter().copied().filter(|it| held.binary_search(it).is_err());
    Download::free(disk, manifest, unfinished)?;

    let steps = plan.steps_reading(&fitted.drained, manifest.layout());
    if steps.is_empty() {
        return Ok(true);
    }
    let meter = install
        .pace
        .start(Phase::Applying, steps.values().flatten().map(|it| it.written_bytes()).sum());
    let (mut files, mut buffers, mut are_right) =
        (Files::new(disk, &plan.files), Buffers::default(), true);
    for (generation, steps) in steps {
        for step in &steps {
            let read =
                |offset, bytes: &mut [u8]| Download::read_held(disk, manifest, offset, bytes);
            fitted.download.read(disk, step, &mut buffers.body, read)?;
            are_right &= files.apply(step, &mut buffers, &plan.in_place)?;
            meter.add(step.written_bytes())?;
        }
        // The object may have been reported as fetched, so a power cut must not lose both.
        let written = steps.iter().flat_map(|it| &it.writes).map(|it| files.path(it.to.file));
        disk.sync_all(&written.chain([disk.stage(), disk.own("")]).collect())?;
        Download::free(disk, manifest, [generation])?;
    }
    Ok(are_right)
}

/// A step for a file that is rewritten in place is tried too, and thrown away, so that a faulty segment or a
/// corrupt source is found while the old file is still whole. Only copies between such files are left out, if they
/// [will be hashed](super::taking) in full.
fn steps_to_run<'p>(
    Fitted { plan, drained, .. }: &'p Fitted,
    presume: Presume,
    layout: &Layout,
) -> Vec<&'p Step> {
    let has_work = |step: &&Step| {
        let mut spans = step.reads.iter().chain(step.writes.iter().map(|it| &it.to));
        step.body.is_some()
            || presume == Presume::All
            || spans.any(|it| !plan.in_place.contains(&it.file))
    };
    let is_done =
        |step: &Step| step.generations(layout).any(|it| drained.binary_search(&it).is_ok());
    plan.steps.iter().filter(|it| has_work(it) && !is_done(it)).collect()
}

fn memory_for(fetched: u64, elapsed: Duration) -> u64 {
    let share = MEMORY_TIME.div_duration_f64(elapsed.max(MEMORY_TIME));
    ((fetched as f64 * share) as u64).clamp(MEMORY_MIN, MEMORY_MAX)
}
