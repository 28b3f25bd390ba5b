#!/usr/bin/env python3
"""Updates of a game of many small files, by turns with `find`, which takes one look at each file.

Each program gets a copy of the game. It checks that, takes a hotfix with --quick, and then has nothing to do.
The files' metadata is in the system's cache throughout. docs/performance.md has the figures.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import ON_LOOPBACK, PROGRAM, Launch, free_port

FILES_PER_FOLDER = 500


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--programs", type=Path, nargs="+", default=[PROGRAM], help="each `patchswarm` to measure; the first makes the releases")
    add("--files", type=int, default=200_000, help="of 2 KiB each")
    add("--dir", type=Path, default="/var/tmp", help="for the players")
    add("--studio-dir", type=Path, default="/dev/shm", help="for the build and the releases")
    add("--repeats", type=int, default=5, help="updates with nothing to do")
    return parser.parse_args()


def timed(*words: object) -> tuple[float, float]:
    """The seconds that a command takes, and its processor time."""

    def cpu_s() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, used = time.monotonic(), cpu_s()
    ended = subprocess.run([str(word) for word in words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if ended.returncode != 0:
        sys.exit(f"error: {words[0]} failed: {ended.stderr}")
    return round(time.monotonic() - began, 2), round(cpu_s() - used, 2)


def serve(launch: Launch, build: Path, out: Path, *options: object) -> Path:
    """Releases the build and starts its origin. Returns the manifest."""
    address, manifest = f"127.0.0.1:{free_port()}", out / "public/release.manifest"
    timed(launch.program, "release", build, "--origin", address, "--open", "--out", out, "--level", 1, *options)
    state = ["--state", out / "origin", "--key", out / "origin-0.key"]
    launch.start(["origin", manifest, manifest.parent, *state, "--no-http", "--listen", address]).wait_for("matched", 120)
    return manifest


def main() -> None:
    args = parse_arguments()
    with Launch(args.programs[0]) as launch:
        studio, home = launch.folder(args.studio_dir), launch.folder(args.dir)
        build, games = studio / "build", {program: home / str(number) for number, program in enumerate(args.programs)}
        paths = [build / f"data/level-{it // 10_000}/set-{it // FILES_PER_FOLDER}/asset-{it}.bin" for it in range(args.files)]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(2048))
        manifest, first = serve(launch, build, studio / "1"), games[args.programs[0]]
        figures: dict[str, list[tuple[float, float]]] = {}

        def update(name: str, *options: str) -> None:
            for program, game in games.items():
                taken = timed(program, "update", manifest, "--install", game, *ON_LOOPBACK, *options)
                figures.setdefault(f"{name}: {program}", []).append(taken)

        for game in games.values():
            timed("cp", "-r", build, game)
        os.sync()
        update("a full check")
        for path in paths[:: args.files // 3]:
            path.write_bytes(os.urandom(2048))
        manifest = serve(launch, build, studio / "2", "--keys", studio / "1", "--from", first)
        update("a quick hotfix", "--quick")
        for _ in range(args.repeats):
            update("nothing to do", "--quick")
            figures.setdefault("find -size", []).append(timed("find", first, "-size", "+1G"))
            figures.setdefault("find -printf", []).append(timed("find", first, "-printf", "%s %T@\\n"))
        for game in games.values():
            timed("diff", "--recursive", "--exclude", ".patchswarm", build, game)
        for name, runs in figures.items():
            print(json.dumps({"name": name, "seconds": [it[0] for it in runs], "cpu_s": [it[1] for it in runs]}))


if __name__ == "__main__":
    main()
