//! The wrapper around an honest node, and the routes that messages take through it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use patchswarm_protocol::wire::{Address, Contact, Hello, Message, Status, Tally};
use patchswarm_protocol::{Input, LinkId, Machine, Node, Now, Output, Settings, Time};
use patchswarm_scenario::AttackKind;
use patchswarm_trust::{PeerId, Ticket};
use rand::RngExt;

use crate::dialler::Dialler;
use crate::link::{Link, Maker, Side};
use crate::names::{self, Names};
use crate::stage::Stage;
use crate::tactics::Tactics;
use crate::{Abuse, Note, Plot, loyalty, server};

/// Fine enough to hit the edge of a key interval.
const TICKS_PER_INTERVAL: u32 = 25;

/// A hostile peer.
pub struct Attacker {
    node: Node,
    plot: Plot,
    stage: Stage,
    /// `None` until it turns.
    tactics: Option<Tactics>,
    dialler: Dialler,
    names: Names,
    ticket: Option<Ticket>,
    tick_at: Time,
}

impl Attacker {
    /// Starts a node with `settings`, and joins the coven.
    pub fn new(settings: Settings, now: Now, plot: Plot) -> Self {
        plot.coven.share(Note::Member(settings.identity.id()));
        let mut attacker = Self {
            stage: Stage::new(&settings, now, &plot),
            tactics: None,
            dialler: Dialler::default(),
            names: Names::default(),
            ticket: settings.ticket.clone(),
            tick_at: plot.from.max(now.monotonic),
            node: Node::new(settings, now),
            plot,
        };
        attacker.run_node();
        attacker
    }

    /// How often it has done each kind of thing to honest peers.
    pub fn deeds(&self) -> BTreeMap<String, u64> {
        self.stage.deeds.iter().map(|(&deed, &count)| (deed.into(), count)).collect()
    }

    /// Whether its driver should start it again under a new key and ticket.
    pub fn wants_new_identity(&self) -> bool {
        self.plot.kind == AttackKind::Rejoin && self.stage.convicted
    }

    /// The next link whose transport it wants misused, and how.
    pub fn poll_abuse(&mut self) -> Option<(LinkId, Abuse)> {
        self.stage.links.iter_mut().find_map(|(&id, link)| Some((id, link.abuse.take()?)))
    }

    fn turn(&mut self) {
        let tactics = Tactics::plan(&self.plot, &mut self.stage);
        if tactics.poses_as_seeder() || self.plot.kind == AttackKind::Flood {
            self.stage.inputs.push_back(Input::Allow { download: true, upload: false });
        }
        self.tactics = Some(tactics);
    }

    fn poses_as_seeder(&self) -> bool {
        self.tactics.as_ref().is_some_and(Tactics::poses_as_seeder)
    }

    /// Returns what the honest node is to see of an input.
    fn take(&mut self, input: Input) -> Option<Input> {
        match input {
            Input::Linked { link, .. } if self.stage.is_hidden() => {
                self.stage.outputs.push_back(Output::Close(link));
                let Input::Linked { peer, dialled: true, .. } = input else { return None };
                self.take(Input::DialFailed(peer))
            }
            Input::Linked { link, peer, seen_at, dialled } => {
                self.add_link(link, peer, seen_at);
                let dialled = dialled && !self.dialler.settle(&peer);
                Some(Input::Linked { link, peer, seen_at, dialled })
            }
            Input::DialFailed(peer) => (!self.dialler.settle(&peer)).then_some(input),
            Input::Message(id, mut message) => {
                self.names.heard(&self.node, id, &mut message);
                self.hear(id, message).map(|it| Input::Message(id, it))
            }
            Input::BlockLeft(id) => {
                self.stage.drained_at = self.stage.time();
                let maker = self.stage.links.get_mut(&id)?.leaving.pop_front();
                (maker == Some(Maker::Node)).then_some(input)
            }
            Input::Closed(id) => {
                self.names.forget(id);
                self.stage.links.remove(&id).map(|_| input)
            }
            Input::Woke => (self.stage.time() >= self.node.wake_at()).then_some(input),
            _ => Some(input),
        }
    }

    fn add_link(&mut self, id: LinkId, peer: PeerId, seen_at: Option<SocketAddr>) {
        let stage = &mut self.stage;
        let side = match stage.manifest.origin_index(&peer) {
            Some(_) => Side::Origin,
            None if stage.is_colluder(&peer) => Side::Colluder,
            None => Side::Victim,
        };
        if side != Side::Origin && seen_at.is_some() {
            let address = Address { direct: seen_at, home: None };
            stage.coven.share(Note::Contact(Contact { peer, address, seeder: false }));
        }
        let link = Link::new(peer, side, stage.time(), stage.rng.random());
        stage.links.insert(id, link);
    }

    fn hear(&mut self, id: LinkId, message: Message) -> Option<Message> {
        let mut message = loyalty::screen(&mut self.stage, id, message)?;
        let link = &self.stage.links[&id];
        let adopted = link.adopted;
        if let Some(tactics) = self.tactics.as_mut().filter(|_| link.side != Side::Colluder) {
            message = tactics.hear(&mut self.stage, id, message)?;
            if tactics.poses_as_seeder() {
                message = server::hear(&mut self.stage, id, message)?;
            }
        }
        (!adopted).then_some(message)
    }

