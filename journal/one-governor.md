# One governor for both directions

This replaces the cores of the two controllers in [Three controllers and one scheduler](three-controllers.md), and the ceiling in
[Playing mode](playing-mode.md). The one pacer, the witnesses and the caps stay.

## The problems

1. A launch raised a household's ping by about 120 ms at the 99th percentile on a 6/40 Mbit/s line. The limit is 60, and 25 at the median.
2. Beside a TCP download we fell to 5% of the line, and did not always recover.
3. Playing mode added up to 53 ms while it measured the line. The limit is 20.

We first timed a game's packets in each direction (`bench/paths/game.py`), and drew them beside what each controller believed. That showed five causes.

| queue | when | cause |
| --- | --- | --- |
| uplink | at the start | The estimate rose in steps of 2.5 times, and each stood until news of it came. That took 200 to 330 ms. |
| uplink | for many seconds | A link that opened behind the queue took it for the path's own delay. As the lowest witness it reported 10 ms where 45 stood. Every 5 s the other links then learnt that error too. |
| downlink | in the first seconds | Each new neighbour began with the cap of an old one. Eleven links were sending while we counted four. |
| downlink | every 2 s or so | The estimate was a guess that doubled until a queue came. |
| downlink | never, in truth | Queues at the senders passed for ours. One 150 Mbit/s line was held to 7 for seven seconds, on a quiet machine. |

## The design

One `Governor` serves both directions, and **its speed is never a guess**: it is a rate that the line has carried. The present queue is predicted from
the last reading and from what has been sent since, and the rate steers that to an aim. If the line is no faster than we know, the queue cannot
exceed the aim, however late the news is. If it is faster, the bytes that would have queued go through, and prove a higher speed.

- **The uplink seeks in spurts** of three times its speed, each of which ends when it would have made a queue of 50 ms.
- **Each link has its own cap,** and together they are at most 1.15 times the total. A new link starts small.
- **A new link's baseline allows for the queue that both ends know of,** and its word counts for less until it has met an empty queue.
- **A crowd's wait is doubted.** It is the median of the links' waits, but at most twice that of the lowest quarter. Up to 12 ms of it is
  ignored while less arrives than the line has carried before.
- **Beside a rival we keep 47% of the most that the line has carried.** A pause tells a rival from a line that has shrunk. A race finds the speed
  of a line on which the rival came first.
- **A sender with one link leaves the queue to that receiver.** Two governors on one queue undid each other's trials.
- **Playing mode is the same governor** with a smaller aim, which then uses half of what it found.

## The options

The row with the median is `8f0945a` in its design. The other middle rows were local edits, and were not committed. Pings are the median and the 99th percentile in ms, at the 6/40 Mbit/s
players of `bench/paths/launch.toml`, on real processes, one figure for each run.

| controller | ping | why not |
| --- | --- | --- |
| the old two (`d882bfb` and earlier) | 27 to 37, and 98 to 145 | |
| the estimate rises smoothly, as fast as the lag allows | 45/143 | The lag is shortest just before the queue comes, and a guess still overshoots |
| only proven speeds, and one cap for all links | 20/85, 18/91, 21/85 | Joining links still filled the buffer |
| the same, without allowing for the reader's naps | 13/68, 11/72 | The uplink ran dry: the score rose by 0.02 and 0.06 |
| a cap for each link, together 1.25 times the total | 21/63, 23/67, 19/92 | 1.15 times cost nothing in the simulator |
| the same at 1.15 times, with no spurts | 20/54, 19/56 | A 30 Mbit/s uplink 150 ms from everyone took 4.5 s to fill, and the median wait grew by 1 s in 23 |
| the same with spurts, and the median of the links' waits | 17 to 21, and 48 to 93 | **`near.toml` scored 1.69, where the old build scored 1.21.** See "What went wrong" |
| the lowest quarter of the waits | 29/71, 36/71 | `near.toml` scored 1.18 to 1.20, but the queue was longer |
| **the median, up to twice the lowest quarter** (`efefe89`) | see below | |

We did not build two candidates. **Pacing the credit** would not bound a burst, because requests stand at the sender and leave when it has room; a cap
acts on the sending itself. **Competing by loss, as Copa does,** would give up the line on the paths with 5% random loss that we must fill, whenever
it mistook its mode. A floor needs no mode: when the rival ends, the queue empties and the ordinary search takes over.

## Figures

The old build is `d882bfb`. The new one is `efefe89` or the commit before it, and also has other changes that landed in between. Launches ran by turns
on 8-core machines, on seeds that we had not used: `bench/paths/manners.py ping bench/paths/launch.toml 31`, and so on.

| launch and line | old ping | new ping |
| --- | --- | --- |
| `launch.toml`, 60/300 Mbit/s | 13/52, 15/45, 13/65 | 16/29, 14/29, 14/28 |
| 15/150 | 18/101, 18/97, 19/96 | 17/31, 16/33, 16/34 |
| 6/40 | 28/98, 28/128, 31/110 | **27**/57, 19/59, **27/63** |
| `near.toml`, 10/60 | 26/111, 28/98 | 24/54, 25/60 |

