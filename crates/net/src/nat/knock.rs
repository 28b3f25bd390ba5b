//! Asks by TCP whether a relay is there.

use std::net::SocketAddr;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// How a caller's HTTP request begins if it only asks whose relay this is.
pub(super) const KEY_REQUEST: &str = "GET /key HTTP/1.1\r\n";

/// Waits for an answer, since the system accepts connections even for a process that hangs.
pub(crate) async fn knock(at: SocketAddr) -> Option<String> {
    let mut stream = TcpStream::connect(at).await.ok()?;
    let request = format!("{KEY_REQUEST}Host: {at}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.ok()?;
    let mut answer = Vec::with_capacity(256);
    while answer.len() < "HTTP/".len() {
        stream.read_buf(&mut answer).await.ok().filter(|&len| len > 0)?;
    }
    answer.starts_with(b"HTTP/").then(|| String::from_utf8_lossy(&answer).into_owned())
}
