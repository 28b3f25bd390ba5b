"""Promise 4: an injector is shut out by everyone within two key intervals, and stays so."""

from collections import defaultdict
from math import inf

from .history import STEP

# The ways in which a peer could have learnt of a culprit, the easiest first.
WITH_ORIGIN = "with an origin in reach"
LINKED = "with no origin in reach, over open links to a peer that had shut it out"
BESIDE_HOLDER = "with no origin in reach, beside a peer that had the patch"
WAYS = WITH_ORIGIN, LINKED, BESIDE_HOLDER


def has_shut_out(node, key, t):
    return node.has_shut_out(key, t) or node.run(t).verified.get(key, inf) <= t


def is_witness(run, line, t):
    """Dropping a block that it asked for excuses nothing, unless its disk rotted meanwhile."""
    rotted = any(line["at"] < rot["t"] < line["until"] for rot in run.node.rots)
    return run.node.run(t) is run and line["at"] <= t and (t < line["until"] or line["asked"] and not rotted)


def running_clocks(h, key, blocks, t, saved_at):
    """Each peer that has not shut the culprit out and could have, with the way in which it could."""
    culprit = h.owner[key]
    present = {it for it in h.honest if it.works(t) and not it.refused(t) and h.together(it, culprit, t) and it.run(t).is_on_line(t)}
    shut = {it for it in present if has_shut_out(it, key, t)}
    witnesses = shut | {run.node for run, line in blocks if is_witness(run, line, t)} & present
    clocks, regions, with_origin = set(), [], bool(h.origins_in_reach(culprit, t))
    for node in present - shut if witnesses else ():
        near = present if with_origin else next((it for it in regions if node in it), None)
        if near is None:
            regions.append(near := h.neighbourhood(node, t, present))
        has_holder = any(it.role != "player" or saved_at[it.run(t)] <= t for it in near)
        holds = with_origin, bool(near & shut), bool(near & witnesses) and has_holder
        clocks |= {(node.run(t), way) for way, it in zip(WAYS, holds) if it}
    return clocks


def deadline(h, key, blocks, saved_at):
    """Returns the longest that anyone took with an origin in reach, and without."""
    culprit, since, longest = h.owner[key], {}, {}
    t = injected = min(line["at"] for _, line in blocks)
    end = h.live_until(culprit.runs[0])
    if not any(key in it.shut for it in h.honest):
        h.figures.setdefault("injectors never shut out", []).append(f"{culprit.name}, which ran on for {end - t:.1f} s")
    while t < end:
        since = {clock: since.get(clock, t) for clock in running_clocks(h, key, blocks, t, saved_at)}
        for clock, start in since.items():
            longest[clock] = max(longest.get(clock, (0, 0)), (t - start, start))
        t += STEP
    for run in {run for run, _ in longest}:
        spans = [(way, *longest[run, way]) for way in WAYS if (run, way) in longest]
        way, span, start = next((it for it in spans if it[1] > 2 * h.T), spans[0])
        detail = f"{span / h.T:.2f} T for {culprit.name} ({culprit.facts['attack']}, {key[:8]})"
        h.check("4a" if start <= injected + STEP else "4c", span <= 2 * h.T, run.node, start, "late to shut a culprit out, " + way, detail)
    return [max([span for (_, it), (span, _) in longest.items() if it in ways], default=0) for ways in ([WITH_ORIGIN], WAYS)]


def stays_shut_out(h, run):
    node = run.node
    lapses = [(line["t"], key) for it in node.runs for line in it.recorded("reprieved") for key in line["culprits"]]

    def is_barred(key, t):
        lapsed = max([at for at, it in lapses if at <= t and it == key], default=-inf)
        since_then = [it for it in node.shut.get(key, ()) if it > lapsed]
        return node.has_proof(key, t, 0.5) or node.still_knows(since_then, t, 0.5)

    for line in run.recorded("linked", "send", "asked"):
        key, t = line.get("peer") or line["to"], line["t"]
        if key in node.shut or key in run.verified:
            barred = is_barred(key, t) or run.verified.get(key, inf) < t - 0.5 and len(run.recorded("up")) == 1
            h.check("4b", not barred, node, t, "it dealt with a peer that it had shut out" + after_a_cut(node, t), line["event"])
    for t, event in run.said("progress")[:1]:
        known = [key for key in node.shut if is_barred(key, run.start)]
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
        was_shut = min([run.verified.get(key, inf), *node.shut.get(key, ())]) <= line["until"] + 0.5
        rotted = any(line["at"] < rot["t"] < line["until"] + 0.5 for rot in node.rots) or any(node.failing.over(line["at"], line["until"]))
        h.check(
            "4e", was_shut or rotted or not line["asked"], node, line["until"], "it dropped a bad block that it had asked for", line["why"]
        )
    elif run.code == 0 and run.how is None and line["at"] < run.end - 0.5 and run.end < h.withdrawn_at:
        h.check("4e", judged, node, line["at"], "it left without judging a bad block")


def check(h):
    received, saved_at = defaultdict(list), {run: run.first("saved") for run in h.runs}
    for run, line in h.injections:
        received[line["from"]].append((run, line))
        gets_a_verdict(h, run, line)
    spans = [deadline(h, key, blocks, saved_at) for key, blocks in received.items()]
    h.figures["injectors"] = len(received)
    h.figures["slowest shutting out, T (with an origin, in all)"] = [round(max(it) / h.T, 2) for it in zip(*spans)]
    for run in h.runs:
        stays_shut_out(h, run)
