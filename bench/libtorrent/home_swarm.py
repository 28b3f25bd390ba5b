"""Carries out a plan's arrivals, crashes and departures with libtorrent peers, for homes.py."""

import json
import math
import sys
import time
from pathlib import Path

from home_peer import PORT
from swarm import PATCH, PLAYER_NICENESS, write_torrent
from tunings import HOMES, ISOLATED

PROGRAM = Path(__file__).with_name("home_peer.py")
# A player behind a NAT dials from the port that it announces, so two cone NATs meet by TCP's
# simultaneous open. It must then listen on another port.
PUNCHING = {"outgoing_port": PORT, "announce_port": PORT}


class Peer:
    """A peer of the plan. It has one process at a time, and keeps its files through a crash."""

    def __init__(self, links, index, release_s):
        self.links, self.index, self.planned = links, index, links.peers[index]
        self.downloads = self.planned["role"] == "player"
        self.output = links.folder / self.planned["name"] / PATCH if self.downloads else links.patch
        self.saves = links.folder / f"{self.planned['name']}.saves"
        self.saves.touch()
        self.arrived_s = release_s + self.planned["arrive_us"] / 1e6
        self.process = None

    def start(self):
        planned, is_behind_nat = self.planned, self.planned["nat"] != "none"
        servers = [peer["public"] for peer in self.links.peers if peer["role"] != "player" and not peer["arrive_us"]]
        listen = {"listen_interfaces": f"{planned['local']}:{PORT + is_behind_nat}"}
        orders = {
            "torrent": str(self.links.folder / "patch.torrent"),
            "folder": str(self.output.parent),
            "has_patch": not self.downloads,
            "known": [(server, PORT) for server in servers if self.downloads],
            "settings": HOMES.settings | (PUNCHING if is_behind_nat else {}) | listen | ISOLATED,
            "tracker": servers[0],
            "is_tracker": servers[0] == planned["public"],
            "linger_s": math.inf if planned["linger_us"] is None else planned["linger_us"] / 1e6,
        }
        argv = ["nice", f"-n{PLAYER_NICENESS * self.downloads}", sys.executable, PROGRAM, json.dumps(orders)]
        with open(self.saves, "a") as saves:
            self.process = self.links.spawn(self.index, argv, stdout=saves)

    def crash(self):
        self.process.kill()
        self.process.wait()
        self.process = None

    def has_ended(self):
        """Whether it has left or died. A crash that the plan ordered is neither."""
        return self.process is not None and self.process.poll() is not None

    def has_died(self):
        return self.has_ended() and self.process.returncode != 0

    def wait_s(self):
        whole_lines = self.saves.read_text().split("\n")[:-1]
        return float(whole_lines[0]) - self.arrived_s if whole_lines else math.inf


def launch(links, each_second):
    """Takes the plan's steps until every player has the patch, or the deadline. Returns the peers."""
    write_torrent(links.folder, HOMES)
    steps, release_s, seconds = list(links.plan["steps"]), time.monotonic(), 0
    peers = [Peer(links, index, release_s) for index in range(len(links.peers))]
    awaited = [peer for peer in peers if peer.planned["scored"]]
    while awaited and (now_us := (time.monotonic() - release_s) * 1e6) < links.plan["deadline_us"]:
        while steps and steps[0]["at_us"] <= now_us:
            action = steps.pop(0)["action"]
            if "new_port" in action:  # it strikes only UDP, which libtorrent does not use here
                continue
            peer = peers[action["start"] if "start" in action else action["stop"][0]]
            if peer.has_ended():  # as in the lab, the steps of a player that has left are skipped
                continue
            if "start" in action:
                peer.start()
            else:
                peer.crash()
        if now_us >= (seconds + 1) * 1e6:
            seconds = now_us // 1e6
            each_second()
            awaited = [peer for peer in awaited if peer.wait_s() == math.inf]
        time.sleep(0.005)
    return peers
