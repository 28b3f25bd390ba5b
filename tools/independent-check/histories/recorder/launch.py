"""A launch from its start to its end. Every peer has a network and a disk of its own, and all of them end with this process."""

import asyncio
import json
import os
import random
import sys
import time
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from subprocess import DEVNULL, PIPE

from . import cast, extras, faults, holdouts, monitor, network, publisher
from .disks import Ext4, Memory, digest
from .patch import Patch
from .peer import Peer
from .shell import aside

SETTLE_S = 120
HOME_LINES = [(1, 5), (2, 8), (4, 12), (4, 12), (10, 25)]
NATS = [None, None, None, "cone", "cone", "symmetric"]


@dataclass
class Size:
    players: int
    interval_s: float
    scale: float  # Of the patch.
    arrival_s: float
    lingers: list
    share_on_ext4: float
    injectors: int
    wave_s: float = 0  # If set, attackers turn together, this often.
    rushers: int = 0  # Players on wide lines, who come together every few seconds.


SMALL = Size(players=24, interval_s=2.0, scale=1, arrival_s=12, lingers=[0, 0, 2, 5, 10, 20], share_on_ext4=0.6, injectors=3)
# More than an origin keeps links to, so that some players get their stamps and keys through others.
CROWD = Size(players=320, interval_s=5.0, scale=1 / 8, arrival_s=50, lingers=[60, 70, 80], share_on_ext4=0.05, injectors=10, wave_s=30)
# A seeder starts further packet loops, its shards, only once one is busy. Rushes on wide lines see to that after each start.
WIDE = replace(SMALL, players=14, scale=4, rushers=4)
WIDE_MBIT = 5000


