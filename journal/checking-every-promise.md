# Checking every promise

[The list of promises](../docs/promise-list.md) is checked against real processes by two commands. Neither shares code with the system, and
their author wrote none of it. Both need root, and take a folder of programs, which is `target/release` by default.

```sh
tools/independent-check/history SEED [PROGRAMS]           # about four minutes, on two cores
tools/independent-check/history SEED [PROGRAMS] --crowd   # 320 players at once; about six minutes, and five cores are too few
tools/independent-check/history --tamper KEPT             # alters a kept history in 24 ways, and each must be caught
tools/independent-check/situate [PROGRAMS]                # about five minutes
```

## What they do

**A history** has two or three origins and as many seeders, 24 players at a time, four attackers and a stranger with no ticket. Each has a network
namespace, a shaped line and a disk of its own. Half of the players are behind NATs, and a quarter lose one packet in a hundred. The seed picks a file, a
folder or a release, and one patch in four is open. For two minutes there are about three faults in two seconds:

| what fails | how |
| --- | --- |
| processes | kills, stops, pauses, a laptop's sleep, a second process on the same folders, all origins at once |
| disks | power cuts on ext4, failed system calls, no room, rot, wipes, rollbacks |
| players | saved games and mods, written during a download and after it; orders to pause or to limit |
| clocks | steps of a second to decades, freezes, all origins thawing together |
| networks | partitions in one direction or both, heavy loss, three kinds of firewall for UDP |

An origin is added meanwhile, and the patch is withdrawn at the end. Most players switch their machine off at the wall as soon as they have exited.
The recorder only writes down what clients sent and got. The judge then reads that, and the peers' records for what concerns single blocks.

**The situations** are for what chance would not reach: a failed call or a power cut at each step of an update and of a repair, `--also`, planted links,
hostile callers, altered packets, routers, mirrors, and the C library.

## A second reader for the judge

The judge's first author corrected it six times while its runs went on. These are the findings of a second reader, who then rewrote it.

| correction | right? | now |
| --- | --- | --- |
| Unchecked blocks and a mirror's bytes count as progress. | For blocks, yes: only a new high counts, and everyone must still finish. A lying mirror's bytes counted for ever. | They count up to twice the patch. |
| A proof that was only `verified` may be lost at a kill. | Yes. But it stopped the clock of 4a without binding the peer to 4b. | The peer must not deal with that culprit for the rest of the run. |
| Blocks that are being mixed may overrun a budget. | Yes, as the launcher's guide says. But a peer that never said `budget_spent` passed. | It must say so within 2 s. |
| A mod may spoil a whole segment of a delta. | Yes. But anything less than the whole game passed for the others. | They may fetch what has changed, and two generations more. |
| An origin with a wrong clock must doubt it, and may serve. | **It is less than the brief's words**, which refuse every wrong clock. No check of a block rests on a clock, and liars could stop an origin that refused itself. | Kept, and counted in every report. So are wrong clocks with no right origin in reach. |
| Refusals are timed by the record. | Yes. But requests had the same 1.5 s of grace as blocks being mixed. | Requests have none. |

It also asked too little in five other places, which are now judged. Any drop of a bad block was excused, whatever its reason. A suspension that
lapsed excused that culprit for the whole history. A player that had saved did not count as a holder. A source could end on a full disk. Memory could be 600 MiB.

The second reader's own judge was wrong in these ways, each shown by a trace, and nobody else has read these corrections:

- A player that makes up for discarded blocks has not stalled, and an update that plans again starts from nothing again.
- A player's own file at a path that the new version drops may stay there.
- A failed call may give exit 1, though the disk was full earlier in that run.
- An edit that keeps a file's time is not lost if the part that holds it is set aside. D had failed the first wording, which asked for the whole file.
- A linger is timed from the record, since the recorder can read an event late.

**What it still lets pass.** A source or an unsaved player may end with 1 on a failed system call. A source's copy is restored after a wipe or a rollback.
With no origin in reach, the deadline of 4a runs only over links that are open. Of the blocks between honest peers, only a sample is computed again.
No line has a delay beyond its queue.

## Every run

All ran on five cores, which compilers at idle priority kept 90 to 100% busy throughout. Two or three small launches ran at once, and each used 1.5 to 1.8 cores
where that was measured. Only the first build is a release build. Times are the slowest shutting out, in key intervals: with an origin in reach, and in all.

