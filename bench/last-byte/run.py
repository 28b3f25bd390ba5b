#!/usr/bin/env python3
"""How long a player waits after its last byte, when the patch does not fit in the page cache.

One origin serves `get` and `update` on loopback. Meanwhile this script keeps dropping the download from the
cache, as a patch of ten times the machine's memory would. Each program takes its turn, and every result is compared.
journal/measurements-by-build.md has the figures.
"""

import argparse
import contextlib
import filecmp
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import MIB, ON_LOOPBACK, PROGRAM, Launch, Peer, free_port, write_random

PAKS = 4
LOOK_EVERY_S = 0.02
EVICT_EVERY_S = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("programs", type=Path, nargs="*", default=[PROGRAM], help="each `patchswarm` to measure")
    add("--patch-mib", type=int, default=8192, help="its bytes are random")
    add("--mbit", type=int, default=1000, help="the player's downlink")
    add("--dir", type=Path, default="/var/tmp", help="for the player, on a real disk; it needs room for two patches")
    add("--studio-dir", type=Path, default="/dev/shm", help="for the origin; likewise")
    add("--commands", nargs="+", choices=["file", "folder", "update"], default=["file", "folder", "update"], help="which to time")
    add("--repeats", type=int, default=3, help="runs of each program")
    return parser.parse_args()


def evict_all(folder: Path) -> None:
    """What is still to be written stays, and its writing begins."""
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError), open(Path(parent, name), "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def serve(launch: Launch, program: Path, command: str, build: Path) -> list[object]:
    """Starts an origin. Returns the words that fetch from it, but for the place."""
    keys, source = launch.folder(build.parent) / "keys", build / "all.bin" if command == "file" else build / "paks"
    origin = ["--origin", f"127.0.0.1:{free_port()}", "--out", keys, "--open"]
    if command == "update":
        subprocess.run([program, "release", source, *origin, "--level", "1"], check=True, capture_output=True)
        manifest, source = keys / "public/release.manifest", keys / "public"
    else:
        subprocess.run([program, "publish", source, *origin], check=True, capture_output=True)
        manifest = keys / "patch.manifest"
    peer = Peer([program, "origin", manifest, source, "--key", keys / "origin-0.key", "--state", keys / "state", "--json"])
    launch.callback(peer.stop)
    peer.wait_for("matched", 600)
    return [program, "update", manifest, "--install"] if command == "update" else [program, "get", manifest, "--output"]


def time_one(words: list[object], home: Path, args: argparse.Namespace) -> dict[str, float]:
    options = [home / "game", *ON_LOOPBACK, "--down-mbit", args.mbit, "--record", home / "record", "--json"]
    player, evicted_at = Peer([str(word) for word in [*words, *options]]), 0.0
    try:
        while player.listener.is_alive() and not player.all("saved"):
            if time.monotonic() - evicted_at > EVICT_EVERY_S:
                evict_all(home)
                evicted_at = time.monotonic()
            time.sleep(LOOK_EVERY_S)
        saved_at = player.wait_for("saved", 0)["at"]
        player.process.wait(60)
    finally:
        player.stop()
    # The record's times are those of the machine's monotonic clock.
    lines = (home / "record").read_text().splitlines()
    last_byte_at = next(json.loads(line)["t_us"] for line in reversed(lines) if '"event":"recv"' in line) / 1e6
    return {"wait_s": round(saved_at - player.started_at, 2), "after_last_byte_s": round(saved_at - last_byte_at, 2)}


def check(game: Path, command: str, build: Path) -> None:
    pairs = [(build / "all.bin", game)] if command == "file" else [(pak, game / pak.name) for pak in (build / "paks").iterdir()]
    filecmp.clear_cache()
    if not all(filecmp.cmp(right, saved, shallow=False) for right, saved in pairs):
        sys.exit(f"error: {game} is wrong")


def main() -> None:
    args = parse_arguments()
    for command in args.commands:
        with Launch(args.programs[0]) as launch:
            build = launch.folder(args.studio_dir) / "build"
            (build / "paks").mkdir(parents=True)
            files = [build / "all.bin"] if command == "file" else [build / f"paks/{number}.pak" for number in range(PAKS)]
            for file in files:
                write_random(file, args.patch_mib * MIB // len(files))
            fetches = [serve(launch, program.resolve(), command, build) for program in args.programs]
            for _ in range(args.repeats):
                for program, words in zip(args.programs, fetches, strict=True):
                    home = launch.folder(args.dir)
                    figures = time_one(words, home, args)
                    check(home / "game", command, build)
                    for child in home.iterdir():
                        shutil.rmtree(child) if child.is_dir() else child.unlink()
                    print(json.dumps({"command": command, "program": str(program), **figures}), flush=True)


if __name__ == "__main__":
    main()
