//! Puts a release on a channel of a named store, once an origin serves it.
//!
//! A release that no origin has is first listed as served but not live, which has the origins fetch it. Players
//! therefore never find a live release that they cannot get.

use std::time::{Duration, Instant};

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Draft, Identity, Ledger, Manifest, PatchId};
use serde::Serialize;

use super::{NamedError, NamedStore, channel_file, channel_name, find_release, ways_back};
use crate::change::{Changed, Delivery, Heard, OriginOutcome, Origins, Request, change_with};
use crate::placing::{self, Placing};
use crate::{Error, roster};

/// How often the origins are asked whether they serve the release.
const POLL: Duration = Duration::from_millis(200);

/// How often the store is read meanwhile, since another command may have taken the release off the channel.
const RECHECK: Duration = Duration::from_secs(5);

/// Where a release is to go.
#[derive(Clone, Debug)]
pub struct Destination {
    /// The channel's name, such as `live`.
    pub channel: String,
    /// How many earlier releases the servers go on serving.
    pub earlier: usize,
    /// How long an origin that answers may take to fetch the release.
    pub wait: Duration,
    /// The share of the channel's players that is to have it, from 0 to 100. Below 100 the rest keep the live release.
    pub percent: u8,
}

impl Destination {
    /// Fails if this is a rollout, and the channel has no other release than `patch` for the rest of its players.
    pub(super) fn ensure_a_rest(
        &self,
        draft: &Draft,
        file: &str,
        patch: Option<PatchId>,
    ) -> Result<(), NamedError> {
        let live = draft.channel(file).and_then(|it| it.live);
        match live.filter(|it| draft.withdrawal(*it).is_none()) {
            _ if self.percent >= 100 => Ok(()),
            None => Err(NamedError::NothingForTheRest(channel_name(file).into())),
            Some(live) if Some(live) == patch => Err(NamedError::LiveForAll {
                channel: channel_name(file).into(),
                version: placing::version_of(draft, live),
            }),
            Some(_) => Ok(()),
        }
    }
}

/// How far a promotion has come. The store has it in each case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PromotionState {
    /// An origin serves the release, and every origin has the change. A game with none needs only the store.
    Live,
    /// The channel names the release, but some origin lacks the change, or none serves the release yet.
    Pending,
    /// A later push or a promotion changed the channel while this release was being pushed. This one is kept.
    Superseded,
}

/// The outcome of a promotion, or of a push's last step.
#[derive(Debug, Serialize)]
pub struct Promoted {
    /// The release.
    pub patch: PatchId,
    /// What players are told that it is called.
    pub version: String,
    /// The channel's name.
    pub channel: String,
    /// The share of the channel's players that it is for.
    pub percent: u8,
    /// How far it has come.
    pub state: PromotionState,
    /// Whether every origin has given a receipt.
    #[serde(rename = "confirmed")]
    pub is_confirmed: bool,
    /// What each origin answered.
    #[serde(skip)]
    pub receipts: Vec<OriginOutcome>,
    /// The ledger with the change.
    #[serde(skip)]
    pub ledger: Ledger,
}

/// One release on its way to one channel.
pub(crate) struct Promoting<'a> {
    pub(crate) manifest: &'a Manifest,
    pub(crate) destination: &'a Destination,
    pub(crate) signer: &'a Identity,
    /// For a push, the channel's [count of promotions](patchswarm_trust::ChannelState::promotions) when it began.
    /// A push must undo neither a promotion since then, nor a later push that has overtaken it.
    pub(crate) pushed_after: Option<u64>,
}

enum Step {
    Placed,
    Staged,
    Superseded,
}

/// Makes the release with this version's name or id the live one of a channel. With a `previous` key, that first
/// hands the game over to the `signer`, and [`revoke_derived_keys`](crate::revoke_derived_keys) must follow.
pub fn promote(
    store: &mut NamedStore,
    version: &str,
    destination: &Destination,
    signer: &Identity,
    previous: Option<&Identity>,
) -> Result<Promoted, Error> {
    let ledger = store.ledger()?;
    store.ensure_channel_is_free(&ledger, &channel_file(&destination.channel)?)?;
    let manifest = store.manifest(&ledger, find_release(ledger.releases(), version)?)?;
    store.ensure_objects(&manifest, version, |_| true)?;
    let promoting = Promoting { manifest: &manifest, destination, signer, pushed_after: None };
    let commit = |draft: &mut Draft| previous.map_or(Ok(()), |it| hand_over(draft, it, signer));
    promoting.run(store, &mut Origins::default(), &commit)
}

