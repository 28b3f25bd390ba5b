//! What a command hears from the origins before a change, and what they answer to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use patchswarm_runtime::{Answer, Lack, Offer, OriginCalls, OriginReport, Receipt};
use patchswarm_trust::{Ledger, Origin, PatchId, PeerId, Statement};

use super::{Copies, Delivery, Request};
use crate::Error;

/// For so long after an answer, a silent origin still counts as following its channels. It may be restarting, or
/// handing its port to its first release.
const SILENCE_MAX: Duration = Duration::from_secs(20);

/// A command's links to the origins. They are opened when first needed.
#[derive(Default)]
pub struct Origins {
    calls: Option<OriginCalls>,
    /// What the origins held when they were last heard, which they need not send again.
    held: Vec<Ledger>,
    /// Whether one was unsure then.
    has_an_unsure_one: bool,
    /// Those that have been named as unsure in the log.
    warned: Vec<Origin>,
    /// The channels in each origin's last answer, and when that came.
    followed: BTreeMap<PeerId, (Vec<String>, Instant)>,
}

/// What the origins said before a change.
#[derive(Clone, Debug, Default)]
pub struct Heard {
    /// One for each address that was called. An origin that answered has [`Outcome::Receipt`] if it is
    /// sure of its ledger, and otherwise [`Outcome::Unsure`].
    pub reports: Vec<OriginOutcome>,
    /// The ledgers that origins hold.
    pub held: Vec<Ledger>,
    /// The forks that they know of, and their last reads of their sources.
    pub seen: Vec<Ledger>,
    /// Every withdrawal that they keep, unchecked.
    pub withdrawals: Vec<(PatchId, Statement)>,
}

/// The answer from one address.
#[derive(Clone, Debug)]
pub struct OriginOutcome {
    /// The key, and the address that was called.
    pub origin: Origin,
    /// What came back.
    pub outcome: Outcome,
    /// The releases that the origin has whole, and serves.
    pub served: BTreeSet<PatchId>,
    /// The file names of the channels that it follows, also if it has only just fallen silent.
    pub channels: Vec<String>,
    /// Whether it confirms releases.
    pub is_sure: bool,
    /// Whether it has saved every withdrawal in the ledger that it was told, with that ledger or without.
    pub has_the_withdrawals: bool,
}

/// Whether an origin has a change, or why not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The origin has synced the change, and its source has it too.
    Receipt,
    /// The origin has synced the change, but none of the sources with these names has it yet.
    AwaitsSource(Vec<String>),
    /// The origin will take the change only once one of the sources with these names has it.
    AwaitsUpload(Vec<String>),
    /// The origin has not read a source, or been attested to, since its machine started.
    Unsure,
    /// The origin could not write the change to its disk.
    NotSaved,
    /// The origin holds a ledger that has forked from the change's, or that has added an origin since.
    Forked,
    /// The origin has not taken the change.
    NotHeld,
    /// The origin speaks another version of the protocol.
    OtherVersion,
    /// The origin serves another game.
    OtherGame,
    /// Nothing came back.
    NoAnswer,
}

impl Origins {
    /// Calls the origins of these copies and of the request, and asks what they hold. A restored home may lack
    /// origins that the copies `beside_keys` have.
    pub fn hear(
        &mut self,
        copies: &Copies,
        beside_keys: &[Ledger],
        request: &Request,
    ) -> Result<Heard, Error> {
        let latest = copies.ledgers.iter().max_by_key(|it| it.change_count());
        let ahead = beside_keys.iter().filter(|it| latest.is_none_or(|ours| !ours.follows(it)));
        let rosters = latest.into_iter().chain(ahead).flat_map(|it| it.keys().running_origins());
        let all =
            [&Vec::from_iter(rosters), &copies.origins, request.origins, request.peers].concat();
        let calls = match self.calls.take() {
            Some(calls) => self.calls.insert(calls),
            None => self.calls.insert(OriginCalls::open(&copies.game, &[], Some(request.signer))?),
        };
        calls.add(&all)?;
        let known = [&copies.ledgers[..], &self.held].concat();
        let mut answers = calls.reports(&known);
        // A restored home may lack an origin that has been added or moved since.
        let shown = answers.iter().filter_map(|(_, answer)| answer.given()?.ledgers.first());
        let is_news = |it: &&Ledger| {
            it.game().continues(&copies.game) && latest.is_none_or(|ours| !ours.follows(it))
        };
        let more = Vec::from_iter(shown.filter(is_news).flat_map(|it| it.keys().running_origins()));
        if more.iter().any(|it| answers.iter().all(|(called, _)| called != it)) {
            calls.add(&more)?;
            answers = calls.reports(&known);
        }
        let mut heard = Heard::default();
        for (origin, answer) in answers {
            heard.add(origin, answer);
        }
        self.recall_channels(&mut heard.reports);
        self.held.clone_from(&heard.held);
        self.has_an_unsure_one = heard.reports.iter().any(|it| it.outcome == Outcome::Unsure);
        Ok(heard)
    }

    /// Gives unsure origins the owner's word that this ledger was the latest after they were [heard](Self::hear).
    pub(super) fn attest(&mut self, ledger: &Ledger) {
        if let Some(calls) = self.calls.as_mut().filter(|_| self.has_an_unsure_one) {
            calls.attest(Some(ledger));
        }
    }

