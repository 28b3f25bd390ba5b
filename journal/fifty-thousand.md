# The stampede again, and 50,000 real peers

## The questions

They were written before any run.

1. **Does `stampede-10k` now keep promise 4 on real processes?** It [broke it three times of three](the-stampede.md), or 3b. Since then the handshake, the keys and the log have all been
   replaced. The simulator expels in 0.8 intervals, but it said that the old code held too: each real failure came from something that it lacks, such as packets without frames, or a busy origin.
2. **Do 50,000 real peers on three continents keep every promise, when the servers of the largest region fail at the peak?** The scenario is `kestrel-50k`.

One machine cannot answer either. 1,000 real players fill 32 cores, and then the test bed makes expulsions late. At nine peers a core, which earlier runs showed to be just enough at those rates,
the first needs about 150 machines of 8 cores. The second needs all of the 2,048 cores that we can have, and lines at a thirtieth. A rehearsal on four machines is to show whether 25 peers fit on a core.

3. Added after the second had failed: **was that the protocol, or full processors?** Half the players on the same machines should tell. That is `kestrel-25k`.
4. Added with the fixes for the two bugs that those runs found: **do `kestrel-25k` and `kestrel-50k` keep every promise now, on the same seed and as many machines?** The simulator has no full processors, and cannot tell.
   The second is to run only if the first leaves it a chance.

## The runs

Each is one run, on virtual machines of 8 cores whose speeds differ by up to a factor of two. Their tunnels take about a quarter of each. Every origin had a machine of its own. Peers kept to their own rates, and had no NATs.
[The reports](../bench/results/README.md) have the rest.

| | rehearsal | rehearsal | `stampede-10k` | `kestrel-50k` | `kestrel-25k` |
| --- | --- | --- | --- | --- | --- |
| players; peers a core | 800; 26 | 1,600; 26 | 10,000; 9 | 50,000; 26 | 25,000; 15 |
| lines, of the real rates | 1/30 | 1/50 | 1/20 | 1/50 | 1/50 |
| a list of seeders | no | yes | no | yes | yes |
| saved | all | all | all | **53, when we stopped it at 348 s** | all |
| bad blocks passed on; honest peers expelled | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| slowest expulsion, in key intervals | 0.44 | 0.56 | 1.83 | **7.68** | **3.88** |
| peers late with a proof (3b) | 0 | 0 | **1** | **11,236** | **1** |
| score | 1.35 | 1.49 | 1.43 | | 1.79 |
| overhead | 3.1% | 4.3% | 8.5% | | 13.8% |

## The stampede keeps promise 4, and costs more

All 2,143 injectors were expelled in time. One player took 2.13 intervals, not 2, to fetch a proof. It ran on the one machine that was 92% busy on average, as did the three slowest to expel.
The next busiest was at 74%. We did not get their records, through a mistake in our script, so the machine is only the likely cause.

The score rose from [1.31](the-stampede.md) to 1.43, and the overhead from 3.9% to 8.5%. With tripwires a returning attacker is out in a second, so twenty of them make 16 culprits a second.
A simulated twin with one peer in 25 showed the same, and what it is made of: log entries were 2.6% of the patch, and collected proofs 1.8%. A player got each entry from about 15 neighbours.

| the twin, seed 3, one run each | score | p99 wait | overhead | slowest expulsion |
| --- | --- | --- | --- | --- |
| before | 1.402 | 140.0 s | 7.5% | 0.51 |
| entries go to neighbours other than children only within 1/256 of the uplink; beyond that, lengths do | 1.383 | 132.4 s | 5.5% | 0.56 |

We took that. The second row is of a first version, in which the first links got all the spare copies; a test caught it. Always sending lengths would cost a round trip in every launch, for a player whose parents are hostile.
Signing less often would delay everyone, and by our count save little more. Neither was built. The real stampede has not run since.

## 50,000 peers do not fit on 2,048 cores

The machines were 94% busy. From 60 s to 230 s the swarm delivered a tenth of a per cent a second, where the rehearsal had delivered seven times that. A player's loop turned only two or three times a second.
282,000 honest links were cut as stalled. Promises 1, 2 and 3a held throughout.

**Wrong guess:** that a rehearsal with as many peers a core would show the load. It had 47 culprits, and this run had 1,000 in its first minute. Every player collects every proof, and verifies and syncs each.
That is 200,000 proofs a machine, and an eighth of this small patch. The players that we sampled took in four proofs a second, and one block.

It feeds itself. Proofs follow each other at full speed while neither end's line is full, and a line is never full on a starved processor. Deliveries rose fourfold between 240 s and 320 s, as the sampled players ran out of proofs to collect.
We have not shown the cause by a run without collecting. [The bug's page](bugs/starved-players-collect-proofs-at-full-speed.md) has the fix.

## At 25,000, a region's failure made four expulsions late

With 15 peers a core, everyone saved, and 138 honest links were cut. So the collapse needs full processors or more culprits. 15% of the bytes crossed between regions, the outage included, and the studio sent 49%.

Half of all servers crashed at 60 s. The players that we sampled there missed no key. But four of the 742 injectors, who struck between 72 s and 78 s, were expelled late, and two of them late everywhere.
For those two, 5 and 7 s passed between the first failed check and the first proof. Before 63 s and after 92 s, no expulsion took more than 0.8 intervals.
Some surviving seeders were mobbed in that half minute: see [the bug's page](bugs/a-regions-players-mob-the-surviving-seeders.md).

The score is mostly the scaling's. Slow players set it, whose uplinks of 0.2 Mbit/s carry messages of full size: at those rates a simulated launch of only 150 players scores 1.7. The other groups scored 1.43 to 1.50.

## With the fixes, the failure delays no expulsion, but ten proofs

`kestrel-25k` ran again at `5a8875e9`, on the same seed and 224 machines ([the report](../bench/results/measured/kestrel-25k-2.json)). That build has [the two fixes](a-restarted-seeders-proofs.md), and new rules for sharing too.

| | before | after |
| --- | --- | --- |
| saved | all | all |
| wait: median, slowest 1% | 179 s, 240 s | **191 s**, 241 s |
| violations of 4a | 24,048 | **2** |
| slowest expulsion, in key intervals | 3.88 | **2.82** |
| players late with a proof (3b) | 1 | **10** |

No expulsion was late while the region was down. The two late players were among the 100 that restart every 10 s. Each recorded nothing for 11 to 12 s from its restart, at 124 s and 184 s, and so missed the deadline for the culprits of that moment: 36 between them.
That looks like [a late start on a full machine](bugs/newcomers-start-late-on-a-full-machine.md), or a wait for the disk that 110 peers share. We did not fetch their records, so it is not traced.

The ten late proofs were all owed by players of the failed region, within 15 s of the failure, and took 2.04 to 2.74 intervals. That is worse than before, and is not traced either.
One guess is the fix's own cost: an origin now names listed seeders that are down.

We did not run `kestrel-50k` again. With 26 peers a core in place of 15, it could not have kept the promises that this run broke.

Of that build's changes, all but the reading of proofs were [taken out again](rules-taken-out-again.md). What is left has not run at this size.
