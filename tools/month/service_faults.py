"""One fault in each scene, at a small studio's service."""

import json
import os
import shutil
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

from processes import Process, check, run, start, until
from small import PORTS, Cdn, Small, StandIn, request, with_clock
from world import TOP, ask, call, make_certificate

FAULTY_SYNC = """
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && !strcmp(strrchr(path, '/'), "/records")) {
        if (!access("syncs-fail", F_OK)) return errno = EIO, -1;
        while (!access("syncs-hang", F_OK)) close(creat("has-hung", 0600)), sleep(1);
    }
    return syscall(SYS_fsync, file);
}
"""


def with_faulty_syncs() -> str:
    """For `env`. Syncs of the records' folder fail or hang while a file of that name exists."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "sync.so", "-xc", "-"], input=FAULTY_SYNC, text=True, check=True)
    return f"LD_PRELOAD={os.getcwd()}/sync.so"


def replace_setting(old: str, new: str) -> None:
    Path("patchswarm.toml").write_text(Path("patchswarm.toml").read_text().replace(old, new))


def stored_records() -> None:
    """What 8d381e4a wrote. crates/cli/tests/stored/make-service says what that is."""
    call(f"tar -xzf {TOP}/crates/cli/tests/stored/8d381e4a-service.tar.gz")
    Cdn("www", 8000)
    operator, known = "Bearer " + Path("keys/operator.token").read_text().strip(), Path("ann.machine").read_text().strip()
    seeder = run("identity --state seeder/state")

    def ticket(account: str, peer: str = seeder) -> str:
        token = Path(f"{account}.token").read_text().strip()
        return request(PORTS[0], "/v1/ticket", f"Bearer {token}", {"peer": peer, "channel": "live"})[1].get("error", "given")

    # The second time, a backup in the old format has replaced what the first has written.
    for _ in range(2):
        server = start("serve --key keys/origin-0.key --state origin --no-http --json")
        server.expect("started")
        until(lambda: request(PORTS[0], "/health")[0] == 200, "a healthy service", pause_s=0.1)
        answers = [*map(ticket, ["bob", "eve", "cat", "fay", "ann"]), ticket("ann", known)]
        check(answers == ["banned", "banned", "given", "given", "too_many_machines", "given"], f"{answers}")
        check("(revoked)" in start("serve --join http://127.0.0.1:7443 --token-file keys/join.token --state seeder --json").end(4), "it joined")
        bans = {it["account"]: len(it["culprits"]) for it in request(PORTS[0], "/v1/bans", operator)[1]["bans"]}
        check(bans == {"bob": 0, "eve": 1, f"seeder {seeder}": 0}, f"{bans}")
        until(lambda: json.loads(run("launch --json"))["players"]["finished"] == 4, "the figures", pause_s=0.2)
        check(json.loads(run("launch --least-mbit 40 --json"))["least_mbit"] == 40, "no order is taken")
        server.stop()
        shutil.copy("earlier-rules", "records/rules")


def failing_records() -> None:
    game = Small()
    game.push("1")
    server, seeder = game.serve(environment=with_faulty_syncs()), StandIn("seeder")
    run("ban ann")
    order = {"account": "bob", **game.operate("orders", {})}
    Path("syncs-fail").touch()
    check([game.operate("ban", order).get("error") for _ in range(3)] == ["records_down"] * 3, "a ban that is not synced is confirmed")
    Path("syncs-fail").unlink()
    run("launch --least-mbit 500")

    # The share is away at a start. Only the service waits for it.
    for folder in ["nowhere", "mount-point"]:
        server.stop()
        game.link(0, folder)
        server = game.start()
        server.expect("started")
        until(lambda: "records_down" in game.warnings(), "a warning", pause_s=0.1)
        answers = [game.ticket("ann"), seeder.beat(0), game.operate("ban", {"account": "cat"})["error"]]
        check(answers == ["records_down"] * 3 and not os.listdir("mount-point"), f"{answers}")

    # Only the rules were backed up. The settings get a least speed, and lose it again.
    shutil.copy("records/rules", "mount-point")
    for old, new, mbit in [("[service]\n", "[service]\nleast_mbit = 20\n", 20), ("least_mbit = 20\n", "", 0)]:
        replace_setting(old, new)
        server.stop()
        server = game.serve()
        until(lambda: json.loads(Path("mount-point/rules").read_text())["least_speed"]["has_ended"], "the end of the order", pause_s=0.1)
        check(game.operate("launch")["least_mbit"] == mbit, "the operator's old speed holds")
    check(game.ticket("ann") == "banned" and "unbanned" in run("unban ann") and game.ticket("ann") == "given", "the ban stays")


def public_records() -> None:
    cdn = Cdn("www", 8000)
    line = f"init --store www/sky --product sky --url {cdn.url}/sky --origin 127.0.0.1:7400 --service http://127.0.0.1:7443 --json"
    check("everyone can read" in run(f"{line} --records www/records", 2), "init does not say why")
    run(f"{line} --records records")
    shutil.copytree("records", "www/records", dirs_exist_ok=True)
    replace_setting('"records"', '"www/records"')
    start("serve --keys keys --state service --http 127.0.0.1:7480 --json")
    until(lambda: "everyone can read" in str(request(7480, "/health")[1]), "a warning", pause_s=0.1)
    check(request(PORTS[0], "/health")[0] == 503, "the service goes on with public records")


def bans_without_the_cdn() -> None:
    game = Small()
    game.push("1", "beta", options="--earlier 0")
    run("promote 1 --to live")
    Path("by-hand").write_text(f"eu {game.pin}@127.0.0.1:7600\n")
    run("list-seeders www/beta.channel by-hand --key keys/publisher.key")
    server = game.serve()
    Path("seeder/service/enrolment").mkdir(parents=True)
    line = "serve --join http://127.0.0.1:7443 --token-file keys/join.token --state seeder --listen 127.0.0.1:7500 --http 127.0.0.1:7470"
    start(f"{line} --json").expect("started")
    until(lambda: "not_saved" in request(7470, "/health")[1].get("warnings", []), "a warning of the note", pause_s=0.1)
    Path("seeder/service/enrolment").rmdir()
    until(Path("seeder/service/enrolment").is_file, "another try at the note")
    game.update("ann")

    # The seeder gets the ban from the service, and `live` gets it though `beta` cannot.
    game.cdn.hidden = lambda name: name.endswith(".seeders")
    run("ban ann")
    lists = [Path(it) for it in ["seeder/service/list", "origin-0/service/list", "www/live.channel.seeders"]]
    # The last mark stands just before the signature.
    until(lambda: all(map(Path.exists, lists)) and len({it.read_bytes()[-72:-64] for it in lists}) == 1, "the ban in every list", pause_s=0.1)

    # Her own copy of the site has no list. The origin starts with neither the CDN nor the records.
    shutil.copytree("www", "hers", ignore=shutil.ignore_patterns("*.seeders", "objects"))
    game.cdn.hidden = lambda _: True
    server.stop()
    game.link(0, "nowhere")
    game.start().expect("started")
    Path("ann/pak").unlink()
    update = game.begin("ann", Cdn("hers", 8001).url)
    until(lambda: update.said("turned_away") or update.said("saved"), "the origin's answer")
    check(not update.said("saved"), "a banned account has got the game")
    game.link(0, "records")
    until(lambda: game.ticket("bob") == "given", "a ticket while the CDN is down", pause_s=0.1)


def a_cut_off_origin() -> None:
    game = Small(2)
    game.push("1")
    for number in range(2):
        game.serve(number)
    game.link(0, "nowhere")
    run("ban ann")
    until(Path("origin-0/service/list").exists, "the ban at the origin that has no records", pause_s=0.1)


def a_forger_and_a_failing_disk() -> None:
    """The origin cannot save the proof, and the records are well."""
    game = Small()
    game.push("1", size=4 << 20)
    Path("origin-0/state/evidence").mkdir(parents=True)
    call("mount --bind -o ro origin-0/state/evidence origin-0/state/evidence")
    server = game.serve(options="--up-mbit 20")
    game.update("guest")
    Path("eve.token").write_text(game.token("eve"))
    peer = f"{game.cdn.url}/live.channel --publisher {game.pin} --output eve --login-file eve.token --linger 1h"
    plot = "--attack corrupt --patch origin-0/objects --from-us 0 --seed 1 --coven coven --admission-key keys/admission.key"
    Process(f"patchswarm-lab attacker {peer} {plot}")

    # A forger is caught only once somebody has asked it for a block.
    def is_caught() -> bool:
        Path("guest/pak").unlink()
        game.update("guest")
        return "proofs are kept in memory only" in Path(server.log.name).read_text()

    until(is_caught, "the origin's proof")
    until(lambda: game.ticket("eve") == "banned", "the forger's ban", pause_s=0.2)


def a_hung_write() -> None:
    """The server's own write of the rules never returns."""
    game = Small()
    game.push("1")
    game.serve(environment=with_faulty_syncs())
    backup = Path("records/rules").read_bytes()
    check(game.ticket("ann") == "given", "there is no ticket")
    run("ban bob")
    Path("syncs-hang").touch()
    Path("backup").write_bytes(backup)
    Path("backup").rename("records/rules")
    until(Path("has-hung").exists, "the write")
    # Rules that were read before that are stale by now.
    time.sleep(6)
    until(lambda: [game.ticket("ann"), game.ticket("bob")] == ["given", "banned"], "answers beside a write that hangs", pause_s=1)


