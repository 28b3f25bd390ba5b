//! Both ends of a handshake, on a made-up clock and path. The fuzz target uses it too.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use super::{
    Agreement, Body, COOKIE_PERIOD, Callee, Caller, Cookies, Datagram, Failure, Identity,
    LastFlight, Refusal, ask_for_proof,
};

pub(super) const ALPN: &[u8] = b"a swarm, with a name as long as a real one's.";

/// What became of a handshake.
pub(super) struct Outcome {
    pub(super) caller: Result<Agreement, Failure>,
    pub(super) callee: Option<Agreement>,
    /// The bytes that each has sent.
    pub(super) sent: [usize; 2],
}

/// The callee, with what a peer keeps around it.
struct Door {
    identity: Identity,
    cookies: Cookies,
    callee: Option<Callee>,
    agreement: Option<Agreement>,
}

impl Door {
    fn receive(&mut self, bytes: &[u8], now: Instant) -> Option<Vec<u8>> {
        let (datagram, from) = (Datagram::decode(bytes)?, SocketAddr::from(([192, 0, 2, 1], 1)));
        let Body::Call(_, hello) = datagram.body else {
            self.agreement = self.callee.take()?.finish(&datagram, now);
            return None;
        };
        if let Err(cookie) = ask_for_proof(&self.cookies, (&datagram, bytes.len()), from, now) {
            return cookie;
        }
        self.callee = self
            .callee
            .take()
            .or_else(|| Callee::new(&self.identity, vec![ALPN.into()], hello, true, now));
        match &mut self.callee {
            Some(callee) => callee.answer(&datagram, now),
            None => Some(datagram.reply(Body::Refusal(Refusal::OtherSwarm)).encode()),
        }
    }
}

/// Each datagram takes `one_way`, and first goes through `path`, which may change it, lose it or add others.
pub(super) fn shake<Passed: IntoIterator<Item = Vec<u8>>>(
    [caller, identity]: [Identity; 2],
    dialled: ([u8; 32], &[u8]),
    one_way: Duration,
    mut path: impl FnMut(Vec<u8>) -> Passed,
) -> Outcome {
    let start = Instant::now();
    let cookies = Cookies::new([9; 32], COOKIE_PERIOD, start);
    let mut door = Door { identity, cookies, callee: None, agreement: None };
    let mut caller = Caller::new(&caller, (dialled.0, dialled.1.into()), 7, true, start).unwrap();
    let (mut ended, mut last_flight, mut sent) = (None, None::<LastFlight>, [0; 2]);
    let mut on_the_way: Vec<(Instant, usize, Vec<u8>)> = Vec::new();
    for now in (0..10_000).map(|ms| start + Duration::from_millis(ms)) {
        let mut written = Vec::new();
        for (_, sender, bytes) in on_the_way.extract_if(.., |(at, ..)| *at <= now) {
            if sender == 0 {
                written.extend(door.receive(&bytes, now).map(|it| (1, it)));
            } else if let Some(datagram) = Datagram::decode(&bytes).filter(|_| ended.is_none()) {
                let outcome = caller.receive(&datagram, now);
                ended = outcome
                    .map(|it| it.map(|(agreement, last)| (last_flight = Some(last), agreement).1));
            }
        }
        let due = match &mut last_flight {
            Some(last) => last.poll(now).filter(|_| door.agreement.is_none()),
            None if ended.is_some() => None,
            None => caller.poll(now).unwrap_or_else(|failure| (ended = Some(Err(failure)), None).1),
        };
        for (sender, bytes) in written.into_iter().chain(due.map(|it| (0, it))) {
            sent[sender] += bytes.len();
            on_the_way.extend(path(bytes).into_iter().map(|it| (now + one_way, sender, it)));
        }
    }
    Outcome { caller: ended.expect("it never ended"), callee: door.agreement, sent }
}

pub(super) fn ends() -> [Identity; 2] {
    [1, 2].map(|it| Identity::new(&[it; 32]))
}
