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
So only the first seed is a fair pair, and four fresh seeds were run at `7582650b`, where they waited 24 s at most. [Performance](measurements-by-build.md#one-machine) has those.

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
[Performance](measurements-by-build.md#one-machine) has `efefe89`'s figures for those two.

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

## Launches across machines

These are all of them, but for 30 s that were run only to get a backtrace. [Another page](many-machines.md) says what broke and why.

![Score, origin CPU and control traffic against the number of players](../bench/results/measured/scale.png)

| run | build | machines × cores | violations | saved | score | expelled | MiB a player | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [kestrel-100-1](../bench/results/measured/kestrel-100-1.json) | 2b55a13 | 10 × 4 | none | 95 of 95 | 1.543 | 1.56 | 30 | 30%, 58% |
| [power-cuts-1](../bench/results/measured/power-cuts-1.json) | 2b55a13 | 10 × 4 | 3b: 8, 4a: 116, 4c: 67, 5e: 8 | 132 of 132 | 3.337 | 20.41 | 34 | 43%, 71% |
| [kestrel-1k-1](../bench/results/measured/kestrel-1k-1.json) | f26a52c | 24 × 8 | 4a: 53, 4b: 1, 4c: 93, 5a: 29 | 921 of 950 | ∞ | 134.08 | 33 | 21%, 58% |
| [power-cuts-2](../bench/results/measured/power-cuts-2.json) | ba05b0d | 10 × 8 | none | 132 of 132 | 1.786 | 0.96 | 32 | 4%, 17% |
| [kestrel-1k-2](../bench/results/measured/kestrel-1k-2.json) | c18e5c4 | 24 × 8 | none | 950 of 950 | 1.355 | 1.03 | 32 | 25%, 43% |
| [kestrel-1k-regions-1](../bench/results/measured/kestrel-1k-regions-1.json) | c18e5c4 | 24 × 8 | none | 950 of 950 | 1.644 | 1.71 | 31 | 20%, 48% |
| [kestrel-1k-turn-1](../bench/results/measured/kestrel-1k-turn-1.json) | c18e5c4 | 24 × 8 | none | 950 of 950 | 1.372 | 1.54 | 29 | 26%, 64% |
| [kestrel-1k-regions-2](../bench/results/measured/kestrel-1k-regions-2.json) | 00ecfbf | 24 × 8 | 5a: 32, 5d: 36 | 918 of 950 | ∞ | 1.80 | 59 | 14%, 40% |
| [kestrel-1k-regions-3](../bench/results/measured/kestrel-1k-regions-3.json) | e12b5c9 | 24 × 8 | none | 950 of 950 | 1.371 | 1.81 | 30 | 17%, 37% |
| [kestrel-10k-1](../bench/results/measured/kestrel-10k-1.json) | 22db670 | 128 × 8 | 4a: 278, 4c: 13 | 9,500 of 9,500 | 1.482 | 3.71 | 34 | 59%, 92% |
| [power-cuts-3](../bench/results/measured/power-cuts-3.json) | 22db670 | 10 × 8 | none | 132 of 132 | 1.577 | 1.18 | 31 | 10%, 26% |
| [kestrel-1k-3](../bench/results/measured/kestrel-1k-3.json) | 22db670 | 24 × 8 | none | 950 of 950 | 1.338 | 1.02 | 33 | 36%, 60% |
| [kestrel-100-2](../bench/results/measured/kestrel-100-2.json) | 22db670 | 10 × 8 | none | 95 of 95 | 1.301 | 0.98 | 28 | 14%, 33% |
| [kestrel-1k-turn-2](../bench/results/measured/kestrel-1k-turn-2.json) | 22db670 | 24 × 8 | none | 950 of 950 | 1.367 | 1.64 | 29 | 37%, 81% |
| [kestrel-1250-1](../bench/results/measured/kestrel-1250-1.json) | 76abcf0 | 16 × 8 | 5a: 1,183 | 5 of 1,188 | ∞ | 1.27 | 29 | 49%, 88% |
| [kestrel-1250-2](../bench/results/measured/kestrel-1250-2.json) | 64631e6 | 16 × 8 | 5a: 1,188 | 0 of 1,188 | ∞ | 1.22 | 28 | 49%, 88% |
| [kestrel-2500-1](../bench/results/measured/kestrel-2500-1.json) | 837b67b | 32 × 8 | 4c: 1 | 2,375 of 2,375 | 1.404 | 2.59 | 32 | 54%, 96% |
| [kestrel-2500-2](../bench/results/measured/kestrel-2500-2.json) | 76abcf0 | 26 × 8 | 4a: 2,276, 4c: 189, 5a: 2,375, 5f: 4 | 0 of 2,375 | ∞ | 5.29 | 33 | 80%, 99% |
| [kestrel-1k-regions-4](../bench/results/measured/kestrel-1k-regions-4.json) | 581f170 | 24 × 8 | none | 950 of 950 | 1.335 | 1.26 | 29 | 17%, 54% |
| [power-cuts-4](../bench/results/measured/power-cuts-4.json) | 581f170 | 10 × 8 | none | 132 of 132 | 1.697 | 0.99 | 29 | 4%, 27% |
| [kestrel-1k-4](../bench/results/measured/kestrel-1k-4.json) | 70619e9 | 24 × 8 | none | 950 of 950 | 1.282 | 1.08 | 28 | 26%, 45% |
| [power-cuts-5](../bench/results/measured/power-cuts-5.json) | 70619e9 | 10 × 8 | none | 132 of 132 | 1.677 | 1.13 | 28 | 4%, 26% |
| [kestrel-1k-turn-3](../bench/results/measured/kestrel-1k-turn-3.json) | 70619e9 | 24 × 8 | none | 950 of 950 | 1.311 | 1.07 | 27 | 27%, 63% |
| [kestrel-100-3](../bench/results/measured/kestrel-100-3.json) | 70619e9 | 10 × 8 | none | 95 of 95 | 1.279 | 0.87 | 25 | 8%, 15% |
| [kestrel-10k-2](../bench/results/measured/kestrel-10k-2.json) | 17a349f | 128 × 8 | 4c: 1 | 9,500 of 9,500 | 1.314 | 2.88 | 31 | 53%, 90% |
| [kestrel-1k-5](../bench/results/measured/kestrel-1k-5.json) | 17a349f | 24 × 8 | none | 950 of 950 | 1.269 | 1.67 | 27 | 28%, 48% |
| [power-cuts-6](../bench/results/measured/power-cuts-6.json) | 17a349f | 10 × 4 | none | 132 of 132 | 2.293 | 1.16 | 29 | 8%, 62% |
| [power-cuts-7](../bench/results/measured/power-cuts-7.json) | 690c2a8 | 10 × 4 | 4c: 4 | 132 of 132 | 1.774 | 6.87 | 35 | 9%, 50% |
| [power-cuts-8](../bench/results/measured/power-cuts-8.json) | 690c2a8 | 10 × 4 | 4c: 2 | 132 of 132 | 1.448 | 6.17 | 32 | 6%, 42% |
| [kestrel-1k-6](../bench/results/measured/kestrel-1k-6.json) | 690c2a8 | 24 × 8 | none | 950 of 950 | 1.259 | 1.30 | 33 | 22%, 43% |
| [stampede-10k-1](../bench/results/measured/stampede-10k-1.json) | 3e9d9da | 124 × 8, 4 × 4 | 3b: 19 | 9,500 of 9,500 | 1.518 | 1.74 | 33 | 60%, 95% |
| [stampede-10k-2](../bench/results/measured/stampede-10k-2.json) | efefe89 | 160 × 8 | 4a: 3 | 9,500 of 9,500 | 1.312 | 2.75 | 32 | 40%, 80% |
| [kestrel-20k-1](../bench/results/measured/kestrel-20k-1.json) | efefe89 | 160 × 8 | none | 19,000 of 19,000 | 1.333 | 1.68 | 33 | 63%, 93% |
| [kestrel-real-1](../bench/results/measured/kestrel-real-1.json) | efefe89 | 33 × 8 | none | 119 of 119 | 1.262 | 1.01 | 75 | 24%, 78% |
| [stampede-10k-3](../bench/results/measured/stampede-10k-3.json) | d0d27424 | 152 × 8 | 3b: 1 | 9,500 of 9,500 | 1.433 | 1.83 | 33 | 57%, 88% |
| [kestrel-800-1](../bench/results/measured/kestrel-800-1.json) | d0d27424 | 4 × 8, 4 × 1 | none | 760 of 760 | 1.350 | 0.44 | 27 | 61%, 100% |
| [kestrel-1600-1](../bench/results/measured/kestrel-1600-1.json) | ae5d3a13 | 8 × 8, 4 × 2 | none | 1,520 of 1,520 | 1.485 | 0.56 | 28 | 58%, 94% |
| [kestrel-50k-1](../bench/results/measured/kestrel-50k-1.json) | 570b740d | 256 × 8 | 3b: 11,236, 4a: 3,675, 4b: 27, 4c: 37, 5a: 47,447, record: 103 | 53 of 47,500 | ∞ | 7.68 | 36 | 94%, 100% |
| [kestrel-25k-1](../bench/results/measured/kestrel-25k-1.json) | 570b740d | 224 × 8 | 3b: 1, 4a: 24,048, 4c: 100 | 23,751 of 23,751 | 1.791 | 3.88 | 30 | 57%, 92% |

*Expelled* is the slowest pair, in key intervals. *CPU* is the machines' busy share: the mean over the run, and the median machine's
busiest second. They were virtual machines of uneven speed, whose tunnels took a good part of that. Peers kept to their own rates.
Each figure is from one run, with seed 1, or 2 for the last two `power-cuts` and the second stampede. In `kestrel-real` the kernel shaped the links. A *build* is the commit as it was landed; some gained neighbouring commits on the way.

The last five are described in [the journal](fifty-thousand.md). Their reports keep the first 20 violations of each promise, and count the rest. The third stampede had seed 3.

**`power-cuts`** had, in seconds from release: three machines cut off from 20 to 40; one clock 3 s ahead from 24 to 36; a power cut of
an origin's machine at 28, and of another machine at 43; the second origin's machine and one more cut off from 48 to 58; that origin's
clock 4 s behind from 60 to 72; then five power cuts, each at that machine's next save or after 9 to 17 s without one; and last, all
ten at once. Cuts that followed a save came within 0.15 s of it. The third run's last ten cuts were half a second apart.
The later runs had twice the cores of the first. In the fourth, the last cut came at 196 s and not 156, and on all ten machines within a second.
In the fifth it came at 120 s, before the last player had saved, and the origin's clock was wrong until 77 s.
The sixth had no partition, and so is not comparable: a clock 3 s ahead from 40 to 52 s, four machines' power cut between 46 and 84 s, and all ten's at 105 s.
The eighth had the two partitions at 19 and 49 s, both clock steps, five machines' power cut between 27 and 97 s, and all ten's at 115 s. The seventh had the same faults
about 17 s later than we had declared, so players who arrived during the real cut had been given no addresses.

**The seventh and eighth broke 4c.** Each late player had arrived on the side with no origin, and heard of a culprit only at about the time that the cut healed. In the eighth we
worked out the two players' given addresses from the seed: on their side, one was the injector's and the other's owner had not yet arrived. The checker counts a path
that the network allows, whether or not a peer can know of it. No saved file was lost in either.

**`kestrel-1k-regions`** is `kestrel-1k` on three sites of eight machines, 80, 120 and 150 ms apart. The site without an origin was cut off from
50 to 70 s. Four machines lost power for 5 s each: at 38, at 56 (inside the cut), at 85 (an origin's) and at 125 s (among the saves).
The second run was stopped at 236 s, when only players that had aborted were left. `kestrel-1k-1` was stopped at 290 s, 10 s short of its deadline.

**`kestrel-10k` has not yet kept every promise.** Its second run met the score and the memory target, but one newcomer of 9,500 took 2.9 intervals to shut out
19 old culprits. [The likely cause](many-machines.md#the-second-10000) is mended in da4ce63, **which has not been run at that size**. It was meant for
250 machines; 128 could be had, so each ran 81 peers and was nearly saturated at the peak.

**[`kestrel-1250`](../bench/results/measured/kestrel-1250.toml) and [`kestrel-2500`](../bench/results/measured/kestrel-2500.toml)** are parts of it, with more than their share of injectors and origins, run to find why the first missed. Their builds
had counters added. Three were stopped on purpose, at 100, 100 and 72 s, which is all that their 5a shows. `kestrel-2500-2` is the old build on too few machines.
The 4c in `kestrel-2500-1` was a fault of the protocol, mended in 581f170; that scenario has not been run since.

**Three runs are of 17a349f**, which still [sent on callers from returning culprits' addresses](the-last-percent.md#two-gains-that-did-harm); only `power-cuts` has such attackers.
The picture's 1,000 and 10,000 are of that build, and its 100 of the older 70619e9.
`kestrel-100` has two origins of 10 Mbit/s, `kestrel-1k` two of 100, and `kestrel-10k` four
of 100 with a longer key interval, so the points are not one launch at three sizes.

## Predictions of earlier models

| report | saved | wait p50, p99 | last save | score | shut out within |
| --- | --- | --- | --- | --- | --- |
| [kestrel-nat](../bench/results/simulated/kestrel-nat.json), with four in five players behind NATs | 237,500 of 237,500 | 4,287 s, 5,196 s | 6,810 s | 1.223 | 1.69 intervals |
| [the same with 800 seeders of 10 Gbit/s](../bench/results/simulated/capacity-800.json) | 237,500 of 237,500 | 4,282 s, 5,190 s | 6,891 s | 1.222 | 1.60 |
| [kestrel-20k](../bench/results/simulated/kestrel-20k.json) | 19,000 of 19,000 | 153.4 s, 168.5 s | 224 s | 1.311 | 1.28 |
| [kestrel-real](../bench/results/simulated/kestrel-real.json) | 119 of 119 | 410.2 s, 513.6 s | 645 s | 1.239 | 1.21 |
| [kestrel](../bench/results/simulated/kestrel.json), by an older model, like all that follow | 237,500 of 237,500 | 4,442 s, 4,776 s | 6,661 s | 1.252 | 1.70 |
| [kestrel, before origins kept seeders' addresses](../bench/results/simulated/kestrel-seeders-forgotten.json), by an older model | 237,499 | 4,771 s, 5,158 s | | 1.405 | 1.61 |
| [kestrel-10k](../bench/results/simulated/kestrel-10k.json), beside the real run | 9,500 of 9,500 | 162.7 s, 175.0 s | 233 s | 1.386 | 1.25 |
| [kestrel-1k](../bench/results/simulated/kestrel-1k.json), beside the real run | 950 of 950 | 114.5 s, 128.7 s | 162 s | 1.380 | 1.53 |

## Tuning libtorrent

These runs chose [the tuning](../bench/libtorrent/README.md#tuning), on a busy machine. Each figure is one run, attackers included.

52 peers, 3 of them attackers, 96 MiB:

| tuning | p50 (s) | p99 (s) | CPU-s/GB | MiB | honest bans |
| --- | --- | --- | --- | --- | --- |
| **`open`** | 16.4, 16.5, 16.5 | 23.9, 23.9, 23.7 | 18-22 | 55-59 | 25, 16, 18 |
| `open-30-links` | 16.0, 16.2, 20.9 | 23.6, 23.9, 26.3 | 14-18 | 48-75 | 22, 6, 16 |
| `open-16k` | 16.9, 16.7, 19.8 | 25.0, 24.4, 26.7 | 18-24 | 63-78 | 0, 0, 0 |
| `open-v2` | 18.4, 18.6, 18.6 | 25.2, 26.6, 26.2 | 15-17 | 122-129 | 23, 16, 37 |
| `stock` | 30.9, 31.3, 51.2 | 33.8, 33.5, 53.3 | 26-31 | 47-51 | 79, 72, 70 |

28 peers, 2 of them attackers, 128 MiB:

| tuning | p50 (s) | p99 (s) |
| --- | --- | --- |
| **`open`** | 20.3, 20.4, 21.1 | 31.0, 28.4, 29.1 |
| `open-16k`; `open-256k` | 20.1, 20.4; 20.7, 20.9 | 29.8, 29.5; 32.8, 30.9 |
| `open-v2` | 21.7, 20.1 | 29.0, 30.8 |
| `open-utp` | 24.9, 30.0 | 29.9, 33.4 |
| `open-12-links` | 22.1, 20.0 | 30.4, 30.5 |
| `rate-choked`; `short-queues` | 20.6, 20.5; 19.3, 18.4 | 30.5, 28.8; 30.2, 30.2 |
| `impatient` | 19.5, 20.5 | one player never finished, 29.4 |
| `impatient-16k`; `impatient-v2` | 19.1, 18.7; 18.7, 18.4 | 30.6, 30.9; 31.5, 30.9 |
| `stock` | 23.5, 30.2 | 28.7, 32.9 |
| patchswarm, for comparison | 20.8 | 21.6 |

### Where libtorrent wins

In the 28-peer runs above:

- **The first to finish.** Its quickest players waited 11 to 17 s, and patchswarm's 18 s, because patchswarm gives
  their share to those who are behind. The medians were level, and `impatient-16k` was about 10% ahead.
- **CPU** (on the full `launch-100`, [patchswarm now uses less](earlier-measurements.md#against-the-baseline-and-libtorrent)). 18 to 22 CPU-s/GB for `open`, and 13 to 14 with 12 links, against 43. TCP's work is done in large batches
  in the kernel, and it neither encrypts, mixes nor signs.
