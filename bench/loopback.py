"""What the single-machine benchmarks share: a random patch, and real peers on loopback."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PROGRAM = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release/patchswarm"
MIB = 1 << 20
PIECE = 16 * MIB


class Launch(contextlib.ExitStack):
    """Peers and folders, all of which are gone when the `with` block ends."""

    def __init__(self, program: Path = PROGRAM) -> None:
        super().__init__()
        self.program = program

    def __enter__(self):
        if not self.program.is_file():
            sys.exit(f"error: {self.program} is missing; run `cargo build --release`")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return super().__enter__()

    def folder(self, parent):
        return Path(self.enter_context(tempfile.TemporaryDirectory("", "patchswarm-", parent)))

    def publish(self, patch, *options):
        self.patch, self.keys = patch, patch.parent / "launch"
        self.manifest = self.keys / "patch.manifest"
        origin = f"127.0.0.1:{free_port()}"
        command = [self.program, "publish", patch, "--origin", origin, "--out", self.keys, "--open"]
        subprocess.run([*command, *options], check=True, capture_output=True)

    def origin(self, *options):
        key = self.keys / "origin-0.key"
        return self.start(["origin", self.manifest, self.patch, "--key", key, *options])

    def seeder(self, patch, *options, prefix=()):
        return self.start(["seed", self.manifest, patch, *ON_LOOPBACK, *options], prefix)

    def player(self, output, *options):
        return self.start(["get", self.manifest, "--output", output, *ON_LOOPBACK, *options])

    def start(self, arguments, prefix=()):
        peer = Peer([*prefix, self.program, *map(str, arguments), "--json"])
        self.callback(peer.stop)
        return peer


ON_LOOPBACK = ("--listen", "127.0.0.1:0")


class Peer:
    """A `patchswarm` process, and its events, each with the time `at` which it was read."""

    def __init__(self, command):
        self.started_at, self.events, self.usage = time.monotonic(), [], None
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self):
        for line in self.process.stdout:
            self.events.append(json.loads(line) | {"at": time.monotonic()})

    def all(self, name):
        return [event for event in self.events if event["event"] == name]

    def wait_for(self, name, timeout_s):
        deadline = time.monotonic() + timeout_s
        while not self.all(name):
            if time.monotonic() > deadline or not self.listener.is_alive():
                sys.exit(f"error: a peer never said `{name}`; last it said {self.events[-1:]}")
            time.sleep(0.05)
        return self.all(name)[0]

    def figure(self, file, name):
        """A number from one of the process's files in /proc."""
        lines = Path(f"/proc/{self.process.pid}/{file}").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(name + ":"))

    def peak_rss_mib(self):
        return round(self.figure("status", "VmHWM") / 1024)

    def cpu_s(self):
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def stop(self):
        self.process.kill()
        self.process.wait()


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def write_random(path, size):
    with open(path, "wb") as file, ThreadPoolExecutor(4) as pool:

        def write(offset):
            piece = os.urandom(min(PIECE, size - offset))
            if os.pwrite(file.fileno(), piece, offset) < len(piece):
                raise OSError(f"{path.parent} is full")

        list(pool.map(write, range(0, size, PIECE)))


def evict(path):
    """Drops a file from the page cache, so that the next reader has to go to the disk."""
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
