"""What a machine, or its user, does to a peer that is running."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from .bench import MIB, Launch, Run, address, expect, is_anywhere, noise, rot, situation, until
from .installs import small_disk


def every_kind(mib):
    files = {"a": noise(2, mib * MIB), "b/c": b"c"}
    return Launch("file", noise(1, mib * MIB)), Launch("folder", files), Launch("release", files, [])


def under_way(launch, path, options=""):
    run = launch.fetch(path, f"--down-mbit 12 {options}")
    assert until(lambda: any(it["done_bytes"] for it in run.said("progress")), 30), run
    return run


@situation
def a_source_rots_while_its_state_folder_is_full():
    launch, disk = Launch("patch", noise(1, 4 * MIB), serve=False), small_disk("disk", 1)
    launch.serve("--up-mbit 8")
    seeder = Run(f"seed {launch.manifest} {shutil.copy('patch', 'copy')} --state disk/state")
    assert until(lambda: any(it["links"] for it in seeder.said("progress")), 20), seeder
    subprocess.run(["cp", "/dev/zero", disk / "filler"], stderr=subprocess.DEVNULL)
    rot("copy", 5)
    launch.install("out")
    assert seeder.until("damaged"), seeder
    time.sleep(5)
    expect("X12", seeder.process.poll() is None, "it runs on", seeder)
    (disk / "filler").unlink()
    expect("F6", until(lambda: launch.is_at("copy"), 20), "and has repaired its copy once there is room", seeder)


@situation
def a_download_is_tidied_away():
    """A cleaner or a virus scanner strikes. The run may fail, but it may not lie, and the next must finish."""

    def largest(name):
        return max((it for top in Path(".").glob(f"{name}*") for it in [top, *top.rglob("*")] if it.is_file()), key=os.path.getsize)

    mishaps = {
        "deleted": lambda name: largest(name).unlink(),
        "emptied": lambda name: os.truncate(largest(name), 0),
        "stateless": lambda name: subprocess.run(f"rm -rf {name}.state {name}/.patchswarm/state", shell=True),
        "gone": lambda name: subprocess.run(f"rm -rf {name} {name}.*", shell=True),
    }
    for launch in every_kind(4):
        for what, strike in mishaps.items():
            run = under_way(launch, name := f"{what}-{launch.name}")
            strike(name)
            code = run.code(40)
            expect("X1", code is not None and (code > 0 or code == 0 and launch.is_at(name)), f"{name}: it ends, and truthfully", run)
            expect("5d", (run := launch.fetch(name)).code() == 0 and launch.is_at(name), f"{name}: the next run finishes", run)


@situation
def the_outputs_name_is_taken_meanwhile():
    for launch in every_kind(4)[:2]:
        run = under_way(launch, name := f"{launch.name}.got")
        Path(name).write_bytes(mine := noise(9, 100) + name.encode())
        expect("1f", run.code() == 5 and is_anywhere(".", mine), f"{name}: the player's file is kept, with exit 5", run)


@situation
def few_open_files():
    """A session on macOS may open 256."""
    files = {f"{number % 20}/{number}": noise(number, 4000) for number in range(1500)}
    for launch in Launch("folder", files, serve=False), Launch("release", files, [], serve=False):
        few = ["prlimit", "--nofile=256:256"]
        launch.serve(before=few)
        run = launch.fetch(name := f"{launch.name}.got", before=few)
        expect("5a", run.code() == 0 and launch.is_at(name), f"a {launch.name} of 1,500 files arrives", run)


@situation
def a_limit_on_the_size_of_files():
    for launch in every_kind(4):
        run = launch.fetch(name := f"{launch.name}.got", before=["prlimit", f"--fsize={MIB}"])
        expect("X7 X8", run.code() in (1, 8) and run.said("error"), f"{name}: it says what is wrong", run)
        expect("5d", (run := launch.fetch(name)).code() == 0 and launch.is_at(name), f"{name}: the next run finishes", run)


@situation
def a_new_build_is_copied_over_a_served_one():
    launch = Launch("patch", noise(1, 8 * MIB), serve=False)
    launch.serve("--up-mbit 16")
    ways = {"cp": shutil.copy, "mv": lambda new, copy: os.replace(shutil.copy(new, "draft"), copy)}
    Path("new").write_bytes(noise(2, 6 * MIB))
    for name, put in ways.items():
        seeder = Run(f"seed {launch.manifest} {shutil.copy('patch', name)} --listen {address()}")
        assert until(lambda: any(it["links"] for it in seeder.said("progress")), 20), seeder
        put("new", name)
        run = launch.fetch(f"{name}.got")
        expect("2b 3a", run.code() == 0 and not run.said("expelled"), f"after {name}, the seeder sends nothing bad", run)
        expect("F6", Path(name).read_bytes() == Path("new").read_bytes(), "and leaves the new build alone", seeder)
        seeder.kill()
