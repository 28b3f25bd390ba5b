"""Runs a scenario without its attackers on libtorrent and on patchswarm by turns. homes.sh starts this."""

import argparse
import contextlib
import json
import math
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from links import Links, enter_core, write_scenario

import home_swarm
from compare import PROGRAMS, ROOT, quantile
from swarm import cpu_ticks, digest

# README.md explains the columns.
HEADING = "nats seed side         p50    p99 verified busy drop%  broken"
# What a group may say. libtorrent could not be given the rest, such as a mapped port or IPv6.
GROUP_KEYS = set("name role count up_mbit down_mbit site nat arrive_s arrive_shape linger_s line".split())
WIDENING_MBIT = 2500


def parse_arguments():
    parser = argparse.ArgumentParser(prog="bench/libtorrent/homes.sh", description=__doc__)
    add = parser.add_argument
    add("scenario", nargs="?", type=Path, default=ROOT / "scenarios/home-networks.toml")
    add("--seeds", nargs="+", type=int, default=[1, 2, 3], metavar="N", help="default: 1 2 3")
    add("--nats", nargs="+", choices=["yes", "no"], default=["yes", "no"], help="default: both")
    add("--only", choices=SIDES, help="run one side alone")
    add("--programs", type=Path, default=PROGRAMS, metavar="DIR", help="use the programs built there")
    add("--widen", nargs="*", default=["near", "far"], metavar="SITE", help="see README.md")
    return parser.parse_args()


def variant(args, seed, has_nats):
    """The scenario that both sides run."""
    scenario = tomllib.loads(args.scenario.read_text()) | {"seed": seed}
    groups = [group for group in scenario["group"] if "attack" not in group]
    refused = {key for group in groups for key in group} - GROUP_KEYS
    refused |= {group["role"] for group in groups} - {"origin", "seeder", "player"}
    refused |= {fault["kind"] for fault in scenario.get("fault", [])} - {"crash", "new_port"}
    if refused:
        sys.exit(f"error: cannot impose on libtorrent: {', '.join(sorted(refused))}")
    if not has_nats:
        groups = [group | {"nat": "none"} for group in groups]

    # The lab gives a delay line threads in proportion to its sites' uplinks, and that can be too
    # few. A seeder with a wide uplink that arrives at the deadline adds threads, and no data.
    idle = {"role": "seeder", "count": 1, "up_mbit": WIDENING_MBIT, "down_mbit": 1}
    idle["arrive_s"] = [scenario["deadline_s"] - 0.001] * 2
    sites = [site for site in args.widen if any(group.get("site") == site for group in groups)]
    return scenario | {"group": groups + [idle | {"name": f"idle-{site}", "site": site} for site in sites]}


class Strain:
    """Signs that the machine slowed a run: busy processors, and delay lines that overflowed."""

    def __init__(self):
        self.busy, self.dropped, self._ticks = 0.0, 0.0, cpu_ticks()

    def sample(self, lab_pid):
        (idle_before, total_before), self._ticks = self._ticks, cpu_ticks()
        idle, total = self._ticks
        self.busy = max(self.busy, 1 - (idle - idle_before) / (total - total_before))
        with contextlib.suppress(OSError, StopIteration):  # the lab may be starting or ending
            read = subprocess.run([*enter_core(lab_pid), "cat", "/proc/net/dev"], capture_output=True, text=True)
            rows = [line.replace(":", " ").split() for line in read.stdout.splitlines()]
            counts = [(int(row[10]), int(row[12])) for row in rows if row[0].startswith("line")]
            shares = [dropped / (taken + dropped) for taken, dropped in counts if taken]
            self.dropped = max(shares, default=self.dropped)


def count_right(patch, outputs):
    with ThreadPoolExecutor() as pool:
        true, *found = pool.map(digest, [patch, *filter(Path.is_file, outputs)])
    return found.count(true)


def run_libtorrent(programs, scenario, strain):
    """Each side returns its players' waits, how many outputs are right, and what else went wrong."""
    with Links(programs, scenario) as links:
        peers = home_swarm.launch(links, lambda: strain.sample(links.pid))
        scored = [peer for peer in peers if peer.planned["scored"]]
        right = count_right(links.patch, [peer.output for peer in scored if peer.wait_s() < math.inf])
        return [peer.wait_s() for peer in scored], right, {"died" for peer in peers if peer.has_died()}


def run_patchswarm(programs, scenario, strain):
    with tempfile.TemporaryDirectory() as folder:
        file, kept, report = (Path(folder, name) for name in ("s.toml", "run", "report.json"))
        argv = [programs / "patchswarm-lab", "run", write_scenario(scenario, file), "--net=kernel"]
        with subprocess.Popen([*argv, f"--keep={kept}", f"--report={report}"], stdout=sys.stderr) as lab:
            while lab.poll() is None:
                time.sleep(1)
                strain.sample(lab.pid)
        if not report.exists():
            sys.exit("error: the lab wrote no report")
        report = json.loads(report.read_text())
        waits_ms = [wait for group in report["groups"].values() for wait in group["players"]["wait_ms"]]
        scored = [peer for peer in json.loads((kept / "plan.json").read_text())["peers"] if peer["scored"]]
        right = count_right(kept / "patch.bin", [kept / "peers" / peer["name"] / "output" for peer in scored])
        broken = {violation["promise"] for violation in report["violations"]}
        return [math.inf if wait is None else wait / 1e3 for wait in waits_ms], right, broken


SIDES = {"libtorrent": run_libtorrent, "patchswarm": run_patchswarm}


def measure(args, nats, seed, side):
    """Returns a row of the table, and whether all went right."""
    strain = Strain()
    waits, right, broken = SIDES[side](args.programs.resolve(), variant(args, seed, nats == "yes"), strain)
    p50, p99 = (quantile(sorted(waits), share) for share in (0.5, 0.99))
    row = f"{nats:4} {seed:4} {side:10} {p50:5.1f} {p99:6.1f} {f'{right}/{len(waits)}':>8}"
    row += f" {strain.busy:4.2f} {100 * strain.dropped:5.2f}  {','.join(sorted(broken)) or '-'}"
    return row, right == len(waits) and not broken


def main():
    args = parse_arguments()
    sides = [args.only] if args.only else SIDES
    results = []
    for run in [(nats, seed, side) for seed in args.seeds for nats in args.nats for side in sides]:
        results.append(measure(args, *run))
        print(results[-1][0], flush=True)
    print(f"\n{args.scenario.stem} without its attackers; waits in seconds\n{HEADING}")
    print("\n".join(row for row, _ in results))
    sys.exit(0 if all(is_right for _, is_right in results) else 1)


if __name__ == "__main__":
    main()
