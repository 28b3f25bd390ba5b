"""A player at each example launcher: logs in, updates, pauses, resumes, shares and changes channel. See scripts/test-bindings."""

import functools
import http.server
import re
import subprocess
import threading
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import installing
from game import CDN, Game, noise
from players import files_in
from processes import Process, check, until
from world import TOP, World

MIB = 1 << 20
SIZE = 4 * MIB
EXAMPLE_LINES_MAX = 59


class LoginService(http.server.ThreadingHTTPServer):
    """Trades an account's name for its token, and knows nobody but ann."""

    def __init__(self, world: World) -> None:
        super().__init__(("127.0.0.1", 0), LoginPage)
        self.token = world.login.token("ann", channels=["beta"])
        self.logins = 0
        self.url = f"http://127.0.0.1:{self.server_port}/"
        threading.Thread(target=self.serve_forever, daemon=True).start()


class LoginPage(http.server.BaseHTTPRequestHandler):
    server: LoginService

    def do_POST(self) -> None:
        is_known = self.rfile.read(int(self.headers["Content-Length"])) == b"ann"
        self.server.logins += is_known
        self.send_response(200 if is_known else 403)
        self.end_headers()
        self.wfile.write(self.server.token.encode() if is_known else b"")

    def log_message(self, format: str, *args: Any) -> None:
        pass


class Launcher(Process):
    """An example, which reads orders from its keyboard, and prints a line for each state."""

    seen = 0

    def type(self, *orders: str) -> None:
        print(*orders, sep="\n", file=self.child.stdin, flush=True)

    def hear(self, pattern: str) -> re.Match[str]:
        """The next line that begins so."""

        def look() -> re.Match[str] | None:
            is_running = self.reader.is_alive()
            for self.seen, line in enumerate(self.lines[self.seen :], self.seen + 1):
                if found := re.match(pattern, line, re.IGNORECASE):
                    return found
                check(not line.startswith("error"), f"{self} has failed while we waited for `{pattern}`")
            check(is_running, f"{self} ended without `{pattern}`")
            return None

        return until(look, f"`{pattern}` from {self}")

    def percent(self, state: str, least: float = 0) -> float:
        while (percent := float(self.hear(rf"{state} ([\d.]+)%")[1])) < least:
            pass
        return percent

    def quit(self) -> None:
        assert self.child.stdin
        self.child.stdin.close()
        self.end()


def studio(world: World) -> tuple[Game, Process]:
    """The origins send so slowly that players get nearly everything from the seeder, or from each other."""
    game = Game(world)
    game.init()
    game.push("1.0", None, {"bin/game": noise(SIZE), "data/rules.txt": b"speed = 1\n"})
    game.push("2.0-beta", "1.0", {"data/rules.txt": b"speed = 2\n"}, channel="beta")
    game.start_origins("--up-mbit 0.25")
    seeder = game.start_seeder("seeder", "eu")
    game.wait_for_seeders(1)
    return game, seeder


def sent_by(port: int) -> int:
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    return int(sum(map(float, re.findall(r"^patchswarm_sent_bytes_total\S* (\S+)", metrics, re.MULTILINE))))


def kept_bytes(folder: Path) -> int:
    """`du` goes on if the launcher deletes a file under it."""
    return int(subprocess.run(["du", "-sB1", folder / ".patchswarm"], capture_output=True).stdout.split()[0])


def updates_with_a_pause(game: Game, launcher: Launcher, folder: Path) -> None:
    # At this limit the download would take over two minutes.
    launcher.type("share 100", "limit 0.25", "update")
    launcher.percent("downloading", least=10)
    launcher.type("pause", "limit")
    paused_at = launcher.percent("paused")
    # Another player gets the whole game meanwhile, so the launcher would have too.
    game.update("bystander", "1.0")
    check(all(it.lower().startswith("paused") for it in launcher.lines[launcher.seen :]), f"{launcher} went on while it was paused")
    check(paused_at < 90 and not (folder / "bin/game").exists(), f"it was paused only at {paused_at}%")
    launcher.type("resume")
    launcher.hear(r"play 1\.0$")
    check(files_in(folder) == game.builds["1.0"], "the player does not have the game")
    percents = [float(it) for it in re.findall(r" ([\d.]+)%", "".join(launcher.lines[: launcher.seen]))]
    check(percents == sorted(percents) and percents[-1] == 100, f"the progress was {percents}")


def shares(game: Game, launcher: Launcher, folder: Path) -> None:
    until(lambda: any(it.lower().startswith("sharing") for it in launcher.lines), f"sharing by {launcher}")
    before = sent_by(7480) + sent_by(7481)
    saved = game.update("neighbour", "1.0")
    from_origins = sent_by(7480) + sent_by(7481) - before
    check(before > 0 and saved["swarm_bytes"] - from_origins > SIZE / 4, f"the origins sent {from_origins} bytes of {saved}")
    check(kept_bytes(folder) >= SIZE, "nothing is kept")
    launcher.type("share off")
    launcher.hear("ready")
    until(lambda: kept_bytes(folder) < SIZE / 4, "the deletion of what was kept for sharing")


def changes_channel(game: Game, launcher: Launcher, folder: Path) -> None:
    for channel, version in [("beta", "2.0-beta"), ("live", "1.0")]:
        launcher.type(f"channel {channel}")
        launcher.hear(f"play {version}$")
        check(files_in(folder) == game.builds[version], f"the player does not have {version}")


def play(install: Callable[[Path], str], example: str, tests: str, world: World) -> None:
    source, folder = TOP / "bindings" / example, Path("Spiele für Zoë")
    check(len(source.read_text().splitlines()) <= EXAMPLE_LINES_MAX, f"{source} has grown too long")
    program, login = install(source), LoginService(world)
    game, seeder = studio(world)
    channel = f"{CDN}/live.channel {game.pin}"
    Process(f"{install(TOP / 'bindings' / tests)} {channel} {world.login.token('tester')}").end()

    stranger = Launcher(f"{program} {channel} stranger {login.url} nobody")
    stranger.type("update")
    stranger.hear("error 4: .*403")
    stranger.quit()

    launcher = Launcher(f"{program} {channel} '{folder}' {login.url} ann")
    updates_with_a_pause(game, launcher, folder)
    check(login.logins == 1, f"it logged in {login.logins} times")
    seeder.stop()
    shares(game, launcher, folder)
    game.start_seeder("seeder", "eu")
    changes_channel(game, launcher, folder)
    launcher.quit()


def node(world: World) -> None:
    installing.check_types()
    play(installing.node, "node/example/launcher.js", "node/test/game.js", world)


def c(world: World) -> None:
    program = installing.c(TOP / "bindings/c/example/game.c")
    game, _ = studio(world)
    line = f"{program} {CDN}/live.channel {game.pin} game"
    check("log in first" in Process(line).end(4), "the launcher's reason is lost")
    # A write past this limit raises a signal, which ends any program that has not dealt with it.
    Process(f"prlimit --fsize={MIB} {line} {world.login.token('ann')}").end(8)
    check("ready 100%" in Process(f"{line} {world.login.token('ann')}").end(), "it never said that the game is ready")
    check(files_in(Path("game")) == game.builds["1.0"], "the player does not have the game")


SCENES: dict[str, Callable[[World], None]] = {
    "node": node,
    "dotnet": functools.partial(play, installing.dotnet, "csharp/example/Launcher.cs", "csharp/test/GameTests.cs"),
    "mono": functools.partial(play, installing.mono, "csharp/example/Launcher.cs", "csharp/test/GameTests.cs"),
    "c": c,
}
