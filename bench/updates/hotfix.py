#!/usr/bin/env python3
"""What three weekly releases and a one-line hotfix cost servers and players, with `release --base`.

    hotfix.py WORK [GB]

The game is four versions of Panda3D, which pip fetches, as one stored pak, and three paks of noise that bring it to GB
gigabytes, 3 by default. The hotfix puts a line into the start of a pak of noise. WORK needs room for four times that.
"""
import json
import random
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

from common import MIB, first, hashes, manifest, origin, release, update, update_command
from pairs import unpack

VERSIONS = "1.10.11", "1.10.12", "1.10.13", "1.10.14"


def size(folder: Path) -> int:
    return sum(it.stat().st_size for it in folder.rglob("*") if it.is_file())


def set_engine(work: Path, build: Path, version: str) -> None:
    unpack(work, "panda3d", version, "tar", work / "engine", python="3.10")
    (work / "engine/pak").replace(build / "engine.pak")
    (work / "engine").rmdir()


def publish(work: Path, name: str, base: Path | None) -> Path:
    """Its public folder then gets the base's objects too, as a server's has."""
    out = work / name
    _, cpu, peak = release(work / "build", [], out, "--name", name, *(["--base", base / "public", "--keys", base] if base else []))
    added = size(out / "public")
    print(f"{name}: adds {added / 1e6:.2f} MB ({added / size(work / 'build'):.3%} of the game), with a manifest of "
          f"{manifest(out).stat().st_size / 1e6:.2f} MB; {cpu:.0f} CPU-s, {peak:.0f} MiB", flush=True)
    if base:
        subprocess.run(["cp", "-rln", base / "public/objects", out / "public"], check=True)
    return out


def fetched(work: Path, out: Path, install: Path) -> int:
    with origin(out):
        events, _ = update(out, install)
    assert hashes(install) == hashes(work / "build")
    shutil.rmtree(install)
    return int(first(events, "saved")["swarm_bytes"])


def fetch_most(out: Path, install: Path, wanted: float) -> int:
    """Stops an update once it has this many bytes, and returns how many it last reported."""
    had = 0
    with origin(out), subprocess.Popen(update_command(out, install, "--down-mbit", "800"), stdout=subprocess.PIPE) as child:
        assert child.stdout
        for line in child.stdout:
            event: dict[str, Any] = json.loads(line)
            if event["event"] == "progress":
                if had < wanted <= event["verified_bytes"]:
                    child.terminate()
                had = event["verified_bytes"]
    return had


def main(work: Path, gigabytes: float) -> None:
    build, install, out = work / "build", work / "install", None
    build.mkdir(parents=True)
    for number in range(3):
        rng = random.Random(number)
        with open(build / f"{number}.pak", "wb") as pak:
            pak.writelines(rng.randbytes(MIB) for _ in range(int((gigabytes - 0.15) * 1e9 / 3 / MIB)))
    for version in VERSIONS:
        set_engine(work, build, version)
        out = publish(work, version, out)
    assert out
    for version in VERSIONS[:-1]:
        subprocess.run(["cp", "-rl", build, install], check=True)
        set_engine(work, install, version)
        print(f"a player of {version} fetches {fetched(work, out, install) / 1e6:.2f} MB", flush=True)

    subprocess.run(["cp", "-rl", build, install], check=True)
    with open(build / "0.pak", "rb") as old, open(work / "fixed", "wb") as new:
        new.write(b"if (player == null) return;\n")
        shutil.copyfileobj(old, new)
    (work / "fixed").replace(build / "0.pak")
    hotfix = publish(work, "hotfix", out)
    print(f"a player of {VERSIONS[-1]} fetches {fetched(work, hotfix, install)} bytes", flush=True)
    whole = fetched(work, hotfix, install)
    had = fetch_most(out, install, 0.6 * whole)
    rest = fetched(work, hotfix, install)
    print(f"a new player fetches {whole / 1e6:.0f} MB; one who had {had / 1e6:.0f} MB of the base fetches {rest / 1e6:.0f} more, "
          f"and so keeps {(whole - rest) / had:.1%}")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]).resolve(), float(sys.argv[2]) if sys.argv[2:] else 3)
