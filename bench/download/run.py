#!/usr/bin/env python3
"""One player's download, from its start until it is verified and synced, by turns with nginx, curl and b3sum.

It needs root, nginx, curl, b3sum, openssl and iproute2, and room for two patches. The servers and the
player each get their own cores. docs/performance.md has the figures.
"""

import argparse
import contextlib
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import MIB, PROGRAM
from memory_limit import confine
from rival import Bench, Setup


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--program", type=Path, default=PROGRAM, help="the `patchswarm` to measure")
    add("--patch-mib", type=int, default=4096, help="its bytes are random")
    add("--dir", type=Path, default="/var/tmp", help="for the patch and the download; /dev/shm is a tmpfs")
    add("--cores", type=int, default=4, help="at each end of the link")
    add("--seeders", type=int, default=1, help="they share the servers' cores")
    add("--gbit", type=float, help="the link's rate, if it is to have a limit")
    add("--memory-mib", type=int, help="the player's, page cache included, if it is to have a limit")
    add("--cgroup", type=Path, help="make that limit's cgroup under this one, not under our own")
    add("--repeats", type=int, default=3, help="runs of each program")
    return parser.parse_args()


def main() -> None:
    args, cores = parse_arguments(), sorted(os.sched_getaffinity(0))
    each = max(1, min(args.cores, len(cores) // 2))
    setup = Setup(args.program, args.dir, args.patch_mib, cores[:each], cores[-each:], args.seeders, args.gbit)
    with contextlib.ExitStack() as stack:
        prefix = confine(stack, args.cgroup, args.memory_mib * MIB) if args.memory_mib else []
        print(json.dumps({"cores": each, **Bench(stack, setup).compare(args.repeats, prefix=prefix)}))


if __name__ == "__main__":
    main()
