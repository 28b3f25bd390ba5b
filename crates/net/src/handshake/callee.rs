//! The callee's end. It exists only for a caller that has proved its address.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use super::{
    datagram::{Body, Datagram},
    tls::{Agreement, Identity, Session},
};
use crate::cookies::Cookies;

/// For a callee's [`Cookies`]. A cookie is for one call, and need only outlast that.
pub const COOKIE_PERIOD: Duration = Duration::from_secs(5);
/// A shorter call gets no cookie, so that no forger is sent more than a third of what it has spent,
/// headers included. A call without padding is longer, and comes from a caller that has just moved.
const CALL_LEN_MIN: usize = 160;
/// A call is answered so many times at most, however often it comes.
pub const ANSWERS_MAX: u8 = 3;
/// The most that is believed of a round trip in which the caller has had to repeat itself.
const ROUND_TRIP_USUAL: Duration = Duration::from_millis(150);

/// A call that has been answered, and not yet finished.
pub struct Callee {
    session: Session,
    flight: Vec<u8>,
    by_udp: bool,
    answers: u8,
    answered_at: Instant,
}

/// Checks a call of `len` bytes that came by UDP. Unless it proves its address, the error is all that
/// may be sent there: a cookie, or nothing.
pub fn ask_for_proof(
    cookies: &Cookies,
    (call, len): (&Datagram, usize),
    from: SocketAddr,
    now: Instant,
) -> Result<(), Option<Vec<u8>>> {
    match call.body {
        Body::Call(cookie, _) if cookies.is_ours(cookie, from, call.call, now) => Ok(()),
        Body::Call(..) if len >= CALL_LEN_MIN => {
            Err(Some(call.reply(Body::Cookie(cookies.make(from, call.call, now))).encode()))
        }
        _ => Err(None),
    }
}

impl Callee {
    /// Reads the caller's first flight. `None` unless it asks for one of these swarms.
    pub fn new(
        identity: &Identity,
        alpns: Vec<Vec<u8>>,
        hello: &[u8],
        by_udp: bool,
        now: Instant,
    ) -> Option<Self> {
        let mut session = Session::server(identity, alpns)?;
        let flight = session.exchange(hello).filter(|_| session.has_swarm())?;
        Some(Self { session, flight, by_udp, answers: 0, answered_at: now })
    }

    /// The datagram that answers the call or a repeat of it, unless that has come too often.
    pub fn answer(&mut self, call: &Datagram, now: Instant) -> Option<Vec<u8>> {
        (self.answers < ANSWERS_MAX).then_some(())?;
        (self.answers, self.answered_at) = (self.answers + 1, now);
        let answer = call.reply(Body::Answer(&self.flight));
        Some(if self.by_udp { answer.encode_padded() } else { answer.encode() })
    }

    /// Reads the caller's last flight. `None` unless that proves a key.
    pub fn finish(mut self, finish: &Datagram, now: Instant) -> Option<Agreement> {
        let Body::Finish(flight) = finish.body else { return None };
        self.session.exchange(flight)?;
        let most = if finish.count == 0 { Duration::MAX } else { ROUND_TRIP_USUAL };
        self.session.agreement((now - self.answered_at).min(most))
    }
}
