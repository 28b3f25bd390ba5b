//! What an install knows of its game's ledger and keys. It only goes forward, and forgets no stop.

use std::path::Path;

use patchswarm_runtime::{self as runtime, file_name_of};
use patchswarm_trust::{
    ChannelState, Cohort, Game, Ledger, Manifest, Memory, PatchId, PeerId, Relation,
};

use super::disk::{Disk, STATE};
use super::notes::unless_full;
use super::profile::{Arrival, Profile};
use super::record::Record;
use super::state::State;
use crate::{Error, Release};

/// What a caller asks of an update, as far as that decides whose release it may take.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub(crate) peer: &'a runtime::Options,
    pub(crate) product: Option<&'a str>,
    pub(crate) allow_older: bool,
}

/// The release that the game in this folder has on record.
pub(crate) fn holding_of(install: &Path) -> Result<Option<PatchId>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    Ok(Profile::read(&disk)?.holding(&disk))
}

/// The publisher's reason, if the game in this folder has heard that this release is withdrawn.
pub(crate) fn withdrawal_in(install: &Path, release: PatchId) -> Result<Option<String>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let memory = Profile::read(&disk)?.memory(&disk)?;
    Ok(memory.and_then(|it| Some(it.withdrawal(release)?.reason_for(release)?.into())))
}

/// What decides which of its channel's releases the game in this folder takes.
pub(crate) fn cohort_of(install: &Path) -> Result<Cohort, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(Cohort::default()) };
    Profile::read(&disk)?.cohort(&disk)
}

/// That and the memory of its game, from one read of the profile.
pub(crate) fn memory_and_cohort_of(install: &Path) -> Result<(Option<Memory>, Cohort), Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(Default::default()) };
    let profile = Profile::read(&disk)?;
    Ok((profile.memory(&disk)?, profile.cohort(&disk)?))
}

/// Whether the game in this folder must draw another lot than this, for the manifest's channel.
///
/// A copy cannot be told from a game that was moved. So an inherited lot holds for a rollout that the install has
/// already met, in which it must not change sides, and for no other.
pub(crate) fn is_spent(install: &Path, lot: [u8; 16], manifest: &Manifest) -> Result<bool, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(false) };
    let profile = Profile::read(&disk)?;
    if profile.cohort_seed.is_some() || runtime::inherited_lot_in(&disk.own(STATE))? != Some(lot) {
        return Ok(false);
    }
    let held = profile.memory(&disk)?;
    let manifest = held.as_ref().map_or_else(|| manifest.clone(), |it| manifest.with_memory(it));
    let Some(channel) = manifest.channel_state().filter(|it| it.next.is_some()) else {
        return Ok(true);
    };
    let rollout = |it: &ChannelState| it.next.and(it.drawn_by.or(it.next));
    let met = || rollout(held.as_ref()?.ledger()?.channel(&manifest.followed()?.name)?);
    Ok(met() != rollout(channel) && profile.holding(&disk) != channel.next)
}

/// Gives the install, and every copy of it, the seed of a cohort that has been named. The caller holds its lock.
pub(crate) fn keep_named_seed(disk: &Disk, seed: [u8; 16]) -> Result<(), Error> {
    Profile::change(disk, |it| it.cohort_seed = Some(seed))
}

/// Gives the install the seed that was drawn for it, unless it is in a named cohort. The caller holds its lock.
pub(crate) fn keep_own_seed(disk: &Disk, seed: [u8; 16]) -> Result<(), Error> {
    match Profile::read(disk)?.cohort_seed {
        Some(_) => Ok(()),
        None => Ok(runtime::keep_lot(&disk.place(&disk.own(STATE)), seed)?),
    }
}

