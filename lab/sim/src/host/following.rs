//! Following a channel: the part of `update` and of `--follow` that gives a running node its releases.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::statements::Place;
use patchswarm_protocol::store::Home;
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Holding, Input, LinkId, Node, Stored};
use patchswarm_scenario::timeline::{Bytes32, Event};
use patchswarm_scenario::{AttackKind, Release, Role};
use patchswarm_trust::{Cohort, Generation, Manifest, Ticket};

use super::Host;
use super::pending::{Due, Following};
use super::process::Process;
use crate::publisher::{BETA, LIVE};
use crate::time::{MICROSECOND, NEVER, Nanos, SECOND};

/// Every third peer starts from a cache whose channel is so old.
const CACHE_AGE: Nanos = 10 * SECOND;

/// Between tries at a manifest, while the web is out of reach.
const RETRY_PAUSE: Nanos = 2 * SECOND;

/// A server looks this often at whether it should copy from the store.
const COPY_STEP: Nanos = SECOND;

/// A seeder does that once the swarm has given it nothing for so many key intervals.
const SEEDERS_PATIENCE: u32 = 12;

impl Host {
    /// The release that a process starts with, under the ledger that it has by then.
    pub(super) fn first_release(&mut self) -> (Following, Arc<Manifest>) {
        let publisher = &self.launch.publisher;
        let age = if self.index.is_multiple_of(3) { CACHE_AGE } else { 0 };
        let read = self.web_time().map(|_| publisher.stored_at(self.now.saturating_sub(age)));
        let ledger = match self.peer().attack {
            Some(attack) if !attack.kind.has_many_tickets() => 0,
            _ => self.state.ledger.max(read.unwrap_or(0)),
        };
        let lead = self.wanted(ledger, &[])[0];
        (Following { ledger, held: vec![lead] }, self.manifest_under(lead, ledger))
    }

    /// Gives a node that has just started the rest of what it is to hold.
    pub(super) fn begin_following(&mut self, process: &mut Process) {
        let Following { ledger, ref held } = process.following;
        process.net.set_releases(held);
        process.net.inputs.push_front(Input::AwaitSuccessor(Duration::MAX));
        process.statements.watch.ledger = Some(ledger);
        self.see_held(Some(&self.launch.publisher.ledgers[ledger as usize].clone()));
        let agenda = &mut process.statements.agenda;
        agenda.add(self.now, Due::Loaded);
        match self.peer().attack {
            Some(_) => {
                let times = self.launch.publisher.planned.iter().map(|it| it.at_us * MICROSECOND);
                times.filter(|&at| at > self.now).for_each(|at| agenda.add(at, Due::Loaded));
            }
            None if self.peer().role != Role::Player => agenda.add(self.now + COPY_STEP, Due::Copy),
            None => {}
        }
    }

    /// The node has this manifest under another ledger now.
    pub(super) fn note_ledger(&mut self, process: &mut Process, manifest: &Manifest) {
        let number = manifest.ledger().and_then(|it| self.launch.publisher.number_of(it.mark()));
        if number > process.statements.watch.ledger {
            process.statements.watch.ledger = number;
            self.see_held(manifest.ledger());
        }
        self.go_by(process, number.unwrap_or(0));
    }

    /// A withdrawal may come without its ledger, and `update` then reads the channel for what is to follow.
    pub(super) fn look_for_a_successor(&self, process: &mut Process) {
        let due = match self.web_time() {
            Some(time) => (time, Due::ChannelRead(Some(self.launch.publisher.stored_at(self.now)))),
            None => (RETRY_PAUSE, Due::ChannelRead(None)),
        };
        process.statements.agenda.add(self.now + due.0, due.1);
    }

    /// The driver has learned of this ledger, from its node, the channel or an origin's desk.
    pub(super) fn go_by(&self, process: &mut Process, ledger: u32) {
        if ledger > process.following.ledger && self.peer().honest() {
            process.following.ledger = ledger;
            let time = self.web_time().filter(|_| self.lacks_a_manifest(process)).unwrap_or(0);
            process.statements.agenda.add(self.now + time, Due::Loaded);
        }
    }

    /// Has the node hold what its ledger says, and nothing else.
    pub(super) fn follow(&mut self, process: &mut Process) {
        if process.program.node().is_none() {
            return;
        } else if !self.peer().honest() {
            return self.hold_everything(process);
        } else if self.lacks_a_manifest(process) && self.web_time().is_none() {
            return process.statements.agenda.add(self.now + RETRY_PAUSE, Due::Loaded);
        }
        let (ledger, held) = (process.following.ledger, process.following.held.clone());
        let wanted = self.wanted(ledger, &held);
        process.net.desk = (self.peer().role == Role::Origin).then_some(ledger);
        for &release in &wanted {
            let leads = release == wanted[0];
            if !held.contains(&release) || (leads && release != held[0]) {
                self.hold(process, release, ledger, leads);
            }
        }
        for release in held.into_iter().filter(|it| !wanted.contains(it)) {
            process.following.held.retain(|&it| it != release);
            process.net.inputs.push_back(Input::LetGo(self.launch.releases.id(release)));
        }
        process.net.set_releases(&process.following.held);
    }

