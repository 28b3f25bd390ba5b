//! What any device on the home's network may answer to a search for the router.

#[cfg(target_os = "linux")]
mod mutated;
#[cfg(target_os = "linux")]
mod pcp;

use std::{
    io::{Read, Write},
    net::{SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket},
    sync::mpsc,
    thread,
    time::Duration,
};

use patchswarm_net::router::{Protocol, Router};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::timeout;

use crate::{
    heap::Gauge,
    mutation::mutate,
    peer::{PATIENCE, panics},
};

const ROUTER: &str = r#"<?xml version="1.0"?><!-- a router -->
<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>
<service><serviceType>urn:schemas-upnp-org:service:Layer3Forwarding:1</serviceType><controlURL/></service>
<service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>
<controlURL>control?a&amp;b</controlURL><SCPDURL>/service</SCPDURL></service></serviceList></device></root>"#;

/// Answers every call.
const SOAP: &str = "<s:Envelope><s:Body><u:GetExternalIPAddressResponse><NewExternalIPAddress>198.18.0.3\
</NewExternalIPAddress></u:GetExternalIPAddressResponse></s:Body></s:Envelope>";

/// Reads a request, with its body if it is a call.
fn read_request(stream: &mut TcpStream) -> Option<String> {
    let (mut request, mut buffer) = (String::new(), [0; 4096]);
    while !request.ends_with(if request.starts_with("POST") { "Envelope>" } else { "\r\n\r\n" }) {
        let len = stream.read(&mut buffer).ok().filter(|&len| len > 0)?;
        request += &String::from_utf8_lossy(&buffer[..len]);
    }
    Some(request)
}

/// A device on loopback, until it is dropped.
struct Device {
    router: Router,
    site: SocketAddr,
    requests: mpsc::Receiver<String>,
}

impl Device {
    /// It serves this `description` at `host`, and refuses a call if `refusal` has a code for it.
    /// A description may bring its own head.
    fn new(
        host: &'static str,
        description: impl Into<Vec<u8>>,
        refusal: fn(&str) -> Option<u16>,
    ) -> Self {
        Self::at("127.0.0.1:0", host, description.into(), refusal)
    }

    fn at(
        own: &str,
        host: &'static str,
        description: Vec<u8>,
        refusal: fn(&str) -> Option<u16>,
    ) -> Self {
        let (searches, web) = (UdpSocket::bind(own).unwrap(), TcpListener::bind(own).unwrap());
        let SocketAddr::V4(listens_at) = searches.local_addr().unwrap() else { unreachable!() };
        let site = web.local_addr().unwrap();
        let (log, requests) = mpsc::channel();
        thread::spawn(move || {
            searches.set_read_timeout(Some(PATIENCE)).ok()?;
            let (_, asker) = searches.recv_from(&mut [0; 1500]).ok()?;
            let found = format!(
                "HTTP/1.1 200 OK\r\nLOCATION: http://{host}:{}/a/root.xml\r\n\r\n",
                site.port()
            );
            searches.send_to(found.as_bytes(), asker).ok()?;
            web.incoming().try_for_each(|stream| {
                let mut stream = stream.ok()?;
                let request = read_request(&mut stream)?;
                if request.starts_with("GET") && description.starts_with(b"HTTP/") {
                    log.send(request).ok()?;
                    return stream.write_all(&description).ok();
                }
                let (status, body) = match refusal(&request) {
                    _ if request.starts_with("GET") => (200, description.clone()),
                    Some(code) => {
                        (500, format!("<Fault><errorCode>{code}</errorCode></Fault>").into())
                    }
                    None => (200, SOAP.into()),
                };
                log.send(request).ok()?;
                let head =
                    format!("HTTP/1.1 {status} So\r\nContent-Length: {}\r\n\r\n", body.len());
                stream.write_all(&[head.as_bytes(), &body].concat()).ok()
            })
        });
        let at = |port| SocketAddrV4::new([127, 0, 0, 1].into(), port);
        let router =
            Router { gateway: *at(0).ip(), searches: listens_at, inside: at(7_000), nonce: [0; 3] };
        Self { router, site, requests }
    }
}

impl Drop for Device {
    /// A caller that says nothing ends the device's thread.
    fn drop(&mut self) {
        TcpStream::connect(self.site).ok();
    }
}

/// Whether a device that serves this document gives a port within `patience`.
async fn is_accepted(document: impl Into<Vec<u8>>, patience: Duration) -> bool {
    let device = Device::new("127.0.0.1", document, |_| None);
    matches!(timeout(patience, device.router.ask(Protocol::Upnp)).await, Ok(Some(_)))
}

