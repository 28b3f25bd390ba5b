//! Whom a change to one release must reach, and what a command makes of their answers.

use patchswarm_runtime::exchange_statements;
use patchswarm_trust::{Draft, Identity, Ledger, Manifest, Origin};

use crate::change::{self, Changed, Delivery, Heard, Home, OriginOutcome, Outcome, Request};
use crate::{Error, roster};

/// A change to one release, wherever its game's ledger lives.
#[derive(Clone, Copy)]
pub(crate) struct Act<'a> {
    /// The release or patch, under the latest ledger that the command has read.
    pub(crate) manifest: &'a Manifest,
    pub(crate) signer: &'a Identity,
    /// Seeders, players, and origins at addresses that no list has.
    pub(crate) peers: &'a [Origin],
    /// The channel that chose the release. The command fails if that has gone on to another.
    pub(crate) live_on: Option<&'a str>,
}

/// A change that has been signed and written, and what came of telling the servers.
#[derive(Debug)]
pub struct Announcement {
    /// The ledger with the change.
    pub ledger: Ledger,
    /// The answer from each server.
    pub told: Vec<Told>,
    /// Why the command has failed all the same. Running it again is safe.
    pub failure: Option<Error>,
}

/// One server's answer to a change.
#[derive(Clone, Debug)]
pub struct Told {
    /// The server's key, and the address at which it was called.
    pub origin: Origin,
    /// What came back.
    pub outcome: Outcome,
    /// Whether the origin has been moved from this address, so that its answer there does not count.
    pub has_moved: bool,
}

impl Act<'_> {
    /// Runs the one routine, and calls the release's origins at their present and former addresses.
    pub(crate) fn change<T>(
        &self,
        home: &mut dyn Home,
        mut edit: impl FnMut(&mut Draft, &Heard) -> Result<T, Error>,
    ) -> Result<Changed<T>, Error> {
        let patch = self.manifest.id();
        let servers = self.manifest.ledger().and_then(|it| it.servers(patch));
        let former = roster::former_origins(self.manifest, servers);
        let origins = [self.manifest.terms().origins.clone(), former].concat();
        let peers = Vec::from_iter(self.peers.iter().filter(|it| self.is_an_origin(it)).cloned());
        let request = Request {
            origins: &origins,
            peers: &peers,
            ..Request::new(self.signer, Delivery::AtOnce)
        };
        change::change(home, &request, |draft, heard| {
            if let Some(name) = self.live_on
                && draft.channel(name).is_some_and(|it| it.live != Some(patch))
            {
                return Err(Error::ChannelWentOn(name.into()));
            }
            roster::begin(draft, self.manifest);
            edit(draft, heard).inspect(|_| draft.withdraw_the_build_of(self.manifest))
        })
    }

    /// Also gives the change to the seeders and players among the peers, which have no desk.
    pub(crate) fn announce<T>(&self, changed: Changed<T>) -> Result<(T, Announcement), Error> {
        let Changed { value, ledger, receipts, unpublished, .. } = changed;
        let current = roster::origins_of(self.manifest, &ledger);
        let former = roster::former_origins(self.manifest, ledger.servers(self.manifest.id()));
        let told = |OriginOutcome { origin, outcome, .. }| {
            let is_given = current.contains(&origin) || self.peers.contains(&origin);
            Told { has_moved: !is_given && former.contains(&origin), origin, outcome }
        };
        // The game's other origins get the ledger too, but can neither serve this release nor confirm it.
        let mut told = Vec::from_iter(
            receipts.into_iter().filter(|it| self.is_an_origin(&it.origin)).map(told),
        );
        told.extend(self.tell_the_others(&ledger)?);
        Ok((value, Announcement { ledger, told, failure: unpublished }))
    }

    fn tell_the_others(&self, ledger: &Ledger) -> Result<Vec<Told>, Error> {
        let others = Vec::from_iter(self.peers.iter().filter(|it| !self.is_an_origin(it)).cloned());
        if others.is_empty() {
            return Ok(Vec::new());
        }
        let exchange =
            exchange_statements(&self.manifest.with_confirmed_ledger(ledger).0, &others)?;
        let told = |origin: Origin| {
            let outcome = match &origin.key {
                key if exchange.informed.contains(key) => Outcome::Receipt,
                key if exchange.answered.contains(key) => Outcome::NotSaved,
                key if exchange.other_version.contains(key) => Outcome::OtherVersion,
                _ => Outcome::NoAnswer,
            };
            Told { origin, outcome, has_moved: false }
        };
        Ok(others.into_iter().map(told).collect())
    }

    fn is_an_origin(&self, peer: &Origin) -> bool {
        self.manifest.origin_index(&peer.key).is_some()
    }
}

