"""What only some launches have: a list of seeders, a sealed release, a signed deadline, or an option that asks less of the origins."""

import asyncio
import shutil
import time
from pathlib import Path
from random import Random
from typing import TYPE_CHECKING

from . import faults, publisher
from .network import PORT, Place
from .peer import Peer

if TYPE_CHECKING:
    from .launch import Launch

NAMES = "short-list", "long-list", "sealed", "deadline", "origins-down"
LONG_LIST = 48  # With so many, two players in three do not call the origins at their start.
SMALL_SEEDERS = 6
RECOVERY_S = 60


def of_seed(seed: int) -> list[str]:
    is_sealed = seed % 6 == 1
    drawn = seed % 5 == 0, seed % 5 in (1, 4), is_sealed, seed % 7 < 3, is_sealed and seed % 13 < 5
    return [name for name, is_drawn in zip(NAMES, drawn) if is_drawn]


def more_seeders(launch: "Launch") -> list[Place]:
    return [launch.place(2, 40) for _ in range(SMALL_SEEDERS * ("long-list" in launch.extras))]


async def list_seeders(launch: "Launch", seeders: list[Peer]) -> None:
    """The seeders are in two regions. Those of a third have been given back, and their addresses are silent."""
    if not {"short-list", "long-list"} & set(launch.extras):
        return
    gone = LONG_LIST - len(seeders) if "long-list" in launch.extras else 1
    nowhere, lines = launch.place(10, 10, "cone"), []
    entries = [(("east", "west")[i % 2], it.state, f"{it.place.ip}:{PORT}") for i, it in enumerate(seeders)]
    entries += [("gone", launch.work / f"gone-{i}", f"{nowhere.ip}:{PORT + i}") for i in range(gone)]
    for region, state, address in entries:
        _, key = await launch.command("identity", "--state", state)
        lines.append(f"{region} {key.strip()}@{address}\n")
    (launch.work / "seeders.txt").write_text("".join(lines))
    await launch.command("list-seeders", launch.patch.manifest, launch.work / "seeders.txt", "--key", launch.patch.keys / "publisher.key")


async def miss_the_unlock(origin: Peer, rng: Random, span: float) -> None:
    await publisher.miss_the_first_try(origin, rng, span, "unlock")


async def unlock(launch: "Launch") -> None:
    """The key goes to the origins and to the mirror."""
    await asyncio.sleep(0.35 * launch.seconds)
    key = launch.patch.keys / "unlock.key"
    launch.note("unlock_key", bytes=key.read_text().strip().rpartition(":")[2])
    for origin in [it for it in launch.peers if it.role == "origin" and it.alive and not it.busy][:1]:
        launch.spawn(faults.strike(origin, miss_the_unlock, launch.stream("unlock"), RECOVERY_S))
        await asyncio.sleep(0.5)
    # By default it needs every origin, which may be only once the faults have ended.
    options, end = ["--origins-down"] * ("origins-down" in launch.extras), time.monotonic() + 0.65 * launch.seconds + RECOVERY_S
    while not await publisher.state(launch, "unlock", "--key", key, *options):
        if time.monotonic() > end:
            raise RuntimeError("`unlock` still fails, though the faults have ended")
    launch.patch.unlocking = Path(shutil.copy(publisher.upload(launch), launch.work / "unlocking"))
