"""Alters a run that holds, one way at a time and in memory only. Each alteration must break its promise."""

import multiprocessing
import sys

import blocks
from formats import Invalid, convict
from judge import judge
from launch import Launch

ALTERATIONS = []
ZERO = "00" * 32


def breaks(promise):
    return lambda alter: ALTERATIONS.append((promise, alter))


def find(launch, event, fits=lambda line: True):
    """The first such line of a player that ran once and undisturbed."""
    calm = [p for p in launch.honest if p.plan["scored"] and len(p.runs()) == 1 and not p.saw("paused", "clock")]
    return next((p, line) for p in calm for line in p.said(event) if fits(line))


def insert(peer, line):
    peer.lines = sorted(peer.lines + [line], key=lambda line: line["t_us"])


def passed_by_mac(launch):
    peer, check = find(launch, "check", lambda line: line["verdict"] == "pass" and "mac" in line["gate"])
    return check, next(line for line in peer.said("recv") if line["arrival"] == check["arrivals"][0])


@breaks("1b")
def a_wrong_output(launch):
    next(p for p in launch.honest if p.output_hash and not p.saw("rot")).output_hash = ZERO


@breaks("1a")
def a_save_with_no_file(launch):
    peer, _ = find(launch, "saved")
    peer.entries, peer.output_hash = peer.saw("up", "down"), None


@breaks("2a")
def mixing_with_no_check(launch):
    peer, _ = find(launch, "send", lambda line: line["inputs"])
    peer.lines = [line for line in peer.lines if line["event"] != "check"]


@breaks("2a")
def a_vector_outside_the_inputs(launch):
    _, line = find(launch, "send", lambda line: 1 < len(line["inputs"]) < 16)
    line["inputs"] = line["inputs"][:1]


@breaks("2b")
def a_bad_block_sent(launch):
    find(launch, "send")[1]["blocks"][0]["hash"] = ZERO


@breaks("2c")
def a_false_vector_passed(launch):
    passed_by_mac(launch)[1]["block"]["coefficients"] = "01" * 32


@breaks("2d")
def a_block_that_came_with_its_key(launch):
    check, recv = passed_by_mac(launch)
    name = blocks.key_name(check["gate"]["mac"])
    at = next(x["t_us"] for p in launch.honest for x in p.said("disclose") if blocks.key_name(x) == name)
    recv["age_us"] = recv["t_us"] - at


@breaks("2g")
def a_false_key(launch):
    find(launch, "accept_key")[1]["secret"] = ZERO


@breaks("3a")
def an_honest_peer_suspended(launch):
    find(launch, "suspended")[1]["culprits"].append(launch.honest[0].lines[0]["peer"])


@breaks("3b")
def a_flipped_bit_in_a_proof(launch):
    peer, _ = find(launch, "expelled")
    peer.proofs = [proof[:-1] + bytes([proof[-1] ^ 1]) for proof in peer.proofs]


@breaks("3b")
def players_that_only_suspend(launch):
    for peer in (p for p in launch.honest if p.plan["role"] == "player"):
        for line in peer.said("expelled", "verified"):
            line.update(event="suspended", culprits=[line["culprit"]])


@breaks("3b")
def a_suspension_on_nobodys_word(launch):
    for peer in launch.honest:
        peer.lines = [line for line in peer.lines if line["event"] != "listed"]


@breaks("4a")
def requested_blocks_dropped_as_over_quota(launch):
    for peer in launch.honest:
        peer.lines = [line for line in peer.lines if line["event"] not in ("expelled", "suspended", "verified")]
        for line in peer.said("recv"):
            insert(peer, {"event": "drop", "t_us": line["t_us"] + 1, "arrival": line["arrival"], "why": "over_quota"})


@breaks("4a")
def a_peer_that_never_expels(launch):
    peer, _ = find(launch, "expelled")
    peer.lines = [line for line in peer.lines if line["event"] not in ("expelled", "suspended", "verified")]


@breaks("4a")
def a_swarm_that_never_expels(launch):
    for peer in launch.honest:
        peer.lines = [line for line in peer.lines if line["event"] not in ("expelled", "suspended", "verified")]


@breaks("4b")
def a_culprit_let_back_in(launch):
    peer, line = find(launch, "expelled")
    insert(peer, {"event": "linked", "t_us": line["t_us"] + 1, "peer": line["culprit"]})


@breaks("5a")
def a_late_save(launch):
    launch.plan["deadline_us"] = find(launch, "saved")[1]["t_us"] - launch.release - 1


@breaks("5e")
def a_wrong_clock_served(launch):
    find(launch, "saved")[0].plan["clock_offset_us"] = 60 * 10**6


@breaks("5e")
def a_wrong_origin_that_never_doubts(launch):
    next(p for p in launch.honest if p.is_origin).plan["clock_offset_us"] = 60 * 10**6


@breaks("5f")
def a_right_clock_refused(launch):
    peer, line = find(launch, "linked")
    insert(peer, {"event": "refused", "t_us": line["t_us"], "error_ms": 900})


@breaks("6b")
def a_pile_of_unchecked_bytes(launch):
    find(launch, "sample")[1]["progress"]["unchecked_bytes"] = 1 << 40


@breaks("record")
def a_send_left_out(launch):
    peer, _ = find(launch, "send")
    peer.lines = [line for line in peer.lines if line["event"] != "send"]


def attempt(number):
    promise, alter = ALTERATIONS[number]
    alter(LAUNCH)
    caught = any(key[0] == promise for key in judge(LAUNCH, KNOWN).broken)
    print(f"    {'caught' if caught else 'MISSED'} as {promise}: {alter.__name__.replace('_', ' ')}", flush=True)
    return caught


def every_byte_matters(launch):
    proof = find(launch, "expelled")[0].proofs[0]
    convict(launch.manifest, proof)
    survivors = 0
    for at in range(len(proof)):
        try:
            convict(launch.manifest, proof[:at] + bytes([proof[at] ^ 1]) + proof[at + 1 :])
            survivors += 1
        except Invalid:
            pass
    print(f"    a bit flipped in each of a proof's {len(proof)} bytes: {survivors} still convict")
    return not survivors


if __name__ == "__main__":
    LAUNCH, KNOWN = Launch(sys.argv[1]), {}
    if judge(LAUNCH, KNOWN).broken:
        sys.exit("This run breaks a promise as it is. Tamper with one that holds.")
    # Each alteration gets a new fork, and so its own copy of the run.
    with multiprocessing.get_context("fork").Pool(6, maxtasksperchild=1) as pool:
        results = pool.map(attempt, range(len(ALTERATIONS)), chunksize=1)
    sys.exit(0 if every_byte_matters(LAUNCH) and all(results) else 1)
