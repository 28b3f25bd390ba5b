# Filling a slow downlink

> **Not in the product.** These changes to the protocol's rules were [taken out again](rules-taken-out-again.md).

[Near first](near-first.md) took `slow-last` from a score of 1.64 to 1.79, and its slow lines' median wait from 100 s to 107.
**The slow lines' wait is mended. The score is not.** All figures are simulated, one run each, on `ac2cdf52` with only these changes.
We tuned on seed 1 of a sixteenth of `slow-last` without its attackers. The commit "Try rules that fill a slow downlink, behind variables" has that launch, the probe and the trials.

## Where a slow line's time went

| % of the wait | the patch | headers and all other traffic | idle |
| --- | --- | --- | --- |
| 1.8 Mbit/s, in the sixteenth | 74.5 | 10.6 | 14.9 |
| the same, after these changes | 79.0 | 10.9 | 10.1 |
| 16 Mbit/s, in `uneven-lines` | 88.8 | 7.0 | 4.2 |
| 75 Mbit/s, in `kestrel-real` | 87.9 | 5.4 | 6.7 |

On the slowest line, control takes 1.4%, acknowledgements 1.1, handshakes 0.8 and evidence 0.5. With no idle moment it would wait 1.14 times its line's time, and the fastest 1.06.

## Three causes

| cause | change | what it gained |
| --- | --- | --- |
| A full downlink limits the requests that may stand. They stand longest at slow neighbours, and near first added more of those. There was no room to ask for 78% of the time, while the seeder idled. | A neighbour with two recent deliveries is outside the limit. | The slow lines' median went from 1.35 times their line's time to 1.25. Sparing no far player explains up to 0.03 of that. Their downlinks' median queue grew from 20 ms to 25. |
| The east has no source, but its players spared the west's while their forecasts looked good. | Only a player with a near source counts as keeping up. | The score went from 1.63 to 1.57, with the row above. Lifting that row's limit alone gave 1.66. In `regions`, 13.7% of the bytes cross between sites, for 12.5. |
| Sources helped only once a download was 0.5 s behind its line, which is a tenth of `tail`'s shortest. | They help from 0.2 s. | `tail` went from 1.39 to 1.31, with the rows above. The studio sends 32%, for 29. |

In our first version, prompt neighbours still used up the others' room. It was about as quick, but a few attackers could then have kept every newcomer from being asked.
We also tried putting every source outside the limit. That gained nothing more.

## On a fresh seed

The command is `patchswarm-lab sim scenarios/NAME.toml --engine messages --seed 9601`. No run broke a promise.

| launch | score | slowest 1%, s | between sites, % |
| --- | --- | --- | --- |
| `slow-last` | 1.765 to 1.750 | 116.1 to 111.9 | **31.3 to 34.6** |
| its sixteenth | 1.599 to 1.567 | 101.0 to 98.1 | 32.2 to 32.6 |
| `tail` | 1.333 to 1.306 | 44.4 to 44.5 | |
| `regions` | 1.255 to 1.261 | 34.2 to 34.3 | **13.1 to 14.8** |
| `home-networks` | **1.672 to 1.738** | 47.6 to 48.0 | 53.1 to 54.5 |
| `uneven-lines` | 1.408 to 1.406 | 120.8 to 119.8 | |
| `launch-100` | 1.152 to 1.152 | 41.2 to 41.2 | |

In `slow-last` the slow lines' median fell from 108 s to 99. But cable players set its score, and the sixteenth misled us about them: its worst scores 1.6, and the whole launch's 2.1.
That tail is not traced. Of 300 fresh stress launches from seed 96100000, the same one failed before and after.

## What lost

- **Raising senders' caps while the queue is short** took the slow lines from 1.28 to between 1.22 and 1.25, and added 9 to 10 ms to their median queue. The household's ping must not get worse.
- **No further near links on slow uplinks** gave 1.30 for 1.35 by itself, and nothing in the sixteenth once prompt neighbours were outside the limit.
  **We dropped it too soon.** In one later run of the whole launch, on seed 9601, `NEAR_PLACES_BYTES` at 1,000,000 took the slowest 1% from 111.9 s to 103.7. The score was 1.756, and 36% of the bytes crossed between sites. No other launch was tried with it.
- **Never sparing for a full downlink** was our first suspect. It gave 1.34 for 1.35.
- **Never sparing at all** scored 1.55, with 46% of the bytes between sites, for 35.
- **Letting a player with no near source spare while its lag is under 1.01** kept `regions` at 13.5%, but the sixteenth scored 1.70 and 1.59.

## Two launches of the wider family

- **63002** scores 2.0. Its five slowest are in groups whose players crash for 3 to 5 s, which the bound of 8.3 s does not allow for. The other fast lines score about 1.6: their uplinks are half idle in the first 3 s of 13.
- **63006** scores 1.8. Its slowest are cable players who come at 21 to 25 s, as the fast players leave. Those had finished in 0.4 to 0.9 times their bound, at the median.
