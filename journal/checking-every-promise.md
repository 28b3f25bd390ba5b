# Checking every promise

[The list of promises](../tools/independent-check/promises.toml) is checked against real processes by two commands. Neither shares code with the system, and
their author wrote none of it. Both need root, and take a folder of programs, which is `target/release` by default.

```sh
tools/independent-check/history SEED [PROGRAMS]           # about four minutes, on two cores
tools/independent-check/history SEED [PROGRAMS] --crowd   # 320 players at once; about six minutes, and five cores are too few
tools/independent-check/history --tamper KEPT             # alters a kept history in 30 ways, and each must be caught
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

The second reader's own judge was wrong in these ways, each shown by a trace. A third reader's findings on them are [below](#a-third-reader):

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

## The check repeated

Somebody else, who wrote none of the system either, repeated the check on build E: "docs: what the fixes cost, and CI keeps the known issues current", in the
quick profile. Five histories ran at once on twelve cores, at raised priority, beside a full run of CI. The cores were 80 to 91% busy on average, often 100%,
and the machine's load reached 218. No run was repeated. None lost a player's file, gave a wrong exit of 0, passed a bad block or expelled an honest peer.

| seed | launch | times | broken | reported, but not the system's doing |
| --- | --- | --- | --- | --- |
| 5100400 | open release | 1.03, 1.55 | none | 4b and L8, by a late recorder |
| 5100401 | folder | 1.20, 1.78 | none | |
| 5100402 | file | 1.10, 1.10 | none | |
| 5100403 | release | 2.38, 2.38 | 4a, 5f | |
| 5100404 | open folder | 1.18, 1.90 | 5c, 5d, 5f | 2g and W2, by a late recorder; X3, see below |
| 5100405 | file | 1.05, 1.38 | 5f | |
| 5100406 | release | 1.18, 1.55 | 5f | |
| 5100407 | folder | 0.95, 1.38 | 5f | |
| 5100408 | open file | 1.20, 1.50 | 5c | |
| 5100409 | release | 1.05, 1.13 | 5f, L7 | |
| 5100413 | folder, with the mended recorder and judge | 0.93, 1.15 | none | X12 |
| 5100415 | release, likewise | 0.98, 0.98 | none | X12 |

The recorder noted a start only once the process was running, up to 2 s late, and the judge then gave that run's record to another run. With those starts put
back, the four breaches go and no other changes. It now notes the start first. In the last two launches, two sources each died of SIGHUP in the second in which
the shell that had started both launches ended.

| promise | what happened | shown by |
| --- | --- | --- |
| F3, 5d | A player that saves on a full disk cannot write `file.json`, and does not try again when there is room. Later rot then gives exit 5. Nothing is lost. It was [mended at once](bugs/a-save-on-a-full-disk-was-never-noted.md), and the situation then held, in the dev profile. | seed 5100404; `rot-after-a-save-on-a-full-disk`, which is new |
| 5f | Seeders, and players up to 40 s old, are refused for up to 0.5 s just after an origin's clock was wrong, as when all origins thaw together. Only newcomers were known to be. | six seeds |
| L7 | Under `--up-mbit 0.5`, a player sent 0.6 to 0.74 Mbit/s for as long as it used a mirror. Its requests and acknowledgements seem not to be counted. | seed 5100409 |
| 4a | Three players that were linked with every origin suspended a culprit over 2 s after the others. They took in blocks only about once a second, so they were probably short of processor time. That is not proved. | seed 5100403 |
| X3 | The first `progress` after a restart had 2 MiB verified, where there had been 3. The next had 3, after only 0.24 MB had been received. So nothing was lost, but the judge still asks it of the first. | seed 5100404 |

**The situations** all held but one, at 51 MB/s for 6b. `playing-during-an-update` read the game's files while the update ran, which saw one open and rightly
stopped with 6. It now stops the update while it looks, and holds.

**`repeat`.** Both checkers passed all five launches, and every alteration was caught. Of the commands, one expectation failed: a damaged `identity.key` is now restored
from a spare. It now asks for the same key back, and for exit 4 when both copies are damaged, and holds. All 129 expectations of the files held.

**The scripts that first showed the bugs.** Of 70, 69 found their bug mended. The other could not set up its write just before a rename, since the rename now names a
folder that is held open. With its pattern changed to match, the edit was kept. Those for Windows and for liveness were not run, nor was a crowd.

### A third reader

| the second reader's correction | as strict as the promise? | now |
| --- | --- | --- |
| Making up for discarded blocks is no stall. | No. A player could fetch and discard for ever without a word. | One fall is allowed for each new high. |
| An update that plans again starts from nothing. | No. It could plan again for ever. | Each new plan needs an edit or rot in that run. |
| A player's file at a dropped path may stay. | No. U4 has a mod of a listed file set aside. | It may stay only if it came too late for the commit. |
| A failed call may give 1, though the disk was full earlier. | Yes. A call must have been failing in the last 5 s. | Kept. |
| An edit that keeps the time may be set aside in part. | No. Any copy of its first 4 KiB passed, unreported. | The whole file must be kept, and the player told. **That is still less than 1f's words**, since the edit leaves its place unasked. Lengths and times cannot tell it from rot, which F3 wants repaired. |
| A linger is timed from the record. | Yes. The earlier time makes the upper limit stricter. | Kept. |

The tighter judge found nothing more in the twelve histories, and caught all 24 alterations of 5100401. Nobody else has read these changes.

**F2** says that a changed part is "not served". A lingering player now fetches a true copy of that part into memory, and serves that. The promise is about the part of
the saved output, which is still neither written nor served, so it holds.

The verdicts in the list were then those of build E. A promise that an earlier build broke in a rare way says so, since a few runs cannot show that it is mended.

At `0a99bfa`, histories 918501 and 918502 held in full, and so did every situation. In 918503 two right clocks were refused within 0.2 s of all three origins thawing (5f).
After the fix for a game that is started during a pause, 927301 held, and 927304 broke 5f three times in the same way.
At `5c57b61`, 936103 and 936107 held in full.

## The check at `223af2b`

An independent tester ran it on six cores, three histories at a time, with the cores 35 to 79% busy on average. No history was repeated. A second checker read the same
records: it computes every block again, and runs the clock of 4a also for peers that are refused, have a troubled disk or have lost UDP. In 686,032 blocks, 1,122 saves and
354 culprits, no bad block passed or was sent on, no output was wrong, and no honest peer was shut out.

| seed | launch | times | broken, by the judge | by the second checker too |
| --- | --- | --- | --- | --- |
| 7300001 | folder | 0.93, 0.93 | none | 4a |
| 7300002 | file | 0.68, 0.95 | 5f | |
| 7300003 | release | 1.10, 1.10 | none | 4a |
| 7300004 | open folder | 0.80, 0.97 | L5 | 4a |
| 7300005 | file | 1.12, 1.15 | none | 4a; and an injector that ran on for 2.8 s was never shut out |
| 7300006 | release | 1.07, 1.07 | none | 4a, 5f |
| 7300007 | folder | 1.02, 1.32 | none | 4a |
| 7300008 | open file | 1.02, 1.07 | none | 4a |
| 7300009 | release | 1.17, 1.17 | none | 4a |
| 7300010 | folder | 1.00, 1.00 | L7 | 4a |

In all ten an origin served with a wrong clock, which breaks 5e in the brief's form. In three a wrong clock passed with no right origin in reach.

| promise | what happened | shown by |
| --- | --- | --- |
| 5a, N1 | Players whose site's border drops UDP never try TCP while they have a link to each other, and so never finish. | a set case: 11 players of 11; 7 of 7 controls saved |
| 4a | A player whose UDP is blocked during a run hears nothing for 8 to 9 s at `T` = 2 s, and took up to 5.0T. With the default interval it took 2.5 to 3.2T. | every 4a in the table; a set case, 8 of 8 |
| 4a, 4e | A polluter goes free if the only player with its bad block is restarted before the next key, even by SIGTERM. | seed 7300005; a set case, 5 of 5 |
| 5a, E4 | Only the first address of an origin's name is tried, and IPv6 only if every origin is an IPv6 address. | set cases |
| 5f | A right clock was refused after an origin's was wrong. With `--correct-clock` it was then set 3 s wrong for 0.4 s. | seeds 7300002 and 7300006 |
| L5 | After the download was copied or restored, or the state folder wiped, `cancel` keeps it and says that it has deleted it. | seed 7300004; a set case, 8 of 8 |
| L7 | With a mirror and 8% loss, a player sent up to 0.73 Mbit/s under `--up-mbit 0.5`. | seed 7300010; a set case, 3 of 3 at about 0.6 |
| T6 | The flaw `tolerates-a-slow-clock` is stale. | the script that first showed stale flaws |

**The situations** held 230 expectations and broke one: `cancel` keeps a folder's download while the manifest has not come (L5), as the launcher's guide now says. K5 was not checked.

**`repeat` failed.** It shared the six cores with three other loads, and asks for eight idle ones. All three launches of `independent` broke 4a, at up to 2.69T, and one broke 5e; in the two late
players that were traced, the loop itself ran late. The other two launches held. As a control the three ran once more by themselves, and the lab's checker found no violation, at up to 1.74T.
Of the commands and files, 189 expectations held. One did not: none of 48 kills during staging happened to leave a mixed install, so that state was not tried.

**The scripts that first showed the bugs.** Of 71, 69 found their bug mended, one is the stale flaw, and the write just before a rename again could not be set up. Those for Windows, those that need a
build of their own, the simulated seeds and the mutated inputs were not run, nor was a crowd.

Eleven more launches on loopback had patches of 1 byte to 300 MB, blocks of up to 1 MiB and intervals of 50 ms to 5 s, and one ran past the end of a key chain. Ten had kills, pauses, wipes and cuts. They gave 284 right
saves, and one more polluter that a restart let go.

**A fourth reader for the judge** found that `86f18a3` and `e80f527` loosen nothing. The judge still lets these pass:

- 4a and 4c are not judged for a peer whose UDP is blocked, and that excuse is not counted. Nor is an injector that was never shut out among the excuses.
- 5f is not judged if `refused` and `corrected` carry the same time, as they did in 7300006, nor after a correction.
- A sent vector is not compared with its inputs' span, and 4b does not look at blocks that are taken from a culprit. Both held under the second checker.
- In the lab's checker, a player whose disk has ever rotted never counts as a holder again.

## The check at `9fd30f8`

An independent tester ran ten histories on eight cores, four at a time. Other work shared the cores, which were 57 to 82% busy on average. No history was repeated.
Nine exited with 1, and 7400006 with 3. In 728,735 blocks that were computed again, 1,071 checks of a save and 344 injectors, no bad block passed, no output was wrong,
and no honest peer was expelled. The verdicts in the list are now those of this check, and of the last one for what was not run.

| seed | launch | times | broken |
| --- | --- | --- | --- |
| 7400001 | file | 2.48, 2.48 | 4a, L7 |
| 7400002 | release | 1.10, 1.30 | L7 |
| 7400003 | folder | 1.13, 1.16 | 5f |
| 7400004 | open file | 0.82, 1.05 | L7 |
| 7400005 | release | 2.53, 2.53 | 4a, 4c |
| 7400006 | folder | 0.89, 1.87 | none |
| 7400007 | file | 2.20, 2.20 | 4c, 5a, L7 |
| 7400008 | open release | 0.93, 1.08 | L7 |
| 7400009 | folder | 0.90, 1.24 | L7 |
| 7400010 | file | 2.16, 2.16 | 4a |

All ten used excuses. In all an origin served with a wrong clock (5e), and a failed system call ended some players. In six a wrong clock passed with no right origin in reach.
In nine, 4a was not judged for some injectors, for want of a holder or a witness in reach. In 7400010 one was never shut out, since its only victim lost power within a second (4e).

| promise | what happened | a known issue then? |
| --- | --- | --- |
| 4a, 4c | Every late peer was a player whose UDP had been blocked, at `T` = 2 s. | [yes](bugs/a-silent-link-kept-a-player-from-tcp.md) |
| 5f | A newcomer was refused for 0.1 s, half a second after an origin had restarted and its clock had gone wrong. | [probably this one](bugs/one-wrong-origin-refuses-right-clocks.md) |
| L7 | Players sent up to 0.89 Mbit/s under a limit of 0.5, and 2.74 under 2. Of 105 spans, 104 were in a partition. `send` in `crates/net/src/nat.rs` does not count signals, and there are many while no origin answers. | no |
| 5a | A player waited 22 s for its last two blocks. It asked two backlogged players and an attacker in turn, and none of its three seeders. It then finished. This was seen once, and its cause is not proved. | no |
| L5 | In a set case, `cancel` keeps a download that was copied or has lost its state folder, 4 of 4. It now says so. | no |

**To trace L7**, shorter histories ran with partitions as their only random fault. Seed 7400102 broke nothing. With every partition made a cut of the origins for 20 s, seed 7400009 broke L7 15 times,
and 6 times at `223af2b`, so the bug is not new. A count of packets at the router had 17 of 425 spans over the judge's limit, and none without the signals. With no such faults, that seed held in full.
A small set case with no NATs or seeders kept to the limit in four partitions of four.

**At `b7326b4`**, five commits earlier, the situations held all 231 expectations, and the 18 scripts for the operator's bugs and for a lock that outlives its peer found them mended.
The set cases of the last check ran once each. The site that drops UDP, the restarted witness, the lossy mirror, the dead first address and the stale flaw are mended, and so is
the firewall at the default interval (1.44T). An origin's name is still not reached over IPv6. The three cases that list an IPv4 and an IPv6 origin cannot be set up, since `publish` now refuses them.
At `9fd30f8` the situations held all 231 too, at 51 MB/s for 6b.

**Not run:** `repeat`, a crowd, `--tamper`, K5, the other scripts that first showed the bugs, and anything on commits after `9fd30f8`.

## The check at `89e6924`

An independent tester ran it on four cores, which several loads often shared.

| seed | launch | cores busy | broken |
| --- | --- | --- | --- |
| 7600001 | folder | 75% | L7 |
| 7600002 | file | 66% | L7 |
| 7600003 | release | 79% | L7 |
| 7600004 | open folder | 76% | L7; 4a, at 2.48T, with blocked UDP |
| 7600005 | file | 51% | L7 |
| 7600006 | release, a crowd | saturated | 4a, 4c, 4e, 5a, 5c, 5e, E2, E3, E4, L1, M2, N1, O1, O6, W1, X9, X10 |
| 7600007 | folder | 100% | L7; 4a twelve times, with no origin in reach |
| 7600007 | again, as a control with less load | 58% | L7 |
| 7600008 | open file | 81% | none |
| 7600009 | release | 73% | L7 |

L7 looked like [the uncounted signals](bugs/signals-pass-the-limit-on-what-is-sent.md), and was not traced. The crowd's timings say nothing, since the recorder lagged by 13 s, and it never had
more than 207 peers. In its 84,866 blocks no bad one passed, no output was wrong, and no honest peer was expelled. Nor did the second checker find any of those in the eight small histories, with 626,840 blocks,
865 saves and 305 injectors. Once, in the crowd, a lingering `update` exited 0.1 s after it got a bad block that it had not asked for (4e).

The situations all held; K5 was not checked. Of 67 scripts that first showed bugs, 66 found them mended, and the write just before a rename again could not be set up. Eight launches under a driver and checker of
the tester's own held, at up to 1.14T. A ninth, of 283 peers on very slow lines, was stopped after five minutes with two saves. `repeat` was not run.

Set cases found five bugs: [an outage passed for rot](bugs/an-outage-passed-for-rot.md), [a slow player got no block](bugs/a-low-limit-was-shared-among-too-many.md),
[rot got a source banned](bugs/rot-got-a-source-banned.md), [a slow disk delayed verdicts](bugs/a-slow-disk-delayed-verdicts.md), and
[a fetching seeder forgot its polluter](bugs/a-fetching-seeder-forgot-its-polluter.md).

## The check at `dc98900`

An independent tester ran ten histories on twelve cores, five at a time, beside the situations and some set cases. The cores were 73 to 87% busy on average. No history was repeated.
Four exited with 1, and six with 3. In 752,738 blocks that were computed again, 1,049 checks of a save and 368 injectors, no bad block passed, no output was wrong,
and no honest peer was expelled. L7 and 5f held in all ten. The verdicts in the list are now those of this check, and of earlier ones for what was not run.

| seed | launch | times | broken |
| --- | --- | --- | --- |
| 7700001 | file | 1.02, 1.02 | none |
| 7700002 | release | 1.30, 1.30 | none |
| 7700003 | folder | 1.70, 1.70 | none |
| 7700004 | open file | 1.43, 1.43 | none |
| 7700005 | release | 1.03, 3.28 | 4c |
| 7700006 | folder | 2.20, 2.20 | 4a |
| 7700007 | file | 1.33, 1.33 | none |
| 7700008 | open release | 1.72, 1.72 | none |
| 7700009 | folder | 2.20, 2.20 | 4a, 4c |
| 7700010 | file | 1.19, 2.27 | 4a |

All ten used excuses. In all an origin served with a wrong clock (5e), and a failed system call ended some players. In five a wrong clock passed with no right origin in reach.
In seven, 4a was not judged for some injectors, for want of an origin or a holder in reach. In 7700010 one honest peer was banned for a while as useless, within what 3e allows.
Each broken history had one late player.

| promise | what happened | a known issue then? |
| --- | --- | --- |
| 4a | In 7700006 a player's UDP was blocked 0.8 s after the injection, and it reached an origin by TCP 3.6 s later. The wait for the key and the wait for the next dial add up. A set case was late in 5 runs of 5 at the default interval (2.14 to 2.21T), and in 4 of 5 at 2 s (up to 2.33T). With no firewall it took 0.9T. | no; [its page](bugs/a-silent-link-kept-a-player-from-tcp.md) said mended |
| 4a, 4c | In 7700009 a player had no link for 4.4 s after a pause of 17 s. The cores were 99% busy, its loop ran late, and the tracer that fails its calls came on meanwhile. In a set case, 8 paused players of 8 had a link within 0.03 s. The cause is not proved. | no, but it is like [a start on a full machine](bugs/newcomers-start-late-on-a-full-machine.md) |
| 4a | In 7700010 the origins were cut off, and a player shut a culprit out 2.6 s after most others. It was under that tracer for 2 s of them, on full cores. The cause is not proved. | no |
| 4c | In 7700005 an `update` with a spent budget had ended its peer, and took 9 s to commit while both origins were down. It then ran a peer for 0.1 s. The judge counts the time between the two as on line. | not the system's doing; [the judge is mended](bugs/the-judge-counted-an-update-without-a-peer.md) |
| 5a, 5d, F6 | In a set case, reads of a quarter of the file failed for 15 s at both an origin and a seeder. Nobody finished in 7 runs of 12, nor in 2 of 3 at 25 s. In four of those each source had written over sound generations, which it had set aside. If both find one damaged at once, each counts on the other's claim, and neither reads it again. A lone origin recovered in 3 runs of 3, and in 3 of 3 beside an attacker. | no; [its page](bugs/an-outage-passed-for-rot.md) said mended |
| 4a | In a set case, an origin's reads hung, with a seeder two players from the witness on slow lines. All 5 runs were late, at 2.37 to 4.07T, not counting the origin. With no fault it took 0.9T. | no; [its page](bugs/a-witness-waited-for-a-deaf-origin.md) said mended |

The outage was first tried on loop devices, in three runs that say nothing: it broke their file systems in two, and damaged nothing in the third. With no outage the launch finished, and so it did in one run where writes failed too.
The firewall's case was in time in 13 earlier runs, in which the block came later in its interval or was caught before the firewall came on. One more got no bad block.

**The situations** held 230 expectations and broke one. Players that only take got 150 blocks each from other players, and those that give 271, where N8's check asks for under half. As a control it ran four more times,
and held, and four times at `89e6924`, where it broke once. So takers are served less, but only by about that margin. K5 was not checked.

**`repeat` held**, with none of the tester's other loads beside its launches. Both checkers passed all five, at up to 1.06T. Every alteration was caught, and all 190 expectations of the commands and files held.

**Other fixes to the protocol and the network** held under the scripts that first showed their bugs: the one-way cut to an origin (4 runs, up to 1.62T), and in one run each the flood of signals, an origin at `[::]`,
the slow disk, and the speed beside a disk that pauses.

`history --tamper` on 7700001 caught the first 16 alterations, and was then stopped for want of time.

**Not run:** a crowd, K5, the second checker, the other scripts that first showed the bugs, and anything on commits after `dc98900`.

## The check at `7b6ac59`

An independent tester ran six histories on cores that were 77 to 89% busy, and full at each breach. No data was lost. The verdicts in the list were not changed for it.

| seed | broken |
| --- | --- |
| 7800001, 7800004 | E2: no `progress` for 4.7 and 3.4 s, [between an update's two downloads](bugs/no-progress-between-an-updates-downloads.md). |
| 7800002, 7800005 | none; excuses were used |
| 7800003 | 4c, at 2.02T, by [a player whose UDP was blocked](bugs/a-silent-link-kept-a-player-from-tcp.md) |
| 7800006 | L5, [as is known](bugs/cancel-said-deleted-of-what-it-kept.md); E2 for 3.4 s, not traced |

The situations held 230 expectations and broke N8, [by a fault of the check](bugs/the-check-of-takers-broke-by-chance.md): takers got 156 blocks and givers 259. It then held in four runs of four. K5 was not checked.

## The check at `73201a2`

An independent tester ran ten histories on six cores, two at a time, beside light set cases. No history was repeated. A second checker computed 709,473 blocks again, with 1,003 saves and 330 injectors:
no bad block passed, no output was wrong, and no honest peer was expelled. The verdicts of the older rows in the list were not changed for it.

| seed | launch | cores busy | times | broken |
| --- | --- | --- | --- | --- |
| 8100001 | release | 73% | 0.92, 0.92 | none |
| 8100002 | folder | 74% | 1.04, 1.08 | none |
| 8100003 | file | 79% | 0.99, 1.23 | none |
| 8100004 | open release | 78% | 1.05, 1.22 | none |
| 8100005 | folder | 85% | 2.35, 2.35 | 4c |
| 8100006 | file | 86% | 1.16, 1.54 | none |
| 8100007 | release | 75% | 0.97, 2.11 | 4a |
| 8100008 | open folder | 76% | 2.35, 2.35 | 4a |
| 8100009 | file | 78% | 1.79, 1.79 | none |
| 8100010 | release | 78% | 1.35, 1.35 | W1 |
| 8100011 | folder; only freezes, cuts and sleeps, to trace 8100005 | 73% | 0.93, 0.98 | 5f |
| 8100012 | open file; the same | 74% | 1.00, 1.50 | none |

All ten used the usual excuses: an origin served with a wrong clock (5e), a failed system call ended some players, and 4a was not judged with no holder in reach.

| promise | what happened | a known issue then? |
| --- | --- | --- |
| 4c | In 8100005 a player had no link for 2.4 s after a freeze of 17 s, on full cores. It was not reproduced, and the cause is not proved. | no, but it is like 7700009 and [a start on a full machine](bugs/newcomers-start-late-on-a-full-machine.md) |
| 4a | In 8100007 seven players took 2.03 to 2.11T, with three origins cut off. | no; [its page](bugs/a-third-origin-kept-audits-from-the-seeders.md) |
| 4a | In 8100008 a player's UDP was blocked 1.1 s after the injection. | [yes](bugs/a-silent-link-kept-a-player-from-tcp.md) |
| W1 | In 8100010 a player kept the amendment, and was killed before it had said so. | not the system's doing; [the judge is mended](bugs/the-judge-missed-an-amendment-before-a-kill.md) |
| 5f | In 8100011 a newcomer was refused for 0.7 s, by an origin that had just thawed behind a cut. It was not reproduced. | [probably this one](bugs/one-wrong-origin-refuses-right-clocks.md) |

The second checker found the late peers of 8100005 and 8100008 too. Its one breach of 5d, in 8100002, was a call that had been made to fail. A third asked what the judge does not, and all of it held: 2,310 keys were in order and at least `T` apart,
no honest peer sent a block unasked, none of 573,812 blocks had two verdicts, nothing was traded while refused, no run that saved left a block unjudged, no suspension lapsed, and no honest peer was banned.

**The situations** held all 231 expectations, at 51 MB/s for 6b. K5 was not checked.

**`repeat` failed.** Its three launches of `independent` ran at once beside the set cases, on cores that were 94% busy. All three broke 4a, at up to 5.17T, and one broke 3b once. As a control each seed ran once more alone, and held under
both checkers, at 1.09, 0.97 and 1.10T. The other two launches held, and all 22 alterations were caught. Of the commands and files, 189 expectations held and one did not: [no kill hit the commit](bugs/no-kill-hit-the-commit.md). That was not run again.

| set case | runs | what happened |
| --- | --- | --- |
| audits with 3 or 8 origins that are deaf or cut off | many | [**broke 4a**](bugs/a-third-origin-kept-audits-from-the-seeders.md), at up to 2.86T |
| audits with 2 deaf origins, on a slow line | many | reported as 4a, at up to 2.73T. But a developer found that the script counted from a sound block; from the first bad one it was 1.1 to 1.4T |
| a frozen state disk | 5, and 2 controls | [**broke 4a**, and hung](bugs/a-stalled-state-disk-stopped-the-loop.md) |
| a clock that runs fast | 6, and 3 controls | [**broke 5e**](bugs/a-fast-clock-was-never-refused.md) |
| callers that finish a handshake and vanish | 8, and a control | [**broke 5a**](bugs/callers-that-vanished-stopped-a-slow-source.md) |
| turns of the stranded | 30 players twice, 20 once and 14 twice; 2 controls | [**broke 5a**](bugs/stranded-contacts-beyond-eight-were-never-called.md) |
| 8 and 11 culprits, and then every holder gone | 2, after one that set nothing up | held. With the players paused, [**all let the culprits in again**](bugs/a-paused-player-collected-no-proofs.md) |
| a line of 24 players | 2 | all saved in the run that waited, but [**a polluter at the far end stayed**](bugs/a-holder-can-be-too-many-hops-away.md) |
| a line of 10 players | 1 | held |
| floods of pings on few connections | 3 | held; 60 threads halved the rate |
| a swarm behind one neighbour of a wrong origin | 3 | served. Right clocks were refused for 0.1 to 0.7 s at each start of that origin, as is known |
| an origin's clock is slewed | 5 | held, but for 0.8 s at its first caller, as is known |
| a fast drift and then a step back, with no origin | 1, and a control | held |
| the end of a chain of 4,096 keys, with 12 polluters | 1 | held, at up to 0.7T |
| 300 lingering players at a full origin, with faults, and once ten colluders | 1 | held, at up to 0.36T. The victims were holders, so this hardly tries the MAC or 6a |
| a thaw after 17 s | 24 players | held |

The tester also found thirteen promises that the documents had made since the list was written. They now [have rows](../tools/independent-check/promises.toml).

**Not run:** a crowd, `history --tamper`, an attack on the turns for last blocks, any check of 2f, 7a, 7b, K5, C1, C6, C7 or T4 to T7, and anything on commits after `73201a2`.

## The check at `057fd1d`

An independent tester ran ten histories on ten cores, four at a time; the last two ran beside the situations. No history was repeated. Three exited with 1, and seven with 3. In 812,330 blocks that were computed again,
1,170 checks of a save and 405 injectors, no bad block passed, no output was wrong, and no honest peer was expelled. The verdicts in the list are now those of this check, and of earlier ones for what was not run.

| seed | launch | cores busy | times | broken |
| --- | --- | --- | --- | --- |
| 8200001 | folder | 82% | 1.03, 1.03 | none |
| 8200002 | file | 77% | 1.24, 1.24 | 5f |
| 8200003 | release | 78% | 1.00, 1.00 | L7 |
| 8200004 | open folder | 80% | 0.89, 1.35 | none |
| 8200005 | file | 78% | 0.87, 1.80 | none |
| 8200006 | release | 77% | 1.06, 1.06 | none |
| 8200007 | folder | 76% | 1.02, 1.21 | none |
| 8200008 | open file | 75% | 1.95, 1.95 | none |
| 8200009 | release | 60% | 0.84, 0.84 | none |
| 8200010 | folder | 62% | 1.90, 1.90 | 5f |

All ten used excuses. In all an origin served with a wrong clock (5e), and a failed system call ended some players; in 8200002 it also ended an origin. In seven a wrong clock passed with no right origin in reach.
In eight, 4a was not judged for some injectors, for want of an origin, a holder or a witness in reach. In 8200008 one honest peer was banned for a while as useless, within what 3e allows.

| promise | what happened | a known issue then? |
| --- | --- | --- |
| 5f | Five players were refused for up to 0.3 s, within half a second of all three origins thawing together. One had `--correct-clock`, which set it 3 s wrong for 5.9 s. | seen before, as in 918503; [probably this one](bugs/one-wrong-origin-refuses-right-clocks.md) |
| L7 | An `update` sent 0.66 Mbit/s for 5 s under a limit of 0.5, while it asked cut-off origins about a withdrawal before its commit. Its peer counted only 0.25. The question's dials are paced apart from the running peer's traffic, which is the likely cause. It was seen once, with no control. | no; [it is now](bugs/a-last-look-is-sent-on-top-of-the-limit.md) |

**Statements still have to travel.** A running player now watches the file beside its manifest. In a history each peer has a copy of the manifest on its own disk, and the publisher works beside another, so W1 to W3 are no easier there.
Only the added origin is handed the amendment. Most situations do share the publisher's file, so they say little about spreading; the two that check W2 keep it from their players.

**The situations** held all 231 expectations, at 51 MB/s for 6b. K5 was not checked.

**The scripts that first showed the bugs.** Of 58 that finished, 54 found their bug mended. None of the other four showed lost data:

| script | what happened |
| --- | --- |
| a failed write-back | After exit 8, the next `get` ends with 1 though there is room (X5), since [the kernel fails a read of the partial](bugs/a-wholly-unreadable-download-is-not-fetched-again.md). It never says `saved`. That was so in 4 runs of 4, and in 3 of 3 at `73201a2`. Six more runs and a trace of a third `get` were cut short. |
| saves in a partial | Its control failed in 7 runs of 7, and held in one at `73201a2`, so its cases were not tried. A `--repair` that is stopped after 2 s with no origin has left the folder in place, and a `get` without `--repair` then ends with 5. The saves were kept. A repair now [first asks about a withdrawal](bugs/a-repair-took-a-game-apart-for-a-withdrawn-patch.md), which outlasts those 2 s. |
| a typo in an amendment | `amend` ends with 7 beside an origin that never ran, as W9 asks. With `--origins-down` all of it held. Two shorter tries, one at `73201a2`, were cut short. |
| a write just before a rename | It again could not be set up. |

**Not run:** `repeat`, a crowd, `history --tamper`, a second checker, the earlier set cases, the scripts for the transport, liveness, the checks and Windows, the simulated seeds, the mutated inputs, and anything on commits after `057fd1d`.

## The other checks of the last code

The product's code has not changed since `057fd1d`.

| check | build | result |
| --- | --- | --- |
| `scripts/remove-rules` | `057fd1d` | All 39 were caught. |
| `scripts/break-builds` | `057fd1d` | 21 of 23 were caught, twice. The two that overlook a call or a question broke nothing, since players now collect those proofs unasked. With collecting off in those two, both are caught on every seed, and with only that off nothing is broken. |
| `fuzz/run 60` | `963d1e6` | Nothing was found by any of the 12 targets. The full ten minutes were not run. |
| `scripts/demo` and `scripts/test` in a fresh clone, on two cores, without root | `73201a2` | Both passed, in 13 and 69 minutes. The tests that need root said that they were skipped. |
| 20,000 stress launches | `4c31069` | [106 broke a deadline](bugs/some-late-launches-are-untraced.md). Every player saved, no bad block passed, and no honest peer was expelled. |
| believable launches, from seed 45000000 | `057fd1d` | Stopped after 23 of 200, none of which broke a promise. |
| the script for saves in a partial, with 14 s for its 2 | `057fd1d` | The saves were kept in all three cases. |

**Not run on it:** the siege, `kestrel-1k`, the slow forwarders, and `stampede-10k` or its twin on real processes.
