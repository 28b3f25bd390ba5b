//! The attacker with many tickets as a real process: one endpoint for each key that is in use.
//!
//! Each endpoint has the process's whole rate limit, so only shaped links bound their sum.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use patchswarm_attack::{FolderCoven, Sybil, SybilPlot};
use patchswarm_net::{self as net, Config, Network};
use patchswarm_protocol::wire::{self, Lane, Message};
use patchswarm_protocol::{Event, Input, Line, LinkId, Now, Output, Role, Time};
use patchswarm_runtime::{Options, files};
use patchswarm_trust::{Identity, PeerId};
use tokio::net::{UdpSocket, lookup_host};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::deeds::Deeds;
use crate::{AttackerArgs, DEEDS_PERIOD, monotonic, time_until};

pub(crate) const LANES: [Lane; 3] = [Lane::Control, Lane::Evidence, Lane::Bulk];

/// More than one key ever has.
const LINKS_MAX: usize = 1024;

struct Driver {
    sybil: Sybil,
    options: Options,
    started: Instant,
    endpoints: BTreeMap<PeerId, Endpoint>,
    /// The attacker's name for each endpoint's links, and back.
    ids: BTreeMap<(PeerId, u64), LinkId>,
    links: BTreeMap<LinkId, Link>,
    last_link: u64,
    events: mpsc::UnboundedSender<(PeerId, net::Event)>,
    deeds: Deeds,
    /// What has been added to `deeds` so far.
    counted: BTreeMap<String, u64>,
}

struct Link {
    number: u64,
    /// By its channel, as of the last frame either way.
    sent_bytes: u64,
}

struct Endpoint {
    network: Network,
    /// Its links and dials. Without any it is closed, or thousands would use up our descriptors.
    uses: usize,
}

/// Attacks until SIGTERM.
pub(crate) async fn attack(args: &AttackerArgs, options: Options) -> Result<()> {
    // Every key takes several descriptors.
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;

    let third_party = UdpSocket::bind(any_port(&options)).await?;
    let coven = Arc::new(FolderCoven::join(&args.coven).context("cannot use --coven")?);
    let plot = SybilPlot {
        kind: args.attack,
        from: Time::ZERO + time_until(args.from_us),
        per_s: args.per_s,
        tickets: args.tickets,
        manifest: Arc::new(options.manifest.clone()),
        identity: files::read_key(&options.state.join("identity.key"))?,
        admission: files::read_key(&args.admission_key)?,
        third_party: third_party.local_addr()?,
        coven: coven.clone(),
    };
    let (sender, mut events) = mpsc::unbounded_channel();
    let (first, mut driver) = (plot.identity.id(), Driver::new(plot, options, sender));
    driver.record_keys()?;

    let mut terminate = signal(SignalKind::terminate())?;
    let (mut deeds_period, mut packet) = (tokio::time::interval(DEEDS_PERIOD), vec![0; 1 << 16]);
    loop {
        let wake_at = driver.started + driver.sybil.wake_at().since_start();
        tokio::select! {
            _ = terminate.recv() => break,
            _ = deeds_period.tick() => {
                coven.catch_up()?;
                driver.write_deeds()?;
            }
            () = tokio::time::sleep_until(wake_at.into()) => driver.handle(first, Input::Woke),
            Some((own, event)) = events.recv() => driver.take(own, event),
            Ok(len) = third_party.recv(&mut packet) => {
                driver.deeds.add("reflect: bytes that the third party got", len as u64);
            }
        }
        while let Some((own, output)) = driver.sybil.poll() {
            driver.obey(own, output).await?;
        }
    }
    while let Some((_, link)) = driver.links.pop_first() {
        driver.count_bytes(link);
    }
    driver.write_deeds()
}

impl Driver {
    fn new(
        plot: SybilPlot,
        options: Options,
        events: mpsc::UnboundedSender<(PeerId, net::Event)>,
    ) -> Self {
        Self {
            started: Instant::now(),
            sybil: Sybil::new(plot, Now::default()),
            deeds: Deeds::resume(options.record.as_deref()),
            options,
            endpoints: BTreeMap::new(),
            ids: BTreeMap::new(),
            links: BTreeMap::new(),
            last_link: 0,
            events,
            counted: BTreeMap::new(),
        }
    }

