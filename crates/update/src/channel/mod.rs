//! What a game's channel gives one install. An update, `status` and a sharer all decide by this.
//!
//! A run holds one ledger, which only goes forward. Whatever a peer, a question or a loaded manifest brings is added to
//! it, and before a wait, a retry or a final error [every source](sources) is asked. The release to have follows from
//! that ledger, the install's lot and the release that it holds.
//!
//! A way back is only a cheaper way to the live release. One that fails is given up, for the live manifest.

mod rounds;
mod sources;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, ChannelCopy, Controls, Manifest};
use patchswarm_trust::{Cohort, Followed, Memory, PatchId};

pub(crate) use self::rounds::Rounds;
use self::sources::Reach;
use crate::install::{holding_of, remember, under};
use crate::locking::InstallLock;
use crate::origins::{self, is_superseded};
use crate::release::loader_for;
use crate::{Error, Release};

pub(crate) struct Channel {
    /// News is written down while this is held.
    lock: Arc<InstallLock>,
    /// The install's lot. With none it is in no rollout.
    seed: Option<[u8; 16]>,
    /// How long a source that does not answer is waited for.
    silence_max: Duration,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    memory: Option<Memory>,
    /// The ways back that have failed.
    given_up: BTreeSet<PatchId>,
    /// Until when the swarm counts as bringing us what the origins know.
    by_the_swarm_until: Option<Instant>,
    /// For the site, and for the servers. They begin again with each later ledger.
    rounds: Option<[Rounds; 2]>,
}

impl Channel {
    pub(crate) fn new(lock: Arc<InstallLock>, seed: Option<[u8; 16]>) -> Self {
        Self { lock, seed, silence_max: sources::SILENCE_MAX, heard: Mutex::default() }
    }

    /// The same for `status`, which waits less for a silent source.
    pub(crate) fn in_a_hurry(self) -> Self {
        Self { silence_max: sources::BRIEF_SILENCE_MAX, ..self }
    }

    /// The manifest with which to begin: the `peer`'s own, unless the loader has chosen that for another lot.
    pub(crate) fn first(
        &self,
        peer: &runtime::Options,
        controls: &Controls,
    ) -> Result<Manifest, Error> {
        // A failure here is met again, by the update that finishes a half updated game in spite of it.
        let loaded = origins::past_a_fork(peer, controls).unwrap_or_else(|_| peer.manifest.clone());
        let drawn = self.current(&loaded);
        match is_superseded(&drawn) && !is_superseded(&loaded) {
            true => self.load(&drawn, controls),
            false => Ok(drawn),
        }
    }

    /// Adds the ledger of a manifest that is known to be of the install's game. At a fork the manifest's side is taken.
    pub(crate) fn hear(&self, manifest: &Manifest) {
        let mut heard = self.heard();
        let merged =
            heard.memory.as_ref().map_or_else(|| manifest.clone(), |it| under(manifest, it));
        if let Some(memory) = merged.memory().filter(|it| Some(*it) != heard.memory.as_ref()) {
            (heard.memory, heard.rounds) = (Some(memory.clone()), None);
        }
    }

    pub(crate) fn note_the_swarm_is_heard(&self, until: Option<Instant>) {
        let mut heard = self.heard();
        heard.by_the_swarm_until = heard.by_the_swarm_until.max(until);
    }

    /// The same release under the run's ledger, for the install as it is now.
    pub(crate) fn current(&self, manifest: &Manifest) -> Manifest {
        let manifest = self.under_the_ledger(manifest);
        let Some(followed) = manifest.followed() else { return manifest };
        // Notes that cannot be read are met again by the update.
        let holds = holding_of(self.lock.install()).ok().flatten();
        let mut cohort = Cohort { seed: self.seed, holds };
        let given = manifest.channel_state().and_then(|it| it.release_for(Some(cohort)));
        if given.is_some_and(|it| self.heard().given_up.contains(&it)) {
            cohort.holds = None;
        }
        manifest.following(Followed { cohort: Some(cohort), ..followed.clone() })
    }

    /// The publisher's reason, if the run's ledger withdraws this release.
    pub(crate) fn withdrawal_of(&self, manifest: &Manifest) -> Option<String> {
        self.under_the_ledger(manifest).withdrawal().map(String::from)
    }

    /// Whether the install is to have another release than this.
    pub(crate) fn has_gone_on(&self, manifest: &Manifest) -> bool {
        self.wanted(&self.current(manifest)).is_some_and(|it| it != manifest.id())
    }

    /// The manifest of the release that the install is to have. That may be the one that is given.
    pub(crate) fn load(&self, from: &Manifest, controls: &Controls) -> Result<Manifest, Error> {
        let current = self.current(from);
        if self.wanted(&current) == Some(current.id()) {
            return Ok(current);
        }
        let loaded = load_for_its_cohort(&current, controls)?;
        self.hear(&loaded);
        Ok(loaded)
    }

