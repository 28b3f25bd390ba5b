"""The faults. Each runs from its start until it is undone."""

import asyncio
import os
import random
import subprocess
import time
from contextlib import suppress
from subprocess import DEVNULL, PIPE

from .disks import digest, sync
from .network import HTTP_PORT, PORT, UDP_FILTERS
from .shell import aside, sh

FILE_CALLS = "openat,statx,pread64,pwrite64,write,fsync,fdatasync,rename,renameat2,linkat,unlink,mkdir,fallocate,ftruncate"
NONSENSE = '{"command":"dance"}', "pause", '{"command":"set_limits","up_mbit":-1}', '{"command":"fetch_proof","culprit":"00"}'


async def restart(peer, after_s):
    await asyncio.sleep(after_s)
    await peer.start()


async def kill(peer, rng, span):
    await peer.end()
    await restart(peer, span)


async def term(peer, rng, span):
    await peer.end(rng.choice(["TERM", "TERM", "INT", "stop", "eof"] + ["cancel"] * (peer.role == "player")))
    await restart(peer, span)


async def power(peer, rng, span):
    await peer.cut_power()
    await restart(peer, span)


async def start_on_changed_disk(peer, span):
    if peer.role != "player":
        await aside(peer.launch.patch.copy_to, peer.output)  # It could no longer tell rot from an edit.
    await aside(peer.disk.sync)
    await restart(peer, span)


async def wipe(peer, rng, span):
    await peer.end()
    gone = [it for it in peer.state.iterdir() if it.name != "identity.key"] if peer.state.exists() else []
    await aside(subprocess.check_call, ["rm", "-rf", *gone, *peer.downloads])
    peer.note("wiped")
    await start_on_changed_disk(peer, span)


async def rollback(peer, rng, span):
    root, copy = peer.disk.root, peer.launch.work / f"{peer.name}.copy"
    names = "state* manifest" + " out*" * bool(peer.downloads)
    peer.signal("STOP")
    await asyncio.sleep(0.05)
    await aside(sh, f"mkdir {copy}; cd {root}; cp -a $(ls -d {names} 2>/dev/null) {copy}")
    taken = time.monotonic()
    peer.signal("CONT")
    await asyncio.sleep(rng.uniform(2, 8))
    await peer.end()
    await aside(sh, f"cd {root}; rm -rf {names}; cp -a {copy}/* .; rm -rf {copy}")
    peer.note("rolled_back", to=taken)
    await start_on_changed_disk(peer, span)


async def stand_still(peer, rng, span):
    """Returns for how long. The caller lets it go on."""
    began = time.monotonic()
    peer.signal("STOP")
    await asyncio.sleep(span if span and rng.random() < 0.85 else 17)
    return time.monotonic() - began


async def pause(peer, rng, span):
    await stand_still(peer, rng, span)
    peer.signal("CONT")


async def sleep(peer, rng, span):
    """A laptop's: the wall clock goes on, and the monotonic one does not."""
    lost = await stand_still(peer, rng, span)
    peer.set_clock(peer.shift[0], peer.shift[1] - lost)
    peer.signal("CONT")


async def freeze(peer, rng, span):
    right, lost = peer.shift[0], await stand_still(peer, rng, span)
    peer.set_clock(*(it - lost for it in peer.shift))
    peer.signal("CONT")
    await asyncio.sleep(rng.uniform(3, 7))
    peer.set_clock(right, peer.shift[1])


async def clock(peer, rng, span):
    right = peer.shift[0]
    peer.set_clock(rng.choice([-1, 1]) * rng.choice([1.2, 3, 30, 86400, int(time.time()) - 60]), peer.shift[1])
    await asyncio.sleep(rng.uniform(3, 10))
    peer.set_clock(right, peer.shift[1])


async def full(peer, rng, span):
    peer.note("full", full=True)
    for _ in range(10 * rng.randrange(3, 9)):
        await aside(peer.disk.fill)
        if peer.watcher.done() and not (peer.role == "player" and peer.process.returncode == 0) and rng.random() < 0.1:
            await peer.start()
        await asyncio.sleep(0.1)
    await aside(peer.disk.make_room)
    peer.note("full", full=False)


