# The widest simulations

## The question for a larger machine

All 258,004 peers last ran before the ledger, the rule for clocks, allowances and the pace. Each of those adds messages that end at an origin or a seeder, and so might
fail only in a crowd. Do the promises still hold with 100,000 peers and 3,000 culprits, and how much memory would the whole launch now need?
That takes about 30 GB and four core-hours, so it runs on one borrowed machine of 32 cores. `million-160`, the next target on the real state machines, runs beside it.

## The answer

Each is one run of seed 1 at `f5d789a9`, in the `quick` profile. They used 6.6 core-hours of the borrowed machine.

| | `shape-100000`, with its list of seeders | `million-160` |
| --- | --- | --- |
| peers; culprits | 103,204; 3,000 | 174; 4 |
| violations | none; 427 bad blocks were dropped unchecked, and 2 witnesses died | none |
| slowest expulsion; a source's longest wait for a proof, in key intervals | 0.99; 1.38 | 0.25; 0.06 |
| the studio's bill | 92%, of a patch of 4 MiB | 45.8% |
| memory; processor time; time on the clock | 38 GB; 16,000 s; 11 minutes | 1.1 GB; 1,000 s; 7 minutes |

The promises hold in that crowd. **But the whole launch may no longer fit one machine.** The same 103,204 peers took 29 GB without the list, on the protocol under which all 258,004 took 117.
At that ratio they would now take about 150 GB. [That guess was too high](a-leaner-simulator.md).

## All 258,004 peers

That guess was too high. With [a leaner simulator](a-leaner-simulator.md), `shape-250000` ran once at `e30eeba6`, on our own machine and beside other work. It took 109 GiB, 42,700 processor-seconds and 57 minutes.
About 15 of those minutes were the checker's search for paths, on one core.

| | |
| --- | --- |
| honest players who saved | all 237,500; the median waited 8.2 s, and the slowest 1% 16.7 s |
| violations | none; 1,620 bad blocks were dropped unchecked, and 5 witnesses died |
| bad blocks received; passed on | 178,859; 0 |
| injectors expelled; honest peers expelled | all 7,500, in at most 1.30 key intervals; none |
| the longest wait for a proof: a player's; a source's | 1.34 intervals; **4.71** |
| score; the studio's bill | **7.1; 110%** |

The promises hold at full width. The patch has only 4 MiB and takes under two key intervals, so the score and the bill mostly measure the start and 7,500 proofs. But both are worse than the 4.7 and 92% of 103,204 peers,
and the score is worse than the 5.2 of the last run at this width. Neither that nor the sources' long wait has been traced.

## Fitting the flow model

The model still had the old downlinks, 95.5% full, and hashed the whole file after the last byte. We set two constants from the long run: 99.5%, and 6% of the file left to hash. Nothing else was tuned.
It also took no mirror, update or disk, and needed many minutes for 258,004 peers. Times are seconds, from one run of seed 1.

| | the run: median; slowest 1%; last save | the model before | the model now | the bill: run; model |
| --- | --- | --- | --- | --- |
| `kestrel-1k-whole`, disks of 500 MB/s | 4,380; 4,615; 6,389 | 4,256; 5,086; 6,653, with no such disk | 4,276; 4,827; 6,415 | 53%; 49% |
| `kestrel-25k-20th` | 217.3; 233.8; 320.5 | not run | 217.0; 240.1; 326.7, on one peer in five | 53%; 50% |
| `million-160` | 283.7; 2,588; 2,730 | 290.5; 2,687; 2,816 | 285.0; 2,574; 2,705 | 46%; 42% |
| `tail-mirror` | 16.9; 40.2 | refused | 17.2; 39.4 | 10%; 11% |
| `update-100`, three seeds on real processes | 2.4 to 3.2; 20.1 to 20.5 | refused | 2.4; 21.3 | 46 to 47%; 43% |

The model's bill is over what all players need, attackers too, and a run's over what the honest ones need. That explains two of the three or four points.

**A sample loses little.** All of `kestrel-25k-20th` gave 217.6, 240.5 and 327.7 in 121 CPU-seconds, and a fifth of it the figures above in 17. The brief's launch takes 17 s on one peer in 62.
**Long steps** made the pre-load of 48 hours possible: it has 34,560 key intervals, and now takes 26 s. With them and a sixth of the peers, the cold launch of a million moved by 0.1% at the median and 3% at the slowest 1%.

Applying a delta is not modelled. It takes no time in `update-100`, whose game has 64 MiB, and would on a real one.
