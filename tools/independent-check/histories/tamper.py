"""Alters a kept history in one way at a time. Each alteration must bring a new breach of the promise that it is about."""

import copy
import json

from .judge import judge, load


def events(history, name, role=""):
    return [it for it in history if it["kind"] == "event" and it["answer"]["event"] == name and it["node"].startswith(role)]


def of(history, kind, **fields):
    return [it for it in history if it["kind"] == kind and all(it.get(name) == value for name, value in fields.items())]


def spoil(look):
    if isinstance(look["output"], dict):
        look["output"]["data/0.pak"] = "0" * 24
    else:
        look["output"] = "0" * 24


def edit(records, event, change, where=lambda line: True, role="player"):
    """Changes every such line in the records of one role. A change that returns True removes the line."""
    for name, lines in records.items():
        for i, text in enumerate(lines):
            if name.startswith(role) and f'"event":"{event}"' in text and text.endswith("}") and where(line := json.loads(text)):
                lines[i] = "" if change(line) is True else json.dumps(line, separators=(",", ":"))


def wrong_save(history, records):
    spoil(of(history, "look", moment="saved")[0])


def lost_save(history, records):
    node = next(
        it["node"] for it in of(history, "exit", code=0) if it["node"].startswith("player") and not of(history, "fault", node=it["node"])
    )
    spoil(of(history, "look", node=node)[-1])


def lost_in_a_power_cut(history, records):
    for look in of(history, "look", moment="power_cut"):
        look["output"] = look["output"] and ({} if isinstance(look["output"], dict) else None)


def lost_edit(history, records):
    for look in of(history, "look"):
        look["kept"] = []


def wrong_code_for_a_failed_call(history, records):
    for entry in of(history, "exit", code=1):
        entry["code"] = 4


def evidence_dropped(history, records):
    def drop(line):
        line.update(event="drop", arrival=line["arrivals"][0], why="over_quota")

    edit(records, "check", drop, lambda line: line["verdict"] == "fail")


def exit_0_unsaved(history, records):
    of(history, "exit", code=11)[0]["code"] = 0


def crash(history, records):
    for entry in of(history, "exit", code=0):
        entry["code"] = -6


def honest_suspended(history, records):
    events(history, "suspended")[0]["answer"]["culprits"].append(of(history, "node", role="seeder")[0]["key"])


def altered_proof(history, records):
    proof = of(history, "proof")[0]
    proof["bytes"] = proof["bytes"][:-2] + f"{int(proof['bytes'][-2:], 16) ^ 1:02x}"


def missing_proof(history, records):
    of(history, "proof_file")[0]["proof"] = None


def seeders_never_expel(history, records):
    gone = {id(it) for name in ("suspended", "expelled") for it in events(history, name, "seeder")}
    history[:] = [it for it in history if id(it) not in gone]
    for name in ("suspended", "expelled", "verified"):
        edit(records, name, lambda line: True, role="seeder")


def restart_forgets(history, records):
    for entry in events(history, "progress"):
        entry["answer"]["expelled"] = 0


def bad_block_sent(history, records):
    edit(records, "send", lambda line: line["blocks"][0].update(hash="00" * 32), lambda line: line["inputs"], role="player-1")


def bad_block_passed(history, records):
    edit(records, "check", lambda line: line.update(verdict="pass"), lambda line: line["verdict"] == "fail")


def mixed_unchecked(history, records):
    edit(records, "check", lambda line: True)


def input_left_off(history, records):
    edit(records, "send", lambda line: line.update(inputs=line["inputs"][1:]), lambda line: len(line["inputs"]) > 1)


def one_bad_block_sent(history, records):
    once = iter([True])
    edit(records, "send", lambda line: line["blocks"][0].update(hash="00" * 32), lambda line: next(once, False), role="seeder")


def taken_from_a_culprit(history, records):
    culprit = events(history, "expelled", "origin")[0]["answer"]["culprit"]
    edit(records, "recv", lambda line: line.update({"from": culprit}))


def called_a_leftover(history, records):
    once = iter([True])
    edit(records, "recv", lambda line: line.update(kept="leftover"), lambda line: next(once, False))
    edit(records, "send", lambda line: True, lambda line: line["inputs"])


def leftover_never_sent(history, records):
    seeder = of(history, "node", role="seeder")[0]["key"]
    edit(records, "recv", lambda line: line.update({"from": seeder}), lambda line: line.get("kept") == "leftover")


