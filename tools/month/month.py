"""A studio's month, on real processes. docs/guide/without-a-store.md walks through the same steps, and scripts/test-month runs this.

The studio has only the shipped commands and a static web server. The servers are started once, and players do not wait for them.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from players import Player, attacker
from processes import Event, Process, check, run, until, workplace
from studio import CHANNELS, MIB, Studio, write

LIVE = Path("www/live.channel")

# Half a minute for the game, so that the script can step in however late it runs. It then lifts the limit.
SLOWLY = "--down-mbit 4 --commands"

noise = random.Random(1).randbytes


def fetched(event: Event) -> int:
    return event["swarm_bytes"] + event["mirror_bytes"]


def wait_for_a_part(update: Process) -> int:
    return update.expect("progress", lambda it: it["verified_bytes"] >= MIB)["verified_bytes"]


class Month:
    def __init__(self) -> None:
        self.studio = Studio()
        self.attackers: set[str] = set()
        self.daily, self.tester, self.absent, self.late = (Player(self.studio, it) for it in ["daily", "tester", "absent", "late"])

    def the_day_before(self) -> None:
        game: dict[str, bytes | None] = {f"data/maps/{number}.map": noise(20_000) for number in range(40)}
        game |= {"bin/game": noise(MIB), "paks/world.pak": noise(14 * MIB), "data/rules.txt": b"speed = 1\n", "settings.ini": b"volume = 5\n"}
        self.studio.release("1.0", None, game)
        for channel in CHANNELS:
            self.studio.promote("1.0", channel)
        self.studio.start_servers()
        self.wait_until_all_is_well("1.0")

    def an_install_with_a_forger_and_a_crash(self) -> None:
        forger, key = attacker(self.studio, "corrupt")
        crashed = self.tester.begin(SLOWLY)
        for player, update in [(it, it.begin()) for it in [self.daily, self.absent]]:
            player.finish(update, "1.0")
        wait_for_a_part(crashed)
        crashed.kill()
        self.tester.check_after_a_crash("1.0")
        self.tester.update_to("1.0")

        guests = itertools.count()

        def expulsion() -> list[Event]:
            """A forger is caught only once somebody has asked it for a block."""
            Player(self.studio, f"guest-{next(guests)}").update_to("1.0")
            return json.loads(self.studio.dashboard(f"api/expulsions?key={key}"))["expulsions"]

        Path("proof").write_bytes(self.studio.dashboard(until(expulsion, "the forger's expulsion")[0]["proof"]))
        check(key in run(f"evidence verify {LIVE} proof"), "the proof names somebody else")
        self.attackers.add(key)
        forger.kill()
        for player in [self.daily, self.tester, self.absent]:
            player.play()

    def a_weekly_release_while_the_game_runs(self) -> None:
        pak = self.studio.builds["1.0"]["paks/world.pak"]
        released = self.studio.release("1.1", "1.0", {"paks/world.pak": noise(MIB) + pak, "data/maps/0.map": None})
        self.studio.promote("1.1")
        framer, key = attacker(self.studio, "frame")
        self.attackers.add(key)

        status = self.daily.status()
        check((status["installed"]["version"], status["latest"]["version"]) == ("1.0", "1.1"), f"{status}")
        check(status["download_bytes"] < released["whole_bytes"] / 4, f"a shifted pak is fetched again: {status}")
        with open(self.daily.folder / "paks/world.pak", "rb"):
            self.daily.begin("--fetch-only").end()
            self.daily.check_holds("1.0")
        check(self.daily.status()["download_bytes"] == 0, "what was fetched ahead does not count")
        self.daily.update_to("1.1")

        for phase in ["downloading", "committing"]:
            crashed = self.tester.begin()
            until(lambda: crashed.said("phase", phase=phase) or crashed.child.poll() is not None, phase)
            crashed.kill()
            self.tester.check_after_a_crash("1.0", "1.1")
        self.tester.update_to("1.1")
        framer.kill()

    def another_while_a_seeder_dies_and_an_origin_hangs(self) -> None:
        for channel in CHANNELS:
            run(f"renew www/{channel}.channel --key 1.0/renewal.key")
        self.daily.put("data/maps/winter.map")
        self.studio.release("1.2", "1.1", {"paks/winter.pak": noise(2 * MIB), "data/maps/winter.map": noise(20_000)})
        self.studio.seeders.pop().kill()
        self.studio.origins[1].child.send_signal(signal.SIGSTOP)
        self.studio.promote("1.2")
        self.daily.displaced.append(self.daily.own.pop("data/maps/winter.map"))
        self.daily.update_to("1.2")
        until(lambda: b"origin_down" in self.studio.dashboard("api/overview"), "the dashboard's word of the origin")
        self.studio.origins[1].child.send_signal(signal.SIGCONT)
        self.daily.play()

    def a_hotfix_in_mid_download(self) -> None:
        update = self.late.begin(SLOWLY)
        had = wait_for_a_part(update)
        update.order("pause")
        released = self.studio.release("1.2.1", "1.2", {"data/rules.txt": b"speed = 2\n"})
        check(released["new_bytes"] < released["build_bytes"] / 100, f"a hotfix costs the servers too much: {released}")
        self.studio.promote("1.2.1")
        self.daily.update_to("1.2.1", "--quick")

        update.expect("superseded")
        update.order("resume")
        left = self.late.status()["download_bytes"]
        check(left <= released["whole_bytes"] - 0.95 * had, f"{left} bytes are left, after {had} had come")
        update.order("set_limits")
        self.late.finish(update, "1.2.1")

    def a_beta_that_goes_live(self) -> None:
        self.studio.release("1.3", "1.2.1", {"bin/game": noise(MIB), "data/maps/1.map": None, "data/new.txt": b"new\n"})
        self.studio.promote("1.3", "beta")
        self.daily.update_to("1.2.1")
        for self.tester.channel, version in [("beta", "1.3"), ("live", "1.2.1"), ("beta", "1.3")]:
            self.tester.update_to(version, "--allow-older")
            self.tester.play()
        self.studio.promote("1.3")
        self.daily.update_to("1.3")
        self.daily.play()

    def a_rollback(self) -> None:
        stale = LIVE.read_bytes()
        self.studio.announce(f"withdraw {LIVE} --publisher-key 1.3/publisher.key --reason 'It corrupts saves.'")
        self.late.begin().end(11)
        self.late.check_holds("1.2.1")
        for channel in ["live", "beta"]:
            self.studio.promote("1.2.1", channel)
        for player in [self.daily, self.tester]:
            player.update_to("1.2.1")
        self.check_changes_nothing(stale, "1.2.1", 0)

    def a_sealed_pre_load(self) -> None:
        secret = noise(2 * MIB)
        self.studio.release("2.0", "1.2.1", {"paks/dragons.pak": secret, "bin/game": noise(MIB)}, "--sealed")
        Path("2.0/unlock.key").rename("safe.key")
        self.studio.promote("2.0", "next")
        self.studio.list_seeders()
        self.daily.channel = self.tester.channel = "next"
        self.daily.begin("--fetch-only").end()
        crashed = self.tester.begin()
        crashed.expect("sealed")
        crashed.kill()
        waiting = self.tester.begin()
        waiting.expect("sealed")
        for player in [self.daily, self.tester]:
            player.play()
            player.check_holds("1.2.1")
        self.wait_until_all_is_well("2.0")
        check(b'"sealed"' in self.studio.dashboard("api/overview"), "the dashboard does not show the seal")
        folders = ["www", "origin-0/objects", "seeder-0/objects", "daily"]
        # Unlike `rglob`, `os.walk` goes on if a folder is deleted under it.
        for path in (Path(parent, name) for folder in folders for parent, _, names in os.walk(folder) for name in names):
            with contextlib.suppress(FileNotFoundError):  # A server may be deleting an old release.
                check(all(it not in path.read_bytes() for it in [b"dragons", secret[:32]]), f"{path} gives the release away")

        self.studio.promote("2.0")
        self.studio.announce(f"unlock {LIVE} --key safe.key --publisher-key 2.0/publisher.key")
        self.tester.finish(waiting, "2.0")
        self.daily.channel, self.tester.channel = "live", "beta"
        check(self.daily.status()["download_bytes"] == 0, "the pre-load is fetched again")
        self.daily.update_to("2.0")
        self.late.update_to("2.0")
        until(lambda: b'"sealed"' not in self.studio.dashboard("api/overview"), "the unlock on the dashboard")

    def a_new_publishers_key(self) -> None:
        stolen = self.channel_of_a_thief()
        run("identity --state new-key")
        self.studio.signing_key = "new-key/identity.key"
        self.studio.release("2.1", "2.0", {"data/rules.txt": b"speed = 3\n"}, f"--publisher-key {self.studio.signing_key}")
        self.studio.promote("2.1", "live", "--previous-key 1.0/publisher.key")
        for channel in ["beta", "next"]:
            key = f"--publisher-key {self.studio.signing_key} --handovers-from {LIVE}"
            run(f"promote {LIVE} --channel www/{channel}.channel {key} --earlier 0")
        self.studio.list_seeders()
        for player in [self.daily, self.tester, self.late]:
            player.update_to("2.1")

        self.check_changes_nothing(stolen, "2.1", 3)

    def the_end_of_the_month(self) -> None:
        left, whole = self.absent.status()["download_bytes"], self.studio.releases["2.1"]["whole_bytes"]
        check(left < whole / 2, f"a player who was away needs {left} of {whole} bytes")
        self.absent.update_to("2.1")
        self.wait_until_all_is_well("2.1")
        for server in self.studio.origins + self.studio.seeders:
            server.expect("dropped", patch=self.studio.id("1.0"))
            expelled = {it["culprit"] for it in server.said("expelled")}
            check(expelled <= self.attackers, f"{server} has expelled an honest peer")
        for server in self.studio.origins + self.studio.seeders:
            server.stop()

    def channel_of_a_thief(self) -> bytes:
        """A machine that has only the first keys begins a live channel with a release and an address of its own."""
        Path("thief/build").mkdir(parents=True)
        Path("thief/build/game").write_bytes(b"not the studio's")
        shutil.copytree("1.0", "thief/keys", ignore=lambda _, names: [it for it in names if not it.endswith(".key")])
        product = self.studio.releases["1.0"]["product"]
        run(f"release thief/build --product {product} --origin 127.0.0.1:1 --out thief/out --keys thief/keys --force")
        run("promote thief/out/public/release.manifest --copy --channel thief/www/live.channel --publisher-key thief/out/publisher.key")
        shutil.copytree("thief/www/releases", "www/releases", dirs_exist_ok=True)
        return Path("thief/www/live.channel").read_bytes()

    def check_changes_nothing(self, channel: bytes, version: str, code: int) -> None:
        """An attacker, or a stale cache, serves this in place of the live channel."""
        genuine = LIVE.read_bytes()
        write(LIVE, channel)
        self.daily.begin().end(code)
        self.daily.check_holds(version)
        write(LIVE, genuine)

    def wait_until_all_is_well(self, version: str) -> None:
        for server in self.studio.origins + self.studio.seeders:
            server.expect("progress", lambda it: it["verified_bytes"] == it["total_bytes"], patch=self.studio.id(version))
        until(lambda: json.loads(self.studio.dashboard("api/overview"))["verdict"] == "fine", "a dashboard with no problem")


def play() -> None:
    month, began = Month(), time.monotonic()
    for step in [
        month.the_day_before,
        month.an_install_with_a_forger_and_a_crash,
        month.a_weekly_release_while_the_game_runs,
        month.another_while_a_seeder_dies_and_an_origin_hangs,
        month.a_hotfix_in_mid_download,
        month.a_beta_that_goes_live,
        month.a_rollback,
        month.a_sealed_pre_load,
        month.a_new_publishers_key,
        month.the_end_of_the_month,
    ]:
        step()
        print(f"{time.monotonic() - began:5.0f} s  ok  {step.__name__.replace('_', ' ')}", flush=True)


if __name__ == "__main__":
    with workplace(sys.argv[1], "month"):
        play()
