"""One ample origin and its players, and the programs that they run: TCP, ours and ping."""

import json
import subprocess
import sys
import threading
import time

ORIGIN = 0
TCP_BUFFER = 64 << 20
TCP_SERVER = """
import socket, sys
patch, control, port = sys.argv[1:]
listener = socket.create_server(("", int(port)))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
print(flush=True)
client, _ = listener.accept()
client.recv(4096)
client.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\n")
client.sendfile(open(patch, "rb"))
"""


def scenario(paths, patch_mib, origin_mbit=2000):
    """A player at the end of each path, which is (Mbit/s, round trip in ms, loss each way in %).

    A fourth figure in the first path is how many milliseconds every router's buffer holds.
    """
    origin = {"name": "origin", "role": "origin", "count": 1, "site": "studio"}
    groups, links = [origin | {"up_mbit": origin_mbit, "down_mbit": origin_mbit}], []
    for number, (mbit, rtt_ms, loss, *_) in enumerate(paths):
        home = f"home{number}"
        player = {"name": home, "role": "player", "count": 1, "site": home, "nat": "symmetric"}
        groups.append(player | {"up_mbit": mbit / 10, "down_mbit": mbit, "arrive_s": [1, 1]})
        links.append({"sites": ["studio", home], "rtt_ms": rtt_ms, "loss_percent": loss})
    launch = {"name": "lone", "seed": 1, "patch_mib": patch_mib, "deadline_s": 120}
    launch |= {"buffer_ms": ms for ms in paths[0][3:]}
    return launch | {"key_interval_s": 5.0, "max_skew_s": 0.5, "group": groups, "link": links}


def widen_tcp(links, player):
    """Lets TCP fill a long path from the origin to this player."""
    links.spawn(ORIGIN, ["sysctl", "-qw", f"net.ipv4.tcp_wmem=4096 16384 {TCP_BUFFER}"]).wait()
    links.spawn(player, ["sysctl", "-qw", f"net.ipv4.tcp_rmem=4096 131072 {TCP_BUFFER}"]).wait()


def start_tcp(links, player, control, limit_s, port=8000):
    """Starts a download of the patch. Returns curl, and the file that it writes."""
    widen_tcp(links, player)
    argv = [sys.executable, "-c", TCP_SERVER, links.patch, control, str(port)]
    if not links.spawn(ORIGIN, argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline():
        raise RuntimeError(f"this kernel has no TCP congestion control named {control}")
    output, url = links.folder / f"by-tcp-{port}", f"http://{links.peers[ORIGIN]['public']}:{port}/"
    argv = ["curl", "-s", "--noproxy", "*", "-m", str(limit_s), "-o", output, "-w", "%{time_total}", url]
    return links.spawn(player, argv, stdout=subprocess.PIPE), output


def start_origin(links, programs):
    program, address = programs / "patchswarm", f"{links.peers[ORIGIN]['public']}:7400"
    launch, quiet = links.folder / "launch", {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run([program, "publish", links.patch, "--origin", address, "--out", launch, "--open"], check=True, **quiet)
    argv = [program, "origin", launch / "patch.manifest", links.patch, "--key", launch / "origin-0.key"]
    links.spawn(ORIGIN, [*argv, "--state", links.folder / "origin"], **quiet)
    time.sleep(1)


class Download:
    """A player that is fetching the patch."""

    def __init__(self, links, programs, player):
        argv = [programs / "patchswarm", "get", links.folder / "launch/patch.manifest", "--json"]
        argv += ["--output", links.folder / f"output{player}", "--state", links.folder / f"state{player}"]
        self._process = links.spawn(player, argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self._progress = [(time.monotonic(), 0)]
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self):
        for event in map(json.loads, self._process.stdout):
            if event["event"] == "progress":
                held = sum(event[f"{kind}_bytes"] for kind in ("verified", "checked", "unchecked"))
                self._progress.append((time.monotonic(), held))

    def mbit(self, start, end):
        """The rate between the reports that are nearest to these two times."""
        first, last = (min(self._progress, key=lambda at: abs(at[0] - when)) for when in (start, end))
        return round((last[1] - first[1]) * 8e-6 / max(last[0] - first[0], 1e-9), 1)
