"""Promises 3 and 4: who was shut out, on what proof, and how soon."""

from collections import Counter, defaultdict

import numpy as np

from formats import Invalid, convict
from world import longest


def convicted(launch, proofs):
    keys = set()
    for proof in proofs:
        try:
            keys.add(convict(launch.manifest, proof))
        except Invalid:
            pass  # It backs no expulsion, which is how it gets reported.
    return keys


def named(line):
    return line["culprits"] if "culprits" in line else [line["culprit"]]


def check_vouching(launch, found):
    """An origin signs only for proofs that it has synced. Returns when each culprit was first vouched for."""
    first = {}
    for origin in (p for p in launch.honest if p.is_origin):
        synced = set()
        for line in origin.said("expelled", "listed"):
            for key in named(line):
                if line["event"] == "expelled":
                    synced.add(key)
                else:
                    found.expect(key in synced, "3b", origin, line["t_us"], "vouched before its proof was synced")
                    first[key] = min(first.get(key, np.inf), line["t_us"])
    return first


def check_grounds(launch, found):
    kept = {p: convicted(launch, p.proofs) for p in launch.honest}
    erased = {p: convicted(launch, p.erased_proofs) for p in launch.honest}
    anywhere = set().union(*kept.values(), *erased.values())
    found.figures["culprits proved"] = len(anywhere)
    vouched = check_vouching(launch, found)
    for peer in launch.honest:
        last_erasure = max((e["at_us"] for e in peer.saw("wiped", "rolled_back")), default=0)
        for key in kept[peer] | erased[peer]:
            found.expect(not launch.is_innocent(key, launch.end), "3c", peer, launch.end, "has a proof against an innocent")
        for line in peer.said("expelled", "suspended"):
            at, event = line["t_us"], line["event"]
            backed = anywhere if event == "suspended" else erased[peer] if at < last_erasure else kept[peer]
            for key in named(line):
                found.figures["expulsions" if event == "expelled" else "suspensions"] += 1
                found.expect(not launch.is_innocent(key, at), "3a", peer, at, f"{event} an innocent")
                found.expect(key in backed, "3b", peer, at, f"{event} with no valid proof")
                found.expect(event == "expelled" or vouched.get(key, np.inf) <= at, "3b", peer, at, "suspended on nobody's word")
        for line in peer.said("unlinked"):
            if line["fault"] and launch.is_innocent(line["peer"], line["t_us"]):
                found.figures[f"innocents cut as {line['fault']}"] += 1
                found.expect(line["banned_ms"] * 1000 <= 16 * launch.interval, "3e", peer, line["t_us"], "banned too long")
        for line in peer.said("turned_away"):
            found.expect(False, "3e", peer, line["t_us"], "was turned away by an origin")


def check_shut_out(launch, found, peer, injectors):
    """Promise 4b. An expulsion or a suspension outlasts restarts, and only the harness's erasures end it."""
    erasures = [{"event": "erased", "t_us": e["at_us"]} for e in peer.saw("wiped", "rolled_back")]
    expelled, suspended, verified, tainted = set(), set(), set(), set()
    for line in sorted(peer.lines + erasures, key=lambda line: line["t_us"]):
        event, at = line["event"], line["t_us"]
        other = line.get("from") or line.get("to") or line.get("peer")
        shut_out = other in expelled or other in suspended or other in verified
        if event == "erased":
            expelled, suspended = set(), set()
        elif event == "up":
            verified, tainted = set(), set()
        elif event in ("expelled", "suspended", "verified"):
            {"expelled": expelled, "suspended": suspended, "verified": verified}[event].update(named(line))
        elif event == "reprieved":
            found.expect(not injectors & set(named(line)), "4b", peer, at, "reprieved an injector")
            suspended -= set(named(line))
        elif event in ("linked", "send", "asked"):
            found.expect(not shut_out, "4b", peer, at, "linked to or served a culprit")
        elif event == "recv" and shut_out:
            tainted.add(line["arrival"])
        elif event == "check" and line["verdict"] == "pass":
            found.expect(not tainted & set(line["arrivals"]), "4b", peer, at, "passed a culprit's new block")