def stale_key(history, records):
    edit(records, "check", lambda line: line["gate"]["mac"].update(index=1), lambda line: isinstance(line["gate"], dict))


def passed_by_a_tripwire(history, records):
    """Blocks pass under a key that is disclosed only later."""

    def hasten(line):
        line["gate"]["mac"]["index"] += 2

    edit(records, "check", hasten, lambda line: isinstance(line["gate"], dict))


def false_key(history, records):
    edit(records, "accept_key", lambda line: line.update(secret="00" * 32), role="seeder")


def never_refused(history, records):
    gone = set(map(id, events(history, "refused")))
    history[:] = [it for it in history if id(it) not in gone]


def refused_for_nothing(history, records):
    for entry in of(history, "clock"):
        entry["error"] = 0


def never_finishes(history, records):
    gone = set(map(id, events(history, "saved", "player-3")))
    history[:] = [it for it in history if id(it) not in gone]


def order_ignored(history, records):
    events(history, "accepted")[0]["answer"] = {"event": "rejected", "message": ""}


def withdrawal_ignored(history, records):
    for entry in of(history, "exit", code=11):
        entry["code"] = 9


def amendment_unsaid(history, records):
    gone = set(map(id, events(history, "amended", "player")))
    history[:] = [it for it in history if id(it) not in gone]


def false_alarm(history, records):
    for entry in of(history, "http", path="/health", status=200):
        entry.update(status=503, body='{"healthy":false,"failures":["turned_away"],"warnings":[]}')


def source_spoiled(history, records):
    of(history, "copy")[-1]["wrong"] = {"out": [1]}


def withdraw_hasty(history, records):
    first = next(it for it in of(history, "command") if it["argv"][0] == "withdraw")
    first.update(code=0, t=first["sent"] - 3)


def acted_though_told(history, records):
    """The last player to be turned back saves, or changes its game."""
    last = of(history, "exit", code=11)[-1]
    history.insert(history.index(last), {"t": last["t"], "kind": "event", "node": last["node"], "answer": {"event": "saved"}})
    of(history, "look", node=last["node"])[-1]["output"] = of(history, "world")[0]["truth"]


def changed_with_no_yes(history, records):
    held_back = (of(history, "node", mirror="late") + of(history, "node", mirror="true"))[0]["node"]
    of(history, "look", node=held_back)[0]["output"]["run.sh"] = of(history, "world")[0]["truth"]["run.sh"]


def installed_before_the_key(history, records):
    for unlock in (it for it in of(history, "command") if it["argv"][0] == "unlock"):
        unlock["sent"] += 60


def key_never_comes(history, records):
    for entry in events(history, "unlocked", "seeder"):
        history.remove(entry)


def rollback_ignored(history, records):
    """Players go on installing a hotfix though the channel has gone back."""
    promotions = [it for it in of(history, "command") if it["argv"][0] == "promote"]
    promotions[-1]["argv"] = promotions[0]["argv"]


def download_begun_again(history, records):
    for entry in events(history, "planned"):
        entry["answer"]["download_bytes"] = 20_000_000


def follower_stays_behind(history, records):
    for entry in events(history, "progress", "seeder"):
        entry["answer"]["verified_bytes"] = 0


def first_version_for_ever(history, records):
    for entry in events(history, "saved", "player"):
        entry["answer"]["version"] = "v1"


def other_cohorts(history, records):
    for entry in of(history, "intent", percent=50):
        entry["percent"] = 0


def job_undone(history, records):
    of(history, "listed")[-1]["answer"]["channels"]["live"]["live"] = "v1"


def job_crashed(history, records):
    of(history, "job")[-1]["code"] = 101


def pruned_too_much(history, records):
    del of(history, "stock")[0]["files"][::2]


def installed_unasked(history, records):
    for entry in of(history, "start"):
        entry["argv"] = [it for it in entry["argv"] if it != "--keep-current"]
    history[:] = [it for it in history if it.get("order") != dict(command="install")]


def refusal_lifted(error):
    def alter(history, records):
        for entry in of(history, "ticket", error=error):
            entry.update(status=200, error=None)

    alter.__name__ = f"no_{error}"
    return alter


def all_banned(history, records):
    for entry in of(history, "ticket", status=200):
        entry.update(status=403, error="banned")


def seeders_unlisted(history, records):
    of(history, "operator")[0]["answer"]["seeders"] = []


def call_forgotten(history, records):
    history[:] = [it for it in history if it.get("answer", {}).get("event") != "ended" or it["answer"].get("call", 1) % 2]


