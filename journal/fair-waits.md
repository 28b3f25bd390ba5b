# Fair waits, when downlinks differ

> **Partly replaced.** [Uneven lines](uneven-lines.md) changed the forecast and how steeply shares follow it.

This changes the rule of [Who is served next](who-is-served-next.md) and [Equal waits](equal-waits.md).

## The problem

Only 10 of 24 believable launches scored within 1.2 times equal sharing's score in the simulator, and the worst scored 1.87 times it. We
counted every peer's blocks and links, second by second, and looked at the slowest three players of each launch.

- **Sources were never the waste.** While anyone was short, they filled 95 to 98% of their uplinks. Under 1% of blocks were redundant.
- **In the worst launches the slowest players, by score, had the fastest lines.** Where sources are plentiful, most players are limited by
  their own downlinks, and a fibre player's bound is 6 to 11 s. We aimed at equal waits, so every cable player, which expects 20 to 30 s,
  went first. One fibre player got 47 Mbit/s as a newcomer, then 12 for ten seconds, and scored 2.05. The cable players scored 1.15.
- **A short download waited for its last key,** for up to 4.9 s, since over a third of the patch had come since the one before.
- **In `home-networks` the first fibre players finished at 0.85 to 1.0 and left** with most of the swarm's uplink. Later players scored 1.56.
  Every forecast assumed that the rest of a download comes four times as fast as its start, which is false when the suppliers leave.

## What could be gained

A fluid model, which we did not keep, ran 150 believable launches with the simulator's losses to headers, attackers and start-up.
Its ratios were mostly within 0.1 of the simulator's.

| rule | mean score over equal sharing's | launches within 1.2 |
| --- | --- | --- |
| equal shares, with those losses | 1.34 | 16% |
| equal waits, as before | 1.29 | 40% |
| fair waits, as below, with each downlink's speed known | 1.19 to 1.20 | 50 to 59% |
| the same rule, told each player's true bound | 1.16 | 61% |

So **no rule of this kind meets the aim of 18 launches in 20.** Equal sharing's score pays nothing for packet headers (6%), for the
attackers' own downloads (up to 5%), or for the margin that keeps a household's ping low. It is under 1.1 in over a third of the launches,
where a player that is served first all the time still scores 1.13 to 1.25.

## The rule

[The policy](../crates/protocol/src/transfer/lag.rs) has it in full. A player that has filled its downlink also states its solo wait. A sender
compares each taker's expected wait with a fair one. While few takers are limited by their downlinks they go first, as before. When most are,
they give way until they expect 1.17 times their solo waits. Shares still range from an eighth to four times the median, so a liar gains what it did.

A forecast now expects the rest to come faster only as far as its blocks came from sources, which stay. And it counts on catching up only at a rate that
the downlink has shown, plus three round trips (`05a1949`). Before that, real satellite players scored 1.54 and 1.63 in a launch where nobody else passed 1.38.

