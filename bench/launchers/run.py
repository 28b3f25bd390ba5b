#!/usr/bin/env python3
"""Times `update` through the command and the example launchers in C, Node and C#, by turns, on loopback.

Each game is installed, updated with nothing to do, and then given a hotfix of one small file. A time runs from
the program's start until it says that the game is ready, and `start` is until its first line. Every result is
compared with the build. It needs what scripts/test-bindings installs, but no root. docs/performance.md has the figures.
"""

import argparse
import json
import os
import random
import shlex
import shutil
import statistics
import subprocess
import sys
import threading
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/month"))
import installing
from processes import Process, check, run, until, workplace
from studio import Files, Web, free_port
from world import TOP

MIB = 1 << 20

# The word by which each says that the game is ready.
READY = {"command": '"event":"saved"', "c": "play ", "node": "play ", "dotnet": "play ", "mono": "play "}
PACKAGES = {"node": "npm", "dotnet": "nuget", "mono": "unity"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--programs", default=str(TOP / "target/release"), help="the folder with patchswarm and the C library")
    add("--games", nargs="+", default=["20x262144", "1x1073741824", "50000x2048"], help="each as FILESxBYTES, with the mean size")
    add("--ways", nargs="+", default=list(READY), choices=READY, help="what to time")
    add("--repeats", type=int, default=3, help="runs of each way")
    add("--seed", type=int, default=1, help="of the files' sizes and bytes")
    return parser.parse_args()


def install_launchers(programs: Path, ways: list[str]) -> dict[str, str]:
    os.environ["PACKAGES"] = os.environ["OUT"] = os.path.abspath("packages")
    os.environ["NUGET_PACKAGES"] = os.path.abspath("nuget")
    for kind in [PACKAGES[way] for way in ways if way in PACKAGES]:
        subprocess.run([TOP / "scripts/package-bindings", kind, programs / "libpatchswarm_c.so"], check=True, stdout=sys.stderr)
    csharp = "csharp/example/Launcher.cs"
    examples = {"c": "c/example/game.c", "node": "node/example/launcher.js", "dotnet": csharp, "mono": csharp}
    return {way: getattr(installing, way)(TOP / "bindings" / examples[way]) for way in ways if way in examples}


def write_build(build: Path, files: int, size: int, draw: random.Random) -> None:
    for number in range(files):
        path = build / f"data/{number // 200}/{number}.pak"
        path.parent.mkdir(parents=True, exist_ok=True)
        left = size if files == 1 else int(draw.expovariate(1 / size))
        with path.open("wb") as file:
            for offset in range(0, left, MIB):
                file.write(draw.randbytes(min(MIB, left - offset)))


def time_update(line: str, ready: str) -> tuple[float, float]:
    """The seconds until the program's first line, and until the game is ready."""
    began = time.monotonic()
    with subprocess.Popen(shlex.split(line), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
        assert child.stdin and child.stdout
        print("update", file=child.stdin, flush=True)
        times = []
        for said in child.stdout:
            times.append(time.monotonic() - began)
            check(not said.startswith("error"), said)
            if ready in said:
                child.communicate()
                return times[0], times[-1]
    raise AssertionError(f"`{line}` has failed")


def time_game(shape: str, launchers: dict[str, str], args: argparse.Namespace) -> None:
    studio, times = Path(shape).resolve(), defaultdict(list)
    files, size = map(int, shape.split("x"))
    write_build(studio / "build", files, size, random.Random(args.seed))
    web = Web(("127.0.0.1", 0), partial(Files, directory=studio / "www"))
    threading.Thread(target=web.serve_forever, daemon=True).start()
    site, at_studio = f"http://127.0.0.1:{web.server_port}", f"env -C {studio} patchswarm"
    init = f"{at_studio} init --store www --product game --url {site} --origin 127.0.0.1:{free_port()} --open --json"
    pin = json.loads(Process(init).end())["game"]
    url, origin = f"{site}/live.channel", None

    def push(version: int) -> None:
        nonlocal origin
        (studio / "build/version").write_text(str(version))
        Process(f"{at_studio} push build --to live --version {version}").end()
        origin = origin or Process(f"{at_studio} serve --key keys/origin-0.key --state origin --json")
        until(lambda: json.loads(run(f"status {url} --install none --publisher {pin} --json"))["confirmed"], "the release", 0.5)

    def update(case: str, way: str) -> None:
        game = studio / way
        command = f"patchswarm update {url} --publisher {pin} --install {game} --quick --json"
        line = f"{launchers[way]} {url} {pin} {game} no-login nobody" if way in launchers else command
        first, ready = time_update(line, READY[way])
        times[case, way].append(ready)
        times["start", way].append(first)
        subprocess.run(["diff", "--brief", "--recursive", "--exclude", ".patchswarm", studio / "build", game], check=True)

    push(0)
    for repeat in range(args.repeats):
        ways = args.ways[repeat % len(args.ways) :] + args.ways[: repeat % len(args.ways)]
        for way in ways:
            shutil.rmtree(studio / way, ignore_errors=True)
            update("install", way)
            update("nothing", way)
        push(repeat + 1)
        for way in ways:
            update("hotfix", way)
    for case in ["start", "install", "nothing", "hotfix"]:
        each = {way: times[case, way] for way in args.ways}
        figures = {way: [round(pick(it), 3) for pick in (min, statistics.median, max)] for way, it in each.items()}
        print(json.dumps({"game": shape, "case": case, "least_median_most_s": figures}), flush=True)
    assert origin
    origin.kill()
    shutil.rmtree(studio)


def main() -> None:
    args = parse_arguments()
    programs = Path(args.programs).resolve()
    with workplace(str(programs), "launchers"):
        launchers = install_launchers(programs, args.ways)
        for shape in args.games:
            time_game(shape, launchers, args)


if __name__ == "__main__":
    main()
