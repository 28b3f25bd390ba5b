//! Walks every state of the planner, with every scan and every way in which a step can end.

use std::collections::{BTreeSet, HashMap};

use patchswarm_trust::PatchId;

use super::*;
use crate::format::Build;
use crate::install::planner::{
    Failure, Finding, Findings, Goal, Outcome, Progress, Step, Target, next_step,
};
use crate::install::scan::Presume;
use crate::install::state::{self, Held, Intent, State, Version};

const OURS: PatchId = PatchId([1; 32]);
const FINDINGS: [Finding; 3] = [Finding::Untouched, Finding::InDoubt, Finding::Partial];

/// What the loop hands the planner. The record and the finding are places in their lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    record: usize,
    scan: Option<Seen>,
    so_far: Progress,
    keeps_to_the_deltas: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seen {
    finding: usize,
    is_withdrawn: bool,
    is_only_for_a_plan: bool,
    is_staged: Option<bool>,
}

/// The first has no game, and is what any commit is taken back to.
fn records() -> Vec<Record> {
    let mut states = vec![State::Unrecorded(None)];
    for release in [OURS, PatchId([2; 32])] {
        let (publisher, (product, name), build) =
            (identity(1).id(), Default::default(), Build::new(Vec::new(), 1).unwrap());
        let version = Version { release, publisher, pinned: false, product, name, number: 1 };
        let to = state::Target { version: version.clone(), build: build.clone(), manifest: None };
        let commit = State::Unrecorded(None).announce(
            to,
            Intent { last: None, aside: 1, paths: Vec::new() },
            Vec::new(),
        );
        let begun = state::Commit { progress: state::Progress::Begun, ..commit.clone() };
        states.extend([commit, begun].map(|it| State::Committing(it.into())));
        states.push(State::Holds(Held {
            version,
            build,
            times: Vec::new(),
            kept: BTreeSet::new(),
        }));
    }
    states.into_iter().map(|state| Record { state, leftovers: Vec::new() }).collect()
}

/// Every world that can follow, unless the player pauses or a download turns to another route.
fn after(world: World, step: &Step, records: usize) -> Vec<World> {
    let ended = |outcome| World { scan: None, so_far: world.so_far.after(step, outcome), ..world };
    let mut next = vec![ended(Outcome::Failed(Failure::Other))];
    match *step {
        Step::Done | Step::Fail => return Vec::new(),
        Step::Refuse { .. } => return vec![ended(Outcome::Failed(Failure::KeptOut))],
        Step::GiveUp => return next,
        Step::TurnBack => return [next, vec![ended(Outcome::Done)]].concat(),
        Step::UseDeltas => {
            return vec![World { keeps_to_the_deltas: true, ..ended(Outcome::Done) }];
        }
        Step::FreeDownloads | Step::WidenLimit => {
            next.push(World { keeps_to_the_deltas: false, ..ended(Outcome::Done) });
            return [next, vec![ended(Outcome::Setback)]].concat();
        }
        Step::Admit | Step::Reread => next.push(ended(Outcome::Done)),
        Step::Recover => {
            let all = [Presume::Nothing, Presume::OldFiles, Presume::AllForAPlan, Presume::All];
            next.extend(all.map(|it| ended(Outcome::Recovered(it))));
        }
        Step::Scan(presume) => next.extend((0..4 * FINDINGS.len()).map(|it| {
            let is_only_for_a_plan = it & 2 > 0 && presume == Presume::AllForAPlan;
            let scan = Seen {
                finding: it / 4,
                is_withdrawn: it & 1 > 0,
                is_only_for_a_plan,
                is_staged: None,
            };
            World { scan: Some(scan), ..ended(Outcome::Done) }
        })),
        Step::TakeBack => next.extend([None, world.scan].map(|scan| World {
            record: 0,
            scan,
            ..ended(Outcome::Done)
        })),
        Step::Compare => next.extend([true, false].map(|it| World {
            scan: world.scan.map(|scan| Seen { is_staged: Some(it), ..scan }),
            ..ended(Outcome::Done)
        })),
        Step::Stage { .. } | Step::Commit => {
            let good = if *step == Step::Commit { Outcome::Finished } else { Outcome::Done };
            for record in 0..records {
                next.extend([good, Outcome::Setback].map(|it| World { record, ..ended(it) }));
            }
        }
        Step::Confirm => next.extend([Outcome::Finished, Outcome::Setback].map(ended)),
        Step::Weigh | Step::Fetch => next.push(ended(Outcome::Finished)),
    }
    next.push(ended(Outcome::Failed(Failure::KeptOut)));
    for (is_own_limit, avoids) in [(false, false), (false, true), (true, false), (true, true)] {
        let avoids_deltas = avoids && !world.keeps_to_the_deltas;
        next.push(ended(Outcome::Failed(Failure::NoRoom { is_own_limit, avoids_deltas })));
    }
    next
}

/// The most steps that a run takes from here. `lengths` has `None` for the worlds on the way.
fn walk(
    world: World,
    target: Target,
    records: &[Record],
    lengths: &mut HashMap<World, Option<usize>>,
) -> usize {
    if let Some(known) = lengths.get(&world) {
        return known.unwrap_or_else(|| panic!("a run can go round for ever: {world:?}"));
    }
    lengths.insert(world, None);
    let findings = world.scan.map(|it| Findings {
        finding: FINDINGS[it.finding].clone(),
        withdrawal: it.is_withdrawn.then(String::new),
        is_staged: it.is_staged,
        is_only_for_a_plan: it.is_only_for_a_plan,
    });
    let step = next_step(&records[world.record], findings.as_ref(), target, world.so_far);
    if let Step::Stage { .. } | Step::Commit = step {
        let scan = findings.unwrap();
        assert!(matches!(target.goal, Goal::Install { .. } | Goal::Finish), "{world:?}");
        assert!(scan.withdrawal.is_none() || scan.finding == Finding::Partial, "{world:?}");
        assert_eq!(step == Step::Commit, scan.is_staged.unwrap() && !scan.is_only_for_a_plan);
    }
    let frees = matches!(step, Step::FreeDownloads | Step::WidenLimit);
    assert!(!frees || target.goal != Goal::Finish, "{world:?}");
    let next = after(world, &step, records.len()).into_iter();
    let length = 1 + next.map(|it| walk(it, target, records, lengths)).max().unwrap_or(0);
    lengths.insert(world, Some(length));
    length
}

#[test]
fn every_run_ends_and_commits_only_what_was_read_and_is_not_withdrawn() {
    let records = records();
    for goal in [Goal::INSTALL, Goal::Finish, Goal::Weigh, Goal::Fetch] {
        let (target, mut lengths) =
            (Target { release: OURS, goal, has_wider_limit: true }, HashMap::new());
        let start =
            |record| walk(World { record, ..World::default() }, target, &records, &mut lengths);
        let longest = (0..records.len()).map(start).max().unwrap();
        println!("{goal:?}: {} states, and at most {longest} steps", lengths.len());
    }
}
