"""How processes end, and with which code."""

from math import inf

from .files import is_unlisted
from .history import stretches


def ends_unasked(h, run, words):
    node, saved, is_player = run.node, inf if run.code and run.updates_again() else run.first("saved"), run.node.role == "player"
    edited = not h.is_update and any(it["t"] < run.end and not is_unlisted(it["path"]) for it in node.edits)
    asleep = sum(until - since for since, until in stretches(run.end - 25, run.end, lambda t: not node.awake(t)))
    was_failing = any(node.failing.over(max(run.start, run.end - 5 - asleep), run.end))
    if run.code and any(node.full.over(run.start, run.end)) and not was_failing or run.code == 8:
        h.check(
            "X5",
            run.code == 8 and any(node.full.over(run.start, run.end)),
            node,
            run.end,
            "a full disk and code 8 did not go together",
            words,
        )
        h.check("X13", saved == inf, node, run.end, "it failed after `saved`, on a full disk", words)
        h.check("X12", is_player or not run.said("progress"), node, run.end, "a full disk ended a running source", words)
    elif run.code and was_failing:
        h.check("X7", run.code == 1 or run.code == 5 and edited, node, run.end, "a failed system call gave another code than 1", words)
        h.check("X13", saved == inf, node, run.end, "it failed after `saved`, on a failed system call", words)
        h.count("ended by a failed system call", node.role)
    elif run.code == 5 and edited:
        h.check("F3", saved == inf, node, run.end, "an edit ended a player that had saved", words)
    else:
        h.check("5d" if is_player else "X12", is_player and run.code == 0, node, run.end, "it ended unasked", words)
        if run.code == 0 and saved < inf and node.steady(saved, run.end - 0.001) and run.first("started") < saved - 0.5:
            recorded = [saved] if h.is_update else [line["t"] for line in run.recorded("saved")]  # The recorder may read the event late.
            has_freed_all = run.said("nothing_to_share") and any(node.full.over(run.start, saved))
            least, stayed = 0 if run.said("budget_spent") or has_freed_all else node.facts["linger"], run.end - min(saved, *recorded, inf)
            committed = max([it["t"] for it in run.recorded("cleared") if saved - 2 < it["t"] < saved and h.is_update], default=saved)
            installing = run.said("saved")[-1][0] - saved  # It finishes a later release that it is to install.
            in_time = least - 0.5 - (saved - committed) < stayed < max(node.facts["linger"], installing) + 2 * h.T + 2
            h.check("X9", in_time, node, run.end, "it lingered for the wrong time", f"{stayed:.1f} s for {least}")


def stops(h, run, words):
    is_done = bool(run.said("saved") or "--fetch-only" in run.argv and run.said("fetched")) and not (run.code and run.updates_again())
    node, wanted = run.node, 9 if run.node.role == "player" and not is_done else 0
    refuses_an_edit = run.code == 5 and wanted == 9 and not h.is_update and node.edits
    promise = "X2" if run.how in ("TERM", "INT", "KILL") else "L4"
    is_full = run.code == 8 and any(node.full.over(run.start, run.end))
    h.check(promise, run.code == wanted or is_full or refuses_an_edit, node, run.end, "a stop gave the wrong code", words)
    # What is left of a repair, or of a game that is half updated, is needed.
    is_needed = any(it.said("saved") for it in node.runs if it.start < run.start) or any(
        event["phase"] in ("rewriting", "committing") for it in node.runs if it.start <= run.start for _, event in it.said("phase")
    )
    if run.how == "cancel" and run.code == 9 and run.looks and not is_needed:
        h.check("L5", not run.looks[0]["partial"], node, run.end, "`cancel` left the download")


def ends(h, run):
    node, is_player, last = run.node, run.node.role == "player", run.events[-1][1] if run.events else {}
    words = f"exit {run.code}: {run.stderr.strip()[-300:] or last.get('message')}"
    h.check("N5", "panicked" not in run.stderr, node, run.end, "a panic", words)
    if run.code in (None, -9):
        h.check("X2", run.how == "KILL" or run.code is None, node, run.told, "it did not stop within 15 s", run.how)
        return
    if is_player and run.code == 0:
        h.check("X1", run.first("saved") < inf, node, run.end, "exit 0 with no `saved`")
    if run.code > 0:
        h.check(
            "X8", (last.get("event"), last.get("code")) == ("error", run.code), node, run.end, "the last line is not the error", words
        )
    if run.code == 11:
        h.check("W3", is_player and run.end > h.withdrawn_at, node, run.end, "exit 11 with no withdrawal")
    elif not run.how:
        ends_unasked(h, run, words)
    elif run.end > run.told + 0.001 and (run.told - run.start > 0.2 or run.code > 0):
        stops(h, run, words)


def twins_are_turned_away(h):
    for entry in h.of_kind("twin"):
        node, t = h.nodes[entry["node"]], entry["t"]
        # An update lets go of its folders before it tells the service of its wait, and loads its channel before it takes them.
        has_let_go = h.world.get("studio") and node.run(t) and not node.run(t).is_on_line(t)
        is_moot = has_let_go or entry["code"] == 7 and h.web_failed(t - 16, t)
        if entry["first_ran_on"] and node.role != "launcher" and (entry["code"] == 6 or not is_moot):
            h.check("X6", entry["code"] == 6, node, t, "a second process was not turned away", entry["code"])


def check(h):
    for run in h.runs:
        ends(h, run)
    twins_are_turned_away(h)
