"""Promise 3: nobody honest is shut out, and every expulsion has its proof."""

from .history import stretches


def proofs(h):
    h.convicts = {}
    for entry in h.of_kind("proof"):
        try:
            culprit = h.convicts[entry["id"]] = h.manifest.culprit(bytes.fromhex(entry["bytes"]))
            h.check("3c", not h.is_innocent(culprit, entry["t"]), None, entry["t"], "a valid proof convicts an honest peer")
        except ValueError as why:
            h.check("3b", False, None, entry["t"], "a proof does not verify", why)
    for entry in h.of_kind("proof_file"):
        node, t, proof = h.nodes[entry["node"]], entry["t"], entry["proof"]
        h.check("E6", proof is not None, node, t, "`expelled` names a file that is not there")
        h.check("3b", proof is None or h.convicts.get(proof) == entry["culprit"], node, t, "the file does not convict the culprit")
    for entry in h.commands("evidence"):
        if culprit := h.convicts.get(entry["argv"][-1].split("/")[-1]):
            h.check("K3", entry["code"] == 0 and culprit in entry["out"], None, entry["t"], "`evidence verify` refuses a true proof")


def who_is_shut_out(h, run):
    """Fills in the node's `shut` and `proved`. What is only `verified` is not on disk yet, and may end with the run."""
    node = run.node
    run.verified = {line["culprit"]: line["t"] for line in reversed(run.recorded("verified"))}
    for key, t in run.verified.items():
        h.check("3a", not h.is_innocent(key, t), node, t, "it shut out an honest peer", key[:8])
    for t, event in run.said("suspended", "expelled") + [(it["t"], it) for it in run.recorded("suspended", "expelled")]:
        for key in event["culprits"] if event["event"] == "suspended" else [event["culprit"]]:
            h.check("3a", not h.is_innocent(key, t), node, t, "it shut out an honest peer", key[:8])
            node.shut[key].append(t)
            node.proved[key] += [t] * (event["event"] == "expelled")
    for t, event in run.said("turned_away"):
        h.check("3e", False, node, t, "an origin turned an honest peer away", event)
    for line in run.recorded("unlinked"):
        if line.get("fault") and h.is_honest(line["peer"]):
            h.count("honest peers banned", line["fault"])
            h.check("3e", line["banned_ms"] <= 16_000 * h.T, node, line["t"], "a ban is too long")


def longest_wait(h, node, key, start, end):
    """The longest span in which it lacked a proof that an origin in its reach had."""

    def waits(t):
        origins = h.origins_in_reach(node, t, by_tcp=True)
        has_a_peer = node.works(t) and (not h.world.get("channel") or node.run(t).is_on_line(t))
        return has_a_peer and not node.has_proof(key, t) and any(it.has_proof(key, t) for it in origins)

    end = min([end] + [it for it in node.proved.get(key, ()) if it > start])
    return max(stretches(start, end, waits), key=lambda it: it[1] - it[0], default=(start, start))


def proofs_come_in_time(h, run):
    node = run.node
    owed = [("3b", it["t"], it["order"]["culprit"], 2) for it in run.ordered("fetch_proof")]
    owed += [("K6", t, key, 16) for t, event in run.said("suspended") for key in event["culprits"] if node.role != "player"]
    for promise, t, key, intervals in owed:
        since, until = longest_wait(h, node, key, t, h.live_until(run))
        h.check(promise, until - since <= intervals * h.T, node, since, "a proof came late", f"{(until - since) / h.T:.2f} T for {key[:8]}")
    for line in run.recorded("reprieved"):
        for key in line["culprits"]:
            since, until = longest_wait(h, node, key, line["t"] - 15 * h.T, line["t"])
            h.check("4b", until - since <= 2 * h.T, node, line["t"], "it let a culprit in again, beside the proof", key[:8])
            h.count("suspensions that lapsed", node.role)
    for line in run.recorded("listed"):
        for key in line["culprits"]:
            h.check("K6", node.has_proof(key, line["t"]), node, line["t"], "it listed a culprit before it had synced the proof")


def check(h):
    proofs(h)
    for run in h.runs:
        who_is_shut_out(h, run)
    for run in h.runs:
        proofs_come_in_time(h, run)
