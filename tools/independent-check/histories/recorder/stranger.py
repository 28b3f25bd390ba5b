"""A caller with no key and no ticket: stranger.py SEED SOURCE,... PLAYER,...

It sends little, since floods of packets are outside the threat model. What it sends is malformed, unfinished or never read.
"""

import random
import socket
import sys
import threading
import time
from contextlib import suppress

PORT = 7400
UPGRADE = "GET /6/{} HTTP/1.1\r\nHost: {}:7400\r\nConnection: Upgrade\r\nUpgrade: patchswarm/6\r\n\r\n"
TARGETS = b"/<", b"http://", b"a/b", b"*", b"/relay?%", b"/" + b"x" * 9000, b"/\xff\xfe", b"//", b""
PING, UNFINISHED = bytes(2), (1504).to_bytes(2, "big") + bytes(1000)


def datagram(rng):
    """Noise, behind the first bytes of a NAT's signal, a handshake, a packet or anything else."""
    head = rng.choice([bytes([0x0B, rng.randrange(12)]), b"\xc0ps\0\x06\x08", b"\xc3\0\0\0\x01\x08", bytes([rng.randrange(64)]), b""])
    return (head + rng.randbytes(1200))[: rng.choice([0, 1, 2, 48, 48, 96, 96, 160, rng.randrange(1200), 1200])]


def request(rng, address):
    upgrade = UPGRADE.format(rng.choice(["relay", "tunnel"]), address).encode()
    after = rng.choice([b"", PING * 500, UNFINISHED, rng.randbytes(300), b"\0\x60" + rng.randbytes(96)])
    line = b"GET " + rng.choice(TARGETS) + b" HTTP/1.1\r\n\r\n"
    return rng.choice([[line], [rng.randbytes(200)], [upgrade[: rng.randrange(len(upgrade))]], [upgrade, after], [upgrade, after]])


def call(rng, address):
    held = []
    while True:
        with suppress(OSError):
            held = [*held[-100:], socket.create_connection((address, PORT), 2)]
            for part in request(rng, address):
                held[-1].sendall(part)
                time.sleep(0.1)
        time.sleep(0.2)


def main(seed, sources, players):
    rng, sources, line = random.Random(seed), sources.split(","), socket.socket(type=socket.SOCK_DGRAM)
    for address in sources:
        threading.Thread(target=call, args=(random.Random(rng.random()), address), daemon=True).start()
    while True:
        with suppress(OSError):
            line.sendto(datagram(rng), (rng.choice(rng.choice([sources, players.split(",")])), PORT))
        time.sleep(0.01)


if __name__ == "__main__":
    main(*sys.argv[1:])
