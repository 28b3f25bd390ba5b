"""The CDN: a web server for the studio's store, and on each machine an edge that keeps objects, and any other file for a second."""

import os
import ssl
import urllib.request
from collections import Counter
from pathlib import Path

from kit import CDN, EDGE_PORT, STORE_PORT, Plan
from machine import Json, Machine

NGINX = """
daemon off; master_process off; pid {name}.pid; error_log stderr;
events {{ worker_connections 16384; }}
http {{
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    keepalive_timeout 1h; keepalive_requests 1000000; access_log off;
    {body}
}}
"""

STORE = f"server {{ listen %s:{STORE_PORT} backlog=4096; root store; }}"

# Shares on one machine share the port. This script's own looks at the list are not counted.
EDGE = f"""
    proxy_cache_path cache keys_zone=cdn:1m; proxy_cache_key $uri; proxy_cache_lock on; proxy_cache_use_stale updating;
    map $args $is_a_peer {{ bench 0; default 1; }}
    log_format short '$msec $status $bytes_sent $uri $sent_http_content_length';
    server {{
        listen 127.0.0.1:{EDGE_PORT} ssl reuseport backlog=4096; ssl_certificate fullchain.pem; ssl_certificate_key privkey.pem;
        access_log edge.log short buffer=64k flush=1s if=$is_a_peer; proxy_cache cdn;
        location /objects/ {{ proxy_pass http://%s:{STORE_PORT}; proxy_cache_valid 200 1h; }}
        location / {{ proxy_pass http://%s:{STORE_PORT}; proxy_cache_valid 200 1s; }}
    }}
"""

LIST = "/live.channel.seeders"


def start_nginx(machine: Machine, name: str, body: str) -> None:
    Path(f"{name}.conf").write_text(NGINX.format(name=name, body=body))
    machine.spawn("cdn", name, ["./nginx", "-e", "stderr", "-p", os.getcwd(), "-c", f"{name}.conf"])


def start_store(machine: Machine, plan: Plan) -> None:
    start_nginx(machine, "store", STORE % plan.studio)


def parse_list(data: bytes) -> tuple[set[str], bool]:
    """The keys in a list of IPv4 seeders, as docs/spec/formats.md describes it, and whether it bars any account."""
    at, keys = len("patchswarm seeders 2\n") + 32, set()

    def number() -> int:
        nonlocal at
        at += 1
        return data[at - 1] if data[at - 1] < 128 else data[at - 1] - 128 + 128 * number()

    for _ in range(number()):
        for _ in range(number()):
            keys.add(data[at : at + 32].hex())
            at += 32 + 1 + 4
            number()
    if not data.startswith(b"patchswarm seeders 2"):
        return keys, False
    for _ in range(number()):
        length = number()
        at += length
    return keys, number() > 0


class Edge:
    def __init__(self, machine: Machine, plan: Plan) -> None:
        self.machine = machine
        self.listed: set[str] = set()
        self.listed_at: dict[str, float] = {}
        self.barring_lengths: set[str] = set()
        self.totals: Counter[str] = Counter()
        self.list_reads: list[tuple[float, str]] = []
        self.trust, self.log_read = ssl.create_default_context(), 0
        Path("edge.log").touch()
        start_nginx(machine, "edge", EDGE % (plan.studio, plan.studio))

    def follow_the_list(self) -> None:
        def look() -> None:
            with urllib.request.urlopen(f"{CDN}{LIST}?bench", context=self.trust, timeout=10) as answer:
                data = answer.read()
            self.listed, bars = parse_list(data)
            self.listed_at |= dict.fromkeys(self.listed - self.listed_at.keys(), self.machine.now())
            self.barring_lengths |= {str(len(data))} if bars else set()

        self.machine.repeat(look, 1)

    def sample(self) -> Json:
        with open("edge.log", "rb") as log:
            log.seek(self.log_read)
            lines = log.read().rpartition(b"\n")
        self.log_read += len(lines[0]) + len(lines[1])
        for at, status, sent, path, length in map(str.split, lines[0].decode().splitlines()):
            kind = "list" if path == LIST else "objects" if path.startswith("/objects/") else "other"
            self.totals.update({"cdn requests": 1, f"cdn {kind} bytes": int(sent)})
            if path == LIST and status in ["200", "206"] and length.isdigit() and int(sent) > int(length):
                self.list_reads.append((float(at) - self.machine.start, length))
        return dict(self.totals)

    def reads_of_bans(self) -> list[float]:
        """When a list with a ban was fetched. The edge cannot tell by whom."""
        return [at for at, length in self.list_reads if length in self.barring_lengths]
