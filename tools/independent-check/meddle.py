"""meddle.py DIR SEED: while a launch runs in DIR, forges the labels of each `victim` whenever it is down."""

import json
import os
import random
import sys
import time
from pathlib import Path

from blake3 import blake3

from formats import Manifest

LABEL = 40
KINDS = "payload vector zero twin fill all-but-one noise short stale swapped untouched".split()


def label(row, payload):
    return row + blake3(row + blake3(payload).digest()).digest()[:8]


def forge(kind, labels, data, manifest, dice):
    """Returns how many labels were valid before, and how many valid but false ones were made."""
    size, valid, made = manifest.block_len, 0, 0
    for generation in range(manifest.size // (32 * size)):
        where = lambda slot: (slice((n := generation * 32 + slot) * LABEL, (n + 1) * LABEL), slice(n * size, (n + 1) * size))
        slots = [where(slot) for slot in range(32)]
        kept = [(l, d) for l, d in slots if labels[l] == label(bytes(labels[l][:32]), data[d])]
        valid += len(kept)
        chosen = {"fill": [s for s in slots if s not in kept] if kept else [], "all-but-one": slots[1:] if generation % 3 == 0 else []}
        for l, d in chosen.get(kind, kept[-1:] if kind in KINDS[:4] else []):
            row = bytes(labels[l][:32])
            if kind == "payload":
                data[d.start + dice.randrange(size)] ^= 1
            else:
                row = {"zero": bytes(32), "twin": bytes(labels[(kept or slots)[0][0]][:32])}.get(kind) or dice.randbytes(32)
            labels[l] = label(row, data[d])
            made += 1
    return valid, made


def running():
    lines = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            lines.append(Path(f"/proc/{pid}/cmdline").read_bytes() + os.readlink(f"/proc/{pid}/cwd").encode() + b"/")
        except OSError:
            pass
    return b"\n".join(lines)


def main(folder, seed):
    dice, down_since, done, older = random.Random(seed), {}, set(), {}
    while not Path(f"{folder}.status").exists():
        time.sleep(0.1)
        up = running()
        for peer in folder.glob("peers/victim*"):
            if f"{peer}/".encode() in up:
                down_since.pop(peer, None), done.discard(peer)
                continue
            path, partial = peer / "state/labels", peer / "output.partial"
            if time.time() - down_since.setdefault(peer, time.time()) < 0.15 or peer in done or not (path.exists() and partial.exists()):
                continue
            done.add(peer)
            manifest, kind = Manifest((folder / "patch.manifest").read_bytes()), dice.choice(KINDS)
            before, data = path.read_bytes(), bytearray(partial.read_bytes())
            labels = bytearray(before.ljust(-(-manifest.size // manifest.block_len) * LABEL, b"\0"))
            valid, made = forge(kind, labels, data, manifest, dice)
            labels = {"noise": dice.randbytes(len(labels)), "short": labels[: len(labels) // 2 + 7], "stale": older.get(peer, before),
                      "swapped": dice.choice([before, *older.values()])}.get(kind, labels)
            older.setdefault(peer, before)
            if kind == "payload":
                with partial.open("r+b") as file:
                    file.write(data)
            path.write_bytes(labels)
            print(json.dumps({"peer": peer.name, "kind": kind, "valid": valid, "forged": made}), flush=True)


main(Path(sys.argv[1]), int(sys.argv[2]))
