# A slower clock for real processes

**The problem.** A player of `kestrel-1k` takes 4 to 6% of a core, so a core carries about twenty. Every test of scale on real processes was capped by that, and
one that went past it measured starvation: 50,000 players collapsed on full processors. The lines in those launches are slow and the cost is in waking up, so
smaller patches or rates do not help. If time passes K times more slowly, each peer does the same work in each of its seconds, and a core has K times as many of them.

## Options

- *A switch in the program.* It would have to reach every `Instant`, tokio's timers and the waits of other people's libraries, and it could slow a player's machine by accident. Not built.
- *A time namespace.* It shifts clocks, and cannot change their pace.
- *`libfaketime`.* It is one more package for every machine, and we would still have to find out which of Rust's waits it reaches. Not tried.
- *A preloaded library of our own.* Chosen. The lab carries it, puts it in an unnamed file, and starts itself again under it. So the lab's own timers, its delay line, the attackers, nginx, chronyd and
  miniupnpd are all slowed by one rule, and none of them knows. The lab then checks its clock against the kernel's, since a library that fails to load is only a warning.

The product's one change is that its monotonic clock now comes from the C library. rustix reads the kernel's directly, and clippy now forbids that call.

## What the kernel times

| what | under `--slower` |
| --- | --- |
| shapers | The rate is divided by K. Bursts and queues are in bytes, and stay. |
| NATs' and firewalls' memory of a UDP flow | multiplied by K |
| times of files | slowed, both when they are read and when they are set, or a file that was just written would seem to come from the future |
| packets' arrival times, and the time that `adjtimex` vouches for | slowed |
| TCP's least timeout, keep-alives and user timeout | multiplied by K |
| TCP's first timeout, delayed acknowledgements and congestion control | real time. So TCP recovers sooner than it should. |
| a fleet's real delays and cuts | The fleet file gives real time, and the lab divides by K. |
| processor time, a disk's speed, the cache's write-back | real, so they seem K times faster |

## Does it agree with real time?

64 peers on `kestrel-1k`'s lines, with three attackers and crashes, under `--net kernel`: in real time on four cores, and at K = 5 on one. *Far* adds 60 ms, 0.2% of loss, and NATs for most players. Each cell has seeds 1, 2 and 3, and every promise held in all.

| | score | median wait, s | slowest expulsion, key intervals | the MAC's share, % |
| --- | --- | --- | --- | --- |
| near, real time | 1.38, 1.28, 1.52 | 32.3, 31.4, 34.5 | 0.30, 0.29, 0.28 | 92, 93, 94 |
| near, K = 5 | 1.43, 1.36, 1.39 | 33.9, 32.2, 34.7 | 0.21, 0.84, 0.28 | 94, 92, 95 |
| far, real time | 1.44, 1.37, 1.36 | 33.4, 32.6, 34.9 | 0.44, 0.35, 0.36 | 93, 93, 93 |
| far, K = 5 | 1.43, 1.36, 1.35 | 33.4, 32.7, 34.5 | 0.31, 0.37, 0.34 | 93, 92, 93 |

The mean scores are 1.39 and 1.39. We did not trace the expulsion of 0.84.

The fault scenarios cover the rest. These are scores for three seeds each, and all 30 runs kept every promise:

| scenario | real time | K = 3 |
| --- | --- | --- |
| `bad-mirrors`: nginx, on loopback | 0.70, 0.76, 0.72 | 0.77, 0.72, 0.73 |
| `no-udp`: TCP | 1.83, 1.86, 1.80 | 1.76, 1.82, 1.91 |
| `home-routers` | 1.39, 1.37, 1.36 | 1.37, 1.37, 1.57 |
| `wrong-clocks`, with chronyd | 1.18, 1.15, 1.18 | 1.16, 1.17, 1.17 |
| `updates` | 1.15, 1.18, 1.15 | 1.20, 1.19, 1.16 |

Single runs at K = 3 also held for `bad-disks`, `cut-off-region`, a port mapped by PCP, and two shares of a fleet on one machine, of which one was killed and resumed. A first batch ran at idle priority beside builds, and scored up to 0.3 worse: a slower clock needs its cores too.

## What a core carries

192 such peers on one core at K = 12 kept every promise, with a score of 1.47 and a median wait of 34.8 s. We have no run of that size in real time to compare. In real time, 64 on one core waited two to four times as long as on four.
So allow **13 to 16 peers of these rates for each core and each unit of K**. Processor time for a gigabyte rose from 94 s to 105 at K = 5 and 129 at K = 12, presumably as caches grow colder, so the gain is a little less than K. Memory is then the limit, at 27 MiB and one patch for each peer.
[Larger runs](fifty-thousand-on-a-slower-clock.md) carried fewer.
