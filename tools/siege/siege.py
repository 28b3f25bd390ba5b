"""Runs the siege and judges it. `run` starts this, in namespaces and a folder of its own."""

import filecmp
import json
import os
import re
import resource
import socket
import sys
import time
from collections import Counter
from pathlib import Path

import home
import strangers
from world import DEEDS, ORIGIN, PLAYER, PROGRAMS, SEEDER, Process, launch, lay_out, sh, text

SECONDS, PATCH_MIB = int(sys.argv[1]), 32
MANIFEST = "launch/patch.manifest"
# journal/sizing-a-launch.md has the first two. A player's limits in crates/protocol/src/lib.rs add up to more than the third.
MEMORY_MIB = {"origin": 512, "seeder": 1024, "player": 512}
NEWCOMER_GAP_S, NEWCOMER_LIMIT_S = 15, 120
AT_SOURCES = ["malformed_requests", "mutated_frames", "unread_pings", "unfinished_frames", "frames_for_slow_readers"]
AT_SOURCES += ["registrations", "calls_that_prove_no_address"]
# The lab's attackers: the attack, its tickets, and its calls or messages a second.
NEIGHBOURS = [("flood", 1, 200), ("nag", 1, 200), ("frame", 1, 20), ("squat", 1, 50), ("rejoin", 1, 2)]
NEIGHBOURS += [("hoard", 100, 20), ("inquire", 200, 10), ("redial", 2000, 10), ("burn", 5000, 5)]


def peer(name, line, there=""):
    return Process(name, f"patchswarm {line} --state {name}.state --json --no-http --log-format text --log-level warn", there)


def start_victims(at_home, servers):
    Path("patch").write_bytes(os.urandom(PATCH_MIB << 20))
    said = sh(f"{PROGRAMS}/patchswarm publish patch --origin {text(ORIGIN)} --open --key-interval 5s --out launch 2>&1")
    origin = peer("origin", f"origin {MANIFEST} patch --key launch/origin-0.key", servers)
    origin.started()
    seeder = peer("seeder", f"seed {MANIFEST} patch --listen {text(SEEDER)}", servers)
    accomplice = peer("accomplice", f"seed {MANIFEST} patch --listen {text(home.ACCOMPLICE)}")
    # The player knows that one only at the false seeder's address.
    sh(f"nft add rule ip siege ours iifname to1 udp dport {home.ACCOMPLICE[1]} drop; ip addr add {home.DEVICE}/24 dev to1")
    launch(home.calls_offered_by_a_false_seeder)
    launch(home.leases_of_a_second_with_options)
    launch(home.costly_descriptions, *home.device_sockets())
    key = sh(f"{PROGRAMS}/patchswarm identity --state player.state")
    launch(home.answers_of_a_hostile_relay, socket.create_server(home.FALSE_SEEDER), bytes.fromhex(key), bytes.fromhex(accomplice.started()))
    # Its line lets it download for the first part of the siege, and it serves for the rest.
    options = f"--listen 0.0.0.0:{PLAYER[1]} --map-port --down-mbit {max(4, PATCH_MIB * 32 / SECONDS)} --linger 24h"
    options += f" --peer {accomplice.started()}@{text(home.FALSE_SEEDER)}"
    player = peer("player", f"get {MANIFEST} --output player.out {options}", at_home)
    return re.search(r"patch\s+([0-9a-f]{64})", said)[1], origin, seeder, player


def start_strangers(patch, *victims):
    for at in ORIGIN, SEEDER:
        for attack in AT_SOURCES:
            launch(getattr(strangers, attack), at)
    places = zip(victims, (ORIGIN, SEEDER, PLAYER))
    return [Process(f"callers-{text(at)}", f"examples/callers {patch} {text(at)} {victim.started()}") for victim, at in places]


def start_neighbour(number, player, attack, tickets, per_s):
    key = sh(f"{PROGRAMS}/patchswarm identity --state {attack}.state")
    sh(f"{PROGRAMS}/patchswarm ticket {MANIFEST} {key} --key launch/admission.key > {attack}.ticket; mkdir {attack}")
    line = f"patchswarm-lab attacker {MANIFEST} --attack {attack} --tickets {tickets} --per-s {per_s} --seed {number} --patch patch"
    line += f" --output {attack}.out --state {attack}.state --ticket {attack}.ticket --admission-key launch/admission.key --coven coven"
    line += f" --from-us {int(1e6 * time.monotonic())} --listen 10.9.1.{number + 1}:7400 --up-mbit 20 --down-mbit 20 --linger 24h"
    return Process(attack, f"{line} --peer {player}@{text(PLAYER)} --record {attack}/record --no-http")


