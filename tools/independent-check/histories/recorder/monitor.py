"""What an operator would watch."""

import asyncio
import json
import os
import time
from contextlib import suppress
from pathlib import Path


async def ask_for_proof(peer, rng):
    rows = json.loads(await peer.http("/api/expulsions") or "{}").get("expulsions")
    if rows:
        await peer.http("/" + rng.choice(rows)["proof"])


async def ask(launch):
    rng = launch.stream("http")
    while True:
        await asyncio.sleep(0.1)
        peers = [it for it in launch.peers if it.role != "attacker" and it.alive and it.started]
        if peers:
            peer = rng.choices(peers, [4 if it.role == "origin" else 1 for it in peers])[0]
            wants_proof = peer.role == "origin" and rng.random() < 0.4
            launch.spawn(ask_for_proof(peer, rng) if wants_proof else peer.http(rng.choice(["/health", "/metrics"])))


async def read_copies(launch):
    """Reads each running source's copy in turn."""
    while True:
        await asyncio.sleep(0.3)
        for peer in [it for it in launch.peers if it.is_source]:
            if peer.alive:
                peer.read_copy()
                await asyncio.sleep(0.3)


async def measure(launch):
    """Once a second: how busy our cores are, how late this process is, and each peer's memory, shards and traffic."""
    cores, last = {f"cpu{it}" for it in os.sched_getaffinity(0)}, (0, 0)
    while True:
        lag = 0
        for _ in range(20):
            due = time.monotonic() + 0.05
            await asyncio.sleep(0.05)
            lag = max(lag, time.monotonic() - due)
        rows = [list(map(int, line.split()[1:9])) for line in open("/proc/stat") if line.split()[0] in cores]
        total, idle = sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)
        sent = {line.split(":")[0].strip(): int(line.split(":")[1].split()[0]) for line in open("/proc/net/dev") if ":" in line}
        memory, shards = {}, {}
        for peer in launch.peers:
            with suppress(OSError, AttributeError):
                memory[peer.name] = int(Path(f"/proc/{peer.process.pid}/statm").read_text().split()[1]) * 4096
                threads = Path(f"/proc/{peer.process.pid}/task").glob("*/comm") if peer.role == "seeder" else ()
                if (loops := sum(it.read_text() == "loop\n" for it in threads)) > 1:
                    shards[peer.name] = loops
        busy = round(1 - (idle - last[1]) / max(1, total - last[0]), 2)
        launch.note("machine", cores=len(cores), busy=busy, lag=round(lag, 3), sent=sent, memory=memory, shards=shards)
        last = total, idle
