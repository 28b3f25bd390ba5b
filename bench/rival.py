"""What the benchmarks beside nginx share: two network namespaces, one link, and both sides' programs.

The rival is what a studio would otherwise use: nginx serves the file over TLS 1.3, curl fetches it,
b3sum checks it and `sync` makes it durable. Nothing leaves the namespaces.
"""

import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from resource import struct_rusage
from typing import Any

from loopback import MIB

Words = Sequence[object]
Figures = dict[str, float]

SERVER_ADDRESS, PLAYER_ADDRESS = "10.78.0.1", "10.78.0.2"
URL = f"https://{SERVER_ADDRESS}:8443/patch.bin"
PATIENCE_S = 300

NGINX_CONF = """
daemon off;
user root;
pid nginx.pid;
worker_processes {workers};
events {{}}
http {{
    access_log off;
    output_buffers 2 256k;
    server {{
        listen {address}:8443 ssl reuseport;
        root .;
        ssl_certificate cert.pem;
        ssl_certificate_key key.pem;
        ssl_protocols TLSv1.3;
        ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
        ssl_buffer_size 64k;
    }}
}}
"""

CURL_SCRIPT = """
curl --silent --show-error --fail --noproxy '*' --cacert "$1" --output "$2" "$3"
test "$(b3sum --no-names "$2")" = "$4"
sync "$2"
echo '{"event": "saved"}'
"""


def run(*words: object) -> str:
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"error: {' '.join(done.args)}: {done.stdout[-300:]}{done.stderr[-300:]}")
    return done.stdout


class Process:
    """A program that prints events as JSON lines. Each gets the time `at` which it was read."""

    def __init__(self, stack: contextlib.ExitStack, words: Words) -> None:
        self.events: list[dict[str, Any]] = []
        self.usage: struct_rusage | None = None
        self.changed = threading.Condition()
        self.child = subprocess.Popen([str(word) for word in words], stdout=subprocess.PIPE, process_group=0)
        threading.Thread(target=self.listen, daemon=True).start()
        stack.callback(self.stop)

    def listen(self) -> None:
        for line in self.child.stdout or []:
            with self.changed:
                self.events.append(json.loads(line) | {"at": time.monotonic()})
                self.changed.notify_all()
        _, status, usage = os.wait4(self.child.pid, 0)
        with self.changed:
            self.child.returncode, self.usage = os.waitstatus_to_exitcode(status), usage
            self.changed.notify_all()

    def wait_for(self, name: str) -> dict[str, Any]:
        def find() -> dict[str, Any] | None:
            return next((event for event in self.events if event["event"] == name), None)

        with self.changed:
            self.changed.wait_for(lambda: find() or self.usage, PATIENCE_S)
            return find() or sys.exit(f"error: a program never said `{name}`; last it said {self.events[-1:]}")

    def wait(self) -> struct_rusage:
        """What it and its children used."""
        with self.changed:
            return self.changed.wait_for(lambda: self.usage, PATIENCE_S) or sys.exit("error: a program did not end")

    def cpu_s(self) -> float:
        """So far, for its whole process group."""
        ticks = 0
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                fields = stat.read_text().rpartition(")")[2].split()
                ticks += int(fields[11]) + int(fields[12]) if int(fields[2]) == self.child.pid else 0
        return ticks / os.sysconf("SC_CLK_TCK")

    def stop(self) -> None:
        if self.usage is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.child.pid, signal.SIGKILL)
        self.wait()


class Side:
    """One end of the link: a network namespace, and the cores that its programs run on."""

    def __init__(self, stack: contextlib.ExitStack, cores: Sequence[int]) -> None:
        holder = Process(stack, ["unshare", "--net", "sh", "-c", """echo '{"event": "made"}'; exec sleep infinity"""])
        holder.wait_for("made")
        self.pid, self.cores = holder.child.pid, cores
        self.enter: Words = ["nsenter", "--net", "--target", self.pid, "taskset", "-c", ",".join(map(str, cores))]

    def received_bytes(self) -> int:
        devices = dict(line.split(":") for line in Path(f"/proc/{self.pid}/net/dev").read_text().splitlines()[2:])
        return next(int(counts.split()[0]) for name, counts in devices.items() if name.strip() == "link0")


@dataclass
class Setup:
    program: Path
    parent: Path
    """Where the patch and the downloads go. Compare only runs on the same file system."""
    patch_mib: int
    server_cores: Sequence[int]
    player_cores: Sequence[int]
    seeders: int = 1
    gbit: float | None = None


