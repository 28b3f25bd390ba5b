//! A server of whatever some channels list. It goes by the ledger that each game's keeper holds, fetches the
//! releases into its store, and deletes those that are no longer listed.
//!
//! - A server carries the live, next and earlier releases of each channel. Those of one swarm share a node, which dials
//!   under the first channel's live release.
//! - An origin copies a release from beside its manifest or channel, or from its mirrors. A seeder does so only if the
//!   swarm gives it nothing, or the channel is a file.
//! - A release is fetched only if all of it fits on the disk. One that fails is reported, and tried again.
//! - Until a server has read every channel in this run, it deletes only releases that it has seen a channel drop.
//! - A location that has given one game's channel is refused if it gives another's.
//! - A seeder, which no command asks, crosses a fork once all its channels have.
//! - A release with other origins' keys is served only once no other release is.

mod copies;
mod fetching;
mod port;
mod release;
mod seeders;
mod store;
mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_protocol::wire::Contact;
use patchswarm_runtime::{
    ChannelCopy, Controls, GameKeeper, LoneDesk, SourceKind, Swarms, file_name_of, files,
    retire_state,
};
use patchswarm_trust::{ChannelState, PatchId};

use self::port::Port;
use self::store::Store;
use crate::server::{self, Catalog, Folders, Server, Serving, sleep};
use crate::state::INNER;
use crate::{Channels, Config, Error, Event, lock};

type RuntimeError = patchswarm_runtime::Error;

/// Between tries at deleting.
const DELETE_EVERY: Duration = Duration::from_secs(1);

/// Most origins have a release by then, which opens the port for good.
const DESK_AFTER: Duration = Duration::from_millis(500);

/// How long a release waits for the file that says where its manifest lies.
const HINT_WAIT_MAX: Duration = Duration::from_secs(2);

struct Follower<'a> {
    server: &'a Server<'a>,
    /// The channels' paths and URLs. A channel is known by its place in this list.
    locations: &'a Channels,
    store: Store,
    /// Those whose game is known.
    channels: Mutex<BTreeMap<usize, Channel>>,
    /// Those that have been read in this run, or found to be absent.
    read: Mutex<BTreeSet<usize>>,
    /// The releases that have yet to be whole, or to fail, for the first time.
    on_first_fetch: Mutex<BTreeSet<PatchId>>,
    /// See [`Self::awaits_a_hint`].
    unhinted: Mutex<BTreeMap<PatchId, Instant>>,
    /// Why players cannot load that live release, for each channel.
    unloadable: Mutex<BTreeMap<usize, (PatchId, String)>>,
    /// See [`Self::recall_seeders`].
    seeders: Mutex<Vec<Contact>>,
    port: Mutex<Port>,
    swarms: Swarms,
    deleting: Mutex<Deleting>,
}

#[derive(Clone)]
struct Channel {
    /// The latest file that has been read, for its hints.
    copy: ChannelCopy,
    keeper: GameKeeper,
}

#[derive(Default)]
struct Deleting {
    /// The releases that have been listed in this run, until they are deleted.
    once_listed: BTreeSet<PatchId>,
    /// Whether what earlier runs have left is gone too.
    is_tidy: bool,
    tried_at: Option<Instant>,
}

pub(crate) fn run(
    config: &Config,
    locations: &Channels,
    root: &Path,
    controls: &Controls,
    events: &(dyn Fn(Event) + Sync),
) -> Result<(), Error> {
    let key = server::read_key(config)?;
    locations.all().iter().try_for_each(|it| config.trust.admits(it))?;
    let store = Store::open(root)?;
    let folders = Folders {
        state: config.state.clone().unwrap_or_else(|| root.join("state")),
        store: Some(root.into()),
        former_states: config
            .origin
            .iter()
            .map(|it| files::with_suffix(&it.key, ".state"))
            .collect(),
    };
    let server = &Server::open(config, key, folders, controls, events)?;
    let (channels, read, on_first_fetch, unhinted, unloadable, seeders, port, deleting) =
        Default::default();
    let follower = &Follower {
        server,
        locations,
        store,
        channels,
        read,
        on_first_fetch,
        unhinted,
        unloadable,
        seeders,
        port,
        swarms: Swarms::of_a_server(),
        deleting,
    };
    follower.recall();
    let site = config.http.serve(&server.monitor, None, 0)?;
    site.iter().for_each(|it| events(Event::Http { patch: None, address: it.address() }));
    thread::scope(|scope| {
        server.spawn(scope, || follower.watch_all(scope));
        if server.key.is_some() {
            server.spawn(scope, || follower.keep_the_desk_open());
        }
        server.supervise(scope, follower);
    });
    server.finish()
}

