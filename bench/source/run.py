#!/usr/bin/env python3
"""One seeder feeding many players as fast as it can, by turns with nginx on the same cores.

It needs root, nginx, curl, b3sum, openssl and iproute2, and memory for one patch a player. The
players get all other cores, and upload nothing. docs/performance.md has the figures.
"""

import argparse
import contextlib
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import PROGRAM
from rival import Bench, Setup


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--program", type=Path, default=PROGRAM, help="the `patchswarm` to measure")
    add("--patch-mib", type=int, default=512, help="its bytes are random")
    add("--players", type=int, default=12, help="they all arrive at once")
    add("--cores", type=int, default=2, help="the server's")
    add("--dir", type=Path, default="/dev/shm", help="for the patch and the downloads")
    add("--repeats", type=int, default=3, help="runs of each program")
    return parser.parse_args()


def main() -> None:
    args, cores = parse_arguments(), sorted(os.sched_getaffinity(0))
    if not 0 < args.cores < len(cores):
        sys.exit(f"error: --cores must leave the players some of the {len(cores)} that there are")
    setup = Setup(args.program, args.dir, args.patch_mib, cores[: args.cores], cores[args.cores :])
    with contextlib.ExitStack() as stack:
        result = Bench(stack, setup).compare(args.repeats, args.players)
    ours, theirs = (result[name]["server_cpu_s_per_gb"] for name in ("patchswarm", "nginx"))
    print(json.dumps({**result, "server_cpu_over_nginx": round(ours / theirs, 2)}))


if __name__ == "__main__":
    main()