def another_games_state() -> None:
    """A machine goes from a staging game to the real one, and keeps its state folder."""
    game = Small()
    game.push("1")
    server = game.serve()
    run("ban ann")
    server.stop()
    for folder in ["www", "records", "keys"]:
        shutil.rmtree(folder)
    Path("patchswarm.toml").unlink()
    game.pin = json.loads(run(game.init))["game"]
    game.push("1")
    game.serve()
    check(game.ticket("ann") == "given", "the other game's ban holds")


def a_former_keys_ledger() -> None:
    """The service goes by the origin's ledger, and not by whatever lies in the store."""
    game = Small()
    game.push("1")
    shutil.copytree("www", "thief/www")
    shutil.copy("patchswarm.toml", "thief")
    run("identity --state new")
    run("promote 1 --to live --publisher-key new/identity.key --previous-key keys/publisher.key")
    run("push build-1 --to live --version stolen --force --config thief/patchswarm.toml --publisher-key keys/publisher.key")
    game.serve()
    shutil.copy("thief/www/ledger", "www/ledger")
    game.cdn.asked.clear()
    until(lambda: game.cdn.asked["ledger"] > 3, "three reads of that ledger")
    check(game.operate("launch")["version"] == "1", "the service has taken a former key's ledger")


def tell_the_time(port: int) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", port))
        while True:
            asked, caller = server.recvfrom(1024)
            now = struct.pack("!Q", int((time.time() + 2_208_988_800) * 2**32) % 2**64)
            server.sendto(bytes([0x24, 2, 0, 0xEC]) + bytes(12) + now + asked[40:48] + now + now, caller)


