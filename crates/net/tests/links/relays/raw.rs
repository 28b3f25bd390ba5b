//! Both ends of a relay's connection, byte by byte. Everything here blocks.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream, UdpSocket},
    time::Duration,
};

use data_encoding::BASE64;
use iroh::SecretKey;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};

/// The first bytes of the relay protocol's messages.
pub(super) const CONFIRMS: u8 = 2;
pub(super) const TO_RELAY: u8 = 4;
pub(super) const FROM_RELAY: u8 = 6;
pub(super) const PING: u8 = 9;
pub(super) const PONG: u8 = 10;

/// The signal that answers a [`probe`].
pub(super) const ECHO: [u8; 10] = *b"\x0b\x05a nonce.";

/// For a tunnel, so that the client can reach the relay's owner as well as others like itself.
pub(super) fn request(relay: SocketAddr) -> String {
    format!(
        "GET /tunnel/relay HTTP/1.1\r\nHost: {relay}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
    )
}

/// Reads a client's request, and returns the answer that accepts it.
pub(super) fn answer(client: &mut TcpStream) -> String {
    let request = read_head(client).unwrap();
    let key = request.to_lowercase().find("sec-websocket-key: ").unwrap() + 19;
    let keyed = format!("{}258EAFA5-E914-47DA-95CA-C5AB0DC85B11", &request[key..key + 24]);
    format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Protocol: iroh-relay-v3\r\nSec-WebSocket-Accept: {}\r\n\r\n",
        BASE64.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, keyed.as_bytes()).as_ref())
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
    let (_, player) = signals.recv_from(&mut request).unwrap();
    let (token, caller) = (&request[2..10], secret(0).public());
    let (nonce_and_way, seen) = ([2; 9], [0, 192, 0, 2, 1, 1]);
    let offer = [&[0x0b, 2], token, &nonce_and_way, caller.as_bytes(), &seen, &[0; 48]].concat();
    signals.send_to(&offer, player).unwrap();
}

/// Seats the next client, and asks for no proof of its key.
pub(super) fn welcome(relay: &TcpListener) -> TcpStream {
    let (mut client, _) = relay.accept().unwrap();
    client.set_nodelay(true).unwrap();
    let answer = answer(&mut client).into_bytes();
    client.write_all(&[answer, frame(false, &[&[CONFIRMS]])].concat()).unwrap();
    client
}

/// The signal that a peer with this key answers with an [`ECHO`].
pub(super) fn probe(key: [u8; 32]) -> Vec<u8> {
    [&[0x0b, 4], &ECHO[2..], &key[..8]].concat()
}

/// The same, as a relay hands it on.
pub(super) fn relayed_probe(key: [u8; 32]) -> Vec<u8> {
    frame(false, &[&[FROM_RELAY], secret(0).public().as_bytes(), &[0], &probe(key)])
}

fn read_head(stream: &mut TcpStream) -> Option<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(read::<1>(stream)?[0].into());
    }
    Some(head)
}

fn read<const LEN: usize>(stream: &mut TcpStream) -> Option<[u8; LEN]> {
    let mut bytes = [0; LEN];
    stream.read_exact(&mut bytes).ok().map(|()| bytes)
}

/// A binary message. A client's has a mask, of zeros.
pub(super) fn frame(is_clients: bool, parts: &[&[u8]]) -> Vec<u8> {
    let (payload, masked) = (parts.concat(), u8::from(is_clients) << 7);
    let len = match payload.len() {
        len @ ..126 => vec![masked | len as u8],
        len => [&[masked | 126][..], &(len as u16).to_be_bytes()].concat(),
    };
    [&[0x82][..], &len, &[0; 4][..4 * usize::from(is_clients)], &payload].concat()
}

/// The payload of the next message, either way.
pub(super) fn read_frame(stream: &mut TcpStream) -> Option<Vec<u8>> {
    let [_, short] = read(stream)?;
    let len =
        if short & 127 == 126 { u16::from_be_bytes(read(stream)?) } else { (short & 127).into() };
    let (mask, mut payload) =
        (if short >= 128 { read(stream)? } else { [0; 4] }, vec![0; len.into()]);
    stream.read_exact(&mut payload).ok()?;
    Some(payload.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect())
}

pub(super) fn open(relay: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(relay).unwrap();
    // Or its port would be lost to other tests' listeners for a minute after it has closed.
    socket2::SockRef::from(&stream).set_reuse_address(true).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    stream
}

/// Goes as far as the relay's challenge, and returns the frame that would answer it.
pub(super) fn challenged(relay: SocketAddr, secret: &SecretKey) -> Option<(TcpStream, Vec<u8>)> {
    let mut stream = open(relay);
    stream.write_all(request(relay).as_bytes()).ok()?;
    read_head(&mut stream)?;
    let signed =
        [&read_frame(&mut stream)?[1..], format!("http://{relay}/tunnel/").as_bytes()].concat();
    let signed = blake3::derive_key("iroh-relay handshake v3 challenge signature", &signed);
    let (key, signature) = (secret.public(), secret.sign(&signed).to_bytes());
    Some((stream, frame(true, &[&[1], key.as_bytes(), &[64], &signature])))
}

pub(super) fn join(relay: SocketAddr, secret: &SecretKey) -> Option<TcpStream> {
    let (mut stream, proof) = challenged(relay, secret)?;
    stream.write_all(&proof).ok()?;
    (read_frame(&mut stream)? == [CONFIRMS]).then_some(stream)
}

/// Whether the relay still serves this client. It has then read all that went before.
pub(super) fn is_served(stream: &mut TcpStream) -> bool {
    stream.write_all(&frame(true, &[&[PING], &[0; 8]])).is_ok()
        && std::iter::from_fn(|| read_frame(stream)).any(|frame| frame[0] == PONG)
}

pub(super) fn secret(number: u32) -> SecretKey {
    SecretKey::from_bytes(blake3::hash(&number.to_le_bytes()).as_bytes())
}
