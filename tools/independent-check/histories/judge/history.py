"""A history, arranged by peer and by time."""

import json
from bisect import bisect_right
from collections import Counter, defaultdict
from math import inf

from . import maths
from .catalogue import Catalogue

STEP = 0.05


class Steps:
    """A value that changes over time."""

    def __init__(self, first):
        self.times, self.values = [-inf], [first]

    def set(self, t, value):
        self.times.append(t)
        self.values.append(value)

    def index(self, t):
        return bisect_right(self.times, t) - 1

    def __call__(self, t):
        return self.values[self.index(t)]

    def over(self, start, end):
        return self.values[bisect_right(self.times, start) - 1 : bisect_right(self.times, end)]


def stretches(start, end, holds):
    """The spans of time in which something held without a break."""
    t, since = start, None
    while t < end:
        if holds(t):
            since = t if since is None else since
        elif since is not None:
            yield since, t - STEP
            since = None
        t += STEP
    if since is not None:
        yield since, end


class Run:
    """One process. It is `told` to end at one time, and has gone at `end`. Its state folder had the `statements` at its start."""

    def __init__(self, node, start, argv, statements):
        self.argv, self.statements = argv, statements
        self.node, self.start, self.told, self.how, self.end, self.code, self.stderr = node, start, inf, None, inf, None, ""
        self.events, self.orders, self.record, self.looks = [], [], [], []
        self.on_line, self.between_peers, self.verified = (start, inf), [], {}

    def said(self, *names):
        return [(t, event) for t, event in self.events if event["event"] in names]

    def first(self, name):
        return next((t for t, _ in self.said(name)), inf)

    def ordered(self, command):
        return [it for it in self.orders if (it["order"] or {}).get("command") == command]

    def recorded(self, *names):
        return [line for line in self.record if line["event"] in names]

    def is_first_progress(self):
        return [event["event"] for _, event in self.said("started", "progress")[-2:]] == ["started", "progress"]

    def updates_again(self):
        """Whether it was to install a later release when it ended."""
        saves = self.said("saved")
        since = saves[-1][0] if saves else inf
        is_told = any(it["t"] > since for it in self.ordered("install"))
        return is_told or "--keep-current" in self.argv and any(t > since for t, _ in self.said("superseded", "withdrawn"))

    def awaits_key(self, t):
        """Whether it has all of a sealed release. How soon the key comes is judged by itself."""
        return self.first("sealed") <= t < self.first("unlocked")

    def is_on_line(self, t):
        return self.on_line[0] <= t <= self.on_line[1] and not any(ended < t < up for ended, up in self.between_peers)


class Node:
    """One peer. `losses` are wipes and rollbacks, each with the time that it went back to."""

    def __init__(self, name):
        self.name, self.runs, self.losses, self.power_cuts, self.rots, self.edits, self.repairs, self.looks = (
            name,
            [],
            [],
            [],
            [],
            [],
            [],
            [],
        )
        self.run, self.awake, self.clock, self.refused, self.doubted = Steps(None), Steps(True), Steps(0), Steps(False), Steps(False)
        self.full, self.failing, self.no_udp = Steps(False), Steps(False), Steps(False)
        self.held, self.serving, self.links = Steps(False), Steps(True), Steps(frozenset())
        self.shut, self.proved = defaultdict(list), defaultdict(list)

    def up(self, t):
        return self.run(t) is not None and self.awake(t)

    def works(self, t):
        """Whether it runs, on a disk that can be written."""
        return self.up(t) and not self.full(t) and not self.failing(t)

    def steady(self, start, end):
        """Whether one process worked throughout."""
        runs = self.run.over(start, end)
        troubled = any(self.full.over(start, end)) or any(self.failing.over(start, end))
        return len(runs) == 1 and runs[0] and all(self.awake.over(start, end)) and not troubled

    def still_knows(self, times, t, margin=0):
        """Whether it said something at one of these times, before `t`, and no wipe or rollback has erased that since."""
        return any(said <= t - margin and not any(kept - margin < said < lost <= t for lost, kept in self.losses) for said in times)

    def has_shut_out(self, key, t, margin=0):
        return self.still_knows(self.shut.get(key, ()), t, margin)

    def has_proof(self, key, t, margin=0):
        return self.still_knows(self.proved.get(key, ()), t, margin)

    def follow(self, entry):
        t, kind, run = entry["t"], entry["kind"], self.runs[-1] if self.runs else None
        if kind == "node":
            self.facts, self.role, self.place = entry, entry["role"], entry["place"]
        elif kind == "start":
            self.runs.append(Run(self, t, entry["argv"], entry.get("statements", [])))
            for steps, value in (self.run, self.runs[-1]), (self.serving, True), (self.awake, True):
                steps.set(t, value)
            for steps in self.refused, self.doubted, self.held:
                steps.set(t, False)
        elif kind == "signal" and entry["signal"] in ("STOP", "CONT"):
            self.awake.set(t, entry["signal"] == "CONT")
        elif kind == "signal":
            self.tell_to_end(run, t, entry["signal"])
        elif kind == "order":
            run.orders.append(entry)
            self.follow_order(run, t, entry["order"] or {})
        elif kind == "event":
            run.events.append((t, entry["answer"]))
            name = entry["answer"]["event"]
            # A further release is started on the same links, and by the same clock.
            is_further = name == "started" and len(run.said("started")) > 1 and ("patch" in entry["answer"] or run.said("superseded"))
            if name in ("refused", "doubted", "admitted", "started") and not is_further:
                self.refused.set(t, name == "refused")
                self.doubted.set(t, name == "doubted")
            elif name == "progress" and self.role == "player" and run.said("superseded") and run.is_first_progress():
                self.refused.set(t, entry["answer"]["refused"])  # Unless that release has a peer of its own.
        elif kind == "exit":
            run.end, run.code, run.stderr = t, entry["code"], entry["stderr"]
            self.run.set(t, None)
        elif kind in ("clock", "no_udp", "full", "failing"):
            getattr(self, kind).set(t, entry[dict(clock="error", no_udp="blocked").get(kind, kind)])
        elif kind in ("wiped", "rolled_back"):
            self.losses.append((t, entry.get("to", -inf)))
        elif kind in ("power_cut", "repair_asked"):
            (self.power_cuts if kind == "power_cut" else self.repairs).append(t)
        elif kind in ("rot", "edit"):
            (self.rots if kind == "rot" else self.edits).append(entry)
        elif kind == "look":
            self.looks.append(entry)
            run.looks.append(entry)

    def follow_order(self, run, t, order):
        if order.get("command") in ("stop", "cancel"):
            self.tell_to_end(run, t, order["command"])
        if order.get("command") in ("pause", "resume"):
            self.held.set(t, order["command"] == "pause")
        if "uploading" in order:
            self.serving.set(t, order["uploading"])

    def tell_to_end(self, run, t, how):
        if run.how is None:
            run.told, run.how = t, how
            self.run.set(t, None)


