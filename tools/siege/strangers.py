"""What anybody can do to a source's TCP port, handshake and register, with no ticket. Each yields how often it has struck."""

import os
import socket
import threading
import time
from collections import deque
from contextlib import suppress
from random import Random

from nacl.signing import SigningKey

from wire import CALL, DATAGRAM_MAX, PING, call, connect, frame, join, mutate, read_frame, request, tunnel
from world import any_address

HOARDER = "10.9.0.1"


def malformed_requests(relay):
    rng = Random()
    while True:
        with connect(relay, any_address(rng)) as stream:
            stream.sendall(rng.choice([request(relay, rng.choice(["/<", "a/b", "http://"])), mutate(rng, request(relay))]))
        yield 1
        time.sleep(0.02)


def mutated_frames(relay):
    """Half are in a tunnel. Half are at the relay, each under a new key."""
    rng = Random()
    while True:
        stream, key = rng.choice([join, lambda *it: (tunnel(*it), b"")])(relay, any_address(rng))
        with stream:
            noise = rng.choice([b"\x0b\x04", CALL, b"\xc0\0\0\0\x01\x08", b"\x20"]) + rng.randbytes(rng.choice([16, 1300]))
            stream.sendall(mutate(rng, frame(key + noise) + frame(key + call(rng)) + PING))
        yield 1
        time.sleep(0.02)


def calls_that_prove_no_address(source):
    rng = Random()
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as line:
            line.bind((any_address(rng), 0))
            for _ in range(40):
                line.sendto(rng.choice([bytes, lambda it: mutate(rng, it)])(call(rng)).ljust(1200, b"\0"), source)
        yield 40
        time.sleep(0.02)


def unread_pings(relay):
    held, pings = deque(maxlen=200), PING * 12_000
    while True:
        held.append(tunnel(relay, HOARDER))
        held[-1].setblocking(False)
        for stream in list(held):
            try:
                stream.send(pings)
            except BlockingIOError:
                pass
            except OSError:
                held.remove(stream)
        yield 1
        time.sleep(0.04)


def unfinished_frames(relay):
    """Half are far too long, and all lack their last byte. Half come from one address."""
    rng, held, whole = Random(), deque(maxlen=4000), frame(bytes(32 + DATAGRAM_MAX))
    while True:
        with suppress(OSError, EOFError):
            held.append(join(relay, rng.choice([HOARDER, any_address(rng)]))[0])
            held[-1].setblocking(False)
            held[-1].send(rng.choice([whole, frame(bytes(65_000))])[:-1])
            yield 1
        time.sleep(0.004)


def frames_for_slow_readers(relay):
    """The readers take just enough not to be dropped, and the writers keep to the relay's 2 Mbit/s."""

    def sip(stream):
        with suppress(OSError, EOFError):
            while True:
                read_frame(stream)
                stream.sendall(PING)
                time.sleep(0.5)

    readers, writers = [join(relay, HOARDER) for _ in range(40)], [join(relay, HOARDER)[0] for _ in range(100)]
    for stream, _ in readers:
        stream.settimeout(30)
        threading.Thread(target=sip, args=[stream], daemon=True).start()
    for _ in range(60):
        for number, stream in enumerate(writers):
            stream.sendall(frame(readers[number % 40][1] + bytes(DATAGRAM_MAX)) * 40)
        yield len(writers)
        time.sleep(0.25)
    for stream, _ in readers:
        with suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)


def registrations(source):
    """From every address in turn, each under a new key."""
    rng, cone = Random(), b"\x01\0\0\0"
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as line:
            line.bind((any_address(rng), 0))
            line.settimeout(1)
            line.connect(source)
            line.send(b"\x0b\0" + (token := os.urandom(8)) + bytes(38))
            head = token + line.recv(256)[10:18]
            for _ in range(50):
                secret = SigningKey.generate()
                signature = secret.sign(b"patchswarm registration\0" + head + cone).signature
                line.send(b"\x0b\0" + head + b"\x01" + bytes(secret.verify_key) + cone + signature)
            line.send(b"\x0b\0" + head + mutate(rng, b"\x02" + bytes(40) + bytes(secret.verify_key) + cone + b"\0\x01"))
        yield 50
        time.sleep(0.02)
