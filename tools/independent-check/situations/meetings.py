"""A game in a store, where two of its features meet, or a command is run again after it has failed."""

import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

from histories.judge.store import is_in_rollout
from histories.recorder.bucket import AUDIENCE, ISSUER, Login

from .bench import MIB, Run, address, expect, lay, look, must, noise, situation, until, web


class Game:
    """Its CDN is the link `cdn`, and its direct URL the link `direct`. Both lead to the folder `store` until they are moved."""

    def __init__(self, options: str = "--open", origins: int = 2) -> None:
        self.web, self.addresses = web(), [address() for _ in range(origins)]
        self.files = {f"data/{it}.pak": noise(it, MIB) for it in range(12)}
        self.origins: dict[int, Run] = {}
        lay(".", {"store": None, "run": None, "cdn": "store", "direct": "store"})
        os.environ["RUNTIME_DIRECTORY"] = os.path.abspath("run")
        options += "".join(f" --origin {it}" for it in self.addresses)
        self.pin = self.job(f"init --store store --product game --url {self.web}/cdn --direct {self.web}/direct {options}")["game"]
        self.push("1", "--key-interval 1s")
        for number in range(origins):
            self.serve(number)

    def job(self, line: str) -> dict[str, Any]:
        return json.loads([it for it in must(f"{line} --json").splitlines() if it.startswith("{")][-1])

    def push(self, version: str, options: str = "", channel: str = "live", changed: range = range(2)) -> dict[str, Any]:
        self.files |= {f"data/{it}.pak": noise(f"{version} {it}", MIB) for it in changed}
        return self.job(f"push {lay(f'v{version}', self.files)} --to {channel} --version {version} --level 1 --wait 30s {options}")

    def serve(self, number: int) -> None:
        api = f"--api 127.0.0.1:{7300 + number}" * Path("keys/operator.token").exists()
        self.origins[number] = Run(f"serve --key keys/origin-{number}.key --state origin-{number} --json --no-http {api}")
        self.origins[number].until("started", 10)

    def reboot(self, number: int, disk: str | None = None) -> None:
        self.origins[number].kill()
        shutil.rmtree("run")
        os.mkdir("run")
        if disk:
            shutil.rmtree(f"origin-{number}")
            shutil.copytree(f"{disk}-{number}", f"origin-{number}")
        self.serve(number)

    def update(self, folder: str, options: str = "", channel: str = "live") -> Run:
        return Run(f"update {self.web}/cdn/{channel}.channel --install {folder} --publisher {self.pin} {options}")

    def begin(self, folder: str, options: str = "", channel: str = "live") -> Run:
        """An update that has some of its download, and goes on slowly."""
        run = self.update(folder, f"--down-mbit 8 --commands {options}", channel)
        assert until(lambda: any(it["verified_bytes"] for it in run.said("progress")), 30), run
        return run

    def expect(self, promise: str, run: Run, folder: str, version: str, what: str) -> None:
        expect(promise, run.code(90) == 0 and look(folder) == look(f"v{version}"), what, run)


def lead(link: str, target: str) -> None:
    os.symlink(target, "new-link")
    os.replace("new-link", link)


def freeze_the_cdn() -> None:
    """It keeps what it has, and fetches only the releases and objects that it lacks."""
    shutil.copytree("store", "cache", ignore=shutil.ignore_patterns("objects", "releases"))
    lay("cache", {"objects": "../store/objects", "releases": "../store/releases"})
    lead("cdn", "cache")


@situation
def a_hotfix_during_a_rollout() -> None:
    game, players = Game(), [f"game-{it}" for it in range(8)]
    for folder in players:
        game.update(folder, f"--cohort {folder}").code()
    game.push("2", "--percent 50", changed=range(8))
    for folder in players:
        game.update(folder).code()
    ahead = [it for it in players if look(it) == look("v2")]
    game.push("3")
    for folder in players:
        game.expect(
            "H2", game.update(folder), folder, "3", f"the hotfix reaches {folder}, which was {'' if folder in ahead else 'not '}in it"
        )
    release = game.push("4", "--percent 50", changed=range(12))["patch"]
    account = next(it for it in map(str, range(99)) if is_in_rollout(it, release, 50))
    runs = {it: game.begin(it, f"--cohort {account}") for it in players[:2]}
    runs[players[0]].kill()
    game.job("rollback live")
    runs[players[0]] = game.update(players[0])
    for folder, run in runs.items():
        game.expect("H2", run, folder, "3", "a rollout that is rolled back in mid-download changes no game")