impl Channel {
    /// The channel in the ledger that the server goes by, which may be later than the file's.
    fn state(&self) -> Option<ChannelState> {
        self.keeper.memory().ledger()?.channel(&self.copy.name).cloned()
    }

    fn lists_itself(&self, patch: PatchId) -> bool {
        self.copy.ledger().channel(&self.copy.name).is_some_and(|it| it.serves(patch))
    }

    /// The file's hints, with that ledger.
    fn under_the_ledger(&self) -> ChannelCopy {
        let memory = self.keeper.memory();
        self.copy.under(memory.ledger().unwrap_or(self.copy.ledger()))
    }
}

impl Follower<'_> {
    /// Takes up the channels that the store has, so that a restart needs no web server.
    fn recall(&self) {
        let Server { sources, config, .. } = self.server;
        let locations = &self.locations.all();
        locations.iter().for_each(|it| sources.set_place(it, SourceKind::Channel, None));
        for (place, location) in locations.iter().enumerate() {
            if let Some(copy) = self.store.channels.at_start(location, locations, config.trust)
                // The channel's reader tries again, and reports the error.
                && let Ok(keeper) = self.server.keeper(copy.ledger().game())
            {
                self.hold(place, Channel { copy, keeper });
            }
        }
    }

    /// Gives each channel its readers, also one that is added later.
    fn watch_all<'scope>(&'scope self, scope: &'scope thread::Scope<'scope, '_>) {
        let (server, mut watched) = (self.server, 0);
        while !server.controls.is_stopped() {
            for place in std::mem::replace(&mut watched, self.locations.len())..watched {
                if !self.channels().contains_key(&place) {
                    server.sources.set_place(&self.locations.at(place), SourceKind::Channel, None);
                }
                server.spawn(scope, move || self.watch(place));
                if server.key.is_some() {
                    server.spawn(scope, move || self.watch_manifests(place));
                }
            }
            thread::sleep(server::TICK);
        }
    }

    /// The studio must reach an origin that has no release to serve. It may be waiting for that origin's receipt
    /// before it signs one, or have to fold in the origin's ledger.
    fn keep_the_desk_open(&self) {
        let Server { key, config, keepers, controls, .. } = self.server;
        let Some((key, origin)) = key.as_ref().zip(config.origin.as_ref()) else { return };
        let open = || {
            let held = keepers.all().into_iter().filter_map(|it| it.memory().ledger().cloned());
            let shown = self.channels().into_values().map(|it| it.copy.ledger().clone());
            let own = held
                .chain(shown)
                .find_map(|ledger| ledger.keys().running_origins().find(|it| it.key == key.id()))?;
            Some(LoneDesk::open((key, &own), origin.listen, origin.limits, keepers))
        };
        sleep(DESK_AFTER, controls);
        while !controls.is_stopped() {
            lock(&self.port).staff(open);
            sleep(DESK_AFTER, controls);
        }
    }

    fn hold(&self, place: usize, channel: Channel) {
        self.server.sources.set_place(
            &self.locations.at(place),
            SourceKind::Channel,
            Some(&channel.keeper),
        );
        lock(&self.channels).insert(place, channel);
        self.announce_the_channels();
    }

    fn channels(&self) -> BTreeMap<usize, Channel> {
        lock(&self.channels).clone()
    }

    /// Tells the monitor what they list, and the keepers: the studio asks which channels an origin follows, and a
    /// player why a release is not served.
    fn announce_the_channels(&self) {
        let channels = self.channels();
        for (&place, channel @ Channel { keeper, .. }) in &channels {
            channel
                .state()
                .into_iter()
                .for_each(|it| self.server.monitor.note_channel_state(place, it));
            let is_its = |place: &usize| channels.get(place).is_none_or(|it| it.keeper.is(keeper));
            let places = Vec::from_iter((0..self.locations.len()).filter(is_its));
            let states = places.iter().filter_map(|it| channels.get(it)?.state());
            let named = states.flat_map(|it| Vec::from_iter(it.named())).collect();
            keeper.set_channels(
                places.iter().map(|&it| file_name_of(&self.locations.at(it))).collect(),
                named,
            );
        }
    }

    /// Whether all may be deleted that is not listed. A channel that has not been read in this run may list what the
    /// store does not know of, so until then only what another has dropped may go.
    fn knows_all(&self) -> bool {
        let (read, channels) = (lock(&self.read).len(), self.channels());
        read == self.locations.len()
            && !channels.is_empty()
            && channels.values().all(|it| it.keeper.has_read_a_source())
    }

    /// Deletes all else, or `only` those of it. Returns false if it is too early to tell.
    fn keep_only(&self, wanted: &BTreeSet<PatchId>, only: Option<&BTreeSet<PatchId>>) -> bool {
        let give_up =
            |error: &RuntimeError| tracing::warn!(%error, "an old release stays on the disk");
        self.recall_seeders();
        let states = files::children(&self.server.state.join(INNER)).inspect_err(give_up);
        for state in states.iter().flatten().filter(|it| it.is_dir()) {
            let has = |all: &BTreeSet<_>| all.iter().any(|it| state.ends_with(format!("{it:.16}")));
            if !has(wanted) && only.is_none_or(has) {
                retire_state(state).inspect_err(give_up).ok();
            }
        }
        self.store.keep_only(wanted, only).inspect_err(give_up).unwrap_or(true)
    }

    /// Whether a release that has been dropped still takes its disk.
    fn is_about_to_delete(&self) -> bool {
        let listed = self.listed();
        !lock(&self.deleting).once_listed.is_subset(&listed)
    }

    /// Each release to be served, with the place of the first channel that names it for players.
    fn listing(&self) -> BTreeMap<PatchId, Option<usize>> {
        let mut listing = BTreeMap::<_, Option<usize>>::new();
        for (place, state) in
            self.channels().iter().filter_map(|(&place, it)| Some((place, it.state()?)))
        {
            for patch in state.served() {
                let named_on = listing.entry(patch).or_default();
                *named_on = named_on.or(state.names(patch).then_some(place));
            }
        }
        listing
    }

    /// The channel by which to fetch a release: if possible, one whose own file lists it, and so says where it lies.
    fn channel_for(&self, patch: PatchId) -> Option<Channel> {
        let serving = self
            .channels()
            .into_values()
            .filter(|it| it.state().is_some_and(|it| it.serves(patch)));
        serving.min_by_key(|it| !it.lists_itself(patch))
    }

    /// A neighbour, the store or another channel may bring the ledger that lists a release before its own channel's
    /// file does. The channels are then read out of turn.
    fn awaits_a_hint(&self, patch: PatchId) -> bool {
        let mut unhinted = lock(&self.unhinted);
        if self.store.is_whole(patch)
            || self.channel_for(patch).is_none_or(|it| it.lists_itself(patch))
        {
            unhinted.remove(&patch);
            return false;
        }
        let since = unhinted.entry(patch).or_insert_with(|| {
            self.server.keepers.ask_for_reads();
            Instant::now()
        });
        since.elapsed() < HINT_WAIT_MAX
    }
}

