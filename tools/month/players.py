"""Players with their launchers, and attackers with tickets."""

import json
import os
from pathlib import Path

from processes import Event, Process, check, run, start
from studio import Studio, write


def files_in(folder: Path) -> dict[str, bytes]:
    """The game's files. The updater's own folder is never entered, since a launcher tidies it after it has said `play`."""
    tops = (it for it in folder.glob("*") if it.name != ".patchswarm")
    paths = (path for top in tops for path in [top, *top.rglob("*")] if not path.is_dir())
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


class Player:
    def __init__(self, studio: Studio, name: str) -> None:
        self.studio = studio
        self.folder = Path(name)
        self.channel = "live"
        self.own: dict[str, bytes] = {}
        self.displaced: list[bytes] = []

    def play(self) -> None:
        """Each session leaves a save and new settings."""
        self.put(f"saves/{len(self.own)}.sav")
        self.put("settings.ini")

    def put(self, path: str) -> None:
        self.own[path] = os.urandom(1000)
        write(self.folder / path, self.own[path])

    def game(self) -> str:
        return f"{self.studio.url(self.channel)} --install {self.folder} {self.studio.pin} --json"

    def fetch_ticket(self) -> None:
        ticket = self.studio.ticket(self.channel, f"{self.folder}/.patchswarm/state")
        write(Path(f"{self.folder}.ticket"), ticket.encode())

    def begin(self, options: str = "") -> Process:
        self.fetch_ticket()
        return start(f"update {self.game()} --ticket {self.folder}.ticket --listen 127.0.0.1:0 {options}")

    def update_to(self, version: str, options: str = "") -> Event:
        return self.finish(self.begin(options), version)

    def finish(self, update: Process, version: str) -> Event:
        update.end()
        self.check_holds(version)
        return update.expect("saved", version=version)

    def status(self) -> Event:
        return json.loads(run(f"status {self.game()}"))

    def check_holds(self, version: str) -> None:
        """The folder has the build and the player's own files, byte for byte, and nothing else."""
        wanted, found = {**self.studio.builds[version], **self.own}, files_in(self.folder)
        wrong = sorted(path for path in wanted.keys() | found.keys() if wanted.get(path) != found.get(path))
        check(not wrong, f"{self.folder} differs from {version} at {wrong}")
        check(os.access(self.folder / "bin/game", os.X_OK), f"{self.folder}/bin/game cannot be run")
        aside = files_in(self.folder / ".patchswarm/set-aside").values()
        check(sorted(aside) == sorted(self.displaced), f"{self.folder} has not set aside exactly what was in the way")
        installed = json.loads(run(f"installed --install {self.folder} --json"))
        check(installed["version"] == version, f"{self.folder} is on record as {installed}")

    def check_after_a_crash(self, *versions: str) -> None:
        """Each path has a whole file of one of these versions, or none, and the player's own are all there."""
        found = files_in(self.folder)
        check(all(found.pop(path, None) == self.own[path] for path in self.own), f"{self.folder} has lost a player's file")
        for path, content in found.items():
            check(any(self.studio.builds[it].get(path) == content for it in versions), f"{self.folder}/{path} is torn")


def attacker(studio: Studio, attack: str) -> tuple[Process, str]:
    """One of the lab's, in the live release's swarm. Also returns its key."""
    Path(f"{attack}.ticket").write_text(studio.ticket("live", f"{attack}.state"))
    peer = f"www/live.channel --output {attack} --ticket {attack}.ticket --linger 1h --listen 127.0.0.1:0 --up-mbit 50"
    plot = f"--attack {attack} --patch www/objects --from-us 0 --seed 1 --coven {attack}.coven --admission-key 1.0/admission.key"
    key = run(f"identity --state {attack}.state")
    return Process(f"patchswarm-lab attacker {peer} {plot}"), key
