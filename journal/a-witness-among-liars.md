# A witness among liars

> **Replaced** by [Accusing with a sketch and one chunk](a-sketch-and-one-chunk.md) and [One log of culprits](one-log-of-culprits.md). A witness still asks twice as many neighbours in each round.

`surrounded` broke promise 4a in one of its runs on real processes: the injectors were expelled after 2.18 key intervals.

The records showed why. Only the two surrounded players had received bad blocks, and their checks failed on time. Each then
sent its suspect to two neighbours a round, best claims first, and no proof came. Claims cost liars nothing, and four
rounds reach only eight neighbours of about twelve. The culprits were caught a key later.

Now a peer's own case goes to twice as many neighbours in each of its quick rounds, so four rounds reach all 24. A round
never grows beyond what the uplink has been seen to carry in a quarter of an interval. A case that is answered in its
first round costs what it did before.

| simulated launches that break a promise | before | after |
| --- | --- | --- |
| `sim scenarios/faults/surrounded.toml --seed N`, N from 1 to 600 | 25 | 1 |
| `sim --random 800` | 20 | the same 20 |

The one that is left is seed 174, at 2.06 intervals; it has not been diagnosed. A peer with a slow uplink, or one that has
uploaded too little to know its rate, still tries two neighbours a round.
