//! Puts a release on a channel of a named store, once an origin serves it.
//!
//! A release that no origin has is first listed as served but not live, which has the origins fetch it. Players
//! therefore never find a live release that they cannot get.

use std::time::{Duration, Instant};

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Draft, Identity, Ledger, PatchId};
use patchswarm_update::Release;
use serde::Serialize;

use super::{
    NamedError, NamedStore, channel_file, channel_name, find_release, room, turns, ways_back,
};
use crate::change::{Changed, Delivery, Heard, OriginOutcome, Origins, Request, change_with};
use crate::guard::{Guard, Losses};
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
    /// Fails if servers have no place for the release `patch`, or if this is a rollout and the channel has no other
    /// release for the rest of its players.
    pub(super) fn ensure_room(
        &self,
        draft: &Draft,
        file: &str,
        patch: Option<PatchId>,
    ) -> Result<(), NamedError> {
        room::ensure_a_place(draft, file, (patch, self.percent))?;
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
    /// A command that began later has changed the channel. This release is kept.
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
    pub(crate) release: &'a Release,
    pub(crate) destination: &'a Destination,
    pub(crate) losses: &'a Losses,
    pub(crate) signer: &'a Identity,
    /// `None` for `promote`.
    pub(crate) push: Option<Pushing>,
    /// Whether the command hands the game over, for which it must name a release.
    pub(crate) is_handover: bool,
}

/// What only a push brings to its promotion.
#[derive(Clone, Copy)]
pub(crate) struct Pushing {
    /// The release with which this run has compared the build.
    pub(super) base: Option<PatchId>,
    /// The number that the studio has given the release, and by which it yields to a higher one.
    pub(super) number: Option<u64>,
}

enum Step {
    Placed,
    Staged { turn: u64 },
    Superseded,
}

