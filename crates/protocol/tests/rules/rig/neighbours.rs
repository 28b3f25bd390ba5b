//! What scripted neighbours do: link, talk, and trade blocks.

use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::{Hello, Message, Request, Status, Tally};
use patchswarm_protocol::{Input, LinkId};
use patchswarm_trust::Block;
use patchswarm_trust::{ChainId, Digest, Ticket};

use super::{Flaw, INTERVAL, Name, Rig, id};

impl Rig {
    /// Connects and shows a ticket. Says whether the node keeps the link.
    pub(crate) fn link(&mut self, name: Name) -> bool {
        self.connect(name, false);
        self.greet(name)
    }

    pub(crate) fn greet(&mut self, name: Name) -> bool {
        self.say(name, Message::Hello(self.hello(Some(self.launch.ticket(name)), false)));
        self.link_to(name).is_some()
    }

    pub(crate) fn hello(&self, ticket: Option<Ticket>, seeder: bool) -> Hello {
        Hello { ticket, seeder, isolated: false, ..Hello::default() }
    }

    /// The same, for a neighbour that says that it has the whole patch.
    pub(crate) fn link_holder(&mut self, name: Name) {
        self.link(name);
        self.say(name, Message::HaveAll);
    }

    pub(crate) fn connect(&mut self, name: Name, dialled: bool) {
        self.connect_from(name, Some(([127, 0, 0, 1], name).into()), dialled);
    }

    /// Without an address, it comes through a relay.
    pub(crate) fn connect_from(&mut self, name: Name, seen_at: Option<SocketAddr>, dialled: bool) {
        self.sent.retain(|(to, it)| *to != name || !matches!(it, Message::Request(_)));
        self.links_made += 1;
        let link = LinkId(self.links_made);
        self.links.insert(link, name);
        self.give(Input::Linked { link, peer: id(name), seen_at, dialled });
    }

    pub(crate) fn hang_up(&mut self, name: Name) {
        if let Some(link) = self.link_to(name) {
            self.links.remove(&link);
            self.give(Input::Closed(link));
        }
    }

    /// The newest open link.
    pub(crate) fn link_to(&self, name: Name) -> Option<LinkId> {
        self.links.iter().rev().find(|(_, to)| **to == name).map(|(&link, _)| link)
    }

    /// Nothing is heard from a neighbour whose link has closed.
    pub(crate) fn say(&mut self, name: Name, message: Message) {
        if let Some(link) = self.link_to(name) {
            if let Message::Status(status) = &message {
                self.distances.insert(link, status.distance);
            }
            self.give(Input::Message(link, message));
        }
    }

    /// That of a neighbour with a right clock, no route and no culprits, which is not serving.
    pub(crate) fn plain_status(&self) -> Status {
        let uptime_ms = self.now.monotonic.since_start().as_millis() as u64;
        Status {
            wall_ms: self.now.wall_ms,
            uptime_ms,
            your_uptime_ms: Some(uptime_ms),
            distance: None,
            key: None,
            convicted: Tally::default(),
            expected_wait_ms: 0,
            takers: u8::MAX,
            serving: false,
            home: None,
        }
    }

    /// Seals with the node, an origin, and returns the secret key that its stamp names `within`.
    pub(crate) fn stamped_key(&mut self, name: Name, within: Duration) -> (ChainId, u32) {
        self.say(name, Message::Seal(Digest([1; 32])));
        self.wait(within);
        let mut stamps = self.take(name, |message| match message {
            Message::Stamp(reply) => Some((reply.stamp.chain, reply.stamp.index)),
            _ => None,
        });
        stamps.pop().expect("no stamp came")
    }

    /// Takes what was sent to this neighbour and is of a kind that `pick` knows.
    pub(crate) fn take<T>(&mut self, name: Name, pick: impl Fn(&Message) -> Option<T>) -> Vec<T> {
        let mut taken = Vec::new();
        self.sent.retain(|(to, message)| {
            let picked = pick(message).filter(|_| *to == name);
            picked.map(|picked| taken.push(picked)).is_none()
        });
        taken
    }