/// Gives the game to `next`, unless an earlier run has.
pub(crate) fn hand_over(
    draft: &mut Draft,
    previous: &Identity,
    next: &Identity,
) -> Result<(), Error> {
    let is_done = draft.game().owner() == next.id() && draft.game().has_retired(previous.id());
    Ok(if is_done { Ok(()) } else { draft.hand_over(previous, next.id()) }?)
}

impl Promoting<'_> {
    /// `commit` is part of the first change.
    pub(crate) fn run(
        &self,
        store: &mut NamedStore,
        origins: &mut Origins,
        commit: &dyn Fn(&mut Draft) -> Result<(), Error>,
    ) -> Result<Promoted, Error> {
        let (file, valid) = (channel_file(&self.destination.channel)?, store.settings.valid);
        let placing = Placing {
            earlier: self.destination.earlier,
            valid,
            site: None,
            can_serve_too: &|_| true,
        };
        let ledger = store.ledger()?;
        let (request, began) = (Request::new(self.signer, Delivery::AtOnce), Instant::now());
        let (mut commit, reader) = (Some(commit), store.reopened());
        loop {
            let mut changed = change_with(origins, store, &request, |draft, heard| {
                commit.map_or(Ok(()), |commit| commit(draft))?;
                let before = draft.channel(&file).cloned().unwrap_or_default();
                let step = self.step(draft, heard, &file, &placing)?;
                ways_back::offer(&reader, &ledger, draft, (&file, &before));
                Ok(step)
            })?;
            commit = None;
            changed
                .unpublished
                .take()
                .map_or(Ok(()), |it| Err(NamedError::Unpublished(it.into())))?;
            match changed.value {
                Step::Staged => self.wait(store, origins, changed, began)?,
                Step::Placed | Step::Superseded => return Ok(self.outcome(changed, &file)),
            }
        }
    }

    fn step(
        &self,
        draft: &mut Draft,
        heard: &Heard,
        file: &str,
        placing: &Placing,
    ) -> Result<Step, Error> {
        let patch = self.manifest.id();
        placing::ensure_stands(draft, patch)?;
        let entry =
            draft.release(patch).ok_or_else(|| NamedError::NoSuchRelease(patch.to_string()))?;
        let mut keys =
            self.manifest.origin_keys().chain([self.manifest.terms().admission, entry.signer]);
        if keys.any(|key| draft.keys().revoked.contains(&key)) {
            return Err(NamedError::StoppedRelease(entry.version.into()).into());
        }
        let mut state = draft.channel(file).cloned().unwrap_or_default();
        let other = state.next.or(state.live);
        let other = other.filter(|it| *it != patch && draft.withdrawal(*it).is_none());
        if let Some((live, promotions)) =
            other.and_then(|it| draft.release(it)).zip(self.pushed_after)
            && (live.number > entry.number || state.promotions > promotions)
        {
            return Ok(Step::Superseded);
        }
        self.destination.ensure_a_rest(draft, file, Some(patch))?;
        roster::apply_to(draft, self.manifest);
        if state.names(patch) || self.is_ready(&heard.reports, file) {
            if state.live != Some(patch) && self.pushed_after.is_none() {
                state.promotions = state.promotions.saturating_add(1);
                draft.set_channel(file, state);
            }
            match self.destination.percent {
                100.. => placing::put(draft, file, patch, placing, unix_ms()),
                percent => placing::roll_out(draft, file, (patch, percent), placing, unix_ms()),
            }?;
            return Ok(Step::Placed);
        } else if !state.serves(patch) {
            state.earlier.truncate(patchswarm_trust::LISTED_MAX - 1);
            state.earlier.push(patch);
            draft.set_channel(file, state);
        }
        Ok(Step::Staged)
    }

    /// Waiting is of no use if no origin that follows the channel answers.
    fn is_ready(&self, answers: &[OriginOutcome], file: &str) -> bool {
        self.is_served(answers) || answers.iter().all(|it| it.channels.iter().all(|it| it != file))
    }

    fn is_served(&self, answers: &[OriginOutcome]) -> bool {
        answers.iter().any(|it| it.served.contains(&self.manifest.id()))
    }

    /// Returns once the next step is worth trying.
    fn wait(
        &self,
        store: &mut NamedStore,
        origins: &mut Origins,
        staged: Changed<Step>,
        began: Instant,
    ) -> Result<(), Error> {
        let (patch, file) = (self.manifest.id(), channel_file(&self.destination.channel)?);
        let is_staged = |it: &Ledger| {
            it.withdrawal(patch).is_none() && it.channel(&file).is_some_and(|it| it.serves(patch))
        };
        let (mut answers, mut checked) = (staged.receipts, Instant::now());
        while !self.is_ready(&answers, &file) {
            if began.elapsed() >= self.destination.wait {
                let (version, channel) = (self.version(&staged.ledger), channel_name(&file).into());
                return Err(NamedError::NotServed { version, channel }.into());
            } else if checked.elapsed() >= RECHECK {
                checked = Instant::now();
                if !is_staged(&store.ledger()?) {
                    break;
                }
            }
            std::thread::sleep(POLL);
            answers = origins.tell(&staged.ledger, Delivery::AtOnce);
        }
        Ok(())
    }

    fn version(&self, ledger: &Ledger) -> String {
        ledger.release(self.manifest.id()).map(|it| it.version.into()).unwrap_or_default()
    }

    fn outcome(&self, changed: Changed<Step>, file: &str) -> Promoted {
        let (patch, is_confirmed) = (self.manifest.id(), changed.is_confirmed());
        // Folding a fork may have left the channel with another release, or with none.
        let is_named = changed.ledger.channel(file).is_some_and(|it| it.names(patch));
        let is_served = self.is_served(&changed.receipts)
            || changed.ledger.keys().running_origins().count() == 0;
        let state = match changed.value {
            Step::Superseded => PromotionState::Superseded,
            _ if is_named && is_confirmed && is_served => PromotionState::Live,
            _ => PromotionState::Pending,
        };
        let (version, channel) = (self.version(&changed.ledger), channel_name(file).into());
        Promoted {
            patch,
            version,
            channel,
            percent: self.destination.percent.min(100),
            state,
            is_confirmed,
            receipts: changed.receipts,
            ledger: changed.ledger,
        }
    }
}

