//! The loop that feeds a state machine and carries out what it asks.
//!
//! Each turn takes whatever is ready, reads the clocks once, and runs the machine. Only after the
//! turn's events are on record do its messages and reports leave.

mod addresses;
pub(crate) mod backlog;
mod budget;
mod caller;
mod chore;
mod farewell;
mod frames;
mod game_keeper;
mod holding;
mod keeper;
mod kept_statements;
mod leaving;
mod links;
mod memos;
mod mirror_probes;
mod mirrors;
mod notes;
mod outputs;
mod own_address;
mod port_faults;
mod proof_reads;
mod proofs;
mod release;
mod reporting;
mod saving;
mod seeders;
mod stalls;
mod statements;
mod ticketless;
mod time_service;
mod turns;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use patchswarm_protocol::statements::Heard;
use patchswarm_protocol::store::{Job, Outcome, Store};
use patchswarm_protocol::{
    Afterwards, BUSY_LINKS, Goal, Input, Machine, Role, Settings, Surroundings, Time,
};
use patchswarm_trust::{PatchId, PeerId};
use tokio::task::JoinSet;

use crate::clock::{Clock, Reading};
use crate::controls::Wishes;
use crate::files::FileContext;
use crate::opened::{Build, OpenedRelease};
use crate::record::Record;
use crate::state::Kept;
use crate::swarms::Inbox;
use crate::time_servers::TimeServers;
use crate::workers::{Workers, joined};
use crate::{Controls, Error, Options, Report, Totals};
use budget::Budget;
pub use caller::{ask_without_a_peer, exchange_statements, exchange_unless_stopped};
pub use farewell::report_failure;
use game_keeper::KeeperLink;
use holding::Sharing;
use keeper::Keeper;
use leaving::Leaving;
pub(crate) use links::Links;
pub use links::open_port;
use mirrors::Mirrors;
use release::{Release, Stir};
use ticketless::Ticketless;
pub(crate) use turns::Timer;
use turns::Turns;

/// What a node has besides its first release.
pub(crate) struct OpenedNode {
    pub(crate) settings: Settings,
    pub(crate) kept: Kept,
    pub(crate) clock: Clock,
    pub(crate) record: Record,
    /// If further releases may join it.
    pub(crate) inbox: Option<Inbox>,
}

/// How often progress is sampled and reported.
const TICK: Duration = Duration::from_secs(1);

/// The most inputs from one source in a turn, so that a flood delays a reply only a little.
const BATCH_MAX: usize = 128;

pub(crate) struct Driver {
    machine: Box<dyn Machine>,
    /// Those that the node holds, the lead first. Only a node that is [shared](Self::sharing) has several.
    releases: Vec<Release>,
    /// The one that the node began with, which its orders do not name.
    first: PatchId,
    sharing: Option<Sharing>,
    /// The peers that are closing their files while the node goes on.
    departures: JoinSet<()>,
    links: Links,
    mirrors: Mirrors,
    /// The goal and what follows the download, as the node was last told them.
    goal: Option<(Goal, Instant)>,
    store: Arc<Store>,
    /// The first release's file or folder, which a failed job's error names.
    path: std::path::PathBuf,
    workers: Workers,
    keeper: Keeper,
    clock: Clock,
    time_servers: TimeServers,
    /// What was last reported, at an origin that has no time servers.
    own_clock_is_synchronised: Option<bool>,
    record: Record,
    role: Role,
    budget: Budget,
    game_keeper: KeeperLink,
    own_address: own_address::OwnAddress,
    /// As last reported.
    port_faults: Vec<crate::PortFault>,
    /// The events since the lead was last [credited](Self::credit_the_lead), and the bytes until then.
    totals: Totals,
    credited: [u64; 3],
    /// The wait before this run, and when this run began.
    waited: (Duration, Time),
    /// What the machine was last told in [`Input::ReadyLinks`].
    ready_links: usize,
    /// And in [`Input::SendRoom`].
    send_room: usize,
    /// Names the last census that was reported.
    census_at_ms: u64,
    /// The last that were reported.
    surroundings: Option<Surroundings>,
    /// The reports that still hold, for a peer that joins.
    standing: Vec<Report>,
    /// The present turn's time.
    at: Reading,
    next_tick: Time,
    /// For a node that has no peer left.
    leaving: Leaving,
    /// Origins turn us away at every dial, but the user is told once.
    turned_away: bool,
    ticketless: Option<Ticketless>,
    /// Those convicted in this run whom the user has not been told of yet.
    untold: BTreeSet<PeerId>,
    /// The present turn's inputs, and what it holds back until its end.
    inputs: Vec<Input>,
    jobs: Vec<Job>,
    news: Vec<Report>,
}