def a_wrong_clock() -> None:
    for port in range(12300, 12303):
        threading.Thread(target=tell_the_time, args=[port], daemon=True).start()
    game = Small(options=" ".join(f"--time-server ntp://127.0.0.1:{it}" for it in range(12300, 12303)))
    game.push("1")
    now = int(time.time())

    def is_refused() -> bool:
        answer = game.ticket("ann", exp=now - 3600)
        check(answer != "given", "an expired token has got a ticket")
        return answer == "token_expired"

    for role in ["--key keys/origin-0.key --state origin", "--keys keys --state service"]:
        server = Process(f"env {with_clock(-7200)} patchswarm serve {role} --no-http")
        until(is_refused, "the refusal of an expired token", pause_s=0.1)
        game.wait_for_health()
        check(game.ticket("bob", nbf=now) == "given", "a fresh token is refused")
        server.stop()


def over_ipv6() -> None:
    cdn = Cdn("www", 8000)
    Path("hosts").write_text("127.0.0.1 eu.example.com\n::1 us.example.com\n")
    call("mount --bind hosts /etc/hosts")
    make_certificate()
    os.environ["SSL_CERT_FILE"] = os.path.abspath("fullchain.pem")
    run(f"init --store www --product sky --url {cdn.url} --origin us.example.com:7400 --records records")
    start("serve --keys keys --state service --tls-cert fullchain.pem --tls-key privkey.pem --no-http")
    for host in ["eu", "us"]:
        until(lambda: ask(f"https://{host}.example.com:7443/health")[0] == 200, f"an answer at {host}'s address", pause_s=0.1)


