#!/usr/bin/env python3
"""Runs a scenario once on real processes, and prints one line with its processor time for each role.

README.md, beside this file, explains the figures. It needs what `patchswarm-lab run --net kernel` needs.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", type=Path)
    add("--built", type=Path, default=ROOT / "target/quick", help="the folder of the lab and the program")
    add("--seed", default="1")
    add("--libtorrent", metavar="PYTHON", help="run libtorrent instead, with this interpreter, which must have it")
    return parser.parse_args()


def run(line: list[str | Path], result: Path) -> dict:
    ran = subprocess.run(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if not result.exists():
        sys.exit(ran.stderr)
    return json.loads(result.read_text())


def ours(args: argparse.Namespace, folder: Path) -> dict[str, object]:
    kept, result = folder / "run", folder / "report.json"
    line = [args.built / "patchswarm-lab", "run", args.scenario, "--net=kernel", "--seed", args.seed]
    report = run([*line, "--keep", kept, "--report", result], result)
    peers = json.loads((kept / "plan.json").read_text())["peers"]
    seconds = {role: 0.0 for role in ["origin", "seeder", "player"]}
    for entry in json.loads((kept / "timeline.json").read_text())["entries"]:
        if "cpu_us" in entry and not peers[entry["peer"]].get("attack"):
            seconds[peers[entry["peer"]]["role"]] += entry["cpu_us"] / 1e6
    figures = {f"{role}s_s": it for role, it in seconds.items()}
    figures |= {key: report[key] for key in ["cpu_s_per_gb", "score_p99", "wait_p50_s", "peak_rss_mib", "mac_gate_share"]}
    figures |= {"busy": report["machines"][0]["cpu_peak"]}
    return {**figures, "broken": ",".join(sorted({it["promise"] for it in report["violations"]})) or "none"}


def libtorrent(args: argparse.Namespace, folder: Path) -> dict[str, object]:
    swarm = [args.libtorrent, "-B", ROOT / "bench/libtorrent/swarm.py", folder, "open"]
    line = [args.built / "patchswarm-links", args.scenario, "--seed", args.seed, "--folder", folder, "--", *swarm]
    outcome = run(line, folder / "outcome.json")
    waits = sorted(wait or float("inf") for wait, _ in outcome["players"])
    figures = {key: outcome[key] for key in ["players_s", "cpu_s_per_gb", "broken"]}
    return figures | {"wait_p50_s": waits[len(waits) // 2]}


def main() -> None:
    args = parse_arguments()
    with tempfile.TemporaryDirectory() as name:
        figures = (libtorrent if args.libtorrent else ours)(args, Path(name))
    shown = (f"{key}={value:.4g}" if isinstance(value, float) else f"{key}={value}" for key, value in figures.items())
    print(args.scenario.stem, f"seed={args.seed}", *shown)


if __name__ == "__main__":
    main()
