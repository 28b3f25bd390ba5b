# Earlier measurements

These are the results of earlier builds, mostly newest first, as they were reported at the time. "Now" in a section means the commit that it names.
[Performance](../docs/performance.md) has today's figures.

The baseline is **`6719d21`**, which has the tag `baseline`. It is the first commit on which both `launch-100` and `ten-colluders` were run to the end on real processes.
`launch-100` kept every promise on three seeds. `ten-colluders` did on two, and missed the expulsion deadline on the third, with the machine
saturated. At `40d826f` it passed on that seed too.

## From 1607d67b to 4d30443e

The two ran by turns on seeds 9301 to 9303, on 32 cores without GFNI, with `--profile quick`, `--net kernel` and `TMPDIR=/dev/shm`. Every player saved, and every run kept every promise.

| launch | build | slowest 1%, s | median, s | score | CPU-seconds a GB | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `launch-100` | `4d30443e` | 41.8, 41.9, 43.9 | 40.0, 41.0, 40.2 | 1.168, **1.189, 1.226** | **22.7, 26.9, 21.4** | 36, 36, 36 |
| | `1607d67b` | 41.1, 43.1, 42.4 | 40.3, 41.9, 40.3 | 1.163, **1.221, 1.185** | **29.3, 27.6, 21.8** | 44, 45, 48 |
| `home-networks` | `4d30443e` | 40.4, 45.3, 46.5 | 34.9, 35.4, 40.0 | 1.575, 1.597, **1.782** | 32.3, 32.1, 38.4 | 28, 28, 28 |
| | `1607d67b` | 38.5, 67.0, 42.2 | 32.5, 60.8, 34.9 | 1.514, **2.814**, 1.573 | 36.1, 50.8, 35.8 | 36, 38, 37 |

