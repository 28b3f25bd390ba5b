//! The callee's part of opening a link: whom to answer, and when.

use std::{
    collections::HashMap,
    num::NonZeroUsize,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use lru::LruCache;
use patchswarm_pacing::{CALLER_REMEMBERED, Claim, HandshakePrice, PiledCalls};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};

use super::{HANDSHAKE_WAIT_MAX, room_for_handshake};
use crate::{
    callers::{Callers, Room, Share},
    fair::Turns,
    handshake::{
        self, Body, COOKIE_PERIOD, Callee, Cookies, Datagram, HANDSHAKE_MAX, PADDED_LEN, Refusal,
    },
    host::Host,
    lines::Line,
    linked::{self, Opened},
    locks::lock,
    path::{Path, Source},
};

/// Callers are answered this far apart. A crowd's handshakes, all at once, would hold up every
/// established link for as long as they take.
const ANSWER_GAP: Duration = Duration::from_millis(1);
/// No caller waits longer for its turn, since it gives up after [`HANDSHAKE_MAX`].
const TURN_WAIT_MAX: Duration = Duration::from_secs(2);

/// Addresses whose last answer we remember. A line that control can fill answers fewer in that time.
const REMEMBERED_MAX: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// Takes every handshake's datagram that arrives.
pub(crate) struct Door {
    host: Arc<Host>,
    cookies: Cookies,
    state: Mutex<State>,
    turns: Semaphore,
}

struct State {
    callers: Callers,
    /// By their numbers. Each has held a place, and is forgotten [`HANDSHAKE_MAX`] after its answer.
    calls: HashMap<u64, Option<Box<Answered>>>,
    /// There is a task for each, which sleeps until a turn is due and then answers whichever is next.
    waiting: Turns<Source, Waiting>,
    free_at: Instant,
    answered_at: LruCache<Source, Instant>,
    piled_calls: PiledCalls<Instant>,
}

/// A call that waits for its answer.
struct Waiting {
    number: u64,
    path: Path,
    bytes: Vec<u8>,
    came_at: Instant,
    place: OwnedSemaphorePermit,
    share: Share,
}

/// A call that waits for its last flight. Before and after that, its repeats are ignored.
struct Answered {
    callee: Callee,
    path: Path,
    place: OwnedSemaphorePermit,
    _share: Share,
}

impl Door {
    pub(crate) fn new(host: Arc<Host>) -> Arc<Self> {
        let now = Instant::now();
        let callers = Callers::new(host.config.links_max, host.extras.clone(), now);
        let (calls, waiting) = Default::default();
        let answered_at = LruCache::sparse(REMEMBERED_MAX);
        let piled_calls = PiledCalls::new(now);
        let state =
            Mutex::new(State { callers, calls, waiting, free_at: now, answered_at, piled_calls });
        let cookies = Cookies::new(rand::random(), COOKIE_PERIOD, now);
        Arc::new(Self { host, cookies, state, turns: Semaphore::new(1) })
    }

    pub(crate) fn receive(self: &Arc<Self>, from: &Path, bytes: &[u8]) -> Option<()> {
        let Some(datagram) = Datagram::decode(bytes) else {
            return handshake::answer_to_another_version(bytes)
                .map(|it| self.host.transport.send(from, &it));
        };
        match datagram.body {
            Body::Call(..) => self.on_call(from, &datagram, bytes),
            Body::Finish(_) => self.on_finish(&datagram),
            _ => lock(&self.host.calls).get(&datagram.call)?.try_send(bytes.to_vec()).ok(),
        }
    }

    fn on_call(self: &Arc<Self>, from: &Path, call: &Datagram, bytes: &[u8]) -> Option<()> {
        let (host, now, address) = (&self.host, Instant::now(), from.udp_address());
        if address.is_some_and(|at| host.nat.shunned().holds(at, now)) {
            return None;
        }
        let proof = address.map_or(Ok(()), |at| {
            handshake::ask_for_proof(&self.cookies, (call, bytes.len()), at, now)
        });
        if let Some(known) = lock(&self.state).calls.get_mut(&call.call) {
            let Answered { callee, path, .. } = &mut **known.as_mut().filter(|_| proof.is_ok())?;
            // A tunnel may have been opened again since.
            let answer = (from.source() == path.source()).then(|| callee.answer(call, now))??;
            host.extras.on_repeat();
            host.send_handshake(host.line_of(from), from, &answer);
            *path = from.clone();
            return Some(());
        }
        let proof = proof.map_or_else(|cookie| cookie.map(Err), |()| Some(Ok(())))?;
        let room = self.room(from, (call, bytes.len()), now)?;
        if let Err(cookie) = proof {
            if lock(&self.state).piled_calls.take(address?, now) {
                self.send_away(from, bytes.len(), &cookie);
            }
            return None;
        }
        let mut state = lock(&self.state);
        // Turns are shared as places are. A large seeder has more places than a caller can wait turns.
        let wait = state.free_at.saturating_duration_since(now);
        let turns = TURN_WAIT_MAX.saturating_sub(wait).div_duration_f64(ANSWER_GAP) as usize;
        let room = Room { places: room.places.min(turns), ..room };
        let Some(share) = state.callers.admit(from.source(), room, now) else {
            host.transport.on_turned_away(Some(from.source()));
            return None;
        };
        let place = host.places.clone().try_acquire_owned().ok()?;
        state.free_at = now + wait + ANSWER_GAP;
        state.calls.insert(call.call, None);
        let (number, path, bytes) = (call.call, from.clone(), bytes.to_vec());
        state
            .waiting
            .push(from.source(), Waiting { number, path, bytes, came_at: now, place, share });
        tokio::spawn(self.clone().take_turn(wait));
        Some(())
    }

