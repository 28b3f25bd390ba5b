"""The commands of docs/guide/deploying.md, with each of deploy/compose's services in a network namespace in place of a container."""

import itertools
import json
import os
import re
import shlex
import shutil
from pathlib import Path
from typing import Any

import yaml
from game import noise
from players import files_in
from processes import Process, check, until
from studio import write
from world import TOP, call, commands_in

USER = 65532


class Project:
    def __init__(self) -> None:
        variables = dict(line.split("=") for line in Path(".env").read_text().split())
        text = re.sub(r"\$\{(\w+):\?\}", lambda it: variables[it[1]], Path("compose.yaml").read_text())
        self.services: dict[str, Any] = yaml.safe_load(text)["services"]
        self.image = re.findall(r"^ENV (.*)", (TOP / "deploy/Dockerfile").read_text(), re.MULTILINE)[0].split()
        self.started: dict[str, list[Process]] = {}
        self.numbers = itertools.count(100)
        self.addresses = {name: f"10.70.0.{number}" for number, name in enumerate(self.services, 2)}
        Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for name, ip in self.addresses.items()))
        call("mount --bind hosts /etc/hosts")
        call("ip link add bridge up type bridge")
        # The programs' own folder may be closed to the image's user.
        self.program = Path("patchswarm").resolve()
        self.program.touch()
        call(f"mount --bind {shutil.which('patchswarm')} {self.program}")

    def up(self, name: str) -> None:
        if name not in self.started:
            replicas = self.services[name].get("deploy", {}).get("replicas", 1)
            self.started[name] = [self.start(name, address=None if it else self.addresses[name]) for it in range(replicas)]

    def start(self, name: str, arguments: list[str] | None = None, address: str | None = None) -> Process:
        service, number = self.services[name], next(self.numbers)
        for other in (needs := service.get("depends_on", [])):
            self.up(other)
            if isinstance(needs, dict) and needs[other]["condition"] == "service_completed_successfully":
                self.started[other][0].end()
        for line in [f"netns add n{number}", f"link add v{number} up master bridge type veth peer eth0 netns n{number}"]:
            call(f"ip {line}")
        for line in ["link set lo up", "link set eth0 up", f"address add {address or f'10.70.0.{number}'}/24 dev eth0"]:
            call(f"ip -n n{number} {line}")

        is_ours, root = service["image"] == "patchswarm", Path(f"containers/{number}").resolve()
        (root / "data").mkdir(parents=True)
        targets = {self.mount(volume, root, is_ours) for volume in service["volumes"]}

        def inside(word: str) -> str:
            return f"{root}{word}" if word.startswith("/") and word.split("/")[1] in targets else word

        variables = [*(self.image if is_ours else []), *(f"{key}={inside(it)}" for key, it in service.get("environment", {}).items())]
        user = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups", str(self.program)]
        words = map(inside, (user if is_ours else service.get("entrypoint", [])) + (arguments or service.get("command", [])))
        # MinIO would otherwise refuse a volume that lies on the system's own disk.
        clean = ["env", "-i", "-C", f"{root}/data", f"PATH={os.environ['PATH']}", f"HOME={root}", "MINIO_CI_CD=1"]
        return Process(shlex.join(["ip", "netns", "exec", f"n{number}", *clean, *variables, *words]))

    def mount(self, volume: str, root: Path, is_ours: bool) -> str:
        """Returns the first name in the path at which the container has it."""
        source, target, *options = volume.split(":") if ":" in volume else ["", volume]
        place = root / target[1:]
        place.parent.mkdir(parents=True, exist_ok=True)
        place.touch() if Path(source).is_file() else place.mkdir(exist_ok=True)
        if source.startswith("."):
            call(f"mount --bind -o {''.join(options) or 'rw'} {source} {place}")
        elif is_ours:
            os.chown(place, USER, USER)
        return target.split("/")[1]


def play() -> None:
    os.chmod(".", 0o755)
    for path in (TOP / "deploy/compose").glob("[a-z]*.*"):
        shutil.copy(path, ".")
    build, project, pin = {"bin/game": noise(1 << 20)}, None, ""
    for line in commands_in("docs/guide/deploying.md", "A whole studio with Compose"):
        if not line.startswith("docker compose "):
            Process(shlex.join(["sh", "-ec", line])).end()
            continue
        project = project or Project()
        if line == "docker compose up -d":
            for name in [name for name, it in project.services.items() if "profiles" not in it]:
                project.up(name)
            write(Path("studio/game-1.0/bin/game"), build["bin/game"])
            continue
        name, *arguments = shlex.split(line.removeprefix("docker compose run --rm ").replace("KEY", pin))
        if found := re.search(r"^game +(\w+)", project.start(name, arguments).end(), re.MULTILINE):
            pin = found[1]
    check(files_in(Path("studio/game")) == build, "the player does not have the game")

    def is_well() -> bool:
        assert project
        launch = json.loads(project.start("studio", ["launch", "--json"]).end())
        return (launch["seeders"]["listed"], launch["players"]["finished"], launch["verdict"]) == (3, 1, "fine")

    until(is_well, "a fine launch with three seeders", pause_s=3)

    # An operator replaces the token by a rename.
    Path("new.token").write_text(noise(32).hex())
    Path("new.token").rename("for-origins/join.token")
    assert project
    project.start("seeder").end(4)
