#!/usr/bin/env python3
"""A household's game, which sends 50 small packets a second, and the idle server that returns them.

Both run on one machine and read one clock, so a packet's wait is known for each direction.
"""

import json
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

PORT, PINGS_PER_S = 9, 50
# A lost packet counts as having waited so many milliseconds, half of them each way.
LOST = 1000


def serve():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("0.0.0.0", PORT))
    while True:
        packet, sender = server.recvfrom(64)
        server.sendto(packet + struct.pack("d", time.time()), sender)


def play(address):
    """Until it is told to end. Then prints when each packet left, and its milliseconds up and down."""
    game, pings, ended = socket.socket(type=socket.SOCK_DGRAM), [], threading.Event()

    def listen():
        while True:
            number, turned = struct.unpack("Qd", game.recv(64))
            pings[number][1:] = (turned - pings[number][0]) * 1e3, (time.time() - turned) * 1e3

    signal.signal(signal.SIGTERM, lambda *_: ended.set())
    threading.Thread(target=listen, daemon=True).start()
    game.bind(("0.0.0.0", 0))
    while not ended.wait(1 / PINGS_PER_S):
        pings.append([time.time(), LOST / 2, LOST / 2])
        game.sendto(struct.pack("Q", len(pings) - 1), (address, PORT))
    time.sleep(0.3)
    print(json.dumps(pings))


def start(namespace, *address):
    """Starts a game in a network namespace, or without an address the server."""
    argv = ["nsenter", f"--net={namespace}", "setpriv", "--pdeathsig=KILL", sys.executable, __file__, *address]
    return subprocess.Popen(argv, stdout=subprocess.PIPE)


def rises(game):
    """Ends a game. For each packet: when it left, and how much slower than the fastest it went up and down."""
    game.terminate()
    pings = json.loads(game.communicate()[0])
    least_up, least_down = (min(ping[way] for ping in pings) for way in (1, 2))
    return [(at, up - least_up, down - least_down) for at, up, down in pings]


def spread(pings):
    """The median and the 99th percentile of the whole rise, and of each direction's."""
    ways = {"ping": lambda up, down: up + down, "up": lambda up, _: up, "down": lambda _, down: down}
    times = {name: sorted(way(*ping[1:]) for ping in pings) for name, way in ways.items()}
    return {name: [round(it[int(len(it) * part)]) for part in (0.5, 0.99)] for name, it in times.items()}


if __name__ == "__main__":
    play(sys.argv[1]) if sys.argv[1:] else serve()
