#!/usr/bin/env python3
"""How soon a withdrawal stops a swarm of real players, and whether saved patches stay.

Run `cargo build --release` first. All of it is on loopback, so each hop lacks its real delay.
journal/statements.md has the figures.
"""

import argparse
import filecmp
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import MIB, PROGRAM, Launch, write_random

KEY_INTERVAL_S = 5
WITHDRAWN = 11
HOME_LINE = ("--down-mbit", 4, "--up-mbit", 1)


def measure(launch, args):
    folder = launch.folder(None)
    patch = folder / "patch.bin"
    write_random(patch, 32 * MIB)
    launch.publish(patch)
    origin = launch.origin("--no-http")
    origin.wait_for("started", 60)
    saved = [Path(shutil.copy(patch, folder / f"saved-{n}")) for n in range(args.players // 10)]
    players = [launch.player(output, "--linger", "1h", *HOME_LINE) for output in saved]
    players += [launch.player(folder / f"new-{n}", *HOME_LINE) for n in range(len(saved), args.players)]
    time.sleep(4 * KEY_INTERVAL_S)

    command = [PROGRAM, "withdraw", launch.manifest, "--publisher-key", launch.keys / "publisher.key"]
    if args.dead_origin:
        origin.stop()
        first = players[-1].wait_for("started", 1)
        command += ["--peer", f"{first['peer']}@{first['listen']}"]
    start = time.monotonic()
    withdraw = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    stopped = sorted(player.wait_for("withdrawn", 30)["at"] - start for player in players)
    exits = [player.process.wait() for player in players]
    ended = time.monotonic() - start
    return {
        "players": len(players),
        "stopped_p50_s": round(stopped[len(stopped) // 2], 2),
        "stopped_max_s": round(stopped[-1], 2),
        "all_exited_s": round(ended, 2),
        "saved_kept": sum(filecmp.cmp(patch, output, shallow=False) for output in saved),
        "saved": len(saved),
        "held": withdraw.wait() == 0
        and set(exits) == {WITHDRAWN}
        and stopped[-1] <= 2 * KEY_INTERVAL_S,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--players", type=int, default=100)
    # Gains the case with no origin: the last player exited after 2.26 s, not 0.54. Off because a
    # studio tells its origins. Turn it on to repeat that row of journal/statements.md.
    parser.add_argument("--dead-origin", action="store_true", help="tell one player instead")
    args = parser.parse_args()
    with Launch() as launch:
        result = measure(launch, args)
    print(json.dumps(result))
    sys.exit(not result["held"] or result["saved_kept"] != result["saved"])


main()