def prune_under_downloads(game: Game) -> None:
    runs = {it: game.begin(it) for it in ("running", "paused", "killed")}
    runs["paused"].process.send_signal(signal.SIGSTOP)
    runs["killed"].kill()
    game.push("2", "--earlier 0 --no-base", changed=range(6))
    game.push("3", "--earlier 0")
    dropped = game.job("prune --keep 1 --grace 0s")["dropped"]
    expect("G4", "1" in dropped, "the release that is being downloaded is pruned", dropped)
    runs["paused"].process.send_signal(signal.SIGCONT)
    runs |= dict(killed=game.update("killed"), new=game.update("new"))
    for folder, run in runs.items():
        game.expect("G4", run, folder, "3", f"a {folder} update goes on to the live release")


@situation
def a_prune_during_a_download() -> None:
    prune_under_downloads(Game())


@situation
def a_prune_during_a_download_from_a_cdn_alone() -> None:
    prune_under_downloads(Game("", origins=0))


@situation
def a_revocation_during_a_preload() -> None:
    game = Game()
    for folder in "done", "running", "killed":
        game.update(folder).code()
    game.push("2", "--sealed", "next", range(8))
    game.update("done", "--fetch-only", "next").code()
    running, killed = (game.begin(it, "--fetch-only", "next") for it in ("running", "killed"))
    killed.kill()
    key = game.job("list")["origins"][0]["key"]
    expect("G2", Run(f"revoke {key}").code() == 7, "`revoke` waits for the origin that has the old key")
    game.reboot(0)
    expect("G2", until(lambda: Run(f"revoke {key}").code() == 0, 30), "it succeeds once that has the new one")
    game.expect("P3", running, "running", "1", "a running pre-load finishes, and leaves the game alone")
    game.expect("P3", game.update("killed", "--fetch-only", "next"), "killed", "1", "so does one that was killed")
    game.job("promote 2 --to live")
    early = game.update("done", "--ask-for 3s")
    expect("P2", early.code() == 13 and look("done") == look("v1"), "the release is still sealed", early)
    game.job("unlock 2")
    for folder in "done", "running", "killed":
        game.expect("P2", run := game.update(folder), folder, "2", f"the {folder} pre-load is installed at the unlock")
        fetched = sum(it["swarm_bytes"] + it["mirror_bytes"] for it in run.said("saved"))
        expect("P3", fetched < MIB, "and is not fetched again", fetched)


@situation
def a_rollback_behind_a_stale_cdn() -> None:
    game = Game()
    game.update("old").code()
    game.push("2", changed=range(8))
    game.update("bad").code()
    running = game.begin("running")
    freeze_the_cdn()
    game.job("rollback live")
    for folder, run in dict(running=running, old=game.update("old"), bad=game.update("bad"), new=game.update("new")).items():
        game.expect("H3", run, folder, "1", f"the {folder} game ends on the good release")
    for origin in game.origins.values():
        origin.kill()
    game.expect("8a", game.update("alone"), "alone", "1", "so does one that reaches no origin")


@situation
def an_outage_of_the_store_and_a_reboot() -> None:
    game = Game()
    game.update("game").code()
    game.push("2")
    game.update("game", "--fetch-only").code()
    for number in game.origins:
        until(lambda: len(game.origins[number].said("matched")) > 1, 5)
        shutil.copytree(f"origin-{number}", f"backup-{number}")
    freeze_the_cdn()
    game.job("rollback live")
    lead("direct", "nowhere")
    os.rename("store/ledger", "ledger")
    for number in game.origins:
        game.reboot(number, "backup")
    for folder in "game", "new":
        run = game.update(folder, "--ask-for 12s")
        expect("8b", run.code() in (0, 11, 13) and look(folder) != look("v2"), f"origins with old disks confirm nothing to {folder}", run)
    os.rename("ledger", "store/ledger")
    lead("direct", "store")
    for folder in "game", "new":
        game.expect("8g", game.update(folder), folder, "1", "once the store is back, updates need nobody's help")


@situation
def an_accounts_machines_after_wipes() -> None:
    login, services = Login(Path("keys.json")), "--service http://127.0.0.1:7300 http://127.0.0.1:7301"
    records = tempfile.TemporaryDirectory()  # The web serves all of the working folder.
    game = Game(f"--records {records.name} {services} --login-keys keys.json --login-issuer {ISSUER} --login-audience {AUDIENCE}")
    Path("token").write_text(login.token("player"))
    for number in game.origins:
        shutil.copytree(f"origin-{number}", f"backup-{number}")
    for _ in range(3):
        shutil.rmtree("game", ignore_errors=True)
        game.expect("V4", game.update("game", "--login-file token"), "game", "1", "a wiped machine takes a free place")
    for number in game.origins:
        game.reboot(number, "backup")
    fourth = game.update("fourth", "--login-file token")
    expect("V2", fourth.code() == 4 and not look("fourth"), "servers with old disks refuse a fourth", fourth)
    game.push("2")
    game.expect("V4", game.update("game", "--login-file token"), "game", "2", "the third goes on")
    game.job("unban player")
    time.sleep(5)
    game.expect("V4", game.update("fourth", "--login-file token"), "fourth", "2", "the refused update finishes after `unban`")
