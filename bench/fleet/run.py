"""Whether a fleet of enrolled seeders holds through a start at once, a minute's outage of every origin, a ban and a hotfix.

README.md beside this file has the commands.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict
from pathlib import Path

from kit import TIMETABLE, Plan, prepare
from machine import Machine
from report import Report
from roles import Share, Studio

# For each machine's copy of the kit.
COPYING_S = 5


def plan_of(given: argparse.Namespace) -> Plan:
    sizes = given.seeders, given.shares, given.game_kib, given.hotfix_kib
    return Plan(given.studio, *sizes, given.key_interval, given.time_scale, given.up_mbit)


def play(given: argparse.Namespace) -> None:
    plan, out, machine = Plan.read(given.kit), given.out.resolve(), Machine(given.start)
    if machine.now() > plan.at("set-up"):
        sys.exit(f"error: --start must be over {-plan.at('set-up'):.0f} s from now")
    out.mkdir(parents=True, exist_ok=True)
    for name in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith("AWS_")]:
        del os.environ[name]
    with tempfile.TemporaryDirectory(prefix="patchswarm-fleet-", dir=given.scratch) as folder:
        shutil.copytree(given.kit, folder, dirs_exist_ok=True)
        with contextlib.chdir(folder):
            os.environ |= {"SSL_CERT_FILE": os.path.abspath("fullchain.pem"), "HOME": os.getcwd()}
            try:
                if given.command == "studio":
                    name, summary = "studio", Studio(machine, plan).play()
                else:
                    name, summary = f"share-{given.index}", Share(machine, plan, given.index, given.address).play() | {"index": given.index}
            finally:
                machine.stop()
        summary |= {"plan": asdict(plan), "samples": machine.samples, "cores": len(os.sched_getaffinity(0))}
        (out / f"fleet-{name}.json").write_text(json.dumps(summary))


def merge(folder: Path) -> None:
    summaries = [json.loads(it.read_text()) for it in folder.rglob("fleet-*.json")]
    if not any("index" in it for it in summaries):
        sys.exit(f"error: {folder} has no share's summary")
    has_held = Report(summaries).show()
    print("\nThe fleet has held." if has_held else "\nThe fleet has NOT held.")
    sys.exit(not has_held)


def play_all(given: argparse.Namespace) -> None:
    """The shares take the addresses that follow the studio's."""
    network, _, host = given.studio.rpartition(".")
    given.out.mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="patchswarm-kit-") as folder, contextlib.ExitStack() as running:
        kit = Path(folder, "kit")
        prepare(kit, given.programs, plan_of(given))
        common = [str(kit), f"--start={time.time() - TIMETABLE['set-up'] + COPYING_S}", f"--out={given.out}", f"--scratch={given.scratch}"]
        shares = [["share", f"--index={it}", f"--address={network}.{int(host) + 1 + it}"] for it in range(given.shares)]
        machines = [running.enter_context(subprocess.Popen([sys.executable, __file__, *it, *common])) for it in [["studio"], *shares]]
        for machine in machines:
            running.callback(machine.terminate)
        if any(it.wait() for it in machines):
            sys.exit(2)
    merge(given.out)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    everything, preparing, studio, share, merging = map(commands.add_parser, ["all", "prepare", "studio", "share", "merge"])
    for it in [preparing, studio, share]:
        it.add_argument("kit", type=Path, help="the folder that `prepare` makes, and every machine gets")
    for it in [everything, preparing]:
        it.add_argument("--programs", type=Path, default=Path("target/release"))
        it.add_argument("--studio", default="127.0.0.1", help="the name or the IPv4 address of the origins' machine")
        it.add_argument("--seeders", type=int, default=200)
        it.add_argument("--shares", type=int, default=1)
        it.add_argument("--game-kib", type=int, default=2048)
        it.add_argument("--hotfix-kib", type=int, default=1024)
        it.add_argument("--key-interval", type=int, default=5, help="in seconds")
        it.add_argument("--up-mbit", type=float, help="each seeder's limit; by default none")
        it.add_argument("--time-scale", type=float, default=1, help="multiplies every time in the timetable")
    for it in [everything, studio, share]:
        it.add_argument("--out", type=Path, required=True, help="the folder for summaries")
        it.add_argument("--scratch", default=tempfile.gettempdir(), help="where the servers keep their state")
    for it in [studio, share]:
        it.add_argument("--start", type=float, required=True, help="the Unix time at which the seeders start")
    share.add_argument("--index", type=int, required=True, help="from 0")
    share.add_argument("--address", required=True, help="this machine's name or IPv4 address")
    merging.add_argument("out", type=Path, help="a folder with the summaries, at any depth")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse()
    if arguments.command == "all":
        play_all(arguments)
    elif arguments.command == "prepare":
        prepare(arguments.kit, arguments.programs, plan_of(arguments))
    elif arguments.command == "merge":
        merge(arguments.out)
    else:
        play(arguments)
