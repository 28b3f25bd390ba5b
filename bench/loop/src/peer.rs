//! The loop: each wake-up reads everything, runs the node, and sends everything.

use std::fs::File;
use std::io::Write;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use patchswarm_pacing::Lane;
use patchswarm_protocol::wire::{self as messages, Message};
use patchswarm_protocol::{
    BUSY_LINKS, Input, Line, LinkId, Machine, Node, Now, Output, Role, Settings, Time,
};
use patchswarm_slower::monotonic;
use patchswarm_trust::{Manifest, PeerId};

use crate::calls::{Calls, Ended};
use crate::channel::{Channel, PathFacts};
use crate::event::{Event, Reporter};
use crate::jobs::{Jobs, Patch};
use crate::meter::Meter;
use crate::pacer::{Orders, Outgoing, Pacer, Shared, Task};
use crate::path::Path;
use crate::room::Room;
use crate::route::Route;
use crate::socket::{Inbox, Socket};
use crate::uplink::SharedUplink;
use crate::{Common, wire};

/// A period lasts as long as the line takes over so many bytes, in and out, but no longer than the time.
/// The longer of the two counts. The pacer makes up for only 12 ms of a capped link's time, so a fast
/// uplink would run at a fifth of its speed with the second.
const PERIODS: [(f64, Duration); 2] =
    [(400e3, Duration::from_millis(10)), (32e3, Duration::from_millis(25))];
const PERIOD_MIN: Duration = Duration::from_millis(1);
/// A peer's start is a chain of short exchanges, each of which would wait for a whole period.
const AWAKE_AT_FIRST: Duration = Duration::from_millis(300);
const TICK: Duration = Duration::from_secs(1);
/// As many as a seeder of the product's has for each core, and then some.
const LINKS_MAX: usize = 4096;

const LANES: [messages::Lane; 3] =
    [messages::Lane::Control, messages::Lane::Evidence, messages::Lane::Bulk];

pub(crate) struct Peer {
    socket: Rc<Socket>,
    calls: Calls,
    pacer: Pacer,
    meter: Arc<Meter>,
    uplink: Arc<SharedUplink>,
    events: Reporter,
    /// The pacer tells of a link's end through these.
    links: Vec<(u64, Orders)>,
    next_link: u64,
    out: Vec<Outgoing>,
    sealed: Vec<u8>,

    node: Node,
    role: Role,
    manifest: Arc<Manifest>,
    jobs: Jobs,
    /// What the node was last told of the links that wait for the uplink, and of the room for blocks.
    told: (usize, usize),
    record: (Option<File>, Vec<u8>),
    received_bytes: u64,

    started: Instant,
    /// The latest time that the pacer has been given, and the node.
    at: Instant,
    now: Now,
    tick_at: Instant,
    period: Option<Duration>,
    /// Bytes read and sent in this wake-up.
    moved: usize,
}

impl Peer {
    pub(crate) fn new(
        args: &Common,
        settings: Settings,
        patch: Patch,
        uplink: Arc<SharedUplink>,
    ) -> Result<Self> {
        let (started, role, manifest) = (Instant::now(), settings.role, settings.manifest.clone());
        let (meter, bell, throttle, reporter) = Default::default();
        let shared = Shared { meter, bell, throttle, reporter };
        let unacknowledged_max = if role == Role::Player { 16 << 20 } else { 48 << 20 };
        let mut pacer = Pacer::new(shared.clone(), role.links_max(), unacknowledged_max, started);
        if role == Role::Seeder {
            pacer.assume_uplink(25_000_000);
        }
        let now = now_since(started);
        Ok(Self {
            socket: Socket::bind(args.listen)?.into(),
            calls: Calls::new(&settings.identity.to_bytes(), messages::alpn(&manifest), started),
            pacer,
            meter: shared.meter,
            uplink,
            events: shared.reporter,
            links: Vec::new(),
            next_link: 0,
            out: Vec::new(),
            sealed: Vec::new(),
            node: Node::new(settings, now),
            role,
            manifest,
            jobs: Jobs::start(patch),
            told: (0, usize::MAX),
            record: (args.record.as_ref().map(File::create).transpose()?, Vec::new()),
            received_bytes: 0,
            started,
            at: started,
            now,
            tick_at: started,
            period: args.period_ms.map(Duration::from_millis),
            moved: 0,
        })
    }

