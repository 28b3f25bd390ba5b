//! Handshakes as entries of a table, in place of a task each. Nobody is turned away.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Instant;

use patchswarm_net::handshake::{
    Agreement, Body, COOKIE_PERIOD, Callee, Caller, Cookies, Datagram, HANDSHAKE_MAX, Identity,
    LastFlight, ask_for_proof,
};

use crate::socket::Socket;

pub(crate) struct Calls {
    identity: Identity,
    alpn: Vec<u8>,
    cookies: Cookies,
    /// By the call's number.
    open: HashMap<u64, (SocketAddr, Stage)>,
    pub(crate) ended: Vec<Ended>,
}

enum Stage {
    Calling(Box<Caller>, [u8; 32]),
    Finishing(LastFlight),
    /// Until that time. Repeats are ignored once the callee has finished.
    Answered(Option<Box<Callee>>, Instant),
}

pub(crate) enum Ended {
    Linked { agreement: Agreement, at: SocketAddr, dialled: bool },
    Failed([u8; 32]),
}

impl Calls {
    pub(crate) fn new(secret: &[u8; 32], alpn: Vec<u8>, now: Instant) -> Self {
        let cookies = Cookies::new(rand::random(), COOKIE_PERIOD, now);
        Self {
            identity: Identity::new(secret),
            alpn,
            cookies,
            open: HashMap::new(),
            ended: Vec::new(),
        }
    }

    pub(crate) fn dial(&mut self, peer: [u8; 32], at: Option<SocketAddr>, now: Instant) {
        let number = rand::random();
        match at.zip(Caller::new(&self.identity, (peer, self.alpn.clone()), number, true, now)) {
            Some((at, caller)) => {
                self.open.insert(number, (at, Stage::Calling(caller.into(), peer)));
            }
            None => self.ended.push(Ended::Failed(peer)),
        }
    }

    /// Returns the answer, if one is due.
    pub(crate) fn receive(
        &mut self,
        from: SocketAddr,
        bytes: &[u8],
        now: Instant,
    ) -> Option<Vec<u8>> {
        let datagram = Datagram::decode(bytes)?;
        if let Body::Call(_, hello) = datagram.body {
            if let Err(cookie) = ask_for_proof(&self.cookies, (&datagram, bytes.len()), from, now) {
                return cookie;
            }
            self.open.entry(datagram.call).or_insert_with(|| {
                let callee = Callee::new(&self.identity, vec![self.alpn.clone()], hello, true, now);
                (from, Stage::Answered(callee.map(Box::new), now + HANDSHAKE_MAX))
            });
        }
        let (at, stage) = self.open.get_mut(&datagram.call)?;
        match (&mut *stage, &datagram.body) {
            (Stage::Answered(callee, _), Body::Call(..)) => {
                return callee.as_mut()?.answer(&datagram, now);
            }
            (Stage::Answered(callee, _), Body::Finish(_)) => {
                let agreement = callee.take()?.finish(&datagram, now)?;
                self.ended.push(Ended::Linked { agreement, at: *at, dialled: false });
            }
            (Stage::Calling(caller, peer), _) => match caller.receive(&datagram, now)? {
                Ok((agreement, flight)) => {
                    self.ended.push(Ended::Linked { agreement, at: *at, dialled: true });
                    *stage = Stage::Finishing(flight);
                }
                Err(_) => {
                    self.ended.push(Ended::Failed(*peer));
                    self.open.remove(&datagram.call);
                }
            },
            _ => {}
        }
        None
    }

    /// Sends what is due, and returns its bytes.
    pub(crate) fn poll(&mut self, socket: &Socket, now: Instant) -> usize {
        let mut bytes = 0;
        self.open.retain(|_, (at, stage)| {
            let datagram = match stage {
                Stage::Calling(caller, peer) => match caller.poll(now) {
                    Ok(datagram) => datagram,
                    Err(_) => return (self.ended.push(Ended::Failed(*peer)), false).1,
                },
                Stage::Finishing(flight) if flight.deadline(now).is_some() => flight.poll(now),
                Stage::Finishing(_) => return false,
                Stage::Answered(_, until) => return now < *until,
            };
            if let Some(datagram) = datagram {
                socket.send(*at, &datagram, datagram.len());
                bytes += datagram.len();
            }
            true
        });
        bytes
    }

    pub(crate) fn is_calling(&self) -> bool {
        self.open.values().any(|(_, stage)| matches!(stage, Stage::Calling(..)))
    }
}
