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

**Arrival times.** noq-udp has room for 96 bytes of control messages, and a joined run with its time needs 120, so `socket/dated.rs` reads for itself on Linux. Elsewhere, and over TCP, packets have no times and the period stays at 10 ms.
Round trips now leave out both ends' naps, so a sender's timeout adds a period.

**The price is in the uplink's queue.** These are rises in ping by `manners.py ping bench/paths/slow-lines.toml`, in ms at the median and the 99th percentile.

| | 12.5 and 125 Mbit/s | 5 and 37.5 | of which its downlink | score |
| --- | --- | --- | --- | --- |
| before, seed 1 | 17/29 | 34/72 | 15/52 | 1.130 |
| the period, seed 1 | 20/39 | 38/72 | 15/42 | 1.135 |
| all of this page, seeds 21 and 22 | 21/39, 21/41 | 38/71, 37/73 | 14/42, 13/43 | 1.125, 1.142 |

We had hoped that arrival times would bring slow lines' 99th percentile down to 60. They took 10 ms off the downlink, and the longer bursts put as much on the uplink. A period of 10 ms on lines whose uplink is full should give about 62, at the old cost. We did not try it.

## Deadlines, and one step a turn

A tick went through every link twenty times a second, and every input ran every step. Now a player *reviews* its policy five times a second, and *ticks* only for a deadline: a late seal, stamp, key or block, or evidence or a search that is under way.
Its steps run once for a whole turn's inputs. Sources are as they were.

| each row adds to the last | real, 4 Mbit/s: per cent of a core | real, 50 | simulated `launch-100`, CPU-s | `kestrel-100` |
| --- | --- | --- | --- | --- |
| the simulator as it was | | | 56.4 | 90.4 |
| the period | 2.67 | 6.93 | 55.4 | 89.7 |
| one step a turn | | | 45.6 | 82.5 |
| deadlines | 2.46 | 6.42 | 42.6 | 68.6 |
| deadlines, without one step a turn | 2.54 | 6.91 | | |

Each is one run. The simulated waits moved by under 0.7%. **So the simulator costs three quarters of what it did, and not the half that we wanted.** The node's steps were 43% of it, so no change to them could have halved it.
Its network is 30%, and still acknowledges every ten packets. Its small random launches gained only about a tenth, since they are nearly always in a hurry.

| `bench/idle/run.py`, side by side: per cent of a core; wake-ups a second | f5d789a9 | now, with the new loop too |
| --- | --- | --- |
| waits for blocks | 0.93; 80 | 0.55; 38 |
| has saved | 0.26; 25 | 0.20; 17 |

A waiting player still misses 0.3% and 30. Five of its wake-ups are reviews. We did not count the causes of the rest, but each of its 24 links brings a status in each interval, and each status is acknowledged.

**Three things went wrong.**

- After a pause, the messages that had piled up came before the tick, and made dead links seem alive. In launch 910017 the slowest expulsion went from 0.54 key intervals to 1.04. A late tick now goes first.
- A key's checks waited for the end of the turn. A block later in that turn could see that the download would end before the next key, and send every full set to the hash.
  The MAC's share on `real-homes` fell from 0.86 to 0.74 in all of three runs, and the simulator did not show it. A key now starts its checks at once. With one player of each kind, the share went from 0.80 to 0.90, in one run each.
- With a period of 25 ms throughout, small launches scored 5% worse than with 10, and expelled 0.05 intervals later. So the period is short *in a hurry*: at both ends of a download, and while a deadline is being dealt with.

## What the simulator's naps found

The simulator had no naps at all. With them, three pinned launches became far worse, and we blamed the deadlines. But naps alone did it: [audits were charged for each one](bugs/audits-were-charged-for-the-loops-naps.md), as they had always been on real machines.

| the slowest expulsion, in key intervals, under four to six salts | 77000806 | 5101775 | 7302452 |
| --- | --- | --- | --- |
| no naps | 0.5 to 4.0 | 0.5 to 0.9 | 0.6 to 0.7 |
| naps of 10 to 12.5 ms | 9.8 to 31 | 1.8 to 2.0 | 1.1 to 1.2 |
| a verdict ends the nap, and a hurried period is at most `T/200` | 0.7 to 3.5 | 0.5 to 0.7 | 0.7 to 0.8 |

