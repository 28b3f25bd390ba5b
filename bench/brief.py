"""Prints a launch on one line: brief.py [--waits] FILE...

A file is a report of the lab's, or the results.json of bench/libtorrent. `--waits` adds every
twentieth quantile of the players' waits.
"""

import json
import statistics
import sys
from collections import Counter
from pathlib import Path

FIGURES = {
    "saved": ["players_saved", "players_scored"],
    "score": ["score_p99"],
    "wait": ["wait_p50_s", "wait_p99_s"],
    "over": ["overhead"],
    "mac": ["mac_gate_share"],
    "partial": ["partial_recode_share"],
    "bad": ["bad_blocks_received", "bad_blocks_forwarded"],
    "expelled": ["injectors_expelled", "injectors"],
    "worst": ["expel_max_intervals"],
    "honest": ["honest_expelled"],
    "rss": ["peak_rss_mib"],
    "cpu": ["cpu_s_per_gb"],
}


def of_report(report):
    figures = {"broken": dict(Counter(broken["promise"] for broken in report["violations"]))}
    for name, keys in FIGURES.items():
        figures[name] = "/".join(str(report.get(key)) for key in keys)
    machine = report["machines"][0] if "machines" in report else report["machine"]
    figures["busy"] = f"{machine['cpu_mean']:.2f}/{machine['cpu_peak']:.2f}"
    figures["disk_wait"] = machine.get("disk_wait_s")
    groups = [group["players"] for group in report["groups"].values() if "players" in group]
    return figures, [ms / 1e3 for group in groups for ms in group["wait_ms"] if ms is not None]


def of_comparison(results):
    figures = dict(zip(results["columns"], results["runs"][0])) | {"bound": results["bound"]}
    return figures, [wait for wait in figures.pop("waits") if wait is not None]


def main():
    for path in (Path(word) for word in sys.argv[1:] if word != "--waits"):
        content = json.loads(path.read_text())
        figures, waits = of_comparison(content) if "runs" in content else of_report(content)
        print(path.stem, *(f"{name}={value}" for name, value in figures.items()))
        if "--waits" in sys.argv and len(waits) > 1:
            inner = statistics.quantiles(waits, n=20, method="inclusive")
            print(",".join(f"{wait:.1f}" for wait in [min(waits), *inner, max(waits)]))


if __name__ == "__main__":
    main()
