//! A launch is judged alike from memory, from files, and from several machines' summaries.

use std::fs;

use patchswarm_checker::{CheckError, Report, Run, Summary, check, check_folder, summarise_folder};
use patchswarm_protocol::Event;
use patchswarm_scenario::{PeerIndex, RunFolder};
use tempfile::TempDir;

use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER};

fn keep(launch: &Launch) -> (TempDir, RunFolder) {
    let temporary = tempfile::tempdir().unwrap();
    let folder = RunFolder::new(temporary.path());
    folder.save(&launch.plan, &launch.timeline).unwrap();
    fs::write(folder.manifest(), launch.manifest.to_bytes()).unwrap();
    for (peer, record) in launch.plan.peers.iter().zip(&launch.records) {
        let evidence = folder.state(peer).join("evidence");
        fs::create_dir_all(&evidence).unwrap();
        for (number, proof) in record.proofs.iter().enumerate() {
            fs::write(evidence.join(number.to_string()), proof.to_bytes()).unwrap();
        }
        let lines = record.lines.iter().map(|line| serde_json::to_string(line).unwrap() + "\n");
        fs::write(folder.record(peer), lines.collect::<String>()).unwrap();
    }
    (temporary, folder)
}

fn merged(launch: &Launch, machines: &[&[PeerIndex]]) -> Report {
    let (_temporary, folder) = keep(launch);
    let summarise = |peers: &&[PeerIndex]| {
        let mut timeline = launch.timeline.clone();
        timeline.entries.retain(|entry| peers.contains(&entry.peer));
        let summary = summarise_folder(&folder, &launch.plan, &timeline, &launch.manifest);
        postcard::from_bytes(&postcard::to_stdvec(&summary.unwrap()).unwrap()).unwrap()
    };
    let summaries: Vec<Summary> = machines.iter().map(summarise).collect();
    Report::merge(&launch.plan, &launch.bound(), &launch.manifest, summaries)
}

#[test]
fn machines_summaries_merge_into_the_same_report() {
    let machines: [&[_]; 3] = [&[ORIGIN, EVE], &[SEEDER, ANN], &[BOB]];
    let mut launch = Launch::clean();
    assert_eq!(merged(&launch, &machines), launch.breaks(&[]));
    launch.expel_later(BOB, 3.0);
    launch.unsay(ORIGIN, |event| matches!(event, Event::Disclose { index: 2, .. }));
    assert_eq!(merged(&launch, &machines), launch.breaks(&["2d", "2g", "4a"]));
}

#[test]
fn a_missing_machine_or_send_is_noticed_at_the_merge() {
    let mut launch = Launch::clean();
    let report = merged(&launch, &[&[ORIGIN, EVE, ANN, BOB]]);
    assert_eq!(report.violations[0].what, "no timeline has it starting");

    launch.unsay(SEEDER, |event| matches!(event, Event::Send { .. }));
    let report = merged(&launch, &[&[ORIGIN, EVE, ANN, BOB], &[SEEDER]]);
    assert_eq!(report.violations[0].what, "recorded 0 blocks to bob-0, who got 1");
}

#[test]
fn a_kept_folder_is_judged_and_a_missing_record_fails() {
    let launch = Launch::clean();
    let (_temporary, folder) = keep(&launch);
    fs::write(folder.peer(&launch.plan.peers[EVE]).join("deeds.json"), r#"{"bit": 1}"#).unwrap();
    let report = check_folder(&folder).unwrap();
    assert!(report.held(), "{report}");
    assert_eq!(serde_json::to_value(report).unwrap()["attack_deeds"]["corrupt"]["bit"], 1);

    fs::remove_file(folder.record(&launch.plan.peers[SEEDER])).unwrap();
    assert_eq!(check_folder(&folder).unwrap().violations[0].what, "the record is missing");
}

#[test]
fn nothing_is_judged_against_the_wrong_patch() {
    let mut launch = Launch::clean();
    launch.patch[0] ^= 1;
    let Launch { plan, timeline, manifest, .. } = &launch;
    let run =
        Run { plan, bound: &launch.bound(), timeline, manifest, hotfixes: &[], byte_scale: 1.0 };
    let result = check(&run, &launch.patch, &launch.records);
    assert!(matches!(result, Err(CheckError::WrongPatch(0))));
}
