# Ten thousand launches

This compares 5e1294b8 with 2e01df7c, which has the mends [of clocks](whose-word-on-the-time.md) and [of evidence](bridges-and-shelves.md).
**Single causes are mended, but fresh launches fail as often as before.**

The command was `patchswarm-lab sim --random 10000 --seed 90000000`, in ten parts. A launch is counted under the first promise that it broke.
These launches have no time service, so the rule on synchronised clocks plays no part in them.

| first broken | before | after |
| --- | --- | --- |
| 3b, a proof is fetched in time | 3 | 4 |
| 4a | 6 | 8 |
| 4c | 3 | 7 |
| 5e, a wrong clock is refused in time | 35 | 33 |
| 5f, a right clock is not refused | 4 | 3 |
| all | 51 | 55 |

Afterwards no bad block was passed on, and no honest peer was expelled. For eleven of the 55, the checker says that no path could be found.

## Is expulsion worse?

The 22 plans that broke 3b, 4a or 4c under either program were run under eight other salts. Of those 176 launches, 80 were late before, and 81 after. So the rise from 12 to 19 shows no more than chance.

| of eight salts | seeds |
| --- | --- |
| seven or more late, before and after | 90001339, 90001658, 90004571, 90006129, 90007491 |
| three more late than before | 90003281, 90005197, 90005903 |
| three or four fewer | 90007947, 90009400 |

In 90005197 and 90005442 a suspension lapsed. Neither is traced.

## What the mends cost a seeder

A limited sender takes one more lock, and sources give out proofs faster. The two programs ran by turns on an idle machine of 32 cores, built with `--profile quick`, under
`load-seeder --players 500 --hostile 0 --up-mbit 100000 --patch-mib 1024 --phase-s 6`. These figures are of its mass conviction. No cost shows.

| each run | before | after |
| --- | --- | --- |
| blocks, in Gbit/s | 17.53, 16.85, 16.81 | 15.68, 19.32, 18.63 |
| until the last player knew every culprit, in ms | 1,812, 1,846, 1,803 | 2,043, 1,786, 1,675 |
