"""Promise 4: an injector is shut out by everyone within two key intervals, and stays so."""

from collections import defaultdict
from functools import cache
from math import ceil, inf

from .history import STEP, History, Run

# The ways in which a peer could have learnt of a culprit, the easiest first.
WITH_ORIGIN = "with an origin in reach"
LINKED = "with no origin in reach, over open links to a peer that had shut it out"
BESIDE_HOLDER = "with no origin in reach, beside a peer that had the patch"
WAYS = WITH_ORIGIN, LINKED, BESIDE_HOLDER
# The brief asks only that the culprit stays connected. What is late by that alone is counted, with what was missing.
NO_WITNESS, NO_JUDGE = "injectors whose bad blocks no peer in reach still had", "injectors with no origin or holder in reach"


def has_shut_out(node, key, t):
    return node.has_shut_out(key, t) or node.run(t).verified.get(key, inf) <= t


def heir(h, run, line):
    """The next process, if this one left the block on a disk that nothing has happened to."""
    node, generation = run.node, line["block"]["generation"]
    after = next((it for it in node.runs if it.start > run.start), None)
    if not after or "why" in line or run.how == "cancel" or node.role != "player" or run.first("saved") < inf:
        return None
    # A block that adds nothing, or has failed, is copied from memory to the disk a moment later.
    moved = line["at"] if line.get("kept") == "memory" else line.get("judged")
    if moved and not node.steady(moved, moved + h.T / 4):
        return None
    since, until = line["at"] - 1, after.start + 2 * h.T
    mishaps = node.power_cuts + [t for t, _ in node.losses] + [it["t"] for it in node.rots + node.edits]
    if any(since < t < until for t in mishaps) or any(node.full.over(since, until) + node.failing.over(since, until)):
        return None
    # A generation that is whole, or has had its slots filled twice, is written over the block.
    others = [it for it in run.recorded("recv") if it["block"]["generation"] == generation and it.get("kept") != "memory"]
    slots = sum("why" not in it and (it["good"] or "judged" not in it) for it in others)
    is_whole = any(it["generation"] == generation and it["t"] > since for it in run.recorded("whole"))
    return None if is_whole or slots > 32 else after


def is_witness(run, line, t):
    """Dropping a block that it asked for excuses nothing, unless its disk rotted meanwhile. Nor does a restart."""
    rotted = any(line["at"] < rot["t"] < line["until"] for rot in run.node.rots)
    has_it = run.node.run(t) is run and line["at"] <= t and (t < line["until"] or line["asked"] and not rotted)
    is_heir = line["heir"] is not None and run.node.run(t) is line["heir"]
    return has_it or is_heir and not any(line["at"] < rot["t"] < t for rot in run.node.rots)


def scene(h, t):
    """For each side of the cut: who runs there, whether an origin is among them, and the peers that each is linked to.

    A refused clock, a full or failing disk and blocked UDP excuse nobody.
    """
    running, sides = {it for it in h.honest if it.up(t) and it.run(t).is_on_line(t)}, []
    apart = {it for it in running if it.place in h.side(t)}
    for present in filter(None, (apart, running - apart)):
        with_origin, near = any(it.role == "origin" and not it.facts["added"] for it in present), {}
        for node in present:
            if node not in near:
                region = present if with_origin else h.neighbourhood(node, t, present)
                near |= dict.fromkeys(region, region)
        sides.append((present, with_origin, near))
    return sides


def running_clocks(h, key, blocks, t, saved_at, sides):
    """Each peer that has not shut the culprit out, with the ways in which it could have, and with its excuse."""
    culprit, clocks = h.owner[key], set()
    for present, with_origin, near in sides:
        shut = {it for it in present if has_shut_out(it, key, t)}
        if shut == present:
            continue
        witnesses = shut | {run.node for run, line in blocks if is_witness(run, line, t)} & present
        for node in present - shut:
            has_holder = any(it.role != "player" or saved_at[it.run(t)] <= t for it in near[node])
            holds = with_origin and bool(witnesses), bool(near[node] & shut), bool(near[node] & witnesses) and has_holder
            clocks |= {(node.run(t), way) for way, it in zip(WAYS, holds) if it}
            if culprit.up(t) and h.together(node, culprit, t, by_tcp=True):
                clocks.add((node.run(t), None))
                if not any(holds):
                    clocks.add((node.run(t), NO_JUDGE if witnesses else NO_WITNESS))
    return clocks


def troubles(h, node, culprit, start, end):
    had = {"blocked UDP": node.no_udp, "a refused clock": node.refused, "a full disk": node.full, "a failing disk": node.failing}
    words = [f", with {name}" for name, steps in had.items() if any(steps.over(start, end))]
    return "".join(words) + ", though the culprit had gone" * (culprit.run(start + 2 * h.T) is None)


