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

## What still fails, by cause

We ran the last 4,200 of those seeds again at a885a0c9, and 21 failed. Of the first 5,800 we ran only seeds that had failed at 5e1294b8 or are named above, so **about ten of the 55 are not sorted here**.
The seeds from 61000000 and 77000000 are from earlier sweeps. "Traced" means that we read the messages. The others are sorted by their plans, their links and their verdicts on clocks.

| cause | seeds | now |
| --- | --- | --- |
| [One wrong neighbour keeps up a right origin's doubt](bugs/a-wrong-clock-alone-with-a-doubted-origin.md) | 90001147, 90002807, 90003931, 90007392, 90008769, 90009106, 90009230, 77001638 | mended |
| The same, at an origin that had had too few players (traced) | 90006954 | undecidable; holds with a time service |
| [The origin's neighbours lean the wrong clock's way](bugs/a-crowd-of-wrong-clocks-passes.md) | 90000680, 90003099, 90004970, 90005116, 90005783, 90006656, 77000723, 77002969 | the same |
| Wrong clocks outvote right origins | 90002619, 90002816, 90003716 | the same |
| [Wrong seeders fit an origin that doubts itself](bugs/a-wrong-clock-fits-a-doubted-origin.md) | 90004530, 90006975, 90008258 | the same |
| [No way to an origin could be found in time](bugs/wrong-clock-with-no-origin.md), by the checker | 90006319, 90007123, 90007265, 90007998, 90008610, six of the first 5,800, and seven from 77000000 | no fix is possible |
| [A newcomer took 3.1 s to be greeted by its only origin](bugs/a-wrong-clock-finds-an-origin-late.md) (traced) | 90007360 | open |
| A clock 0.22 s beyond the skew, on a line of 2 Mbit/s, was refused 0.12 s late | 90000782 | open, untraced |
| [A cut came within an interval of an origin's word, ahead of the proof](bugs/a-partition-let-a-culprit-back-in.md), and a suspension lapsed | 90005197 and 90005442 (traced), and probably 90009400 | open |
| [A player that woke from a pause waited for a dead link to its origin](bugs/a-pause-in-a-handshake-puts-off-the-next-dial.md) (traced) | 90005903 | open |
| After a cut, a player asked the neighbours beyond it for a proof for 1.7 s before any on its own side (traced) | 90003021 | open |
| A player had no link, and none of the addresses that it knew answered. It seems to be [a path known only by hearsay](bugs/a-path-known-only-by-hearsay.md) | 90009449, 77002397 | open |
| [Evidence crosses slow or cold bridges](bridges-and-shelves.md#what-is-left) | 90001339, 90001658, 90003281, 90004571, 90005441, 61000302 | open |
| Eight to twelve attackers turn at once behind a few relays of 0.5 to 5 Mbit/s, which is probably [the same](bugs/evidence-waits-on-slow-lines.md) | 90006129, 90007491, 90007803 | open, untraced |

**In 90007491 players also never finish,** which the first table hides, since it counts only a launch's first breach. Twelve seeders return under new keys for the whole launch, and the players' only way out is two relays of 1.45 Mbit/s.
That looks like [attackers who crowd out blocks](bugs/returning-attackers-crowd-out-blocks.md), but was not traced.

## What the mends cost a seeder

A limited sender takes one more lock, and sources give out proofs faster. The two programs ran by turns on an idle machine of 32 cores, built with `--profile quick`, under
`load-seeder --players 500 --hostile 0 --up-mbit 100000 --patch-mib 1024 --phase-s 6`. These figures are of its mass conviction. No cost shows.

| each run | before | after |
| --- | --- | --- |
| blocks, in Gbit/s | 17.53, 16.85, 16.81 | 15.68, 19.32, 18.63 |
| until the last player knew every culprit, in ms | 1,812, 1,846, 1,803 | 2,043, 1,786, 1,675 |
