# Whole batches, in turns

This adds to [Standing credit](standing-credit.md) and [The cost of a payload](the-cost-of-a-payload.md). Figures are simulated, one run each on the seeds that we tuned on.
[Performance](measurements-by-build.md#launches-of-some-minutes) has the fresh seeds.

## The problem

A mix reads its whole generation, however few blocks it makes. Twenty players of 50 Mbit/s with uplinks of 20, on a patch of 1 GiB, mixed 2.7 blocks at a time. Slower uplinks did worse:

| uplink, Mbit/s | launch | blocks in a mix | bytes read for each that arrived | mixed, and never arrived |
| --- | --- | --- | --- | --- |
| 100 | `kestrel-20th-due` | 3.4 | 6.5 | under 1% |
| 25 | the same | 2.5 | 11.5 | 12% |
| 10 | the same | 1.7 | 22.4 | 29% |
| 6 | `uneven-lines-long` | 1.4 | 38.0 | 48% |

An uplink of 10 Mbit/s carries 4.4 blocks a second, and served twenty takers at once. So each waited about 5 s for a block, which is when a taker cancels. Nor could a taker ask for more:
its twenty standing requests already held nearly all of its 128 blocks of room.

The limit is 4 bytes read for each one sent, with batches of eight, and a little less where a generation is held only in part.

## The design

An uploader with a backlog says `Wait` after each batch, and `Turn` when it is ready for the next. [The specification](../crates/protocol/src/transfer/upload/rota.rs) has the rules. Nothing is refused, and a taker in trouble ignores the word.
So every mistake ends in the earlier behaviour. That is the difference from [offers](offers-not-queues.md), where a wrong guess at a round trip stopped the download.

## What we tried

Bytes read for each one that players mixed:

| | 50 Mbit/s, 1 GiB | `kestrel-20th` | `launch-100`, with its score | `home-networks`' score, two seeds |
| --- | --- | --- | --- | --- |
| before | 10.7 | 9.1 | 7.1; 1.151 | 1.69, 1.67 |
| only turns, from a backlog of 0.7 s, and at the largest share during a turn | 6.6 | | 5.2; 1.166 | |
| only larger picks, left-overs taken along, and batches earned by 3 blocks | 10.6 | | 6.5; 1.154 | -, 1.77 |
| both | 6.3 | 5.4 | 4.7; **1.175** | **1.75, 1.89** |
| both, from a backlog of 2 s, and at the taker's own share | 6.4 | 5.9 | 6.1; 1.155 | 1.62, 1.71 |
| **chosen:** the same, with batches earned by 8 blocks as before | | 6.5 | 6.5; 1.155 | 1.64, 1.65 |

In `kestrel-20th`, cancellations fell from 5,094 to about 1,900, and the blocks that were mixed and never arrived from 3.7% of all to 2.3%.
Short launches understate the gain, since each new link begins with small mixes. With all 40 GB, from the 90th to the 150th second, uplinks of 10, 25 and 100 Mbit/s
went from 12.9, 6.8 and 4.2 bytes read for each that arrived to 7.6, 4.6 and 3.6.

## What went wrong

- **The largest share during a turn** was meant to spare a taker of small share the wait for its blocks. But where most takers are called at once, it made all shares equal. It is not needed: such blocks count as backlog, so nobody is called until they have left.
- **Turns at a fast uplink** left one of 1 Gbit/s 35% full, where it had been 90%. Its 80 blocks of memory were held by slow takers, and looked like a backlog. Now an uplink that empties its memory within a second has no turns.
- **Paying debts off with every block that left** called all takers of one share in the same moment. Now a turn is only forced once 16 blocks have left without one.
- **Earning a batch with 3 blocks** reads a tenth less in a short launch, and nothing less on a link that lasts. It lets a stranger waste more, so we left it out.

## What stands in the way

- A fast uplink with sixty takers still mixes about two blocks at a time, for want of memory: 17 bytes read for each one sent at 1 Gbit/s.
- A taker whose downlink is full takes seconds over a batch, so its senders must keep many loaded. That is why the launch at 50 Mbit/s stops at 6.
- Real processor time has not been measured for this change alone. The simulator's price for the players' work fell by 6% at 50 Mbit/s, and by 1 to 3% in `kestrel-20th`.
