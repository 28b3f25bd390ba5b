# The stampede at full size

**The problem.** `scenarios/stampede-10k.toml` is the launch's worst day: 8,300 players arrive within eight seconds, and at 45 s all 500
attackers turn, as two of four origins and a thousand players crash. Before the control plane was rewritten it broke promise 4.
[Small twins](a-twin-of-the-stampede.md) do not show all that goes wrong, so we ran it at full size.

Each origin had a machine of its own, and 124 machines of 8 cores had about 83 peers each, in two regions 80 ms apart. Peers kept to
their own rates, and had no NATs. The machines were virtual and of uneven speed. Each column is one run. The last was on seed 2,
with a release build and 160 machines, and the others were on seed 1. So a part of its gain is the test bed's.

| | aim | `5455195` | `3e9d9da` | `efefe89` |
| --- | --- | --- | --- | --- |
| saved, of 9,500 | all | all | all | all |
| violations | none | 11, four of them of promise 4 | 19, all of 3b | **3, of 4a** |
| slowest expulsion, in key intervals | 1.6 | 2.75 | 1.74 | **2.75** |
| score | 1.30 | 1.63 | 1.52 | **1.312** |
| overhead | 2% | 8.2% | 3.9% | **3.9%** |
| honest links cut as stalled | under 100 | 8,039 | 41 | 10 |
| CPU-seconds a GB | | | 148 | 80 |

## What the run at `3e9d9da` showed

**The 19 violations were the lab's.** A real attacker noted a call when its own handshake ended, which is before the callee has learnt
who is calling. In 19 of 91,018 calls the callee seems never to have learnt it: the proofs stayed unfetched for 9 to 90 s, and those that
passed 16 intervals had no lapse, whose timer starts at the call. A call now counts once it has been answered.

**The slowest players were on the slowest machines.** Three of the 124 machines had 66 of the 100 slowest fibre players, and 58 of the 100
slowest on slow lines. The median machine was 95% busy in its busiest second. Those players received a quarter of their line for tens of seconds,
among twenty neighbours. Cable players, whose machines had no seeders, scored 1.41.

**The median itself is above the aim.** The bound is 93.6 s, so 1.30 allows the slowest 1% 122 s, and the median player took 124.5 s.
The bound counts no headers, and lets the 1,200 late players wait until the others are done. Before the attack, seeders sent 88 to 91% of their
line as blocks, where headers allow 94%. After it they sent about 84%.

## What the run at `efefe89` showed

No proof was late, and the fibre and cable players finished within 7 s of their medians. But three players on slow lines were late to expel.
From 50 s to 70 s they went on sending, and received almost no messages. Four more of the 1,900 had such a gap.

**A flooder had filled their downlinks with packets that no budget counted.** The protocol charges a neighbour for its messages. The
transport's own notes carry no message, and the lab's flooder sends those at 5 Mbit/s to a line of 3.75. We inferred this, since records show no
packets. `scenarios/flooded.toml` has the same gaps with 25 peers, and in one run with the flooders' uplinks at 1 Mbit/s, none of the 13 players that we looked at had one.

A link is now closed when the packets that bring no frame exceed an allowance (`crates/net/src/channel/waste.rs`).

| `flooded`, on real processes, seeds 1 to 4 | before | after |
| --- | --- | --- |
| players, of 16, who received under a quarter of their line for 5 s | 5, 1, 2, 2 | 0, 0, 0, 0 |
| score | 1.64, 1.57, 1.62, 1.54 | 1.38, 1.37, 1.40, 1.38 |

On a path of 300 ms with 5% loss, four runs of the new build closed no link after their first 4 s, so the allowance seems to be enough for honest peers.
We did not just forbid a second note in a packet, since pings or repeated pieces would do as well. **The flooder is not banned, and can call again.** Nor can any
peer stop packets that are sent to it without a link. The stampede has not run since this change.

## What the overhead is made of

The simulator's report counts what players receive by kind of message. These are the shares of the patch in a twin with one peer in 25
and six returning attackers, whose overhead is 2.9%:

| | share | | share |
| --- | --- | --- | --- |
| blocks' headers, and blocks that came twice or were bad | 1.1% | lists of proofs, proofs and suspects | 0.3% |
| entries of the culprit log | 0.7% | statuses, stamps, ranks and requests | 0.3% |
| tag pages and requests for them | 0.5% | | |

This patch has blocks of 16 KiB. At a real launch's 256 KiB, the headers and pages weigh a sixteenth as much.

The log is the part that we could cut. A returning attacker is convicted several times a second, and each player hears of it from its four
seeders and from half of its other neighbours. Sending the entries only to children, and their number to all others, would save about 0.4% by
our count. We did not build it: it would not reach 2%, and it adds a round trip for the players whose parents are hostile, who have the least time to spare.
