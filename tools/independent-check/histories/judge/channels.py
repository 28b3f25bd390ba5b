"""A live game's history. It has several releases, so it is judged only by what clients saw, and not by single blocks."""

from contextlib import suppress
from math import inf

from . import endings, files, launcher, maths
from .history import History, Node, Run, Steps
from .progress import FINISH_S
from .withdrawals import READ_LATE_S

VALID_S = 7 * 86400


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

    def live(self, start: float, end: float) -> set[str]:
        return {*self.soonest.over(start, end), *self.latest.over(start, end)}


def version_in(command: dict) -> str:
    return command["argv"][1].split("/")[-2]


def changes(run: Run) -> list[float]:
    return [t for t, event in run.said("phase") if event["phase"] in ("rewriting", "committing")]


def installs_what_is_live(h: History, channel: Channel, run: Run) -> None:
    """A commit that an earlier run began is finished, whatever has become of the channel."""
    node = run.node
    for t, event in run.said("saved"):
        version = event["version"]
        working = [at for at, it in run.said("phase") if at <= t and it["phase"] in ("downloading", "applying")]
        asked = max([run.start, *(it - READ_LATE_S for it in working)])
        cut_short = [at - READ_LATE_S for it in node.runs if it.start < run.start and not it.said("saved") for at in changes(it)]
        since = min([asked, *cut_short])
        h.check("H2", version in channel.live(since, t), node, t, "it installed a release that was not live", version)
        withdrawn = channel.withdrawn.get(version, {"code": None})
        h.check("8d", withdrawn["code"] != 0 or since < withdrawn["t"], node, t, "it installed a withdrawn release", version)
        h.count("saves", version)
        h.count("changes of release before a save", sum(at < t for at, _ in run.said("superseded")))


def game_is_right(h: History, channel: Channel, node: Node, look: dict) -> None:
    t, found = look["t"], look["output"] or {}
    known = [h.world["old"], node.facts["own"], *(it["truth"] for it in channel.releases.values())]
    known += [{it["path"]: it["hash"], it["path"].split("/")[0]: "folder"} for it in node.edits]
    torn = [path for path, it in found.items() if not any(version.get(path) == it for version in known)]
    h.check("1g", not torn, node, t, "a file is of no version", torn)
    run, _ = files.last_save(h, node, t)
    # A later run may have gone on to another release.
    if run and all(it.start <= run.start or it.start > t or len(channel.live(run.start, t)) == 1 for it in node.runs):
        truth = channel.releases[run.said("saved")[0][1]["version"]]["truth"]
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
            added = sum(channel.releases[it]["answer"]["new_bytes"] for it in channel.live(run.start, t) - {"v1"})
            most, planned = first["download_bytes"] - 0.95 * had + added, second["download_bytes"]
            h.check("U23", planned <= most, node, t, "a hotfix cost it what it had fetched", f"{planned} for {most:.0f}, with {had} had")


def ends_rightly(h: History, channel: Channel, run: Run) -> bool:
    """Whether it ended in one of the ways that only a channel has."""
    live = channel.live(run.start, run.end)
    if run.code == 11:
        is_true = any(it["sent"] < run.end and version in live for version, it in channel.withdrawn.items())
        h.check("8e", is_true, run.node, run.end, "exit 11 though no release of its run was withdrawn")
    has_stale_ticket = run.code == 4 and len(channel.live(run.start - READ_LATE_S, run.end)) > 1 and not run.said("started")
    is_past_expiry = run.code == 13 and max(run.node.clock.over(run.start, run.end)) > VALID_S
    return run.node.role == "player" and (run.code == 11 or has_stale_ticket or is_past_expiry)


def only_culprits_are_shut_out(h: History, channel: Channel) -> None:
    manifests, convicts = [maths.Manifest(bytes.fromhex(it["manifest"])) for it in channel.releases.values()], {}
    for entry in h.of_kind("proof"):
        for manifest in manifests:
            with suppress(ValueError):
                convicts[entry["id"]] = manifest.culprit(bytes.fromhex(entry["bytes"]))
    for entry in h.of_kind("proof_file"):
        h.check("3b", convicts.get(entry["proof"]) == entry["culprit"], h.nodes[entry["node"]], entry["t"], "no file convicts the culprit")
    for run in h.runs:
        for t, event in run.said("suspended", "expelled"):
            for key in event.get("culprits") or [event["culprit"]]:
                h.check("3a", not h.is_innocent(key, t), run.node, t, "it shut out an honest peer", key[:8])
    h.figures["culprits"] = len(set(convicts.values()))


def all_catch_up(h: History, channel: Channel) -> None:
    calm, last = h.phases["calm"], channel.releases[channel.latest(inf)]["answer"]["patch"]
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
    channel = Channel(h)
    for node in h.players:
        for look in node.looks:
            game_is_right(h, channel, node, look)
            files.nothing_of_the_players_is_lost(h, node, look)
        for run in node.runs:
            installs_what_is_live(h, channel, run)
            keeps_its_download(h, channel, run)
    for run in h.runs:
        launcher.answers(h, run)
        if not ends_rightly(h, channel, run):
            endings.ends(h, run)
    for entry in h.of_kind("verify"):
        node = h.nodes[entry["node"]]
        for _, event in node.runs[-1].said("saved"):
            is_wrong = files.wrong_paths(node, entry["output"], channel.releases[event["version"]]["truth"])
            h.check("U9", entry["code"] == (5 if is_wrong else 0), node, entry["t"], "`verify` is wrong", entry["code"])
    endings.twins_are_turned_away(h)
    only_culprits_are_shut_out(h, channel)
    all_catch_up(h, channel)
