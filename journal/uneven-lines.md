# The slowest player on uneven lines

> **Partly replaced.** [Prices or forecasts](prices-or-forecasts.md) builds the second chooser, changes several of these rules, and shows that the wait for a key was a wait for an origin.

This adds to [Fair waits](fair-waits.md) and [Standing credit](standing-credit.md). Figures are simulated scores, one run each, unless they say otherwise.
[Performance](measurements-by-build.md#uneven-lines) has the result on fresh seeds. **It is a gain, and it misses every target.**

## The problem

`uneven-lines` scored 1.78 on seed 1, where ideal sharing scores 1.11. A probe counted the bytes on every line, ten times in a key interval.
The slowest were 17.8 s over their bound: 6.7 s from uneven sharing, 5.3 from uplinks that idled although requests stood at them, 3.4 from headers, control and
the pacer's margin, 1.1 from attackers and 1.1 from the start. The one player with a sixth of all uplink used under half of it. Slow downlinks were 85 to 92% full.

**The roofline is about 1.30, not 1.11.** Ideal sharing pays nothing for headers and the margin (9%), attackers' downloads (3%) or a newcomer's first 1.5 s (5%).

## Would another design do better?

We meant to replace the forecast by a rule from the bound's flow problem. We tried the candidates first in a fluid model, which we did not keep. Every uplink
reaches every player in it, at 90% of its rate. Each rule had a random search of its constants for 40 to 60 s, on two seeds of nine launches.

| rule | `uneven-lines` | `home-networks` | `launch-100` | `kestrel-real` | a sixteenth of `slow-last` |
| --- | --- | --- | --- | --- | --- |
| equal shares | 1.40 | 1.41 | 1.23 | 1.26 | 1.59 |
| the forecast as it was | 1.30 | 1.38 | 1.18 | 1.23 | 1.41 |
| the same, tuned | 1.30 | 1.32 | 1.18 | 1.19 | 1.43 |
| and those who would leave wait for their last 3% | 1.27 | 1.30 | 1.17 | 1.20 | 1.37 |
| least time to spare goes first, with that wait | 1.34 | 1.36 | 1.18 | 1.21 | 1.31 |
| shares by the rate that meets an estimated bound | 1.32 | 1.30 | 1.21 | 1.21 | 1.39 |
| least time to spare, **told the true bounds and the best score** | 1.16 | 1.15 | 1.13 | 1.11 | 1.13 |

So the gain is in knowing who will come and go, and not in the rule. We did not build a second chooser, and the present one is no simpler than it was.

## What we changed

Each row adds to those above it, but other constants changed between some pairs. Runs of one setting differ by about 0.05.

| change | what it gained |
| --- | --- |
| A full downlink may have 3 s of requests standing | DSL players' median went from 1.23 to 1.13 times their line's time. The score went only from 1.78 to 1.75. |
| A player wants takers in proportion to its uplink, up to 59 | 1.75 to 1.58, in a trial with 12 for each copy and up to 90. |
| A fast uplink that will stay goes first for three quarters of the patch | 1.58 to 1.53. In a later pair the median fell by 1%, and the score did not. |
| Until a downlink has been full, its senders' caps may add up to 2.5 times its best rate | With a doubled first rate, which we did not keep, 1.52 to 1.41. |
| A player with few links states a longer wait, and a short stay counts for less | `home-networks`, seeds 2 and 3: 1.67 to 1.65, and 1.61 to 1.50. |
| Shares follow the 30th power of the lag, not the 20th | About 0.01, which is within the noise. |

The queue in the simulated downlinks of two launches was the same before and after, within 3 ms at the median and 7 ms at the 99th percentile of each kind of line.
A fast player now keeps up to 72 links, not 48.

**A liar gains no more than it did.** Shares still range from an eighth to four times the median. Six cable players of `uneven-lines` that always
claimed the largest share scored 1.09 before and 1.06 after, as their own lines allow. The honest cable players scored 1.67 and 1.41, and the launch 1.74 and 1.51.
Without liars that seed scored 1.70 and 1.43, on a slightly later build.

## Why `home-networks` had got worse

It is the handshake's second round trip, and not [the places at sources](places-at-sources.md). On seeds 2 and 3 the simulator gives 1.61 and 1.52 at `1607d67b`,
1.61 and 1.48 at `b72c93a3`, and 1.68 and 1.62 once it has the true handshake (`17b8abdb`, which has other changes too).
Four satellite players mostly set that score. Each dials an origin and then its neighbours, at 550 ms a round trip, and two more of those are 0.05 of its bound.
Their median was 1.53 and 1.24 before, and 1.55 and 1.49 after. This is not mended.

## What lost

f86d26ac has the probe, and most trials behind `K_` variables. f3ca89f5 has the last one.

- **A least share of 1/32** gained about 0.04 on `uneven-lines` and nothing on `home-networks`. A majority of liars could use it against the honest.
- **A largest share of 16** helped the players behind symmetric NATs and cost the others as much. A liar would get four times more.
- **Stating a wait above the usual one, to get ahead,** fed back through the median: `home-networks` scored 2.39. Such a player now states none.
- **Putting ahead a fast uplink that will leave** took one believable launch from about 1.62 to 1.83.
- **Three more seconds in the fair wait** of a player who is limited by its line: 1.62 and 1.63, against 1.49 and 1.46 without it and with fast uplinks ahead.
- More first credit, 16 more places, a longer head start by the hash, and no accounts for leeches each gained 0.02 at most.
- The 8th power at sources, so that their largest share is worth more: 1.66, 1.45 and 1.61, against 1.62, 1.44 and 1.63.

**Wrong guess:** we blamed the accounts for early fibre players serving only each other. They finish early because the forecasts of that moment are all too low.

## What is left

- The slowest are nearly always behind symmetric NATs, with three to eight players for neighbours and the largest share at each. The budget for scans sets that number,
  and most of it goes on slow uplinks. Spending it on fast ones is the next thing to try.
- The worst launches of the wider family last only a few key intervals. In those that we looked at, players had every block and waited up to 15 s for a key, or were held back to the others' wait.
- These changes did little for the wider family: on eight launches, from 1.48 to 1.46 times ideal sharing's score, with nearly the final constants.
- We gave `launch-100` two origins of half the speed, and crashed one and a seeder for good at 20 s. The slowest 1% waited 6.8 s longer, and the bound grew by only 2.
  It is the same at `b72c93a3`. The uplinks stayed full after the crash, and we have not traced the end.
- `slow-last` scored 1.68 on seed 801, which is 1.26 times ideal sharing.
- `few-fast` still scores 1.6 to 2.8, by whether its four fast players leave early.