def injections(launch, found):
    """For each injector's key and each honest receiver, the arrivals of its bad blocks."""
    seen = defaultdict(lambda: defaultdict(list))
    for peer in launch.honest:
        for run in peer.runs():
            unjudged = {line["arrival"] for line in run if line["event"] == "drop" and line["why"] == "over_quota"}
            owed, excused = Counter(), set()
            for line in run:
                if line["event"] == "asked":
                    owed[line["peer"], line["generation"]] += line["blocks"]
                if line["event"] != "recv":
                    continue
                request = line["from"], line["block"]["generation"]
                was_asked = owed[request] > 0
                owed[request] -= was_asked
                if not launch.is_good(line["block"]):
                    if line["arrival"] in unjudged and not was_asked and line["from"] not in excused:
                        excused.add(line["from"])
                        found.figures["unrequested bad blocks dropped"] += 1
                    else:
                        seen[line["from"]][peer].append({"t_us": line["t_us"] - line["age_us"]})
    return seen


def challenged(launch, world, peer, key, shut_out):
    """From a call or a question that found `key` shut out, to the end of that process."""
    calls = [e for p in launch.peers for e in p.saw("called") if (e["key"], e["callee"]) == (key, peer.number)]
    questions = [e for e in peer.saw("asked_for_proof") if e["culprit"] == key]
    times = [e["at_us"] for e in calls + questions if shut_out[max(world.step(e["at_us"]) - 1, 0)]]
    return world.flag(peer, [{"t_us": at} for at in times], [])


def check_deadline(launch, world, found, key, victims):
    def state(peer, raising, lowering=()):
        return world.flag(peer, *([x for x in peer.said(*events) if key in named(x)] for events in (raising, lowering)))

    proved = {p: state(p, ["expelled", "verified"]) for p in launch.honest}
    shut_out = {p: proved[p] | state(p, ["suspended"], ["reprieved"]) for p in launch.honest}
    holders = np.zeros_like(world.running)
    witnesses = np.zeros_like(world.running)
    for peer in launch.honest:
        keyed = world.linked[peer.number, world.origins].any(axis=0)
        holders[peer.number] = state(peer, ["expelled"])
        witnesses[peer.number] = shut_out[peer] | world.flag(peer, victims.get(peer, []), []) & keyed
    present = world.alive[launch.owner[key].number] if key in launch.owner else True
    first = min(arrival["t_us"] for arrivals in victims.values() for arrival in arrivals)
    for peer in launch.honest:
        # Stricter than lab/checker/README.md: every path that the network allows counts, findable or not.
        waited, until = longest((world.linked[peer.number] & witnesses).any(axis=0) & present & ~shut_out[peer])
        found.expect(waited <= 2 * launch.interval, "4a", peer, world.times[until],
                     f"let {key[:8]} stay {waited / launch.interval:.2f} T")
        found.largest("slowest shutting out, T", waited / launch.interval)
        # Stricter again: other proofs extend no deadline.
        owed, limit = (challenged(launch, world, peer, key, shut_out[peer]), 2) if peer.plan["role"] == "player" else (True, 16)
        waited, until = longest((world.linked[peer.number] & holders).any(axis=0) & owed & ~proved[peer])
        found.expect(waited <= limit * launch.interval, "3b", peer, world.times[until], f"got no proof against {key[:8]}")
        found.largest("slowest proof, T", waited / launch.interval)
    learnt = np.any(list(proved.values()), axis=0)
    convicted_at = world.times[learnt.argmax()] if learnt.any() else launch.end
    found.largest("injection to first proof with no excuses, T", (convicted_at - first) / launch.interval)


def check(launch, world, found):
    check_grounds(launch, found)
    seen = injections(launch, found)
    found.figures["injectors"] = len(seen)
    for peer in launch.honest:
        check_shut_out(launch, found, peer, set(seen))
    for key, victims in seen.items():
        check_deadline(launch, world, found, key, victims)
