#!/usr/bin/env python3
"""What an enrolled seeder and a running `update` cost when they have nothing to do.

A game lies in a folder behind nginx. One origin runs the service, and seeders enrol with it. Once they have settled,
this prints what the median one uses. With --players, so many updates install the game and linger, or with --waiting
get it at a trickle. All run in a network namespace of their own, so several runs may go side by side.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import loopback
from loopback import MIB, Launch, write_random

CDN, SERVICE, ORIGIN = "127.0.0.1:8080", "127.0.0.1:7443", "198.18.0.1:7400"
NGINX = f"""daemon off; master_process off; user root; pid nginx.pid; error_log stderr;
events {{ worker_connections 4096; }}
http {{
    access_log off; log_not_found off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server {{ listen {CDN}; root store; location /objects/ {{ if (-e $document_root/../waiting) {{ return 404; }} }} }}
}}"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--seeders", type=int, default=100)
    add("--players", type=int, default=0)
    add("--waiting", action="store_true", help="hold the players to 0.2 Mbit/s, and keep the objects from the CDN")
    add("--key-interval", default="1s", help="the usual one is 5s")
    add("--unlimited", action="store_true", help="give the seeders no limit, so that each node has a thread of its own")
    add("--releases", type=int, default=1, help="each on a channel of its own")
    add("--settle-s", type=float, default=20, help="between the last start and the measurement")
    add("--seconds", type=float, default=20)
    add("--dir", default="/dev/shm", help="for the store, the states and the installs")
    add("--program", type=Path, default=loopback.PROGRAM)
    return parser.parse_args()


def enter_a_namespace() -> None:
    if "PATCHSWARM_BENCH_NAMESPACE" not in os.environ:
        script = 'ip link set lo up && ip address add 198.18.0.1/15 dev lo && exec "$@"'
        environment = os.environ | {"PATCHSWARM_BENCH_NAMESPACE": "1", "NO_PROXY": "*", "no_proxy": "*"}
        os.execvpe("unshare", ["unshare", "-rn", "sh", "-c", script, "sh", sys.executable, *sys.argv], environment)


def wait_until(is_done: Callable[[], Any], what: str) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        if time.monotonic() > deadline:
            sys.exit(f"error: {what}")
        time.sleep(0.02)


def reap() -> None:
    with contextlib.suppress(ChildProcessError):
        while os.wait():
            pass


class Peer:
    """Its events go to a file, so that no reader wakes for them."""

    def __init__(self, launch: Launch, name: str, line: str) -> None:
        self.events = Path(f"{name}.json")
        with self.events.open("w") as out:
            self.process = subprocess.Popen([launch.program, *line.split(), "--json"], stdin=subprocess.DEVNULL, stdout=out)
        launch.callback(self.process.kill)
        self.proc = Path(f"/proc/{self.process.pid}")

    def last(self, name: str) -> dict[str, Any]:
        events = map(json.loads, reversed(self.events.read_text().split("\n")[:-1]))
        return next((it for it in events if it["event"] == name), {})

    def cpu_s(self) -> float:
        """With that of threads which have ended. The number is Linux's for the clock of another process."""
        return time.clock_gettime(~self.process.pid << 3 | 2)

    def usage(self) -> dict[tuple[str, str], float]:
        """The seconds that it has run and how often it was put on a core, in all and by the names of its threads."""
        used: Counter[tuple[str, str]] = Counter()
        for task in (self.proc / "task").iterdir():
            try:
                name, (ns, _, runs) = (task / "comm").read_text().strip(), map(int, (task / "schedstat").read_text().split())
            except (FileNotFoundError, ProcessLookupError):
                continue
            used.update({("ns", name): ns, ("runs", name): runs, ("runs", "all"): runs})
        return {**used, ("ns", "all"): self.cpu_s() * 1e9}

    def status(self, name: str) -> int:
        return next(int(it.split()[1]) for it in (self.proc / "status").open() if it.startswith(f"{name}:"))


def address(number: int) -> str:
    """Each in a /24 of its own, since peers in one are housemates."""
    return f"198.{18 + (number + 1) // 256}.{(number + 1) % 256}.2:7400"


def datagrams() -> int:
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Udp:"))
    return int(values[names.index("OutDatagrams")])