class Bench:
    """A random patch that an origin, seeders and nginx all serve, until `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack, setup: Setup) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.program, self.size = setup.program.resolve(), setup.patch_mib * MIB
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory("", "patchswarm-", setup.parent))).resolve()
        self.server, self.player = Side(stack, setup.server_cores), Side(stack, setup.player_cores)
        self.link(setup.gbit)
        self.patch, self.manifest = self.folder / "patch.bin", self.folder / "launch/patch.manifest"
        with open(self.patch, "wb") as file:
            # In another process, since a child's peak memory starts from its parent's.
            subprocess.run(["b3sum", "--raw", f"--length={self.size}"], input=os.urandom(32), stdout=file, check=True)
            os.fsync(file.fileno())
        self.digest = run("b3sum", "--no-names", self.patch).strip()
        self.seeders = self.start_sources(stack, setup.seeders)
        self.nginx = self.start_nginx(stack)

    def link(self, gbit: float | None) -> None:
        run(*self.server.enter, "ip", "link", "add", "link0", "type", "veth", "peer", "name", "link0", "netns", self.player.pid)
        for side, address in ((self.server, SERVER_ADDRESS), (self.player, PLAYER_ADDRESS)):
            run(*side.enter, "sh", "-ec", f"ip address add {address}/24 dev link0; ip link set link0 up; ip link set lo up")
        if gbit:
            run(*self.server.enter, "tc", *f"qdisc add dev link0 root tbf rate {gbit}gbit burst 512kb latency 20ms".split())

    def start_sources(self, stack: contextlib.ExitStack, count: int) -> list[Process]:
        def serve(command: str, name: str, *options: object) -> Process:
            words = [self.program, command, self.manifest, self.patch, "--state", self.folder / name, "--json", *options]
            return Process(stack, [*self.server.enter, *words])

        # These are the blocks of a 40 GB patch.
        terms = ["--origin", f"{SERVER_ADDRESS}:7400", "--open", "--block-size", "256KiB"]
        run(self.program, "publish", self.patch, *terms, "--out", self.manifest.parent)
        # Its uplink is enough for keys and tags, and for next to no blocks.
        origin = serve("origin", "origin", "--key", self.manifest.with_name("origin-0.key"), "--no-http", "--up-mbit", 20)
        origin.wait_for("started")
        seeders = [serve("seed", f"seeder-{n}", "--listen", f"{SERVER_ADDRESS}:{7401 + n}") for n in range(count)]
        for source in (origin, *seeders):
            source.wait_for("matched" if self.size > 256 * MIB else "started")
        return seeders

    def start_nginx(self, stack: contextlib.ExitStack) -> Process:
        certificate = ["-subj", "/CN=bench", "-addext", f"subjectAltName=IP:{SERVER_ADDRESS}", "-out", self.folder / "cert.pem"]
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", self.folder / "key.pem"]
        run("openssl", "req", "-x509", *key, *certificate)
        (self.folder / "nginx.conf").write_text(NGINX_CONF.format(workers=len(self.server.cores), address=SERVER_ADDRESS))
        nginx = Process(stack, [*self.server.enter, "nginx", "-p", self.folder, "-e", "stderr", "-c", "nginx.conf"])
        patience = ["--retry", 10, "--retry-connrefused", "--retry-delay", 1]
        run(*self.player.enter, "curl", "--head", "--fail", "--noproxy", "*", *patience, "--cacert", self.folder / "cert.pem", URL)
        return nginx

    def with_patchswarm(self, players: int = 1, prefix: Words = ()) -> Figures:
        """`prefix` goes before each player's command."""
        contacts = (seeder.wait_for("started") for seeder in self.seeders)
        options = [f"--peer={contact['peer']}@{contact['listen']}" for contact in contacts]
        options += ["--listen", f"{PLAYER_ADDRESS}:0", "--upload-budget", "0", "--json"]
        return self.measure(self.seeders, players, lambda to: [*prefix, self.program, "get", self.manifest, "--output", to, *options])

    def with_nginx(self, players: int = 1, prefix: Words = ()) -> Figures:
        script = [*prefix, "sh", "-ec", CURL_SCRIPT, "sh", self.folder / "cert.pem"]
        return self.measure([self.nginx], players, lambda to: [*script, to, URL, self.digest])

    def measure(self, servers: Sequence[Process], count: int, command: Callable[[Path], Words]) -> Figures:
        """Times players from their start until the last has saved, and compares each output with the patch."""
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self.folder)))
            outputs = [folder / f"output-{n}" for n in range(count)]
            server_cpu_s, received = sum(server.cpu_s() for server in servers), self.player.received_bytes()
            began = time.monotonic()
            players = [Process(stack, [*self.player.enter, *command(output)]) for output in outputs]
            seconds = max(player.wait_for("saved")["at"] for player in players) - began
            usages = [player.wait() for player in players]
            server_cpu_s = sum(server.cpu_s() for server in servers) - server_cpu_s
            if any(player.child.returncode != 0 for player in players):
                sys.exit("error: a player failed after it had saved")
            for output in outputs:
                run("cmp", self.patch, output)
        saved = self.size * count
        return {
            "mb_s": saved / seconds / 1e6,
            "server_cpu_s_per_gb": server_cpu_s * 1e9 / saved,
            "player_cpu_s_per_gb": sum(usage.ru_utime + usage.ru_stime for usage in usages) * 1e9 / saved,
            "player_peak_mib": max(usage.ru_maxrss for usage in usages) / 1024,
            "received_per_byte": (self.player.received_bytes() - received) / saved,
            "device_writes_per_byte": sum(usage.ru_oublock for usage in usages) * 512 / saved,
            "device_reads_per_byte": sum(usage.ru_inblock for usage in usages) * 512 / saved,
        }

    def compare(self, repeats: int, players: int = 1, prefix: Words = ()) -> dict[str, Any]:
        """Runs the two by turns, and returns the medians and every run's speed."""
        # A seeder hashes each generation when it first serves it, which is once in its life.
        for _ in self.seeders:
            self.with_patchswarm()
        pairs = [(self.with_nginx(players, prefix), self.with_patchswarm(players, prefix)) for _ in range(repeats)]
        theirs, ours = (summary(runs) for runs in zip(*pairs))
        return {"nginx": theirs, "patchswarm": ours, "speed_over_nginx": round(ours["mb_s"] / theirs["mb_s"], 2)}


def summary(runs: Sequence[Figures]) -> dict[str, Any]:
    medians = {name: round(statistics.median(run[name] for run in runs), 2) for name in runs[0]}
    return {**medians, "each_mb_s": [round(run["mb_s"]) for run in runs]}
