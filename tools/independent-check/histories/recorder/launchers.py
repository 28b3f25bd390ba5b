"""Launchers that stay open: each updates when its player asks, holds back while the game is played, and shares meanwhile."""

import asyncio
import json
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import cast
from .bucket import CDN
from .disks import Ext4, Memory
from .launch import SETTLE_S, Launch
from .network import PORT, Place
from .peer import Peer
from .shell import aside

AT_REST = "ready", "sharing", "failed", "idle"


class Launcher(Peer):
    """To the faults it is a player."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.rng, self.calls, self.open, self.now = self.launch.stream("launcher", self.name), 0, set[int](), dict[str, Any]()
        self.state = self.output / ".patchswarm/state"

    async def set_up(self) -> None:
        store, facts = self.launch.patch, await aside(cast.furnish, self, self.rng)
        self.ticket.write_text(store.bucket.login.token(self.name))
        kept = self.rng.choice([3_000_000, 100_000_000])
        options = dict(url=f"{CDN}/live.channel", publisher=store.publisher, path=str(self.output), cohort=self.name)
        options |= dict(listen=f"{self.place.own_ip}:{PORT}", sharing=dict(diskBytes=kept))
        self.argv = ["node", Path(__file__).with_name("launcher.mjs"), json.dumps(options), self.ticket]
        os.environ["PATCHSWARM_LIBRARY"] = str(self.launch.program.with_name("libpatchswarm_c.so"))
        await aside(self.disk.sync)
        self.note("node", role="launcher", place=self.place.name, nat=self.place.nat, key=None, kept=kept, **facts)
        self.launch.peers.append(self)

    async def start(self, *more: object) -> None:
        self.open, self.now = set(), {}
        await super().start(*more)

    def react(self, name: str, event: dict[str, Any]) -> None:
        if name == "state":
            self.now, self.started, self.saved = event, True, False
            self.progress = dict(done_bytes=0.5, total_bytes=1)  # Rot may strike what it keeps at any time.
        elif name == "ended":
            self.open.discard(event["call"])
            self.look(f"call {event['call']}")
        elif name == "expelled":
            super().react(name, event)

    def call(self, verb: str) -> None:
        if self.alive:
            self.calls += 1
            self.open.add(self.calls)
            self.order(command=verb, call=self.calls)

    def look_at_rest(self) -> None:
        if self.alive and not self.busy and not self.open and self.now.get("state") in AT_REST:
            held, own = [], self.output / ".patchswarm"
            for link in Path(f"/proc/{self.process.pid}/fd").iterdir():
                with suppress(OSError):
                    held.append(link.readlink())
            with suppress(OSError):
                kept = Counter[str]()
                for path in (it for name in ("download", "stage") for it in (own / name).rglob("*") if it.is_file()):
                    kept["/".join(path.relative_to(own).parts[:2])] += path.stat().st_size
                held = [it for it in held if it.is_relative_to(self.output) and it != self.output and not it.is_relative_to(own)]
                self.note("at_rest", state=self.now, held=list(map(str, held)), kept=kept)
                self.look("at rest")

    async def play(self) -> None:
        if self.now.get("playable") and self.now["state"] != "installing":
            process = self.process
            self.order(command="set_playing", playing=True)
            await asyncio.sleep(1)
            self.look("playing")
            self.call("update")
            await asyncio.sleep(self.rng.uniform(3, 15))
            if self.process is process:
                self.look("played")
                self.order(command="set_playing", playing=False)

    async def be_used(self) -> None:
        while self.launch.is_arriving:
            await asyncio.sleep(self.rng.uniform(1, 6))
            self.look_at_rest()
            wish = self.rng.choices(["update", "check", "repair", "play", "abandon", None], [4, 1, 0.5, 1.5, 0.3, 4])[0]
            if wish == "play":
                await self.play()
            elif wish == "abandon":
                self.order(command=wish)
            elif wish and (not self.open or wish == "check" or self.now.get("state") == "downloading"):
                self.call(wish)

    async def live(self) -> None:
        """Once the faults are over, one more call must finish the game."""
        running = self.launch.spawn(self.keep_running())
        await self.be_used()
        await self.launch.until(lambda: self.alive and not self.busy and self.started, 30)
        self.call("update")
        self.note("last_call", call=self.calls)
        await self.launch.until(lambda: not self.open, SETTLE_S)
        await asyncio.sleep(10)
        self.look_at_rest()
        self.done = True
        await running
        await self.end("stop")
        await self.retire()

    async def keep_running(self) -> None:
        await self.start()
        while not self.done:
            await asyncio.sleep(1)
            if self.watcher.done() and not self.busy:
                await self.start()

    async def verify(self) -> int:
        return -1


async def launcher_at(launch: Launch, place: Place) -> None:
    name, began = f"launcher-{place.name}", time.monotonic()
    disk = Ext4 if launch.stream(name).random() < launch.size.share_on_ext4 else Memory
    peer = Launcher(launch, name, "player", place, await aside(disk, launch.work / name, max(1, launch.size.scale)))
    await peer.set_up()
    await asyncio.sleep(began + peer.rng.uniform(0, launch.size.arrival_s) - time.monotonic())
    await peer.live()