def without_quiet_peers(lines, starts):
    """A server runs a further peer for a release that is withdrawn at its start. That trades nothing, but shares the record."""
    ups = [(at, bisect_right(starts, json.loads(it)["t_us"] / 1e6)) for at, it in enumerate(lines) if '"event":"up"' in it and it[-1] == "}"]
    further = [at for (_, earlier), (at, run) in zip(ups, ups[1:]) if earlier == run]
    ends = [(at, end) for at in further for end, it in enumerate(lines[at : at + 4], at) if '"event":"withdrawn"' in it]
    dropped = {line for at, end in ends for line in range(at, end + 1)}
    return [it for at, it in enumerate(lines) if at not in dropped]


def load(kept):
    entries = [json.loads(line) for line in open(kept / "history.jsonl")]
    return entries, {it.parent.name: it.read_text().split("\n") for it in kept.glob("records/*/record.jsonl")}


class History:
    """What happened, and the breaches that the checks have found in it so far."""

    def __init__(self, kept, entries, records, hashes):
        self.entries, self.hashes, self.breaches, self.tried, self.figures = entries, hashes, [], Counter(), {}
        self.read_entries()
        for name, lines in records.items():
            self.read_record(self.nodes[name], lines)
        if self.world.get("channel"):
            self.manifest = Catalogue(kept / "store")
            self.patch = self.manifest.patch
        else:
            self.manifest, self.patch = maths.Manifest((kept / "manifest").read_bytes()), (kept / "patch.bin").read_bytes()
        for run in self.runs:
            if self.world.get("channel"):
                self.manifest.renumber(run.record)
            # An update has a peer only while it downloads or lingers, and any player closes its links shortly before it exits.
            # A server that follows has none until it has a release.
            starts = run.first("started") if self.is_update and run.node.role == "player" or self.world.get("channel") else run.start
            run.on_line = starts, run.record[-1]["t"] if run.record and run.how is None else inf
            if self.is_update and run.node.role == "player" or self.world.get("channel"):
                # It may run one peer after another. Each writes a sample as it ends, so one that hangs still counts.
                pairs = zip(run.record, run.record[1:])
                run.between_peers = [(last["t"], it["t"]) for last, it in pairs if it["event"] == "up" and last["event"] == "sample"]
            for line in run.recorded("withdrawn") if self.world.get("channel") else ():
                # It falls quiet while all that it holds is withdrawn.
                run.between_peers += [(line["t"], min([it["t"] for it in run.recorded("hold") if it["t"] > line["t"]], default=inf))]
            for t, event in run.said("no_ticket"):
                # It calls nobody until it has one.
                linked = min([it["t"] for it in run.recorded("linked") if it["t"] > t], default=inf)
                run.between_peers += [(t - 1, linked)] * event["uses_cdn"]
                self.count("updates with no ticket", "from the CDN" if event["uses_cdn"] else "waiting")

    def check(self, promise, holds, node, t, label, detail=""):
        self.tried[promise] += 1
        if not holds:
            self.breaches.append((promise, label, node.name if node else "-", t, detail))

    def count(self, figure, kind, number=1):
        self.figures.setdefault(figure, Counter())[kind] += number

    def of_kind(self, kind):
        return [it for it in self.entries if it["kind"] == kind]

    def commands(self, verb):
        return [it for it in self.of_kind("command") if it["argv"][0] == verb]

    def read_entries(self):
        nodes, self.side, self.phases = {}, Steps(frozenset()), defaultdict(lambda: inf)
        for entry in self.entries:
            t, kind = entry["t"], entry["kind"]
            if kind == "world":
                self.world, self.zero, self.T, self.S, self.is_update = entry, t, entry["T"], entry["S"], entry["patch"] == "release"
            elif kind == "phase":
                self.phases[entry["phase"]] = t
            elif kind == "cut":
                self.side.set(t, frozenset(entry["side"]))
            elif name := entry.get("node"):
                nodes[name] = nodes.get(name) or Node(name)
                nodes[name].follow(entry)
        self.nodes = {name: node for name, node in nodes.items() if hasattr(node, "role")}
        # A launcher on a library keeps no record, so it is judged apart.
        self.launchers = [it for it in self.nodes.values() if it.role == "launcher"]
        self.honest = [it for it in self.nodes.values() if it.role not in ("attacker", "launcher")]
        self.players = [it for it in self.honest if it.role == "player"]
        self.origins = [it for it in self.honest if it.role == "origin"]
        self.runs = [run for node in self.honest for run in node.runs]
        self.owner = {node.facts["key"]: node for node in self.nodes.values() if node.facts["key"]}
        for node in self.honest + self.launchers:
            self.owner |= {event["peer"]: node for run in node.runs for _, event in run.said("started")}
        self.machine, self.web = self.of_kind("machine"), dict(bucket=Steps(None), cdn=Steps(None))
        for entry in self.of_kind("web"):
            self.web[entry["subject"]].set(entry["t"], entry["trouble"])
        self.amnesty_at, self.amnesty_over = (min([it["t"] for it in self.of_kind(kind)], default=inf) for kind in ("revoking", "revoked"))
        # A live game goes on after a withdrawal, but a new key for an origin begins another swarm, and voids every expulsion.
        stops = [self.amnesty_at] if self.world.get("channel") else [it["sent"] for it in self.commands("withdraw")]
        self.withdrawn_at = min(stops + [self.phases["end"], self.entries[-1]["t"]])

    def read_record(self, node, lines):
        starts, links, torn = [run.start - 0.2 for run in node.runs], set(), False
        lines = without_quiet_peers(lines, starts) if self.world.get("channel") and node.role != "player" else lines
        for text in filter(None, lines):
            try:
                line = json.loads(text)
            except ValueError:
                torn = True
                continue
            line["t"] = line["t_us"] / 1e6
            if line["event"] == "up":
                run, links = node.runs[bisect_right(starts, line["t"]) - 1], set()
                self.owner.setdefault(line["peer"], node)
            if torn or line["event"] == "up":
                self.check(
                    "F9", line["event"] == "up" or node.role == "attacker", node, line["t"], "a line in the middle of a record is torn"
                )
            if line["event"] in ("up", "linked", "unlinked"):
                links = links | {line["peer"]} if line["event"] == "linked" else links - {line["peer"]}
                node.links.set(line["t"], frozenset(links))
            torn = False
            run.record.append(line)

    def web_failed(self, start, end):
        return any(self.web["bucket"].over(start, end)) or "down" in self.web["cdn"].over(start, end)

    def is_honest(self, key):
        return key in self.owner and self.owner[key].role != "attacker"

    def is_innocent(self, key, t):
        return self.is_honest(key) or key in self.owner and t < self.owner[key].facts["turns"]

    def together(self, a, b, t, by_tcp=False):
        """A cut in one direction counts as a cut. So does the loss of UDP, unless TCP will do."""
        return (a.place in self.side(t)) == (b.place in self.side(t)) and (by_tcp or not (a.no_udp(t) or b.no_udp(t)))

    def origins_in_reach(self, node, t, by_tcp=False):
        """The working origins that the manifest lists and the network lets it reach."""
        found = [it for it in self.origins if not it.facts["added"] and it.works(t) and self.together(node, it, t, by_tcp)]
        return [it for it in found if not self.world.get("channel") or it.run(t).is_on_line(t)]

    def neighbourhood(self, node, t, present):
        """The honest peers that it reaches over links that are open at both ends."""
        found, fresh = {node}, [node]
        while fresh:
            near = fresh.pop()
            for other in map(self.owner.get, near.links(t)):
                if (
                    other in present
                    and other not in found
                    and self.together(near, other, t)
                    and near in map(self.owner.get, other.links(t))
                ):
                    found.add(other)
                    fresh.append(other)
        return found

    def live_until(self, run):
        return min(run.told, run.end, self.withdrawn_at)
