"""What the studio's machine and each share of the seeders do, by the timetable. Each returns its summary."""

import os
import signal
import socket
import sys
import urllib.request
from collections import Counter
from pathlib import Path

from cdn import Edge, start_store
from kit import CDN, CHEAT, DASHBOARD_PORT, ORIGIN_PORT, ORIGINS, SEEDER_PORT, SERVICE_PORT, Plan
from machine import Json, Machine, Process

REGIONS = ["eu", "us", "asia"]

# A seeder has threads for every core that it may use, and docs/guide/capacity.md gives it two.
SEEDER_CORES = 2

# A seeder reports every second. One that has not for this long is not counted as having fresh keys.
SILENCE_MAX_S = 5

MARKS = ["joined", "listed", "release", "keys", "keys again", "barred", "hotfix"]


def outcome(process: Process) -> Json:
    return {"name": process.name, "began": process.began, "ended": process.ended, "code": process.child.poll(), "log": list(process.log)}


class Studio:
    def __init__(self, machine: Machine, plan: Plan) -> None:
        self.machine, self.plan = machine, plan
        self.figures: Json = {}
        self.threads: Counter[str] = Counter()

    def play(self) -> Json:
        machine, at = self.machine, self.plan.at
        machine.wait(at("set-up"))
        start_store(machine, self.plan)
        edge = Edge(machine, self.plan)
        machine.sample_more = lambda: edge.sample() | self.figures
        push = self.push("1.0", f"--key-interval {self.plan.key_interval_s}s")
        machine.wait(at("start"), lambda: push.ended)
        if push.child.poll() != 0:
            sys.exit(f"error: the first push has not succeeded in time: {outcome(push)}")
        origins = self.start_origins()
        machine.repeat(self.read_the_metrics, 2)
        machine.wait(at("outage"))
        for origin in origins:
            self.threads.update(origin.cpu_s_by_thread())
            origin.child.kill()
        machine.wait(at("return"))
        # On full cores even a kill takes seconds to free the ports.
        machine.wait(at("end"), lambda: all(it.ended for it in origins))
        origins = self.start_origins()
        machine.wait(at("ban"))
        machine.run("job", "ban", f"ban {CHEAT}")
        machine.wait(at("hotfix"))
        self.push("1.1")
        machine.wait(at("end") + 1)
        for origin in origins:
            self.threads.update(origin.cpu_s_by_thread())
        killed = machine.of_role("origin")[:ORIGINS]
        crashes = [it for it in machine.processes if it.role != "job" and it.ended and not (it in killed and it.ended >= at("outage"))]
        return {
            "jobs": list(map(outcome, machine.of_role("job"))),
            "origins": list(map(outcome, machine.of_role("origin"))),
            "crashes": list(map(outcome, crashes)),
            "origin_threads": self.threads,
            "ban_reads": edge.reads_of_bans(),
        }

    def push(self, version: str, options: str = "") -> Process:
        for path, content in self.plan.build(version).items():
            Path(version, path).parent.mkdir(parents=True, exist_ok=True)
            Path(version, path).write_bytes(content)
        return self.machine.run("job", f"push {version}", f"push {version} --to live --version {version} {options}")

    def start_origins(self) -> list[Process]:
        address = socket.gethostbyname(self.plan.studio)

        def start(number: int) -> Process:
            peer = f"--key keys/origin-{number}.key --state origin-{number} --listen {address}:{ORIGIN_PORT + 2 * number}"
            service = f"--api {address}:{SERVICE_PORT + number} --tls-cert fullchain.pem --tls-key privkey.pem"
            line = f"serve {peer} {service} --http 127.0.0.1:{DASHBOARD_PORT + number} --log-format text"
            return self.machine.run("origin", f"origin-{number}", line)

        return list(map(start, range(ORIGINS)))

    def read_the_metrics(self) -> None:
        self.figures = {}
        with urllib.request.urlopen(f"http://127.0.0.1:{DASHBOARD_PORT}/metrics", timeout=10) as answer:
            rows = [it.rsplit(" ", 1) for it in answer.read().decode().splitlines() if it.startswith("patchswarm_fleet_seeders")]
        states = {"listed": '"listed"', "lost": '"lost"', "wanted": "wanted"}
        self.figures = {f"service {state}": sum(float(value) for name, value in rows if word in name) for state, word in states.items()}