Simulated: the geometric mean of 24 believable launches (seeds from 7000, on which we also tuned), and seed 11 of the others.
The variants are in commit `b2e09a3`, behind variables such as `K_PURE=0.5`. Repeats differ by about 0.01 in the first column.
We measured them as the code grew, so that commit may not repeat a row exactly. All but the first row also skip the last key ([see below](#the-last-key-still-waits)).

| variant | over equal sharing's | `launch-100` | `kestrel-100` | `home-networks` | with no NATs |
| --- | --- | --- | --- | --- | --- |
| as before (`OLD=1 SG=0 TAIL=3`) | 1.29 | 1.17 | 1.28 | 1.65 | 1.55 |
| only the last key skipped (`OLD=1 SG=0`) | 1.27 | | | | |
| slow players always give way (`S=1.14 KP=0 SG=0`) | 1.21 | **1.42** | **1.55** | 1.68 | 1.60 |
| the same, told their downlinks' speeds (`OR=1`) | 1.18 | **1.31** | **1.40** | 1.65 | 1.60 |
| if most are limited, compare only waits over solo waits (`PURE=0.5`) | 1.22 | 1.17 | 1.28 | 1.67 | 1.47 |
| **they give way as they become the majority** (`AB=1000`) | **1.19** | 1.17 | 1.30 | 1.62 | 1.46 |

## The result

Simulated. The second column is `d882bfb`, and the third adds `05a1949`.

| | before | fair waits | and shown rates |
| --- | --- | --- | --- |
| 40 fresh launches (seeds from 31000): mean over equal sharing's; within 1.2 | 1.26; 16 | 1.22; 18 | |
| 20 more (seeds from 52000) | | | 1.19; 12 |
| `home-networks`, seeds 11 and 12 | 1.70, 1.74 | 1.61, 1.77 | 1.56, 1.65 |
| the same with no NATs | 1.55, 1.55 | 1.46, 1.46 | 1.42, 1.43 |
| `launch-100`; `kestrel-100`, seed 11 | 1.17; 1.28 | 1.17; 1.29 | 1.16; 1.27 |
| `few-fast` | 2.71, 2.37 | 1.99, 2.24 | |
| `waves` | 1.33, 1.32 | 1.35, 1.33 | |

Shown rates did nothing for the 40 launches: 1.217 without, and 1.217 and 1.218 at 0.85 and 1.15 times the shown rate.

On real processes and 8-core machines, six of the tuning launches were cut to a third of their players and of their sources' rates, with no faults.
Each ran once before and once at `d882bfb`: 1.44 and 1.43, 1.71 and 1.42, 1.45 and 1.31, 1.68 and 1.40, 1.35 and 1.30, 2.60 and 1.88.
For six such launches on an earlier build, the simulator was within 5% in three, and 13 to 18% too low in three.
`home-networks` with no NATs scored 1.52 at `d882bfb`, in one run on seed 41, with the 32 cores at most 75% busy.

**We have no valid figure for twenty launches on real processes.** `bench/believable/run.py --seed 52000 --gap 28` overlapped them to save time, and
filled all 32 cores: each takes some 860 processor seconds, and we had guessed 300. Every promise held, but only one launch was within 1.2, and
the mean was 1.88. So starved processors cost far more than any rule here gains.

There was time to run the first four again, 100 s apart, at `05a1949` (`--count 4 --gap 100`). Every promise held, and **none was within 1.2**.

| seed | score | equal sharing's | ratio | simulated score | cores busy at the peak |
| --- | --- | --- | --- | --- | --- |
| 52000 | 1.42 | 1.05 | 1.35 | 1.41 | 87% |
| 52001 | 1.59 | 1.17 | 1.36 | **1.32** | 87% |
| 52004 | 1.81 | 1.42 | 1.27 | 1.77 | 53% |
| 52005 | 1.68 | 1.19 | 1.41 | **1.50** | 62% |

The simulator is over 10% too low in two of them. We have not found out why. In 52001 the slowest player had a satellite link.

## What went wrong

- **A low estimate of the downlink locks itself in.** The player states a long solo wait, gives way, and never fills its downlink again.
  Our first estimate, the mean rate while full, was 10% low. The second counted the idle start in its first sample, and DSL players scored 1.9.
  The third passed in the simulator. With real processes on a busy machine, a line of 75 Mbit/s seemed full at about 5, and that player scored 1.98.
  So the figure is the best ever seen, and is withheld once the downlink has had room for 3 s.
- **The fluid model hid the cost to `launch-100`,** because it knew every downlink exactly. There a fifth of the players are limited, so holding
  them back frees little, and they never make it up.
- **Wrong guess:** we expected NATs, satellites and waves to set the score. In these 24 launches they seldom did.

These gained nothing, and are in the same commit:

- Up to 28 more blocks of first credit on long paths (`CM=150`).
- Less slack for very slow players (`AB=1`).
- Gentler shares (`LO=0.25 PW=12`).
- Serving by the least possible wait, with no curve (`GAM=0.2`). That was 0.06 worse.

## The last key still waits

Letting any part of a patch skip the last key took two of the 24 launches from 1.73 and 1.54 times equal sharing's score to about 1.33, and the mean
from 1.22 to 1.19. Half of the patch gained nothing, and three quarters mended one of the two. But the MAC's share fell from 0.88 to 0.86, and most of a short
download would no longer go through it, which a test forbids. We kept the limit of a third. A real patch takes hundreds of intervals, and never meets it.

## A lone source

`scarce` had gone from 1.25 to about 1.5 with standing credit. A hundred takers had some 400 blocks standing at the origin, and it named only
eight generations, or 256 blocks, so it repeated itself. With 24 named, seed 11 scored 1.36 for 1.54; with 64 it scored 1.63.

## What is left

- A player that crashes just after its bound has passed scores 1.5 to 1.9, and equal sharing never sees that crash.
- A real newcomer loses about 0.3 s more than a simulated one, and sometimes 2 s. That is much in a wait of 6 s.
- `few-fast` still scores about 2: its four fast players finish early, by serving each other, and leave.
- A flooder, or an attacker that keeps coming back under new keys, takes about four copies of the patch.
