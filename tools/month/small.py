"""A studio with no bucket and no TLS, whose servers each reach the records by a link that can be taken away."""

import contextlib
import functools
import http.client
import http.server
import json
import os
import random
import threading
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from processes import Event, Process, run, start, until
from studio import write
from world import ISSUER, Login, call

PORTS = [7443, 7444]


class Cdn:
    """Serves a folder, but for the paths that are `hidden`."""

    def __init__(self, folder: str, port: int) -> None:
        self.url = f"http://127.0.0.1:{port}"
        self.hidden: Callable[[str], bool] = lambda _: False
        self.asked: Counter[str] = Counter()
        cdn = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                path = Path(folder, self.path.split("?")[0].lstrip("/"))
                cdn.asked[path.name] += 1
                status = 503 if cdn.hidden(path.name) else 200 if path.is_file() else 404
                body = path.read_bytes() if status == 200 else b""
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def handle(self) -> None:
                with contextlib.suppress(ConnectionError):
                    super().handle()

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()


def request(port: int, path: str, authorization: str = "", body: object = None, timeout_s: float = 15) -> tuple[int, Any]:
    """The status is 0 if nothing answers. Each request seems to come from a host of its own, so that none is limited."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    headers = {"Authorization": authorization, "X-Forwarded-For": f"10.{random.randrange(256)}.{random.randrange(256)}.1"}
    try:
        connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        answer = connection.getresponse()
        return answer.status, json.load(answer)
    except (OSError, http.client.HTTPException, ValueError):
        return 0, {"error": "no_answer"}
    finally:
        connection.close()


def with_clock(offset_s: int) -> str:
    """For `env`."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return f"LD_PRELOAD={library} FAKETIME={offset_s:+d} FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1" if offset_s else ""


class StandIn:
    """Sends a seeder's heartbeats."""

    def __init__(self, name: str, port: int | None = None) -> None:
        call(f"openssl genpkey -algorithm ed25519 -out {name}.pem")
        self.key = call(f"openssl pkey -in {name}.pem -pubout -outform der")[-32:].hex()
        self.body: dict[str, object] = {"peer": self.key, "pass": {"token": Path("keys/join.token").read_text().strip()}}
        self.body |= {"region": "eu", "sent_bytes": {}, "is_leaving": False, "bytes_per_s": 0, "capacity": 0, "has_limit": False}
        self.body |= {"ip": "127.0.0.1", "port": port}
        Path("signed").write_text("patchswarm request\n" + json.dumps(self.body))
        self.signature = call(f"openssl pkeyutl -sign -rawin -inkey {name}.pem -in signed").hex()

    def beat(self, server: int, timeout_s: float = 15) -> str:
        return request(PORTS[server], "/v1/seeders", f"Patchswarm {self.signature}", self.body, timeout_s)[1].get("error", "given")


class Small:
    def __init__(self, servers: int = 1, ports: list[int] = PORTS, options: str = "") -> None:
        """Callers that go by the settings use the `ports`."""
        os.environ["RUNTIME_DIRECTORY"] = os.getcwd()
        self.cdn = Cdn("www", 8000)
        self.token = functools.cache(Login(Path("login")).token)
        self.servers: dict[int, Process] = {}
        origins = " ".join(f"127.0.0.1:{7400 + 2 * it}" for it in range(servers))
        services = " ".join(f"http://127.0.0.1:{it}" for it in ports[:servers])
        login = f"--login-keys login/keys.json --login-issuer {ISSUER} --login-audience skyforge"
        line = f"init --store www --product sky --url {self.cdn.url} --origin {origins} --service {services} --records records {login}"
        self.init = f"{line} {options} --json"
        self.pin = json.loads(run(self.init))["game"]
        Path("mount-point").mkdir()
        for number in range(servers):
            self.link(number, "records")

    def link(self, number: int, folder: str) -> None:
        Path("link").symlink_to(folder)
        Path("link").rename(f"share-{number}")

    def push(self, version: str, channel: str = "live", size: int = 100_000, options: str = "") -> str:
        write(Path(f"build-{version}/pak"), random.Random(version).randbytes(size))
        line = f"push build-{version} --to {channel} --version {version} --key-interval 1s --max-skew 200ms --force {options} --json"
        return json.loads(run(line))["patch"]

    def start(self, number: int = 0, environment: str = "", options: str = "") -> Process:
        Path(f"{number}.toml").write_text(Path("patchswarm.toml").read_text().replace('"records"', f'"share-{number}"'))
        line = f"serve --config {number}.toml --key keys/origin-{number}.key --state origin-{number} --api 127.0.0.1:{PORTS[number]}"
        self.servers[number] = Process(f"env {environment} patchswarm {line} --http 127.0.0.1:{7480 + number} --json {options}")
        self.servers[number].expect("service")
        return self.servers[number]

    def serve(self, number: int = 0, environment: str = "", options: str = "") -> Process:
        server = self.start(number, environment, options)
        self.wait_for_health(number)
        return server

    def wait_for_health(self, number: int = 0) -> None:
        until(lambda: request(PORTS[number], "/health")[0] == 200, f"the health of server {number}", pause_s=0.1)

    def warnings(self) -> list[str]:
        return request(7480, "/health")[1].get("warnings", [])

    def operate(self, path: str, body: object = None) -> Any:
        return request(PORTS[0], f"/v1/{path}", "Bearer " + Path("keys/operator.token").read_text().strip(), body)[1]

    def ticket(self, account: str, server: int = 0, timeout_s: float = 15, **claims: object) -> str:
        """`given`, or the refusal's name."""
        body = {"peer": self.pin, "channel": "live"}
        reply = request(PORTS[server], "/v1/ticket", f"Bearer {self.token(account, **claims)}", body, timeout_s)[1]
        return reply.get("error", "given")

    def begin(self, account: str, url: str = "") -> Process:
        Path(f"{account}.token").write_text(self.token(account))
        return start(f"update {url or self.cdn.url}/live.channel --install {account} --publisher {self.pin} --login-file {account}.token --json")

    def update(self, account: str) -> Event:
        update = self.begin(account)
        update.end()
        return update.expect("saved")
