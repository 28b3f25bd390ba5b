//! Releases that join a running node, and leave it. [`Swarms`](crate::Swarms) has the rules.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::statements::Heard;
use patchswarm_protocol::store::Home;
use patchswarm_protocol::wire::RELEASES_MAX;
use patchswarm_protocol::{Holding, Input, Role, Selection, Stored};
use patchswarm_trust::{Manifest, PatchId, PeerId};
use tokio::sync::watch;

use super::Driver;
use super::release::{Release, Stage, Tenant};
use super::ticketless::Ticketless;
use crate::controls::Wishes;
use crate::opened::OpenedRelease;
use crate::patch::Selected;
use crate::swarms::{Call, Inbox, Player};
use crate::{Error, Report, Swarms};

/// How long a player keeps its links once all that it holds is withdrawn. That covers the fetch of another manifest
/// from a web server at which a whole launch has just arrived.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(120);

/// Besides its lead, a player holds both sides of a rollout and the last two that it has fetched.
const UNFETCHED_MAX: usize = 4;

/// How long a player that is closed stays after a withdrawal, so that its neighbours hear of that.
const TELLING: Duration = Duration::from_secs(2);

/// What a node has that further releases may join.
pub(super) struct Sharing {
    inbox: Inbox,
    /// Those of a player, which count while it has no peer.
    wishes: Option<watch::Receiver<Wishes>>,
    /// One that has come since the last turn.
    call: Option<Call>,
    pub(super) is_closing: bool,
    /// The files of releases that have gone, while blocks in them await a verdict.
    departed: Vec<Home>,
    /// The store keeps its former homes until it is next made, and a peer ends only once its files are let go.
    has_former_homes: bool,
}

impl Sharing {
    pub(super) fn new(inbox: Inbox) -> Self {
        let wishes = inbox.tenure.swarms.player().map(|it| it.controls.watch());
        Self {
            inbox,
            wishes,
            call: None,
            is_closing: false,
            departed: Vec::new(),
            has_former_homes: false,
        }
    }

    pub(super) fn swarms(&self) -> &Swarms {
        &self.inbox.tenure.swarms
    }

    /// Waits for a call, or for a player's wishes to change. Safe to cancel.
    pub(super) async fn stirred(sharing: Option<&mut Self>) {
        let Some(Self { inbox, wishes, call, .. }) = sharing else { return pending().await };
        tokio::select! {
            Some(next) = inbox.calls.recv(), if call.is_none() => *call = Some(next),
            Some(Ok(())) = async { Some(wishes.as_mut()?.changed().await) } => {}
            else => pending().await,
        }
    }

    /// Later releases found a node of their own, once this one has ended.
    pub(super) fn close(&mut self) {
        self.call = None;
        self.inbox.close();
    }
}

impl Driver {
    /// Present for a player whose node outlasts its peers.
    pub(super) fn player(&self) -> Option<&Player> {
        self.sharing.as_ref()?.swarms().player()
    }

    /// Gives a release that the node holds its peer.
    pub(super) fn seat(&mut self, at: usize, opened: OpenedRelease) {
        let (options, now, release) =
            (opened.options.clone(), self.at.now.monotonic, &mut self.releases[at]);
        let (id, mut home) = (release.id(), opened.custody.patch().home.clone());
        // It is the same file, whose labels need not be moved.
        home.labels = release.home.take().and_then(|it| it.labels).or(home.labels);
        let rotten = release.numbers(opened.custody.rotten_at_start().iter().copied());
        let mut peer = Tenant::new(opened, self.waited, now);
        let (key, role, listen) =
            (PeerId(self.links.network().id()), self.role, self.links.local_addr());
        peer.news.insert(0, Report::Started { peer: key, role, listen });
        peer.asker.set_ticketless(self.ticketless.is_some());
        peer.news.extend(self.standing.iter().cloned());
        if release.manifest.memory() != options.manifest.memory() {
            peer.asker.offer_manifest(release.manifest.clone());
        }
        let missed = std::mem::take(&mut release.missed);
        missed.unkept.into_iter().for_each(|it| peer.notes.statements.keep(it));
        let is_given = release
            .manifest
            .channel_state()
            .is_some_and(|it| it.gives(id, options.manifest.cohort()));
        peer.news.extend(missed.superseded.filter(|_| !is_given));
        if at == 0 {
            self.budget.begin(peer.notes.sent_bytes, self.links.sent());
        }
        (release.home, release.peer) = (Some(home), Some(peer));
        self.inputs.extend(rotten.into_iter().filter(|_| role != Role::Player).map(Input::Doubt));
        self.inputs.extend(options.is_replaced.then_some(Input::StatementsOf(id, Heard::Replaced)));
    }

