//! One identity with its own socket, and its link to a server.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use patchswarm_net::{self as net, Config, Event, Events, Network};
use patchswarm_protocol::wire::{self, Hello, Lane, Message};
use patchswarm_trust::{Giver, Identity, PeerId, Voucher};

use crate::load::SEEDER_UPLINK;
use crate::stage::Stage;

const LANES: [Lane; 3] = [Lane::Control, Lane::Evidence, Lane::Bulk];

pub(crate) struct Caller {
    stage: Arc<Stage>,
    network: Network,
    events: Events,
    identity: Identity,
    hello: Hello,
    server: (PeerId, SocketAddr),
    link: Option<u64>,
    /// Why the last link ended, as far as the server said.
    pub(crate) ending: String,
}

impl Caller {
    /// It calls the origin.
    pub(crate) async fn new(stage: &Arc<Stage>, seeder: bool) -> Result<Self> {
        let (identity, ticket) = stage.account(seeder);
        let (network, events) = Network::bind(Config {
            secret: identity.to_bytes(),
            alpn: wire::alpn(&stage.manifest),
            listen: (stage.address.ip(), 0).into(),
            up_limit: seeder.then_some(SEEDER_UPLINK),
            down_limit: None,
            frame_max: LANES.map(|lane| lane.frame_max(&stage.manifest)),
            links_max: 8,
            fills_wide_links: false,
            relays: Vec::new(),
            serve_relay: None,
            public_address: None,
            seeders: Default::default(),
        })
        .await?;
        let hello = Hello { ticket: Some(ticket), seeder, isolated: false, ..Hello::default() };
        let server = (stage.manifest.terms().origins[0].key, stage.address);
        let (stage, ending) = (stage.clone(), String::new());
        Ok(Self { stage, network, events, identity, hello, server, link: None, ending })
    }

    pub(crate) fn calling(self, server: (PeerId, SocketAddr)) -> Self {
        Self { server, ..self }
    }

    /// In bits a second.
    pub(crate) fn limit(&self, up: Option<u64>, down: Option<u64>) {
        self.network.set_limits(up, down);
    }

    /// Tells the server that it has had so many blocks from it in all.
    pub(crate) fn vouch(&self, blocks: u32, period: u64) {
        let giver = Giver::new(&self.server.0, true);
        self.send(&Message::Voucher(Voucher::sign(
            &self.stage.manifest,
            &self.identity,
            giver,
            blocks,
            period,
        )));
    }

    /// Known even to a caller that reads nothing.
    pub(crate) fn is_linked(&self) -> bool {
        self.link.is_some_and(|link| self.network.connection(link).is_some())
    }

    /// Begins a frame of the greatest length in each lane but Control.
    pub(crate) fn send_long_frames(&self) {
        for lane in [Lane::Evidence, Lane::Bulk] {
            let frame = vec![0; lane.frame_max(&self.stage.manifest)].into();
            self.link
                .inspect(|&link| self.network.send(link, net::Lane::ALL[lane as usize], frame));
        }
    }

    /// Gives up the link that it has, if any.
    pub(crate) fn dial(&mut self) {
        if let Some(link) = self.link.take() {
            self.network.close(link);
        }
        self.ending = "no goodbye".into();
        let (key, address) = self.server;
        self.network.dial(key.0, net::Address { direct: Some(address), home: None });
    }

    pub(crate) fn send(&self, message: &Message) {
        if let Some(link) = self.link {
            if let Message::Request(request) = message {
                self.network.expect(link, request.blocks.into());
            }
            self.network.send(link, net::Lane::ALL[message.lane() as usize], message.encode());
        }
    }

    /// The next message, or `None` when the dial or the link has failed. Safe to cancel.
    pub(crate) async fn next(&mut self) -> Option<Message> {
        loop {
            match self.events.recv().await? {
                // A restarted origin calls a few seeders that it remembers. Only one link is followed.
                Event::Linked { link, dialled: false, .. } => self.network.close(link),
                Event::Linked { link, .. } => {
                    self.link = Some(link);
                    self.send(&Message::Hello(self.hello.clone()));
                }
                Event::Frame { link, lane, bytes } if self.link == Some(link) => {
                    let message = Message::decode(LANES[lane as usize], &bytes).ok();
                    match &message {
                        Some(Message::Goodbye(why)) => self.ending = format!("{why:?}"),
                        Some(_) => {}
                        None => self.ending = "garbage".into(),
                    }
                    return message;
                }
                Event::Closed { link } if self.link == Some(link) => return None,
                Event::DialFailed { .. } => return None,
                _ => {}
            }
        }
    }

    pub(crate) async fn leave(self) {
        self.network.shutdown().await;
    }
}
