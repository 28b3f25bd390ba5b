"""Bad blocks at awkward moments."""

import json
import time
from pathlib import Path

from histories.judge.maths import Manifest

from .bench import MIB, Launch, Run, address, expect, must, noise, situation


def polluter(launch, name, attack, options=""):
    key, patch = must(f"identity --state {name}"), launch.public
    if launch.is_release:
        patch = Path(f"{name}.patch")
        patch.write_bytes(Manifest(Path(launch.manifest).read_bytes()).joined(Path(launch.public)))
    Path(f"{name}.ticket").write_text(must(f"ticket {launch.manifest} {key} --key {launch.keys}/admission.key"))
    line = f"attacker {launch.manifest} --output {name}.out --state {name} --ticket {name}.ticket --linger 1h --attack {attack} --seed 1"
    line += f" --from-us {int(1e6 * time.monotonic())} --patch {patch} --coven {name}.coven {options}"
    return key, Run(f"{line} --admission-key {launch.keys}/admission.key", program="patchswarm-lab")


@situation
def a_player_that_leaves_at_once():
    """It saves before any key can show that a block which added nothing was bad, and has no linger."""
    launch, unjudged, witnesses = Launch("patch", noise(1, MIB), options="--block-size 16KiB", interval="5s"), [], 0
    for number in range(10):
        key, attacker = polluter(launch, f"rival-{number}", "bury", f"--listen {(at := address())}")
        time.sleep(1)
        player = launch.fetch(
            number, f"--record {number}.record --peer {key}@{at} --down-mbit 10 " + "--linger 5s --upload-budget 1" * (number % 2)
        )
        assert player.code() == 0, player
        attacker.kill()
        record = [json.loads(it) for it in open(f"{number}.record")]
        arrivals = {it["arrival"] for it in record if it["event"] == "recv" and it["from"] == key}
        judged = {arrival for it in record if it["event"] == "check" for arrival in it["arrivals"]}
        is_shut_out = any(key in it.get("culprits", [it.get("culprit")]) for it in record)
        witnesses += bool(arrivals)
        unjudged += [number] * bool(arrivals - judged and not is_shut_out)
    assert witnesses, "no attacker reached a player"
    expect("4e", not unjudged, f"each of {witnesses} players judges an attacker's blocks before it exits", unjudged)