impl Announcement {
    /// For a change to a release whose manifest is not at hand. It has a failure until every origin of the game has
    /// given a receipt.
    pub(crate) fn of_the_roster<T>(changed: Changed<T>) -> (T, Self) {
        let unconfirmed = changed.lack_of_receipts();
        let Changed { value, ledger, receipts, unpublished, .. } = changed;
        let told =
            |OriginOutcome { origin, outcome, .. }| Told { origin, outcome, has_moved: false };
        let told = receipts.into_iter().map(told).collect();
        (value, Self { ledger, told, failure: unpublished.or(unconfirmed) })
    }

    /// Fails the command, unless an earlier failure has.
    pub(crate) fn fail(&mut self, failure: Option<Error>) {
        self.failure = self.failure.take().or(failure);
    }

    /// Why some of these origins have given no receipt, if any has not.
    pub(crate) fn lack_of_receipts(&self, origins: &[Origin]) -> Option<Error> {
        let lacking = Vec::from_iter(origins.iter().filter_map(|origin| {
            let answers =
                || self.told.iter().filter(|it| it.origin.key == origin.key && !it.has_moved);
            let best = answers().find(|it| it.outcome.is_an_answer()).or(answers().next());
            let outcome = best.map_or(Outcome::NoAnswer, |it| it.outcome.clone());
            answers().all(|it| it.outcome != Outcome::Receipt).then_some((origin, outcome))
        }));
        if lacking.is_empty() {
            return None;
        } else if let Some(failure) = self.lack_of_answers(origins) {
            return Some(failure);
        }
        let reasons =
            lacking.iter().map(|(origin, outcome)| format!("{} {outcome}", origin.address));
        let mut advice = Vec::new();
        let has = |wanted: fn(&Outcome) -> bool| lacking.iter().any(|it| wanted(&it.1));
        if has(|it| matches!(it, Outcome::AwaitsSource(_) | Outcome::AwaitsUpload(_))) {
            advice.push(
                "upload or copy the files that this command has written there, and purge any cache"
                    .into(),
            );
        }
        if has(|it| *it == Outcome::OtherVersion) {
            advice.push("use the version of this program that they run, or upgrade them".into());
        }
        let silent =
            Vec::from_iter(lacking.iter().filter(|it| it.1 == Outcome::NoAnswer).map(|it| it.0));
        if !silent.is_empty() {
            advice.push(format!(
                "if one has moved and its old machine is off, add {}",
                as_peers(&silent)
            ));
        }
        advice.push("run this again".into());
        Some(Error::NotConfirmed {
            reasons: Vec::from_iter(reasons).join(", "),
            advice: advice.join("; "),
        })
    }

    /// Why no server has saved the change, if none has. One that has, spreads it.
    pub(crate) fn lack_of_a_holder(&self, origins: &[Origin]) -> Option<Error> {
        let holds = |it: &Told| matches!(it.outcome, Outcome::Receipt | Outcome::AwaitsSource(_));
        match self.told.iter().any(|it| holds(it) && !it.has_moved) {
            true => None,
            false => self.lack_of_receipts(origins),
        }
    }

    fn lack_of_answers(&self, origins: &[Origin]) -> Option<Error> {
        let answers = || self.told.iter().filter(|it| it.outcome.is_an_answer());
        let others = self.told.iter().filter(|it| it.outcome == Outcome::OtherVersion);
        let others = Vec::from_iter(others.map(|it| it.origin.address.as_str()));
        if answers().any(|it| !it.has_moved) {
            None
        } else if answers().next().is_some() {
            let addresses = Vec::from_iter(origins.iter().map(|it| it.address.as_str()));
            Some(Error::OnlyFormerTold(addresses.join(", ")))
        } else if !others.is_empty() {
            Some(Error::OtherVersion(others.join(", ")))
        } else {
            Some(Error::NobodyTold(as_peers(&Vec::from_iter(origins))))
        }
    }
}

/// Fails unless each of these origins has answered, at any of its addresses.
pub(crate) fn ensure_all_answered(
    heard: &Heard,
    origins: &[Origin],
    failure: fn(String) -> Error,
) -> Result<(), Error> {
    for origin in origins {
        let answers = || heard.reports.iter().filter(|it| it.origin.key == origin.key);
        if answers().all(|it| !it.outcome.is_an_answer()) {
            let is_other = answers().any(|it| it.outcome == Outcome::OtherVersion);
            let failure = if is_other { Error::OtherVersion } else { failure };
            return Err(failure(origin.address.clone()));
        }
    }
    Ok(())
}

/// The options with which these origins are called at other addresses.
fn as_peers(origins: &[&Origin]) -> String {
    let option =
        |it: &&Origin| format!("--peer {}@IP:PORT for the one that was at {}", it.key, it.address);
    Vec::from_iter(origins.iter().map(option)).join(", or ")
}
