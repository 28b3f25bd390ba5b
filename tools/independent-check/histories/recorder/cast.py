"""Who takes part: the sources, the players who come and go, and the attackers."""

import asyncio
import shutil
import subprocess
import time

from .disks import digest, write_tree
from .network import CORE
from .shell import aside

INJECTORS = ["corrupt", "corrupt", "wrong-coefficients", "stale-key", "on-off", "rejoin", "bury"]
SABOTEURS = ["frame", "tag-pollution", "flood", "withhold", "time-lie", "useless", "eclipse", "nag", "squat", "tease", "stonewall"]
RUSH_S = 10


async def add_origin(launch, place, manifest=None):
    await start_source(await launch.peer("origin", place, can_lose_power=True), manifest)


def start_time_server(origin) -> str:
    """A chronyd on the origin's own loopback, which asks nobody, cannot set the clock, and ends with the recorder."""
    settings = ["local stratum 1", "allow 127.0.0.1", "bindaddress 127.0.0.1", "cmdport 0", "bindcmdaddress /"]
    settings += [f"pidfile {origin.launch.work}/{origin.name}.chronyd"]
    chronyd = ["setpriv", "--pdeathsig=KILL", "--bounding-set=-sys_time", "chronyd", "-x", "-d", "-4", "-u", "root", *settings]
    if not shutil.which("chronyd"):
        raise FileNotFoundError("origins need chronyd on the PATH; scripts/test-history unpacks it")
    subprocess.Popen(origin.place.inside(chronyd), stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return "ntp://127.0.0.1"


async def start_source(peer, manifest=None):
    launch, role = peer.launch, peer.role
    await aside(launch.patch.copy_to, peer.output)
    argv = [launch.program, *peer.source_argv(manifest)]
    argv += ["--time-server", start_time_server(peer)] if role == "origin" else []
    await peer.enrol(argv, added=bool(manifest))
    launch.spawn(peer.supervise())


def furnish(peer, rng):
    """Gives an updating player a saved game and, mostly, the old version, sometimes with a mod."""
    has_old, own = rng.random() < 0.7, {"saves/slot.sav": rng.randbytes(3000)}
    if has_old:
        write_tree(peer.output, peer.launch.patch.old)
        own |= {"data/3.pak": rng.randbytes(90_000)} if rng.random() < 0.3 else {}
    write_tree(peer.output, own)
    peer.own = set(map(digest, own.values()))
    return dict(has_old=has_old, own={name: digest(data) for name, data in own.items()})


async def add_player(launch, place, rng, linger=None, only_mirror=None, is_rusher=False):
    peer = await launch.peer("player", place, can_lose_power=rng.random() < launch.size.share_on_ext4)
    facts = await aside(furnish, peer, rng) if peer.is_update else {}
    contacts = [it for it in launch.seeders if rng.random() < 0.4 or only_mirror or is_rusher]
    facts |= dict(linger=linger or rng.choice(launch.size.lingers), contacts=[it.name for it in contacts])
    argv = [launch.program, *(("update", *peer.subject(), "--install") if peer.is_update else ("get", peer.manifest, "--output"))]
    argv += [peer.output, "--linger", f"{facts['linger']}s", *(word for it in contacts for word in it.contact)]
    for option, value, share in (("up_mbit", place.up / 2, 0.2), ("upload_budget", 1_500_000, 0.1), ("correct_clock", None, 0.15)):
        if rng.random() < share:
            facts[option] = value or True
            argv += ["--" + option.replace("_", "-")] + [value] * bool(value)
    argv += ["--strict-clock"] * ("correct_clock" not in facts)
    if only_mirror:
        facts["mirror"] = only_mirror
        argv += ["--mirror", f"http://{CORE}:8000/{only_mirror}/patch"]
        if launch.patch.unlocking:  # Its mirror gives no statement, and so no key.
            facts["has_key"] = bool(shutil.copy(launch.patch.unlocking, f"{peer.manifest}.statement"))
    elif rng.random() < 0.12 and (launch.work / "mirror").exists():
        facts["mirror"] = True
        argv += ["--mirror", f"http://{CORE}:8000/lying/patch", "--mirror", f"http://{CORE}:8000/true/patch"]
    await peer.enrol(argv, **facts)
    if launch.is_arriving and "clock" in launch.faults:
        peer.set_clock(rng.choice([0, 0, 0, 0.35, -0.35]), 0)
    return peer


async def players_at(launch, place):
    rng = launch.stream("players", place.name)
    await asyncio.sleep(rng.uniform(0, launch.size.arrival_s))
    while launch.is_arriving:
        peer = await add_player(launch, place, rng)
        await peer.supervise()
        await peer.retire()
        await asyncio.sleep(rng.uniform(0, 2))


async def rushers_at(launch, place):
    rng = launch.stream("rushers", place.name)
    while launch.is_arriving:
        peer = await add_player(launch, place, rng, linger=2, is_rusher=True)
        await asyncio.sleep(-time.monotonic() % RUSH_S)
        await peer.supervise()
        await peer.retire()


async def attackers_at(launch, place, kinds):
    rng = launch.stream("attackers", place.name)
    await asyncio.sleep(rng.uniform(0, 15))
    while launch.is_arriving:
        peer, attack, turns = await launch.peer("attacker", place), rng.choice(kinds), time.monotonic() + rng.uniform(1, 5)
        turns += -turns % launch.size.wave_s if launch.size.wave_s else 0
        argv = [f"{launch.program}-lab", "attacker", peer.manifest, "--output", peer.output, "--linger", "1h", "--attack", attack]
        argv += ["--from-us", int(1e6 * turns), "--seed", rng.getrandbits(32), "--patch", launch.patch.joined]
        argv += ["--coven", launch.work / f"{launch.patch.joined.stem}.coven", "--admission-key", launch.patch.keys / "admission.key"]
        argv += ["--per-s", rng.choice([0.3, 1, 5, 20])] * (attack in INJECTORS)
        await peer.enrol(argv, attack=attack, turns=turns)
        await peer.start()
        await asyncio.sleep(turns - time.monotonic() + rng.uniform(10, 22))
        if not peer.alive and not (launch.out / "records" / peer.name / "record.jsonl").exists():
            raise RuntimeError(f"{peer.name} could not start, so this history would have no attack")
        await peer.end()
        await peer.retire()