    pub(super) fn await_successors(&mut self) {
        self.inputs.extend(self.player().map(|_| Input::AwaitSuccessor(SUCCESSOR_WAIT)));
    }

    /// To be called before a turn's inputs are gathered, so that a release's first are its keeper's.
    pub(super) async fn take_call(&mut self) -> Result<(), Error> {
        let Some(call) = self.sharing.as_mut().and_then(|it| it.call.take()) else { return Ok(()) };
        self.at = self.clock.read();
        match call {
            Call::Join(opened) if self.can_hold(&opened) => self.join(*opened).await,
            Call::Hold(manifest) => self.hold_besides(*manifest).await,
            Call::NameUnfinished(reply) => {
                reply.send(self.machine.node().unfinished_objects()).ok();
                Ok(())
            }
            // A new node would have no more places, so a server's release starts again by itself.
            Call::Join(opened)
                if self.role != Role::Player
                    && self.releases.len() >= RELEASES_MAX
                    && self.find(opened.options.manifest.id()).is_none() =>
            {
                Ok(())
            }
            // A release that does not fit starts again, with a new node.
            Call::Join(_) | Call::Close => {
                if let Some(sharing) = &mut self.sharing {
                    sharing.is_closing = true;
                    sharing.close();
                }
                self.inputs.push(Input::AwaitSuccessor(Duration::ZERO));
                self.take_wishes();
                Ok(())
            }
        }
    }

    /// A node may have heard of a withdrawal that the release's own peer has not. And it is in the swarm for all its
    /// releases, or for none.
    fn can_hold(&self, OpenedRelease { options, ticket, .. }: &OpenedRelease) -> bool {
        let manifest = &options.manifest;
        self.machine.node().can_hold(manifest)
            && Ticketless::of(self.role, manifest, ticket.as_ref()).is_some()
                == self.ticketless.is_some()
            && self.find(manifest.id()).is_none_or(|at| self.releases[at].stands())
    }

    async fn join(&mut self, mut opened: OpenedRelease) -> Result<(), Error> {
        let (manifest, is_a_player) = (opened.options.manifest.clone(), self.role == Role::Player);
        // Its machine has not been told where to look, or has been given no answers.
        if let Some(at @ 1..) = self.find(manifest.id()) {
            self.let_go(at).await?;
        }
        if let Some(present) = opened.present.take() {
            let node = self.machine.node();
            let objects = (0..).zip(node.catalogue().manifest().objects());
            let gone = objects
                .filter(|(number, it)| node.is_whole(*number) && !present.contains(&it.hash));
            for number in Vec::from_iter(gone.map(|it| it.0)) {
                self.machine.handle(self.at.now, Input::Deleted(number));
            }
        }
        let selected = opened.custody.patch().selected.clone();
        let at = self.hold(Holding {
            manifest: Arc::new(manifest),
            leads: is_a_player,
            ticket: opened.ticket.clone(),
            selection: selected.as_ref().map(Selected::selection),
            stored: opened.stored,
            places: opened.options.places(),
        });
        self.seat(at, opened);
        self.game_keeper.repeat_the_news();
        let (node, Release { numbering, peer, .. }) = (self.machine.node(), &mut self.releases[at]);
        let selected = selected.map(|it| it.generations()).unwrap_or_default();
        let whole =
            selected.iter().filter(|&&it| numbering.number(it).is_some_and(|it| node.is_whole(it)));
        whole.for_each(|&generation| peer.iter_mut().for_each(|it| it.note_whole(generation)));
        self.rehouse();
        self.carry_out().await?;
        self.choose_the_lead().await
    }

    /// See [`Swarms::hold`].
    async fn hold_besides(&mut self, manifest: Manifest) -> Result<(), Error> {
        let node = self.machine.node();
        if node.holds(manifest.id()) || !node.can_hold(&manifest) || manifest.withdrawal().is_some()
        {
            return Ok(());
        }
        let (generations, kept) = Default::default();
        let selection = Some(Selection {
            payload: std::num::NonZero::<u8>::MIN,
            generations,
            held_max: None,
            kept,
        });
        let (manifest, stored) = (Arc::new(manifest), Stored::Unknown);
        self.hold(Holding {
            manifest,
            leads: false,
            ticket: None,
            selection,
            stored,
            places: Vec::new(),
        });
        self.rehouse();
        self.carry_out().await
    }

