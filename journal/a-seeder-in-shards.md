# A seeder in shards

**The problem.** A seeder stopped near 20 Gbit/s on any number of cores. [Timing its pacer's lock](a-packet-loop-without-tasks.md#a-seeder) showed nearly two of its five threads asleep on it, while cores stood idle.

## The design

Only the transport is in shards. Each is [the packet loop](a-packet-loop-without-tasks.md) that a player has, with a pacer and with sockets of its own on the one port. One node serves them all, and the workers still mix.

| question | what we chose | what lost, and why |
| --- | --- | --- |
| How many? | One at first. They double whenever a loop has used half a core for 200 ms, up to three for every four cores. | One for each core from the start: a seeder with a slow line, or one of the lab's, would pay for that many threads' wake-ups, and we cannot know its line beforehand. |
| Which shard has a link? | The one that reads its packets. The system deals senders out by address, any thread may give any pacer a packet, and the link is then handed over. So growth, a moved link and the answer to a dial need no rules of their own. | A filter in the kernel that deals by the link's id: a handshake's last flight has no id, so a link's first packets would overtake it, and the number of shards could not change. Passing packets on through queues: a copy and a wake-up for each, for ever. |
| The uplink | One budget and one estimator, under a lock that is held for a few sums, three times a chunk. | A part of the rate for each shard: what a shard cannot use is lost, and the estimator takes that for a full line. |
| Fair shares | One virtual time. A shard sends Bulk if no other has a frame that ends over a round sooner, or else only once half of the bucket has gone unused. | First come, first served: a link's share would depend on how many others its shard has. Strict order: the threads would have to wake each other for every frame. |
| Memory | One budget, in atomic totals. A shard closes links only while it holds more than an even part. | Even parts: hoarders choose their ports, so they could fill one shard and pause all blocks at a sixth of the price. |
| Uploads as a machine in each shard | Not built. | The node's thread takes 0.4 of a core at 23 Gbit/s. |

A second server still cannot join a port that is in use: the first socket is bound without `SO_REUSEPORT`, and gets it only when the second shard starts.
Links that we dialled, or are downloading from, stay in the first shard with the controller of the downlink. A link that has moved and is asked for blocks later is under its own shard's controller.

## Results

`load-seeder` ran with 2,000 players on 8 cores of a 32-core EPYC without GFNI. [Performance](measurements-by-build.md#a-seeder) has the final runs, by turns with 7b128498:
**1.27 times its rate, where we aimed for 2,** and 1.21 times nginx's processor time, where we aimed for 1.0. The steps below are single runs, on several such machines that differ by a fifth, so compare only within a machine.

| machine | build | Gbit/s | cores used | with hostile players | and a conviction | its stamps' p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 7b128498 | 18.0 | 6.4 | 11.7 | 8.9 | 131 |
| 1 | shards, and whole batches | 23.0 | 7.6 | 13.6 | 8.0 | 689 |
| 2 | and [series](mixing-a-series.md) | 22.7 | 7.5 | 13.6 | 6.5 | 684 |
| 3 | the same | 22.4 | 7.5 | 12.1 | 6.3 | 565 |
| 3 | **and 256 MiB for mixed blocks** | 23.5 | 7.7 | 14.2 | 16.7 | 178 |
| 3 | 128 MiB, and one generation's askers served in a row | 24.0 | 7.6 | 14.2 | 9.6 | 139 |
| 3 | both | 23.4 | 7.5 | 14.4 | 11.8 | 156 |
| 3 | both, with 384 MiB | 24.2 | 7.6 | 15.3 | 9.2 | 163 |

- **Shards gain the idle cores, and little else:** a gigabyte cost 2.65 CPU-seconds with them and 2.8 without. Under a limit of 12 Gbit/s, the slowest of 2,000 players got 4.8 Mbit/s, of a mean of 5.7.
- **Whole batches.** With its memory full and under 64 links busy, a source cut a batch of eight into two and six, and its memory held just 64 batches. On a Xeon with 500 players it read 7.5 bytes for each one sent.
  With the bound at 32, and with the kernel's two inputs at a time, mixing fell from 3.6 times the hash's time to 2.1.
- **More memory** ended the slow stamps in a mass conviction. We did not find why they were slow.
- **Askers in a row** (f9c8d923, and taken back in b1c8163f) were to find their generation in the cache. We had taken the mix for bound by memory there. It fell only from 29 to 27% of the time, and a 40 GB patch would have had far fewer such askers.

## A late log in the load test

In all three final runs `load-seeder` said that it had missed, where 7b128498 met its target. Links, stamps, blocks and memory were in order, so the log of 12,500 culprits was late, or the phase of 8 s ended before it.
On a crowded machine it is late already at the origin, and the seeder adds at most 0.3 s. We crossed the builds there, with 100 players and phases of 10 s, one run each:

| seconds until the origin's links had the log | servers from before the packet loop | servers with the loop and shards |
| --- | --- | --- |
| the generator from before | 1.9 | 2.7 |
| the generator with the loop | 8.0 | 5.5 |

So the delay follows the generator, which now has a thread for each of its peers, and the origin's node waited for a core twice as much beside it. But cores of the origin's own did not mend it there (6.3 s against 2.7), and nor did a period of 1 ms for the forwarders.
In the run of the old generator with the new servers, 60 players were counted twice, so they had probably lost their links; no other run showed that. **The cause is not established.** The next step is a run on a quiet machine, with phases of 20 s and the origin on its own cores.

## One fast player

One link stopped near 1 GB/s, and [nobody had found why](no-wait-for-a-key.md#what-is-left). Every thread at both ends was half idle. The player had 16 MiB on request, which the source took as long to mix as to send, and the source mixed at most 12 MiB ahead.
So the two took turns. On a busy Xeon, two runs each:

| change | MB/s |
| --- | --- |
| none | 358, 390 |
| a link earns room for 30 ms of mixing, besides its round trips | 504, 483 |
| and a source's link may have 32 MiB mixed, in whole generations | 579, 665 |

On one EPYC that gave 1,320 and 1,274 MB/s, and on another 1,071 to 1,129, which is 2.75 times curl and b3sum against an aim of 3. Such a player takes 106 MiB, for 69; a line of up to 500 Mbit/s earns no such room. Eight writers in place of four were slower, at 770 and 1,016.

## What stands in the way

- **The processor.** The shards and workers use 7.75 of 8 cores, at 2.3 CPU-s/GB, and twice the old rate needs 1.5. The passes that [cannot be dropped](mixing-a-series.md#what-a-byte-costs) come to about 1.8 for requests of eight blocks.
  What could close the gap is one series for several players' requests, which makes a block at a third of the cost, and one record for a run of packets. Neither is built.
- **Hostile players halve the rate,** as before, and now leave over two cores idle. We did not trace that; they probably fill the memory for mixed blocks.
- **One link has one thread at each end.** The sender's was at 0.97 of a core at 1.5 GB/s, and the player's at 0.88.
- **A player whose own socket overflows can take that for a policer,** and try TCP for a moment. We saw it in two runs on a crowded machine, and in none on a quiet one.
