"""Promise 5: wrong clocks are refused, and right ones are not."""

from math import inf

from .history import STEP, stretches

ROUND_TRIP = 0.3  # With a full queue of about 60 ms at each of four shapers.
VOTERS = 5


def was_wrong(h, node, start, end):
    return any(abs(it) > h.S for it in node.clock.over(start, end))


def is_far_off(h, node, t):
    return abs(node.clock(t)) > h.S + ROUND_TRIP


def circumstance(h, t):
    return ", after an origin's clock was wrong" * any(was_wrong(h, it, t - 8 * h.T, t) for it in h.origins)


def origin_doubts(h, run):
    """An origin is not refused. It stops vouching for its time and goes on serving, which the report counts."""
    node = run.node

    def is_trusted(t):
        if not (node.works(t) and is_far_off(h, node, t) and not node.doubted(t)):
            return False
        return len(h.neighbourhood(node, t, {it for it in h.honest if it.up(t) and abs(it.clock(t)) <= h.S})) > VOTERS

    for since, until in stretches(run.start, h.live_until(run), is_trusted):
        detail = f"{until - since:.1f} s at {node.clock(since):.1f} s off"
        h.check("5e", until - since <= h.T + ROUND_TRIP, node, since, "an origin did not doubt its wrong clock in time", detail)
    served = sum(len(line["blocks"]) for line in run.recorded("send") if is_far_off(h, node, line["t"]))
    h.count("5e, not judged", "blocks that origins served with a wrong clock", served)


def refusals(h, run):
    node, end, grace = run.node, h.live_until(run), h.T + ROUND_TRIP

    def can_be_told(t):
        return (
            node.up(t)
            and not node.failing(t)
            and run.is_on_line(t)
            and any(not was_wrong(h, it, t - 2 * h.T, t) for it in h.origins_in_reach(node, t))
        )

    def lasts_at_most(seconds, promise, label, holds):
        for since, until in stretches(run.start, end, lambda t: holds(t) and can_be_told(t)):
            detail = f"{until - since:.1f} s at {node.clock(since):.1f} s off"
            h.check(promise, until - since <= seconds, node, since, label + circumstance(h, until), detail)

    def passes(t):
        return node.up(t) and is_far_off(h, node, t) and not node.refused(t)

    if node.facts.get("correct_clock"):
        lasts_at_most(2 * h.T + grace, "L10", "a clock was not corrected", node.refused)
    else:
        lasts_at_most(grace, "5e", "a wrong clock was not refused in time", passes)
        untold = [it for it in stretches(run.start, end, lambda t: passes(t) and not can_be_told(t)) if it[1] - it[0] > grace]
        h.count("5e, not judged", "wrong clocks with no right origin in reach", len(untold))
    lasts_at_most(grace, "5g", "a right clock stayed refused", lambda t: abs(node.clock(t)) <= h.S and node.refused(t))
    corrections = [(-inf, 0)]
    # In the order in which they were said, since a refusal and its correction come at the same time.
    for t, event in run.said("refused", "corrected"):
        if event["event"] == "corrected":
            corrections.append((t, event["by_ms"] / 1000))
            continue
        start = t - grace
        while not all(node.awake.over(start, start + grace)) and start > run.start:
            start -= STEP  # What it says just after a pause may be about the time before.
        spans = zip(corrections, [since for since, _ in corrections[1:]] + [t])
        errors = [it + by for (since, by), until in spans if until >= start for it in node.clock.over(max(since, start), until)]
        detail = f"told {event['error_ms']} ms, truly {1000 * errors[-1]:.0f}"
        h.check("5f", any(abs(it) > h.S for it in errors), node, t, "a right clock was refused" + circumstance(h, t), detail)


def check(h):
    for run in h.runs:
        (origin_doubts if run.node.role == "origin" else refusals)(h, run)
