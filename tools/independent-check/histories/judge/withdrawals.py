"""Promise 8: only a yes lets a game change, and nobody saves who could have been told."""

from math import inf

from .files import last_save
from .history import STEP, History, Node, Run, Steps, stretches

READ_LATE_S = 2  # The recorder may read an event so much later than it was said.
SLEEP_S = 2.5
UNTOLD_S = 15
# The documents let a stamp speak for what was true a moment ago. The brief has no such allowance.
RECENT = "8d, not judged"


def first_change(h: History, run: Run) -> float:
    """When an update was first seen to have changed the game, by its disk. The phase `committing` begins before the yes."""
    new = {it for it in h.world["truth"].items() if it[1] != "folder" and h.world["old"].get(it[0]) != it[1]}
    old = h.world["old"].keys() if run.node.facts["has_old"] else set()
    shown = [it["t"] for it in run.looks if new & (it["output"] or {}).items() or old - (it["output"] or {}).keys()]
    return min(shown, default=inf)


def acts(h: History, node: Node) -> list[tuple[Run, float]]:
    """Saves and first changes. A game that is half updated, or an output that is already there, needs no new word."""
    if not h.is_update:
        saves = [(run, run.first("saved")) for run in node.runs if run.said("saved")]
        return [(run, t) for run, t in saves if not last_save(h, node, run.start)[0] and not was_there(h, node, run)]
    found: list[tuple[Run, float]] = []
    for run in node.runs:
        is_begun = any(not any(-inf < kept < earlier.start < lost < run.start for lost, kept in node.losses) for earlier, _ in found)
        if not is_begun and (t := first_change(h, run)) < inf:
            found.append((run, t))
    return found


def was_there(h: History, node: Node, run: Run) -> bool:
    """A kill may come between the rename and the word of it."""
    before = [it for it in node.looks if it["t"] < run.start]
    return bool(before) and before[-1]["output"] == h.world["truth"]


def completions(run: Run) -> list[float]:
    """When generations became whole. A peer that starts after `saved` only shares, so what it finds on its disk is no download."""
    names = [event["event"] for _, event in run.said("started", "saved")]
    # Counted from the end, so that a downloading peer which never said `started` cannot pass for one.
    sharers = run.recorded("up")[::-1][: names[names.index("saved") :].count("started")] if "saved" in names else []
    shares_from = min([it["t"] for it in sharers], default=inf)
    fetches_from = min([it["t"] for it in run.recorded("recv", "imported") if it["t"] >= shares_from], default=inf)
    return [it["t"] for it in run.recorded("whole") if not shares_from <= it["t"] < fetches_from]


def downloaded(run: Run, t: float) -> float:
    """A time no later than the end of the download, and so no later than the question."""
    lacking = [at - READ_LATE_S for at, event in run.said("progress") if at < t and event["verified_bytes"] < event["total_bytes"]]
    return max([run.start, *lacking, *(at for at in completions(run) if at < t)])


def heard(node: Node) -> list[float]:
    return [t for run in node.runs for t in [run.first("withdrawn"), *(it["t"] for it in run.recorded("withdrawn"))] if t < inf]


def has_confirming_mirror(h: History, node: Node) -> bool:
    """No mirror confirms a release."""
    return node.facts.get("mirror") is True and not h.is_update


class Word:
    """Who could have said yes, and who knew better."""

    def __init__(self, h: History) -> None:
        self.h, self.side, self.heard = h, Steps(frozenset()), {node: heard(node) for node in h.honest}
        for entry in h.of_kind("sure_cut"):
            self.side.set(entry["t"], frozenset(entry["side"]))
        self.uploaded = min([it["t"] for it in h.of_kind("uploaded")], default=inf)
        self.confirmed = min([it["t"] for it in h.commands("withdraw") if it["code"] == 0], default=inf)

    def is_in_reach(self, origin: Node, node: Node, t: float) -> bool:
        is_running = origin.awake(t) and any(it.start <= t <= it.end for it in origin.runs)
        return is_running and (origin.place in self.side(t)) == (node.place in self.side(t))

    def may_be_asked(self, node: Node, t: float) -> bool:
        return any(self.is_in_reach(it, node, t) for it in self.h.origins)

    def may_say_yes(self, node: Node, t: float) -> bool:
        def may(origin: Node) -> bool:
            return self.is_in_reach(origin, node, t) and not origin.still_knows(self.heard[origin], t, STEP)

        return has_confirming_mirror(self.h, node) and t < self.uploaded or any(map(may, self.h.origins))

    def who_knew(self, node: Node, by: float, start: float, end: float) -> list[str]:
        """Those that it had been given, that knew at `by`, and that were in its reach from `start` to `end`."""
        h = self.h
        given = [it for it in h.origins if not it.facts["added"]] + [h.nodes[it] for it in node.facts["contacts"]]
        moments = [start, *(it for it in h.side.times if start < it < end)]
        knew = [it for it in given if it.still_knows([t for t in self.heard[it] if t <= by], end) and it.steady(start, end)]
        names = [it.name for it in knew if all(h.together(node, it, t, by_tcp=True) for t in moments)]
        return names + ["its mirror"] * (node.facts.get("mirror") in (True, "true", "late") and self.uploaded <= by)


