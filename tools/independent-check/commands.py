"""Uses a patchswarm program carelessly or with ill will, and compares what happens with docs/reference.md."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM = os.path.abspath(sys.argv[1])
PATCH = os.urandom(3_000_001)
started, failures = [], []


def expect(holds, what, detail=""):
    print(f"    {'ok    ' if holds else 'WRONG '} {what} {'' if holds else detail}", flush=True)
    if not holds:
        failures.append(what)


def start(line):
    with open(f"log-{len(started)}", "w") as log:
        started.append(subprocess.Popen([PROGRAM, *line.split()], stdout=log, stderr=log))
    return started[-1]


def wait_for_origin():
    """An origin that lost its port to another program would otherwise look like a download that hangs."""
    deadline = time.monotonic() + 30
    while '"started"' not in Path("log-0").read_text():
        assert started[0].poll() is None and time.monotonic() < deadline, Path("log-0").read_text()
        time.sleep(0.01)


def exits(codes, what, line):
    try:
        done = subprocess.run([PROGRAM, *line.split()], capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired:
        return expect(False, what, "(still running after 30 s)")
    expect(done.returncode in codes, what, f"(exit {done.returncode}: {done.stderr.strip()[-300:]})")
    return done.stdout


def holds(path, data):
    return Path(path).is_file() and Path(path).read_bytes() == data


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def admitted(state, manifest="a/patch.manifest"):
    key = subprocess.check_output([PROGRAM, "identity", "--state", state], text=True).strip()
    issuer = Path(manifest).with_name("admission.key")
    Path(state + ".ticket").write_bytes(subprocess.check_output([PROGRAM, "ticket", manifest, key, "--key", issuer]))
    return f"{manifest} --state {state} --ticket {state}.ticket --listen 127.0.0.1:0"


def publishing(address):
    Path("patch").write_bytes(PATCH)
    Path("other").write_bytes(PATCH[::-1])
    Path("empty").touch()
    for path, out in (("patch", "a"), ("other", "b"), ("empty", "e")):
        exits([0], f"publish {path}", f"publish {path} --origin {address} --out {out} --key-interval 500ms")
    manifest = Path("a/patch.manifest").read_bytes()
    exits([1, 5], "publish over a launch", f"publish other --origin {address} --out a")
    expect(holds("a/patch.manifest", manifest), "which is left alone")
    expect(all(f.stat().st_mode & 0o077 == 0 for f in Path("a").glob("*.key")), "secrets are the owner's only")
    for option in ("--key-interval 0s", "--block-size 1000", "--block-size 2MiB", "--max-skew 9999h", "--origin nowhere"):
        exits([2], f"publish {option}", f"publish patch --origin {address} --out c {option}")
    Path("tree").mkdir()
    os.symlink("../patch", "tree/link")
    exits([1, 2], "publish a folder that holds a link", f"publish tree --origin {address} --out c")
    for what, data in (("head", flipped(manifest, 60)), ("values", flipped(manifest, len(manifest) - 1)),
                       ("length", manifest[:-1]), ("end", manifest + b"\0")):
        Path("bad.manifest").write_bytes(data)
        exits([3], f"a manifest with its {what} changed", "get bad.manifest --output x")
    exits([3], "the patch in place of the manifest", "get patch --output x")
    exits([10], "noise as a proof", "evidence verify a/patch.manifest patch")
    exits([4], "a ticket from the wrong key", f"ticket a/patch.manifest {'58' + '66' * 31} --key b/admission.key")
    exits([4], "an origin with the wrong key", "origin a/patch.manifest patch --key b/origin-0.key --no-http")
    exits([5], "an origin with the wrong file", "origin a/patch.manifest other --key a/origin-0.key --no-http")
    expect(holds("other", PATCH[::-1]), "which is left alone")


def getting(address):
    me = admitted("me")
    admitted("you")
    exits([4], "no ticket", "get a/patch.manifest --output x --state me")
    exits([4], "another's ticket", "get a/patch.manifest --output x --state me --ticket you.ticket")
    exits([4], "another patch's ticket", "get b/patch.manifest --output x --state me --ticket me.ticket")
    exits([5], "an output that is in the way", f"get {me} --output other")
    expect(holds("other", PATCH[::-1]), "which is left alone")
    exits([1, 5], "a folder as output", f"get {me} --output b")
    for rate in ("0", "-1", "nan"):
        exits([2], f"--up-mbit {rate}", f"get {me} --output x --up-mbit={rate}")
    exits([7], "a port in use", f"get {me.replace('127.0.0.1:0', address)} --output x")
    exits([0], "an empty patch", f"get {admitted('void', 'e/patch.manifest')} --output nothing")
    expect(holds("nothing", b""), "which is empty")

    slow = start(f"get {me} --output copy --down-mbit 1")
    time.sleep(2)
    exits([6], "a state folder in use", f"get {me} --output x")
    exits([6], "an output in use", f"get {admitted('you')} --output copy")
    slow.send_signal(signal.SIGTERM)
    expect(slow.wait(10) == 9 and not Path("copy").exists(), "SIGTERM exits 9 with no output")
    events = [json.loads(line)["event"] for line in (exits([0], "it resumes", f"get {me} --output copy --json") or "").splitlines()]
    expect("saved" in events and holds("copy", PATCH) and not Path("copy.partial").exists(), "and saves the patch")
    saved = os.stat("copy")
    Path("copy").write_bytes(flipped(PATCH, 12345))
    os.utime("copy", ns=(saved.st_atime_ns, saved.st_mtime_ns))
    exits([0], "a rotten output", f"get {me} --output copy")
    expect(holds("copy", PATCH), "is repaired")
    for what, data in (("edited", flipped(PATCH, 12345)), ("shortened", PATCH[:1000])):
        Path("copy").write_bytes(data)
        exits([5], f"an output that was {what}", f"get {me} --output copy")
        expect(holds("copy", data), "is left alone")
        exits([0], "but with --repair", f"get {me} --output copy --repair")
        expect(holds("copy", PATCH), "it is repaired")
    identity = Path("me/identity.key").read_bytes()
    Path("me/identity.key").write_text("noise")
    exits([0], "a damaged identity", f"get {me} --output copy")
    expect(holds("me/identity.key", identity), "is restored from its spare")
    for name in "identity.key", "identity-spare.key":
        Path("me", name).write_text("noise")
    exits([4], "a damaged identity with a damaged spare", f"get {me} --output x")
    expect(holds("me/identity.key", b"noise") and not Path("x").exists(), "is not replaced by a new one")


def meddling():
    """Whatever is done to the download meanwhile, exit 0 must mean the patch and a wrong output must never appear."""
    def swap(path):
        Path("impostor").write_bytes(PATCH[::-1])
        os.replace("impostor", path)

    deeds = {"overwritten": lambda path: Path(path).write_bytes(PATCH[::-1]), "truncated": lambda path: os.truncate(path, 10),
             "grown": lambda path: os.truncate(path, 2 * len(PATCH)), "deleted": os.remove, "replaced": swap}
    players = {what: start(f"get {admitted(what + '.state')} --output {what} --down-mbit 4") for what in [*deeds, "occupied"]}
    time.sleep(3)
    for what, deed in deeds.items():
        deed(what + ".partial")
    Path("occupied").write_bytes(b"the user's own")
    codes = {what: player.wait(60) for what, player in players.items()}
    for what in deeds:
        right = holds(what, PATCH) if codes[what] == 0 else codes[what] in (1, 5) and not Path(what).exists()
        expect(right, f"a download {what} midway", f"(exit {codes[what]}, and the output is not the patch)")
    expect(holds("occupied", b"the user's own"), "a file put at the output midway is left alone", f"(exit {codes['occupied']})")

    Path("precious").write_bytes(b"the user's own")
    os.symlink("precious", "linked.partial")
    exits([0, 1, 5], "a link planted as the download", f"get {admitted('you')} --output linked")
    expect(holds("precious", b"the user's own"), "whose target is left alone")


if __name__ == "__main__":
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        origin = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            publishing(origin)
            start(f"origin a/patch.manifest patch --key a/origin-0.key --no-http --json --listen {origin}")
            wait_for_origin()
            getting(origin)
            meddling()
        finally:
            for process in started:
                process.kill()
                process.wait()
    sys.exit(1 if failures else 0)
