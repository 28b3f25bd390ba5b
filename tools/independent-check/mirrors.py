"""Lying mirrors cost only time (docs/guide/cdn.md), and a withdrawal stops a launch and deletes nothing (docs/guide/rollouts.md)."""

import os
import re
import shutil
import signal
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import MIB, Run, expect, free_address, main, publish, read, tree, write

LIES = ("flip", "short", "shifted", "whole", "endless", "loop", "silent")


class Mirror(BaseHTTPRequestHandler):
    """Serves /MANNER/PATH from the current folder."""

    def do_GET(self):
        _, manner, path = self.path.split("/", 2)
        data = read(path)
        if data is None:
            return self.send_error(404)
        wanted = re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        first, last = map(int, wanted.groups()) if wanted else (0, len(data) - 1)
        body = data[first : last + 1]
        self.send_response(302 if manner == "loop" else 206 if wanted and manner != "whole" else 200)
        self.send_header("Location", self.path)
        self.send_header("Content-Range", f"bytes {first}-{last}/{len(data)}")
        self.end_headers()
        with suppress(OSError):
            time.sleep(60 * (manner == "silent"))
            self.wfile.write({"true": body, "flip": body[:-1] + bytes([body[-1] ^ 1]), "short": body[:-1],
                              "shifted": body[1:] + b"?", "whole": data[::-1]}.get(manner, b""))
            while manner == "endless":
                self.wfile.write(bytes(MIB))

    def log_message(self, *_):
        pass


def serve():
    server = ThreadingHTTPServer(("127.0.0.1", 0), Mirror)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def lying_mirrors():
    patch, url = os.urandom(20 * MIB + 1), serve()
    write("patch", patch)
    address = publish("patch", "a")
    alone = {lie: Run(f"get a/patch.manifest --output {lie} --mirror {url}/{lie}/patch") for lie in LIES}
    liars = " ".join(f"--mirror {url}/{lie}/patch" for lie in LIES)
    mixed = Run(f"get a/patch.manifest --output mixed {liars} --mirror {url}/true/patch")
    expect(mixed.code() == 0 and read("mixed") == patch, "one true mirror among seven liars is enough", mixed)
    for lie, run in alone.items():
        expect(run.until("mirror_failed", 30) and not run.said("saved") and read(lie) is None, f"'{lie}' is named, and nothing is saved", run)
    Run(f"origin a/patch.manifest patch --key a/origin-0.key --listen {address} --up-mbit 80")
    for lie, run in alone.items():
        expect(run.code() == 0 and read(lie) == patch, f"'{lie}': the swarm then finishes it", run)


def lying_mirrors_of_a_release():
    url, files = serve(), {"a": os.urandom(9 * MIB), "b/c": os.urandom(999)}
    for name, data in files.items():
        write(f"new/{name}", data)
    publish("new", "r", "--level 1", "release")
    write("game/a", b"old")
    line = f"update r/public/release.manifest --install game --unconfirmed --mirror {url}/flip/r/public"
    run = Run(line)
    expect(run.until("mirror_failed", 30) and run.code(3) is None and tree("game") == {"a": b"old"}, "a liar changes nothing", run)
    run = Run(f"{line} --mirror {url}/true/r/public")
    expect(run.code() == 0 and tree("game") == files, "a true mirror beside it installs the game", run)


