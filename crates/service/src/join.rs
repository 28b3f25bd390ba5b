//! A seeder's side: it enrols with a token, tells the service every few seconds that it lives, and follows the list.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_mirror::LazyClient;
use patchswarm_monitor::Monitor;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::service::{Asker, Request, ServiceError, read_token};
use patchswarm_runtime::{
    self as runtime, Controls, WatchedFile, peer_identity, seeder_list_location,
};
use patchswarm_server::Channels;
use patchswarm_trust::{Identity, PatchId, PeerId, SeederList, Ticket};
use tokio::runtime::{Builder, Runtime};

use crate::messages::{Heartbeat, Pass, Terms, Welcome};
use crate::{Error, TICK, fleet, lock, repeat};

/// The pause between two tries at a service that does not answer.
const RETRY_EVERY: Duration = Duration::from_secs(2);

/// Whatever the service asks for, heartbeats are this far apart.
const BEATS: std::ops::RangeInclusive<u64> = 1000..=600_000;

/// A whole fleet looks at the list so many times a second, at most.
const LIST_READS_PER_S: u32 = 50;

/// How long the end waits for the service to hear of it.
const FAREWELL_MAX: Duration = Duration::from_secs(2);

/// The file of the seeder's [`Terms`].
const NOTE: &str = "enrolment";

/// How a seeder joins.
#[derive(Clone)]
pub(crate) struct Join {
    /// One of the service's servers. It names the others.
    pub(crate) url: String,
    /// The file of the token with which seeders join.
    pub(crate) token_file: PathBuf,
    /// See [`parse_region`](crate::parse_region).
    pub(crate) region: String,
    /// Where players call it. By default that is its port, at the address from which it calls the service.
    pub(crate) public_address: Option<SocketAddr>,
    /// Its limit in bits a second.
    pub(crate) up_limit: Option<u64>,
    /// Its peers' state folder.
    pub(crate) state: PathBuf,
    /// A folder for its notes.
    pub(crate) folder: PathBuf,
    /// The seeder's monitor.
    pub(crate) monitor: Monitor,
    /// The seeder's controls. They are stopped if it is revoked.
    pub(crate) controls: Controls,
}

/// A seeder that has enrolled.
pub(crate) struct Enrolment {
    shared: Arc<Shared>,
    beater: Arc<Mutex<Beater>>,
}

struct Shared {
    join: Join,
    channels: Channels,
    terms: Mutex<Option<Terms>>,
    refusal: Mutex<Option<Error>>,
}

struct Beater {
    shared: Arc<Shared>,
    identity: Identity,
    runtime: Runtime,
    client: LazyClient,
    /// What each release had sent at the last heartbeat that was answered, and when that was.
    told: (BTreeMap<PatchId, u64>, Instant),
    best_bytes_per_s: u64,
    /// What the log has last said to be wrong.
    trouble: Option<String>,
}

