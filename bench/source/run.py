#!/usr/bin/env python3
"""One source feeding local players that do not upload, in blocks of 256 KiB, as fast as it can.

It prints the source's rate, and the processor time that it and the players spend on each gigabyte,
in all and by thread. Run `cargo build --release` first. It needs memory for one patch a player.
journal/the-cost-of-a-payload.md has the figures.
"""

import argparse
import contextlib
import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import loopback
from loopback import MIB, Launch, write_random


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--patch-mib", type=int, default=1024)
    add("--players", type=int, default=12, help="they all arrive at once")
    add("--source", choices=["seeder", "origin"], default="seeder", help="an origin also tags")
    add("--down-mbit", type=int, help="each player's downlink, if it is to have a limit")
    add("--dir", default="/dev/shm", help="for the patch and the downloads")
    add("--program", type=Path, default=loopback.PROGRAM)
    add("--perf", type=Path, help="run `perf record`, into PERF.source and PERF.player")
    return parser.parse_args()


class Threads:
    """A process's processor time by thread name. A thread that ends keeps what it last showed."""

    def __init__(self, peer):
        self.peer, self.seen = peer, {}

    def look(self):
        for thread in Path(f"/proc/{self.peer.process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name, rest = (thread / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                self.seen[thread] = name, sum(map(int, rest.split()[11:13]))
        seconds = Counter()
        for name, ticks in self.seen.values():
            seconds[name] += ticks / os.sysconf("SC_CLK_TCK")
        seconds["other"] += self.peer.cpu_s() - seconds.total()
        return seconds


def per_gb(seconds, size):
    return {name: round(s * 1e9 / size, 2) for name, s in seconds.most_common() if s >= 0.05}


def start_source(launch, args, folder):
    if args.source == "origin":
        source = launch.origin()
    else:
        # Enough for keys and tags, and for next to no blocks.
        launch.origin("--up-mbit", 20).wait_for("started", 60)
        source = launch.seeder(launch.patch, "--state", folder / "seeder")
    # The first start hashes the whole file, once in the file's life. That is not counted.
    source.wait_for("matched" if args.patch_mib > 256 else "started", 120)
    return source


def measure(launch, args):
    folder, size = launch.folder(args.dir), args.patch_mib * MIB
    write_random(folder / "patch.bin", size)
    launch.publish(folder / "patch.bin", "--block-size", "256KiB")
    source = start_source(launch, args, folder)
    if args.perf:
        launch.profile(source, args.perf.with_suffix(".source"))
    source_threads = Threads(source)
    before = source_threads.look()

    options = ["--upload-budget", 0]
    options += ["--down-mbit", args.down_mbit] if args.down_mbit else []
    players = [launch.player(folder / f"player-{n}.bin", *options) for n in range(args.players)]
    if args.perf:
        launch.profile(players[0], args.perf.with_suffix(".player"))
    began = min(player.wait_for("started", 120)["at"] for player in players)
    player_threads = list(map(Threads, players))
    while any(player.listener.is_alive() for player in players) and time.monotonic() < began + 600:
        time.sleep(0.2)
        at_players = sum(map(Threads.look, player_threads), Counter())
    seconds = max(player.wait_for("saved", 0)["at"] for player in players) - began
    at_source = source_threads.look() - before

    # Only useful bytes count, and only if the source sent them: so its next report is awaited.
    reports = len(source.all("progress"))
    while len(source.all("progress")) == reports:
        time.sleep(0.05)
    delivered = size * args.players
    served = min(delivered, source.all("progress")[-1]["totals"]["sent_bytes"])
    return {
        "gbit_s": round(served * 8e-9 / seconds, 2),
        "source_cpu_s_per_gb": round(at_source.total() * 1e9 / served, 2),
        "player_cpu_s_per_gb": round(at_players.total() * 1e9 / delivered, 2),
        "source_threads": per_gb(at_source, served),
        "player_threads": per_gb(at_players, delivered),
        "source_share": round(served / delivered, 3),
        "source_peak_rss_mib": source.peak_rss_mib(),
    }


def main():
    args = parse_arguments()
    loopback.PROGRAM = args.program.resolve()
    with Launch() as launch:
        print(json.dumps(measure(launch, args)))


if __name__ == "__main__":
    main()
