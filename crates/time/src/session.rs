//! One server's requests, in either protocol.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};

use rkik_nts::{AddressFamily, NtsClient, NtsClientConfig};
use sntpc::{NtpContext, NtpUdpSocket, StdTimestampGen};
use tokio::net::{UdpSocket, lookup_host};

use crate::Server;

/// The system's clock counts as stepped if it and the monotonic one part by more during a request.
const STEP_MIN: Duration = Duration::from_millis(5);

pub(crate) enum Session {
    Nts(Box<NtsClient>),
    Ntp(SocketAddr),
}

impl Session {
    /// Each further `attempt` tries the server's next address or, by NTS, the other family of them.
    pub(crate) async fn open(server: &Server, attempt: usize) -> Result<Self, String> {
        if server.is_authenticated {
            let config = NtsClientConfig::new(server.host()).with_port(server.port);
            // Left to itself, the library uses only IPv6 if the name has any, even with no route for that.
            let family = [AddressFamily::Ipv4, AddressFamily::Ipv6][attempt % 2];
            let mut client = NtsClient::new(config.with_address_family(family).with_max_retries(0));
            client.connect().await.map_err(text)?;
            return Ok(Self::Nts(client.into()));
        }
        let found = Vec::from_iter(lookup_host((server.host(), server.port)).await.map_err(text)?);
        let address = found.get(attempt % found.len().max(1)).ok_or("its name has no address")?;
        Ok(Self::Ntp(*address))
    }

    /// Sends one request, and returns the server's transmit time in Unix milliseconds.
    pub(crate) async fn read(&mut self) -> Result<u64, String> {
        match self {
            Self::Nts(client) => read_by_nts(client).await,
            Self::Ntp(address) => read_by_ntp(*address).await,
        }
    }
}

/// The library adds half the round trip to the transmit time, and measures that on the system's clock.
async fn read_by_nts(client: &mut NtsClient) -> Result<u64, String> {
    let (wall, monotonic) = (SystemTime::now(), Instant::now());
    let reading = client.get_time().await.map_err(text)?;
    if !wall.elapsed().is_ok_and(|passed| passed.abs_diff(monotonic.elapsed()) <= STEP_MIN) {
        return Err("this machine's clock was stepped during the request".into());
    }
    let arrival = reading.network_time.duration_since(SystemTime::UNIX_EPOCH).map_err(text)?;
    Ok(arrival.saturating_sub(reading.round_trip_delay / 2).as_millis() as u64)
}

/// Each request has a port of its own, which no earlier answer can reach, and a forger must guess.
async fn read_by_ntp(server: SocketAddr) -> Result<u64, String> {
    let any: SocketAddr = match server {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    let socket = UdpSocket::bind(any).await.map_err(text)?;
    socket.connect(server).await.map_err(text)?;
    let context = NtpContext::new(StdTimestampGen::default());
    let reading = sntpc::get_time(server, &Connected(socket), context).await;
    let reading = reading.map_err(|error| match error {
        sntpc::Error::Network => "nothing listens there, or the network is down".into(),
        other => format!("its answer is not usable ({other:?})"),
    })?;
    let millis = (u64::from(reading.seconds_fraction) * 1000) >> u32::BITS;
    Ok(reading.seconds.saturating_mul(1000).saturating_add(millis))
}

struct Connected(UdpSocket);

impl NtpUdpSocket for Connected {
    async fn send_to(&self, packet: &[u8], _: SocketAddr) -> sntpc::Result<usize> {
        self.0.send(packet).await.map_err(|_| sntpc::Error::Network)
    }

    async fn recv_from(&self, packet: &mut [u8]) -> sntpc::Result<(usize, SocketAddr)> {
        self.0.recv_from(packet).await.map_err(|_| sntpc::Error::Network)
    }
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