/// Keeps what has been heard of the install's game, before anything is done by it. At a fork the manifest's side
/// is taken, since only an origin's confirmation takes a manifest across one.
pub(crate) fn remember(disk: &Disk, heard: &Manifest) -> Result<(), Error> {
    let before = Profile::read(disk)?;
    let Some(held) = before.memory(disk)? else { return Ok(()) };
    let heard = under(heard, &held);
    let is_news = |it: &&Memory| **it != held && it.game().is_related_to(held.game());
    let Some(memory) = heard.memory().filter(is_news) else { return Ok(()) };
    let mut after = before.clone();
    after.set_memory(memory);
    let is_urgent = after.handovers != before.handovers;
    let written = after.replace(&before, disk);
    // A renewal, or another channel's release, must not fail a game that is up to date or half updated.
    if is_urgent { written } else { unless_full(written) }
}

/// The manifest under all that the `held` memory adds to its own.
pub(crate) fn under(manifest: &Manifest, held: &Memory) -> Manifest {
    let merged = manifest.with_memory(held);
    manifest.ledger().map(|own| merged.with_confirmed_ledger(own).0).unwrap_or(merged)
}

fn handovers_of(game: &Game) -> impl Iterator<Item = (PeerId, PeerId)> {
    game.owners().zip(game.owners().skip(1))
}

impl Profile {
    pub(super) fn cohort(&self, disk: &Disk) -> Result<Cohort, Error> {
        let own = || runtime::lot_in(&disk.own(STATE));
        Ok(Cohort {
            seed: self.cohort_seed.map_or_else(own, |it| Ok(Some(it)))?,
            holds: self.holding(disk),
        })
    }

    fn holding(&self, disk: &Disk) -> Option<PatchId> {
        // The record is far longer. One that cannot be read is met again by the update.
        let recorded = || Some(Record::read_version(disk).ok()??.release);
        self.last.as_ref().map(|it| it.release).or_else(recorded)
    }

    pub(super) fn memory(&self, disk: &Disk) -> Result<Option<Memory>, Error> {
        // The profile's hash has held, so only a later format cannot be read.
        let memory = self.memory.as_ref().map(Memory::from_shared).transpose();
        memory.map_err(|_| Error::NewerInstall(disk.root().into()))
    }

    /// The peer's manifest under this memory. Refuses what rests on a stopped key, an earlier state of a channel from
    /// before ledgers, and a first game that nobody has asked for by name.
    pub(crate) fn vet(&self, disk: Option<&Disk>, request: Request) -> Result<Manifest, Error> {
        let held = disk.map(|disk| self.memory(disk)).transpose()?.flatten();
        let offered = crate::release::with_its_game(&request.peer.manifest);
        let manifest = self.check_keys(&offered, held.as_ref(), request.peer.publisher)?;
        self.check_serial(&manifest, request)?;
        let product = manifest.game().map_or("", Game::product);
        let is_known = held.is_some_and(|it| it.game().product() == product);
        if request.product.is_none() && !product.is_empty() && !is_known {
            self.check_first_pin(disk, &manifest, request.peer.publisher)?;
        }
        Ok(manifest)
    }

    /// Returns the manifest under the `held` memory. `named` is a pin of the caller's own, against which it has checked
    /// the manifest.
    pub(super) fn check_keys(
        &self,
        offered: &Manifest,
        held: Option<&Memory>,
        named: Option<PeerId>,
    ) -> Result<Manifest, Error> {
        let stopped = |key| Err(runtime::Error::StoppedKey(key).into());
        if let Some((held, ledger)) = held.zip(offered.ledger())
            && held.game().is_related_to(ledger.game())
            && held.relation_of(ledger) == Relation::Foreign
        {
            return stopped(ledger.signer());
        }
        let manifest = held.map_or_else(|| offered.clone(), |held| under(offered, held));
        let Some(game) = manifest.game() else { return Ok(manifest) };
        // A launcher goes on naming the first key, so naming one does not bring it back. But a thief may
        // have handed a key over too, and a launcher that names a later one says which handover is true.
        let unretired = named.filter(|key| self.handovers.iter().all(|(old, _)| old != key));
        let leads_to_named =
            |old| game.owners().skip_while(|key| *key != old).any(|key| Some(key) == unretired);
        let is_undone = |&&(old, new): &&(PeerId, PeerId)| {
            game.has_owner(old) && !game.has_owner(new) && !leads_to_named(old)
        };
        match self.handovers.iter().find(is_undone) {
            Some(&(old, _)) => stopped(old),
            None if manifest.withdrawal().is_none() && !manifest.may_stand() => {
                stopped(manifest.publisher())
            }
            None => Ok(manifest),
        }
    }

