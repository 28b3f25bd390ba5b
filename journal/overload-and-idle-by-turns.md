# Overload and fixed costs, by turns with 8d381e4a

Somebody who had written none of the changes measured them, on a fresh machine of 32 cores, in the `quick` profile. The two builds ran by turns on seeds 85731 to 85733, and each cell has the three rounds.
The two launches ran alone, on kernel links and in tmpfs. The rest ran side by side on separate cores: `bench/overload/crowd.py`, `bench/overload/run.py --load 4.1`, `bench/idle/fleet.py`, `bench/paths/manners.py ping`, and the independent test's two scripts for seeders.

**The host was busy in round 2.** The cores waited 103, 493 and 38 s for it under 8d381e4a, and 120, 1,068 and 8 s under 7cdd9aa4. That probably explains the bad round, but nothing proves it.

| figure | target | 8d381e4a | 7cdd9aa4 | verdict |
| --- | --- | --- | --- | --- |
| goodput of 220 players over 100, one core | 90% | 38, 38, 33% | 91.8, 58.0, 89.8% | **missed narrowly**: median 89.8%; met in 1 of 3 |
| goodput at a load of 4.1, of proportional | 80% | 61, 70, 53% | 113, 72, 80.2% | met by the median, barely; 2 of 3 |
| slowest expulsion then (T = 5 s) | 2T | 0.61, 1.12, 1.20 T | 0.38, 1.04, 0.88 T | met, 3 of 3 (so did 8d381e4a) |
| 198 seeders at once: all keys fresh after | 20 s | never, never, 5 s | 2 s, **collapsed**, 2 s | **met in only 2 of 3** |
| links before and after an outage | as before, in 60 s | 40, 38, 38 to 100 each, still at 80 s | 11 to 12, 11 to 13, 10 to 12, in 40, 38, 40 s | met, 3 of 3, by the script's limit of 1.25 times |
| idle seeder, % of a core, T = 1 s | 0.5 | 1.55, 1.76, 1.32 | 0.41, 0.62, 0.46 | met by the median; 2 of 3 |
| the same, T = 5 s | 0.5 | 1.11, 1.33, 1.03 | 0.19, 0.29, 0.21 | met, 3 of 3 |
| launch-100, CPU s/GB | 13 | 23.75, 19.49, 21.51 | 21.39, 23.39, 20.37 | **missed; no gain shown** (medians 21.5, 21.4) |
| home-networks, CPU s/GB | 20 | 31.48, 36.39, 31.67 | 26.36, 34.82, 29.12 | **missed**; 16, 4 and 8% lower |
| launch-100, score | +0.02 at most | 1.143, 1.163, 1.279 | 1.172, 1.172, 1.189 | met by medians (+0.009); pairs +0.028, +0.009, -0.090 |
| home-networks, score | +0.02 at most | 1.648, 1.849, 1.594 | 1.647, 1.876, 1.647 | **not shown**: equal medians, but pairs 0.000, +0.027, +0.053 |
| household's median ping, ms added: cable | +5 at most | 21, 21, 21 | 22, 18, 22 | met |
| fibre | | 20, 19, 20 | 21, 17, 21 | met |
| slow | | 37, 37, 36 | 36, 34, 37 | met |

The crowds are fixed at 100 and 220 players, so the cheaper build is under a lower load than the 2.7 and 5.8 of the first. `kestrel-1k` ran [on an earlier build](overload-costs-only-time.md): everybody saved, but only one seed of three kept every promise.

| figure | 8d381e4a | 7cdd9aa4 |
| --- | --- | --- |
| launch-100: median wait, s | 40.10, 39.96, 39.98 | 41.07, 40.86, 40.40 |
| longest wait, s | 40.92, 42.49, 45.90 | 41.67, 41.53, 43.80 |
| slowest expulsion, T | 0.36, 0.35, 0.60 | 0.80, 0.69, 0.55 |
| saved; violations | 95 of 95; none | the same |
| home-networks: median wait, s | 37.27, 39.49, 33.84 | 36.98, 41.06, 33.94 |
| longest wait, s | 46.84, 55.81, 44.86 | 47.75, 52.02, 53.60 |
| slowest expulsion, T | 0.80, 0.83, 0.57 | 0.80, 0.81, 0.57 |
| saved; violations | 119 of 119; none | the same |
| crowd of 100, MB/s | 24.77, 23.02, 32.28 | 46.15, 34.04, 46.32 |
| crowd of 220, MB/s | 9.32, 8.68, 10.53 | 42.35, 19.74, 41.58 |
| its links opened a second | 92, 106, 121 | 2.1, 8.2, 3.6 |
| load 4.1: cores when free | 1.43, 1.55, 1.19 | 1.14, 1.41, 1.08 |
| MB/s when free | 46.38, 46.37, 47.48 | 46.64, 46.85, 47.86 |
| MB/s when limited | 6.87, 7.94, 6.15 | 12.91, 8.28, 9.36 |
| promises broken | none | none |
| 198 seeders: the script's exit | 1, 1, 0 | 0, 1, 0 |
| fresh after a minute | 0, 0, 198 | 198, 31, 198 |
| links each | 162, 146, 19 | 9, 32, 9 |
| links opened a second | 1,526, 1,840, 0 | 11, 438, 9 |
| cores used, of 6 | 6.0, 6.0, 2.3 | 0.8, 5.7, 0.7 |
| the control: all fresh after, s | 5, 6, 4 | 3, 3, 3 |
| the control: cores | 3.3, 4.0, 2.5 | 0.7, 1.2, 0.8 |
| the control: links opened a second | 0, 0, 0 | 13, 9, 8 |
| outage: the script's exit | 1, 1, 1 | 0, 0, 0 |
| idle, T = 1 s: wake-ups a second; links | 283, 282, 281; 33, 36, 31 | 49, 48, 49; 8, 8, 8 |
| idle, T = 5 s: the same | 234, 234, 233; 32, 33, 31 | 24, 25, 24; 10, 10, 11 |
| ping's 99th percentile, ms: cable; fibre; slow | 39, 39, 38; 37, 38, 37; 70, 72, 68 | 38, 46, 39; 38, 43, 37; 69, 75, 71 |
| slow-lines: score | 1.142, 1.131, 1.146 | 1.148, 1.187, 1.141 |
| slow-lines: median wait, s | 107.1, 107.9, 107.8 | 106.8, 114.3, 107.9 |

## What stands in the way

- **The cost of a gigabyte is spread over everything.** With [the transport's own code free](the-packet-paths-last-tenth.md), a peer would cost 0.84 of what it did. With [the workers free](fewer-passes-over-a-payload.md), 12 of `launch-100`'s 19 s would remain. The lab's routers are 18%. Fewer packets and links for each player, or a mapped file, are what is left.
- **`launch-100`'s median wait rose** by 0.4 to 1.0 s in all three rounds, and its slowest expulsion from about 0.4 to 0.7 intervals. We have not found which change does that.
- **Starved seeders can still collapse,** as in round 2, and settled ones still open about ten links a second among 198.
- **A starved origin makes keys late,** while players' own loops are not late enough for them to shed work.
