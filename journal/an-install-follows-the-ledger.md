# An install follows the ledger

## The problem

An install decided three things by guessing from the files that it had seen: whether a release is its game, whether it is a
step back, and whether a copy of a channel is the latest. The guesses took 614 lines in `channels.rs`, `order.rs`, `hotfixes.rs` and
`latest.rs`, and went by serials, expiries, the hashes of URLs, and which files a hotfix had changed. What they rested on lay in twelve
files, in eight formats, each with its own rule for damage.

Five wrong answers came of that, and scripts on the real programs showed three. A first install took another game of the same
key. `status` called a withdrawn game up to date behind a stale cache. An update dropped a part that the player had chosen for a pre-load.

## What an install does now

| question | answer |
| --- | --- |
| Which ledger? | The later of the site's and its own. At a fork, the side that an origin confirms. |
| Which game? | The pin. A bare key needs `--product` at the first install, and any URL needs a pin. |
| A step back? | Never on its own channel. Otherwise by rank, unless that channel has had as high a one. |
| The same game? | Yes, if a channel of the game names it. A bare manifest is still compared with the files. |
| Is this the latest? | Only an origin can say, so `status` asks one too, and reports `confirmed`. |

## One profile

| option | verdict |
| --- | --- |
| Put everything into the record of the files | The record of a large game takes tens of megabytes, and a run changes its choice of parts several times. The pin would also rot together with the record, which it was split off to survive. |
| One value for the pin and the ledger, with `choice` and `fetched` apart | `choice` ends entries of `fetched`, so the two needed a fixed order of writes and a field that was never stored. |
| **One profile for all of them, beside the record** | Chosen. A change is one write of two copies, and `install/migrate/` alone knows the earlier notes. |

The crash sweeps and the model of installs passed unchanged on the profile. Two things had to be added:

- Forgetting a download used to delete a note, which needs no room. Now it rewrites the profile, which does. So a profile that shrinks
  may take the room of its own second copy.
- An install with no pin used to write no note before its checks. One in a folder that could not be read now failed with a bare error of
  the system, so the profile makes that check first.

The price is that damage to both copies stops an update with exit code 5, whatever they held. Before, only `channels` did that.

## What was kept, against the plan

The plan was to delete the signed line of builds too, since the same id is the same game. But a game with no `--product` has its key for
its id, and studios sign an editor and a game with one key. Going by the tests in `other_games.rs` and `release_lines.rs`:

| rule | what it gets wrong |
| --- | --- |
| The same id is the same game | A tool, an add-on or a folder of changed files, given by its manifest, deletes the game. |
| The ledger's channels, and otherwise compare the files | A player cannot leave a large beta by a manifest, or take a release that renames the program. |
| **The ledger's channels, and otherwise the line and the files** | A tool that is promoted on the game's own channel replaces the game. Only the studio can know better. |

These three were reasoned from the tests, and only the last was built. The rules that guessed from channels went.

## Ranks

A rank is the release's number, or the time of its unlock. Taken literally, that went wrong in three ways.

- A studio that numbers its releases 1, 2, 3 could never follow a sealed release by a manifest, since a time outranks them all. So a time is
  only compared with a time: the default number, or else when the release entered the ledger or the install.
- A sealed fix that is unlocked before the release that it mends would be replaced by that. So two sealed releases go by their numbers.
- A fix may be made ahead and given out after the unlock. A stale manifest of the sealed release would undo it, which
  [an earlier attempt](bugs/a-backported-fix-makes-a-pre-load-older.md) had already got wrong. So a bare manifest counts as later
  only if the install had the other release before the unlock.

One refusal was given up. Another channel's release with a higher number is now taken, even if it is a late hotfix of the old game. A
launcher that names that channel means it, and an origin must confirm that the channel is the latest.

## Forks