impl Driver {
    /// `None` if it has failed, and has told the release's peer so.
    pub(crate) fn start(
        release: OpenedRelease,
        node: OpenedNode,
        links: Links,
        build: Build,
    ) -> Option<Self> {
        let OpenedNode { settings, kept, mut clock, record, inbox } = node;
        let (options, patch, role) =
            (release.options.clone(), release.custody.patch().clone(), settings.role);
        // A release's own folder may be deleted while its node goes on.
        let folder = options.folder_of_proofs().unwrap_or(&options.state);
        patch.store.set_page_file(Arc::new(crate::patch::PageFile::new(folder.into())));
        let workers = Workers::start(&patch.store, role).map_err(Error::System);
        let (workers, time_servers) =
            match workers.and_then(|it| Ok((it, time_service::time_servers(&options)?))) {
                Ok(started) => started,
                Err(error) => {
                    release.reply.give(Err(error));
                    return None;
                }
            };
        let (at, waited, keeper) =
            (clock.read(), settings.waited, Keeper::new(kept, role, &options));
        let (machine, mirrors) =
            (build(settings, at.now, links.network()), Mirrors::new(&options, at.now.monotonic));
        let numbering = machine.node().catalogue().numberings()[0].clone();
        let mut driver = Self {
            releases: vec![Release::new(
                options.manifest.clone(),
                numbering,
                mirrors.client.clone(),
            )],
            first: options.manifest.id(),
            sharing: inbox.map(Sharing::new),
            departures: JoinSet::new(),
            machine,
            links,
            mirrors,
            goal: None,
            path: patch.file.name().into(),
            store: patch.store,
            workers,
            keeper,
            clock,
            time_servers,
            own_clock_is_synchronised: None,
            record,
            role,
            budget: Budget::new(),
            game_keeper: KeeperLink::new(options.keeper.clone()),
            own_address: Default::default(),
            port_faults: Vec::new(),
            totals: Totals::default(),
            credited: [0; 3],
            waited: (waited, at.now.monotonic),
            ready_links: 0,
            send_room: usize::MAX,
            census_at_ms: 0,
            surroundings: None,
            standing: Vec::new(),
            at,
            next_tick: at.now.monotonic + TICK,
            leaving: Leaving::default(),
            turned_away: false,
            ticketless: Ticketless::of(role, &options.manifest, release.ticket.as_ref()),
            untold: BTreeSet::new(),
            // Before the first links open, or all of them would be asked at once.
            inputs: vec![Input::DownlinkLimit(options.limits.down)],
            jobs: Vec::new(),
            news: Vec::new(),
        };
        driver.inputs.extend(options.surveys.then_some(Input::StartSurveys));
        driver.await_successors();
        driver.seat(0, release);
        driver.tell_of_the_system(&options);
        Some(driver)
    }

    fn tell_of_the_system(&mut self, options: &Options) {
        self.tell_of_clocks(options);
        let own = options.public_address.map(Into::into).or(self.links.network().own_address());
        self.inputs.extend(own.map(Input::OwnAddress));
    }

