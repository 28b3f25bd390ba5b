//! The little of UPnP that forwards a port: a search, a description, and three calls.
//!
//! Any device in the home can answer the search. So each document is bounded, and is read as a stream
//! in which no entity is expanded and no namespace is copied.

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, client::conn::http1, header};
use hyper_util::rt::TokioIo;
use quick_xml::{Reader, events::Event};
use tokio::{
    net::{TcpStream, UdpSocket},
    task::JoinSet,
    time::{interval, timeout},
};

pub(super) const SEARCHES: SocketAddrV4 =
    SocketAddrV4::new(Ipv4Addr::new(239, 255, 255, 250), 1900);
/// A device of version 2 answers this too.
const SEARCH: &str = "M-SEARCH * HTTP/1.1\r\nHOST: 239.255.255.250:1900\r\nMAN: \"ssdp:discover\"\r\nMX: 1\r\n\
                      ST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\n\r\n";
/// The search is sent so many times, and this far apart.
const SEARCHING: (u32, Duration) = (3, Duration::from_secs(1));
/// The devices whose descriptions one search reads.
const DEVICES_MAX: usize = 8;
/// A router's longest document has about 20 KB.
const DOCUMENT_MAX: usize = 128 << 10;
const REQUEST_MAX: Duration = Duration::from_secs(5);
const SERVICES: [&str; 3] = [
    "urn:schemas-upnp-org:service:WANIPConnection:2",
    "urn:schemas-upnp-org:service:WANIPConnection:1",
    "urn:schemas-upnp-org:service:WANPPPConnection:1",
];
/// The code of the only error that we can do something about.
const PORT_TAKEN: &str = "718";
const TRIES_MAX: usize = 4;

/// The part of a router that forwards ports.
#[derive(Clone)]
pub(super) struct Service {
    kind: &'static str,
    control: Location,
    outside: Ipv4Addr,
}

#[derive(Clone, PartialEq)]
struct Location {
    at: SocketAddr,
    path: String,
}

/// Searches from our address `inside`, for a service that has an outside address. Any device can claim
/// to have one, so another's than the `gateway`'s counts only once the search has ended without that.
pub(super) async fn find(
    inside: Ipv4Addr,
    gateway: Ipv4Addr,
    searches: SocketAddrV4,
) -> Option<Service> {
    let socket = UdpSocket::bind((inside, 0)).await.ok()?;
    socket2::SockRef::from(&socket).set_multicast_if_v4(&inside).ok();
    let (mut ticks, mut sent, mut buffer) = (interval(SEARCHING.1), 0, [0; 1500]);
    let (mut known, mut reading, mut other) = (Vec::<Location>::new(), JoinSet::new(), None);
    loop {
        tokio::select! {
            _ = ticks.tick() => {
                if sent < SEARCHING.0 {
                    socket.send_to(SEARCH.as_bytes(), searches).await.ok()?;
                    sent += 1;
                } else if reading.is_empty() {
                    return other;
                }
            }
            Ok((len, from)) = socket.recv_from(&mut buffer) => {
                // One description from each, so that no device can crowd the router out.
                let is_new = known.iter().all(|it| it.at.ip() != from.ip());
                let has_room = known.len() < DEVICES_MAX || from.ip() == gateway;
                if is_new && has_room && let Some(location) = location_in(&buffer[..len], from) {
                    known.push(location.clone());
                    reading.spawn(service_at(location));
                }
            }
            Some(read) = reading.join_next() => {
                match read.ok().flatten() {
                    Some(service) if service.control.at.ip() == gateway => return Some(service),
                    service => other = other.or(service),
                }
            }
        }
    }
}

/// A device may name only itself, or it could have us call anybody.
fn location_in(answer: &[u8], from: SocketAddr) -> Option<Location> {
    let answer = String::from_utf8_lossy(answer);
    let mut headers = answer.lines().filter_map(|line| line.split_once(':'));
    let (_, url) = headers.find(|(name, _)| name.eq_ignore_ascii_case("location"))?;
    Location { at: SocketAddr::new(from.ip(), 80), path: "/".into() }.follow(url.trim())
}

/// A router may list a service for each kind of line, of which only one is connected.
async fn service_at(location: Location) -> Option<Service> {
    let (_, description) = location.request(Request::get(&location.path), String::new()).await?;
    let base = texts(&description, "URLBase")
        .next()
        .and_then(|it| location.follow(&it))
        .unwrap_or(location);
    let listed: Vec<_> =
        texts(&description, "serviceType").zip(texts(&description, "controlURL")).collect();
    for kind in SERVICES {
        for (_, url) in listed.iter().filter(|(listed, _)| listed == kind).take(TRIES_MAX) {
            let Some(control) = base.follow(url) else { continue };
            let service = Service { kind, control, outside: Ipv4Addr::UNSPECIFIED };
            if let Some(outside) = service.outside_address().await {
                return Some(Service { outside, ..service });
            }
        }
    }
    None
}

