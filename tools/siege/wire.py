"""A connection to a source's TCP port, byte by byte."""

import socket

from nacl.signing import SigningKey

from world import text

PING = bytes(2)
SWITCHING = b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: patchswarm/6\r\n\r\n"
# How a call begins, up to its number.
CALL = b"\xc0ps\0\x06\x08"
DATAGRAM_MAX = 1472
TELLING = b"\0\r\n :/<>&=\x7e\x7f\x80\x82\x88\x89\xfe\xff"


def mutate(rng, data):
    data = bytearray(data)
    for _ in range(rng.randrange(1, 4)):
        at = rng.randrange(len(data) + 1)
        data[at : at + rng.choice([0, 1, 1, 4, 30])] = rng.choice(
            [b"", rng.randbytes(1), bytes([rng.choice(TELLING)]) * rng.choice([1, 300])]
        )
    return bytes(data)


def frame(payload):
    return len(payload).to_bytes(2, "big") + payload


def call(rng):
    """Well formed, but its flight is noise."""
    return CALL + rng.randbytes(8) + bytes(10) + frame(b"\x16\x03\x01" + frame(rng.randbytes(200)))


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
    return read(stream, int.from_bytes(read(stream, 2), "big"))


def request(relay, path="/6/relay"):
    return f"GET {path} HTTP/1.1\r\nHost: {text(relay)}\r\nConnection: Upgrade\r\nUpgrade: patchswarm/6\r\n\r\n".encode()


def connect(relay, source):
    stream = socket.socket()
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
    stream.settimeout(3)
    stream.bind((source, 0))
    stream.connect(relay)
    return stream


def upgrade(relay, source, path):
    stream = connect(relay, source)
    stream.sendall(request(relay, path))
    read_head(stream)
    return stream


def tunnel(relay, source):
    return upgrade(relay, source, "/6/tunnel")


def join(relay, source):
    """Takes a seat under a new key, and returns the connection and the key."""
    stream, secret = upgrade(relay, source, "/6/relay"), SigningKey.generate()
    key = bytes(secret.verify_key)
    stream.sendall(frame(key + secret.sign(b"patchswarm relay\0" + read_frame(stream)).signature) + PING)
    read_frame(stream)
    return stream, key
