"""What an operator is shown: health, metrics, surveys and the list of culprits."""

import json
from math import inf

METRICS = (
    "healthy uptime_seconds sent_bytes_total received_bytes_total patch_bytes verified_bytes links expelled_peers clock_refused".split()
)


def surveys(h, run):
    for t, event in run.said("census"):
        node, span = run.node, (t - 4 * h.T, t)
        if t < h.withdrawn_at and node.steady(*span) and h.side.over(*span) == [frozenset()] and node.clock.over(*span) == [0]:
            there = [it for it in h.honest if it.role != "origin" and it.steady(*span) and not any(it.no_udp.over(*span))]
            count, answers = sum(it.run(t).is_on_line(t) for it in there), event["answers"] * event["one_in"]
            h.check("O6", answers >= count // 2, node, t, "a survey missed most of the swarm", f"{answers} of {count}")


def health(h, run, entry):
    node, sent, t, body = run.node, entry["sent"], entry["t"], json.loads(entry["body"])
    failures, refused, slept = body["failures"], node.refused.over(sent - 2, t + 0.2), not all(node.awake.over(sent - 12, t))
    true = dict(starting=sent < min(run.first("started"), t) + 2.5, clock_refused=any(refused), stalled=slept, not_disclosing_keys=slept)
    h.check(
        "O1",
        all(map(true.get, failures)) and (entry["status"] == 200) == (not failures),
        node,
        t,
        "a sound peer failed its health check",
        body,
    )
    if all(refused) and run.first("withdrawn") >= t + 0.2 and "starting" not in failures:
        h.check("O2", "clock_refused" in failures, node, t, "a refused peer passed its health check")
    if run.first("withdrawn") < sent - 0.5:
        h.check("W5", body["warnings"] == ["withdrawn"] and body["healthy"], node, t, "health does not say `withdrawn`", body)


def metrics(h, run, entry, counters):
    values = {line.split()[0].removeprefix("patchswarm_"): float(line.split()[-1]) for line in entry["body"].split("\n") if line}
    if entry["sent"] > run.first("progress") + 0.2:
        h.check(
            "O3",
            all(it in values for it in METRICS),
            run.node,
            entry["t"],
            "a metric is missing",
            [it for it in METRICS if it not in values],
        )
    answered, earlier = counters.get(run, (inf, {}))
    fell = [
        name for name, value in earlier.items() if name.endswith("_total") and values.get(name, inf) < value and answered < entry["sent"]
    ]
    h.check(
        "O3", not fell or len(run.said("started")) > 1, run.node, entry["t"], "a counter fell", fell
    )  # An update may start a second peer.
    counters[run] = entry["t"], values


def culprits(h, node, entry):
    t, answer, known = entry["t"], json.loads(entry["body"]), [key for key in node.proved if node.has_proof(key, entry["sent"], 1)]
    h.check("O4", answer["total"] >= len(known), node, t, "the list of culprits is short", f"{answer['total']} of {len(known)}")
    h.check("3a", not any(h.is_innocent(it["culprit"], t) for it in answer["expulsions"]), node, t, "the dashboard lists an honest peer")


def check(h):
    for run in (run for node in h.origins for run in node.runs):
        surveys(h, run)
    counters = {}
    for entry in h.of_kind("http"):
        node, sent, t, path, status = h.nodes[entry["node"]], entry["sent"], entry["t"], entry["path"], entry["status"]
        run = node.run(sent)
        if not run or not node.steady(max(run.start, sent - 2), t + 1.5) or not run.is_on_line(t + 1):
            continue
        h.check("O1", status in (200, 503) or path.endswith(".proof") and status, node, t, "HTTP gave no answer", (path, status))
        if path == "/health" and status:
            health(h, run, entry)
        elif path == "/metrics" and status:
            metrics(h, run, entry, counters)
        elif path == "/api/expulsions" and status and sent > run.first("progress"):
            culprits(h, node, entry)
        elif path.endswith(".proof"):
            h.check("O4", h.convicts.get(entry["body"]) == path.split("/")[-1][:-6], node, t, "a listed proof is not served", status)
