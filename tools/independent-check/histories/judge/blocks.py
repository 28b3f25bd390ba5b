"""Promise 2, from the peers' records.

Every block that an honest peer sent or received is computed again from the patch.
"""

import multiprocessing
import os
from collections import Counter, defaultdict
from math import inf

from . import maths

COLLUDERS = 10
inherited = {}  # By the workers, which are forked.


def good_hashes(job):
    generation, vectors = job
    mix, hashes = maths.combiner(inherited["manifest"].source_blocks(inherited["patch"], generation)), []
    for at in range(0, len(vectors), 256):
        hashes += maths.blake3_many([mix(bytes.fromhex(it)) for it in vectors[at : at + 256]])
    return {(generation, vector): it.hex() for vector, it in zip(vectors, hashes)}


def compute_again(h):
    wanted = defaultdict(set)
    for run in h.runs:
        for line in run.recorded("send", "recv"):
            for block in line.get("blocks") or [line["block"]]:
                if (block["generation"], block["coefficients"]) not in h.hashes:
                    wanted[block["generation"]].add(block["coefficients"])
    inherited.update(manifest=h.manifest, patch=h.patch)
    with multiprocessing.get_context("fork").Pool(min(4, len(os.sched_getaffinity(0))), os.nice, (19,)) as pool:
        for hashes in pool.imap_unordered(good_hashes, [(generation, list(it)) for generation, it in wanted.items()]):
            h.hashes.update(hashes)


def is_good(h, block):
    return h.hashes[block["generation"], block["coefficients"]] == block["hash"]


def is_mix_of(inputs, block, spans):
    """Otherwise a peer could mix an unchecked block and leave it off the list. `spans` has each generation's last."""
    vectors = {it["coefficients"] for it in inputs if it["generation"] == block["generation"]}
    known, span = spans.get(block["generation"], (None, None))
    if known is None or not known <= vectors:
        known, span = set(), maths.Span()
    for vector in vectors - known:
        span.add(bytes.fromhex(vector))
    spans[block["generation"]] = vectors, span
    return bytes.fromhex(block["coefficients"]) in span


def is_leftover(line):
    return line.get("kept") == "leftover"


def key_name(line):
    return line["chain"]["origin"], tuple(line["chain"]["anchor"]), line["index"]


def keys(h, run, disclosed):
    times = [line["t"] for line in run.recorded("disclose")]
    for n, t in enumerate(times):
        h.check("2g", t - run.start > (n - 1) * h.T - 0.1 and (n < 2 or t - times[n - 2] > h.T - 0.1), run.node, t, "keys came too fast")
    for line in run.recorded("accept_key"):
        true = disclosed.get(key_name(line), {"secret": None, "t": inf})
        h.check(
            "2g",
            true["secret"] == line["secret"] and true["t"] <= line["t"],
            run.node,
            line["t"],
            "it accepted a key that no origin had disclosed",
        )


def verdict(h, node, line, block, disclosed):
    t, gate = line["t"], line["gate"]
    block["judged"] = min(t, block.get("judged", inf))
    if line["verdict"] == "fail":
        rotted = any(rot["t"] < t for rot in node.rots)
        return h.check("3d", not block["good"] or gate == "hash" or rotted, node, t, "a good block failed a check", gate)
    h.check("2c", block["good"], node, t, "a bad block passed")
    block["passed"] = line["verdict"] == "pass" or block.get("passed")
    block["checked"] = block.get("checked") or gate != "hash" and line["verdict"] == "pass" and not is_leftover(block)
    if isinstance(gate, dict):
        h.tried["7d"] += 1
        key = disclosed.get(key_name(gate["mac"]), {"t": -inf})
        h.check("2d", key["t"] > block["at"], node, t, "a block passed on a key that was public when it came")
        h.check("2h", key["t"] <= t, node, t, "a block passed before its key was out")


def block_name(sender, block):
    return sender, block["generation"], block["coefficients"], block["hash"]


