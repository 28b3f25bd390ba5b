# Checking a studio, its launchers and a seeder's shards on real processes

This check was made by a tester who wrote none of the product. All programs were built with the quick profile.
**No history showed lost data, a wrong or withdrawn release installed, a bad block that passed, or an honest peer expelled.
Seven of the last ten broke a lesser promise,** and every one needed [an excuse that the brief does not have](#the-last-ten).

## The last ten

They ran the product of `15b64d9e`, four at a time on 8 cores. "Busy" is the mean over those cores, with all their other work. Most runs had seconds at 100%.

| seed | launch | busy | honest processes | slowest expulsion, T | promises judged | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 92201 | folder, long list | 67% | 197 | 1.01 | 71 | none |
| 92202 | file, `--wide` | 64% | 185 | 0.82 | 76 | none |
| 92203 | `--studio --wide` | 81% | 195 | 4.00 | 77 | 4c |
| 92204 | `--channel`, open | 41% | 248 | 0.64 | 58 | E2 |
| 92205 | file, short list, deadline | 67% | 169 | 1.06 | 74 | W1 |
| 92206 | `--studio`, the CDN with no ticket | 80% | 282 | 0.82 | 74 | E2 |
| 92207 | `--studio` | 80% | 226 | 1.13 | 73 | E2 |
| 92208 | `--studio`, open | 74% | 236 | 0.45 | 73 | A4 E2 |
| 92209 | sealed release, long list | 45% | 199 | 1.25 | 85 | none |
| 92210 | `--channel --wide` | 82% | 166 | 1.62 | 59 | E2 |

A studio's faults went on for 150 s, and the others' for 120 s. In all, 394 forging keys sent bad blocks, and 783,612 blocks were computed again.
In the three wide runs, seeders had two to six shards for 554 s, and met 44 faults so.

- **4c.** A stale CDN gave one new player a revoked release, which no server held any more. It had no link for 8 s, and so heard of old culprits late. That is [a known bug](bugs/peers-with-no-common-release-stay-apart.md). It [also went on fetching](bugs/some-faults-of-changeovers-were-seen-once.md) that release.
- **E2.** Updates that changed releases gave no `progress` for 3 to 8 s, which is [open](bugs/an-update-is-silent-between-two-releases.md).
- **A4.** One launcher kept 0.8 MB more than its cap, [after a rollback](bugs/some-faults-of-changeovers-were-seen-once.md).
- **W1.** One origin was down or just starting at each of the recorder's ten tries of `amend`, which exited with 7 as the manual says. So no origin was added in that run.
- **Excuses.** 45 forgers had no origin or holder in reach, and 17 wrong clocks no right origin. Origins served 7,218 blocks while their own clocks were wrong. A failed system call ended 22 updates, and a web server that was down 55.

Just before these, a set was begun on a product that then changed, and on cores that builds filled: the recorder lagged by 1 to 3.8 s.
Its 92106 broke E2 and X9, 92107 E2 and 4c (as above), 92109 E2, L1, L8 and X9, and 92110 E2. Only that 4c was examined. Three more were stopped, and three never began.

## The ten before

They ran the product of `376522ad`, five at a time on 14 cores, which a simulation at idle priority and others' builds filled.

| seed | launch | slowest expulsion, T | broken |
| --- | --- | --- | --- |
| 92001 | file, long list, deadline | 1.01 | none |
| 92002 | release, deadline, `--wide` | 2.16 | 4a |
| 92003 | folder, deadline | 1.06 | none |
| 92004 | `--channel`, open | 2.19 | 4a 5f |
| 92005 | sealed release, short list | 0.90 | none |
| 92006 | `--studio`, the CDN with no ticket | 2.70 | 3e 4c 5f E2 |
| 92007 | `--studio` | 1.99 | 5f E2 |
| 92008 | `--channel --wide`, open | 0.96 | 5f E2 |
| 92009 | `--studio --wide` | 1.13 | none |
| 92010 | `--studio`, the CDN with no ticket | 0.83 | 3e E2 |

- **3e and 4c.** A player that had begun from the CDN with no ticket still called an origin, which banned it for 4 s. That is mended.
- **5f.** A server repeated an old `refused` for each new release. That is mended.
- **E2** is [an open bug](bugs/an-update-is-silent-between-two-releases.md).
- **4a.** With no origin in reach, one bad block among an attacker's good ones took 2.1 to 2.2 T to shut it out everywhere. In 92004 the witness had its proof after 1.7 T, and the flood took the rest. The cause is [not traced](bugs/evidence-is-late-to-reach-a-holder.md).
- The judge first reported more in four of them, and was corrected as the last four rows of [the judge's mistakes](#the-judges-mistakes) say. The table has the corrected verdicts.

## What a history judges

`promises.toml` has 400 promises. One history judges 58 to 85 of them by id, and the last ten judged 110 together.

| the other 290 | which |
| --- | --- |
| 28 that the list gives to `history` | Most are judged only as part of another, as 4d and 4g are of 4a, and 8g of 5a. 3e is counted only when somebody is banned, 6a needs ten forgers at once, and N9 needs `--crowd`. |
| those of `situate` and `repeat` | They need a set scene, such as a power cut at one system call, or a hostile web server. |
| about 200 with only the project's own tests | The finer promises of the manual: options, messages, patterns, parts, handovers and the bill. |
| those that no run here can show | The chance of a forgery (2f), the full launch and many machines (7a, 7b), Windows and ARM (C7), and the figures (T5). |

In a live game, stalls, monitoring and the spread of statements are not judged. Nor is 8c, or an injection into a launcher, which keeps no record.

[The earlier histories](checking-scans-and-shares.md) knew no store, no `serve` and no shards, and judged a live game only by what its clients printed.

| change to `tools/independent-check` | why |
| --- | --- |
| A live game's blocks, keys, expulsions and clocks are judged as a single patch's are. | Each peer's record says which releases it holds, so its generations can be numbered over all of them. |
| `--studio` runs a game in MinIO on `serve`, with logins and players who come back. | Jobs roll out, roll back, revoke, pre-load and prune at once. Some are killed, and the bucket and the CDN fail or go stale. Accounts race for tickets at all servers. |
| A third of a studio's players keep a Node launcher open. | What each is told is compared with its disk, its open files and what others receive from it. |
| `--wide` brings rushes of players on wide lines. | A seeder starts a further shard only when one uses half a core. Rushes alone gave two shards, for 16 and 126 s. A line with no offload and a long firewall gave up to four, but for only 6 to 19 s in the first ten. With a longer one it gave up to six. |
| A power cut empties the machine's `/run`. | An origin's note had outlived it, so no origin had ever been rebooted. |
| `situate` has seven meetings of two features. | A random history reaches each of them too seldom. |

On one studio's history, `--tamper` had all of its 25 alterations caught. On another it caught the five that concern launchers.

## What was found

| find | how | state |
| --- | --- | --- |
| [A good version was called withdrawn, and a deleted game playable](bugs/a-games-state-was-wrong.md) | set scenes, and histories | mended |
| [A rollback behind a stale cache ended 15 of 32 running updates](bugs/a-rollback-behind-a-stale-cache-ends-the-update.md) | `a-rollback-behind-a-stale-cdn` | mended. A first mend left 7 of 32, and the second none of 16. |
| An update let go of the install's lock between two releases, so a second one could end the first. | histories | mended |
| A cancel kept what was fetched for a running game, and a wait for a ticket gave no reason. | set scenes | mended |
| [A player with no ticket was banned for calling an origin](bugs/a-player-with-no-ticket-was-banned.md) | histories | mended at the second try |
| [A server repeated an old refusal of its clock](bugs/a-later-release-was-told-of-an-old-refusal.md) | histories | mended |
| [An update is silent for some seconds](bugs/an-update-is-silent-between-two-releases.md) | histories | partly mended |
| [Four small faults were seen once](bugs/some-faults-of-changeovers-were-seen-once.md) | histories | open |

With `--grace 0s`, `prune` may drop a release whose `rollback` is not yet confirmed. Running that `rollback` again then exits with 2, and `repair` confirms it. That needs so short a grace that it has no page.

## Besides the histories

- **Meetings.** A hotfix during a rollout, a revocation during a pre-load, a prune during a download, an account's cap after wipes, and a store's outage with rebooted origins on old disks all held.
- **The upgrade.** `7b128498` made three channels, a withdrawal, a sealed pre-load, four installs and a half download, with two origins and a seeder running. After the changelog's steps, `15b64d9e` finished every game, kept the withdrawal, fetched 1,326 bytes at the unlock, and moved the site into a store.
- **The tutorial** worked as typed on `376522ad`, with no guess. The Node and C# examples, installed from their packages, each finished six releases after 24 kills, closes and cancels.
- **The new installer** was tried with `tools/each-call/run` just before it landed. That was stopped after 16 minutes and over 3,000 failed calls of `update`, with none broken. Its power cuts were not reached.
- **Situations.** All 73 of `situate` held on `15b64d9e`, with 279 checks.
- **Not run:** the launches of `repeat`, `history --crowd` and `tools/siege`. Of `repeat`'s checks of files, `updates.py` was changed for named drops and unsure origins, and not run to its end.

## The judge's mistakes

Each was a breach that the product had not made. About twenty histories before the first ten found these, and the bugs above.

| it reported | but |
| --- | --- |
| a save beside a mirror that had the withdrawal | The recorder's mirror hid withdrawals that came as a ledger. |
| bad blocks from a seeder | A withdrawn release runs a quiet peer of its own, which shares the record and numbers its objects anew. |
| a release outside its cohort | A revocation had given that version a new id. |
| forgers that got tickets | Attackers that sign their own tickets name no account. |
| an update that was late to say `saved`, or never said `amended` | It first asks the origins, for up to 3.5 s, and an install keeps the ledger that it hears then. |
| a change with no confirmation | The phase `committing` begins before the question, and the game had stayed as it was. |
| a late expulsion, or a lapsed one | The process had no peer: no release that stood, or no ticket. It now counts as absent. |
| the same, in a seeder that had just started | Its only peer was the quiet one. |
| too short a stay | The recorder had read `saved` late. |
| a call that failed for no reason | The launcher had been closed. |

## Changes to tests

Every change from `19dabec0` to `15b64d9e` to the promises, the lab's checker, the simulated and real launches, the tests of commands, the installer's sweeps and model, and the scenarios was read.

- All 385 promises keep their ids. One has other words: Z40 now lets `--keep-current` stay with nothing to share.
- The lab's checker, the simulated tests, the crash sweeps and the old scenarios are unchanged. The model of installs has only gained seeds.
- Two tests of the documents ask less, since the specification no longer lists our peer's own limits.
- The model of a game's life now accepts exit 14 with a changed game. It judges that as an install, but does not check that the channel had gone on.
- The test of a file that is open under another spelling now uses a hard link. So nothing shows that FUSE takes the full search.
- The other changes only follow a renaming, wait for a condition that a test had assumed, or ask more.
