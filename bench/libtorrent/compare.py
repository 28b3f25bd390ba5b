"""Runs a scenario on libtorrent and on patchswarm by turns. run.sh starts this."""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from plot import plot
from tunings import BEST, TUNINGS

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
PROGRAMS = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release"

# README.md explains them. Times are seconds.
COLUMNS = "side p50 p99 score cpu_s_per_gb rss_mib honest_bans unfinished broken busy waits".split()
# The printed results give every twentieth quantile, and the saved ones every player.
PRINTED_WAITS = 21


def parse_arguments():
    parser = argparse.ArgumentParser(prog="bench/libtorrent/run.sh", description=__doc__)
    add = parser.add_argument
    add("scenario", nargs="?", type=Path, default=ROOT / "scenarios/launch-100.toml")
    add("--runs", type=int, default=3, metavar="N", help="runs of each side (default 3)")
    add("--only", choices=["libtorrent", "patchswarm"], help="run one side alone")
    # Gains a comparison of plain downloads. Off because the brief's launch has attackers. Turn it
    # on to compare speeds alone. journal/earlier-measurements.md has the figures with and without.
    add("--no-attacks", action="store_true", help="make the attackers honest")
    add("--seed", type=int, metavar="N", help="use this seed instead of the scenario's")
    add("--tuning", nargs="+", choices=TUNINGS, default=[BEST], help=f"default: {BEST}")
    add("--programs", type=Path, default=PROGRAMS, metavar="DIR", help="use the programs built there")
    add("--out", type=Path, default=ROOT / "out/libtorrent", metavar="DIR", help="for the results")
    return parser.parse_args()


def run_libtorrent(programs, launch, folder, tuning):
    swarm = [sys.executable, HERE / "swarm.py", folder, tuning]
    if subprocess.call([programs / "patchswarm-links", *launch, "--folder", folder, "--", *swarm]):
        sys.exit(2)
    return json.loads((folder / "outcome.json").read_text())


def run_patchswarm(programs, launch, report_path):
    """The lab hashes every output itself, and checks the other promises too."""
    command = [programs / "patchswarm-lab", "run", *launch, "--net", "kernel"]
    if subprocess.call([*command, "--report", report_path]) not in (0, 1):
        sys.exit(2)
    report = json.loads(report_path.read_text())
    groups = [group["players"] for group in report["groups"].values()]
    players = [pair for group in groups for pair in zip(group["wait_ms"], group["bound_ms"])]
    return {
        "players": [[None if ms is None else ms / 1e3 for ms in pair] for pair in players],
        "cpu_s_per_gb": report["cpu_s_per_gb"],
        "rss_mib": report["peak_rss_mib"],
        "honest_bans": report["honest_expelled"],
        "broken": len(report["violations"]),
        "busy_peak": report["machines"][0]["cpu_peak"],
    }


def quantile(ordered, share):
    """Interpolates between ranks, as the lab does. An unfinished player's wait is infinite."""
    rank = share * (len(ordered) - 1)
    low, high = ordered[math.floor(rank)], ordered[math.ceil(rank)]
    return low if low == high else low + (high - low) * (rank % 1)


def rounded(value, digits=None):
    return round(value, digits) if value is not None and math.isfinite(value) else None


def row(side, outcome, wait_count=None):
    """One run's figures, with its waits at this many evenly spaced quantiles, or all of them."""
    players = outcome["players"]
    waits = sorted(math.inf if wait is None else wait for wait, _ in players)
    scores = sorted(math.inf if wait is None else wait / (bound or math.inf) for wait, bound in players)
    shown = waits
    if wait_count:
        shown = [quantile(waits, step / (wait_count - 1)) for step in range(wait_count)]
    return [
        side,
        rounded(quantile(waits, 0.5), 1),
        rounded(quantile(waits, 0.99), 1),
        rounded(quantile(scores, 0.99), 2),
        rounded(outcome["cpu_s_per_gb"], 1),
        rounded(outcome["rss_mib"]),
        outcome["honest_bans"],
        waits.count(math.inf),
        outcome["broken"],
        rounded(outcome["busy_peak"], 2),
        [rounded(wait, 1 if wait_count else 3) for wait in shown],
    ]


def results(args, runs, wait_count=None):
    """JSON that people can read too: a run to a line."""
    heading = {
        "scenario": args.scenario.stem,
        "attacks": not args.no_attacks,
        "cores": len(os.sched_getaffinity(0)),
        "bound": rounded(max(bound or math.inf for _, bound in runs[0][1]["players"]), 1),
        "columns": COLUMNS,
    }
    compact = json.JSONEncoder(separators=(",", ":")).encode
    rows = ",\n".join(compact(row(side, outcome, wait_count)) for side, outcome in runs)
    return f'{compact(heading)[:-1]},"runs":[\n{rows}]}}\n'


def main():
    args = parse_arguments()
    launch = [args.scenario] + ["--no-attacks"] * args.no_attacks
    launch += [] if args.seed is None else ["--seed", str(args.seed)]
    args.out.mkdir(parents=True, exist_ok=True)
    runs = []

    def keep(side, outcome):
        runs.append((side, outcome))
        print(dict(zip(COLUMNS[:-1], row(side, outcome))), flush=True)
        (args.out / "results.json").write_text(results(args, runs))

    for number in range(1, args.runs + 1):
        for tuning in args.tuning if args.only != "patchswarm" else []:
            side = "libtorrent" if args.tuning == [BEST] else f"libtorrent {tuning}"
            with tempfile.TemporaryDirectory(prefix="patchswarm-libtorrent-") as folder:
                keep(side, run_libtorrent(args.programs.resolve(), launch, Path(folder), tuning))
        if args.only != "libtorrent":
            keep("patchswarm", run_patchswarm(args.programs.resolve(), launch, args.out / f"report-{number}.json"))
    if runs:
        plot(args.out / "results.json", args.out / "waits.png")
        print(f"\nWrote results.json and waits.png in {args.out}. In brief:")
        print(results(args, runs, PRINTED_WAITS), end="")
    sys.exit(1 if any(outcome["broken"] for _, outcome in runs) else 0)


if __name__ == "__main__":
    main()
