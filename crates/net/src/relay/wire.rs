//! What travels on a connection: one HTTP request and its answer, and then frames.
//!
//! A frame is a length in two bytes, and so many bytes. In a tunnel those are a datagram. At a relay
//! they are a key and a datagram: the receiver's key on the way in, and the sender's on the way out.
//! An empty frame is a ping from a client, and the answer to one from a server.

use std::net::SocketAddr;

use bytes::BufMut;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt};

use crate::{handshake::VERSION, path::Key, wire::DATAGRAM_MAX};

/// The longest frame, without its length.
pub(super) const FRAME_MAX: usize = size_of::<Key>() + DATAGRAM_MAX;
/// Several times the length of an honest request or answer.
const HEAD_MAX: u64 = 1024;

pub(super) const PING: [u8; 2] = [0; 2];
pub(super) const SWITCHING: &str = "HTTP/1.1 101 ";
/// A header in the answer about the owner's key, if it has lately had no room for a caller.
pub(super) const BUSY_HEADER: &str = "Retry-After: 3\r\n";

/// A relay draws one for each client.
pub(super) type Challenge = [u8; 16];

/// What a connection is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wish {
    /// It only asks whose port this is. All versions answer that.
    Key,
    Tunnel,
    Relay,
}

impl Wish {
    pub(super) fn request(self, host: SocketAddr) -> String {
        let rest =
            if self == Self::Key { "Connection: close\r\n".into() } else { upgrade_headers() };
        format!("{}Host: {host}\r\n{rest}\r\n", self.first_line())
    }

    pub(super) fn in_request(head: &str) -> Option<Self> {
        [Self::Key, Self::Tunnel, Self::Relay]
            .into_iter()
            .find(|it| head.starts_with(&it.first_line()))
    }

    fn first_line(self) -> String {
        match self {
            Self::Key => "GET /key HTTP/1.1\r\n".into(),
            Self::Tunnel => format!("GET /{VERSION}/tunnel HTTP/1.1\r\n"),
            Self::Relay => format!("GET /{VERSION}/relay HTTP/1.1\r\n"),
        }
    }
}

pub(super) fn upgrade_headers() -> String {
    format!("Connection: Upgrade\r\nUpgrade: patchswarm/{VERSION}\r\n")
}

pub(super) fn version_header() -> String {
    format!("Server: patchswarm/{VERSION}\r\n")
}

/// What a client signs. It names the relay's owner, so another relay cannot pass the challenge on to a
/// client of its own, and take that client's place.
pub(super) fn signed(owner: &Key, challenge: &Challenge) -> Vec<u8> {
    [&b"patchswarm relay\0"[..], owner, challenge].concat()
}

/// Reads a request or an answer, up to its empty line.
pub(super) async fn read_head(stream: impl AsyncBufRead + Unpin) -> Option<String> {
    let (mut head, mut limited) = (String::new(), stream.take(HEAD_MAX));
    while !head.ends_with("\r\n\r\n") {
        limited.read_line(&mut head).await.ok().filter(|&len| len > 0)?;
    }
    Some(head)
}

/// `None` if the connection has ended, or the frame is too long.
pub(super) async fn read_frame(
    mut stream: impl AsyncRead + Unpin,
    buffer: &mut [u8; FRAME_MAX],
) -> Option<&mut [u8]> {
    // Or a buffer full of short frames would all be read before any other task had a turn.
    tokio::task::coop::consume_budget().await;
    let frame = buffer.get_mut(..usize::from(stream.read_u16().await.ok()?))?;
    stream.read_exact(frame).await.ok()?;
    Some(frame)
}

/// A frame for each of the datagrams, which are all `each_len` long but for the last, with `key` in front.
pub(super) fn frames(key: &[u8], datagrams: &[u8], each_len: usize) -> Vec<u8> {
    let count = datagrams.len().div_ceil(each_len);
    let mut out = Vec::with_capacity(datagrams.len() + count * (2 + key.len()));
    for datagram in datagrams.chunks(each_len) {
        out.put_u16((key.len() + datagram.len()) as u16);
        out.put_slice(key);
        out.put_slice(datagram);
    }
    out
}
