# A forecast that counts on the sources

This changes the forecast of [Fair waits](fair-waits.md) and the slack of [Full lines in a long download](long-waits-on-uneven-lines.md). Figures are simulated, one run each on the seeds that we tuned on.
[Performance](measurements-by-build.md#launches-of-some-minutes) has the fresh seeds.

## The problem

In `kestrel-20th` the typical player waited 224 s, where the lines allow 206 with headers. Every uplink was full from 45 s to 255 s, so no more could be sent then. But the seeders were 14% full from 270 s on,
while the last to come still had their own lines to spare. Those had been served as if the rest of their download would be only three times as fast as its start. In truth they have the seeders to themselves,
so they should get less at first, and the early ones more.

## What we tried

The figures are how much faster the rest is expected to come: at first; at the end, from players; and at the end, from sources.

| | `kestrel-20th`: median, s | its score | its bill | `home-networks`' score, two seeds |
| --- | --- | --- | --- | --- |
| before: 1.6; 1; 8 | 223.8 | 1.194 | 52.3% | 1.69, 1.67 |
| 2.5; 2; 12 | 218.1 | 1.158 | 52.9% | |
| 1.6; 4; 16 | 216.7 | 1.147 | 53.0% | **1.82, 1.77** |
| 5; 5; 20 | 216.3 | 1.147 | 53.1% | **1.89**, 1.66 |
| the same, with a smaller first stock | 217.8 | 1.160 | 53.5% | |
| 15; 15; 60 | 215.7 | 1.152 | 53.4% | |
| **chosen:** 1.6; 1; 20, and sources count in full from 70% of the blocks, and by the fourth power below | 216.9 | 1.150 | 53.0% | 1.64, 1.65 |

Where players carry the launch and leave at once, the early ones must not finish early, and the chosen curve leaves their forecasts as they were. `launch-100` did not move in any row that we ran it for.
The price is 0.7 points of the bill, since players that finish sooner leave sooner. An earlier entry refused that trade. We take it, because the wait is the main job, and a studio that prefers the bill signs a deadline.

## The slack

With [turns](whole-batches-in-turns.md) and this forecast, the worst line of 60 Mbit/s in `uneven-lines-long` scored 1.269, and the worst of the faster ones 1.211. With a slack of 1.20 in place of 1.22, and a
speed-up of 10 for players that stay, they scored 1.250 and 1.229. We took 1.19, with 20.

**Wrong guess.** For a while we hunted a loss of 8% in that launch. We had cut the runs short with `--until`, which also lowers the bound that scores are measured against. The waits had not changed.

## The bill

We tried one more rule against it: a key that a source has banned twice in a row, for what no honest peer does, got next to nothing from that source. The flooder in `million-50th` still had 1.7 points
of the bill within 420 s, where it has 1.9 in the whole launch. It breaks no rule on many of its links, and an attacker need break none. So the rule went again.

Counted from that launch's records, the fast uplinks that matter lose about 1.5 points in their first 6 to 8 s, since only two generations may skip the wait for a key. They lose 1 more after 160 s, when the
only takers left are slow lines that are behind their pace, and so spare no source. Mending the first takes blocks from the MAC, and the second slows the slowest players. We did neither.

## What stands in the way

The typical wait is 5% over its limit. Players' uplinks are 60 to 85% full in the launch's first 45 s, while newcomers have little to send, and the launch's faults take about 1%.
No speed-up that we tried gained more than another half per cent.
