"""Orders and changes that come at awkward moments for a launcher."""

import os
import socket
import time
from pathlib import Path

from .bench import MIB, Launch, expect, noise, situation, until, web
from .launchers import STOPPED, Job, load
from .mishaps import every_kind, under_way


def bytes_under(name):
    return sum(it.stat().st_size for top in Path(".").glob(f"{name}*") for it in [top, *top.rglob("*")] if it.is_file())


@situation
def orders_while_the_manifest_is_fetched():
    silent = socket.create_server(("127.0.0.1", 0))
    for launch in every_kind(8):
        run = under_way(launch, name := f"got-{launch.name}")
        run.process.terminate()
        assert run.code() == STOPPED and bytes_under(name) > MIB, run
        launch.manifest = f"http://127.0.0.1:{silent.getsockname()[1]}/manifest"
        for order in "stop", "cancel":
            run = launch.fetch(name, f"--commands --publisher {launch.publisher}")
            time.sleep(1)
            run.order(command=order)
            is_right = run.code(5) == STOPPED and (bytes_under(name) > MIB) == (order == "stop")
            expect("L4" if order == "stop" else "L5", is_right, f"{name}: `{order}` does as it always does", run)


@situation
def a_launcher_changes_its_folder():
    library, home = load(), os.getcwd()
    os.mkdir("elsewhere")
    for launch in every_kind(4):
        job = Job(library, launch, name := f"{launch.name}.got", down=12_000_000)
        assert until(lambda: job.event(100).done, 30)
        os.chdir("elsewhere")
        code = job.ending()
        os.chdir(home)
        expect("C3", code == 0 and launch.is_at(name) and not os.listdir("elsewhere"), f"{name} arrives where it was asked for", code)


@situation
def a_limit_over_many_mirrors():
    launch, mirrors = Launch("patch", noise(1, 64 * MIB), serve=False), " ".join(f"--mirror {web()}/patch" for _ in range(6))
    launch.serve("--up-mbit 3")
    run = launch.fetch("out", f"{mirrors} --min-mbit 100 --down-mbit 40 --commands")
    assert until(lambda: any(it["totals"]["mirror_bytes"] > 4 * MIB for it in run.said("progress")), 30), run

    def mbit(after_s, over_s):
        def carried():
            return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])

        time.sleep(after_s)
        before = carried()
        time.sleep(over_s)
        return 8e-6 * (carried() - before) / over_s

    run.order(command="set_limits", down_mbit=4)
    expect("L7 M3", (rate := mbit(4, 30)) < 4.5, "a limit that is lowered holds for the swarm and six mirrors", rate)
    run.order(command="pause")
    expect("L2", (rate := mbit(6, 5)) < 0.5, "a pause holds for mirrors too", rate)
