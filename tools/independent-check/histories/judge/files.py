"""Promise 1: what lies on a player's disk."""

from math import inf

from .history import stretches

ASKING_S = 3.5


def differences(found, truth):
    """The paths at which an output is not the publisher's. That of a lone file is the empty path."""
    if not isinstance(truth, dict) or not isinstance(found, dict):
        return {} if found == truth else {"": found}
    return {path: found.get(path) for path in found.keys() | truth.keys() if found.get(path) != truth.get(path)}


def is_unlisted(path):
    return path.startswith("saves") or path.endswith(".mod")


def wrong_paths(node, found, truth):
    """Leaves out what the player has written where the new version has no file, and the folders that it wrote that in."""
    extra = [it for it in node.edits if it["path"] and it["path"] not in truth]
    own = {(it["path"], it["hash"]) for it in extra} | {(it["path"].split("/")[0], "folder") for it in extra}
    return {path: it for path, it in differences(found, truth).items() if not is_unlisted(path) and (path, it) not in own}


def own_files(h, node, t):
    """What the player has written, by path, and has not since overwritten, wiped or asked to have repaired."""
    own = dict(node.facts.get("own", {}))
    for edit in (it for it in node.edits if it["t"] < t):
        own[edit["path"]] = edit["hash"]
        wiped = not h.is_update and any(kept < edit["t"] < lost < t for lost, kept in node.losses)
        if wiped or not is_unlisted(edit["path"]) and any(asked < t for asked in node.repairs):
            del own[edit["path"]]
    return own


def last_save(h, node, t):
    """The run and the time of the last save that no wipe or rollback has undone. A wipe leaves an installed game."""
    losses = [(lost, kept) for lost, kept in node.losses if not (h.is_update and kept == -inf)]
    saves = [(run, at) for run in node.runs for at, _ in run.said("saved") if at <= t]
    return ([(run, at) for run, at in saves if not any(kept - 0.2 < at < lost < t for lost, kept in losses)] or [(None, -inf)])[-1]


def nothing_of_the_players_is_lost(h, node, look):
    t, found = look["t"], look["output"]
    for path, content in own_files(h, node, t).items():
        h.check("U4" if h.is_update and not is_unlisted(path) else "1f", content in look["kept"], node, t, "a player's file was lost", path)
        if is_unlisted(path) and (h.is_update or look["moment"] == "saved"):
            h.check(
                "U3" if h.is_update else "1f", (found or {}).get(path) == content, node, t, "an unlisted file was moved or changed", path
            )


def dropped_mods_are_moved(h, node):
    """A player's file at a dropped path is set aside, unless it came too late for the commit, which may be read a second late.

    These games have no record, so the file may as well be a save. It may therefore stay, but only if it is reported as `left`.
    """
    saved = min([run.first("saved") for run in node.runs], default=inf)
    commits = [[t for t, event in run.said("phase") if event["phase"] == "committing" and t <= saved][:1] for run in node.runs]
    commit = max(sum(commits, []), default=-inf)  # An earlier one was cut short.
    commit = max([commit, *(t for run in node.runs for t, _ in run.said("unconfirmed") if t < saved)])  # It still waited for a yes.
    dropped = h.world["old"].keys() - h.world["truth"].keys() if node.facts["has_old"] else ()
    for edit in (it for it in node.edits if it["path"] in dropped and it["t"] < commit - 1):
        for look in (it for it in node.looks if it["moment"] == "saved"):
            has_gone = look["output"].get(edit["path"]) != edit["hash"]
            reports = [t for run in node.runs for t, event in run.said("left") if event["path"] == edit["path"]]
            is_reported = any(edit["t"] < t <= look["t"] for t in reports)
            h.check("U4", has_gone or is_reported, node, look["t"], "a mod of a dropped file stayed without a word", edit["path"])


