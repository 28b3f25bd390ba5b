# Only a yes changes a game

[Who says yes](who-says-yes.md) has replaced the rules by which a file or a 404 says yes.

This replaces how [statements](statements.md) were asked for. What they say, and how they are signed, is as it was.

## The problem

A withdrawal had to reach the player, and whatever lost it gave exit 0. An attack on real processes showed eleven ways: an origin that was frozen, restarted for the next release, down during the
withdrawal or beside a cut file; a second origin that answered late; a mirror with a 404, a 403 or a cut upload; a sleep in the last check. About 128 of our 459 bug pages mention a statement, and each fix had closed one more way.
The code was seven routes in ten files of `runtime`, with a second event loop and a second socket. The simulator saw none of it.

## What we chose

Silence is no longer an answer. [The specification](../docs/spec/games.md#confirmations) has the rules, which are one state machine in `protocol`. The choices within that:

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is an origin's yes? | Its stamp, with a new field. | A new message: neighbours would have to route it, as they already do stamps. |
| What does an origin do that is unsure? | It stamps, and leaves its bit out. | Holding stamps back. A restart beside a dead origin would then stop all checks for 8 s, and break the deadline for expulsions. |
| How does every origin get its say? | A stamp speaks for the origins that its signer is linked to. | Each player dialling each origin: a handshake with every origin for every player, and a wait in a normal launch. |
| How fresh is fresh? | For a commit, a nonce drawn after the question. For a save, one of the last interval and a half, with no sleep since. | The looser rule for both: a player that is stopped for one second would commit on a stamp from before the withdrawal. The stricter for both: a round trip to an origin added to every `get`. |
| Does a "current" file on the player's disk say yes? | Only at the path that it was written to, which it names by a hash. | Always: a launcher that downloads the manifest and its statement together would keep a yes for ever. Never: the studio's own folder is where `withdraw` writes, and is as good as a mirror. |
| Does a mirror's yes count beside an origin that is unsure? | No. | That origin may be looking at the cut copy of a withdrawal, which the mirror has yet to get. |
| How long does the command ask? | 90 s, and then exit 13. Launchers ask until they are stopped. | For ever: a script that nobody watches would hang. |
| Does `publish` write a current statement? | No. | Only an update needs a yes, so nothing would read it. |

An update's peer now stays until the game is ready, even with no `--linger`, so that neighbours can carry the yes. A later run with no peer sends a bare `Seal` to the origins and to the peers that it remembers, who carry it as they would a child's.

## What it costs

- With every origin and mirror out of reach, no game is updated. That is the point: an outage costs time.
- A `get` that reaches no origin waits until two dials to each have failed, about 8 s from its start. A long download has seen that already, and waits no more.
- While one origin of several is down, a player that has not just dialled it waits up to 4.5 s before its save or commit.
- A stamp is one byte longer. Where no statement exists and stamps come, a node sends no other message and draws no other random number than before.

## What an attack on it found

An independent attack got a withdrawn release installed in eight more ways, each now mended with a test. An update that slept between its yes and its first change now asks again. nginx's cache ignored `no-cache`, so a URL is asked again with a random query. A machine that an origin had left said yes, so `withdraw`
calls former addresses. An origin took its own damaged copies for none, passed over a cut withdrawal on a mirror, and took 20 s to ask again a mirror that was down at its start. `amend --origins-down` signed "current" without
reading the mirrors. `withdraw` named no mirror if it could not write its file. We had wrongly thought that `no-cache` was enough.

## What is left

- [A lone origin with an empty disk](bugs/a-lone-origin-with-an-empty-disk-says-yes.md), and a mirror whose file nobody replaces, say yes for ever. The statement has an expiry, which readers already heed, and a channel will renew it.
- An origin speaks for another for up to an interval and a half after their link is cut. `withdraw` fails in that case, since one of the two has not confirmed.
- An origin with an empty disk knows no seeder, and a seeder that has had the withdrawal for long calls seldom. Before, one called within a second.
- A freeze that stops both clocks cannot be seen. A commit does not depend on seeing it.

New finds that this mended, besides the known issues: an origin restarted for the next release hid the withdrawal; the first origin to answer spoke for all; `get` saved after a sleep, or from a mirror without asking an origin;
a 403 on a signed link passed for "no statement"; an origin with a new state folder forgot a withdrawal of a plain patch.
