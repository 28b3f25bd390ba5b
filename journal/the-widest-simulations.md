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
At that ratio they would now take about 150 GB.
