"""From nothing to a player's install by the manual's own commands, and then what the service must refuse."""

import os
import re
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from game import SERVICES, Game, noise
from players import files_in
from processes import Process, check, run, start, until
from world import World, ask, call, commands_in, credentials, make_certificate


def the_manuals_commands(game: Game) -> Process:
    """Returns the origin."""
    lines, servers = commands_in("docs/guide/servers.md", "From nothing to an install"), []
    check(len(lines) <= 6, f"it takes {len(lines)} commands")
    game.build("1.0", None, {"bin/game": noise(1 << 20), "data/rules.txt": b"speed = 1\n"})
    Path("login.token").write_text(f"\ufeff{game.world.login.token('ann')}\r\n")
    for line in lines:
        is_studio, is_origin = re.match("patchswarm (init|push)", line), "--key" in line
        user = credentials("studio") if is_studio else credentials("server") if is_origin else ""
        command = Process(f"env {user} {line.removesuffix('&').replace('KEY', game.pin)}")
        if line.endswith("&"):
            servers.append(command)
        elif found := re.search(r"^game +(\w+)", command.end(), re.MULTILINE):
            game.pin = found[1]
    check(files_in(Path("game")) == game.builds["1.0"], "the player does not have the game")
    check([str(it) for it in Path().glob("*.toml")] == ["patchswarm.toml"], "there is not one file of settings")
    launch = game.launch_when(lambda it: it["seeders"]["listed"] == 1 and it["verdict"] == "fine", "a fine launch with a seeder")
    check((launch["players"]["finished"], launch["tickets"]["given"]) == (1, 1), f"{launch}")
    check("1 listed" in run("launch") and " listed " in run("seeders"), "the operator's commands do not show the seeder")
    return servers[0]


def an_account_has_three_machines(game: Game) -> None:
    """A game that is moved keeps its place, and a copy takes another."""
    Path("game").rename("moved")
    shutil.copytree("moved", "copy")
    for name in ["moved", "copy"]:
        Path(name, "bin/game").unlink()
    for name in ["moved", "copy", "laptop"]:
        game.finish(name, game.begin(name, "ann"), "1.0")
    game.refused("fourth", "ann", "too_many_machines")
    Path("laptop/bin/game").unlink()
    repair = start(f"update https://cdn.example.com/skyforge/live.channel --install laptop --publisher {game.pin} --login-file gone --json")
    game.finish("laptop", repair, "1.0")
    check("freed      3" in run("unban ann"), "the machines were not freed")
    game.finish("fourth", game.begin("fourth", "ann"), "1.0")
    run("unban nobody", 4)


def bad_requests_get_clear_refusals(game: Game) -> None:
    token, peer = game.world.login.token, game.key_of("laptop")
    good, operator = token("bob"), Path("keys/operator.token").read_text().strip()
    wait = {"peer": peer, "release": peer, "waited_ms": 1, "finished": True, "is_counted": False, "mirror_bytes": 0}
    for (status, reply), expected in [
        (game.ticket(token("bob", exp=1000), peer), (401, "token_expired")),
        (game.ticket(token("bob", aud="other"), peer), (401, "token_audience")),
        (game.ticket(token("bob", iss="https://other"), peer), (401, "token_issuer")),
        (game.ticket(good.rsplit(".", 1)[0] + "." + token("ann").rsplit(".", 1)[1], peer), (401, "token_signature")),
        (game.ticket(token("bob", padding="x" * 20_000), peer), (401, "token_too_long")),
        (game.ticket("bob", peer), (401, "token_malformed")),
        (game.ticket(good, peer, channel="beta"), (403, "channel_closed")),
        (game.ticket(good, "no key"), (400, "bad_request")),
        (ask(f"{SERVICES[0]}/v1/ticket", None, {}), (401, "token_missing")),
        (ask(f"{SERVICES[0]}/v1/ticket", good, b" " * 40_000), (413, "body_too_long")),
        (ask(f"{SERVICES[0]}/v1/launch", good), (401, "operator_token")),
        (ask(f"{SERVICES[0]}/v1/delivery", None, {"least_mbit": 5}, "PUT"), (401, "token_missing")),
        (ask(f"{SERVICES[0]}/v1/delivery", operator, {"least_mbit": -5}, "PUT"), (400, "bad_request")),
        (ask(f"{SERVICES[0]}/v1/delivery", operator, {}, "PUT"), (400, "bad_request")),
        (ask(f"{SERVICES[0]}/v1/waits", good, wait), (401, "unsigned")),
    ]:
        check((status, reply.get("error")) == expected and reply["message"], f"{status} {reply} in place of {expected}")
    check(game.ticket(good, peer) == game.ticket(good, peer), "asking again draws another rank")
    check("log in again" in game.begin("late", exp=1000).end(4), "a launcher is not told why")
    check("(join_token)" in start(f"serve --join {SERVICES[0]} --token-file keys/operator.token --state other --json").end(4), "it joined")


