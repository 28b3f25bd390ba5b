"""The network and its processes. We are the router between all the machines, and every attacker runs beside us."""

import json
import multiprocessing
import os
import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path

PROGRAMS = Path(os.environ["PROGRAMS"])
ORIGIN, SEEDER, PLAYER = ("10.0.2.2", 7400), ("10.0.2.2", 7401), ("10.0.1.2", 7400)
# Our own addresses, as the player's home and as the servers see them.
GATEWAY, OUTSIDE = "10.0.1.1", "10.0.2.1"
DEEDS = {}


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def text(address):
    return f"{address[0]}:{address[1]}"


def any_address(rng):
    """One of 512 that strangers call from."""
    return f"10.9.{rng.randrange(2)}.{rng.randrange(256)}"


def machine(number):
    """A namespace at 10.0.NUMBER.2. Returns what runs a command there."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    there = f"nsenter -t {holder.pid} --net"
    sh(f"""set -e; ip link add to{number} up type veth peer name eth netns {holder.pid}
        ip addr add 10.0.{number}.1/24 dev to{number}
        {there} sh -ec 'ip link set lo up; ip addr add 10.0.{number}.2/24 dev eth; ip link set eth up
            ip route add default via 10.0.{number}.1'""")
    return there


def lay_out():
    """The player's home is behind a NAT, and the last machine has no UDP."""
    sh("ip link set lo up && ip route add local 10.9.0.0/23 dev lo && sysctl -qw net.ipv4.ip_forward=1")
    home, servers, newcomers, office = map(machine, (1, 2, 3, 4))
    sh("""nft 'table ip siege {
        chain out { type nat hook postrouting priority srcnat; iifname to1 masquerade; }
        chain through { type filter hook forward priority filter; iifname to4 meta l4proto udp drop; }
        chain ours { type filter hook input priority filter; iifname to4 meta l4proto udp drop; }
    }'""")
    # As on a real path, the system's own buffers take little.
    sh(f"{servers} sysctl -qw net.ipv4.tcp_wmem='4096 16384 131072'")
    return home, servers, newcomers, office


class Process:
    def __init__(self, name, line, there=""):
        self.name, self.log, self.began = name, Path(f"{name}.log"), time.monotonic()
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([*there.split(), *f"{PROGRAMS}/{line}".split()], stdout=log, stderr=log)

    def said(self, event):
        lines = [it for it in self.log.read_text().split("\n")[:-1] if f'"event":"{event}"' in it]
        return json.loads(lines[0]) if lines else None

    def started(self):
        while not (said := self.said("started")):
            assert self.is_running(), f"{self.name} did not start"
            time.sleep(0.05)
        return said["peer"]

    def is_running(self):
        return self.process.poll() is None

    def holdings(self):
        """MiB of memory that no file backs, and descriptors."""
        with suppress(OSError, TypeError):
            status, files = Path(f"/proc/{self.process.pid}/status").read_text(), os.listdir(f"/proc/{self.process.pid}/fd")
            return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10, len(files)
        return 0, 0


def launch(attack, *arguments):
    """Runs a generator in a process of its own, and starts it again whenever a victim hangs up. It yields its deeds."""
    deeds = DEEDS.setdefault(attack.__name__.replace("_", " "), multiprocessing.Value("q"))

    def run():
        while True:
            with suppress(OSError, EOFError):
                for count in attack(*arguments):
                    with deeds.get_lock():
                        deeds.value += count
            time.sleep(0.1)

    multiprocessing.get_context("fork").Process(target=run, daemon=True).start()