    /// Returns once every peer has been told how it has ended. A failure of the node is the lead's, and stops the others.
    pub(crate) async fn run(mut self, timer: Timer) {
        let served = self.take_turns(timer).await;
        self.sharing.iter_mut().for_each(Sharing::close);
        self.at = self.clock.read();
        self.record_a_sample();
        let (count, withdrawal) =
            (self.releases.len(), |it: &Release| it.manifest.withdrawal().map(String::from));
        let take = |at| Some((self.take_peer(at)?, withdrawal(&self.releases[at])));
        let mut peers = Vec::from_iter((0..count).filter_map(take));
        let recorded = self.record.flush();
        let (contacts, now) = (self.machine.node().contacts_to_keep(), self.at.now);
        let keep_notes = async {
            for (peer, _) in &mut peers {
                let kept = peer.notes.finish(contacts.clone(), now).await;
                kept.unwrap_or_else(|error| peer.fail(error));
            }
        };
        let ((), (), kept) = tokio::join!(self.links.shutdown(), keep_notes, self.keeper.finish());
        self.news = self.keeper.memos.flush().await;
        let failure = served.and(recorded).and(kept).err();
        match peers.first_mut() {
            Some((lead, _)) => {
                self.news.drain(..).for_each(|report| lead.reports.send(report));
                lead.failure = failure.or(lead.failure.take());
            }
            None => {
                self.deliver_news();
                failure.inspect(|error| tracing::warn!(%error, "nothing is traded until the next download begins"));
            }
        }
        // No job may run once a peer has ended.
        drop((self.workers, self.store, self.releases));
        for (peer, withdrawal) in peers {
            peer.end(withdrawal, self.role).await;
        }
        self.departures.join_all().await;
    }

    /// Runs the machine on all that has come.
    async fn feed(&mut self) -> Result<(), Error> {
        self.take_call().await?;
        let enough = if self.role == Role::Player { BUSY_LINKS.0 } else { usize::MAX };
        let ready_links = self.links.network().ready_links().min(enough);
        if std::mem::replace(&mut self.ready_links, ready_links) != ready_links {
            self.inputs.push(Input::ReadyLinks(ready_links));
        }
        // A player's few links never come near the transport's budget.
        if self.role != Role::Player {
            let room =
                self.links.network().send_room() / self.links.manifest().layout().block_len();
            if std::mem::replace(&mut self.send_room, room) != room {
                self.inputs.push(Input::SendRoom(room));
            }
        }
        self.inputs.extend(self.keeper.take_shared(self.machine.node()));
        self.links.gather(&mut self.inputs);
        self.game_keeper.put_news_first(self.releases.iter().map(Release::id), &mut self.inputs);
        self.inputs.iter().for_each(|it| self.own_address.note(it));
        for Release { manifest, peer, .. } in &mut self.releases {
            let news = peer.as_mut().and_then(|it| it.notes.statements.take_news());
            self.inputs.extend(news.map(|it| Input::StatementsOf(manifest.id(), it)));
        }
        for _ in 0..BATCH_MAX {
            let Some(outcome) = self.workers.try_finished() else { break };
            self.take_outcome(outcome)?;
        }
        // After gathering, so that nothing is dated earlier than it arrived.
        self.at = self.clock.read();
        let now = self.at.now;

        // What the machine said when it was made comes first.
        self.deliver_read_proofs();
        self.carry_out().await?;
        self.declare_expulsions();
        for at in 0..self.releases.len() {
            self.take_finished(at).await?;
        }
        let mut inputs = std::mem::take(&mut self.inputs);
        let has_inputs = !inputs.is_empty();
        for input in inputs.drain(..) {
            self.machine.handle_among_others(now, input);
            self.carry_out().await?;
        }
        inputs.append(&mut self.inputs);
        self.inputs = inputs;
        if has_inputs || self.machine.wake_at() <= now.monotonic {
            self.machine.handle(now, Input::Woke);
            self.carry_out().await?;
        }
        if self.machine.node().is_in_a_hurry() {
            self.links.network().hurry();
        }
        Ok(())
    }

