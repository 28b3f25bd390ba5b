# Giving a peer less to do

**The problem.** [The skeleton of a packet loop](a-packet-loop-without-tasks.md) showed that a slow player pays for each wake-up, each packet and each tick, and that no loop can make those cheap. So there must be fewer of them.

## The period

A loop now lets packets gather for up to 25 ms, where it was 10. The kernel dates each packet, so the wait hides no queue, and the pacer saves up a whole period.
All kinds ran in one launch of `bench/loop/run.py`, on four busy cores, once.

| period | 4 Mbit/s: per cent of a core | sends a second | 50 Mbit/s: per cent of a core | sends a second |
| --- | --- | --- | --- | --- |
| 10 ms, no arrival times | 3.41 | 223 | 8.45 | 419 |
| 10 ms | 3.26 | 221 | | |
| 18 ms | 2.97 | 191 | | |
| **25 ms** | **2.67** | 178 | **7.45** | 343 |

Median waits were within 0.3 s of each other, and uploads within 2%.

## What the simulator's naps found

The simulator had no naps at all. With them, [audits were charged for each one](bugs/audits-were-charged-for-the-loops-naps.md), as they had always been on real machines.
