//! What any device on the home's network may answer to a search for the router.

#[cfg(target_os = "linux")]
mod mutated;
#[cfg(target_os = "linux")]
mod pcp;

use std::{
    io::{Read, Write},
    net::{TcpListener, UdpSocket},
    thread,
    time::Duration,
};

use igd_next::{SearchOptions, aio::tokio::search_gateway};
use rand::{SeedableRng, rngs::StdRng};

use crate::{heap::Gauge, mutation::mutate};

/// Serves both as a router's description and as that of its service.
const ROUTER: &str = r#"<?xml version="1.0"?><!-- a router -->
<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
<serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>
<controlURL>/control</controlURL><SCPDURL>/service</SCPDURL></service></serviceList></device>
<actionList><action><name>AddPortMapping</name><argumentList><argument><name>NewProtocol</name>
<direction>in</direction></argument></argumentList></action></actionList></root>"#;

/// Whether a device that serves this document is taken for a router within `patience`.
async fn is_accepted(document: impl Into<Vec<u8>>, patience: Duration) -> bool {
    let searches = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (device, document) = (searches.local_addr().unwrap(), document.into());
    let web = TcpListener::bind("127.0.0.1:0").unwrap();
    let site = web.local_addr().unwrap();
    thread::spawn(move || {
        let (_, asker) = searches.recv_from(&mut [0; 1500]).ok()?;
        let found = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{site}/root.xml\r\n\r\n");
        searches.send_to(found.as_bytes(), asker).ok()?;
        let head = format!(
            "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
            document.len()
        );
        web.incoming().try_for_each(|stream| {
            let mut stream = stream.ok()?;
            stream.read(&mut [0; 4096]).ok().filter(|&len| len > 0)?;
            stream.write_all(&[head.as_bytes(), &document].concat()).ok()
        })
    });
    let mut options = SearchOptions::default();
    (options.bind_addr, options.broadcast_address) = (([127, 0, 0, 1], 0).into(), device);
    (options.timeout, options.single_search_timeout) = (Some(patience), Some(patience));
    options.allowed_gateway_ips = vec![device.ip()];
    let is_accepted = search_gateway(options).await.is_ok();
    // A caller that says nothing ends the device's thread.
    std::net::TcpStream::connect(site).ok();
    is_accepted
}

#[tokio::test]
async fn a_description_that_would_take_long_or_much_memory_is_refused() {
    assert!(is_accepted(ROUTER, Duration::from_secs(40)).await);
    let (gauge, patience) = (Gauge::new(), Duration::from_secs(1));
    let namespaces: String = (0..20).map(|it| format!(" xmlns:n{it}='{:4000}'", "u")).collect();
    let copied = ROUTER.replace("<root", &format!("<root{namespaces}"));
    let copied = copied.replace("<device>", &format!("{}<device>", "<a/>".repeat(2_000)));
    assert!(!is_accepted(copied, patience).await);
    assert!(gauge.peak_mib() < 8, "{} MiB", gauge.peak_mib());

    let entities = ROUTER.replace("<root", "<!DOCTYPE r [<!ENTITY e ' '>]><root");
    assert!(!is_accepted(entities.replace("<device>", "&e;<device>"), patience).await);
}

#[tokio::test]
async fn no_mutated_description_causes_a_panic() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..10 {
        let documents = (0..20).map(|_| mutate(&mut rng, ROUTER.as_bytes()));
        let searches = documents.map(|it| is_accepted(it, Duration::from_millis(200)));
        futures_util::future::join_all(searches).await;
    }
}