class Share:
    def __init__(self, machine: Machine, plan: Plan, index: int, address: str) -> None:
        self.machine, self.plan, self.index, self.address = machine, plan, index, socket.gethostbyname(address)
        self.seeders: list[Process] = []
        self.links: dict[str, list[int]] = {}
        self.players: list[tuple[Process, list[str]]] = []

    def play(self) -> Json:
        machine, at = self.machine, self.plan.at
        machine.wait(at("set-up"))
        self.edge = Edge(machine, self.plan)
        machine.sample_more = self.sample
        # They wait until this pipe is closed, so that the first do not hold up the start of the last.
        gate, opener = os.pipe()
        self.seeders = [self.start_seeder(it, gate) for it in range(self.index, self.plan.seeders, self.plan.shares)]
        machine.wait(at("start"))
        os.close(opener)
        late_s = machine.now()
        self.edge.follow_the_list()
        for step, act in [
            ("early player", lambda: self.update("early", ["1.0"])),
            ("outage", lambda: self.count_links("before the outage")),
            ("player in outage", lambda: self.update("in-outage", ["1.0", "1.1"])),
            ("return", lambda: self.count_links("at its end")),
            ("settled", lambda: self.count_links("a minute after it")),
            ("cheat", lambda: self.update(CHEAT, []) if self.index == 0 else None),
            ("late player", lambda: self.update("late", ["1.1"])),
            ("end", lambda: self.count_links("with the hotfix too")),
        ]:
            machine.wait(at(step))
            act()
        machine.wait(at("end") + 1)
        return self.summary() | {"late_s": late_s}

    def start_seeder(self, number: int, gate: int) -> Process:
        cores, place = sorted(os.sched_getaffinity(0)), number // self.plan.shares
        own = ",".join(str(cores[(place + it) % len(cores)]) for it in range(SEEDER_CORES))
        address = f"{self.address}:{SEEDER_PORT + place}"
        join = f"--join {self.plan.service(0)} --token-file keys/join.token --region {REGIONS[number % len(REGIONS)]}"
        line = f"serve {join} --state seeder-{number} --listen {address} --public-address {address} --log-format text"
        line += f" --up-mbit {self.plan.up_mbit}" if self.plan.up_mbit else ""
        seeder = self.machine.run("seeder", f"seeder-{number}", line, ["sh", "-c", 'read _; exec "$@"', "sh", "taskset", "-c", own], gate)
        seeder.on_event = self.mark
        return seeder

    def mark(self, seeder: Process, event: Json) -> None:
        if event["event"] == "enrolled":
            seeder.marks.setdefault("joined", event["at"])
        if event["event"] != "progress":
            return
        if event["verified_bytes"] == event["total_bytes"]:
            is_hotfix = event["total_bytes"] != next(iter(seeder.progress.values()))["total_bytes"]
            seeder.marks.setdefault("hotfix" if is_hotfix else "release", event["at"])
        if self.is_fresh(event):
            seeder.marks.setdefault("keys", event["at"])
            if event["at"] - event["key_age_ms"] / 1000 > self.plan.at("return"):
                seeder.marks.setdefault("keys again", event["at"])

    def is_fresh(self, progress: Json) -> bool:
        age_ms = progress["key_age_ms"]
        return age_ms is not None and age_ms < 2000 * self.plan.key_interval_s and self.machine.now() - progress["at"] < SILENCE_MAX_S

    def sample(self) -> Json:
        fresh = sum(bool(it.progress) and all(map(self.is_fresh, it.progress.values())) for it in self.seeders)
        return self.edge.sample() | {"fresh": fresh, "listed": sum(key_of(it) in self.edge.listed for it in self.seeders)}

    def count_links(self, when: str) -> None:
        self.links[when] = [it.links() for it in self.seeders]

    def update(self, kind: str, versions: list[str]) -> None:
        name = kind if kind == CHEAT else f"{kind}-{self.index}"
        line = f"update {CDN}/live.channel --install {name} --publisher {self.plan.pin} --login-file login/{name}.token"
        self.players.append((self.machine.run("player", name, f"{line} --listen {self.address}:0"), versions))

    def judge(self, player: Process, versions: list[str]) -> Json:
        """A player with no `versions` is right if it is refused as banned."""
        folder, saved, code = Path(player.name), player.first.get("saved", {}), player.child.poll()
        paths = [it.relative_to(folder) for it in folder.rglob("*") if ".patchswarm" not in it.parts and it.is_file()]
        files = {str(it): (folder / it).read_bytes() for it in paths}
        if versions:
            is_right = code == 0 and saved.get("version") in versions and files == self.plan.build(saved["version"])
        else:
            is_right = code == 4 and not files and "banned" in "".join(player.log)
        return outcome(player) | {"is_right": is_right, "saved": saved}

    def summary(self) -> Json:
        for seeder in self.seeders:
            seeder.child.send_signal(signal.SIGSTOP)
            if key_of(seeder) in self.edge.listed_at:
                seeder.marks["listed"] = self.edge.listed_at[key_of(seeder)]
            # A seeder notes the list each time that its bans change.
            if (note := Path(seeder.name, "service/list")).exists():
                seeder.marks["barred"] = note.stat().st_mtime - self.machine.start
        last = {mark: max(self.seeders, key=lambda it: it.marks.get(mark, float("inf"))) for mark in MARKS}
        crashes = [it for it in self.machine.processes if it.role != "player" and it.ended]
        return {
            "marks": {mark: [round(it.marks[mark], 1) for it in self.seeders if mark in it.marks] for mark in MARKS},
            "last": {mark: outcome(it) | {"at": it.marks.get(mark)} for mark, it in last.items()},
            "links": self.links,
            "players": [self.judge(*it) for it in self.players],
            "crashes": [outcome(it) | {"log": list(it.log)[-10:]} for it in crashes],
            "ban_reads": self.edge.reads_of_bans(),
        }


def key_of(seeder: Process) -> str:
    return seeder.first.get("started", {}).get("peer", "")
