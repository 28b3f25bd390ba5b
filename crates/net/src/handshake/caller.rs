//! The caller's end, which makes all the repeats.

use std::time::{Duration, Instant};

use super::{
    datagram::{Body, Datagram, Refusal},
    tls::{Agreement, Identity, Session},
};
use crate::cookies::Cookie;

/// How long either end waits for a handshake, not counting the round trip that brings the cookie.
/// There are always other peers to dial.
pub const HANDSHAKE_MAX: Duration = Duration::from_secs(3);
/// The pause after the first call, when nothing is known of the path. Later ones are twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(400);
/// The shortest first pause once the round trip is known.
const PAUSE_MIN: Duration = Duration::from_millis(200);
/// A callee that sends new cookies without end gets only so many calls for them.
const CALLS_MAX: usize = 12;

/// A call that has not been answered yet.
pub struct Caller {
    session: Session,
    peer: [u8; 32],
    call: u64,
    hello: Vec<u8>,
    cookie: Option<Cookie>,
    by_udp: bool,
    /// When each call was sent, by its count.
    sent_at: Vec<Instant>,
    round_trip: Option<Duration>,
    repeats: Repeats,
}

/// The caller's last flight. It is repeated until a packet of the link shows that it has arrived.
pub struct LastFlight {
    call: u64,
    flight: Vec<u8>,
    count: u8,
    repeats: Repeats,
}

/// Why a call has opened no link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// No answer came in time.
    Unanswered,
    /// The callee has no place for another link.
    Full,
    /// The callee is in another swarm, or has not proved the key that was dialled.
    Stranger,
    /// The callee speaks another version of the protocol.
    OtherVersion,
}

/// When to send the same again, and when to stop.
struct Repeats {
    due: Instant,
    pause: Duration,
    pause_max: Duration,
    ends_at: Instant,
}

impl Repeats {
    /// The first is due at once.
    fn new(round_trip: Option<Duration>, ends_at: Instant, now: Instant) -> Self {
        let pause = round_trip.map_or(FIRST_PAUSE, |it| PAUSE_MIN.max(it * 5 / 2));
        Self { due: now, pause, pause_max: pause.max(2 * FIRST_PAUSE), ends_at }
    }

    fn take(&mut self, now: Instant) -> Option<()> {
        (self.due <= now && now < self.ends_at).then(|| {
            self.due = now + self.pause;
            self.pause = self.pause_max.min(2 * self.pause);
        })
    }
}

impl Caller {
    /// Begins a call to `peer` in the swarm named `alpn`. The call's number must be random.
    pub fn new(
        identity: &Identity,
        (peer, alpn): ([u8; 32], Vec<u8>),
        call: u64,
        by_udp: bool,
        now: Instant,
    ) -> Option<Self> {
        let mut session = Session::client(identity, alpn)?;
        let (hello, repeats) =
            (session.exchange(&[])?, Repeats::new(None, now + HANDSHAKE_MAX, now));
        let (cookie, sent_at, round_trip) = Default::default();
        Some(Self { session, peer, call, hello, cookie, by_udp, sent_at, round_trip, repeats })
    }

    /// When to call [`poll`](Self::poll).
    pub fn deadline(&self) -> Instant {
        self.repeats.due.min(self.repeats.ends_at)
    }

    /// The datagram to send now, if any.
    pub fn poll(&mut self, now: Instant) -> Result<Option<Vec<u8>>, Failure> {
        if now >= self.repeats.ends_at {
            return Err(Failure::Unanswered);
        }
        if self.repeats.take(now).is_none() || self.sent_at.len() == CALLS_MAX {
            return Ok(None);
        }
        let body = Body::Call(self.cookie.unwrap_or_default(), &self.hello);
        let call = Datagram { call: self.call, count: self.sent_at.len() as u8, body };
        self.sent_at.push(now);
        Ok(Some(if self.by_udp && self.cookie.is_none() {
            call.encode_padded()
        } else {
            call.encode()
        }))
    }

    /// Takes a datagram from the callee. Once this returns anything, the call is over.
    pub fn receive(
        &mut self,
        datagram: &Datagram,
        now: Instant,
    ) -> Option<Result<(Agreement, LastFlight), Failure>> {
        let sent_at =
            self.sent_at.get(usize::from(datagram.count)).filter(|_| datagram.call == self.call)?;
        // An answer may have waited for its turn at the callee, which a cookie never does.
        let round_trip = (now - *sent_at).min(self.round_trip.unwrap_or(Duration::MAX));
        Some(match datagram.body {
            Body::Cookie(cookie) if self.cookie != Some(cookie) => {
                let extra = if self.cookie.is_none() { round_trip } else { Duration::ZERO };
                (self.cookie, self.round_trip) = (Some(cookie), Some(round_trip));
                self.repeats = Repeats::new(self.round_trip, self.repeats.ends_at + extra, now);
                return None;
            }
            Body::Answer(flight) => self.finish(flight, round_trip, now).ok_or(Failure::Stranger),
            Body::Refusal(Refusal::Full) => Err(Failure::Full),
            Body::Refusal(Refusal::OtherSwarm) => Err(Failure::Stranger),
            Body::OtherVersion => Err(Failure::OtherVersion),
            Body::Cookie(_) | Body::Call(..) | Body::Finish(_) => return None,
        })
    }

    /// The last flight names us, so it is made only for the peer that was dialled.
    fn finish(
        &mut self,
        answer: &[u8],
        round_trip: Duration,
        now: Instant,
    ) -> Option<(Agreement, LastFlight)> {
        let flight = self.session.exchange(answer)?;
        let agreement = self.session.agreement(round_trip).filter(|it| it.peer == self.peer)?;
        let repeats = Repeats::new(Some(round_trip), now + HANDSHAKE_MAX, now);
        Some((agreement, LastFlight { call: self.call, flight, count: 0, repeats }))
    }
}

impl LastFlight {
    /// When to call [`poll`](Self::poll). `None` once the callee will have given up.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        (self.repeats.due.max(now) < self.repeats.ends_at).then_some(self.repeats.due)
    }

    /// The datagram to send now, if any. The first is due at once.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.repeats.take(now)?;
        let finish =
            Datagram { call: self.call, count: self.count, body: Body::Finish(&self.flight) };
        self.count += 1;
        Some(finish.encode())
    }
}