impl Catalog for Follower<'_> {
    fn listed(&self) -> BTreeSet<PatchId> {
        self.listing().into_keys().collect()
    }

    /// One at a time. Live releases come first, and earlier ones then find most of their objects here.
    fn due(&self, running: &BTreeSet<PatchId>) -> Vec<PatchId> {
        let mut on_first_fetch = lock(&self.on_first_fetch);
        on_first_fetch.retain(|it| running.contains(it));
        let is_due = |(patch, named_on): &(PatchId, Option<usize>)| {
            !running.contains(patch)
                && !self.awaits_a_hint(*patch)
                && (named_on.is_some() || on_first_fetch.is_empty() || self.store.is_whole(*patch))
        };
        let next =
            self.listing().into_iter().filter(is_due).min_by_key(|it| it.1.unwrap_or(usize::MAX));
        let next = Vec::from_iter(next.map(|it| it.0));
        on_first_fetch.extend(&next);
        self.announce_the_channels();
        lock(&self.deleting).once_listed.extend(&next);
        next
    }

    fn serve(&self, serving: &Serving) {
        release::serve(self, serving);
    }

    fn tidy(&self, running: &BTreeSet<PatchId>) {
        // Asked first, since a channel may be read at any moment.
        let knows_all = self.knows_all();
        if lock(&self.read).len() == self.locations.len()
            && !self.channels().is_empty()
            && let Err(error) = self.server.sources.check_settings()
        {
            return self.server.fail(error);
        }
        let states = Vec::from_iter(self.channels().values().filter_map(Channel::state));
        self.swarms.prefer(states.iter().flat_map(ChannelState::served).collect());
        let listed = self.listed();
        let wanted = &listed | running;
        let mut deleting = lock(&self.deleting);
        deleting.once_listed.extend(listed);
        let dropped = &deleting.once_listed - &wanted;
        let is_due = !dropped.is_empty() || (knows_all && !deleting.is_tidy);
        if !is_due || deleting.tried_at.is_some_and(|it| it.elapsed() < DELETE_EVERY) {
            return;
        }
        let is_done = self.keep_only(&wanted, (!knows_all).then_some(&dropped));
        (deleting.is_tidy, deleting.tried_at) = (is_done && knows_all, Some(Instant::now()));
        for patch in dropped.into_iter().filter(|_| is_done) {
            deleting.once_listed.remove(&patch);
            tracing::info!(%patch, "no channel lists this release any more");
            patchswarm_runtime::return_freed_memory();
            (self.server.events)(Event::Dropped(patch));
        }
    }
}
