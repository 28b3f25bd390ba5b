"""What `publish`, `release`, `get` and `update` do to files and folders, and what they refuse."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from .bench import MIB, Launch, Run, address, expect, is_anywhere, lay, look, must, noise, rot, situation, until


@contextmanager
def standing_still(run):
    run.process.send_signal(signal.SIGSTOP)
    if run.process.returncode is None:
        os.waitid(os.P_PID, run.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    yield
    run.process.send_signal(signal.SIGCONT)


def small_disk(name, mib):
    os.mkdir(name)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", name], check=True)
    return Path(name)


def used(disk):
    room = os.statvfs(disk)
    return (room.f_blocks - room.f_bfree) * room.f_frsize


@situation
def one_patch_after_another():
    a = Launch("a", noise(1, 4 * MIB))
    b = Launch("b", noise(2, 4 * MIB), options=f"--publisher-key {a.keys}/publisher.key")
    key = must("identity --state state")
    half = a.fetch("out", "--state state --down-mbit 8")
    until(lambda: any(it["verified_bytes"] for it in half.said("progress")), 20)
    half.kill()
    must(f"withdraw {a.manifest} --publisher-key {a.keys}/publisher.key")
    expect("W3", a.fetch("out", "--state state").code() == 11, "the first patch is withdrawn")
    second = b.fetch("out", "--state state")
    expect("1e F8", second.code() == 0 and b.is_at("out"), "its download, ticket and withdrawal are not taken for the next's", second)
    expect("F8", second.said("started", peer=key), "the identity carries over")
    third = Launch("c", noise(3, 4 * MIB)).fetch("out", "--state state")
    expect("1e F3", third.code() == 5 and b.is_at("out"), "an older patch is neither taken for a newer nor overwritten", third)


@situation
def room_for_a_download():
    launch, disk = Launch("patch", noise(1, 16 * MIB)), small_disk("disk", 18)
    run = launch.fetch("disk/out", "--down-mbit 40")
    run.until("progress")
    expect("F1", used(disk) >= 16 * MIB, "the space is reserved at the start", used(disk))
    expect("F1", run.code() == 0 and launch.is_at("disk/out"), "16 MiB arrive on a disk of 18", run)
    expect("F1 X5", (run := launch.fetch("disk/more")).code(5) == 8, "a second copy is refused at once", run)


@situation
def unfit_names():
    unfit = {"link": {"a": b"", "b": "a"}, "device": {"NUL": b"1"}, "colon": {"a:b": b"1"}, "dot": {"a.": b"1"}}
    for name, files in (unfit | {"case": {"a": b"1", "A": b"2"}, "backslash": {"a\\b": b"1"}}).items():
        run = Run(f"publish {lay(name, files | {'file': b'1'})} --origin 127.0.0.1:1 --out {name}.out")
        expect("F5", run.code() == 2 and not list(Path(".").glob(f"{name}.out/*.manifest")), f"`publish` refuses: {name}", run)
    for name, target in ("up", "../x"), ("absolute", "/etc/passwd"):
        run = Run(f"release {lay(name, {'a': b'1', 'link': target})} --origin 127.0.0.1:1 --out {name}.out")
        expect("U10", run.code() == 2, f"`release` refuses a link to {target}", run)
    (lay("v1", {"run": b"1"}) / "run").chmod(0o755)
    v1 = Launch("v1", {"empty": b"", "folder": None, "link": "run"}, [])
    expect("U10", v1.is_at(v1.install("game")) and os.readlink("game/link") == "run", "modes, links and empty things are kept")
    Launch("v2", {"link": None, "run": b"2"}, [v1]).install("game")
    expect("U1", Path("game/link").is_dir() and not Path("game/link").is_symlink(), "a link becomes an empty folder")


def two_versions():
    same = {"same": noise(3, MIB)}
    v1 = Launch("v1", same | {"pak": noise(1, 6 * MIB), "kind/a": b"1", "data/a": b"1"}, [])
    return v1, Launch("v2", same | {"pak": noise(2, 6 * MIB), "kind": b"2", "data/a": b"2"}, [v1])


@situation
def obstacles_to_an_update():
    v1, v2 = two_versions()

    def refuses(promise, game, code, why, options=""):
        before, run = look(game), v2.fetch(game, options)
        expect(promise, run.code() == code and look(game) == before, f"{why}: exit {code}, and nothing changes", run)
        return run

    refuses("U5", shutil.copytree(v1.install("roomy"), small_disk("disk", 9) / "game"), 8, "no room")
    refuses("U5", lay(v1.install("a"), {"kind/mine": b"mine"}), 5, "the player's folder is in the way")
    os.rename(v1.install("b") / "data", "elsewhere")
    refuses("U5", lay("b", {"data": "../elsewhere"}), 5, "a link is in the way")
    with open(v1.install("c") / "pak", "rb"):
        refuses("U5", "c", 6, "a program has a file open")
    run = refuses("U6", v1.install("d"), 8, "--max-disk is too small", "--max-disk 1MB")
    expect("U6", not any(it["done_bytes"] for it in run.said("progress")), "that is known before the download", run)


@situation
def playing_during_an_update():
    v1, v2 = two_versions()
    disk = small_disk("disk", 64)
    game = v1.install(disk / "game")
    before, same, most, was_playable, looks = used(disk), (game / "same").stat(), 0, True, 0
    run = v2.fetch(game, "--down-mbit 16 --max-disk 14MB")
    while run.process.poll() is None:
        most = max(most, used(disk))
        with standing_still(run):  # Or it may see a file open in this process, and rightly stop with 6.
            is_old = v1.is_at(game)
        looks += is_old and any(0 < it["done_bytes"] < it["total_bytes"] for it in run.said("progress")[-1:])
        if not is_old:
            was_playable &= bool(until(lambda: run.said("phase", phase="committing") or run.said("phase", phase="rewriting"), 1))
        time.sleep(0.02)
    assert looks or not was_playable, "the game was never looked at during the download"
    now = (game / "same").stat()
    expect("U12", run.code() == 0 and was_playable, "the old version is whole until the commit", run)
    expect("U12", (now.st_ino, now.st_mtime_ns) == (same.st_ino, same.st_mtime_ns), "an unchanged file is not written")
    expect("U6", most - before <= 14e6, "it keeps to --max-disk", most - before)


@situation
def pinning():
    v1 = Launch("v1", {"a": b"1"}, [], "--number 1 --product game")
    key = f"--publisher-key {v1.keys}/publisher.key"
    v2 = Launch("v2", {"a": noise(2, 2 * MIB)}, [v1], f"--number 2 --product game {key}")
    other = Launch("other", {"a": b"3"}, [], f"--number 3 --product other {key}")
    stranger = Launch("stranger", {"a": b"4"}, [], "--number 4 --product game")
    game = v2.install("game", f"--publisher {v1.publisher}")
    for launch, what in (stranger, "another publisher"), (v1, "an older release"), (other, "another product"):
        run = launch.fetch(game)
        expect("U8", run.code() == 3 and v2.is_at(game), f"a pinned install refuses {what}", run)
    expect("U8", v1.fetch(game, "--allow-older").code() == 0 and v1.is_at(game), "--allow-older goes back")
    rot(record := game / ".patchswarm/installed", record.stat().st_size - 1)
    expect("U8", (run := stranger.fetch(game)).code() != 0 and v1.is_at(game), "a rotten record does not lose the pin", run)
    run = v2.fetch("stopped", f"--publisher {v1.publisher} --down-mbit 1")
    run.until("progress")
    run.kill()
    expect("U8", (run := stranger.fetch("stopped")).code() == 3, "nor does a kill during the first download", run)


@situation
def planted_links():
    patch, release, victim = Launch("patch", noise(1, MIB)), Launch("v1", {"a": noise(2, MIB)}, []), b"not patchswarm's"
    for launch, state in (patch, "{}.state"), (release, "{}/.patchswarm"), (release, "{}/.patchswarm/state"):
        name = f"{launch.name}-{len(state)}"
        launch.install(name)
        files = [it.name for it in Path(state.format(name)).iterdir() if it.is_file()] + ["labels", "resume.json"]
        names = [it + suffix for it in files if it != "identity.key" for suffix in ("", ".tmp", ".new")]
        outside = lay(f"{name}-outside", dict.fromkeys(names, victim)).absolute()
        before = look(outside)
        lay(state.format(f"{name}-planted"), {it: str(outside / it) for it in names})
        run = launch.fetch(f"{name}-planted")
        expect("F10", run.code() is not None and look(outside) == before, f"links in {state.format('OUTPUT')} are not written through", run)


@situation
def rot_after_a_save_on_a_full_disk():
    launch, disk = Launch("patch", noise(1, 4 * MIB)), small_disk("disk", 16)
    run = launch.fetch(disk / "out", "--down-mbit 8 --linger 10m")
    assert run.until("progress"), run
    subprocess.run(["cp", "/dev/zero", disk / "filler"], stderr=subprocess.DEVNULL)
    assert run.until("saved"), run
    (disk / "filler").unlink()
    time.sleep(6)
    run.process.terminate()
    run.code()
    rot(disk / "out")
    again = launch.fetch(disk / "out")
    expect("F3", again.code() == 0 and launch.is_at(disk / "out"), "it is repaired, if there was room again before the exit", again)


@situation
def an_edit_that_keeps_the_time():
    launch = Launch("patch", noise(1, MIB))
    out = launch.install("out")
    before, edited = out.stat(), b"my edit" + out.read_bytes()[7:]
    out.write_bytes(edited)
    os.utime(out, ns=(before.st_atime_ns, before.st_mtime_ns))
    run = launch.fetch("out")
    run.code()
    expect("1f", is_anywhere(".", edited), "it is not lost")
    expect("1f", out.read_bytes() == edited or run.said("set_aside"), "it is left alone, or the player is told where it went", run)


@situation
def damaged_state():
    launch = Launch("patch", noise(1, 3 * MIB))
    run = launch.fetch("half", "--down-mbit 3")
    until(lambda: len(run.said("progress")) >= 3, 20)
    run.process.terminate()
    run.code()
    for number, damage in enumerate([lambda data: b"", lambda data: data[: len(data) // 2], lambda data: noise(2, len(data) + 1)]):
        state = shutil.copytree("half.state", f"{number}.state")
        shutil.copy("half.partial", f"{number}.partial")
        for path in (it for it in Path(state).rglob("*") if it.is_file() and it.name != "identity.key"):
            path.write_bytes(damage(path.read_bytes()))
        run = launch.fetch(number)
        expect("F7", run.code() == 0 and launch.is_at(str(number)), f"damage {number} to every file but the identity does no harm", run)


@situation
def refusals_that_write_nothing():
    launch, other = Launch("patch", {"a": noise(1, MIB)}), Launch("other", b"other", serve=False)
    lay(".", {"empty/out": None, "pinned": None, "ticketed": None, "ticket": b"not a ticket"})
    run = launch.fetch("empty/out")
    expect("F11", run.code() == 5 and look("empty/out") == {}, "`get` refuses a folder that exists, even an empty one", run)
    for folder, code, options in ("pinned", 3, f"--publisher {other.publisher}"), ("ticketed", 4, "--ticket ticket"):
        run = launch.fetch(f"{folder}/out", options)
        written = [it for it in look(folder) if folder == "pinned" or not it.startswith("out.state")]
        expect(
            "X14", run.code() == code and not written, f"{options.split()[0]} is checked before anything is written", f"{written}, {run}"
        )
    expect("X7", (run := launch.fetch("out", "--ticket absent")).code() == 4, "a missing ticket gives 4", run)
    expect("X8", (run := launch.fetch("out", "--up-mbit 0")).code() == 2 and run.said("error"), "a wrong option ends in an `error`", run)
    for shell in "bash", "zsh", "fish", "elvish", "powershell":
        expect("X15", "withdraw" in must(f"completions {shell}"), f"there are completions for {shell}")


@situation
def secrets_stay_out_of_a_release():
    v1 = Launch("v1", {"a": b"1"}, [], serve=False)
    for run in Run(f"seed {v1.manifest} {v1.public}/"), Run("seed release.manifest .", cwd=v1.public):
        run.until("started")
    expect("K9", not list(Path(v1.public).rglob("*.key")), "a seeder puts no secret into the public folder")
    shutil.copytree(v1.keys, lay("v2", {"a": b"2"}) / "keys", ignore=shutil.ignore_patterns("public*"))
    run = Run(f"release v2 --keys v2/keys --origin {address()} --out v2.out --open")
    if run.code() == 0:
        Run("origin v2.out/public/release.manifest v2.out/public --key v2/keys/origin-0.key")
        must("update v2.out/public/release.manifest --install game")
    expect("K9", not list(Path("game").rglob("*.key")), "keys that lie in the build are not shipped", run)
