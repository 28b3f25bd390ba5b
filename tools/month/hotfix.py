"""Measures one-line hotfixes of a real game: hotfix.py GAME

Run it in an empty folder, with patchswarm on the path. It overwrites a few bytes of GAME's largest file, so give it a copy.
The first hotfix meets a player in mid-download. Each later one is timed from the end of `promote` to the end of `update --quick`.
"""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

from players import Player
from processes import Event, run, start
from studio import Studio

GAME = Path(sys.argv[1]).resolve()
PAK = max(GAME.rglob("*"), key=lambda it: it.lstat().st_size)
studio = Studio()
player = Player(studio, "player")


def ship(number: int) -> Event:
    version, earlier = f"1.{number}", ""
    if number:
        earlier = f"--base 1.{number - 1}/public --keys 1.{number - 1}"
        with open(PAK, "r+b") as pak:
            pak.seek(PAK.stat().st_size * number // 10)
            pak.write(f"speed = {time.time()}\n".encode())
    servers = f"--origin {studio.addresses[0]} --mirror {studio.site}/"
    studio.releases[version] = json.loads(subprocess.check_output(
        f"patchswarm release '{GAME}' --name {version} {earlier} {servers} --out {version} --json 2>/dev/null", shell=True
    ))  # fmt: skip
    studio.promote(version)
    return studio.releases[version]


def main() -> None:
    Path("logs").mkdir()
    first = ship(0)
    print(f"the game has {first['build_bytes']} bytes, and a new player fetches {first['whole_bytes']}", flush=True)
    # One copy of the objects will do.
    shutil.rmtree("1.0/public/objects")
    Path("1.0/public/objects").symlink_to("../../www/objects")
    follow = f"--follow {studio.url('live')} {studio.pin} --store origin"
    start(f"origin {follow} --key 1.0/origin-0.key --listen {studio.addresses[0]} --json --no-http").expect("matched")
    run("vouch www/live.channel --publisher-key 1.0/publisher.key")

    update = player.begin("--down-mbit 100 --commands")
    update.expect("progress", lambda it: it["done_bytes"] > first["whole_bytes"] / 4)
    update.order("pause")
    released = ship(1)
    update.expect("superseded")
    had = update.said("progress")[-1]["done_bytes"]
    player.fetch_ticket()
    update.order("set_limits")
    update.order("resume")
    saved = update.expect("saved")
    update.end()
    kept = released["whole_bytes"] - saved["swarm_bytes"] - saved["mirror_bytes"]
    print(f"a player that had {had} bytes fetched {kept} fewer than the whole: {kept / had:.1%}", flush=True)

    for number in range(2, 7):
        released, began = ship(number), time.monotonic()
        update = player.begin("--quick")
        update.end()
        print(f"{released['new_bytes']} new bytes; ready after {time.monotonic() - began:.2f} s: {update.expect('saved')}", flush=True)
    subprocess.run(["diff", "-r", "-x", ".patchswarm", GAME, player.folder], check=True)
    run(f"verify {player.game()}")


if __name__ == "__main__":
    main()
