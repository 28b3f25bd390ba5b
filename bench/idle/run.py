#!/usr/bin/env python3
"""What a linked peer costs when it has nothing to do.

A swarm of local players fetches a small patch, and lingers. This prints the share of a core that
they then use, with the wake-ups behind it. With --waiting they are starved by a slow origin instead.
Run `cargo build --release` first.
"""

import argparse
import json
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import loopback
from loopback import MIB, Launch, write_random


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--players", type=int, default=40)
    add("--waiting", action="store_true", help="hold the origin to 0.5 Mbit/s, and wait for no save")
    add("--settle-s", type=float, default=15, help="between the last save and the measurement")
    add("--seconds", type=float, default=30, help="six of the usual key intervals")
    add("--dir", default="/dev/shm", help="for the patch and the downloads")
    add("--program", type=Path, default=loopback.PROGRAM)
    return parser.parse_args()


def usage(peer):
    """The seconds that the peer's threads have run, and how often they were put on a core."""
    tasks = Path(f"/proc/{peer.process.pid}/task").iterdir()
    rows = [list(map(int, (task / "schedstat").read_text().split())) for task in tasks]
    return sum(row[0] for row in rows) / 1e9, sum(row[2] for row in rows)


def measure(launch, args):
    folder = launch.folder(args.dir)
    write_random(folder / "patch.bin", 16 * MIB)
    launch.publish(folder / "patch.bin")
    origin = launch.origin(*["--up-mbit", "0.5"] * args.waiting)
    origin.wait_for("started", 60)
    players = [launch.player(folder / f"{n}.bin", "--linger", "1h") for n in range(args.players)]
    for player in players:
        player.wait_for("started" if args.waiting else "saved", 120)
    time.sleep(args.settle_s)

    before = list(map(usage, players))
    time.sleep(args.seconds)
    spent = [[b - a for a, b in zip(then, usage(it))] for then, it in zip(before, players)]
    percent = [100 * seconds / args.seconds for seconds, _ in spent]
    links = [player.all("progress")[-1]["links"] for player in players]
    return {
        "median_percent_of_a_core": round(statistics.median(percent), 3),
        "most_percent_of_a_core": round(max(percent), 3),
        "median_wake_ups_a_second": round(statistics.median(n for _, n in spent) / args.seconds, 1),
        "median_links": statistics.median(links),
    }


def main():
    args = parse_arguments()
    with Launch(args.program.resolve()) as launch:
        print(json.dumps(measure(launch, args), indent=2))


if __name__ == "__main__":
    main()