async def failed_calls(peer, rng, span):
    """For a few seconds, some of each kind of system call on its disk fail."""
    paths = [peer.output, peer.partial] + [os.path.join(top, it) for top, *names in os.walk(peer.disk.root) for it in sum(names, [])]
    argv = ["strace", "-f", "-o", os.devnull, "-p", peer.process.pid, "-e", FILE_CALLS, *(it for path in paths for it in ("-P", path))]
    argv += ["-e", f"inject={FILE_CALLS}:error=EIO:when={rng.choice([1, 1, 2, 3, 10])}+{rng.choice([3, 20, 1000])}"]
    peer.note("failing", failing=True)
    tracer = await asyncio.create_subprocess_exec(*map(str, argv), stderr=DEVNULL)
    await asyncio.sleep(rng.uniform(1, 4))
    with suppress(ProcessLookupError):
        tracer.terminate()
        await asyncio.sleep(0.3)
        tracer.kill()  # It can hang on a process that is exiting.
    await tracer.wait()
    peer.note("failing", failing=False)


async def no_udp(peer, rng, span):
    which = rng.choice(UDP_FILTERS)
    peer.note("no_udp", blocked=which)
    await aside(peer.place.filter, which, True)
    await peer.launch.until(lambda: not peer.alive, 30)
    await aside(peer.place.filter, which, False)
    peer.note("no_udp", blocked=False)


async def loss(peer, rng, span):
    await aside(peer.place.filter, "heavy_loss", True)
    await asyncio.sleep(rng.uniform(3, 10))
    await aside(peer.place.filter, "heavy_loss", False)


async def order(peer, rng, span):
    orders = rng.choice([
        [dict(command="pause"), dict(command="resume")],
        [dict(command="set_uploading", uploading=False), dict(command="set_uploading", uploading=True)],
        [dict(command="set_limits", up_mbit=1, down_mbit=6), dict(command="set_limits")],
        [dict(line=rng.choice(NONSENSE))],
    ])  # fmt: skip
    peer.order(**orders[0])
    for undoing in orders[1:]:
        await asyncio.sleep(rng.uniform(3, 8))
        peer.order(**undoing)


async def twin(peer, rng, span):
    """A second process on the same folders."""
    if peer.started:
        argv = [
            str(it).replace(f":{PORT}", ":7401").replace(f":{HTTP_PORT}", ":7481").replace("record.jsonl", "twin.jsonl") for it in peer.argv
        ]
        argv += ["--api", f"{peer.place.ip}:7444"] * ("--tls-cert" in argv)
        first = peer.process
        # Its input stays open, since the end of that would stop it while it fetches a channel.
        second = await asyncio.create_subprocess_exec(*peer.place.inside(argv), stdin=PIPE, stdout=DEVNULL, stderr=DEVNULL)
        try:
            code = await asyncio.wait_for(second.wait(), 15)
        except asyncio.TimeoutError:  # One that is not turned away may never end.
            second.kill()
            code = None
        await asyncio.sleep(1)
        peer.note("twin", code=code, first_ran_on=first.returncode is None)


async def rot(peer, rng, span):
    """Changes eight stored bytes as a disk would, leaving the file's time. One seeder stays sound, for the repairs."""
    is_player, is_saved = peer.role == "player", peer.role == "player" and peer.saved
    share = peer.progress["done_bytes"] / max(1, peer.progress["total_bytes"]) if peer.progress else 0
    if peer is peer.launch.seeders[0] or peer.is_update and is_saved or is_player and not is_saved and not 0.1 < share < 0.7:
        return
    root = peer.output if not is_player or is_saved else peer.output / ".patchswarm" if peer.is_update else peer.partial
    with suppress(FileNotFoundError, IndexError):
        paths = [it for it in [root, *sorted(root.rglob("*"))] if it.is_file() and it.stat().st_size > 400_000]
        path = rng.choice([it for it in paths if "set-aside" not in it.parts])
        before = path.stat()
        with open(path, "r+b") as file:
            places = [rng.randrange(before.st_size - 8) for _ in range(20)]
            at = next((it for it in places if any(os.pread(file.fileno(), 8, it))), places[0])
            os.pwrite(file.fileno(), bytes(it ^ rng.randrange(1, 256) for it in os.pread(file.fileno(), 8, at)), at)
            os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
        peer.note("rot", saved=is_saved, path=str(path.relative_to(peer.disk.root)), at=at)
        if is_saved:
            await asyncio.sleep(1)
            await kill(peer, rng, span)