    /// Leaves this manifest for the live one, if it is a way back.
    pub(crate) fn give_up_a_way_back(&self, manifest: &Manifest) {
        if manifest.leads_back_to().is_some() {
            self.heard().given_up.insert(manifest.id());
        }
    }

    /// Gives up the `peer`'s way back if the live release is confirmed, and says whether it has. In an outage that
    /// stops both, the way back stays, since it is far smaller.
    pub(crate) fn turn_to_the_live_release(
        &self,
        peer: &runtime::Options,
        controls: &Controls,
    ) -> bool {
        let way = self.current(&peer.manifest);
        let Some(followed) = way.followed().filter(|_| way.leads_back_to().is_some()) else {
            return false;
        };
        let cohort = Some(Cohort { seed: self.seed, holds: None });
        let answer =
            load_for_its_cohort(&way.following(Followed { cohort, ..followed.clone() }), controls)
                .and_then(|manifest| {
                    origins::ask(&runtime::Options { manifest, ..peer.clone() }, controls)
                });
        let confirmed = answer.ok().filter(origins::Answer::is_confirmed);
        confirmed
            .inspect(|it| {
                self.hear(&it.manifest);
                self.give_up_a_way_back(&way);
            })
            .is_some()
    }

    /// Asks every source for a later ledger, and says whether one has come.
    pub(crate) fn ask(&self, peer: &runtime::Options, controls: &Controls) -> bool {
        self.ask_within(Reach::Everyone, peer, controls)
    }

    /// The same for a wait or a retry, in which it may be called at any rate. It asks only those whose round has come.
    pub(crate) fn ask_when_due(&self, peer: &runtime::Options, controls: &Controls) -> bool {
        let interval = peer.manifest.terms().key_interval;
        let new = || [Rounds::of_the_site(interval), Rounds::of_the_servers(interval)];
        let due = self.heard().rounds.get_or_insert_with(new).each_mut().map(Rounds::take_a_turn);
        match due {
            [_, true] => self.ask_within(Reach::Everyone, peer, controls),
            [true, false] => self.ask_within(Reach::Site, peer, controls),
            [false, false] => false,
        }
    }

    fn ask_within(&self, reach: Reach, peer: &runtime::Options, controls: &Controls) -> bool {
        let manifest = self.current(&peer.manifest);
        // A withdrawal reaches a whole launch at once, whose players must not all call the origins for the same ledger.
        let has_it_from_the_swarm =
            self.heard().by_the_swarm_until.is_some_and(|it| Instant::now() < it)
                && manifest.ledger().is_some_and(|it| it.withdrawal(manifest.id()).is_some());
        let reach = if has_it_from_the_swarm { Reach::Site } else { reach };
        let peer = runtime::Options { manifest, ..peer.clone() };
        let Some(news) = sources::later_ledger(&peer, reach, self.silence_max, controls) else {
            return false;
        };
        self.hear(&news);
        if let Some(Err(error)) = self.lock.disk_if_held().map(|disk| remember(&disk, &news)) {
            tracing::warn!(%error, "the channel's latest state is not written down");
        }
        self.under_the_ledger(&peer.manifest).ledger() != peer.manifest.ledger()
    }

    /// `None` if the channel names no release.
    fn wanted(&self, current: &Manifest) -> Option<PatchId> {
        let (channel, id, cohort) = (current.channel_state()?, current.id(), current.cohort());
        let stays = channel.gives(id, cohort) && !self.heard().given_up.contains(&id);
        if stays { Some(id) } else { channel.release_for(cohort) }
    }

    fn under_the_ledger(&self, manifest: &Manifest) -> Manifest {
        self.heard().memory.as_ref().map_or_else(|| manifest.clone(), |it| manifest.with_memory(it))
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// For how long a key from the origins shows that their news reaches us.
pub(crate) fn word_lasts(key_interval: Duration) -> Duration {
    3 * key_interval
}

/// The manifest's ledger may have come from an origin, while the channel's own site is behind or down.
fn load_for_its_cohort(manifest: &Manifest, controls: &Controls) -> Result<Manifest, Error> {
    let copy = sources::read_the_site(manifest, controls).or_else(|| ChannelCopy::of(manifest));
    let channel = copy.and_then(|it| Some(it.under(manifest.with_ledger(it.ledger()).0.ledger()?)));
    // An origin can show that a bare manifest lay under a channel's name.
    let channel = channel.ok_or_else(|| runtime::Error::NotAChannel(Release::MANIFEST.into()))?;
    Ok(loader_for(manifest, controls).live_release(&channel)?)
}
