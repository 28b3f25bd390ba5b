//! Tells a caller of version 2, which used QUIC, that we speak another.
//!
//! Such a program takes version negotiation for silence, and tells its player that UDP is blocked. It
//! names the real cause only if QUIC is closed with TLS's alert for an unknown protocol.

use bytes::BufMut;
use rustls::{
    Side,
    quic::{Keys, Version},
};

use super::tls::SUITE;

/// The version in its calls.
pub(super) const QUIC_1: u32 = 1;
/// The first byte of an Initial packet whose number takes four bytes.
pub(super) const INITIAL: u8 = 0xc3;
const NUMBER_LEN: usize = 4;
/// CONNECTION_CLOSE, with the code for `no_application_protocol`, and no reason (RFC 9001, 8.1).
const CLOSE: [u8; 5] = [0x1c, 0x41, 0x78, 0, 0];

/// Completes a packet that has its long header. Anybody can work out the keys from the `called` id.
pub(super) fn close(mut packet: Vec<u8>, called: &[u8]) -> Option<Vec<u8>> {
    let keys = initial_keys(called, Side::Server)?.local;
    // No token, the length of the rest, and the packet's number.
    packet.put_slice(&[0, (NUMBER_LEN + CLOSE.len() + keys.packet.tag_len()) as u8]);
    packet.put_u32(0);
    let mut frame = CLOSE;
    let tag = keys.packet.encrypt_in_place(0, &packet, &mut frame).ok()?;
    let sealed = [&frame[..], tag.as_ref()].concat();
    let (first, rest) = packet.split_first_mut()?;
    let number = rest.last_chunk_mut::<NUMBER_LEN>()?;
    keys.header.encrypt_in_place(&sealed[..keys.header.sample_len()], first, number).ok()?;
    Some([packet, sealed].concat())
}

fn initial_keys(called: &[u8], side: Side) -> Option<Keys> {
    Some(SUITE.tls13()?.quic_suite()?.keys(called, side, Version::V1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::{PADDED_LEN, answer_to_another_version};

    #[test]
    fn a_caller_of_version_two_can_open_the_answer_and_finds_the_alert() {
        let mut call = b"\xc0\0\0\0\x01\x08a callee\x06caller".to_vec();
        call.resize(PADDED_LEN, 0);
        let mut answer = answer_to_another_version(&call).unwrap();
        let (header, sealed) = answer.split_at_mut(27);
        let keys = initial_keys(b"a callee", Side::Client).unwrap().remote;
        let (first, rest) = header.split_first_mut().unwrap();
        keys.header.decrypt_in_place(&sealed[..16], first, &mut rest[22..]).unwrap();
        assert_eq!(header, b"\xc3\0\0\0\x01\x06caller\x08a callee\0\x19\0\0\0\0");
        assert_eq!(keys.packet.decrypt_in_place(0, header, sealed).unwrap(), CLOSE);
    }
}
