"""What the situations share. Each runs in a folder and a network of its own, where whatever it starts ends with it."""

import json
import os
import random
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path

from histories.recorder.disks import tree

MIB = 1 << 20
PEERS = "get", "update", "seed", "origin"
SITUATIONS, ports, logs = {}, count(7400, 4), count()


def situation(function):
    SITUATIONS[function.__name__.replace("_", "-")] = function
    return function


def programs():
    return Path(os.environ["PROGRAMS"])


def expect(promise, holds, what, detail=""):
    print(f"held {promise}: {what}" if holds else f"BROKEN {promise}: {what}: {detail}", flush=True)


def until(holds, seconds):
    end = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < end:
        time.sleep(0.02)
    return result


def address():
    return f"127.0.0.1:{next(ports)}"


def noise(seed, length):
    return random.Random(seed).randbytes(length)


def lay(root, files):
    """Bytes make a file, a string a link, and None a folder."""
    for name, content in files.items():
        path = Path(root, name)
        (path if content is None else path.parent).mkdir(parents=True, exist_ok=True)
        if isinstance(content, str):
            path.symlink_to(content)
        elif content is not None:
            path.write_bytes(content)
    return Path(root)


def look(path):
    return tree(Path(path), ".patchswarm")


def is_anywhere(root, data):
    return any(path.is_file() and path.stat().st_size == len(data) and path.read_bytes() == data for path in Path(root).rglob("*"))


def rot(path, at=0):
    before = os.stat(path)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


class Run:
    """One process. A peer prints its events, and serves HTTP only if asked."""

    def __init__(self, line, before=(), env=None, program="patchswarm", plain=False, **pipes):
        words, self.log = line.split(), Path(f"log-{next(logs)}").absolute()
        if words[0] in (*PEERS, "attacker") and not plain:
            words += ["--json"] + ["--no-http"] * ("--http" not in words)
        with open(self.log, "w") as log:
            pipes = dict(stdin=subprocess.PIPE, stdout=log, stderr=log) | pipes
            self.process = subprocess.Popen([*map(str, before), programs() / program, *words], env=os.environ | (env or {}), **pipes)

    @property
    def text(self):
        return self.log.read_text()

    def said(self, event, **fields):
        lines = [json.loads(line) for line in self.text.split("\n")[:-1] if line.startswith("{")]
        return [line for line in lines if line.get("event") == event and fields.items() <= line.items()]

    def until(self, event, seconds=30, **fields):
        until(lambda: self.process.poll() is not None or self.said(event, **fields), seconds)
        return next(iter(self.said(event, **fields)), None)

    def order(self, **order):
        self.process.stdin.write(json.dumps(order).encode() + b"\n")
        self.process.stdin.flush()

    def code(self, seconds=60):
        """The exit code, or None if it had to be killed."""
        try:
            return self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return self.kill()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def memory_mib(self):
        return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]) >> 10

    def __str__(self):
        lines = [it for it in self.text.splitlines() if '"event":"progress"' not in it and '"event":"phase"' not in it]
        return f"exit {self.process.poll()}, {' '.join(lines)[-300:]}"


def must(line):
    run = Run(line)
    assert run.code() == 0, f"{line}: {run}"
    return run.text.strip()


class Launch:
    """An open patch of these bytes or files or, given `earlier` ones, a release."""

    def __init__(self, name, content, earlier=None, options="", at=None, serve=True, interval="1s"):
        self.name, self.at, self.is_release = name, at or address(), earlier is not None
        self.build = lay(".", {name: content}) / name if isinstance(content, bytes) else lay(name, content)
        self.keys, options = f"{name}.out", options + "".join(f" --from {it.build}" for it in earlier or ())
        said = must(
            f"{'release' if self.is_release else 'publish'} {name} --origin {self.at} --out {self.keys} --open --key-interval {interval} {options}"
        )
        self.publisher = re.search(r"publisher\s+([0-9a-f]{64})", said)[1]
        self.public = f"{self.keys}/public" if self.is_release else name
        self.manifest = f"{self.public}/release.manifest" if self.is_release else f"{self.keys}/patch.manifest"
        # An origin takes its folder for its source only if the publisher's key is there.
        self.origin = self.serve("--trust-disk" * ("--publisher-key" in options)) if serve else None

    def serve(self, options="", **how):
        self.origin = Run(f"origin {self.manifest} {self.public} --key {self.keys}/origin-0.key {options}", **how)
        assert self.origin.until("started"), self.origin
        return self.origin

    def fetch(self, path, options="", **how):
        verb, where = ("update", "--install") if self.is_release else ("get", "--output")
        return Run(f"{verb} {self.manifest} {where} {path} {options}", **how)

    def install(self, path, options=""):
        run = self.fetch(path, options)
        assert run.code() == 0, run
        return Path(path)

    def is_at(self, path, but=()):
        found = look(path)
        return ({name: it for name, it in found.items() if name not in but} if isinstance(found, dict) else found) == look(self.build)


def ask(url, method="GET"):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, method=method), timeout=5) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


class Files(BaseHTTPRequestHandler):
    """Serves the current folder, also as a proxy would. A path under /moved/ redirects to the server's `elsewhere`."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        path, wanted = Path(re.sub("^(http://[^/]*)?/", "", self.path.partition("?")[0])), re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        is_moved, data = self.path.startswith("/moved/"), b""
        self.send_response(302 if is_moved else 404 if not path.is_file() else 206 if wanted else 200)
        if is_moved:
            self.send_header("Location", self.server.elsewhere + self.path.removeprefix("/moved"))
        elif path.is_file():
            with open(path, "rb") as file:
                first, size = int(wanted[1]) if wanted else 0, path.stat().st_size
                data = os.pread(file.fileno(), int(wanted[2]) + 1 - first if wanted else size, first)
            self.send_header("Content-Range", f"bytes {first}-{first + len(data) - 1}/{size}")
        self.send_header("Content-Length", len(data))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass


def web(tls=None, elsewhere=None):
    server = ThreadingHTTPServer(("127.0.0.1", 0), Files)
    server.elsewhere, server.handle_error = elsewhere, lambda *_: None
    if tls:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"
