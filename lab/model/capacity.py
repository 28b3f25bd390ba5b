#!/usr/bin/env python3
"""Runs the flow model on variants of scenarios/kestrel-nat.toml, for journal/sizing-a-launch.md.

usage: lab/model/capacity.py PATCHSWARM_LAB CHART.png [ONE_IN] > capacity.json

Each variant keeps one peer in ONE_IN (default 50). The run may last
four hours, so that a variant that misses its deadline shows by how much. The chart needs matplotlib.
"""

import json
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from matplotlib.figure import Figure

Table = dict[str, Any]


class Variant(NamedTuple):
    seeders_tbit: float
    signed_deadline_min: float | None = None
    players_uplinks: float = 1


VARIANTS = [
    *(Variant(tbit) for tbit in (12, 8, 6, 5)),
    *(Variant(8, minutes) for minutes in (120, 135, 150, 165, 180)),
    Variant(5, 120),
    Variant(8, None, 0.5),
    Variant(10, None, 0.5),
    Variant(10, 120, 0.5),
]
CHARTED_TBIT = 8
KEPT = ["wait_p50_s", "wait_p99_s", "last_saved_s", "score_p99", "source_share"]
SUMS = ["source_bytes", "cdn_bytes"]


def scenario_of(variant: Variant) -> Table:
    scenario = tomllib.loads((Path(__file__).parents[2] / "scenarios/kestrel-nat.toml").read_text())
    scenario["deadline_s"] *= 2
    if variant.signed_deadline_min:
        scenario["due_s"] = variant.signed_deadline_min * 60
    for group in scenario["group"]:
        if group["role"] == "seeder":
            factor = variant.seeders_tbit * 1e6 / (group["count"] * group["up_mbit"])
            for table in [group, *(fault for fault in scenario["fault"] if fault["group"] == group["name"])]:
                table["count"] = round(table["count"] * factor)
        elif group["role"] == "player":
            group["up_mbit"] *= variant.players_uplinks
    return scenario


def as_toml(scenario: Table) -> str:
    def keys(table: Table) -> str:
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    lists = {name: scenario.pop(name) for name in ("group", "fault", "link")}
    tables = (f"[[{name}]]\n{keys(table)}" for name in lists for table in lists[name])
    return keys(scenario) + "".join(tables)


def predict(lab: str, variant: Variant, one_in: int) -> Table:
    with tempfile.TemporaryDirectory() as folder:
        path, report = Path(folder, "variant.toml"), Path(folder, "report.json")
        path.write_text(as_toml(scenario_of(variant)))
        options = ["--sample", str(one_in), "--report", str(report)]
        subprocess.run([lab, "sim", path, *options], stdout=sys.stderr, check=True)
        figures = json.loads(report.read_text())
    kept = {key: round(figures[key], 3) for key in KEPT}
    return variant._asdict() | kept | {key: round(figures[key]) for key in SUMS}


def chart(rows: list[Table], path: str) -> None:
    rows = [row for row in rows if row["seeders_tbit"] == CHARTED_TBIT and row["players_uplinks"] == 1]
    names = [f"{row['signed_deadline_min'] or 'none'}\n(median wait {row['wait_p50_s'] / 60:.0f})" for row in rows]
    figure = Figure(figsize=(9, 3.5), layout="constrained")
    axes = figure.subplots()
    axes.bar_label(axes.bar(names, [row["source_bytes"] / 1e15 for row in rows]), fmt="%.1f")
    axes.margins(y=0.1)
    axes.tick_params(axis="x", labelsize=8)
    axes.set(
        title=f"Modelled: 250,000 players, 40 GB, {CHARTED_TBIT} Tbit/s of seeders. A CDN would send 10 PB.",
        xlabel="the signed deadline, in minutes",
        ylabel="PB that the studio sends",
    )
    figure.savefig(path)


def main() -> None:
    lab, picture, one_in = sys.argv[1], sys.argv[2], int(sys.argv[3]) if len(sys.argv) > 3 else 50
    with ThreadPoolExecutor() as pool:
        rows = list(pool.map(lambda variant: predict(lab, variant, one_in), VARIANTS))
    print(json.dumps({"engine": "flows", "one_peer_in": one_in, "variants": rows}, indent=1))
    chart(rows, picture)


if __name__ == "__main__":
    main()
