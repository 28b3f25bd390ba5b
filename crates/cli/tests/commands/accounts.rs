//! The example account service, over HTTP, in front of a real swarm.

#[path = "../../examples/accounts/desk.rs"]
mod desk;
#[path = "../../examples/accounts/http.rs"]
mod http;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;

use patchswarm_trust::Identity;

use crate::evidence::convict;
use crate::harness::{Launch, MIB};

/// Each one shares nothing with the last but the ledger on disk, as after a restart.
fn service(launch: &Launch) -> SocketAddr {
    service_for(launch, "pub/patch.manifest", "pub/admission.key")
}

/// Alice is a tester.
pub(crate) fn service_for(launch: &Launch, source: &str, key: &str) -> SocketAddr {
    launch.write("accounts", "alice open-sesame beta.channel\nmallory hunter2\n");
    let [manifest, key, accounts, ledger] =
        [source, key, "accounts", "ledger"].map(|n| launch.path(n));
    let desk = desk::Desk::open(&manifest, &key, &accounts, &ledger).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || http::serve(listener, desk));
    address
}

/// The ticket, or the status of a refusal.
pub(crate) fn ask(service: SocketAddr, token: &str, key: &str) -> Result<String, u16> {
    let (mut stream, mut reply) = (TcpStream::connect(service).unwrap(), String::new());
    let head = format!("POST /ticket HTTP/1.0\r\nAuthorization: Bearer {token}");
    let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{key}", key.len());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    match reply.split(' ').nth(1).unwrap().parse().unwrap() {
        200 => Ok(reply.split_once("\r\n\r\n").unwrap().1.into()),
        status => Err(status),
    }
}

#[test]
fn an_expelled_account_stays_out() {
    let launch = Launch::new(MIB, "");
    let key = |name: &str| launch.succeed(&format!("identity --state {name}.state"));
    let get = |name: &str, ticket: &str| {
        launch.write("ticket", ticket);
        launch.get(name, "--ticket ticket")
    };
    let ticket = ask(service(&launch), "hunter2", &key("cheat")).unwrap();
    convict(&launch);
    let _origin = launch.origin();

    // The old key has its ticket still, and the swarm refuses it.
    let service = service(&launch);
    assert_eq!(ask(service, "hunter2", &key("cheat")), Ok(ticket.clone()));
    let mut cheat = get("cheat", &ticket);
    assert_eq!(cheat.expect("turned_away")["expelled"], true);

    // A new key gets no ticket, and can neither do without one nor use the old one.
    assert_eq!(ask(service, "hunter2", &key("disguise")), Err(409));
    assert_eq!(ask(service, "a-guess", &key("disguise")), Err(401));
    launch.get("disguise", "").expect_failure(4, "needs a ticket");
    get("disguise", &ticket).expect_failure(4, "ticket");

    get("alice", &ask(service, "open-sesame", &key("alice")).unwrap()).expect_success();
    launch.assert_is_the_patch("alice");
    assert_eq!(cheat.expect("progress")["done_bytes"], 0);
    cheat.terminate().expect_failure(9, "stopped");
    assert!(cheat.seen.iter().all(|event| event["done_bytes"].as_u64().unwrap_or(0) == 0));
}

#[test]
fn a_race_for_tickets_has_one_winner() {
    let launch = Launch::new(1, "");
    let services = [service(&launch), service(&launch)];
    assert_eq!(ask(services[0], "hunter2", "not a key"), Err(400));
    let race = |index: usize| {
        let key = Identity::generate(&mut rand::rng()).id().to_string();
        thread::spawn(move || ask(services[index % 2], "hunter2", &key))
    };
    let racers: Vec<_> = (0..16).map(race).collect();
    let refusals: Vec<_> = racers.into_iter().filter_map(|r| r.join().unwrap().err()).collect();
    assert_eq!(refusals, [409; 15]);
}

#[test]
fn a_client_that_would_keep_its_connection_is_told_that_it_closes() {
    let launch = Launch::new(1, "");
    let (mut stream, mut reply) = (TcpStream::connect(service(&launch)).unwrap(), [0; 1000]);
    stream.write_all(b"POST /ticket HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n").unwrap();
    let len = stream.read(&mut reply).unwrap();
    assert!(String::from_utf8_lossy(&reply[..len]).contains("connection: close"));
    stream.read_to_end(&mut Vec::new()).unwrap();
}
