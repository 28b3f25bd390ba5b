//! Each promise's verdict, and what it rests on.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use patchswarm_scenario::Turn;

use crate::report::Excused;
use crate::{Promise, Report};

/// What is known of each promise. One that is not here was not judged.
#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    /// How many violations each had.
    broken: BTreeMap<Promise, usize>,
    /// Whether all the others were checked, and not just left unmodelled.
    checked: bool,
    /// Those that held only because the launch never put them to the test.
    untried: Vec<Promise>,
    excused: Excused,
}

impl Verdicts {
    /// Every promise was checked, and these are the violations and the excuses.
    pub fn checked(violations: impl IntoIterator<Item = Promise>, excused: Excused) -> Self {
        Self { checked: true, excused, ..Self::predicted(violations) }
    }

    /// No promise was checked, but a model expects these to be broken.
    pub fn predicted(misses: impl IntoIterator<Item = Promise>) -> Self {
        let mut verdicts = Self::default();
        misses.into_iter().for_each(|promise| *verdicts.broken.entry(promise).or_default() += 1);
        verdicts
    }

    pub(super) fn of(report: &Report) -> Self {
        let broken = report.violations.iter().map(|violation| violation.promise);
        let mut verdicts = Self::checked(broken, report.excused());
        if report.injectors == 0 {
            let expulsions = [Promise::ExpelledInTime, Promise::StaysExpelled];
            verdicts.untried.extend(expulsions.into_iter().chain([Promise::CatchesUpInTime]));
        }
        if report.clocks.peers_wrong == 0 && report.clocks.refusals == 0 {
            verdicts.untried.extend([Promise::WrongClockIsRefused, Promise::RefusalEnds]);
        }
        if report.withdrawal.peers_heard == 0 {
            use Promise::{ConfirmationIsTrue, FallsQuiet, HearsOut, HeedsAWithdrawal};
            verdicts.untried.extend([ConfirmationIsTrue, HeedsAWithdrawal, HearsOut, FallsQuiet]);
        }
        if report.withdrawal.commits_asked == 0 {
            verdicts
                .untried
                .extend([Promise::CommitsOnlyIfConfirmed, Promise::GetsItsConfirmation]);
        }
        let turns = || report.channel.iter().flat_map(|it| &it.turns).map(|it| it.turn);
        if turns().next().is_none() {
            use Promise::{GetsTheHotfix, InstallsWhatIsOffered, KeepsItsTicket};
            verdicts.untried.extend([InstallsWhatIsOffered, GetsTheHotfix, KeepsItsTicket]);
        }
        let lacks = |turn| turns().all(|it| it != turn);
        verdicts.untried.extend(lacks(Turn::Rollback).then_some(Promise::WithdrawnIsNotServed));
        verdicts.untried.extend(lacks(Turn::Beta).then_some(Promise::ClosedStaysClosed));
        verdicts
    }

    pub(super) fn write_headline(&self, f: &mut Formatter) -> fmt::Result {
        let broken: Vec<_> = self.broken.keys().map(Promise::to_string).collect();
        let (class, text) = match (self.checked, broken.is_empty()) {
            (true, true) if self.excused.is_empty() => ("good", self.excused.to_string()),
            (true, true) => ("quiet", self.excused.to_string()),
            (true, false) => ("bad", format!("Broken: {}.", broken.join(", "))),
            (false, true) => ("quiet", "No promise was checked, and no miss is predicted.".into()),
            (false, false) => ("bad", format!("Predicted to be missed: {}.", broken.join(", "))),
        };
        writeln!(f, "<p class='headline {class}'>{text}</p>")
    }

