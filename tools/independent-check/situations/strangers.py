"""Callers with no ticket, and whoever can alter packets."""

import os
import random
import select
import socket
import subprocess
import threading
import time
from contextlib import suppress

from histories.recorder import stranger

from .bench import MIB, Launch, Run, address, expect, noise, situation

MEMORY_MIB = 512  # journal/sizing-a-launch.md


def endpoint(text):
    return text.split(":")[0], int(text.split(":")[1])


@situation
def malformed_calls():
    launch, rng, line = Launch("patch", noise(1, 8 * MIB)), random.Random(), socket.socket(type=socket.SOCK_DGRAM)
    places = launch.at, address(), address()
    peers = launch.origin, Run(f"seed {launch.manifest} patch --listen {places[1]}"), launch.fetch("a", f"--listen {places[2]} --linger 5m")
    [it.until("started") for it in peers]
    for number in range(3000):
        for place in map(endpoint, places):
            for _ in range(10):
                line.sendto(stranger.datagram(rng), place)
            with suppress(OSError), socket.create_connection(place, 1) as call:
                for part in stranger.request(rng, place[0]):
                    call.sendall(part)
                time.sleep(0.002)
    for peer in peers:
        expect("N5", peer.process.poll() is None, f"the {peer.said('started')[0]['role']} outlives 33,000 of them", peer)
    expect("N5", (run := launch.fetch("b")).code(30) == 0, "and a newcomer is served", run)


@situation
def calls_that_never_read():
    subprocess.run("ip link set lo mtu 1500; echo 4096 16384 16384 > /proc/sys/net/ipv4/tcp_wmem", shell=True, check=True)
    for name, frames in ("pings", stranger.PING * 4096), ("longest frames", ((1504).to_bytes(2, "big") + bytes(1504)) * 43):
        launch, sent, most = Launch(name.split()[0], noise(1, 2 * MIB)), {}, 0
        for number in range(600):
            with suppress(OSError):
                call = socket.socket()
                call.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                call.bind((f"127.0.1.{1 + number % 200}", 0))
                call.connect(endpoint(launch.at))
                call.sendall(stranger.UPGRADE.format("tunnel", "127.0.0.1").replace(":7400", launch.at[-5:]).encode())
                call.setblocking(False)
                sent[call] = 0
        player, end = launch.fetch(f"{launch.name}.copy"), time.monotonic() + 9
        while time.monotonic() < end and most < MEMORY_MIB and launch.origin.process.poll() is None:
            for call in select.select([], sent, [], 0.1)[1]:
                with suppress(OSError):
                    sent[call] += call.send(frames[sent[call] % len(frames) :])
            most = max(most, launch.origin.memory_mib())
            time.sleep(0.02)
        expect(
            "N6",
            most < MEMORY_MIB and launch.origin.process.poll() is None,
            f"600 callers' {name} leave an origin in bounds",
            f"{most} MiB",
        )
        expect("N6", player.code(20) == 0, "and a player is served meanwhile", player)
        launch.origin.kill()
        [call.close() for call in sent]


@situation
def forged_source_addresses():
    launch, line, rng = Launch("patch", noise(1, MIB)), socket.socket(type=socket.SOCK_DGRAM), random.Random()
    line.connect(endpoint(launch.at))
    line.settimeout(0.01)
    sent = answered = 0
    for _ in range(400):
        sent += line.send(rng.choice([b"\x0b\x00".ljust(rng.randrange(2, 60), b"\0"), b"\x0b\x00" + os.urandom(16) + bytes(30)]))
        with suppress(TimeoutError):
            answered += len(line.recv(2048))
    expect("N2", 0 < answered <= sent, "an origin's answers are no longer than the questions", (sent, answered))


class Meddler:
    """Stands between players and an origin. It passes every packet on, with a copy, an altered copy and an old one."""

    def __init__(self, at, origin):
        self.outer, self.inner, self.seen = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), []
        self.outer.bind(endpoint(at))
        self.inner.connect(endpoint(origin))
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        player, past = None, {self.outer: [], self.inner: []}
        while True:
            for line in select.select(list(past), [], [])[0]:
                with suppress(OSError):
                    packet, sender = line.recvfrom(2048)
                    player, altered = sender if line is self.outer else player, bytearray(packet)
                    altered[random.randrange(len(packet))] ^= 1 << random.randrange(8)
                    # Signals and a handshake's first packets are not authenticated.
                    is_sealed = packet[0] != 11 and packet[0] < 128
                    past[line] += [packet] * is_sealed
                    self.seen.append(packet)
                    for it in [altered, packet, packet, random.choice(past[line])] if is_sealed else [packet]:
                        self.inner.send(it) if line is self.outer else self.outer.sendto(it, player)


@situation
def altered_and_replayed_packets():
    """Every block of a patch of zeros is zeros, so any that travelled in the clear would show."""
    launch, behind = Launch("patch", bytes(4 * MIB), serve=False), address()
    launch.serve(f"--listen {behind} --up-mbit 10 --record origin.record")
    meddler, run = Meddler(launch.at, behind), launch.fetch("out", "--record player.record")
    expect("N4", run.code() == 0 and launch.is_at("out"), "the download finishes", run)
    records = open("origin.record").read() + open("player.record").read()
    expect("N4", '"fault":"' not in records and '"fail"' not in records, "nobody is blamed, and no block fails")
    full = [it for it in meddler.seen if len(it) > 1000 and it[0] < 128]
    expect("N4", len(full) > 2000 and not any(bytes(32) in it for it in full), "no block travels in the clear", len(full))


@situation
def a_relay_out_of_files():
    launch, calls = Launch("patch", noise(1, 4 * MIB), serve=False), []
    origin = launch.serve(before=["prlimit", "--nofile=400:400"])
    modest = socket.create_connection(endpoint(launch.at), source_address=("127.0.2.1", 0))
    for _ in range(800):
        with suppress(OSError):
            calls.append(socket.create_connection(endpoint(launch.at), 1))
        time.sleep(0.002)
    time.sleep(0.5)
    files = len(os.listdir(f"/proc/{origin.process.pid}/fd"))
    expect("N11", files < 400 - 256 + 64, "it keeps files for its own work", files)
    expect("N11", not select.select([modest], [], [], 0)[0], "the address with one connection keeps it")
    expect("N11", (run := launch.fetch("out")).code(20) == 0, "and a player is served", run)
