"""A studio whose game is in a bucket, and whose servers all run `patchswarm serve`."""

import itertools
import json
import random
import shutil
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from players import files_in
from processes import Event, Process, check, run, start, until
from studio import write
from world import ISSUER, World, ask, credentials

CDN = "https://cdn.example.com/skyforge"
SERVICES = ["https://eu.example.com:7443", "https://us.example.com:7444"]

noise = random.Random(1).randbytes


def fetched(event: Event) -> int:
    return event["swarm_bytes"] + event["mirror_bytes"]


class Game:
    def __init__(self, world: World) -> None:
        self.world = world
        self.builds: dict[str, dict[str, bytes]] = {}
        self.origins: dict[int, Process] = {}
        self.numbers = itertools.count()
        self.pin = ""
        self.key = "keys/publisher.key"

    def init(self) -> None:
        servers = f"--origin eu.example.com:7400 us.example.com:7402 --service {' '.join(SERVICES)} --records s3://records/skyforge"
        login = f"--login-keys {ISSUER}/keys.json --login-issuer {ISSUER} --login-audience skyforge"
        line = f"init --store s3://patches/skyforge --product skyforge --url {CDN} {servers} {login} --json"
        self.pin = json.loads(Process(f"env {credentials('studio')} patchswarm {line}").end())["game"]

    def build(self, version: str, base: str | None, changes: dict[str, bytes]) -> None:
        self.builds[version] = {**self.builds.get(base or "", {}), **changes}
        for path, content in self.builds[version].items():
            write(Path(f"game-{version}", path), content)

    def job(self, line: str, *codes: int) -> Event:
        """One command on an empty runner, which has only the settings, one key and the bucket's credentials."""
        runner = Path(f"runner-{next(self.numbers)}")
        (runner / "keys").mkdir(parents=True)
        shutil.copy("patchswarm.toml", runner)
        shutil.copy(self.key, runner / "keys/publisher.key")
        said = Process(f"env -C {runner} HOME=. {credentials('studio')} patchswarm {line} --json").end(*codes)
        shutil.rmtree(runner)
        return json.loads(said)

    def push(self, version: str, base: str | None, changes: dict[str, bytes], channel: str = "live", key_interval: str = "1s") -> Event:
        self.build(version, base, changes)
        return self.job(f"push ../game-{version} --to {channel} --version {version} --key-interval {key_interval}")

    def start_origin(self, number: int, options: str = "") -> Process:
        tls = f"--api 127.0.0.1:{7443 + number} --tls-cert fullchain.pem --tls-key privkey.pem"
        line = f"serve --key keys/origin-{number}.key --state origin-{number} {tls} --http 127.0.0.1:{7480 + number} --json {options}"
        self.origins[number] = Process(f"env {credentials('server')} patchswarm {line}")
        self.origins[number].expect("service")
        return self.origins[number]

    def start_origins(self, options: str = "") -> None:
        for number in range(2):
            self.start_origin(number, options)
        until(lambda: all(ask(f"{it}/health")[0] == 200 for it in SERVICES), "healthy services")

    def start_seeder(self, name: str, region: str, options: str = "", through: str = "") -> Process:
        line = f"serve --join {SERVICES[0]} --token-file keys/join.token --state {name} --region {region} --json {options}"
        return Process(f"{through} patchswarm {line}")

    def operate(self, path: str, server: int = 0, body: object = None, method: str | None = None) -> Any:
        """The answer to an operator's request, once there is one."""
        token = Path("keys/operator.token").read_text().strip()

        def answer() -> Any:
            status, reply = ask(f"{SERVICES[server]}/v1/{path}", token, body, method)
            check(status in [0, 200, 503], f"{path} was refused: {reply}")
            return status == 200 and [reply]

        return until(answer, f"an answer to {path}")[0]

    def launch_when(self, holds: Callable[[Event], object], what: str, server: int = 0) -> Event:
        def look() -> Event | None:
            launch = self.operate("launch", server)
            Path("logs/last-launch").write_text(json.dumps(launch))
            return launch if holds(launch) else None

        return until(look, what, pause_s=0.2)

    def wait_for_seeders(self, count: int) -> None:
        self.launch_when(lambda it: it["seeders"]["listed"] == count, f"{count} listed seeders")
        until(lambda: len(self.listed()) == count, f"a list of {count} seeders on the CDN", pause_s=0.2)

    def list_file(self) -> bytes:
        try:
            return urllib.request.urlopen(f"{CDN}/live.channel.seeders").read()
        except OSError:
            return b""

    def listed(self) -> list[str]:
        """The keys in the list beside the live channel, read as docs/spec/formats.md describes it."""
        if not (data := self.list_file()):
            return []
        rest, keys = iter(data[len("patchswarm seeders 2\n") + 32 :]), []

        def number() -> int:
            byte = next(rest)
            return byte if byte < 128 else byte - 128 + 128 * number()

        for _ in range(number()):
            for _ in range(number()):
                keys.append(bytes(itertools.islice(rest, 32 + 1 + 4))[:32].hex())
                number()
        return keys

    def ticket(self, token: str, peer: str, server: int = 0, channel: str = "live") -> tuple[int, Any]:
        return ask(f"{SERVICES[server]}/v1/ticket", token, {"peer": peer, "channel": channel})

    def begin(self, name: str, account: str | None = None, channel: str = "live", options: str = "", **claims: object) -> Process:
        """An update, by a launcher that has only the player's login token."""
        write(Path(f"{name}.token"), self.world.login.token(account or name, **claims).encode())
        return start(f"update {CDN}/{channel}.channel --install {name} --publisher {self.pin} --login-file {name}.token --json {options}")

    def finish(self, name: str, update: Process, *versions: str) -> Event:
        update.end()
        saved = update.expect("saved")
        check(saved["version"] in versions, f"{name} has {saved['version']}, and not one of {versions}")
        check(files_in(Path(name)) == self.builds[saved["version"]], f"{name} differs from {saved['version']}")
        return saved

    def update(self, name: str, *versions: str) -> Event:
        return self.finish(name, self.begin(name), *versions)

    def status(self, name: str, options: str = "") -> Event:
        return json.loads(run(f"status {CDN}/live.channel --install {name} --publisher {self.pin} --json {options}"))

    def refused(self, name: str, account: str, why: str) -> None:
        said = self.begin(name, account).end(4)
        check(f"({why})" in said, f"{name} was not refused as {why}: {said}")

    def key_of(self, name: str) -> str:
        return run(f"identity --state {name}/.patchswarm/state")
