"""Promises 1f and 1g: kills `update` at random moments, and looks at the install after each."""

import os
import random
import shutil
import time
from collections import Counter
from pathlib import Path

from rig import MIB, Run, expect, main, publish, read, started, tree, write

SAVES = {"save.dat": b"level 9", "data/notes.txt": b"mine", "dropped/screenshot": b"mine too", "big.pak.bak": b"a copy"}
ROUNDS = int(os.environ.get("ROUNDS", 12))


def builds():
    """Three versions, with an archive whose parts change and move, and small files that come, go and swap names."""
    versions = [{"big.pak": os.urandom(48 * MIB), "dropped/a": b"a", "becomes-folder": b"b", "x": b"x" * 999, "y": b"y" * 999}
                | {f"data/{n}": os.urandom(9000) for n in range(300)}]
    for number in (1, 2):
        last = versions[-1]
        big = last["big.pak"]
        new = {name: data for name, data in last.items() if name not in ("dropped/a", "becomes-folder")}
        new |= {"big.pak": big[: 5 * MIB] + os.urandom(MIB) + big[5 * MIB : 12 * MIB] + big[13 * MIB :], "x": last["y"], "y": last["x"],
                "becomes-folder/in": b"in", f"added{number}": os.urandom(99)}
        versions.append(new | {f"data/{n}": os.urandom(9000) for n in range(0, 300, 2)})
    for number, files in enumerate(versions):
        for name, data in files.items():
            write(f"v{number}/{name}", data)
        if number:
            olds = " ".join(f"--from v{old}" for old in range(number))
            keys = "--publisher-key r1/publisher.key" if number == 2 else ""
            drops = "--drop *" * bool(keys)
            address = publish(f"v{number}", f"r{number}", f"{olds} {keys} --number {number} --level 1 {drops}", "release")
            Run(f"origin r{number}/public/release.manifest r{number}/public --key r{number}/origin-0.key --listen {address} --trust-disk")
    return versions


def install(own):
    shutil.rmtree("game", ignore_errors=True)
    shutil.copytree("v0", "game")
    for name, data in own.items():
        write(f"game/{name}", data)


def faults(versions, edits):
    """What is wrong with the install, whatever the state of its update."""
    found = tree("game")
    aside = [read(path) for path in Path("game/.patchswarm/set-aside").rglob("*")]
    wrong = [f"{name} is lost" for name, data in SAVES.items() if found.get(name) != data]
    wrong += [f"the player's {name} is lost" for name, data in edits.items() if found.get(name) != data and data not in aside]
    return wrong + [f"{name} is torn" for name, data in found.items()
                    if name not in SAVES and not any(data == files.get(name) for files in [*versions, edits])]


def at_a_rename():
    """Kills the program that it runs at one of the commit's renames in `data`, which has 150 files to replace."""
    calls = "renameat,renameat2"
    inject = f"inject={calls}:signal=KILL:when={random.randrange(60, 140)}"
    return ["strace", "-f", "-o", os.devnull, "-P", os.path.abspath("game/data"), "-e", calls, "-e", inject]


