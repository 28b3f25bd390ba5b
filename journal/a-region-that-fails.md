# A region that fails

When half of the servers crashed in [a run of 25,000 players](fifty-thousand.md), expulsions and proofs were late. The cause was only inferred, and no simulation had shown it.

## The twin

The twin is `kestrel-50k` with one player and one seeder in 50. Players arrive in 12 s, Asia's servers crash from 20 s to 45 s, and 18 more polluters strike around both ends.
A launch of that size has places at the origins for everyone, so a scratch build scaled three constants too: 16 places at an origin, 6 seeders at the top of the tree, and one player in 100 who calls an origin at its start.
Origins had 6 Mbit/s. A minute of it takes seven minutes of one core. We first tried 2,000 to 5,000 players, which would have taken half an hour or more.
Processor time is counted, but no machine is starved.

It showed three things.

1. **The mob is at the origins.** Three quarters of Asia's 480 players called each surviving origin within 5 s. At full size that is 18,000 handshakes for each, or 11 s of a core, just when all keys and proofs depend on those two.
   A player called them as soon as a stamp was late, but left its region only after `1.25 T` of silence. It did not leave at all while one of its first four seeders had once been full.
2. **All went to America,** which is 40 ms nearer than Europe. Europe's seeders got no further calls.
3. **A listed seeder had 80 places, and not 192.** An origin keeps a player for each 250 kbit/s once more have called than it has places. That rule went by the directory, and listed seeders had since been given one.
   It bites only under 48 Mbit/s, as in every scaled launch. Players then never have the four seeders that they want, and keep calling.

## Each rule

Seed 1. Calls are in the worst 5 s, or 10 s for an origin.

| rules | calls at an origin | at a seeder in America; Europe | at a seeder before the crash | players with no key for 7 s, 5 to 10 s after it | slowest expulsion, in `T` |
| --- | --- | --- | --- | --- | --- |
| before | 366 | 167; 21 | 18 | 47 | 1.65 |
| **spare** the origins for `T/4` to `T/2` once our seeders are silent | 198 | 164; 20 | 18 | 49 | 1.33 |
| **leave** once a stamp is late and they have been silent for `T/5` | 359 | 140; 22 | 18 | 32 | 1.50 |
| spare and leave | 124 | 146 | 18 | 16 | 1.74 |
| those, and **spread** by ticket | 106 | 91 | 18 | 19 | 1.33 |
| only the seeders' **places** | 386 | 249; 8 | 1 | 58 | 1.00 |
| all four | 121 | 118; 111 | 1 | 7 | 1.21 |
| all four, sparing for `T/2` to `T` | 79 | 117; 111 | 1 | 8 | 1.14 |
| **kept:** that, and a region is down whatever its full seeders once said | 10 | 121; 114 | 1 | 3 | 1.14 |

On fresh seeds, before and after:

| | seed 2 | seed 3 |
| --- | --- | --- |
| calls at an origin | 383, 17 | 379, 13 |
| players with no key for 7 s, in the first 5 s | 241, 274 | 277, 352 |
| the same in the next 5 s | 83, 17 | 128, 23 |
| slowest expulsion, in `T` | 1.06, 1.24 | 1.49, 1.04 |
| a player's longest wait for a proof | 0.92, 0.79 | 0.96, 0.74 |
| a source's | 2.44, 0.87 | 2.04, 0.97 |

The return of the servers makes no mob. A restarted seeder has at most 103 calls in 5 s, where it had 54, and that is fewer than its places.

A player leaves in haste only once until it has a stamp again. With every origin down, it would otherwise go round all the regions.

## What it costs

Whole launches, with one in 80 and 14 MiB. The pairs are the median wait and that of the slowest 1%, in seconds.

| rules | seed 4 | seed 5 | seed 6 |
| --- | --- | --- | --- |
| before | 105.4, 142 | 106.2, 145 | 105.6, 151 |
| only the places | 107.2, 145 | 107.3, 139 | |
| spare for `T/2` to `T`, leave and spread, without the places | 104.7, 155 | 105.5, 155 | 104.9, 156, **and five expulsions were late** |
| kept | 108.0, 152 | 107.7, 144 | 107.6, 153 |

So the median wait is about 2% longer, and it is the places that cost that. Attackers get more of them too: in seed 4 the studio sent them 5.7% of what players needed, where it had sent 4.9%.
We kept the places, since seeders of real speed never had the lower limit, and with it a survivor has room for few of a failed region's players.

If every region fails, a player calls the origins up to an interval later than it did.

## What is not shown

**The twin broke no promise before these rules either.** It shows the mob, and that the mob is gone, but its origins had all the processor time that they wanted.
The floor for the survivors is four calls from each player that has lost its seeders, which is 120 at each, and they get that.
Servers that are short of processor time for other reasons [are still late](bugs/a-regions-players-mob-the-surviving-seeders.md).