    /// The disk and the labels of each release that the node holds. The lead's comes first.
    pub(super) fn homes(&mut self, node: &Node) -> Vec<Home> {
        let releases = &self.launch.releases;
        let mut held =
            Vec::from_iter((0..releases.manifests.len()).filter(|&it| node.holds(releases.id(it))));
        held.sort_by_key(|&it| releases.id(it) != node.lead());
        let home = |release: Release| Home {
            release: releases.id(release),
            disk: releases.view(release, self.file.clone()),
            labels: Some(self.labels.entry(release).or_default().clone()),
        };
        held.into_iter().map(home).collect()
    }

    /// What a server has of a release as it takes that on. An origin has copied a hotfix before that came out.
    pub(super) fn stock_of(&self, release: Release) -> Stored {
        match self.peer().role {
            Role::Origin => Stored::Everything,
            Role::Seeder if release == 0 => Stored::Everything,
            _ => Stored::Unknown,
        }
    }

    /// The release that this player is to have under that ledger.
    pub(super) fn offered(&self, ledger: u32) -> Release {
        let channel = self.launch.publisher.ledgers[ledger as usize].channel(self.channel());
        let id = channel.and_then(|it| it.release_for(self.cohort()));
        id.and_then(|it| self.launch.releases.with_id(it)).expect("each channel names a release")
    }

    pub(super) fn channel_place(&self) -> Place {
        Place::Channel { location: self.channel().into(), is_on_the_web: true }
    }

    /// Tells the checker to whom an honest peer names a beta's own objects. The `message` stays as it is.
    pub(super) fn watch_for_betas(
        &mut self,
        process: &mut Process,
        link: LinkId,
        message: &mut Message,
    ) {
        let (plan, releases) = (&self.launch.plan, &self.launch.releases);
        let is_watched = plan.hotfixes.iter().any(|it| it.beta) && self.peer().honest();
        let (true, Some(node), Some(to)) =
            (is_watched, process.program.node(), process.net.peer_key(link))
        else {
            return;
        };
        let named = RefCell::new(BTreeSet::new());
        message.rename(|name| {
            let object = node.number_sent(link, name).and_then(|it| releases.number_of(node, it));
            named.borrow_mut().extend(object.and_then(|it| releases.brought_by(it)));
            Some(name)
        });
        let mut named = named.into_inner();
        named.retain(|&it| it > 0 && plan.hotfixes[it - 1].beta);
        for release in
            named.into_iter().filter(|&it| process.statements.watch.shown.insert((it, to)))
        {
            self.witness(Event::Showed { release, to: Bytes32(to.0) });
        }
    }

    /// A server's disk may lack what the swarm does not give it.
    pub(super) fn copy_from_the_store(&mut self, process: &mut Process) {
        process.statements.agenda.add(self.now + COPY_STEP, Due::Copy);
        let (Some(node), Some(_)) = (process.program.node(), self.web_time()) else { return };
        let patience = if self.peer().role == Role::Origin { 1 } else { SEEDERS_PATIENCE };
        let waited = self.clocks.read(self.now).monotonic - node.supply().fed_at;
        if waited < node.manifest().terms().key_interval * patience {
            return;
        }
        let (launch, mut room) = (&self.launch, self.peer().down_mbit * 1e6 / 8.0);
        for (number, _) in node.importable() {
            let object = launch.releases.number_of(node, number).expect("a release lists it");
            let bytes = launch.object(object).to_vec();
            process
                .net
                .inputs
                .extend(Generation::check(node.manifest(), number, bytes).map(Input::Import));
            let len = launch.scale.real.file_len(object);
            self.traffic.mirror_bytes += len as u64;
            room -= len as f64;
            if room <= 0.0 {
                return;
            }
        }
    }

    /// An attacker takes every release as it comes out, and so numbers objects as the launch does. It leads
    /// with the newest that it can. Once it has turned, every other one goes on with a withdrawn release.
    fn hold_everything(&mut self, process: &mut Process) {
        let (launch, attack) =
            (self.launch.clone(), self.peer().attack.expect("it is an attacker"));
        let offers = &launch.plan.offers()[..=launch.publisher.stored_at(self.now) as usize];
        let clings = attack.from_us * MICROSECOND <= self.now && self.index.is_multiple_of(2);
        let may_have_betas = self.peer().beta || attack.kind == AttackKind::Pry;
        let mut newest = 0;
        for (ledger, offer) in (0..).zip(offers) {
            let lead = offer.beta.or(offer.rollout.map(|it| it.0)).unwrap_or(offer.live);
            if !process.following.held.contains(&lead) {
                self.hold(process, lead, ledger, false);
            }
            if (may_have_betas || offer.beta.is_none())
                && !(clings && offer.withdrawn.contains(&newest) && lead < newest)
            {
                newest = lead;
            }
        }
        if newest != process.following.held[0] {
            self.hold(process, newest, 0, true);
        }
        process.net.set_releases(&process.following.held);
    }

