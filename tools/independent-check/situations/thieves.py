"""Those who take what is not theirs: an origin's key, others' uplinks, or a second ticket."""

import json
import os
import re
import time
import urllib.error
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from histories.judge.maths import Manifest
from histories.recorder.disks import Ext4

from .bench import MIB, Launch, Run, address, expect, lay, must, noise, programs, rot, situation, until

# A block that comes within three blocks' time of another player's request may have left before that was heard.
ON_ITS_WAY_US = 200_000


def rewrite_memory(run, old, new):
    """Returns in how many places."""
    places = 0
    with open(f"/proc/{run.process.pid}/mem", "r+b", buffering=0) as memory:
        for start, end in re.findall(r"(\w+)-(\w+) rw", Path(f"/proc/{run.process.pid}/maps").read_text()):
            with suppress(OSError):
                for found in re.finditer(re.escape(old), os.pread(memory.fileno(), int(end, 16) - int(start, 16), int(start, 16))):
                    places += bool(os.pwrite(memory.fileno(), new, int(start, 16) + found.start()))
    return places


@situation
def an_origin_in_a_thiefs_hands():
    """Its file is changed, and so is the hash in its memory. So it tags, mixes and signs another file with the true key."""
    launch = Launch("patch", patch := noise(1, 4 * MIB), options="--block-size 16KiB")
    forgery = Launch("forgery", bytes([patch[0] ^ 1]) + patch[1:], options="--block-size 16KiB", serve=False)
    true, false = (Manifest(Path(it.manifest).read_bytes()).values[:32] for it in (launch, forgery))
    assert rewrite_memory(launch.origin, true, false), "the hash was not found in the origin's memory"
    rot("patch")
    rewrite_memory(launch.origin, patch[:32], Path("patch").read_bytes()[:32])
    time.sleep(4)
    run = launch.fetch("out")
    run.code(10)
    is_right = Path("out").read_bytes() == patch if Path("out").exists() else not run.said("saved")
    assert run.said("damaged") or not is_right, f"no forgery passed the MAC: {run}"
    expect("K4", is_right, "a forgery that passes the MAC is not saved", run)


def judge_takers(keys, records):
    """The last two only take. To be served last is to be served when nobody else waits, so blocks of an idle uplink are counted apart."""
    assert not any(it["event"] == "send" for record in records[4:] for it in record), "a taker gave before it heard its order"
    waits, arrivals = defaultdict(list), defaultdict(list)
    for player, record in enumerate(records):
        asked = {}
        for line in record:
            if line["event"] == "asked" and player < 4:
                asked.setdefault((line["peer"], line["generation"]), []).append(line["t_us"])
            elif line["event"] == "recv":
                arrivals[line["from"]].append((line["t_us"], player >= 4))
                if times := asked.get((line["from"], line["block"]["generation"])):
                    waits[line["from"]].append((times[-1] + ON_ITS_WAY_US, line["t_us"]))
    given = taken = ahead = 0
    for giver in keys[:4]:
        for t, is_taker in sorted(arrivals[giver])[len(arrivals[giver]) // 2 :]:  # A taker is a newcomer for its first 32 blocks.
            given, taken = given + (not is_taker) / 3, taken + is_taker / 2
            ahead += (is_taker and any(since < t < end for since, end in waits[giver])) / 2
    assert given and all(waits[it] for it in keys[:4]), "no giver was waited for"
    counts = f"{taken:.0f} blocks each, {ahead:.0f} of them while another waited, and {given:.0f} for those who give"
    expect("N8", ahead < given / 4 and taken < given, f"players serve them last: {counts}")


@situation
def players_who_only_take():
    launch = Launch("patch", noise(1, 16 * MIB), options="--block-size 16KiB", serve=False)
    launch.serve("--up-mbit 12")
    runs = [launch.fetch(it, f"--commands --up-mbit 2 --record {it}.record") for it in range(6)]
    for run in runs[4:]:
        run.order(command="set_uploading", uploading=False)  # At once, since each block that it gave would pay for 32.
    keys = [it.until("started")["peer"] for it in runs]
    assert all(it.code(120) == 0 for it in runs)
    judge_takers(keys, [[json.loads(it) for it in open(f"{player}.record")] for player in range(6)])


@situation
def a_second_ticket_for_one_account():
    if not (programs() / "examples/accounts").exists():
        return print("not checked K5: build it with `cargo build --example accounts`")
    lay(".", {"patch": b"patch", "accounts": b"alice sesame\n"})
    must(f"publish patch --origin {address()} --out keys")
    disk, keys = Ext4(Path("disk").absolute()), [must(f"identity --state {it}") for it in range(8)]

    def tickets():
        line = f"keys/patch.manifest --key keys/admission.key --accounts accounts --ledger disk/ledger --listen {(at := address())}"
        service = Run(line, program="examples/accounts")
        assert until(lambda: "POST" in service.text, 10), service

        def ticket(key):
            with suppress(urllib.error.HTTPError):
                request = urllib.request.Request(f"http://{at}/ticket", key.encode(), {"Authorization": "Bearer sesame"})
                return urllib.request.urlopen(request, timeout=10).read()

        with ThreadPoolExecutor(8) as pool:
            given = {key: it for key, it in zip(keys, pool.map(ticket, keys)) if it}
        service.kill()
        return given

    first = tickets()
    expect("K5", len(first) == 1, "of eight keys that ask at once, one gets a ticket", first)
    disk.cut_power()
    keys.sort(key=first.__contains__)
    expect("K5", (again := tickets()) == first, "after a power cut, the same one", again)
