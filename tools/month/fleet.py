"""Two hundred seeders join by themselves and serve. Half are killed, one is revoked, and then every origin dies."""

import os
import shutil
from pathlib import Path

from game import Game, noise
from processes import Process, check, run, until
from world import World

SEEDERS = 200
GAME_LEN = 1 << 18
REGIONS = ["eu", "us", "asia"]


def start_seeder(game: Game, number: int) -> Process:
    """A seeder has threads for every core that it may use, so each gets four."""
    cores = sorted(os.sched_getaffinity(0))
    own = ",".join(str(cores[(number + it) % len(cores)]) for it in range(4))
    return game.start_seeder(f"seeder-{number}", REGIONS[number % len(REGIONS)], "--up-mbit 50", f"taskset -c {own}")


def players_install(game: Game, names: list[str]) -> None:
    for name, update in [(it, game.begin(it)) for it in names]:
        check(game.finish(name, update, "1.0")["swarm_bytes"] >= GAME_LEN, f"{name} did not get it all from the swarm")


def wait_for_exactly(game: Game, keys: list[str]) -> None:
    until(lambda: sorted(game.listed()) == sorted(keys), f"a list of just these {len(keys)} seeders", pause_s=0.2)


def play(world: World) -> None:
    game = Game(world)
    game.init()
    game.push("1.0", None, {"paks/world.pak": noise(GAME_LEN)}, key_interval="5s")
    game.start_origins()
    seeders: list[Process] = []
    # A few at a time, since the machine has other tests to run.
    while len(seeders) < SEEDERS:
        batch = [start_seeder(game, it) for it in range(len(seeders), len(seeders) + 25)]
        seeders += [it for it in batch if it.expect("progress", lambda at: at["verified_bytes"] == GAME_LEN)]
    game.wait_for_seeders(SEEDERS)
    keys = [it.expect("started")["peer"] for it in seeders]
    wait_for_exactly(game, keys)
    until(lambda: len(game.operate("seeders", 1)["seeders"]) == SEEDERS, "the other server's word of them all", pause_s=0.2)
    # From now on the CDN gives no object. So small a game could otherwise come from there before a player's first link.
    world.hide("objects")
    players_install(game, [f"first-{it}" for it in range(8)])
    game.launch_when(lambda it: it["bill"]["seeder_bytes"] > 8 * GAME_LEN, "the seeders' bill")

    for seeder in seeders[::2]:
        seeder.kill()
    players_install(game, [f"second-{it}" for it in range(8)])
    wait_for_exactly(game, keys[1::2])
    game.launch_when(lambda it: it["seeders"]["lost"] == SEEDERS // 2, "the count of lost seeders")

    # With a new token the fleet stays, and the revoked one cannot return under a new key.
    shutil.copy("keys/join.token", "stolen.token")
    Path("keys/join.token").write_text(noise(32).hex())
    run(f"seeders --revoke {keys[1]}")
    check("(revoked)" in seeders[1].end(4), "the revoked seeder does not say why it has ended")
    wait_for_exactly(game, keys[3::2])
    run("serve --join https://eu.example.com:7443 --token-file stolen.token --state thief", 4)

    # A newcomer has a ticket, and has never met a seeder. The ledger has no direct URL, so nobody could confirm an install.
    Path("newcomer.ticket").write_text(game.ticket(world.login.token("newcomer"), game.key_of("newcomer"))[1]["ticket"])
    for origin in game.origins.values():
        origin.kill()
    seeders[3].kill()
    seeders[3] = start_seeder(game, 3)
    seeders[3].expect("progress", lambda it: it["verified_bytes"] == it["total_bytes"])
    update = game.begin("newcomer", options="--ticket newcomer.ticket --unconfirmed")
    check(game.finish("newcomer", update, "1.0")["swarm_bytes"] >= GAME_LEN, "the newcomer has found no seeder")

    game.start_origin(1)
    until(lambda: game.operate("launch", 1)["seeders"]["listed"] == SEEDERS // 2 - 1, "the fleet's return to one server", pause_s=0.2)
