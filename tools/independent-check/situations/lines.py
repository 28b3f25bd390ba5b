"""Networks that change, or are odd."""

import socket
import subprocess
import threading
import time
from contextlib import suppress

from histories.recorder import network

from .bench import MIB, Launch, Run, address, expect, lay, must, noise, situation, until


def sh(line, place=None):
    subprocess.run(place.inside(["sh", "-c", line]) if place else ["sh", "-c", line], check=True)


def rule(text):
    sh(f"nft 'add table inet odd; add chain inet odd in {{ type filter hook input priority 0; }}; add rule inet odd in {text}'")


@situation
def only_ipv6():
    sh("ip addr add 2001:db8::1/128 dev lo nodad")
    rule("meta nfproto ipv4 drop")
    launch = Launch("patch", noise(1, 4 * MIB), at="[2001:db8::1]:7400")
    expect("N1", (run := launch.fetch("a")).code(30) == 0 and launch.is_at("a"), "a player finishes", run)
    rule("meta l4proto udp drop")
    expect("N1", (run := launch.fetch("b")).code(40) == 0 and launch.is_at("b"), "so does one with no UDP", run)


@situation
def large_packets_begin_to_vanish():
    """As when a VPN comes up, and nothing reports its smaller packets."""
    sh("ip link set lo mtu 1500")
    launch = Launch("patch", noise(1, 16 * MIB))
    run = launch.fetch("a", "--down-mbit 16")
    assert until(lambda: any(it["done_bytes"] > 2 * MIB for it in run.said("progress")), 30), run
    sh("ip link set lo mtu 1280")
    expect("5a", run.code(60) == 0, "a download goes on", run)
    expect("5a", (run := launch.fetch("b")).code(60) == 0, "and a new one finishes", run)


@situation
def a_player_changes_its_address():
    network.make_router()
    place = network.Place(1, up=5, down=20, nat="cone")
    launch = Launch("patch", noise(1, 24 * MIB), options="--block-size 16KiB", at=f"{network.CORE}:7400")
    run = launch.fetch("out", before=place.inside([]))
    assert until(lambda: any(it["done_bytes"] > 2 * MIB for it in run.said("progress")), 30), run
    line = "$(ip -o link | awk -F'[:@ ]+' '$2 != \"lo\" { print $2 }')"
    sh(f"ip addr flush dev {line}", place)
    time.sleep(4)
    sh(f"ip addr add 10.0.1.77/24 dev {line}; ip route add default via 10.0.1.1", place)
    expect("5a", run.code(60) == 0 and launch.is_at("out"), "after four seconds off line, it finishes from another", run)


@situation
def a_player_that_starts_off_line():
    network.make_router()
    place = network.Place(1, up=5, down=20, nat="cone")
    launch = Launch("patch", noise(1, 2 * MIB), options="--block-size 16KiB", at=f"{network.CORE}:7400")
    line = "$(ip -o link | awk -F'[:@ ]+' '$2 != \"lo\" { print $2 }')"
    sh(f"ip addr flush dev {line}", place)
    run = launch.fetch("out", before=place.inside([]))
    expect("E3 E4", run.until("stalled", 12, reason="origin_down"), "it says that no origin answers", run)
    sh(f"ip addr add 10.0.1.77/24 dev {line}; ip route add default via 10.0.1.1", place)
    expect("5a", run.code(40) == 0, "and finishes once it is on line", run)


@situation
def a_relays_limit():
    network.make_router()
    giver, taker = (network.Place(number, up=20, down=20, nat="symmetric") for number in (1, 2))
    launch = Launch("patch", noise(1, 16 * MIB), options="--block-size 16KiB", at=f"{network.CORE}:7400", serve=False)
    launch.serve("--upload-budget 1 --relay-mbit 2")
    assert launch.fetch("patch", "--linger 10m", before=giver.inside([])).until("saved")
    run = launch.fetch("out", before=taker.inside([]))
    assert until(lambda: any(it["done_bytes"] > 2 * MIB for it in run.said("progress")), 45), run
    before = run.said("progress")[-1]["totals"]["received_bytes"]
    time.sleep(15)
    mbit = 8e-6 * (run.said("progress")[-1]["totals"]["received_bytes"] - before) / 15
    assert mbit > 0.6, f"the relay was not used: {mbit}"
    expect("N7", mbit < 2.2, f"a player sends no more than --relay-mbit 2 through it: {mbit:.2f}")


def forward(to):
    """Passes TCP on from another address, as a hostile relay could."""
    door = socket.create_server(("127.0.0.2", 0))

    def carry(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def serve():
        while True:
            ends = door.accept()[0], socket.create_connection(tuple(to.split(":")))
            for pair in ends, ends[::-1]:
                threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return "{}:{}".format(*door.getsockname())


@situation
def a_relay_is_dialled_at_another_address():
    lay(".", {"patch": noise(1, MIB)})
    must(f"publish patch --origin {address()} --out keys --key-interval 1s")

    def peer(verb, name, options):
        key = must(f"identity --state {name}")
        lay(name, {"given": must(f"ticket keys/patch.manifest {key} --key keys/admission.key --seeder").encode()})
        return key, Run(f"{verb} keys/patch.manifest {options} --state {name} --ticket {name}/given")

    key, seeder = peer("seed", "seeder", f"patch --listen {(at := address())}")
    assert seeder.until("started"), seeder
    rule("meta l4proto udp drop")
    runs = [peer("get", name, f"--output {name}.got --peer {key}@{it}")[1] for name, it in (("direct", at), ("diverted", forward(at)))]
    assert runs[0].code(40) == 0, runs[0]
    runs[1].code(10)
    expect("N7", not any(it["links"] for it in runs[1].said("progress")), "it does not take that client", runs[1])