    /// Feeds the honest node all that waits for it, and rewrites what comes out.
    fn run_node(&mut self) {
        loop {
            while let Some(output) = self.node.poll() {
                self.rewrite(output);
            }
            let Some(mut input) = self.stage.inputs.pop_front() else { return };
            if let Input::Message(_, message) = &mut input {
                Names::for_the_node(&self.node, message);
            }
            self.node.handle(self.stage.now, input);
            let manifest = self.node.manifest();
            if manifest.has_game_swarm() && !Arc::ptr_eq(manifest, &self.stage.manifest) {
                self.stage.patch.set_layout(manifest.layout());
                self.stage.manifest = manifest.clone();
            }
        }
    }

    fn rewrite(&mut self, output: Output) {
        match output {
            Output::Send(id, Message::Goodbye(_)) if self.clings_to(id) => {}
            Output::Close(id) if self.clings_to(id) => self.adopt(id),
            Output::Close(id) => {
                self.stage.links.remove(&id);
                self.stage.outputs.push_back(output);
            }
            Output::Send(id, mut message) => {
                self.names.said(&self.node, id, &mut message);
                self.say(id, message);
            }
            // Blocks of its own may be queued among the node's, so none is taken back.
            Output::Recall(id) => self.stage.inputs.push_back(Input::Recalled(id, 0)),
            Output::KeepTicket(ref ticket) => {
                self.ticket = Some(ticket.clone());
                self.stage.outputs.push_back(output);
            }
            _ => self.stage.outputs.push_back(output),
        }
    }

    /// An honest node drops neighbours that it has no use or room for. An attacker has both.
    fn clings_to(&self, id: LinkId) -> bool {
        self.tactics.as_ref().is_some_and(|tactics| self.stage.links.len() <= tactics.links_max())
            && self.stage.links.get(&id).is_some_and(|link| link.side == Side::Victim)
    }

    fn adopt(&mut self, id: LinkId) {
        let Some(link) = self.stage.links.get_mut(&id) else { return };
        link.adopted = true;
        if !link.hello_sent {
            let held = self.node.catalogue().numberings().iter();
            let slots = held.map(|it| (it.release().tag(), it.slot()));
            self.say(
                id,
                Message::Hello(Hello {
                    ticket: self.ticket.clone(),
                    seeder: false,
                    isolated: true,
                    releases: names::listing(&self.stage.manifest, slots),
                    ..Hello::default()
                }),
            );
        }
    }

    /// Sends what an honest peer would, after the tactics have had their way with it.
    fn say(&mut self, id: LinkId, mut message: Message) {
        let poses_as_seeder = self.poses_as_seeder();
        let Some(link) = self.stage.links.get_mut(&id) else { return };
        let is_honest = link.side != Side::Colluder;
        let is_posing = poses_as_seeder && is_honest;
        match &mut message {
            Message::Hello(hello) => {
                link.hello_sent = true;
                hello.seeder |= is_posing;
                hello.isolated |= is_posing;
            }
            Message::Status(status) => {
                link.status_sent = self.stage.now.monotonic;
                status.convicted = link.tally;
                status.serving |= is_posing;
            }
            Message::Have(_) | Message::HaveAll if is_posing => return,
            Message::Block(_) => link.leaving.push_back(Maker::Node),
            _ => {}
        }
        let message = match self.tactics.as_mut().filter(|_| is_honest) {
            Some(tactics) => tactics.say(&mut self.stage, id, message),
            None => Some(message),
        };
        self.stage.outputs.extend(message.map(|message| Output::Send(id, message)));
    }

    /// Shows life on the links that the honest node has dropped.
    fn keep_alive(&mut self) {
        let (now, interval) = (self.stage.now, self.stage.interval());
        let is_due = |link: &Link| link.adopted && now.monotonic - link.status_sent >= interval;
        let due = self.stage.links.iter().filter(|(_, link)| is_due(link)).map(|(&id, _)| id);
        for id in due.collect::<Vec<_>>() {
            let status = Status {
                wall_ms: now.wall_ms,
                uptime_ms: now.monotonic.since_start().as_millis() as u64,
                your_uptime_ms: Some(u64::MAX),
                distance: None,
                key: self.stage.coven.lore().keys.last().cloned(),
                convicted: Tally::default(),
                expected_wait_ms: 0,
                takers: 0,
                serving: false,
                home: None,
            };
            self.say(id, Message::Status(status));
        }
    }

    fn act(&mut self) {
        let is_tick = self.stage.time() >= self.tick_at;
        if is_tick {
            self.tick_at = self.stage.time() + self.stage.interval() / TICKS_PER_INTERVAL;
            self.keep_alive();
        }
        let (Some(tactics), stage) = (&mut self.tactics, &mut self.stage) else { return };
        if tactics.poses_as_seeder() {
            server::serve(stage, tactics);
            server::advertise(stage);
        }
        tactics.act(stage);
        if is_tick {
            self.dialler.tick(stage, tactics.links_max());
        }
    }
}

impl Machine for Attacker {
    fn handle(&mut self, now: Now, input: Input) {
        self.stage.now = now;
        if self.tactics.is_none() && now.monotonic >= self.plot.from {
            self.turn();
        }
        let input = self.take(input);
        self.stage.inputs.extend(input);
        self.run_node();
        self.act();
        self.run_node();
    }

    fn poll(&mut self) -> Option<Output> {
        let mut output = self.stage.outputs.pop_front()?;
        match &mut output {
            Output::Send(id, message) => self.names.leaving(&self.node, *id, message),
            Output::Close(id) => self.names.forget(*id),
            _ => {}
        }
        Some(output)
    }

    fn wake_at(&self) -> Time {
        self.node.wake_at().min(self.tick_at)
    }

    fn node(&self) -> &Node {
        &self.node
    }
}
