//! The iroh endpoint, which takes no streams or datagrams: it only opens and keeps links.

use std::{sync::Arc, time::Duration};

use iroh::{
    Endpoint, RelayMap, RelayMode, SecretKey,
    dns::DnsResolver,
    endpoint::{
        AckFrequencyConfig, BindOpts, NetReportConfig, QuicTransportConfig, VarInt, presets,
    },
};
use rustls::crypto::{CryptoProvider, ring};
use tokio::net::TcpListener;

use crate::{
    BindError, Config,
    meter::Meter,
    nat::{self, Ports, Relay, SystemResolver},
};

/// iroh pings an idle link every 5 s, so this allows for two lost pings.
const IDLE_MAX: Duration = Duration::from_secs(15);
/// QUIC's default of 333 ms would leave a dial time for only one lost packet.
const RTT_INITIAL: Duration = Duration::from_millis(150);
/// How many of the system's free UDP ports are tried for one that is free on TCP too.
const PORT_TRIES: usize = 32;

/// Also takes the TCP port of the same number, for a peer that serves a relay. IPv6 beside IPv4
/// is taken only if it can be had.
pub(crate) async fn bind(
    config: &Config,
    meter: &Arc<Meter>,
    ports: &Ports,
) -> Result<(Endpoint, Vec<TcpListener>), BindError> {
    let mut tries = 1..if config.listen.port() == 0 { PORT_TRIES } else { 1 };
    loop {
        let endpoint = bind_udp(config, meter.clone(), ports.clone()).await?;
        let address = endpoint.bound_sockets().first().copied().unwrap_or(config.listen);
        match config.serve_relay.as_ref().map(|_| Relay::listen(address, false)).transpose() {
            Ok(None) => return Ok((endpoint, Vec::new())),
            Ok(Some(listener)) => {
                let beside = endpoint.bound_sockets().get(1).copied();
                let beside = beside.and_then(|it| Relay::listen(it, true).ok());
                return Ok((endpoint, [listener].into_iter().chain(beside).collect()));
            }
            Err(_) if tries.next().is_some() => endpoint.close().await,
            Err(error) if config.is_origin() => return Err(error),
            Err(error) => {
                tracing::warn!("players without UDP cannot use this seeder: {error}");
                return Ok((endpoint, Vec::new()));
            }
        }
    }
}

async fn bind_udp(config: &Config, meter: Arc<Meter>, ports: Ports) -> Result<Endpoint, BindError> {
    let failed = |reason: String| BindError::Listen { address: config.listen, reason };
    let mut builder = Endpoint::builder(presets::Minimal)
        .secret_key(SecretKey::from_bytes(&config.secret))
        .crypto_provider(Arc::new(ciphers()))
        .alpns(vec![config.alpn.clone()])
        .transport_config(transport(meter))
        .dns_resolver(DnsResolver::custom(SystemResolver))
        // No relay is joined until one is needed.
        .relay_mode(RelayMode::Custom(RelayMap::empty()))
        .net_report_config(NetReportConfig::minimal())
        .add_custom_transport(Arc::new(ports))
        .clear_ip_transports()
        .bind_addr(config.listen)
        .map_err(|error| failed(error.to_string()))?;
    if let Some(ipv6) = nat::ipv6_beside(config) {
        let if_possible = BindOpts::default().set_is_required(false);
        builder = builder
            .bind_addr_with_opts(ipv6, if_possible)
            .map_err(|error| failed(error.to_string()))?;
    }
    builder.bind().await.map_err(|error| match error {
        iroh::endpoint::BindError::Sockets { source, .. } => failed(source.to_string()),
        other => BindError::Transport(format!("{other:#}")),
    })
}

/// Left to itself, rustls agrees on P-384, which is most of a handshake's cost and lets any caller
/// spend it for us. X25519 matches the strength of the Ed25519 keys that name the peers.
///
/// The suites stay as they are. iroh seals Retry tokens with a 32-byte key under the first of
/// them, so with AES-128 there, any crowd of callers would abort the process.
fn ciphers() -> CryptoProvider {
    CryptoProvider {
        kx_groups: vec![ring::kx_group::X25519],
        ..Arc::unwrap_or_clone(iroh::tls::default_provider())
    }
}

pub(crate) fn transport(meter: Arc<Meter>) -> QuicTransportConfig {
    // Only pings come, seconds apart, so waiting for a second one would just cost a wake-up.
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(VarInt::from_u32(0));
    QuicTransportConfig::builder()
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(IDLE_MAX.try_into().ok())
        .initial_rtt(RTT_INITIAL)
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(meter)
        .build()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_suite_takes_the_key_of_a_retry_token() {
        let first = ciphers().cipher_suites[0].tls13().unwrap();
        assert_eq!(first.aead_alg.key_len(), 32);
    }
}