    /// All that a peer no longer does once the patch is withdrawn.
    async fn work(&mut self) -> Result<(), Error> {
        let now = self.at.now;
        self.mind_budget();
        self.use_mirrors().await?;
        if self.next_tick <= now.monotonic {
            self.next_tick = now.monotonic + TICK;
            self.mind_time_service();
            self.look_for_a_ticket();
            self.probe_mirrors();
            self.limit_mirrors();
            self.watch_for_stalls();
            self.sample();
            self.inputs.push(Input::UplinkSpeed(self.links.network().uplink_speed()));
            self.inputs.push(Input::DownlinkLimit(self.wishes().limits.down));
            self.inputs.extend(self.links.network().downlink_speed().map(Input::DownlinkSpeed));
            self.inputs.push(Input::SlowDownlink(self.links.network().slow_downlink()));
            if self.role == Role::Seeder {
                let links = self.machine.node().progress().links as usize;
                self.inputs.push(self.links.places(links, TICK));
            }
            self.tick_peers();
            self.expect_the_end();
            self.keeper.tick();
            self.inputs.extend(self.keeper.proofs.scrub().await.map(Input::ProofLost));
            self.tidy_releases().await?;
        }
        let awaits_clearance =
            self.releases[0].peer.as_ref().is_some_and(|it| it.saving.awaits_clearance);
        let must_wait = |job: &mut Job| awaits_clearance && job.uses_the_patch();
        let waiting = Vec::from_iter(self.jobs.extract_if(.., must_wait));
        self.workers.submit(&mut self.jobs);
        self.jobs.extend(waiting);
        Ok(())
    }

    fn tick_peers(&mut self) {
        let (now, node, sent_bytes) = (self.at.now, self.machine.node(), self.sent_in_all());
        for Release { peer, numbering, withdrawn_at, .. } in &mut self.releases {
            match peer {
                Some(peer) if withdrawn_at.is_some() => peer.notes.statements.tick(now.monotonic),
                Some(peer) => {
                    peer.saving.tick(node, numbering);
                    peer.notes.sent_bytes = sent_bytes;
                    peer.notes.tick(now, || node.contacts_to_keep());
                }
                None => {}
            }
        }
    }

    async fn flush(&mut self) -> Result<(), Error> {
        self.start_looks();
        self.keeper.flush().await;
        self.news.extend(self.keeper.memos.flush().await);
        self.record.flush()?;
        self.links.flush();
        self.deliver_news();
        Ok(())
    }

    async fn use_mirrors(&mut self) -> Result<(), Error> {
        let (now, node) = (self.at.now, self.machine.node());
        let is_refused = self.turned_away || self.ticketless.is_some();
        self.mirrors.advance(now.monotonic, node, is_refused, &self.links);
        self.news.append(&mut self.mirrors.news);
        for input in std::mem::take(&mut self.mirrors.inputs) {
            self.machine.handle(now, input);
        }
        self.carry_out().await
    }

    fn take_outcome(&mut self, outcome: std::io::Result<Outcome>) -> Result<(), Error> {
        // Its file may be deleted by now.
        if self.machine.node().is_withdrawn() {
            return Ok(());
        }
        let outcome = outcome.to("read or write", &self.path)?;
        self.inputs.push(Input::Done(outcome));
        Ok(())
    }

    /// Those of the lead's peer or, while a player has none, its own.
    fn controls(&self) -> Option<&Controls> {
        let lead = self.releases.iter().find_map(|it| Some(&it.peer.as_ref()?.controls));
        lead.or_else(|| Some(&self.player()?.controls))
    }

    fn wishes(&self) -> Wishes {
        let wishes = self.controls().map_or_else(|| Controls::default().wishes(), Controls::wishes);
        Wishes {
            leave: wishes.leave || self.sharing.as_ref().is_some_and(|it| it.is_closing),
            ..wishes
        }
    }

