"""What becomes of players, seeders and an operator when more players log in at once than one server's records can take.

    python3 bench/tickets/stampede.py PROGRAMS [PLAYERS [SYNC_MS]]      under scripts/isolated, with Python's cryptography

The records are a folder, in which each of a ticket's syncs takes SYNC_MS. The crowd asks over plain HTTP, pauses as `update` does,
and never gives up. Ten real `update`s start among it, a seeder sends a heartbeat every second, and an operator bans an account.
"""

import asyncio
import gc
import json
import random
import resource
import sys
import time
from collections import Counter
from pathlib import Path

from run import sign, usage

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/month"))
from crowds import with_slow_accounts  # noqa: E402
from processes import Process, start, workplace  # noqa: E402
from small import PORTS, Small, StandIn  # noqa: E402

ARRIVING_S, CALL_MAX_S, UPDATES = 10, 10, 10


async def post(path: str, authorization: str, body: object, host: int) -> str:
    """`given`, or the refusal's name."""
    text, caller = json.dumps(body), f"10.{host >> 16}.{host >> 8 & 255}.{host & 255}"
    head = f"POST {path} HTTP/1.1\r\nHost: service\r\nAuthorization: {authorization}\r\nX-Forwarded-For: {caller}"
    try:
        async with asyncio.timeout(CALL_MAX_S):
            reader, writer = await asyncio.open_connection("127.0.0.1", PORTS[0])
            try:
                writer.write(f"{head}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
                return json.loads((await reader.read()).partition(b"\r\n\r\n")[2]).get("error", "given")
            finally:
                writer.close()
    except (OSError, ValueError):
        return "no answer"


async def log_in(number: int, token: str, answers: Counter[str]) -> float:
    await asyncio.sleep(random.uniform(0, ARRIVING_S))
    began, pause = time.monotonic(), 2.0
    while True:
        answer = await post("/v1/ticket", f"Bearer {token}", {"peer": f"{number:064x}", "channel": "live"}, number)
        answers[answer] += 1
        if answer == "given":
            return time.monotonic() - began
        await asyncio.sleep(max(pause, (time.monotonic() - began) / 4 if answer == "busy" else 0) * random.uniform(1, 1.5))
        pause = min(2 * pause, 10)


async def stampede(game: Small, tokens: list[tuple[int, str]]) -> list[Process]:
    answers: Counter[str] = Counter()
    seeder, beats, began = StandIn("seeder"), [], time.monotonic()
    crowd = asyncio.gather(*(log_in(*it, answers) for it in tokens))
    await asyncio.sleep(ARRIVING_S)
    commands = [start("ban cheat"), *(game.begin(f"real-{it}") for it in range(UPDATES))]
    while not crowd.done():
        asked_at = time.monotonic()
        answer = await post("/v1/seeders", f"Patchswarm {seeder.signature}", seeder.body, 0)
        beats.append((time.monotonic() - asked_at, answer))
        await asyncio.sleep(1)
    waits, took = sorted(await crowd), time.monotonic() - began
    print(f"{len(waits) / took:.0f} tickets/s; half waited {waits[len(waits) // 2]:.0f} s, and the last {waits[-1]:.0f}; {dict(answers)}")
    print(f"heartbeats: the slowest took {max(beats)[0]:.1f} s; {dict(Counter(it[1] for it in beats))}")
    return commands


def measure(count: int = 10_000, sync_ms: int = 500) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    game = Small()
    game.push("1")
    server = game.serve(environment=with_slow_accounts(sync_ms))
    # Its passes over so many tasks would be most of the crowd's work.
    gc.disable()
    ban, *updates = asyncio.run(stampede(game, sign(range(count))))
    print(f"the updates' exit codes: {dict(Counter(it.child.wait() for it in updates))}; the ban's: {ban.child.wait()}")
    print(f"they ended after {sorted(round(it.times[-1] - it.began) for it in updates)} s")
    print("the server: {:.0f} CPU-s, {} MiB".format(*usage(server)))


if __name__ == "__main__":
    with workplace(sys.argv[1], "stampede"):
        measure(*map(int, sys.argv[2:]))