    pub(crate) fn run(mut self) -> Result<()> {
        let (mut inbox, mut woke_at, mut rate) = (Inbox::default(), self.started, 0.0);
        loop {
            let slept_from = std::mem::replace(&mut woke_at, Instant::now());
            self.read(&mut inbox);
            self.think()?;
            let Some(pump_at) = self.send() else { continue };

            // A rise counts at once, since a full socket loses packets.
            let passed = (woke_at - slept_from).max(PERIOD_MIN).as_secs_f64();
            rate = (std::mem::take(&mut self.moved) as f64 / passed).max(0.9 * rate);
            let is_hurried = woke_at - self.started < AWAKE_AT_FIRST || self.role == Role::Seeder;
            let period =
                if is_hurried { PERIOD_MIN } else { self.period.unwrap_or(period_at(rate)) };
            // No packet, job or timer ends the period early.
            let due = (self.at + (self.node.wake_at() - self.now.monotonic))
                .min(pump_at)
                .min(self.tick_at);
            let is_quiet =
                self.jobs.unanswered == 0 && !self.calls.is_calling() && !self.events.is_waiting();
            std::thread::sleep((woke_at + period).saturating_duration_since(Instant::now()));
            if is_quiet && due > woke_at + period {
                self.socket.wait(due.saturating_duration_since(Instant::now()));
            }
        }
    }

    /// The pacer lives through the period again, packet by packet.
    fn read(&mut self, inbox: &mut Inbox) {
        self.socket.clone().read_all(inbox, |from, run, each_len, arrived| {
            (self.at, self.moved) = (self.at.max(arrived), self.moved + run.len());
            match wire::header(&run[..each_len.min(run.len())])
                .map(|(id, _)| (id, self.pacer.link_of(id)))
            {
                Some((_, Some(link))) => {
                    let (path, packets) = (Path::udp(from), run.chunks_mut(each_len));
                    self.pacer.receive(
                        link,
                        (&path, false),
                        packets,
                        crate::pacer::Timing::at(self.at),
                    );
                }
                Some((id, None)) => self.pacer.on_stray(id, self.at),
                None => run.chunks(each_len).for_each(|datagram| self.shake_hands(from, datagram)),
            }
        });
    }

    /// A link opens here and now, since its first packets come straight behind.
    fn shake_hands(&mut self, from: std::net::SocketAddr, datagram: &[u8]) {
        if let Some(answer) = self.calls.receive(from, datagram, self.at) {
            self.socket.send(from, &answer, answer.len());
            self.meter.add(answer.len());
        }
        self.end_calls();
    }

    fn end_calls(&mut self) {
        for ended in self.calls.ended.drain(..) {
            let (agreement, at, dialled) = match ended {
                Ended::Linked { agreement, at, dialled } => (agreement, at, dialled),
                Ended::Failed(peer) => {
                    self.events.report(Event::DialFailed { peer });
                    continue;
                }
            };
            let frame_max = LANES.map(|lane| lane.frame_max(&self.manifest));
            let facts =
                PathFacts { round_trip: agreement.round_trip, packet_max: wire::DATAGRAM_MAX };
            let channel = Channel::new(&agreement.secret, dialled, frame_max, facts, self.at);
            let parts =
                (channel, Route::new(Path::udp(at)), Room::new(frame_max[Lane::Bulk as usize]));
            let (link, peer) = (self.next_link, agreement.peer);
            self.next_link += 1;
            let linked = Event::Linked { link, peer, seen_at: Some(at), dialled };
            self.links.extend(self.pacer.add(link, parts, [linked]).map(|orders| (link, orders)));
            if self.manifest.origin_index(&PeerId(peer)).is_some() {
                self.pacer.trust(link);
            }
        }
    }