We did not measure those two mends apart. A hundred fresh random launches, under two salts each, did not show the fault at all. There, before the mends, expulsions were 0.02 ± 0.02 intervals earlier than with the old timers and naps of 10 ms, and scores were the same.
At a55617bd, with the mends and other work, the mean of their slowest expulsions had gone from 0.42 intervals to 0.36, and the 90th percentile from 0.77 to 0.63. Every promise held.

## Fewer small packets

We counted a player's sends by cause, for each second. The trial is in `bench/loop/trials/count-sends.patch`, a rough patch from before the new loop.

| | 4 Mbit/s | after | 50 Mbit/s | after |
| --- | --- | --- | --- | --- |
| blocks | 61 | 61 | 146 | 145 |
| messages | 32 | 31 | 18 | 19 |
| echoes | 37 | 20 | 129 | 54 |
| bare acknowledgements | 33 | 26 | 31 | 27 |
| probes and witnesses | 7 | 6 | 9 | 11 |
| caps, unasked | | 5 | | 16 |

Each link asked for its own echoes, partly to learn its cap, but the uplink is read only forty times a second. Now all links share that many. A cap goes with every acknowledgement of blocks, and at once when it has changed by a quarter.
Blocks are acknowledged after 48 packets or 100 ms. Messages keep their 50 ms, since a lost key waits for that timer. So does the end of a long block, which a fast seeder must keep in memory meanwhile. The counts above are from before those two exceptions.

**It gains little.** Side by side, sends fell by 8% at 4 Mbit/s and 13% at 50, and processor time was 1.02 and 0.97 of what it had been, which is noise. We kept it because it spares slow uplinks and a seeder's reads, and cost nothing that we could see.
Half of a slow player's bare acknowledgements are of statuses and of `Have`. Letting those wait for the neighbour's own would need a flag on the wire, for perhaps 5% of the sends.

On a quiet machine with 32 cores, 93dbba4f ran by turns against the deadlines and these changes together. Both had the period. `real-homes` had 224 MiB, and ran beside `launch-100`. Every promise held.

| | before | after |
| --- | --- | --- |
| `launch-100`: CPU-s/GB | 29.8, 23.8, 26.2 | 24.0, 24.5, 23.5 |
| score | 1.25, 1.23, 1.28 | 1.25, 1.21, 1.20 |
| slowest expulsion, key intervals | 0.78, 0.40, 0.47 | 0.84, 0.57, 0.45 |
| `real-homes`: score | 1.55, 1.64, 1.82 | 1.58, 1.62, 1.57 |

The medians differ by 8%, but the best run before is as good as those after.

## Overload

The launch of [a starved player](a-starved-player.md) held servers and players to 0.37 cores together. Both builds ran side by side, once.

| | f5d789a9 | now, with the new loop too |
| --- | --- | --- |
| cores wanted, and so the load | 1.31; 3.5 | 1.15; 3.1 |
| received, MB/s | 6.0 | 9.7 |
| of proportional | 50% | 72% |
| of which from the studio | 78% | 94% |
| slowest expulsion, s | 10.5 | 12.3 |

The servers' blocks bring all of the gain, probably because a pacer now saves up more. Players upload even less than before, and an expulsion is still later than its 10 s. 
**And the aim of 70% at a load of 3.5 is not shown.** a55617bd wanted 1.32 cores on another seed, beside two simulations. Held to 0.32, a load of 4.1, it received 4.3 MB/s, or 39%, lost 600 links, and took 26 s over an expulsion.
We did not find out whether the load or the other changes did that.

`bench/overload/run.py` is a gentler test of the same kind, with `get` in place of `update`, and its limit follows what each build uses. It gave 87% before, and 95% with the period and deadlines, with expulsions within 1.2 s. We do not know why the two differ so much.
We did not try longer naps for a starved peer again: such a peer is nearly always in a hurry, and its expulsions are late already.
