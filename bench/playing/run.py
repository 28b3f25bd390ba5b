#!/usr/bin/env python3
"""What a download adds to its household's ping, with and without `--playing`.

Run `cargo build --release` first, and this as root. The lab runs households.toml on links that the
kernel shapes, and a game in each home sends 50 small packets a second to an idle server.
journal/playing-mode.md has the figures.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import PROGRAM
from paths import game

HERE = Path(__file__).resolve().parent
HOMES = ["home-dsl-0", "home-vdsl-0", "home-cable-0"]
SECONDS = 150

# The lab runs the `patchswarm` that lies beside it. This one has only the homes play.
PLAYING = """#!/bin/sh
case "$*" in get*/peers/home-*) exec {0} "$@" --playing ;; *) exec {0} "$@" ;; esac
"""


def megabits(pid):
    """What a process's namespace has received and sent so far."""
    lines = Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]
    rows = [line.split() for line in lines if "lo:" not in line]
    return [sum(int(row[column]) for row in rows) * 8e-6 for column in (1, 9)]


def find(run, name):
    """The process and the address of the peer with this name, once it runs."""
    for _ in range(1200):
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            try:
                words = path.read_bytes().decode(errors="replace").split("\0")
            except OSError:
                continue
            if f"{run}/peers/{name}/state" in words:
                return path.parent.name, words[words.index("--listen") + 1].split(":")[0]
        time.sleep(0.05)
    sys.exit(f"error: {name} never started")


def measure(folder, args):
    for name in ["patchswarm-lab", "patchswarm"]:
        shutil.copy(args.programs / name, folder)
    if args.playing:
        (folder / "patchswarm").write_text(PLAYING.format(args.programs.resolve() / "patchswarm"))
    run = folder / "run"
    command = [folder / "patchswarm-lab", "run", HERE / "households.toml", "--net", "kernel"]
    command += ["--keep", run, "--seed", str(args.seed), "--report", folder / "report.json"]
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    pid, address = find(run, "server-0")
    server = game.start(f"/proc/{pid}/ns/net")
    time.sleep(0.3)
    pids = [find(run, home)[0] for home in HOMES]
    games = [game.start(f"/proc/{pid}/ns/net", address) for pid in pids]
    time.sleep(SECONDS)
    rates = [[round(total / SECONDS, 1) for total in megabits(pid)] for pid in pids]
    pings = [game.rises(each) for each in games]
    server.kill()
    lab.wait()
    for home, rises, (down, up) in zip(HOMES, pings, rates):
        figures = {"added_ms": game.spread(rises), "in_first_45_s": game.spread(rises[: 45 * game.PINGS_PER_S])}
        print(json.dumps({"home": home, **figures, "down_mbit": down, "up_mbit": up}))
        if args.series:
            seconds = zip(*[iter(rises)] * game.PINGS_PER_S)
            print("worst of each second:", *(round(max(up + down for _, up, down in it)) for it in seconds))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    # Gains 0.3 ms more ping, not 27 to 54. Off so that the plain run is the control. Turn it on for
    # the other half of the comparison. See journal/playing-mode.md.
    parser.add_argument("--playing", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--programs", type=Path, default=PROGRAM.parent)
    # Gains the time of each peak; not measured. Off because it prints much. Turn it on to explain a
    # bad p99. See journal/playing-mode.md.
    parser.add_argument("--series", action="store_true", help="also print each second's worst ping")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory("", "patchswarm-") as folder:
        measure(Path(folder), args)


main()
