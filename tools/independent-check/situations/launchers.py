"""What a launcher is promised, by the program and by the C library."""

import ctypes
import fcntl
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from .bench import MIB, Launch, expect, must, noise, programs, situation, until, web

ENDED = 5
USAGE, STOPPED = 2, 9


def fields(kind, names):
    return [(name, kind) for name in names.split()]


class Options(ctypes.Structure):
    _fields_ = fields(ctypes.c_size_t, "size") + fields(ctypes.c_char_p, "manifest publisher path state ticket listen mirrors")
    _fields_ += fields(ctypes.c_uint64, "linger_s up down budget deadline_s least disk_max")
    _fields_ += fields(ctypes.c_bool, "playing map_port correct_clock repair allow_older replace quick")
    _fields_ += fields(ctypes.c_char_p, "parts")


class Event(ctypes.Structure):
    _fields_ = fields(ctypes.c_int, "kind phase code") + fields(ctypes.c_uint64, "done total rate left")
    _fields_ += fields(ctypes.c_char_p, "message json")


class Installed(ctypes.Structure):
    _fields_ = [("ready", ctypes.c_bool), ("version", ctypes.c_char * 256)]


class Job:
    def __init__(self, library, launch, path, manifest=None, **more):
        names = dict(manifest=manifest or launch.manifest, publisher=launch.publisher, path=path)
        options = Options(size=ctypes.sizeof(Options), **{name: it.encode() for name, it in names.items()}, **more)
        self.library, self.handle, self.has_nulls = library, ctypes.c_void_p(), False
        start = library.patchswarm_update if launch.is_release else library.patchswarm_get
        assert start(ctypes.byref(options), ctypes.byref(self.handle)) == 0

    def call(self, name, *arguments):
        return getattr(self.library, f"patchswarm_{name}")(self.handle, *arguments)

    def event(self, timeout_ms):
        event = Event()
        if self.call("next_event", timeout_ms, ctypes.byref(event)):
            self.has_nulls |= event.message is None or event.json is None
        return event

    def ending(self):
        while (event := self.event(1000)).kind != ENDED:
            pass
        return event.code


def load():
    library = ctypes.CDLL(programs() / "libpatchswarm_c.so")
    library.patchswarm_next_event.restype = ctypes.c_bool
    return library