    async fn take_turn(self: Arc<Self>, wait: Duration) {
        if !wait.is_zero() {
            sleep(wait).await;
            self.give_way().await;
        }
        let Some(call) = lock(&self.state).waiting.pop() else { return };
        let number = call.number;
        if call.came_at.elapsed() < HANDSHAKE_MAX && self.answer(call).await.is_some() {
            sleep(HANDSHAKE_MAX).await;
        }
        lock(&self.state).calls.remove(&number);
    }

    /// The answer to a padded call is a small part of it. That is not counted, or a flood of signals or
    /// of forged calls could keep all newcomers out. Any other shares the signals' part of a limit.
    fn send_away(&self, from: &Path, call_len: usize, answer: &[u8]) {
        match call_len >= PADDED_LEN {
            true => self.host.transport.send(from, answer),
            false => self.host.nat.send_within_answers(from, answer),
        }
    }

    /// What callers may still have. If that is nothing, this one is sent away.
    fn room(&self, from: &Path, (call, len): (&Datagram, usize), now: Instant) -> Option<Room> {
        let host = &self.host;
        let (is_swamped, price) = {
            let mut pacer = host.pacer();
            let price =
                HandshakePrice::new(pacer.handshake_time(), host.config.serve_relay.is_some());
            (
                pacer.is_swamped(now),
                (host.lines.totals(Line::Internet).ready_links() > 0).then_some(price),
            )
        };
        let kept_for_dials = host.config.links_max / 8;
        let places = host.places.available_permits().saturating_sub(kept_for_dials);
        if places > 0 && !is_swamped {
            return Some(Room { places, price });
        }
        host.transport.on_turned_away(None);
        // An ignored caller tries again in a moment. Most of an origin's callers leave at once, so it
        // will have room by then. Refused, the caller would stay away for half a key interval.
        if !is_swamped && !host.config.is_origin() {
            self.send_away(from, len, &call.reply(Body::Refusal(Refusal::Full)).encode());
        }
        None
    }

    async fn answer(&self, Waiting { path, bytes, place, share, .. }: Waiting) -> Option<()> {
        let host = &self.host;
        // Only a known rate is worth waiting for. A guess would hold up a seeder's first callers.
        let is_paced = host.pacer().is_at_limit();
        let answered_at = lock(&self.state).answered_at.peek(&path.source()).copied();
        let is_newcomer = host.config.serve_relay.is_some()
            && answered_at.is_none_or(|it| it.elapsed() >= CALLER_REMEMBERED);
        let claim = is_newcomer.then_some(Claim::Newcomer);
        if is_paced && timeout(HANDSHAKE_WAIT_MAX, room_for_handshake(host, claim)).await.is_err() {
            host.transport.on_turned_away(None);
            return None;
        }
        lock(&self.state).answered_at.put(path.source(), Instant::now());
        let (call, line) = (Datagram::decode(&bytes)?, host.line_of(&path));
        let Body::Call(_, hello) = call.body else { return None };
        let asked = host.reporter.takes_others().then(|| handshake::only_name_in(hello)).flatten();
        let alpns = match asked.filter(|it| host.reporter.swarm_for(it).is_some()) {
            Some(taken) => vec![taken],
            // A host with no swarm is stopping. To call it another swarm's would blame the caller's manifest.
            None => Some(host.reporter.present_or_awaited()).filter(|it| !it.is_empty())?,
        };
        let Some(mut callee) =
            Callee::new(&host.identity, alpns, hello, !path.is_tcp(), Instant::now())
        else {
            host.send_handshake(
                line,
                &path,
                &call.reply(Body::Refusal(Refusal::OtherSwarm)).encode(),
            );
            return None;
        };
        let answer = callee.answer(&call, Instant::now())?;
        let answered = Box::new(Answered { callee, path: path.clone(), place, _share: share });
        lock(&self.state).calls.insert(call.call, Some(answered));
        host.send_handshake(line, &path, &answer);
        Some(())
    }

    /// Lets a crowd through one at a time, each behind all else that is ready to run.
    ///
    /// If handshakes began faster than the threads finish them, the runtime's queue would grow, and every
    /// link's packets would wait in the socket. This way the crowd gets the time that the links leave over.
    async fn give_way(&self) {
        let _turn = self.turns.acquire().await;
        tokio::task::yield_now().await;
    }

    /// Done here and now, since the link's first packets come straight behind. The link starts on the
    /// path that was proved, wherever this has come from.
    fn on_finish(&self, finish: &Datagram) -> Option<()> {
        let answered = lock(&self.state).calls.get_mut(&finish.call)?.take()?;
        let Answered { callee, path, place, .. } = *answered;
        let agreement = callee.finish(finish, Instant::now())?;
        let link = linked::open(&self.host, Opened { agreement, path, place, last_flight: None })?;
        let host = self.host.clone();
        tokio::spawn(async move { link.run(&host).await });
        Some(())
    }
}
