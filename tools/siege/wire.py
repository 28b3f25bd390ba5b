"""A relay's connection, byte by byte."""

import base64
import hashlib
import socket
import struct

from blake3 import blake3
from nacl.signing import SigningKey

from world import text

TO_RELAY, FROM_RELAY, PING, PONG = b"\x04", b"\x06", b"\x09", b"\x0a"
CONFIRMS = b"\x02"
TELLING = b"\0\r\n :/<>&=\x7e\x7f\x80\x82\x88\x89\xfe\xff"


def mutate(rng, data):
    data = bytearray(data)
    for _ in range(rng.randrange(1, 4)):
        at = rng.randrange(len(data) + 1)
        data[at : at + rng.choice([0, 1, 1, 4, 30])] = rng.choice(
            [b"", rng.randbytes(1), bytes([rng.choice(TELLING)]) * rng.choice([1, 300])]
        )
    return bytes(data)


def frame(payload, is_clients):
    """A binary message. A client's has a mask, of zeros."""
    mask = 0x80 * is_clients
    length = bytes([mask | len(payload)]) if len(payload) < 126 else struct.pack(">BH", mask | 126, len(payload))
    return b"\x82" + length + bytes(4 * is_clients) + payload


def read(stream, count):
    data = b""
    while len(data) < count:
        if not (more := stream.recv(count - len(data))):
            raise EOFError
        data += more
    return data


def read_head(stream):
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += read(stream, 1)
    return head


def read_frame(stream):
    """From a relay, which masks nothing."""
    length = read(stream, 2)[1]
    return read(stream, length if length < 126 else int.from_bytes(read(stream, 2), "big"))


def request(relay, path="/tunnel/relay"):
    headers = f"Host: {text(relay)}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: x"
    return f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode()


def answer(request, accept=None):
    key = request.lower().index(b"sec-websocket-key: ") + 19
    digest = hashlib.sha1(request[key : key + 24] + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest()
    head = b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Protocol: iroh-relay-v3\r\n"
    return head + b"Sec-WebSocket-Accept: " + (accept or base64.b64encode(digest)) + b"\r\n\r\n"


def connect(relay, source):
    stream = socket.socket()
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
    stream.settimeout(3)
    stream.bind((source, 0))
    stream.connect(relay)
    return stream


def upgrade(relay, source):
    stream = connect(relay, source)
    stream.sendall(request(relay))
    read_head(stream)
    return stream


def join(relay, source):
    """Takes a seat under a new key, and returns the connection and the key."""
    stream, secret = upgrade(relay, source), SigningKey.generate()
    challenge = read_frame(stream)[1:] + f"http://{text(relay)}/tunnel/".encode()
    signed, key = blake3(challenge, derive_key_context="iroh-relay handshake v3 challenge signature").digest(), bytes(secret.verify_key)
    stream.sendall(frame(b"\x01" + key + b"\x40" + secret.sign(signed).signature, True))
    if read_frame(stream) != CONFIRMS:
        raise EOFError
    return stream, key