    fn think(&mut self) -> Result<()> {
        (self.at, self.now) = (Instant::now(), now_since(self.started));
        self.tell_of_the_uplink();
        while let Some(input) = self.jobs.next_done().transpose()? {
            if let Input::SaveEnded { .. } = input {
                self.note(patchswarm_protocol::Event::Saved {
                    received_bytes: self.received_bytes,
                });
                println!(r#"{{"event":"saved"}}"#);
            }
            self.handle(input);
        }
        if self.tick_at <= self.at {
            self.tick();
        }
        self.take_events();
        if self.node.wake_at() <= self.now.monotonic {
            self.handle(Input::Woke);
        }
        self.jobs.submit();
        if let (Some(file), lines @ [_, ..]) = (&mut self.record.0, &self.record.1[..]) {
            file.write_all(lines)?;
        }
        self.record.1.clear();
        Ok(())
    }

    fn take_events(&mut self) {
        while let Some(event) = self.events.next() {
            if let Some(input) = self.translate(event) {
                self.handle(input);
            }
        }
    }

    /// Returns when to send again, unless that is at once.
    fn send(&mut self) -> Option<Instant> {
        self.at = Instant::now();
        self.meter.add(self.calls.poll(&self.socket, self.at));
        self.end_calls();
        if !self.uplink.has_room() {
            return Some(self.at);
        }
        let pump_at = self.pacer.pump(Task::Own, self.at, &mut self.out);
        let (links, mut bytes) = (Vec::from_iter(self.out.iter().map(|it| it.link)), 0);
        for Outgoing { path, batch, .. } in self.out.drain(..) {
            batch.seal_into(&mut self.sealed);
            let to = path.udp_address().expect("there is no other path");
            for run in self.sealed.chunks(batch.run_len()) {
                self.socket.send(to, run, batch.packet_len());
            }
            bytes += batch.size_on_link();
        }
        self.pacer.on_sent(&links, &mut self.out);
        self.uplink.charge(bytes);
        self.moved += bytes;
        pump_at
    }

    fn tell_of_the_uplink(&mut self) {
        let now = match self.role {
            Role::Player => (self.pacer.ready_links().min(BUSY_LINKS.0), usize::MAX),
            _ => (
                self.pacer.ready_links(),
                self.pacer.send_room() / self.manifest.layout().block_len(),
            ),
        };
        let told = std::mem::replace(&mut self.told, now);
        if told.0 != now.0 {
            self.handle(Input::ReadyLinks(now.0));
        }
        if told.1 != now.1 {
            self.handle(Input::SendRoom(now.1));
        }
    }

    /// What the product's driver does once a second.
    fn tick(&mut self) {
        self.tick_at = self.at + TICK;
        for (link, _) in self.links.extract_if(.., |(_, it)| it.closed.try_recv().is_ok()) {
            self.events.report(Event::Closed { link });
        }
        let bits = |rate: f64| (rate * 8.0) as u64;
        let inputs = [
            Some(Input::UplinkSpeed(self.pacer.uplink_speed())),
            self.pacer.downlink_speed().map(bits).map(Input::DownlinkSpeed),
            Some(Input::SlowDownlink(self.pacer.slow_downlink(self.at).map(bits))),
            (self.role == Role::Seeder).then_some(Input::Places(LINKS_MAX)),
        ];
        inputs.into_iter().flatten().for_each(|input| self.handle(input));
        let progress = self.node.progress();
        self.note(patchswarm_protocol::Event::Sample {
            received_bytes: self.received_bytes,
            progress,
        });
        println!(r#"{{"event":"progress","done_bytes":{}}}"#, progress.verified_bytes);
    }

    fn translate(&mut self, event: Event) -> Option<Input> {
        Some(match event {
            Event::Linked { link, peer, seen_at, dialled } => {
                Input::Linked { link: LinkId(link), peer: PeerId(peer), seen_at, dialled }
            }
            Event::DialFailed { peer } => Input::DialFailed(PeerId(peer)),
            Event::Frame { link, lane, bytes } => {
                self.received_bytes += bytes.len() as u64;
                let message = Message::decode_shared(LANES[lane as usize], &bytes).ok()?;
                if let Message::Shortfall { blocks, .. } = message {
                    self.pacer.expect(link, -isize::from(blocks));
                }
                Input::Message(LinkId(link), message)
            }
            Event::Sent { link } => Input::BlockLeft(LinkId(link)),
            Event::Closed { link } => Input::Closed(LinkId(link)),
            Event::Recalled { link, frames } => Input::Recalled(LinkId(link), frames),
            Event::RoundTrip { link, time } => Input::RoundTrip(LinkId(link), time),
            Event::ShorterTrip { link, time } => Input::ShorterTrip(LinkId(link), time),
            Event::DownlinkFull => Input::DownlinkFull,
            _ => return None,
        })
    }

    fn handle(&mut self, input: Input) {
        self.node.handle(self.now, input);
        while let Some(output) = self.node.poll() {
            match output {
                Output::Send(LinkId(link), message) => {
                    if let Message::Request(request) = &message {
                        self.pacer.expect(link, request.blocks.into());
                    }
                    self.pacer.send(
                        link,
                        Lane::ALL[message.lane() as usize],
                        message.encode_parts(),
                    );
                }
                Output::Dial(peer, address) => self.calls.dial(peer.0, address.direct, self.at),
                // The answer to a shard's call could reach another shard.
                Output::DialOrigin(index) if self.role == Role::Player => {
                    let origin = &self.manifest.terms().origins[usize::from(index)];
                    self.calls.dial(origin.key.0, origin.address.parse().ok(), self.at);
                }
                Output::Favour(link) => self.pacer.favour(link.0),
                Output::Share(link, share) => self.pacer.set_share(link.0, share),
                Output::Recall(link) => self.pacer.recall(link.0),
                Output::Close(link) => self.pacer.close(link.0),
                Output::Work(job) => self.jobs.add(job),
                Output::Save => self.jobs.save(),
                Output::Event(event) => self.note(event),
                _ => {}
            }
        }
    }

    fn note(&mut self, event: patchswarm_protocol::Event) {
        if let (Some(_), lines) = &mut self.record {
            let line = Line { t_us: self.now.record_us, event };
            serde_json::to_writer(&mut *lines, &line).expect("an event is plain data");
            lines.push(b'\n');
        }
    }
}

/// For a `rate` in bytes a second.
fn period_at(rate: f64) -> Duration {
    let each = PERIODS.map(|(bytes, most)| (bytes / rate).min(most.as_secs_f64()));
    Duration::from_secs_f64(each[0].max(each[1])).max(PERIOD_MIN)
}

fn now_since(started: Instant) -> Now {
    Now {
        monotonic: Time::from_start(started.elapsed()),
        wall_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        record_us: monotonic().as_micros() as u64,
    }
}
