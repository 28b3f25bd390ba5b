"""A live game's history. It has several releases, and each save is judged by those that were live."""

from math import inf

from . import endings, files
from .history import STEP, History, Node, Run, Steps, stretches
from .progress import FINISH_S
from .store import Store
from .withdrawals import READ_LATE_S, Word

VALID_S, CACHED_S = 7 * 86400, 10
WEB_DOWN = "updates that ended since the web was down"


class Channel:
    """The releases by version, and when each was live. A command takes effect between its start and its end."""

    def __init__(self, h: History) -> None:
        self.releases = {it["answer"]["version"]: it for it in h.of_kind("release")}
        self.versions = {it["answer"]["patch"]: version for version, it in self.releases.items()}
        self.soonest, self.latest = Steps(None), Steps(None)
        for entry in h.commands("promote"):
            self.soonest.set(entry["sent"], version_in(entry))
            self.latest.set(entry["t"], version_in(entry))
        self.withdrawn = {version_in(it): it for it in h.commands("withdraw")}
        self.last = self.latest(inf)

    def live(self, start: float, end: float, node: Node) -> set[str]:
        return {*self.soonest.over(start, end), *self.latest.over(start, end)}

    def was_in_a_rollout(self, start: float, end: float) -> bool:
        return False

    def was_revoking(self, run: Run) -> bool:
        return False


def version_in(command: dict) -> str:
    return command["argv"][1].split("/")[-2]


def changes(run: Run) -> list[float]:
    return [t for t, event in run.said("phase") if event["phase"] in ("rewriting", "committing")]


def installs_what_is_live(h: History, channel: Channel | Store, word: Word, run: Run) -> None:
    """A commit that an earlier run began is finished, whatever has become of the channel."""
    node = run.node
    for t, event in run.said("saved"):
        version = event["version"]
        working = [at for at, it in run.said("phase") if at <= t and it["phase"] in ("downloading", "applying")]
        asked = max([run.start, *(it - READ_LATE_S for it in working)])
        cut_short = [at - READ_LATE_S for it in node.runs if it.start < run.start and not it.said("saved") for at in changes(it)]
        since = min([asked, *cut_short])
        for promise in ["H2"] + ["G3"] * channel.was_in_a_rollout(since, t):
            h.check(promise, version in channel.live(since, t, node), node, t, "it installed a release that was not live for it", version)
        withdrawn = channel.withdrawn.get(version, {"code": None})
        h.check("8d", withdrawn["code"] != 0 or since < withdrawn["t"], node, t, "it installed a withdrawn release", version)
        # The phase begins before the yes, so a game that is left as it was may have had it too.
        earlier, at = files.last_save(h, node, t - 0.001)
        if any(it <= t for it in changes(run)) and not (earlier and dict(earlier.said("saved"))[at]["version"] == version):
            had_yes = any(stretches(since, t + STEP, lambda at: word.may_be_asked(node, at))) or h.world.get("direct")
            h.check("8a", had_yes, node, t, "it changed the game though nobody could have said yes", version)
        h.count("saves", version)
        h.count("changes of release before a save", sum(at < t for at, _ in run.said("superseded")))


def game_is_right(h: History, channel: Channel | Store, node: Node, look: dict) -> None:
    t, found = look["t"], look["output"] or {}
    known = [h.world["old"], node.facts["own"], *(it["truth"] for it in channel.releases.values())]
    known += [{it["path"]: it["hash"], it["path"].split("/")[0]: "folder"} for it in node.edits]
    torn = [path for path, it in found.items() if not any(version.get(path) == it for version in known)]
    h.check("1g", not torn, node, t, "a file is of no version", torn)
    run, at = files.last_save(h, node, t)
    # A later run may have gone on to another release, and so may one that is told to.
    goes_on = [it for it in node.runs if run and run.start < it.start <= t and "--fetch-only" not in it.argv]
    goes_on += [run] if run and look["moment"] != "saved" and (run.ordered("install") or "--keep-current" in run.argv) else []
    if run and (not goes_on or len(channel.live(run.start, t, node)) == 1):
        truth = channel.releases[dict(run.said("saved"))[at]["version"]]["truth"]
        edited = {it["path"] for it in node.edits if run.start < it["t"] < t}
        wrong = files.wrong_paths(node, found, truth).keys() - edited
        h.check("1a" if look["moment"] == "saved" else "1c", not wrong, node, t, "the game is not the release that it saved", wrong)


