"""Amendments and withdrawals, as a publisher meets them."""

import os
import shutil
import signal
import time
from pathlib import Path

from histories.recorder.disks import Ext4

from .bench import MIB, Launch, Run, address, expect, lay, must, noise, situation, until, web
from .polluters import polluter


@situation
def several_releases():
    """One origin serves two releases through an expulsion, an amendment, a withdrawal and power cuts."""
    v1 = Launch("v1", {"a": noise(1, 8 * MIB)}, [], serve=False)
    v2 = Launch("v2", {"a": noise(2, 8 * MIB)}, [], f"--keys {v1.keys}", at=v1.at, serve=False)
    disk, publisher = Ext4(Path("disk").absolute()), f"--publisher-key {v1.keys}/publisher.key"
    for launch in v1, v2:
        launch.manifest = shutil.copy(launch.manifest, f"{launch.name}.manifest")

    def serve(first, second):
        line = f"origin {first.public}/release.manifest {first.public} --also {second.public} --key {v1.keys}/origin-0.key"
        origin = Run(f"{line} --state disk/state --up-mbit 32")
        until(lambda: len(origin.said("started")) == 2 or origin.process.poll() is not None, 20)
        return origin

    def restart(origin, *order):
        origin.kill()
        disk.cut_power()
        # The publisher's commands write there too, and the origin must go by what it has kept itself.
        for file in Path(v1.public).glob("*.statement*"):
            file.unlink()
        return serve(*order)

    origin, began = serve(v1, v2), time.monotonic()
    runs = [it.fetch(f"first-{it.name}") for it in (v1, v2)]
    expect("U11", [it.code() for it in runs] == [0, 0] and v1.is_at("first-v1") and v2.is_at("first-v2"), "both are served", runs[1])
    expect("U11", time.monotonic() - began > 0.9 * 16 * MIB * 8 / 32e6, "within one limit")
    (key, attacker), victim = polluter(v1, "rival", "corrupt"), v1.fetch("victim", "--down-mbit 8")
    assert origin.until("expelled", culprit=key), origin
    attacker.kill(), victim.kill()
    origin = restart(origin, v2, v1)
    expect("U11 4b", until(lambda: any(it["expelled"] for it in origin.said("progress")), 5), "a culprit outlasts a new order", origin)
    must(f"amend {v1.manifest} {publisher} --add-origin {(never_started := address())}")
    origin = restart(origin, v2, v1)
    expect("U11 W2", (run := v1.fetch("amended")).code(20) == 0, "it starts again after an amendment", f"{run}; {origin}")
    run = Run(f"withdraw {v1.manifest} {publisher}")
    expect("W11", run.code() == 7 and never_started in run.text.split("error:")[-1], "`withdraw` names the origin that is silent", run)
    os.remove(f"{v1.manifest}.statement")
    for number, order in enumerate([None, (v1, v2), (v2, v1)]):
        origin = restart(origin, *order) if order else origin
        codes = [it.fetch(f"late-{number}-{it.name}").code(20) for it in (v1, v2)]
        expect("U11 W2", codes == [11, 0], f"after {number} power cuts one is withdrawn, and the other goes on", f"{codes}; {origin}")


@situation
def statements_with_no_swarm():
    url = web()
    launch = Launch("patch", noise(1, 2 * MIB))
    lay(".", {f"{it}/patch.manifest": Path(launch.manifest).read_bytes() for it in ("beside", "alone")})
    must(f"withdraw {launch.manifest} --publisher-key {launch.keys}/publisher.key")
    launch.origin.kill()
    shutil.copy(f"{launch.manifest}.statement", "beside")
    for number, manifest in enumerate(["beside/patch.manifest", f"{url}/beside/patch.manifest --publisher {launch.publisher}"]):
        run = Run(f"get {manifest} --output {number}")
        expect("W7", run.code(15) == 11, f"a withdrawal beside {manifest.split()[0]} is obeyed", run)
    shutil.copy(f"{launch.manifest}.statement", "patch.statement")
    run = Run(f"get alone/patch.manifest --output out --mirror {url}/patch")
    expect("W7", run.code(15) == 11 and not Path("out").exists(), "so is one on a mirror", run)


@situation
def a_moved_origin():
    launch, new = Launch("patch", noise(1, MIB)), address()
    publisher = f"{launch.manifest} --publisher-key {launch.keys}/publisher.key"
    must(f"amend {publisher} --move-origin 0={new}")
    launch.origin.kill()
    launch.serve()
    expect(
        "W6", (run := launch.fetch("out")).code(20) == 0 and launch.origin.said("started")[0]["listen"][-4:] == new[-4:], "it serves", run
    )
    for number in 1, 2:
        expect("W1", (run := Run(f"withdraw {publisher}")).code() == 0, f"withdrawal {number} reaches it", run)


@situation
def mirrors_by_amendment():
    url = web()
    for launch in Launch("patch", noise(1, 2 * MIB)), Launch("v1", {"a": noise(1, 2 * MIB)}, []):
        publisher, mirror = f"{launch.manifest} --publisher-key {launch.keys}/publisher.key", f"{url}/{launch.public}"
        must(f"amend {publisher} --add-mirror {mirror}")
        launch.origin.process.send_signal(signal.SIGSTOP)
        run = launch.fetch(f"{launch.name}.got", "--unconfirmed" * launch.is_release)
        expect("W8", run.code(15) == 0, f"an added mirror serves {launch.name}", run)
        for saved in run.said("saved"):
            reasons = [it["reason"] for it in run.said("mirror_used")]
            is_true = saved["swarm_bytes"] < MIB and saved["mirror_bytes"] >= 2 * MIB and len(set(reasons)) == len(reasons) > 0
            expect("E7", is_true, "the events say where the bytes came from", run)
        launch.origin.process.send_signal(signal.SIGCONT)
        expect("W8", (run := Run(f"amend {publisher} --remove-mirror {mirror}")).code() == 0, "and can be removed", run)


@situation
def a_kill_just_after_a_withdrawal():
    """Its disk syncs slowly, as a busy one does."""
    launch = Launch("patch", noise(1, MIB), serve=False)
    origin = launch.serve(before=["strace", "-f", "-D", "-o", os.devnull, "-e", "fsync", "-e", "inject=fsync:delay_enter=300ms"])
    Run(f"withdraw {shutil.copy(launch.manifest, 'publishers')} --publisher-key {launch.keys}/publisher.key")
    assert origin.until("withdrawn"), origin
    origin.kill()
    time.sleep(1)
    launch.serve()
    expect("W2", (run := launch.fetch("out")).code(15) == 11, "an origin that said `withdrawn` has not forgotten it", run)