**The slowest 1% waited longer than before on two seeds of three, by 2 and 3% in `launch-100` and by 5 and 10% in `home-networks`.** The machine was a virtual one.
Over each seed's three launches, `update-100` among them, its processors waited for the host's for 15, 1,465 and 3 s under the older build, and for 6, 278 and 319 s under the newer.
So only the first seed is a fair pair, and four fresh seeds were run at `7582650b`, where they waited 24 s at most. [Performance](../docs/performance.md#one-machine) has those.

## From 892281a to 1607d67b

**What [the bugs' fixes](bugs/README.md) cost.** `67576d8`, which has most of them, ran by turns with `892281a`, three times each on seed 41, with
`--profile quick`. Every run kept every promise. The slowest 1% wait 1 to 4% longer at the median of the runs, which three runs cannot tell from chance.

| launch | slowest 1%, s | before | CPU-seconds a GB | before |
| --- | --- | --- | --- | --- |
| `launch-100` | 41.9, 45.8, 43.0 | 41.4, 42.5, 41.6 | 24.3, 24.2, 23.5 | 31.3, 22.6, 22.8 |
| `home-networks` | 43.4, 43.7, 44.3 | 43.0, 41.8, 43.1 | 37.5, 38.5, 35.5 | 36.4, 34.9, 34.6 |

Later fixes, among them the signatures that a restart keeps, were measured likewise: `af17205` by turns with `01ae5b3`, each run being both launches. In no run did the checker find
a breach. They took 144, 147 and 140 s against 141, 141 and 162, and 2,057 to 2,114 CPU-seconds against 2,053 to 2,113, so no cost showed. Waits were not compared.

`bb64d8d` ran `launch-100` by turns with `892281a` too, and every run kept every promise. The slowest 1% waited 47.1, 43.4 and 56.2 s against 53.0, 40.5 and 55.7, which is within
the noise. It took 16.9 to 17.4 CPU-seconds a GB against 15.8 to 20.1, and a player at most 40 MiB against 37.

With all but the last few fixes, three runs each by turns with `892281a` on seed 1 gave the following. Every player saved, and no run had a violation. On `home-networks` both
builds dropped 2 to 7 blocks unjudged, which the checker excuses, and the new one cut four times as many links as useless, none of them honest. That was not traced.

| launch | build | slowest 1%, s | CPU-seconds a GB | most MiB of a player |
| --- | --- | --- | --- | --- |
| `home-networks` | `892281a` | 44.1, 45.0, 44.8 | 41.9, 35.2, 35.5 | 34 |
| | `17368a64` | 51.2, 45.6, 44.1 | 40.1, 39.1, 36.6 | 37 |
| `launch-100` | `892281a` | 41.4, 41.0, 41.0 | 22.9, 15.8, 16.2 | 36 |
| | `4c31069c` | 41.5, 42.1, 42.2 | 20.1, 17.4, 17.3 | 39 |

**`kestrel-1k` on one machine broke promise 4 on both seeds that we ran** (81 and 82, at `efefe89`), with 41 and 7 violations. Those that we read were of
newcomers, who took up to 3 key intervals to expel old culprits. The processors were full at those times, but we have not traced them. It scored 1.28, with 76 to 77 CPU-seconds a GB against a target of 35.
At `e5abd6e` it held on seeds 81, 82 and 7104, with scores of 1.29 to 1.30 and 80 to 82 CPU-seconds a GB. [The cause](bugs/newcomers-start-late-on-a-full-machine.md)
has since been traced, but not removed.

Random launches in the simulator:

| family | build | launches | broke a promise | how |
| --- | --- | --- | --- | --- |
| faults piled up, and as many as 60% attackers | `2b1392a` | 10,000 | **42**, against a target of 10 | An expulsion, a proof or a verdict on a clock came late. |
| the same | `bf21f1a` | 5,100 | **25** | Likewise, except that in one, five players did not finish. |
| the same, from seed 43000100 | `73201a2` | 5,000 | **26** | 3b, 4a, 4c, 5e or 5f. Every player saved the patch. |
| the same, from seed 44000000, with 19 of the 28 attacks | `4c31069c` | 20,000 | **106** | Likewise. All 284,948 players saved the patch. |
| what a studio could really meet | `2b1392a` | 266 | 0 | |

127 launches were known to break a promise at `892281a`. At `312f98c`, 92 of them still did. On a build from shortly before the last
fixes, **68** do, and none breaks promise 1, 2 or 3a. One, seed 3005030, also misses the deadline for finishing. Any change
reshuffles a launch, so not all of the gain is real: about one fresh launch in 200 fails, as before. The table goes by the cause
that each launch had when it was first traced.

| cause | launches | still break a promise |
| --- | --- | --- |
| [a wrong clock with no path to an origin](bugs/wrong-clock-with-no-origin.md) | 36 | 34 |
| a wrong clock that is refused late | 13 | 3 |
| [an origin's own clock](bugs/origins-share-a-wrong-time.md) | 10 | 4 |
| [evidence that queues on a slow line](bugs/evidence-waits-on-slow-lines.md) | 35 | 22 |
| [a path that is found late](bugs/a-path-was-found-late.md) | 19 | 4 |
| [a thin source](bugs/late-behind-a-thin-source.md) | 8 | 0 |
| [a culprit that is let back in](bugs/a-partition-let-a-culprit-back-in.md) | 2 | 1 |
| [a rotten origin](bugs/rotten-origin-mends-slowly.md) | 3 | 0 |
| [a rotten carrier](bugs/rot-at-a-lingering-player.md) | 1 | 0 |

## From 3e9d9da to efefe89

`efefe89` ran by turns with `3e9d9da` on seeds 61 to 63, on 32 cores without GFNI, both with `--profile quick`. Every run of `efefe89` kept every promise.

| launch | score | target | before | CPU-seconds a GB | before |
| --- | --- | --- | --- | --- | --- |
| `home-networks` | 1.585, 1.628, 1.681 | 1.7 | 2.23, 1.75, 1.83 | 36, 34, 35 | 67, 51, 55 |
| `launch-100` | 1.169, **1.211, 1.251** | 1.17 | 1.203, 1.178, 1.191 | **21.4, 21.3, 21.6**, against 14 | 42, 35, 40 |

**`launch-100` was worse than before on two seeds.** Its median wait was much the same, so a few players lagged, and we did not find why.

With no NATs, `3e9d9da` scored 1.70, 1.58 and 1.53 on `home-networks`, at 52, 51 and 52 CPU-seconds a GB. On `pile-up` it scored 1.23, 1.20 and 1.22, at 25, 21 and 23.
[Performance](../docs/performance.md#one-machine) has `efefe89`'s figures for those two.

## Home networks

At `d5228c7`, on seeds 21, 22 and 23, under `--net kernel` on one 32-core machine, built with `--profile quick`. None was repeated or left out.
**Both programs filled the processors at their peaks** (92 to 100%), which may understate either.

`bench/libtorrent/homes.sh` runs `home-networks` without its attackers, by turns. All 119 players had a right file in every run.

| | | patchswarm | libtorrent, tuned | ratio |
| --- | --- | --- | --- | --- |
| with NATs | slowest 1%'s wait, s | 46.6, 51.5, 44.8 | 104.7, 106.4, 107.5 | 0.45, 0.48, 0.42 |
| | median wait, s | 36.3, 37.1, 35.6 | 44.0, 42.7, 43.2 | |
| no NATs | slowest 1%'s wait, s | 41.6, 46.8, 39.4 | 53.9, 54.0, 54.6 | **0.77, 0.87, 0.72** |
| | median wait, s | 32.8, 36.2, 32.4 | 37.1, 36.6, 36.7 | |

We aimed for a ratio of 0.7, and miss it without NATs. Before this work, on other seeds, our slowest 1% waited 120 to 127 s with NATs and 71 to 86 s without.

With their attackers:

| launch | score | aim | median wait, s | CPU-s/GB |
| --- | --- | --- | --- | --- |
| `home-networks` | **1.81, 1.77, 1.75** | 1.7 | 36.4, 35.8, 34.8 | 55, 54, 53 |
| the same with no NATs | **1.60, 1.79, 1.61** | 1.5 | 33.0, 33.4, 33.0 | 52, 54, 51 |
| `launch-100` | **1.176, 1.183, 1.177** | 1.17 | 39.3, 38.4, 38.8 | 37, 39, 35 |
| `launch-100` at `5455195`, by turns with those | 1.175, 1.164, 1.164 | | 39.5, 39.0, 39.1 | 36, 30, 29 |

So `launch-100` is about 0.01 worse than it was, and costs more CPU. The simulator gives `home-networks` 1.52 to 1.69.
**`home-networks` on seed 23 broke one promise, and we did not keep the line that says which.** The other runs held every promise.
One more run of that seed, made to identify it, broke none and scored 1.71. That does not clear the first.

`pile-up` ran once, at `664e904` on seed 31 with its files in memory. It scored 1.146 against an aim of 1.25, within 85 MiB.

## One player and one origin

`bench/paths/lone_player.py --random 30 --seed 7`, at `d5228c7`, on real processes: once on each path, two paths at a time on 8-core machines.
The random paths have 2 to 500 Mbit/s, 5 to 700 ms and 0 to 5% loss each way. [Every result](../bench/paths/results.jsonl) is in the chart.

![The share of the line that a lone player gets, beside TCP](../bench/results/lone-player.png)

| Mbit/s, ms, loss | TCP with BBR, s | `5455195`, s | now, s | simulated, s |
| --- | --- | --- | --- | --- |
| 150, 20, 0 | 26.9 | 26.9 | 27.3 | 26.8 |
| 150, 100, 0.1% | 27.6 | 29.1 | 27.7 | 27.5 |
| 150, 200, 0.1% | 29.7 | 45.8 | 29.2 | 28.3 |
| 150, 250, 0.1% | 30.6 | over 100 | 30.9 | 28.9 |
| 60, 550, 0.5% | 36.3 | over 100 | 33.8 | 34.0 |
| 40, 60, 1.5% | 27.4 | 45.3 | 27.7 | 27.1 |
| 40, 60, 3% | 27.7 | 61.1 | 27.3 | 27.3 |
| 40, 60, 5% | 27.6 | over 100 | 27.4 | 27.5 |

The old column was measured earlier, on another machine. On all 38 paths we wait at most 1.10 times as long as TCP, and the simulator is within 9%.
We do worst on slow, long and nearly lossless paths. Earlier builds took 1.14 times TCP's wait at 2 Mbit/s and 559 ms, and on one fast and lossy
path [the simulator was 45% short](three-controllers.md#what-is-left).

`bench/paths/manners.py`, three runs each:

| trial | result |
| --- | --- |
| the round trip goes from 30 to 600 ms, at 60 Mbit/s | nine tenths of the line again within 8, 6 and 10 s; within 4 s on the way back |
| a player 600 ms away joins one 20 ms away | the near one goes from 57 Mbit/s to 55 or 56 |
| a TCP download shares 40 Mbit/s at 30 ms | TCP keeps 32 to 37, and we 1.4 to 6.4. **In two runs of six we had not recovered 9 s after it ended.** |
| the same with 100 Mbit/s at 150 ms, CUBIC | TCP keeps 42 to 59 |
| the rise in ping during a launch of 20 peers, median and 99th percentile | 60/300 Mbit/s: 9 to 15 and 59 to 80 ms; 15/150: 13 to 19 and 70 to 93; 6/40: 25 to 34 and 107 to 137 |

**The ping misses its limits** of 25 and 60 ms: nearly always at the 99th percentile, and at the median on the slowest lines.
[The journal](three-controllers.md#a-short-queue-or-a-full-downlink) has what was tried. The sections below are of earlier builds.

## Sketches, handshakes and returning keys

`1569cca` and `690c2a8` by turns, on seeds 11, 12 and 13, under `--net kernel` on 32 EPYC cores, built with `--profile quick`, with the files in memory.
The two launches ran side by side. None was repeated or left out. The new build has the next section's changes too. The host kept our cores
waiting for 40, 16 and 34 s in all in the old rounds, and 2, 41 and 5 s in the new, which favours the new by a little.

| launch | | `1569cca` | `690c2a8` |
| --- | --- | --- | --- |
| `launch-100` | score | 1.274, 1.199, 1.200 | 1.177, 1.192, 1.179 |
| | slowest expulsion, in intervals | 1.27, 1.09, 1.04 | 0.99, 1.05, 1.20 |
| | CPU-s/GB | 41, 32, 33 | 31, 34, 32 |
| `slow-witness` | score | 1.672, 1.535, 1.537 | 1.433, 1.417, 1.462 |
| | slowest expulsion | **3.34**, 1.69, **2.62** | 1.17, 1.18, 1.42 |

The old build broke promise 4a in the two runs in bold. The gain in `slow-witness` is clear; that in `launch-100` is within what the host's stalls can explain.

## Late wake-ups, last keys and players who stay

[What changed, and why](where-the-wait-goes.md). `c4da906`, and the same with `dc765c7` and `e0c4d70`, by turns on seeds 1, 2 and 3, under
`--net kernel` on 32 EPYC cores, built with `--profile quick`. The last three launches ran side by side, `pile-up` on the disk and all others
in memory. None was repeated or left out, and none broke a promise. **A star marks a round in which the host kept our cores waiting for 1,700 to
3,200 s in all,** which swamps any change. In the others that was 20 to 150 s.

| launch | before | after |
| --- | --- | --- |
| `launch-100` | 1.232, 1.205\*, 1.171 | 1.157\*, **1.372**\*, 1.148 |
| `ten-colluders` | 1.202, **2.627**\*, 1.206 | 1.216\*, **2.070**\*, 1.185 |
| `far-few` | 1.75, 1.91\*, 1.71 | **2.71**\*, 1.87\*, 1.61 |
| `wide-area` | 1.218, **2.489**\*, 1.215 | **3.607**\*, 1.199\*, 1.212 |
| `long-keys` | 1.359, **2.018**\*, 1.443 | **2.514**\*, 1.344\*, 1.271 |
| `pile-up` | 1.301, **2.203**\*, 1.264 | **2.875**\*, 1.282\*, **1.324** |
| `launch-100`: CPU-s/GB | 41, 33\*, 29 | 31\*, 36\*, 29 |
| `launch-100`: slowest expulsion (intervals) | 0.84, 1.07\*, 1.07 | 1.08\*, 1.12\*, 1.38 |

Only seed 3 was quiet on both sides, so **these runs suggest the gains and do not establish them**. There, four launches gained, `wide-area`
did not move, and `pile-up` lost 0.06 with the same median. Simulated, as means over seeds 11 to 13:

| | before | after | | before | after |
| --- | --- | --- | --- | --- | --- |
| `launch-100` | 1.149 | 1.149 | `long-keys` | 1.324 | 1.249 |
| `ten-colluders` | 1.164 | 1.162 | `waves` | 1.351 | 1.298 |
| `pile-up` | 1.131 | **1.163** | `scarce` | 1.266 | 1.247 |
| `kestrel-100` | 1.262 | 1.261 | `steady` | 1.352 | **1.373** |
| `churn` | 1.278 | 1.280 | `staggered` | 1.229 | 1.230 |
| `few-fast` | 1.97 | 1.98 | | | |

`pile-up` was worse on all three seeds, which range from 1.09 to 1.19. On ten more, with later changes on both sides, it was 1.135 before and 1.140 after.

## Idle uplinks, restarts and far sources

[What changed, and why](the-last-tenth.md). The old and the new build by turns, on seeds 1, 2 and 3, on 32 EPYC cores, built with
`--profile quick`, with the files in memory. The new builds have other changes too. None was repeated or left out, and none broke a promise.
A star marks a round in which the host kept our cores waiting for 280 to 860 s in all; in the others that was under 6 s.

| launch | `98d2a0d` | `93abfb8` |
| --- | --- | --- |
| `launch-100` | 1.172, 1.163, 1.188\* | 1.161, 1.172\*, 1.172\* |
| `ten-colluders` | 1.199, 1.194, 1.230\* | 1.201, 1.200\*, 1.199\* |
| `kestrel-250`, with half its patch and arrival time | 1.337, 1.326, 1.338\* | 1.298, **1.367**\*, 1.288\* |
| its overhead | 0.029, 0.028, 0.031 | 0.019, 0.018, 0.019 |
| `churn` | 1.484, 1.511, 1.502\* | 1.322, **1.671**\*, 1.342\* |
| its overhead | 0.143, 0.135, 0.134 | 0.005, 0.007, 0.006 |
| `pile-up` | 1.274, 1.255, 1.242\* | 1.226, 1.251\*, **1.422**\* |

| launch | `98d2a0d` | `fc749e8` |
| --- | --- | --- |
| `lone` | 4.66, 4.64, 4.66 | 1.36, 1.35, 1.36\* |
| `far-few` | 2.93, 3.01, 2.89 | 1.95, 2.12, 2.38\* |
| its largest player (MiB) | 30, 29, 29 | 44, 44, 38 |
| `pile-up` | 1.216, 1.223, 1.221 | 1.233, 1.223, **1.279**\* |

`kestrel-250` ran on loopback, beside `pile-up` and then `churn`; `lone` and `far-few` ran beside `pile-up`. All others used `--net kernel`.
The gains in overhead, `lone` and `far-few` are clear. Those in the scores of `kestrel-250` and `churn` show in two rounds of three, and the
third, with the longest wait for the host, was worse than any old run. These runs cannot show that `pile-up` is no worse: its two slow runs both have stars.

## An earlier comparison

`76abcf0` and `70619e9` by turns, on seeds 1, 2 and 3, under `--net kernel`, on an otherwise idle machine of 32 EPYC cores. None was
repeated or left out, and none broke a promise. On seeds 2 and 3 the host kept our cores waiting for 170 to 350 s in each round of four launches.

| launch | players' files | | `76abcf0` | `70619e9` | target |
| --- | --- | --- | --- | --- | --- |
| `launch-100` | on the one disk | score | **1.34, 1.44, 1.71** | **1.59, 1.58**, 1.19 | 1.25 |
| | in memory | score | 1.170, 1.192, 1.202 | 1.169, 1.193, 1.162 | 1.25 |
| | | CPU-s/GB | **29, 37, 37** | **25, 32, 29** | 16 |
| | | MiB; overhead | 36; 0.005 | 37; 0.005 | 64; 0.02 |
| `launch-100-crash` | in memory | score | 1.179, 1.218, 1.222 | 1.189, 1.209, 1.210 | 1.40 |
| `pile-up` | in memory | score | 1.232, **1.262**, 1.205 | 1.222, 1.233, 1.209 | 1.25 |
| | | MiB | 74, 67, 68 | 67, 71, 69 | 128 |

So the later build takes 15% less CPU, and scores the same on these launches. What it gained is [under leeches and on slow
links](equal-waits.md). "In memory" is `TMPDIR=/dev/shm`, which makes syncs free: it shows the swarm without [the disk](#the-misses),
and is not the default.

`d0abf4b` alone, on a quiet 32-core Xeon, built with `--profile quick`, with the files in memory. No promise was broken.

| | seeds 1, 2, 3 | target |
| --- | --- | --- |
| `launch-100`: score | 1.155, 1.151, 1.150 | 1.25 |
| p99 wait with attacks over without | 1.005, 1.014, 1.002 | 1.05 |
| `ten-colluders`: score | 1.181; one run | 1.30 |

## Targets

This and the next two sections are of commit 26898a1, with default settings, on a machine of the same kind with one ext4 disk for all peers.
Each launch ran once on each of seeds 1, 2 and 3, by turns with the baseline and libtorrent. `pile-up` has no third run.

| what | target | seeds 1, 2, 3 | verdict |
| --- | --- | --- | --- |
| `launch-100`: score | ≤ 1.25 | 1.183, 1.170, **1.369** | met twice; missed once, by 0.12 |
| p99 wait over libtorrent's | ≤ 0.80 | 0.67, 0.66, 0.77 | met |
| median wait over libtorrent's | none | 0.94, 0.96, 1.15 | |
| p99 wait with attacks over without | ≤ 1.05 | 1.03, 0.85, **1.12** | met twice; missed once, by 0.07. Noise swamps it: see below |
| `overhead` | ≤ 0.02 | 0.005, 0.005, 0.005 | met |
| `cpu_s_per_gb` | ≤ 16 | **33.5, 28.2, 31.8** | **missed**, by 1.8 to 2.1 times |
| `peak_rss_mib` | ≤ 64 | 40, 39, 53 | met |
| an origin and 20% of players crash: score | ≤ 1.40 | 1.386, **1.521**, 1.191 | met twice; missed once, by 0.12 |
| `ten-colluders`: score | ≤ 1.30 | 1.219, 1.202, 1.224 | met |
| `pile-up`: score | ≤ 1.25 | **1.373**, 1.211, not run | met once; missed once, by 0.12 |
| `pile-up`: `peak_rss_mib` | ≤ 128 | 87, 96, not run | met |

These were measured earlier, on a Xeon machine that was busy with other work:

| what | target | measured | verdict | how |
| --- | --- | --- | --- | --- |
| [a 40 GB patch](a-40-gb-patch.md) | ≥ 200 MB/s; < 256 MiB; first block in 10 s | 214 MB/s; 73 MiB; 1.1 s | met, speed by 7% | One run, on loopback. The origin's file was in memory, and the player's on ext4 with room to cache it all |
| [a cold seeder](a-seeder-with-a-cold-disk.md): bytes read over uploaded | ≤ 2 | 0.79, or 1.53 with its first start's check | met; **missed** in two short runs with a scarce seeder (2.4, 2.7; two others gave 1.3, 1.1) | One run of 60 s: 2 GiB, a 192 MiB cgroup, 30 players. It preceded the last change; shorter runs after it gave 0.95 to 1.00 |
| [the kernel](coding-kernel.md) over ISA-L, GFNI: decode; encode 8 | ≥ 2 | 3.6; 3.5 at 512 bits, and 2.6; 2.6 at 256 | met | One core, the median of three alternating rounds, against ISA-L 2.30's best coder, which has no GFNI |
| the same with AVX2 | ≥ 1 | 1.2; 1.2 | met | Likewise. Single blocks, which have no target, are 0.8 to 1.0 |

## Against the baseline and libtorrent

The baseline is commit 6719d21. All figures are of `launch-100` with its attackers: seeds 1, 2, 3, and their **median**.

| | patchswarm | baseline | libtorrent |
| --- | --- | --- | --- |
| score | 1.18, 1.17, 1.37: **1.18** | 1.48, 1.23, 1.27: **1.27** | 1.74, 1.74, 1.77: **1.74** |
| p99 wait (s) | 41.5, 41.2, 48.8: **41.5** | 51.9, 43.6, 45.1: **45.1** | 62.4, 62.3, 63.3: **62.4** |
| median wait (s) | 39.7, 39.6, 47.3: **39.7** | 50.6, 42.5, 43.9: **43.9** | 42.1, 41.2, 41.0: **41.2** |
| shortest wait (s) | 36.6, 33.8, 43.1: **36.6** | 48.2, 39.7, 42.0: **42.0** | 18.8, 18.0, 19.7: **18.8** |
| CPU-s/GB | 33.5, 28.2, 31.8: **31.8** | 53.1, 41.6, 42.4: **42.4** | 46.5, 46.9, 46.9: **46.9** |
| largest player (MiB) | 40, 39, 53: **40** | 39, 39, 38: **39** | 80, 83, 93: **83**, of which Python is 13 |
| honest peers expelled; for libtorrent, pairs banned | 0, 0, 0 | 0, 0, 0 | 45, 59, 27 |
| the machine's busiest second (%) | 89, 80, 73 | 96, 94, 95 | 98, 98, 98 |

![The share of players that have the patch against their wait, for three runs each of patchswarm and libtorrent](../bench/results/measured/launch-100-waits.png)

**Where libtorrent wins.** Its quickest players finish in half the time, and about the first fifth to quarter are ahead in every run.
On seed 3 four fifths were, the median included. It is steadier from run to run. In [launches of 28 peers](../bench/libtorrent/README.md)
it also used half the CPU of an earlier patchswarm build. It loses on its last fifth, who wait up to 66 s.

**libtorrent filled the machine** in its busiest second, so its waits and CPU may be better on separate machines. A score of 1.65,
which the target assumed for it, would make the p99 ratios about 0.70, 0.70 and 0.83.

**The gain over the baseline** is clear for CPU: a quarter less, and the ranges do not overlap. For the score, three runs do not
establish it: the medians differ by less than either side's range, and on seed 3 the baseline won. During the baseline's first run
the host kept its cores waiting for 78 s in all, against under 2 s in the other two (and 37, 7 and 25 s in the three longer rounds of the other launches).
An earlier run of the baseline on a quiet machine scored 2.03, 1.35 and 1.29 on `ten-colluders`, seeds 1 to 3, and on seed 1,
where the launch saturated the machine, it broke promise 4a.

**The test bed changed too.** Since the baseline, the lab runs players at a lower CPU priority than origins and seeders
([why](one-disk-for-a-hundred.md)). libtorrent's players get the same. The baseline ran in its own lab, without it,
so some of the difference may be the lab's.

## Every launch

None broke a promise. Every scored player saved the patch, no bad block was forwarded, and no honest peer was expelled.

| launch | seed | saved | score | p50, p99 (s) | overhead | by MAC | partial recodes | bad blocks received | expelled | slowest (intervals) | MiB | CPU-s/GB | machine: mean, peak (%) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `launch-100` | 1 | 95 | 1.183 | 39.7, 41.5 | 0.0049 | 0.976 | 0.20 | 537 | 5 of 5 | 1.12 | 40 | 33.5 | 60, 89 |
| | 2 | 95 | 1.170 | 39.6, 41.2 | 0.0048 | 0.972 | 0.22 | 595 | 5 of 5 | 1.11 | 39 | 28.2 | 51, 80 |
| | 3 | 95 | 1.369 | 47.3, 48.8 | 0.0048 | 0.979 | 0.21 | 461 | 5 of 5 | 1.13 | 53 | 31.8 | 52, 73 |
| `--no-attacks` | 1 | 100 | 1.201 | 38.9, 40.5 | 0.0033 | 0.976 | 0.21 | 0 | | | 39 | 33.0 | 62, 87 |
| | 2 | 100 | 1.441 | 46.9, 48.7 | 0.0033 | 0.981 | 0.20 | 0 | | | 54 | 32.9 | 56, 79 |
| | 3 | 100 | 1.275 | 41.9, 43.4 | 0.0041 | 0.980 | 0.19 | 0 | | | 50 | 30.5 | 58, 79 |
| `launch-100-crash` | 1 | 95 | 1.386 | 46.1, 47.6 | 0.0151 | 0.979 | 0.17 | 395 | 5 of 5 | 0.95 | 58 | 35.2 | 59, 84 |
| | 2 | 95 | 1.521 | 51.0, 52.3 | 0.0158 | 0.981 | 0.19 | 482 | 5 of 5 | 1.08 | 55 | 31.3 | 48, 72 |
| | 3 | 95 | 1.191 | 39.8, 45.3 | 0.0158 | 0.976 | 0.17 | 468 | 5 of 5 | 1.01 | 36 | 30.9 | 52, 78 |
| `ten-colluders` | 1 | 188 | 1.219 | 42.0, 44.3 | 0.0075 | 0.978 | 0.42 | 20 | 10 of 10 | 1.50 | 25 | 51.1 | 67, 88 |
| | 2 | 188 | 1.202 | 41.7, 43.7 | 0.0074 | 0.972 | 0.39 | 21 | 10 of 10 | 1.31 | 24 | 47.9 | 64, 86 |
| | 3 | 188 | 1.224 | 42.2, 44.6 | 0.0079 | 0.977 | 0.44 | 18 | 10 of 10 | 1.28 | 24 | 53.6 | 70, 94 |
| `pile-up` | 1 | 15 | 1.373 | 57.8, 59.0 | 0.0102 | 0.950 | 0.12 | 0 | | | 87 | 19.6 | 31, 76 |
| | 2 | 15 | 1.211 | 51.1, 52.0 | 0.0074 | 0.960 | 0.10 | 0 | | | 96 | 17.4 | 30, 66 |
| baseline's `launch-100` | 1 | 95 | 1.479 | 50.6, 51.9 | 0.0110 | 0.887 | 0.26 | 699 | 5 of 5 | 1.23 | 39 | 53.1 | 84, 96 |
| | 2 | 95 | 1.229 | 42.5, 43.6 | 0.0054 | 0.972 | 0.21 | 630 | 5 of 5 | 1.16 | 39 | 41.6 | 77, 94 |
| | 3 | 95 | 1.266 | 43.9, 45.1 | 0.0059 | 0.982 | 0.23 | 453 | 5 of 5 | 1.08 | 38 | 42.4 | 74, 95 |

## The misses

**Slow runs.** The nine launches of 100 players fall into two sets, with or without attacks and crashes. In four, the largest player
took 36 to 40 MiB and the score was 1.17 to 1.20. In five it took 50 to 58 MiB, and the score was 1.27 to 1.52, on a machine no busier.
Later runs [found the cause](one-disk-for-a-hundred.md#the-slow-runs-that-remained): all players share one disk, which must
take 26 GB at 650 MB/s, and which often falls to 380 MB/s after the first 13 GB. They have the patch on time, and wait for the sync.
The extra memory is gone since, but the slow runs are not. The spread is far more than the 5% allowed for attacks:
the ratio of 0.85 says as little as that of 1.12.

**CPU.** The cost is in packets, and [the profile](cpu-per-gigabyte.md) is flat. QUIC and its runtime take 25%, the kernel's
networking 17% with the lab's routers, file reads and writes 11%, and coding with hashing only 9%. Most control messages cost a
second packet, to acknowledge them.

- Kept: naps that follow the load, X25519 handshakes, polling only streams with data, fewer echoes, and no transport logging.
  Together they took about 40 to 33.
- Kept since these runs: link-time optimisation and longer naps, which took 35.7, 30.2, 30.5 and 29.4 to 26.5, 27.6, 26.1 and 28.0
  in alternating runs; and then rarer acknowledgements.
- Not kept: a QUIC that lets acknowledgements ride along saved 3% on slow links and nothing on fast ones.
- Coding, hashing, signing and reading the patch take 11 of the 16 by themselves. The rest would need bulk data outside QUIC.

## To reproduce

It needs what [`--net kernel`](../lab/README.md#networks) needs, 35 GB under `TMPDIR`, and about 25 minutes.

```sh
bench/libtorrent/run.sh --runs 0                # installs and builds
git worktree add ../baseline 6719d21 && (cd ../baseline && cargo build --release)
lab=target/release/patchswarm-lab
for seed in 1 2 3; do
    to=out/$seed; mkdir -p $to
    with="--net kernel --seed $seed --report"
    ../baseline/$lab run scenarios/launch-100.toml $with $to/baseline.json
    $lab run scenarios/launch-100.toml $with $to/launch-100.json
    bench/libtorrent/run.sh --only libtorrent --runs 1 --seed $seed --out $to
    $lab run scenarios/launch-100.toml --no-attacks $with $to/no-attacks.json
    for name in launch-100-crash ten-colluders pile-up; do
        $lab run scenarios/$name.toml $with $to/$name.json; sync
    done
    python3 bench/brief.py --waits $to/*.json   # the figures above
done
bench/libtorrent/.venv/bin/python bench/libtorrent/plot.py docs/results/measured/launch-100-waits.json waits.png

bench/large-patch/run.py --gb 40 --origin-dir /dev/shm --player-dir /var/tmp
bench/cold-seeder/run.py                        # as root; 64 GB in /dev/shm
bench/kernels/run.sh                            # needs libisal-dev
```

`bench/libtorrent/run.sh` alone runs both sides three times by turns, on one seed, and draws the picture.

## On another machine

`1e704f3`, on another 32-core machine (a Xeon with GFNI), `--net kernel`, seed 1, one run each. Every promise held.

| launch | score | CPU-s/GB | MiB |
| --- | --- | --- | --- |
| `launch-100` | 1.171 | 23.9 | 37 |
| the same, while `dd` wrote to the same disk for 20 s | 1.148 | 22.5 | 37 |
| the same, with the players' files in memory | 1.166 | 23.8 | 36 |
| `ten-colluders` | 1.196 | 42.3 | 24 |

So this machine's disk kept up, even beside `dd`. The EPYC machine's [often does not](#the-misses).

## Before the five changes were measured together

Real processes on 32 cores, on seeds 9401 to 9403, or 9307 to 9310 for `home-networks`. No run broke a promise.

| launch | build | slowest 1%, s | median, s | score | CPU-seconds a GB | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `launch-100` | `69248653` | 40.5, 40.4, 41.0 | 40.0, 40.0, 40.2 | 1.136, 1.144, 1.162 | **25.5, 24.0, 24.7** | 52, 50, 52 |
| | `1607d67b` | 41.1, 43.6, 41.9 | 40.3, 40.2, 40.3 | **1.154, 1.219, 1.171** | **31.0, 26.4, 25.1** | 43, 44, 43 |
| | `e67521e5`, which is later and ran alone | 40.9, 40.7, 41.6 | 40.3, 40.1, 40.4 | 1.149, 1.150, 1.166 | **30.8, 24.8, 23.7** | 52, 51, 52 |
| `home-networks` | `7582650b` | 40.3, 41.8, 45.9, 42.4 | 33.7, 34.3, 33.3, 33.6 | 1.533, 1.615, 1.596, 1.637 | 31.6, 32.3, 33.4, 33.3 | 28, 28, 28, 28 |
| | `1607d67b` | 41.2, 41.6, 41.4, 43.0 | 34.7, 34.8, 32.0, 33.1 | 1.566, 1.556, 1.471, 1.566 | 36.2, 36.8, 34.6, 36.9 | 36, 36, 36, 36 |

**`home-networks` scores worse than before on three seeds of four,** by 4 to 9%. In the simulator that comes with [the handshake's second round trip](uneven-lines.md#why-home-networks-had-got-worse). [Three more seeds](earlier-measurements.md#from-1607d67b-to-4d30443e)
ran at `4d30443e`, on a machine that was short of processor time. On two of them the slowest 1% waited longer than before, in both `launch-100` and `home-networks`.

Beside `bench/paths/manners.py ping`, `launch-100` scored 1.21 at `f24b8f31` and 1.15 with the rules of `ae5d3a13`, on seed 901.

These are simulated, on seeds from 801, which were not used for tuning. No run broke a promise, and the MAC released at least 86% of the blocks.
The newer figures have the sharing rules of `ae5d3a13`, but neither the allotment nor the preference for near neighbours.

| launch | seeds | score at `c52e4144`: median; worst | with those rules | target | the studio's share | slowest lines' median wait over their own time |
| --- | --- | --- | --- | --- | --- | --- |
| `uneven-lines` | 5 | 1.47; 1.59 | **1.42; 1.50** | 1.30 | 26% | **1.12**, against 1.10 |
| `home-networks` | 5 | 1.63; 1.67 | **1.64; 1.72** | 1.35 | 29% | |
| `kestrel-real` | 1 | 1.19 | **1.20** | 1.15 | 52% | **1.13** |
| `slow-last`, over ideal sharing's score | 1 | 1.26 | **1.23** | 1.15 | 35% | **1.33** |
