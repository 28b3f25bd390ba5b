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
mod keeper;
mod kept_statements;
mod leaving;
mod links;
mod memos;
mod mirror_probes;
mod mirrors;
mod outputs;
mod own_address;
mod port_faults;
mod proof_reads;
mod proofs;
mod saving;
mod seeders;
mod stalls;
mod statements;
mod time_service;
mod turns;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use patchswarm_protocol::statements::{Heard, Place};
use patchswarm_protocol::store::{Job, Outcome};
use patchswarm_protocol::{
    Afterwards, BUSY_LINKS, Event, Goal, Input, Machine, Role, Stored, Surroundings, Time,
};
use patchswarm_trust::PeerId;
use tokio::sync::watch;

use crate::clock::{Clock, Reading};
use crate::controls::Wishes;
use crate::files::FileContext;
use crate::opened::{Build, Opened};
use crate::record::Record;
use crate::report::{Reports, Speedometer};
use crate::statements::{Asker, Lookups};
use crate::time_servers::TimeServers;
use crate::workers::{Workers, joined};
use crate::{Controls, Ending, Error, Options, Report, Status, Totals};
use budget::Budget;
pub use caller::{ask_without_a_peer, exchange_statements};
pub use farewell::report_failure;
use game_keeper::KeeperLink;
use keeper::Keeper;
use leaving::Leaving;
pub(crate) use links::Links;
pub use links::open_port;
use mirrors::Mirrors;
use saving::{Finished, Saving};
use stalls::{Situation, Stalls};
use statements::{Confirmation, Stage};
pub(crate) use turns::Timer;
use turns::Turns;

/// How often progress is sampled and reported.
const TICK: Duration = Duration::from_secs(1);

/// The most inputs from one source in a turn, so that a flood delays a reply only a little.
const BATCH_MAX: usize = 128;

pub(crate) struct Driver {
    machine: Box<dyn Machine>,
    links: Links,
    mirrors: Mirrors,
    /// The goal and what follows the download, as the node was last told them.
    goal: Option<(Goal, Instant)>,
    workers: Workers,
    saving: Saving,
    keeper: Keeper,
    clock: Clock,
    time_servers: TimeServers,
    /// What was last reported, at an origin that has no time servers.
    own_clock_is_synchronised: Option<bool>,
    record: Record,
    reports: Reports,
    controls: Controls,
    wishes: watch::Receiver<Wishes>,
    role: Role,
    /// See [`Options::is_a_lone_player`].
    is_a_lone_player: bool,
    budget: Budget,
    lookups: Lookups,
    /// Those that have yet to [start](Self::start_looks). The machine has one at most for each place.
    waiting_looks: VecDeque<Place>,
    asker: Asker,
    confirmation: Confirmation,
    game_keeper: KeeperLink,
    stage: Stage,
    stalls: Stalls,
    own_address: own_address::OwnAddress,
    /// As last reported.
    port_faults: Vec<crate::PortFault>,
    speedometer: Speedometer,
    totals: Totals,
    /// A resumed download has yet to find all that it had.
    is_recounting: bool,
    /// What the machine was last told in [`Input::ReadyLinks`].
    ready_links: usize,
    /// And in [`Input::SendRoom`].
    send_room: usize,
    /// Names the last census that was reported.
    census_at_ms: u64,
    /// The last that were reported.
    surroundings: Option<Surroundings>,
    linger: Duration,
    /// The present turn's time.
    at: Reading,
    next_tick: Time,
    /// A save or a check that has ended since the last turn.
    finished: Option<Finished>,
    /// When the output was saved.
    saved_at: Option<Time>,
    leaving: Leaving,
    /// Origins turn us away at every dial, but the user is told once.
    turned_away: bool,
    /// Those convicted in this run whom the user has not been told of yet.
    untold: BTreeSet<PeerId>,
    /// The present turn's inputs, and what it holds back until its end.
    inputs: Vec<Input>,
    jobs: Vec<Job>,
    news: Vec<Report>,
}