    /// Returns the release's place. The caller must [rehouse](Self::rehouse) before any job runs.
    fn hold(&mut self, holding: Holding) -> usize {
        let (manifest, leads) = (Manifest::clone(&holding.manifest), holding.leads);
        self.machine.handle(self.at.now, Input::Hold(Box::new(holding)));
        let at = self.find(manifest.id()).unwrap_or_else(|| {
            let numbering = self.machine.node().catalogue().numbering(manifest.id());
            let numbering = numbering.expect("the node has said that it can hold it").clone();
            self.releases.push(Release::new(manifest, numbering, self.mirrors.client.clone()));
            self.releases.len() - 1
        });
        if !leads {
            return at;
        }
        self.releases[..=at].rotate_right(1);
        self.links.set_manifest(self.releases[0].manifest.clone());
        0
    }

    async fn let_go(&mut self, at: usize) -> Result<(), Error> {
        self.machine.handle(self.at.now, Input::LetGo(self.releases[at].id()));
        self.carry_out().await?;
        let home = self.releases.remove(at).home;
        self.sharing.iter_mut().for_each(|it| it.departed.extend(home.clone()));
        self.rehouse();
        Ok(())
    }

    /// Tells the store, the port and the mirrors which releases there are. A player's objects lie in its lead's home.
    /// A server's stay in that of the release that came first, which may be repairing them.
    pub(super) fn rehouse(&mut self) {
        let catalogue = self.machine.node().catalogue();
        let mut by_claim = Vec::from_iter(&self.releases);
        if self.role != Role::Player {
            by_claim.sort_by_key(|it| (!it.stands(), it.numbering.slot()));
        }
        let departed = self.sharing.iter().flat_map(|it| &it.departed);
        let homes =
            Vec::from_iter(by_claim.iter().flat_map(|it| &it.home).chain(departed).cloned());
        self.store = Arc::new(self.store.holding(catalogue, &homes));
        self.workers.set_store(&self.store);
        self.links.set_releases(self.releases.iter().map(|it| &it.manifest));
        self.mirrors.hold(catalogue, self.releases.iter().map(|it| it.manifest.clone()).collect());
    }

    /// A server leads with the release that its owner prefers, among those that stand and stay.
    async fn choose_the_lead(&mut self) -> Result<(), Error> {
        let Some(sharing) = self.sharing.as_ref().filter(|_| self.role != Role::Player) else {
            return Ok(());
        };
        let rank =
            |it: &Release| (it.peer.is_none(), !it.stands(), sharing.swarms().rank_of(it.id()));
        let best = self.releases.iter().min_by_key(|it| rank(it)).expect("the lead is always held");
        if best.id() != self.releases[0].id() && !self.machine.node().is_withdrawn() {
            let (manifest, stored) = (Arc::new(best.manifest.clone()), Stored::Unknown);
            self.credit_the_lead();
            self.hold(Holding {
                manifest,
                leads: true,
                ticket: None,
                selection: None,
                stored,
                places: Vec::new(),
            });
            self.rehouse();
            self.take_wishes();
            self.carry_out().await?;
        }
        Ok(())
    }

    /// Called about once a second, and when a peer has ended.
    pub(super) async fn tidy_releases(&mut self) -> Result<(), Error> {
        let Some(sharing) = &mut self.sharing else { return Ok(()) };
        let node = self.machine.node();
        let is_any_judged =
            sharing.departed.extract_if(.., |it| !node.is_judging(it.release)).count() > 0;
        if std::mem::replace(&mut sharing.has_former_homes, is_any_judged) || is_any_judged {
            self.rehouse();
        }
        self.choose_the_lead().await?;
        let unfetched_max = if self.role == Role::Player { UNFETCHED_MAX } else { 0 };
        let is_spare = |driver: &Self, at: usize| {
            let it = &driver.releases[at];
            let is_judged = || !driver.machine.node().is_judging(it.id());
            it.peer.is_none() && if it.stands() { at > unfetched_max } else { is_judged() }
        };
        while let Some(at) = (1..self.releases.len()).rfind(|&at| is_spare(self, at)) {
            self.let_go(at).await?;
        }
        Ok(())
    }

    /// A server's node that has stopped only tells of its withdrawals. A later release must not wait for its end.
    pub(super) fn make_way_for_another_node(&mut self) {
        if let Some(sharing) = self.sharing.as_mut().filter(|_| self.role != Role::Player) {
            sharing.close();
            sharing.inbox.tenure.end();
        }
    }

