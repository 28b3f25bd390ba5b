//! What one machine of a fleet leaves, and the report that all of them make together.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use patchswarm_scenario::{AttackKind, Bound, Fleet, Plan, RunFolder, Scenario};
use patchswarm_trust::Manifest;
use serde::{Deserialize, Serialize};

use crate::folder::{Deeds, read_deeds, read_manifest};
use crate::{CheckError, Report, Summary, summarise_folder};

/// Times that may be further apart than this share of a key interval cannot time an expulsion.
const TIME_ERROR_MAX: f64 = 0.125;

/// One machine's [`Summary`], with all that is needed to merge it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShareSummary {
    launch: Launch,
    machine: usize,
    summary: Summary,
    deeds: Vec<(AttackKind, Deeds)>,
}

/// What all machines of one launch have in common.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Launch {
    scenario: Scenario,
    fleet: Fleet,
    manifest: Vec<u8>,
}

impl ShareSummary {
    /// Judges the share that `machine` has run in `folder`.
    pub fn of(
        folder: &RunFolder,
        scenario: Scenario,
        fleet: Fleet,
        machine: usize,
    ) -> Result<Self, CheckError> {
        let ((plan, timeline), manifest) = (folder.load()?, read_manifest(folder)?);
        Ok(Self {
            launch: Launch { scenario, fleet, manifest: manifest.to_bytes() },
            machine,
            summary: summarise_folder(folder, &plan, &timeline, &manifest)?,
            deeds: read_deeds(folder, &plan),
        })
    }

    /// Whether this machine's own records broke no promise. Only a merge judges the rest.
    pub fn held(&self) -> bool {
        self.summary.breaches.is_empty()
    }

    /// Writes it, compressed.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file = GzEncoder::new(File::create(path)?, Compression::best());
        file.write_all(&postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        file.finish().map(drop)
    }

    /// Reads back what the same build of the lab wrote.
    pub fn read(path: &Path) -> Result<Self, CheckError> {
        let read = || {
            let mut bytes = Vec::new();
            GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
            postcard::from_bytes(&bytes).map_err(io::Error::other)
        };
        read().map_err(|error| CheckError::Summary { path: path.into(), error })
    }
}

/// Judges a launch from its machines' summaries. A `fleet` replaces what they were told about
/// links and partitions, whose true times may be known only afterwards.
pub fn check_shares(
    shares: Vec<ShareSummary>,
    fleet: Option<&Fleet>,
) -> Result<Report, CheckError> {
    let unfit = |why: &str| CheckError::Shares(why.into());
    let shares: BTreeMap<_, _> = shares.into_iter().map(|share| (share.machine, share)).collect();
    let launch = &shares.values().next().ok_or_else(|| unfit("there are none"))?.launch;
    if shares.values().any(|share| share.launch != *launch) {
        return Err(unfit("they are of different launches"));
    }
    if let Some(missing) = (0..launch.fleet.hosts.len()).find(|m| !shares.contains_key(m)) {
        return Err(unfit(&format!("that of machine {missing} is missing")));
    }
    let slower = |share: &ShareSummary| share.summary.machine.as_ref()?.slower;
    let factor = slower(&shares[&0]);
    if shares.values().any(|share| slower(share) != factor) {
        return Err(unfit("their machines were not all given the same --slower"));
    }
    if shares.values().any(|share| share.summary.ledger_times != shares[&0].summary.ledger_times) {
        return Err(unfit(
            "some machine did not hear of every hotfix; let all run until the push has ended",
        ));
    }
    let corrected = fleet.map(|fleet| fleet.clone().slowed(factor.unwrap_or(1)));
    let (drawn, fleet) =
        (Plan::draw(&launch.scenario), corrected.as_ref().unwrap_or(&launch.fleet));
    if fleet.place(&drawn) != launch.fleet.place(&drawn) {
        return Err(unfit("--fleet puts peers elsewhere than they ran"));
    }
    let plan = fleet.declare(&drawn);
    let manifest = Manifest::from_bytes(&launch.manifest).map_err(|e| unfit(&e.to_string()))?;

    let (summaries, deeds): (Vec<_>, Vec<_>) =
        shares.into_values().map(|share| (share.summary, share.deeds)).unzip();
    let error_us = Summary::time_error(&summaries);
    if error_us as f64 > TIME_ERROR_MAX * plan.key_interval_us as f64 {
        let ms = error_us / 1000;
        return Err(unfit(&format!("their times may be {ms} ms apart; lengthen the key interval")));
    }
    let mut suffered = plan.clone();
    for summary in &summaries {
        let peers: BTreeSet<_> = summary.peers.keys().copied().collect();
        summary.machine.iter().for_each(|machine| suffered.suffer(&peers, machine));
    }
    let mut report = Report::merge(&plan, &Bound::of(&suffered), &manifest, summaries);
    deeds.iter().flatten().for_each(|(attack, deeds)| report.add_deeds(*attack, deeds));
    Ok(report)
}
