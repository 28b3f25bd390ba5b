"""Two hundred seeders join by themselves and serve. Half are killed, one is revoked, and then every origin dies."""

import os
import shutil
from pathlib import Path

from game import Game, noise
from processes import check, run, until
from world import World

SEEDERS = 200
REGIONS = ["eu", "us", "asia"]


def players_install(game: Game, names: list[str]) -> None:
    for name, update in [(it, game.begin(it)) for it in names]:
        check(game.finish(name, update, "1.0")["swarm_bytes"] > 0, f"{name} got nothing from the swarm")


def wait_for_exactly(game: Game, keys: list[str]) -> None:
    until(lambda: sorted(game.listed()) == sorted(keys), f"a list of just these {len(keys)} seeders", pause_s=0.2)


def play(world: World) -> None:
    game = Game(world)
    game.init()
    game.push("1.0", None, {"paks/world.pak": noise(2 << 20)})
    game.start_origins()
    # A seeder has threads for every core that it may use.
    cores = sorted(os.sched_getaffinity(0))
    seeders = [
        game.start_seeder(f"seeder-{it}", REGIONS[it % len(REGIONS)], "--up-mbit 50", f"taskset -c {cores[it % len(cores)]}")
        for it in range(SEEDERS)
    ]
    game.wait_for_seeders(SEEDERS)
    keys = [it.expect("started")["peer"] for it in seeders]
    wait_for_exactly(game, keys)
    until(lambda: len(game.operate("seeders", 1)["seeders"]) == SEEDERS, "the other server's word of them all", pause_s=0.2)
    players_install(game, [f"first-{it}" for it in range(8)])
    game.launch_when(lambda it: it["bill"]["seeder_bytes"] > 4 << 20, "the seeders' bill")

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
    seeders[3] = game.start_seeder("seeder-3", "eu")
    seeders[3].expect("progress", lambda it: it["verified_bytes"] == it["total_bytes"])
    # Its CDN gives no object, so that every byte has to come from a seeder.
    world.hide("objects")
    update = game.begin("newcomer", options="--ticket newcomer.ticket --unconfirmed")
    check(game.finish("newcomer", update, "1.0")["swarm_bytes"] >= 2 << 20, "the newcomer has found no seeder")

    game.start_origin(1)
    until(lambda: game.operate("launch", 1)["seeders"]["listed"] == SEEDERS // 2 - 1, "the fleet's return to one server", pause_s=0.2)
