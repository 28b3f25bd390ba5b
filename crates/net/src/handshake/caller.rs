//! The caller's end, which makes all the repeats.

use std::time::{Duration, Instant};

use super::{
    datagram::{Body, Datagram, Refusal},
    steps::{Calls, Repeats},
    tls::{Agreement, Identity, Session},
};
use crate::cookies::Cookie;

/// A call that has not been answered yet.
pub struct Caller {
    session: Session,
    peer: [u8; 32],
    call: u64,
    hello: Vec<u8>,
    cookie: Option<Cookie>,
    calls: Calls<Instant>,
}

/// The caller's last flight. It is repeated until a packet of the link shows that it has arrived.
pub struct LastFlight {
    call: u64,
    flight: Vec<u8>,
    count: u8,
    repeats: Repeats<Instant>,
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

impl Caller {
    /// Begins a call to `peer` in the swarm named `alpn`. The call's number must be random.
    pub fn new(
        identity: &Identity,
        (peer, alpn): ([u8; 32], Vec<u8>),
        call: u64,
        by_udp: bool,
        now: Instant,
    ) -> Option<Self> {
        Self::asking_for(identity, (peer, vec![alpn]), call, by_udp, now)
    }

    /// The same, for the first of these names that the callee has.
    pub(crate) fn asking_for(
        identity: &Identity,
        (peer, alpns): ([u8; 32], Vec<Vec<u8>>),
        call: u64,
        by_udp: bool,
        now: Instant,
    ) -> Option<Self> {
        let mut session = Session::client(identity, alpns)?;
        let (hello, calls) = (session.exchange(&[])?, Calls::new(by_udp, now));
        Some(Self { session, peer, call, hello, cookie: None, calls })
    }

    /// When to call [`poll`](Self::poll).
    pub fn deadline(&self) -> Instant {
        self.calls.deadline()
    }

    /// The datagram to send now, if any.
    pub fn poll(&mut self, now: Instant) -> Result<Option<Vec<u8>>, Failure> {
        if self.calls.is_over(now) {
            return Err(Failure::Unanswered);
        }
        Ok(self.calls.take(now).map(|(step, count)| {
            let body = Body::Call(self.cookie.unwrap_or_default(), &self.hello);
            let call = Datagram { call: self.call, count, body };
            if self.calls.is_padded(step) { call.encode_padded() } else { call.encode() }
        }))
    }

    /// Takes a datagram from the callee. Once this returns anything, the call is over.
    pub fn receive(
        &mut self,
        datagram: &Datagram,
        now: Instant,
    ) -> Option<Result<(Agreement, LastFlight), Failure>> {
        (datagram.call == self.call).then_some(())?;
        let round_trip = self.calls.round_trip(datagram.count, now)?;
        Some(match datagram.body {
            Body::Cookie(cookie) if self.cookie != Some(cookie) => {
                self.cookie = Some(cookie);
                self.calls.on_cookie(round_trip, now);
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
        let repeats = Repeats::of_last_flight(round_trip, now);
        Some((agreement, LastFlight { call: self.call, flight, count: 0, repeats }))
    }
}

impl LastFlight {
    /// When to call [`poll`](Self::poll). `None` once the callee will have given up.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.repeats.deadline(now)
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