    fn hold(&mut self, process: &mut Process, release: Release, ledger: u32, leads: bool) {
        let held = &mut process.following.held;
        held.retain(|&it| it != release);
        held.insert(if leads { 0 } else { held.len() }, release);
        let manifest = self.manifest_under(release, ledger);
        let is_player = self.peer().role == Role::Player;
        let holding = Holding {
            ticket: self.has_a_ticket_for_each_release().then(|| self.ticket_for(&manifest)),
            selection: is_player.then(|| self.selection(release)),
            stored: self.stock_of(release),
            places: vec![self.channel_place()],
            manifest,
            leads,
        };
        process.net.inputs.push_back(Input::Hold(Box::new(holding)));
        self.tell_node(process);
        if leads && is_player {
            self.change_downloads(process, release);
        }
    }

    /// A player that was lingering stays until it has the new release.
    fn change_downloads(&mut self, process: &mut Process, lead: Release) {
        (process.statements.question, process.exit_at) = (None, NEVER);
        process.saving.call_off();
        process.statements.agenda.retain(|it| !matches!(it, Due::Unpacked));
        self.state.is_superseded = false;
        self.state.saved = self.state.installed.as_ref().is_some_and(|it| it.release == lead);
        if self.state.saved {
            self.announce_save(process);
        }
    }

    /// The lead first. A player holds both releases of a rollout, and keeps those that servers still carry.
    fn wanted(&self, ledger: u32, held: &[Release]) -> Vec<Release> {
        let (releases, lead) = (&self.launch.releases, self.offered(ledger));
        let channels = self.launch.publisher.ledgers[ledger as usize].channels();
        // Every other driver leaves it to the node to stop serving what is withdrawn.
        let is_withdrawn = |&it: &Release| {
            self.launch.publisher.ledgers[ledger as usize].withdrawal(releases.id(it)).is_some()
        };
        let mut others = BTreeSet::from_iter(
            held.iter().copied().filter(is_withdrawn).filter(|_| self.index % 2 == 1),
        );
        for (name, state) in channels {
            let is_wanted = |&release: &Release| match self.peer().role {
                Role::Player => {
                    name == self.channel()
                        && (state.names(releases.id(release)) || held.contains(&release))
                }
                _ => true,
            };
            others.extend(state.served().filter_map(|it| releases.with_id(it)).filter(is_wanted));
        }
        [lead].into_iter().chain(others.into_iter().filter(|&it| it != lead)).collect()
    }

    /// An origin has each release before that comes out.
    fn lacks_a_manifest(&self, process: &Process) -> bool {
        let Following { ledger, held } = &process.following;
        self.peer().role != Role::Origin
            && self.wanted(*ledger, held).iter().any(|it| !held.contains(it))
    }

    fn manifest_under(&self, release: Release, ledger: u32) -> Arc<Manifest> {
        let manifest = &self.launch.releases.manifests[release];
        let publisher = &self.launch.publisher;
        Arc::new(publisher.by_channel(manifest, ledger, (self.channel(), self.cohort())))
    }

    /// Every other attacker has tickets of the older kind, whose proofs must hold in the other releases too.
    fn has_a_ticket_for_each_release(&self) -> bool {
        !self.peer().honest()
            && self.index % 4 >= 2
            && !self.launch.plan.hotfixes.iter().any(|it| it.beta)
    }

    pub(super) fn ticket_for(&self, manifest: &Manifest) -> Ticket {
        let (id, admission) = (self.identity.id(), &self.launch.admission);
        let is_seeder = self.peer().role == Role::Seeder;
        match manifest
            .game()
            .filter(|_| self.launch.plan.channel && !self.has_a_ticket_for_each_release())
        {
            Some(game) => Ticket::for_game(
                crate::publisher::grant(game, is_seeder, self.peer().beta),
                &id,
                admission,
            ),
            None => Ticket::issue_as(manifest, &id, admission, is_seeder),
        }
    }

    fn channel(&self) -> &'static str {
        if self.peer().beta { BETA } else { LIVE }
    }

    fn cohort(&self) -> Option<Cohort> {
        let seed = Some(Cohort::seed_of(&self.peer().name));
        (self.peer().role == Role::Player).then_some(Cohort { seed, holds: None })
    }
}
