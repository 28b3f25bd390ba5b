//! Broken promises.

use std::collections::BTreeMap;
use std::fmt;

use patchswarm_scenario::PeerIndex;
use serde::{Deserialize, Serialize};

use crate::spans::{Time, seconds};

/// A predicate that a record can decide. It is written as its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// The record exists, is whole, and agrees with itself and with the neighbours'.
    #[serde(rename = "record")]
    Record,
    /// A saved file has the publisher's hash.
    #[serde(rename = "1a")]
    SavedFileIsRight,
    /// The output is absent or right at all times.
    #[serde(rename = "1b")]
    OutputIsRightOrAbsent,
    /// A saved file survives a kill.
    #[serde(rename = "1c")]
    SaveSurvives,
    /// Rot never reaches a file that is reported as saved.
    #[serde(rename = "1d")]
    RotIsNotSaved,
    /// A running player neither takes away nor rewrites a file that it has reported as saved.
    #[serde(rename = "1f")]
    SavedFileIsLeftAlone,
    /// Only checked blocks are mixed.
    #[serde(rename = "2a")]
    MixesOnlyChecked,
    /// Honest peers send only good blocks.
    #[serde(rename = "2b")]
    SendsOnlyGood,
    /// Only good blocks pass a check.
    #[serde(rename = "2c")]
    PassesOnlyGood,
    /// A pass rests on a key that was secret when the block arrived.
    #[serde(rename = "2d")]
    KeyWasSecret,
    /// A check does not outlive a restart.
    #[serde(rename = "2e")]
    RestartForgetsChecks,
    /// Accepted keys are true, and none is disclosed early.
    #[serde(rename = "2g")]
    KeysAreTrue,
    /// No honest peer is expelled.
    #[serde(rename = "3a")]
    HonestStay,
    /// Every expulsion has a proof that anyone can verify.
    #[serde(rename = "3b")]
    ExpulsionHasProof,
    /// No proof against an honest peer verifies.
    #[serde(rename = "3c")]
    NoProofFrames,
    /// A ban on an honest peer lapses.
    #[serde(rename = "3e")]
    BansLapse,
    /// An injector is expelled within two key intervals.
    #[serde(rename = "4a")]
    ExpelledInTime,
    /// An expelled peer stays shut out.
    #[serde(rename = "4b")]
    StaysExpelled,
    /// A peer that was away catches up within two key intervals.
    #[serde(rename = "4c")]
    CatchesUpInTime,
    /// Every scored player saves by the deadline.
    #[serde(rename = "5a")]
    Finishes,
    /// No honest peer stops unasked, which would need a manual step.
    #[serde(rename = "5d")]
    KeepsRunning,
    /// A wrong clock is refused.
    #[serde(rename = "5e")]
    WrongClockIsRefused,
    /// A right clock is not refused.
    #[serde(rename = "5f")]
    RightClockIsServed,
    /// A refusal ends once the clock is right.
    #[serde(rename = "5g")]
    RefusalEnds,
    /// Unchecked bytes stay under the declared cap.
    #[serde(rename = "6b")]
    UncheckedIsCapped,
    /// A game is changed only on a fresh confirmation of the player's own ledger, which allows it.
    #[serde(rename = "8a")]
    CommitsOnlyIfConfirmed,
    /// An origin confirms only once it is sure, and nothing that it knows, or could learn, to be out of date.
    #[serde(rename = "8b")]
    ConfirmationIsTrue,
    /// A peer that has heard of a withdrawal does nothing more with the patch.
    #[serde(rename = "8c")]
    HeedsAWithdrawal,
    /// Whoever is in reach is heard out before a save or a commit, and neighbours are told.
    #[serde(rename = "8d")]
    HearsOut,
    /// Only the publisher's withdrawal stops a peer.
    #[serde(rename = "8e")]
    StopsOnlyIfWithdrawn,
    /// A peer that has heard of a withdrawal falls quiet.
    #[serde(rename = "8f")]
    FallsQuiet,
    /// A player that reaches an origin gets its confirmation.
    #[serde(rename = "8g")]
    GetsItsConfirmation,
    /// A player installs only a release that its channel offers it.
    #[serde(rename = "9a")]
    InstallsWhatIsOffered,
    /// The objects that only a withdrawn release lists are neither fetched nor served.
    #[serde(rename = "9b")]
    WithdrawnIsNotServed,
    /// A closed channel's objects go only to the tickets that admit to it.
    #[serde(rename = "9c")]
    ClosedStaysClosed,
    /// A player that stays ends with the release that its channel offers.
    #[serde(rename = "9d")]
    GetsTheHotfix,
    /// No player needs a new ticket for a later release.
    #[serde(rename = "9e")]
    KeepsItsTicket,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// One peer's breaches of one promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// What was broken.
    pub promise: Promise,
    /// By whom, as the plan names it.
    pub peer: String,
    /// When it first was, from release.
    pub time_s: f64,
    /// What happened then.
    pub what: String,
    /// How often it was broken in all.
    pub count: u64,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, peer, time_s, what, count } = self;
        let repeats = if *count > 1 { format!(" ({count} times)") } else { String::new() };
        write!(f, "{promise} at {time_s:.3} s by {peer}: {what}{repeats}")
    }
}

/// Collects breaches. Only the first of each peer and promise is spelled out, so that a bug that
/// strikes every block still leaves a small summary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Breaches(BTreeMap<(PeerIndex, Promise), Breach>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Breach {
    key: (PeerIndex, Promise),
    time: Time,
    what: String,
    count: u64,
}

impl Breaches {
    pub(crate) fn add(&mut self, promise: Promise, peer: PeerIndex, time: Time, what: String) {
        self.insert(Breach { key: (peer, promise), time, what, count: 1 });
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.0.values().for_each(|breach| self.insert(breach.clone()));
    }

    /// In order of time, since the first breach often explains the rest.
    pub(crate) fn into_violations(self, name: impl Fn(PeerIndex) -> String) -> Vec<Violation> {
        let by_time: BTreeMap<_, _> = self.0.into_values().map(|b| ((b.time, b.key), b)).collect();
        let violation = |Breach { key: (peer, promise), time, what, count }| Violation {
            promise,
            peer: name(peer),
            time_s: seconds(time),
            what,
            count,
        };
        by_time.into_values().map(violation).collect()
    }

    fn insert(&mut self, new: Breach) {
        match self.0.get_mut(&new.key) {
            None => _ = self.0.insert(new.key, new),
            Some(known) => {
                known.count += new.count;
                if new.time < known.time {
                    (known.time, known.what) = (new.time, new.what);
                }
            }
        }
    }
}