def figure_falls(history, records):
    for entry in events(history, "state", "launcher"):
        entry["answer"]["fraction"] = 1 / entry["t"]


def changed_in_play(history, records):
    for look in of(history, "look", moment="played"):
        spoil(look)


def file_held(history, records):
    for entry in of(history, "at_rest"):
        entry["held"] = ["data/0.pak"]


def always_outdated(history, records):
    for entry in of(history, "at_rest"):
        entry["state"]["outdated"] = True


OF_A_STUDIO = [
    (call_forgotten, "A1"),
    (figure_falls, "A2"),
    (changed_in_play, "A3"),
    (file_held, "A4"),
    (always_outdated, "A5"),
    (first_version_for_ever, "H2"),
    (other_cohorts, "G3"),
    (job_undone, "G1"),
    (job_crashed, "G2"),
    (pruned_too_much, "G4"),
    (installed_unasked, "G5"),
    (refusal_lifted("token_signature"), "V1"),
    (refusal_lifted("channel_closed"), "V1"),
    (refusal_lifted("too_many_machines"), "V2"),
    (refusal_lifted("banned"), "V3"),
    (all_banned, "V4"),
    (seeders_unlisted, "V5"),
]
OF_A_LIVE_GAME = [
    (follower_stays_behind, "H9"),
    (wrong_save, "1a"),
    (lost_save, "1c"),
    (lost_edit, "1f U4"),
    (honest_suspended, "3a"),
    (altered_proof, "3b"),
    (crash, "5d"),
    (bad_block_sent, "2b"),
    (bad_block_passed, "2c"),
    (mixed_unchecked, "2a"),
    (stale_key, "2d"),
    (seeders_never_expel, "4a 4c"),
    (restart_forgets, "4b"),
]
OF_A_CHANNEL = [(rollback_ignored, "H2"), (download_begun_again, "U23")]
OF_A_SEALED_RELEASE = [(installed_before_the_key, "P2"), (download_begun_again, "P3"), (key_never_comes, "P4")]
ALTERATIONS = [
    (source_spoiled, "F15"),
    (withdraw_hasty, "W11"),
    (acted_though_told, "8d"),
    (changed_with_no_yes, "8a"),
    (wrong_save, "1a"),
    (lost_save, "1c"),
    (exit_0_unsaved, "X1"),
    (crash, "5d"),
    (honest_suspended, "3a"),
    (altered_proof, "3b"),
    (missing_proof, "E6"),
    (seeders_never_expel, "4a 4c"),
    (restart_forgets, "4b"),
    (bad_block_sent, "2b"),
    (bad_block_passed, "2c"),
    (mixed_unchecked, "2a"),
    (input_left_off, "2a"),
    (one_bad_block_sent, "2b"),
    (taken_from_a_culprit, "4b"),
    (called_a_leftover, "2e"),
    (leftover_never_sent, "2e"),
    (stale_key, "2d"),
    (passed_by_a_tripwire, "2h"),
    (false_key, "2g"),
    (never_refused, "5e"),
    (refused_for_nothing, "5f"),
    (never_finishes, "5a"),
    (order_ignored, "L1"),
    (withdrawal_ignored, "W3"),
    (amendment_unsaid, "W1"),
    (false_alarm, "O1"),
    (lost_in_a_power_cut, "X4"),
    (lost_edit, "1f U4"),
    (wrong_code_for_a_failed_call, "X7"),
    (evidence_dropped, "4e"),
]


def main(kept):
    history, records = load(kept)
    first, missed = judge(kept, copy.deepcopy(history), records), 0
    before = {breach[:4] for breach in first.breaches}
    sealed = OF_A_SEALED_RELEASE * ("sealed" in first.world.get("extras", ()))
    live = OF_A_LIVE_GAME + (OF_A_STUDIO if first.world.get("studio") else OF_A_CHANNEL)
    for alter, promises in live if first.world.get("channel") else sealed + ALTERATIONS:
        if alter is changed_with_no_yes and not first.is_update:
            continue
        altered = copy.deepcopy(history), {name: list(lines) for name, lines in records.items()}
        alter(*altered)
        found = {breach[0] for breach in judge(kept, *altered, first.hashes).breaches if breach[:4] not in before}
        caught = found & set(promises.split())
        missed += not caught
        print(f"{alter.__name__:24} {'caught' if caught else 'MISSED'} as {promises}; new breaches: {' '.join(sorted(found))}", flush=True)
    return int(bool(missed))
