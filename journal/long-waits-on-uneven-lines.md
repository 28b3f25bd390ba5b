# Full lines in a long download

> **Partly replaced.** [A later entry](a-forecast-that-counts-on-the-sources.md) changed the forecasts and the slack.

This follows [Prices or forecasts](prices-or-forecasts.md), whose rule was tuned on launches of half a minute. Figures are simulated, one run each on the seeds that we tuned on.
Runs of one setting differ by about 0.02. [Performance](measurements-by-build.md#launches-of-some-minutes) has the fresh seeds.

## The problem

In `uneven-lines-long`, lines of 60 Mbit/s took 1.34 times their time while gigabit players finished at 0.95 of their bound, and the launch scored 1.38. With 25,000 players, slow lines that came in the first second waited
up to 297 s, where later ones waited 238. Three things held such lines back.

- **Their slack was a third of their wait,** once most takers were limited by their lines. In a short launch most of that third goes on the start. In a long one it is all given away.
- **The slack began too early.** With half of the takers limited it was already 4.5%. That is so for the first half minute of any launch, while seeders fill every line. In a launch of 240 players made for it,
  the first slow players' lines were 71 to 78% full from 15 to 45 s, and 87 to 91% for the rest.
- **They overrated their lines.** A solo wait came from the best second, and blocks end in bunches, so slow players stated 168 to 216 s for a true 226.

## The limit

A fluid model, which we did not keep, had the real rule, 91.5% of each uplink and 92% of each downlink. It scored four seeds at 1.28 to 1.33. Told each player's true deadline, it scored 1.15 to 1.18.
The best constants that a search found gave 1.19 to 1.22, but only by holding back the slowest lines, which finish last.

## What we tried

| | seed 1 | seed 2 | worst group |
| --- | --- | --- | --- |
| before | 1.38 | | 60 Mbit/s, 1.40 |
| only the slack: at most 1.20 times the solo wait and 5 s | 1.31 | 1.34 | 60 Mbit/s |
| 1.12 | 1.39 | | cable, 1.40 |
| 1.03 | 1.44 | | cable, 1.45 |
| with [fuller downlinks](a-full-downlink.md) and a solo wait bounded by the transport's figure: 1.22, by the cube of the limited part | 1.31 | 1.31 | the fast, 1.31 |
| **and a shortage counts from seven in ten past their slack, not six** | 1.29 | 1.25 | none stands out |
| the same with 1.26 | 1.29 | | |
| and forecasts that expect more of the future, two constants | 1.27 | 1.29 | |
| and four constants | 1.26 | 1.27 | |

The last row cost `kestrel-20th` 1.1 points of its bill, since more players finish early and leave, so we kept the forecasts as they were.

| before and after, both with fuller downlinks and the bounded solo wait | |
| --- | --- |
| `launch-100` | 1.155 and 1.160 |
| `uneven-lines` | 1.39 and 1.40 |
| `home-networks`, two seeds | 1.72 and 1.58; 1.54 and 1.58 |

In the launch of 240, the first slow players' lines are now 87% full or more from their eighth second on. That run had the fuller downlinks too, and the forecasts of the last row.

**Liars.** A share is still at most four times the median one. In the fluid model, three gigabit players that always got it waited 0.44 to 0.52 of their bound before, and 0.43 to 0.50 now.

## What lost

- **Serving full lines with no slack.** It was the aim as first put, and it is the worst row above. Uplinks are full for the first 240 s, so whatever the 60 Mbit/s lines gain, the cable players lose.
- **More links for a player at the largest share** changed nothing in the launch of 240. But its slowest waited 253 s, not 297, so the large launch has a further cause: there the worst is still 279 s.
- **Counting on 5% less of a line for catching up** was 0.03 worse in the fluid model.
- **Letting the slowest lines give way** gained 0.025 in the fluid model, and was not built. They are a fifth of the players, wait four times as long as the rest, and set the last save.

## What stands in the way

Each group's median is now 1.15 to 1.26, and its worst player is about 0.05 beyond that. The rest of the gap to 1.17 is knowing who will come and go.
