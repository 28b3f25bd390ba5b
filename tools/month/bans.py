"""A forger's account is banned with all its machines, and no server's death or old disk lets it back in."""

import shutil
from pathlib import Path

from game import CDN, Game, noise
from processes import Process, check, run, until
from world import World, ask


def forge(game: Game, account: str) -> None:
    """One of the lab's attackers logs in, and forges blocks until an origin has a proof."""
    Path("forger.token").write_text(game.world.login.token(account))
    peer = f"{CDN}/live.channel --publisher {game.pin} --output forger-{account} --login-file forger.token --linger 1h --up-mbit 50"
    plot = f"--attack corrupt --patch origin-0/objects --from-us 0 --seed 1 --coven {account}.coven --admission-key keys/admission.key"
    key = run(f"identity --state forger-{account}.state")
    forger = Process(f"patchswarm-lab attacker {peer} {plot}")
    # A forger is caught only once somebody has asked it for a block. The guest keeps its ticket.
    while not any(it.said("expelled", culprit=key) for it in game.origins.values()):
        check(forger.child.poll() is None, f"{forger} has ended")
        Path("guest/paks/world.pak").unlink()
        game.update("guest", "1.0")
    forger.kill()


def is_banned(game: Game, account: str, server: int) -> bool:
    status, reply = game.ticket(game.world.login.token(account), game.key_of(account), server)
    return status == 403 and reply["error"] == "banned"


def check_never_gets_in(game: Game, account: str, server: int) -> None:
    """From a server's first answer until it has read the records."""
    token, peer = game.world.login.token(account), game.key_of(account)

    def verdict() -> bool:
        status, reply = game.ticket(token, peer, server)
        check(status != 200, f"{account} has a ticket from server {server}")
        return reply["error"] == "banned"

    until(verdict, "the refusal of a banned account", pause_s=0.2)


def wait_for_the_ban(game: Game, account: str) -> None:
    for server in range(2):
        until(lambda: account in [it["account"] for it in game.operate("bans", server)["bans"]], f"the ban of {account}", pause_s=0.2)
        check(is_banned(game, account, server), f"server {server} admits {account}")


def play(world: World) -> None:
    game = Game(world)
    game.init()
    game.push("1.0", None, {"paks/world.pak": noise(12 << 20)})
    game.start_origins("--up-mbit 40")
    for name in ["guest", "eve", "mallory"]:
        game.update(name, "1.0")
    for number in range(2):
        game.origins[number].kill()
        shutil.copytree(f"origin-{number}", f"old-disk-{number}", symlinks=True)
    game.start_origins("--up-mbit 40")

    forge(game, "eve")
    wait_for_the_ban(game, "eve")
    # Her other machine has had its ticket since before.
    until(game.list_file, "a list that bars her", pause_s=0.2)
    Path("eve/paks/world.pak").unlink()
    game.refused("eve", "eve", "banned")
    # A program that ignores the list is turned away by the running origins, and gets only what the CDN gives anybody.
    world.hide("list")

    def is_turned_away() -> bool:
        update = game.begin("eve")
        saved = game.finish("eve", update, "1.0")
        Path("eve/paks/world.pak").unlink()
        return saved["swarm_bytes"] < 100_000 and bool(update.said("turned_away"))

    until(is_turned_away, "the origins' refusal of her ticket")
    world.hide("list", False)

    forge(game, "mallory")
    wait_for_the_ban(game, "mallory")
    run("unban mallory")
    for server in range(2):
        until(lambda: not is_banned(game, "mallory", server), "the end of the ban", pause_s=1)

    # One origin starts again with its proofs, and then both come back with disks from before the bans.
    game.origins[0].kill()
    game.start_origin(0)
    check_never_gets_in(game, "eve", 0)
    game.launch_when(lambda it: it["verdict"] == "fine", "the origin's return")
    check(game.operate("bans")["total"] == 1, "an old proof has undone the unban")
    for number in range(2):
        game.origins[number].kill()
        shutil.rmtree(f"origin-{number}")
        Path(f"old-disk-{number}").rename(f"origin-{number}")
    world.let_servers_in(False)
    game.start_origin(0)
    for _ in range(3):
        check(game.ticket(world.login.token("eve"), game.key_of("eve"))[0] == 503, "a server that knows no bans has answered")
    world.let_servers_in(True)
    game.start_origin(1)
    for server in range(2):
        check_never_gets_in(game, "eve", server)
    game.refused("eve", "eve", "banned")
    game.refused("new-machine", "eve", "banned")
    Path("mallory/paks/world.pak").unlink()
    game.update("mallory", "1.0")

    run("unban eve")
    for server in range(2):
        until(lambda: game.operate("bans", server)["total"] == 0, "the end of the ban", pause_s=0.2)
    game.update("eve", "1.0")

    # The origins have started during her ban, and so with a list that bars her.
    def is_let_in() -> bool:
        Path("eve/paks/world.pak").unlink()
        update = game.begin("eve")
        return game.finish("eve", update, "1.0")["swarm_bytes"] > 100_000 and not update.said("turned_away")

    until(is_let_in, "her return to the swarm", pause_s=1)

    # An amnesty lets in whom a proof has banned, and not whom the operator has.
    forge(game, "framed")
    wait_for_the_ban(game, "framed")
    run("ban eve")
    game.job("amnesty --since 1h")
    for server in range(2):
        until(lambda: [it["account"] for it in game.operate("bans", server)["bans"]] == ["eve"], "the amnesty", pause_s=0.2)
        check(not is_banned(game, "framed", server), f"server {server} refuses a pardoned account")
        until(lambda: ask(f"http://127.0.0.1:{7480 + server}/api/expulsions")[1]["total"] == 0, "an empty dashboard", pause_s=0.2)
