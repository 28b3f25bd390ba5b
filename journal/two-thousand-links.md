# A seeder with 2,000 links

> **Partly replaced.** [A cheaper seeder](a-cheaper-seeder.md) changed the threads, and nearly doubled the rate.

## The problem

A seeder kept 192 neighbours, and each player wants four seeders, so a launch needed over 5,000 seeders however fast they were. We wanted
2,000 players on one seeder with 8 cores and 1 GiB beside the page cache. Raising the constant does not work. Two mixed blocks for each link
are 1 GiB by themselves, and the limits of one link's queues allow it to pin over 30 MiB.

```sh
cargo build --release
# The seeder gets cores 0-7. Two minutes.
TMPDIR=/dev/shm taskset -c 8-31 target/release/load-seeder
```

The seeder and its origin are the shipped command. Each scripted player has its own key, ticket and socket on loopback. It asks for blocks of
256 KiB, eight at a time, and checks each block's signature and its payload. It seals just before each key, as all the others do, and asks for
22 tag pages. In the third phase 500 players turn hostile: they hoard blocks, hoard pages, read at 100 kbit/s, or send long frames at that rate.
In the fourth, 12,500 culprits are convicted at once, and every player takes the whole log from this one seeder.

## Results

Each row is one run with 2,000 players. Three figures are for the steady phase, the hostile one and the conviction. The target is stamps within
833 ms at p99, 1,024 MiB, every honest player served, and the whole log at each within 5 s of the key. No block, stamp or page was ever wrong.

| machine and build | Gbit/s | cores, steady | MiB | stamps' p99 at worst, ms | the last has the log, s |
| --- | --- | --- | --- | --- | --- |
| 8 cores of a quiet 32, one block for each link, before the cheaper mixing | 6.1, 4.2, 3.8 | 7.8 | 795, 822, 970 | **1,076** | **6.2** |
| the same, with turns (`8e6411b`) | 11.0, 9.9, 8.4 | 4.7 | 541, 737, 985 | 118 | 3.3 |
| a fast 8-core machine that also runs the players and the origin, with the log's frames shared (`692d345`) | 18.9, 13.0, 11.5 | 2.8 | 560, 796, 855 | 122 | 2.0 |
| again | 18.9, 12.9, 13.9 | 2.9 | 562, 800, 818 | 130 | 1.5 |
| a slow one, likewise, with `--up-mbit 4200` | 3.9, 3.1, 1.8 | 2.9 | 521, 643, 732 | 181 | 4.7 |
| again, at `692d345` | 2.7, 2.3, 0.8 | 2.6 | 566, 652, 733 | 271 | **6.9**, and 6.6 at the origin's own links |
| the slow one with neither turns nor shared frames | 3.8, 2.6, 1.3 | 3.9 | 889, 917, **1,083** | **142 links lost** | **8.5** |
| the slow one with 1,900 hostile players | 3.9, 0.3, 0.4 | 2.8 | 525, 854, 910 | 178 | 3.2 for 96 of the 100; we suspect a fault of the script, since mended |

The 8-core runs used `--phase-s 12 --patch-mib 1024`. While 2,000 players join within seconds, the places lag behind them, and up to 240 links were replaced
by callers and had to call again.

A seeder that feeds twelve real players (`bench/source/run.py`, on the quiet 32 cores) sent 14.1, 10.7, 9.1 and 10.7 Gbit/s, at 1.9 to 2.2 CPU-s/GB. It had sent 3.6.
Most of that gain is from [the new packets](packets-beside-quic.md) and the cheaper mixing.

## What was linear or quadratic

Our first run, with 2,000 slow players, held about 1,000 of them. It sent 0.4 Gbit/s, and most seals were never answered.

| where | cost | now |
| --- | --- | --- |
| The pacer asked every blocked link again before each chunk, and searched a list of them to do so | 29% of the profile | A blocked link sleeps until its acknowledgement ([packets beside QUIC](packets-beside-quic.md)). A link that its cap holds back waits in a set that is ordered by time. |
| Our distance from an origin was worked out from all routes, at each status and for each missing page | 7% | It looks only at the few links that have brought stamps. Routes are indexed by distance, and only the nearest 64 untried ones are ranked. |
| Uploads looked at every link after every input | found by reading | Only links that an input has stirred. |
| The mesh searched all links for each caller, and for each of 12,500 culprits | likewise | Links are indexed by peer. |
| Each seal, and each waiter for a page, searched those before it | likewise | They are kept in maps. |

A tick still visits every link, twenty times a second, and so does a full seeder that must choose whom to replace. The node's thread is a quarter busy.
The sum of neighbours' ranks was a `u16`, which 2,048 links overflow.

## Memory

| design | memory for blocks | why or why not |
| --- | --- | --- |
| Two blocks for each link, as before | 1,000 MiB | Too much. |
| One block for each link (`aaed300`) | 500 MiB | Nobody can hold up anybody else, and it is simple. But every mix is then of one block and reads 8 MiB, which was 70% of the profile. |
| Turns at whole batches from 128 MiB | 128 MiB | Not built in this pure form: 500 players that do not read would take all of it. |
| **Turns, but only while 64 links already have blocks ready** | 128 MiB, and a block for each blocked link | Chosen. When the uplink runs short of work, everyone who waits gets one block, as in the second design. |

