# A restarted seeder's proofs

> These changes were [taken out](rules-taken-out-again.md) for a time, and are [back in the product](seeders-before-crowds.md).

In [a run of 25,000 players](fifty-thousand.md), some seeders got their keys up to 4 s late for half a minute after another region's servers had failed.

**Wrong guess:** that their loops were on time, and their lines full of calls. The records of four seeders show otherwise.

| from 60 s to 100 s | two that had restarted | two that had not |
| --- | --- | --- |
| the most that a sample was late, of every second one | 340 and 243 ms | 10 and 9 ms |
| peers that they linked to | 404 and 446 | 93 and 114 |

A source holds its proofs in memory, but not those of its last run. For each of those, the loop waited while another thread read and verified the file, and did so again at the next request.
We take that to be the delay, though a record does not list requests for proofs. A simulation at a sixteenth of the size had no late seeder, but found [another bug](bugs/a-full-slow-uplink-begins-no-handshake.md).

| question | chosen | set aside, by reasoning |
| --- | --- | --- |
| How does a proof get off the disk? | In batches beside the loop, the urgent first. A source keeps what it has read. | Loading all at the start would not help players, who hold none in memory. |
| Which seeders does an origin name? | The best of the whole list for the caller's ticket. | If it named none, a player that could not fetch the list would have none. |
| When is a player too busy to collect? | For an interval after a timer was 100 ms late. | "While it downloads" would leave sound machines without proofs for longer, and so let more suspensions lapse. |

None of the three has been measured at scale. `sim --random 2000 --seed 61000000` fails in 19 launches with them, as many as without. Ten of those break a promise about clocks, and nine break promise 4.
