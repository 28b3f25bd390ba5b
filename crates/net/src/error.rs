//! Why the network could not start.

use std::net::SocketAddr;

/// Why the network could not start.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// The address is taken, or is not this machine's.
    #[error(
        "cannot listen on {address}: {reason}; \
         stop whatever uses that port, or choose another address with --listen"
    )]
    Listen {
        /// What could not be bound.
        address: SocketAddr,
        /// The system's reason.
        reason: String,
    },
    /// The system has refused the packet loop a thread or a descriptor.
    #[error(transparent)]
    System(#[from] std::io::Error),
}