impl Driver {
    pub(crate) fn start(
        options: &Options,
        opened: Opened,
        links: Links,
        build: Build,
        controls: &Controls,
        reports: Reports,
    ) -> Result<Self, Error> {
        let Opened { settings, state, kept, custody, found, is_confirmed, mut clock, record } =
            opened;
        let workers = Workers::start(&custody.patch().store, settings.role);
        let at = clock.read();
        let budget = Budget::new(state.resume().sent_bytes);
        let keeper = Keeper::new(state, kept, custody.patch(), &settings, at.now);
        let (peer, role, listen) = (settings.identity.id(), settings.role, links.local_addr());
        let is_resumed = role == Role::Player
            && settings.stored == Stored::Unknown
            && options.selected.is_none();
        let rotten = custody.rotten_at_start().to_vec();
        let mirrors = Mirrors::new(options, at.now.monotonic);
        let asker = options.asker.clone().unwrap_or_default();
        let mut driver = Self {
            workers: workers.map_err(Error::System)?,
            lookups: Lookups::new(mirrors.client.clone(), links.manifest().clone()),
            waiting_looks: VecDeque::new(),
            mirrors,
            goal: None,
            saving: Saving::new(custody, settings.stored, found, asker.clone()),
            asker,
            confirmation: Confirmation::new(options, is_confirmed),
            game_keeper: KeeperLink::new(options.keeper.clone()),
            machine: build(settings, at.now, links.network()),
            links,
            keeper,
            clock,
            time_servers: time_service::time_servers(options)?,
            own_clock_is_synchronised: None,
            record,
            reports,
            controls: controls.clone(),
            wishes: controls.watch(),
            role,
            is_a_lone_player: options.is_a_lone_player(),
            budget,
            stage: Stage::default(),
            own_address: Default::default(),
            port_faults: Vec::new(),
            stalls: Stalls::new(at.now.monotonic),
            speedometer: Speedometer::default(),
            totals: Totals::default(),
            is_recounting: is_resumed,
            ready_links: 0,
            send_room: usize::MAX,
            census_at_ms: 0,
            surroundings: None,
            linger: if options.asker.is_some() { Duration::MAX } else { options.part.linger() },
            at,
            next_tick: at.now.monotonic + TICK,
            finished: None,
            saved_at: None,
            leaving: Leaving::default(),
            turned_away: false,
            untold: BTreeSet::new(),
            inputs: [
                // Before the first links open, or all of them would be asked at once.
                Some(Input::DownlinkLimit(options.limits.down)),
                options.surveys.then_some(Input::StartSurveys),
            ]
            .into_iter()
            .flatten()
            .chain(rotten.iter().filter(|_| role != Role::Player).copied().map(Input::Doubt))
            .collect(),
            jobs: Vec::new(),
            news: vec![Report::Started { peer, role, listen }],
        };
        driver.tell_of_the_system(options);
        driver.brief_statements(options);
        driver.tell_of_rot(rotten);
        Ok(driver)
    }

    fn tell_of_rot(&mut self, rotten: Vec<u32>) {
        self.totals.generations_damaged = rotten.len() as u64;
        self.news.extend(rotten.into_iter().map(|generation| Report::Damaged { generation }));
    }

    fn tell_of_the_system(&mut self, options: &Options) {
        self.tell_of_clocks(options);
        let own = options.public_address.map(Into::into).or(self.links.network().own_address());
        self.inputs.extend(own.map(Input::OwnAddress));
    }

    pub(crate) async fn run(mut self, timer: Timer) -> Result<Ending, Error> {
        let served = self.take_turns(timer).await;
        let withdrawal = self.links.manifest().withdrawal().map(String::from);
        self.saving.give_up();
        self.at = self.clock.read();
        self.sample();
        // An update counts the bytes of a peer that it gives up.
        if self.saved_at.is_none() && self.saving.patch().selected.is_some() {
            let last = self.news.drain(..).filter(|it| matches!(it, Report::Progress(_)));
            last.for_each(|report| self.reports.send(report));
        }
        let recorded = self.record.flush();
        let contacts = self.machine.node().contacts_to_keep();
        self.keeper.sent_bytes = self.sent_in_all();
        let ((), kept) =
            tokio::join!(self.links.shutdown(), self.keeper.finish(contacts, self.at.now));
        drop(self.workers);
        self.keeper.memos.flush().await.into_iter().for_each(|report| self.reports.send(report));
        self.reports.tell_of_set_aside(self.saving.patch().aside.take_untold());
        served.and(recorded).and(kept)?;
        let closed = self.saving.close(self.wishes.borrow().discard, withdrawal.is_some());
        let ending = if self.saved_at.is_some() { Ending::Saved } else { Ending::Stopped };
        match withdrawal.filter(|_| self.role == Role::Player) {
            Some(reason) => Err(Error::Withdrawn(reason)),
            None => closed.map(|()| ending),
        }
    }