| build | its last commit |
| --- | --- |
| A | `892281a`, "journal: say how much of the control run we read", before any fix |
| B | "sim: starvation's cost is measured over four launches, and the policy cites the new limits" |
| C | "net: no stranger, relay or router can abort, fill or strand a peer" |
| D | "runtime: on Windows a secret's access list inherits nothing", merged with "protocol: blocks that no key judges are audited with a holder" |

| build | seed | launch | times | broken |
| --- | --- | --- | --- | --- |
| A | 5100201 | file, by the first author's check | 1.22 | N1, X13 |
| A | 5100202 | release, likewise | 1.25 | 4c, N1, X13; X9, by a late recorder |
| A | 5100301 | release; a tracer hung, which spoiled its end | | 4a, E2, N1, N5, X12, X13, and what follows from aborted sources |
| A | 5100302 | folder | 2.25, 5.92 | 4a, 4c, N1, N5, X12, and the like |
| A | 5100304 | open release | 1.02, 5.35 | 4c, 5f, N1, N5, X12, and the like |
| A | 5100305 | folder, no stranger | 1.07, 3.80 | 4a, 4b, X13 |
| A | 5100306 | file, no stranger | 1.15, 5.97 | 4a, 4c, 5e, 5f, N1, X12, X13 |
| A | 5100309 | file, a crowd of 327 with three injectors, no stranger | 1.60, 1.65 | 5e, 5f, 5g, E4, X12, X13 |
| B | 5100313 | release, no stranger | 0.98, 2.93 | 4a, 4c, X13 |
| B | 5100314 | folder, no stranger | 0.98, 1.40 | 4e, X12, X13 |
| C | 5100316 | open release | 1.25, 2.23 | 4a, 4c, 5c, 5e, 5f, 5g, X13 |
| C | 5100318 | file | 1.20, 1.20 | 5f, X12 |
| C | 5100319 | release, a crowd | | no verdict: five cores were too few, and the recorder lagged by 7 s |
| D | 5100321 | file | 1.03, 1.38 | none |
| D | 5100322 | release | 1.00, 1.20 | 5f |
| D | 5100327 | file, a crowd | | no verdict, for the same reason |
| D | 5100324 | open file | 1.15, 1.63 | none |
| D | 5100325 | release | 1.23, 1.58 | none |

The table leaves out what the judge's corrections above withdrew. All 24 alterations of 5100305 were caught. On D, `set_aside` had become an event of servers too, with no `path`; the judge
asks for that only of an update.

| build | situations | broken |
| --- | --- | --- |
| A | all | 1c, 1f, F10, F12, K9, K10, L4, N5, N6, U8, U11, W1, W2, W7, W8, X1, X2, X4, X7, X8, X11 |
| B | all that there then were | 1c, 1f, F10, F12, K9, N5, N6, U8, X1, X4, X7 |
| D | all but the simulation | W2, X7; 6b, at 24 MB/s beside two launches. Run once more alone, that gave 51 MB/s; it asks for 35 |

Eight situations also ran once on A at idle priority by mistake, where three starved; those held at normal priority. The commands and files of the
[earlier check](an-independent-check.md) ran on C: 186 expectations held, and one showed the breach of W2 below. Its five launches were not repeated.

## What was new

| promise | what happened | shown by |
| --- | --- | --- |
| W2 | A peer said `withdrawn` before the statement was on disk. Killed then, it came back and served the patch. | `a-kill-just-after-a-withdrawal` |
| 4b | A seeder said `suspended`, lost power, and then served that culprit. | seed 5100305 |
| 4e | A player whose budget was spent exited as it saved, with two bad blocks unjudged. | seed 5100314 |
| 5c | On an open patch, a newcomer gets nothing from a seeder that it knows until an origin has given it a ticket. | seed 5100316 |
| 5f | A newcomer whose first stamp comes from an origin that has just thawed is refused for 0.7 s. | seed 5100322 |
| X13 | A failed sync or deletion after `saved` gave exit 1. | seeds 5100305 and 5100313 |
| X7 | A failed read gave exit 5, "not this patch", or 8, "no room". | `failed-calls-in-a-repair`, `failed-calls-in-an-update` |
| X1 | A failed listing left a dropped folder in place, with exit 0. | `failed-calls-in-an-update` |
| E4 | An outage that ended during the probes was reported as `udp_blocked`. | seed 5100309 |

The verdicts in the list are those of build D. A promise that an earlier build broke in a rare way says so, since a few runs cannot show that it is mended.
