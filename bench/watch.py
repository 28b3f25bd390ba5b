"""Runs a launch and says what the machine did meanwhile: watch.py COMMAND...

It is for telling a slow swarm from a slow test bed, under `--net kernel` and as root. Each column
is four seconds. The last lines name where the peers' threads stood waiting for the kernel.
"""

import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

LOOK_S = 0.25
COLUMN_S = 4
PLACES_SHOWN = 8
# Every wait ends in these, so they say nothing about its cause.
PLUMBING = ("schedule", "wait", "rwsem", "sys_", "syscall", "vfs_", "folio_lock")


def read(path):
    """Processes come and go while we look."""
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def peers():
    return [path for path in Path("/proc").glob("[0-9]*") if read(path / "comm") == "patchswarm\n"]


def counters():
    """Running totals, scaled so that their growth in a second is in the unit of their name."""
    ticks = [int(word) for word in read("/proc/stat").split()[1:9]]
    cores = read("/proc/stat").count("\ncpu")
    user, nice, system, _, _, _, soft, stolen = (tick / cores for tick in ticks)
    totals = {"user %": user + nice, "system %": system, "softirq %": soft, "stolen %": stolen}
    for resource in ("cpu", "io", "memory"):
        some = read(f"/proc/pressure/{resource}").partition("total=")[2].split()
        totals[f"{resource} wait %"] = int(some[0]) / 1e4 if some else 0
    memory = dict(line.split() for line in read("/proc/vmstat").splitlines())
    totals["written MB/s"] = int(memory["pgpgout"]) * 1024 / 1e6
    return totals


def received(peer):
    return sum(int(line.split()[1]) for line in read(peer / "net/dev").splitlines() if "eth0" in line)


def blocked_threads(peer):
    for thread in (peer / "task").glob("*"):
        name, _, rest = read(thread / "stat").partition("(")[2].rpartition(") ")
        if rest.startswith("D"):
            frames = [line.split()[1].split("+")[0] for line in read(thread / "stack").splitlines()]
            frames = [frame for frame in frames if not any(word in frame for word in PLUMBING)]
            yield f"{name[:10]}: {' < '.join(frames[:3])}"[:90]


def main():
    launch = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL)
    while launch.poll() is None and not peers():
        time.sleep(LOOK_S)
    rows, places, seen = defaultdict(list), Counter(), {}
    while launch.poll() is None:
        start, before, looks = time.monotonic(), counters(), []
        while launch.poll() is None and time.monotonic() - start < COLUMN_S:
            looks.append([place for peer in peers() for place in blocked_threads(peer)])
            time.sleep(LOOK_S)
        took, blocked = time.monotonic() - start, Counter(sum(looks, []))
        now = {peer: received(peer) for peer in peers()}
        news = sum(max(0, count - seen.get(peer, 0)) for peer, count in now.items())
        seen = now
        rows["received MB/s"].append(news / 1e6 / took)
        for name, total in counters().items():
            rows[name].append((total - before[name]) / took)
        rows["blocked"].append(blocked.total() / max(1, len(looks)))
        places.update({place: count * took / len(looks) for place, count in blocked.items()})
    for name, row in rows.items():
        print(f"{name:13}", *(f"{value:3.0f}" for value in row))
    for place, seconds in places.most_common(PLACES_SHOWN):
        print(f"{seconds:.0f} s {place}")
    sys.exit(launch.returncode)


if __name__ == "__main__":
    main()
