//! The handshake's datagrams.
//!
//! They begin as RFC 8999 lays down for long headers, so that two peers of any versions can tell each
//! other that theirs differ. The call's number stands where a destination's id would.

use bytes::{Buf, BufMut};

use super::version_two::{self, INITIAL, QUIC_1};
use crate::{cookies::Cookie, wire::DATAGRAM_MAX};

/// The version of the wire protocol.
pub const VERSION: u16 = 6;
/// The header's version is these two bytes, and then [`VERSION`].
const VERSION_FIELD: u32 = u32::from_be_bytes(*b"ps\0\0") | VERSION as u32;
/// In place of a version, it marks the answer to a datagram whose version is unknown.
const NO_VERSION: u32 = 0;
/// No version has longer ids, which the answer must repeat.
const ID_MAX: usize = 20;

/// The first byte is this, plus the kind. No packet or signal has its top bit set.
const MARK: u8 = 0xc0;
const LONG_HEADER: u8 = 0x80;
const CALL: u8 = 0;
const COOKIE: u8 = 1;
const ANSWER: u8 = 2;
const FINISH: u8 = 3;
const REFUSAL: u8 = 4;

/// By UDP, each end pads one datagram to this. So no link opens on a path that cannot carry its
/// smallest packets.
pub const PADDED_LEN: usize = 1200;

/// One datagram of a handshake.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Datagram<'a> {
    /// The caller draws it at random, so that nobody off the path can take part.
    pub call: u64,
    /// The caller counts its datagrams. An answer repeats the count, which gives the round trip.
    pub count: u8,
    /// The rest.
    pub body: Body<'a>,
}

/// What a datagram says. A flight is whole TLS records.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Body<'a> {
    /// The callee's cookie, or zeros, and the caller's first flight.
    Call(Cookie, &'a [u8]),
    /// The caller must call again with this.
    Cookie(Cookie),
    /// The callee's flight.
    Answer(&'a [u8]),
    /// The caller's last flight.
    Finish(&'a [u8]),
    /// The callee will not go on.
    Refusal(Refusal),
    /// The callee does not know our version.
    OtherVersion,
}

/// Why a callee will not go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It has no place for another link.
    Full,
    /// It is in no swarm of that name, or could not read the flight.
    OtherSwarm,
}

/// What all versions have in common.
struct Header<'a> {
    first: u8,
    version: u32,
    ids: [&'a [u8]; 2],
}

impl<'a> Header<'a> {
    fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let first = bytes.try_get_u8().ok().filter(|first| first & LONG_HEADER != 0)?;
        let version = bytes.try_get_u32().ok()?;
        let mut id = || {
            let len = bytes.try_get_u8().ok()?;
            bytes.split_off(..usize::from(len))
        };
        Some(Self { first, version, ids: [id()?, id()?] })
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = vec![self.first];
        out.put_u32(self.version);
        for id in self.ids {
            out.put_u8(id.len() as u8);
            out.put_slice(id);
        }
        out
    }

    /// The answer that names our version. Its ids change places.
    fn negotiate(ids: [&[u8]; 2]) -> Vec<u8> {
        let mut out = Header { first: MARK, version: NO_VERSION, ids: [ids[1], ids[0]] }.encode();
        out.put_u32(VERSION_FIELD);
        out
    }
}

impl<'a> Datagram<'a> {
    /// `None` if it is malformed, or of another version. Bytes after its fields are padding.
    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        (bytes.len() <= DATAGRAM_MAX).then_some(())?;
        let Header { first, version, ids } = Header::decode(&mut bytes)?;
        let number = |id: &[u8]| id.try_into().ok().map(u64::from_be_bytes);
        let call = match (version, ids) {
            (VERSION_FIELD, [id, []]) => number(id)?,
            (NO_VERSION, [[], id]) => {
                return Some(Self { call: number(id)?, count: 0, body: Body::OtherVersion });
            }
            _ => return None,
        };
        let count = bytes.try_get_u8().ok()?;
        let cookie = |bytes: &mut &[u8]| bytes.try_get_u64().ok().map(u64::to_be_bytes);
        let flight = |mut bytes: &'a [u8]| {
            let len = bytes.try_get_u16().ok()?;
            bytes.get(..len.into())
        };
        let body = match (first.checked_sub(MARK)?, bytes) {
            (CALL, _) => Body::Call(cookie(&mut bytes)?, flight(bytes)?),
            (COOKIE, _) => Body::Cookie(cookie(&mut bytes)?),
            (ANSWER, _) => Body::Answer(flight(bytes)?),
            (FINISH, _) => Body::Finish(flight(bytes)?),
            (REFUSAL, [0, ..]) => Body::Refusal(Refusal::Full),
            (REFUSAL, [1, ..]) => Body::Refusal(Refusal::OtherSwarm),
            _ => return None,
        };
        Some(Self { call, count, body })
    }

    /// Its bytes, with no padding.
    pub fn encode(&self) -> Vec<u8> {
        let ids = [&self.call.to_be_bytes()[..], &[]];
        let (kind, fixed, flight) = match &self.body {
            Body::Call(cookie, flight) => (CALL, &cookie[..], Some(flight)),
            Body::Cookie(cookie) => (COOKIE, &cookie[..], None),
            Body::Answer(flight) => (ANSWER, &[][..], Some(flight)),
            Body::Finish(flight) => (FINISH, &[][..], Some(flight)),
            Body::Refusal(why) => (REFUSAL, &[*why as u8][..], None),
            Body::OtherVersion => return Header::negotiate(ids),
        };
        let mut out = Header { first: MARK + kind, version: VERSION_FIELD, ids }.encode();
        out.put_u8(self.count);
        out.put_slice(fixed);
        if let Some(flight) = flight {
            out.put_u16(flight.len() as u16);
            out.put_slice(flight);
        }
        out
    }

    /// Its bytes, at least [`PADDED_LEN`] of them.
    pub fn encode_padded(&self) -> Vec<u8> {
        let mut bytes = self.encode();
        bytes.resize(bytes.len().max(PADDED_LEN), 0);
        bytes
    }

    /// The callee's answer to it.
    pub fn reply<'b>(&self, body: Body<'b>) -> Datagram<'b> {
        Datagram { call: self.call, count: self.count, body }
    }
}

/// If this is a padded call of another version, the far shorter answer that says so.
pub fn answer_to_another_version(mut bytes: &[u8]) -> Option<Vec<u8>> {
    (bytes.len() >= PADDED_LEN).then_some(())?;
    let Header { version, ids, .. } = Header::decode(&mut bytes)?;
    match version {
        VERSION_FIELD | NO_VERSION => None,
        _ if ids.iter().any(|id| id.len() > ID_MAX) => None,
        QUIC_1 => version_two::close(
            Header { first: INITIAL, version, ids: [ids[1], ids[0]] }.encode(),
            ids[0],
        ),
        _ => Some(Header::negotiate(ids)),
    }
}
