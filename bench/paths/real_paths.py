#!/usr/bin/env python3
"""A lone player's wait on random paths with the troubles of real lines, against TCP's CUBIC and BBR.

Each path has three like homes on one ample origin, and all three download at once. The patch is what
the downlink carries in 25 s. Our wait runs from the program's start to its verified and synced file,
and TCP's is curl's own time. Prints a line of JSON for each path, and exits 1 if ours took over 1.05
times the better TCP's time on any.
"""

import argparse
import filecmp
import json
import math
import random
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from links import Links
from programs import scenario, start_origin, start_tcp, widen_tcp

CONTROLS = ("cubic", "bbr")
TARGET = 1.05
PATCH_S = 25
# A transfer is given up after so many times the patch's time.
PATIENCE = 3

Table = dict[str, Any]


def draw(seed: int, number: int) -> Table:
    """A path has each trouble by chance, and at least one."""
    rng = random.Random(f"{seed} {number}")

    def between(low: float, high: float) -> float:
        return round(math.exp(rng.uniform(math.log(low), math.log(high))), 1)

    mbit, rtt_ms = between(8, 300), between(8, 200)
    loss = between(0.1, 2) if rng.random() < 0.3 else 0
    line: Table = {}
    while not line:
        if rng.random() < 0.5:
            line |= {"mtu": rng.choice([1280, 1380, 1420, 1440, 1460, 1480, 1492]), "vpn": rng.random() < 0.3}
        if rng.random() < 0.35:
            line |= {"late_percent": between(1, 30), "late_ms": between(1, 20)}
        if rng.random() < 0.35:
            line |= {"pie_ms": between(10, 25), "ecn": rng.random() < 0.3}
        if rng.random() < 0.15:
            line |= {"udp_mbit": round(mbit / between(2, 20), 1)}
        if rng.random() < 0.05:
            line |= {"drops_batches": True}
    return {"number": number, "mbit": mbit, "rtt_ms": rtt_ms, "loss": loss, "line": line}


def launch_on(path: Table, homes: int) -> Table:
    patch_mib = round(path["mbit"] * PATCH_S / 8.39)
    launch: Table = scenario([(path["mbit"], path["rtt_ms"], path["loss"])] * homes, patch_mib)
    origin, *players = launch["group"]
    # Batches are lost on their way out of the machine that sends them.
    origin["line"] = {"drops_batches": path["line"].get("drops_batches", False)}
    for player in players:
        player["line"] = path["line"]
    return launch


def our_wait(links: Links, programs: Path, player: int) -> float | None:
    widen_tcp(links, player)
    output = links.folder / "output"
    argv = ["timeout", str(PATIENCE * PATCH_S), programs / "patchswarm", "get", "--json", "--output", output]
    argv += [links.folder / "launch/patch.manifest", "--state", links.folder / "state"]
    start = time.monotonic()
    for line in links.spawn(player, argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout:
        if json.loads(line)["event"] == "saved":
            wait = round(time.monotonic() - start, 2)
            if not filecmp.cmp(output, links.patch, shallow=False):
                raise RuntimeError("the saved file is not the patch")
            return wait
    return None


def measure(programs: Path, path: Table) -> Table:
    with Links(programs, launch_on(path, len(CONTROLS) + 1)) as links:
        start_origin(links, programs)
        curls = {it: start_tcp(links, n, it, PATIENCE * PATCH_S, 8000 + n) for n, it in enumerate(CONTROLS, 1)}
        ours = our_wait(links, programs, len(CONTROLS) + 1)
        waits: Table = {}
        for control, (curl, output) in curls.items():
            # A rival that is still busy has lost to the other, or to us.
            if curl.poll() is None and (ours or any(it.poll() == 0 for it, _ in curls.values())):
                time.sleep(1)
                curl.terminate()
            took = curl.communicate()[0]
            is_whole = curl.returncode == 0 and filecmp.cmp(output, links.patch, shallow=False)
            waits[control] = round(float(took), 2) if is_whole else None
    best = min(it or math.inf for it in waits.values())
    ratio = None if ours is None else round(ours / min(best, ours + 1), 3)
    return path | waits | {"ours": ours, "ratio": ratio}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("paths", nargs="*", help="numbers among the drawn paths, or paths as this prints them; by default all")
    add("--programs", type=Path, default=Path("target/release"))
    add("--count", type=int, default=30)
    add("--seed", type=int, default=1)
    add("--jobs", type=int, default=1, help="paths at once; a fast one needs four cores")
    args = parser.parse_args()

    names = args.paths or map(str, range(args.count))
    paths = [draw(args.seed, int(it)) if it.isdigit() else json.loads(it) for it in names]
    ratios = []
    with ThreadPoolExecutor(args.jobs) as pool:
        for result in pool.map(lambda path: measure(args.programs.resolve(), path), paths):
            print(json.dumps(result), flush=True)
            ratios.append(result["ratio"] or math.inf)
    met = sum(ratio <= TARGET for ratio in ratios)
    print(f"{met} of {len(ratios)} within {TARGET}; median {statistics.median(ratios):.3f}, worst {max(ratios):.3f}")
    return int(met < len(ratios))


if __name__ == "__main__":
    sys.exit(main())
