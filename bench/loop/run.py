#!/usr/bin/env python3
"""Runs the players of several builds in one launch, and prints what each kind costs.

README.md, beside this file, explains the figures. It needs what `patchswarm-lab run --net kernel` needs.
"""

import argparse
import json
import math
import shutil
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

BUILT = Path(__file__).resolve().parents[2] / "target/quick"


@dataclass
class Load:
    players: int
    up_mbit: float
    down_mbit: float
    sources_mbit: float
    patch_mib: int
    key_interval_s: int
    # The measurement lasts from and until so many seconds after the first player's start.
    window_s: tuple[int, int]


LOADS = {
    "4": Load(32, 1.6, 12.5, 80, 24, 2, (12, 40)),
    "50": Load(8, 20, 55, 320, 256, 5, (12, 36)),
    "300": Load(4, 100, 320, 1000, 900, 5, (8, 21)),
    "waiting": Load(32, 20, 100, 0.5, 64, 5, (20, 50)),
    "saved": Load(32, 20, 100, 400, 4, 5, (25, 55)),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("load", choices=LOADS, help="Mbit/s that a player receives, or how it is idle")
    add("kinds", nargs="*", metavar="NAME=COMMAND", help="by default, only the program in --built")
    add("--built", type=Path, default=BUILT, help="the folder of the lab, and of the servers' program")
    add("--seed", type=int, default=1)
    return parser.parse_args()


def scenario(load: Load, kinds: dict[str, str], seed: int) -> str:
    def group(name: str, role: str, count: int, up: float, down: float, rest: str = "") -> str:
        rates = f"up_mbit = {up}\ndown_mbit = {down}"
        return f'[[group]]\nname = "{name}"\nrole = "{role}"\ncount = {count}\n{rates}\n{rest}\n'

    text = f'name = "loop"\nseed = {seed}\npatch_mib = {load.patch_mib}\nmax_skew_s = 0.5\n'
    text += f"key_interval_s = {load.key_interval_s}\ndeadline_s = {load.window_s[1] + 45}\n"
    text += group("origin", "origin", 1, load.sources_mbit / 4, 1000)
    text += group("seeder", "seeder", 1, load.sources_mbit * 3 / 4, 1000)
    for name in kinds:
        count = load.players // len(kinds)
        text += group(name, "player", count, load.up_mbit, load.down_mbit, "arrive_s = [0, 2]")
    # It keeps the launch going, where all others have saved long before.
    late = f"arrive_s = {[load.window_s[1] + 1] * 2}"
    return text + (group("late", "player", 1, 100, 100, late) if load.patch_mib < 8 else "")


def prepare(folder: Path, args: argparse.Namespace, kinds: dict[str, str]) -> None:
    """The lab runs the `patchswarm` beside it, which here chooses by the peer's group."""
    shutil.copy(args.built / "patchswarm-lab", folder)
    cases = "".join(f'*/peers/{name}-*) exec env {it} "$@" ;;\n' for name, it in kinds.items())
    chooser = folder / "patchswarm"
    chooser.write_text(f'#!/bin/sh\ncase "$*" in\n{cases}esac\nexec {args.built}/patchswarm "$@"\n')
    chooser.chmod(0o755)
    (folder / "loop.toml").write_text(scenario(LOADS[args.load], kinds, args.seed))


def players_of(lab: int, kind: str) -> list[Path]:
    children = Path(f"/proc/{lab}/task/{lab}/children").read_text().split()
    processes = [Path("/proc", child) for child in children]
    return [it for it in processes if f"/peers/{kind}-" in (it / "cmdline").read_text()]


def counters(process: Path) -> dict[str, float]:
    """Running totals. Each player has a network namespace, so the packets there are its own."""
    totals = dict.fromkeys(["loop_percent", "all_percent", "loop_wakes", "all_wakes"], 0.0)
    for task in (process / "task").iterdir():
        status = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
        is_loop = status["Name"].strip() in ["peer", "loop"] or task.name == process.name
        for part in ["all", "loop"] if is_loop else ["all"]:
            totals[f"{part}_percent"] += int((task / "schedstat").read_text().split()[0]) / 1e7
            totals[f"{part}_wakes"] += int(status["voluntary_ctxt_switches"])
    device = (process / "net/dev").read_text().split("eth0:")[1].split()
    udp = (process / "net/snmp").read_text().split("Udp:")[2].split()
    rates = {"down_mbit": int(device[0]) * 8e-6, "up_mbit": int(device[8]) * 8e-6}
    return totals | rates | {"reads": int(udp[0]), "sends": int(udp[3])}


def peak_mib(process: Path) -> float:
    return int((process / "status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def measure(lab: int, load: Load, kinds: dict[str, str]) -> dict[str, dict[str, float]]:
    while not any(players_of(lab, kind) for kind in kinds):
        time.sleep(0.2)
    start, end = load.window_s
    time.sleep(start)
    before = {kind: {it: counters(it) for it in players_of(lab, kind)} for kind in kinds}
    time.sleep(end - start)
    means = {}
    for kind, players in before.items():
        pairs = [(then, counters(player)) for player, then in players.items()]
        each = {key: [now[key] - then[key] for then, now in pairs] for key in pairs[0][0]}
        means[kind] = {key: statistics.mean(it) / (end - start) for key, it in each.items()}
        means[kind]["mib"] = max(peak_mib(it) for it in players)
    return means


def main() -> None:
    args = parse_arguments()
    usual = [f"product={args.built}/patchswarm"]
    kinds = dict(kind.split("=", 1) for kind in args.kinds or usual)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        prepare(folder, args, kinds)
        line = ["./patchswarm-lab", "run", "loop.toml", "--net=kernel", "--report=report.json"]
        with subprocess.Popen(line, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as lab:
            means = measure(lab.pid, LOADS[args.load], kinds)
            complaints = lab.communicate()[1].decode()
        if not (folder / "report.json").exists():
            raise SystemExit(complaints)
        report = json.loads((folder / "report.json").read_text())
    for kind, figures in means.items():
        figures |= {"wait_s": report["groups"][kind]["wait_s"]["p50"] or math.inf}
        print(args.load, kind, *(f"{key}={value:.4g}" for key, value in figures.items()))
    broken = {it["promise"] for it in report["violations"]}
    print(args.load, f"mac_share={report['mac_gate_share']:.3f}", "broken:", *sorted(broken))


if __name__ == "__main__":
    main()