def withdrawal():
    patch, url = os.urandom(24 * MIB), serve()
    write("patch", patch)
    write("other", patch[::-1])
    address = publish("patch", "a")
    publish("other", "same-keys", "--keys a")
    publish("other", "stranger")
    # Players read the manifest from a folder where no statement will be written.
    write("m", read("a/patch.manifest"))
    serve_it = f"origin m patch --key a/origin-0.key --listen {address}"
    origin, seeder = Run(serve_it), Run("seed m patch")
    done = Run("get m --output done --linger 10m")
    done.until("saved")
    Run("withdraw same-keys/patch.manifest --publisher-key a/publisher.key").code()
    forged = Run(f"withdraw m --publisher-key stranger/publisher.key {seeder.contact()}")
    expect(forged.code() in (3, 4), "another publisher cannot withdraw it", forged)
    shutil.copy("same-keys/patch.manifest.statement", "patch.statement")
    origin.kill()
    replayed = Run(f"get m --output replayed --mirror {url}/true/patch --down-mbit 30")
    expect(replayed.code() == 0 and read("replayed") == patch, "a mirror cannot replay another patch's withdrawal", replayed)
    origin = Run(serve_it)

    players = {name: Run(f"get m --output {name} --down-mbit 2 {seeder.contact()}") for name in ("p0", "p1", "p2", "paused", "killed")}
    time.sleep(4)
    players["paused"].process.send_signal(signal.SIGSTOP)
    players.pop("killed").kill()
    origin.kill()
    order = Run(f"withdraw a/patch.manifest --publisher-key a/publisher.key --reason bad {seeder.contact()}")
    expect(order.code() == 7, "withdrawing through a seeder fails while the origin is down", order)
    time.sleep(3)
    players["paused"].process.send_signal(signal.SIGCONT)
    players["killed"] = Run(f"get m --output killed --down-mbit 2 {seeder.contact()}")
    for name, run in players.items():
        stopped = run.code(30) == 11 and run.said("withdrawn", reason="bad")
        expect(stopped and read(name) is None and read(name + ".partial"), f"{name} stops and keeps its download", run)
    expect(done.code(30) in (0, 11) and done.said("withdrawn") and read("done") == patch, "a lingering player keeps its file", done)
    origin = Run(serve_it)
    expect(origin.until("withdrawn", 30), "the origin hears of it when it is back", origin)
    origin.kill()
    seeder.kill()
    again = Run(f"get m --output p0 --mirror {url}/true/other")
    expect(again.code(30) == 11, "a player remembers it", again)
    shutil.copy("a/patch.manifest.statement", "patch.statement")
    lonely = Run(f"get m --output lonely --mirror {url}/true/patch")
    expect(lonely.code(30) == 11 and read("lonely") is None, "a player that reaches only a mirror hears of it", lonely)
    Run(serve_it).until("started")
    Run(f"amend m --publisher-key a/publisher.key --add-mirror {url}/true/patch").code()
    late = Run("get m --output late")
    expect(late.code(30) == 11 and read("late") is None, "a restarted origin tells a latecomer, even after an amendment", late)
    expect(read("patch") == patch, "the servers' file is still there")


def withdrawal_of_a_release():
    write("old/a", os.urandom(MIB))
    write("new/a", os.urandom(9 * MIB))
    address = publish("new", "r", "--from old --level 1", "release")
    write("m", read("r/public/release.manifest"))
    Run(f"origin m r/public --key r/origin-0.key --listen {address}")
    shutil.copytree("old", "game")
    run = Run("update m --install game --down-mbit 2")
    time.sleep(3)
    order = Run("withdraw r/public/release.manifest --publisher-key r/publisher.key")
    expect(order.code() == 0 and run.code(30) == 11 and tree("game") == tree("old"), "the update stops, and the old game is whole", run)


def amendment():
    patch, added = os.urandom(8 * MIB), free_address()
    write("patch", patch)
    address = publish("patch", "a")
    write("m", read("a/patch.manifest"))
    first = Run(f"origin m patch --key a/origin-0.key --listen {address} --up-mbit 1")
    player = Run("get m --output copy")
    time.sleep(2)
    order = Run(f"amend a/patch.manifest --publisher-key a/publisher.key --add-origin {added}")
    expect(order.code() == 0 and player.until("amended", 30), "a player hears of a new origin", order)
    first.kill()
    player.kill()
    Run(f"origin a/patch.manifest patch --key a/origin-1.key --listen {added}")
    player = Run("get m --output copy")
    expect(player.code() == 0 and read("copy") == patch, "and finishes from it after both were killed", player)


if __name__ == "__main__":
    main(lying_mirrors, lying_mirrors_of_a_release, withdrawal, withdrawal_of_a_release, amendment)