/// Makes the release with this version's name or id the live one of a channel. With a `previous` key, that first
/// hands the game over to the `signer`, and [`revoke_derived_keys`](crate::revoke_derived_keys) must follow.
pub fn promote(
    store: &mut NamedStore,
    version: &str,
    (destination, losses): (&Destination, &Losses),
    signer: &Identity,
    previous: Option<&Identity>,
) -> Result<Promoted, Error> {
    let ledger = store.ledger()?;
    store.ensure_channel_is_free(&ledger, &channel_file(&destination.channel)?)?;
    let patch = find_release(ledger.releases(), version)?;
    // A release that the previous key has sealed opens only to that one.
    let release = &match (store.release(&ledger, patch, signer)?, previous) {
        (sealed, Some(previous)) if sealed.is_sealed() => {
            store.release(&ledger, patch, previous)?
        }
        (release, _) => release,
    };
    store.ensure_objects(release.manifest(), version, |_| true)?;
    let is_handover = previous.is_some();
    let promoting = Promoting { release, destination, losses, signer, push: None, is_handover };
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
        let &Self { signer, release, losses, .. } = self;
        let read = |patch| match reader.release(&ledger, patch, signer) {
            Err(Error::Named(NamedError::LostManifest(_))) => Ok(None),
            read => read.map(Some),
        };
        let guard = Guard { read: &read, release, losses };
        let mut first_turn = None;
        loop {
            let mut changed = change_with(origins, store, &request, |draft, heard| {
                commit.map_or(Ok(()), |commit| commit(draft))?;
                let before = draft.channel(&file).cloned().unwrap_or_default();
                let turn = first_turn.unwrap_or_else(|| self.turn(draft, &file));
                let step = self.step(draft, heard, (&file, turn), (&placing, &guard))?;
                ways_back::offer(&reader, &ledger, draft, (&file, &before));
                room::make(draft, release.manifest().id());
                Ok(step)
            })?;
            commit = None;
            changed
                .unpublished
                .take()
                .map_or(Ok(()), |it| Err(NamedError::Unpublished(it.into())))?;
            match changed.value {
                Step::Staged { turn } => {
                    first_turn = Some(turn);
                    self.wait(store, origins, changed, began)?;
                }
                Step::Placed | Step::Superseded => return Ok(self.outcome(changed, &file)),
            }
        }
    }

    fn turn(&self, draft: &Draft, file: &str) -> u64 {
        let patch = self.release.manifest().id();
        self.push.map_or(draft.turn(), |_| turns::turn_of_push(draft, file, patch))
    }

    fn step(
        &self,
        draft: &mut Draft,
        heard: &Heard,
        (file, turn): (&str, u64),
        (placing, guard): (&Placing, &Guard),
    ) -> Result<Step, Error> {
        let (manifest, percent) = (self.release.manifest(), self.destination.percent.min(100));
        let patch = manifest.id();
        placing::ensure_stands(draft, patch)?;
        let entry =
            draft.release(patch).ok_or_else(|| NamedError::NoSuchRelease(patch.to_string()))?;
        let mut keys = manifest.origin_keys().chain([manifest.terms().admission, entry.signer]);
        if keys.any(|key| draft.keys().revoked.contains(&key)) {
            return Err(NamedError::StoppedRelease(entry.version.into()).into());
        }
        let state = draft.channel(file).cloned().unwrap_or_default();
        let is_overtaken =
            turns::is_overtaken(draft, file, turn) || self.is_outnumbered(draft, file);
        // A push never lowers a share, nor ends the rollout that has begun beside its release.
        let is_done = state.share_of(patch).is_some_and(|it| it >= percent);
        // Nor does a handover that names the live release.
        let spares_a_rollout = self.is_handover && state.next.is_some() && percent == 100;
        if is_done && (self.push.is_some() || is_overtaken)
            || spares_a_rollout && state.live == Some(patch)
        {
            roster::apply_to(draft, manifest);
            return Ok(Step::Placed);
        } else if is_overtaken {
            return Ok(Step::Superseded);
        }
        self.destination.ensure_room(draft, file, Some(patch))?;
        guard.check(draft, &state, self.push.and_then(|it| it.base))?;
        roster::apply_to(draft, manifest);
        if state.names(patch) || self.is_ready(&heard.reports, file) {
            match percent {
                100 => placing::put(draft, file, patch, placing, unix_ms()),
                _ => placing::roll_out(draft, file, (patch, percent), placing, unix_ms()),
            }?;
            // Ending a rollout, or changing nothing, is no reason for a hotfix that is on its way to yield.
            if state.share_of(patch) != Some(percent) {
                placing::edit(draft, file, |it| it.turn = turn);
            }
            return Ok(Step::Placed);
        } else if !state.serves(patch) {
            placing::edit(draft, file, |it| {
                it.earlier.truncate(patchswarm_trust::LISTED_MAX - 1);
                it.earlier.push(patch);
            });
        }
        Ok(Step::Staged { turn })
    }

    fn is_outnumbered(&self, draft: &Draft, file: &str) -> bool {
        let latest = draft.channel(file).and_then(|it| it.next.or(it.live));
        let latest =
            latest.filter(|it| draft.withdrawal(*it).is_none()).and_then(|it| draft.release(it));
        latest.zip(self.push.and_then(|it| it.number)).is_some_and(|(it, own)| it.number > own)
    }

    /// Waiting is of no use if no origin that follows the channel answers.
    fn is_ready(&self, answers: &[OriginOutcome], file: &str) -> bool {
        self.is_served(answers) || answers.iter().all(|it| it.channels.iter().all(|it| it != file))
    }

    fn is_served(&self, answers: &[OriginOutcome]) -> bool {
        answers.iter().any(|it| it.served.contains(&self.release.manifest().id()))
    }

    /// Returns once the next step is worth trying.
    fn wait(
        &self,
        store: &mut NamedStore,
        origins: &mut Origins,
        staged: Changed<Step>,
        began: Instant,
    ) -> Result<(), Error> {
        let (patch, file) =
            (self.release.manifest().id(), channel_file(&self.destination.channel)?);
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
        ledger.release(self.release.manifest().id()).map(|it| it.version.into()).unwrap_or_default()
    }

    fn outcome(&self, changed: Changed<Step>, file: &str) -> Promoted {
        let (patch, is_confirmed) = (self.release.manifest().id(), changed.is_confirmed());
        // Folding a fork may have left the channel with another release, or with none.
        let is_named = changed.ledger.channel(file).is_some_and(|it| it.names(patch));
        let share = changed.ledger.channel(file).and_then(|it| it.share_of(patch));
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
            percent: share.unwrap_or(self.destination.percent.min(100)),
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
        let mut names = ledger.channels().filter(|(_, it)| !it.has_ended).map(|(name, _)| name);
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