impl Enrolment {
    /// Waits for the service, unless this seeder has enrolled before.
    pub(crate) fn start(join: Join) -> Result<Self, Error> {
        files::create_folder(&join.folder)?;
        let identity = peer_identity(&join.state)?;
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::system)?;
        let (controls, (channels, terms, refusal)) = (join.controls.clone(), Default::default());
        let shared = Arc::new(Shared { join, channels, terms, refusal });
        let noted = files::read_small(&shared.join.folder.join(NOTE)).ok();
        let noted =
            noted.and_then(|it| serde_json::from_slice::<(PeerId, String, Terms)>(&it).ok());
        match noted.filter(|(peer, url, _)| *peer == identity.id() && *url == shared.join.url) {
            Some((.., terms)) => shared.take_up(terms)?,
            None => _ = read_token(&shared.join.token_file)?,
        }
        let (client, told) = (LazyClient::default(), (BTreeMap::new(), Instant::now()));
        let beater = Beater {
            shared: shared.clone(),
            identity,
            runtime,
            client,
            told,
            best_bytes_per_s: 0,
            trouble: None,
        };
        let enrolment = Self { shared, beater: Arc::new(Mutex::new(beater)) };
        let beater = enrolment.beater.clone();
        repeat("heartbeat", &controls, move || lock(&beater).beat())?;
        while lock(&enrolment.shared.terms).is_none() {
            if controls.is_stopped() {
                return Err(lock(&enrolment.shared.refusal)
                    .take()
                    .unwrap_or(runtime::Error::Stopped.into()));
            }
            thread::sleep(TICK / 4);
        }
        let (shared, mut file) = (enrolment.shared.clone(), None);
        repeat("list", &controls, move || shared.read_the_list(&mut file))?;
        Ok(enrolment)
    }

    /// The game's pin.
    pub(crate) fn game(&self) -> PeerId {
        lock(&self.shared.terms).as_ref().expect("it has enrolled").game
    }

    /// Every channel of the game. Later ones are added.
    pub(crate) fn channels(&self) -> Channels {
        self.shared.channels.clone()
    }

    /// The latest ticket.
    pub(crate) fn ticket(&self) -> Option<Ticket> {
        lock(&self.shared.terms).as_ref()?.ticket.parse().ok()
    }

    /// Takes the seeder off the list. Fails if it was the service that stopped it.
    pub(crate) fn finish(self) -> Result<(), Error> {
        self.shared.join.controls.stop();
        if let Some(refusal) = lock(&self.shared.refusal).take() {
            return Err(refusal);
        }
        let (done, ended) = std::sync::mpsc::channel();
        thread::Builder::new().spawn(move || done.send(lock(&self.beater).send(true).is_ok())).ok();
        ended.recv_timeout(FAREWELL_MAX).ok();
        Ok(())
    }
}

impl Shared {
    fn take_up(&self, terms: Terms) -> Result<(), Error> {
        let ticket = terms.ticket.parse().map_err(|_| Error::OddReply("its ticket"))?;
        if !terms.channels.iter().all(|it| runtime::is_url(it.as_ref())) {
            return Err(Error::OddReply("a channel that is no URL"));
        }
        self.join.controls.set_ticket(ticket);
        self.channels.add(terms.channels.iter().map(Into::into));
        *lock(&self.terms) = Some(terms);
        Ok(())
    }

    /// The one that it was given comes first only until it knows the others, so that they share the fleet.
    fn servers(&self, peer: &PeerId) -> Vec<String> {
        let mut servers =
            lock(&self.terms).as_ref().map(|it| it.services.clone()).unwrap_or_default();
        let first = usize::from(peer.0[0]).checked_rem(servers.len()).unwrap_or(0);
        servers.rotate_left(first);
        servers.extend((!servers.contains(&self.join.url)).then(|| self.join.url.clone()));
        servers
    }

    /// The peers check whose list it is.
    fn read_the_list(&self, file: &mut Option<WatchedFile>) -> Duration {
        let controls = &self.join.controls;
        if file.is_none() {
            *file =
                self.channels.all().first().map(|it| WatchedFile::new(&seeder_list_location(it)));
        }
        let read = file
            .as_mut()
            .and_then(|it| SeederList::from_bytes(&it.read(controls).ok()?.bytes).ok());
        if let Some(list) = read.filter(|it| controls.seeders().as_deref() != Some(it)) {
            controls.set_seeders(Arc::new(list));
        }
        let count = controls.seeders().map_or(0, |it| it.count());
        fleet::beat(0).max(Duration::from_secs(1) * count as u32 / LIST_READS_PER_S)
    }
}

