//! Keeps reading the channels, and what players find by them.

use std::time::Duration;

use patchswarm_monitor::ChannelStatus;
use patchswarm_runtime::{
    ChannelCopy, Error, Sighting, SourceRead, WatchedFile, file_name_of, glance_at, is_url,
};
use patchswarm_trust::{Ledger, Relation};

use super::{Channel, Follower};
use crate::Event;
use crate::readers::READ_EVERY;
use crate::sources::name_of;

/// Seeders are many, so they ask a web server less often.
const SEEDERS_ASK_EVERY: Duration = Duration::from_secs(10);

/// An origin fetches a live release's manifest again once in so many key intervals, and after a failure so soon.
const MANIFESTS_ROUND: u32 = 12;
const MANIFESTS_RETRY: Duration = Duration::from_secs(5);

const OLDER: &str = "it is older than the ledger that this server holds, and lists other releases; upload the latest";
const FORKED: &str =
    "its ledger has forked from the one that this server holds; run `patchswarm repair`";
const STOPPED: &str = "its key has been handed over or revoked; promote on it with the new key";
const OTHER_GAME: &str =
    "it is another game's than the one that was seen; give that game a new --store";

/// Reads one channel.
struct Watcher<'a> {
    follower: &'a Follower<'a>,
    place: usize,
    file: WatchedFile,
    /// The last file that was sound, which is not checked again while it stays the same.
    last: Option<(Sighting, ChannelCopy)>,
    /// Whether the store has that file.
    is_kept: bool,
}

impl Follower<'_> {
    /// Keeps reading the channel at this place.
    pub(super) fn watch(&self, place: usize) {
        let (server, location) = (self.server, &self.locations.at(place));
        let file = WatchedFile::new(location);
        let mut watcher = Watcher { follower: self, place, file, last: None, is_kept: false };
        let (channel, mut told) = (&name_of(location), None);
        watcher.tell_the_monitor(None);
        let is_one_of_many = server.key.is_none() && is_url(location);
        let pause = if is_one_of_many { SEEDERS_ASK_EVERY } else { READ_EVERY };
        server.sources.keep_reading(&server.controls, pause, |round| {
            let trouble = watcher.read(round);
            if server.controls.is_stopped() {
                return false;
            }
            watcher.tell_the_monitor(trouble.clone());
            if let Some(message) = trouble.as_ref().filter(|_| trouble != told) {
                tracing::warn!(channel, reason = message, "cannot follow the channel");
                (server.events)(Event::ChannelFailed { channel, message });
            }
            told = trouble;
            true
        });
    }

    /// Loads the live release as a player does. One that cannot has no origin's address, and so reports no failure.
    pub(super) fn watch_manifests(&self, place: usize) {
        let controls = &self.server.controls;
        while !controls.is_stopped() {
            let (channel, mut pause) = (self.channels().remove(&place), MANIFESTS_RETRY);
            channel.iter().for_each(|it| self.look_behind_the_redirect(it));
            let live = channel.as_ref().and_then(|it| it.state()?.live);
            // Until we have the release, fetching it shows what is wrong.
            if let Some((by, live)) = channel.zip(live.filter(|&it| self.store.is_whole(it))) {
                match self.server.loader(controls).release(&by.under_the_ledger(), live) {
                    Err(Error::Stopped) => return,
                    Err(error) => {
                        let why = format!("players cannot load its live release: {error}");
                        self.state().unloadable.insert(place, (live, why));
                    }
                    Ok(manifest) => {
                        by.keeper.keep_withdrawal_of(&manifest);
                        self.state().unloadable.remove(&place);
                        pause = manifest.terms().key_interval * MANIFESTS_ROUND;
                    }
                }
            }
            controls.sleep(pause);
        }
    }

    /// A peer looks for a withdrawal beside its manifest. But one that started from the store's files, before the
    /// channel was read, does not know where the channel's URL leads.
    fn look_behind_the_redirect(&self, channel: &Channel) {
        let state = channel.state().filter(|_| channel.copy.found_at.is_some());
        let (by, memory) = (channel.under_the_ledger(), channel.keeper.memory());
        for patch in state.iter().flat_map(|it| it.served()) {
            let kept = self.store.manifest(patch).map(|it| it.with_memory(&memory));
            if let Some(kept) = kept.filter(|it| it.withdrawal().is_none())
                && let Ok(found) = glance_at(&by.place_of(patch), &kept, &self.server.controls)
            {
                channel.keeper.keep_withdrawal_of(&kept.amended_by_any(&found.statements));
            }
        }
    }
}