def figures() -> None:
    """The game begins on its beta. A player who goes back with a rollback counts under the release that it gets."""
    game = Small()
    server = game.serve()
    game.push("1", "beta", options="--wait 2m")
    run("promote 1 --to live")
    game.push("2")
    game.push("3", "beta")
    game.update("ann")
    launch = game.operate("launch")
    check((launch["version"], launch["players"]["finished"]) == ("2", 1), f"{launch}")
    until(lambda: request(7480, "/api/launch")[1].get("patch") == launch["patch"], "the live release on the dashboard", pause_s=0.1)
    server.stop()
    game.serve()
    Path("ann/pak").unlink()
    game.update("ann")
    run("rollback live --release 2")
    check(game.update("ann")["version"] == "1", "the rollback has not come")
    counts = [game.operate(f"launch?release={it}")["players"]["finished"] for it in "12"]
    check(counts == [1, 1], f"{counts}")


def a_stuck_folder() -> None:
    game, alone = Small(), "--no-base --earlier 0"
    server = game.serve()
    first = game.push("1", options=f"{alone} --wait 2m")
    until(Path(f"origin-0/releases/{first}/whole").exists, "the origin's copy")
    call(f"mount --bind -o ro origin-0/releases/{first} origin-0/releases/{first}")
    second, _ = [game.push(it, options=alone) for it in "23"]
    server.expect("dropped", patch=second)
    check(sum(it.stat().st_size for it in Path("origin-0/objects").glob("*/*")) < 150_000, "old objects stay")
    check("not_deleted" in game.warnings() and not server.said("dropped", patch=first), "the failure is not reported")
    Process(f"umount origin-0/releases/{first}").end()
    server.expect("dropped", patch=first)
    check("not_deleted" not in game.warnings(), "the warning stays")


def a_withdrawn_beta() -> None:
    """Its channel still names it when another origin's key is revoked."""
    game = Small(2)
    game.push("1")
    beta = game.push("2", "beta")
    first, second = [game.serve(it) for it in range(2)]
    first.expect("started", patch=beta)
    peer = second.expect("started", patch=beta)["peer"]
    run("withdraw 2 --reason bad")
    line = f"revoke {peer}"
    run(line, 7)
    second.stop()
    game.start(1)
    until(lambda: start(line).child.wait() == 0, "the end of the revocation", pause_s=0.5)
    first.expect("started", patch=game.push("3"))


OF_RECORDS = [stored_records, failing_records, public_records, a_hung_write, another_games_state]
OF_BANS = [bans_without_the_cdn, a_cut_off_origin, a_forger_and_a_failing_disk, a_former_keys_ledger]
SCENES = {it.__name__: it for it in [*OF_RECORDS, *OF_BANS, a_wrong_clock, over_ipv6, figures, a_stuck_folder, a_withdrawn_beta]}
