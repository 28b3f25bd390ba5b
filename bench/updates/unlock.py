#!/usr/bin/env python3
"""The time from `unlock` to a playable game, beside unpacking the same files and hashing the game once.

    unlock.py WORK [GB]

The game has eight paks that compress to about half, of GB gigabytes in all, 2 by default. A sealed release is installed afresh, and
over a version that lacks two of them. The yardstick is `tar` with `zstd -d`, a sync, and `patchswarm verify`. WORK needs room for
four times the game.
"""
import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from common import PROGRAM, hashes, manifest, origin, quietly, release, update, update_command

ROUNDS = 3


def unlocked(out: Path, install: Path) -> float:
    """The seconds from the start of `unlock` until a waiting update has saved. The release is then sealed again."""
    statements = {path: path.read_bytes() for path in (out / "public").glob("*.statement")}
    with origin(out), subprocess.Popen(update_command(out, install), stdout=subprocess.PIPE) as waiting:
        assert waiting.stdout
        events = (json.loads(line)["event"] for line in waiting.stdout)
        assert "sealed" in events
        start = time.monotonic()
        keys = ["--key", out / "unlock.key", "--publisher-key", out / "publisher.key"]
        with subprocess.Popen([PROGRAM, "unlock", manifest(out), *map(str, keys)], stdout=subprocess.DEVNULL):
            assert "saved" in events
            seconds = time.monotonic() - start
        assert waiting.wait() == 0
    shutil.rmtree(out / "origin-0.key.state")
    for path, content in statements.items():
        path.write_bytes(content)
    return seconds


def unpacked(archive: Path, plain: Path, install: Path) -> float:
    start = time.monotonic()
    quietly(["tar", "--zstd", "-xf", archive, "-C", install])
    quietly(["sync", *install.glob("*.pak")])
    quietly([PROGRAM, "verify", manifest(plain), "--install", install])
    return time.monotonic() - start


def main(work: Path, gigabytes: float) -> None:
    old, new, install, archive = (work / name for name in ("old", "new", "install", "paks.tar.zst"))
    old.mkdir(parents=True)
    new.mkdir()
    names = [f"{number}.pak" for number in range(8)]
    for name in names:
        with open(new / name, "wb") as pak:
            pak.writelines(random.randbytes(4096) * 2 for _ in range(int(gigabytes * 1e9 / 8 / 8192)))
    for name in names[2:]:
        os.link(new / name, old / name)
    release(old, [], work / "first", "--level", "1", run=quietly)
    release(new, [old], work / "sealed", "--level", "1", "--keys", work / "first", "--sealed", run=quietly)
    release(new, [], work / "plain", "--level", "1", run=quietly)
    shutil.rmtree(work / "plain/public/objects")
    right = hashes(new)
    for case, changed in ("first install", names), ("update", names[:2]):
        quietly(["tar", "--zstd", "-cf", archive, "-C", new, *changed])
        for way in ["unlock", "tar"] * ROUNDS:
            install.mkdir()
            if case == "update":
                with origin(work / "first"):
                    update(work / "first", install)
            seconds = unlocked(work / "sealed", install) if way == "unlock" else unpacked(archive, work / "plain", install)
            assert hashes(install) == right
            shutil.rmtree(install)
            print(f"{case}, {way}: {seconds:.2f} s", flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]).resolve(), float(sys.argv[2]) if sys.argv[2:] else 2)
