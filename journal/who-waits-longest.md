# Who waits longest on home networks

> **Not in the product.** These changes to the protocol's rules were [taken out again](rules-taken-out-again.md).

`home-networks` scored 1.65, against a target of 1.35 and a floor of 1.14. **The target is still missed.** Figures here are simulated, on the seeds that we tuned on,
and runs of one setting differ by up to 0.1. [Performance](../docs/performance.md) has the fresh seeds.

## The causes

We expected the slowest to be behind symmetric NATs or satellites. A probe of every link showed otherwise: on seed 1 they were whoever had arrived between 12 and 24 s, mostly behind cones.

1. **The first players spent their scans on each other.** The budget allows ten in 30 s, and nothing kept them from going at once. Early fibre players finished at 0.98 of the bound, and took their uplinks away.
   With ten times the budget, seed 1 scored 1.47 for 1.66.
2. **Nearly half of a sender's takers had the largest share.** Once the scans were spread, cones scored 1.36 and symmetric NATs up to 1.64. A player that was 30% behind got no more than one that was 3% behind.
3. **A restarted player stated a wait of up to an hour,** since it had no rate yet. That earns the least share, which it kept for 2 to 4 s.

## What each change gains

These are means of seeds 2 and 3. Rows with a star also had more first credit on long paths.

| | score | median wait, s |
| --- | --- | --- |
| before | 1.63 | 33.5 |
| scans spread over time | 1.63 | 30.8 |
| the same \* | 1.62 | 31.9 |
| no spreading, no scans for near dials, and shares graded up to 13 times the median \* | 1.55 | 33.7 |
| spread, and graded up to 13 times \* | 1.43 | 32.5 |
| the same, only at sources \* | 1.57 | 31.4 |
| the same, only at players \* | 1.44 | 32.3 |
| spread, and graded up to 8 times everywhere \* | 1.45 | 32.2 |
| spread, and graded within the old 4 times, in four ways \* | 1.54 to 1.61 | 31.3 to 32.4 |
| spread, and up to 8 times, only at downloading players and for takers that give | 1.51 | 31.3 |
| **the same, with the restart mended: what we chose** | 1.53 | 31.5 |

A wait is the taker's own word, so whatever the last honest player can get, a liar can too. **We gave up about 0.08 to keep that small.** Sources keep their rule, and words alone still earn four times
the median share. Eight times takes one useful block for every 32 taken. Fewer honest takers now have the largest share, so four times the median is also a larger part of a player's uplink than it was. No launch with such liars has been run.

The mended restart gains nothing that three seeds can show. Nor does counting six round trips in a forecast for three, which the last two rows have. The limits on probes are unchanged, and a router now meets them less often.

## Other launches

Each ran once on seed 5, but the small copy of `slow-last` ran on three seeds. The last four ran with the trial, which graded at sources too.

| | `slow-last` | a small copy of it | `uneven-lines` | `launch-100` | `regions` | `tail` |
| --- | --- | --- | --- | --- | --- | --- |
| score before | 1.81 | 1.59 | 1.42 | 1.15 | 1.24 | 1.35 |
| after | 1.72 | 1.58 | 1.44 | 1.17 | 1.26 | 1.34 |

## What lost

- A larger allowance for having few links: 1.68. A flatter forecast at its end: 1.63; at its start: 1.59, within the noise.
- Letting slow uplinks spend most of their scans at once: 1.65 and 1.71 on seed 1, against 1.59.
- More first credit on long paths stayed within the noise, and gives a stranger more to waste.

## What is left

A satellite player's first block comes after four round trips, or 2.3 s: the cookie, the handshake, the hello and the request. The ticket, the clock and the introductions already share the hello's.
Its seeders follow three round trips later. Having the callee speak first would save one of them on each link, about 0.03 of the score; we did not build it.
The earliest fibre players still finish near 1.05, and a newcomer's uplink is under 70% full for several seconds. The flow model has neither new rule.
