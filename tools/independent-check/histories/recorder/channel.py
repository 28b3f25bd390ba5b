"""A live game: servers and players follow a channel, on which hotfixes come in mid-download. One is withdrawn and rolled back."""

import asyncio
import json
import shutil
import time
from pathlib import Path
from random import Random
from typing import Any

from ..judge.maths import Manifest
from . import monitor
from .disks import tree, write_tree
from .launch import Launch
from .network import CORE, Place
from .patch import Patch
from .peer import Peer
from .shell import aside

URL = f"http://{CORE}:8000/true/patch/live.channel"
SETTINGS = "saves/slot.sav"  # Every player has edited it.
BAD_RELEASE = 4
CATCH_UP_S = 25


class Releases(Patch):
    """`manifest` and `joined` are the live release's."""

    manifest: Path
    joined: Path

    async def publish(self, origins: list[Place]) -> None:
        work = self.launch.work
        self.kind, self.www, self.origins = "release", work / "mirror/patch", origins
        self.files: dict[Path, bytes] = {}
        self.manifests: dict[str, Path] = {}
        write_tree(work / "old", self.old)
        facts = dict(patch=self.kind, channel=True, open=self.is_open, T=self.interval_s, S=self.skew_s)
        self.launch.note("world", seed=self.launch.seed, old=tree(work / "old"), **facts)
        await self.release(1, "--from", work / "old")
        await self.promote(1)

    def out(self, number: int) -> Path:
        return self.keys if number == 1 else self.launch.work / f"release-{number}"

    async def release(self, number: int, *options: object) -> None:
        launch, build, public = self.launch, self.launch.work / f"v{number}", self.out(number) / "public"
        await aside(write_tree, build, self.new | {SETTINGS: b"defaults %d" % number})
        _, said = await launch.command(
            "release", build, "--level", "1", "--keep", SETTINGS, "--json", *options, *self.terms(self.out(number), self.origins)
        )
        made, manifest = json.loads(said), self.www / f"{build.name}/release.manifest"
        await aside(lambda: shutil.copytree(public / "objects", self.www / "objects", dirs_exist_ok=True))
        await aside(shutil.copytree, public, launch.out / "store" / build.name)
        shutil.copytree(public, manifest.parent, ignore=shutil.ignore_patterns("objects"))
        (manifest.parent / "objects").symlink_to("../objects")  # For the origins. No mirror is listed, so most players need the swarm.
        (launch.work / f"{build.name}.bin").write_bytes(Manifest(manifest.read_bytes()).joined(self.www))
        self.publisher, self.manifests[made["patch"]] = made["publisher"], manifest
        launch.note("release", answer=made, truth=await aside(tree, build))

    async def hotfix(self, number: int, rng: Random) -> None:
        self.alter(number, rng)
        await self.release(number, "--drop", "more/fix-*.pak", "--base", self.out(number - 1) / "public", "--keys", self.keys)

    def alter(self, number: int, rng: Random) -> None:
        """A hotfix changes a script, shifts the rest of a pak, adds a file, and drops the one that the last hotfix added."""
        name = f"data/{rng.randrange(12)}.pak"
        at = rng.randrange(len(self.new[name]))
        self.new[name] = self.new[name][:at] + rng.randbytes(rng.randrange(1, 50_000)) + self.new[name][at:]
        self.new.update({"run.sh": b"fix %d" % number, f"more/fix-{number}.pak": rng.randbytes(250_000)})
        self.new.pop(f"more/fix-{number - 1}.pak", None)

    async def sign(self, verb: str, number: int, *options: object) -> int:
        manifest = self.www / f"v{number}/release.manifest"
        return (await self.launch.command(verb, manifest, "--publisher-key", self.keys / "publisher.key", *options))[0]

    async def promote(self, number: int) -> None:
        await self.sign("promote", number, "--channel", self.www / "live.channel")
        self.manifest, self.joined = self.www / f"v{number}/release.manifest", self.launch.work / f"v{number}.bin"

    def copy_to(self, path: Path) -> None:
        """A server that follows is given nothing."""


class Follower(Peer):
    """A peer that is given only the channel. A player's launcher gets it a ticket at each start, and whenever it asks."""

    def subject(self, manifest: Path | None = None) -> list:
        pin = ["--publisher", self.launch.patch.publisher]
        if self.is_source:
            return ["--follow", URL, "--store", self.output, *pin]
        return [URL, *pin] + ["--quick"] * (self.launch.stream("quick", self.name).random() < 0.3)

    @property
    def downloads(self) -> list[Path]:
        return [self.output] if self.is_source else super().downloads

    async def get_ticket(self, manifest: Path) -> str:
        _, ticket = await self.launch.command("ticket", manifest, self.key, "--key", self.launch.patch.keys / "admission.key")
        return ticket

    async def start(self, *more: object) -> None:
        if self.is_update and not self.launch.patch.is_open:
            self.ticket.write_text(await self.get_ticket(self.launch.patch.manifest))
        await super().start(*more)

    async def send_ticket(self, release: str) -> None:
        self.order(command="set_ticket", ticket=await self.get_ticket(self.launch.patch.manifests[release]))

    async def vouch(self) -> None:
        """The origins read the ledger only on the web, so the studio attests to each that starts."""
        patch = self.launch.patch
        while self.alive and (await self.launch.command("vouch", patch.manifest, "--publisher-key", patch.keys / "publisher.key"))[0] == 7:
            await asyncio.sleep(1)

    def react(self, name: str, event: dict[str, Any]) -> None:
        if name == "needs_ticket":
            self.launch.spawn(self.send_ticket(event["release"]))
        elif name == "started" and self.role == "origin":
            self.launch.spawn(self.vouch())
        elif name == "saved" and self.is_update:
            self.manifest = self.launch.patch.www / event["version"] / "release.manifest"
        if name != "saved" or not self.is_source:
            super().react(name, event)


class LiveGame(Launch):
    patch_type: type[Patch] = Releases
    peer_type: type[Peer] = Follower

    async def publish_more(self, rng: Random) -> None:
        rng = self.stream("hotfixes")
        for number in range(2, 2 + int(self.seconds // 18)):
            await asyncio.sleep(rng.uniform(4, 28))
            await self.patch.hotfix(number, rng)
            await self.patch.promote(number)
            if number == BAD_RELEASE:
                await asyncio.sleep(rng.uniform(8, 16))
                await self.patch.sign("withdraw", number, "--reason", "a test")
                await asyncio.sleep(rng.uniform(0, 8))
                await self.patch.promote(number - 1)

    def watchers(self) -> list:
        return [monitor.measure(self)]

    async def finish(self) -> None:
        """The game stays live, and its servers get time to catch up."""
        await asyncio.sleep(max(0, self.calm_since + CATCH_UP_S - time.monotonic()))

    async def verify_proofs(self) -> None:
        """Only the judge does so, since it can try each release's manifest."""
