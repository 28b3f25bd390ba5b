//! One server's requests, in either protocol.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};

use rkik_nts::{AddressFamily, NtsClient, NtsClientConfig};
use sntpc::{KissOfDeathCode, NtpContext, NtpUdpSocket, StdTimestampGen};
use tokio::net::{UdpSocket, lookup_host};

use crate::Server;

/// The system's clock counts as stepped if it and the monotonic one part by more during a request.
const STEP_MIN: Duration = Duration::from_millis(5);

/// For each step of an NTS key exchange. After a connection that takes longer, the library tries the
/// next address.
const NTS_STEP_TIME: Duration = Duration::from_secs(3);

/// Why a request brought no time.
pub(crate) enum Failure {
    /// The kiss code `RATE`: the client must ask less often (RFC 5905, section 7.4).
    TooOften,
    /// `DENY` or `RSTR`: the client must send nothing more to this address.
    Denied(SocketAddr),
    Other(String),
}

pub(crate) enum Session {
    Nts(Box<NtsClient>),
    Ntp(SocketAddr),
}

impl Session {
    /// Each further `attempt` tries the server's next address that has not `denied` us.
    pub(crate) async fn open(
        server: &Server,
        attempt: usize,
        denied: &[SocketAddr],
    ) -> Result<Self, String> {
        let mut found =
            Vec::from_iter(lookup_host((server.host(), server.port)).await.map_err(text)?);
        found.retain(|it| !denied.contains(it));
        if server.is_authenticated {
            // More machines have a route for IPv4.
            found.sort_by_key(SocketAddr::is_ipv6);
        }
        let address = *found.get(attempt % found.len().max(1)).ok_or("it has no address to ask")?;
        if !server.is_authenticated {
            return Ok(Self::Ntp(address));
        }
        Ok(Self::Nts(open_by_nts(server, address, &found).await?.into()))
    }

    /// Sends one request, and returns the server's transmit time in Unix milliseconds.
    pub(crate) async fn read(&mut self) -> Result<u64, Failure> {
        match self {
            Self::Nts(client) => read_by_nts(client).await.map_err(Failure::Other),
            Self::Ntp(address) => read_by_ntp(*address).await,
        }
    }
}

/// The library takes its keys from the first of the name's addresses that answers, but sends its requests
/// to the very first. It can be given another only with the port, which the key exchange tells.
async fn open_by_nts(
    server: &Server,
    address: SocketAddr,
    all: &[SocketAddr],
) -> Result<NtsClient, String> {
    // Left to itself, the library uses only IPv6 if the name has any, even with no route for that.
    let family = if address.is_ipv4() { AddressFamily::Ipv4 } else { AddressFamily::Ipv6 };
    let config = NtsClientConfig::new(server.host())
        .with_port(server.port)
        .with_address_family(family)
        .with_timeout(NTS_STEP_TIME)
        .with_max_retries(0);
    let client = exchange_keys(config.clone()).await?;
    let is_another_of_all =
        |it: &SocketAddr| it.ip() != address.ip() && all.iter().any(|own| own.ip() == it.ip());
    let Some(mut asked) = client.ntp_server().filter(is_another_of_all) else { return Ok(client) };
    asked.set_ip(address.ip());
    exchange_keys(config.with_ntp_server(asked)).await
}

async fn exchange_keys(config: NtsClientConfig) -> Result<NtsClient, String> {
    let mut client = NtsClient::new(config);
    client.connect().await.map_err(|error| match error {
        rkik_nts::Error::Tls(why) if why.contains("UnknownIssuer") => {
            format!("{why}; if SSL_CERT_FILE names its authority, save that file with no byte order mark")
        }
        other => other.to_string(),
    })?;
    Ok(client)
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
async fn read_by_ntp(server: SocketAddr) -> Result<u64, Failure> {
    let any: SocketAddr = match server {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    let failure = |error| Failure::Other(text(error));
    let socket = UdpSocket::bind(any).await.map_err(failure)?;
    socket.connect(server).await.map_err(failure)?;
    let context = NtpContext::new(StdTimestampGen::default());
    let reading = sntpc::get_time(server, &Connected(socket), context).await;
    let reading = reading.map_err(|error| match error {
        sntpc::Error::KissOfDeath(KissOfDeathCode::Rate) => Failure::TooOften,
        sntpc::Error::KissOfDeath(KissOfDeathCode::Deny | KissOfDeathCode::Rstr) => {
            Failure::Denied(server)
        }
        sntpc::Error::Network => {
            Failure::Other("nothing listens there, or the network is down".into())
        }
        other => Failure::Other(format!("its answer is not usable ({other:?})")),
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