def publish(launch: Launch, args: argparse.Namespace) -> str:
    """Returns the game's id."""

    def run(line: str) -> str:
        return subprocess.run([launch.program, *line.split()], check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout

    Path("store").mkdir()
    Path("nginx.conf").write_text(NGINX)
    nginx = subprocess.Popen(["nginx", "-e", "stderr", "-p", os.getcwd(), "-c", "nginx.conf"])
    launch.callback(nginx.kill)
    wait_until(Path("nginx.pid").exists, "nginx has not started")
    places = f"--url http://{CDN} --direct http://{CDN} --origin {ORIGIN} --service http://{SERVICE}"
    game = json.loads(run(f"init --store store --records records --product game --open {places} --json"))["game"]
    Path("build").mkdir()
    for number in range(args.releases):
        write_random(Path("build/game.pak"), 4 * MIB if args.waiting else MIB // 4)
        channel = f"beta-{number}" if number else "live"
        run(f"push build --to {channel} --version 1.{number} --level 1 --key-interval {args.key_interval}")
    return str(game)


def start_each(count: int, start: Callable[[int], Peer]) -> tuple[list[Peer], dict[str, float]]:
    """One after another. Also returns what the median start has cost, until the peer said `started`."""
    peers, costs = [], []
    for number in range(count):
        began = time.monotonic()
        peers.append(start(number))
        wait_until(lambda: peers[-1].last("started"), f"{peers[-1].events.stem} has not started")
        costs.append({"start_ms": (time.monotonic() - began) * 1000, "start_cpu_ms": peers[-1].cpu_s() * 1000})
    return peers, {name: round(statistics.median(it[name] for it in costs)) for name in costs[0]} if costs else {}


def summary(peers: list[Peer], before: dict[Peer, Any], after: dict[Peer, Any], seconds: float) -> dict[str, Any]:
    def rate(key: tuple[str, str]) -> float:
        return float(statistics.median(after[it].get(key, 0) - before[it].get(key, 0) for it in peers)) / seconds

    def cost(name: str) -> dict[str, float]:
        return {"percent_of_a_core": round(rate(("ns", name)) / 1e7, 3), "wake_ups_a_second": round(rate(("runs", name)), 1)}

    names = sorted({name for _, name in after[peers[0]]} - {"all"})
    reports = [it.last("progress") for it in peers]
    links = [it["links"] for it in reports]
    percents = [(after[it]["ns", "all"] - before[it]["ns", "all"]) / seconds / 1e7 for it in peers]
    # How many links a peer has depends on its build and on how the start went, so builds are also compared on a fitted line.
    line = statistics.linear_regression(links, percents) if len(set(links)) > 1 else None
    return cost("all") | {
        "mean_percent_of_a_core": round(statistics.mean(percents), 3),
        "percent_at_40_links": line and round(line.intercept + 40 * line.slope, 3),
        "links": statistics.median(links),
        "most_links": max(links),
        "oldest_key_ms": max(it["key_age_ms"] or 0 for it in reports),
        "without_a_key": sum(it["key_age_ms"] is None for it in reports),
        "threads": statistics.median(it.status("Threads") for it in peers),
        "anonymous_mib": round(statistics.median(it.status("RssAnon") for it in peers) / 1024, 1),
        "by_thread": {name: cost(name) for name in names if rate(("runs", name))},
    }


def measure(launch: Launch, args: argparse.Namespace) -> dict[str, Any]:
    os.chdir(launch.folder(args.dir))
    launch.callback(reap)
    game = publish(launch, args)
    origin = Peer(launch, "origin", f"serve --key keys/origin-0.key --state origin --listen {ORIGIN} --api {SERVICE} --no-http")
    wait_until(lambda: origin.last("started"), "the origin has not started")
    # A real origin has a machine of its own, and so need not compete with the others.
    os.nice(10)

    limit = "" if args.unlimited else "--up-mbit 50"

    def seeder(number: int) -> Peer:
        place = f"--state seeder-{number} --listen {address(number)} --public-address {address(number)}"
        return Peer(launch, f"seeder-{number}", f"serve --join http://{SERVICE} --token-file keys/join.token {place} {limit}")

    def player(number: int) -> Peer:
        place = f"--install player-{number} --listen {address(args.seeders + number)}"
        line = f"update http://{CDN}/live.channel --publisher {game} {place} --linger 1h"
        return Peer(launch, f"player-{number}", line + " --down-mbit 0.2" * args.waiting)

    groups = {"seeder": start_each(args.seeders, seeder)}
    if args.waiting:
        Path("waiting").touch()
    groups["player"] = start_each(args.players, player)
    everyone = [origin, *(it for peers, _ in groups.values() for it in peers)]
    time.sleep(args.settle_s)

    began, sent, before = time.monotonic(), datagrams(), {it: it.usage() for it in everyone}
    time.sleep(args.seconds)
    seconds, sent, after = time.monotonic() - began, datagrams() - sent, {it: it.usage() for it in everyone}
    return {name: summary(peers, before, after, seconds) | start for name, (peers, start) in groups.items() if peers} | {
        "origin_percent_of_a_core": round((after[origin]["ns", "all"] - before[origin]["ns", "all"]) / seconds / 1e7, 2),
        "datagrams_a_second_from_each": round(sent / seconds / len(everyone), 1),
    }


def main() -> None:
    args = parse_arguments()
    enter_a_namespace()
    with Launch(args.program.resolve()) as launch:
        print(json.dumps(measure(launch, args), indent=2))


if __name__ == "__main__":
    main()