def killed(options, phases, aimed_rounds=0):
    """The commit is too short for chance to hit, so in each of the further `aimed_rounds` the first kill is aimed at it."""
    versions, wrong, states = builds(), [], Counter()
    for number in range(ROUNDS + aimed_rounds):
        edits = {"data/2": b"a mod", "added1": b"a save where the new version has a file"}
        install(SAVES | edits)
        target = 1
        for kill in range(4):
            is_aimed = number >= ROUNDS and kill == 0
            run = Run(f"update r{target}/public/release.manifest --install game {options}", at_a_rename() if is_aimed else ())
            if is_aimed:
                run.code()
            elif run.until("phase", phase=random.choice(phases)):
                time.sleep(random.expovariate(random.choice([30, 300])))
            run.kill()
            found = tree("game")
            whole = [number for number, files in enumerate(versions) if files.items() <= found.items()]
            states["big.pak absent" if "big.pak" not in found else "whole" if whole else
                   "old" if all(found.get(f"data/{n}") == versions[0][f"data/{n}"] for n in range(100, 300)) else "mixed"] += 1
            wrong += faults(versions, edits)
            wrong += [str(run)] * (run.process.returncode not in (0, -9))
            verified = Run(f"verify r{target}/public/release.manifest --install game").code() == 0
            wrong += ["reported ready too soon"] * ((verified or bool(run.said("saved"))) and target not in whole)
            # Between runs, the player sometimes edits a file, and a newer release sometimes comes out.
            if random.random() < 0.3:
                name = f"data/{10 + 2 * kill}"
                edits[name] = os.urandom(50)
                write(f"game/{name}", edits[name])
            target = 2 if random.random() < 0.15 else target
        run = Run(f"update r{target}/public/release.manifest --install game {options}")
        wrong += [f"did not finish {run}"] * (run.code() != 0 or tree("game") != versions[target] | SAVES) + faults(versions, edits)
    expect(not wrong, f"{4 * (ROUNDS + aimed_rounds)} kills lose and tear nothing: {dict(states)}", wrong[:5])
    return states


def killed_while_staging():
    states = killed("", ["checking", "downloading", "committing", "committing"], aimed_rounds=3)
    expect(states["mixed"] >= 3, "some kills left a mixed install")


def killed_in_place():
    states = killed("--max-disk 30MB", ["downloading", "rewriting", "rewriting", "committing"])
    expect(states["big.pak absent"], "some kills fell in a rewrite")


def edited_during_the_download():
    """The game is still playable then, so it may write after the updater has looked."""
    versions = builds()
    for options in ("", "--max-disk 30MB"):
        install(SAVES)
        run = Run(f"update r1/public/release.manifest --install game --down-mbit 5 {options}")
        run.until("planned")
        edits = {"data/2": b"will be replaced", "dropped/a": b"will be removed", "added1": b"will be added",
                 "becomes-folder": b"will be a folder", "data/3": b"will stay"}
        for name, data in edits.items():
            write(f"game/{name}", data)
        code = run.code()
        expect(not faults(versions, edits), f"edits are kept {options}", faults(versions, edits))
        expect(code != 0 or tree("game") == versions[1] | SAVES, f"and exit {code} tells the truth", run)


def replaced_around_a_rewrite():
    """The player puts a file of their own in the place of an archive that is to be rewritten, or already is."""
    versions, mine = builds(), os.urandom(MIB)
    moments = {"during the download": lambda run: run.said("planned"),
               "after a kill as the rewrite began": lambda _: os.path.exists("game/.patchswarm/rewrite/journal"),
               "after a kill in the rewrite": lambda _: os.path.exists("game/.patchswarm/rewrite/position")}
    for when, has_come in moments.items():
        install(SAVES)
        run = Run("update r1/public/release.manifest --install game --max-disk 30MB --down-mbit 20")
        while not has_come(run) and run.process.poll() is None:
            pass
        if "kill" in when:
            run.kill()
        write("mine", mine)
        os.replace("mine", "game/big.pak")
        run.code()
        run = Run("update r1/public/release.manifest --install game")
        expect(run.code() == 0 and tree("game") == versions[1] | SAVES, f"replaced {when}: the next run finishes", run)
        expect(not faults(versions, {"big.pak": mine}), "and the player's file is kept", faults(versions, {"big.pak": mine}))


def linked_during_the_download():
    """The player makes a backup by hard link, or moves the archive to another folder and leaves a link."""
    versions = builds()
    for kind in ("hard", "soft"):
        install(SAVES)
        run = Run("update r1/public/release.manifest --install game --max-disk 30MB --down-mbit 20")
        run.until("planned")
        os.link("game/big.pak", kind)
        if kind == "soft":
            os.remove("game/big.pak")
            os.symlink(os.path.abspath(kind), "game/big.pak")
        run.code()
        expect(read(kind) == versions[0]["big.pak"], f"a file outside the install, behind a {kind} link, is left alone", run)


