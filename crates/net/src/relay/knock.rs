//! Asks by TCP whose port this is.

use std::{net::SocketAddr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::wire::{BUSY_HEADER, Wish, version_header};
use crate::path::Key;

/// Several times the length of an honest answer.
const ANSWER_MAX: u64 = 1024;
/// Each step by TCP may take this long, which is about what a handshake by UDP allows.
pub(crate) const ROUND_TRIP_MAX: Duration = Duration::from_millis(2500);

/// What a web server has said of the peer that runs it. None of this is proved.
pub(crate) struct Owner {
    /// Absent if it is no source of ours.
    pub(crate) key: Option<Key>,
    /// It has lately ignored a caller, for want of room.
    pub(crate) is_busy: bool,
    pub(crate) is_other_version: bool,
}

/// Waits for an answer, since the system accepts connections even for a process that hangs.
pub(crate) async fn knock(at: SocketAddr) -> Option<Owner> {
    let (mut stream, mut answer) =
        (timeout(ROUND_TRIP_MAX, TcpStream::connect(at)).await.ok()?.ok()?, Vec::new());
    stream.write_all(Wish::Key.request(at).as_bytes()).await.ok()?;
    timeout(ROUND_TRIP_MAX, stream.take(ANSWER_MAX).read_to_end(&mut answer)).await.ok()?.ok();
    let answer = String::from_utf8_lossy(answer.strip_prefix(b"HTTP/")?);
    let key = answer.split_once("\r\n\r\n").and_then(|(_, body)| hex::FromHex::from_hex(body).ok());
    let is_other_version = key.is_some() && !answer.contains(&version_header());
    Some(Owner { key, is_busy: answer.contains(BUSY_HEADER), is_other_version })
}
