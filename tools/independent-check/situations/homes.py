"""Players behind a home's router."""

import socket
import struct
import subprocess
import threading
from pathlib import Path

from histories.recorder import network

from .bench import MIB, Launch, expect, noise, situation, until

ROUTER = "10.0.1.1"


def home(patch_mib):
    network.make_router()
    place = network.Place(1, up=5, down=20, nat="cone")
    return place, Launch("patch", noise(1, patch_mib * MIB), options="--block-size 16KiB", at=f"{network.CORE}:7400")


def lend_ports(outside, asked):
    """Answers NAT-PMP as the router, and notes each lifetime that is asked for. Any other question is noted as None."""
    with open("/run/netns/r1") as router:
        network.LIBC.setns(router.fileno(), 0)
    subprocess.run("nft delete chain ip home unasked", shell=True, check=True)
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind((ROUTER, 5351))
    while True:
        question, asker = line.recvfrom(2048)
        lifetime = struct.unpack(">I", question[8:12])[0] if question[:2] == b"\0\x01" else None
        asked.append(lifetime)
        if question[:2] == b"\0\0":
            line.sendto(b"\0\x80" + bytes(6) + socket.inet_aton(outside), asker)
        elif lifetime is not None:
            line.sendto(b"\0\x81" + bytes(6) + question[4:6] + struct.pack(">HI", 40_000, lifetime), asker)


@situation
def asking_the_router_for_a_port():
    (place, launch), asked = home(4), []
    threading.Thread(target=lend_ports, args=(place.ip, asked), daemon=True).start()
    run = launch.fetch("a", "--linger 5s", before=place.inside([]))
    expect("N3", run.code() == 0 and not asked, "nothing is asked of the router by default", asked)
    run = launch.fetch("b", "--linger 5m --map-port", before=place.inside([]))
    expect("N3", until(lambda: any(asked), 20), "--map-port asks for one", asked)
    run.until("saved")
    run.process.terminate()
    expect("N3", run.code() == 0 and until(lambda: 0 in asked, 2), "and gives it back at a stop", asked)


@situation
def two_players_in_one_home():
    place, launch = home(48)
    runs = [launch.fetch(name, "--linger 1m", before=place.inside([])) for name in ("a", "b")]
    saved = all(it.until("saved", 90) for it in runs)
    copies = int(Path("/proc/net/dev").read_text().split("m1:")[1].split()[8]) / (48 * MIB)
    expect("N10", saved and copies < 1.4, "the patch crosses the router about once", f"{copies:.2f} times")
