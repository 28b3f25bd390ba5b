"""A kept run, as lab/checker/README.md lays it out, and the place where findings collect."""

import json
from collections import Counter, defaultdict
from pathlib import Path

from blake3 import blake3

from formats import Manifest, require


class Peer:
    def __init__(self, number, planned, folder, entries):
        self.number, self.plan, self.name = number, planned, planned["name"]
        self.folder = folder / "peers" / self.name
        self.honest = planned["attack"] is None
        self.is_origin = planned["role"] == "origin"
        self.entries = [e for e in entries if e["peer"] == number]
        self.lines, self.unreadable, self.proofs, self.erased_proofs = [], 0, [], []
        output = self.folder / "output"
        self.output_hash = blake3(output.read_bytes()).hexdigest() if output.exists() else None
        if self.honest:
            self._read_record()
            self.proofs = [f.read_bytes() for f in self.folder.glob("state/evidence/*.proof")]
            self.erased_proofs = [f.read_bytes() for f in self.folder.glob("erased-evidence/**/*") if f.is_file()]

    def _read_record(self):
        path, torn = self.folder / "record.jsonl", 0
        for text in path.read_bytes().splitlines() if path.exists() else []:
            try:
                line = json.loads(text)
            except ValueError:
                torn += 1
                continue
            # Only a run's last line may be torn.
            self.unreadable += max(0, torn - (line["event"] == "up"))
            torn = 0
            self.lines.append(line | {"number": len(self.lines)})

    def said(self, *events):
        return [line for line in self.lines if line["event"] in events]

    def saw(self, *events):
        return [entry for entry in self.entries if entry["event"] in events]

    def runs(self):
        """The record's lines, one list for each process."""
        runs = []
        for line in self.lines:
            if line["event"] == "up" or not runs:
                runs.append([])
            runs[-1].append(line)
        return runs


class Launch:
    def __init__(self, folder):
        folder = Path(folder)
        self.plan = json.loads((folder / "plan.json").read_text())
        self.timeline = json.loads((folder / "timeline.json").read_text())
        self.manifest = Manifest((folder / "patch.manifest").read_bytes())
        self.patch = (folder / "patch.bin").read_bytes()
        require(blake3(self.patch).digest() == self.manifest.file_hash, "patch.bin is not what was published")
        self.release, self.end = self.timeline["release_us"], self.timeline["end_us"]
        self.interval, self.skew = self.manifest.interval_us, self.manifest.skew_us
        entries = sorted(self.timeline["entries"], key=lambda e: e["at_us"])
        self.peers = [Peer(n, p, folder, entries) for n, p in enumerate(self.plan["peers"])]
        self.honest = [p for p in self.peers if p.honest]
        self.owner = {e["identity"]: p for p in self.peers for e in p.saw("up", "rejoined")}

    def is_innocent(self, key, at_us):
        peer = self.owner.get(key)
        return peer is not None and (peer.honest or at_us < self.release + peer.plan["attack"]["from_us"])


class Findings:
    def __init__(self):
        self.broken = defaultdict(list)
        self.figures = Counter()

    def expect(self, holds, promise, peer, at_us, what):
        if not holds:
            self.broken[promise, peer.name, what].append(at_us)

    def largest(self, figure, value):
        self.figures[figure] = max(self.figures[figure], round(float(value), 2))