/// The text of each element with this name, as far as the document is well formed.
fn texts<'a>(document: &'a [u8], name: &'a str) -> impl Iterator<Item = String> + 'a {
    let mut reader = Reader::from_reader(document);
    std::iter::from_fn(move || {
        loop {
            match reader.read_event().ok()? {
                Event::Start(it) if it.local_name().as_ref() == name => {
                    let text = reader.read_text(it.name()).ok()?;
                    return Some(quick_xml::escape::unescape(&text).ok()?.trim().to_owned());
                }
                Event::Empty(it) if it.local_name().as_ref() == name => return Some(String::new()),
                Event::Eof | Event::DocType(_) => return None,
                _ => {}
            }
        }
    })
}

impl Service {
    /// Returns the outside address and port, which is another if the `wanted` one is taken.
    /// A router that has only permanent leases gives none, since a crash would leave the port open for good.
    pub(super) async fn forward(
        &self,
        inside: SocketAddrV4,
        mut wanted: u16,
        lease: Duration,
    ) -> Option<SocketAddrV4> {
        let lease_s = lease.as_secs();
        for _ in 0..TRIES_MAX {
            let arguments = format!(
                "{}<NewInternalPort>{}</NewInternalPort><NewInternalClient>{}</NewInternalClient>\
                 <NewEnabled>1</NewEnabled><NewPortMappingDescription>patchswarm</NewPortMappingDescription>\
                 <NewLeaseDuration>{lease_s}</NewLeaseDuration>",
                naming(wanted),
                inside.port(),
                inside.ip()
            );
            let (is_done, answer) = self.call("AddPortMapping", &arguments).await?;
            let code = texts(&answer, "errorCode").next();
            match code.as_deref() {
                _ if is_done => {
                    // The line may have been given another address since we last asked.
                    let outside = self.outside_address().await.unwrap_or(self.outside);
                    return Some(SocketAddrV4::new(outside, wanted));
                }
                Some(PORT_TAKEN) => wanted = rand::random_range(32_768..=u16::MAX),
                _ => break,
            }
        }
        None
    }

    pub(super) async fn stop_forwarding(&self, port: u16) {
        self.call("DeletePortMapping", &naming(port)).await;
    }

    async fn outside_address(&self) -> Option<Ipv4Addr> {
        let (_, answer) = self.call("GetExternalIPAddress", "").await?;
        let address: Ipv4Addr = texts(&answer, "NewExternalIPAddress").next()?.parse().ok()?;
        (!address.is_unspecified()).then_some(address)
    }

    async fn call(&self, action: &str, arguments: &str) -> Option<(bool, Vec<u8>)> {
        let Self { kind, control, .. } = self;
        let body = format!(
            "<?xml version=\"1.0\"?><s:Envelope xmlns:s=\"http://schemas.xmlsoap.org/soap/envelope/\" \
             s:encodingStyle=\"http://schemas.xmlsoap.org/soap/encoding/\"><s:Body>\
             <u:{action} xmlns:u=\"{kind}\">{arguments}</u:{action}></s:Body></s:Envelope>"
        );
        let request = Request::post(&control.path)
            .header(header::CONTENT_TYPE, "text/xml; charset=\"utf-8\"");
        control.request(request.header("SOAPAction", format!("\"{kind}#{action}\"")), body).await
    }
}

/// The arguments that name a mapping.
fn naming(port: u16) -> String {
    format!(
        "<NewRemoteHost></NewRemoteHost><NewExternalPort>{port}</NewExternalPort><NewProtocol>UDP</NewProtocol>"
    )
}

impl Location {
    /// `None` if the URL leads to another device.
    fn follow(&self, url: &str) -> Option<Self> {
        let base = url::Url::parse(&format!("http://{}", self.at)).ok()?.join(&self.path).ok()?;
        let url =
            base.join(url).ok().filter(|it| it.scheme() == "http" && it.host() == base.host())?;
        let path = url[url::Position::BeforePath..url::Position::AfterQuery].to_owned();
        Some(Self { at: SocketAddr::new(self.at.ip(), url.port_or_known_default()?), path })
    }

    /// Returns whether the request has succeeded, and the answer's body.
    async fn request(
        &self,
        request: hyper::http::request::Builder,
        body: String,
    ) -> Option<(bool, Vec<u8>)> {
        let request =
            request.header(header::HOST, self.at.to_string()).header(header::CONNECTION, "close");
        let request = request.body(Full::new(Bytes::from(body))).ok()?;
        let exchange = async {
            let stream = TokioIo::new(TcpStream::connect(self.at).await.ok()?);
            // Some routers know a header only with its capitals.
            let (mut sender, connection) =
                http1::Builder::new().title_case_headers(true).handshake(stream).await.ok()?;
            let answer = async move {
                let answer = sender.send_request(request).await.ok()?;
                let is_done = answer.status().is_success();
                let (mut body, mut bytes) =
                    (Limited::new(answer.into_body(), DOCUMENT_MAX), Vec::new());
                // Copied, since a chunk of one byte keeps alive the whole buffer that it was read into.
                while let Some(frame) = body.frame().await {
                    bytes.extend(frame.ok()?.into_data().unwrap_or_default());
                }
                Some((is_done, bytes))
            };
            tokio::join!(answer, connection).0
        };
        timeout(REQUEST_MAX, exchange).await.ok()?
    }
}
