"""Who ran, whose clock was wrong and who could reach whom, as arrays over a grid of instants."""

import numpy as np

STEP_US = 2000  # A thousandth of a two-second key interval.


def longest(flags):
    """The longest unbroken stretch of True: its length in microseconds, and its last step."""
    edges = np.flatnonzero(np.diff(flags, prepend=False, append=False))
    if not edges.size:
        return 0, 0
    lengths = edges[1::2] - edges[::2]
    return int(lengths.max()) * STEP_US, int(edges[1::2][lengths.argmax()]) - 1


class World:
    def __init__(self, launch):
        self.launch = launch
        self.times = np.arange(launch.release, launch.end, STEP_US)
        peers = launch.peers
        self.origins = np.array([p.is_origin for p in peers])
        self.alive = np.array([self._harness(p, {"up": True, "down": False}) for p in peers])
        self.running = np.array([self._harness(p, {"up": True, "down": False, "paused": False, "resumed": True})
                                 for p in peers]) & self.alive
        self.error = np.array([self.follow(p.plan["clock_offset_us"], [(e["at_us"], e["error_us"]) for e in p.saw("clock")])
                               for p in peers])
        self.refused = np.array([self.flag(p, p.said("refused"), p.said("admitted")) for p in peers])
        self.doubted = np.array([self.flag(p, p.said("doubted"), p.said("admitted")) for p in peers])
        self._connect()

    def follow(self, initial, changes):
        values = np.full(len(self.times), initial)
        for at, value in sorted(changes, key=lambda change: change[0]):
            values[self.step(at) :] = value
        return values

    def step(self, at_us):
        return int(np.searchsorted(self.times, at_us))

    def _harness(self, peer, meaning):
        return self.follow(False, [(e["at_us"], meaning[e["event"]]) for e in peer.saw(*meaning)])

    def flag(self, peer, raised, lowered):
        """True from each raising line to the next lowering one, or to the end of that process."""
        # Lines of one turn share a time, so their order in the record decides.
        marked = [(line, True) for line in raised] + [(line, False) for line in lowered]
        changes = [(line["t_us"], value) for line, value in sorted(marked, key=lambda it: it[0].get("number", 0))]
        return self.follow(False, changes + [(e["at_us"], False) for e in peer.saw("up", "down")])

    def _wires(self, cuts, running):
        peers = self.launch.peers
        wires = np.ones((len(peers), len(peers)), dtype=bool)
        for cut in cuts:
            others = cut["other_side"]
            others = [p.number for p in peers if p.number not in cut["side"]] if others is None else others
            wires[np.ix_(cut["side"], others)] = wires[np.ix_(others, cut["side"])] = False
        nat = np.array([p.plan["nat"] != "none" for p in peers])
        symmetric = np.array([p.plan["nat"] == "symmetric" for p in peers])
        to_origins = wires[:, self.origins & running]
        introduced = to_origins @ to_origins.T
        return wires & ~np.outer(symmetric, symmetric) & (introduced | ~np.outer(nat, nat))

    def _connect(self):
        """`linked[p, q]`: a path of running, honest, unrefused peers. `hears[p, q]`: the same, but p may be refused."""
        peers, cuts, since = self.launch.peers, self.launch.plan["cuts"], self.times - self.launch.release
        active = [(since >= c["from_us"]) & (since < (np.inf if c["until_us"] is None else c["until_us"])) for c in cuts]
        state = np.vstack([self.running, self.refused, *active])
        bounds = [0, *(np.flatnonzero(np.diff(state, axis=1).any(axis=0)) + 1), len(self.times)]
        self.linked = np.zeros((len(peers), len(peers), len(self.times)), dtype=bool)
        self.hears = np.zeros_like(self.linked)
        self.hops = np.ones(len(peers), dtype=int)
        for start, stop in zip(bounds, bounds[1:]):
            up = self.running[:, start] & [p.honest for p in peers]
            usable = up & ~self.refused[:, start]
            wires = self._wires([c for c, on in zip(cuts, active) if on[start]], up)
            steps = (wires | np.eye(len(peers), dtype=bool)) & np.outer(usable, usable)
            reach, hops = steps, 1
            while ((further := reach @ steps) != reach).any():
                hops += 1
                newly = further[:, self.origins].any(axis=1) & ~reach[:, self.origins].any(axis=1)
                self.hops[newly] = np.maximum(self.hops[newly], hops)
                reach = further
            self.linked[:, :, start:stop] = reach[:, :, None]
            self.hears[:, :, start:stop] = ((wires & up[:, None]) @ reach)[:, :, None]
