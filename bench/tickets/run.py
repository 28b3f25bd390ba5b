"""How many tickets a second one server gives, with its records in MinIO.

    python3 bench/tickets/run.py PROGRAMS [PLAYERS]      under scripts/isolated, with minio, mc, nginx and Python's cryptography

Each player is a new account with an RS256 token, and calls from an address of its own with a new TLS connection.
"""

import http.client
import json
import multiprocessing
import os
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/month"))
from game import SERVICES, Game  # noqa: E402
from processes import Process, check, until, workplace  # noqa: E402
from world import ISSUER, Login, World, ask  # noqa: E402

# The callers at once.
PROCESSES, THREADS = 8, 16


def sign(numbers: range) -> list[tuple[int, str]]:
    key = serialization.load_pem_private_key(Path("login.pem").read_bytes(), None)
    assert isinstance(key, rsa.RSAPrivateKey)

    def token(number: int) -> str:
        claims = {"iss": ISSUER, "aud": "skyforge", "sub": f"player-{number}", "exp": int(time.time()) + 36_000}
        signed = ".".join(Login.encode(json.dumps(it).encode()) for it in [{"alg": "RS256", "kid": "one"}, claims])
        return f"{signed}.{Login.encode(key.sign(signed.encode(), padding.PKCS1v15(), hashes.SHA256()))}"

    return [(it, token(it)) for it in numbers]


def call(players: list[tuple[int, str]]) -> list[float]:
    """Each player's seconds."""
    trust = ssl.create_default_context()

    def one(player: tuple[int, str]) -> float:
        (number, token), began = player, time.monotonic()
        source = f"127.{1 + (number >> 16)}.{number >> 8 & 255}.{number & 255}"
        connection = http.client.HTTPSConnection("eu.example.com", 7443, source_address=(source, 0), context=trust)
        body = json.dumps({"peer": f"{number:064x}", "channel": "live"})
        connection.request("POST", "/v1/ticket", body, {"Authorization": f"Bearer {token}"})
        reply = json.load(connection.getresponse())
        check("ticket" in reply, f"{reply}")
        return time.monotonic() - began

    with ThreadPoolExecutor(THREADS) as threads:
        return list(threads.map(one, players))


def usage(process: Process) -> tuple[float, int]:
    """Its processor time in seconds, and the most memory that it has had in MiB."""
    fields = Path(f"/proc/{process.child.pid}/stat").read_text().rsplit(")", 1)[1].split()
    peak = Path(f"/proc/{process.child.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(peak) >> 10


def measure(count: int) -> None:
    game = Game(World())
    game.init()
    game.push("1.0", None, {"bin/game": b"game"})
    server = game.start_origin(0)
    until(lambda: ask(f"{SERVICES[0]}/health")[0] == 200, "a healthy service")
    with multiprocessing.get_context("spawn").Pool(PROCESSES) as pool:
        crowds = pool.map(sign, [range(it, count, PROCESSES) for it in range(PROCESSES)])
        for name in ["new accounts", "the same again"]:
            began, before = time.monotonic(), [usage(it)[0] for it in [server, game.world.minio]]
            waits = sorted(wait for part in pool.map(call, crowds) for wait in part)
            took = time.monotonic() - began
            own, store = (1000 * (usage(it)[0] - was) / count for it, was in zip([server, game.world.minio], before))
            median, slow = (1000 * waits[count * it // 100] for it in [50, 99])
            print(
                f"{name}: {count / took:.0f} tickets/s; median {median:.0f} ms, slowest 1% {slow:.0f} ms; "
                f"processor time for each: the server {own:.2f} ms, MinIO {store:.2f} ms; the server's memory {usage(server)[1]} MiB"
            )


if __name__ == "__main__":
    with workplace(sys.argv[1], "tickets"):
        measure(int(sys.argv[2]) if sys.argv[2:] else 250_000)