def deadline(h, key, blocks, saved_at, scenes):
    """Returns the longest that anyone took with an origin in reach, and without."""
    culprit, since, longest = h.owner[key], {}, {}
    injected = min(line["at"] for _, line in blocks)
    if not any(key in it.shut for it in h.honest):
        stayed = h.live_until(culprit.runs[0]) - injected
        h.figures.setdefault("injectors never shut out", []).append(f"{culprit.name}, which ran on for {stayed:.1f} s")
        h.count("4a, not judged", "injectors that were never shut out")
    for t in [injected, *(step * STEP for step in range(ceil(injected / STEP), ceil(h.withdrawn_at / STEP)))]:
        since = {clock: since.get(clock, t) for clock in running_clocks(h, key, blocks, t, saved_at, scenes(t))}
        for clock, start in since.items():
            longest[clock] = max(longest.get(clock, (0, 0)), (t - start, start))
    excuses = set()
    for run in {run for run, _ in longest}:
        spans = [(way, *longest[run, way]) for way in WAYS if (run, way) in longest]
        if longest.get((run, None), (0,))[0] > 2 * h.T and all(it[1] <= 2 * h.T for it in spans):
            excuses.add(max((NO_JUDGE, NO_WITNESS), key=lambda it: longest.get((run, it), (0, 0))))
        if spans:
            way, span, start = next((it for it in spans if it[1] > 2 * h.T), spans[0])
            label = "late to shut a culprit out, " + way + troubles(h, run.node, culprit, start, start + span)
            detail = f"{span / h.T:.2f} T for {culprit.name} ({culprit.facts['attack']}, {key[:8]})"
            h.check("4a" if start <= injected + STEP else "4c", span <= 2 * h.T, run.node, start, label, detail)
    for excuse in excuses:
        h.count("4a, not judged", excuse)
    return [max([span for (_, it), (span, _) in longest.items() if it in ways], default=0) for ways in ([WITH_ORIGIN], WAYS)]


def stays_shut_out(h, run):
    node = run.node
    lapses = [(line["t"], key) for it in node.runs for line in it.recorded("reprieved") for key in line["culprits"]]

    def is_barred(key, t):
        if t > h.amnesty_at and any(it < h.amnesty_over for it in node.shut.get(key, ())):
            return False
        lapsed = max([at for at, it in lapses if at <= t and it == key], default=-inf)
        since_then = [it for it in node.shut.get(key, ()) if it > lapsed]
        return node.has_proof(key, t, 0.5) or node.still_knows(since_then, t, 0.5)

    taken = [line for line in run.recorded("recv") if line.get("passed")]
    for line in run.recorded("linked", "send", "asked") + taken:
        key, t = line.get("peer") or line.get("to") or line["from"], line.get("at", line["t"])
        if key in node.shut or key in run.verified:
            barred = is_barred(key, t) or run.verified.get(key, inf) < t - 0.5 and t < h.amnesty_at and len(run.recorded("up")) == 1
            h.check("4b", not barred, node, t, "it dealt with a peer that it had shut out" + after_a_cut(node, t), line["event"])
    for t, event in run.said("progress")[:1]:
        known = [key for key in node.shut if is_barred(key, run.start) and (t < h.amnesty_at or is_barred(key, t))]
        if not any(node.failing.over(run.start, t)):
            h.check(
                "4b",
                event["expelled"] >= len(known),
                node,
                t,
                "a restart forgot culprits" + after_a_cut(node, t),
                f"{event['expelled']} of {len(known)}",
            )


def after_a_cut(node, t):
    return ", after a power cut" * any(it < t for it in node.power_cuts)


def gets_a_verdict(h, run, line):
    node, key = run.node, line["from"]
    judged = "judged" in line or run.verified.get(key, inf) < inf or node.has_shut_out(key, run.end)
    if "why" in line and "judged" not in line:
        h.count("bad blocks dropped unjudged", line["why"])
        # An expulsion is told a moment after the drops that it causes.
        told_by = line["until"] + 0.5 * (line["why"] == "signer_expelled")
        was_shut = min([run.verified.get(key, inf), *node.shut.get(key, ())]) <= told_by
        rotted = any(line["at"] < rot["t"] < line["until"] + 0.5 for rot in node.rots) or any(node.failing.over(line["at"], line["until"]))
        h.check(
            "4e", was_shut or rotted or not line["asked"], node, line["until"], "it dropped a bad block that it had asked for", line["why"]
        )
        if not was_shut and (rotted or not line["asked"]):
            h.count("4e, not judged", "bad blocks that rotted" if rotted else "bad blocks that nobody had asked for")
    elif run.code == 0 and run.how is None and line["at"] < run.end - 0.5 and run.end < h.withdrawn_at:
        h.check("4e", judged, node, line["at"], "it left without judging a bad block")


def is_handed_on(h: History, run: Run, line: dict) -> None:
    """A witness that ends stops every clock. So one that ends by itself, beside an origin, must have told somebody."""
    node, since, due = run.node, max(line["at"], run.end - 2 * h.T), run.end + 2 * h.T
    if run.code != 0 or run.how is not None or "why" in line or due >= h.withdrawn_at:
        return
    moments = [since, *(t for t in h.side.times if since < t < due)]
    origins = [it for it in h.origins_in_reach(node, since, by_tcp=True) if it.steady(since, due)]
    if any(all(h.together(node, it, t, by_tcp=True) for t in moments) for it in origins):
        is_known = any(t <= due for it in h.honest if it is not node for t in it.shut.get(line["from"], ()))
        h.check("4a", is_known, node, run.end, "it left without handing on its evidence", line["from"][:8])


def check(h):
    received, saved_at = defaultdict(list), {run: run.first("saved") for run in h.runs}
    for run, line in h.injections:
        line["heir"] = heir(h, run, line)
        h.tried["4f"] += line["heir"] is not None
        received[line["from"]].append((run, line))
        gets_a_verdict(h, run, line)
        is_handed_on(h, run, line)
    scenes = cache(lambda t: scene(h, t))
    spans = [deadline(h, key, blocks, saved_at, scenes) for key, blocks in received.items()]
    h.figures["injectors"] = len(received)
    h.figures["slowest shutting out, T (with an origin, in all)"] = [round(max(it) / h.T, 2) for it in zip(*spans)]
    for run in h.runs:
        stays_shut_out(h, run)
