//! Both ends of a connection to a source's TCP port, byte by byte. Everything here blocks.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream, UdpSocket},
    time::Duration,
};

use ed25519_dalek::{Signer, SigningKey};

/// A ping, and the answer to one.
pub(super) const PING: [u8; 2] = [0; 2];
/// The signal that answers a [`probe`].
pub(super) const ECHO: [u8; 10] = *b"\x0b\x05a nonce.";
pub(super) const SWITCHING: &[u8] =
    b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: patchswarm/6\r\n\r\n";

/// The `kind` is `relay` or `tunnel`.
pub(super) fn request(kind: &str) -> String {
    format!(
        "GET /6/{kind} HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: patchswarm/6\r\n\r\n"
    )
}

/// A relay's two sockets, on one port.
pub(super) fn sockets() -> (UdpSocket, TcpListener) {
    std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap())
        .find_map(|tcp| Some((UdpSocket::bind(tcp.local_addr().unwrap()).ok()?, tcp)))
        .unwrap()
}

/// Plays the player's introducer, and offers it a call through our relay.
pub(super) fn lure(signals: &UdpSocket) {
    let mut request = [0; 256];
    // A fuzzer's own timer interrupts the call.
    let (_, player) = (0..10).find_map(|_| signals.recv_from(&mut request).ok()).unwrap();
    signals.send_to(&offer(&request), player).unwrap();
}

/// For the sender of this request.
pub(super) fn offer(request: &[u8]) -> Vec<u8> {
    let (token, nonce, way, seen) =
        (&request[2..10], rand::random::<[u8; 8]>(), [2], [0, 192, 0, 2, 1, 1]);
    [&[0x0b, 2], token, &nonce, &way, &key(0), &seen, &[0; 48]].concat()
}

/// Takes the next client, as far as its request.
pub(super) fn accept(relay: &TcpListener) -> TcpStream {
    let (mut client, _) = relay.accept().unwrap();
    client.set_nodelay(true).unwrap();
    client.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    read_head(&mut client);
    client
}

/// What a relay that says it is this `owner`'s answers to a request.
pub(super) fn greeting(owner: &[u8; 32]) -> Vec<u8> {
    [SWITCHING, &frame(&[owner, &[7; 16]])].concat()
}

/// Seats the next client, whatever its proof.
pub(super) fn welcome(relay: &TcpListener) -> TcpStream {
    let mut client = accept(relay);
    client.write_all(&greeting(&key(9))).unwrap();
    read_frame(&mut client).unwrap();
    client
}

/// The signal that a peer with this key answers with an [`ECHO`].
pub(super) fn probe(key: [u8; 32]) -> Vec<u8> {
    [&[0x0b, 4], &ECHO[2..], &key[..8]].concat()
}

pub(super) fn read_head(stream: &mut TcpStream) -> Option<String> {
    let (mut head, mut byte) = (String::new(), [0]);
    while !head.ends_with("\r\n\r\n") {
        stream.read_exact(&mut byte).ok()?;
        head.push(byte[0].into());
    }
    Some(head)
}

pub(super) fn frame(parts: &[&[u8]]) -> Vec<u8> {
    let bytes = parts.concat();
    [&(bytes.len() as u16).to_be_bytes()[..], &bytes].concat()
}

pub(super) fn read_frame(stream: &mut TcpStream) -> Option<Vec<u8>> {
    let mut len = [0; 2];
    stream.read_exact(&mut len).ok()?;
    let mut bytes = vec![0; u16::from_be_bytes(len).into()];
    stream.read_exact(&mut bytes).ok().map(|()| bytes)
}

pub(super) fn open(relay: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(relay).unwrap();
    // Or its port would be lost to other tests' listeners for a minute after it has closed.
    socket2::SockRef::from(&stream).set_reuse_address(true).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    stream
}

/// Goes as far as the answer to the request.
pub(super) fn upgraded(relay: SocketAddr, kind: &str) -> TcpStream {
    let mut stream = open(relay);
    stream.write_all(request(kind).as_bytes()).unwrap();
    read_head(&mut stream).unwrap();
    stream
}

/// The frame that answers a relay's `challenge`, which begins with its owner's key.
pub(super) fn proof(number: u32, challenge: &[u8]) -> Vec<u8> {
    let signature = secret(number).sign(&[b"patchswarm relay\0", challenge].concat());
    frame(&[&key(number), &signature.to_bytes()])
}

/// Goes as far as the relay's challenge, and returns the frame that would answer it.
pub(super) fn challenged(relay: SocketAddr, number: u32) -> (TcpStream, Vec<u8>) {
    let mut stream = upgraded(relay, "relay");
    let challenge = read_frame(&mut stream).unwrap();
    (stream, proof(number, &challenge))
}

pub(super) fn join(relay: SocketAddr, number: u32) -> Option<TcpStream> {
    let (mut stream, proof) = challenged(relay, number);
    stream.write_all(&proof).ok()?;
    is_served(&mut stream).then_some(stream)
}

/// Whether the relay still serves this client. It has then read all that went before.
pub(super) fn is_served(stream: &mut TcpStream) -> bool {
    stream.write_all(&PING).is_ok()
        && std::iter::from_fn(|| read_frame(stream)).any(|it| it.is_empty())
}

pub(super) fn secret(number: u32) -> SigningKey {
    SigningKey::from_bytes(blake3::hash(&number.to_le_bytes()).as_bytes())
}

pub(super) fn key(number: u32) -> [u8; 32] {
    secret(number).verifying_key().to_bytes()
}