    /// The studio may have imported an older file of a channel than this install had seen.
    fn check_serial(&self, manifest: &Manifest, request: Request) -> Result<(), Error> {
        let seen = |name: &str| self.serials.iter().find(|it| it.channel == name);
        let Some(followed) = manifest.followed() else {
            let name = request.peer.location.as_deref().map(file_name_of);
            return match name.filter(|name| seen(name).is_some()) {
                Some(name) => Err(runtime::Error::NotAChannel(name.into()).into()),
                None => Ok(()),
            };
        };
        let imported = manifest.channel_state().and_then(|channel| channel.imported);
        let Some((seen, imported)) = seen(&followed.name).zip(imported) else { return Ok(()) };
        // A new key counted afresh, and so did another channel of the same name.
        let is_comparable = manifest.game().is_some_and(|game| game.owner() == seen.owner)
            && (seen.id == imported.id || !request.allow_older);
        match is_comparable && imported.serial < seen.serial {
            true => Err(Error::OlderChannel { seen: seen.serial, offered: imported.serial }),
            false => Ok(()),
        }
    }

    /// Whether this game has a handover of which the install has yet to take note.
    pub(crate) fn lacks_a_handover_of(&self, game: &Game) -> bool {
        handovers_of(game).any(|handover| !self.handovers.contains(&handover))
    }

    /// For a release that has been admitted to an install in this `state`. Another game's memory gives way.
    pub(super) fn note_arrival(
        &mut self,
        disk: &Disk,
        release: &Release,
        state: &State,
    ) -> Result<(), Error> {
        let manifest = release.manifest();
        // Each stage of an update comes with the ledger by which the update began, so ours stays at a fork.
        let merged = self.memory(disk)?.map(|held| manifest.with_memory(&held));
        merged.as_ref().unwrap_or(manifest).memory().inspect(|memory| self.set_memory(memory));

        let (id, channel) = (manifest.id(), manifest.followed().map(|it| it.name.clone()));
        self.serials.retain(|seen| Some(&seen.channel) != channel.as_ref());
        let earlier = self.arrival_of(id).cloned();
        let on_record = [state.version(), state.reached()].map(|it| it.map(|it| it.release));
        // This computer's clock may be behind.
        let now_ms = runtime::unix_ms().max(manifest.ledger().map_or(0, Ledger::renewed_ms));
        let arrival = Arrival {
            release: id,
            channel: channel.or_else(|| earlier.as_ref()?.channel.clone()),
            out_by_ms: match &earlier {
                Some(earlier) => earlier.out_by_ms,
                None => Some(now_ms).filter(|_| !on_record.contains(&Some(id))),
            },
            unlocked_ms: release.unlocked_ms.or_else(|| earlier?.unlocked_ms),
        };
        self.arrivals.retain(|it| it.release != id && on_record.contains(&Some(it.release)));
        self.arrivals.push(arrival);
        self.arrivals.sort_by_key(|it| it.release);
        Ok(())
    }

    fn set_memory(&mut self, memory: &Memory) {
        let game = memory.game();
        self.handovers.retain(|&(old, new)| !game.has_owner(old) || game.has_owner(new));
        self.handovers.extend(handovers_of(game));
        self.handovers.sort();
        self.handovers.dedup();
        self.memory = Some(memory.to_bytes().into());
    }
}
