"""Runs the shipped commands, and waits for their events."""

import atexit
import contextlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

Event = dict[str, Any]
T = TypeVar("T")

PATIENCE_S = 150  # Only a hang reaches it, however busy the machine.

STARTED: list["Process"] = []


def check(holds: object, otherwise: str) -> None:
    if not holds:
        raise AssertionError(otherwise)


def until(look: Callable[[], T | None], what: str, pause_s: float = 0.01) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        check(time.monotonic() < deadline, f"it never happened: {what}")
        time.sleep(pause_s)
    return found


class Process:
    """One command line. It is killed when the script ends, and what it prints stays in logs/."""

    def __init__(self, line: str) -> None:
        self.line = line
        self.lines: list[str] = []
        self.events: list[Event] = []
        self.times: list[float] = []
        self.log = tempfile.NamedTemporaryFile("a", 1, dir="logs", prefix=f"{time.time():.3f}-", delete=False)
        print(line, file=self.log)
        pipe = subprocess.PIPE
        self.child = subprocess.Popen(shlex.split(line), stdin=pipe, stdout=pipe, stderr=self.log, text=True)
        self.began = time.monotonic()
        atexit.register(self.kill)
        STARTED.append(self)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        for line in self.child.stdout or []:
            self.log.write(line)
            self.lines.append(line)
            # A kill may cut the last line short.
            if line.startswith("{") and line.endswith("\n"):
                self.times.append(time.monotonic())
                self.events.append(json.loads(line))

    def said(self, name: str, **fields: object) -> list[Event]:
        return [it for it in self.events if it["event"] == name and all(it.get(key) == fields[key] for key in fields)]

    def expect(self, name: str, holds: Callable[[Event], bool] = bool, **fields: object) -> Event:
        def look() -> Event | None:
            is_running = self.reader.is_alive()
            found = next(filter(holds, self.said(name, **fields)), None)
            check(found or is_running, f"{self} ended without {name} {fields}")
            return found

        return until(look, f"{name} {fields} from {self}")

    def order(self, command: str, **fields: object) -> None:
        print(json.dumps({"command": command, **fields}), file=self.child.stdin, flush=True)

    def end(self, *codes: int) -> str:
        """Waits for it to exit with one of these codes, or with 0, and returns what it printed."""
        until(lambda: not self.reader.is_alive(), f"the end of {self}")
        check(self.child.wait() in (codes or [0]), f"{self} exited with {self.child.returncode}")
        return "".join(self.lines).strip()

    def stop(self, *codes: int) -> None:
        check(self.child.poll() is None, f"{self} had ended by itself")
        self.child.terminate()
        self.end(*codes)

    def kill(self) -> None:
        self.child.kill()
        self.child.wait()

    def __str__(self) -> str:
        with open(self.log.name) as log:
            return f"`{self.line}` (its last words: {log.read()[-600:]!r})"


def start(line: str) -> Process:
    return Process(f"patchswarm {line}")


def run(line: str, *codes: int) -> str:
    return start(line).end(*codes)


@contextlib.contextmanager
def workplace(programs: str, name: str) -> Iterator[None]:
    """Works in a new folder, with the `programs` on the path and none of the user's proxies, options or credentials."""
    os.environ["PATH"] = f"{os.path.abspath(programs)}:{os.environ['PATH']}"
    for variable in [it for it in os.environ if it.lower().endswith("_proxy") or it.startswith(("PATCHSWARM_", "AWS_"))]:
        del os.environ[variable]
    # So that the processes are killed then too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = tempfile.mkdtemp(prefix=f"patchswarm-{name}-")
    os.chdir(folder)
    os.mkdir("logs")
    print(f"{name}: in {folder}, which is left there if it fails.", flush=True)
    yield
    for process in STARTED:
        process.kill()
    # A scene may have mounted files in it.
    mounts = [line.split()[1] for line in Path("/proc/mounts").read_text().splitlines() if line.split()[1].startswith(f"{folder}/")]
    for mount in reversed(mounts):
        subprocess.run(["umount", "--lazy", mount], check=True)
    shutil.rmtree(folder, ignore_errors=True)
