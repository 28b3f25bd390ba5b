# Prices or forecasts: a second chooser, and what else sets the slowest wait

This follows [Uneven lines](uneven-lines.md), and [a later entry](long-waits-on-uneven-lines.md) changes the slack. Figures are simulated scores of one run each, on the seeds that we tuned on, unless they say otherwise.
Runs of one setting differ by about 0.05. [Performance](measurements-by-build.md#uneven-lines) has the fresh seeds. **The gains are small, and no target is met.**
The roofline is still about 1.30 for `uneven-lines`. Commit 7abda6a5 has the second chooser, the probe, the fluid model and the trials, behind `K_` variables.

## The second chooser

Each source solves the bound's flow problem for its own takers, and names the least wait that all could have. A player's urgency is the part of its best
rate that it needs to finish by then. Senders serve by urgency alone, from an eighth to four times the median share.

| | `uneven-lines` | `home-networks` | `launch-100` | an eighth of `slow-last` | wider 61003 |
| --- | --- | --- | --- | --- | --- |
| the forecast, as it was | 1.52 | 1.58 | 1.16 | 1.62 | 2.04 |
| the forecast, with the places, calls ahead, stock and powers below | 1.42 | 1.60 | 1.16 | 1.56 | 1.86 |
| prices, with the same places and calls | 1.42 | 1.65 | 1.24 | 1.82 | 1.79 |
| prices, **told** a good common wait | 1.37 | 1.59 | | | |

Prices had less tuning there. So we also searched each rule's constants for 70 s in a fluid model with a mesh and NATs, on ten launches. The mean scores were
1.37 for the forecast, 1.39 for prices, 1.41 and 1.48 for prices from the mean rate of all or of the neighbours, and 1.34 for prices that were told the bound.
**We kept the forecast.** Prices were no better, and no simpler: a source needs seven figures from each taker, and adds them up, so one liar can move its answer.

## What we changed

Pairs differ only in the change, unless the row says otherwise.

| change | why | what it gained |
| --- | --- | --- |
| A player calls a missing origin before its download ends | The players that seemed to wait for a key had no unchecked block. Each save waited 4.5 s for the say of an origin that was down. | In a launch made for it, the crash cost 4.0 s, and now costs nothing. |
| Eight more places for links with a symmetric NAT | Full players turned callers away after the scan. The slowest had one taker, and no scans left. | That player has 21 links, not 12, and scored 1.45 for 1.61, with the next row. |
| A stock in proportion to the uplink, in place of two rules for newcomers and fast uplinks; shares by the 50th power, and by the number of links | Fast uplinks fell to the least share with a tenth of the patch. | Fluid `uneven-lines`: 1.43 to 1.33. Simulated median: 32.4 s to 31.3. |
| The solo wait uses the transport's best rate, and lasts for 9 s, not 3 | Cable players' solo waits were 1.09 to 1.43 times their line's time, and are now 1.09 to 1.14. A lapsed figure passed for a shortage, which held the fast back. | `uneven-lines`: 1.45 and 1.42 to 1.37 and 1.37, with two constants changed too. |
| Slack rises to 1.33 when nearly all are limited by their lines | Too little slack leaves the few fast players nothing. Too much costs only itself. | Fluid mean of 17 launches: 1.50 to 1.42. Wider 61026: 2.18 to 1.98. It costs `uneven-lines` about 0.03. |
| A line that takes twice the usual wait never gives way | It is the last to finish. | DSL stays at 1.13 times its line's time, not 1.17. It costs the others about 1 s. |
| A pause in guesses at a neighbour that keeps having nothing new | 30 players behind one slow origin refused 96% of requests. | 44,200 refusals to 26,700, and a wait of 173 s for 176. We did not count wake-ups again, and do not expect 30 a second. |

Shares have the same limits as before, so a liar's largest share is unchanged. It can now also claim a symmetric NAT, and take the eight places.

## Why real processes score worse

`uneven-lines` does not fit on 32 cores. In six real runs they were 91 to 96% busy, and the fastest player sent 300 to 900 Mbit/s of its 1,000.
At half the rates and half the patch they were 58% busy, and cable players' median wait was 32 to 36 s, where it had been over 37. The simulator gives 31 to 33 on other seeds.
One more difference is that a simulated uplink knows its speed, while a real one starts from 2 Mbit/s. We have not measured what that costs.

## What lost

- **Counting on the suppliers that will outlast us,** in place of our own stay: no gain in the fluid model.
- **Letting a player with a slow uplink finish once it has nine tenths:** 0.01 worse there.
- **Holding back a fast uplink that will leave** shortened the median of `home-networks` by 2 to 3 s, and did nothing for its score.
- **A largest share of 8 or 12 at sources:** 1.59 and 1.59 to 1.55 and 1.60. Too many takers are at the top already, and a liar would get twice as much.
- **Stretching senders' caps while the downlink's queue is empty** filled it by two points more, and added 4 to 10 ms to that queue's 99th percentile.
- More places for everyone, more dials and a longer head start by the hash each stayed within the noise.

## What is left

- **The budget for scans sets `home-networks`.** Even with the common wait told, satellite and late mobile players score 1.6. They have two to five players for neighbours, and
  fast uplinks behind symmetric NATs idle late in the launch. Having fast uplinks dial symmetric NATs first, with 16 places, took `uneven-lines` from 1.49 and 1.53 to 1.49 and 1.47.
  That is worth more runs.
- A fast uplink takes 3 to 5 s to fill, of a wait of 30.
- After a crash, requests stand at the dead sources for 5 s or more. In wider 61012 a player with 4% to go then waited 15 s, at the least share.
  Some saves there, after all origins had been down, still waited 4 s. We then widened the calls ahead to silent links, and did not run that launch again.
