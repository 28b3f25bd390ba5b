"""What is put through the faults. `prepare` fills a home, `run` meets the fault, and `judge` says what is wrong after the power cut."""

import ctypes
import os
import shutil
import signal
import time
from pathlib import Path

from histories.recorder.disks import digest
from situations.bench import Launch, Run, is_anywhere, lay, look, noise, programs, rot, until
from situations.crashes import NEW, OLD, SAVE

PAK = noise(1, 20_000)
FOLDER = {"data/pak": PAK, "data/map": b"map", "empty": b"", "saves": None}
SMALL_BLOCKS, GENERATION = "--block-size 256", 32 * 256


def end(run, how):
    """The gate passes on SIGTERM, and kills at SIGUSR1."""
    run.process.send_signal(how)
    run.code()
    return run


def called_ready(install):
    """The version that a launcher would start without a look at its files, or None."""
    answer = ctypes.create_string_buffer(1024)
    code = ctypes.CDLL(programs() / "libpatchswarm_c.so").patchswarm_installed(bytes(install), answer)
    assert code == 0, f"patchswarm_installed gave {code}"
    return answer.raw[1:].split(b"\0")[0].decode() if answer.raw[0] else None


class Get:
    """A first download."""

    options, own = "", {}

    def __init__(self, name, content):
        self.launch = Launch(name, content, None, SMALL_BLOCKS)

    def prepare(self, home):
        pass

    def run(self, home, gate=()):
        run = self.launch.fetch(home / "game", self.options, before=gate)
        until(lambda: run.process.poll() is not None, 90)
        return end(run, signal.SIGUSR1)

    def claims(self, run):
        return run.process.returncode == 0 or run.said("saved")

    def is_torn(self, home):
        return (home / "game").exists() and not self.is_whole(home)

    def is_whole(self, home):
        return self.launch.is_at(home / "game", SAVE)

    def judge(self, home, first):
        if self.claims(first) and not self.is_whole(home):
            yield "it was called whole, and is not"
        if self.is_torn(home):
            yield "it is torn"
        second = self.run(home)
        if not (second.process.returncode == 0 and self.claims(second) and self.is_whole(home)):
            yield f"the next run did not finish it: {second}"
        yield from (f"{name} is lost" for name, data in self.own.items() if not is_anywhere(home, data))
        if SAVE.keys() <= self.own.keys() and look(home / "game/data/save") != digest(SAVE["data/save"]):
            yield "the save has left its place"


class Repair(Get):
    """A saved patch has an edit that kept the time, which is taken for rot. A folder has a save in it too."""

    def __init__(self, name, content):
        super().__init__(name, content)
        self.is_folder = content is not PAK
        self.own = dict(SAVE) if self.is_folder else {}

    def prepare(self, home):
        self.launch.install(home / "game")
        rot(lay(home / "game", SAVE) / "data/pak" if self.is_folder else home / "game")
        self.before = look(home / "game")

    def is_torn(self, home):
        return super().is_torn(home) and look(home / "game") != self.before

    def judge(self, home, first):
        yield from super().judge(home, first)
        # If the free room cannot be learnt, only the file's part of the damaged generation is kept.
        edited = bytes([PAK[0] ^ 1]) + PAK[1:]
        part = edited[: GENERATION - len(FOLDER["data/map"]) * self.is_folder]
        if not (is_anywhere(home, edited) or "statfs" in first.failed and is_anywhere(home, part)):
            yield "the edit is lost"


class SeedersRepair(Repair):
    """The same at a seeder, which repairs in place."""

    def run(self, home, gate=()):
        run = Run(f"seed {self.launch.manifest} {home}/game --state {home}/game.state", before=gate)
        # One that was whole before it started does not say `matched`.
        was_whole = self.is_whole(home)
        is_done = run.until("progress" if was_whole else "matched", 90)
        run.was_whole = was_whole
        # One that hangs must not pass by stopping nicely.
        return end(run, signal.SIGTERM if is_done else signal.SIGUSR1)

    def claims(self, run):
        return run.said("matched") or (run.was_whole and run.process.returncode == 0)

    def is_torn(self, home):
        return False