**So the limits of 25 and 60 are met on the faster lines, and missed by 2 and 3 ms on the slowest.** That line is full both ways, and holds about 15 ms up and 13 down.

| score | old | new |
| --- | --- | --- |
| `launch.toml`, real | 1.262, 1.318, 1.352 | 1.240, 1.352, 1.282 |
| `near.toml`, real | 1.227, 1.224 | 1.183, 1.203 |
| `near.toml` beside twelve busy loops on eight cores, once | 1.78 | **1.87** |
| `launch-100`, real, once on a shared 32-core machine | 1.170 | 1.184 |
| simulated `launch-100`, `home-networks`, `kestrel-100`: means of four seeds | 1.174, 1.660, 1.278 | 1.158, 1.655, 1.283 |

Eight believable launches averaged 1.510 before, and 1.494 with an earlier form of the governor. Of 600 fresh random launches 4 broke a promise, where
[42 of 10,000](why-promises-were-late.md#what-still-fails) did before. So small a sample cannot tell those rates apart.

`manners.py beside-tcp`, once each for 20 s, in Mbit/s of payload. Buffers hold 100 ms unless the table says otherwise.

| line | rival | ours | TCP |
| --- | --- | --- | --- |
| 40 Mbit/s, 30 ms | CUBIC, BBR | 17.2, 17.5 | 20.6, 20.2 |
| the same, with TCP there first, for 60 s | CUBIC, BBR | 12.7, 14.0 | 25.4, 23.6 |
| an uplink of 10 Mbit/s | CUBIC, BBR | 4.6, 3.7 | 4.9, 5.8 |
| 100 Mbit/s, 150 ms | CUBIC, BBR | 51.0, **19.9** | 45.2, 72.3 |
| 40 Mbit/s, with a buffer of 500 ms | CUBIC | **11.2** | 26.7 |
| 40 Mbit/s, with a buffer of 25 ms | CUBIC | 30.9 | **7.0** |

We had the line again 2 s after TCP ended, and 4 s after BBR on the long path.

- **A lone player** waited at most 1.02 times as long as TCP with BBR on [38 paths](../bench/paths/results-seed-41.jsonl) (`lone_player.py --random 30 --seed 41`). The simulator was within 9% on 37.
  At 122 Mbit/s and 557 ms it was 13% short, and 10% in a second run.
- **A route that changes** from 30 to 600 ms is full again within 2 to 4 s. A far player takes a near one from 56.6 Mbit/s to 56.2.
- **A line whose speed keeps changing** between 40 and 4 Mbit/s (`rate-change 40,40,0 3 1 0.25 0.6 0.1`) carried 13.8 of 19.5, where it carried 12.3.
- **Playing mode** added 16 to 17 ms at the 99th percentile in its first 45 s in one run, and **19 to 24** in the last. It was 19 to 53.

## What went wrong

- **We tuned on one launch, and another all but failed.** With no distance between peers, most senders' uplinks are full, and a packet waits behind
  its sender's own burst. The median wait then showed 10 ms on an empty downlink, and slow players stayed at half of their lines. The simulator knows every wait
  exactly, so it saw nothing. A real `launch-100` scored 1.79 and was late to expel. A note now says how much of the burst is ahead of it, and a crowd's wait is doubted.
- **Slow downlinks with many senders ran dry.** `kestrel-100` rose by 0.03 until their queues could hold eight packets.
- **Lost pieces ignored the cap.** They went in the turn of the Evidence lane, so each overflow fed the next. We blamed the pause's timing twice
  before a trace showed a full queue all through a pause. They still go first, but under the cap.
- **The path's window gave up beside TCP,** since every loss in a full queue cut it. The governor then took its own silence for a line that had shrunk.
- **The prediction went below zero while the uplink was idle,** so the next burst was not bounded. It is now clipped at each step.
- **A race hurt a rival on a long path:** CUBIC kept 33 of 100 Mbit/s over 20 s. A player that has had the line to itself now waits 30 s before it races.
- **Wrong guess:** we expected bursts from many senders to set the downlink's tail. Halving them moved the simulated median from 20 ms to 13, and the tail not at all.

## What is left

- **With a buffer of 25 ms, TCP does not keep its third.** Our own queue takes most of such a buffer, and we give way only slowly. We did not measure the old build there.
- **Beside BBR on a long path we keep a fifth.** It overflows the buffer all the time, and less arrives than our cap allows. We suspect the credit, which allows for three repairs of a block.
- **A buffer of 10 ms on a path of 200 Mbit/s and 100 ms** made us wait 1.2 times as long as TCP, as it did before. A sender that naps for 10 ms sends that much at once.
- **Readings are good only to about 10 ms,** because the network's thread naps. The kernel's arrival times would allow shorter queues, but Windows must work without them.
- Playing mode now finds its speed more slowly, and uploaded 1 to 4 Mbit/s of 20 in its first 45 s.
- The test network has no jitter and no reordering, so Wi-Fi is untested. So is a source with thousands of links on real machines.
