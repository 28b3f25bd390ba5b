//! One identity with its own socket, and its link to the origin.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use patchswarm_net::{self as net, Config, Event, Events, Network};
use patchswarm_protocol::wire::{self, Hello, Lane, Message};

use crate::load::SEEDER_UPLINK;
use crate::stage::Stage;

const LANES: [Lane; 3] = [Lane::Control, Lane::Evidence, Lane::Bulk];

pub(crate) struct Caller {
    stage: Arc<Stage>,
    network: Network,
    events: Events,
    hello: Hello,
    link: Option<u64>,
}

impl Caller {
    pub(crate) async fn new(stage: &Arc<Stage>, seeder: bool) -> Result<Self> {
        let (identity, ticket) = stage.account(seeder);
        let (network, events) = Network::bind(Config {
            secret: identity.to_bytes(),
            alpn: wire::alpn(&stage.manifest),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            up_limit: seeder.then_some(SEEDER_UPLINK),
            down_limit: None,
            frame_max: LANES.map(|lane| lane.frame_max(&stage.manifest)),
            links_max: 8,
            fills_wide_links: false,
            relays: Vec::new(),
            serve_relay: None,
        })
        .await?;
        let hello = Hello { ticket: Some(ticket), seeder, isolated: false, ..Hello::default() };
        Ok(Self { stage: stage.clone(), network, events, hello, link: None })
    }

    /// Gives up the link that it has, if any.
    pub(crate) fn dial(&mut self) {
        if let Some(link) = self.link.take() {
            self.network.close(link);
        }
        let origin = self.stage.manifest.terms().origins[0].key;
        self.network.dial(origin.0, net::Address { direct: Some(self.stage.address), home: None });
    }

    pub(crate) fn send(&self, message: &Message) {
        if let Some(link) = self.link {
            self.network.send(link, net::Lane::ALL[message.lane() as usize], message.encode());
        }
    }

    /// The next message, or `None` when the dial or the link has failed. Safe to cancel.
    pub(crate) async fn next(&mut self) -> Option<Message> {
        loop {
            match self.events.recv().await? {
                Event::Linked { link, .. } => {
                    self.link = Some(link);
                    self.send(&Message::Hello(self.hello.clone()));
                }
                Event::Frame { link, lane, bytes } if self.link == Some(link) => {
                    return Message::decode(LANES[lane as usize], &bytes).ok();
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
