"""A game in a store: what the studio's jobs have promised, and what its players were then given."""

from math import inf

from . import maths
from .history import History, Node, Run

REISSUE_S = 2  # The recorder may read an exit so much later than it came.


def is_in_rollout(account: str, release: str, percent: int) -> bool:
    seed = maths.derive("cohort", account.encode())[:16]
    return int.from_bytes(maths.derive("cohort", bytes.fromhex(release) + seed)[:8], "little") % 100 < percent


class Store:
    """A state of the channel may hold from the first try of its job until the next job has been confirmed."""

    def __init__(self, h: History) -> None:
        self.releases = {it["answer"]["version"]: it for it in h.of_kind("release")}
        self.first_ids = {it["answer"]["version"]: it["answer"]["patch"] for it in reversed(h.of_kind("release"))}
        intents, settled = h.of_kind("intent"), [it["t"] for it in h.of_kind("settled")] + [inf, inf]
        self.states = list(zip(intents, settled[1:]))
        self.withdrawn = {it["stops"]: dict(sent=it["t"], t=t, code=0) for it, t in zip(intents, settled) if it["stops"]}
        self.revocations = [(since["t"], until["t"]) for since, until in zip(h.of_kind("revoking"), h.of_kind("revoked"))]
        self.last = intents[-1]["live"]

    def given(self, state: dict, node: Node) -> str:
        is_in = state["next"] and is_in_rollout(node.name, self.first_ids[state["next"]], state["percent"])
        return state["next"] if is_in else state["live"]

    def live(self, start: float, end: float, node: Node) -> set[str]:
        return {self.given(state, node) for state, until in self.states if state["t"] <= end and start <= until}

    def was_in_a_rollout(self, start: float, end: float) -> bool:
        return any(state["next"] for state, until in self.states if state["t"] <= end and start <= until)

    def was_revoking(self, run: Run) -> bool:
        return any(since < run.end and run.start < until + REISSUE_S for since, until in self.revocations)


def jobs_end_rightly(h: History) -> None:
    prunes = [it for it in h.of_kind("job") if it["argv"][0] == "prune"]
    for job in h.of_kind("job"):
        words = job["argv"][0], job["code"], job["answer"].get("message") or job["errors"]
        is_pruned = job["code"] == 2 and job["argv"][0] == "rollback" and any(it["sent"] < job["t"] for it in prunes)
        h.check("G2", job["code"] in (0, 7, -9) or is_pruned, None, job["t"], "a job failed for good", words)
        h.count("exits of jobs", f"{job['argv'][0]} {job['code']}")
    for entry in h.of_kind("listed"):
        found, wanted = entry["answer"]["channels"]["live"], entry["wanted"]
        is_right = all((found[it] or None) == wanted[it] for it in wanted)
        h.check("G1", is_right, None, entry["t"], "the store does not show what the jobs have done", (found, wanted))
        stopped = {it["stops"] for it in h.of_kind("settled") if it["t"] < entry["t"]}
        standing = [it["version"] for it in entry["answer"]["releases"] if it["version"] in stopped and not it["withdrawn"]]
        h.check("G1", not standing, None, entry["t"], "a withdrawn release stands", standing)


def kept_releases_are_whole(h: History) -> None:
    files = set(h.of_kind("stock")[-1]["files"])
    for release in h.of_kind("listed")[-1]["answer"]["releases"]:
        lost = [value.hex() for _, value in h.manifest.releases[release["patch"]].objects if value.hex() not in files]
        h.check("G4", not lost or release["withdrawn"], None, h.phases["end"], "a kept release lacks objects", (release["version"], lost))
    h.figures["releases pruned"] = sum(len(it["answer"].get("dropped", ())) for it in h.of_kind("job") if it["argv"][0] == "prune")


def sealed_releases_wait(h: History, run: Run) -> None:
    unlocked = min([it["sent"] for it in h.of_kind("job") if it["argv"][0] == "unlock"], default=inf)
    for t, event in run.said("saved"):
        if any(it["version"] == event["version"] for it in h.of_kind("sealed")):
            h.check("P2", t > unlocked, run.node, t, "it installed a sealed release before the unlock")


def leaves_a_running_game_alone(h: History, run: Run) -> None:
    saves = [t for t, _ in run.said("saved")]
    if "--fetch-only" in run.argv:
        h.check("H8", not saves, run.node, run.start, "`--fetch-only` has installed")
    for number, t in enumerate(saves[1:], 1):
        is_asked = "--keep-current" in run.argv or sum(it["t"] < t for it in run.ordered("install")) >= number
        h.check("G5", is_asked, run.node, t, "a lingering update changed the game unasked")


def check(h: History) -> None:
    jobs_end_rightly(h)
    kept_releases_are_whole(h)
    for run in (run for node in h.players for run in node.runs):
        sealed_releases_wait(h, run)
        leaves_a_running_game_alone(h, run)
    h.figures["steps"] = [it["step"] for it in h.of_kind("step")]
