# Five changes, measured together

Five changes to the protocol were each measured alone. This compares their merge, `ae38b1ac`, with `f24b8f31`, on 32 idle cores (AMD EPYC) with the `quick` profile. It is before `5e01beeb`.
Each cell has the fresh seeds 9501, 9502 and 9503. No run was repeated or left out, and every player saved. Every excuse was promise 4a's "dropped unchecked".

## Real processes

The builds ran by turns: `TMPDIR=/dev/shm patchswarm-lab run scenarios/NAME.toml --net kernel --seed N --report FILE`.

| launch | build | slowest 1%, s | median, s | score | studio, % | MAC, % | between sites, % | cores used, % | at the peak | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `launch-100` | `f24b8f31` | 40.9, 43.0, 40.6 | 40.3, 40.1, 40.2 | 1.158, 1.200, 1.156 | 30.8, 30.8, 30.9 | 97.3, 97.2, 97.3 | | 49, 41, 55 | 89, 81, 90 | held, held, held |
| | `ae38b1ac` | 43.3, 41.7, 42.1 | 40.3, 40.1, 40.2 | 1.211, 1.165, 1.178 | 30.9, 30.9, 30.9 | 97.6, 97.3, 97.3 | | 43, 49, 41 | 79, 81, 72 | held, held, held |
| `home-networks` | `f24b8f31` | 42.8, 43.4, 48.3 | 32.5, 33.3, 32.8 | 1.607, 1.539, 1.710 | 29.5, 30.5, 29.3 | 91.6, 91.7, 91.8 | 59.7, 60.8, 61.3 | 40, 43, 42 | 86, 90, 94 | held, 5 excused, 1 excused |
| | `ae38b1ac` | 41.9, 45.6, 47.5 | 34.2, 35.2, 34.4 | 1.645, 1.674, 1.626 | 30.2, 31.6, 30.5 | 91.5, 92.6, 92.3 | 54.3, 55.2, 55.5 | 40, 42, 37 | 85, 90, 86 | 4 excused, 4 excused, 2 excused |
| `regions` | `f24b8f31` | 34.9, 34.2, 34.1 | 34.1, 33.1, 33.2 | 1.314, 1.278, 1.297 | 45.3, 45.8, 45.4 | 91.1, 91.4, 91.5 | 60.8, 60.9, 61.6 | 55, 56, 47 | 76, 80, 74 | held, held, held |
| | `ae38b1ac` | 34.4, 34.0, 34.3 | 33.2, 32.3, 32.6 | 1.281, 1.280, 1.275 | 44.9, 45.3, 45.5 | 91.0, 91.4, 91.3 | 17.7, 13.7, 15.9 | 50, 49, 44 | 77, 69, 70 | held, held, held |

## Simulated

The command is `patchswarm-lab sim scenarios/NAME.toml --engine messages --seed N --report FILE`. The old build got the new one's `regions`, here and above, and its `tail` without `warm_up_s`.
So `tail`'s figures are for the whole run. After the warm-up, the new build took 21.2, 21.9 and 20.2% from the studio.

