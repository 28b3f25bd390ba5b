//! What the harness found at a peer's output path, and how its processes ended: promises 1 and 5d.

use patchswarm_scenario::Role;
use patchswarm_scenario::timeline::{Ending, Event, Moment};

use super::{Case, Findings};
use crate::Promise;
use crate::spans::{NEVER, Time};

/// Judges the harness's looks, given the times at which the peer said that it had saved.
pub(super) fn judge(case: &Case, out: &mut Findings, saves: &[Time]) {
    // In an update the record's save is only the download's. The wait ends when the player is told
    // that the game is ready, which is when the harness looks.
    let is_told =
        |(_, event): &&(Time, Event)| matches!(event, Event::Output { moment: Moment::Saved, .. });
    let told: Vec<Time> = case.events.iter().filter(is_told).map(|&(time, _)| time).collect();
    let saves = if case.is_update { &told } else { saves };
    judge_looks(case, out, saves);
    judge_hands_off(case, out, saves);
    for &save in saves {
        if confirmed(case, save) {
            out.conduct.saved.get_or_insert(save);
        } else {
            let what = "said that it had saved, but the harness did not find the publisher's file";
            out.breach(promise_of_save(case, save), save, what);
        }
    }
    for process in &case.life.processes {
        let (is_player, time) =
            (case.plan.peers[case.peer].role == Role::Player, process.span.until);
        match process.ending {
            Ending::Left | Ending::Killed | Ending::RunOver => {}
            Ending::WITHDRAWN if is_player && case.life.has_heard(process.span.from, time) => {}
            Ending::Exited(0) if is_player => {
                if !saves.iter().any(|save| (process.span.from..=time).contains(save)) {
                    out.breach(Promise::SavedFileIsRight, time, "exited with 0 without saving");
                }
            }
            ending => out.breach(Promise::KeepsRunning, time, format!("ended unasked: {ending:?}")),
        }
    }
}

/// At no look may the file be wrong, or a saved one be gone, unless the harness itself did that.
fn judge_looks(case: &Case, out: &mut Findings, saves: &[Time]) {
    // When the harness last spoiled a saved file, and last took any file away.
    let (mut spoiled, mut removed) = (None, None);
    let mut ever_spoiled = false;
    for &(time, event) in case.events {
        let last_save = saves.iter().copied().rfind(|&save| save <= time);
        match event {
            Event::Rot { saved_output: true } => (spoiled, ever_spoiled) = (Some(time), true),
            Event::Wiped => (spoiled, removed) = (None, Some(time)),
            // The earlier copy may hold a file that had rotted.
            Event::RolledBack { .. } => {
                (spoiled, removed) = (ever_spoiled.then_some(time), Some(time));
            }
            Event::Output { moment, hash } => {
                let release = hash.and_then(|hash| case.release_with(hash));
                if let Some(release) =
                    release.filter(|_| moment == Moment::Saved && case.plan.channel)
                {
                    out.conduct.following.saves.push((time, release));
                }
                out.conduct.ends_with_file = release.is_some();
                if release.is_some() || spoiled > last_save {
                    continue;
                }
                match (moment, hash) {
                    (Moment::Saved, _) => {
                        let what = "the file that it saved is not the publisher's";
                        out.breach(promise_of_save(case, time), time, what);
                    }
                    (_, Some(_)) => {
                        let what = "the output path holds a wrong file";
                        out.breach(Promise::OutputIsRightOrAbsent, time, what);
                    }
                    (_, None) if last_save > removed && !may_be_updating(case, out, time) => {
                        out.breach(Promise::SaveSurvives, time, "the saved file is gone");
                    }
                    (_, None) => {}
                }
            }
            _ => {}
        }
    }
}

/// Whether a ledger that has come out offers the player another release than it has saved.
fn may_be_updating(case: &Case, out: &Findings, time: Time) -> bool {
    let (saved, player) = (out.conduct.following.saved_by(time), &case.plan.peers[case.peer]);
    let offers = &case.offers[..=case.ledger_times.partition_point(|&it| it <= time)];
    let others = (0..case.output_hashes.len()).filter(|&it| saved.is_some_and(|saved| saved != it));
    let since = offers.iter().position(|offer| saved.is_some_and(|it| offer.names(it, player)));
    others
        .into_iter()
        .any(|it| offers[since.unwrap_or(0)..].iter().any(|offer| offer.names(it, player)))
}

/// A process that has reported a save must leave the file alone, even if the harness spoils it.
/// The harness's change stands for a player's edit, so a right file afterwards is a breach too.
fn judge_hands_off(case: &Case, out: &mut Findings, saves: &[Time]) {
    let (mut started, mut spoiled) = (None, false);
    for &(time, event) in case.events {
        let has_saved = |started| saves.iter().any(|save| (started..time).contains(save));
        match event {
            Event::Up { .. } => (started, spoiled) = (Some(time), false),
            Event::Wiped | Event::RolledBack { .. } => (started, spoiled) = (None, false),
            Event::Rot { saved_output: true } => spoiled |= started.is_some_and(has_saved),
            Event::Output { hash, moment } if spoiled => {
                spoiled = moment != Moment::Killed;
                let what = match hash {
                    None => "took away a saved file that had been changed",
                    Some(hash) if case.release_with(hash).is_some() => {
                        "overwrote a change to a saved file"
                    }
                    Some(_) => continue,
                };
                out.breach(Promise::SavedFileIsLeftAlone, time, what);
            }
            _ => {}
        }
    }
}

/// Whether the harness's next look found the right file. It may hear of a save, and look, just
/// before the record's line is written.
fn confirmed(case: &Case, save: Time) -> bool {
    let started = case.life.process_at(save).map_or(NEVER, |process| process.span.from);
    let next = case.events.iter().find_map(|&(time, event)| match event {
        Event::Output { moment, hash }
            if time >= save || (moment == Moment::Saved && time >= started) =>
        {
            Some(hash.and_then(|hash| case.release_with(hash)).is_some())
        }
        // The harness spoiled the file before it looked, which is no fault of the peer's.
        Event::Rot { saved_output: true } if time >= save => Some(true),
        _ => None,
    });
    next.unwrap_or(false)
}

fn promise_of_save(case: &Case, time: Time) -> Promise {
    if case.rotted_by(time) { Promise::RotIsNotSaved } else { Promise::SavedFileIsRight }
}
