# 2,500 and 50,000 real players on a slower clock

## The questions

They were written before the runs.

1. **Do 2,500 real players keep every promise on one machine?** The scenario is `kestrel-2500`, a twentieth of the next one.
2. **Do 50,000 keep them, on three continents and behind NATs, while the largest continent's servers fail for a minute?** [The last try](fifty-thousand.md) filled 2,048 cores and collapsed, so it could not tell the protocol's faults from starvation.
   One machine cannot answer this: the processes need about 500 GB of memory, and their patches 650 GB of disk. The scenario is `kestrel-50k-nat`, on [the slower clock](a-slower-clock.md).
3. **How few cores will do?** The last rehearsal misled us, because it had 47 culprits where the launch had 1,500. So a rehearsal on three machines of the same kind comes first, with as many peers on each, and with attackers who return until there are as many culprits.

## The runs

Each is one run of seed 1 with `--net kernel`, in the `quick` profile. Lines are at a fiftieth of the real rates, so the slowest uplink has 0.2 Mbit/s. The borrowed machines are virtual, with 8 cores each, and every origin had a small one of its own.
Times are those of the slower clock. [The twin's report](../bench/results/measured/kestrel-2500-nat-1.json) and [the large run's](../bench/results/measured/kestrel-50k-nat-2.json.gz) have the rest.

| | `kestrel-2500` | rehearsal | `kestrel-50k-nat`, first try | second try |
| --- | --- | --- | --- | --- |
| build | `8d381e4a` | `8d381e4a` | `c1fa0f70` | `c1fa0f70` |
| peers; patch | 2,584; 12 MiB | 2,608; 16 MiB | 51,604; 16 MiB | 51,604; 12 MiB |
| cores; K | 10 of one machine; 14 | 24; 8 | 648; 10 | 648; 15 |
| the cores were busy | about half, with builds beside it | 75 to 96% | 58 to 93%, with half of the players come | 62% on the median machine, and 95% on the one that we watched in the outage |
| honest players who saved | all 2,379, by 197 s | stopped at 81 s, as planned | **stopped at 25 s** | **47,498 of 47,500,** by 251 s |
| wait: median; slowest 1% | 73 s; 131 s | | | 104 s; 153 s |
| score | 2.23 | | | 2.36 |
| bad blocks received; passed on | 395; 0 | 1,072; 0 | | 8,034; 0 |
| honest peers expelled | 0 | 0 | | 0 |
| violations | none; two bad blocks were dropped unchecked | **one late expulsion,** 2.07 intervals | not judged | **48,228** |
| the studio's bill | 73% | | | 70% |

We stopped the first try because its cores were nearly full before the peak, which would have repeated the old question. The smaller patch paid for the slower clock. The second try began before all 258,004 peers had been simulated, since the two would not fit one after the other.
The borrowed machines took about 870 core-hours in all.

## The answers

**2,500 players keep every promise.** The slowest expulsion took 1.48 intervals, in the outage.

**50,000 no longer collapse, but they do not keep every promise.** Nothing bad was passed on or saved. The report counts each peer once for each promise, under its first fault, so the last two rows are lower bounds.

| broken | peers | what we know |
| --- | --- | --- |
| 5a, everyone finishes | 2 | They lost all their links, and then [their own dials filled their uplinks](bugs/an-isolated-players-dials-fill-its-uplink.md). We stopped the run at 271 s, short of its deadline of 480, after about 200 s with no block for them. |
| 3b, proofs | 12 | Eleven fetched a proof after 10 to 20 s. One had not stored a proof in time. Untraced. |
| 4a, one forger | 47,316 | It struck 2.8 s into the outage, while 500 turned at once. Nearly everyone expelled it after 2.0 to 2.2 intervals. Untraced. |
| 4a and 4c, other forgers | 740 and 158 | Most began between 40 and 80 s. We did not sort them by machine. |

The report says that none of 1,480 injectors was expelled everywhere. The two stranded players are enough to cause that for the later ones, and we did not check the earlier ones. Each machine's log shows 1,500 culprits shut out, where we looked.

**The test bed was not clean.** The hosts of some machines took 28 to 46% of their time on average, and up to 88%. The four machines on which a culprit took longest to reach every local peer, 11 to 24 s, were all among those. On the median machine that took 5.2 s at worst.
Both stranded players ran on the worst one. Starvation probably cost them their links, but it does not explain why they never came back.

**The waits are far from the bound.** Equal sharing would score 1.38. Messages other than blocks were a seventh of the bill, since 1,500 proofs are large beside 12 MiB. The slowest players that we read got a third to a half of their downlinks, and made a new link every few seconds.
Real lines are fifty times as fast for the same messages, so these scores do not predict a real launch's.

## Wrong guesses

- **That 8 peers for each core and unit of K would be ample,** since the rehearsal ran 13.6. Among 84 machines the cost was about as high as in the rehearsal. Probably fewer packets share a datagram, and the hosts took more. 5.3 was just enough.
- **That the machines would be alike.** A run of this size should measure each one first, and replace the worst.
- **That memory would set the number of cores.** A peer's own memory is about 6 MiB, and not the 27 that include shared pages.