def seconds(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def process_state():
    """Its limits, and which of the ordinary signals it catches or ignores. The C library keeps higher ones for its threads."""
    masks = re.findall(r"Sig(?:Cgt|Ign):\s*(\w+)", Path("/proc/self/status").read_text())
    return [int(it, 16) & 0x7FFFFFFF for it in masks], Path("/proc/self/limits").read_text()


@situation
def the_c_library():
    launch, release = Launch("patch", noise(1, 4 * MIB)), Launch("v1", {"a": noise(2, 4 * MIB)}, [])
    before, printed, ours = process_state(), tempfile.TemporaryFile(), os.dup(2)
    os.dup2(printed.fileno(), 2)
    library, jobs = load(), []
    took = seconds(lambda: jobs.append(Job(library, launch, "out", down=8_000_000)))
    expect(
        "C3", took < 0.5 and max(seconds(lambda: jobs[0].event(0)) for _ in range(100)) < 0.1, "neither starting nor asking blocks", took
    )
    threads = [threading.Thread(target=lambda: [jobs[0].call(it) for it in ["pause", "resume"] * 50]) for _ in range(4)]
    [it.start() for it in threads], [it.join() for it in threads]
    expect("C3 C4", jobs[0].ending() == 0 and launch.is_at("out"), "a job that four threads steer ends well")
    expect("C4", jobs[0].event(0).kind == ENDED and not jobs[0].has_nulls, "the last event comes again, and no string is NULL")
    codes = []
    for kind in [launch, release] * 15:
        job = Job(library, kind, f"again-{kind.name}", down=100_000)
        job.event(100)
        job.call("stop") if len(codes) % 4 < 2 else None
        job.call("free")
        job = Job(library, kind, f"again-{kind.name}", down=100_000)
        job.event(200), job.call("stop"), codes.append(job.ending()), job.call("free")
    expect("C5 C4", set(codes) == {STOPPED}, "a job can start as soon as the last is freed", codes)
    os.dup2(ours, 2)
    expect("C2", process_state() == before and not os.fstat(printed.fileno()).st_size, "no handler, limit or output is left")


@situation
def asking_what_is_installed():
    v1 = Launch("v1", {"a": b"1", "b": b"1"}, [])
    v2, library = Launch("v2", {"a": b"2", "b": b"2"}, [v1]), load()

    def installed():
        answer = Installed()
        library.patchswarm_installed(b"game", ctypes.byref(answer))
        return answer.ready and answer.version.decode()

    expect("U13", not installed() and v1.install("game") and installed() == "v1", "a game is ready once it is installed")
    seen, calls = [], "rename,renameat2"
    while not seen or not v2.is_at("game") and len(seen) < 40:
        v1.install("game", "--allow-older")
        v2.fetch(
            "game", before=["strace", "-f", "-o", os.devnull, "-e", calls, "-e", f"inject={calls}:signal=KILL:when={len(seen) + 1}"]
        ).code()
        seen.append((installed(), "v1" if v1.is_at("game") else "v2" if v2.is_at("game") else "mixed"))
    expect("U13 1g", all(said in (False, true) for said, true in seen), f"and never while half updated, in {len(seen)} kills", seen)


@situation
def events_that_nobody_reads():
    launch, runs = Launch("patch", noise(1, 32 * MIB)), {}
    for name, mbit in ("finishes", 14), ("stop", 4), ("SIGTERM", 4):
        _, pipe = os.pipe()
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
        runs[name] = launch.fetch(name, f"--commands --down-mbit {mbit}", stdout=pipe, stderr=subprocess.DEVNULL)
    time.sleep(15)
    runs["stop"].order(command="stop")
    runs["SIGTERM"].process.send_signal(signal.SIGTERM)
    expect("E5", until(Path("finishes").exists, 30), "the download finishes")
    for promise, name in ("L4", "stop"), ("X2", "SIGTERM"):
        expect(promise, runs[name].code(15) == STOPPED, f"{name} is obeyed")


@situation
def limits_on_a_download():
    subprocess.run("ip link set lo mtu 1500; tc qdisc add dev lo root tbf burst 32k latency 60ms rate 20mbit", shell=True, check=True)
    launch = Launch("patch", noise(1, 64 * MIB))
    run = launch.fetch("out", "--commands --down-mbit 5")

    def mbit(after_s, over_s):
        def carried():
            return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])

        time.sleep(after_s)
        before = carried()
        time.sleep(over_s)
        return 8e-6 * (carried() - before) / over_s

    expect("L7", 3 < (rate := mbit(3, 6)) < 5.6, "--down-mbit 5 is kept to", rate)
    run.order(command="set_limits")
    expect("L7", (rate := mbit(3, 3)) > 15, "and can be lifted", rate)
    run.order(command="set_playing", playing=True)
    expect("L9 L11", 6 < (rate := mbit(4, 8)) < 14, "playing mode takes about half of a line of 20", rate)


@situation
def the_librarys_options():
    launch, library, key = Launch("patch", b"patch", serve=False), load(), ctypes.create_string_buffer(65)
    options = Options(size=8, manifest=launch.manifest.encode(), publisher=launch.publisher.encode(), path=b"out")
    expect("C8", library.patchswarm_get(ctypes.byref(options), ctypes.byref(ctypes.c_void_p())) == USAGE, "an unknown size is refused")
    code = library.patchswarm_peer_key(b"state", key)
    expect("C8", code == 0 and key.value.decode() == must("identity --state state"), "the library and the program give one key")


@situation
def changing_goals_and_budgets():
    url, launch = web(), Launch("patch", noise(1, 32 * MIB), serve=False)
    launch.serve("--up-mbit 8")
    run = launch.fetch("out", f"--commands --mirror {url}/patch --linger 5m")
    until(lambda: len(run.said("progress")) > 3, 10)
    expect("M3", not run.said("mirror_used", reason="behind"), "with no goal, it is never behind", run)
    run.order(command="set_goal", min_mbit=200)
    expect("L11", run.until("saved", 15) and run.said("mirror_used", reason="behind"), "`set_goal` brings in the mirror", run)
    run.order(command="set_upload_budget", bytes=1)
    expect("L11 L8", run.until("budget_spent", 5) and run.code(10) == 0, "`set_upload_budget` ends its linger", run)