| launch | build | slowest 1%, s | median, s | score | studio, % | MAC, % | between sites, % | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uneven-lines` | `f24b8f31` | 119.7, 120.6, 121.2 | 35.6, 34.8, 33.7 | 1.504, 1.608, 1.481 | 25.4, 26.2, 25.3 | 95.8, 95.5, 95.4 | | 1 excused, 2 excused, held |
| | `ae38b1ac` | 120.7, 120.3, 120.2 | 33.2, 33.6, 32.8 | 1.417, 1.444, 1.423 | 25.3, 25.6, 25.3 | 95.6, 95.6, 95.6 | | held, held, 2 excused |
| `home-networks` | `f24b8f31` | 44.7, 43.6, 47.8 | 31.3, 31.2, 32.1 | 1.713, 1.626, 1.629 | 29.4, 30.2, 29.0 | 92.0, 91.4, 91.8 | 61.2, 60.9, 60.3 | held, 3 excused, held |
| | `ae38b1ac` | 43.7, 44.8, 47.0 | 32.7, 33.7, 34.7 | 1.654, 1.644, 1.729 | 30.7, 31.0, 29.4 | 91.2, 92.2, 92.0 | 54.7, 54.9, 55.1 | 2 excused, held, 4 excused |
| `regions` | `f24b8f31` | 34.6, 33.8, 34.2 | 33.6, 33.0, 33.2 | 1.302, 1.273, 1.300 | 44.8, 45.1, 45.0 | 91.3, 91.9, 91.9 | 63.1, 62.8, 61.0 | held, held, held |
| | `ae38b1ac` | 34.4, 33.7, 34.0 | 32.9, 32.0, 32.4 | 1.274, 1.244, 1.294 | 44.5, 45.4, 44.9 | 90.4, 91.5, 91.7 | 13.5, 12.6, 12.0 | held, held, held |
| `kestrel-real` | `f24b8f31` | 490.0, 488.8, 490.6 | 416.8, 412.8, 419.9 | 1.184, 1.185, 1.202 | 52.0, 52.2, 52.1 | 98.2, 98.4, 98.5 | | held, held, held |
| | `ae38b1ac` | 492.6, 496.1, 497.1 | 414.2, 409.2, 413.0 | 1.179, 1.166, 1.183 | 52.0, 52.5, 52.6 | 98.4, 98.5, 98.3 | | held, held, held |
| `slow-last` | `f24b8f31` | 106.4, 105.8, 106.1 | 33.2, 32.3, 32.6 | 1.700, 1.654, 1.714 | 33.7, 34.6, 34.3 | 87.0, 86.6, 86.6 | 46.9, 46.5, 47.1 | 27 excused, 21 excused, **5 violations** |
| | `ae38b1ac` | 114.7, 115.4, 116.0 | 33.4, 32.7, 32.9 | 1.854, 1.762, 1.800 | 34.4, 35.5, 35.0 | 87.3, 87.1, 87.1 | 31.5, 31.1, 31.6 | **24 violations**, 28 excused, 37 excused |
| `tail` | `f24b8f31` | 42.7, 42.7, 42.2 | 12.3, 12.4, 12.3 | 1.218, 1.224, 1.217 | 54.8, 53.3, 54.7 | 87.2, 86.6, 88.1 | | held, held, held |
| | `ae38b1ac` | 43.6, 43.8, 44.8 | 13.0, 13.0, 12.9 | 1.310, 1.309, 1.328 | 32.2, 32.1, 30.4 | 88.2, 87.8, 88.5 | | held, held, held |
| `pile-up` | `f24b8f31` | 46.9, 47.0, 46.9 | 46.8, 46.7, 46.8 | 1.092, 1.093, 1.092 | 24.6, 24.6, 24.6 | 96.1, 96.1, 96.0 | | held, held, held |
| | `ae38b1ac` | 46.9, 46.9, 46.9 | 46.8, 46.8, 46.8 | 1.091, 1.093, 1.092 | 24.7, 24.9, 25.1 | 96.0, 96.0, 96.1 | | held, held, held |

## What got worse

None of this has been traced.

- **`slow-last` breaks promise 4a in both builds.** The first violation was an expulsion that took 8.15 s in the new one, and 8.23 s in the old, with 8 allowed. Only each run's first violation was read.
- **`slow-last`'s slowest 1% wait 8 to 9% longer,** on every seed. The new shares alone had improved its score, and an early tuning of players first had left that wait alone.
  Near first had never run on it. All its servers are in the west, and `cable-east` scores worst in both builds, so near first is our first guess. The allotment had not been in those runs either.
- `home-networks`' median wait is 5 to 6% longer on real processes, and 4 to 8% in the simulator. [Near first alone](near-first.md#on-fresh-seeds) cost about that.
- `regions` misses its target of 10% between sites, which near first alone had met on other seeds.
- `tail`'s score rises by 7 to 9%, and its median wait by 5%, for two fifths less from the studio.
- `kestrel-real`'s slowest 1% wait about 1% longer, though its score and median are better.
- `launch-100` misses its score of 1.17 on two seeds, against one before. Three runs cannot tell that from chance.

## Near first is what slowed `slow-last`

We simulated the commits just before and just after it, on the same three seeds.

| | `d398447a` | `735e8eb4` |
| --- | --- | --- |
| score | 1.620, 1.646, 1.648 | 1.811, 1.763, 1.800 |
| the slow lines' median wait, in the east; in the west | 100 s; 99 to 100 | 107 s; 107 to 108 |
| slowest expulsion, in key intervals | 1.82, 1.42, 1.61 | **2.06**, 1.42, 1.52 |

The servers are all in the west, and slow players lose as much there. So it is not the far servers that they miss. The further links, or the sparing of far players by a full downlink, were the suspects. [Filling a slow downlink](filling-a-slow-downlink.md) has the cause, and mends their wait but not the score.