def leftovers(h, node, sent):
    """A leftover was received before its run began. If a kill came before the line that says so, an honest sender
    must have been asked for it, and have sent it, by then."""
    earlier, earlier_owed, got, owed, began = set(), Counter(), set(), Counter(), None
    for line in (line for run in node.runs for line in run.recorded("up", "let_go", "asked", "recv")):
        if line["event"] == "let_go":  # It may take that release up again.
            earlier, is_first = earlier | got, False
        elif line["event"] == "up":
            earlier, earlier_owed, got, owed = earlier | got, earlier_owed + owed, set(), Counter()
            is_first, began, key = began is None, line["t"], line["peer"]
        elif line["event"] == "asked":
            owed[line["peer"], line["generation"]] += line["blocks"]
        else:
            name, request = block_name(line["from"], line["block"]), (line["from"], line["block"]["generation"])
            if not is_leftover(line):
                got.add(name)
                owed[request] = max(0, owed[request] - 1)
                continue
            was_sent = sent.get((key, name), inf) < began or h.owner.get(line["from"]) in h.launchers
            came = name in earlier or not h.is_honest(line["from"]) or earlier_owed[request] > 0 and was_sent
            h.check("2e", came and not is_first, node, line["t"], "no earlier run had received a leftover")
            earlier_owed[request] -= name not in earlier and earlier_owed[request] > 0
            earlier.add(name)


def first_sent(h):
    """When each block first left for each peer."""
    sent = {}
    for run in h.runs:
        for line in run.recorded("up", "send"):
            if line["event"] == "up":
                key = line["peer"]
            for block in line.get("blocks", ()):
                transfer = line["to"], block_name(key, block)
                sent[transfer] = min(line["t"], sent.get(transfer, inf))
    return sent


def trade(h, run, disclosed):
    """Follows each block from its arrival, and notes the bad ones in `h.injections`."""
    node, arrivals, whole, owed, spans = run.node, {}, set(), Counter(), {}
    for line in run.record:
        t, event = line["t"], line["event"]
        if event == "up":
            arrivals, whole, owed = {}, set(), Counter()
        elif event == "whole":
            whole.add(line["generation"])
        elif event == "asked":
            owed[line["peer"], line["generation"]] += line["blocks"]
        elif event == "recv":
            arrivals[line["arrival"]], request = line, (line["from"], line["block"]["generation"])
            line.update(good=is_good(h, line["block"]), at=t - line["age_us"] / 1e6, until=inf, asked=is_leftover(line) or owed[request] > 0)
            owed[request] -= line["asked"] and not is_leftover(line)
            if h.is_honest(line["from"]):
                h.check("2b", line["good"], h.owner[line["from"]], t, "an honest peer's block arrived bad")
            elif not line["good"]:
                h.injections.append((run, line))
        elif event == "drop":
            arrivals[line["arrival"]].update(until=t, why=line["why"])
        elif event == "check":
            for arrival in line["arrivals"]:
                verdict(h, node, line, arrivals[arrival], disclosed)
        elif event == "send":
            h.count("blocks sent", "remixed" if line["inputs"] else "from a whole generation", len(line["blocks"]))
            has_whole = node.role != "player" or line["blocks"][0]["generation"] in whole
            has = all(arrivals.get(it, {}).get("checked") for it in line["inputs"]) if line["inputs"] else has_whole
            h.check("2a" if run is node.runs[0] else "2e", has, node, t, "it mixed from unchecked data")
            if inputs := [arrivals[it]["block"] for it in line["inputs"] if it in arrivals]:
                h.check("2a", all(is_mix_of(inputs, it, spans) for it in line["blocks"]), node, t, "a block is no mix of its inputs")
            h.check("2b", all(is_good(h, it) for it in line["blocks"]), node, t, "an honest peer sent a bad block")


def contamination(h):
    """Promise 6a is promise 2 while ten colluders send at once. It has no deadline, so a starved machine tries it the harder.

    This finds no breach of its own. It says whether the history put promise 2 under that load.
    """
    sent = sorted((line["at"], line["from"]) for _, line in h.injections)
    at_once = [len({key for at, key in sent if since <= at < since + 2 * h.T}) for since, _ in sent]
    h.figures["most injectors within two intervals"] = max(at_once, default=0)
    if max(at_once, default=0) >= COLLUDERS:
        poisoned = [it for it in h.breaches if it[0] in ("2a", "2b", "2c", "2e")]
        h.check("6a", not poisoned, None, sent[0][0], "colluders poisoned the swarm", poisoned[:1])


def check(h):
    compute_again(h)
    h.injections, disclosed = [], {key_name(line): line for run in h.runs for line in run.recorded("disclose")}
    for run in h.runs:
        keys(h, run, disclosed)
        trade(h, run, disclosed)
    sent = first_sent(h)
    for node in dict.fromkeys(run.node for run in h.runs):
        leftovers(h, node, sent)
    contamination(h)
    h.check("7c", h.figures["blocks sent"]["remixed"] > 0, None, h.zero, "no player remixed")
    h.figures["bad blocks received"], h.figures["blocks computed again"] = len(h.injections), len(h.hashes)
