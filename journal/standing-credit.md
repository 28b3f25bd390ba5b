# Standing credit in place of offers

This replaces [Offers instead of request queues](offers-not-queues.md). [Three controllers and one scheduler](three-controllers.md) is the transport's half.

## The problem

One honest player with one ample origin could not finish at a round trip of 250 ms. At 550 ms a 60 Mbit/s line carried 0.46.
A sender kept one estimate of the round trip for all its links, and counted only on offers that were answered within it. It sized its
offers by the rate that those same offers had allowed. The receiver had limits of its own that assumed a short path: a request older
than 1 s counted as trickling, and its window held at most 1 s of blocks. Raising the first guess only moved the cliff to 300 ms.

## The options

| design | what the sender must know | outcome |
| --- | --- | --- |
| an offer for each request (`5455195`) | its uplink's speed, and every taker's round trip | the cliff above |
| offers with a round trip for each link | the same, done properly | **not built**; see below |
| credit that names no generation | what all other senders are sending | not built: senders would duplicate each other |
| **requests that stand at the sender** (`62d2b6e`) | nothing | chosen |

We did not build the second. An offer is a forecast that the uplink will have room a round trip later, so it needs both figures however
they are kept. It also adds a round trip to every start. That is an argument, not a measurement.

## The design

A receiver keeps each neighbour asked for three blocks (four for a source), plus as many as that neighbour delivered in the last 450 ms and four
of its own round trips. A block takes one round trip from its request, and one more for each repair. While that is less than the span, credit
grows, so a link cannot starve itself. Credit is in proportion to each link's rate, so all links run dry together at the end of a download.

The sender mixes only a little ahead of what each link takes. The transport picks the next block by weighted fair queueing, with the same shares
as before. An earlier try at credit failed because "the senders no longer chose anything"; it served its queue in order of arrival.

A neighbour with a small share may now wait for seconds, which is no offence. The receiver cancels after 5 s of silence, and bans only a
neighbour that then ignores the cancellation. The sender bans nobody for slowness: the transport closes a link that takes nothing for 15 s.

**What a liar can pin.** Strangers still share 32 MiB of requests, and none has over half. Origins, which are trusted, have 80 MiB more.
The transport grants a link room for what it was asked, from pools of 32 and 96 MiB, beyond 1 MiB each. Half-read blocks and QUIC's own buffers
can each reach that room, so the worst case at the transport is about twice what it was.

**A new attack.** A request that is cancelled once it is mixed costs the sender a read of the generation, and the attacker 30 bytes.
A sender therefore mixes nothing for a link for T/2 after a cancellation. The lab's `squat` does this.

## Measured

Seconds for a patch whose bound is 25.2 s, on real processes. The old figures are single runs at `5455195`, and a dash means unfinished after 100 s.
[Earlier measurements](earlier-measurements.md) has later ones, on more paths.

| Mbit/s, ms, loss | TCP with BBR | offers | standing credit, first run |
| --- | --- | --- | --- |
| 150, 20, 0 | 26.9 | 26.9 | 27.0 |
| 150, 250, 0.1% | 30.2 | – | 29.3 |
| 60, 550, 0.5% | 36.4 | – | 34.6 |
| 40, 60, 5% | 28.0 | – | 29.3 |

The constants matter little. Simulated scores on seeds 2 and 3, from local edits that were not committed:

| variant | `kestrel-100` | `launch-100` | `home-networks` |
| --- | --- | --- | --- |
| offers | 1.26, 1.26 | 1.15, 1.15 | 3.41, 3.37 |
| credit from 2 blocks, 400 ms and 3 round trips | 1.29, 1.28 | 1.17, 1.15 | 1.74, 1.61 |
| from 4 blocks, asked in halves | 1.29, 1.28 | 1.16, 1.15 | 1.73, 1.58 |
| a span of 1 s | 1.29, 1.27 | 1.17, 1.17 | 1.76, 1.64 |
| 40 spare blocks on a full downlink, not 8 | 1.28, 1.27 | 1.18, 1.16 | 1.73, 1.60 |
| cancelling after 10 s, not 3 | 1.30, 1.27 | 1.17, 1.15 | 1.75, 1.57 |

So **offers were about 0.01 to 0.02 better on short paths**, and we gave that up. The overhead of `kestrel-100` also rose, from 2.2 to 2.5%.

## What went wrong

- **A block that had begun could be overtaken for ever** by neighbours with larger shares. In `kestrel-200`, 14 honest links were cut as stalled and
  1,929 blocks were redundant. Now a block is finished first: none, and 783.
- **Three round trips were too few at 5% loss**, where most blocks need one repair and many need two. The grid of simulated paths found it:
  100 Mbit/s over 700 ms took 59 s, and takes 46 with four.
- **Wrong guess:** we blamed the regression on slow links on the downlink's caps, and on acknowledgements. Neither larger bursts nor a longer
  queue changed the score.

## What is left

A cold disk no longer lets the neighbour that caused a read go first; only the hint remains. `bench/cold-seeder` has not been run since.