def output_is_right(h, node, look):
    t, found, wrong = look["t"], look["output"], wrong_paths(node, look["output"], h.world["truth"])
    run, saved_at = last_save(h, node, t)
    edits = [it for it in node.edits if (run.start if run else -inf) < it["t"] < t and not is_unlisted(it["path"])]
    rotted = any(rot["saved"] and saved_at < rot["t"] < t for rot in node.rots)
    if look["moment"] == "saved":
        wrong = [path for path, it in wrong.items() if not any((edit["path"], edit["hash"]) == (path, it) for edit in edits)]
        h.check("1a", not wrong, node, t, "`saved`, but the output is not the publisher's", wrong)
        if any(rot["t"] < t for rot in node.rots):
            h.check("1d", not wrong, node, t, "rot reached a saved output", wrong)
        return
    edited = {it["path"] for it in edits}
    unexplained = [path for path in wrong if path not in edited]
    if h.is_update:
        known = [h.world["old"], node.facts["own"], *({it["path"]: it["hash"]} for it in node.edits)]
        torn = [path for path, it in wrong.items() if it and not any(version.get(path) == it for version in known)]
        h.check("1g", not torn, node, t, "a file is neither old nor new", torn)
    else:
        h.check("1b", not unexplained or found is None or rotted, node, t, "the output is wrong", unexplained)
    if run and not rotted and not any(saved_at < asked < t for asked in node.repairs):
        h.check("1c", not unexplained, node, t, "a saved output has gone or changed", (look["moment"], unexplained))
        if look["moment"] == "power_cut":
            h.check("X4", not unexplained, node, t, "a power cut spoiled a saved output", unexplained)


def resumes(h, earlier, run):
    node = run.node
    meddled = any(it["t"] < run.start + 2 for it in node.rots + node.edits)
    if meddled or any(earlier.start < lost < run.start for lost, _ in node.losses) or earlier.how == "cancel":
        return
    # An update first asks the origins whether it is up to date, and so waits for those that are out of its reach.
    is_unanswered = h.is_update and any(stretches(run.start, run.start + 2, lambda t: not h.origins_in_reach(node, t)))
    due = run.start + 2 + ASKING_S * is_unanswered
    undisturbed = node.steady(run.start, min(due, run.end - 0.001)) and min(run.told, h.withdrawn_at) > due
    if earlier.first("saved") < inf and undisturbed:
        h.check("X10", run.first("saved") < due, node, run.start, "an output that was there was not saved at once")
    was_cut = any(earlier.start < it < run.start for it in node.power_cuts)
    # A power cut may cost about a minute.
    before, after = [it for it in earlier.said("progress") if not was_cut or it[0] < earlier.end - 65][-1:], run.said("progress")[:1]
    if before and after and not h.is_update and not any(node.failing.over(run.start, after[0][0])):
        had, has = before[0][1]["verified_bytes"], after[0][1]["verified_bytes"]
        promise = "X4" if was_cut else "X5" if earlier.code == 8 else "X3"
        h.check(promise, has >= had, node, run.start, "a restart lost verified data", f"{had} before, {has} after")


def fetches_only_changes(h, node):
    """A payload is fetched in whole generations. A mod may spoil a whole segment of the delta, so those players are left out."""
    if node.facts["has_old"] and len(node.facts["own"]) == 1 and node.runs:
        is_sealed = "sealed" in h.world.get("extras", ()) and not node.facts.get("has_key")
        plans, opened = node.runs[0].said("planned"), node.runs[0].first("unlocked") if is_sealed else -inf
        for t, event in [it for it in plans if it[0] <= opened][:1] + [it for it in plans if it[0] > opened][:1]:
            if not any(it["t"] < t for it in node.edits):
                most = 1.02 * h.world["changed_bytes"] + 2 * 32 * h.manifest.block_len
                label = "it fetches more than has changed" + ", as the pre-load of a game with no record" * (t <= opened)
                h.check("U2", event["download_bytes"] <= most, node, t, label, event)


def check(h):
    for node in h.players:
        for look in node.looks:
            output_is_right(h, node, look)
            nothing_of_the_players_is_lost(h, node, look)
        for earlier, run in zip(node.runs, node.runs[1:]):
            resumes(h, earlier, run)
        if h.is_update:
            fetches_only_changes(h, node)
            dropped_mods_are_moved(h, node)
    for entry in h.of_kind("verify"):
        node = h.nodes[entry["node"]]
        code = 5 if wrong_paths(node, entry["output"], h.world["truth"]) else 0
        h.check("U9", entry["code"] == code, node, entry["t"], "`verify` is wrong", entry["code"])
