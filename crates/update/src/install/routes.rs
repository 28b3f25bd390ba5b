//! Starts downloads, and remembers which segments a run has learnt to avoid.

use std::collections::{BTreeSet, HashSet};

use super::context::Install;
use super::download::{self, Download, Supply};
use super::measuring::{Fitted, Sources};
use super::plan::Plan;
use super::profile::Reserved;
use super::scan::Scan;
use super::search::Find;
use super::step::Step;
use super::{reading, space};
use crate::Error;
use crate::format::Segment;

/// A segment is known by where it starts.
#[derive(Default)]
pub(super) struct Routes {
    /// The segments that have not made what they should.
    pub(super) failed: BTreeSet<u64>,
    /// The deltas' segments that nobody has offered for a long while.
    lost: BTreeSet<u64>,
    /// Whether a plan without the lost segments has been found not to fit.
    is_whole_too_large: bool,
    /// What the supply is fetching before there is a plan, and the generations that were here before.
    pub(super) guess: Option<(Download, Vec<u32>)>,
}

impl Routes {
    /// What has been staged since a guess may make another payload look cheaper than the one that is here.
    pub(super) fn sources<'s>(
        &self,
        install: &Install,
        scan: &'s Scan,
        finds: &'s [Find],
    ) -> Result<Sources<'s>, Error> {
        let held = match &self.guess {
            None => Download::generations_held(install.disk, install.manifest(), install.pace)?,
            Some((_, held_before)) => held_before.clone(),
        };
        Ok(Sources { scan, finds, held, avoided: &self.failed | &self.lost })
    }

    pub(super) fn avoids_deltas(&self) -> bool {
        !self.lost.is_empty()
    }

    /// An update that fits by its deltas waits for them, rather than fail for want of room.
    pub(super) fn keep_to_the_deltas(&mut self) {
        (self.lost, self.is_whole_too_large) = (BTreeSet::new(), true);
    }

    /// Hashing a large install takes minutes, and the record nearly always tells which delta it
    /// will need. So that one is fetched meanwhile, if the update is sure to fit the disk.
    pub(super) fn start_on_a_guess(
        &mut self,
        install: &Install,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        let (disk, manifest, index) = (install.disk, install.manifest(), install.index());
        let old = install.record.state.held().map(|it| &it.build);
        let Some(old) = old.filter(|old| index.payloads.iter().any(|it| it.from == **old)) else {
            return Ok(());
        };
        let changed = index.build.entries().iter().filter(|it| old.find(&it.path) != Some(it));
        let overhead = disk.file_overhead();
        let staged: u64 = changed.map(|entry| entry.size() + overhead).sum();
        let route = index.route_from(Some(old), manifest.layout());
        let download = Download::new(manifest, route.payload, Vec::from_iter(route.generations));
        if download.size() > 0
            && Reserved::read(disk)?.is_empty()
            && download.size() + staged <= space::free_bytes(install)?
            && Download::begun(disk, manifest)?.is_none()
            && reading::children(&disk.stage())?.is_empty()
            && download.spares_all(disk, manifest)?
        {
            download.prepare(disk, manifest, &[], supply)?;
            let held = Download::generations_held(disk, manifest, install.pace)?;
            supply.start(&download, &Download::folder(disk))?;
            self.guess = Some((download, held));
        }
        Ok(())
    }

    /// The `lacking` generations do not come. If neighbours have `offered` the other route, or mirrors have what they
    /// lack of it, has the next plan take from the whole build what deltas in those generations would make, or else
    /// try the deltas again. Both lists rise. If the next plan differs, it ends this download and says so.
    pub(super) fn go_round(
        &mut self,
        install: &Install,
        plan: &Plan,
        lacking: &[u32],
        offered: &[u32],
        supply: &mut dyn Supply,
    ) -> Result<bool, Error> {
        let (layout, payloads) = (install.manifest().layout(), &install.index().payloads);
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
            step.round > 0 || step.generations(layout).any(|it| lacking.binary_search(&it).is_ok())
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
        if self.lost.len() == before {
            return Ok(false);
        }
        supply.end();
        install.disk.forget(download::NOTE).map(|()| true)
    }
}

/// With room to spare, the release's other objects stay for other players, and so does the place in the swarm.
pub(super) fn start_download(
    install: &Install,
    fitted: &Fitted,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    let (manifest, mut download, mut kept) = (install.manifest(), fitted.download.clone(), &[][..]);
    if space::spares_the_held(install, fitted)? {
        kept = &fitted.held;
        supply.carry_on(kept);
    } else {
        supply.end();
    }
    download.prepare(install.disk, manifest, kept, supply)?;
    // Origins introduce the players of one payload to each other, and first installs need one that has most of the whole build.
    if download.payload != 0 && !kept.is_empty() {
        let whole = install.index().route_from(None, manifest.layout()).generations;
        if kept.iter().filter(|it| whole.contains(it)).count() * 2 > whole.len() {
            download.payload = 0;
        }
    }
    supply.start(&download, &Download::folder(install.disk))
}
