# A packet loop without tasks

**The problem.** A player cost about what libtorrent does, and its profile was flat, so [three rounds of tuning](cpu-per-gigabyte.md) found little. A seeder stopped near 20 Gbit/s on any number of
cores. We proposed to rewrite the loop with no tasks, its links in one array and no allocation, and expected it to fall to a third or a half. That would have replaced the pacer, with every mend in it.
So we first built [a skeleton](#the-skeleton) around the real handshake, cipher, channel, pacer, controllers, node and jobs, and ran it among real peers.

The skeleton showed that arrays and reused buffers gain 1%, so the pacer and the channel stayed. We built the loop, [a longer period and fewer packets](less-to-do.md), and [a seeder's shards](a-seeder-in-shards.md).

## The result

**A player is not halved.** With all of those, and [whole batches](../docs/hacking.md#where-the-policies-are), a player at 50 Mbit/s costs 0.79 to 0.97 of what it did at 7b128498, and one at 300 Mbit/s the same as before. `launch-100` costs 0.78 to 0.85, and `kestrel-1k` still overloads 32 cores.
[Performance](measurements-by-build.md#processor-time) has each run. The steps below were measured against f5d789a9 and later builds, and promise more than that. We have not measured what the changes between those two commits cost.

## The design

One thread, **the loop**, owns a port's UDP sockets and runs its pacers. Whatever happens seldom stays a task, on **the side thread**, and shares the pacer through its mutex. Each wake-up does this:

1. Read every socket that is ready, until it is empty. Cookies and a handshake's last step are done here, since a link's first packets come straight behind. Other handshakes and signals go to the side thread.
2. Poll each **owner** that has been woken, or whose alarm is due.
3. Pump, seal and send.
4. Nap until the period ends. If nothing is due even then, wait for a packet, a bell or the next deadline. A loop that has moved no packet skips the nap, so an idle peer sleeps once and answers at once.

| question | what we chose | what lost, and why |
| --- | --- | --- |
| What is an owner? | Any future, with an `Alarm` that needs no other thread. The driver is unchanged, and so is the order of record, memo and message. | A trait with a turn and a deadline: the driver awaits the disk in mid-turn, so it would have wrapped a future anyway. tokio's timer: it would wake the side thread for every deadline. |
| Who starts the loop? | `Network::bind`, always. So every test, tool and attacker runs the code that players run. | A port that the caller runs: twenty callers would each have needed a thread. |
| What ends a nap early? | Only the wake-up of an owner that is in mid-turn, or that awaits a verdict. | Nothing: a proof is written before it is passed on, so each hop would take a further period. Every job: a player would wake for each block. |
| Where does a server's node run? | On its own thread, reading the same queue of events. | An owner that forwards: it would have added nothing. |
| How is a tunnel's packet dated? | When the side thread reads it. That naps for at most 3 ms. | |
| Windows | The same loop, on `mio` and noq-udp. It has no arrival times that we know we can rely on, so its period stays at 10 ms. | Most players are there, so try `SIO_TIMESTAMPING` on a real machine. |

Two helpers of the transport's tests counted memory and panics by thread. Left so, they would have passed whatever the loop did, so they now count a peer's loop with its test's thread.

## What each step gained

Both kinds ran in one launch of `bench/loop/run.py`, on four cores of a busy Xeon, in `quick` builds. Each figure is one run's processor time over its control's. Equal programs may differ by about 0.02.

| step | 4 Mbit/s | 50 Mbit/s | |
| --- | --- | --- | --- |
| **The loop, at the old period of 10 ms** | **0.95**, and 0.93 for its thread | | The skeleton had promised 0.80 and 0.76. |
| **A worker that is awake takes up to eight arriving blocks,** and wakes no other | | **0.97** | All threads wake 99 times a second, and not 158. |
| mimalloc | 0.94, 0.98 | 0.95, 0.99 | Not kept: 61 to 69 MiB, against 28 to 36. |
| mimalloc without huge pages | 1.03 | 1.03 | So its gain is the pages, and so is its memory. |
| mimalloc only up to 2 KiB | 0.99 | 0.99 | 41 and 46 MiB. |
| glibc's heap on huge pages | 1.02 | 1.02 | |

**We were wrong to credit all of the skeleton's gain to the tasks.** Futures and tokio are now 2% of a slow player, and the driver 3%. But the skeleton also had no driver, no NAT traversal, no reports and no files of state, and the product keeps those.
The loop's worth is rather that a period is one line of it, and that [a shard](a-seeder-in-shards.md) is just another loop.

**A longer period for a seeder** was not kept then, and [has been since](the-packet-paths-last-tenth.md). At 200 Mbit/s, in five launches at the same time, two seeders used 6.5 CPU-s at 1 ms, 6.0 at 5, 5.5 at 10, 5.6 at 25, and 5.1 at 25 with the node in the loop.
That is 1 to 2% of a launch. A busy seeder's period is 1 ms anyway, and every key would wait at its first hop.
That may have been the wrong launch to judge by: in an overloaded `kestrel-1k` the 32 slow seeders used 2,100 to 2,200 CPU-s, a quarter of all honest peers' time. We did not profile them. Start there.

## What stands in the way

The profile is as flat as before. These are per cent of a player's samples, by `perf`, with the loop and the 25 ms period, and before the later changes to mixing and acknowledging.

| | 4 Mbit/s | 50 Mbit/s |
| --- | --- | --- |
| the kernel, for the loop: sockets, sleeping and the lab's routers | 16 | 16 |
| the kernel, for the workers: mostly copies from and to the page cache | 10 | 23 |
| cipher, hashes and coding | 6 | 19 |
| signatures | 8 | 5 |
| the protocol | 13 | 7 |
| channel, pacer and controllers | 14 | 9 |
| the standard library's iterators, maps, copies and clocks | 12 | 8 |
| the allocator | 6 | 4 |
| the driver, futures and tokio | 6 | 3 |
| the rest | 9 | 6 |

At 50 Mbit/s the first four rows are 63%, and no loop changes them. So even with the rest free, that player would cost 0.63 of what it does. Counted with what they call, the dearest parts of a slow player's node and driver are each under 3%:
polling the driver's idle sources, verifying tag pages, choosing whom to ask, and the downlink's controller.

What is left to try is to read a block from the page cache less often, which needs memory that a player does not have, or a mapping that nothing can rewrite between a check and its use. Profile-guided builds should help such cold code, but we did not try them:
the profile would have to be made for each build, and on Windows too.

## The skeleton

All kinds ran in one launch of `bench/loop/run.py`, on three or four cores of a busy Xeon, in `quick` builds of a79cdff0. Each figure is one run's processor time over the product's in that run.
At 4 Mbit/s there were 32 players, and every promise held in every run but those of waiting players, who cannot finish. No launch had attackers, NATs or delay, and we did not measure pings.

| | 4 Mbit/s: loop | all threads | 50: loop | all | 300: loop | all |
| --- | --- | --- | --- | --- | --- | --- |
| the product, in per cent of a core | 2.0 to 2.4 | 2.5 to 3.0 | 3.5 to 4.3 | 6.1 to 7.5 | 6.7 | 21.7 |
| no tasks, and today's period of about 10 ms | 0.76 | 0.80 | 0.79, 0.80, 0.77 | 0.92, 0.87, 0.86 | 0.87 | 0.96 |
| **25 ms, and the pacer saves up a period** | **0.58, 0.58** | **0.65, 0.65** | **0.63, 0.61** | **0.77, 0.75** | | |
| that, and the node advances once a wake-up | 0.58, 0.58 | 0.65, 0.65 | | | | |
| that, with arrays and reused buffers instead | 0.57, 0.57 | 0.64, 0.64 | | | | |
| arrays and mimalloc | 0.52, 0.53 | 0.60, 0.60 | | | | |
| all of those | 0.52, 0.51 | 0.59, 0.58 | 0.60, 0.60 | 0.74, 0.75 | | |
| all, and 50 ms | 0.41, 0.42 | 0.51, 0.51 | | | | |

At 4 Mbit/s the kinds' median waits were within 0.4 s of each other. At 50 the skeleton's were 0.3 to 1.4 s longer, of 44, which must be watched.
With the pacer unchanged, and after the mends for real lines, it cost 0.80 and 0.89 at 50 Mbit/s, in one run.

| an idle player, one run each | the product | 25 ms | 100 ms |
| --- | --- | --- | --- |
| waits, on a trickle of 0.2 Mbit/s: per cent of a core; wake-ups a second | 1.34; 99 | 1.06; 40 | 0.58; 10 |
| has saved | 0.19; 27 | 0.12; 15 | |

**The limit.** `floor.c` took 0.29% of a core at 10 ms and 0.19% at 25, on the same cores some minutes later. The cipher, signatures and the lab's routers add 0.2, so a slow player's loop cannot go under about 0.4%. The skeleton takes 1.25 to 1.39.

**Where the time goes** at 4 Mbit/s, in per cent of a core, by `perf`:

| | the product | no tasks | and 25 ms |
| --- | --- | --- | --- |
| tokio, and the driver's and transport's glue | 0.40 | 0.06 | 0.03 |
| the node | 0.30 | 0.26 | 0.22 |
| channel, pacer and controllers | 0.27 | 0.26 | 0.19 |
| the standard library's iterators, maps, copies and clocks | 0.45 | 0.36 | 0.29 |
| the allocator | 0.12 | 0.13 | 0.11 |
| cipher and signatures | 0.11 | 0.12 | 0.11 |
| the kernel: sockets | 0.20 | 0.20 | 0.17 |
| the kernel: sleeping, waking, and the rest | 0.17 | 0.14 | 0.10 |
| the lab's routers | 0.12 | 0.11 | 0.10 |

So the async machinery is a quarter of today's loop. Running cold is at most another sixth: the same code costs that much less in 40 wake-ups than in 100, and also makes a quarter fewer sends. The rest is work for each packet, block and tick, spread over everything.
Only fewer packets and messages, and a node that does not scan its links twenty times a second, will lower it. At 300 Mbit/s the workers are 70% of a player, and reading the page cache is about a third of them.

**A long period starves the uplink, unless the pacer knows.** At 25 ms a player uploaded 3.8 Mbit/s of its 20, since a capped link may make up for only 12 ms. At 50 ms a slow one lost 30%, to the bucket's depth of 25 ms.
With both following the period, they uploaded 19.4, and 1.56 of 1.59. But a period's bytes then leave at once, and stand in the home's queue for that long. So 50 ms is not for a line that somebody else is using.

## A seeder

`load-seeder` with 250 players a core and at most 2,000, on a 32-core EPYC, by turns, for 7 s after 10 s of joining. The lock was timed from inside. Each shard has its own socket, pacer and node, mixes its own blocks, and shares one atomic bucket.

| cores | the product, Gbit/s | cores used | the lock: share of the time held | threads waiting for it | shards, Gbit/s |
| --- | --- | --- | --- | --- | --- |
| 2 | 7.3, 7.8, 7.7 | 2.0 | 0.22, 0.23 | 0.36, 0.34 | 9.0, 9.5, (6.2) |
| 4 | 14.3, 13.1, 12.8 | 3.9 | 0.32 | 0.57 | 16.3, 17.2, (8.0) |
| 8 | 21.8, 15.5, 19.6 | 6.9, 5.7, 6.7 | 0.47, 0.50 | 1.7, 1.8 | 27.0, 31.6, (11.3) |
| 12 | 21.5, 23.1, 11.2 | 7.7, 8.4, 5.1 | | | 35.6, 30.8, (11.5) |

In the bracketed run the host kept the machine's cores waiting for 654 s, against at most 30 in the others. In the other two the shards used all their cores. The missing times of the lock were lost to a mistake in our script.

**The lock is a cause, but not as we had reasoned.** We expected it to be held all the time, at 0.6 s a GB. It is held for 0.2 s a GB, which would allow about 40 Gbit/s. But at half of that, nearly two of the five threads that use it are asleep on it, and cores stand idle.
We did not trace the runs of 15.5 and 11.2; the estimate of the uplink may still have been rising. The shards had no origin, so they passed on no stamps or pages, which flatters them a little. They took 1.2 GiB on eight cores against 0.4, since each had a whole pacer's budget.
They cost 1.7 to 2.4 CPU-s/GB up to eight cores, so twice today's rate also needs cheaper mixing and sending.

## Tried in the product, and not kept

**Longer naps for a starved peer.** The period became 20 times the lateness of wake-ups beyond 3 ms, up to 100 ms, and the pacer saved up for it. With 64 peers on one core, about twice what it carries, the median wait fell from 69 s to 62, and players' share of the blocks rose from 25% to 43%.
Before sockets were emptied in every turn, naps alone took it from 77 s to 56, and in one pair from 125 to 70. But beside two busy programs on each core, the median ping rose by 45 and 36 ms, not 22 and 14, and the 99th percentile by 170, not 82 and 85. A long nap hides the downlink's queue and bursts the uplink.
Try it again with arrival times.

**Wake-ups are not why an overloaded swarm collapses.** That was our guess. With 128 peers on one core, 17 to 22% was delivered in a minute whatever the naps and ticks, up to 250 ms. The kernel already ran each peer only once or twice a second.
Each still had 50 to 140 datagrams a second, and signatures and ciphers, handshakes among them, were a fifth of the loops.

**A tick of 250 ms for a player that gets no blocks.** `bench/idle/run.py --waiting` fell from 0.87% of a core and 80 wake-ups to 0.60% and 55, and simulated waits did not change. But a cut-off player finds its way back tick by tick. Over six salts of seed 44017576, its worst expulsion went from 1.09 key intervals to 1.63,
or 1.46 if only players with a route slowed down. The node needs real deadlines first. Naps of 40 ms gave 0.56% against 0.69%, and both together 0.46%, so the target of 0.3% is out of reach of either.

**Decoding, hashing and tagging each strip in one pass.** At 300 Mbit/s the workers took 13.4 and 14.7% of a core, against 13.6 and 13.7. We did not try a bounded mapping: making one costs as much as a copy, and a player has memory for one or two generations.

The skeleton and these last four trials are in `bench/loop` of commit f5d789a9, the trials as rough patches. `time-the-lock`, `save-up-and-advance-once`, `arrays` and `allocator` are against a79cdff0 with an early skeleton, `starved-naps` and `one-pass` against 54177526, and `waiting-tick` against bba0702a.
