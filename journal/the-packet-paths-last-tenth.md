# The packet path's last tenth

**The problem.** `home-networks` cost 30 CPU-seconds for each GB, and the aim was 20. [The packet loop](a-packet-loop-without-tasks.md) had saved almost nothing on launches with NATs, churn and a key every second.
**The aim is missed.** The changes here save a player about 5% and a server about 15 to 20%. They also stop the repeats that a starved peer drew.

All runs were on four cores of a very busy EPYC, in `quick` builds, with kernel links. Kinds of peer ran by turns within one launch, so only their ratios count. Kinds that did the same work differed by 2%, and single origins by 14%.

## Where the time goes

This is a quarter of `home-networks` at 78354190, in per cent of the peers' samples by `perf`.

| | |
| --- | --- |
| the kernel: the lab's routers and shapers, inside our sends and on timers | 17 |
| the kernel: `recvmmsg`, `sendmsg` | 6, 5 |
| the kernel: sleeping, waking and interrupts | 7 |
| channel, pacer and controllers, with the loop's maps, iterators, clocks and allocations | 16 |
| the cipher, and copies | 2.5, 2 |
| the node and its driver | 5 |
| the workers, less the routers | 26 |
| reserving and hashing the file | 3 |
| the rest: tokio, signatures in the loop, the C library | 10 |

Its two servers took 22%. Scans for a symmetric NAT's port took about 3%, and handshakes about 1%.

| a peer's sends, each second | |
| --- | --- |
| blocks, at 11 packets each | 137 |
| probes of NATs | 76 |
| messages | 33 |
| acknowledgements | 32 |
| echoes, and notes for witnesses and after drains | 25 |
| repairs, and pings | 5, 2 |

It opened 0.7 links and read 1,600 packets a second, each by itself, since the lab's delay line splits batches. Those four cores were full, which hides wake-ups. With `--slower 2` and a key every second, a server woke 86 to 196 times a second after the first change below, and a player 110 to 157 times.
For 65 of a player's 85 periods it was in a hurry, nearly always at one of its download's ends.

## What we changed

| change | by itself |
| --- | --- |
| **A server's loop follows the same rhythm as a player's,** and no longer wakes every millisecond. Its node's messages cut a nap short, with no read. An origin is always in a hurry. | In two similar launches, turns fell from 374 a second to 150 at an origin, and from 296 to 108 at a seeder, besides 43 and 32 such cuts. That was before the limit of 5 ms below. |
| **A link is settled once for each read,** and not for each packet. Its timer moves only when it gets earlier. | Not told apart from noise. |
| **A download's ends are hurried only where that shows:** in its first 3 s, and at the end of one that took under 10 s. | With no hurry at all, a player cost 0.92 in a launch of 35 s with a key every second. That is the most that this can give. |
| **The downlink's controller rests while nothing is downloaded,** and only an acknowledgement of blocks takes a note along. | A seeder had run 18 to 30 rounds a second through all links that sent it messages. We did not time it apart. |
| **[A tardy neighbour gets no probe](bugs/a-starved-neighbour-drew-repeats-of-most-messages.md).** | Timeouts fell from 1.9 to 0.3 a second, in those two launches. |

| processor time over 78354190's, one run each | players | seeder | origin |
| --- | --- | --- | --- |
| eed3da43: the first, second and last, with a key every second | 0.95 | 0.86 | 1.05 |
| all five, on a quarter of `home-networks` | 0.95 | 0.84 | 0.81 |
| 8325e950, which has other work too: the same launch | 0.97 | 0.81 | 0.78 |
| with a key every second, on starved cores | 0.95 | 0.85 | 0.86 |
| 24 players with 1.6 Mbit/s up, and 2% loss | 0.94 | 0.90 | 0.85 |

Whole launches of a quarter of `home-networks` also ran side by side, once, with `--slower 4`. 78354190 cost 45.8 CPU-s/GB and 8325e950 41.9, or 0.91 of that.
They scored 1.77 and 1.86, with median waits of 32.7 and 32.8 s, and kept every promise. Seeds differ by 0.1, so one pair cannot show whether the score has risen.

The starved launch broke 4a and 4c, with both builds in it. Three of five other starved launches with a key every second broke 4c, one of them with none of these changes.

**A server's long period raised pings.** We had expected the receivers' caps to spread its bursts. This is the median rise in ping on downlinks of 37.5 Mbit/s that seeders fill, in ms, by `manners.py ping`:

| a seeder's period | 1 ms | 5 | 10 | 25 |
| --- | --- | --- | --- | --- |
| the rise, on the downlink | 12, 15, 13 | 13, 12 | 18 | 20, 20 |
| both ways | 26, 30, 33 | 30, 34 | 32 | 33, 33 |

So a server whose node has its own thread wakes every 5 ms while it moves over 4 Mbit/s. **That this keeps pings within 5 ms of what they were is not shown.**
In three pairs side by side, the rise both ways went from 33, 30 and 16 ms to 34, 23 and 33 on those lines, and from 23, 17 and 19 to 34, 15 and 24 on 60 Mbit/s. The machine's load moved the old build's figures as much.

**A mistake.** A timer that had run out at first stayed in the set, so most acknowledgements cost a second turn of the loop: 17 a second. Only counting the turns by cause showed it.

**The simulator does not model an origin's naps,** which are now up to 10 ms, or a busy seeder's shorter ones.

## What did not help

| trial | result |
| --- | --- |
| Not asking the kernel for ECN marks, which it copies out with a costly check | `recvmmsg` fell from 4.7% to 4.2. Not worth a switch that follows the controller. |
| A verdict ends the nap with no read | Verdicts cut only 0.1 naps a second. We had blamed them for the turns that the stale timer caused. |
| A hurried period of 10 ms, not 5, at a key every second | 1.00. |

We did not try other allocators again: mimalloc's gain [was its huge pages](a-packet-loop-without-tasks.md#what-each-step-gained), and no caller in the transport accounts for more than about a tenth of a per cent in allocations.
Scans are near their least: 192 openers and 336 probes on average, where the best split needs 508 in all.

## Eight shards and more

With their number forced on four cores, `load-seeder` served 160 players under a limit of 1 Gbit/s. Eight shards sent 0.94 Gbit/s and sixteen 0.92. The slowest player had 94% and 90% of an even share, and no link was lost.
The generator was starved, so **this shows nothing of speed.** That needs a quiet machine: `taskset -c 16-31 load-seeder --cores 0-15`. A test now deals links out among sixteen shards while frames are on their way.

## What stands in the way

The table at the top. With all of the transport's own code free, a peer would still cost at least 0.84 of what it did, and none of its functions takes 1%. Beside the workers' copies the kernel takes 35%, half of that for the lab's routers.
That follows the number of packets, which the path's MTU sets, and of wake-ups, which the household's ping sets. Halving the acknowledgements and echoes would save about 2% by our count, and they are what the controllers see by.
