#!/usr/bin/env python3
"""What a swarm delivers when servers and players together want more processor time than there is.

A launch runs freely at first. A cgroup then holds all its peers to what they have just used, over the
load. This prints the players' goodput before and meanwhile, and the share that it is of the first over the load.
It needs root, and the `cpu` controller of cgroups version 1.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
# In seconds after the first peer's start: the free stretch that is measured, and the end of the limit.
FREE_FROM, FREE_UNTIL, LIMIT_UNTIL = 10, 18, 62
# What was on its way when the limit began is not counted.
SETTLING = 4
QUOTA_PERIOD_US = 20_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--load", type=float, default=3.5)
    add("--programs", type=Path, default=Path("target/quick"))
    add("--seed", type=int, default=1)
    return parser.parse_args()


def own_cgroup() -> Path:
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    return Path("/sys/fs/cgroup/cpu" + next(path for _, names, path in lines if "cpu" in names.split(",")))


def peers_of(lab: int, group: str = "") -> list[str]:
    line = ["pgrep", f"--parent={lab}", "--full", f"/peers/{group}"]
    return subprocess.run(line, stdout=subprocess.PIPE, text=True, check=False).stdout.split()


def seconds_used(peers: list[str]) -> float:
    tasks = (task for peer in peers for task in Path(f"/proc/{peer}/task").iterdir())
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def megabytes_held(run: Path) -> float:
    """What the honest players have, whether or not it is checked yet."""
    total = 0
    for record in (it for kind in ("fast", "cable", "slow") for it in run.glob(f"peers/{kind}-*/*.jsonl")):
        samples = [line for line in record.read_text().split("\n")[:-1] if '"verified_bytes"' in line]
        progress = json.loads(samples[-1])["progress"] if samples else {}
        total += sum(progress.get(f"{state}_bytes", 0) for state in ("verified", "checked", "unchecked"))
    return total / 1e6


def goodput(run: Path, seconds: float) -> float:
    before, began = megabytes_held(run), time.monotonic()
    time.sleep(seconds)
    return (megabytes_held(run) - before) / (time.monotonic() - began)


def measure(lab: int, run: Path, cgroup: Path, load: float) -> dict[str, float]:
    while not peers_of(lab):
        time.sleep(0.1)
    time.sleep(FREE_FROM)
    peers = peers_of(lab)
    used, began = seconds_used(peers), time.monotonic()
    free = goodput(run, FREE_UNTIL - FREE_FROM)
    cores = (seconds_used(peers) - used) / (time.monotonic() - began)
    (cgroup / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
    for peer in peers:
        (cgroup / "cgroup.procs").write_text(peer)
    (cgroup / "cpu.cfs_quota_us").write_text(str(round(cores / load * QUOTA_PERIOD_US)))
    time.sleep(SETTLING)
    limited = goodput(run, LIMIT_UNTIL - FREE_UNTIL - SETTLING)
    (cgroup / "cpu.cfs_quota_us").write_text("-1")
    return {"cores": cores, "free_mb_s": free, "limited_mb_s": limited, "of_proportional": limited * load / free}


def main() -> None:
    args = parse_arguments()
    cgroup = own_cgroup() / f"patchswarm-overload-{time.monotonic_ns()}"
    cgroup.mkdir()
    try:
        with tempfile.TemporaryDirectory() as folder:
            run, report_file = Path(folder, "run"), Path(folder, "report.json")
            options = [f"--seed={args.seed}", "--net=loopback", f"--keep={run}", f"--report={report_file}"]
            line = [args.programs / "patchswarm-lab", "run", HERE / "launch.toml", *options]
            with subprocess.Popen(line, stdout=subprocess.DEVNULL) as lab:
                figures = measure(lab.pid, run, cgroup, args.load)
            report = json.loads(report_file.read_text())
    finally:
        cgroup.rmdir()
    figures["expel_max_s"] = report["expel_max_intervals"] * 5
    broken = sorted({it["promise"] for it in report["violations"]})
    print(json.dumps({key: round(value, 2) for key, value in figures.items()} | {"broken": broken}))


if __name__ == "__main__":
    main()
