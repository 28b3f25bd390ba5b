"""What a launcher reads, and what its orders do."""

from collections import Counter
from math import inf

from .history import Steps

FIELDS = dict(
    started="peer role listen",
    stalled="reason message",
    amended="serial origins mirrors",
    withdrawn="reason",
    unconfirmed="reason message",
    budget_spent="sent_bytes",
    progress="total_bytes done_bytes bytes_per_s left_s verified_bytes checked_bytes unchecked_bytes links expelled key_age_ms refused stalled totals",
    saved="swarm_bytes mirror_bytes",
    suspended="culprits",
    expelled="culprit proof",
    refused="error_ms",
    doubted="error_ms",
    corrected="by_ms",
    error="code message",
    accepted="command",
    rejected="message",
    mirror_used="reason",
    mirror_failed="url message",
    set_aside="to",
)
UPDATE_FIELDS = FIELDS | dict(set_aside="path to", saved="version swarm_bytes mirror_bytes")
MIXING_S = 1.5  # Blocks that are being mixed when an order comes still go.
MEMORY_MIB = 512  # journal/sizing-a-launch.md


def events(h, run):
    node, last, cap = run.node, run.first("started"), (256 * 32 + 96) * h.manifest.block_len + (32 << 20)
    for t, event in run.events:
        fields = (UPDATE_FIELDS if h.is_update and node.role == "player" else FIELDS).get(event["event"], "").split()
        h.check("E1", all(it in event for it in fields), node, t, "an event lacks a field", event)
    for t, event in run.said("progress"):
        h.check(
            "E2",
            event["verified_bytes"] <= event["done_bytes"] <= event["total_bytes"],
            node,
            t,
            "the figures of `progress` disagree",
            event,
        )
        h.check("6b", event["unchecked_bytes"] <= cap, node, t, "too much is unchecked")
        has_no_release = node.role != "player" and h.amnesty_at < t and last < h.amnesty_over
        if node.steady(last - 0.1, t) and not has_no_release:
            h.check("E2", t - last < 3, node, t, "no `progress` for over 3 s", f"{t - last:.1f} s")
        last = t


def answers(h, run):
    given = run.said("accepted", "rejected")
    for i, entry in enumerate(run.orders):
        if i < len(given):
            wanted = entry["order"]["command"] if entry["order"] else None
            h.check("L1", given[i][1].get("command") == wanted, run.node, entry["t"], "an order got the wrong answer", (entry, given[i]))
        elif run.node.steady(entry["t"], entry["t"] + 2):
            h.check("L1", False, run.node, entry["t"], "an order got no answer in 2 s", entry)


def trades_only_when_allowed(h, run):
    node, refused_at = run.node, inf
    leads = Steps(None)
    for line in (it for it in run.recorded("hold") if it["leads"]):
        leads.set(line["t"], line["release"])
    spent = {leads(t): t for t, _ in reversed(run.said("budget_spent"))}  # Each release has a budget of its own.
    for line in run.recorded("send", "asked", "refused", "admitted", "up"):
        t, span = line["t"], (line["t"] - MIXING_S, line["t"])
        if line["event"] not in ("send", "asked"):
            refused_at = t if line["event"] == "refused" else inf
        elif line["event"] == "asked":
            h.check("5e", t < refused_at + 0.05, node, t, "it asked for blocks while refused")
        if line["event"] in ("send", "asked") and node.steady(*span):
            h.check("L2", not all(node.held.over(*span)), node, t, "it traded blocks while paused", line["event"])
        if line["event"] == "send" and node.steady(*span):
            h.check("5e", t < refused_at + MIXING_S, node, t, "it served while refused")
            h.check("L3", any(node.serving.over(*span)), node, t, "it served while told not to")
            if "upload_budget" in node.facts:
                h.check("L8", t < spent.get(leads(t), inf) + MIXING_S, node, t, "it served after its budget was spent")


def budget(h, node):
    for run in node.runs:
        over = [t for t, event in run.said("progress") if event["totals"]["sent_bytes"] > node.facts["upload_budget"]]
        if over and node.steady(over[0], over[0] + 2):
            h.check("L8", run.first("budget_spent") < over[0] + 2, node, over[0], "it overspent its budget without a word")
    for earlier, run in zip(node.runs, node.runs[1:]):
        kept = not node.losses and not node.power_cuts and not any(node.full.over(0, run.start) + node.failing.over(0, run.end))
        is_same = len({it["release"] for it in earlier.recorded("hold") + run.recorded("hold")}) < 2
        if earlier.first("budget_spent") < earlier.end - 6 and kept and is_same:
            h.check("L8", not run.recorded("send"), node, run.start, "a restart forgot that its budget was spent")


def upload_limit(h, run):
    node, until = run.node, min([it["t"] for it in run.ordered("set_limits")] + [run.end])
    samples, limit = [it for it in h.machine if run.start < it["t"] < until], run.node.facts["up_mbit"]
    for a, b in zip(samples, samples[5:]):
        mbit = 8e-6 * (b["sent"][node.place] - a["sent"][node.place]) / (b["t"] - a["t"])
        h.check("L7", mbit < 1.1 * limit + 0.1, node, b["t"], "it sent faster than --up-mbit", f"{mbit:.2f} for {limit}")


def check(h):
    for entry in h.of_kind("garbled"):
        h.check("E1", not entry["whole"], h.nodes[entry["node"]], entry["t"], "a line is not an event", entry["line"][:200])
    for run in h.runs:
        events(h, run)
        answers(h, run)
        trades_only_when_allowed(h, run)
        if "up_mbit" in run.node.facts:
            upload_limit(h, run)
    for node in (it for it in h.players if "upload_budget" in it.facts):
        budget(h, node)
    most = h.figures["most memory, MiB"] = Counter()
    for name, size in (it for entry in h.machine for it in entry["memory"].items()):
        if (role := h.nodes[name].role) not in ("attacker", "launcher"):
            most[role] = max(most[role], size >> 20)
    h.check("6b", max(most.values()) < MEMORY_MIB, None, h.zero, "memory is beyond the sum of its limits")
