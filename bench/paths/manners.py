#!/usr/bin/env python3
"""How a download behaves beside others, and when its path changes. Prints JSON; rates are Mbit/s.

    beside-tcp PATH cubic|bbr [WAY [FIRST [SECONDS]]]
                                             TCP shares the line `down` or `up`, and `ours` or `tcp` starts
    rate-change PATH SECONDS SHARE...        the downlink's speed keeps changing, as a radio's does
    route-change MBIT                        the round trip goes from 30 to 600 ms, and back
    far-and-near MBIT                        a far player joins a near one, at an origin with room for both
    ping SCENARIO [SEED [FILE]]              what a whole launch adds to the players' pings, in ms

A PATH is MBIT,RTT_MS,LOSS_PERCENT, and perhaps the milliseconds that each router's buffer holds.
"""

import argparse
import json
import re
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import game
from links import Links, lab
from programs import Download, scenario, start_origin, start_tcp


def rate_over(seconds, *downloads):
    start = time.monotonic()
    time.sleep(seconds)
    return round(sum(download.mbit(start, start + seconds) for download in downloads), 1)


def beside_tcp(programs, path, control, way="down", first="ours", seconds="20"):
    """On the way `up`, the origin's line is the narrow one. It stands for a player's, and has three takers."""
    mbit, *rest = map(float, path.split(","))
    paths, up = ([(mbit, *rest)], 2000) if way == "down" else ([(20 * mbit, *rest)] * 3, mbit)
    with Links(programs, scenario(paths, round((4.5 + int(seconds) / 8) * mbit), origin_mbit=up)) as links:
        start_origin(links, programs)
        start_ours = lambda: [Download(links, programs, 1 + player) for player in range(len(paths))]
        rates = {}
        if first == "ours":
            downloads = start_ours()
            time.sleep(5)
            rates["alone"] = rate_over(4, *downloads)
        curl, output = start_tcp(links, 1, control, 40 + int(seconds))
        if first == "tcp":
            time.sleep(5)
            downloads = start_ours()
        size = lambda: output.stat().st_size if output.exists() else 0
        before = size()
        rates["beside"] = rate_over(int(seconds), *downloads)
        rates["tcp"] = round((size() - before) * 8e-6 / int(seconds), 1)
        curl.kill()
        return rates | {"afterwards": [rate_over(2, *downloads) for _ in range(4)]}


def rate_change(programs, path, seconds, *shares):
    """The downlink runs at each share of its speed in turn, for so many seconds, with one buffer."""
    mbit, *rest = map(float, path.split(","))
    with Links(programs, scenario([(mbit, *rest)], round(5 * mbit))) as links:
        start_origin(links, programs)
        server, download = game.start(links.peers[0]["namespace"]), Download(links, programs, 1)
        time.sleep(5)
        playing, start = game.start(links.peers[1]["namespace"], links.peers[0]["public"]), time.monotonic()
        rates = [mbit * float(shares[step % len(shares)]) for step in range(round(24 / float(seconds)))]
        for step, rate in enumerate(rates):
            shaper = f"tbf rate {rate}mbit burst {max(rate * 625, 3028):.0f} limit {mbit * 12500:.0f}"
            links.in_core("sh", "-c", f"tc qdisc change dev home1 root {shaper}")
            time.sleep(max(0, start + (step + 1) * float(seconds) - time.monotonic()))
        result = {"line": round(sum(rates) / len(rates), 1), "ours": download.mbit(start, time.monotonic())}
        result |= game.spread(game.rises(playing))
        server.kill()
        return result


def route_change(programs, mbit):
    """The second player only lends its delay line. Rates are for each two seconds."""
    mbit = float(mbit)
    with Links(programs, scenario([(mbit, 30, 0), (mbit, 600, 0)], round(7 * mbit))) as links:
        start_origin(links, programs)
        download = Download(links, programs, 1)
        rates = {"30 ms": [rate_over(2, download) for _ in range(4)]}
        links.in_core("sh", "-c", "ip route replace default dev line1 table 1000")
        rates["600 ms"] = [rate_over(2, download) for _ in range(8)]
        links.in_core("sh", "-c", "ip route replace default dev line0 table 1000")
        return rates | {"30 ms again": [rate_over(2, download) for _ in range(7)]}


def far_and_near(programs, mbit):
    mbit = float(mbit)
    launch = scenario([(mbit, 20, 0), (mbit / 2, 600, 2)], round(5 * mbit), origin_mbit=2 * mbit)
    with Links(programs, launch) as links:
        start_origin(links, programs)
        near = Download(links, programs, 1)
        time.sleep(4)
        alone = rate_over(6, near)
        far, start = Download(links, programs, 2), time.monotonic()
        beside = rate_over(20, near)
        return {"near alone": alone, "near beside far": beside, "far": far.mbit(start + 10, start + 20)}


def ping(programs, file, seed="1", series=None):
    """Three players of each group play a game with a machine that is idle, for as long as they run."""
    launch = tomllib.loads(Path(file).read_text()) | {"seed": int(seed)}
    groups = [group for group in launch["group"] if group["role"] == "player" and "attack" not in group]
    idle = {"name": "idle", "role": "seeder", "count": 1, "up_mbit": 100, "down_mbit": 100, "site": "idle"}
    launch["group"].append(idle)
    launch.setdefault("fault", []).append({"at_s": 1, "kind": "crash", "group": "idle"})
    with tempfile.TemporaryDirectory() as kept, ThreadPoolExecutor(64) as pool:
        report = pool.submit(lab, programs, "run", launch, "--net=kernel", f"--keep={kept}/run")
        process, command = find_peer(kept, "idle-0", report)
        address, server = re.search(r"--listen.([\d.]+)", command)[1], game.start(process / "ns/net")
        time.sleep(0.2)
        names = {g["name"]: [f"{g['name']}-{n}" for n in range(min(3, g["count"]))] for g in groups}
        games = {name: pool.submit(play_beside, kept, name, address, report) for g in names for name in names[g]}
        pings = {name: each.result() for name, each in games.items()}
        server.kill()
        if series:
            Path(series).write_text(json.dumps(pings))
        spreads = {g: game.spread([ping for name in names[g] for ping in pings[name]]) for g in names}
        for name, spread in spreads.items():
            spread["longest_wait_ms"] = max(it or float("inf") for it in report.result()["groups"][name]["players"]["wait_ms"])
        return {key: report.result()[key] for key in ("score_p99", "wait_p50_s")} | spreads


def find_peer(kept, name, report):
    """The folder under /proc of this launch's peer of that name, and its command, once it runs."""
    while not report.done():
        for process in Path("/proc").glob("[0-9]*"):
            try:
                command = (process / "cmdline").read_text()
            except OSError:
                continue
            if f"{kept}/run/peers/{name}/" in command:
                return process, command
        time.sleep(0.2)
    raise RuntimeError(f"{name} never ran: {report.result()}")


def play_beside(kept, name, address, report):
    process, _ = find_peer(kept, name, report)
    playing = game.start(process / "ns/net", address)
    while process.exists():
        time.sleep(0.2)
    return game.rises(playing)


def main():
    trials = {each.__name__.replace("_", "-"): each for each in (beside_tcp, rate_change, route_change, far_and_near, ping)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("arguments", nargs="+")
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    args = parser.parse_args()
    result = trials[args.trial](args.programs.resolve(), *args.arguments)
    print(json.dumps({"trial": " ".join([args.trial, *args.arguments])} | result))


if __name__ == "__main__":
    main()
