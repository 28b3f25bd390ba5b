"""What `serve` answered to requests for tickets, while servers and their records failed."""

from collections import defaultdict
from math import inf

from .history import History, Node, Steps

MACHINES, BAN_S = 3, 5
READY_S = 15  # After a start or an outage, for a server to read the ledger and the records.


def banned_by(h: History, key: str, bucket: Steps) -> float:
    """The end of the first five seconds in which an origin had the proof and the records."""
    ends = [inf]
    for origin in h.origins:
        for proved in origin.proved.get(key, ())[:1]:
            starts = [proved, *(t + READY_S for t in [*bucket.times, *(it.start for it in origin.runs)] if t > proved)]
            able = [it for it in starts if origin.steady(it, it + BAN_S) and not any(bucket.over(it - READY_S, it + BAN_S))]
            ends += [it + BAN_S for it in able if origin.has_proof(key, it + BAN_S)]
    return min(ends)


def is_able(server: Node, entry: dict, bucket: Steps, web: Steps) -> bool:
    span = entry["sent"] - READY_S, entry["t"] + 1
    return bool(server.steady(*span)) and not any(bucket.over(*span) + web.over(*span) + server.clock.over(*span))


def check(h: History) -> None:
    servers, given, asked = {it.place: it for it in h.origins}, defaultdict[str, set](set), defaultdict[str, set](set)
    for entry in sorted(h.of_kind("ticket"), key=lambda it: it["sent"]):
        asked[entry["account"]].add((entry["sent"], entry["key"]))
    for entry in h.of_kind("ticket"):
        server, t, account, key, is_given = servers[entry["place"]], entry["t"], entry["account"], entry["key"], entry["status"] == 200
        h.count("answers to requests for tickets", "given" if is_given else entry["error"] or "none")
        if entry["flaw"] or entry["channel"] != "live":
            h.check("V1", not is_given, server, t, "a ticket for a wrong token or a closed channel", entry)
            continue
        given[account] |= {key} if is_given else set()
        h.check("V2", len(given[account]) <= MACHINES, server, t, "an account has too many machines", account)
        is_innocent = key not in h.owner or h.is_innocent(key, t)
        h.check("V4", not is_innocent or entry["error"] != "banned", server, t, "an honest account is banned", account)
        if entry["error"] == "too_many_machines":
            others = {it for sent, it in asked[account] if sent < t and it != key}
            h.check("V4", len(others) >= MACHINES, server, t, "an account with a free place was refused", account)
        if is_innocent and is_able(server, entry, h.web["bucket"], h.web["cdn"]):
            h.check("V4", entry["status"] in (200, 403, 429), server, t, "a sound server gave no ticket", entry)
        # One that rejoins signs its own tickets, which name no account.
        is_traceable = not is_innocent and h.owner[key].facts["attack"] != "rejoin"
        if is_traceable and t < h.amnesty_at and (due := banned_by(h, key, h.web["bucket"])) < entry["sent"]:
            h.check(
                "V3", not is_given, server, t, "a forger's account got a ticket", f"{account}, {entry['sent'] - due:.1f} s after its time"
            )
    for entry in h.of_kind("operator"):
        listed = {it["key"] for it in entry["answer"].get("seeders", ()) if it["state"] == "listed"}
        for node in (it for it in h.honest if it.role == "seeder"):
            h.check(
                "V5", node.runs[-1].said("started")[-1][1]["peer"] in listed, node, entry["t"], "a seeder is not listed", entry["answer"]
            )