async def edit(peer, rng, span):
    """The player saves a game, or writes a mod over one of the game's files, in place or by a rename."""
    if not (peer.is_update or peer.saved) or "--repair" in peer.argv:
        return
    names = [f"saves/{rng.getrandbits(32)}.sav", f"data/{rng.getrandbits(32)}.mod", f"data/{rng.randrange(12)}.pak"]
    name = "" if peer.launch.patch.kind == "file" else rng.choice(names + ["gone/dropped.pak"] * peer.is_update)
    path, data, by_rename = peer.output / name, rng.randbytes(rng.randrange(1000, 90_000)), rng.random() < 0.5
    written = peer.disk.root / "draft" if by_rename else path
    try:
        path.parent.mkdir(exist_ok=True)
        written.write_bytes(data)
        sync(written)
        written.replace(path)
        sync(path.parent, path.parent.parent)
    except FileNotFoundError:
        return  # An update has just removed the folder.
    peer.own.add(digest(data))
    peer.edited = True
    peer.note("edit", path=name, hash=digest(data))
    if not peer.is_update:
        await asyncio.sleep(1)
        await (rot if name.endswith((".sav", ".mod")) and peer.saved else kill)(peer, rng, span)


ONE_PEER = {kill: 10, term: 5, power: 8, wipe: 5, rollback: 5, pause: 4, sleep: 4, freeze: 3, clock: 6, full: 5, failed_calls: 6}
ONE_PEER |= {rot: 5, edit: 10, no_udp: 2, loss: 3, order: 10, twin: 2}
WEIGHTS = {fault.__name__: weight for fault, weight in ONE_PEER.items()} | dict(cut=6, origins_down=0.9, origins_thawed=0.4)


async def strike(peer, fault, rng, span):
    peer.busy = True
    peer.note("fault", fault=fault.__name__)
    await fault(peer, rng, span)
    peer.busy = False


async def partition(launch, rng, origins):
    if launch.is_cut:
        return
    launch.is_cut, share = True, rng.choice([0.5, 0.12, None, None])
    side = [it for it in launch.places if rng.random() < share] if share else [it.place for it in origins]
    await launch.cut(side, one_way=rng.random() < 0.25)
    await asyncio.sleep(rng.choice([3, 5, 8, 12, 20]))
    await launch.cut([])
    await asyncio.sleep(6)
    launch.is_cut = False


async def inflict(launch, name, rng):
    origins = [it for it in launch.peers if it.role == "origin"]
    if name == "cut":
        return await partition(launch, rng, origins)
    if name.startswith("origins_"):
        fault, span = (kill, rng.uniform(8, 12)) if name == "origins_down" else (freeze, 3)
        struck = [it for it in origins if it.watcher and not it.busy]
        for origin in struck:
            origin.busy = True
        return await asyncio.gather(*(strike(it, fault, random.Random(0), span) for it in struck))
    fault = next(it for it in ONE_PEER if it.__name__ == name)
    shares = 6, 1.5 + launch.size.rushers / 2, launch.origins_share
    role = "player" if fault in (order, no_udp, edit) else rng.choices(["player", "seeder", "origin"], shares)[0]
    victims = [it for it in launch.peers if it.role == role and it.alive and not it.busy and not it.done]
    victims = [it for it in victims if (fault is not power or it.disk.can_lose_power) and (fault is not edit or it.is_update or it.saved)]
    if victims:
        await strike(rng.choice(victims), fault, rng, rng.choice([0, 0.5, 1, 2, 3, 5, 8]))