    /// Runs the machine on all that has come.
    async fn feed(&mut self) -> Result<(), Error> {
        let enough = if self.role == Role::Player { BUSY_LINKS.0 } else { usize::MAX };
        let ready_links = self.links.network().ready_links().min(enough);
        if std::mem::replace(&mut self.ready_links, ready_links) != ready_links {
            self.inputs.push(Input::ReadyLinks(ready_links));
        }
        // A player's few links never come near the transport's budget.
        if self.role != Role::Player {
            let room = self.links.network().send_room() / self.saving.patch().layout.block_len();
            if std::mem::replace(&mut self.send_room, room) != room {
                self.inputs.push(Input::SendRoom(room));
            }
        }
        self.links.gather(&mut self.inputs);
        self.game_keeper.put_news_first(&mut self.inputs);
        self.inputs.iter().for_each(|it| self.own_address.note(it));
        self.inputs.extend(self.keeper.statements.take_news().map(Input::Statements));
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
        if let Some(finished) = self.finished.take() {
            self.take_finished(finished).await?;
        }
        let mut inputs = std::mem::take(&mut self.inputs);
        let has_inputs = !inputs.is_empty();
        for input in inputs.drain(..) {
            self.machine.handle_among_others(now, input);
            self.carry_out().await?;
        }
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
            self.probe_mirrors();
            self.limit_mirrors();
            self.watch_for_stall();
            self.sample();
            self.inputs.push(Input::UplinkSpeed(self.links.network().uplink_speed()));
            self.inputs.push(Input::DownlinkLimit(self.wishes.borrow().limits.down));
            self.inputs.extend(self.links.network().downlink_speed().map(Input::DownlinkSpeed));
            self.inputs.push(Input::SlowDownlink(self.links.network().slow_downlink()));
            if self.role == Role::Seeder {
                let links = self.machine.node().progress().links as usize;
                self.inputs.push(self.links.places(links, TICK));
            }
            self.saving.tick(self.machine.node());
            self.expect_the_end();
            self.keeper.sent_bytes = self.sent_in_all();
            self.keeper.tick(now, || self.machine.node().contacts_to_keep());
            self.inputs.extend(self.keeper.proofs.scrub().await.map(Input::ProofLost));
        }
        let must_wait = |job: &mut Job| self.saving.awaits_clearance && job.uses_the_patch();
        let waiting = Vec::from_iter(self.jobs.extract_if(.., must_wait));
        self.workers.submit(&mut self.jobs);
        self.jobs.extend(waiting);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Error> {
        self.start_looks();
        self.keeper.proof_reads.flush();
        self.keeper.proofs.flush().await;
        self.keeper.late_proofs.flush().await;
        self.news.extend(self.keeper.memos.flush().await);
        self.record.flush()?;
        self.links.flush();
        self.reports.tell_of_set_aside(self.saving.patch().aside.take_untold());
        self.news.drain(..).for_each(|report| self.reports.send(report));
        Ok(())
    }

    async fn use_mirrors(&mut self) -> Result<(), Error> {
        let (now, node) = (self.at.now, self.machine.node());
        self.mirrors.advance(now.monotonic, node, self.turned_away, &self.links);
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
        let outcome = outcome.to("read or write", self.saving.patch().file.name())?;
        self.inputs.push(Input::Done(outcome));
        Ok(())
    }

