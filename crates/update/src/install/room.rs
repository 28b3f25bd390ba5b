//! Fits an update into the disk, by choosing which files to rewrite in place and how much of the download to hold.
//!
//! If the disk cannot hold both the download and what is made from it, the objects that are here already, such as a
//! pre-load's, are applied and deleted one by one. The peer then fetches the rest, [a few at a time](super::freeing).

use std::collections::BTreeSet;

use super::context::Install;
use super::download::Download;
use super::found::FoundFile;
use super::freeing::Readers;
use super::measuring::{Fitted, Sources};
use super::plan::Plan;
use super::planner::Goal;
use super::routes::Routes;
use super::scan::Scan;
use super::search::{Find, search};
use super::space::{self, Need, SLACK};
use crate::Error;
use crate::format::Entry;
use crate::platform::Sight;

/// Up to so many, each number of files to rewrite in place is tried. Beyond, it is doubled, since each try makes the
/// whole plan again.
const COUNTED_SINGLY: usize = 8;

/// A file of this many pieces or bytes is not copied for the sake of changing a quarter of it or
/// less, even if there is room.
const LARGE_FILE_PIECES: usize = 512;
const LARGE_FILE_BYTES: u64 = 256 << 20;

/// The least that a plan can do with, if each object is deleted once it is applied.
struct Least {
    drained: Vec<u32>,
    /// Of the other objects, at a time.
    held_bytes: u64,
    /// Besides what is taken now.
    disk_bytes: u64,
    /// What the peer is told that it may hold.
    window: u64,
    narrowest: u64,
}

/// The plan that fits, or else the one for a disk with room. The folder need not exist.
pub(super) fn fit_if_possible(install: &Install, scan: &Scan) -> Result<Fitted, Error> {
    let (finds, routes) = (search(install.index(), scan)?, Routes::default());
    fit(install, &routes, scan, &finds).or_else(|_| {
        Fitted::measure(install, &routes.sources(install, scan, &finds)?, &BTreeSet::new())
    })
}

/// The player's limit holds for all runs of an update together. Only if that cannot be, since another release
/// or a higher limit has left too much here, does it count from what is taken now.
pub(super) fn fit(
    install: &Install,
    routes: &Routes,
    scan: &Scan,
    finds: &[Find],
) -> Result<Fitted, Error> {
    let sources = routes.sources(install, scan, finds)?;
    // The stage of a half updated game may hold that game's own paks.
    let staged = install
        .record
        .state
        .commit()
        .is_none()
        .then(|| space::staged_bytes(install.disk))
        .transpose()?;
    match fit_beside(install, &sources, staged) {
        Err(error @ Error::NoSpace { .. })
            if staged > Some(0) && install.wishes.disk_max < u64::MAX =>
        {
            fit_beside(install, &sources, None).or(Err(error))
        }
        fitted => fitted,
    }
}

/// Rewriting in place takes the game away for a while and cannot overlap the download, so as few
/// files as possible go that way, the largest first.
fn fit_beside(install: &Install, sources: &Sources, staged: Option<u64>) -> Result<Fitted, Error> {
    let (disk, limit, notes) =
        (install.disk, install.wishes.disk_max, space::bytes_of_notes(install));
    let (room, (always, optional)) = (space::room(disk)?, rewritable(install, sources.scan));
    // Of a plan that takes `disk_bytes` more than now, and holds so many bytes of objects at its end.
    let need_of = |fitted: &Fitted, disk_bytes, held_bytes| Need {
        free: disk_bytes + fitted.noted_bytes + notes,
        allowed: staged.map_or(disk_bytes, |it| it + fitted.made_bytes + held_bytes),
    };
    let shortfall = |it: Need| it.free.saturating_sub(room).max(it.allowed.saturating_sub(limit));
    let (mut counts, mut needs, mut promising) = (counts_to_try(optional.len()), Vec::new(), 0);
    // Freeing objects is the last resort, since what is deleted cannot be shared with other players.
    let mut best: Option<Fitted> = None;
    while let Some(&count) =
        counts.range(promising..).next().or(counts.first().filter(|_| best.is_none()))
    {
        counts.remove(&count);
        let in_place = always.iter().chain(&optional[..count]).map(|it| it.0).collect();
        let fitted = Fitted::measure(install, sources, &in_place)?;
        let mut need = need_of(&fitted, fitted.disk_bytes, fitted.download.size());
        let to_come =
            fitted.download.generations.iter().filter(|it| fitted.held.binary_search(it).is_err());
        need.free += to_come.count() as u64 * disk.file_overhead();
        let mut short = shortfall(need);
        if short == 0 {
            // A rewrite makes no use of a staged copy, which may stand in for objects that are deleted.
            best = best
                .filter(|it| it.plan.download_bytes < fitted.plan.download_bytes)
                .or(Some(fitted));
            break;
        }
        needs.push(need);
        if best.is_none()
            && let Some(mut least) = Least::of(install, &fitted)?
        {
            let mut need = need_of(&fitted, least.disk_bytes, least.held_bytes);
            need.free -= least.narrow(need.free.saturating_sub(room));
            needs.push(need);
            if shortfall(need) == 0 {
                let spare = (room - need.free).saturating_sub(SLACK).min(limit - need.allowed);
                best = Some(least.fit(install, fitted, spare));
            }
        }
        let is_short = |it: &&(&str, u64)| {
            let was_short = short > 0;
            short = short.saturating_sub(it.1);
            was_short
        };
        promising = count + optional[count..].iter().take_while(is_short).count();
    }
    let least =
        || needs.into_iter().min_by_key(|&it| (shortfall(it), it)).expect("a plan was tried");
    let fitted = best.ok_or_else(|| space::too_little(install, least(), room))?;
    space::check_inodes(disk, fitted.inodes).map(|()| fitted)
}

