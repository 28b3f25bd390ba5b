"""Promise 5: honest players finish, and say why when they stand still."""

from math import inf

from .history import STEP, Steps, stretches
from .withdrawals import has_confirming_mirror

STILL_S, FINISH_S = 15, 90


def gains(h, run, end):
    """When it last had more than ever before. Blocks count before their check, but a mirror's bytes only up to twice the patch."""
    node, highs, last, moved, gained = run.node, [0, 0], [0, 0], run.first("started"), Steps(run.start)
    may_fall, size = True, None
    for t, event in run.said("started", "progress"):
        if event["event"] == "started":
            # An update that has planned again starts another download, but each new plan needs a change to the install.
            plans = sum(at < t for at, _ in run.said("started"))
            changes = sum(run.start < it["t"] < t for it in node.edits + node.rots)
            if plans <= changes + (changes > 0 and run.first("unlocked") < t):
                highs, last = [0, 0], [0, 0]
            continue
        # The key may show that a smaller download will do. One of the same size must go on from where it was.
        if size and event["total_bytes"] != size and run.first("unlocked") < t:
            highs, last, size = [0, 0], [0, 0], 0
        size = event["total_bytes"] if size is None else size
        checked = event["verified_bytes"] + event["checked_bytes"]
        figures = [checked + event["unchecked_bytes"] + min(event["totals"]["mirror_bytes"], 2 * event["total_bytes"]), checked]
        if figures[0] > highs[0] or figures[1] > highs[1]:
            gained.set(t, t)
        # It has not stalled while it makes up for blocks that it has had to discard. It has if it only discards them again.
        if figures[0] > last[0] or figures[1] > last[1] or event["verified_bytes"] == event["total_bytes"]:
            moved = t
        is_new_high = figures[0] > highs[0] or figures[1] > highs[1]
        may_fall = may_fall or is_new_high
        if may_fall and (figures[0] < last[0] or figures[1] < last[1]):
            last, may_fall = figures, is_new_high
        highs, last = list(map(max, highs, figures)), list(map(max, last, figures))
        if t < end and t - moved > 10 and node.steady(t - 11, t) and not any(node.held.over(t - 11, t)):
            h.check("E3", event["stalled"], node, t, "it stood still for 10 s without a word")
    return gained


def moves_beside_a_source(h, run):
    node, end = run.node, min(h.live_until(run), run.first("saved"))
    gained, has_mirror = gains(h, run, end), node.facts.get("mirror")
    sources = [it for it in h.origins if not it.facts["added"]] + [h.nodes[it] for it in node.facts["contacts"]]

    def serves(source, t):
        return source.works(t) and abs(source.clock(t)) <= h.S and h.together(node, source, t, by_tcp=True)

    def lacks_a_yes(t):
        """A seeder or a mirror can finish an update's download, but only the publisher's side can let it change the game."""
        has_asked = any(gained(t) - 2 <= at <= t for at, _ in run.said("unconfirmed"))
        return has_asked and not has_confirming_mirror(h, node) and not h.origins_in_reach(node, t, by_tcp=True)

    def stands_still(t):
        is_able = node.works(t) and not node.held(t) and t - gained(t) > STEP and not lacks_a_yes(t) and not run.awaits_key(t)
        return is_able and (has_mirror or abs(node.clock(t)) <= h.S and any(serves(it, t) for it in sources))

    for since, until in stretches(run.start, end, stands_still):
        no_udp = node.no_udp(since + STEP) or node.no_udp(until)
        promise = "M2" if has_mirror else "N1" if no_udp else "5a" if h.origins_in_reach(node, (since + until) / 2) else "5c"
        is_new = h.world["open"] and not any(line["t"] < since + STILL_S - 1 for line in run.recorded("linked"))
        label = f"it gained nothing for {STILL_S} s beside a source" + ", as a newcomer to an open patch" * is_new
        h.check(promise, until - since < STILL_S, node, since, label, f"{until - since:.0f} s {no_udp or ''}")


def gives_true_reasons(h, run):
    node = run.node
    for t, event in run.said("stalled"):
        true = dict(clock_refused=any(node.refused.over(t - 1.5, t + 0.1)), udp_blocked=any(node.no_udp.over(t - 35, t)))
        true |= dict(turned_away=False, other_patch=False, name_unknown=False)
        h.check("E4", true.get(event["reason"], True), node, t, "a stall has a false reason", event["reason"])
    for t, event in run.said("mirror_failed"):
        h.check("M1", "lying" in event["url"] or not node.steady(t - 11, t), node, t, "a true mirror was blamed", event)


def check(h):
    calm, waits = h.phases["calm"], []
    for run in h.runs:
        gives_true_reasons(h, run)
        if run.node.role == "player":
            moves_beside_a_source(h, run)
    for node in (it for it in h.players if it.runs and it.runs[0].start < calm):
        saved = max([run.first("saved") for run in node.runs if run.said("saved")], default=inf)
        h.check(
            "5a", saved < calm + FINISH_S and node.runs[-1].code == 0, node, calm, f"it had not finished {FINISH_S} s after the last fault"
        )
        waits.append(saved - node.runs[0].start)
    h.figures["players"], h.figures["waits, s (median, longest)"] = (
        len(waits),
        [round(sorted(waits)[at], 1) for at in (len(waits) // 2, -1)],
    )
