"""Launchers on the one call: what they were told, against what was on their disks."""

from math import inf

from . import files
from .history import History, Node, Run
from .progress import FINISH_S
from .store import Store
from .withdrawals import READ_LATE_S

STOPPED, MIXING_S = 9, 2
LABELS_BYTES = 500_000


def calls(run: Run) -> list[tuple[dict, float, dict]]:
    """Each call, with the time and the event of its end."""
    ends = {event["call"]: (t, event) for t, event in run.said("ended")}
    return [(it, *ends.get(it["order"]["call"], (inf, {}))) for it in run.orders if "call" in (it["order"] or {})]


def edited(node: Node, since: float, until: float) -> set[str]:
    return {it["path"] for it in node.edits if since <= it["t"] <= until}


def may_fail(h: History, store: Store, run: Run, since: float, t: float, code: int) -> bool:
    node, live = run.node, store.live(since - 30, t, run.node)
    reasons = {
        1: any(node.failing.over(since, t)),
        2: run.told <= t,  # The game had been closed.
        5: any(node.failing.over(since, t)),  # A profile that cannot be read counts as damaged.
        6: any(since - 16 < it["t"] < t for it in h.of_kind("fault") if it["node"] == node.name and it["fault"] == "twin"),
        7: h.web_failed(since, t),
        8: any(node.full.over(since, t)),
        STOPPED: run.told <= t or any(since - READ_LATE_S <= it["t"] <= t for it in run.ordered("abandon")),
        11: any(it["sent"] < t and version in live for version, it in store.withdrawn.items()) or h.amnesty_at < t < h.amnesty_over + 30,
    }
    return reasons.get(code, False)


def updates_rightly(h: History, store: Store, run: Run) -> None:
    node = run.node
    for order, t, end in calls(run):
        verb, asked = order["order"]["command"], order["t"]
        h.count("ends of launchers' calls", f"{verb} {end.get('code', 'none')}")
        if not end:
            h.check("A1", run.code == -9, node, asked, "a call never ended", verb)
        elif end["code"]:
            since = min(it["t"] for it, until, _ in calls(run) if until >= asked)  # It may have joined an earlier call.
            h.check("A1", may_fail(h, store, run, since, t, end["code"]), node, t, "a call failed for no reason", (verb, end))
        elif verb != "check":
            version, look = end["state"]["version"], next(it for it in run.looks if it["moment"] == f"call {end['call']}")
            since = min(it["t"] for it, until, _ in calls(run) if until >= asked)
            h.check(
                "H2", version in store.live(since, t, node), node, t, "a launcher's update ended on a release that was not live", version
            )
            wrong = files.wrong_paths(node, look["output"] or {}, store.releases[version]["truth"]).keys() - edited(node, since, t)
            h.check("1a", not wrong, node, t, "a launcher's update succeeded, but the game is not that release", wrong)


def progress_never_falls(h: History, run: Run) -> None:
    updates = [(it["t"], t) for it, t, _ in calls(run) if it["order"]["command"] != "check"]
    busy = ("checking", "downloading", "installing", "waiting", "paused")
    for (since, first), (t, second) in zip(run.said("state"), run.said("state")[1:]):
        if first["state"] in busy and second["state"] in busy and any(asked + 0.5 < since and t < end for asked, end in updates):
            is_one = not any(since - 1 < it["t"] < t for it in run.ordered("abandon"))
            h.check(
                "A2",
                first["fraction"] <= second["fraction"] < 1 or not is_one,
                run.node,
                t,
                "the figure fell, or reached 1 early",
                (first, second),
            )


def holds_back(h: History, run: Run) -> None:
    node, looks = run.node, [it for it in run.looks if it["moment"] in ("playing", "played")]
    for first, second in zip(looks, looks[1:]):
        has_begun = any(first["t"] - 2 < t < first["t"] and it["state"] == "installing" for t, it in run.said("state"))
        if second["moment"] == "played" and run.told > second["t"] and not has_begun and node.steady(first["t"] - 1, first["t"]):
            changed = (
                files.differences(second["output"], first["output"]).keys() - edited(node, first["t"], second["t"]) - {"gone", "saves"}
            )
            h.check("A3", not changed, node, second["t"], "a running game was changed", changed)


def rests_rightly(h: History, store: Store, node: Node, entry: dict) -> None:
    t, state, run = entry["t"], entry["state"], node.run(entry["t"])
    if not run or not node.steady(t - 2, t):
        return
    h.check("A4", not entry["held"], node, t, "it holds a file of the game", entry["held"])
    if state["playable"] and not node.edits:
        look = next(it for it in run.looks if it["moment"] == "at rest" and it["t"] >= t)
        wrong = files.wrong_paths(node, look["output"] or {}, store.releases[state["version"]]["truth"])
        h.check("1g", not wrong, node, t, "a launcher calls a game playable that is not that version", wrong)
    ends = [(order, at, end) for order, at, end in calls(run) if at < t and order["order"]["command"] != "check"]
    if ends and (last := max(ends, key=lambda it: it[1]))[2]["code"] == 0 and last[1] < t - 2 and node.steady(last[1], t):
        most = node.facts["kept"] * any(node.serving.over(t - 2, t)) + LABELS_BYTES
        is_winding_up = state["secondsLeft"] == 0 and t < last[1] + 2 * h.T + 2
        h.check("A4", sum(entry["kept"].values()) <= most or is_winding_up, node, t, "it keeps more than its cap", entry["kept"])
        # A game that has come back by a delta has an id of its own, which the channel's next change replaces.
        is_unchanged = not any(last[0]["t"] < it["t"] < t for it, _ in store.states)
        if is_unchanged and store.live(last[0]["t"], t, node) == {state["version"]} and not h.amnesty_at < t < h.amnesty_over + 60:
            h.check("A5", not state["outdated"], node, t, "it calls the live release outdated", state)
    h.count("launchers at rest", state["state"])


def shares_only_when_allowed(h: History) -> None:
    for line in (line for run in h.runs for line in run.recorded("recv") if line.get("kept") != "leftover"):
        if (node := h.owner.get(line["from"])) and node.role == "launcher":
            span = line["at"] - MIXING_S, line["at"]
            h.check("A4", any(node.serving.over(*span)) or not node.steady(*span), node, line["at"], "it uploaded with sharing off")
            h.count("blocks from launchers", "good" if line["good"] else "bad")


def check(h: History) -> None:
    store = Store(h)
    for node in h.launchers:
        for look in node.looks:
            files.nothing_of_the_players_is_lost(h, node, look)
        for run in node.runs:
            h.check("C1", run.code in (0, -9) or run.told < run.start + 1, node, run.end, "a launcher crashed", run.stderr[-300:])
            h.check("C1", run.code != -9 or run.how == "KILL", node, run.end, "a launcher did not close within 15 s")
            for t, event in run.said("suspended", "expelled"):
                for key in event.get("culprits") or [event["culprit"]]:
                    h.check("3a", not h.is_innocent(key, t), node, t, "it shut out an honest peer", key[:8])
            updates_rightly(h, store, run)
            progress_never_falls(h, run)
            holds_back(h, run)
    for entry in h.of_kind("at_rest"):
        rests_rightly(h, store, h.nodes[entry["node"]], entry)
    for entry in h.of_kind("last_call"):
        node = h.nodes[entry["node"]]
        ends = [end for run in node.runs for t, end in run.said("ended") if end["call"] == entry["call"] and t < entry["t"] + FINISH_S]
        h.check(
            "5a", ends and ends[0]["code"] == 0, node, entry["t"], "a launcher's call did not finish the game after the last fault", ends
        )
    shares_only_when_allowed(h)
