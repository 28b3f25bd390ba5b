//! What is wrong with how a server is reached, which only its operator can mend.

use serde::Serialize;

use crate::host::Host;

/// A socket's buffer should hold this much, as the system counts. Linux counts twice what it grants.
const BUFFER_MIN: usize = 4 << 20;

/// The names are those of the health check's warnings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "&str")]
pub enum PortFault {
    /// Something in front puts its own address on what it forwards.
    CallersHidden,
    /// Callers come by TCP alone.
    UdpUnreached,
    /// A seeder is behind a symmetric NAT, and no port is known to be forwarded to it.
    BehindNat,
    /// A knock at [`Config::public_address`](crate::Config::public_address) does not arrive.
    WrongPublicAddress,
    /// The system grants a socket less than a fast link needs.
    SmallBuffers,
}

impl From<PortFault> for &str {
    fn from(fault: PortFault) -> Self {
        match fault {
            PortFault::CallersHidden => "callers_hidden",
            PortFault::UdpUnreached => "udp_unreached",
            PortFault::BehindNat => "behind_nat",
            PortFault::WrongPublicAddress => "wrong_public_address",
            PortFault::SmallBuffers => "small_socket_buffers",
        }
    }
}

impl PortFault {
    /// What it costs, and what to change.
    pub fn advice(self) -> &'static str {
        match self {
            Self::CallersHidden => {
                "a balancer or a proxy hides callers' addresses, so this server cannot introduce players to each \
                 other; have it keep them, as externalTrafficPolicy: Local does in Kubernetes"
            }
            Self::UdpUnreached => {
                "callers come only by TCP, so many players cannot link with each other; open or publish this port \
                 for UDP too, as -p PORT:PORT/udp does in Docker"
            }
            Self::BehindNat => {
                "this seeder seems to be behind a symmetric NAT, so few players can call it; forward the port of \
                 --listen to it, and give --public-address if the outside address or port differs"
            }
            Self::WrongPublicAddress => {
                "nothing that is sent to --public-address arrives here; forward that port for UDP, or correct the option"
            }
            Self::SmallBuffers => {
                "the system grants small socket buffers, so fast links lose packets; on Linux, set \
                 net.core.rmem_max and net.core.wmem_max to 7340032, and restart this server"
            }
        }
    }
}

pub(crate) fn find(host: &Host) -> Vec<PortFault> {
    let (config, reached) = (&host.config, host.nat.reached());
    let own = host.nat.own_reach();
    let all = [
        (reached.hides_callers(), PortFault::CallersHidden),
        (reached.lacks_udp() && config.is_origin(), PortFault::UdpUnreached),
        (own.is_walled_in && config.public_address.is_none(), PortFault::BehindNat),
        (own.is_unproved && config.public_address.is_some(), PortFault::WrongPublicAddress),
        (
            host.transport.sockets.buffer_size().is_some_and(|it| it < BUFFER_MIN),
            PortFault::SmallBuffers,
        ),
    ];
    all.into_iter().filter(|it| it.0 && config.serve_relay.is_some()).map(|it| it.1).collect()
}
