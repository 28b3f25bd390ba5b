"""A seeded history of bans, unbans and revocations at two servers, under faults. history_check.py judges what they answer.

HISTORY_SEED chooses another.
"""

import contextlib
import os
import random
import shutil
import signal
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

from history_check import Answer, Order, Record
from processes import check, start, until
from small import PORTS, Small, StandIn, with_clock

ACCOUNTS = ["ann", "bob", "cat"]
SEEDERS = ["seeder-0", "seeder-1", "seeder-2"]
PROXIES = [7543, 7544]


class Proxy:
    """Lies between the operator and one server. It can keep an order back, and hang up on its sender."""

    def __init__(self, number: int) -> None:
        self.port, self.is_holding = PORTS[number], False
        self.held: list[bytes] = []
        self.listener = socket.create_server(("127.0.0.1", PROXIES[number]))
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        while True:
            with contextlib.suppress(OSError), self.listener.accept()[0] as caller:
                said = b""
                while not said.endswith((b"}", b"null")) and (more := caller.recv(65536)):
                    said += more
                if self.is_holding and b'"account"' in said:
                    self.held.append(said)
                else:
                    caller.sendall(self.pass_on(said))

    def pass_on(self, said: bytes) -> bytes:
        """A paused server is left with the request unread."""
        with socket.create_connection(("127.0.0.1", self.port), timeout=1) as server:
            server.sendall(said)
            return server.makefile("rb").read()


class History:
    def __init__(self, seed: int) -> None:
        self.rng, self.record, self.game = random.Random(seed), Record(), Small(2, PROXIES)
        self.proxies = [Proxy(it) for it in range(2)]
        self.seeders = {it: StandIn(it) for it in SEEDERS}
        self.backups = [Path("records/rules").read_bytes()] if Path("records/rules").exists() else []
        self.game.push("1")
        for number in range(2):
            self.game.serve(number)
        for account in ACCOUNTS:
            check(self.game.ticket(account) == "given", f"{account} has no ticket")
        for number in range(2):
            threading.Thread(target=self.keep_asking, args=[number], daemon=True).start()

    def keep_asking(self, server: int) -> None:
        while True:
            for who in ACCOUNTS + SEEDERS:
                began = time.monotonic()
                said = self.seeders[who].beat(server) if who in SEEDERS else self.game.ticket(who, server)
                # An account's limit is looked at after its ban.
                if said in ["given", "rate_limited", "banned", "revoked"]:
                    self.record.answers.append(Answer(who, server, began, time.monotonic(), said in ["banned", "revoked"]))
            time.sleep(0.1)

    def order(self, who: str, is_ban: bool) -> None:
        line = f"seeders --revoke {self.seeders[who].key}" if who in SEEDERS else f"{'ban' if is_ban else 'unban'} {who}"
        self.record.orders.append(order := Order(who, is_ban, time.monotonic()))
        if start(line).child.wait() == 0:
            order.confirmed = time.monotonic()

    def give_orders(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.backups.append(Path("records/rules").read_bytes())
        for _ in range(self.rng.randint(1, 4)):
            who = self.rng.choice(ACCOUNTS * 5 + SEEDERS)
            self.order(who, who in SEEDERS or self.rng.random() < 0.5)

    def kill(self, number: int) -> None:
        self.game.servers[number].kill()
        self.record.kills.append((number, time.monotonic()))

    def start(self, number: int) -> None:
        self.game.start(number, with_clock(self.rng.choice([0, 0, -3600, -30, 30, 3600])))

    def settle(self) -> None:
        since = time.monotonic()

        def has_settled() -> bool:
            self.record.check()
            return self.record.has_settled(since, ACCOUNTS + SEEDERS)

        until(has_settled, "both servers' word of the last confirmed orders", pause_s=0.2)

    def restart(self, number: int, wipes: bool = False) -> None:
        self.kill(number)
        if wipes:
            shutil.rmtree(f"origin-{number}")
        self.give_orders()
        self.start(number)

    def wipe(self, number: int) -> None:
        self.restart(number, wipes=True)

    def pause(self, number: int) -> None:
        self.game.servers[number].child.send_signal(signal.SIGSTOP)
        self.give_orders()
        time.sleep(self.rng.choice([0, 6]))
        self.game.servers[number].child.send_signal(signal.SIGCONT)

    def cut(self, number: int) -> None:
        self.game.link(number, self.rng.choice(["nowhere", "mount-point"]))
        if self.rng.random() < 0.3:
            self.restart(number)
        self.give_orders()
        time.sleep(self.rng.choice([0, 6]))
        self.game.link(number, "records")

    def deliver_late(self, _: int) -> None:
        who, is_ban, proxy = self.rng.choice(ACCOUNTS), self.rng.random() < 0.5, self.proxies[0]
        proxy.is_holding = True
        self.order(who, is_ban)
        proxy.is_holding = False
        self.order(who, not is_ban)
        while proxy.held:
            with contextlib.suppress(OSError):
                proxy.pass_on(proxy.held.pop())

    def restore(self, number: int) -> None:
        """Each confirmed order is on the disk of the server that has confirmed it, which may be away just then."""
        self.give_orders()
        away, began = self.rng.choice([[], [number], [0, 1]]), time.monotonic()
        self.record.losses.append(loss := [began, float("inf")])
        for it in away:
            self.kill(it)
        if self.rng.random() < 0.3:
            Path("records/rules").unlink()
        else:
            Path("backup").write_bytes(self.rng.choice(self.backups))
            Path("backup").rename("records/rules")
        for it in self.rng.sample(away, len(away)):
            self.start(it)
        self.settle()
        loss[1] = time.monotonic()


def play() -> None:
    history = History(int(os.environ.get("HISTORY_SEED", "1")))
    faults: list[Callable[[int], None]] = [history.restart, history.wipe, history.pause, history.cut, history.deliver_late]
    faults += [history.restore] * 2
    for fault in history.rng.sample(faults, len(faults)):
        fault(history.rng.randrange(2))
        history.settle()
    confirmed = sum(it.confirmed is not None for it in history.record.orders)
    check(confirmed >= len(faults) / 2, "too few orders were confirmed to show anything")
    print(f"history: {confirmed} of {len(history.record.orders)} orders were confirmed, and {len(history.record.answers)} answers are right")
