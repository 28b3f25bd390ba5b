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
- **Beside a rival we keep 47% of the most that the line has carried.** A pause tells a rival from a line that has shrunk. A race finds the speed
  of a line on which the rival came first.
- **A sender with one link leaves the queue to that receiver.** Two governors on one queue undid each other's trials.
- **Playing mode is the same governor** with a smaller aim, which then uses half of what it found.

## The options

All but the first and the last were local edits on the way, and were not committed. Pings are the median and the 99th percentile in ms, at the 6/40 Mbit/s
players of `bench/paths/launch.toml`, on real processes, one figure for each run.

| controller | ping | why not |
| --- | --- | --- |
| the old two (`d882bfb`) | 27 to 37, and 107 to 145 | |
| the estimate rises smoothly, as fast as the lag allows | 45/143 | The lag is shortest just before the queue comes, and a guess still overshoots |
| only proven speeds, and one cap for all links | 20/85, 18/91, 21/85 | Joining links still filled the buffer |
| the same, without allowing for the reader's naps | 13/68, 11/72 | The uplink ran dry: the score rose by 0.02 and 0.06 |
| a cap for each link, together 1.25 times the total | 21/63, 23/67, 19/92 | 1.15 times cost nothing in the simulator |
| the same at 1.15 times, with no spurts | 20/54, 19/56 | A 30 Mbit/s uplink 150 ms from everyone took 4.5 s to fill, and the median wait grew by 1 s in 23 |
| **the same with spurts** | see below | |

We did not build two candidates. **Pacing the credit** would not bound a burst, because requests stand at the sender and leave when it has room; a cap
acts on the sending itself. **Competing by loss, as Copa does,** would give up the line on the paths with 5% random loss that we must fill, whenever
it mistook its mode. A floor needs no mode: when the rival ends, the queue empties and the ordinary search takes over.



## What went wrong

- **Lost pieces ignored the cap.** They went in the turn of the Evidence lane, so each overflow fed the next. We blamed the pause's timing twice
  before a trace showed a full queue all through a pause. They still go first, but under the cap.
- **The path's window gave up beside TCP,** since every loss in a full queue cut it. The governor then took its own silence for a line that had shrunk.
- **The prediction went below zero while the uplink was idle,** so the next burst was not bounded. It is now clipped at each step.
- **A race hurt a rival on a long path:** CUBIC kept 33 of 100 Mbit/s over 20 s. A player that has had the line to itself now waits 30 s before it races.
- **Wrong guess:** we expected bursts from many senders to set the downlink's tail. Halving them moved the simulated median from 20 ms to 13, and the tail not at all.


