"""What a studio has before patchswarm: a bucket with a CDN, a certificate and a login. All credentials are made up."""

import asyncio
import base64
import json
import os
import re
import signal
import ssl
import subprocess
import time
from pathlib import Path
from random import Random
from typing import Any

from nacl.signing import SigningKey

from .launch import Launch
from .network import CORE, Place
from .shell import aside, sh

S3, CDN, DIRECT, SERVICE_PORT = f"http://{CORE}:9000", f"http://{CORE}:8080/game", f"https://{CORE}:8443/game", 7443
ISSUER, AUDIENCE = "https://id.example.com", "game"
USER, SECRET = "studio", "studio-made-up-secret"


def encode(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


class Login:
    def __init__(self, keys: Path) -> None:
        self.key = SigningKey.generate()
        public = dict(kty="OKP", crv="Ed25519", kid="one", alg="EdDSA", use="sig", x=encode(bytes(self.key.verify_key)))
        keys.write_text(json.dumps(dict(keys=[public])))

    def token(self, account: str, key: SigningKey | None = None, **claims: object) -> str:
        claims = dict(iss=ISSUER, aud=AUDIENCE, sub=account, exp=int(time.time()) + 36_000) | claims
        signed = ".".join(encode(json.dumps(it).encode()) for it in (dict(alg="EdDSA", kid="one"), claims))
        return f"{signed}.{encode((key or self.key).sign(signed.encode()).signature)}"


class Bucket:
    def __init__(self, launch: Launch, origins: list[Place]) -> None:
        self.launch, self.folder, self.troubles = launch, launch.work / "web", set[str]()
        self.folder.mkdir()
        self.login, self.certificate = Login(self.folder / "keys.json"), self.folder / "fullchain.pem"
        names = ",".join(f"IP:{it}" for it in (CORE, *(place.ip for place in origins)))
        sh(f"""cd {self.folder}; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout privkey.pem \
            -out fullchain.pem -subj /CN=test -addext subjectAltName={names} -addext basicConstraints=CA:FALSE 2>/dev/null""")
        self.trust = ssl.create_default_context(cafile=self.certificate)
        os.environ.update(SSL_CERT_FILE=str(self.certificate), HOME=str(self.folder), MC_HOST_store=f"http://{USER}:{SECRET}@{CORE}:9000")
        os.environ.update(AWS_ACCESS_KEY_ID=USER, AWS_SECRET_ACCESS_KEY=SECRET, AWS_ENDPOINT_URL=S3)

    def start_minio(self) -> None:
        quiet = dict(MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off", MINIO_CI_CD="1")
        env = os.environ | quiet | dict(MINIO_ROOT_USER=USER, MINIO_ROOT_PASSWORD=SECRET)
        argv = ["minio", "server", "--quiet", "--address", f"{CORE}:9000", str(self.folder / "minio")]
        self.minio = subprocess.Popen(argv, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    async def start(self) -> None:
        self.start_minio()
        await self.launch.script("cdn.py", CORE, self.folder)
        await aside(sh, "exec >/dev/null; timeout 60 mc ready store; mc mb store/patches store/records")
        await aside(sh, "mc anonymous set download store/patches >/dev/null")

    async def copy(self, folder: Path) -> None:
        """Adds the game's files to `folder`. That can fail while the bucket is down, or a file is being pruned."""
        mirror = f"mc mirror -q --overwrite store/patches/game {folder} >/dev/null 2>&1"
        await aside(sh, f"for try in $(seq 60); do {mirror} && exit; sleep 1; done; false")

    def listing(self) -> list[str]:
        found = subprocess.run(["mc", "find", "store/patches"], capture_output=True, text=True, check=True).stdout
        return re.findall(r"^store/patches/(.*)$", found, re.MULTILINE)

    async def trouble(self, rng: Random) -> None:
        """The CDN is stale or down, or the bucket hangs or is killed."""
        what = rng.choice(["stale", "stale", "down", "hung", "killed"])
        subject = "cdn" if what in ("stale", "down") else "bucket"
        if subject in self.troubles:
            return
        self.troubles.add(subject)
        self.launch.note("web", subject=subject, trouble=what)
        if subject == "cdn":
            (self.folder / what).touch()
        else:
            self.minio.send_signal(signal.SIGSTOP if what == "hung" else signal.SIGKILL)
        await asyncio.sleep(rng.uniform(15, 30) if what == "stale" else rng.uniform(3, 12))
        if subject == "cdn":
            (self.folder / what).unlink()
        elif what == "hung":
            self.minio.send_signal(signal.SIGCONT)
        else:
            self.start_minio()
            await aside(sh, "timeout 60 mc ready store >/dev/null")
        self.launch.note("web", subject=subject, trouble=None)
        await asyncio.sleep(10)
        self.troubles.remove(subject)

    async def ask(self, place: Place, method: str, path: str, token: str, body: object = None) -> tuple[int | None, dict[str, Any]]:
        """The status and the body of a server's answer, if one comes in time."""
        data = json.dumps(body).encode() if body else b""
        head = f"{method} {path} HTTP/1.1\r\nHost: {place.ip}\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(data)}\r\n"
        try:
            async with asyncio.timeout(12):
                reader, writer = await asyncio.open_connection(place.ip, SERVICE_PORT, ssl=self.trust)
                writer.write(head.encode() + b"Connection: close\r\n\r\n" + data)
                answer = await reader.read()
                writer.close()
            return int(answer.split()[1]), json.loads(answer.partition(b"\r\n\r\n")[2])
        except (OSError, TimeoutError, IndexError, ValueError):
            return None, {}
