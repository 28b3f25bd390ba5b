#!/usr/bin/env python3
"""Kills a real update at each of its system calls, or keeps one running for somebody to cut the power.

    crashes.py kills FOLDER            needs strace
    crashes.py power DATA NOTES        run it, cut the power, and run it again; it goes on until the next cut
    crashes.py power DATA NOTES --end  after the last cut: checks, resumes, prints the tally and exits

DATA is on the disk that loses power. NOTES is on one that does not, and holds the releases and the log.
A broken promise prints VIOLATION, is noted in the log, and ends the script with 1.
"""
import collections
import concurrent.futures
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from common import MIB, PROGRAM, hashes, manifest, origin, quietly, release, update_command

SAVES = {"saves/slot-1": b"the player's own", "data/mod": b"this too"}
CALLS = "write,pwrite64,ftruncate,fallocate,fsync,fdatasync,syncfs,rename,renameat2,unlink,unlinkat,mkdir,mkdirat,rmdir,symlinkat,fchmod"


def make_releases(work, pak_len, small_files, *options):
    """Two versions, each released with a delta from the other. The pak's halves change places."""
    rng = random.Random(1)
    pak, half = rng.randbytes(pak_len), pak_len // 2 + 12_345
    paks = [pak, pak[half:] + rng.randbytes(pak_len // 50) + pak[:half]]
    same = rng.randbytes(50_000)
    for version, pak in enumerate(paks):
        files = {f"maps/{n}": rng.randbytes(5000) for n in range(small_files)}
        files |= {"data/pak": pak, "data/same": same, f"only-{version}/file": rng.randbytes(100)}
        write(work / f"v{version}", files)
        (work / f"v{version}/link").symlink_to(f"only-{version}/file")
    for version in (0, 1):
        release(work / f"v{version}", [work / f"v{1 - version}"], work / f"to-{version}", "--key-interval", "500ms", *options,
                run=quietly)


def write(root, files):
    for name, data in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(data)


def install_first_version(work, install):
    shutil.copytree(work / "v0", install, symlinks=True)
    write(install, SAVES)


def judge(work, install, must_hold=None):
    """Promises 1f and 1g, by this script's own hashes. Returns the state in a word, or raises."""
    versions, found = [hashes(work / f"v{version}") for version in (0, 1)], hashes(install)
    for name, data in SAVES.items():
        assert found.pop(name, None) and (install / name).read_bytes() == data, f"{name} is lost"
    for name, digest in found.items():
        assert any(version.get(name) == digest for version in versions), f"{name} is neither old nor new"
    assert must_hold is None or found == versions[must_hold], f"version {must_hold} was saved, and is not there"
    # The game's old files wait in `unjudged` only until an update ends.
    folders = {it.name for it in install.glob(".patchswarm/set-aside/*")} - ({"unjudged"} if must_hold is None else set())
    assert not folders, "one of the game's own files was not recognised"
    for number, version in enumerate(versions):
        verify = subprocess.run([PROGRAM, "verify", manifest(work / f"to-{number}"), "--install", install], capture_output=True)
        assert verify.returncode != 0 or found == version, "half an update passes `verify`"
    return "whole" if found in versions else "mixed" if "data/pak" in found else "pak absent"


def kills(work):
    make_releases(work, 400_000, 2, "--block-size", "256")
    with origin(work / "to-1"), concurrent.futures.ThreadPoolExecutor(6) as pool:
        for mode, options in (("staged", []), ("in place", ["--max-disk", "390000"])):
            groups = calls_made(work, options)
            jobs = [(call, paths, n) for (call, _), (paths, count) in groups.items() for n in range(1, count + 1)]
            states = pool.map(lambda job: kill_and_resume(work, options, job[0], *job[1]), enumerate(jobs))
            print(f"{mode}: {len(jobs)} calls; all resumed to the right tree, from {dict(collections.Counter(states))}")


def calls_made(work, options):
    """By call and thread, the paths that it touches in the install and how often. strace counts each thread apart."""
    install, trace = work / "traced", work / "trace"
    install_first_version(work, install)
    command = ["strace", "-f", "-y", "-o", trace, "-e", CALLS, *update_command(work / "to-1", install, *options)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    shutil.rmtree(install)
    groups = collections.defaultdict(lambda: (set(), 0))
    for thread, call, path in re.findall(rf'^(\d+) +(\w+)\([^/\n]*{install}([^">]*)', trace.read_text(), re.M):
        paths, count = groups[call, thread]
        groups[call, thread] = paths | {path}, count + 1
    return groups


def kill_and_resume(work, options, number, call, paths, nth):
    install = work / f"killed-{number}"
    install_first_version(work, install)
    command = update_command(work / "to-1", install, *options)
    only = [word for path in paths for word in ("-P", f"{install}{path}")]
    strace = ["strace", "-f", "-o", os.devnull, *only, "-e", call, "-e", f"inject={call}:signal=KILL:when={nth}"]
    ended = subprocess.run(strace + command, capture_output=True, timeout=120).returncode == 0
    state = judge(work, install, 1 if ended else None)
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=120)
    judge(work, install, 1)
    shutil.rmtree(install)
    return "not reached" if ended else state


def power(data, work, is_last):
    install, log = data / "game", work / "log"
    def note(*words):
        with open(log, "a") as file:
            print(*words, file=file, flush=True)
            os.fsync(file.fileno())
    def run(version, turn):
        note("begin", version, turn)
        in_place = ["--max-disk", "70MiB"] if turn % 4 < 3 else []
        child = subprocess.Popen(update_command(work / f"to-{version}", install, *in_place), stdout=subprocess.PIPE)
        for event in map(json.loads, child.stdout):
            if event["event"] == "saved" or event.get("done_bytes") == 0 and "phase" in event:
                note(event.get("phase", "saved"), version, turn)
        assert child.wait() == 0, f"the update failed: {event}"
        judge(work, install, version)

    if not log.exists():
        shutil.rmtree(work, ignore_errors=True)
        shutil.rmtree(install, ignore_errors=True)
        make_releases(work, 120 * MIB, 100)
        install_first_version(work, install)
        os.sync()
        note("ready", 0, 0)
    lines = [line.split() for line in log.read_text().splitlines()]
    phase, version, turn = next((w[0], int(w[1]), int(w[2])) for w in reversed(lines) if w[0] not in ("cut", "VIOLATION"))
    try:
        state = judge(work, install, version if phase in ("saved", "ready") else None)
        if phase != "ready":
            note("cut", phase, state)
        if state == "pak absent":  # As after a withdrawal, no origin runs.
            run(version, turn)
        with origin(work / "to-0"), origin(work / "to-1"):
            run(version, turn)
            while not is_last:
                time.sleep(0.3)  # Some cuts should come just after a save.
                version, turn = 1 - version, turn + 1
                run(version, turn)
    except AssertionError as error:
        note("VIOLATION", error)
        sys.exit(f"VIOLATION: {error}")
    lines = log.read_text().splitlines()
    tally = collections.Counter(line for line in lines if line.startswith(("cut", "VIOLATION")))
    print(f"{turn} updates;", dict(tally))
    sys.exit(any(line.startswith("VIOLATION") for line in lines))


if __name__ == "__main__":
    folders = [Path(word).resolve() for word in sys.argv[2:] if word != "--end"]
    if sys.argv[1:2] == ["kills"] and len(folders) == 1:
        kills(folders[0])
    elif sys.argv[1:2] == ["power"] and len(folders) == 2:
        power(folders[0], folders[1] / "power-cuts", "--end" in sys.argv)
    else:
        sys.exit(__doc__)
