"""A game in a bucket, and the studio's jobs on it. Each job is run again until it succeeds, and some are killed at first."""

import asyncio
import json
import time
from contextlib import suppress
from pathlib import Path
from random import Random
from subprocess import PIPE
from typing import Any

from ..judge.maths import Manifest
from . import faults
from .bucket import AUDIENCE, CDN, DIRECT, ISSUER, Bucket
from .channel import SETTINGS, Releases
from .disks import tree, write_tree
from .network import PORT, Place
from .shell import aside

PATIENCE_S = 240
SHARE = 50
Answer = dict[str, Any]


class Store(Releases):
    """`state` is what the channel `live` should name, by the jobs that have succeeded."""

    async def publish(self, origins: list[Place]) -> None:
        launch, work = self.launch, self.launch.work
        self.kind, self.origins, self.files, self.bucket = "release", origins, {}, Bucket(launch, origins)
        self.keys, self.config, self.has_direct = work / "keys", work / "patchswarm.toml", launch.seed % 2 == 1
        self.ids: dict[str, str] = {}
        self.builds: dict[str, Any] = {}
        self.state: Answer = {}
        self.number, self.rng, self.offers_preload = 0, launch.stream("jobs"), False
        await self.bucket.start()
        write_tree(work / "old", self.old)
        facts = dict(
            patch=self.kind, channel=True, studio=True, direct=self.has_direct, open=self.is_open, T=self.interval_s, S=self.skew_s
        )
        launch.note("world", seed=launch.seed, old=tree(work / "old"), **facts)
        options = ["--store", "s3://patches/game", "--records", "s3://records/game", "--product", "game", "--url", CDN]
        options += ["--login-keys", self.bucket.folder / "keys.json", "--login-issuer", ISSUER, "--login-audience", AUDIENCE]
        options += ["--direct", DIRECT] * self.has_direct + ["--open"] * self.is_open + ["--cdn-without-ticket"] * (launch.seed % 5 < 2)
        self.publisher = (await self.job("init", *options, "--origin", *(f"{it.ip}:{PORT}" for it in origins)))["game"]
        await self.job("grant", "ci", "--out", work / "ci.key")
        terms = "--key-interval", f"{self.interval_s}s", "--max-skew", f"{self.skew_s}s", "--from", work / "old"
        await self.push(*terms, "--keep", SETTINGS)

    async def attempt(self, argv: list[str], kill_after_s: float | None) -> tuple[int | None, Answer]:
        launch, sent = self.launch, time.monotonic()
        process = await asyncio.create_subprocess_exec(launch.program, *argv, "--json", stdout=PIPE, stderr=PIPE, cwd=launch.work)
        output = asyncio.ensure_future(process.communicate())
        if not (await asyncio.wait([output], timeout=kill_after_s))[0]:
            with suppress(ProcessLookupError):
                process.kill()
        out, errors = await output
        answer = json.loads(out.splitlines()[-1]) if out.endswith(b"\n") else {}
        launch.note("job", argv=argv, sent=sent, code=process.returncode, answer=answer, errors=errors.decode()[-1000:])
        return process.returncode, answer

    async def job(self, *words: object) -> Answer:
        argv, end, is_early = list(map(str, words)), time.monotonic() + PATIENCE_S, not self.launch.peers
        if not is_early and self.rng.random() < 0.4:
            await self.attempt(argv, self.rng.expovariate(2))
        while time.monotonic() < end:
            code, answer = await self.attempt(argv, None)
            if code == 0 and (is_early or answer.get("state") != "pending"):
                return answer
            if code == 2 and argv[0] == "rollback":  # With no grace, `prune` may drop its release before every origin has confirmed it.
                argv = ["repair"]
            elif code not in (0, 7):
                break
            await asyncio.sleep(1)
        raise RuntimeError(f"{argv} has failed for good: {answer}")

    async def change(self, *argv: object, live: str, rollout: str | None = None, stops: str | None = None) -> Answer:
        """Runs a job that should leave this state, and then reads the store."""
        state = dict(live=live, next=rollout, percent=SHARE if rollout else None)
        self.launch.note("intent", stops=stops, **state)
        answer = await self.job(*argv)
        self.launch.note("settled", stops=stops, **state)
        self.state = state
        await self.look()
        return answer

    async def look(self) -> None:
        """Notes what `list` says, and each release that is new."""
        listed = await self.job("list", "--all")
        self.launch.note("listed", answer=listed, wanted=self.state)
        await self.bucket.copy(self.launch.out / "store")
        for it in listed["releases"]:
            if it["patch"] not in self.ids.values() and not it["withdrawn"]:
                self.keep(it["version"], it["patch"])
        folder = self.launch.work / self.ids[self.state["live"]]
        self.manifest, self.joined = folder / "release.manifest", folder.with_suffix(".bin")

    def keep(self, version: str, patch: str) -> None:
        """Lays a release out for `verify` and the attackers."""
        folder, store = self.launch.work / patch, self.launch.out / "store"
        data = next(it for it in store.glob("releases/*/release.manifest") if patch.startswith(it.parent.name)).read_bytes()
        write_tree(folder, {"release.manifest": data, "release.manifest.statement": (store / "objects.statement").read_bytes()})
        manifest, paths = Manifest(data), {it.name: it for it in store.glob("objects/*/*/*")}
        objects = (paths[value.hex()].read_bytes().ljust(32 * manifest.block_len, b"\0") for _, value in manifest.objects)
        folder.with_suffix(".bin").write_bytes(b"".join(objects))
        self.ids[version] = patch
        self.launch.note("release", answer=dict(version=version, patch=patch), truth=self.builds[version])

    async def build(self) -> tuple[str, list[object]]:
        """The next version's name, and the arguments that push it."""
        self.number += 1
        version = f"v{self.number}"
        if self.number > 1:
            self.alter(self.number, self.rng)
        await aside(write_tree, self.launch.work / version, self.new | {SETTINGS: b"defaults %d" % self.number})
        self.builds[version] = await aside(tree, self.launch.work / version)
        options = "--version", version, "--level", "1", "--block-size", self.block_size, "--drop", "more/fix-*.pak", "--wait", "20s"
        return version, ["push", version, *options]

    async def push(self, *options: object) -> str:
        version, argv = await self.build()
        await self.change(*argv, "--to", "live", *options, live=version)
        return version

    async def nap(self) -> None:
        await asyncio.sleep(self.rng.uniform(3, 12))

    async def roll_out(self) -> str:
        version, argv = await self.build()
        await self.change(*argv, "--to", "live", "--percent", SHARE, live=self.state["live"], rollout=version)
        await self.nap()
        return version

    async def hotfix_in_a_rollout(self) -> None:
        await self.roll_out()
        await self.push()

    async def whole_rollout(self) -> None:
        version = await self.roll_out()
        await self.change("promote", version, "--to", "live", "--wait", "20s", live=version)

    async def bad_rollout(self) -> None:
        version = await self.roll_out()
        await self.change("rollback", "live", "--release", version, live=self.state["live"], stops=version)

    async def bad_release(self) -> None:
        good, bad = self.state["live"], await self.push()
        await self.nap()
        await self.change("rollback", "live", "--release", bad, live=good, stops=bad)

    async def step_back(self) -> None:
        earlier, later = self.state["live"], await self.push()
        for version in earlier, later:
            await self.nap()
            await self.change("promote", version, "--to", "live", "--wait", "20s", live=version)

    async def theft(self) -> None:
        good, stolen = self.state["live"], await self.push("--publisher-key", "ci.key")
        await self.nap()
        await self.change("revoke", "ci", live=good, stops=stolen)

    async def new_origin_key(self) -> None:
        """The origin is started again once its new key is there."""
        origin = next(it for it in self.launch.peers if it.name == "origin-1")
        key, old = self.keys / "origin-1.key", (self.keys / "origin-1.key").read_bytes()

        async def restart() -> None:
            await self.launch.until(lambda: key.read_bytes() != old and not origin.busy, PATIENCE_S)
            await faults.strike(origin, faults.kill, self.rng, 0)

        self.launch.note("revoking")
        restarted = self.launch.spawn(restart())
        await self.change("revoke", (await self.job("list"))["origins"][1]["key"], live=self.state["live"])
        self.launch.note("revoked")
        await restarted

    async def preload(self) -> None:
        """The game goes on meanwhile, with a hotfix or a new key for an origin."""
        version, argv = await self.build()
        self.launch.note("sealed", version=version)
        await self.job(*argv, "--to", "next", "--sealed", "--base", self.state["live"])
        await self.look()
        self.offers_preload = True
        await self.nap()
        await (self.new_origin_key() if self.launch.seed % 3 == 0 else self.push())
        await self.nap()
        await self.change("promote", version, "--to", "live", "--wait", "20s", "--drop", "more/fix-*.pak", live=version)
        self.offers_preload = False
        await self.nap()
        await self.job("unlock", version)

    async def prune(self) -> None:
        """Runs beside the other jobs, and leaves no more than it must."""
        await self.job("prune", "--keep", "1", "--grace", "0s")

    async def ship(self, until: float) -> None:
        steps = [self.hotfix_in_a_rollout, self.whole_rollout, self.bad_rollout, self.bad_release, self.step_back, self.theft, self.preload]
        Random(self.launch.seed).shuffle(steps)
        for step in steps:
            await self.nap()
            if time.monotonic() < until:
                self.launch.note("step", step=step.__name__)
                await step()

    async def take_stock(self) -> None:
        """Notes which files the bucket has in the end."""
        await self.look()
        self.launch.note("stock", files=[Path(it).name if "/objects/" in it else it for it in await aside(self.bucket.listing)])