    fn take_wishes(&mut self) {
        let Wishes { limits, manners, goal, unconfirmed, least_kbit, .. } = self.wishes();
        let (lead, controls) =
            (self.releases[0].id(), self.controls().cloned().unwrap_or_default());
        self.inputs
            .extend(unconfirmed.then_some(Input::StatementsOf(lead, Heard::GoOnUnconfirmed)));
        self.links.network().set_limits(limits.up, limits.down);
        self.links.network().set_playing(manners.playing);
        if self.goal.replace(goal) != Some(goal) {
            // It may have been set long before this peer started.
            let deadline = goal.0.deadline.map(|time| time.saturating_sub(goal.1.elapsed()));
            self.inputs.push(Input::Goal(Goal { deadline, ..goal.0 }));
        }
        self.tell_of_afterwards();
        self.limit_mirrors();
        let allow = self.allow();
        self.inputs.push(allow);
        if self.role != Role::Player {
            self.inputs.push(Input::LeastSpeed(least_kbit));
            self.inputs.extend(controls.seeders().map(Input::Seeders));
        }
        self.inputs.extend(controls.take_wanted_proofs().into_iter().map(Input::FetchProof));
    }

    /// What a restart finds on the disk says nothing of how fast the rest will come.
    fn expect_the_end(&mut self) {
        let node = self.machine.node();
        if let Some(peer) = self.releases[0].peer.as_mut().filter(|it| it.saved_at.is_none())
            && self.role == Role::Player
            && node.unread_bytes() == 0
        {
            let missing =
                peer.saving.patch().wanted_bytes().saturating_sub(node.progress().held_bytes());
            peer.saving.expect_the_end(missing);
            self.tell_of_afterwards();
        }
    }

    fn tell_of_afterwards(&mut self) {
        let Wishes { time_afterwards, bytes_afterwards: bytes, .. } = self.wishes();
        let hashing = self.releases[0].peer.as_ref().map(|it| it.saving.hashing_time);
        let time = time_afterwards.unwrap_or_default().saturating_add(hashing.unwrap_or_default());
        self.inputs.push(Input::Afterwards(Afterwards { time, bytes }));
    }

    fn take_stir(&mut self, at: usize, stir: Stir) {
        match stir {
            Stir::Heard(heard) => {
                self.releases[at].peer.iter_mut().for_each(|it| it.notes.statements.mend(&heard));
                self.inputs.push(Input::StatementsOf(self.releases[at].id(), *heard));
            }
            // It would call the origins, which would ban us. Its asker turns elsewhere.
            Stir::Question(_) if self.ticketless.is_some() => {}
            Stir::Question(question) => self.ask(at, question),
            Stir::Wishes => self.take_wishes(),
            Stir::Chore => {}
        }
    }
}

impl Turns for Driver {
    async fn turn(&mut self) -> Result<Option<(Time, Time)>, Error> {
        self.feed().await?;
        let now = self.at.now.monotonic;
        if !self.machine.node().is_withdrawn() {
            self.work().await?;
        } else if self.next_tick <= now {
            self.next_tick = now + TICK;
            self.tick_peers();
            // A player stays for some seconds, to tell its neighbours.
            if self.role == Role::Player {
                self.sample();
            }
            self.tidy_releases().await?;
        }
        self.flush().await?;

        let stay = self.see_off_peers().await?;
        let deadline = self.machine.wake_at().min(self.next_tick);
        Ok((!stay.is_zero()).then(|| (now, deadline.min(now + stay.min(TICK)))))
    }

    fn is_impatient(&self) -> bool {
        self.machine.node().awaits_a_verdict()
    }

    async fn wait(&mut self) -> Result<(), Error> {
        tokio::select! {
            input = self.links.next() => self.inputs.push(input),
            outcome = self.workers.finished() => self.take_outcome(outcome)?,
            fetched = self.mirrors.fetched() => {
                let now = self.at.now.monotonic;
                self.inputs.extend(fetched.and_then(|it| self.mirrors.take(now, it)));
            }
            (at, stir) = Release::first_stirred(&mut self.releases) => self.take_stir(at, stir),
            () = Sharing::stirred(self.sharing.as_mut()) => self.take_wishes(),
            () = self.game_keeper.changed() => {}
            Some(answer) = self.time_servers.answer() => self.inputs.push(answer),
            result = self.keeper.finished() => result?,
        }
        Ok(())
    }
}