def woke(node: Node, t: float) -> float:
    naps = zip(node.awake.times, node.awake.times[1:], node.awake.values)
    return max([until for since, until, is_awake in naps if not is_awake and since + SLEEP_S < until <= t], default=-inf)


def acts_on_a_true_word(h: History, word: Word, run: Run, t: float) -> None:
    node, asked, lasts = run.node, downloaded(run, t), 1.5 * h.T + 0.5
    if h.is_update:
        had_yes = any(stretches(asked, t + STEP, lambda at: word.may_say_yes(node, at)))
        h.check("8a", had_yes, node, t, "it changed the game though nobody could have said yes", f"asked {t - asked:.1f} s before")
    # A commit that has begun is finished, and is seen only then.
    has_heard = node.still_knows(word.heard[node], asked if h.is_update else t - READ_LATE_S)
    h.check("8c", not has_heard, node, t, "it saved or changed the game though it knew")
    asked = max(asked, woke(node, t))
    # One origin speaks for another that it has just heard, but not once all have confirmed. A save may use a recent stamp.
    fresh = asked - lasts * (not h.is_update)
    knew = word.who_knew(node, fresh if word.confirmed < fresh else fresh - lasts, asked, t)
    h.check("8d", not knew, node, t, "it saved or changed the game though one in its reach knew of the withdrawal", knew)
    if not knew and word.who_knew(node, asked, asked, t):
        h.count(RECENT, "saves or changes on a word that was just out of date")
    h.count("saves and changes", "after the withdrawal" if t > h.withdrawn_at else "before it")


def waits_openly(h: History, word: Word, run: Run) -> None:
    """An update with no yes says so, and keeps its download."""
    node, told = run.node, run.first("unconfirmed")
    whole = [t for t, event in run.said("progress") if 0 < event["total_bytes"] == event["verified_bytes"]]
    end = min(run.told, run.end, told, first_change(h, run), run.first("saved"), run.first("withdrawn"))

    def lacks_only_a_yes(t: float) -> bool:
        return node.works(t) and not node.held(t) and not word.may_say_yes(node, t) and not run.awaits_key(t)

    if whole and downloaded(run, end) <= whole[0]:
        for since, until in stretches(whole[0], end, lacks_only_a_yes):
            h.check("U17", until - since < UNTOLD_S, node, since, "it waited for a yes without a word", f"{until - since:.0f} s")
    if told < inf and run.looks and first_change(h, run) == inf and run.how != "cancel":
        h.check("U17", run.looks[0]["partial"], node, run.end, "the download was not kept without a yes")


def exit_code_is_true(h: History, word: Word, command: dict) -> None:
    sent, t, said = command["sent"], command["t"], command["out"] + command["errors"]
    h.check("W1", command["code"] in (0, 7), None, t, "`withdraw` gave another code than 0 or 7", said)
    for origin in h.origins:
        knows = origin.still_knows(word.heard[origin], t + READ_LATE_S * (command["code"] == 0))
        if command["code"] == 0:
            h.check("W11", knows, origin, t, "`withdraw` exited with 0 though an origin did not know")
        elif not knows and not any(stretches(sent, t, origin.up)):
            address = f"198.18.{origin.place[1:]}.2:"
            h.check("W11", address in said, origin, t, "`withdraw` did not name an origin that may still say yes", said)
    h.count("exits of withdraw", command["code"])


def copies_are_as_they_were_or_true(h: History) -> None:
    for entry in h.of_kind("copy"):
        node = h.nodes[entry["node"]]
        rotted = {(it["path"], it["at"] + n) for it in node.rots if it["t"] < entry["t"] for n in range(8)}
        spoiled = [(path, at) for path, places in entry["wrong"].items() for at in places if (path, at) not in rotted]
        h.check("F15", not spoiled, node, entry["t"], "a source's copy is neither as it was nor true", spoiled[:3])
        h.count("readings of sources' copies", "with rot" if entry["wrong"] else "true")


def check(h: History) -> None:
    word = Word(h)
    for node in h.honest:
        for t in word.heard[node][:1]:
            h.check("8e", t > h.withdrawn_at, node, t, "it stopped for a withdrawal that nobody had made")
    for node in h.players:
        for run, t in acts(h, node):
            acts_on_a_true_word(h, word, run, t)
        for run in node.runs if h.is_update else ():
            waits_openly(h, word, run)
        if isinstance(node.facts.get("mirror"), str):
            h.count("exits of those who were held back", node.runs[-1].code)
    for command in h.commands("withdraw"):
        exit_code_is_true(h, word, command)
    copies_are_as_they_were_or_true(h)
