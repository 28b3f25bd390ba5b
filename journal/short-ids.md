# Short ids for a crowd of culprits

Short ids were taken out again, since [an honest key could share one](bugs/a-short-id-could-shut-out-an-honest-peer.md). This page extends [One log of culprits](one-log-of-culprits.md).
All launches here are simulated, and each was run once.

## The problem

In `mass-conviction` with 48,700 culprits, expulsion took 2.28 key intervals, and players waited 7.2 for a proof that they owed. The slowest
players have 3.75 Mbit/s, so the log's 32 bytes a culprit were 3.3 s of an interval of 4 s. And a seeder that lacked a proof asked the next
seeder just as it asked for the 48,000 others, so that one did not hurry.

## Numbers or short ids

| | numbered tickets | salted short ids |
| --- | --- | --- |
| bytes a culprit | 3, or about 1 if sorted | 8.2 to 9.4, with the signatures |
| 50,000 and 250,000 culprits at 3.75 Mbit/s | 0.3 and 1.6 s | 0.9 and 4.4 s |
| 48,700 culprits at once | 0.57 intervals, in a trial that only charged the wire less | 0.66 |
| an honest peer is shut out | whenever the issuer gives a number twice, as after a restored database | with a chance under 1 in 20 million, among a million honest peers and 250,000 culprits |
| `patchswarm ticket` | needs a counter, or the account's row | is unchanged |
| open patches, and tickets that are already out | keep 32 bytes | are covered |

Numbers are smaller, and only they would bring 250,000 down such a line in one interval. But they make promise 3a rest on a database that we cannot see,
so we built the ids. Seven bytes would have given 1 in 300,000, and six 1 in 1,000.

- **The salt is drawn for each page, after its keys.** Under a known salt, a key that collides with one of a million takes 2^44 tries.
- **An id starts with two plain bytes of the key.** Otherwise each caller's key would be hashed under all 490 salts, and now it is under about four. Attackers who give all their
  keys one start double their chance, and bring that cost back for keys that start so. We have not measured that.
- **Fewer than 64 at one signing keep their keys.** A page that grows cannot have a salt that is later than its keys. So ordinary launches, and logs on users' disks, are as they were.
- **A page of ids as a forerunner of the keys** would have left the fetching of proofs alone. But a seeder behind players needs the keys through them, so everyone would carry 40 bytes.

Peers in one process share a page's bytes and its index, and have one bit for it. The checker trusts no peer to say whom an id fits: it tries every key of the launch.

## What each step gained

Fifty attackers have 1,000 tickets each, and use them in one second.

| step | slowest expulsion | longest wait for an owed proof | overhead | the simulator's CPU-s |
| --- | --- | --- | --- | --- |
| before | 2.28 intervals | 7.20 | 24.3% | 176 |
| short ids, and `HurryProofs` | 0.82 | 0.26 | 7.7% | 279 |
| requests in batches, a limit on refusals, wider windows, and `T/8` for `T/4` before an origin lists another's share | 0.68 | 0.31 | 6.2% | 153 |
| a window that shrinks when answers queue; this build also has tripwires | 0.66 | 0.28 | 6.6% | 159 |

After the first step four requests in five were refused, each in a message of its own, and two honest links were cut for flooding.
**The wider window was half a mistake.** On a seeder's 20 Mbit/s, copies of proofs then held a later log page back for 2.1 s at a time. That is what the last step mends.

| `tickets`, `attack_per_s` | culprits | slowest expulsion | a seeder's wait for all proofs, of 16 | promises |
| --- | --- | --- | --- | --- |
| 250, 250 | 12,500 | 0.39; it was 0.79 | 4.2 | held |
| 1,000, 1,000 | 48,192 | 0.66 | 5.9 | held |
| 5,000, 5,000; most calls never got a block in | 78,756 | **1.25** | 6.9 | held |
| 5,000, 250, which takes 20 s | 232,988 | 0.51 | 7.2 | held |
| 5,000, 1,000, which takes 5 s | 244,888 | **2.28** | 8.4 | **4a broken** at three of the eight slowest players |

**So 250,000 at once are still late.** The slowest players go on asking for blocks meanwhile, and in a smaller launch they got a third of the pages twice. Neither was mended.
An open patch still lists only 65,536. We did not trace why 12,500 had gone from 0.67 to 0.79 before this.

With 600 honest peers and 3,400 culprits, a pair of a peer and a culprit cost the simulator 19.6 µs and 42 bytes before the first two steps, and 20.6 µs and 54 bytes after.
With 200 it was 17.3 µs and 58 bytes, and 14.9 µs and 101. So the time is the same, and the peak is 20 to 25 MB higher at either size. We did not find out why.

## Late stress launches

Of 4,000 fresh ones from seed 120000000, at `b72c93a3`, 26 broke a promise. The table leaves out the seeds' leading 12000.

| the slow step | launches | seeds |
| --- | --- | --- |
| A failed block wandered among colluders and slow forwarders, or queued on its witness's uplink | 4 | 0032, 1826, 2027, 2537 |
| The block failed its check over 1.4 intervals late | 3 | 0628, 1378, 2666 |
| The proof went up to colluders or to a dead origin, and waited before it went to everyone | 3 | 1822, 2198, 3238 |
| An owed proof was asked of colluders first, at every hop (3b) | 2 | 2050, 3529 |
| The late player had no honest link yet, or asked only attackers | 2 | 0011, 3909 |
| Proofs took half a second to reach a flooded origin | 1 | 3825 |
| An expulsion, not traced | 1 | 3617 |
| No path to an origin could be found (5e) | 3 | 1063, 1993, 2963 |
| A right origin doubted itself beside one wrong neighbour (5f) | 2 | 0593, 3116 |
| A clock, not traced | 5 | 0274, 0470, 2217, 3002, 3534 |

We ran the first seconds of 14 of the late expulsions and proofs under other random streams, with each trial behind a switch.

| trial | late to expel | late with a proof |
| --- | --- | --- |
| none, of 112 | 17 | 3 |
| (a) wait for no neighbour that has never answered, and ask first those that have delivered | 16 | 3 |
| an urgent copy for any neighbour that claims a route | 16 | 3 |
| (b) tell everyone at once if a proof has already gone unheard | 14 | 3 |
| (c) also push a proof to a neighbour that has delivered one | 13 | 5 |
| send failed blocks first to such neighbours | 16 | 4 |
| a quarter of the uplink for failed blocks, not an eighth | 16 | 3 |
| (d) audit at once | 15 | 3 |
| (e) ask for no blocks while an accusation is unanswered | 12 | 3 |
| none, of 280, with tripwires | 38 | 17 |
| (e) | 34 | 17 |
| (a), (b) and (c) | 45 | 11 |
| (a) to (e) | 39 | 9 |
| none, of 280 fresh ones | 32 | 14 |
| (a) as it was kept, in a later build | 30 | 12 |

**None mends late expulsions by more than the noise.** We kept (a), since two traces show the fault that it ends. The likeliest next step is in seed 2537: colluders
pose as near seeders, so honest players claim short routes through them, and draw the failed block away from the one true way up.
