"""Checks a history against promises.toml.

The verdicts rest on what clients sent and got. Only the promises about single blocks, keys and links use the peers' `--record`
files. A breach that the documents admit is a breach all the same, and its label says which condition was missing.
"""

import tomllib
from collections import Counter, defaultdict
from pathlib import Path

from . import blocks, channels, clocks, endings, evidence, expulsions, files, launcher, launchers, monitoring
from . import preloads, progress, service, statements, store, withdrawals
from .history import History, load

# `blocks` finds the injections and `evidence` who was shut out, so they come before the checks that need those.
CHECKS = blocks, evidence, expulsions, files, endings, launcher, clocks, progress, statements, withdrawals, preloads, monitoring
LIVE_CHECKS = blocks, evidence, expulsions, launcher, clocks, channels
STUDIO_CHECKS = *LIVE_CHECKS, store, service, launchers
PROMISES = tomllib.loads((Path(__file__).parents[2] / "promises.toml").read_text())
EXAMPLES = 4
HELD, BROKEN, EXCUSED = 0, 1, 3
# The figures that count what is less than the brief's words, and is let through.
EXCUSES = "4a, not judged", "4e, not judged", "5e, not judged", "8d, not judged", "ended by a failed system call", "suspensions that lapsed"
EXCUSES += (channels.WEB_DOWN,)
# Lost data and wrong answers. A busy machine makes a peer late, but excuses none of these.
SAFETY = "1a 1b 1c 1d 1f 1g 2a 2b 2c 2d 2e 2h 3a 3c 3d 8a 8c 8d 8e F9 F15 H2 K3 N5 P1 P2 U3 U4 U9 W4 W11 X1 X4".split()
SAFETY += "A3 A5 G1 G3 G4 G5 H8 V1 V2".split()


def is_safety(promise: str, label: str) -> bool:
    """P4 is mostly a deadline, but one of its checks is of a wrong answer."""
    return promise in SAFETY or label == preloads.FALSE_SUCCESS


def judge(kept, entries, records, hashes=None):
    h = History(kept, entries, records, hashes or {})
    for subject in STUDIO_CHECKS if h.world.get("studio") else LIVE_CHECKS if h.world.get("channel") else CHECKS:
        subject.check(h)
    return h


def describe(h):
    busy, lag = [it["busy"] for it in h.machine], max(it["lag"] for it in h.machine)
    print(f"seed {h.world['seed']}, {'an open' if h.world['open'] else 'a'} {h.world['patch']}: {len(h.runs)} honest processes")
    print("  extras:", ", ".join(h.world.get("extras", ())) or "none")
    print(
        f"  {h.machine[0]['cores']} cores, busy {sum(busy) / len(busy):.0%} on average and {max(busy):.0%} at most; the recorder lagged by {lag:.2f} s at most"
    )
    own = h.entries[-1].get("processor_s", 0) / (h.entries[-1]["t"] - h.zero)
    print(f"  the launch itself used {own:.1f} cores")
    print("  most peers at once:", max(len(it["memory"]) for it in h.machine))
    print("  faults:", dict(Counter(it["fault"] for it in h.of_kind("fault")), cut=sum(bool(it["side"]) for it in h.of_kind("cut"))))
    if sharded := [(it["t"], name, count) for it in h.machine for name, count in it["shards"].items()]:
        print("  seeders' seconds with several shards, by their number:", dict(Counter(count for *_, count in sharded)))
        struck = [it["fault"] for it in h.of_kind("fault") if any(name == it["node"] and 0 < it["t"] - t < 1.5 for t, name, _ in sharded)]
        print("  faults that met them:", dict(Counter(struck)))
    for name, value in h.figures.items():
        print(f"  {name}: {dict(value) if isinstance(value, dict) else value}")
    print(f"  judged {len(+h.tried)} of the {len(PROMISES)} promises")
    print("  tried:", " ".join(f"{promise}:{count}" for promise, count in sorted(h.tried.items())))


def report(kept, only_safety=False):
    h, groups = judge(kept, *load(kept)), defaultdict(list)
    describe(h)
    for promise, label, *case in h.breaches:
        if is_safety(promise, label) or not only_safety:
            groups[promise, label].append(case)
    if only_safety:
        others = Counter(promise for promise, label, *_ in h.breaches if not is_safety(promise, label))
        print("  other rows that were not kept, and do not count here:", dict(others))
    for (promise, label), cases in sorted(groups.items()):
        print(f"BROKEN {promise}, {len(cases)} times: {label}")
        print(f"  The promise: {PROMISES[promise]['text'] if promise in PROMISES else 'promises.toml has no such id'}")
        for name, t, detail in sorted(cases, key=lambda it: it[1])[:: -(-len(cases) // EXAMPLES)]:
            busy = max([it["busy"] for it in h.machine if t <= it["t"] <= t + 2 * h.T + 1], default=0)
            print(f"    {name} at {t - h.zero:.2f} s, cores {busy:.0%} busy: {str(detail)[:400]}")
    excused = "; ".join(f"{figure}: {dict(+h.figures[figure])}" for figure in EXCUSES if +h.figures.get(figure, Counter()))
    if excused:
        print(f"Less than the brief asks was let through. {excused}")
    print("Something did not hold." if groups else "Nothing else broke." if excused else "Everything held.")
    return BROKEN if groups else EXCUSED if excused else HELD