class Update(Get):
    """An update with a rewrite in place, of a game with mods and a save."""

    options, own = "--max-disk 390000", SAVE | {"data/map": b"my mod", "gone/edited": b"my edit"}

    def __init__(self, name):
        self.old = Launch(f"{name}-1", OLD | {"link": "data/same"}, [], SMALL_BLOCKS)
        self.launch = Launch(f"{name}-2", NEW | {"link": "data/map"}, [self.old], SMALL_BLOCKS)
        self.installed = lay(self.old.install(f"{name}-installed"), self.own)
        # An update reads a file again if it has only just been written. One always seems so and the other never, whenever a trial runs.
        for path, days in ("data/map", -1), ("gone/edited", 1):
            os.utime(self.installed / path, (time.time() + days * 86400,) * 2)

    def prepare(self, home):
        shutil.copytree(self.installed, home / "game", symlinks=True)

    def is_torn(self, home):
        versions = [look(it) for it in (self.old.build, self.launch.build, self.installed)]
        found, link = look(home / "game"), home / "game/link"
        is_link_wrong = os.path.lexists(link) and not (link.is_symlink() and os.readlink(link) in ("data/same", "data/map"))
        return is_link_wrong or any(path != "link" and all(it.get(path) != held for it in versions) for path, held in found.items())

    def judge(self, home, first):
        ready = called_ready(home / "game")
        if self.claims(first) and ready != self.launch.name:
            yield f"it was called whole, and the record says {ready}"
        if ready == self.launch.name and not self.is_whole(home) or ready == self.old.name and look(home / "game") != look(self.installed):
            yield f"the record says that {ready} is ready, and it is not"
        yield from super().judge(home, first)
        if called_ready(home / "game") != self.launch.name:
            yield "after the next run the record does not say that it is ready"


class QuickUpdate(Update):
    """The same, with the pak and the files that stay trusted by the record."""

    options = Update.options + " --quick"


class Install(Get):
    """A first install that is applied on threads, is watched while it is placed, and has no room to keep its download."""

    options = "--max-disk 7MiB"

    def __init__(self, name):
        self.launch = Launch(name, {"game": noise(2, 1 << 20), "data/pak": noise(3, 3 << 20)}, [], "--block-size 16KiB")

    def is_torn(self, home):
        found = look(home / "game") if (home / "game").exists() else {}
        return not found.items() <= look(self.launch.build).items()

    def judge(self, home, first):
        if called_ready(home / "game") and not self.is_whole(home):
            yield "the record says that it is ready, and it is not"
        yield from super().judge(home, first)


class Withdraw:
    """The fault is at the publisher, whose key and manifest are in the home."""

    def __init__(self, _):
        self.launches = {}

    def prepare(self, home):
        launch = self.launches[home] = Launch(f"{home.name}-patch", PAK, serve=False)
        shutil.copytree(launch.keys, home / "keys")

    def withdraw(self, keys, gate=()):
        run = Run(f"withdraw {keys}/patch.manifest --publisher-key {keys}/publisher.key", before=gate)
        run.code(90)
        return run

    def run(self, home, gate=()):
        self.launches[home].serve()
        return self.withdraw(home / "keys", gate)

    def is_refused(self, home, manifest):
        return Run(f"get {manifest} --output {home}-late").code(30) == 11

    def judge(self, home, first):
        launch = self.launches.pop(home)
        is_told = first.process.returncode == 0
        if not is_told and (second := self.withdraw(home / "keys")).process.returncode:
            yield f"the next run did not finish it: {second}"
        if not self.is_refused(home, launch.manifest):
            yield "the origin serves it"
        launch.origin.kill()
        shutil.rmtree(f"{home}-late.state", ignore_errors=True)
        if not self.is_refused(home, home / "keys/patch.manifest"):
            yield "the statement is not beside the manifest"


class WithdrawnOrigin(Withdraw):
    """The fault is at the origin that is told, whose state is in the home."""

    def serve(self, home, gate=()):
        launch = self.launches[home]
        run = Run(f"origin {launch.manifest} {launch.public} --key {launch.keys}/origin-0.key --state {home}/state", before=gate)
        run.until("started")
        return run

    def prepare(self, home):
        launch = self.launches[home] = Launch(f"{home.name}-patch", PAK, serve=False)
        shutil.copytree(launch.keys, f"{home}-keys")

    def run(self, home, gate=()):
        origin = self.serve(home, gate)
        is_up = origin.process.poll() is None
        origin.is_told = is_up and self.withdraw(Path(f"{home}-keys")).process.returncode == 0
        return end(origin, signal.SIGTERM)

    def judge(self, home, first):
        origin = self.serve(home)
        if not (first.is_told or first.said("withdrawn")) and (second := self.withdraw(Path(f"{home}-keys"))).process.returncode:
            yield f"the next run did not finish it: {second}"
        if not self.is_refused(home, self.launches.pop(home).manifest):
            yield "the origin has forgotten it"
        origin.kill()


JOBS = {
    "get-file": lambda name: Get(name, PAK),
    "get-folder": lambda name: Get(name, FOLDER),
    "repair-file": lambda name: Repair(name, PAK),
    "repair-folder": lambda name: Repair(name, FOLDER),
    "seeder-file": lambda name: SeedersRepair(name, PAK),
    "seeder-folder": lambda name: SeedersRepair(name, FOLDER),
    "update": Update,
    "quick-update": QuickUpdate,
    "install": Install,
    "withdraw": Withdraw,
    "withdrawn-origin": WithdrawnOrigin,
}