We first looked for a rule that needs no word from the transport, such as not counting a batch that is a second old. Each such rule fails, because
the node cannot tell a link that is slow from one that waits for its turn on a full uplink. The transport can, so it now says how many links are ready.

The transport also has one budget for all frames, coming and going: 256 KiB for each connection that it may have. Over that, it closes the links that
hold the most beyond what they have delivered in the last second or two. An honest fast link holds much and moves more, so it goes last.

## How many links

A seeder starts with 192 places and can have 256 for each core. In between, it divides its estimate of its uplink by what each neighbour now takes,
counted as at least 0.5 and at most 2 Mbit/s. So a full gigabit uplink settles at 500 places, and 4 Gbit/s at 2,000. The upper rate is what
sends a whole launch's log, 400 KB, to every neighbour in a third of a key interval. Slow neighbours leave room for more.

## Threads

With a network thread for every three cores, a seeder's own loop takes 0.1 CPU-s/GB and is no longer the limit. More threads cost a slow seeder more than
one that naps, so a seeder that is limited to under 1 Gbit/s keeps one. These are CPU-s/GB on an 8-core machine, two runs each, of `bench/source/run.py`
before requests grew to eight blocks.

| the seeder sends | one thread | three and the loop |
| --- | --- | --- |
| 90 Mbit/s | 7.3, 6.7 | 15.2, 11.3 |
| 310 Mbit/s | 3.7, 3.5 | 6.1, 5.5 |
| 1,250 Mbit/s | 2.6, 2.8 | 2.9, 3.7 |

## The origin that lost its links

`load-origin` had lost links by the thousand, with no goodbye ([one log of culprits](one-log-of-culprits.md)). We had blamed the disk, since it seemed to happen
only with the state on one. It was the forwarders that closed them. A receiver that sees a queue gives each sender a cap, with a rate of its downlink
over the number of senders, and a burst of 6 ms of the whole downlink. With more than 167 senders the burst is above the rate, and a sender takes such a
note for malformed. A loaded machine only supplied the queue. **Any busy origin or seeder would have lost all its links this way.** The burst is now held to
the rate (`f657efa`). A run before that lost 3,773 links, and the next lost none. Later runs lost up to four links after the restart, probably because the origin called scripted forwarders that could follow only one link. They now refuse such calls, and a run on a loaded machine lost none, though its starved origin never finished listing the culprits.

## A mass conviction, down to the foot

`load-origin --tree` puts real seeders and players below the origin, five hops deep, on links that the kernel shapes. The eight players at the foot have
0.5 Mbit/s up and 3.75 down, and are downloading. The origin has its 254 other links and its newcomers, and syncs its proofs to a disk. But its patch
is 128 MiB, since the players need room for it, so it has far less tagging to do than in a launch.

| seconds from the key until the last of a tier has shut out all 12,500 | hop 1 | hop 2 | hop 3 | hop 4 | foot |
| --- | --- | --- | --- | --- | --- |
| the origin on 8 cores of a quiet 32 (`8e6411b`) | 1.5 | 1.8 | 1.9 | 2.1 | **3.8** |
| everything on one 8-core machine, which saturated; four runs of an earlier build | 4.4 to 7.1 | 4.5 to 7.3 | 4.7 to 7.4 | 4.8 to 7.5 | 6.0 to 9.6 |

The key comes at most 5 s after an injection, so the first row is 1.77 key intervals, against a deadline of 2. The way down takes 2.3 s, of which the last hop
takes 1.7. That leaves an origin 2.7 s. With the real 40 GB to tag, on the quiet machine, it took **3.1 s** in one run, in which stamps took 415 ms at p99. Its backlog
of 16 MiB was smaller than the proofs that it had asked for, which is probably why seals waited. With 64 MiB it took **1.4 s**, and stamps 11 ms. But the machine
was also faster in that run: the loop was 26% busy in steady running, against 46%. So the deadline holds on an origin with cores to spare, and not on one without.

## What is left

- **Players that are all very slow.** With 2,000 at 0.9 Mbit/s, every link has a block under way, which is 500 MiB. A mass conviction on top of that passed the
  transport's budget, which then closed 726 honest links. That run was before the log's frames were shared, but the budget still counts a shared frame for each link.
- Hostile players that first earn large batches and then stop reading can take the common 128 MiB. The others then get one block at a time, which costs a third of the throughput.
- The players are scripts on loopback. Real players have met the turns only in the simulator, where `kestrel-real` scores 1.198 with them and 1.206 without.
- The patch was in memory. A batch of four to eight blocks reads 8 MiB, so a fast seeder without 40 GB of page cache depends on [steering requests](a-seeder-with-a-cold-disk.md), which we did not try with a crowd.
- A hostile child can ask for the pages of seven keys, while a seeder caches six and its origin serves it three an interval. In one run honest children's pages then took 5 s at p99. We did not confirm that cause.
