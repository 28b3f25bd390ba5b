"""The dashboard's waits beside the players' own, in a real browser. Then every seeder stops, and the studio brings in the CDN."""

import json
import math
import re
import subprocess
import time
import urllib.request

from game import Game, noise
from processes import Event, Process, check, run
from world import World

DASHBOARD = "http://127.0.0.1:7480"


def page() -> str:
    """The dashboard, once its scripts have run."""
    options = "--headless --no-sandbox --disable-background-networking --virtual-time-budget=2000 --enable-logging=stderr"
    line = f"chromium {options} --force-effective-connection-type=4G --user-data-dir=browser --dump-dom {DASHBOARD}/"
    shown = subprocess.run(line.split(), capture_output=True, text=True, check=True)
    check(":CONSOLE" not in shown.stderr, f"the browser complained: {shown.stderr}")
    return shown.stdout


def own_wait(update: Process) -> float:
    """As a launcher would time it: from the program's start to its event `saved`."""
    return update.times[update.events.index(update.expect("saved"))] - update.began


def the_waits_are_the_players_own(game: Game) -> None:
    updates = {f"player-{it}": game.begin(f"player-{it}", options=f"--down-mbit {4 + it / 2}") for it in range(12)}
    game.launch_when(lambda it: it["players"]["started"] > it["players"]["finished"], "players under way")
    for name, update in updates.items():
        game.finish(name, update, "1.0")
    waits = sorted(map(own_wait, updates.values()))
    own = [waits[math.ceil(len(waits) * it / 100) - 1] for it in [50, 90, 99]]
    for server in range(2):
        launch = game.launch_when(lambda it: it["players"]["finished"] == len(waits), "every player's finish", server)
        told = [launch["players"][f"wait_p{it}_s"] for it in [50, 90, 99]]
        check(launch["players"]["started"] == len(waits), f"{launch}")
        check(all(abs(one / other - 1) <= 0.1 for one, other in zip(told, own)), f"server {server} says {told}, and the players {own}")
    regions = {it["name"]: it["players"]["finished"] for it in launch["regions"]}
    check(regions.get("eu", 0) + regions.get("us", 0) == len(waits), f"not every player has a region: {regions}")
    game.launch_when(lambda it: it["players"]["finished"] == len(waits) and it["bill"]["seeder_bytes"] > 0, "the seeders' bill")

    row = re.findall(r"<td[^>]*>([^<]*)</td>", re.findall(r"<tr><td>all</td>.*?</tr>", page())[0])
    shown = [float(it.removesuffix(" s")) if it.endswith(" s") else 60 * float(it.removesuffix(" min")) for it in row[3:6]]
    print(f"median, nine in ten and slowest: the page shows {shown} s, and the players had {[round(it, 1) for it in own]}")
    check(row[1:3] == ["12", "12"] and all(abs(one / other - 1) <= 0.1 for one, other in zip(shown, own)), f"the page has {row}")
    metrics = urllib.request.urlopen(f"{DASHBOARD}/metrics").read()
    check(b'patchswarm_launch_players{region="all",state="finished"} 12' in metrics, f"{metrics!r}")
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)


def alarm(launch: Event) -> str:
    return "".join(it["text"] for it in launch["problems"] if it["kind"] == "players_slow")


def the_cdn_makes_up_for_the_seeders(game: Game, seeders: list[Process]) -> None:
    for seeder in seeders:
        seeder.stop()
    game.wait_for_seeders(0)
    game.push("2.0", "1.0", {"paks/dragons.pak": noise(60 << 20)})
    # Together they would take two minutes for one copy.
    for origin in game.origins.values():
        origin.order("set_limits", up_mbit=2)
    updates = {f"slow-{it}": game.begin(f"slow-{it}", options="--down-mbit 100") for it in range(6)}
    launch = game.launch_when(alarm, "the alarm")
    print(alarm(launch))
    check(launch["verdict"] == "trouble" and "no minimum speed is set" in alarm(launch), f"{launch}")
    check(re.search("No seeder is running|Every seeder has stopped", alarm(launch)), "the alarm does not name the cause")
    check("their lines have room" in page(), "the page does not show the alarm")

    began = time.monotonic()
    check(json.loads(run("launch --least-mbit 50 --json"))["seeders_wanted"] >= 3, "too few seeders are wanted")
    for name, update in updates.items():
        check(game.finish(name, update, "2.0")["mirror_bytes"] > 0, f"the CDN has not helped {name}")
        update.expect("mirror_used", reason="behind")
    print(f"with a minimum speed of 50 Mbit/s, all had finished after {time.monotonic() - began:.0f} s")
    launch = game.launch_when(lambda it: not alarm(it) and it["players"]["finished"] == len(updates), "the end of the alarm", 1)
    check(launch["least_mbit"] == 50 and launch["bill"]["mirror_bytes"] > 60 << 20, f"{launch}")
    check(json.loads(run("launch --least-mbit settings --json"))["least_mbit"] == 0, "the minimum speed stays")


def play(world: World) -> None:
    game = Game(world)
    game.init()
    game.start_origins("--commands")
    game.push("1.0", None, {"paks/world.pak": noise(16 << 20)})
    seeders = [game.start_seeder(f"seeder-{it}", it, "--up-mbit 100") for it in ["eu", "us"]]
    game.wait_for_seeders(2)
    game.launch_when(lambda it: it["verdict"] == "fine", "a fine start")
    the_waits_are_the_players_own(game)
    the_cdn_makes_up_for_the_seeders(game, seeders)
