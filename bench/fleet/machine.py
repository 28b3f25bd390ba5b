"""One machine's processes: it starts them, reads their events, and notes what they cost."""

import contextlib
import json
import os
import resource
import selectors
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path
from typing import Any

Json = dict[str, Any]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SAMPLE_EVERY_S = 5

# The programs under test yield to this script and to the CDN, so that full cores delay no reading of the clock.
NICENESS = 10


class Process:
    """Of its events only the latest progress of each release, and each other kind's first, are kept whole."""

    def __init__(self, role: str, name: str, child: "subprocess.Popen[bytes]", began: float) -> None:
        self.role, self.name, self.child, self.began = role, name, child, began
        self.ended: float | None = None
        self.unread = b""
        self.first: dict[str, Json] = {}
        self.progress: dict[str, Json] = {}
        self.marks: dict[str, float] = {}
        self.log: deque[str] = deque(maxlen=200)
        self.cpu_s, self.memory_mib, self.logged_at = 0.0, 0.0, began
        self.on_event: Callable[[Process, Json], None] = lambda *_: None

    def take(self, data: bytes, now: float) -> None:
        *lines, self.unread = (self.unread + data).split(b"\n")
        for line in lines:
            try:
                event = {**json.loads(line), "at": now}
            except (ValueError, TypeError):
                event = {}
            kind = event.setdefault("event", "")
            self.first.setdefault(kind, event)
            if kind == "progress":
                self.progress[event.get("patch", "")] = event
            elif kind not in ["census", "surroundings", "fetching", "checking", "decoded"]:
                self.log.append(f"{now:.1f} {line.decode(errors='replace')[:300]}")
            self.on_event(self, event)
        if self.progress and now - self.logged_at >= 2 * SAMPLE_EVERY_S:
            self.logged_at = now
            states = [f"{it['verified_bytes']} bytes, {it['links']} links, key age {it['key_age_ms']} ms" for it in self.progress.values()]
            self.log.append(f"{now:.1f} {'; '.join(states)}; {self.total('links_opened')} opened, {self.cpu_s:.1f} CPU-s")

    def links(self) -> int:
        return sum(it["links"] for it in self.progress.values()) if self.ended is None else 0

    def total(self, name: str) -> int:
        return sum(it["totals"][name] for it in self.progress.values())

    def measure(self) -> None:
        self.memory_mib = 0
        if self.ended is None:
            with contextlib.suppress(OSError):
                self.cpu_s = cpu_s(Path(f"/proc/{self.child.pid}"))
                resident, shared = map(int, Path(f"/proc/{self.child.pid}/statm").read_text().split()[1:3])
                self.memory_mib = (resident - shared) * resource.getpagesize() / 2**20

    def cpu_s_by_thread(self) -> Counter[str]:
        threads: Counter[str] = Counter()
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{self.child.pid}/task").iterdir():
                threads[(thread / "comm").read_text().strip()] += cpu_s(thread)  # type: ignore[assignment]
        return threads


def cpu_s(task: Path) -> float:
    return sum(map(int, (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13])) / TICKS_PER_S


def core_seconds() -> Json:
    """Of the cores that this script may use."""
    ours = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    rows = [list(map(int, words[1:9])) for words in map(str.split, Path("/proc/stat").read_text().splitlines()) if words[0] in ours]
    user, nice, system, idle, disk, irq, soft, stolen = (sum(it) / TICKS_PER_S for it in zip(*rows))
    return {"busy_s": user + nice + system + irq + soft, "idle_s": idle + disk, "stolen_s": stolen}


class Machine:
    def __init__(self, start: float) -> None:
        self.start = start
        self.processes: list[Process] = []
        self.samples: list[Json] = []
        self.selector = selectors.DefaultSelector()
        self.sample_more: Callable[[], Json] = dict
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        with contextlib.suppress(PermissionError):
            os.nice(-NICENESS)

    def now(self) -> float:
        return time.time() - self.start

    def spawn(self, role: str, name: str, words: list[str], stdin: int = subprocess.DEVNULL) -> Process:
        child = subprocess.Popen(words, stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        process = Process(role, name, child, self.now())
        self.selector.register(child.stdout or -1, selectors.EVENT_READ, process)
        self.processes.append(process)
        return process

    def run(self, role: str, name: str, line: str, through: list[str] | None = None, stdin: int = subprocess.DEVNULL) -> Process:
        return self.spawn(role, name, [*(through or []), "nice", f"-n{NICENESS}", "./patchswarm", *line.split(), "--json"], stdin)

    def of_role(self, role: str) -> list[Process]:
        return [it for it in self.processes if it.role == role]

    def repeat(self, look: Callable[[], None], pause_s: float) -> None:
        """For a look over the network, which may hang, and fails during the outage."""

        def go_on() -> None:
            while True:
                with contextlib.suppress(OSError, HTTPException):
                    look()
                time.sleep(pause_s)

        threading.Thread(target=go_on, daemon=True).start()

    def wait(self, until: float, is_done: Callable[[], object] = bool) -> None:
        while self.now() < until and not is_done():
            # Lines gather meanwhile, so that each wake-up reads many.
            time.sleep(0.05)
            for key, _ in self.selector.select(0):
                if data := os.read(key.fd, 1 << 16):
                    key.data.take(data, self.now())
                else:
                    self.selector.unregister(key.fileobj)
                    key.data.measure()
                    key.data.child.wait()
                    key.data.ended = self.now()
            if self.now() >= len(self.samples) * SAMPLE_EVERY_S:
                self.samples.append(self.sample())

    def sample(self) -> Json:
        figures = {**core_seconds(), **self.sample_more(), "bench cpu_s": time.process_time()}
        for process in self.processes:
            process.measure()
            own = {"cpu_s": process.cpu_s, "memory_mib": process.memory_mib, "links": process.links()}
            for name, value in (own | {it: process.total(it) for it in ["sent_bytes", "links_opened"]}).items():
                figures[f"{process.role} {name}"] = figures.get(f"{process.role} {name}", 0) + value
        return figures

    def stop(self) -> None:
        for process in self.processes:
            process.child.kill()
        for process in self.processes:
            process.child.wait()
