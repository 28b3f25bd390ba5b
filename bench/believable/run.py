#!/usr/bin/env python3
"""Runs fresh launches of the believable family on real processes, and prints each score beside
equal sharing's. It needs what `patchswarm-lab run --net kernel` needs.

    cargo build --profile quick --bins
    bench/believable/run.py --seed 9000 --simulate

The aim is that 18 launches in 20 score within 1.2 times equal sharing's, with every promise kept.
A launch whose `busy` figure nears 1 ran short of processors, and says little about the protocol.
A launch takes about 15 processor minutes, most of them early. `--gap 28` swamped 32 cores.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RATIO_MAX = 1.2
ROOT = Path(__file__).resolve().parents[2]


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, required=True, help="the first seed to draw from")
    parser.add_argument("--count", type=int, default=20, help="how many launches to run")
    parser.add_argument("--skip", type=int, default=0, help="pass over so many launches first")
    parser.add_argument("--gap", type=float, help="start one every so many seconds, side by side")
    # Gains a check of the simulator against real launches. Off because it lengthens the run, by a
    # time that was not measured. Turn it on before trusting simulated waits. See
    # journal/fair-waits.md.
    parser.add_argument("--simulate", action="store_true", help="simulate each launch afterwards")
    parser.add_argument("--wider", action="store_true", help="draw from the wider family")
    parser.add_argument("--programs", type=Path, default=ROOT / "target/quick")
    parser.add_argument("--reports", type=Path, help="keep the scenarios and reports here")
    return parser.parse_args()


def draw(lab, options, folder):
    count = options.skip + options.count
    command = [lab, "sim", "--random", str(count), "--believable", "--one-machine"]
    command += ["--seed", str(options.seed), "--write-scenarios", folder]
    command += ["--wider"] if options.wider else []
    paths = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return [Path(line) for line in paths.splitlines()[options.skip :]]


def launch(lab, how, scenario):
    """The report, which the lab writes even if a promise was broken."""
    report = scenario.with_suffix(f".{how}.json")
    report.unlink(missing_ok=True)
    ran = subprocess.run([lab, how, scenario, "--report", report], capture_output=True, text=True)
    if not report.exists():
        raise SystemExit(f"{scenario.stem} left no report:\n{ran.stderr[-2000:]}")
    return json.loads(report.read_text())


def score(report):
    """It is infinite, which JSON spells null, if over 1% never saved."""
    return report["score_p99"] or float("inf")


def ratio(report):
    return score(report) / report["equal_sharing_score"]


def row(report):
    broken = sorted({violation["promise"] for violation in report["violations"]})
    return (
        f"{report['seed']:>6} {report['players_scored']:>7} {score(report):>5.2f}"
        f" {report['equal_sharing_score']:>5.2f} {ratio(report):>5.2f}"
        f" {report['mac_gate_share']:>4.2f} {report['machines'][0]['cpu_peak']:>4.2f}"
        + (f" BROKEN {' '.join(broken)}" if broken else "")
    )


def main():
    options = arguments()
    lab = options.programs / "patchswarm-lab"
    with tempfile.TemporaryDirectory() as scratch:
        scenarios = draw(lab, options, options.reports or scratch)

        def run_in_turn(number):
            time.sleep(number * (options.gap or 0))
            return launch(lab, "run", scenarios[number])

        print("  seed players score equal ratio  mac busy", flush=True)
        reports = []
        with ThreadPoolExecutor(len(scenarios) if options.gap else 1) as pool:
            for report in pool.map(run_in_turn, range(len(scenarios))):
                print(row(report), flush=True)
                reports.append(report)
        met = sum(ratio(it) <= RATIO_MAX and not it["violations"] for it in reports)
        mean = statistics.geometric_mean(map(ratio, reports))
        print(f"{met} of {len(reports)} met the aim; the ratios' geometric mean is {mean:.3f}")
        if options.simulate:
            for scenario, real in zip(scenarios, reports):
                simulated = score(launch(lab, "sim", scenario))
                error = simulated / score(real) - 1
                print(f"{real['seed']:>6} simulated {simulated:.2f} ({error:+.0%})", flush=True)


if __name__ == "__main__":
    main()
