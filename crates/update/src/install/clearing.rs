//! Makes room, by deleting what earlier releases have staged or fetched, as far as this one has no use for it.

use std::collections::{BTreeMap, BTreeSet};

use super::context::Install;
use super::download::{Download, Supply};
use super::measuring::Fitted;
use super::profile::Reserved;
use super::rewrite::Rewrite;
use super::routes::Routes;
use super::scan::Scan;
use super::search::{Find, search, spare_path};
use super::{reading, room};
use crate::Error;

/// What was staged for another release is cleared out first. But while the game is half
/// updated, that may be the only copy of a pak, so then it goes only if nothing else will do.
pub(super) fn make_room(
    install: &Install,
    routes: &Routes,
    scan: &mut Scan,
) -> Result<Fitted, Error> {
    let fit_if_room = |scan: &Scan, finds: &[Find]| match room::fit(install, routes, scan, finds) {
        Err(Error::NoSpace { .. } | Error::NoInodes { .. }) => Ok(None),
        fitted => fitted.map(Some),
    };
    let mut finds = search(install.index(), scan)?;
    if install.record.state.commit().is_some()
        && let Some(fitted) = fit_if_room(scan, &finds)?
    {
        return Ok(fitted);
    }
    clear_stage(install, scan, &mut finds)?;

    // Staged files become spares only if there is room beside them.
    let is_spare = |find: &Find| find.is_staged && install.build().find(&find.path).is_none();
    let spare = |find: &Find| Some((find.path.clone(), find.as_a_spare(install.index())?));
    let spares = BTreeMap::from_iter(finds.iter().filter_map(spare));
    if !spares.is_empty() || finds.iter().any(is_spare) {
        let (replaced, mut moved) = (BTreeSet::from_iter(spares.values()), finds.clone());
        moved.retain(|find| !replaced.contains(&find.path));
        for find in moved.iter_mut().filter(|find| find.is_staged) {
            find.path = spares.get(&find.path).unwrap_or(&find.path).clone();
        }
        let taken = Vec::from_iter(spares.keys().filter_map(|path| scan.staged.remove_entry(path)));
        if let Some(fitted) = fit_if_room(scan, &moved)? {
            for (path, spare) in &spares {
                install.disk.remove_own(&install.disk.staged(spare))?;
                install.disk.rename(&install.disk.staged(path), &install.disk.staged(spare))?;
            }
            return Ok(fitted);
        }
        scan.staged.extend(taken);
        finds.retain(|find| !is_spare(find));
        clear_stage(install, scan, &mut finds)?;
    }
    room::fit(install, routes, scan, &finds)
}

/// Deletes each staged file in which nothing of use was found.
fn clear_stage(install: &Install, scan: &mut Scan, finds: &mut Vec<Find>) -> Result<(), Error> {
    let (disk, build) = (install.disk, install.build());
    finds.retain(|find| !find.chunks.is_empty());
    let found = BTreeSet::from_iter(finds.iter().filter(|it| it.is_staged).map(|it| &it.path));
    scan.staged.retain(|path, staged| {
        let own = build.find(path).zip(staged.as_file());
        found.contains(path) || own.is_some_and(|(entry, file)| file.pieces_agreeing(entry) > 0)
    });
    let later = install
        .release
        .whole()
        .build
        .paths_not_in(build)
        .filter(|_| install.goal.has_later_parts());
    let later = Vec::from_iter(later.flat_map(|it| [it.into(), spare_path(it)]));
    let useful = BTreeSet::from_iter(
        scan.staged.keys().chain(found).chain(&later).map(|it| disk.staged(it)),
    );
    let staged = reading::children(&disk.stage())?;
    staged.iter().filter(|it| !useful.contains(*it)).try_for_each(|it| disk.remove(it))
}

/// Unless only the player's own limit has brought this `error` about, deletes what was fetched for withdrawn releases
/// or for those that this one follows, and is of no use to it. Says whether there were any.
pub(super) fn give_up_withdrawn_for(
    Install { disk, release, .. }: &Install,
    error: &Error,
) -> bool {
    let end = || {
        let has_ended = Reserved::end_withdrawn(disk, |it| release.knows_as_withdrawn(it))?;
        Ok(Reserved::narrow_to(disk, release)? || has_ended)
    };
    !matches!(error, Error::NoSpace { is_own_limit: true, .. })
        && Download::after_reserving(disk, release.manifest().objects(), end).unwrap_or(false)
}

/// Deletes those of the release's objects that were kept only to be shared. Says whether there were any.
pub(super) fn free_applied(install: &Install, supply: &mut dyn Supply) -> Result<bool, Error> {
    let (disk, manifest) = (install.disk, install.manifest());
    let mut held = Download::generations_held(disk, manifest, install.pace)?;
    if held.is_empty() || Rewrite::unfinished(disk)?.is_some() {
        return Ok(false);
    }
    let needed = room::fit_if_possible(install, &install.scan_for_a_plan()?)?.plan.generations;
    held.retain(|it| !needed.contains(it));
    if !held.is_empty() {
        supply.end();
        disk.sync_stage_for(manifest.id())?;
    }
    Download::free(disk, manifest, held)
}