    /// Lets time pass, while every neighbour shows that it is alive and does nothing else.
    pub(crate) fn wait(&mut self, mut span: Duration) {
        while !span.is_zero() {
            let step = span.min(INTERVAL / 2);
            self.idle(step);
            span -= step;
            for name in self.links.values().copied().collect::<Vec<_>>() {
                self.say(name, Message::HaveProofs(Vec::new()));
            }
        }
    }

    /// Signs a block. If it has a flaw, the signer may be expelled from now on.
    pub(crate) fn sign(
        &mut self,
        signer: Name,
        generation: u32,
        coefficients: Coefficients,
        flaw: Flaw,
    ) -> Block {
        if !matches!(flaw, Flaw::None) {
            self.referee.guilty.insert(id(signer));
        }
        self.launch.block(signer, generation, coefficients, flaw)
    }

    /// Signs a random mix.
    pub(crate) fn mix(&mut self, signer: Name, generation: u32, flaw: Flaw) -> Block {
        let coefficients = Coefficients::random(&mut self.rng);
        self.sign(signer, generation, coefficients, flaw)
    }

    /// Says for a moment that it serves, unless it has been asked for blocks already. Returns the
    /// oldest open request, for at most so many `blocks`. The rest stay open.
    pub(crate) fn offer(&mut self, name: Name, blocks: u8) -> Vec<Request> {
        let is_request = |(to, it): &(_, _)| *to == name && matches!(it, Message::Request(_));
        if let Some(link) = self.link_to(name).filter(|_| !self.sent.iter().any(is_request)) {
            let distance = self.distances.get(&link).copied().flatten();
            for serving in [true, false] {
                let status = Status { serving, distance, ..self.plain_status() };
                self.give(Input::Message(link, Message::Status(status)));
            }
        }
        let Some(at) = self.sent.iter().position(is_request) else { return Vec::new() };
        let Message::Request(open) = &mut self.sent[at].1 else { unreachable!() };
        let taken = Request { blocks: blocks.min(open.blocks), ..open.clone() };
        open.blocks -= taken.blocks;
        if open.blocks == 0 {
            self.sent.remove(at);
        }
        vec![taken]
    }

    pub(crate) fn requests(&mut self, name: Name) -> Vec<Request> {
        self.take(name, |message| match message {
            Message::Request(request) => Some(request.clone()),
            _ => None,
        })
    }

    /// Sends up to `blocks` of those that it is asked for. Returns how many that was.
    pub(crate) fn upload(&mut self, name: Name, blocks: u8, flaw: Flaw) -> usize {
        let mut sent = 0;
        for Request { generation, blocks, .. } in self.offer(name, blocks) {
            for _ in 0..blocks {
                let block = self.mix(name, generation, flaw);
                self.say(name, Message::Block(block));
                sent += 1;
            }
        }
        sent
    }

    /// Sends up to `count` good blocks that add nothing, as they are asked for. It calls again
    /// after every third, to clear its demerits, and hangs up at the end.
    pub(crate) fn upload_useless(&mut self, name: Name, count: usize) {
        for sent in 0..count {
            if sent % 3 == 0 {
                self.link_holder(name);
            }
            for Request { generation, .. } in self.offer(name, 1) {
                let block = self.sign(name, generation, Coefficients::default(), Flaw::None);
                self.say(name, Message::Block(block));
            }
        }
        self.hang_up(name);
    }

    /// Uploads until the node asks for no more.
    pub(crate) fn upload_all(&mut self, name: Name, flaw: Flaw) {
        while self.upload(name, 8, flaw) > 0 {}
    }

    /// Asks for one block, and returns the blocks that come.
    pub(crate) fn download(&mut self, name: Name, generation: u32) -> Option<Vec<Block>> {
        self.link_to(name)?;
        self.say(name, Message::Request(Request { generation, blocks: 1, gaps: Vec::new() }));
        let blocks = self.take(name, |message| match message {
            Message::Block(block) => Some(block.clone()),
            _ => None,
        });
        if let Some(link) = self.link_to(name) {
            blocks.iter().for_each(|_| self.give(Input::BlockLeft(link)));
        }
        Some(blocks)
    }
}
