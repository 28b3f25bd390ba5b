"""What the publisher does during the launch: it adds an origin, and in the end withdraws the patch."""

import asyncio
import random
import shutil
from pathlib import Path

from . import cast, faults
from .network import PORT


async def state(launch, verb, *options):
    """A statement is tried again until the command succeeds."""
    keys = launch.patch.keys
    manifest = shutil.copy(launch.patch.manifest, keys / "publisher.manifest")
    contacts = [word for it in launch.seeders for word in it.contact]
    for _ in range(10):
        if (await launch.command(verb, manifest, "--publisher-key", keys / "publisher.key", *options, *contacts))[0] == 0:
            return manifest
        await asyncio.sleep(1)


async def add_origin(launch, place, after_s):
    await asyncio.sleep(after_s)
    if manifest := await state(launch, "amend", "--add-origin", f"{place.ip}:{PORT}"):
        launch.note("amendment", bytes=Path(f"{manifest}.statement").read_bytes().hex())
        copy = shutil.copy(manifest, launch.work / "amended.manifest")
        shutil.copy(f"{manifest}.statement", f"{copy}.statement")
        await cast.add_origin(launch, place, copy)


async def miss_the_first_try(origin, rng, span, verb="withdraw"):
    """An origin is down or paused until that command has ended once."""
    launch, how = origin.launch, rng.choice(["kill", "power", "pause"])
    if how == "pause":
        origin.signal("STOP")
    else:
        await (origin.end() if how == "kill" else origin.cut_power())
    await launch.until(lambda: launch.commands_run[verb], span)
    if how == "pause":
        origin.signal("CONT")
    else:
        await origin.start()


def upload(launch):
    draft = shutil.copy(launch.patch.keys / "publisher.manifest.statement", launch.work / "upload")
    return Path(draft).replace(launch.patch.mirrored_statement)


async def withdraw_and_upload(launch):
    await state(launch, "withdraw", "--reason", "a test")
    upload(launch)
    launch.note("uploaded")


async def withdraw(launch, places, rng):
    """The patch is withdrawn under players that download, sleep, are down, or come later."""
    *players, late = [await cast.add_player(launch, place, rng, linger=60) for place in places]
    for player in players:
        await player.start()
    await asyncio.sleep(rng.uniform(2, 6))
    struck = (players[0], faults.kill), (players[1], faults.pause), (launch.seeders[-1], faults.kill)
    jobs = [launch.spawn(faults.strike(peer, fault, random.Random(1), 4)) for peer, fault in struck]
    mishap = launch.stream("absent origin")
    if mishap.random() < 0.7:
        origin = mishap.choice([it for it in launch.peers if it.role == "origin"])
        jobs.append(launch.spawn(faults.strike(origin, miss_the_first_try, mishap, 60)))
    await asyncio.sleep(0.5)
    await withdraw_and_upload(launch)
    await asyncio.gather(*jobs)
    await late.start()
    await launch.until(lambda: not any(it.alive for it in players + [late]), 15)
    await asyncio.gather(*(faults.strike(it, faults.power, rng, 0) for it in launch.peers if it.role == "origin"))
    if not players[2].alive:
        await players[2].watcher
        await launch.cut([players[2].place])
        await players[2].start()
        await launch.until(lambda: not players[2].alive, 15)
        await launch.cut([])
    await asyncio.sleep(3)
