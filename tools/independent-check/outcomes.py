"""Promises 1 and 5: outputs, finishing and clocks."""

import numpy as np

from world import STEP_US, longest


def check_output(launch, found, peer):
    true = launch.manifest.file_hash.hex()
    saves = [{"event": "saved", "at_us": line["t_us"]} for line in peer.said("saved")]
    # The last look is our own, at the file that the run left.
    ours = {"event": "output", "at_us": float("inf"), "hash": peer.output_hash}
    owed = rotted = False
    for entry in sorted(peer.entries + saves + [ours], key=lambda e: e["at_us"]):
        event, at = entry["event"], min(entry["at_us"], launch.end)
        if event == "saved":
            owed, rotted = True, False
        elif event in ("wiped", "rolled_back"):
            owed = False
        elif event == "rot" and entry["saved_output"]:
            rotted = True
        elif event == "output" and not rotted:
            found.expect(entry["hash"] in (None, true), "1b", peer, at, "its output is not the patch")
            found.expect(entry["hash"] or not owed, "1a", peer, at, "saved, and has no output")
    found.figures["outputs hashed and right"] += peer.output_hash == true
    if peer.plan["scored"]:
        looks = [e["at_us"] for e in peer.saw("output") if e["hash"] == true]
        in_time = saves and looks and saves[0]["at_us"] <= launch.release + launch.plan["deadline_us"]
        found.expect(in_time, "5a", peer, launch.end, "never saved")
        found.figures["scored players"] += 1
        found.figures["scored players saved"] += bool(in_time)


def check_process(launch, world, found, peer):
    for entry in peer.saw("down"):
        asked = entry["how"] in ("killed", "left", "run_over")
        finished = entry["how"] == {"exited": 0} and any(line["t_us"] <= entry["at_us"] for line in peer.said("saved"))
        found.expect(asked or finished, "5d", peer, entry["at_us"], f"ended unasked: {entry['how']}")
    silent = world.running[peer.number].copy()
    silent[[step for line in peer.lines if (step := world.step(line["t_us"])) < len(silent)]] = False
    length, until = longest(silent)
    found.expect(length <= 10**7, "record", peer, world.times[until], "wrote nothing for ten seconds")


def round_trip(launch):
    return max((link["rtt_ms"] for link in launch.plan["links"]), default=0) * 1000 + 2 * launch.plan["buffer_us"]


def check_origin_clock(launch, world, found, origin):
    """5e covers origins, though lab/checker/README.md does not: one that most of the swarm contradicts must doubt itself."""
    n, trip, error = origin.number, round_trip(launch), np.abs(world.error)
    outvoted = 2 * (world.linked[n] & (error == 0)).sum(axis=0) > world.running.sum(axis=0)
    length, until = longest(outvoted & (error[n] > launch.skew + trip) & ~world.doubted[n])
    found.expect(length <= launch.interval + trip, "5e", origin, world.times[until], "did not doubt its wrong clock")


def check_clock(launch, world, found, peer):
    n, skew = peer.number, launch.skew
    trip = round_trip(launch) * world.hops[n]
    grace, error = launch.interval + trip, np.abs(world.error)
    origins = [o.number for o in launch.honest if o.is_origin]

    # Stricter than lab/checker/README.md: a right origin's doubt excuses nothing.
    due = np.any([world.linked[n, o] & (error[o] <= skew) & (error[n] > skew + trip + error[o])
                  for o in origins], axis=0)
    length, until = longest(due)
    found.expect(length <= grace, "5e", peer, world.times[until], "was not refused in time")
    found.largest("slowest refusal, T", length / launch.interval)
    for line in peer.said("send"):
        span = world.refused[n, max(0, world.step(line["t_us"] - launch.interval)) : world.step(line["t_us"])]
        found.expect(not (span.size and span.all()), "5e", peer, line["t_us"], "uploaded while refused")

    misled = False
    for line in peer.said("refused"):
        before = slice(max(0, world.step(line["t_us"] - grace)), world.step(line["t_us"]) + 1)
        found.figures["refusals"] += 1
        if (error[n, before] <= skew).all():
            excused = (error[origins, before] > skew).any()
            misled |= excused
            found.figures["right clocks refused because of a wrong origin"] += int(excused)
            found.expect(excused, "5f", peer, line["t_us"], "was refused with a right clock")

    told = np.any([world.hears[n, o] & (error[o] == 0) for o in origins], axis=0)
    length, until = longest(world.refused[n] & told & (error[n] <= skew))
    allowed = grace + 2 * launch.interval * misled
    found.expect(length <= allowed, "5g", peer, world.times[until], "stayed refused with a right clock")
    found.largest("slowest readmission, T", length / launch.interval)


def check(launch, world, found):
    found.figures["seconds"] = round(len(world.times) * STEP_US / 1e6)
    for peer in launch.honest:
        check_process(launch, world, found, peer)
        if peer.plan["role"] == "player":
            check_output(launch, found, peer)
        (check_origin_clock if peer.is_origin else check_clock)(launch, world, found, peer)