impl Watcher<'_> {
    /// Returns any trouble with the channel.
    fn read(&mut self, round: u64) -> Option<String> {
        let (follower, place) = (self.follower, self.place);
        let (server, location) = (follower.server, &follower.locations.at(place));
        // A ledger that another channel brings during this read does not show that this one is old.
        let held =
            follower.channels().get(&place).and_then(|it| it.keeper.memory().ledger().cloned());
        let fail = |why: String| {
            server.sources.place_read(location, round, &SourceRead::Failed(why.clone()));
            Some(why)
        };
        let (copy, is_cached) = match self.fetch() {
            Ok(fetched) => fetched,
            // Such as a beta that has yet to be made.
            Err(error) if WatchedFile::is_absence(&error) => {
                server.sources.place_read(location, round, &SourceRead::Absent);
                follower.state().read.insert(place);
                return Some(error.to_string());
            }
            Err(error) => return fail(error.to_string()),
        };
        let channel = match self.channel_of(&copy) {
            Ok(channel) => channel,
            Err(why) => return fail(why),
        };
        let (ledger, keeper) = (copy.ledger().clone(), channel.keeper.clone());
        follower.hold(place, channel);
        let read = if is_cached { SourceRead::Cached(ledger) } else { SourceRead::Fresh(ledger) };
        server.sources.place_read(location, round, &read);
        follower.state().read.insert(place);
        let kept = self.keep(&copy).err().map(|it| it.to_string());
        let refusal = match keeper.memory().relation_of(copy.ledger()) {
            Relation::Forked => Some(FORKED),
            Relation::Foreign => Some(STOPPED),
            Relation::Earlier if held.is_some_and(|it| is_out_of_date(&copy, &it)) => Some(OLDER),
            _ => {
                let has_expired = |now_ms| copy.ledger().has_expired(&copy.name, now_ms);
                server.monitor.now_ms().is_some_and(has_expired).then_some("it has expired")
            }
        };
        let unloadable = follower.state().unloadable.get(&place).cloned();
        let unloadable = unloadable.filter(|it| copy.live().is_ok_and(|live| live == it.0));
        refusal.map(String::from).or(kept).or(unloadable.map(|it| it.1))
    }

    /// Also says whether it is a cache's own copy.
    fn fetch(&mut self) -> Result<(ChannelCopy, bool), Error> {
        let server = self.follower.server;
        let sighting = self.file.read(&server.controls)?;
        let is_cached = sighting.is_cached;
        if let Some((_, copy)) = self.last.as_ref().filter(|it| it.0 == sighting) {
            return Ok((copy.clone(), is_cached));
        }
        let (location, found_at) =
            (&self.follower.locations.at(self.place), sighting.found_at.clone());
        let copy =
            server.loader(&server.controls).channel_from(&sighting.bytes, location, found_at)?;
        (self.last, self.is_kept) = (Some((sighting, copy.clone())), false);
        Ok((copy, is_cached))
    }

    /// The hints of an earlier or a refused file do not replace those of the one that is held.
    fn channel_of(&self, read: &ChannelCopy) -> Result<Channel, String> {
        let (server, game) = (self.follower.server, read.ledger().game());
        let known = self.follower.channels().remove(&self.place);
        let is_another = |it: &Channel| {
            let ours = it.keeper.memory();
            ours.game().id() != game.id() && !ours.game().is_related_to(game)
        };
        if known.as_ref().is_some_and(is_another) {
            return Err(OTHER_GAME.into());
        }
        let keeper = server.keeper(game).map_err(|it| it.to_string())?;
        let is_better = |known: &Channel| match keeper.memory().relation_of(read.ledger()) {
            Relation::Same | Relation::Later => false,
            Relation::Earlier => !read.ledger().follows(known.copy.ledger()),
            Relation::Forked | Relation::Foreign => true,
        };
        let file = known.filter(is_better).map_or(read.file.clone(), |it| it.copy.file);
        Ok(Channel { copy: ChannelCopy { file, ..read.clone() }, keeper })
    }

    fn keep(&mut self, read: &ChannelCopy) -> Result<(), Error> {
        let follower = self.follower;
        let is_in_use =
            follower.channels().get(&self.place).is_some_and(|it| it.copy.file == read.file);
        if !self.is_kept && is_in_use {
            follower.store.channels.keep(read)?;
            self.is_kept = true;
            if follower.channels().len() == follower.locations.len() {
                follower.store.channels.keep_only(&follower.locations.all());
            }
        }
        Ok(())
    }

    fn tell_the_monitor(&self, trouble: Option<String>) {
        let (follower, location) = (self.follower, &self.follower.locations.at(self.place));
        let (name, channel) = (file_name_of(location), follower.channels().remove(&self.place));
        // Players get the site's copy, which may expire sooner than the one that we hold.
        let public = self.last.as_ref().map(|it| &it.1).or(channel.as_ref().map(|it| &it.copy));
        let status = ChannelStatus {
            location: name_of(location),
            state: channel.as_ref().and_then(Channel::state),
            expires_ms: public.and_then(|it| it.ledger().expires_ms(&name)),
            is_unmade: channel.is_none() && follower.state().read.contains(&self.place),
            name,
            trouble,
        };
        follower.server.monitor.note_channel(self.place, status);
    }
}

/// Whether the `held` ledger has changed this very channel since the copy was written.
fn is_out_of_date(copy: &ChannelCopy, held: &Ledger) -> bool {
    let named = |ledger: &Ledger| ledger.channel(&copy.name).map(|it| Vec::from_iter(it.named()));
    held.follows(copy.ledger()) && named(held) != named(copy.ledger())
}