class Launch:
    patch_type, peer_type = Patch, Peer
    origins_share = 2.5  # Of the faults, where players have 6.

    def __init__(self, programs, seed, out, work, seconds, size, only_faults, chosen_extras):
        self.program, self.seed, self.out, self.work, self.seconds, self.size = programs / "patchswarm", seed, out, work, seconds, size
        self.faults = {name: weight for name, weight in faults.WEIGHTS.items() if only_faults is None or name in only_faults}
        self.has_stranger, self.extras = only_faults is None or "stranger" in only_faults, chosen_extras
        self.history, self.chance, self.world = open(out / "history.jsonl", "w"), self.stream("chance"), self.stream("world")
        self.peers, self.seeders, self.places, self.tasks, self.proofs, self.counts = [], [], [], set(), {}, Counter()
        self.is_arriving, self.is_cut, self.failure, self.commands_run = True, False, None, Counter()
        self.patch = self.patch_type(self, size.interval_s, size.scale)

    def stream(self, *name):
        return random.Random(repr((self.seed, name)))

    def note(self, kind, **fields):
        self.history.write(json.dumps({"t": round(time.monotonic(), 4), "kind": kind, **fields}) + "\n")

    def spawn(self, job):
        def ended(task):
            self.tasks.discard(task)
            self.failure = self.failure or (None if task.cancelled() else task.exception())

        task = asyncio.ensure_future(job)
        self.tasks.add(task)
        task.add_done_callback(ended)
        return task

    async def until(self, holds, seconds):
        end = time.monotonic() + seconds
        while not holds() and time.monotonic() < end:
            await asyncio.sleep(0.2)
            if self.failure:
                raise self.failure

    def place(self, up, down, nat=None):
        self.places.append(network.Place(len(self.places) + 1, up, down, nat))
        return self.places[-1]

    async def peer(self, role, place, can_lose_power=False):
        name = f"{role}-{self.counts[role]}"
        self.counts[role] += 1
        disk = Ext4 if can_lose_power else Memory
        return self.peer_type(self, name, role, place, await aside(disk, self.work / name, max(1, self.size.scale)))

    async def cut(self, side, one_way=False):
        """The history has it begin no later, and end no sooner, than it does. A `sure_cut` errs the other way."""
        if side:
            self.note("cut", side=[place.name for place in side], one_way=one_way)
        self.note("sure_cut", side=[])
        await aside(network.cut, side, one_way)
        self.note("sure_cut" if side else "cut", side=[place.name for place in side])

    def keep_proof(self, data):
        if digest(data) not in self.proofs:
            self.proofs[digest(data)] = data
            self.note("proof", id=digest(data), bytes=data.hex())
        return digest(data)

    async def command(self, *argv):
        sent, argv = time.monotonic(), list(map(str, argv))
        process = await asyncio.create_subprocess_exec(self.program, *argv, stdout=PIPE, stderr=PIPE)
        out, errors = (text.decode() for text in await process.communicate())
        self.note("command", argv=argv, sent=sent, code=process.returncode, out=out, errors=errors)
        self.commands_run[argv[0]] += 1
        if process.returncode and argv[0] in ("publish", "release", "promote", "identity", "ticket", "list-seeders"):
            raise RuntimeError(f"{argv}: {errors}")
        return process.returncode, out

    async def script(self, name, *argv, place=None):
        argv = [sys.executable, "-B", Path(__file__).with_name(name), *argv]
        await asyncio.create_subprocess_exec(*(place.inside(argv) if place else argv), stderr=DEVNULL)

    async def begin(self, rng):
        """Starts everyone. Returns the tasks that bring players and attackers."""
        network.make_router()
        uplink, wider = rng.choice([6, 12, 20]) * (4 if self.size.scale != 1 else 1), max(1, self.size.scale)
        origins = [self.place(uplink, 40 * wider) for _ in range(rng.choice([2, 3]))]
        seeders = [self.place(uplink, 40) for _ in range(rng.choice([2, 3]) * (not self.size.rushers))]
        seeders += [self.place(WIDE_MBIT, WIDE_MBIT) for _ in range(2 * bool(self.size.rushers))]
        for place in seeders * bool(self.size.rushers):
            place.make_packets_costly()
        homes = [self.place(*(wider * it for it in rng.choice(HOME_LINES)), rng.choice(NATS)) for _ in range(self.size.players)]
        for home in homes[::4]:
            home.filter("slight_loss", True)
        lairs, self.spare = [self.place(6, 20) for _ in range(self.size.injectors + 2)], self.place(uplink, 40)
        self.latecomers = [self.place(*rng.choice(HOME_LINES)) for _ in range(6)]
        await self.patch.publish(origins)
        await self.script("mirror.py", network.CORE, self.work / "mirror")
        self.seeders = [await self.peer("seeder", place, can_lose_power=True) for place in seeders + extras.more_seeders(self)]
        await extras.list_seeders(self, self.seeders)
        for place in origins:
            await cast.add_origin(self, place)
        for seeder in self.seeders:
            await cast.start_source(seeder)
        victims = (",".join(it.ip for it in places) for places in (origins + seeders, homes))
        if self.has_stranger:
            await self.script("stranger.py", self.seed, *victims, place=lairs[-1])
        crowd = list(map(self.household, homes))
        crowd += [cast.rushers_at(self, self.place(50, WIDE_MBIT)) for _ in range(self.size.rushers)]
        crowd += [
            cast.attackers_at(self, place, kinds) for place, kinds in zip(lairs, [cast.SABOTEURS] + [cast.INJECTORS] * self.size.injectors)
        ]
        return list(map(self.spawn, crowd))

    def household(self, place):
        return cast.players_at(self, place)

    def publish_more(self, rng):
        amend_at = time.monotonic() + rng.uniform(0.3, 0.7) * self.seconds

        async def in_turn():
            if "sealed" in self.extras:
                await extras.unlock(self)
            await publisher.add_origin(self, self.spare, amend_at - time.monotonic())

        return in_turn()

    def watchers(self):
        return [monitor.ask(self), monitor.measure(self), monitor.read_copies(self)]

    async def finish(self):
        self.note("phase", phase="withdrawal")
        waiting = await holdouts.bring(self)
        await publisher.withdraw(self, self.latecomers, self.world)
        await holdouts.let_go_on(self, waiting)

    async def verify_proofs(self):
        for name, data in self.proofs.items():
            (self.work / name).write_bytes(data)
            await self.command("evidence", "verify", self.patch.manifest, self.work / name)

    async def inflict_faults(self, rng):
        end = time.monotonic() + self.seconds
        jobs = [self.spawn(self.publish_more(rng))]
        await asyncio.sleep(5)
        while time.monotonic() < end and self.faults:
            name = rng.choices(list(self.faults), self.faults.values())[0]
            jobs.append(self.spawn(faults.inflict(self, name, random.Random(rng.random()))))
            await self.until(lambda: False, rng.expovariate(1 / 0.6))
        await self.until(lambda: time.monotonic() > end and all(it.done() for it in jobs), self.seconds + 300)

    async def run(self):
        crowd = await self.begin(self.world)
        watchers = list(map(self.spawn, self.watchers()))
        self.note("phase", phase="faults")
        await self.inflict_faults(self.world)
        self.is_arriving, self.calm_since = False, time.monotonic()
        self.note("phase", phase="calm")
        await self.until(lambda: all(it.done() for it in crowd), SETTLE_S + max(self.size.lingers))
        await self.finish()
        self.note("phase", phase="end")
        for task in watchers + crowd:
            task.cancel()
        for peer in self.peers:
            peer.done = True
        await asyncio.gather(*(it.end("KILL" if it.role == "attacker" else "TERM") for it in self.peers if it.watcher))
        await self.verify_proofs()
        self.note("phase", phase="over", processor_s=sum(os.times()[:4]))
        self.history.close()
        if self.failure:
            raise self.failure
