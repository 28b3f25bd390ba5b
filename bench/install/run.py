#!/usr/bin/env python3
"""A first install by turns with `curl | zstd | tar`, sync and b3sum, and then two hotfixes of one line.

The game is paks, half of them this machine's libraries and half random bytes, and a script. One hotfix
changes the script and the other a pak. Each is timed in full and with --quick. Every result is hashed.
It needs root, nginx, curl, zstd, b3sum, openssl and iproute2. docs/performance.md has the figures.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from loopback import MIB, PROGRAM
from memory_limit import confine
from rival import PLAYER_ADDRESS, SERVER_ADDRESS, URL, Bench, Figures, Process, Side, Words, run

RIVAL_SCRIPT = """
mkdir "$2" && cd "$2"
curl --silent --show-error --fail --noproxy '*' --cacert "$1" "$3" | zstd --decompress | tar --extract
sync -- * .
b3sum --check --quiet "$4"
echo '{"event": "saved"}'
"""

LAUNCHER_SCRIPT = """
set -o pipefail
cd "$(mktemp -d "$0-XXXX")"
"$@" < /dev/null | sed -un 's/.*ready to play$/{"event": "saved"}/p'
"""

HOTFIXES = {"script": "game.lua", "pak": "0.pak"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--program", type=Path, default=PROGRAM, help="the `patchswarm` to measure")
    add("--game-mib", type=int, default=3072, help="in all")
    add("--paks", type=int, default=12, help="of equal size")
    add("--dir", type=Path, default="/var/tmp", help="for the player; it needs room for two games")
    add("--studio-dir", type=Path, default="/dev/shm", help="for the build and the servers; four games")
    add("--cores", type=int, default=4, help="at each end of the link")
    add("--gbit", type=float, help="the link's rate, if it is to have a limit")
    add("--memory-mib", type=int, help="the player's, page cache included, if it is to have a limit")
    add("--cgroup", type=Path, help="make that limit's cgroup under this one, not under our own")
    add("--repeats", type=int, default=3, help="installs by each program; with 0, just one of ours")
    add("--level", type=int, default=12, help="of the first release's compression")
    add("--launchers", type=Path, nargs="+", help="time these example launchers by turns with the command, and nothing else")
    add("--hotfixes", nargs="*", choices=HOTFIXES, default=list(HOTFIXES), help="which to time")
    return parser.parse_args()


def library_bytes() -> Iterator[bytes]:
    """Without end. Each round has other byte values, so that it compresses as well and repeats nothing."""
    paths = sorted(path for path in Path("/usr/lib").rglob("*.so*") if path.is_file() and not path.is_symlink())
    for turn in itertools.count():
        values = bytes((value * (2 * (turn // 256) + 1) + turn) % 256 for value in range(256))
        for path in paths:
            with open(path, "rb") as file:
                while len(part := file.read(MIB)) == MIB:
                    yield part.translate(values)


class Installs(Bench):
    """A game that an origin, a seeder and nginx all serve, until `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack, args: argparse.Namespace) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.program, cores = args.program.resolve(), sorted(os.sched_getaffinity(0))
        self.folder, home = (
            Path(stack.enter_context(tempfile.TemporaryDirectory("", "patchswarm-", parent))).resolve()
            for parent in (args.studio_dir, args.dir)
        )
        self.build, self.sums, self.game = self.folder / "build", self.folder / "sums", home / "game"
        each = max(1, min(args.cores, len(cores) // 2))
        self.server, self.player = Side(stack, cores[:each]), Side(stack, cores[-each:])
        self.link(args.gbit)
        self.prefix = confine(stack, args.cgroup, args.memory_mib * MIB) if args.memory_mib else []
        self.make_build(args.game_mib, args.paks)
        if args.repeats and not args.launchers:
            run("sh", "-ec", 'tar --create -C "$0" . | zstd "-$2" -T0 > "$1"', self.build, self.folder / "patch.bin", args.level)
            self.nginx = self.start_nginx(stack)
        self.sources, self.releases = stack.enter_context(contextlib.ExitStack()), 0

    def make_build(self, mib: int, paks: int) -> None:
        self.build.mkdir()
        (self.build / "game.lua").write_text("".join(f"rule_{number} = {number}\n" for number in range(5000)))
        libraries = library_bytes()
        for number in range(paks):
            with open(self.build / f"{number}.pak", "wb") as pak:
                for place in range(mib // paks):
                    pak.write(next(libraries) if place // 16 % 2 else os.urandom(MIB))
        self.size = sum(path.stat().st_size for path in self.build.iterdir())

    def release(self, *options: object) -> Words:
        """Releases the build as it is now, in place of the last release. Returns the command that installs it."""
        self.sources.close()
        last, out = (self.folder / f"release-{self.releases + step}" for step in (0, 1))
        self.releases += 1
        keys = ["--keys", last] if last.exists() else []
        said = run(self.program, "release", self.build, "--origin", f"{SERVER_ADDRESS}:7400", "--open", "--out", out, *keys, *options)
        self.publisher = next(line.split()[1] for line in said.splitlines() if line.startswith("publisher "))
        shutil.rmtree(last, ignore_errors=True)
        self.sums.write_text(run("sh", "-ec", 'cd "$0"; b3sum -- *', self.build))
        manifest = out / "public/release.manifest"

        def serve(command: str, *options: object) -> Process:
            words = [self.program, command, manifest, manifest.parent, "--state", out / command, "--json", *options]
            source = Process(self.sources, [*self.server.enter, *words])
            source.wait_for("matched" if self.size > 600 * MIB else "started")
            return source

        # Its uplink is enough for keys and tags, and for next to no blocks.
        serve("origin", "--key", out / "origin-0.key", "--no-http", "--up-mbit", 20)
        seeder = serve("seed", "--listen", f"{SERVER_ADDRESS}:7401").wait_for("started")
        peer = ["--peer", f"{seeder['peer']}@{seeder['listen']}", "--listen", f"{PLAYER_ADDRESS}:0", "--upload-budget", 0]
        return [self.program, "update", manifest, "--install", self.game, "--json", *peer]

    def time(self, command: Words) -> Figures:
        """From the command's start until the game is ready."""
        run("sync", "--file-system", self.game.parent)
        with contextlib.ExitStack() as stack:
            began = time.monotonic()
            player = Process(stack, [*self.player.enter, *self.prefix, *command])
            seconds, usage = player.wait_for("saved")["at"] - began, player.wait()
        if player.child.returncode != 0:
            sys.exit("error: a player failed after it had saved")
        run("sh", "-ec", 'cd "$0"; b3sum --check --quiet "$1"', self.game, self.sums)
        phases = (event for event in player.events if event["event"] == "phase" and event["done_bytes"] == 0)
        print(*(f"{it['phase']} at {it['at'] - began:.2f}," for it in phases), f"ready at {seconds:.2f} s", file=sys.stderr)
        return {
            "seconds": seconds,
            "cpu_s": usage.ru_utime + usage.ru_stime,
            "peak_mib": usage.ru_maxrss / 1024,
            "games_written": usage.ru_oublock * 512 / self.size,
            "games_read": usage.ru_inblock * 512 / self.size,
        }

    def install(self, command: Words) -> Figures:
        shutil.rmtree(self.game, ignore_errors=True)
        return self.time(command)

    def first_installs(self, repeats: int, level: int) -> dict[str, Any]:
        rival = ["sh", "-ec", RIVAL_SCRIPT, "sh", self.folder / "cert.pem", self.game, URL, self.sums]
        update = self.release("--level", level)
        # A seeder hashes each generation when it first serves it, which is once in its life.
        first = self.install(update)
        if not repeats:
            return {"patchswarm": medians([first])}
        pairs = [(self.install(rival), self.install(update)) for _ in range(repeats)]
        theirs, ours = (medians(runs) for runs in zip(*pairs))
        return {"rival": theirs, "patchswarm": ours, "time_over_rival": round(ours["seconds"] / theirs["seconds"], 2)}

    def with_launchers(self, launchers: Sequence[Path], repeats: int, level: int) -> dict[str, Any]:
        """The examples take no options, so each program learns of the seeder from the origin."""
        update = self.release("--level", level)
        manifest, publisher = update[2], self.publisher
        commands: dict[str, Words] = {"command": [self.program, "update", manifest, "--install", self.game, "--json"]}
        for path in launchers:
            commands[path.name] = ["bash", "-ec", LAUNCHER_SCRIPT, self.game, path.resolve(), "update", manifest, publisher, self.game]
        self.install(update)
        turns = [[self.install(command) for command in commands.values()] for _ in range(repeats)]
        return {name: medians(runs) for name, runs in zip(commands, zip(*turns))}

    def hotfix(self, name: str, *options: str) -> dict[str, Any]:
        with open(self.build / name, "r+b") as file:
            file.seek(os.path.getsize(self.build / name) // 2)
            file.write(f"hotfix = {self.releases}\n".encode())
        return medians([self.time([*self.release("--from", self.game, "--level", 1), *options])])


def medians(runs: Sequence[Figures]) -> dict[str, Any]:
    figures = {name: round(statistics.median(it[name] for it in runs), 2) for name in runs[0]}
    return {**figures, "each_s": [round(it["seconds"], 2) for it in runs]}


def main() -> None:
    args = parse_arguments()
    with contextlib.ExitStack() as stack:
        bench = Installs(stack, args)
        if args.launchers:
            print(json.dumps(bench.with_launchers(args.launchers, args.repeats, args.level)))
            return
        figures = bench.first_installs(args.repeats, args.level)
        for kind in args.hotfixes:
            figures[f"hotfix_to_a_{kind}"] = bench.hotfix(HOTFIXES[kind])
            if "--quick" in run(args.program, "update", "--help"):
                figures[f"quick_hotfix_to_a_{kind}"] = bench.hotfix(HOTFIXES[kind], "--quick")
        print(json.dumps(figures))


if __name__ == "__main__":
    main()