class Newcomers:
    """One comes every so often. Every other one has no UDP, and so needs the relays that are under attack."""

    def __init__(self, machines):
        self.machines, self.running, self.took, self.failed, self.count = machines, [], [[], []], [], 0

    def add(self):
        name, kind = f"newcomer-{self.count}", self.count % 2
        self.running.append((peer(name, f"get {MANIFEST} --output {name}.out", self.machines[kind]), kind))
        self.count += 1

    def watch(self):
        for run, kind in list(self.running):
            took, output = time.monotonic() - run.began, Path(f"{run.name}.out")
            if run.is_running() and took < NEWCOMER_LIMIT_S:
                continue
            if run.process.poll() == 0 and filecmp.cmp(output, "patch", shallow=False):
                self.took[kind].append(took)
                output.unlink()
            else:
                self.failed.append(run.name)
            run.process.kill()
            self.running.remove((run, kind))


def watch(victims, newcomers):
    """Returns the most memory that each victim has had. One that has twice its limit is killed, to spare the machine."""
    start, minute, most = time.monotonic(), 0, Counter()
    print("minute", *(f"{it.name + ': MiB, files':>22}" for it in victims))
    while time.monotonic() - start < SECONDS or newcomers.running:
        minute, samples = minute + 1, []
        while (now := time.monotonic() - start) < minute * 60 and (now < SECONDS or newcomers.running):
            if NEWCOMER_GAP_S * (newcomers.count + 1) <= now < SECONDS:
                newcomers.add()
            newcomers.watch()
            samples.append([it.holdings() for it in victims])
            [it.process.kill() for it, (mib, _) in zip(victims, samples[-1]) if mib > 2 * MEMORY_MIB[it.name]]
            time.sleep(0.2)
        peaks = [tuple(map(max, zip(*it))) for it in zip(*samples)]
        print(f"{minute:6}", *(f"{mib:15} {files:6}" for mib, files in peaks))
        most |= Counter({it.name: mib for it, (mib, _) in zip(victims, peaks)})
    return most


def count_deeds(callers, neighbours):
    deeds = Counter({name: count.value for name, count in DEEDS.items()})
    for run, victim in zip(callers, MEMORY_MIB):
        lines = run.log.read_text().splitlines()
        for deed in "stalled handshakes", "calls that are repeated", "links closed at once", "pings with gaps":
            deeds[f"{deed}, at the {victim}"] = lines.count(deed)
    for run in neighbours:
        counts = [json.loads(it.read_text()) for it in Path(run.name).glob("*deeds*")]
        deeds[run.name] = sum(count for it in counts for name, count in it.items() if "bytes" not in name)
    return deeds


def judge(victims, most, newcomers, deeds):
    faults = [f"{name} did not finish in {NEWCOMER_LIMIT_S} s" for name in newcomers.failed]
    for victim in victims:
        faults += [f"the {victim.name} has ended"] * (not victim.is_running())
        faults += [f"the {victim.name} took {most[victim.name]} MiB"] * (most[victim.name] > MEMORY_MIB[victim.name])
        faults += [f"the {victim.name} panicked"] * ("panicked" in victim.log.read_text())
    if not (victims[2].said("saved") and filecmp.cmp("player.out", "patch", shallow=False)):
        faults.append("the player has not saved")
    for name, count in deeds.items():
        print(f"{count:10} {name}")
        faults += [f"no attack by {name}"] * (count == 0)
    for kind, took in zip(("with UDP", "without UDP"), map(sorted, newcomers.took)):
        print(f"{len(took)} newcomers {kind} finished" + (f", in {took[len(took) // 2]:.1f} s and at worst {took[-1]:.1f}" if took else ""))
    print("\n".join(faults) or "Everything held.")
    return bool(faults)


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    at_home, servers, *machines = lay_out()
    # Until IPv6 has settled, which a peer would take for a change of network.
    time.sleep(2.5)
    patch, *victims = start_victims(at_home, servers)
    callers, player = start_strangers(patch, *victims), victims[2].started()
    neighbours = [start_neighbour(number, player, *it) for number, it in enumerate(NEIGHBOURS)]
    most = watch(victims, newcomers := Newcomers(machines))
    return judge(victims, most, newcomers, count_deeds(callers, neighbours))


sys.exit(main())
