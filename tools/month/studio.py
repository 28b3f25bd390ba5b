"""The studio: its game, its web server, its servers and its account service."""

import functools
import http.server
import json
import random
import socket
import threading
import urllib.request
from pathlib import Path
from typing import Any

from processes import Event, Process, run, start, until

CHANNELS = ["live", "beta", "next"]
MIB = 1 << 20


class Files(http.server.SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: Any) -> None:
        pass


class Web(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Players are killed in the middle of requests."""


def free_port() -> int:
    """An origin needs this and the next. They lie below the range that systems hand out."""
    while True:
        port = random.randrange(4000, 7000, 2)
        try:
            for kind, number in [(socket.SOCK_STREAM, port), (socket.SOCK_DGRAM, port), (socket.SOCK_DGRAM, port + 1)]:
                with socket.socket(type=kind) as probe:
                    probe.bind(("127.0.0.1", number))
            return port
        except OSError:
            continue


def write(path: Path, content: bytes) -> None:
    """In one step, since a process may be reading it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = Path(f"draft-{threading.get_ident()}")
    draft.write_bytes(content)
    draft.replace(path)


class Studio:
    def __init__(self) -> None:
        web = Web(("127.0.0.1", 0), functools.partial(Files, directory="www"))
        threading.Thread(target=web.serve_forever, daemon=True).start()
        self.site = f"http://127.0.0.1:{web.server_port}"
        ports: set[int] = set()
        while len(ports) < 2:
            ports.add(free_port())
        self.addresses = [f"127.0.0.1:{port}" for port in ports]
        self.builds: dict[str, dict[str, bytes]] = {}
        self.releases: dict[str, Event] = {}
        self.signing_key = "1.0/publisher.key"
        self.origins: list[Process] = []
        self.seeders: list[Process] = []

    @property
    def pin(self) -> str:
        """Launchers and servers keep the first key for good."""
        return f"--publisher {self.releases['1.0']['publisher']}"

    def url(self, channel: str) -> str:
        return f"{self.site}/{channel}.channel"

    def id(self, version: str) -> str:
        return self.releases[version]["patch"]

    def release(self, version: str, base: str | None, changes: dict[str, bytes | None], options: str = "") -> Event:
        """The build is its base's with these changes. None drops a file."""
        files = {**self.builds.get(base or "", {}), **changes}
        self.builds[version] = {path: content for path, content in files.items() if content is not None}
        for path, content in self.builds[version].items():
            write(Path(f"game-{version}", path), content)
        earlier = f"--base {base}/public --keys {base}" if base else "--keep settings.ini"
        earlier += "".join(f" --drop {path}" for path, content in changes.items() if content is None)
        servers = f"--origin {' '.join(self.addresses)} --mirror {self.site}/ --key-interval 1s"
        game = f"game-{version} --name {version} --product skyforge --executable 'bin/*'"
        self.releases[version] = json.loads(run(f"release {game} {earlier} {servers} --out {version} --json {options}"))
        return self.releases[version]

    def promote(self, version: str, channel: str = "live", options: str = "") -> None:
        manifest = f"{version}/public/release.manifest"
        run(f"promote {manifest} --copy --channel www/{channel}.channel --publisher-key {self.signing_key} {options}")

    def announce(self, line: str) -> None:
        """As the manual says, a statement's command is run again if an origin has not answered in time."""

        def is_told() -> bool:
            command = start(line)
            command.end(0, 7)
            return command.child.returncode == 0

        until(is_told, f"the success of {line}")

    def list_seeders(self) -> None:
        started = [it.expect("started") for it in self.seeders]
        Path("seeders.txt").write_text("".join(f"europe {it['peer']}@{it['listen']}\n" for it in started))
        run(f"list-seeders www/live.channel seeders.txt --key {self.signing_key}")

    def ticket(self, channel: str, state: str, options: str = "") -> str:
        peer = run(f"identity --state {state}")
        return run(f"ticket www/{channel}.channel {peer} --key 1.0/admission.key {options}")

    def start_servers(self) -> None:
        common = f"--follow {' '.join(map(self.url, CHANNELS))} {self.pin} --http 127.0.0.1:0 --json"
        for number, address in enumerate(self.addresses):
            self.origins.append(start(f"origin {common} --store origin-{number} --key 1.0/origin-{number}.key --listen {address}"))
        for origin in self.origins:
            origin.expect("started")
        run(f"vouch www/live.channel --publisher-key {self.signing_key}")
        for store in ["seeder-0", "seeder-1"]:
            Path(f"{store}.ticket").write_text(self.ticket("live", f"{store}/state", "--seeder --all-releases"))
            self.seeders.append(start(f"seed {common} --store {store} --ticket {store}.ticket --listen 127.0.0.1:0"))

    def dashboard(self, path: str) -> bytes:
        with urllib.request.urlopen(self.origins[0].expect("http")["url"] + path) as answer:
            return answer.read()
