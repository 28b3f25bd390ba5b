"""A studio's month on empty runners. Each task is one command, and players update all the while."""

import itertools
import shutil
import threading

from game import Game, fetched, noise
from processes import check, until
from world import World

MIB = 1 << 20


class Crowd(threading.Thread):
    """One player who keeps updating, and newcomers who keep installing. None of their updates may fail."""

    def __init__(self, game: Game) -> None:
        super().__init__(daemon=True)
        self.game = game
        self.rounds = 0
        self.failure: BaseException | None = None
        self.is_ending = False

    def run(self) -> None:
        try:
            while not self.is_ending:
                guest = f"guest-{self.rounds}"
                for name, update in [(it, self.game.begin(it)) for it in ["regular", guest]]:
                    update.end()
                    self.game.finish(name, update, *self.game.builds)
                shutil.rmtree(guest)
                self.rounds += 1
        except BaseException as failure:
            self.failure = failure

    def wait_for_a_round(self) -> None:
        after = self.rounds + 1
        until(lambda: self.failure or self.rounds > after, "a round of updates")
        check(not self.failure, f"a player's update has failed: {self.failure}")


def a_beta(game: Game) -> None:
    pak = game.builds["1.0"]["paks/world.pak"]
    pushed = game.push("1.1", "1.0", {"paks/world.pak": pak[:MIB] + noise(MIB // 4) + pak[MIB + MIB // 4 :]}, "beta")
    check(pushed["state"] in ["live", "pending"], f"{pushed}")
    game.finish("tester", game.begin("tester", channel="beta", channels=["beta"]), "1.1")
    check("(channel_closed)" in game.begin("curious", channel="beta").end(4), "anybody gets the beta")
    game.update("steady", "1.0")


def a_rollout(game: Game) -> int:
    """Returns what the update has cost a player."""
    game.job("promote 1.1 --to live --percent 5")

    def drawn(number: int) -> bool:
        return game.status("nobody", f"--cohort account-{number}")["latest"]["version"] == "1.1"

    early = next(filter(drawn, itertools.count()))
    late = next(it for it in itertools.count() if not drawn(it))
    for name, number, version in [("early", early, "1.1"), ("late", late, "1.0")]:
        game.finish(name, game.begin(name, options=f"--cohort account-{number}"), version)
    game.job("promote 1.1 --to live")
    return fetched(game.update("steady", "1.1"))


def an_engineer_leaves(game: Game) -> None:
    old_key, game.key = game.key, "keys/publisher.key"
    live = game.job("list")["channels"]["live"]["live_patch"]
    game.job(f"revoke ci --keep {live}")
    game.job("grant ci-2 --out ../ci-2.key")
    game.key = old_key
    game.build("1.3", "1.2", {"data/rules.txt": b"speed = 3\n"})
    game.job("push ../game-1.3 --to live --version 1.3", 3, 4)
    game.key = "ci-2.key"
    game.push("1.3", "1.2", {"data/rules.txt": b"speed = 3\n"})


def play(world: World) -> None:
    game = Game(world)
    game.init()
    game.start_origins()
    servers = [*game.origins.values(), *(game.start_seeder(f"seeder-{it}", it) for it in ["eu", "us"])]
    game.push("1.0", None, {"bin/game": noise(MIB), "paks/world.pak": noise(6 * MIB), "data/rules.txt": b"speed = 1\n"})
    game.job("grant ci --out ../ci.key")
    game.key = "ci.key"
    game.wait_for_seeders(2)
    game.update("steady", "1.0")
    crowd = Crowd(game)
    crowd.start()

    a_beta(game)
    forward = a_rollout(game)
    crowd.wait_for_a_round()
    game.job("rollback live --release 1.1 --reason 'It corrupts saves.'")
    back = fetched(game.update("steady", "1.0"))
    print(f"the update cost {forward} bytes, and its rollback {back}")
    check(0 < back <= 2 * forward, "the rollback costs too much")
    crowd.wait_for_a_round()
    game.push("1.2", "1.0", {"data/rules.txt": b"speed = 2\n"})
    game.job("promote 1.2 --to beta")
    game.update("steady", "1.2")
    an_engineer_leaves(game)
    crowd.wait_for_a_round()
    game.key = "keys/publisher.key"
    pruned = game.job("prune --keep 2 --grace 0s")
    check("1.1" in pruned["dropped"] and pruned["bytes"] >= MIB // 4, f"{pruned}")
    crowd.wait_for_a_round()
    crowd.is_ending = True
    crowd.join()
    check(not crowd.failure, f"a player's update has failed: {crowd.failure}")
    print(f"{2 * crowd.rounds} updates ran meanwhile")
    for name in ["steady", "early", "late", "regular"]:
        game.update(name, "1.3")
    game.launch_when(lambda it: it["verdict"] == "fine" and it["seeders"]["listed"] == 2, "a fine end")
    check(all(it.child.poll() is None for it in servers), "a server has ended")