    /// Ends the peers whose time has come. Returns how long the node stays at most before it looks again, and zero if
    /// it ends too, with the last of them.
    pub(super) async fn see_off_peers(&mut self) -> Result<Duration, Error> {
        let mut least = Duration::MAX;
        for at in (0..self.releases.len()).rev() {
            let stay = self.stay_of(at);
            if !stay.is_zero() {
                least = least.min(stay);
            } else if self.outlasts(at) {
                self.see_off(at);
                self.tidy_releases().await?;
                // The places have changed.
                return Ok(Duration::from_millis(1));
            } else {
                return Ok(Duration::ZERO);
            }
        }
        Ok(if self.releases.iter().all(|it| it.peer.is_none()) {
            self.stay_without_a_peer()
        } else {
            least
        })
    }

    fn stay_of(&mut self, at: usize) -> Duration {
        let (is_closing, is_outlasted) =
            (self.sharing.as_ref().is_some_and(|it| it.is_closing), self.player().is_some());
        let (now, node) = (self.at.now.monotonic, self.machine.node());
        let Some(peer) = &mut self.releases[at].peer else { return Duration::MAX };
        let Wishes { stop, leave, .. } = peer.controls.wishes();
        let leave = leave || is_closing;
        // A spent budget ends the lingering.
        let linger = if self.budget.is_spent { Duration::ZERO } else { peer.linger };
        let saved_at = peer.saved_at.filter(|_| !peer.asker.keeps_the_peer());
        let linger = if leave {
            Some(Duration::ZERO)
        } else {
            saved_at.map(|at| linger.saturating_sub(now - at))
        };
        let stay = linger.map(|linger| peer.leaving.stay(now, linger, || node.stay_as_witness()));
        match peer.stage {
            _ if peer.failure.is_some() => Duration::ZERO,
            Stage::Running | Stage::Asked(_) if !stop => stay.unwrap_or(Duration::MAX),
            Stage::Withdrawing => Duration::MAX,
            Stage::Withdrawn if !(stop || leave || is_outlasted) => Duration::MAX,
            _ => Duration::ZERO,
        }
    }

    /// Whether the node goes on once this release's peer has ended.
    fn outlasts(&self, at: usize) -> bool {
        let (release, Some(sharing)) = (&self.releases[at], &self.sharing) else { return false };
        let steps_aside =
            |it: &Tenant| it.failure.is_none() && (it.controls.is_stopped() || !release.stands());
        match sharing.swarms().player() {
            Some(player) => {
                !player.controls.is_stopped() && release.peer.as_deref().is_some_and(steps_aside)
            }
            None => {
                !sharing.is_closing
                    && self.releases.iter().filter(|it| it.peer.is_some()).count() > 1
            }
        }
    }

    fn stay_without_a_peer(&mut self) -> Duration {
        let (Wishes { stop, leave, .. }, now, node) =
            (self.wishes(), self.at.now.monotonic, self.machine.node());
        let telling = self.releases[0].withdrawn_at.map(|at| TELLING.saturating_sub(now - at));
        let duty = || telling.unwrap_or_else(|| node.stay_as_witness());
        match (stop || self.role != Role::Player, leave || node.is_withdrawn()) {
            (true, _) => Duration::ZERO,
            (false, true) if telling.is_some() => duty(),
            (false, true) => self.leaving.stay(now, Duration::ZERO, duty),
            (false, false) => Duration::MAX,
        }
    }

    /// Ends one peer beside the running node.
    fn see_off(&mut self, at: usize) {
        self.record_a_sample();
        let Some(mut peer) = self.take_peer(at) else { return };
        let (contacts, now, role) =
            (self.machine.node().contacts_to_keep(), self.at.now, self.role);
        let withdrawal = self.releases[at].manifest.withdrawal().map(String::from);
        while let Some(ended) = self.departures.try_join_next() {
            super::joined(ended);
        }
        self.departures.spawn(async move {
            let kept = peer.notes.finish(contacts, now).await;
            kept.unwrap_or_else(|error| peer.fail(error));
            peer.end(withdrawal, role).await;
        });
        self.take_wishes();
    }

    pub(super) fn take_peer(&mut self, at: usize) -> Option<Box<Tenant>> {
        let (last, sent_bytes) = (self.progress_of(at), self.sent_in_all());
        let mut peer = self.releases[at].peer.take()?;
        peer.saving.give_up();
        peer.notes.sent_bytes = sent_bytes;
        // An update counts the bytes of a peer that it gives up.
        if peer.saved_at.is_none() && peer.saving.patch().selected.is_some() {
            last.into_iter()
                .filter(|it| matches!(it, Report::Progress(_)))
                .for_each(|it| peer.reports.send(it));
        }
        Some(peer)
    }

    pub(super) fn find(&self, release: PatchId) -> Option<usize> {
        self.releases.iter().position(|it| it.id() == release)
    }
}
