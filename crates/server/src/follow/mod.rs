//! A server of whatever some channels list. It goes by the ledger that each game's keeper holds, fetches the
//! releases into its store, and deletes those that are no longer listed.
//!
//! - A server carries the live, next and earlier releases of each channel. Those of one swarm share a node, which dials
//!   under the first channel's live release.
//! - A node holds 64 releases. Those that a channel names for players come first, and the rest are reported.
//! - An origin copies a release from beside its manifest or channel, or from its mirrors. A seeder does so only if the
//!   swarm gives it nothing, or the channel is a file.
//! - A release is fetched only if all of it fits on the disk. One that fails is reported, and tried again.
//! - Until a server has read every channel in this run, it deletes only releases that it has seen a channel drop.
//! - A location that has given one game's channel is refused if it gives another's.
//! - A seeder, which no command asks, crosses a fork once all its channels have.
//! - A release with other origins' keys is served only once no other release is. A withdrawn one that lists a
//!   revoked origin gives way.

mod copies;
mod fetching;
mod plan;
mod port;
mod release;
mod seeders;
mod store;
mod sweeping;
mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_protocol::wire::{Contact, RELEASES_MAX};
use patchswarm_runtime::{
    ChannelCopy, Code, Controls, GameKeeper, LoneDesk, SourceKind, Swarms, file_name_of, files,
};
use patchswarm_trust::{ChannelState, GameId, PatchId, PeerId};

use self::plan::{LeftOut, Plan};
use self::port::Port;
use self::store::Store;
use self::sweeping::Deleting;
use crate::server::{self, Catalog, Folders, Server, Serving};
use crate::{Channels, Config, Error, Event, NamedGame, lock};

type RuntimeError = patchswarm_runtime::Error;

/// Most origins have a release by then, which opens the port for good.
const DESK_AFTER: Duration = Duration::from_millis(500);

/// How long a release waits for the file that says where its manifest lies.
const HINT_WAIT_MAX: Duration = Duration::from_secs(2);

struct Follower<'a> {
    server: &'a Server<'a>,
    /// The channels' paths and URLs. A channel is known by its place in this list.
    locations: &'a Channels,
    /// Adds to those, if the ledger is what lists them.
    game: Option<&'a NamedGame>,
    store: Store,
    port: Mutex<Port>,
    swarms: Swarms,
    /// Never held while the disk or the web is asked.
    state: Mutex<State>,
}

/// All that a follower has learnt in this run.
#[derive(Default)]
struct State {
    /// Those whose game is known.
    channels: BTreeMap<usize, Channel>,
    /// Those that have been read in this run, or found to be absent.
    read: BTreeSet<usize>,
    /// The releases that have yet to be whole, or to fail, for the first time.
    on_first_fetch: BTreeSet<PatchId>,
    /// See [`Follower::awaits_a_hint`].
    unhinted: BTreeMap<PatchId, Instant>,
    /// Why players cannot load that live release, for each channel.
    unloadable: BTreeMap<usize, (PatchId, String)>,
    /// See [`Follower::recall_seeders`].
    seeders: Vec<Contact>,
    /// The origins that each release's manifest lists, for as long as a channel lists the release.
    origins: BTreeMap<PatchId, Vec<PeerId>>,
    /// Those that have been reported as left out.
    left_out: BTreeSet<PatchId>,
    deleting: Deleting,
}

#[derive(Clone)]
struct Channel {
    /// The latest file that has been read, for its hints.
    copy: ChannelCopy,
    keeper: GameKeeper,
}