An install starts from its own side of a fork. The site may have deleted that side's manifest, and a question by the channel ends at once
if our side names another release. So the loader reads the site's release, and the install first asks the origins about it as a bare
manifest. The state folder has a memory too, which only a running peer writes. If its side stayed at a fork, the two would undo each other
for ever, so there the manifest's side stays.

## A site that is behind

The hints of where manifests lie are not in the ledger. With `promote --copy` or a store, a manifest's path follows from its id, so a
player goes on by an origin's ledger while the channel's file is stale. With other layouts it must wait for the file, and exits with 3.

## A long ledger

Each command ran nine times on an up-to-date game of 300 KB, beside an origin on loopback. These are the medians in milliseconds, in the test
profile, on a busy machine. The long ledger has 5,000 releases and a short history, in 491 KB.

| | `update` | `status` | `verify` | `installed` |
| --- | --- | --- | --- | --- |
| 5 releases, at first | 15 | 7 | 4 | 2 |
| 5,000, at first | 92 | 41 | 28 | 4 |
| 5 releases, now | 10 | 7 | 3 | 2 |
| 5,000, now | 23 | 14 | 10 | 3 |

A command met the same ledger in the channel, beside the manifest, in the profile and in the state folder, and parsed it each time. It also read
the profile twice for each look, and decoded the ledger in it byte by byte. Now `Ledger::from_bytes` shares the ledger that it has last checked if
the bytes are the same, and the profile is read once and holds the ledger as one run of bytes. The two changes were measured only together.
A long ledger still adds 7 to 13 ms, which is more than the whole of these commands on so small a game.

## The scripts of earlier bugs

124 scripts that once showed a bug of releases, servers, launchers, installs, expulsions or the network ran on the ledger's programs, in the test profile.
115 say mended as they are, and the other nine after a change of their set-up. None showed its bug.

| scripts | what their set-up needed |
| --- | --- |
| 2 | `--unconfirmed` in the place of `--web-confirms` |
| 2 | `--drop`, and a ticket for one release |
| 1 | to accept exit code 7 from a `withdraw` that misses the origin's own folder |
| 1 | a stale cache without the rollback's manifest, since the player otherwise installs that and hears of no withdrawal |
| 1 | a promotion on a copy, since an earlier program cannot read a ledger beside its manifest |
| 1 | an origin, since 150 rounds of `status` with none took over the script's limit of 150 s |
| 1 | the present version of the wire. It had passed with no byte relayed. |

Those about caches that confirm now pass because no web server confirms anything.

A later run, on df481c7c, had 171 scripts. 154 said mended as they were. The other 17 reached no verdict, and said mended once their set-up was changed. No script showed its bug, but no second reader has checked the changes, and only one changed script was also run on a program that has its bug, where it still showed it.

| scripts | what their set-up needed |
| --- | --- |
| 3 | `--unconfirmed` in the place of `--web-confirms`. For the one about a cached yes, only the player who fills the cache gets it: given to the judged player, it installs, as that option says. |
| 2 | `--drop` |
| 4 | `--product`, or the game's id as the pin. One of them also accepts exit code 3 for a stale channel. |
| 2, one of them among those four | a thief who signs in a folder of its own, since `promote` refuses a retired key beside the game's ledger |
| 2 | to accept exit code 7 from a `withdraw` that an origin's source lacks. One then uploads, and runs it again. |
| 1 | a ticket for one release |
| 1 | a copy for an earlier program, which cannot read a ledger beside its manifest |
| 1 | an origin, for 150 rounds of `status` |
| 1 | its case without its control, since 520 promotions pass the runner's limit of ten minutes on a busy machine |
| 1 | the present bytes of a call through an origin |
| 1 | the present version in the relay's path. It had passed with no byte relayed, so it is not among the 17. |

All but 13 scripts about the network ran again after the updater's planner was rewritten, and said mended. One more then needed a stale cache without the rollback's manifest. The one with 150 rounds ran out of time once, at idle priority.
