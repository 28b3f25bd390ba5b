"""The servers hear no seeder, and then die. A newcomer still finds the seeders, by a list that nobody had to ask for."""

import signal
import time
from pathlib import Path

from game import Game, noise
from processes import check
from world import World

GAME_LEN = 1 << 18
LIST_ROUND_S = 2


def play(world: World) -> None:
    game = Game(world)
    game.init()
    game.push("1.0", None, {"paks/world.pak": noise(GAME_LEN)}, key_interval="5s")
    game.start_origins()
    seeders = [game.start_seeder(f"seeder-{it}", "eu") for it in range(2)]
    game.wait_for_seeders(2)
    for server in range(2):
        game.launch_when(lambda it: it["seeders"]["listed"] == 2, "each server's word of both seeders", server)
    world.hide("objects")
    Path("newcomer.ticket").write_text(game.ticket(world.login.token("newcomer"), game.key_of("newcomer"))[1]["ticket"])

    # To the servers this looks just like being cut off themselves.
    for seeder in seeders:
        seeder.child.send_signal(signal.SIGSTOP)
    for server in range(2):
        game.launch_when(lambda it: it["seeders"]["listed"] == 0, "the end of every lease", server)
    time.sleep(LIST_ROUND_S * 2)
    check(len(game.listed()) == 2, "servers that heard nobody have shortened the list")

    for origin in game.origins.values():
        origin.kill()
    for seeder in seeders:
        seeder.child.send_signal(signal.SIGCONT)
    update = game.begin("newcomer", options="--ticket newcomer.ticket --unconfirmed")
    check(game.finish("newcomer", update, "1.0")["swarm_bytes"] >= GAME_LEN, "the newcomer has found no seeder")
