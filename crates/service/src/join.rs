//! A seeder's side: it enrols with a token, tells the service every few seconds that it lives, and follows the list.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_mirror::LazyClient;
use patchswarm_monitor::Monitor;
use patchswarm_runtime::files;
use patchswarm_runtime::service::{Asker, Request, ServiceError, read_token};
use patchswarm_runtime::{self as runtime, Bell, Controls, peer_identity};
use patchswarm_server::Channels;
use patchswarm_trust::{Digest, Identity, PatchId, PeerId, SeederList, Ticket};
use tokio::runtime::{Builder, Runtime};

use crate::bars::{Bars, ListReader};
use crate::messages::{Heartbeat, Pass, Terms, Welcome};
use crate::note::{self, Note};
use crate::{Error, fleet, list_changes, lock, repeat};

/// The pause between two tries at a service that has yet to answer, or at a note that cannot be saved.
const RETRY_EVERY: Duration = Duration::from_secs(2);

/// Whatever the service asks for, heartbeats are this far apart.
const BEATS: std::ops::RangeInclusive<u64> = 1000..=600_000;

/// While no ban comes, a whole fleet looks at the list so many times a second, at most.
const LIST_READS_PER_S: u32 = 50;

/// The releases in one heartbeat: twice what a server carries.
const TOTALS_MAX: usize = 128;

/// How long the end waits for the service to hear of it.
const FAREWELL_MAX: Duration = Duration::from_secs(2);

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
    /// Holds those.
    note: Note,
    bars: Bars,
    /// The digest of the bans that the service has last named, and of those that this seeder had then.
    bans: Mutex<Option<(Digest, Digest)>>,
    /// Whether the last heartbeat has left this seeder with the service's latest list.
    is_list_current: AtomicBool,
    refusal: Mutex<Option<Error>>,
    /// Rung after each heartbeat, and each look at the list.
    news: Bell,
}

struct Beater {
    shared: Arc<Shared>,
    identity: Identity,
    runtime: Runtime,
    client: LazyClient,
    /// See [`Heartbeat::run`].
    run: u64,
    /// What the monitor had counted at the last look, and when that was. It starts again with each release's peer.
    counted: (BTreeMap<PatchId, u64>, Instant),
    /// See [`Heartbeat::sent_bytes`].
    totals: BTreeMap<PatchId, u64>,
    best_bytes_per_s: u64,
    /// What the service has last asked for. Failures are tried no sooner, so it returns from an outage to its usual load.
    every: Duration,
    /// What the log has last said to be wrong.
    trouble: Option<String>,
}

impl Enrolment {
    /// Waits for the service, unless this seeder has enrolled before.
    pub(crate) fn start(join: Join) -> Result<Self, Error> {
        files::create_folder(&join.folder)?;
        let identity = peer_identity(&join.state)?;
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::system)?;
        let (controls, (terms, bans, is_list_current, refusal, news)) =
            (join.controls.clone(), Default::default());
        let (note, bars) =
            (Note::new(join.folder.join("enrolment")), Bars::recall(&join.folder, &controls));
        let channels = Channels::live_first();
        let shared = Arc::new(Shared {
            join,
            channels,
            terms,
            note,
            bars,
            bans,
            is_list_current,
            refusal,
            news,
        });
        // The service gives the terms again.
        let noted = shared.note.read().ok().flatten();
        let noted =
            noted.and_then(|it| serde_json::from_slice::<(PeerId, String, Terms)>(&it).ok());
        match noted.filter(|(peer, url, _)| *peer == identity.id() && *url == shared.join.url) {
            Some((.., terms)) => shared.take_up(terms)?,
            None => _ = read_token(&shared.join.token_file)?,
        }
        let beater = Beater {
            shared: shared.clone(),
            identity,
            runtime,
            client: LazyClient::default(),
            run: rand::random(),
            counted: (BTreeMap::new(), Instant::now()),
            totals: BTreeMap::new(),
            best_bytes_per_s: 0,
            every: RETRY_EVERY,
            trouble: None,
        };
        let enrolment = Self { shared, beater: Arc::new(Mutex::new(beater)) };
        let (beater, mut changes) =
            (enrolment.beater.clone(), enrolment.shared.news.changes().and(controls.changes()));
        repeat("heartbeat", &controls, move || lock(&beater).beat())?;
        while lock(&enrolment.shared.terms).is_none() {
            if controls.is_stopped() {
                return Err(lock(&enrolment.shared.refusal)
                    .take()
                    .unwrap_or(runtime::Error::Stopped.into()));
            }
            changes.wait(RETRY_EVERY);
        }
        let mut reading = Default::default();
        enrolment.shared.on_news("list", move |it| it.read_the_list(&mut reading))?;
        enrolment.shared.on_news("notes", Shared::save_notes)?;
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
        self.shared.save_notes();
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
    /// Does the `work` on a thread of its own, at each news and after the pause that it returns.
    fn on_news(
        self: &Arc<Self>,
        name: &str,
        mut work: impl FnMut(&Self) -> Duration + Send + 'static,
    ) -> Result<(), Error> {
        let (shared, mut news) = (self.clone(), self.news.changes());
        repeat(name, &self.join.controls, move || {
            news.wait(work(&shared));
            Duration::ZERO
        })
    }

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