    /// The harness learns an attacker's keys from its record.
    fn record_keys(&self) -> Result<()> {
        let Some(path) = &self.options.record else { return Ok(()) };
        let mut lines = Vec::new();
        for &peer in self.sybil.keys().keys() {
            let event = Event::Up { peer, role: Role::Player };
            serde_json::to_writer(
                &mut lines,
                &Line { t_us: monotonic().as_micros() as u64, event },
            )?;
            lines.push(b'\n');
        }
        let written = File::create(path).and_then(|mut record| record.write_all(&lines));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    fn handle(&mut self, own: PeerId, input: Input) {
        let wall_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let monotonic = Time::ZERO + self.started.elapsed();
        self.sybil.handle(Now { monotonic, wall_ms, record_us: 0 }, own, input);
    }

    fn take(&mut self, own: PeerId, event: net::Event) {
        match event {
            net::Event::Linked { link, peer, seen_at, dialled } => {
                let Some(endpoint) = self.endpoints.get_mut(&own) else { return };
                endpoint.uses += usize::from(!dialled);
                self.last_link += 1;
                let id = LinkId(self.last_link);
                self.ids.insert((own, link), id);
                self.links.insert(id, Link { number: link, sent_bytes: 0 });
                self.handle(own, Input::Linked { link: id, peer: PeerId(peer), seen_at, dialled });
            }
            net::Event::Frame { link, lane, bytes } => {
                if let Some(&id) = self.ids.get(&(own, link))
                    && let Ok(message) = Message::decode(LANES[lane as usize], &bytes)
                {
                    self.sample_bytes(own, id);
                    self.handle(own, Input::Message(id, message));
                }
            }
            net::Event::Closed { link } => {
                let Some(id) = self.ids.remove(&(own, link)) else { return };
                if let Some(link) = self.links.remove(&id) {
                    self.count_bytes(link);
                }
                self.handle(own, Input::Closed(id));
                self.release(own);
            }
            net::Event::DialFailed { .. } => self.release(own),
            _ => {}
        }
    }

    async fn obey(&mut self, own: PeerId, output: Output) -> Result<()> {
        let on_link = |id| Some((&self.endpoints.get(&own)?.network, self.links.get(&id)?.number));
        match output {
            Output::Dial(peer, address) => self.dial(own, peer, address.direct).await?,
            Output::DialOrigin(index) => {
                let origin = self.options.manifest.terms().origins[usize::from(index)].clone();
                let direct = lookup_host(&origin.address).await?.next();
                self.dial(own, origin.key, direct).await?;
            }
            Output::Send(id, message) => {
                if let Some((network, link)) = on_link(id) {
                    network.send(link, net::Lane::ALL[message.lane() as usize], message.encode());
                }
                self.sample_bytes(own, id);
            }
            Output::Close(id) => on_link(id).into_iter().for_each(|(net, link)| net.close(link)),
            _ => {}
        }
        Ok(())
    }

    async fn dial(&mut self, own: PeerId, peer: PeerId, direct: Option<SocketAddr>) -> Result<()> {
        if !self.endpoints.contains_key(&own) {
            let network = self.bind(&self.sybil.keys()[&own]).await?;
            self.endpoints.insert(own, Endpoint { network, uses: 0 });
        }
        let endpoint = self.endpoints.get_mut(&own).expect("it has just been bound");
        endpoint.uses += 1;
        endpoint.network.dial(peer.0, net::Address { direct, ..Default::default() });
        Ok(())
    }

    async fn bind(&self, key: &Identity) -> Result<Network> {
        let manifest = &self.options.manifest;
        let (network, mut events) = Network::bind(Config {
            secret: key.to_bytes(),
            alpn: wire::alpn(manifest),
            listen: any_port(&self.options),
            up_limit: self.options.limits.up,
            down_limit: None,
            frame_max: LANES.map(|lane| lane.frame_max(manifest)),
            links_max: LINKS_MAX,
            fills_wide_links: false,
            relays: Vec::new(),
            serve_relay: None,
            public_address: None,
            seeders: Default::default(),
        })
        .await?;
        let (own, sender) = (key.id(), self.events.clone());
        tokio::spawn(async move {
            while let Some(event) = events.recv().await {
                sender.send((own, event)).ok();
            }
        });
        Ok(network)
    }

    fn release(&mut self, own: PeerId) {
        let Some(endpoint) = self.endpoints.get_mut(&own) else { return };
        endpoint.uses = endpoint.uses.saturating_sub(1);
        if endpoint.uses == 0
            && let Some(Endpoint { network, .. }) = self.endpoints.remove(&own)
        {
            tokio::spawn(async move { network.shutdown().await });
        }
    }

    fn sample_bytes(&mut self, own: PeerId, id: LinkId) {
        if let Some((endpoint, link)) = self.endpoints.get(&own).zip(self.links.get_mut(&id))
            && let Some(traffic) = endpoint.network.traffic(link.number)
        {
            link.sent_bytes = traffic.sent_bytes;
        }
    }

    fn count_bytes(&self, link: Link) {
        self.deeds
            .add("bytes sent under all keys", net::handshake::PADDED_LEN as u64 + link.sent_bytes);
    }

    fn write_deeds(&mut self) -> Result<()> {
        let before = std::mem::replace(&mut self.counted, self.sybil.deeds());
        for (deed, count) in &self.counted {
            self.deeds.add(deed, count - before.get(deed).unwrap_or(&0));
        }
        self.deeds.write()
    }
}

fn any_port(options: &Options) -> SocketAddr {
    SocketAddr::new(options.listen.map_or(Ipv4Addr::LOCALHOST.into(), |listen| listen.ip()), 0)
}
