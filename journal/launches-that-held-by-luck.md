# Margins for the launches that held by luck

**The problem.** A dozen tests pin a harsh launch that was once late, and assert that it holds under one to four salts. Every change to the protocol draws them again. Two late mends
were narrowed until the pinned salts held, and two other tests then turned red. So we ran each pinned launch under 12 to 48 salts, to see which held by luck, and mended
causes until the whole distribution moved. No test's launch, limit or salt was changed.

| launch | what must hold | failed before | after |
| --- | --- | --- | --- |
| 44001082 | a wrong clock is refused within 0.87 s | 13 of 32 | 1 of 24 |
| 96005408 | the same within 4.6 s of a path | 1 of 24; the slower half took 4.6 to 4.9 s | 0 of 24; 3.8 to 4.3 s |
| 92000117 | expulsions | 4 of 24 | 1 of 32 |
| 77002227 | expulsions, proofs and clocks | 5 of 24 | 1 of 48 |
| 1003330 | under 23 proofs a stream are lacking when they are called for | 22.1 on average | 19.1 |
| `returning-attackers` | the slowest expulsion is under 4 intervals | over half of 24; 12 of 16 seeds at `7b128498` | 9 of 56 |
| 7301108, with and without its list | expulsions | 8 of 80 | **8 of 80** |

Each figure is from the build in which that launch's mend went in. The salts that we traced are among those counted, so the later ones flatter a little.

## What each change gained

**A forwarder favours its parents.** In 44001082, thirty peers reach the origins through three players of 2.4 Mbit/s. Each of those gave its 24 links equal turns, so a parent's link had one packet
in 300 ms, and needed more. A seal of 33 bytes waited up to 0.9 s. Favouring the parents took the failures from 13 of 32 to 4 of 24. [An earlier trial](bridges-and-shelves.md) had dropped this, having looked only at expulsions.

**`Hurry`.** Each forwarder also gathered a newcomer's first seal for up to `T/4`, and its stamp then waited for a turn. A peer with no stamp now asks for haste twice, and a parent heeds four such pleas in an interval. The median refusal fell from 0.79 s
to 0.73. Sent after the seal, the plea did little, since a parent often forwards a seal the moment it comes. This replaces the quicker seals after a rescue. What remains is the modem's queue, which control messages keep at 80 ms on such a line.

**A promised route.** A peer claimed a route only once a stamp had come, so each hop of a new route cost a round trip to the origin. It now tells neighbours that have none with its first seal. That took 0.8 s off 96005408, and 0.7 off 96002348.
A liar's claim thereby spreads through a stranded swarm, but once in about three intervals, and the next status withdraws it. Our first version counted the promise as a route, so the peer stopped trying better offers, and refusals in two other launches took 0.3 s longer.

**A sketch goes further when holders sit on it.** In 92000117 a bridge had one honest neighbour among twelve, and relayed each sketch to five. It now goes to 16 more once a holder has had the wrong chunk for `T/16`. Failures fell from 4 of 24 to 1, and the third quartile from 1.6 intervals to 0.9.

**A proof that is already late is not held back again.** Each hop waited `T/4` for the log before it told anyone but two parents. A proof that had to be offered is now named at once to all who are nearer, and a far player whose route is new waits for nothing. Late expulsions and proofs in 77002227 went from 2 of 24 to 0 of 32.

**Seals go to whoever still brings keys.** After a silent cut, a player tried its seven dead links two at a time, for ten seconds. Late refusals in 77002227 went from 3 of 48 to none.

**The quicker giver keeps its turn.** A newcomer was collecting a proof every 20 ms from a neighbour. Any new culprit made it ask an origin instead, and it stayed there at 150 ms each. That is the gain in 1003330.

**A silent origin is sent the block.** In `returning-attackers` the origin's answer to a sketch waited 0.7 to 1.6 s on its uplink, while witnesses sent their blocks to neighbours who held nothing. The first block now goes to the origin. The median fell from over 4.1 intervals to 3.4.

**Gossip is tried again after a cut.** On real lines, a player of 7300024 used up the two dials that one introducer could pay for while its only way out was not yet up, and then sat out a partition. It was late under 3 salts of 20.
The first link after having none now pays for one more dial to each such network, out of that neighbour's greeting, so the bound on amplification stands. No salt of 24 is then late.

## Tried, and not kept

| change | launch | result |
| --- | --- | --- |
| a newcomer with no route on offer asks for no blocks for 0.6 s | 7301108 | worse: 17 of 64 late. The same for 0.8 or 1.3 s on slow lines only: 29 and 18 of 80. Perhaps the bridge is then no witness itself |
| a peer that waits for a key seals less often | `returning-attackers` | no gain |
| urgent proofs take a sixteenth of the uplink | the same | far worse, a median of 7: they then hold up tag pages |
| answers to audits take a twelfth, not a third | the same | 0.3 better alone, and nothing beside the mend that we kept |
| a source does not overdraw its savings for a proof | the same | 0.1 better, which is within the noise |

## What stands in the way

- In 7301108 the only bridge is a newcomer with 0.97 Mbit/s. Its handshakes go one after another, and nothing tells it which of ten contacts is the way out. That link takes up to 1.8 s of the 2.7 that are allowed.
- In `returning-attackers` the origin's line of 1 Mbit/s is simply full, and its log entry waits about a second behind stamps, tripwires and proofs.

Both tests will still turn red after about one change in five.