#[tokio::test]
async fn a_description_that_would_take_long_or_much_memory_costs_little() {
    assert!(is_accepted(ROUTER, PATIENCE).await);
    let gauge = Gauge::new();
    let namespaces: String = (0..20).map(|it| format!(" xmlns:n{it}='{:4000}'", "u")).collect();
    let copied = ROUTER.replace("<root", &format!("<root{namespaces}"));
    assert!(
        is_accepted(
            copied.replace("<device>", &format!("{}<device>", "<a/>".repeat(2_000))),
            PATIENCE
        )
        .await
    );
    let entities = ROUTER.replace("<root", "<!DOCTYPE r [<!ENTITY e ' '>]><root");
    let refused = [
        entities.replace("<device>", "&e;<device>"),
        "<a>".repeat(40_000),
        " ".repeat(1 << 20) + ROUTER,
    ];
    let outcomes =
        futures_util::future::join_all(refused.map(|it| is_accepted(it, PATIENCE))).await;
    assert_eq!(outcomes, [false; 3]);
    assert!(gauge.peak_mib() < 8, "{} MiB", gauge.peak_mib());
}

/// Each byte comes in a chunk of its own, whose size is padded to fill a read buffer.
#[tokio::test]
async fn a_description_in_padded_chunks_holds_only_its_own_bytes() {
    let head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
    let chunks = format!("1{:8000}\r\n \r\n", "").repeat(4_000);
    let device = Device::new("127.0.0.1", [head, &chunks, "0\r\n\r\n"].concat(), |_| None);
    let gauge = Gauge::new();
    assert!(device.router.ask(Protocol::Upnp).await.is_none());
    assert_eq!(device.requests.try_iter().count(), 1);
    assert!(gauge.peak_mib() < 8, "{} MiB", gauge.peak_mib());
}

#[tokio::test]
async fn no_mutated_description_causes_a_panic() {
    let (before, mut rng) = (panics(), StdRng::seed_from_u64(1));
    for _ in 0..10 {
        let documents = (0..20).map(|_| mutate(&mut rng, ROUTER.as_bytes()));
        let searches = documents.map(|it| is_accepted(it, Duration::from_millis(200)));
        futures_util::future::join_all(searches).await;
    }
    assert_eq!(panics(), before);
}

#[tokio::test]
async fn a_device_cannot_send_us_to_another() {
    let device = Device::new("127.0.0.2", ROUTER, |_| None);
    assert!(device.router.ask(Protocol::Upnp).await.is_none());
    assert_eq!(device.requests.try_iter().count(), 0);
    assert!(!is_accepted(ROUTER.replace("control?", "//127.0.0.2/"), PATIENCE).await);
}

#[tokio::test]
async fn a_router_that_has_only_permanent_leases_is_asked_for_none() {
    let device = Device::new("127.0.0.1", ROUTER, |call| {
        call.contains("<NewLeaseDuration>7200<").then_some(725)
    });
    assert!(device.router.ask(Protocol::Upnp).await.is_none());
    assert_eq!(device.requests.try_iter().filter(|it| it.contains("#AddPortMapping")).count(), 1);
}

#[tokio::test]
async fn a_router_whose_port_is_taken_gives_another_renews_it_and_takes_it_back() {
    let device = Device::new("127.0.0.1", ROUTER, |call| {
        call.contains("<NewExternalPort>7000<").then_some(718)
    });
    let lease = device.router.ask(Protocol::Upnp).await.unwrap();
    let (outside, renewed) = (lease.outside, device.router.renew(&lease).await.unwrap());
    assert_eq!((outside.ip().octets(), renewed.outside), ([198, 18, 0, 3], outside));
    renewed.give_back().await;
    let last = device.requests.try_iter().last().unwrap();
    assert!(
        last.starts_with("POST /a/control?a&b ") && last.contains("#DeletePortMapping"),
        "{last}"
    );
    assert!(last.contains(&format!("<NewExternalPort>{}<", outside.port())));
}

/// Only Linux has more than one address on loopback.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_device_that_answers_a_search_first_does_not_displace_the_gateway() {
    let impostor = Device::new("127.0.0.1", ROUTER, |_| None);
    let gateway = Device::at("127.0.0.2:0", "127.0.0.2", ROUTER.into(), |_| None);
    let network = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let SocketAddr::V4(searches) = network.local_addr().unwrap() else { unreachable!() };
    // The impostor gets the first search, and the gateway only its repeat.
    let deliver = async {
        for device in [&impostor, &gateway] {
            let (mut buffer, socket) = ([0; 1500], UdpSocket::bind((device.site.ip(), 0)).unwrap());
            let (len, asker) = network.recv_from(&mut buffer).await.unwrap();
            socket.send_to(&buffer[..len], device.router.searches).unwrap();
            let len = socket.recv(&mut buffer).unwrap();
            socket.send_to(&buffer[..len], asker).unwrap();
        }
        std::future::pending().await
    };
    let router = Router { gateway: [127, 0, 0, 2].into(), searches, ..impostor.router };
    let lease = tokio::select! {
        lease = router.ask(Protocol::Upnp) => lease,
        never = deliver => never,
    };
    let was_asked = |it: &Device| it.requests.try_iter().any(|it| it.contains("#AddPortMapping"));
    assert_eq!((lease.is_some(), was_asked(&impostor), was_asked(&gateway)), (true, false, true));
}
