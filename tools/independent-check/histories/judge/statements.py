"""Amendments and the withdrawal."""

from math import inf

from .history import stretches

SPREAD_S = 10


def killed_as_it_was_told(h, node, kind):
    """When it started with a statement that the run before had kept, and perhaps not lived to report. No later run reports it."""

    def starts_with_it(run):
        return any(it["bytes"] in kept for it in h.of_kind(kind) for kept in run.statements)

    pairs = zip(node.runs, node.runs[1:])
    return [later.start for run, later in pairs if run.code == -9 and starts_with_it(later) and not starts_with_it(run)]


def spreads(h, verb, word, promise, end):
    """Returns when each peer said that it had the statement."""
    tries = h.commands(verb)
    h.check("W1", tries[-1]["code"] == 0, None, tries[-1]["t"], f"`{verb}` found nobody", tries[-1]["errors"])
    heard = {node: [t for run in node.runs for t, _ in run.said(word)] for node in h.honest}
    for run in (it for it in h.runs if it.code == 11 and verb == "withdraw"):
        heard[run.node].append(run.end)
    for node in h.honest if verb != "withdraw" else ():
        heard[node] += killed_as_it_was_told(h, node, "amendment" if verb == "amend" else "unlock_key")

    # An update that has heard of it before its peer began does not report it, but calls the added origin.
    added = {key for key, it in h.owner.items() if it.facts.get("added")}
    for run in (it for node in h.players for it in node.runs if verb == "amend" and h.is_update and it.first("saved") < it.first("started")):
        heard[run.node] += [it["t"] for it in run.recorded("linked") if it["peer"] in added]

    def has(node, t):
        was_given = node.facts.get("added") and verb != "withdraw" or node.facts.get("has_key") and verb == "unlock"
        # An install has the ledger too, and so keeps it when the state folder is wiped.
        is_installed = h.is_update and node.role == "player" and all(kept == -inf for _, kept in node.losses)
        return was_given or node.still_knows(heard[node], t) or is_installed and any(it <= t for it in heard[node])

    for run in h.runs:

        def waits(t, node=run.node, run=run):
            return node.works(t) and run.is_on_line(t) and not has(node, t) and any(has(it, t) for it in h.origins_in_reach(node, t))

        for since, until in stretches(max(run.start, tries[0]["t"]), min(run.told, run.end, end), waits):
            h.check(
                promise, until - since < SPREAD_S, run.node, since, f"it was not told of `{verb}` in {SPREAD_S} s", f"{until - since:.1f} s"
            )
    return heard


def obeys_the_withdrawal(h, run, heard):
    node, t = run.node, run.first("withdrawn")
    if node.still_knows(heard, run.start):
        has_kept = run.code == 11 if node.role == "player" else not run.recorded("send") and (t < inf or not run.said("progress"))
        h.check("W2", has_kept, node, run.start, "a restart forgot the withdrawal", run.code)
    if t == inf:
        return
    h.check(
        "W3", not [it for it in run.recorded("send", "asked", "saved") if it["t"] > t + 0.5], node, t, "it went on after the withdrawal"
    )
    if node.role != "player":
        return h.check("W5", run.how is not None, node, run.end, "a source ended at the withdrawal")
    h.check("W3", run.code == 11 and run.end < t + 10, node, t, "it did not exit with 11", run.code)
    if run.said("progress") and run.looks:
        h.check("W4", run.looks[-1]["partial"] or run.first("saved") < inf, node, run.end, "the download was deleted")


def check(h):
    spreads(h, "amend", "amended", "W1", h.withdrawn_at)
    heard = spreads(h, "withdraw", "withdrawn", "W3", h.phases["end"])
    for run in h.runs:
        obeys_the_withdrawal(h, run, heard[run.node])
    for node in (it for it in h.origins if it.facts["added"]):
        h.check("W6", any(run.recorded("send") for run in node.runs), node, node.runs[0].start, "the added origin served nobody")
