"""Carries out a launch on libtorrent: swarm.py FOLDER TUNING, run by patchswarm-links.

It reads FOLDER/stage.json and FOLDER/patch.bin, and writes FOLDER/outcome.json.
"""

import hashlib
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import libtorrent as lt

from tunings import ISOLATED, TUNINGS

PEER = Path(__file__).with_name("peer.py")
PATCH = "patch.bin"
BLOCK_BYTES = 16 * 1024
# What libtorrent asks a tracker for.
TRACKER_PEERS = 200
# Time for the last player's writes to reach its file, and for the last bans.
SETTLE_S = 2.5
# As in the lab: on a shared machine, players yield the processor to origins and seeders.
PLAYER_NICENESS = 8


def refuse_what_cannot_be_imposed(plan):
    unsupported = {"faults" for step in plan["steps"] if "start" not in step["action"]}
    for peer in plan["peers"]:
        attack = peer["attack"] or {"kind": "corrupt", "from_us": 0, "per_s": None}
        checks = {
            "nat": peer["nat"] != "none",
            "linger_s": peer["linger_us"] is not None,
            f"attack = {attack['kind']}": attack["kind"] != "corrupt",
            "attack_from_s": attack["from_us"] > 0,
            "attack_per_s": attack["per_s"] is not None,
        }
        unsupported |= {name for name, found in checks.items() if found}
    if unsupported:
        sys.exit(f"error: cannot impose on libtorrent: {', '.join(sorted(unsupported))}")


def write_torrent(folder, tuning):
    flags = {1: lt.create_torrent.v1_only, 2: lt.create_torrent.v2_only}[tuning.version]
    torrent = lt.create_torrent(lt.list_files(str(folder / PATCH)), tuning.piece_kib * 1024, flags)
    lt.set_piece_hashes(torrent, str(folder))
    (folder / "patch.torrent").write_bytes(lt.bencode(torrent.generate()))


def write_spoiled_patch(folder, rng):
    """What attackers serve. As in the lab, every block that they upload is wrong."""
    (folder / "spoiled").mkdir()
    with open(folder / PATCH, "rb") as true, open(folder / "spoiled" / PATCH, "wb") as spoiled:
        while block := bytearray(true.read(BLOCK_BYTES)):
            block[rng.randrange(len(block))] ^= 1 << rng.randrange(8)
            spoiled.write(block)


class Peer:
    """A peer of the plan, its machine, and what its process has said."""

    def __init__(self, planned, machine, bound_s):
        self.planned, self.machine, self.bound_s = planned, machine, bound_s
        self.honest = planned["attack"] is None
        self.downloads = self.honest and planned["role"] == "player"
        self.arrive_s = planned["arrive_us"] / 1e6
        host, port = machine["public"].split(":")
        self.address = (host, int(port))
        self.said = {}

    def start(self, folder, tuning, known):
        own = self.planned["name"] if self.downloads else "." if self.honest else "spoiled"
        self.output = folder / own / PATCH
        own_settings = {
            "listen_interfaces": self.machine["listen"],
            "disable_hash_checks": not self.honest,
        }
        orders = {
            "torrent": str(folder / "patch.torrent"),
            "folder": str(self.output.parent),
            "has_patch": not self.downloads,
            "known": [peer.address for peer in known],
            "settings": tuning.settings | ISOLATED | own_settings,
        }
        enter = ["nsenter", "--net=" + self.machine["namespace"]]
        niceness = PLAYER_NICENESS if self.planned["role"] == "player" else 0
        command = [*enter, "nice", f"-n{niceness}", sys.executable, PEER]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process = subprocess.Popen(command, **pipes)
        self.tell(json.dumps(orders))

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def release(self, release_s):
        self.arrived_s = release_s + self.arrive_s
        self.tell(self.arrived_s)
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self):
        for line in self.process.stdout:
            news = json.loads(line)
            self.said.setdefault(news["event"], news)


def launch(peers, deadline_s):
    """Returns the busy share of the machine's CPU in its busiest second, and the deadline."""
    for peer in peers:
        if not peer.process.stdout.readline():
            sys.exit(f"error: {peer.planned['name']} did not start")
    release_s = time.monotonic() + 0.5
    for peer in peers:
        peer.release(release_s)

    scored = [peer for peer in peers if peer.planned["scored"]]
    busy_peak, (idle, total) = 0.0, cpu_ticks()
    while time.monotonic() < release_s + deadline_s and not all("saved" in p.said for p in scored):
        time.sleep(1)
        idle_before, total_before, (idle, total) = idle, total, cpu_ticks()
        busy_peak = max(busy_peak, 1 - (idle - idle_before) / (total - total_before))
    time.sleep(SETTLE_S)

    for peer in peers:
        peer.process.stdin.close()
    for peer in peers:
        peer.listener.join()
        if peer.process.wait() != 0:
            sys.exit(f"error: {peer.planned['name']} ended with status {peer.process.returncode}")
    return busy_peak, release_s + deadline_s


def cpu_ticks():
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def digest(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def judge(peers, patch, end_s):
    """The same figures, defined in the same way, as in the lab's report."""
    honest = [peer for peer in peers if peer.honest]
    scored = [peer for peer in peers if peer.planned["scored"]]
    saved = [peer for peer in scored if "saved" in peer.said and peer.said["saved"]["at"] <= end_s]
    with ThreadPoolExecutor() as pool:
        true, *found = pool.map(digest, [patch] + [peer.output for peer in saved])
    waits = {peer: peer.said["saved"]["at"] - peer.arrived_s for peer in saved}
    innocent = {peer.address[0] for peer in honest}
    # A peer that is told of itself, and dials, bans its own address. That harms nobody.
    banned = [set(peer.said["ended"]["banned"]) - {peer.address[0]} for peer in honest]
    saved_gb = len(saved) * patch.stat().st_size / 1e9
    return {
        "players": [(waits.get(peer), peer.bound_s) for peer in scored],
        "cpu_s_per_gb": sum(p.said["ended"]["cpu_s"] for p in honest) / saved_gb if saved else None,
        "players_s": sum(peer.said["ended"]["cpu_s"] for peer in scored),
        "rss_mib": max(peer.said["ended"]["rss_mib"] for peer in scored),
        "honest_bans": sum(len(innocent & addresses) for addresses in banned),
        "broken": sum(output != true for output in found),
    }


def main():
    folder, tuning = Path(sys.argv[1]), TUNINGS[sys.argv[2]]
    stage = json.loads((folder / "stage.json").read_text())
    plan = stage["plan"]
    refuse_what_cannot_be_imposed(plan)
    peers = list(map(Peer, plan["peers"], stage["machines"], stage["bound"]["peers_s"]))
    needed = plan["patch_bytes"] * (1 + sum(peer.downloads for peer in peers))
    if shutil.disk_usage(folder).free < needed:
        sys.exit(f"error: this run needs {needed >> 20} MiB; choose another disk with TMPDIR")

    rng = random.Random(plan["seed"])
    write_torrent(folder, tuning)
    write_spoiled_patch(folder, rng)
    by_arrival = sorted(peers, key=lambda peer: peer.arrive_s)
    for earlier, peer in enumerate(by_arrival):
        peer.start(folder, tuning, rng.sample(by_arrival[:earlier], min(earlier, TRACKER_PEERS)))
    busy_peak, end_s = launch(peers, plan["deadline_us"] / 1e6)
    outcome = judge(peers, folder / PATCH, end_s) | {"busy_peak": busy_peak}
    (folder / "outcome.json").write_text(json.dumps(outcome))


if __name__ == "__main__":
    main()