def edited_during_the_last_check():
    """The game is still playable while the stage is read back, which takes minutes if the game is large."""
    write("v0/settings", b"old")
    write("v1/settings", b"new")
    write("v1/zeros.pak", b"")
    os.truncate("v1/zeros.pak", 1500 * MIB)
    address = publish("v1", "r", "--from v0 --level 1", "release")
    Run(f"origin r/public/release.manifest r/public --key r/origin-0.key --listen {address} --trust-disk")
    install(SAVES)
    run = Run("update r/public/release.manifest --install game")
    run.until("planned")
    while not any(line["total_bytes"] > MIB for line in run.said("phase", phase="checking")) and run.process.poll() is None:
        time.sleep(0.001)
    time.sleep(0.03)
    write("game/settings", b"mine")
    expect(not run.said("phase", phase="committing"), "the edit comes before the commit")
    run.code()
    expect(b"mine" in map(read, Path("game").rglob("settings")), "and is kept", run)


def edited_at_random_moments():
    versions, wrong = builds(), []
    for number in range(ROUNDS):
        install(SAVES)
        run = Run("update r1/public/release.manifest --install game " + "--max-disk 30MB" * (number % 2))
        run.until("phase", phase=random.choice(["downloading", "committing"]))
        edits = {f"data/{n}": os.urandom(40) for n in random.sample(range(0, 300, 2), 8)}
        for name, data in edits.items():
            time.sleep(random.expovariate(200))
            write("mine", data)
            os.replace("mine", f"game/{name}")
        run.code()
        wrong += faults(versions, edits)
    expect(not wrong, f"{8 * ROUNDS} edits are kept", wrong[:5])


def modded_large_archive():
    """There is room for a copy, and nobody has asked for the edit to be overwritten."""
    big, mod = os.urandom(260 * MIB), os.urandom(4096)
    write("v0/big.pak", big)
    write("v1/big.pak", big[:MIB] + os.urandom(MIB) + big[2 * MIB :])
    write("game/big.pak", big[: 100 * MIB] + mod + big[100 * MIB + len(mod) :])
    address = publish("v1", "r", "--from v0 --level 1", "release")
    Run(f"origin r/public/release.manifest r/public --key r/origin-0.key --listen {address} --trust-disk")
    run = Run("update r/public/release.manifest --install game")
    run.code()
    expect(any(mod in (read(path) or b"") for path in Path("game").rglob("*")), "the mod is kept", run)


def refusals_and_no_network():
    versions = builds()
    install(SAVES)
    first, second = (f"update r{n}/public/release.manifest --install game" for n in (1, 2))
    with open("game/data/2", "rb"):
        run = Run(first)
        expect(run.code() == 6 and tree("game") == versions[0] | SAVES, "a file in use stops it before any change", run)
    install(SAVES)
    run = Run(f"{second} --max-disk 30MB")
    while not os.path.exists("game/.patchswarm/rewrite/position") and run.process.poll() is None:
        pass
    run.kill()
    order = Run("withdraw r2/public/release.manifest --publisher-key r1/publisher.key")
    expect(order.code() == 0 and read("game/big.pak") is None, "a release is withdrawn in the middle of a rewrite", order)
    for other in started:
        other.kill()
    run = Run(f"{second} --max-disk 30MB")
    expect(run.code() == 0 and tree("game") == versions[2] | SAVES, "which is finished with no network", run)


if __name__ == "__main__":
    main(killed_while_staging, killed_in_place, edited_during_the_download, replaced_around_a_rewrite, linked_during_the_download,
         edited_during_the_last_check, edited_at_random_moments, modded_large_archive, refusals_and_no_network)
