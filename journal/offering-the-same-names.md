# A framer that offers the same names again and again

## The problem

When manifests got a salt, every simulated launch got another patch id, and so another random stream. The pinned stress launch 92000117 then broke promise 4a, with an expulsion after 4.0 key intervals.

The only way to an origin was one player with a downlink of 1.9 Mbit/s. In 2.5 s a framer sent it 318 lists of culprits, 213 KB in all, and as many false inquiries. Seven neighbours also sent it copies of one
failed block, which queued behind that. A list costs double once 128 of its sender's names are waiting and it has proved none. But this swarm had only about 30 names to offer, so the rule never applied.

## The options

Each ran on the same scenario under 24 random streams, cut off after 18 s. The figure is the slowest expulsion, in key intervals.

| change | streams that were late | mean | the drawn stream |
| --- | --- | --- | --- |
| none | 6 | 1.83 | 4.0 |
| **a name that is already waiting costs double** | 5 | 1.52 | 0.7, in the whole launch |
| it costs four times | 4 | 1.55 | the framers never get to inject |
| double, and a forwarder asks only two neighbours at a time for one block | 5 | 1.51 | |
| double, and no block goes to a neighbour that has shown that it has one | 5 | 1.56 | 0.7 |
| those two without the double cost | 6 | 1.76 | 3.6 |

Two more were tried on the drawn stream alone. Taking unspent credit from a neighbour that only offers proofs changed nothing, since the framer was within its plain allowance. Sending the block to nearer neighbours first gave 3.8.

We had guessed that the copies of the block were the main cost. They are not: limiting them gains nothing by itself.

## The choice

We took the double cost, which closes the gap in the rule that was there. A higher cost would have emptied the test, since its framers are then banned before they send a bad block.

The gain is small, and the means flatter it: in some streams a framer is banned early and injects only after the 18 s. This scenario is still late in about one stream of five, by
[an open issue](bugs/evidence-waits-on-slow-lines.md). The drawn stream holds partly by chance, as it did before.