def tokens_travel_only_by_tls(game: Game) -> None:
    with socket.create_connection(("127.0.0.1", 7443)) as plain:
        plain.sendall(b"GET /health HTTP/1.0\r\n\r\n")
        check(b"HTTP" not in plain.recv(100), "the service speaks plain HTTP")
    run("serve --key keys/origin-0.key --state other", 2)
    run("serve --key keys/origin-0.key --state other --api 0.0.0.0:7450", 2)
    run("serve --join http://eu.example.com:7443 --token-file keys/join.token --state other", 2)
    shutil.copy("trusted.pem", "earlier.pem")
    make_certificate()
    shutil.copy("fullchain.pem", "trusted.pem")
    game.world.trust()
    until(lambda: ask(f"{SERVICES[0]}/health")[0] == 200, "the use of a renewed certificate", pause_s=0.2)
    Path("trusted.pem").write_bytes(Path("earlier.pem").read_bytes() + Path("fullchain.pem").read_bytes())
    game.world.trust()


def a_server_can_change_no_release(game: Game) -> None:
    os.environ["MC_HOST_server"] = "http://server:server-made-up-secret@127.0.0.1:9000"
    for name in ["ledger", "live.channel"]:
        Process(f"mc cp patchswarm.toml server/patches/skyforge/{name}").end(1)
    check(b"rules" in call("mc ls server/records/skyforge/"), "the server's own credentials do not work")


def only_new_tickets_wait_for_the_records(game: Game) -> None:
    game.world.let_servers_in(False)
    game.launch_when(lambda it: "records_down" in [problem["kind"] for problem in it["problems"]], "the alarm")
    status, reply = game.ticket(game.world.login.token("cat"), game.key_of("laptop"))
    check((status, reply["error"]) == (503, "records_down"), f"{status} {reply}")
    Path("fourth/bin/game").unlink()
    game.finish("fourth", game.begin("fourth", "ann"), "1.0")
    check(len(game.listed()) == 1, "the seeder has left the list")
    waiting = game.begin("newcomer")
    refusals = game.operate("launch")["tickets"]["records_down"]
    game.launch_when(lambda it: it["tickets"]["records_down"] > refusals, "the newcomer's first try")
    # So that its patience cannot run out, however slow this machine is.
    waiting.child.send_signal(signal.SIGSTOP)
    game.world.let_servers_in(True)
    until(lambda: ask(f"{SERVICES[0]}/health")[0] == 200, "the return of the records", pause_s=0.2)
    waiting.child.send_signal(signal.SIGCONT)
    game.finish("newcomer", waiting, "1.0")


def a_flood_is_limited(game: Game) -> None:
    token, peer = game.world.login.token("greedy"), game.key_of("laptop")
    until(lambda: game.ticket(token, peer)[0] == 429, "a limit on one account", pause_s=0)
    with ThreadPoolExecutor(32) as crowd:
        until(lambda: 429 in crowd.map(lambda _: game.ticket("junk", peer)[0], range(128)), "a limit on one host", pause_s=0)
    check(game.operate("launch")["tickets"]["rate_limited"] >= 2, "the operator is locked out, or is not told")


def play(world: World) -> None:
    game = Game(world)
    origin = the_manuals_commands(game)
    an_account_has_three_machines(game)
    bad_requests_get_clear_refusals(game)
    tokens_travel_only_by_tls(game)
    a_server_can_change_no_release(game)
    only_new_tickets_wait_for_the_records(game)
    a_flood_is_limited(game)
    origin.stop()
