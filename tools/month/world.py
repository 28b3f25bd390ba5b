"""What a studio has before patchswarm: a bucket, a CDN, certificates and a login. All of it is on loopback."""

import base64
import json
import os
import re
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any, Literal

from processes import Process, until

TOP = Path(__file__).resolve().parents[2]
HOSTS = [f"{name}.example.com" for name in ["eu", "us", "cdn", "id"]]
ISSUER = "https://id.example.com"

# The users of the bucket, each with the policy in deploy/compose. Their secrets are made up.
USERS = ["studio", "server"]

NGINX = """
daemon off; user root; pid nginx.pid; error_log stderr; worker_rlimit_nofile 8192;
events { worker_connections 4096; }
http {
    access_log off; ssl_certificate fullchain.pem; ssl_certificate_key privkey.pem;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    proxy_cache_path cache keys_zone=cdn:1m;
    server {
        listen 127.0.0.1:443 ssl backlog=4096; server_name cdn.example.com;
        location /skyforge/objects/ {
            if (-f $document_root/no-objects) { return 404; }
            root .; proxy_pass http://127.0.0.1:9000/patches/skyforge/objects/; proxy_cache cdn;
        }
        location = /skyforge/live.channel.seeders {
            if (-f $document_root/no-list) { return 404; }
            root .; proxy_pass http://127.0.0.1:9000/patches/skyforge/live.channel.seeders;
        }
        location / { proxy_pass http://127.0.0.1:9000/patches/; proxy_cache cdn; }
    }
    server { listen 127.0.0.1:443 ssl; server_name id.example.com; root login; }
}
"""


def call(line: str, given: bytes = b"") -> bytes:
    return subprocess.run(line.split(), input=given, capture_output=True, check=True).stdout


def commands_in(page: str, heading: str) -> list[str]:
    """The lines of the first block of shell under a heading of the manual, each joined with its continuations."""
    text = (TOP / page).read_text().split(f"# {heading}\n")[1]
    return re.sub(r" *\\\n *", " ", text.split("```sh\n")[1].split("```")[0]).splitlines()


def is_listening(port: int, host: str = "127.0.0.1") -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def credentials(user: str) -> str:
    """For `env`."""
    return f"AWS_ACCESS_KEY_ID={user} AWS_SECRET_ACCESS_KEY={user}-made-up-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000"


def ask(url: str, token: str | None = None, body: object = None, method: str | None = None) -> tuple[int, Any]:
    """The status and the JSON of an answer. The status is 0 if nothing answers."""
    headers = {} if token is None else {"Authorization": f"Bearer {token}"}
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method)) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.load(refusal)
    except OSError as error:
        return 0, {"error": str(error)}


class Login:
    """Signs tokens as a studio's login service does, and publishes its key in `folder`."""

    def __init__(self, folder: Path) -> None:
        self.key = Path("login.pem").resolve()
        call(f"openssl genrsa -out {self.key} 2048")
        modulus = bytes.fromhex(call(f"openssl rsa -in {self.key} -noout -modulus").decode().split("=")[1])
        folder.mkdir(exist_ok=True)
        key = {"kty": "RSA", "kid": "one", "use": "sig", "alg": "RS256", "n": self.encode(modulus), "e": "AQAB"}
        (folder / "keys.json").write_text(json.dumps({"keys": [key]}))

    @staticmethod
    def encode(content: bytes) -> str:
        return base64.urlsafe_b64encode(content).decode().rstrip("=")

    def token(self, account: str, **claims: object) -> str:
        claims = {"iss": ISSUER, "aud": "skyforge", "sub": account, "exp": int(time.time()) + 36_000, **claims}
        signed = ".".join(self.encode(json.dumps(it).encode()) for it in [{"alg": "RS256", "kid": "one"}, claims])
        return f"{signed}.{self.encode(call(f'openssl dgst -sha256 -sign {self.key}', signed.encode()))}"


def make_certificate() -> None:
    names = ",".join(f"DNS:{it}" for it in HOSTS)
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout privkey.pem"
    call(f"openssl req -x509 {key} -out fullchain.pem -subj /CN=test -addext subjectAltName={names} -addext basicConstraints=CA:FALSE")


class World:
    def __init__(self) -> None:
        # The namespace has its own mounts and only loopback, so these names lead nowhere else.
        Path("hosts").write_text(f"127.0.0.1 localhost {' '.join(HOSTS)}\n")
        call("mount --bind hosts /etc/hosts")
        make_certificate()
        Path("trusted.pem").write_bytes(Path("fullchain.pem").read_bytes())
        self.trust()
        os.environ |= {"HOME": os.getcwd(), "MC_HOST_store": "http://root:root-made-up-secret@127.0.0.1:9000"}
        quiet = "MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off MINIO_CI_CD=1"
        root = "MINIO_ROOT_USER=root MINIO_ROOT_PASSWORD=root-made-up-secret"
        self.minio = Process(f"env {quiet} {root} minio server --quiet --address 127.0.0.1:9000 minio")
        self.login = Login(Path("login"))
        Path("nginx.conf").write_text(NGINX)
        self.nginx = Process(f"nginx -e stderr -p {os.getcwd()} -c nginx.conf")
        until(lambda: is_listening(443) and is_listening(9000), "the start of nginx and MinIO")
        secrets = " ".join(f"{it.upper()}_SECRET={it}-made-up-secret" for it in USERS)
        Process(f"env {secrets} sh {TOP}/deploy/compose/buckets.sh").end()

    def trust(self) -> None:
        os.environ["SSL_CERT_FILE"] = os.path.abspath("trusted.pem")
        urllib.request.install_opener(urllib.request.build_opener(urllib.request.HTTPSHandler(context=ssl.create_default_context())))

    def let_servers_in(self, may: bool) -> None:
        """To them the records are down, while the CDN works."""
        call(f"mc admin user {'enable' if may else 'disable'} store server")

    def hide(self, what: Literal["objects", "list"], is_hidden: bool = True) -> None:
        """Has the CDN answer 404 for the game's objects, or for its list of seeders."""
        Path(f"no-{what}").touch() if is_hidden else Path(f"no-{what}").unlink()
