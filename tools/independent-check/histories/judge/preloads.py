"""A sealed release shows nothing and changes no game before `unlock`, and is not fetched again afterwards."""

from math import inf

from .history import History, Node, Run
from .statements import spreads
from .withdrawals import first_change

FALSE_SUCCESS = "`unlock` exited with 0 beside a silent origin"


def fetches_nothing_twice(h: History, run: Run) -> None:
    node, fetched = run.node, run.first("sealed")
    for t, event in [it for it in run.said("planned") if it[0] > fetched][:1]:
        is_untouched = len(node.facts["own"]) == 1 and not any(it["t"] < t for it in node.edits + node.rots)
        if is_untouched and not any(node.failing.over(run.start, t) + node.full.over(run.start, t)):
            h.check("P3", event["download_bytes"] == 0, node, t, "a pre-load lacked something at the unlock", event)


def may_give_the_key(h: History, unlock: dict) -> bool:
    """Without `--origins-down`, every origin must answer."""
    origins = [it for it in h.origins if not it.facts["added"]]

    def ran(origin: Node) -> bool:
        spans = [(max(it.start, unlock["sent"]), min(it.end, unlock["t"])) for it in origin.runs]
        return any(since <= until and any(origin.awake.over(since, until)) for since, until in spans)

    return "--origins-down" in unlock["argv"] or all(map(ran, origins))


def check(h: History) -> None:
    if "sealed" not in h.world.get("extras", ()):
        return
    h.check("P1", not h.world["shown"], None, h.zero, "a public file has a name or bytes of the sealed build", h.world["shown"])
    for unlock in h.commands("unlock"):
        h.check("P4", unlock["code"] or may_give_the_key(h, unlock), None, unlock["t"], FALSE_SUCCESS)
    unlocked = min([it["sent"] for it in h.commands("unlock") if may_give_the_key(h, it)], default=inf)
    for run in (run for node in h.players for run in node.runs):
        if (t := min(first_change(h, run), run.first("saved"), run.first("unlocked"))) < inf:
            h.check("P2", t > unlocked, run.node, t, "it had the key or changed the game before the unlock")
        fetches_nothing_twice(h, run)
    spreads(h, "unlock", "unlocked", "P4", h.withdrawn_at)
    h.figures["updates that waited for the key"] = sum(bool(run.said("sealed")) for run in h.runs)
