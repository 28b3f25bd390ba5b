#!/usr/bin/env python3
"""Runs the flow model on variants of scenarios/kestrel-nat.toml, for docs/capacity.md.

usage: lab/model/capacity.py PATCHSWARM_LAB [ONE_IN [VARIANT]] > capacity.json

Each variant keeps one peer in ONE_IN (default 20), and as much of each origin's line. The deadline is
doubled, so that a variant that misses it still shows by how much. With a VARIANT's name, only that is run.
"""

import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

# The name, and factors for players' uplinks, the number of seeders, and seeders' lines.
VARIANTS = [
    ("as assumed", 1, 1, 1),
    ("800 seeders at 10 Gbit/s", 1, 0.1, 10),
    ("700 seeders at 10 Gbit/s", 1, 0.0875, 10),
    ("600 seeders at 10 Gbit/s", 1, 0.075, 10),
    ("500 seeders at 10 Gbit/s", 1, 0.0625, 10),
    ("1,200 seeders at 10 Gbit/s", 1, 0.15, 10),
    ("players' uplinks halved, 800 at 10 Gbit/s", 0.5, 0.1, 10),
    ("halved, 1,000 at 10 Gbit/s", 0.5, 0.125, 10),
    ("halved, 1,200 at 10 Gbit/s", 0.5, 0.15, 10),
]
KEPT = ["wait_p50_s", "wait_p99_s", "last_saved_s", "score_p99", "source_share"]
# Scaled back up to the whole launch.
SUMS = ["seeders", "source_bytes", "cdn_bytes"]


def variant(one_in, uplinks, seeders, lines):
    scenario = tomllib.loads((Path(__file__).parents[2] / "scenarios/kestrel-nat.toml").read_text())
    scenario["deadline_s"] *= 2
    for group in scenario["group"]:
        if group["role"] == "origin":
            group["up_mbit"] /= one_in
            continue
        if group["role"] == "seeder":
            group["count"] *= seeders
            group["up_mbit"] *= lines
            group["down_mbit"] *= lines
        else:
            group["up_mbit"] *= uplinks
        group["count"] = round(group["count"] / one_in)
    for fault in scenario["fault"]:
        if fault["group"] != "origin":
            share = seeders if fault["group"] == "seeder" else 1
            fault["count"] = max(1, round(fault["count"] * share / one_in))
    return scenario


def as_toml(scenario):
    def keys(table):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    lists = {name: scenario.pop(name) for name in ("group", "fault", "link")}
    tables = (f"[[{name}]]\n{keys(table)}" for name in lists for table in lists[name])
    return keys(scenario) + "".join(tables)


def main():
    lab, one_in = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 20
    rows = []
    with tempfile.TemporaryDirectory() as folder:
        path, report = Path(folder, "variant.toml"), Path(folder, "report.json")
        for name, *factors in VARIANTS:
            if sys.argv[3:] not in ([], [name]):
                continue
            path.write_text(as_toml(variant(one_in, *factors)))
            command = [lab, "sim", path, "--engine", "flows", "--report", report]
            subprocess.run(command, stdout=sys.stderr, check=True)
            figures = json.loads(report.read_text())
            row = {"variant": name} | {key: round(figures[key], 3) for key in KEPT}
            rows.append(row | {key: round(figures[key] * one_in) for key in SUMS})
    json.dump({"engine": "flows", "one_peer_in": one_in, "variants": rows}, sys.stdout, indent=1)
    print()


if __name__ == "__main__":
    main()
