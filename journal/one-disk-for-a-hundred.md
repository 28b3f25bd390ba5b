# Why real launches were slower than simulated ones

## The problem

The simulator scored `launch-100` at 1.15. Real processes on a quiet machine scored 1.24 to 1.31, and
one run in three 1.53. `ten-colluders` scored 1.29 to 2.03, and broke the expulsion deadline on one seed.

We first blamed the processors, which were 65 to 90% busy. But the two worst `launch-100` runs had
their side's *lowest* CPU use.

## Writes held up uploads

Uplink use, worked out from the records in two-second steps, was 93% as simulated until the twentieth
second, and about 80% from then on, for players only. At that moment `vmstat` showed over a hundred
tasks waiting for the disk. Each player syncs now and then, and a write waits while the file system's
journal commits. Both of a player's workers would sit in a write, with mixes queued behind them.

A player's own disk will do the same under an antivirus scan. So jobs that write now have threads
of their own, and mixes and checks, which read from the cache, have another (commit 40d826f).

## The origin starved first

In `ten-colluders` the origin needs several times a player's CPU, and a fair scheduler on a full
machine gave it one two-hundredth. Stamps came late, players fell back on the hash gate (as few as
30% of blocks passed the MAC) and cut each other as stalled. A real origin has its own machine, so
the lab now runs players at a lower priority than servers. That is a change to the test bed, not to
the system. The system's part is in [offers-not-queues.md](offers-not-queues.md).

| one run each, seed 1, a shared 32-core machine | before | after |
| --- | --- | --- |
| `launch-100`: score | 1.30 | 1.16 |
| `ten-colluders`: score (before: a quiet machine of another make) | 1.61 | 1.17 |

The "after" also has cheaper handshakes and fewer wake-ups; see
[cpu-per-gigabyte.md](cpu-per-gigabyte.md). [Earlier measurements](earlier-measurements.md) has alternating runs.

## The slow runs that remained

`launch-100` then scored 1.17 in most runs, and 1.27 to 1.6 in the rest. Running `dd` beside it had not brought them
back, so we had stopped blaming the disk. That was wrong: `dd` ran on a machine with another disk.

```sh
python3 bench/watch.py target/release/patchswarm-lab run scenarios/launch-100.toml --net kernel --report out.json
```

Two runs of one build on a quiet 32-core machine, in steps of four seconds:

```
score 1.18   received MB/s  330 640 654 658 655 646 650 654 657 616 110
             written MB/s   135 440 620 785 712 694 737 588 636 699 296
             disk wait %      1   1   2   3   4   4   1   1   1   1   0
score 1.52   received MB/s  343 632 650 649 650 653 662 661 658 607 172  14   3
             written MB/s   143 425 656 627 860 725 481 453 424 472 506 514 465
             disk wait %      0   1   2   2   2   3  86 101 101 101 101 101  71
```

The swarm is as fast in both. In the slow one all is delivered at 45 s, and players wait up to ten more for the disk,
as promise 1c demands. Stolen time was 2% at most, and nothing waited for memory.

**The disk is a virtual one that takes about 13.5 GB at over 2 GB/s, and then 380 MB/s** until its host catches up.
Ninety-six threads that only wrote files showed that, six times of six. The launch must write 25.5 GB at 650 MB/s,
and passes 13.5 GB after 24 s. If the host catches up within ten seconds or so, nothing shows. If not, each player
has a disk of 4 MB/s. We cannot see what decides it. `pile-up` and `launch-100-crash` were not watched.

So most of it is the test bed's. Three things were ours:

- Starting a generation's write-back blocks while the disk's queue is full, and both writers stood there. Arriving
  blocks then waited in memory, which is why slow runs took 55 MiB. It has a thread of its own now.
- The sync at 20 s wrote out held blocks that were then decoded in place, so they were written twice: 5% more bytes.
  It is now every 60 s. This launch ends before the first, and a longer one pays a third as often.
  Without Linux's write-back, a power cut may now cost a minute of progress.
- The list of contacts was synced, with its folder, every 5 s. Beside the 96 writers, that added 2 to 4 s to 30.
  Now only a spare copy is synced, once a minute.

| scores, and the largest player | the disk kept up, or caught up | it slowed towards the end | it stayed slow from about 24 s on |
| --- | --- | --- | --- |
| before, 15 runs | 1.16 to 1.23 in nine; 35 to 44 MiB | 1.27, 1.27; 38, 53 MiB | 1.52, 1.52, 1.59, 1.60; 52 to 56 MiB |
| after, 9 runs | 1.17, 1.19, 1.20; 36 to 38 MiB | 1.39, 1.41; 36, 38 MiB | 1.52, 1.54, 1.55, 1.56; 35 to 37 MiB |

**That mends the memory, and not the score.** No peer can save before its disk has the patch. The runs are of several
builds that differ in other ways, and "after" was slow more often. It first lost four alternating runs of four, which
looked like our doing. With the order mixed and pauses between, on one build, each side was slow twice in five: strict
alternation seems to fall in step with the host. Five runs a side cannot rule out a small effect.

The lab now reports the wait for the disk. To measure the swarm alone, use `TMPDIR=/dev/shm`. We did not make that
the default, since it makes every sync free and takes 26 GB of memory.