/// Paths, each with about what it saves to rewrite that file in place.
type Savings<'i> = Vec<(&'i str, u64)>;

/// The files that are rewritten in place in any case, and those that may be, the largest first. Each is exactly
/// some version of the game's. In any other, what looks like damage may be the player's own work, and a rewrite keeps no copy.
fn rewritable<'i>(install: &'i Install, scan: &Scan) -> (Savings<'i>, Savings<'i>) {
    let (known, mut always, mut optional) = (install.known_builds(), Vec::new(), Vec::new());
    let may_rewrite = |entry: &Entry, file: &FoundFile| {
        let mut versions = scan.entries_at(&entry.path, &known);
        file.is_rewritable && versions.any(|it| it.size() == file.len && it.hashes() == file.pieces)
    };
    let changed = install.build().leaves().filter(|it| it.size() > 0 && !scan.has(it));
    for entry in changed.filter(|_| install.disk.sight != Sight::Some) {
        let Some(file) = scan.file(&entry.path).filter(|it| may_rewrite(entry, it)) else {
            continue;
        };
        let pieces = entry.hashes().len();
        let is_large = pieces >= LARGE_FILE_PIECES || entry.size() >= LARGE_FILE_BYTES;
        let is_barely_changed = is_large && file.pieces_agreeing(entry) * 4 >= pieces * 3;
        let list = if is_barely_changed { &mut always } else { &mut optional };
        list.push((&*entry.path, entry.size().min(file.len)));
    }
    optional.sort_by_key(|&(path, saved)| std::cmp::Reverse((saved, path)));
    (always, optional)
}

/// How many files may be rewritten in place. These are the same for any room, so that more of it never makes an
/// update fail.
fn counts_to_try(most: usize) -> BTreeSet<usize> {
    let next = |&it: &usize| {
        (it < most).then(|| if it < COUNTED_SINGLY { it + 1 } else { most.min(2 * it) })
    };
    std::iter::successors(Some(0), next).collect()
}

impl Least {
    /// `None` if no object may be deleted before the end.
    fn of(
        install: &Install,
        Fitted { plan, held, made_bytes, .. }: &Fitted,
    ) -> Result<Option<Self>, Error> {
        let (disk, layout) = (install.disk, install.manifest().layout());
        let (readers, applies) = (Readers::of(plan, layout), install.goal != Goal::Fetch);
        let Some(window) =
            readers.least_bytes().filter(|_| applies && !plan.generations.is_empty())
        else {
            return Ok(None);
        };
        let (drained, rest): (Vec<_>, Vec<_>) = (plan.generations.iter().copied())
            .partition(|it| held.binary_search(it).is_ok() && readers.may_go_first(*it));
        let len = |&generation: &u32| layout.file_len(generation) as u64;
        let held_bytes = window.min(rest.iter().map(len).sum());
        // An object and what is made from it are both there for a moment.
        let (mut left, mut most) = (drained.iter().map(len).sum::<u64>(), *made_bytes);
        let (mut made, mut files) = (0, BTreeSet::new());
        for (generation, steps) in plan.steps_reading(&drained, layout) {
            made += steps.iter().map(|it| it.written_bytes()).sum::<u64>();
            files.extend(steps.iter().flat_map(|it| &it.writes).map(|it| it.to.file));
            most = most
                .max(left + (made + files.len() as u64 * disk.file_overhead()).min(*made_bytes));
            left -= len(&generation);
        }
        let own = Download::new(
            install.manifest(),
            plan.payload,
            plan.generations.iter().copied().collect(),
        );
        let here =
            own.bytes_of_its_own(disk)? + spared_by(install, plan).bytes_of_all_else(disk)?;
        let (disk_bytes, narrowest) =
            ((most + held_bytes).saturating_sub(here), window - readers.dispensable_bytes());
        Ok(Some(Self { drained, held_bytes, disk_bytes, window, narrowest }))
    }

    /// Gives up to half of the window away, since the peer's labels must find room too. Returns what that saves.
    fn narrow(&mut self, short: u64) -> u64 {
        let saved = short.min(self.held_bytes.saturating_sub(self.narrowest)).min(self.disk_bytes);
        if saved > 0 {
            (self.held_bytes, self.disk_bytes) = (self.held_bytes - saved, self.disk_bytes - saved);
            self.window = self.held_bytes;
        }
        saved
    }

    /// Shrinks the download's window to fit this and `spare` bytes more.
    fn fit(self, install: &Install, fitted: Fitted, spare: u64) -> Fitted {
        let (manifest, plan, drained) = (install.manifest(), &fitted.plan, self.drained);
        let rest = plan.generations.iter().copied().filter(|it| drained.binary_search(it).is_err());
        let mut download = Download::new(manifest, plan.payload, rest.collect());
        let spare = spare.min(download.size() - self.held_bytes);
        download.held_max = Readers::of(plan, manifest.layout()).objects_in(self.window + spare);
        Fitted { download, disk_bytes: self.disk_bytes + spare, drained, ..fitted }
    }
}

/// The objects that a short disk keeps. The weighing of all the parts has counted on those of the later ones.
pub(super) fn spared_by(install: &Install, plan: &Plan) -> Download {
    let is_spared = |it: &u32| install.goal.has_later_parts() || plan.generations.contains(it);
    let generations = (0..install.manifest().layout().generations()).filter(is_spared);
    Download::new(install.manifest(), plan.payload, generations.collect())
}
