//! Asks a home's router to forward a UDP port, by PCP, NAT-PMP or UPnP.

mod upnp;

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket},
    num::NonZero,
    time::Duration,
};

use crab_nat::{
    InternetProtocol::Udp, PortMapping, PortMappingOptions, PortMappingType, natpmp, pcp,
};

/// The lease that is asked for, which RFC 6886 recommends. No longer one is believed.
const LEASE: Duration = Duration::from_secs(7200);

/// A router, and the port of ours that it is to forward to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Router {
    /// Where PCP and NAT-PMP are asked.
    pub gateway: Ipv4Addr,
    /// Where UPnP's searches go.
    pub searches: SocketAddrV4,
    /// Our address on the home's network, and our port.
    pub inside: SocketAddrV4,
    /// A router lets only the nonce that has made a mapping by PCP renew it (RFC 6887, 11.3).
    pub nonce: [u32; 3],
}

/// How a router is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// RFC 6887.
    Pcp,
    /// RFC 6886.
    NatPmp,
    /// Its Internet Gateway Device, version 1 or 2.
    Upnp,
}

/// A port that a router forwards.
pub struct Lease {
    /// The router's address and port.
    pub outside: SocketAddrV4,
    /// How long it lasts from when it was granted.
    pub time: Duration,
    grant: Grant,
}

enum Grant {
    Datagrams(Protocol, PortMapping),
    Upnp(upnp::Service),
}

impl Router {
    /// The one that this machine's default route leads to. This asks the system, and may block.
    pub fn by_default_route(port: u16, nonce: [u32; 3]) -> Option<Self> {
        let gateway = *netdev::get_default_gateway().ok()?.ipv4.first()?;
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
        socket.connect((gateway, crab_nat::GATEWAY_PORT)).ok()?;
        let SocketAddr::V4(own) = socket.local_addr().ok()? else { return None };
        Some(Self {
            gateway,
            searches: upnp::SEARCHES,
            inside: SocketAddrV4::new(*own.ip(), port),
            nonce,
        })
    }

    /// Asks for a port, and repeats itself as the protocol has it.
    pub async fn ask(&self, protocol: Protocol) -> Option<Lease> {
        self.ask_for(protocol, self.inside.port()).await
    }

    /// Asks for the same port again, in the same way.
    pub async fn renew(&self, lease: &Lease) -> Option<Lease> {
        match &lease.grant {
            Grant::Datagrams(protocol, _) => self.ask_for(*protocol, lease.outside.port()).await,
            Grant::Upnp(service) => self.ask_service(service.clone(), lease.outside.port()).await,
        }
    }

    async fn ask_for(&self, protocol: Protocol, wanted: u16) -> Option<Lease> {
        let (gateway, port) = (self.gateway.into(), NonZero::new(self.inside.port())?);
        let (external_port, lifetime_seconds) =
            (NonZero::new(wanted), Some(LEASE.as_secs() as u32));
        let options = PortMappingOptions { external_port, lifetime_seconds, timeout_config: None };
        let (ip, mapping) = match protocol {
            Protocol::Pcp => {
                let request =
                    pcp::BaseMapRequest::new(gateway, (*self.inside.ip()).into(), Udp, port);
                let mapping =
                    pcp::port_mapping(request, Some(self.nonce), None, options).await.ok()?;
                let PortMappingType::Pcp { external_ip: IpAddr::V4(ip), .. } =
                    mapping.mapping_type()
                else {
                    return None;
                };
                (ip, mapping)
            }
            Protocol::NatPmp => (
                natpmp::external_address(gateway, None).await.ok()?,
                natpmp::port_mapping(gateway, Udp, port, options).await.ok()?,
            ),
            Protocol::Upnp => {
                return self
                    .ask_service(
                        upnp::find(*self.inside.ip(), self.gateway, self.searches).await?,
                        wanted,
                    )
                    .await;
            }
        };
        let outside = SocketAddrV4::new(ip, mapping.external_port().get());
        let time = Duration::from_secs(mapping.lifetime().into()).min(LEASE);
        (!time.is_zero()).then_some(Lease {
            outside,
            time,
            grant: Grant::Datagrams(protocol, mapping),
        })
    }

    async fn ask_service(&self, service: upnp::Service, wanted: u16) -> Option<Lease> {
        let outside = service.forward(self.inside, wanted, LEASE).await?;
        Some(Lease { outside, time: LEASE, grant: Grant::Upnp(service) })
    }
}

impl Lease {
    /// Tells the router that the port is no longer needed.
    pub async fn give_back(self) {
        match self.grant {
            Grant::Datagrams(_, mapping) => _ = mapping.try_drop().await,
            Grant::Upnp(service) => service.stop_forwarding(self.outside.port()).await,
        }
    }
}
