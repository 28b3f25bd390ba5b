# The seeds that failed after five changes to the protocol

New sharing rules, the pace, near neighbours, the list of seeders and fewer copies of log entries each reshuffled the simulator's launches. With all five in, at `570b740d`, three tests were red.

| test | cause | what we did | shown under other streams? |
| --- | --- | --- | --- |
| Random launch 267: 3b, 4a and 4c | A surrounded player searched at the slow pace | Mended, as below | Of 48 streams, its own among them, 3 were late before and none after |
| `the_last_player_expels_a_polluter_in_time` did not panic | Reshuffled only | It searches up to 200 streams | 4 of 96 still show the bug |
| `a_thawed_origin_on_a_slow_line_hears_of_culprits_in_time` did not panic | Rarer than its page said, but not mended | It searches up to 200 streams, and counts only the origin's lateness after the thaw | 1 of 64 still shows the bug |

Another 7 of those 64 streams break 4a before the thaw, with or without the mend below. We did not trace them. Two of them would have satisfied the old test for the wrong reason.

Seeds 92000028 and 7301108 were each red after some of the five changes, and held after all of them. **That is a reshuffle, and no mend.** The first had a lapsed suspension, which is
[an open bug](bugs/a-partition-let-a-culprit-back-in.md). The second was 0.02 intervals late over five hops, and its scenario had failed under about one stream in six.

## Seed 267

A player that can reach no origin restarts at 14.1 s. The listed seeders that it can reach are four colluders, and it now calls those first. They pass on stamps, so it has a route, and goes round its other contacts at only 12 dials
in an interval. Most of those are paused, hostile or behind NATs. Its first honest link opens at 16.0 s, which is too late.

But those stamps count log entries that the player lacks. A peer that spares the origins already took `T/3` of that as having no route. Now an isolated peer does too (`Mesh::may_be_surrounded`), so its
search may take half of its uplink. The slowest expulsion in that launch fell from 2.09 intervals to 1.29. The cost is faster dialling where an honest path is so slow that a log lags a stamp by `T/3`.

The trace shows two more wastes, which we left, since mending them would change every launch with a restart or a list:

- A peer saves its contacts best first, but dials them in random order after a restart. This player's one honest neighbour of its last run was among the last that it called.
- A listed seeder that is also in the book is dialled once from each. That wasted three dials here.

## Pinned seeds and the list of seeders

One launch in four now draws a list, so eleven seeds that tests name were no longer the launches that had been pinned: 236, 290, 842, 1100, 1609, 701582, 5100382, 5101553, 7301108, 7301777 and 32001456.
Their tests now run them with the list and without it (`random::both_ways`).

## Fresh seeds

`sim --random 2000 --seed 61000000` broke a promise in 19 launches at `f24b8f31`, and in 19 with all the changes. Sixteen seeds are in both sets. None broke promises 1 to 3.

| only with the changes | what broke | streams that broke a promise, its own among them: old | new |
| --- | --- | --- | --- |
| 61000370 | 4c, by 0.21 s | 2 of 5 | 3 of 5 |
| 61000395 | 4a, by 0.04 s | 0 of 7 | 1 of 7 |
| 61001609 | 4a, by 0.002 s | 1 of 7 | 1 of 7 |

Seed 61000302 is late in both, but now also breaks 5a: no player finishes by its deadline. Its one origin has 1.2 Mbit/s and four attackers keep returning, as in [an open bug](bugs/returning-attackers-crowd-out-blocks.md).
Nobody finished under one of four streams before, and under two now. We read the trace of none of these four, and so few streams cannot rule out a small loss.