impl NamedStore {
    /// Whether the store has this release's manifest, and all its objects.
    pub(crate) fn has_release(&self, ledger: &Ledger, patch: PatchId) -> Result<bool, Error> {
        match self.manifest(ledger, patch) {
            Err(Error::Named(NamedError::LostManifest(_))) => Ok(false),
            found => Ok(self.missing_objects(&found?, |_| true)?.is_empty()),
        }
    }

    /// Fails if a channel names a release that the store has lost. Origins give back only the ledger after a restore.
    pub(crate) fn ensure_live_releases(&self, ledger: &Ledger) -> Result<(), Error> {
        self.ensure_releases_of(ledger, |_| true)
    }

    /// Like [`Self::ensure_live_releases`], for the channels whose files' names are chosen.
    pub(crate) fn ensure_releases_of(
        &self,
        ledger: &Ledger,
        is_chosen: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let mut lost = Vec::new();
        for (file, state) in ledger.channels().filter(|(file, _)| is_chosen(file)) {
            for patch in state.named().filter(|it| ledger.withdrawal(*it).is_none()) {
                if let Some(entry) = ledger.release(patch)
                    && !self.has_release(ledger, patch)?
                {
                    lost.push(format!("{} on {}", entry.version, channel_name(file)));
                }
            }
        }
        if lost.is_empty() { Ok(()) } else { Err(NamedError::LostLive(lost.join(", ")).into()) }
    }

    /// Gives the next promotion this validity, if it is one, in place of the settings'.
    pub(crate) fn prefer_validity(&mut self, valid: Option<Duration>) {
        self.settings.valid = valid.or(self.settings.valid);
    }

    /// A new channel's file must not replace another game's, or one that was never imported.
    pub(crate) fn ensure_channel_is_free(&self, ledger: &Ledger, file: &str) -> Result<(), Error> {
        // Some file systems would take the two for one file.
        let mut names = ledger.channels().map(|(name, _)| name);
        if let Some(twin) =
            names.find(|it| ledger.channel(file).is_none() && it.eq_ignore_ascii_case(file))
        {
            return Err(NamedError::ChannelCase(channel_name(twin).into()).into());
        } else if ledger.channel(file).is_none()
            && let Some(found) = self.store.read_versioned(file)?
            && !Ledger::from_copy(&found.bytes).is_ok_and(|it| self.is_ours(&it))
        {
            return Err(NamedError::ChannelInTheWay(file.into()).into());
        }
        Ok(())
    }
}