pub(crate) fn run(
    config: &Config,
    (locations, game): (&Channels, Option<&NamedGame>),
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
    let (port, state, swarms) = (Mutex::default(), Mutex::default(), Swarms::of_a_server());
    let follower = &Follower { server, locations, game, store, port, swarms, state };
    game.inspect(|it| it.recall_at(server));
    follower.recall();
    let site = config.http.serve(&server.monitor, None, 0)?;
    site.iter().for_each(|it| events(Event::Http { patch: None, address: it.address() }));
    thread::scope(|scope| {
        server.spawn(scope, || follower.watch_all(scope));
        game.and_then(|it| server.spawn(scope, move || it.watch_for(server)));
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
        let (places, locations) = (self.places(), &self.locations.all());
        locations.iter().for_each(|it| sources.set_place(it, SourceKind::Channel, None));
        for place in places {
            let location = &self.locations.at(place);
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
        let (server, mut watched) = (self.server, BTreeSet::new());
        let mut changes = server.changes().and(self.locations.changes());
        while !server.controls.is_stopped() {
            for place in self.places().into_iter().filter(|&it| watched.insert(it)) {
                if !self.channels().contains_key(&place) {
                    server.sources.set_place(&self.locations.at(place), SourceKind::Channel, None);
                }
                server.spawn(scope, move || self.watch(place));
                if server.key.is_some() {
                    server.spawn(scope, move || self.watch_manifests(place));
                }
            }
            changes.wait(Duration::MAX);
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
        controls.sleep(DESK_AFTER);
        while !controls.is_stopped() {
            lock(&self.port).staff(open);
            controls.sleep(DESK_AFTER);
        }
    }

    fn hold(&self, place: usize, channel: Channel) {
        self.server.sources.set_place(
            &self.locations.at(place),
            SourceKind::Channel,
            Some(&channel.keeper),
        );
        self.state().channels.insert(place, channel);
        self.announce_the_channels();
    }

    fn channels(&self) -> BTreeMap<usize, Channel> {
        self.state().channels.clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    /// Of all the channels, also any that the game's ledger has just got.
    fn places(&self) -> Vec<usize> {
        self.game.map_or(self.locations, NamedGame::channels).places()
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
            let places = Vec::from_iter(self.locations.places().into_iter().filter(is_its));
            let states = places.iter().filter_map(|it| channels.get(it)?.state());
            let named = states.flat_map(|it| Vec::from_iter(it.named())).collect();
            keeper.set_channels(
                places.iter().map(|&it| file_name_of(&self.locations.at(it))).collect(),
                named,
            );
        }
    }

    /// Whether every channel has been read in this run.
    fn knows_all(&self) -> bool {
        let channels = self.channels();
        // The read that has brought a ledger may have brought a channel too, so the places are looked at afterwards.
        !channels.is_empty()
            && channels.values().all(|it| it.keeper.has_read_a_source())
            && self.places().iter().all(|it| self.state().read.contains(it))
    }

    fn plan(&self) -> Plan {
        Plan::of(&self.look(), &self.in_the_way())
    }

    /// The withdrawn releases that list a revoked origin. None is in the way until a release that stands wants the port.
    fn in_the_way(&self) -> BTreeSet<PatchId> {
        let state = self.state();
        let memories = Vec::from_iter(state.channels.values().map(|it| it.keeper.memory()));
        let is_withdrawn =
            |patch: PatchId| memories.iter().any(|it| it.withdrawal(patch).is_some());
        let is_revoked = |&key: &PeerId| memories.iter().any(|it| it.is_revoked(key));
        let is_wanted = !state.origins.keys().all(|&it| is_withdrawn(it));
        let old = state
            .origins
            .iter()
            .filter(|it| is_wanted && is_withdrawn(*it.0) && it.1.iter().any(is_revoked));
        old.map(|it| *it.0).collect()
    }

    /// The channels as they are now. Those of one game are all from one ledger.
    fn look(&self) -> Vec<(usize, GameId, ChannelState)> {
        let mut memories = BTreeMap::new();
        let state_of = |(place, Channel { copy, keeper })| {
            let memory = keeper.memory();
            let game = memory.game().id();
            let ledger = memories.entry(game).or_insert(memory).ledger()?;
            Some((place, game, ledger.channel(&copy.name)?.clone()))
        };
        self.channels().into_iter().filter_map(state_of).collect()
    }

    /// Tells the monitor and the owner of each release that is left out, once it has ended.
    fn report_the_left_out(&self, plan: &Plan, running: &BTreeSet<PatchId>) {
        let (server, now) =
            (self.server, &BTreeSet::from_iter(plan.left_out.keys().copied()) - running);
        let before = std::mem::replace(&mut self.state().left_out, now.clone());
        (&(&before - &now) - running).into_iter().for_each(|it| server.monitor.forget(it));
        for &patch in now.difference(&before) {
            let message = &match plan.left_out[&patch] {
                LeftOut::NoRoom => format!(
                    "a server carries at most {RELEASES_MAX} releases of a game, and its channels list more; promote \
                     with a lower --earlier"
                ),
                LeftOut::InTheWay => {
                    "it is withdrawn, and lists a revoked origin; promote another in its place"
                        .into()
                }
            };
            tracing::warn!(%patch, reason = message, "not served");
            server.monitor.note_failure(patch, Code::Manifest, message);
            (server.events)(Event::Ended { patch, message });
        }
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
        if self.store.is_whole(patch)
            || self.channel_for(patch).is_none_or(|it| it.lists_itself(patch))
        {
            self.state().unhinted.remove(&patch);
            return false;
        }
        let since = *self.state().unhinted.entry(patch).or_insert_with(|| {
            self.server.keepers.ask_for_reads();
            Instant::now()
        });
        since.elapsed() < HINT_WAIT_MAX
    }
}

impl Catalog for Follower<'_> {
    fn listed(&self) -> BTreeSet<PatchId> {
        self.plan().listed()
    }

    /// One at a time.
    fn due(&self, running: &BTreeSet<PatchId>) -> Vec<PatchId> {
        let plan = self.plan();
        self.report_the_left_out(&plan, running);
        self.state()
            .origins
            .retain(|it, _| plan.carried.contains_key(it) || plan.left_out.contains_key(it));
        self.state().on_first_fetch.retain(|it| running.contains(it));
        let is_fetching = !self.state().on_first_fetch.is_empty();
        let is_whole = |it| self.store.is_whole(it);
        let next = plan.next(running, is_fetching, is_whole, |it| !self.awaits_a_hint(it));
        self.announce_the_channels();
        let mut state = self.state();
        state.on_first_fetch.extend(next);
        state.deleting.once_listed.extend(next);
        Vec::from_iter(next)
    }

    fn serve(&self, serving: &Serving) {
        release::serve(self, serving);
    }

    fn tidy(&self, running: &BTreeSet<PatchId>) {
        // Asked first, since a channel may be read at any moment.
        let knows_all = self.knows_all();
        let has_read_all = self.state().read.len() == self.locations.len();
        if has_read_all
            && !self.channels().is_empty()
            && let Err(error) = self.server.sources.check_settings()
        {
            return self.server.fail(error);
        }
        let channels = self.look();
        self.swarms.prefer(channels.iter().flat_map(|it| it.2.served()).collect());
        self.sweep(&Plan::of(&channels, &self.in_the_way()), running, knows_all);
    }
}
