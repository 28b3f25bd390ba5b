"""The web in front of a bucket: cdn.py ADDRESS FOLDER. Port 8080 is a CDN, and port 8443 the bucket's direct URL.

FOLDER has the certificate. While it has a file `stale` the CDN repeats its last answers and does not say so.
While it has a file `down` the CDN fails.
"""

import ssl
import sys
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

ADDRESS, FOLDER = sys.argv[1], Path(sys.argv[2])
PASSED_ON = "Content-Range", "Cache-Control", "ETag", "Content-Type"
Answer = tuple[int, dict[str, str], bytes]
cache: dict[tuple[str, str | None], Answer] = {}


def from_bucket(path: str, wanted: str | None) -> Answer:
    request = urllib.request.Request(f"http://{ADDRESS}:9000/patches{path}", headers={"Range": wanted} if wanted else {})
    try:
        with urllib.request.urlopen(request, timeout=5) as answer:
            return answer.status, {it: answer.headers[it] for it in PASSED_ON if it in answer.headers}, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, {}, b""
    except OSError:
        return 502, {}, b""


class Direct(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def look_up(self, path: str, wanted: str | None) -> Answer:
        return from_bucket(path, wanted)

    def do_GET(self) -> None:
        status, headers, body = self.look_up(self.path.partition("?")[0], self.headers.get("Range"))
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


class Cdn(Direct):
    def look_up(self, path: str, wanted: str | None) -> Answer:
        if (FOLDER / "down").exists():
            return 503, {}, b""
        if (FOLDER / "stale").exists() and (known := cache.get((path, wanted))):
            return known
        answer = from_bucket(path, wanted)
        if answer[0] < 300:
            cache[path, wanted] = answer
        return answer


tls, direct = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ThreadingHTTPServer((ADDRESS, 8443), Direct)
tls.load_cert_chain(FOLDER / "fullchain.pem", FOLDER / "privkey.pem")
direct.socket = tls.wrap_socket(direct.socket, server_side=True, do_handshake_on_connect=False)
threading.Thread(target=direct.serve_forever, daemon=True).start()
ThreadingHTTPServer((ADDRESS, 8080), Cdn).serve_forever()
