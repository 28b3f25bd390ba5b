//! Begins a [rewrite](super::rewrite), once the rest of the update is sure to need nothing more.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::changes::Changes;
use super::commit::all;
use super::context::Install;
use super::download::Supply;
use super::flushes::sync_staying;
use super::found::{self, Found};
use super::measuring::Fitted;
use super::permit::{self, Seen};
use super::planner::Outcome;
use super::rewrite::{self, Rewrite};
use super::scan::{Earlier, Presume, Scan};
use super::{aside, judging, modes, obstacles, recovery, space};
use crate::Error;

/// Once it is done, it also returns the scan that has checked the rest.
pub(super) fn rewrite<'a>(
    install: &mut Install<'a>,
    fitted: Fitted,
    mut seen: Seen,
    presume: Presume,
    supply: &mut dyn Supply,
) -> Result<(Outcome, Option<Scan<'a>>), Error> {
    let (disk, Fitted { plan, schedule, download, rewrite_bytes, .. }) = (install.disk, fitted);
    let rewrite = Rewrite::new(plan, schedule, (install.build(), &seen.scan), download);
    // Asked early too, so that the game stays playable while the next plan is made.
    if !rewrite.may_begin(disk)? {
        return Ok((Outcome::Setback, None));
    }
    // Once a pak is out from under its name, a game that is running would stop the commit.
    sync_staying(install.build(), &seen.scan)?.keep([]);
    seen.changes = Changes::find(install, &seen.scan)?;
    let Seen { scan, changes, .. } = &seen;
    if !changes.marked.is_empty() && modes::learn(disk)? {
        obstacles::check_markable(changes, disk)?;
    }
    found::settle_staged(disk)?;
    let checked = install.scan(presume, Earlier { last: Some(scan), early: None })?;
    let paks = BTreeSet::from_iter(rewrite.paths());
    let staying = Vec::from_iter(install.build().entries().iter().filter(|it| scan.has(it)));
    let is_rest_right = checked
        .has_staged(changes.placed.iter().filter(|it| !paks.contains(&*it.path)))
        && staying.iter().all(|it| checked.has(it));
    let permit = permit::ask(install, &seen, supply)?;
    // There is no way back, so the stage and the download must have been seen since.
    if scan.is_stale() {
        return Ok((Outcome::Interrupted, None));
    }
    // The game may have been played meanwhile, and no second download can be counted on. Nothing is known of the
    // files that are left to it.
    let staying =
        staying.iter().map(|it| &*it.path).filter(|it| !scan.in_play.contains(scan.spelled(it)));
    if !is_rest_right || !all(staying.chain(rewrite.sources()), |path| scan.is_unchanged(path))? {
        return Ok((Outcome::Setback, None));
    }
    space::check_left(install, rewrite_bytes)?;
    judging::announce(install, permit, &seen, &paks)?;
    rewrite.begin(disk)?;
    let mut checked = checked.into_recent();
    match finish(&rewrite, &mut checked) {
        Ok(true) => aside::judge_taken(install).map(|()| (Outcome::Done, Some(checked))),
        Ok(false) => aside::judge_taken(install).map(|()| (Outcome::Setback, None)),
        // The paks are back in their places, so the game is as playable as it was.
        Err(error) if rewrite::is_refusal(&error) => recovery::turn_back(install).and(Err(error)),
        Err(error) => Err(error),
    }
}

/// Leaves the scan with the hashes of the paks' unwritten pieces, as far as those need not be read again.
fn finish(rewrite: &Rewrite, checked: &mut Scan) -> Result<bool, Error> {
    let (disk, unwritten) = (checked.disk, rewrite.unwritten_pieces());
    if checked.presume == Presume::All {
        checked.rewritten = unwritten.clone();
    }
    let (finished, mut untouched) = disk.guards.during(
        || rewrite.finish(disk, &checked.rewritten, checked.pace),
        |pak, path| found::settle(pak).ok().and_then(|()| found::look(path).ok()?),
    );
    for (path, pieces) in unwritten {
        if let Some(Found::File(mut pak)) = untouched.remove(&disk.staged(&path)) {
            Arc::make_mut(&mut pak).pieces = pieces;
            checked.staged.insert(path, Found::File(pak));
        }
    }
    finished
}