    fn take_wishes(&mut self) {
        let Wishes { limits, manners, goal, unconfirmed, .. } = *self.wishes.borrow_and_update();
        self.inputs.extend(unconfirmed.then_some(Input::Statements(Heard::GoOnUnconfirmed)));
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
            self.inputs.push(Input::LeastSpeed(self.wishes.borrow().least_kbit));
            self.inputs.extend(self.controls.seeders().map(Input::Seeders));
        }
        self.inputs.extend(self.controls.take_wanted_proofs().into_iter().map(Input::FetchProof));
    }

    /// What a restart finds on the disk says nothing of how fast the rest will come.
    fn expect_the_end(&mut self) {
        let node = self.machine.node();
        if self.role == Role::Player && self.saved_at.is_none() && node.unread_bytes() == 0 {
            let missing =
                self.saving.patch().wanted_bytes().saturating_sub(node.progress().held_bytes());
            self.saving.expect_the_end(missing);
            self.tell_of_afterwards();
        }
    }

    fn tell_of_afterwards(&mut self) {
        let Wishes { time_afterwards, bytes_afterwards: bytes, .. } = *self.wishes.borrow();
        let time = time_afterwards.unwrap_or_default().saturating_add(self.saving.hashing_time);
        self.inputs.push(Input::Afterwards(Afterwards { time, bytes }));
    }

    fn watch_for_stall(&mut self) {
        let progress = self.machine.node().progress();
        let lacks_blocks = progress.verified_bytes < self.saving.patch().wanted_bytes();
        let is_waiting = match self.role {
            Role::Origin => false,
            Role::Seeder => lacks_blocks || progress.refused || progress.links == 0,
            Role::Player => self.saved_at.is_none() && (lacks_blocks || progress.refused),
        };
        let situation = Situation {
            now: self.at.now.monotonic,
            progress,
            is_waiting: !self.mirrors.has_delivered()
                && is_waiting
                && self.wishes.borrow().trades(),
            turned_away: self.turned_away,
            terms: self.links.manifest().terms(),
        };
        self.news.extend(self.stalls.tick(&situation, self.links.network()));
        if let (Some(selected), Some(_)) = (&self.saving.patch().selected, self.stalls.current()) {
            selected.set_offered(self.machine.node().offered());
        }
    }

    fn sample(&mut self) {
        let (received_bytes, progress) = (self.links.received(), self.machine.node().progress());
        let mirror_bytes = self.mirrors.throttle.mirror_bytes();
        let sample = Event::Sample { received_bytes: received_bytes + mirror_bytes, progress };
        self.record.add(self.at.true_us, sample);
        if let Some(control) = self.links.take_control() {
            self.record.add(self.at.true_us, control);
        }
        if self.role != Role::Player {
            self.record.add(self.at.true_us, self.links.take_served());
        }
        let (now, size) = (self.at.now.monotonic, self.saving.patch().wanted_bytes());
        let totals =
            Totals { received_bytes, mirror_bytes, sent_bytes: self.links.sent(), ..self.totals };
        let status = self.speedometer.status(now, totals, size, progress);
        self.budget.best_rate = self.budget.best_rate.max(status.bytes_per_s * 8);
        let unread = if self.is_recounting { self.machine.node().unread_bytes() } else { 0 };
        self.is_recounting = unread > 0;
        self.news.push(if self.is_recounting && !self.saving.awaits_clearance {
            Report::Checking { done_bytes: size.saturating_sub(unread), total_bytes: size }
        } else {
            let port_links = self.links.network().port_links();
            let (stalled, region) = (self.stalls.current(), self.machine.node().region());
            Report::Progress(Status { stalled, port_links, region, ..status })
        });
        if let Some(census) = self.machine.node().census()
            && std::mem::replace(&mut self.census_at_ms, census.at_ms) != census.at_ms
        {
            self.news.push(Report::Census(census.clone()));
        }
        self.mind_port();
        let surroundings = self.machine.node().surroundings().map(|it| Surroundings {
            is_unreached: self.own_address.tick(self.links.manifest(), self.links.network(), now),
            ..it
        });
        if surroundings != self.surroundings {
            self.surroundings = surroundings.clone();
            self.news.extend(surroundings.map(Report::Surroundings));
        }
    }

    /// How much longer a player that has saved serves others. A spent budget ends that.
    fn linger_left(&self) -> Option<Duration> {
        let saved_at = self.saved_at.filter(|_| !self.asker.keeps_the_peer())?;
        let linger = if self.budget.is_spent { Duration::ZERO } else { self.linger };
        Some(linger.saturating_sub(self.at.now.monotonic - saved_at))
    }
}

impl Turns for Driver {
    async fn turn(&mut self) -> Result<Option<(Time, Time)>, Error> {
        self.feed().await?;
        let now = self.at.now.monotonic;
        if self.machine.node().is_withdrawn() {
            self.keeper.statements.tick(now);
            if self.next_tick <= now {
                self.next_tick = now + TICK;
                // A player stays for some seconds, to tell its neighbours.
                if self.role == Role::Player {
                    self.sample();
                }
            }
        } else {
            self.work().await?;
        }
        self.flush().await?;

        let Wishes { stop, leave, .. } = *self.wishes.borrow();
        let linger = if leave { Some(Duration::ZERO) } else { self.linger_left() };
        let as_witness = || self.machine.node().stay_as_witness();
        let stay = linger.map(|linger| self.leaving.stay(now, linger, as_witness));
        let (has_ended, stay) = match self.stage {
            Stage::Running | Stage::Asked(_) => (stop || stay == Some(Duration::ZERO), stay),
            Stage::Withdrawing => (false, None),
            Stage::Withdrawn => (stop || leave, None),
            Stage::Leaving => (true, None),
        };
        let deadline = self.machine.wake_at().min(self.next_tick);
        Ok((!has_ended).then(|| (now, deadline.min(now + stay.unwrap_or(TICK).min(TICK)))))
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
            heard = self.lookups.next() => {
                self.keeper.statements.mend(&heard);
                self.inputs.push(Input::Statements(heard));
            }
            () = self.game_keeper.changed() => {}
            Some(answer) = self.time_servers.answer() => self.inputs.push(answer),
            question = self.asker.question() => self.ask(question),
            result = self.saving.finished(), if !self.machine.node().is_withdrawn() => {
                self.finished = Some(result?);
            }
            result = self.keeper.finished() => result?,
            Ok(()) = self.wishes.changed() => self.take_wishes(),
        }
        Ok(())
    }
}