def keeps_its_download(h: History, channel: Channel, run: Run) -> None:
    """After a change it plans to fetch no more than it still lacked, what the releases since have added, and a twentieth of what it had."""
    node, plans = run.node, run.said("planned")
    for (before, first), (t, second) in zip(plans, plans[1:]):
        moves = [channel.versions[it["release"]] for at, it in run.said("superseded") if before <= at <= t]
        had = max([it["verified_bytes"] for at, it in run.said("progress") if before < at < t], default=0)
        if moves and had and run is node.runs[0] and before == plans[0][0] and not node.rots + node.edits and node.steady(before, t):
            added = sum(channel.releases[it]["answer"]["new_bytes"] for it in channel.live(run.start, t, node) - {"v1"})
            most, planned = first["download_bytes"] - 0.95 * had + added, second["download_bytes"]
            h.check("U23", planned <= most, node, t, "a hotfix cost it what it had fetched", f"{planned} for {most:.0f}, with {had} had")


def ends_rightly(h: History, channel: Channel | Store, run: Run) -> bool:
    """Whether it ended in one of the ways that only a channel has."""
    # A stale CDN may name a release that has since been withdrawn and pruned, so that no origin answers for it.
    stale = h.web["cdn"].times[h.web["cdn"].index(run.start)] - CACHED_S if h.web["cdn"](run.start) == "stale" else run.start
    live = channel.live(stale, run.end, run.node)
    if run.code == 7 and run.node.role == "player" and h.web_failed(run.start, run.end):
        h.count(WEB_DOWN, "in mid-update" if run.said("started") else "at their start")
        return True
    if run.code == 11:
        is_true = any(it["sent"] < run.end and version in live for version, it in channel.withdrawn.items())
        h.check("8e", is_true or channel.was_revoking(run), run.node, run.end, "exit 11 though no release of its run was withdrawn")
    has_stale_ticket = run.code == 4 and len(channel.live(run.start - READ_LATE_S, run.end, run.node)) > 1 and not run.said("started")
    is_past_expiry = run.code == 13 and max(run.node.clock.over(run.start, run.end)) > VALID_S
    if run.code == 14:
        h.check("X7", changes(run) and run.said("superseded"), run.node, run.end, "exit 14, though no commit was overtaken")
        return True
    has_fetched = run.code == 0 and "--fetch-only" in run.argv and bool(run.said("fetched"))
    return run.node.role == "player" and (run.code == 11 or has_fetched or has_stale_ticket or is_past_expiry)


def all_catch_up(h: History, channel: Channel | Store) -> None:
    calm, last = h.phases["calm"], channel.releases[channel.last]["answer"]["patch"]
    for node in (it for it in h.honest if it.runs):
        run = node.runs[-1]
        if node.role == "player":
            is_done = run.code == 11 or run.first("saved") < calm + FINISH_S and run.code == 0
            h.check("5a", is_done, node, calm, f"it had not finished {FINISH_S} s after the last fault")
            h.count("players' last exits", run.code)
        else:
            held = [it["verified_bytes"] == it["total_bytes"] for t, it in run.said("progress") if it["patch"] == last and t > run.told - 3]
            h.check("H9", any(held), node, h.phases["end"], "a server that follows does not serve the live release")


def check(h: History) -> None:
    channel = Store(h) if h.world.get("studio") else Channel(h)
    word = Word(h)
    for node in h.players:
        for look in node.looks:
            game_is_right(h, channel, node, look)
            files.nothing_of_the_players_is_lost(h, node, look)
        for run in node.runs:
            installs_what_is_live(h, channel, word, run)
            if isinstance(channel, Channel):
                keeps_its_download(h, channel, run)
    for run in h.runs:
        if not ends_rightly(h, channel, run):
            endings.ends(h, run)
    for entry in h.of_kind("verify"):
        node = h.nodes[entry["node"]]
        for _, event in node.runs[-1].said("saved")[-1:] if entry["code"] >= 0 else ():
            is_wrong = files.wrong_paths(node, entry["output"], channel.releases[event["version"]]["truth"])
            h.check("U9", entry["code"] == (5 if is_wrong else 0), node, entry["t"], "`verify` is wrong", entry["code"])
    endings.twins_are_turned_away(h)
    all_catch_up(h, channel)