    /// Offers a ledger to every origin that has been [heard](Self::hear), and to those of its roster. Call this
    /// again to poll.
    pub fn tell(&mut self, ledger: &Ledger, delivery: Delivery) -> Vec<OriginOutcome> {
        let (calls, offer) = match (&mut self.calls, delivery) {
            (None, _) | (_, Delivery::Skip) => return Vec::new(),
            (Some(calls), Delivery::AtOnce) => (calls, Offer::Now),
            (Some(calls), Delivery::OnceUploaded) => (calls, Offer::OnceUploaded),
        };
        if let Err(error) = calls.add(&Vec::from_iter(ledger.keys().running_origins())) {
            tracing::warn!("an origin cannot be called: {error}");
        }
        let outcome = |(origin, answer): (Origin, Answer<Receipt>)| {
            let Answer::Given(Receipt { lack, is_sure, has_the_withdrawals, channels, served }) =
                answer
            else {
                return OriginOutcome::unanswered(origin, &answer);
            };
            let outcome = match lack {
                None => Outcome::Receipt,
                Some(Lack::NotHeld) => Outcome::NotHeld,
                Some(Lack::NotSaved | Lack::StillSaving) => Outcome::NotSaved,
                Some(Lack::Forked) => Outcome::Forked,
                Some(Lack::Unsure) => Outcome::Unsure,
                Some(Lack::NotInSource(sources)) => Outcome::AwaitsSource(sources),
                Some(Lack::NotUploaded(sources)) => Outcome::AwaitsUpload(sources),
            };
            OriginOutcome { origin, outcome, served, channels, is_sure, has_the_withdrawals }
        };
        let mut outcomes = Vec::from_iter(calls.offer(ledger, offer).into_iter().map(outcome));
        self.recall_channels(&mut outcomes);
        for it in outcomes.iter().filter(|it| it.outcome == Outcome::Receipt && !it.is_sure) {
            if !self.warned.contains(&it.origin) {
                tracing::warn!(
                    "the origin at {} has the change, but confirms no update until the owner runs `patchswarm vouch`",
                    it.origin.address
                );
                self.warned.push(it.origin.clone());
            }
        }
        outcomes
    }

    fn recall_channels(&mut self, outcomes: &mut [OriginOutcome]) {
        for OriginOutcome { origin, outcome, channels, .. } in outcomes {
            if outcome.is_an_answer() {
                self.followed.insert(origin.key, (channels.clone(), Instant::now()));
            } else if let Some((last, at)) = self.followed.get(&origin.key)
                && at.elapsed() < SILENCE_MAX
            {
                channels.clone_from(last);
            }
        }
    }
}

impl Heard {
    /// Whether some origin is sure of its ledger.
    pub fn has_sure_origin(&self) -> bool {
        self.reports.iter().any(|it| it.outcome == Outcome::Receipt)
    }

    /// Whether an origin of this game has answered.
    pub fn has_answer(&self) -> bool {
        self.reports.iter().any(|it| it.outcome.is_an_answer())
    }

    fn add(&mut self, origin: Origin, answer: Answer<OriginReport>) {
        let Answer::Given(report) = answer else {
            return self.reports.push(OriginOutcome::unanswered(origin, &answer));
        };
        let OriginReport { ledgers, withdrawals, is_sure, channels, served, .. } = report;
        let mut ledgers = ledgers.into_iter();
        self.held.extend(ledgers.next());
        self.seen.extend(ledgers);
        self.withdrawals.extend(withdrawals);
        let outcome = if is_sure { Outcome::Receipt } else { Outcome::Unsure };
        let has_the_withdrawals = false;
        self.reports.push(OriginOutcome {
            origin,
            outcome,
            served,
            channels,
            is_sure,
            has_the_withdrawals,
        });
    }
}

impl OriginOutcome {
    fn unanswered<T>(origin: Origin, answer: &Answer<T>) -> Self {
        let outcome = match answer {
            Answer::OtherVersion => Outcome::OtherVersion,
            Answer::OtherGame => Outcome::OtherGame,
            Answer::Silent | Answer::Given(_) => Outcome::NoAnswer,
        };
        let (served, channels) = Default::default();
        Self { origin, outcome, served, channels, is_sure: false, has_the_withdrawals: false }
    }
}

impl Outcome {
    /// Whether an origin of this game has answered at all.
    pub fn is_an_answer(&self) -> bool {
        !matches!(self, Self::OtherVersion | Self::OtherGame | Self::NoAnswer)
    }
}

impl fmt::Display for Outcome {
    /// A phrase that follows the origin's address.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Receipt => "has the change",
            Self::AwaitsSource(sources) | Self::AwaitsUpload(sources) => {
                return write!(f, "does not find the change at {}", sources.join(" or "));
            }
            Self::Unsure => "has not read its source since it started",
            Self::NotSaved => "could not save the change",
            Self::Forked => "holds a ledger that has forked from this one",
            Self::NotHeld => "has not taken the change",
            Self::OtherVersion => "speaks another version of the protocol",
            Self::OtherGame => "serves another game",
            Self::NoAnswer => "does not answer",
        })
    }
}
