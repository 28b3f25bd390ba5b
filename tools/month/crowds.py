"""A crowd of players at a small studio's service, and a fleet that hears of ban after ban."""

import http.client
import json
import os
import resource
import socket
import subprocess
from pathlib import Path

from processes import check, run, start, until
from small import PORTS, Small, StandIn, request

SLOW_SYNC = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/records/accounts")) {
        usleep(atoi(getenv("SYNC_MS")) * 1000);
        while (!access("syncs-hang", F_OK)) usleep(10000);
        return 0;
    }
    return syscall(SYS_fsync, file);
}
"""


def with_slow_accounts(sync_ms: int) -> str:
    """For `env`. Each sync of an account's file or folder takes this long, and hangs while the file `syncs-hang` exists."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "-xc", "-"], input=SLOW_SYNC, text=True, check=True)
    return f"LD_PRELOAD={os.getcwd()}/slow.so SYNC_MS={sync_ms}"


def a_crowd_at_the_records() -> None:
    """Under this limit the service has 64 connections, 16 turns for players, and 16 places to wait for one."""
    game, seeder = Small(), StandIn("seeder")
    game.push("1")
    game.serve(environment=f"{with_slow_accounts(0)} prlimit --nofile=512")
    tokens = [game.token(f"player-{it}") for it in range(100)]

    def is_sent_away(crowd: int) -> bool:
        """A server that has been stalled for seconds says `records_down` instead."""
        Path("syncs-hang").touch()
        calls = [http.client.HTTPConnection("127.0.0.1", PORTS[0]) for _ in tokens]
        for number, (call, token) in enumerate(zip(calls, tokens)):
            headers = {"Authorization": f"Bearer {token}", "X-Forwarded-For": f"10.0.{crowd}.{number}"}
            call.request("POST", "/v1/ticket", json.dumps({"peer": game.pin, "channel": "live"}), headers)
        until(lambda: seeder.beat(0) == "given", "an answer to a seeder behind the crowd", pause_s=0.1)
        run(f"launch --least-mbit {crowd + 1}")
        Path("syncs-hang").unlink()
        answers = {json.load(it.getresponse()).get("error", "given") for it in calls}
        check(answers <= {"given", "busy", "records_down"}, f"the crowd was told {answers}")
        return "busy" in answers

    check(any(map(is_sent_away, range(3))), "a crowd may take every connection")
    game.update("ann")


def idle_callers() -> None:
    """They are more than the origin has descriptors, at the service and at the relay."""
    game = Small()
    game.push("1")
    server = game.serve(environment="prlimit --nofile=512")
    server.expect("started")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    callers = [socket.create_connection(("127.0.0.1", port)) for port in [PORTS[0], 7400] for _ in range(600)]
    # The service hangs up on the first after five seconds.
    callers[0].setblocking(False)
    counts = []

    def has_hung_up() -> bool:
        counts.append(len(os.listdir(f"/proc/{server.child.pid}/fd")))
        try:
            callers[0].recv(1)
        except BlockingIOError:
            return False
        return True

    until(has_hung_up, "the end of the first call")
    check(max(counts) < 512 - 100, f"the callers have left the origin {512 - max(counts)} descriptors for its files")


def bans_by_heartbeat() -> None:
    """A seeder that has the service's list is sent its changes, and fetches it no more."""
    game, name = Small(), "live.channel.seeders"
    game.push("1")
    game.serve()
    run("ban first")
    start("serve --join http://127.0.0.1:7443 --token-file keys/join.token --state seeder --listen 127.0.0.1:7500 --json")
    until(lambda: game.operate("launch")["seeders"]["listed"], "a listed seeder", pause_s=0.1)

    def ban_brings_a_fetch(number: int) -> bool:
        before, lists = game.cdn.asked[name], [Path(it, "service/list") for it in ["seeder", "origin-0"]]
        until(lists[1].exists, "the origin's list")
        earlier = lists[1].read_bytes()
        run(f"ban cheat-{number}")
        until(lambda: lists[0].exists() and lists[0].read_bytes() == lists[1].read_bytes() != earlier, "the ban at the seeder")
        return game.cdn.asked[name] > before

    fetches: list[bool] = []

    def three_have_brought_none() -> bool:
        fetches.append(ban_brings_a_fetch(len(fetches)))
        return fetches[-3:] == [False] * 3

    until(three_have_brought_none, "three bans in a row for which nobody fetched the list")


def a_seeder_is_called_once() -> None:
    """Its port is closed afterwards, as if the next call were lost."""
    game, seeder = Small(2), StandIn("seeder", 7500)
    game.push("1")
    for number in range(2):
        game.serve(number)

    def beat(server: int) -> dict[str, object]:
        status, reply = request(PORTS[server], "/v1/seeders", f"Patchswarm {seeder.signature}", seeder.body)
        return reply if status == 200 else {}

    with socket.create_server(("127.0.0.1", 7500)):
        until(lambda: beat(1) and game.operate("launch")["seeders"]["listed"], "one server's word to the other", pause_s=0.2)
    check(until(lambda: beat(0), "the other's answer", pause_s=0.2)["unlisted"] is None, "a seeder that changes servers is called again")


SCENES = {it.__name__: it for it in [a_crowd_at_the_records, idle_callers, bans_by_heartbeat, a_seeder_is_called_once]}