    /// `held` is the list that the heartbeat has named.
    fn hear_of_the_list(&self, welcome: &Welcome, held: Option<Arc<SeederList>>) {
        let changed = |(held, changes): (Arc<SeederList>, &Vec<String>)| {
            let changes: Vec<_> = changes.iter().map(hex::decode).collect::<Result<_, _>>().ok()?;
            list_changes::apply(&held, &changes)
        };
        let whole = || SeederList::from_bytes(&hex::decode(welcome.list.as_ref()?).ok()?).ok();
        let changes = welcome.list_changes.as_ref();
        let later = held.zip(changes.filter(|it| !it.is_empty())).and_then(changed).or_else(whole);
        let is_current = later.is_some() || changes.is_some_and(Vec::is_empty);
        later.into_iter().for_each(|it| self.bars.take(Arc::new(it)));
        self.is_list_current.store(is_current, Ordering::Relaxed);
        *lock(&self.bans) = Some((welcome.bans, self.bars.digest()));
    }

    /// Whether the service has named other bans than ours, and no list has changed ours since.
    fn lacks_bans(&self) -> bool {
        lock(&self.bans).is_some_and(|(theirs, ours)| theirs != ours && ours == self.bars.digest())
    }

    /// For a seeder whose list the service does not keep current.
    ///
    /// The list lies beside the first channel of the latest terms, since the game may have moved to another CDN.
    fn read_the_list(&self, (reader, read_at): &mut (ListReader, Option<Instant>)) -> Duration {
        if self.is_list_current.load(Ordering::Relaxed) {
            return fleet::beat(0);
        }
        let controls = &self.join.controls;
        let count = controls.seeders().filter(|_| !self.lacks_bans()).map_or(0, |it| it.count());
        let pause = fleet::beat(0).max(Duration::from_secs(1) * count as u32 / LIST_READS_PER_S);
        let channel = lock(&self.terms).as_ref().and_then(|it| it.channels.first().cloned());
        if let Some(channel) = channel.filter(|_| read_at.is_none_or(|it| it.elapsed() >= pause)) {
            if let Some(list) = reader.read(channel.as_ref(), controls) {
                let latest = lock(&self.bans).map(|it| it.0);
                self.bars.offer(list, latest);
            }
            *read_at = Some(Instant::now());
            self.news.ring();
        }
        read_at.and_then(|it| pause.checked_sub(it.elapsed())).unwrap_or(fleet::beat(0))
    }

    fn save_notes(&self) -> Duration {
        note::save_all(&[&self.note, &self.bars.note], &self.join.monitor);
        RETRY_EVERY
    }
}

impl Beater {
    /// Returns the time until the next.
    fn beat(&mut self) -> Duration {
        let trouble = match self.send(false) {
            Ok(Welcome { every_ms, unlisted, .. }) => {
                self.every = Duration::from_millis(every_ms.clamp(*BEATS.start(), *BEATS.end()));
                unlisted
            }
            Err(error) if self.ends_with(&error) => {
                *lock(&self.shared.refusal) = Some(error);
                self.shared.join.controls.stop();
                return Duration::ZERO;
            }
            Err(error) => {
                self.shared.is_list_current.store(false, Ordering::Relaxed);
                Some(error.to_string())
            }
        };
        match std::mem::replace(&mut self.trouble, trouble) {
            was if was == self.trouble => {}
            _ if let Some(reason) = &self.trouble => {
                tracing::warn!(reason, "this seeder is not being listed")
            }
            _ => tracing::info!("the service hears this seeder again"),
        }
        self.shared.news.ring();
        // A fleet that was started together must not call together.
        self.every.mul_f64(rand::random_range(0.8..1.0))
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
        let load = self.shared.join.monitor.load();
        let (bytes_per_s, join) = (self.count(load.sent_bytes), &self.shared.join);
        let (held, token) =
            (lock(&self.shared.terms).clone(), || read_token(&join.token_file).map(Pass::Token));
        let list = join.controls.seeders();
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
            run: self.run,
            sent_bytes: self.totals.clone(),
            list: list.as_ref().map(|it| list_changes::id_of(&it.to_bytes())),
            wants_list: self.shared.lacks_bans(),
        };
        let mut welcome = self.post(&beat);
        if matches!(&welcome, Err(ServiceError::Refused(it)) if it.error == "ticket_refused") {
            beat.pass = token()?;
            welcome = self.post(&beat);
        }
        let welcome = welcome.map_err(runtime::Error::from)?;
        if held.as_ref() != Some(&welcome.terms) {
            let note = serde_json::to_vec(&(beat.peer, &join.url, &welcome.terms));
            self.shared.take_up(welcome.terms.clone())?;
            self.shared.note.set(note.expect("it is plain data"));
        }
        self.shared.hear_of_the_list(&welcome, list);
        Ok(welcome)
    }

    /// Adds what has been sent since the last look, and returns its rate.
    fn count(&mut self, now: BTreeMap<PatchId, u64>) -> u64 {
        let (before, since) = std::mem::replace(&mut self.counted, (now, Instant::now()));
        let mut all = 0;
        for (patch, &sent) in &self.counted.0 {
            let more = sent.checked_sub(*before.get(patch).unwrap_or(&0)).unwrap_or(sent);
            *self.totals.entry(*patch).or_default() += more;
            all += more;
        }
        // A heartbeat has room for so many. The service has long had the last word on one that is no longer served.
        while self.totals.len() > TOTALS_MAX
            && let Some(&gone) = self
                .totals
                .keys()
                .find(|it| !self.counted.0.contains_key(it) && !before.contains_key(it))
        {
            self.totals.remove(&gone);
        }
        let bytes_per_s = (all as f64 / since.elapsed().as_secs_f64().max(1.0)) as u64;
        self.best_bytes_per_s = self.best_bytes_per_s.max(bytes_per_s);
        bytes_per_s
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