    pub(super) fn write_table(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "<table>")?;
        for (promise, statement) in STATEMENTS {
            let (class, verdict) = match (self.checked, self.broken.get(&promise)) {
                (true, Some(count)) => ("bad", format!("broken ({count})")),
                (true, None) if self.excused.concerns(promise) => ("quiet", "excused".into()),
                (true, None) if self.untried.contains(&promise) => ("quiet", "no occasion".into()),
                (true, None) => ("good", "held".into()),
                (false, Some(_)) => ("bad", "miss predicted".into()),
                (false, None) => ("quiet", "not checked".into()),
            };
            writeln!(f, "<tr><th>{promise}<td>{statement}<td class={class}>{verdict}")?;
        }
        writeln!(f, "</table>")
    }
}

const STATEMENTS: [(Promise, &str); 37] = [
    (Promise::Record, "Each record is whole, and agrees with itself and the neighbours'."),
    (Promise::SavedFileIsRight, "A saved file has the publisher's hash."),
    (Promise::OutputIsRightOrAbsent, "The output is absent or right at all times."),
    (Promise::SaveSurvives, "A saved file survives a kill."),
    (Promise::RotIsNotSaved, "Rot never reaches a file that is reported as saved."),
    (Promise::SavedFileIsLeftAlone, "A saved file never vanishes or changes under its player."),
    (Promise::MixesOnlyChecked, "Only checked blocks are mixed."),
    (Promise::SendsOnlyGood, "Honest peers send only good blocks."),
    (Promise::PassesOnlyGood, "Only good blocks pass a check."),
    (Promise::KeyWasSecret, "A pass rests on a key that was secret when the block arrived."),
    (Promise::RestartForgetsChecks, "A check does not outlive a restart."),
    (Promise::KeysAreTrue, "Accepted keys are true, and none is disclosed early."),
    (Promise::HonestStay, "No honest peer is expelled."),
    (Promise::ExpulsionHasProof, "Every expulsion has a proof that anyone can verify."),
    (Promise::NoProofFrames, "No proof against an honest peer verifies."),
    (Promise::BansLapse, "A ban on an honest peer lapses."),
    (Promise::ExpelledInTime, "An injector is expelled within two key intervals."),
    (Promise::StaysExpelled, "An expelled peer stays shut out."),
    (Promise::CatchesUpInTime, "A peer that was away catches up within two key intervals."),
    (Promise::Finishes, "Every scored player saves by the deadline."),
    (Promise::KeepsRunning, "No honest peer stops unasked."),
    (Promise::WrongClockIsRefused, "A wrong clock is refused."),
    (Promise::RightClockIsServed, "A right clock is not refused."),
    (Promise::RefusalEnds, "A refusal ends once the clock is right."),
    (Promise::UncheckedIsCapped, "Unchecked bytes stay under the declared cap."),
    (
        Promise::CommitsOnlyIfConfirmed,
        "A game is changed only on a fresh confirmation of its ledger.",
    ),
    (
        Promise::ConfirmationIsTrue,
        "No origin confirms what it knows, or could learn, to be out of date.",
    ),
    (Promise::HeedsAWithdrawal, "Nobody fetches, serves or saves once it has heard of one."),
    (Promise::HearsOut, "Whoever knows of one and is in reach is heard."),
    (Promise::StopsOnlyIfWithdrawn, "Only the publisher's withdrawal stops a peer."),
    (Promise::FallsQuiet, "Peers fall quiet after it."),
    (Promise::GetsItsConfirmation, "A player that reaches an origin gets its confirmation."),
    (Promise::InstallsWhatIsOffered, "A player installs only what its channel offers it."),
    (Promise::WithdrawnIsNotServed, "A withdrawn release's own objects are not served."),
    (Promise::ClosedStaysClosed, "A closed channel's objects go only to its tickets."),
    (Promise::GetsTheHotfix, "A player that stays ends with what its channel offers."),
    (Promise::KeepsItsTicket, "No player needs a new ticket for a later release."),
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_has_every_promise() {
        // Postcard writes a variant as its index, so this finds them all.
        let all = (0..).map_while(|index| postcard::from_bytes::<Promise>(&[index]).ok());
        assert!(all.eq(STATEMENTS.map(|(promise, _)| promise)));
    }
}
