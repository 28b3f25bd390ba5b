"""A studio as the tutorial has it: a bucket, `serve` on every server, and players who bring a login and come back."""

import asyncio
import shutil
import time
from collections.abc import Coroutine
from pathlib import Path
from random import Random
from typing import Any

from nacl.signing import SigningKey

from .bucket import CDN, SERVICE_PORT
from .channel import LiveGame
from .launchers import launcher_at
from .network import Place
from .peer import Peer
from .store import Store

VISITS = 3
SHARED_ACCOUNTS, THEIR_MACHINES = 4, 6


class Customer(Peer):
    """A server that runs `serve`, or a player who updates several times."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.store: Store = self.launch.patch
        self.rng = self.launch.stream("visits", self.name)
        if self.is_source:
            self.output = self.state

    def source_argv(self, manifest: Path | None) -> list[object]:
        keys, web = self.store.keys, self.store.bucket.folder
        if self.role == "seeder":
            joined = f"https://{self.store.origins[0].ip}:{SERVICE_PORT}"
            return ["serve", "--join", joined, "--token-file", keys / "join.token", "--region", self.rng.choice(["east", "west"])]
        tls = "--tls-cert", web / "fullchain.pem", "--tls-key", web / "privkey.pem"
        return ["serve", "--key", keys / f"{self.name}.key", "--config", self.store.config, *tls]

    def subject(self, manifest: Path | None = None) -> list[object]:
        options = ["--quick"] * (self.rng.random() < 0.3) + ["--keep-current"] * (self.rng.random() < 0.2)
        return [f"{CDN}/live.channel", "--publisher", self.store.publisher, "--cohort", self.name, *options]

    @property
    def downloads(self) -> list[Path]:
        return [] if self.is_source else super().downloads

    async def admit(self, argv: list[object]) -> list[object]:
        if self.role == "player":
            self.ticket.write_text(self.store.bucket.login.token(self.name, channels=["next"]))
            return ["--login-file", self.ticket]
        while self.role == "attacker":
            if ticket := await self.launch.ask_for_ticket(self.rng, self.name, self.key):
                self.ticket.write_text(ticket)
                shutil.copy(self.store.manifest, self.manifest)
                shutil.copy(f"{self.store.manifest}.statement", f"{self.manifest}.statement")
                return ["--ticket", self.ticket]
            await asyncio.sleep(1)
        return []

    def react(self, name: str, event: dict[str, Any]) -> None:
        if name == "fetched" and self.saved and self.rng.random() < 0.6:
            self.order(command="install")
        elif name == "saved" and self.is_update:
            self.manifest = self.launch.work / self.store.ids.get(event["version"], "unknown") / "release.manifest"
        if name != "saved" or not self.is_source:
            super().react(name, event)

    def choose_channel(self, is_preload: bool) -> None:
        self.argv[2] = f"{CDN}/{'next' if is_preload else 'live'}.channel"
        self.argv = [it for it in self.argv if it not in ("--fetch-only", "--keep-current" * is_preload)] + ["--fetch-only"] * is_preload

    async def supervise(self) -> None:
        await super().supervise()
        visits = self.rng.randrange(VISITS) if self.is_update else 0
        while visits and self.launch.is_arriving:
            await asyncio.sleep(self.rng.uniform(1, 8))
            for is_preload in [True, False] if self.store.offers_preload else [False]:
                self.choose_channel(is_preload)
                self.done = False
                await super().supervise()
            visits -= 1

    async def verify(self) -> int:
        """A release may have been installed before the recorder had copied it."""
        return await super().verify() if Path(self.manifest).exists() else -1


class Studio(LiveGame):
    patch_type, peer_type = Store, Customer
    patch: Store
    origins_share = 0.7  # A job succeeds only while all of them are up.

    async def ask_for_ticket(self, rng: Random, account: str, key: str, channel: str = "live", flaw: str | None = None) -> str | None:
        login, place, sent = self.patch.bucket.login, rng.choice(self.patch.origins), time.monotonic()
        flaws: dict[str | None, Any] = {
            "forged": dict(key=SigningKey.generate()),
            "expired": dict(exp=int(time.time()) - 600),
            "foreign": dict(aud="other"),
        }
        token = login.token(account, **flaws.get(flaw, {}))
        status, answer = await self.patch.bucket.ask(place, "POST", "/v1/ticket", token, dict(peer=key, channel=channel))
        facts = dict(account=account, key=key, channel=channel, flaw=flaw, status=status, error=answer.get("error"))
        self.note("ticket", place=place.name, sent=sent, **facts)
        return answer.get("ticket")

    async def ask_for_tickets(self) -> None:
        """Accounts race for their machines' places at all servers, attackers ask again, and some tokens are wrong."""
        rng, attackers = self.stream("tickets"), dict[str, str]()
        while True:
            await asyncio.sleep(0.4)
            attackers |= {it.name: it.key for it in self.peers if it.role == "attacker"}
            family = f"family-{int(time.monotonic() // 20)}-{rng.randrange(SHARED_ACCOUNTS)}"
            for _ in range(2):
                key = bytes(SigningKey(Random(f"{family} {rng.randrange(THEIR_MACHINES)}").randbytes(32)).verify_key).hex()
                channel, flaw = rng.choice([("live", None)] * 8 + [("next", None), ("live", rng.choice(["forged", "expired", "foreign"]))])
                self.spawn(self.ask_for_ticket(rng, family, key, channel, flaw))
            if attackers:
                self.spawn(self.ask_for_ticket(rng, *rng.choice(list(attackers.items()))))

    async def publish_more(self, rng: Random) -> None:
        end, rng = time.monotonic() + self.seconds, self.stream("web")

        async def prune() -> None:
            while time.monotonic() < end:
                await asyncio.sleep(rng.uniform(5, 20))
                await self.patch.prune()

        jobs = [self.spawn(self.patch.ship(end)), self.spawn(prune())]
        while time.monotonic() < end and self.faults:
            await asyncio.sleep(rng.uniform(5, 20))
            jobs.append(self.spawn(self.patch.bucket.trouble(Random(rng.random()))))
        await asyncio.gather(*jobs)

    def household(self, place: Place) -> Coroutine:
        return launcher_at(self, place) if self.places.index(place) % 3 == 0 else super().household(place)

    def watchers(self) -> list:
        return [*super().watchers(), self.ask_for_tickets()]

    async def ask_as_operator(self, place: Place, path: str) -> None:
        token = (self.patch.keys / "operator.token").read_text().strip()
        status, answer = await self.patch.bucket.ask(place, "GET", path, token)
        self.note("operator", place=place.name, path=path, status=status, answer=answer)

    async def finish(self) -> None:
        await super().finish()
        await self.patch.take_stock()
        for place in self.patch.origins:
            await self.ask_as_operator(place, "/v1/seeders")
