"""Failed system calls, kills and power cuts at chosen moments, on a player who has files of their own."""

import collections
import os
import random
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from histories.recorder.disks import Ext4

from .bench import MIB, Launch, Run, expect, is_anywhere, lay, look, noise, rot, situation, until

CALLS = "statx,openat,read,pread64,getdents64,readlink,write,pwrite64,ftruncate,fallocate,fsync,fdatasync,syncfs,rename,renameat2"
CALLS += ",linkat,unlink,unlinkat,mkdir,mkdirat,rmdir,symlink,symlinkat,chmod,fchmod"
CHANGES = re.compile("write|sync|rename|link$|linkat|dir$|dirat|truncate")
TRIALS = 150
PAK = noise(1, 400_000)
OLD = {"data/pak": PAK, "data/map": b"map 1", "data/same": b"same", "gone/plain": b"a", "gone/edited": b"b", "kind": b"file"}
NEW = {"data/pak": PAK[200_099:] + b"more" + PAK[:200_000], "data/map": b"map 2", "data/same": b"same", "kind/inner": b"x"}
SAVE = {"data/save": b"my save"}


class Update:
    """An update with a rewrite in place, of a game with mods and a save."""

    own = SAVE | {"data/map": b"my mod", "gone/edited": b"my edit"}

    def __init__(self):
        self.old = Launch("v1", OLD, [], "--block-size 256")
        self.launch, self.options = Launch("v2", NEW, [self.old], "--block-size 256"), "--max-disk 390000"
        self.installed = lay(self.old.install("installed"), self.own)

    def prepare(self, game):
        shutil.copytree(self.installed, game)

    def torn(self, game):
        versions = [look(it) for it in (self.old.build, self.launch.build, self.installed)]
        return [path for path, it in look(game).items() if not any(version.get(path) == it for version in versions)]


class Repair:
    """The repair of a saved folder that has rotted, and has a save in it."""

    own, options = SAVE, ""

    def __init__(self):
        self.launch = Launch("folder", {"data/pak": PAK, "data/map": b"map", "empty": b"", "saves": None})

    def prepare(self, game):
        game.parent.mkdir(exist_ok=True)
        rot(lay(self.launch.install(game), self.own) / "data/pak")

    def torn(self, game):
        return []


def calls_made(job):
    home = Path("traced").absolute()
    job.prepare(home / "game")
    run = job.launch.fetch(home / "game", job.options, before=["strace", "-f", "-y", "-o", "trace", "-e", CALLS])
    assert run.code() == 0, run
    made = re.findall(rf'^(\d+) +(\w+)\((?:AT_FDCWD<[^>]*>, )?[^/\n]*{home}/([^">]*)', Path("trace").read_text(), re.M)
    return sorted({(call, path, nth + 1) for (_, call, path), count in collections.Counter(made).items() for nth in range(min(count, 8))})


def trial(job, number, call, path, nth, cuts_power):
    """One call fails, or the power does just before it. Returns what was wrong afterwards."""
    home, faults = Path(f"home-{number}").absolute(), []
    disk, game = Ext4(home) if cuts_power else None, home / "game"
    job.prepare(game)
    if disk:
        disk.sync()
    inject = f"inject={call}:{'signal=KILL' if disk else 'error=EIO'}:when={nth}"
    first = job.launch.fetch(game, job.options, before=["strace", "-f", "-o", os.devnull, "-P", home / path, "-e", call, "-e", inject])
    if first.code() not in (0, -9 if disk else 1):
        faults.append(str(first))
    if disk:
        if number % 2:
            lay(home, {"other": b"another program's sync commits every name"})
            subprocess.run(["sync", home / "other"], check=True)
        disk.cut_power()
    if first.said("saved") and not job.launch.is_at(game, SAVE):
        faults.append("it was saved, and is wrong")
    faults += [f"{it} is torn" for it in job.torn(game)]
    second = job.launch.fetch(game, job.options)
    if second.code() != 0 or not job.launch.is_at(game, SAVE) or not (game / "data/save").exists():
        faults.append(f"the next run did not finish it: {second}")
    faults += [f"{name} is lost" for name, data in job.own.items() if not is_anywhere(home, data)]
    disk.remove() if disk else shutil.rmtree(home)
    return faults and f"{call} {nth} on {path}: {'; '.join(faults)}"


def at_each_call(job, promise, cuts_power):
    calls = [it for it in calls_made(job) if not cuts_power or CHANGES.search(it[0])]
    drawn = random.sample(calls, min(TRIALS, len(calls)))
    with ThreadPoolExecutor(6) as pool:
        faults = list(filter(None, pool.map(lambda number: trial(job, number, *drawn[number], cuts_power), range(len(drawn)))))
    expect(promise, not faults, f"nothing is lost or wrong after {len(drawn)} of {len(calls)} calls", "\n    ".join(["", *faults[:6]]))


@situation
def failed_calls_in_an_update():
    at_each_call(Update(), "1f 1g U4 X1", cuts_power=False)


@situation
def failed_calls_in_a_repair():
    at_each_call(Repair(), "1f F3 X1", cuts_power=False)


@situation
def power_cuts_in_an_update():
    at_each_call(Update(), "X4 1c 1f 1g", cuts_power=True)


@situation
def power_cuts_in_a_repair():
    at_each_call(Repair(), "X4 1c 1f", cuts_power=True)


@situation
def power_cut_after_a_copy():
    """The player has just copied the game, so files that need no change are not on the disk yet."""
    v1 = Launch("v1", {"game": b"1", "pak": noise(1, 4 * MIB)}, [])
    v2, source = Launch("v2", {"game": b"2", "pak": noise(1, 4 * MIB)}, [v1]), v1.install("first")
    for launch, copied in (v1, source), (v2, source), (Launch("file", noise(2, MIB)), "file"):
        disk = Ext4(Path(f"disk-{launch.name}").absolute())
        subprocess.run(["cp", "-r", copied, disk.root / "game"], check=True)
        launch.install(disk.root / "game")
        disk.cut_power()
        expect("1c X1", launch.is_at(disk.root / "game"), f"{launch.name} is whole after exit 0 and a power cut")


@situation
def power_cut_in_a_long_download():
    launch, disk = Launch("patch", noise(1, 48 * MIB)), Ext4(Path("disk").absolute())
    first = launch.fetch("disk/out", "--down-mbit 4")
    until(lambda: len(first.said("progress")) >= 12, 30)
    had = first.said("progress")[-1]["verified_bytes"]
    time.sleep(65)
    first.kill()
    disk.cut_power()
    launch.origin.kill()
    second = launch.fetch("disk/out")
    until(lambda: len(second.said("progress")) >= 3, 10)
    has = second.said("progress")[-1]["verified_bytes"]
    expect("X4", has >= had > 0, "what was there 65 s before a power cut is kept", (had, has))
    launch.serve()
    expect("X4", second.code() == 0 and launch.is_at("disk/out"), "the same command finishes", second)


@situation
def power_cut_after_publishing():
    disk = Ext4(Path("disk").absolute())
    lay(".", {"game/file": noise(1, MIB)})
    for line in (
        "publish game --out disk/a --origin 127.0.0.1:1",
        "release game --out disk/b --origin 127.0.0.1:1",
        "identity --state disk/c",
    ):
        run = Run(line)
        assert run.code() == 0, run
        before = look("disk")
        disk.cut_power()
        # The spare copy of an identity is made again at the next start.
        lost = [path for path, it in before.items() if look("disk").get(path) != it and not path.endswith(("lock", "-spare.key"))]
        expect("K8", not lost, f"what `{line.split()[0]}` wrote survives a power cut", lost)
