#!/usr/bin/env python3
"""What crowds of slow players receive when each crowd has only one core.

A crowd starts on all the cores that this script may use, and is then moved to the last of them.
Its origin stays on the others. This prints a line for each crowd, and then the last one's goodput
over the first one's. If overload cost only time, that would be 1.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from run import goodput, peers_of, seconds_used

# In seconds after the first peer's start. What was on its way at the move is not counted.
MOVED_AT, SETTLING, MEASURED = 10, 8, 25
CORES = sorted(os.sched_getaffinity(0))
LAUNCH = """
name = "crowd"
patch_mib = 24
key_interval_s = 2.0
max_skew_s = 0.5
deadline_s = 200
seed = {seed}
group = [
  {{ name = "origin", role = "origin", count = 1, up_mbit = 100, down_mbit = 100 }},
  {{ name = "slow", role = "player", count = {players}, up_mbit = 4, down_mbit = 6, arrive_s = [0, 8] }},
]
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--players", type=int, nargs="+", default=[100, 220])
    add("--programs", type=Path, default=Path("target/quick"))
    add("--seed", type=int, default=1)
    return parser.parse_args()


def move(peers: list[str], cores: list[int]) -> None:
    for peer in peers:
        line = ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), peer]
        subprocess.run(line, stdout=subprocess.DEVNULL, check=True)


def links_opened(run: Path) -> float:
    return sum(it.read_text().count('"event":"linked"') for it in run.glob("peers/*/record.jsonl")) / 2


def measure(lab: int, run: Path, count: int) -> dict[str, float]:
    while not peers_of(lab):
        time.sleep(0.1)
    time.sleep(MOVED_AT)
    while len(peers := peers_of(lab)) <= count:
        time.sleep(0.1)
    players = peers_of(lab, "slow")
    *others, last = CORES
    move([str(os.getpid()), str(lab), *(it for it in peers if it not in players)], others)
    move(players, [last])
    time.sleep(SETTLING)
    links, used, began = links_opened(run), seconds_used(players), time.monotonic()
    mb_s = goodput(run, MEASURED)
    seconds = time.monotonic() - began
    cores, links_s = (seconds_used(players) - used) / seconds, (links_opened(run) - links) / seconds
    return {"players": count, "mb_s": mb_s, "cores": cores, "cpu_s_gb": 1000 * cores / mb_s, "links_s": links_s}


def run_crowd(programs: Path, seed: int, players: int) -> dict[str, float]:
    os.sched_setaffinity(0, CORES)
    with tempfile.TemporaryDirectory() as folder:
        run, scenario = Path(folder, "run"), Path(folder, "crowd.toml")
        scenario.write_text(LAUNCH.format(seed=seed, players=players))
        line: list[str | Path] = [programs / "patchswarm-lab", "run", scenario, "--net=loopback", f"--keep={run}"]
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as lab:
            try:
                return measure(lab.pid, run, players)
            finally:
                # Starved peers would take long to stop in good order. They die with the lab.
                peers = peers_of(lab.pid)
                lab.kill()
                while any(Path(f"/proc/{it}/cwd").exists() for it in peers):
                    time.sleep(0.1)


def main() -> None:
    args, rates = parse_arguments(), []
    for players in args.players:
        figures = run_crowd(args.programs, args.seed, players)
        rates.append(figures["mb_s"])
        print(json.dumps({key: round(value, 2) for key, value in figures.items()}), flush=True)
    print(json.dumps({"last_over_first": round(rates[-1] / rates[0], 2)}))


if __name__ == "__main__":
    main()
