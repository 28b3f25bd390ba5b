# Three controllers and one scheduler

> **Partly replaced.** [One governor for both directions](one-governor.md) replaced how the uplink and the downlink find their speeds, and mended most of what is left here.

This extends [Congestion control](congestion-control.md), whose estimate of the uplink stays. [Standing credit](standing-credit.md) is the protocol's half.

## The problems

1. **Loss looked like a queue.** At 60 ms, a loss of 1.5% made a lone player 1.7 times as slow as TCP, and at 5% it did not finish. Timestamps
   travelled in the same ordered stream as the blocks, so one that waited for a lost packet seemed a round trip late, and both ends backed off.
   The threshold for "this loss is an overflow" was also 5% with no allowance for chance. We mended both at once, and did not separate their parts.
2. **The downlink was controlled by a window of blocks,** which must know the round trip, and cannot pace one 256 KiB block from a fast source.
3. **Five senders each guessed the uplink's speed**: blocks, pages, proofs, notices and suspects. A sixth module rationed their guesses.

## The design

`crates/pacing` has no socket or clock, and the simulator runs all of it but the uplink's estimate.

| part | what it does |
| --- | --- |
| `Scheduler` | The transport asks it who is next whenever the uplink has room. Control goes first, but leaves Evidence half; Evidence leaves blocks a quarter. Blocks go by weighted fair queueing. |
| `Uplink` | finds the uplink's speed from one-way delay, as before |
| `Downlink` | While a queue stands, bytes arrive at exactly the link's capacity. The receiver measures that, and tells every sender one rate. |
| `Window` | a loose window on each path, for a bottleneck in between; it ignores loss that chance explains |

Timestamps, echoes and rates travel in QUIC datagrams. Each block has a stream of its own, so a lost packet delays only that block, and no stream
collects the 1,024 gaps at which QUIC closes a connection.

The review proposed that the transport pull messages from the protocol. We put the scheduler in the transport, where the rate is known, and made
every bulky message an answer to a request. Only blocks need to be taken back, which `Output::Recall` does. A player still limits the pages that
it serves to one neighbour by its own measured upload; that is the one guess left.

The library's BBR in place of `Window` is in [its own entry](bbr-under-the-pacer.md).

## A short queue or a full downlink

Senders start and stop at random, so a downlink that is given out in full has a queue. The household's ping is the rise in ms, median and 99th
percentile, at 6/40 Mbit/s players of a 20-peer launch on real processes, one figure for each run. Scores are simulated, on two to four seeds.

| controller | ping | `launch-100` | `kestrel-100` |
| --- | --- | --- | --- |
| the old window of blocks | 23/100, 23/105 | 1.15 | 1.26 |
| acts on a queue that has stood for 150 ms (`62d2b6e`) | 66/155 | 1.15 to 1.18 | 1.27 to 1.30 |
| acts on the latest reading | 54/136 | 1.17 | 1.26 to 1.29 |
| and counts a bursty sender for more | 39/119, 33/109 | 1.16 | 1.25 to 1.27 |
| and leaves headroom until the mean queue is 8 ms (`258c0d1`) | 21/100, 27/107 | **1.21, 1.23** | **1.35** |
| **the same for a mean of 25 ms** | see [performance](earlier-measurements.md) | 1.16 to 1.17 | 1.25 to 1.27 |

The middle rows were local edits, and the fourth's ping is of a slightly different weighting. The wait is the main job, so we chose the last row.
**No variant brings the 99th percentile under 60 ms, and nor did the old build.** Some 100 ms buffer fills for over 1% of a 30 s download. Traces show
the uplink's first steps of 2.5 times, and the first bursts before any cap is known. Steps of 1.6 and 1.4 times only brought it from about 95 ms to 66 to 90.

## What went wrong

- **The uplink's estimate fell to half after an overflow on a long path,** and to a hundredth when a route became shorter. It subtracted losses that
  belonged to another round trip. It now never falls below what neighbours have just acknowledged.
- **After a change from 30 to 600 ms, most runs stayed at 40% for good.** We blamed a stale round trip, then the path's window, and wrote a test of
  the window's queue that was not the cure. A trace showed the cause. The baseline rose by the size of the jump, but the queue had emptied meanwhile,
  so 14 ms of false queue remained. That is exactly the target, so the controller was content at any rate. Any small change of route would have done the
  same. A jump now resets the baseline, and a busy link learns it afresh every 5 s.
- **A proportional controller approaches its target from above,** so the first rule for "this queue is another program's" fired on our own.

## What is left

- Beside a TCP download we keep as little as 5% of a short path. That is polite, but it is a long wait for a player whose household streams.
  In two runs of ten the rate had not recovered 9 s after the TCP download ended. The four runs that we traced all recovered.
- At 281 Mbit/s, 517 ms and 4.7% loss, real processes took 90 s, TCP 99 and the simulator 50. We have not traced that.
- No attack in the lab lies about a rate. A false one can only slow the liar's own link, or flood it.