impl Beater {
    /// Returns the time until the next.
    fn beat(&mut self) -> Duration {
        let (pause, trouble) = match self.send(false) {
            Ok(Welcome { every_ms, unlisted, .. }) => {
                (Duration::from_millis(every_ms.clamp(*BEATS.start(), *BEATS.end())), unlisted)
            }
            Err(error) if self.ends_with(&error) => {
                *lock(&self.shared.refusal) = Some(error);
                self.shared.join.controls.stop();
                return Duration::ZERO;
            }
            Err(error) => (RETRY_EVERY, Some(error.to_string())),
        };
        match std::mem::replace(&mut self.trouble, trouble) {
            was if was == self.trouble => {}
            _ if let Some(reason) = &self.trouble => {
                tracing::warn!(reason, "this seeder is not being listed")
            }
            _ => tracing::info!("the service hears this seeder again"),
        }
        // A fleet that was started together must not call together.
        pause.mul_f64(rand::random_range(0.8..1.0))
    }

    /// One that has enrolled goes on serving unless it is revoked, so that no fault of the service ends a fleet.
    fn ends_with(&self, error: &Error) -> bool {
        match error {
            Error::Runtime(runtime::Error::Service(ServiceError::Refused(it)))
                if it.error == "revoked" =>
            {
                true
            }
            Error::Runtime(runtime::Error::Service(ServiceError::Down { .. })) => false,
            _ => lock(&self.shared.terms).is_none(),
        }
    }

    fn send(&mut self, is_leaving: bool) -> Result<Welcome, Error> {
        let (join, load) = (&self.shared.join, self.shared.join.monitor.load());
        let since = |(patch, sent): (&PatchId, &u64)| {
            (*patch, sent.saturating_sub(*self.told.0.get(patch).unwrap_or(&0)))
        };
        let sent_bytes = BTreeMap::from_iter(load.sent_bytes.iter().map(since));
        let (began_at, seconds) = (Instant::now(), self.told.1.elapsed().as_secs_f64().max(1.0));
        let bytes_per_s = (sent_bytes.values().sum::<u64>() as f64 / seconds) as u64;
        self.best_bytes_per_s = self.best_bytes_per_s.max(bytes_per_s);
        let (held, token) =
            (lock(&self.shared.terms).clone(), || read_token(&join.token_file).map(Pass::Token));
        let mut beat = Heartbeat {
            peer: self.identity.id(),
            pass: held.as_ref().map_or_else(token, |it| Ok(Pass::Ticket(it.ticket.clone())))?,
            region: join.region.clone(),
            ip: join.public_address.map(|it| it.ip()),
            port: load.serves_at.map(|own| join.public_address.map_or(own, |it| it.port())),
            is_leaving,
            bytes_per_s,
            capacity: join.up_limit.map_or(self.best_bytes_per_s, |bits| bits / 8),
            has_limit: join.up_limit.is_some(),
            sent_bytes,
        };
        let mut welcome = self.post(&beat);
        if matches!(&welcome, Err(ServiceError::Refused(it)) if it.error == "ticket_refused") {
            beat.pass = token()?;
            welcome = self.post(&beat);
        }
        let welcome = welcome.map_err(runtime::Error::from)?;
        self.told = (load.sent_bytes, began_at);
        if held.as_ref() != Some(&welcome.terms) {
            self.shared.take_up(welcome.terms.clone())?;
            let note = serde_json::to_vec(&(beat.peer, &join.url, &welcome.terms))
                .expect("it is plain data");
            let noted = files::write_durably(join.folder.join(NOTE), &note, Readers::OwnerOnly);
            noted
                .inspect_err(|error| tracing::warn!(%error, "the next start will need the service"))
                .ok();
        }
        Ok(welcome)
    }

    fn post(&self, body: &Heartbeat) -> Result<Welcome, ServiceError> {
        let (servers, asker) = (&self.shared.servers(&body.peer), Asker::Peer(&self.identity));
        let request = Request {
            servers,
            method: "POST",
            path: "/v1/seeders",
            asker,
            body,
            patience: Duration::ZERO,
        };
        self.runtime.block_on(async {
            let down = |reason| ServiceError::Down { url: self.shared.join.url.clone(), reason };
            request.send_by(self.client.get().await.map_err(|it| down(it.to_string()))?).await
        })
    }
}
