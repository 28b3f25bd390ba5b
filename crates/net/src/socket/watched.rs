//! A UDP socket that wakes its thread only when there is something to read.
//!
//! We never wait to send, but on Unix tokio's own socket also wakes whenever a datagram has left.

use std::{io, net::UdpSocket};

use noq_udp::UdpSockRef;
use tokio::io::Interest;

#[cfg(unix)]
pub(super) struct Watched(tokio::io::unix::AsyncFd<UdpSocket>);
#[cfg(not(unix))]
pub(super) struct Watched(tokio::net::UdpSocket);

impl Watched {
    /// The socket must not block.
    #[cfg(unix)]
    #[allow(unsafe_code, reason = "tokio has no safe way to choose what it watches for")]
    pub(super) fn new(socket: UdpSocket) -> io::Result<Self> {
        use tokio::io::unix::AsyncFd;
        // SAFETY: the socket owns its descriptor, and is never lent mutably, so nothing can replace it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?))
    }

    #[cfg(not(unix))]
    pub(super) fn new(socket: UdpSocket) -> io::Result<Self> {
        tokio::net::UdpSocket::from_std(socket).map(Self)
    }

    pub(super) fn as_socket(&self) -> UdpSockRef<'_> {
        (&self.0).into()
    }

    pub(super) fn options(&self) -> socket2::SockRef<'_> {
        (&self.0).into()
    }

    /// Waits until `read` would not block.
    pub(super) async fn read_with<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        #[cfg(unix)]
        let read = move |_: &UdpSocket| read();
        self.0.async_io(Interest::READABLE, read).await
    }
}
