# Trying the new features together

A tester who wrote none of them tried what came after `cba9dacb`: allowances, early hashes, the pace, the handling of real lines, and the changes to `revoke`, handovers and origins.
The programs were quick builds of `bbb4dbd1`, or of `724a53f7` with the mend for rollbacks where a row says "later". The machine was far overloaded, so times are rough.

**No run saved or installed a wrong byte, took a withdrawn release, or expelled an honest peer.** The allowance slowed honest players in two ways, and one stress launch expelled late.

## What was found

| fault | before allowances | with them | now |
| --- | --- | --- | --- |
| [A rollback found the allowance spent](bugs/a-rollback-found-the-allowance-spent.md); real processes, one run each | 5.5 s | 65.6 s | 4.4 s |
| Blocks in flight at a restart were never vouched for, and used up the giver's trust; simulated, 2 GiB, 900 Mbit/s, 150 ms, 4 crashes | 32.8 s | 72.5 s | 32.8 s |
| The same with 6 crashes | 38.1 s | 91.5 s | 38.1 s |
| With 10 crashes, and a key interval of 2 s | 48.7 s | 125.5 s | 48.7 s |
| With 10 clean stops, likewise | 48.7 s | 82.4 s | 48.7 s |

[A write-off at the end of each link](an-allowance-for-each-ticket.md) mended the restarts. Before that, one or two crashes cost nothing. Nor did ten or twenty at 40 ms, or ten partitions. Both faults have one root: the bound of 1.2 patches assumed that an honest key downloads a release once, and counts every block that was sent to it.

`sim --random 1 --seed 818100142 --real-lines` breaks 4a under five salts of eight, and under none with `--clean-lines`. It has 12 attackers among 30 peers, a key interval of 0.58 s, and lines of 2 Mbit/s. The worst peer that we saw took 3.0 intervals.
It looks like [evidence on slow lines](bugs/evidence-waits-on-slow-lines.md), and was not traced.

## Promises and runs

| promise | what was done | result |
| --- | --- | --- |
| 1a, 1g, 5d, 8a, 8c; `revoke` steps back from a granted key's release | A store, two origins, a seeder, and eight players that ran `update` again and again. Players were killed, stopped, paused, wiped and given rot. Servers were killed, paused and wiped. Meanwhile came five pushes, a rollback, and a thief's push with its `revoke`. After each run the script hashed the game. | Seven launches, 919 runs. Every exit 0 had one build's exact bytes, and no kill left a torn file. No run began or committed a release after its withdrawal had succeeded. All 56 players reached the last push. |
| Revoking an origin's key or the admission key; a handover ends the old key and its grants | Six of those launches went on with one of these, two of each, and a further push. | Every player reached that push. The old key and its grants got exit 4 from `push` and `rollback`. |
| 1d under early hashes | At 90% of 1,500 MiB, another process changed bytes that had been hashed, and set the file's times back. For `get`: a write, a mapping, a mapping held from 40% on, a hard link, a punched hole, and a kill after the write. For `update` the same, with a swapped file in place of the hole. | All 12 ended with the right bytes. |
| The allowance spares a resumed or repaired download | 400 MiB on loopback: 3 kills, 8 kills, 8 stops, 4 pauses, and a repair. | None was slowed. A second whole download was, as documented, and reported no reason. |
| A pace meets its deadline (later) | `get --deadline 30s` for 400 MiB, once with a pause of 8 s. | Beside one slow player, 25.5 and 25.4 s. Alone, 10.9 and 18.9 s, since a lone player is not paced. |
| 1 to 6 on real lines | Eight drawn launches of 20 processes under `--net kernel`, two of them later. Each had small packets, reordering, PIE, policers, strict NATs, repeated new ports, two attackers, six kinds of fault for players, and both origins away for 10 to 30 s. | All 112 players saved, with no violation, and scores from 1.9 to 3.1. Two launches had one block excused under 4e. |
| The same, simulated | 35 more of those launches; `--random 150 --real-lines` from seed 818100000; `--believable` from 818200000. | All 35 held, 149 of 150, and seven of seven, with up to 567 players; an eighth, of over a thousand, was stopped for lack of time. |
| 8, with both mends | `--random 60 --withdrawals` from seed 818300000, and the rollback above once more. | All 60 held. The way back took 4.1 s. |
| A missing site may hold a withdrawal; an origin with no release answers | After a withdrawal, an origin started with an empty store. Then the site was emptied, an origin started from an old copy of the release's folder, and players came with a stale channel. | `withdraw` had its receipt. Players exited with 11, with 13 while the site was missing, and with 11 once it was back. |
| Bad input at a server's port | 100,000 random datagrams and 300 random streams. | The origin stayed healthy, and served the next player. |

Reading `billing`, the early hashes, `repair.rs` and the race showed no panic or unbounded memory that a peer's bytes can cause.

## Two checks that proved nothing at first

**Early hashes.** The first eight runs of `get` passed, and so did a build whose watch had been made blind. A pass over 1,000 or 2,000 MiB took under a second, so nothing was hashed early. With the player stopped for 8 ms in every 10, the blind build saved wrong bytes twice in two runs.
For `update` it still passed, since one spoiled part that the last survey finds has everything read again. With only the oldest part spoiled, it installed wrong bytes after a write. After a held mapping it did not, so that one case of `update` proves little.

**Hangups.** Two paused processes died of `SIGHUP`, in separate launches, at the moment when the shell that had started the scripts ended. We took that for the harness's doing, and later launches had sessions of their own.

## Not tried

Network drives, regions by themselves, a seeder behind a NAT with `--public-address`, the share of audits and of blocks by themselves, servers behind balancers, IPv6, S3, rot beneath the file system, power cuts, and Windows.
A name with two dead addresses cost a player 0.3 s in all, but the resolver may have put the live one first.
