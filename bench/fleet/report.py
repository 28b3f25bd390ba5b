"""Merges the machines' summaries into tables."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from statistics import median

from kit import Plan
from machine import SAMPLE_EVERY_S, Json

# Each mark, the step from which it is timed, and what it says of a seeder.
PHASES = [
    ("joined", "start", "had joined"),
    ("release", "start", "had the release"),
    ("listed", "start", "were listed on the CDN"),
    ("keys", "start", "had fresh keys"),
    ("keys again", "return", "had fresh keys after the origins' return"),
    ("barred", "ban", "had noted the ban"),
    ("ban read", "ban", "had fetched a list with the ban (by the count of fetches)"),
    ("hotfix", "hotfix", "served the hotfix"),
]

ROW_EVERY_S = 10
LOG_LINES_SHOWN = 12


def table(head: str, rows: Iterable[Sequence[object]]) -> None:
    names = head.split("; ")
    for row in [names, ["---"] * len(names), *rows]:
        print("|", " | ".join(f"{it:.1f}" if isinstance(it, float) else str(it) for it in row), "|")
    print()


def percentiles(values: Iterable[float], count: int) -> list[object]:
    """Those that half, 90% and all of `count` do not pass. A value that is missing never came."""
    ordered = sorted(values)
    places = [math.ceil(count * it / 100) - 1 for it in [50, 90, 100]]
    return [ordered[it] if it < len(ordered) else "never" for it in places]


class Report:
    def __init__(self, summaries: list[Json]) -> None:
        self.machines = sorted(summaries, key=lambda it: it.get("index", -1))
        self.plan = Plan(**summaries[0]["plan"])
        self.shares = [it for it in self.machines if "index" in it]
        self.studio = next((it for it in self.machines if "index" not in it), {})
        self.count = sum(len(range(it["index"], self.plan.seeders, self.plan.shares)) for it in self.shares)
        self.totals: list[Counter[str]] = [Counter() for _ in range(min(len(it["samples"]) for it in summaries))]
        for machine in summaries:
            for total, sample in zip(self.totals, machine["samples"]):
                total.update(sample)

    def gathered(self, name: str) -> list[Json]:
        return [it for machine in self.machines for it in machine.get(name, [])]

    def times(self, mark: str) -> list[float]:
        if mark == "ban read":
            return [it for share in self.machines for it in share["ban_reads"]]
        return [it for share in self.shares for it in share["marks"][mark]]

    def show(self) -> bool:
        """Returns whether the fleet has held."""
        print(f"{self.count} seeders in {len(self.shares)} of {self.plan.shares} shares; {self.plan}\n")
        phases = [(text, [it - self.plan.at(step) for it in self.times(mark)]) for mark, step, text in PHASES]
        table("seconds until; half; 90%; all; how many", ([text, *percentiles(it, self.count), len(it)] for text, it in phases))
        links = {when: [it for share in self.shares for it in share["links"][when]] for when in self.shares[0]["links"]}
        table("a seeder's links; median; 90%; most", ([when, *percentiles(it, self.count)] for when, it in links.items()))
        self.show_the_course()
        self.show_costs()
        self.show_players()
        self.show_troubles()
        is_whole = self.count == self.plan.seeders and bool(self.studio) and not self.gathered("crashes")
        is_done = all(len(self.times(mark)) == self.count for mark, _, _ in PHASES if mark != "ban read")
        has_ended_well = self.totals[-1]["fresh"] == self.totals[-1]["listed"] == self.count
        are_right = all(it["is_right"] for it in self.gathered("players")) and all(it["code"] == 0 for it in self.gathered("jobs"))
        return is_whole and is_done and has_ended_well and are_right

    def show_the_course(self) -> None:
        def row(before: Counter[str], now: Counter[str], at: int) -> list[object]:
            def rate(name: str) -> float:
                return (now[name] - before[name]) / ROW_EVERY_S

            counts = [round(now[it]) for it in ["fresh", "listed", "service listed", "service lost", "service wanted"]]
            links = [now["seeder links"] / self.count, round(rate("seeder links_opened") / 2), now["origin links"]]
            sent = [rate(it) / 1e6 for it in ["seeder sent_bytes", "origin sent_bytes", "cdn list bytes", "cdn objects bytes"]]
            return [at, *counts, *links, rate("seeder cpu_s"), f"{rate('origin cpu_s'):.2f}", *sent, round(rate("cdn requests"))]

        totals = self.totals[:: ROW_EVERY_S // SAMPLE_EVERY_S]
        table(
            "s; fresh keys; listed; the service: listed; lost; wanted; links each; opened/s; origins' links; cores: seeders; origins; "
            "MB/s: seeders; origins; CDN's list; CDN's objects; CDN's requests/s",
            (row(*pair, ROW_EVERY_S * at) for at, pair in enumerate(zip(totals, totals[1:]), 1)),
        )

    def show_costs(self) -> None:
        last = self.totals[-1]
        sent = {"cdn": sum(last[f"cdn {it} bytes"] for it in ["list", "objects", "other"])}

        def of_role(role: str) -> list[object]:
            memory_mib = max(it[f"{role} memory_mib"] for it in self.totals)
            return [role, float(last[f"{role} cpu_s"]), round(memory_mib), sent.get(role, last[f"{role} sent_bytes"]) / 1e6]

        def of_machine(machine: Json) -> list[object]:
            samples = machine["samples"]
            steps = [[after[it] - before[it] for it in ["busy_s", "stolen_s", "idle_s"]] for before, after in zip(samples, samples[1:])]
            steps = [it for it in steps if sum(it)]
            busy, stolen, idle = map(sum, zip(*steps))
            full_s = SAMPLE_EVERY_S * sum(it[2] < 0.05 * sum(it) for it in steps)
            shares = [round(100 * it / (busy + stolen + idle)) for it in [busy, stolen]]
            return [machine.get("index", "studio"), machine["cores"], *shares, full_s, machine.get("late_s", "")]

        table("role; CPU-s; most private memory, MiB; sent, MB", map(of_role, ["seeder", "origin", "cdn", "player", "bench"]))
        threads = Counter[str](self.studio.get("origin_threads", {})).most_common(10)
        print("The origins' threads, CPU-s:", ", ".join(f"{name} {it:.1f}" for name, it in threads), "\n")
        table("machine; cores; busy, %; stolen, %; full for, s; started late by, s", map(of_machine, self.machines))

    def show_players(self) -> None:
        kinds: dict[str, list[Json]] = {}
        for player in self.gathered("players"):
            kinds.setdefault(player["name"].rstrip("-0123456789"), []).append(player)

        def row(kind: str, players: list[Json]) -> list[object]:
            waits = percentiles((it["ended"] - it["began"] for it in players if it["ended"]), len(players))
            from_cdn = median(it["saved"].get("mirror_bytes", 0) for it in players) / 1e6
            return [kind, len(players), sum(it["is_right"] for it in players), *waits, from_cdn]

        table("players; how many; right; wait, s: half; 90%; all; from the CDN, MB (median)", (row(*it) for it in kinds.items()))
        jobs = self.gathered("jobs")
        table("command; exit code; took, s", ([it["name"], it["code"], it["ended"] and it["ended"] - it["began"]] for it in jobs))

    def show_troubles(self) -> None:
        crashes = self.gathered("crashes")
        print(f"Crashes: {len(crashes)}")
        wrong = [it for it in self.gathered("players") if not it["is_right"]]
        for process in [*crashes[:3], *wrong[:3], *(it for it in self.gathered("jobs") if it["code"] != 0)]:
            print(f"\n{process['name']}, exit code {process['code']}:", *process["log"][-LOG_LINES_SHOWN:], sep="\n    ")
        for mark, step, text in (it for it in PHASES if it[0] != "ban read"):
            last = max((it["last"][mark] for it in self.shares), key=lambda it: it["at"] or math.inf)
            lines = [it for it in last["log"] if self.plan.at(step) <= float(it.split()[0]) <= (last["at"] or math.inf)]
            print(f"\nThe last that {text}, {last['name']}:", *(it[:200] for it in lines[:LOG_LINES_SHOWN]), sep="\n    ")
